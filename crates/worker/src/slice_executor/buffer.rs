//! The memory that a slice replica has for class blocks.
//!
//! A class block takes **room** from before it arrives until it has been handed on or saved. Memory
//! that is not taken holds **checkpoints**: class blocks as they were at some point of their laps. After a
//! failure, a lap goes on from a checkpoint instead of starting again. Checkpoints give way to any
//! request for room. What is still free is lent to the allocator, which keeps freed class blocks there. The next
//! blocks then cause no page faults.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Buffer, Failpoint, lend_to_allocator};
use rotamax_wire::{FencingToken, LapPosition};

use super::watched::Watched;

/// The leader is sent a list of every replica's checkpoints after a failure, so they are limited.
const MAX_CHECKPOINTS: usize = 4096;

/// Spare checkpoints leave one part in this many of the buffer to the allocator.
const LENT_SHARE: u64 = 3;

/// How much a checkpoint would be missed. The lesser kind is dropped first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Worth {
    /// The lap has gone on to another node.
    Spare,
    /// The lap has stopped here.
    Latest,
}

/// The room and the checkpoints of one run of slices.
#[derive(Default)]
pub(super) struct BlockBuffer(Watched<Contents>);

#[derive(Default)]
struct Contents {
    capacity_bytes: u64,
    room_bytes: u64,
    /// The token in each key is that of the task which opened the checkpoint's epoch.
    checkpoints: BTreeMap<(Worth, FencingToken, LapPosition), Arc<Buffer>>,
    checkpoint_bytes: u64,
}

impl Contents {
    /// Takes `bytes` of room, unless the total would then exceed `limit_bytes`.
    fn take(&mut self, bytes: u64, limit_bytes: u64) -> bool {
        let fits = self.room_bytes + bytes <= limit_bytes;
        if fits {
            self.room_bytes += bytes;
            self.evict();
        }
        fits
    }

    fn evict(&mut self) {
        while let Some(&(worth, ..)) = self.checkpoints.keys().next()
            && let reserve_bytes =
                if worth == Worth::Spare { self.capacity_bytes / LENT_SHARE } else { 0 }
            && (self.free_bytes() < Some(reserve_bytes) || self.checkpoints.len() > MAX_CHECKPOINTS)
            && let Some((_, block)) = self.checkpoints.pop_first()
        {
            self.checkpoint_bytes -= block.len() as u64;
        }
        lend_to_allocator(self.free_bytes().unwrap_or(0));
    }

    /// It is `None` if the buffer is overfull.
    fn free_bytes(&self) -> Option<u64> {
        self.capacity_bytes.checked_sub(self.room_bytes + self.checkpoint_bytes)
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        lend_to_allocator(0);
    }
}

/// Some of a buffer, which is given back when this is dropped.
pub(super) struct Room {
    buffer: Arc<BlockBuffer>,
    bytes: u64,
}

impl BlockBuffer {
    pub fn set_capacity(&self, bytes: u64) {
        self.0.change(|contents| {
            contents.capacity_bytes = bytes;
            contents.evict();
        });
    }

    /// How much more room could be taken now.
    pub fn untaken_bytes(&self) -> u64 {
        let contents = self.0.lock();
        contents.capacity_bytes.saturating_sub(contents.room_bytes)
    }

    fn room(self: &Arc<Self>, bytes: u64) -> Room {
        Room { buffer: self.clone(), bytes }
    }

    /// Waits until there is this much room, and takes it.
    pub async fn take(self: &Arc<Self>, bytes: u64) -> Room {
        self.0.until(|it| it.take(bytes, it.capacity_bytes).then(|| self.room(bytes))).await
    }

    /// Like [`Self::take`], but leaves half of the buffer for the class blocks that other nodes offer.
    pub async fn take_leaving_half(self: &Arc<Self>, bytes: u64) -> Room {
        let parts = if Failpoint::Crowding.is_on() { 1 } else { 2 };
        let limit_bytes = |it: &Contents| (it.capacity_bytes / parts).max(bytes);
        self.0.until(|it| it.take(bytes, limit_bytes(it)).then(|| self.room(bytes))).await
    }

