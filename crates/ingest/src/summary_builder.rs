//! Builds a summary one row at a time. It uses hash tables, which are faster to add to than the
//! summary's sorted lists.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rotamax_algorithm::{ClassStats, RowSample, RowSketch, SKETCH_SUMS};
use rotamax_base::Result;

use crate::{
    Summary,
    labels::LabelTotal,
    recurrence::RecurrenceSample,
    rows_hash::RowHash,
    summary::{is_unit_length, may_have_tiny_column, norm_bucket},
    suspects::{Mark, Suspect},
    table::Table,
    vectors::VectorSummary,
};
use rotamax_features::{ClassSample, NumberSamples, TextSample};
use rotamax_sources::{
    BadRowLog, CellTypes, Evidence, Lists, NONZERO_BYTES, Names, PieceReader, Place, RawRow,
    is_missing_mark,
};

/// The builder asks for at least this much more than it has, so that it seldom has to ask.
const LEAST_ROOM_BYTES: usize = 64 << 10;
/// The most that a row adds for its label, besides the label's text, if it is also a suspect row.
const NEW_LABEL_BYTES: usize = 1024;
/// Once there are this many labels, more rows are expected to bring more of them.
const MANY_LABELS: usize = 4096;
/// So they are once the labels take this much memory.
const MANY_LABEL_BYTES: usize = 1 << 20;
/// What a row takes in training besides its non-zeros is about as much as this many of them.
const NONZEROS_OF_A_ROW_HEAD: u64 = 8;

/// All that a usual row needs of its label, which with its key takes half a cache line.
#[derive(Clone, Copy, Default, PartialEq)]
struct Label {
    /// The label's place among the names, counted from 1.
    number: u32,
    /// The number of the latest rows of weight 1, and their [`RowSketch`].
    plain_rows: u8,
    sketch: [i8; SKETCH_SUMS],
    is_mark: bool,
    /// More bits of its hash.
    check: u32,
    /// Its [`ClassStats::label_key`].
    key: u64,
}

impl Label {
    /// Returns the total of the latest rows, and forgets them.
    fn take_plain_rows(&mut self) -> LabelTotal {
        let mut total = LabelTotal::of_plain_rows(std::mem::take(&mut self.plain_rows));
        total.sketch = RowSketch(std::mem::take(&mut self.sketch).map(i32::from));
        total
    }
}

/// Makes the [`Summary`] of the rows that are added to it.
#[derive(Default)]
pub(crate) struct SummaryBuilder {
    /// The summary so far, without the labels, the norms and the suspect rows.
    summary: Summary,
    /// What is known of each label, by the first half of its hash.
    labels: Table<Label>,
    label_names: Names,
    /// For each of those names, the total of the rows that its [`Label`] does not count.
    label_totals: Vec<LabelTotal>,
    norms: HashMap<u32, u64>,
    suspects: BTreeMap<String, Suspect>,
    suspect_bytes: usize,
    /// See [`Mark::has_nulls`].
    has_nulls: bool,
    /// How much the builder may still grow before it must ask for memory again.
    room_bytes: usize,
}

impl SummaryBuilder {
    /// Call this before a row is added. If the row may not fit in what has been granted so far, it
    /// gives `ask` the memory that the builder needs in all. That is twice its size, because its
    /// tables double, and the summary is copied when it is finished and when it is stored.
    #[inline]
    pub fn make_room(&mut self, row: &RawRow, ask: impl FnOnce(usize) -> Result<()>) -> Result<()> {
        let sampled_bytes = match &row.text {
            Some(it) => {
                NumberSamples::most_growth_bytes(it)
                    + ClassSample::most_growth_bytes(it)
                    + TextSample::most_growth_bytes(it)
            }
            None => NONZERO_BYTES * row.keys.len(),
        };
        let growth = NEW_LABEL_BYTES
            + 2 * row.label.len()
            + sampled_bytes
            + VectorSummary::most_growth_bytes(&row.vectors);
        if growth > self.room_bytes {
            self.room_bytes = growth.max(LEAST_ROOM_BYTES);
            ask(2 * (self.memory_bytes() + self.room_bytes))?;
        }
        self.room_bytes -= growth;
        Ok(())
    }

