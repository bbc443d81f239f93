//! The end of a scenario that has an archive. The checker tests each removal.

use std::time::Duration;

use futures::future::join_all;

use crate::{
    Cluster, promises,
    random::{self, chance, pick},
    records,
    trace::{self, require},
    world::{
        archive::{self, ArchiveFault},
        executor::sleep,
    },
};

/// Damages some archived models, and may make the archive fail for a while. Meanwhile the jobs are kept,
/// deleted or left to expire, and a node may restart.
pub async fn remove_jobs_while_the_archive_fails(cluster: &Cluster) {
    use ArchiveFault::{LosesReplies, OnlyOn, Refuses};
    // No proof may be on its way when a model is damaged, because nothing could then be sure of it.
    archive::set_fault(Some(Refuses));
    sleep(Duration::from_secs(3)).await;
    let jobs = promises::job_ids();
    for progress in jobs.iter().filter_map(|&job| Some(records(job)?.progress)) {
        if let Some(address) =
            progress.archive_address.filter(|_| progress.dropped.is_none() && chance(0.5))
        {
            trace::count("fault: an archived model is damaged");
            archive::damage(&address);
        }
    }
    archive::set_fault(pick(&[None, Some(Refuses), Some(LosesReplies), Some(OnlyOn(0))]));
    for &job in jobs.iter().filter(|_| chance(0.3)) {
        let _ = cluster.client.keep(job, true).await;
    }
    require!(cluster.expire_jobs().await.is_ok(), "the policy could not be set");
    let delete = async |&job| cluster.delete_unless_needed(job).await;
    let deletions = join_all(jobs.iter().filter(|_| chance(0.4)).map(delete));
    let faults = async {
        let node = pick(&cluster.nodes());
        sleep(random::up_to(Duration::from_secs(3))).await;
        if chance(0.3) {
            cluster.crash(node);
            cluster.boot(node);
        }
        archive::set_fault(None);
        sleep(Duration::from_secs(8)).await;
    };
    // A deletion may wait for a writer that has hung since an earlier fault.
    let deletions = async { (deletions.await, std::future::pending::<()>().await) };
    tokio::select! {
        biased;
        _ = deletions => {}
        () = faults => {}
    }
}
