//! The requests that a client makes while it uploads files, before it submits their job.

use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{ChargeUpload, Destination, PlaceUpload, upload_key};

use crate::{cluster::Cluster, queue::JobQueue};

/// One response has places for at most this many pieces.
const MAX_PLACES: u32 = 4096;

/// Chooses the nodes for the next pieces of an upload. The pieces go round the hash ring.
pub(super) fn place(
    cluster: &mut Cluster,
    jobs: &JobQueue,
    user: &str,
    request: PlaceUpload,
) -> Result<Vec<Destination>> {
    let PlaceUpload { upload, count, bytes, replicas } = request;
    cluster.replicas.uploads_mut().renew(upload_key(user, upload), user, 0, cluster.now)?;
    let first = cluster.next_hashed_turn() as u32 as usize;
    let place = |piece: usize| {
        let ring = cluster.members.hash_ring();
        let near = ring.get((first + piece) % ring.len().max(1)).cloned();
        let to = near.map(|near| cluster.upload_destination(&near, bytes, replicas));
        match to.filter(|to| to.candidates.len() >= usize::from(replicas)) {
            Some(to) => Ok(to),
            None if !cluster.members.are_all_up() => Err(Error::unavailable(format!(
                "the upload needs {replicas} machines with free disk, and only {} of the {} nodes \
                 are up; start the others, or try again later",
                cluster.members.up_count(),
                cluster.members.len()
            ))),
            None => Err(jobs.lack_of_capacity_for_upload(cluster, bytes, replicas)),
        }
    };
    (0..count.min(MAX_PLACES) as usize).map(place).collect()
}

/// Allows a node to store more of an upload, unless that would take its owner over their quota,
/// or the unfinished uploads over `most_copies`.
pub(super) fn charge(
    cluster: &mut Cluster,
    jobs: &JobQueue,
    owner: &str,
    quota_bytes: Option<u64>,
    most_copies: u64,
    ChargeUpload { upload, bytes }: ChargeUpload,
) -> Result<()> {
    let upload = upload_key(owner, upload);
    // The upload is renewed first. That checks its owner, and keeps it alive even if this piece is refused.
    cluster.replicas.uploads_mut().renew(upload, owner, 0, cluster.now)?;
    if let Some(quota) = quota_bytes {
        let (jobs, unfinished) =
            (jobs.bytes_of(cluster, owner), cluster.replicas.uploads().bytes_of(owner));
        if jobs.saturating_add(unfinished).saturating_add(bytes) > quota {
            let [bytes, jobs, unfinished, quota] = [bytes, jobs, unfinished, quota].map(ByteSize);
            return Err(Error::over_quota(format!(
                "a further {bytes} is over the quota of {owner}: their jobs take {jobs}, their \
                 unfinished uploads take {unfinished}, and the quota is {quota}. An upload whose \
                 client has gone is freed after a minute, and an admin can raise the quota"
            )));
        }
    }
    cluster.replicas.uploads_mut().add_copy(upload, owner, most_copies, cluster.now)?;
    cluster.replicas.uploads_mut().renew(upload, owner, bytes, cluster.now)
}

#[cfg(test)]
mod tests {
    use rotamax_base::ErrorKind;
    use rotamax_wire::{Durability, Object, Pin, StoredCopy};

    use super::*;
    use crate::testing::{cluster_of, node, spec};

    /// This shows the known issue `stale-upload-refuses-job`, and is expected to fail.
    #[test]
    #[should_panic(expected = "it is told that it cannot fit")]
    fn an_upload_is_not_refused_for_the_disk_that_a_dead_one_takes() {
        let mut cluster = cluster_of([0, 1, 2].map(spec));
        for session in 0..3 {
            let object = Object { bytes: 1020 << 20, ..Object::of(&[session as u8]) };
            let pin = Pin::Upload(upload_key("ann", 2));
            let copy = StoredCopy { number: 0, object, durability: Durability::Fsynced, pin };
            cluster.add_copies(&node(session), vec![copy]);
        }
        let request = PlaceUpload { upload: 1, count: 1, bytes: 8 << 20, replicas: 2 };
        let error = place(&mut cluster, &JobQueue::default(), "ann", request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable, "it is told that it cannot fit");
    }
}