    /// How large the builder is after the rows so far, and how it has been growing.
    pub fn growth(&self) -> SummaryGrowth {
        let Summary { numbers, by_class, row_sample, recurrence, .. } = &self.summary;
        let rows = self.summary.rows().max(1);
        let has_many =
            self.label_names.len() >= MANY_LABELS || self.label_bytes() >= MANY_LABEL_BYTES;
        let label_bytes = if has_many { self.label_bytes() } else { 0 };
        let parts = [
            (label_bytes, usize::MAX),
            (numbers.memory_bytes(), numbers.full_bytes()),
            (by_class.memory_bytes(), by_class.full_bytes()),
            (self.summary.text_sample.memory_bytes(), TextSample::FULL_BYTES),
            self.summary.vector_sample_bytes(),
            (row_sample.memory_bytes(), RowSample::bytes_for(u64::MAX) as usize),
            (recurrence.memory_bytes(), RecurrenceSample::FULL_BYTES),
        ];
        let parts = parts.map(|(bytes, most_bytes)| (bytes as u64, most_bytes as u64));
        SummaryGrowth { rows, bytes: self.memory_bytes() as u64, parts }
    }

    /// Counts a row, and returns its label's [`ClassStats::label_key`]. `place` gives the row's
    /// file and line, and is called only for a few rows.
    #[inline]
    pub fn add(&mut self, row: &RawRow, hash: RowHash, place: impl Fn() -> Place) -> u64 {
        let key = self.add_label(row, hash, &place);
        self.summary.row_sample.offer(hash.unlabelled, key);
        self.summary.recurrence.offer(row, hash);
        self.summary.weights.add(row.weight);
        if let Some(terms) = &row.text {
            self.summary.text_rows += 1;
            if terms.lengths.iter().all(|&length| length == 0) {
                *self.summary.blank_rows.entry(key).or_default() += 1;
            }
            self.summary.rows_not_utf8 += u64::from(!terms.inputs_not_utf8.is_empty());
            self.summary.numbers.offer(terms);
            self.summary.text_sizes.add_row(terms);
            self.summary.text_sample.offer(row, hash.label[0], hash.features);
            CellTypes::merge_columns(&mut self.summary.column_types, &terms.types);
            self.summary.by_class.offer(row, hash.label[0], hash.halves().0);
            self.summary.vectors.resize_with(row.vectors.iter().len(), VectorSummary::default);
            for (column, (vector, hash)) in self.summary.vectors.iter_mut().zip(row.vectors.iter())
            {
                if !vector.is_empty() {
                    column.add((vector, hash), key as u32, &place);
                }
            }
        } else {
            self.add_numbers(row, key);
        }
        key
    }

    /// Notes that the row which has been added with this label's key is a name or a description.
    pub fn add_name(&mut self, label_key: u64) {
        *self.summary.name_rows.entry(label_key).or_default() += 1;
    }

    /// Prefetches what adding a row with this hash needs.
    #[inline]
    pub fn prefetch(&self, hash: RowHash) {
        self.labels.prefetch(hash.label[0]);
    }

    #[inline]
    fn add_label(&mut self, row: &RawRow, hash: RowHash, place: impl Fn() -> Place) -> u64 {
        self.labels.reserve(self.label_totals.len() + 1);
        let label =
            &mut self.labels.find_by(hash.label[0], |it| it.check == hash.label[1] as u32).value;
        let is_new = label.number == 0;
        if is_new {
            self.label_names.push(&row.label);
            self.label_totals.push(LabelTotal::default());
            *label = Label {
                number: self.label_totals.len() as u32,
                plain_rows: 0,
                sketch: [0; SKETCH_SUMS],
                is_mark: is_missing_mark(&row.label),
                check: hash.label[1] as u32,
                key: ClassStats::new(&row.label, 0, 0.0).label_key,
            };
        }
        let signs = RowSketch::signs(hash.unlabelled);
        if row.weight == 1.0 && label.plain_rows < i8::MAX as u8 {
            label.plain_rows += 1;
            label.sketch = std::array::from_fn(|sum| label.sketch[sum] + signs[sum]);
        } else {
            let total = &mut self.label_totals[label.number as usize - 1];
            total.add(LabelTotal::of_row(row.weight));
            total.sketch.add(RowSketch(signs.map(i32::from)));
            total.add(label.take_plain_rows());
        }
        // Of the places of a mark, the first in a file without nulls is kept.
        if label.is_mark
            && self.summary.marks.get(&row.label).is_none_or(|it| it.has_nulls && !self.has_nulls)
        {
            self.summary
                .marks
                .insert(row.label.clone(), Mark { has_nulls: self.has_nulls, place: place() });
        }
        if (is_new || row.first_line.is_some())
            && let Some(suspect) = Suspect::of(row, place)
        {
            self.suspect_bytes += row.label.len() + suspect.memory_bytes();
            suspect.add_to(&mut self.suspects, row.label.clone());
        }
        label.key
    }

