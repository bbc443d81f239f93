//! The clients that have opened one of a running job's epochs, and have not said that they are done.
//!
//! A read pin lapses within seconds, since a client that has been killed cannot say so. But a client
//! that is only paused is just as silent. So while the disks have room, the epoch of a reader that
//! has fallen silent stays pinned for some minutes. The readers are recorded with the job's progress,
//! so that this holds across an election.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rotamax_wire::{LONGEST_READER_PAUSE, NoteReader};

use super::Job;
use crate::{cluster::Cluster, membership::Member};

/// Further readers of one job have only their read pins.
const MAX_READERS: usize = 256;
const MAX_FINISHED_READERS: usize = 32;
/// No epoch is kept for a silent reader once a disk has less than one part in this many free.
const LEAST_FREE_DISK_PARTS: u64 = 10;

/// One job's readers, each of which is known by a random number.
#[derive(Default)]
pub(super) struct Readers {
    /// For each that is reading, its epoch and when it was last heard from.
    open: BTreeMap<u64, (u32, Duration)>,
    /// The latest that have finished. A late copy of an earlier note must not open one again.
    finished: VecDeque<u64>,
}

impl Readers {
    /// The readers that an earlier leader has recorded, as if they had just been heard from.
    pub fn restored(recorded: &[(u64, u32)], now: Duration) -> Self {
        let open = recorded.iter().map(|&(reader, epoch)| (reader, (epoch, now))).collect();
        Self { open, ..Self::default() }
    }
}

impl Job {
    /// Notes that a client is reading an epoch on which it has a read pin, or that it has finished.
    pub fn note_reader(&mut self, cluster: &mut Cluster, note: NoteReader) {
        let (NoteReader { reader, epoch, term, .. }, Readers { open, finished }) =
            (note, &mut self.readers);
        if finished.contains(&reader) {
            return;
        }
        let was_open = open.remove(&reader).is_some();
        if epoch.is_some() && !was_open && term != cluster.term {
            return;
        }
        if epoch.is_none() {
            finished.truncate(MAX_FINISHED_READERS - 1);
            finished.push_front(reader);
        }
        let epoch = epoch.filter(|epoch| self.committed_epochs.read_pins.contains_key(epoch));
        if let Some(epoch) = epoch.filter(|_| open.len() < MAX_READERS) {
            open.insert(reader, (epoch, cluster.now));
        } else if self.progress.readers.iter().any(|it| it.0 == reader) {
            // The client will not say it again, so the next leader must know before it is answered.
            self.record_readers(cluster);
        }
    }

    /// Records the readers if they have changed. A new reader waits for the next review, so that
    /// short queries cause no write.
    pub(super) fn record_readers(&mut self, cluster: &mut Cluster) {
        let readers = self.readers.open.iter().map(|(&reader, &(epoch, _))| (reader, epoch));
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
        self.readers.open.retain(|_, (_, heard_at)| cluster.now < *heard_at + LONGEST_READER_PAUSE);
        if self.readers.open.is_empty() || cluster.members.up().any(is_short) {
            return;
        }
        for (epoch, _) in self.readers.open.values() {
            if let Some(until) = self.committed_epochs.read_pins.get_mut(epoch) {
                *until = (*until).max(cluster.now + cluster.timeouts.heartbeat());
            }
        }
    }
}
