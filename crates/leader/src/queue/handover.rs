//! Drops the caches whose room a drain needs.

use rotamax_wire::Object;

use super::JobQueue;
use crate::{cluster::Cluster, job::Job, repair::LackOfRoom, replicas::Replica};

impl JobQueue {
    /// Begins to drop enough caches to make up for `lack`, oldest first. A notice is short, so it does not
    /// wait for one to go before it begins with the next.
    pub fn make_room_for_drains(&mut self, cluster: &Cluster, lack: LackOfRoom) {
        if lack.bytes == 0 {
            return;
        }
        let helps = |it: &&Replica| lack.is_for_caches || !cluster.replicas.is_leaving(it);
        let bytes_of = |it: &Object| {
            it.file_bytes() * cluster.replicas.of(&it.digest).iter().filter(helps).count() as u64
        };
        let gain = |job: &Job| job.cached_objects().map(bytes_of).sum::<u64>();
        let mut bytes: u64 = self.iter().filter(|job| job.is_dropping()).map(gain).sum();
        for job in self.iter_mut().filter(|job| job.has_spare_cache() && !job.is_dropping()) {
            if bytes < lack.bytes && gain(job) > 0 {
                bytes += gain(job);
                job.begin_dropping();
            }
        }
    }
}
