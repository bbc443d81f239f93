//! The requests that a client makes while it uploads files, before it submits their job.

use std::time::Duration;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::capacity_bytes;
use rotamax_wire::{ChargeUpload, Destination, Pin, PlaceUpload, StoredCopy, upload_key};

use crate::{cluster::Cluster, queue::JobQueue};

/// One response has places for at most this many pieces.
const MAX_PLACES: u32 = 4096;

/// A lease ends after this silence if another upload needs its disk. A client renews it every 2 s.
const SILENCE_UNDER_PRESSURE: Duration = Duration::from_secs(10);

/// Renews an upload's lease, and chooses the nodes for its next pieces, which go round the hash ring.
pub(super) fn place(
    cluster: &mut Cluster,
    jobs: &JobQueue,
    user: &str,
    quota_bytes: Option<u64>,
    request: PlaceUpload,
) -> Result<Vec<Destination>> {
    let PlaceUpload { upload, count, bytes, replicas, whole_bytes } = request;
    let upload = upload_key(user, upload);
    cluster.replicas.uploads_mut().renew(upload, user, cluster.now)?;
    if let Some(quota) = quota_bytes.filter(|_| count > 0) {
        let room_bytes = quota.saturating_sub(jobs.bytes_of(cluster, user));
        await_others(cluster, upload, Some(user), whole_bytes, room_bytes)?;
    }
    if count > 0 && !cluster.replicas.uploads().has_reservation(upload) {
        await_others(cluster, upload, None, whole_bytes, room_for_uploads(cluster, replicas))?;
    }
    // A client that only renews its lease has had its reservation, perhaps from an earlier leader.
    if whole_bytes > 0 {
        cluster.replicas.uploads_mut().reserve(upload, whole_bytes, cluster.now);
    }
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
                cluster.members.staying().count(),
                cluster.members.len()
            ))),
            None => {
                await_others(
                    cluster,
                    upload,
                    None,
                    whole_bytes,
                    room_for_uploads(cluster, replicas),
                )?;
                Err(jobs.lack_of_capacity_for_upload(cluster, bytes, replicas))
            }
        }
    };
    (0..count.min(MAX_PLACES) as usize).map(place).collect()
}

/// The disk that uploads could take, if every unfinished one were gone.
fn room_for_uploads(cluster: &Cluster, replicas: u8) -> u64 {
    let is_unfinished = |copy: &&StoredCopy| match copy.pin {
        Pin::Upload(key) => cluster.replicas.uploads().is_pinned(key, cluster.now),
        _ => false,
    };
    let unfinished = cluster.replicas.copies().filter(is_unfinished);
    let unfinished_bytes: u64 = unfinished.map(|copy| copy.object.file_bytes()).sum();
    let stored_bytes: u64 = cluster.members.staying().map(|member| member.stored_bytes).sum();
    let nodes = Vec::from_iter(cluster.members.staying().map(|member| &member.spec));
    capacity_bytes(&nodes, replicas).saturating_sub(stored_bytes.saturating_sub(unfinished_bytes))
}

/// Tells an upload to try again if it fits in `room_bytes` alone, and not beside the other uploads, or
/// those of `user`. Those of them whose clients have fallen silent lose their leases.
fn await_others(
    cluster: &mut Cluster,
    upload: u64,
    user: Option<&str>,
    whole_bytes: u64,
    room_bytes: u64,
) -> Result<()> {
    let (now, silence) = (cluster.now, cluster.timeouts.stretch(SILENCE_UNDER_PRESSURE));
    let others_bytes = cluster.replicas.uploads().bytes_beside(upload, user, now);
    if whole_bytes > room_bytes || others_bytes <= room_bytes - whole_bytes {
        return Ok(());
    }
    cluster.replicas.uploads_mut().end_silent_leases(user, silence, now);
    let [whole, others, room] = [whole_bytes, others_bytes, room_bytes].map(ByteSize);
    let limit = user.map_or("the disks".to_owned(), |user| format!("the quota of {user}"));
    Err(Error::unavailable(format!(
        "the upload needs about {whole}, and other uploads hold {others} of the {room} that is left \
         of {limit}; submit it again when they have ended"
    )))
}

