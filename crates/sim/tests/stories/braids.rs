//! Rings whose slices have several holders.

use rotamax_sim::{Moment, count_of, network, sleep};

use crate::*;

/// Sixteen nodes of unlike speeds, with few buffers and many laps. Returns a braid's members.
async fn braided_job(replicas: u8) -> (Cluster, JobId, Vec<usize>) {
    let node = |plan: NodePlan| NodePlan {
        seat_bytes: 14_000,
        longest_work: plan.longest_work * (2 + plan.host as u32 % 2),
        ..plan
    };
    let plan = JobPlan {
        rows: 200,
        classes: 100,
        block_width: 1,
        epochs: 5,
        replicas,
        ..JobPlan::default()
    };
    let (cluster, job) = start_job(NodePlan::roomy(16).into_iter().map(node).collect(), plan).await;
    while count_of("rings: braids") == 0 {
        assert!(counter(job) < 3, "no braid was formed");
        sleep(Duration::from_millis(10)).await;
    }
    Moment::HandOff.comes().await;
    let members = records(job).unwrap().rings.into_values().max_by_key(Vec::len).unwrap();
    (cluster, job, members)
}

#[test]
fn a_crowded_braid_keeps_moving() {
    tell(|| async {
        let (cluster, job, _) = braided_job(2).await;
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_braid_loses_one_member_after_another() {
    tell(|| async {
        // Both are gone for good, and the second before the first one's copies are made again.
        let (cluster, job, members) = braided_job(3).await;
        for member in members.into_iter().step_by(3).take(2) {
            cluster.lose_power(member);
            Moment::AfterCommit.comes().await;
        }
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn with_two_copies_it_needs_only_one_of_two_lost_members_back() {
    tell(|| async {
        let (cluster, job, members) = braided_job(2).await;
        cluster.lose_power(members[0]);
        Moment::AfterCommit.comes().await;
        cluster.lose_power(members[3]);
        sleep(seconds(20)).await;
        cluster.boot(members[0]);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_braid_is_formed_again_round_a_member_that_is_cut_off_from_the_other_strands() {
    tell(|| async {
        let (cluster, job, members) = braided_job(2).await;
        let _cut = network::cut(&members[..1], &members[members.len() / 2..]);
        assert_finishes(&cluster, job).await;
    });
}
