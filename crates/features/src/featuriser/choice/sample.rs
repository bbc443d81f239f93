//! Samples the texts of some classes, on which other terms can be tried.
//!
//! A small class is kept whole, because the best terms depend on how many rows a class has. Classes and
//! rows are chosen by their hashes, so the sample does not depend on the order of the rows, or on how they
//! were shared among parsers.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_sources::{RawRow, Terms};
use serde::{Deserialize, Serialize};

/// A class is kept if those with smaller hashes count for less than this. With twice as much, the smallest
/// node would lack the memory for a contest.
const SAMPLE_BYTES: usize = 512 << 10;
/// A trial tells this many classes apart at a time.
pub(super) const CONTEST_CLASSES: usize = 32;
/// The classes of one contest have about this many bytes at most.
const CONTEST_BYTES: usize = SAMPLE_BYTES / 2;
/// Only this much of a text is kept.
const TEXT_BYTES: usize = 1024;
/// What a row and a class count for beside their texts. Their memory is at most four times what they count for.
const ROW_BYTES: usize = 24;
const CLASS_BYTES: usize = 128;

/// The texts of one row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SampledTexts {
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
    /// See [`RawRow::group`].
    pub group: u32,
    /// Each cell ends with a line feed, and has single spaces in place of its white space.
    pub cells: Box<[u8]>,
}

impl SampledTexts {
    /// The cell of each text column.
    pub fn texts(&self) -> impl Iterator<Item = &[u8]> {
        self.cells.split_inclusive(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end)
    }

    fn bytes(&self) -> usize {
        ROW_BYTES + self.cells.len()
    }
}

/// The distinct rows of a class that have the smallest hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SampledClass {
    rows: BTreeSet<SampledTexts>,
    bytes: usize,
}

impl SampledClass {
    /// What it counts for. More rows never lower that, so a class that a part of the rows has no room for
    /// has none among all.
    fn counted_bytes(&self) -> usize {
        CLASS_BYTES + self.bytes.min(CONTEST_BYTES / CONTEST_CLASSES)
    }

    /// Keeps the rows before which there are under `share` bytes.
    fn truncate(&mut self, share: usize) {
        while let Some(without_last) = self.rows.last().map(|row| self.bytes - row.bytes())
            && without_last >= share
        {
            self.rows.pop_last();
            self.bytes = without_last;
        }
    }
}

/// The texts of the classes with the smallest hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextSample {
    classes: BTreeMap<u64, SampledClass>,
    /// The sums of [`SampledClass::counted_bytes`], of the classes' own bytes, and of their rows.
    counted_bytes: usize,
    bytes: usize,
    rows: usize,
}

impl TextSample {
    /// About the most that [`Self::memory_bytes`] can be.
    pub const FULL_BYTES: usize = 4 * SAMPLE_BYTES;

    /// The part of a text that the sample needs.
    pub(crate) fn start_of(text: &[u8]) -> &[u8] {
        let text = text.trim_ascii_start();
        &text[..text.len().min(TEXT_BYTES)]
    }

    /// Whether a text, or its [start](Self::start_of), fills the room that the sample has for one.
    pub(super) fn cuts_short(text: &[u8]) -> bool {
        Self::start_of(text).len() == TEXT_BYTES
    }

    /// Adds a row, if its texts were measured or joined, and its hashes put it in the sample.
    #[inline]
    pub fn offer(&mut self, row: &RawRow, label_hash: u64, hash: u64) {
        let is_wanted = |it: &&Terms| !it.text_sizes.is_empty() || it.empty_joined.is_some();
        let Some(terms) = row.text.as_ref().filter(is_wanted) else { return };
        if row.weight == 0.0 || !self.has_room_for(label_hash, hash) {
            return;
        }
        let mut cells = Vec::new();
        for text in &terms.text_cells {
            let words = Self::start_of(text).split(u8::is_ascii_whitespace);
            for (place, word) in words.filter(|word| !word.is_empty()).enumerate() {
                cells.extend((place > 0).then_some(b' '));
                cells.extend_from_slice(word);
            }
            cells.push(b'\n');
        }
        if cells.len() > terms.text_cells.len() {
            self.insert(label_hash, SampledTexts { hash, group: row.group, cells: cells.into() });
        }
    }

