//! The first cut of the data, when nodes have gone since it was stored or since an earlier leader cut it.

use rotamax_planner::IngestScale;

use crate::{
    ingest::steps,
    slow_nodes::{nodes, on_a_few_seeds, plan},
    *,
};

#[test]
fn a_home_that_goes_during_the_shuffle_moves_no_other_and_gets_its_run_when_it_is_back() {
    on_a_few_seeds(|| async {
        let large = |node| NodePlan { scale: IngestScale::MINIATURE, ..node };
        let cluster = start_led_by(0, nodes(12, 6).into_iter().map(large).collect()).await;
        let job = cluster.submit(&plan(2).prepare()).await.unwrap();
        as_soon_as("the homes are chosen", async || steps("Scatter") > 0).await;
        cluster.crash(5);
        as_soon_as("the job is placed", async || !replicas(job).is_empty()).await;
        let slices = || records(job).unwrap().slices;
        let before = slices();
        let alone = before.iter().filter(|replicas| replicas.len() == 1).count();
        assert_eq!((before.len(), alone), (12, 2), "{before:?}");

        cluster.boot(5);
        as_soon_as("it has a run", async || replicas(job).contains(&5)).await;
        let mut after = slices();
        assert!(after.iter().all(|replicas| replicas.len() == 2), "{after:?}");
        after.iter_mut().for_each(|replicas| replicas.retain(|&node| node != 5));
        assert_eq!(after, before);
        assert_finishes(&cluster, job).await;
    });
}

/// The new nodes are there long before the job can go on, so their coming is no news by then.
#[test]
fn nodes_that_replace_lost_ones_are_used_at_once_after_the_files_have_been_read_again() {
    on_a_few_seeds(|| async {
        let cluster = start_led_by(0, nodes(16, 4)).await;
        (12..16).for_each(|node| cluster.crash(node));
        sleep(seconds(30)).await;
        let plan = plan(3).prepare();
        let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
        first_commit(job).await;
        let status = async || cluster.status(job).await.unwrap();
        as_soon_as("a lap has ended", async || status().await.laps_done > 0).await;

        // The leader goes, with every node that has the first example block on disk or in memory.
        let records = records(job).unwrap();
        let stored = disk::saved_copies(records.data.unwrap().example_blocks[0].digest);
        let lost = stored.iter().map(|copy| copy.node).chain(records.slices[0].clone());
        let lost = BTreeSet::from_iter(lost.chain([0]));
        lost.iter().for_each(|&node| cluster.crash(node));
        (12..16).for_each(|node| cluster.boot(node));
        let readings = steps("NumberFeatures");
        as_soon_as("the files are read", async || steps("NumberFeatures") > readings).await;
        let mut used = 0;
        while counter(job) < 2 {
            used = replicas(job).len();
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(used, 16 - lost.len());
        lost.iter().for_each(|&node| cluster.boot(node));
        assert_finishes(&cluster, job).await;
    });
}
