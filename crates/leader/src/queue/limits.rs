//! Bounds what the jobs keep in etcd. Every new leader must read all of it before it can lead,
//! and only a leader can delete any, so too much would stop the cluster for good.

use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{Submission, limits::MAX_MESSAGE_BYTES};

use super::Jobs;
use crate::{
    cluster::Cluster, cluster::MAX_STORAGE_NODES, job::Job, training::MAX_MERGES_PER_REPLICA,
};

const MAX_RECORD_BYTES: u64 = 128 << 20;
/// With these limits, the list of all jobs fits in one message, and their submissions in a leader's
/// memory. One user may have a quarter of each, so that nobody can keep the others from submitting.
const MAX_JOBS: usize = 4000;
const MAX_SUBMISSIONS_BYTES: usize = 64 << 20;
const USERS_TO_FILL: usize = 4;

/// Upper bounds on the sizes of the parts of a record, as JSON.
const EPOCH_BYTES: u64 = 500;
const SAVED_BLOCK_BYTES: u64 = 160;
const SHARD_BYTES: u64 = 140;
const OBJECT_BYTES: u64 = 100;
/// The sizes in a message of an object without its storage nodes, and of the description of an epoch.
const SENT_OBJECT_BYTES: u64 = 48;
const SENT_EPOCH_BYTES: u64 = 96;

/// Refuses a submission if the cluster, or its user, has as many jobs as it may keep.
pub(super) fn check_number_of_jobs(jobs: &Jobs, submission: &Submission) -> Result<()> {
    for (owner, divisor) in [(Some(&submission.user), USERS_TO_FILL), (None, 1)] {
        let owned = |job: &&Job| owner.is_none_or(|owner| job.submission().user == *owner);
        let jobs = jobs.values().filter(owned);
        let (count, bytes) =
            (jobs.clone().count(), jobs.map(|job| job.submission_bytes()).sum::<usize>());
        let (most_jobs, most_bytes) = (MAX_JOBS / divisor, MAX_SUBMISSIONS_BYTES / divisor);
        if count >= most_jobs || bytes >= most_bytes {
            return Err(Error::no_capacity(format!(
                "{} has {count} jobs, whose options and lists of files take {}. The limits are \
                 {most_jobs} jobs and {}; delete some old jobs",
                owner.map_or("the cluster", String::as_str),
                ByteSize(bytes as u64),
                ByteSize(most_bytes as u64)
            )));
        }
    }
    Ok(())
}

/// Returns a refusal if a new job's records would be too large, or its messages too long.
pub(super) fn excess_of_records(jobs: &Jobs, cluster: &Cluster, job: &Job) -> Option<Error> {
    if let Some(error) = excess_of_messages(cluster, job) {
        return Some(error);
    }
    let nodes = cluster.members.len() as u64;
    let admitted = jobs.values().filter(|other| other.is_admitted());
    let taken: u64 = admitted.map(|other| record_bytes(other, nodes)).sum();
    let need = record_bytes(job, nodes);
    (need + taken > MAX_RECORD_BYTES).then(|| {
        let [need, most, taken] = [need, MAX_RECORD_BYTES, taken].map(ByteSize);
        Error::no_capacity(format!(
            "the job cannot fit: its records need {need} in etcd; there is {most}, of which \
             other jobs take {taken}. It would fit with fewer epochs, a larger block_width, \
             or old jobs deleted"
        ))
    })
}

/// The longest messages list a model's class blocks with its epochs, or a slice's example blocks.
fn excess_of_messages(cluster: &Cluster, job: &Job) -> Option<Error> {
    let peers = cluster.members.iter().map(|member| &member.spec.peer);
    let peer_bytes = peers.map(|peer| peer.name.len() + peer.address.len() + 2).max()? as u64;
    let located_bytes = SENT_OBJECT_BYTES + MAX_STORAGE_NODES as u64 * peer_bytes;
    let parent_blocks = job.parent().map_or(0, |parent| parent.blocks.len() as u64);
    let blocks = parent_blocks + u64::from(job.class_blocks().max(job.shape()?.example_blocks));
    let bytes = blocks * located_bytes
        + u64::from(job.planned_epochs()) * SENT_EPOCH_BYTES
        + job.submission_bytes() as u64;
    (bytes > MAX_MESSAGE_BYTES as u64).then(|| {
        Error::no_capacity(format!(
            "the job cannot fit: listing its {blocks} blocks and its epochs takes {}, and a \
             message may have {}. It would fit with fewer epochs, fewer rows or a larger \
             block_width",
            ByteSize(bytes),
            ByteSize(MAX_MESSAGE_BYTES as u64)
        ))
    })
}

/// The size that a job's records will have when it has ended.
fn record_bytes(job: &Job, nodes: u64) -> u64 {
    let Some(shape) = job.shape() else { return 0 };
    let class_blocks = u64::from(job.class_blocks());
    let example_blocks = u64::from(shape.example_blocks);
    let epochs =
        if job.is_active() { job.planned_epochs() } else { job.progress().committed_epoch };
    // Each node merges one shard of an epoch's normalizers, or a few if it has millions of rows.
    let shards = (shape.rows >> 19).clamp(nodes, nodes * MAX_MERGES_PER_REPLICA);
    let each =
        EPOCH_BYTES + class_blocks * SAVED_BLOCK_BYTES + example_blocks.min(shards) * SHARD_BYTES;
    let bad_rows = job.progress().bad_rows.first.iter();
    let bad_rows = bad_rows.map(|row| (row.file.len() + row.reason.len()) as u64 + OBJECT_BYTES);
    u64::from(epochs) * each + example_blocks * OBJECT_BYTES + bad_rows.sum::<u64>()
}
