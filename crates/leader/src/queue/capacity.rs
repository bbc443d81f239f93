//! Adds up the jobs' disk reservations, and compares them with the disks.

use std::collections::BTreeSet;

use rotamax_base::{ByteSize, Error};
use rotamax_planner::{Taken, capacity_bytes};
use rotamax_wire::{JobId, NodeSpec, Pin, StoredCopy};

use super::Jobs;
use crate::{cluster::Cluster, job::Job};

pub(super) fn nodes_up(cluster: &Cluster) -> Vec<&NodeSpec> {
    cluster.members.up().map(|member| &member.spec).collect()
}

/// The disk that all the jobs but `except` take. Every parent model is included, even its own.
pub(super) fn taken(jobs: &Jobs, except: Option<JobId>, nodes: &[&NodeSpec]) -> Taken {
    let mut taken = Taken::default();
    let (mut counted, mut counted_as_stored) = (BTreeSet::new(), BTreeSet::new());
    for job in jobs.values().filter(|job| Some(job.id()) != except) {
        let stored = job.stored(nodes, &mut counted_as_stored);
        taken.stored = taken.stored.and(stored);
        let reservation = job.reservation(nodes, &mut counted);
        taken.reserved = taken.reserved.and(reservation);
        taken.now_bytes += match (job.is_active(), job.progress().started) {
            (true, true) => reservation.bytes(),
            (true, false) if job.is_admitted() && job.data().is_none() => {
                job.upload_bytes(&mut counted).min(reservation.retained_bytes)
            }
            _ => reservation.retained_bytes,
        };
    }
    let parent_bytes: u64 = jobs.values().map(|job| job.parent_bytes(&mut counted)).sum();
    taken.reserved.retained_bytes += parent_bytes;
    taken.stored.retained_bytes += parent_bytes;
    taken.now_bytes += parent_bytes;
    taken
}

/// The disk that a user's jobs, other than `except`, keep or have reserved. A job that has not been
/// admitted yet counts for its uploaded files.
pub(super) fn bytes_of_user(
    jobs: &Jobs,
    cluster: &Cluster,
    user: &str,
    except: Option<JobId>,
) -> u64 {
    let (nodes, mut counted) = (nodes_up(cluster), BTreeSet::new());
    let owned = jobs.values().filter(|job| job.submission().user == user);
    let bytes = |job: &Job| match job.is_admitted() {
        true => job.reservation(&nodes, &mut counted).retained_bytes,
        false => job.upload_bytes(&mut counted),
    };
    owned.filter(|job| Some(job.id()) != except).map(bytes).sum()
}

/// The size of the largest object that any job may be about to save. A disk with less than this
/// free counts as crowded.
pub(super) fn largest_object_bytes(jobs: &Jobs, cluster: &Cluster) -> u64 {
    let largest_memory = cluster.members.up().map(|member| member.spec.memory_bytes).max();
    let sizes = jobs.values().filter(|job| job.is_writing()).filter_map(|job| {
        Some(job.needs(job.progress().shape?).largest_object_bytes(largest_memory?))
    });
    sizes.max().unwrap_or(0)
}

/// Whether too few machines have space for an object with this many copies.
pub(super) fn is_full(cluster: &Cluster, replicas: u8) -> bool {
    let hosts = |with_space: bool| {
        let members = cluster
            .members
            .up()
            .filter(|member| !(with_space && cluster.members.is_crowded(member)));
        members.map(|member| &member.spec.host).collect::<BTreeSet<_>>().len()
    };
    hosts(true) < hosts(false).min(replicas.into())
}

/// How much more disk the nodes that are up would need for job `id` to work while every other job
/// is idle. It is 0 for a job that has not been admitted, because nothing is reserved for it.
pub(super) fn lacking_bytes(jobs: &Jobs, cluster: &Cluster, id: JobId) -> u64 {
    let job = &jobs[&id];
    if !job.is_admitted() {
        return 0;
    }
    let (nodes, mut counted) = (nodes_up(cluster), BTreeSet::new());
    let unadmitted = jobs.values().filter(|job| !job.is_admitted() && !job.is_deferred());
    let files: u64 = unadmitted.map(|job| job.upload_bytes(&mut counted)).sum();
    let retained = taken(jobs, None, &nodes).reserved.retained_bytes + files;
    let working = job.reservation(&nodes, &mut counted).working_bytes;
    (retained + working).saturating_sub(capacity_bytes(&nodes, job.submission().replicas))
}

/// What job `id` is waiting for, when it has pre-empted the others and the disks are still full.
pub(super) fn why_full(jobs: &Jobs, cluster: &Cluster, id: JobId) -> String {
    match lacking_bytes(jobs, cluster, id) {
        0 => "capacity on the disks, which are full for now".to_owned(),
        lacking => format!(
            "capacity on the disks: the {} nodes that are up have {} less than it needs. \
             Add disk or nodes, or delete jobs",
            cluster.members.up_count(),
            ByteSize(lacking)
        ),
    }
}

/// Why no disks can take one more piece of an upload. The client is told to try again if the piece
/// fits beside all the reservations, and the disks are full of things that will be removed, such as
/// the weights of old epochs that are still being read.
pub(super) fn lack_of_capacity_for_upload(
    jobs: &Jobs,
    cluster: &Cluster,
    bytes: u64,
    replicas: u8,
) -> Error {
    let nodes = nodes_up(cluster);
    let reserved = taken(jobs, None, &nodes).reserved;
    let is_upload = |copy: &&StoredCopy| match copy.pin {
        Pin::Upload(key) => cluster.replicas.uploads().is_pinned(key, cluster.now),
        _ => false,
    };
    let copies = cluster.replicas.copies();
    let uploaded: u64 = copies.filter(is_upload).map(|copy| copy.object.file_bytes()).sum();
    let stored: u64 = cluster.members.up().map(|member| member.stored_bytes).sum();
    let needed = bytes.saturating_mul(replicas.into()).saturating_add(uploaded);
    let would_fit = reserved.bytes().saturating_add(needed) <= capacity_bytes(&nodes, replicas);
    let problem = format!("fewer than {replicas} machines have {} of disk free", ByteSize(bytes));
    match would_fit && stored > reserved.retained_bytes + uploaded {
        true => Error::unavailable(format!(
            "{problem} just now, while other jobs work or are read; try again later"
        )),
        false => Error::no_capacity(problem),
    }
}
