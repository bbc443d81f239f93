//! The class blocks that an epoch has saved, and the parts of split laps that wait to be combined.

use std::collections::{BTreeMap, btree_map::Entry};

use rotamax_wire::{LapTiles, Object, SavedBlock};

use super::{
    batches::LapBatch,
    decisions::{Decisions, Piece, Writer},
};

/// Promise 3: a class block has one entry here, from the one task whose result was accepted.
pub(super) struct Results {
    blocks: BTreeMap<u32, SavedBlock>,
    /// By class block, and then by part. They have one copy, which is not fsynced.
    parts: BTreeMap<u32, BTreeMap<u32, Object>>,
    log: Decisions,
}

impl Results {
    pub fn new(log: Decisions) -> Self {
        Self { blocks: BTreeMap::new(), parts: BTreeMap::new(), log }
    }

    pub fn blocks(&self) -> impl ExactSizeIterator<Item = (u32, &SavedBlock)> {
        self.blocks.iter().map(|(&class_block, saved)| (class_block, saved))
    }

    pub fn part_objects(&self) -> impl Iterator<Item = &Object> {
        self.parts.values().flat_map(BTreeMap::values)
    }

    /// Each split lap that has not been combined, with those of its parts that are saved, in order.
    pub fn parts(&self) -> impl Iterator<Item = (u32, &BTreeMap<u32, Object>)> {
        self.parts.iter().map(|(&class_block, parts)| (class_block, parts))
    }

    /// Takes in a batch's objects, one for each of its laps, which the task `writer` has saved.
    pub fn add_batch(&mut self, batch: &LapBatch, objects: &[Object], writer: Writer) {
        assert_eq!(objects.len(), batch.laps().len(), "each lap has one result");
        for (lap, &object) in batch.laps().iter().zip(objects) {
            let LapTiles { class_block, part, .. } = lap.tiles;
            if !lap.is_part {
                self.add_block(class_block, object, writer);
            } else if !self.blocks.contains_key(&class_block)
                && let Entry::Vacant(place) = self.parts.entry(class_block).or_default().entry(part)
            {
                place.insert(object);
                self.log.accepted(Piece::Part { class_block, part }, &object, writer);
            }
        }
    }

    /// A block that has a result already keeps it. Its batch was run again for another's sake.
    pub fn add_block(&mut self, class_block: u32, object: Object, writer: Writer) {
        if let Entry::Vacant(place) = self.blocks.entry(class_block) {
            place.insert(SavedBlock { object, writer: writer.task });
            self.log.accepted(Piece::Block(class_block), &object, writer);
        }
        self.parts.remove(&class_block);
    }

    /// Whether any of the batch's laps has yet to give its result.
    pub fn lacks(&self, batch: &LapBatch) -> bool {
        batch.laps().iter().any(|lap| {
            let LapTiles { class_block, part, .. } = lap.tiles;
            !self.blocks.contains_key(&class_block)
                && !self.parts.get(&class_block).is_some_and(|parts| parts.contains_key(&part))
        })
    }

    /// Forgets every object for which `is_there` is false.
    pub fn retain(&mut self, is_there: impl Fn(&Object) -> bool) {
        let keeps = |piece: Piece, object: &Object| {
            let is_kept = is_there(object);
            if !is_kept {
                self.log.dropped(piece);
            }
            is_kept
        };
        self.blocks.retain(|&class_block, saved| keeps(Piece::Block(class_block), &saved.object));
        for (&class_block, parts) in &mut self.parts {
            parts.retain(|&part, object| keeps(Piece::Part { class_block, part }, object));
        }
    }
}
