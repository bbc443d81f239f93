//! Builds a summary one row at a time. It uses hash tables, which are faster to add to than the
//! summary's sorted lists.

use foldhash::HashMap;
use rotamax_algorithm::ClassStats;
use rotamax_base::Result;

use crate::{
    Summary,
    labels::LabelTotal,
    summary::{is_unit_length, may_have_tiny_column, norm_bucket},
    suspects::{Mark, Suspect},
    vectors::VectorSummary,
};
use rotamax_features::{ClassSample, NumberSamples};
use rotamax_sources::{
    BadRowLog, CellTypes, Evidence, LabelHash, Lists, NONZERO_BYTES, Names, PieceReader, Place,
    RawRow, is_missing_mark, label_hash,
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

/// Makes the [`Summary`] of the rows that are added to it.
#[derive(Default)]
pub(crate) struct SummaryBuilder {
    /// The summary so far, without the labels, the norms and the suspect rows.
    summary: Summary,
    /// For each label, its total and its [`ClassStats::label_key`].
    labels: HashMap<LabelHash, (LabelTotal, u64)>,
    label_names: Names,
    norms: HashMap<u32, u64>,
    suspects: Vec<(String, Suspect)>,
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
            Some(it) => NumberSamples::most_growth_bytes(it) + ClassSample::most_growth_bytes(it),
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
        let Summary { numbers, by_class, .. } = &self.summary;
        let rows = self.summary.rows().max(1);
        let has_many = self.labels.len() >= MANY_LABELS || self.label_bytes() >= MANY_LABEL_BYTES;
        let label_bytes = if has_many { self.label_bytes() } else { 0 };
        let parts = [
            (label_bytes, usize::MAX),
            (numbers.memory_bytes(), numbers.full_bytes()),
            (by_class.memory_bytes(), by_class.full_bytes()),
            self.summary.vector_sample_bytes(),
        ];
        let parts = parts.map(|(bytes, most_bytes)| (bytes as u64, most_bytes as u64));
        SummaryGrowth { rows, bytes: self.memory_bytes() as u64, parts }
    }

    /// Counts a row, and returns its label's [`ClassStats::label_key`]. `place` gives the row's
    /// file and line, and is called only for a few rows.
    pub fn add(&mut self, row: &RawRow, place: impl Fn() -> Place) -> u64 {
        let (total, key) = self.labels.entry(label_hash(row.label.as_bytes())).or_default();
        if total.rows == 0 {
            *key = ClassStats::new(&row.label, 0, 0.0).label_key;
            self.label_names.push(&row.label);
            if is_missing_mark(&row.label) {
                let mark = Mark { has_nulls: self.has_nulls, place: place() };
                self.summary.marks.insert(row.label.clone(), mark);
            }
            if let Some(suspect) = Suspect::of(row, &place) {
                self.suspect_bytes += row.label.len() + suspect.memory_bytes();
                self.suspects.push((row.label.clone(), suspect));
            }
        }
        total.add(LabelTotal::of_row(row.weight));
        let key = *key;
        let length = row.keys.len() as u64 + NONZEROS_OF_A_ROW_HEAD;
        self.summary.squared_lengths =
            self.summary.squared_lengths.saturating_add(length.saturating_mul(length));
        if let Some(terms) = &row.text {
            self.summary.text_rows += 1;
            self.summary.rows_not_utf8 += u64::from(!terms.inputs_not_utf8.is_empty());
            self.summary.numbers.offer(terms);
            self.summary.text_sizes.add_row(terms);
            CellTypes::merge_columns(&mut self.summary.column_types, &terms.types);
            self.summary.by_class.offer(row);
            self.summary.vectors.resize_with(row.vectors.iter().len(), VectorSummary::default);
            for (column, (vector, hash)) in self.summary.vectors.iter_mut().zip(row.vectors.iter())
            {
                if !vector.is_empty() {
                    column.add(vector, hash, &place);
                }
            }
        } else {
            self.add_numbers(row, key);
        }
        key
    }

    /// Records a piece that has been read to its end. `end` is the place after its last row.
    pub fn end_piece(&mut self, end: Option<Place>, bad_rows: BadRowLog, evidence: Evidence) {
        self.summary.evidence.merge(evidence);
        end.into_iter().for_each(|end| self.summary.lines.add(end));
        self.summary.bad_rows.merge(bad_rows);
    }

    /// Records what the reader knows about its file.
    pub fn begin_chunk(&mut self, reader: &mut PieceReader) {
        if let Some(names) = reader.take_index_names() {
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
        if !is_unit_length(bucket) {
            self.summary.sample.offer(&row.keys, &row.values, label_key as u32);
        } else if may_have_tiny_column(&row.values) {
            self.summary.unit_sample.offer(&row.keys, &row.values, label_key as u32);
        }
    }

    /// The approximate memory that the builder takes.
    fn memory_bytes(&self) -> usize {
        self.label_bytes() + self.summary.memory_bytes()
    }

    fn label_bytes(&self) -> usize {
        self.labels.len() * 128 + self.label_names.memory_bytes() + self.suspect_bytes
    }

    /// The summary of all the rows that were added.
    pub fn finish(self) -> Summary {
        let total_of = |name| self.labels[&label_hash(str::as_bytes(name))].0;
        let mut summary = Summary {
            labels: self.label_names.iter().map(|name| (name, total_of(name))).collect(),
            norms: self.norms.into_iter().collect(),
            suspects: self.suspects.into_iter().collect(),
            ..self.summary
        };
        summary.clear_suspects();
        summary
    }
}

/// Merges the summaries of many small pieces. A merge takes time for the size of both sides, so only
/// summaries of like size are merged until the end.
#[derive(Default)]
pub(crate) struct SummaryStack(Vec<(Summary, usize)>);

impl SummaryStack {
    pub fn push(&mut self, mut summary: Summary) {
        let mut bytes = summary.memory_bytes();
        while let Some((mut below, _)) = self.0.pop_if(|(_, below)| *below <= 2 * bytes) {
            below.merge(summary);
            (bytes, summary) = (below.memory_bytes(), below);
        }
        self.0.push((summary, bytes));
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|&(_, bytes)| bytes).sum()
    }

    /// Merges them all, and one more.
    pub fn finish_with(self, last: Summary) -> Summary {
        self.0.into_iter().rfold(last, |total, (mut below, _)| {
            below.merge(total);
            below
        })
    }
}

/// The size of a summary after some rows, from which its size after more rows is estimated.
pub(crate) struct SummaryGrowth {
    rows: u64,
    bytes: u64,
    /// The size of each part that grows with the rows, and the size at which it stops.
    parts: [(u64, u64); 4],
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
