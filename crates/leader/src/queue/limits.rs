//! Bounds what the jobs keep in etcd. Every new leader must read all of it before it can lead,
//! and only a leader can delete any, so too much would stop the cluster for good.

use rotamax_algorithm::Shape;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_planner::check_messages;
use rotamax_wire::Submission;

use super::Jobs;
use crate::{cluster::Cluster, job::Job, training::MAX_MERGES_PER_REPLICA};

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

/// Returns a refusal if a new job's records would be too large.
pub(super) fn excess_of_records(jobs: &Jobs, cluster: &Cluster, job: &Job) -> Option<Error> {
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

/// Refuses a job if its messages would be too long with data of this shape. Call it before
/// [`Job::needs`], which takes memory in proportion to the shape.
pub(super) fn check_shape(cluster: &Cluster, job: &Job, shape: Shape) -> Result<()> {
    let parent_blocks = job.parent().map_or(0, |parent| parent.blocks.len());
    let nodes = cluster.members.iter().map(|member| &member.spec);
    check_messages(&job.submission().config, shape, parent_blocks, job.submission_bytes(), nodes)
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
