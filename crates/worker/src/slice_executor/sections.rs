//! Reads a shard of normalizers, which has a section for each of a run of example blocks. Its
//! layout is that of [`rotamax_data::sections`].

use std::ops::Range;

use bytemuck::cast_slice;
use rotamax_base::{Buffer, Error, Result};
use rotamax_data::sections::index_range;
use rotamax_wire::{Failure, Located, NormalizerShard};

use crate::peer_client::PeerClient;

/// Some consecutive sections that have been read from an object.
pub(super) struct Sections {
    /// Where each one starts in the object, and where the last one ends.
    offsets: Vec<u64>,
    /// The object's bytes from `first_byte` on.
    bytes: Buffer,
    first_byte: u64,
}

impl Sections {
    /// Returns the section at this place among those that were read.
    pub fn get(&self, place: usize) -> Result<&[u8]> {
        let offset = |place: usize| self.offsets.get(place)?.checked_sub(self.first_byte);
        let section = || self.bytes.get(offset(place)? as usize..offset(place + 1)? as usize);
        section().ok_or_else(garbled)
    }

    /// Reads a shard's sections for these example blocks. A whole shard takes only one call.
    pub async fn read(
        peers: &PeerClient,
        shard: &NormalizerShard<Located>,
        blocks: Range<u32>,
    ) -> Result<Self, Failure> {
        let read = |range| peers.read_part(&shard.object, range);
        let index = index_range(blocks.start - shard.blocks.start..blocks.end - shard.blocks.start);
        let object_bytes = shard.object.object.bytes;
        if blocks == shard.blocks {
            let bytes = read(0..object_bytes).await?;
            let index = bytes.get(..index.end as usize).ok_or_else(garbled)?;
            return Ok(Self { offsets: cast_slice(index).to_vec(), bytes, first_byte: 0 });
        }
        let offsets: Vec<u64> = cast_slice(&read(index).await?).to_vec();
        let (first_byte, end) = (offsets[0], offsets[blocks.len()]);
        if first_byte > end || end > object_bytes {
            return Err(garbled().into());
        }
        Ok(Self { offsets, bytes: read(first_byte..end).await?, first_byte })
    }
}

fn garbled() -> Error {
    Error::damaged("an object's sections are not where its index says")
}
