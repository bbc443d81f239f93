//! What the rest of a cluster can still do while some nodes are silent.

use rotamax_sim::{Trigger, count_of, network};
use rotamax_wire::{Durability, Object, Origin, Pin, Request, SavedBlock, WriteObject};

use crate::*;

/// Returns whether `node` goes ahead with a transfer that is said to come from `sender`.
async fn accepts_a_write(cluster: &Cluster, node: usize, sender: usize) -> bool {
    let sender = Origin::Node(NodePlan::large(1)[0].spec(sender).peer);
    let (object, durability) = (Object::of(b"never sent"), Durability::Scratch);
    let request = Request::WriteObject(WriteObject { object, durability, pin: Pin::None, sender });
    let mut connection = cluster.dial_as_a_node(node).await.unwrap();
    connection.sender.send(&request).await.unwrap();
    matches!(connection.await_reply::<()>().await, Ok(Ok(())))
}

#[test]
fn transfers_with_a_silent_peer_fail_at_once_until_it_is_back() {
    // After the shorter pause the peer still has its session, and after the longer it needs a new one.
    for pause_millis in [2_500, 20_000] {
        let regression_test = async move {
            let cluster = Cluster::start(NodePlan::large(4)).await;
            let [silent, other, _] = cluster.others(&[cluster.leader().await])[..] else {
                panic!()
            };
            assert!(accepts_a_write(&cluster, other, silent).await);
            let meanwhile = async {
                sleep(Duration::from_millis(pause_millis)).await;
                assert!(!accepts_a_write(&cluster, other, silent).await, "the warning has lapsed");
            };
            cluster.pause(silent, meanwhile).await;
            sleep(seconds(2)).await;
            assert!(accepts_a_write(&cluster, other, silent).await, "the warning still stands");
        };
        simulate(0, regression_test).assert_clean();
    }
}

/// Starts a job of many short epochs in four slices, and waits until it has committed a few.
async fn job_under_way(nodes: usize) -> (Cluster, JobId) {
    let plan = JobPlan { rows: 200, classes: 40, block_width: 1, epochs: 60, ..JobPlan::default() };
    let quick = |node| NodePlan { longest_work: Duration::from_millis(2), ..node };
    let nodes = nodes_for_slices(nodes, &plan, 4).into_iter().map(quick).collect();
    let (cluster, job) = start_job(nodes, plan).await;
    as_soon_as("epochs are committed", async || counter(job) > 3).await;
    (cluster, job)
}

/// Returns 8 nodes other than `avoided` that hold all of the job's slices between them. No half could
/// go on without that, because example blocks cannot be rebuilt from other objects.
fn half_with_every_slice(cluster: &Cluster, job: JobId, avoided: &[usize]) -> Vec<usize> {
    let mut half = Vec::new();
    for replicas in records(job).unwrap().slices {
        if !replicas.iter().any(|node| half.contains(node)) {
            half.extend(replicas.into_iter().find(|node| !avoided.contains(node)));
        }
    }
    let rest = cluster.others(&[&half[..], avoided].concat());
    half.extend(&rest[..8 - half.len()]);
    half
}

/// Returns such a half that has no copy of some class block of the last epoch.
fn half_without_some_block(cluster: &Cluster, job: JobId, leader: usize) -> Vec<usize> {
    let records = records(job).unwrap();
    let nodes_to_avoid = |block: &SavedBlock| {
        let copies = disk::saved_copies(block.object.digest);
        Vec::from_iter(copies.iter().map(|copy| copy.node).chain([leader]))
    };
    let spares_every_slice = |avoided: &Vec<usize>| {
        records.slices.iter().all(|replicas| replicas.iter().any(|node| !avoided.contains(node)))
    };
    let avoided = records.blocks(counter(job)).map(nodes_to_avoid).find(spares_every_slice);
    half_with_every_slice(cluster, job, &avoided.unwrap())
}

/// Some weights and normalizers have all their copies in the other half. They are rebuilt once an
/// election and three repair delays have passed.
#[test]
fn the_half_that_has_etcd_commits_again_without_the_other() {
    let regression_test = || async {
        let (cluster, job) = job_under_way(16).await;
        let leader = cluster.leader().await;
        Trigger::AfterCommit.wait().await;
        let near = half_without_some_block(&cluster, job, leader);
        let _cut = network::cut(&cluster.others(&near), &[&near[..], &[network::ETCD]].concat());
        let epoch = counter(job);
        sleep(seconds(20)).await;
        assert!(counter(job) > epoch + 1);
        assert!(count_of("recovered: rebuilds begun") > 0, "this half had every result");
    };
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

#[test]
fn no_query_fails_while_an_eighth_of_the_nodes_are_cut_off() {
    let regression_test = || async {
        let (cluster, job) = job_under_way(16).await;
        let far = cluster.others(&[cluster.leader().await])[..2].to_vec();
        let near = [cluster.others(&far), vec![network::ETCD, network::CLIENTS]].concat();
        let (_cut, began) = (network::cut(&far, &near), now());
        while now() - began < seconds(5) {
            query(&cluster, job).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    (0..3).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

/// A save that falls back on another node succeeds, so the leader never hears of the broken link.
#[test]
fn a_cut_link_that_only_saves_use_is_not_waited_for_in_every_epoch() {
    for unreachable in [2, 3] {
        let regression_test = async move {
            let quick = |node| NodePlan { longest_work: Duration::from_millis(2), ..node };
            let mut nodes = Vec::from_iter(NodePlan::large(4).into_iter().map(quick));
            [0, 2, 3].into_iter().for_each(|node| nodes[node].slice_budget = 0);
            let cluster = start_led_by(0, nodes).await;
            let plan = JobPlan { rows: 400, classes: 48, epochs: 40, ..JobPlan::default() };
            let job = cluster.submit(&plan.prepare()).await.unwrap();
            as_soon_as("an epoch is committed", async || counter(job) > 0).await;
            let _cut = network::cut(&[1], &[unreachable]);
            sleep(seconds(20)).await;
            assert_eq!(counter(job), 40);
        };
        simulate(0, regression_test).assert_clean();
    }
}

#[test]
fn a_job_goes_on_while_only_the_leader_reaches_the_holders_of_a_class_block() {
    on_many_seeds(|| async {
        let cluster = start_led_by(0, NodePlan::large(7)).await;
        let plan =
            JobPlan { epochs: 40, replicas_per_slice: Some(7), ..JobPlan::default() }.prepare();
        let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
        first_commit(job).await;
        let holders = |block: &SavedBlock| {
            Vec::from_iter(disk::saved_copies(block.object.digest).iter().map(|copy| copy.node))
        };
        let pair =
            records(job).unwrap().blocks(counter(job)).map(holders).find(|it| !it.contains(&0));
        let pair = pair.unwrap_or(vec![1, 2]);
        let cut = rotamax_sim::network::cut(&pair, &cluster.others(&[&pair[..], &[0]].concat()));
        assert_finishes(&cluster, job).await;
        drop(cut);
        sleep(seconds(20)).await;
        assert!(cluster.client.cluster().await.unwrap().nodes.iter().all(|node| node.up));
    });
}