    /// Returns no room, which may [grow](Room::grow_to).
    pub fn no_room(self: &Arc<Self>) -> Room {
        self.room(0)
    }

    /// Keeps a checkpoint for as long as nothing needs its memory. `epoch` is the token of the task that
    /// opened its epoch.
    pub fn keep(&self, worth: Worth, epoch: FencingToken, at: LapPosition, block: Arc<Buffer>) {
        let mut contents = self.0.lock();
        contents.checkpoint_bytes += block.len() as u64;
        if let Some(replaced) = contents.checkpoints.insert((worth, epoch, at), block) {
            contents.checkpoint_bytes -= replaced.len() as u64;
        }
        contents.evict();
    }

    /// The points for which an epoch has checkpoints.
    pub fn checkpoints_of(&self, epoch: FencingToken) -> Vec<LapPosition> {
        self.0.lock().checkpoints.keys().filter(|key| key.1 == epoch).map(|key| key.2).collect()
    }

    /// Drops an epoch's checkpoints.
    pub fn forget(&self, epoch: FencingToken) {
        let contents = &mut *self.0.lock();
        for (_, block) in contents.checkpoints.extract_if(.., |key, _| key.1 == epoch) {
            contents.checkpoint_bytes -= block.len() as u64;
        }
    }
}

impl Room {
    /// Makes the room at least this large. Returns false, and does not wait, if the buffer is too full.
    pub fn grow_to(&mut self, bytes: u64) -> bool {
        let (contents, more) = (&mut *self.buffer.0.lock(), bytes.saturating_sub(self.bytes));
        let fits = more == 0 || contents.take(more, contents.capacity_bytes);
        self.bytes += if fits { more } else { 0 };
        fits
    }

    /// Takes a checkpoint out of the buffer, if it is still there. Its memory becomes part of this room.
    pub fn claim(&mut self, epoch: FencingToken, at: LapPosition) -> Option<Arc<Buffer>> {
        let contents = &mut *self.buffer.0.lock();
        let mut remove = |worth| contents.checkpoints.remove(&(worth, epoch, at));
        let block = remove(Worth::Latest).or_else(|| remove(Worth::Spare))?;
        contents.checkpoint_bytes -= block.len() as u64;
        contents.room_bytes += block.len() as u64;
        self.bytes += block.len() as u64;
        Some(block)
    }

    /// Makes a room of its own out of `bytes` of this one, or out of all of it if it is smaller.
    pub fn split_off(&mut self, bytes: u64) -> Self {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.buffer.room(bytes)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.buffer.0.change(|contents| contents.room_bytes -= self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::testing::token;

    #[test]
    fn checkpoints_give_way_to_room_and_the_spare_ones_go_first() {
        let buffer = Arc::new(BlockBuffer::default());
        buffer.set_capacity(100);
        let at = |tile| LapPosition { class_block: 0, part: 0, tile };
        buffer.keep(Worth::Latest, token(1), at(1), Buffer::zeroed(40).into());
        buffer.keep(Worth::Spare, token(1), at(2), Buffer::zeroed(20).into());
        assert_eq!(buffer.checkpoints_of(token(1)), [at(2), at(1)]);
        let mut room = buffer.take(30).now_or_never().unwrap();
        assert_eq!(buffer.checkpoints_of(token(1)), [at(1)]);
        assert!(buffer.take_leaving_half(21).now_or_never().is_none());

        assert!(room.claim(token(2), at(1)).is_none() && room.claim(token(1), at(1)).is_some());
        assert!(buffer.take(31).now_or_never().is_none() && !room.grow_to(101));
        drop(room);
        assert!(buffer.take(100).now_or_never().is_some());
    }
}
