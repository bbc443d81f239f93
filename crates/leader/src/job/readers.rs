//! The clients that have opened one of a running job's epochs, and have not said that they are done.
//!
//! A read pin lapses within seconds, since a client that has been killed cannot say so. But a client
//! that is only paused is just as silent. So while the disks have room, the epoch of a reader that
//! has fallen silent stays pinned for some minutes. The readers are recorded with the job's progress,
//! so that this holds across an election.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::{LONGEST_READER_PAUSE, NoteReader};

use super::Job;
use crate::{cluster::Cluster, membership::Member};

/// Further readers of one job have only their read pins.
const MAX_READERS: usize = 256;
/// No epoch is kept for a silent reader once a disk has less than one part in this many free.
const LEAST_FREE_DISK_PARTS: u64 = 10;

/// For each reader's random number, its epoch and when it was last heard from.
pub(super) type Readers = BTreeMap<u64, (u32, Duration)>;

impl Job {
    /// Notes that a client is reading an epoch on which it has a read pin, or that it has finished.
    pub fn note_reader(&mut self, cluster: &mut Cluster, note: NoteReader) {
        let NoteReader { reader, epoch, .. } = note;
        self.readers.remove(&reader);
        let epoch = epoch.filter(|epoch| self.committed_epochs.read_pins.contains_key(epoch));
        if let Some(epoch) = epoch.filter(|_| self.readers.len() < MAX_READERS) {
            self.readers.insert(reader, (epoch, cluster.now));
        } else if self.progress.readers.iter().any(|it| it.0 == reader) {
            // The client will not say it again, so the next leader must know before it is answered.
            self.record_readers(cluster);
        }
    }

    /// Records the readers if they have changed. A new reader waits for the next review, so that
    /// short queries cause no write.
    pub(super) fn record_readers(&mut self, cluster: &mut Cluster) {
        let readers = self.readers.iter().map(|(&reader, &(epoch, _))| (reader, epoch));
        if !readers.clone().eq(self.progress.readers.iter().copied()) {
            self.progress.readers = readers.collect();
            self.save_progress(cluster);
        }
    }

    /// Keeps the readers' pins from lapsing in this review, unless their disk is needed.
    pub(super) fn hold_readers_pins(&mut self, cluster: &Cluster) {
        let is_short = |member: &Member| {
            cluster.members.is_crowded(member)
                || member.free_disk_bytes() < member.spec.disk_bytes / LEAST_FREE_DISK_PARTS
        };
        self.readers.retain(|_, (_, heard_at)| cluster.now < *heard_at + LONGEST_READER_PAUSE);
        if self.readers.is_empty() || cluster.members.up().any(is_short) {
            return;
        }
        for (epoch, _) in self.readers.values() {
            if let Some(until) = self.committed_epochs.read_pins.get_mut(epoch) {
                *until = (*until).max(cluster.now + cluster.timeouts.heartbeat());
            }
        }
    }
}
