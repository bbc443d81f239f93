//! The class blocks that an epoch has saved, and the parts of split laps that wait to be combined.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_wire::{LapTiles, Object, SavedBlock};

use super::{
    batches::LapBatch,
    decisions::{DecisionLog, ResultOf, Writer},
};

/// The results of one epoch's laps. A class block has at most one entry, from the one task whose
/// result was accepted. That is how it never has two writers.
pub(super) struct Results {
    blocks: BTreeMap<u32, SavedBlock>,
    /// The saved parts of split laps, by class block and then by part. Each has only one copy,
    /// which is not fsynced.
    parts: BTreeMap<u32, BTreeMap<u32, Object>>,
    /// The results whose copies had not been reported when they were accepted, and how long each is
    /// waited for. Another node's report can be overtaken by the writer's.
    awaited: BTreeMap<Digest, Duration>,
    log: DecisionLog,
}

impl Results {
    pub fn new(log: DecisionLog) -> Self {
        Self { blocks: BTreeMap::new(), parts: BTreeMap::new(), awaited: BTreeMap::new(), log }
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

    /// Accepts the objects that `writer` has saved for a batch, one for each of its laps.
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
                self.log.accepted(ResultOf::Part { class_block, part }, &object, writer);
            }
        }
    }

    /// Accepts a class block, unless it has a result already. That happens when its batch was run
    /// again because another lap in it had lost its result.
    pub fn add_block(&mut self, class_block: u32, object: Object, writer: Writer) {
        if let Entry::Vacant(place) = self.blocks.entry(class_block) {
            place.insert(SavedBlock { object, writer: writer.task });
            self.log.accepted(ResultOf::Block(class_block), &object, writer);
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

    /// Keeps these objects until this time, even if they have no copy.
    pub fn await_copies<'a>(&mut self, objects: impl Iterator<Item = &'a Object>, until: Duration) {
        self.awaited.extend(objects.map(|object| (object.digest, until)));
    }

    /// Forgets every object for which `is_there` is false, so that its lap is run again.
    pub fn retain(&mut self, now: Duration, is_there: impl Fn(&Object) -> bool) {
        self.awaited.retain(|_, until| now < *until);
        let keeps = |result: ResultOf, object: &Object| {
            let is_kept = is_there(object) || self.awaited.contains_key(&object.digest);
            if !is_kept {
                self.log.dropped(result);
            }
            is_kept
        };
        self.blocks
            .retain(|&class_block, saved| keeps(ResultOf::Block(class_block), &saved.object));
        for (&class_block, parts) in &mut self.parts {
            parts.retain(|&part, object| keeps(ResultOf::Part { class_block, part }, object));
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::FencingToken;

    use super::*;
    use crate::training::batches::{
        Lap,
        tests::{batch_of, lap},
    };

    const CUT: &[std::ops::Range<u32>] = &[0..1, 1..2];

    fn writer(serial: u64) -> Writer {
        let task = FencingToken { term: 1, serial };
        Writer { task, hold: task }
    }

    #[test]
    fn a_class_block_keeps_its_first_writer_until_that_result_is_lost() {
        let mut results = Results::new(DecisionLog::start(1, 1, 1, 2));
        let (batch, object) = (batch_of(lap(0, 0, 2, 1), CUT), Object::of(b"block"));
        let writers = |it: &Results| Vec::from_iter(it.blocks().map(|it| it.1.writer.serial));
        results.add_batch(&batch, &[object], writer(1));
        results.add_batch(&batch, &[object], writer(2));
        assert_eq!((writers(&results), results.lacks(&batch)), (vec![1], false));

        results.await_copies([object].iter(), Duration::from_secs(1));
        results.retain(Duration::ZERO, |_| false);
        assert!(!results.lacks(&batch), "the report of its copy may be on its way");
        results.retain(Duration::from_secs(1), |_| false);
        assert!(results.lacks(&batch));
        results.add_batch(&batch, &[object], writer(3));
        assert_eq!(writers(&results), [3]);
    }

    #[test]
    fn the_parts_of_a_split_lap_are_kept_only_until_they_are_combined() {
        let mut results = Results::new(DecisionLog::start(1, 1, 1, 2));
        let [first, second] = [0, 1].map(|part| {
            let lap = lap(0, part, 1, 1);
            batch_of(Lap { is_part: true, tiles: LapTiles { part, ..lap.tiles }, ..lap }, CUT)
        });
        results.add_batch(&first, &[Object::of(b"part")], writer(1));
        assert!(!results.lacks(&first) && results.lacks(&second));
        assert_eq!((results.part_objects().count(), results.blocks().len()), (1, 0));

        results.add_block(0, Object::of(b"block"), writer(2));
        results.add_batch(&second, &[Object::of(b"late part")], writer(3));
        assert!(!results.lacks(&first) && !results.lacks(&second));
        assert_eq!((results.part_objects().count(), results.blocks().len()), (0, 1));
    }
}