    /// Counts the number of distinct terms of a row that has been added.
    #[inline]
    pub fn add_length(&mut self, terms: usize) {
        let length = terms as u64 + NONZEROS_OF_A_ROW_HEAD;
        self.summary.squared_lengths = self.summary.squared_lengths.saturating_add(length * length);
    }

    /// Adds what [`PieceReader::take_hash_of_rows`] has given.
    pub fn add_hash_of_rows(&mut self, sum: u64) {
        self.summary.hash_of_rows = self.summary.hash_of_rows.wrapping_add(sum);
    }

    /// Records a piece that has been read to its end. `end` is the place after its last row.
    pub fn end_piece(&mut self, end: Option<Place>, bad_rows: BadRowLog, evidence: Evidence) {
        self.summary.evidence.merge(evidence);
        end.into_iter().for_each(|end| self.summary.lines.add(end));
        self.summary.bad_rows.merge(bad_rows);
    }

    /// Records what the reader knows about its file.
    pub fn begin_chunk(&mut self, reader: &mut PieceReader) {
        if let Some(names) = reader.take_index_names().filter(|it| *it > self.summary.index_names) {
            self.summary.index_names = names;
        }
        self.summary.has_tables |= reader.is_table();
        self.summary.dialects.extend(reader.dialect().map(str::to_owned));
        self.has_nulls = !reader.has_untyped_labels();
    }

    /// Records the file's lists, once the chunk's rows have been read.
    pub fn add_lists(&mut self, lists: Option<Lists>) {
        self.summary.lists = Lists::common(self.summary.lists, lists);
    }

    fn add_numbers(&mut self, row: &RawRow, label_key: u64) {
        self.summary.numeric_rows += 1;
        let Some(&highest_index) = row.keys.last() else { return };
        self.summary.highest_index = self.summary.highest_index.max(highest_index);
        let bucket = norm_bucket(&row.values);
        *self.norms.entry(bucket).or_default() += 1;
        // The columns of a dense matrix are centred for training, which needs their means.
        let is_dense = row.keys.len() >= 32 && highest_index / 2 < row.keys.len() as u64;
        if !is_unit_length(bucket) {
            self.summary.sample.offer(&row.keys, &row.values, label_key as u32);
        } else if may_have_tiny_column(&row.values) || is_dense {
            self.summary.unit_sample.offer(&row.keys, &row.values, label_key as u32);
        }
    }

    /// The approximate memory that the builder takes.
    fn memory_bytes(&self) -> usize {
        self.label_bytes() + self.summary.memory_bytes()
    }

    fn label_bytes(&self) -> usize {
        self.label_names.len() * 128 + self.label_names.memory_bytes() + self.suspect_bytes
    }

    /// The summary of all the rows that were added.
    pub fn finish(mut self) -> Summary {
        for mut label in std::mem::take(&mut self.labels).take_used().iter().map(|slot| slot.value)
        {
            self.label_totals[label.number as usize - 1].add(label.take_plain_rows());
        }
        let mut summary = Summary {
            labels: self.label_names.iter().zip(self.label_totals).collect(),
            norms: self.norms.into_iter().collect(),
            suspects: self.suspects,
            ..self.summary
        };
        summary.row_sample.settle();
        summary.clear_suspects();
        summary
    }
}

/// The size of a summary after some rows, from which its size after more rows is estimated.
pub(crate) struct SummaryGrowth {
    rows: u64,
    bytes: u64,
    /// The size of each part that grows with the rows, and the size at which it stops.
    parts: [(u64, u64); 7],
}

impl SummaryGrowth {
    /// The size after `rows` rows, if they are like those so far.
    pub fn bytes_after(&self, rows: u64) -> u64 {
        let growth = |&(bytes, most_bytes): &(u64, u64)| {
            (bytes.saturating_mul(rows) / self.rows).min(most_bytes).saturating_sub(bytes)
        };
        self.parts.iter().map(growth).fold(self.bytes, u64::saturating_add)
    }
}
