//! Nodes that die, are paused or are cut off while they own some work.

use rotamax_sim::{JobPlan, Trigger, count_of, etcd, network, records, sleep};
use rotamax_wire::Source;

use crate::*;

#[test]
fn a_leader_that_sleeps_through_its_lease_cannot_commit() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(4), JobPlan::default()).await;
        let leader = Trigger::BeforeCommit.wait().await;
        etcd::hold_next(seconds(30));
        cluster
            .pause(leader, async {
                assert_finishes(&cluster, job).await;
                assert_eq!(count_of("rejected: a deposed leader's transaction"), 0);
            })
            .await;
        sleep(seconds(30)).await;
        assert_eq!(count_of("rejected: a deposed leader's transaction"), 1);
        cluster.settle().await;
    });
}

#[test]
fn a_worker_that_sleeps_with_a_block_is_turned_away_when_it_wakes() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(5), JobPlan::default()).await;
        let leader = cluster.leader().await;
        let mut worker = leader;
        while worker == leader {
            worker = Trigger::Transfer.wait().await;
        }
        cluster.pause(worker, assert_finishes(&cluster, job)).await;
        sleep(seconds(5)).await;
        assert!(count_of("rejected: a result") + count_of("rejected: a transfer") > 0);
        cluster.settle().await;
    });
}

#[test]
fn a_commit_that_its_leader_never_hears_of_survives_a_blackout() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(4), JobPlan::default()).await;
        Trigger::AfterCommit.wait().await;
        cluster.nodes().into_iter().for_each(|node| cluster.lose_power(node));
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        assert!(query(&cluster, job).await.unwrap() >= 1);
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
    });
}

#[test]
fn a_machine_is_destroyed_between_the_first_copy_and_the_second() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(5), JobPlan::default()).await;
        Trigger::AfterCommit.wait().await;
        let node = Trigger::FirstCopy.wait().await;
        cluster.lose_power(node);
        disk::replace(node, disk::Image::default());
        assert_finishes(&cluster, job).await;
        cluster.settle().await;
    });
}

#[test]
fn slices_are_placed_again_round_a_link_that_stays_cut() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(5), JobPlan::default()).await;
        while replicas(job).is_empty() {
            Trigger::Transfer.wait().await;
        }
        let slices = records(job).unwrap().slices;
        let next = slices.iter().find(|replicas| !replicas.contains(&slices[0][0])).unwrap();
        let _cut = network::cut(&slices[0][..1], &next[..1]);
        assert_finishes(&cluster, job).await;
    });
}

/// In the test above, slices have several replicas, so laps may never need the link that is cut.
#[test]
fn a_cut_link_that_every_lap_needs_is_worked_round() {
    on_many_seeds(|| async {
        let plan = JobPlan { replicas_per_slice: Some(1), ..JobPlan::default() };
        let (cluster, job) = start_job(nodes_for_slices(7, &plan, 4), plan).await;
        while replicas(job).is_empty() {
            Trigger::Transfer.wait().await;
        }
        // A node that is cut off from the leader would simply be taken to be down.
        let (placed, leader) = (replicas(job).repeat(2), cluster.leader().await);
        let link = placed.windows(2).find(|link| !link.contains(&leader)).unwrap();
        let _cut = network::cut(&link[..1], &link[1..]);
        assert_finishes(&cluster, job).await;
        assert!(count_of("recovered: nodes quarantined") > 0);
    });
}

/// A step prefers the node that has its main input, and its other inputs may have only one copy.
#[test]
fn ingest_works_round_any_one_link_that_stays_cut() {
    for seed in 0..30 {
        let regression_test = async move {
            let cluster = Cluster::start(NodePlan::large(4)).await;
            let nodes = cluster.others(&[cluster.leader().await]);
            let _cut = network::cut(&[nodes[seed % 3]], &[nodes[(seed + 1) % 3]]);
            let plan = JobPlan { parts: 2, epochs: 1, ..JobPlan::default() };
            assert_finishes(&cluster, cluster.submit(&plan.prepare()).await.unwrap()).await;
        };
        simulate(seed as u64, regression_test).assert_clean();
    }
}

