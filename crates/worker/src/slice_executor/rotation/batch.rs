//! Legs that are on this node, and that run and travel together.

use std::{fmt, sync::Arc};

use rotamax_base::Buffer;
use rotamax_planner::hop_core_seconds;
use rotamax_wire::Leg;

use super::router::Demand;
use crate::slice_executor::{
    buffer::{Room, Worth},
    epoch::OpenEpoch,
};

/// A lap leaves a checkpoint behind after one stage in this many. A lost replica's tiles are then reached
/// by running half as many stages again, on average. Keeping more would cost a page fault for every
/// 4 KiB that is sent, because the memory could not be reused.
const STAGES_PER_CHECKPOINT: u32 = 4;

/// A leg, and its class block.
pub(super) struct Lap {
    pub leg: Leg,
    /// It is `None` if the first stage is to make the initial block, or if the block is no longer needed.
    pub block: Option<Arc<Buffer>>,
}

impl Lap {
    pub fn bytes(&self) -> u64 {
        self.block.as_ref().map_or(0, |block| block.len() as u64)
    }
}

/// Some laps, and the room that their class blocks take. If it is dropped with laps in it, their class
/// blocks become checkpoints. So stopping a plan loses no work.
pub(super) struct Batch {
    pub laps: Vec<Lap>,
    pub room: Room,
    epoch: Arc<OpenEpoch>,
}

impl Batch {
    pub fn new(laps: Vec<Lap>, room: Room, epoch: &Arc<OpenEpoch>) -> Self {
        Self { laps, room, epoch: epoch.clone() }
    }

    pub fn legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.laps.iter().map(|lap| &lap.leg)
    }

    /// The size of its class blocks.
    pub fn bytes(&self) -> u64 {
        self.laps.iter().map(Lap::bytes).sum()
    }

    /// What it has yet to do, if it is this many example blocks from the end of the node's run.
    pub fn demand(&self, blocks_ahead: u32) -> Demand {
        Demand {
            blocks_ahead,
            tiles: self.legs().map(Leg::tiles_left).max().unwrap_or(0),
            tile_seconds: self.legs().map(|leg| f64::from(leg.tile_seconds)).sum(),
            room_bytes: self.laps.iter().map(|lap| lap.leg.room_bytes.max(lap.bytes())).sum(),
            hop_seconds: hop_core_seconds(self.bytes()),
        }
    }

    /// Makes a batch of the chosen laps, with just the room that their class blocks take now.
    pub fn split_off(&mut self, mut is_chosen: impl FnMut(&Lap) -> bool) -> Self {
        let laps = Vec::from_iter(self.laps.extract_if(.., |lap| is_chosen(lap)));
        let room = self.room.split_off(laps.iter().map(Lap::bytes).sum());
        Self::new(laps, room, &self.epoch)
    }

    /// Cuts it into batches whose legs ask for at most `most_bytes` of room, or that have only one leg.
    pub fn into_pieces(mut self, most_bytes: u64) -> Vec<Self> {
        let mut pieces = Vec::new();
        while !self.laps.is_empty() {
            let mut taken_bytes = 0;
            pieces.push(self.split_off(|lap| {
                let is_first = taken_bytes == 0;
                taken_bytes += lap.leg.room_bytes;
                is_first || taken_bytes <= most_bytes
            }));
        }
        pieces
    }

    /// Ends the batch's stay, now that another node has it.
    pub fn leave(mut self) {
        let is_kept =
            |leg: &Leg| (leg.number + leg.spent.stages).is_multiple_of(STAGES_PER_CHECKPOINT);
        self.laps.retain(|lap| is_kept(&lap.leg));
        self.keep_blocks(Worth::Spare);
    }

    fn keep_blocks(&mut self, worth: Worth) {
        drop(self.room.split_off(u64::MAX));
        for Lap { leg, block } in self.laps.drain(..) {
            if let Some(block) = block.filter(|_| leg.at.tile > 0) {
                self.epoch.slice().buffer().keep(worth, self.epoch.id(), leg.at, block);
            }
        }
    }
}

/// Describes it in the log of stages, by its first leg.
impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Leg { at, end, .. }) = self.legs().next() {
            write!(f, "block={} part={} tile={} end={end} ", at.class_block, at.part, at.tile)?;
        }
        write!(f, "legs={} bytes={}", self.laps.len(), self.bytes())
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.keep_blocks(Worth::Latest);
    }
}