/// Allows a node to store more of an upload, unless that would take its owner over their quota,
/// or the unfinished uploads over `most_copies`.
pub(super) fn charge(
    cluster: &mut Cluster,
    jobs: &JobQueue,
    owner: &str,
    quota_bytes: Option<u64>,
    most_copies: u64,
    piece: ChargeUpload,
) -> Result<()> {
    let piece = ChargeUpload { upload: upload_key(owner, piece.upload), ..piece };
    if cluster.members.get(&piece.node).is_none() {
        return Err(Error::unavailable(format!("{} has not joined the cluster", piece.node)));
    }
    // The upload is renewed first. That checks its owner, and keeps it alive even if this piece is refused.
    cluster.replicas.uploads_mut().renew(piece.upload, owner, cluster.now)?;
    if let Some(quota) = quota_bytes {
        let bytes = cluster.replicas.uploads().growth(&piece);
        let (jobs, unfinished) =
            (jobs.bytes_of(cluster, owner), cluster.replicas.uploads().bytes_of(owner));
        if jobs.saturating_add(unfinished).saturating_add(bytes) > quota {
            let [bytes, jobs, unfinished, quota] = [bytes, jobs, unfinished, quota].map(ByteSize);
            return Err(Error::over_quota(format!(
                "a further {bytes} is over the quota of {owner}: their jobs take {jobs}, their \
                 unfinished uploads take {unfinished}, and the quota is {quota}. Delete \
                 some jobs, or ask an admin to raise it"
            )));
        }
    }
    cluster.replicas.uploads_mut().charge(piece, owner, most_copies, cluster.now)
}

#[cfg(test)]
mod tests {
    use rotamax_base::ErrorKind;
    use rotamax_wire::{Durability, Object};

    use super::*;
    use crate::testing::{cluster_of, node, spec};

    /// Three disks of 1 GiB, which Ann's upload 2 has nearly filled.
    fn full_cluster() -> Cluster {
        let mut cluster = cluster_of([0, 1, 2].map(spec));
        for session in 0..3 {
            let object = Object { bytes: 1020 << 20, ..Object::of(&[session as u8]) };
            let pin = Pin::Upload(upload_key("ann", 2));
            let copy = StoredCopy { number: 0, object, durability: Durability::Fsynced, pin };
            cluster.add_copies(&node(session), vec![copy]);
        }
        cluster.replicas.end_unfinished_uploads();
        cluster
    }

    fn ask(
        cluster: &mut Cluster,
        upload: u64,
        whole_mib: u64,
        quota: Option<u64>,
    ) -> Option<ErrorKind> {
        let whole_bytes = whole_mib << 20;
        let request = PlaceUpload { upload, count: 1, bytes: 8 << 20, replicas: 2, whole_bytes };
        place(cluster, &JobQueue::default(), "ann", quota, request).err().map(|error| error.kind)
    }

    #[test]
    fn an_upload_is_not_refused_for_the_disk_that_a_dead_one_takes() {
        let mut cluster = full_cluster();
        for is_silent in [false, true] {
            assert_eq!(ask(&mut cluster, 1, 500, None), Some(ErrorKind::Unavailable));
            let is_pinned = cluster.replicas.uploads().is_pinned(upload_key("ann", 2), cluster.now);
            assert_eq!(is_pinned, !is_silent);
            cluster.set_time(cluster.now + SILENCE_UNDER_PRESSURE);
        }
    }

    #[test]
    fn an_upload_that_can_never_fit_is_not_told_to_wait_for_another() {
        assert_eq!(ask(&mut full_cluster(), 1, 5000, None), Some(ErrorKind::NoCapacity));
    }

    #[test]
    fn a_reservation_holds_its_disk_and_its_quota_for_as_long_as_it_is_renewed() {
        for (whole_mib, quota) in [(2000, None), (60, Some(100 << 20))] {
            let mut cluster = cluster_of([0, 1, 2].map(spec));
            for _ in 0..3 {
                cluster.set_time(cluster.now + SILENCE_UNDER_PRESSURE / 2);
                assert_eq!(ask(&mut cluster, 1, whole_mib, quota), None);
                assert_eq!(ask(&mut cluster, 2, whole_mib, quota), Some(ErrorKind::Unavailable));
            }
            cluster.set_time(cluster.now + SILENCE_UNDER_PRESSURE);
            ask(&mut cluster, 2, whole_mib, quota);
            assert_eq!(ask(&mut cluster, 2, whole_mib, quota), None);
        }
    }
}