#[test]
fn a_node_that_stays_cut_off_from_half_the_others_is_worked_round() {
    on_many_seeds(|| async {
        let plan = JobPlan {
            rows: 400,
            classes: 48,
            epochs: 40,
            replicas_per_slice: Some(6),
            ..JobPlan::default()
        };
        let (cluster, job) = start_job(NodePlan::large(6), plan).await;
        while replicas(job).is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        let followers = cluster.others(&[cluster.leader().await]);
        let _cut = network::cut(&followers[..1], &followers[2..]);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_suspect_whose_merge_fails_loses_its_slice() {
    on_many_seeds(|| async {
        // Two replicas of the only slice never transfer a block, so only their merges need the link
        // between them.
        let mut nodes = NodePlan::large(3);
        nodes[0].slice_budget = 0;
        let cluster = start_led_by(0, nodes).await;
        let plan = JobPlan {
            rows: 400,
            classes: 48,
            epochs: 5,
            replicas_per_slice: Some(2),
            ..JobPlan::default()
        };
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        as_soon_as("both replicas are recorded", async || replicas(job).len() == 2).await;
        // The request for the other replica's partial sums is on its way, and will never arrive.
        Trigger::Merge.wait().await;
        let (_cut, epoch) = (network::cut(&[1], &[2]), counter(job));
        assert!(records(job).unwrap().slices.len() == 1 && replicas(job).len() == 2);
        as_soon_as("a replica is fenced off", async || replicas(job).len() < 2).await;
        assert!(counter(job) == epoch, "the epoch was merged across the cut link");
        assert!(records(job).unwrap().is_active() && count_of("recovered: nodes quarantined") > 0);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_deposed_leader_s_clean_up_spares_an_identical_job() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_job(4).await;
        cluster.delete(first).await.unwrap();
        let leader = cluster.leader().await;
        Trigger::Removed.wait().await;
        let second = async {
            sleep(seconds(5)).await;
            let second = cluster.submit(&JobPlan::default().prepare()).await.unwrap();
            assert_finishes(&cluster, second).await;
        };
        cluster.pause(leader, second).await;
        cluster.settle().await;
    });
}

#[test]
fn a_thousand_nodes_lose_their_leader_and_a_rack_in_mid_epoch() {
    let regression_test = async {
        let plan = JobPlan {
            rows: 1000,
            classes: 1000,
            block_width: 1,
            parts: 50,
            epochs: 2,
            replicas_per_slice: Some(150),
            ..JobPlan::default()
        };
        let nodes = nodes_for_slices(1000, &plan, 4).into_iter();
        let nodes = nodes.map(|plan| NodePlan { zone: Some(plan.host / 20), ..plan });
        let (cluster, job) = start_job(nodes.collect(), plan).await;
        first_commit(job).await;
        assert!(replicas(job).len() > 500);
        let leader = Trigger::BeforeAccept.wait().await;
        (leader / 20 * 20..).take(20).for_each(|node| cluster.lose_power(node));
        assert_finishes(&cluster, job).await;
        assert_eq!(query(&cluster, job).await, Ok(2));
    };
    rotamax_sim::simulate(0, regression_test).assert_clean();
}

#[test]
fn a_submission_that_slept_in_a_paused_node_does_not_bring_its_deleted_job_back() {
    on_many_seeds(|| async {
        let (cluster, first) = finished_job(4).await;
        let leader = cluster.leader().await;
        // The client asks whichever node answered last, and then another if that one is slow.
        let followers = cluster.others(&[leader]);
        let deaf = network::cut(&[network::CLIENTS], &cluster.others(&[followers[0]]));
        cluster.status(first).await.unwrap();
        drop(deaf);
        let submit_and_delete = async {
            let (job, source) = (JobPlan::default().prepare(), Source::SameAs(first));
            let second = cluster.submit_with(&job, Some(source), None).await.unwrap();
            cluster.delete(second).await.unwrap();
        };
        cluster.pause(followers[0], submit_and_delete).await;
        sleep(seconds(5)).await;
        assert_eq!(cluster.client.jobs().await.unwrap().len(), 1);
    });
}
