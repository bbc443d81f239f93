//! The class blocks that an epoch has saved, and the parts of split laps that wait to be combined.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_wire::{LapResult, Object, SavedBlock};

use super::decisions::{DecisionLog, ResultOf, Writer};

/// The results of one epoch's laps. A class block has at most one entry, from the one task whose
/// result was accepted. That is how it never has two writers.
pub(super) struct Results {
    blocks: BTreeMap<u32, SavedBlock>,
    /// The saved parts of split laps, by class block and then by part. Each has only one copy,
    /// which is not fsynced.
    parts: BTreeMap<u32, BTreeMap<u32, Object>>,
    /// When each recent result was accepted. A node may report its copy later than the writer reports the result.
    accepted_at: BTreeMap<Digest, Duration>,
    /// How long such a report is waited for.
    patience: Duration,
    log: DecisionLog,
}

impl Results {
    pub fn new(log: DecisionLog, patience: Duration) -> Self {
        Self {
            blocks: BTreeMap::new(),
            parts: BTreeMap::new(),
            accepted_at: BTreeMap::new(),
            patience,
            log,
        }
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

    /// Accepts a result that was saved at this time, unless its lap or its part has one already.
    pub fn add(&mut self, result: LapResult, writer: Writer, saved_at: Duration) {
        let LapResult { class_block, part, object } = result;
        let Entry::Vacant(place) = self.blocks.entry(class_block) else { return };
        match part {
            None => {
                place.insert(SavedBlock { object, writer: writer.task });
                self.parts.remove(&class_block);
                self.log.accepted(ResultOf::Block(class_block), &object, writer);
            }
            Some(part) if self.lacks(class_block, part) => {
                self.parts.entry(class_block).or_default().insert(part, object);
                self.log.accepted(ResultOf::Part { class_block, part }, &object, writer);
            }
            Some(_) => return,
        }
        self.accepted_at.insert(object.digest, saved_at);
    }

    /// Whether this part of a lap has yet to give its result. A lap that is not split has only part 0.
    pub fn lacks(&self, class_block: u32, part: u32) -> bool {
        !self.blocks.contains_key(&class_block)
            && !self.parts.get(&class_block).is_some_and(|parts| parts.contains_key(&part))
    }

    /// Whether the result is so new that reports of its copies may be on their way.
    pub fn is_awaited(&self, object: &Object, now: Duration) -> bool {
        self.accepted_at.get(&object.digest).is_some_and(|&at| now < at + self.patience)
    }

    /// Forgets every result for which `is_there` is false, unless it [is awaited](Self::is_awaited). Returns
    /// whether there was any.
    pub fn forget_lost(&mut self, now: Duration, is_there: impl Fn(&Object) -> bool) -> bool {
        self.accepted_at.retain(|_, at| now < *at + self.patience);
        let mut has_lost = false;
        let mut keeps = |result: ResultOf, object: &Object| {
            let is_kept = is_there(object) || self.accepted_at.contains_key(&object.digest);
            if !is_kept {
                self.log.dropped(result);
                has_lost = true;
            }
            is_kept
        };
        self.blocks
            .retain(|&class_block, saved| keeps(ResultOf::Block(class_block), &saved.object));
        for (&class_block, parts) in &mut self.parts {
            parts.retain(|&part, object| keeps(ResultOf::Part { class_block, part }, object));
        }
        has_lost
    }

    /// Forgets the parts of split laps that no replica can fetch. Returns whether there was any.
    pub fn forget_parts_out_of_reach(&mut self, is_in_reach: impl Fn(&Object) -> bool) -> bool {
        let mut has_lost = false;
        for (&class_block, parts) in &mut self.parts {
            let is_out = |_: &u32, it: &mut Object| {
                !self.accepted_at.contains_key(&it.digest) && !is_in_reach(it)
            };
            for (part, _) in parts.extract_if(.., is_out) {
                self.log.dropped(ResultOf::Part { class_block, part });
                has_lost = true;
            }
        }
        has_lost
    }

    /// Stops waiting for reports of copies. Call it when every replica has reported all that it has.
    pub fn stop_waiting(&mut self) {
        self.accepted_at.clear();
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::FencingToken;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn add(results: &mut Results, part: Option<u32>, serial: u64) {
        let (task, object) = (FencingToken { term: 1, serial }, Object::of(b"block"));
        let result = LapResult { class_block: 0, part, object };
        results.add(result, Writer { task, hold: task }, Duration::ZERO);
    }

    #[test]
    fn a_class_block_keeps_its_first_writer_until_that_result_is_lost() {
        let results = &mut Results::new(DecisionLog::start(1, 1, 1, 2), SECOND);
        let writers = |it: &Results| Vec::from_iter(it.blocks().map(|it| it.1.writer.serial));
        add(results, None, 1);
        add(results, None, 2);
        assert_eq!((writers(results), results.lacks(0, 0)), (vec![1], false));

        assert!(!results.forget_lost(Duration::ZERO, |_| false));
        assert!(!results.lacks(0, 0), "the report of its copy may be on its way");
        assert!(results.forget_lost(SECOND, |_| false) && results.lacks(0, 0));
        add(results, None, 3);
        assert_eq!(writers(results), [3]);
    }

    #[test]
    fn the_parts_of_a_split_lap_are_kept_only_until_they_are_combined() {
        let results = &mut Results::new(DecisionLog::start(1, 1, 1, 2), SECOND);
        add(results, Some(0), 1);
        assert!(!results.lacks(0, 0) && results.lacks(0, 1));
        assert_eq!((results.part_objects().count(), results.blocks().len()), (1, 0));

        add(results, None, 2);
        add(results, Some(1), 3);
        assert!(!results.lacks(0, 0) && !results.lacks(0, 1));
        assert_eq!((results.part_objects().count(), results.blocks().len()), (0, 1));
    }
}
