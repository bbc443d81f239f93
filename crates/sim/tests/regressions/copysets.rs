//! Finished models are gathered on a few machines.

use crate::*;

/// The different sets of nodes that have all the copies of some object of the job's model.
fn copysets(job: JobId) -> BTreeSet<BTreeSet<usize>> {
    let records = records(job).unwrap();
    let data = records.data.clone().unwrap();
    let is_of_model =
        |it: &_| data.catalogue.contains(it) || data.objects().all(|other| other != it);
    let holders = |digest| disk::saved_copies(digest).iter().map(|copy| copy.node).collect();
    records.kept().into_iter().filter(is_of_model).map(|it| holders(it.digest)).collect()
}

async fn await_one_pair(job: JobId) -> Vec<usize> {
    let is_gathered = async || copysets(job).iter().map(BTreeSet::len).eq([2]);
    eventually("the model is on one pair of nodes", is_gathered).await;
    copysets(job).into_iter().flatten().collect()
}

#[test]
fn a_finished_model_outlives_all_disks_but_one_of_its_pair_and_is_gathered_again() {
    let test = || async {
        let zoned = |it: NodePlan| NodePlan { zone: Some(it.host % 2), ..it };
        let nodes = NodePlan::large(12).into_iter().map(zoned).collect();
        let plan =
            JobPlan { rows: 600, classes: 60, replicas_per_slice: Some(12), ..JobPlan::default() };
        let (cluster, job) = start_job(nodes, plan).await;
        as_soon_as("the job is done", async || counter(job) == 3).await;
        assert!(copysets(job).len() > 4);
        let pair = await_one_pair(job).await;
        assert_ne!(pair[0] % 2, pair[1] % 2, "the pair is in two zones");
        sleep(seconds(10)).await;
        let numbers =
            || Vec::from_iter(disk::all_copies().iter().map(|(node, it)| (*node, it.number)));
        let before = numbers();
        sleep(seconds(30)).await;
        assert_eq!(numbers(), before, "nothing moves any more");

        for node in cluster.others(&pair[..1]) {
            cluster.crash(node);
            disk::replace(node, disk::Image::default());
            cluster.boot(node);
        }
        await_one_pair(job).await;
        assert_eq!(query(&cluster, job).await, Ok(3));
    };
    (0..4).for_each(|seed| simulate(seed, test()).assert_clean());
}
