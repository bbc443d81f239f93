//! A replica that was fenced off wakes under a new leader, when the nodes that knew of that have died.

use rotamax_sim::count_of;

use crate::*;

/// A job of one slice, which each of three nodes holds.
fn plan() -> JobPlan {
    let (rows, classes, replicas_per_slice) = (384, 96, Some(3));
    JobPlan { rows, classes, block_width: 1, epochs: 2, replicas_per_slice, ..JobPlan::default() }
}

/// Pauses a replica in the second epoch until a plan has left it out, and restarts the leader. With
/// `restarts_witness` it also restarts the third node, which is the last to know that plan. Returns
/// the node that was paused, and that third one.
async fn fence_off_a_replica(
    plan: JobPlan,
    restarts_witness: bool,
) -> (Cluster, JobId, [usize; 2]) {
    let slowed = |node: NodePlan| NodePlan { longest_work: node.longest_work * 40, ..node };
    let nodes = nodes_for_slices(3, &plan, 1).into_iter().map(slowed).collect();
    let (cluster, job) = start_job(nodes, plan).await;
    first_commit(job).await;
    let leader = cluster.leader().await;
    let [fenced, witness] = cluster.others(&[leader]).try_into().unwrap();
    sleep(seconds(3)).await;
    let replace_it = async {
        let is_left_out = async || count_of("recovered: stages counted again") > 0;
        as_soon_as("a plan leaves it out", is_left_out).await;
        sleep(seconds(1)).await;
        for node in [leader].into_iter().chain(restarts_witness.then_some(witness)) {
            cluster.crash(node);
            cluster.boot(node);
        }
    };
    cluster.pause(fenced, replace_it).await;
    assert_eq!(counter(job), 1);
    (cluster, job, [fenced, witness])
}

async fn every_witness_dies(plan: JobPlan) {
    let (cluster, job, _) = fence_off_a_replica(plan, true).await;
    assert_finishes(&cluster, job).await;
    assert_eq!(count_of("recovered: epochs adopted"), 0);
    assert!(count_of("rejected: a result") > 0);
}

#[test]
fn fenced_work_is_rejected_although_every_node_of_the_later_plan_has_died() {
    on_many_seeds(|| every_witness_dies(plan()));
}

#[test]
fn fenced_parts_of_split_laps_are_rejected_although_every_node_of_the_later_plan_has_died() {
    on_many_seeds(|| every_witness_dies(JobPlan { classes: 32, part_rows: Some(4), ..plan() }));
}

#[test]
fn fenced_work_is_rejected_although_the_replica_that_named_the_later_plan_dies_in_the_survey() {
    on_many_seeds(|| async {
        let (cluster, job, [fenced, witness]) = fence_off_a_replica(plan(), false).await;
        Trigger::Elected.wait().await;
        // This is the first answer to the new leader's survey. The pause keeps the survey from ending.
        Trigger::BeforeAccept.wait().await;
        let answer_and_die = async {
            sleep(Duration::from_millis(100)).await;
            cluster.crash(witness);
            sleep(Duration::from_millis(100)).await;
        };
        cluster.pause(fenced, answer_and_die).await;
        cluster.boot(witness);
        assert_finishes(&cluster, job).await;
        assert!(count_of("rejected: a result") > 0);
    });
}
