//! Reads a shard of normalizers, or makes one out of others. A shard has a section for each of a run
//! of example blocks, and its layout is that of [`rotamax_ingest::sections`].

use std::{ops::Range, sync::Arc};

use bytemuck::cast_slice;
use rotamax_base::{Buffer, Error, ErrorKind, Result};
use rotamax_ingest::sections::{index_range, read_offsets};
use rotamax_runtime::PIECE_BYTES;
use rotamax_wire::{Durability, Failure, FencingToken, Located, NormalizerShard, Pin, RemakeShard};

use crate::{
    peer_client::PeerClient,
    store::{ObjectStore, Traffic},
};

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

/// Runs [`RemakeShard`]. It holds the new index and a piece or two in memory, so it needs no permit.
pub(crate) async fn remake_shard(
    store: &Arc<ObjectStore>,
    peers: &PeerClient,
    token: FencingToken,
    RemakeShard { lost, from }: RemakeShard,
) -> Result<(), Failure> {
    let _permit = store.permit(Traffic::PeerWrite).await;
    let mut end = index_range(0..lost.blocks.len() as u32).end;
    let (mut unwritten, mut bodies) = (end.to_le_bytes().to_vec(), Vec::new());
    for NormalizerShard { blocks, object } in &from {
        let [first, last] = [lost.blocks.start, lost.blocks.end]
            .map(|block| block.clamp(blocks.start, blocks.end) - blocks.start);
        let offsets = read_offsets(&peers.read_part(object, index_range(first..last)).await?)?;
        for pair in offsets.windows(2) {
            end += pair[1] - pair[0];
            unwritten.extend(end.to_le_bytes());
        }
        bodies.push((object, offsets[0]..offsets[offsets.len() - 1]));
    }
    let differs = || Error::damaged("lost normalizers came out different when they were rebuilt");
    if end != lost.object.bytes {
        return Err(differs().into());
    }
    let pin = Pin::FencingToken(token);
    let mut writer = store.begin_write(lost.object, Durability::Fsynced, pin).await?;
    for (object, body) in bodies {
        for start in body.clone().step_by(PIECE_BYTES) {
            let piece = start..body.end.min(start + PIECE_BYTES as u64);
            unwritten.extend_from_slice(&peers.read_part(object, piece).await?);
            let rest = unwritten.split_off(unwritten.len() / PIECE_BYTES * PIECE_BYTES);
            writer = store.append(writer, std::mem::replace(&mut unwritten, rest)).await?;
        }
    }
    let writer = store.append(writer, unwritten).await?;
    let finished = store.finish_write(writer).await;
    Ok(finished.map_err(|it| if it.kind == ErrorKind::Damaged { differs() } else { it })?)
}

fn garbled() -> Error {
    Error::damaged("an object's sections are not where its index says")
}

#[cfg(test)]
mod tests {
    use rotamax_ingest::sections::join;
    use rotamax_wire::Object;

    use super::*;
    use crate::testing::{World, token};

    #[test]
    fn a_shard_is_made_from_the_parts_of_others_only_if_it_has_the_recorded_bytes() {
        World::run(async |world| {
            let lengths = [5, 2 * PIECE_BYTES + 1, 0, PIECE_BYTES - 3, 7, 9];
            let shard = |blocks: Range<u32>| {
                join(blocks.map(|at| vec![at as u8; lengths[at as usize]]).collect())
            };
            let (maker, holder) = (world.node("a"), world.node("b"));
            let mut from = Vec::new();
            for blocks in [0..2, 2..4, 4..6] {
                let object = holder.put(&shard(blocks.clone())).await;
                from.push(NormalizerShard { blocks, object });
            }
            let (right, mut wrong) = (shard(1..5), shard(1..5));
            wrong[100] ^= 1;
            for (bytes, is_made) in [(&right[1..], false), (&wrong, false), (&right, true)] {
                let object = Object::of(bytes);
                let lost = NormalizerShard { blocks: 1..5, object };
                let task = RemakeShard { lost, from: from.clone() };
                let made = remake_shard(&maker.store, &maker.peers, token(1), task).await;
                let has_copy = maker.store.find(object.digest).is_some();
                assert_eq!([made.is_ok(), has_copy], [is_made; 2]);
            }
        });
    }
}