    /// Adds the sample of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        for (label_hash, class) in other.classes {
            class.rows.into_iter().for_each(|row| self.insert(label_hash, row));
        }
    }

    /// The approximate memory that the sample takes.
    pub fn memory_bytes(&self) -> usize {
        self.bytes + 2 * ROW_BYTES * self.rows + 3 * CLASS_BYTES * self.classes.len()
    }

    /// The most that [`memory_bytes`](Self::memory_bytes) grows by when this row is offered.
    pub fn most_growth_bytes(terms: &Terms) -> usize {
        terms.text_cells.iter().map(|it| 4 * CLASS_BYTES + it.len().min(TEXT_BYTES)).sum()
    }

    /// Shares the classes that have several rows evenly among contests. Each row comes with its class's place in its contest.
    pub(super) fn contests(&self) -> Vec<Vec<(u8, &SampledTexts)>> {
        let classes = Vec::from_iter(self.classes.values().filter(|it| it.rows.len() > 1));
        let count = if classes.len() < 2 { 0 } else { classes.len().div_ceil(CONTEST_CLASSES) };
        let contest = |number: usize| {
            let own = (0..).zip(classes.iter().skip(number).step_by(count));
            own.flat_map(|(place, &class)| class.rows.iter().map(move |row| (place, row))).collect()
        };
        (0..count).map(contest).collect()
    }

    /// The bytes that each class may have.
    fn share(&self) -> usize {
        CONTEST_BYTES / self.classes.len().clamp(1, CONTEST_CLASSES)
    }

    #[inline]
    fn has_room_for(&self, label_hash: u64, hash: u64) -> bool {
        let is_full = self.counted_bytes >= SAMPLE_BYTES;
        if is_full && self.classes.last_key_value().is_some_and(|it| label_hash > *it.0) {
            return false;
        }
        let full_class = self.classes.get(&label_hash).filter(|it| it.bytes >= self.share());
        full_class.and_then(|it| it.rows.last()).is_none_or(|last| hash <= last.hash)
    }

    fn insert(&mut self, label_hash: u64, row: SampledTexts) {
        let (share, mut is_new) = (self.share(), false);
        self.classes.entry(label_hash).or_insert_with(|| {
            (is_new, self.counted_bytes) = (true, self.counted_bytes + CLASS_BYTES);
            SampledClass::default()
        });
        self.change(label_hash, |class| {
            let bytes = row.bytes();
            class.bytes += bytes * usize::from(class.rows.insert(row));
        });
        if is_new && self.share() < share {
            Vec::from_iter(self.classes.keys().copied())
                .into_iter()
                .for_each(|it| self.change(it, |_| {}));
        }
        while let Some(last) = self.classes.last_entry()
            && self.counted_bytes - last.get().counted_bytes() >= SAMPLE_BYTES
        {
            let class = last.remove();
            self.counted_bytes -= class.counted_bytes();
            (self.bytes, self.rows) = (self.bytes - class.bytes, self.rows - class.rows.len());
        }
    }

    /// Changes a class, cuts it to its share, and keeps the sums.
    fn change(&mut self, label_hash: u64, change: impl FnOnce(&mut SampledClass)) {
        let share = self.share();
        let class = self.classes.get_mut(&label_hash).expect("the class is sampled");
        let before = (class.counted_bytes(), class.bytes, class.rows.len());
        change(class);
        class.truncate(share);
        self.counted_bytes = self.counted_bytes + class.counted_bytes() - before.0;
        self.bytes = self.bytes + class.bytes - before.1;
        self.rows = self.rows + class.rows.len() - before.2;
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    /// The sample of the rows with these numbers, of which many repeat. Classes and texts have very uneven sizes.
    fn sample_of(numbers: impl Iterator<Item = u64>, classes: u64) -> TextSample {
        let mut sample = TextSample::default();
        for hash in numbers.map(|number| mix(mix(number) % 20_000)) {
            let text_cells = vec![vec![b'x'; 1 << (hash % 11)]];
            let terms =
                Terms { text_cells, text_sizes: vec![Default::default()], ..Terms::default() };
            let row = RawRow { weight: 1.0, text: Some(terms), ..RawRow::default() };
            sample.offer(&row, mix(mix(hash) % (1 + (hash >> 8) % classes)), hash);
        }
        sample
    }

    #[test]
    fn the_sample_is_bounded_and_does_not_depend_on_the_order_of_the_rows_or_on_the_cuts() {
        for classes in [3, 40, 200, 30_000] {
            let whole = sample_of(0..30_000, classes);
            assert!((CONTEST_BYTES / 2..TextSample::FULL_BYTES).contains(&whole.memory_bytes()));
            let mut merged = sample_of(29_990..30_000, classes);
            merged.merge(sample_of((0..12_000).rev(), classes));
            merged.merge(sample_of(12_000..29_990, classes));
            assert!(merged == whole, "{classes} classes");
        }
    }
}
