//! Links that stay cut while both of their ends reach the leader, and clients whose nodes are replaced.

use rotamax_sim::network;
use rotamax_wire::{JobState, Until};

use crate::*;

#[test]
fn split_laps_are_combined_although_some_nodes_have_lost_two_peers() {
    on_many_seeds(|| async {
        let plan = JobPlan {
            rows: 200,
            classes: 8,
            block_width: 1,
            epochs: 12,
            part_rows: Some(6),
            replicas_per_slice: Some(7),
            ..JobPlan::default()
        };
        let (cluster, job) = start_job(NodePlan::large(7), plan).await;
        first_commit(job).await;
        let others = cluster.others(&[cluster.leader().await]);
        as_soon_as("a lap is under way", async || cluster.status(job).await.unwrap().laps_done > 0)
            .await;
        let _cut = network::cut(&others[..2], &others[2..4]);
        assert!(counter(job) < 6);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_job_whose_tasks_keep_failing_is_stalled_and_says_why() {
    on_many_seeds(|| async {
        // It needs all three nodes, and so the link between any two of them.
        let plan = JobPlan { epochs: 40, replicas_per_slice: Some(1), ..JobPlan::default() };
        let cluster = start_led_by(0, nodes_for_slices(3, &plan, 3)).await;
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        first_commit(job).await;
        let cut = network::cut(&[1], &[2]);
        let status = async || cluster.status(job).await.unwrap();
        eventually("it is stalled", async || status().await.state == JobState::Stalled).await;
        let cause = status().await.waiting_for.unwrap();
        assert!(cause.contains("after a fault on node"), "{cause}");
        drop(cut);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_waiting_client_follows_the_cluster_to_new_machines() {
    on_many_seeds(|| async {
        let cluster = Cluster::start(NodePlan::large(6)).await;
        let (old, new) = ([0, 1, 2], [3, 4, 5]);
        new.iter().for_each(|&node| cluster.crash(node));
        let plan = JobPlan { epochs: 60, ..JobPlan::default() };
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        let client = cluster.client_of(&old);
        let replace = async {
            first_commit(job).await;
            new.iter().for_each(|&node| cluster.boot(node));
            sleep(seconds(2)).await;
            for node in old {
                cluster.give_notice(node, seconds(60)).await;
            }
            // The job may have ended by now, so the client asks again.
            client.wait(job, Until::Ended, |_| ()).await
        };
        let (first, second) = futures::join!(client.wait(job, Until::Ended, |_| ()), replace);
        assert_eq!([first.unwrap().state, second.unwrap().state], [JobState::Done; 2]);
    });
}
