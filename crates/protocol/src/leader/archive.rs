//! A bound on what the jobs keep in etcd. Every new leader must read all of it before it can lead,
//! and only a leader can delete any, so too much would stop the cluster for good.

use rotamax_base::{ByteSize, Error};
use rotamax_schedule::Layout;

use super::{Leader, job::Job};

const MAX_RECORD_BYTES: u64 = 128 << 20;

/// As JSON, with some to spare.
const EPOCH_BYTES: u64 = 500;
const SAVED_BLOCK_BYTES: u64 = 190;
const SPAN_BYTES: u64 = 140;
const OBJECT_BYTES: u64 = 100;

impl Leader {
    /// Why a job that is not yet admitted must be refused, if its records would be too many.
    pub(super) fn excess_of_records(&self, job: &Job) -> Option<Error> {
        if job.progress.shape.is_some() {
            return None;
        }
        let nodes = self.cluster.members.len() as u64;
        let admitted = self.jobs.values().filter(|other| other.progress.shape.is_some());
        let taken: u64 = admitted.map(|other| other.record_bytes(nodes)).sum();
        let need = job.record_bytes(nodes);
        (need + taken > MAX_RECORD_BYTES).then(|| {
            let [need, most, taken] = [need, MAX_RECORD_BYTES, taken].map(ByteSize);
            Error::no_room(format!(
                "the job cannot fit: its records need {need} in etcd; there is {most}, of which \
                 other jobs take {taken}. It would fit with fewer epochs, a larger block_width, \
                 or old jobs deleted"
            ))
        })
    }
}

impl Job {
    /// Once it has ended. Each node merges one span of an epoch's normalizers.
    fn record_bytes(&self, nodes: u64) -> u64 {
        let Some(shape) = self.shape() else { return 0 };
        let class_blocks = u64::from(Layout::new(&self.submission.config, shape).class_blocks);
        let example_blocks = u64::from(shape.example_blocks);
        let epochs =
            if self.is_active() { self.planned_epochs() } else { self.progress.committed_epoch };
        let each =
            EPOCH_BYTES + class_blocks * SAVED_BLOCK_BYTES + example_blocks.min(nodes) * SPAN_BYTES;
        u64::from(epochs) * each + example_blocks * OBJECT_BYTES
    }
}
