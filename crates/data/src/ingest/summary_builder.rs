//! Builds a summary one row at a time. It uses hash tables, which are faster to add to than the
//! summary's sorted lists.

use foldhash::HashMap;
use rotamax_algorithm::ClassStats;

use crate::{
    RawRow, Summary,
    ingest::{
        summary::{LabelTotal, is_unit_length, norm_bucket},
        warnings::Suspect,
    },
    read::{bad_rows::BadRowLog, place::Place},
    row::{LabelHash, cell::is_nan_label, label_hash},
    support::names::Names,
};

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
}

impl SummaryBuilder {
    /// Counts a row, and returns its label's [`ClassStats::label_key`]. `place` gives the row's
    /// file and line, and is called only for a suspect row.
    pub fn add(&mut self, row: &RawRow, place: impl Fn() -> Place) -> u64 {
        let (total, key) = self.labels.entry(label_hash(row.label.as_bytes())).or_default();
        if total.rows == 0 {
            *key = ClassStats::new(&row.label, 0, 0.0).label_key;
            self.label_names.push(&row.label);
            if is_nan_label(&row.label) {
                self.summary.first_nan_label.get_or_insert_with(&place);
            }
            if let Some(suspect) = Suspect::of(row, &place) {
                self.suspect_bytes += row.label.len() + suspect.memory_bytes();
                self.suspects.push((row.label.clone(), suspect));
            }
        }
        total.add(LabelTotal::of_row(row.weight));
        let key = *key;
        if row.may_hide_rows {
            self.summary.rows_hiding_rows += 1;
            self.summary.first_hiding_rows.get_or_insert_with(place);
        }
        if let Some(terms) = &row.text {
            self.summary.text_rows += 1;
            self.summary.rows_not_utf8 += u64::from(!terms.inputs_not_utf8.is_empty());
            self.summary.numbers.offer(terms);
            self.summary.text_sizes.add_row(terms);
            self.summary.by_class.offer(row);
        } else {
            self.add_numbers(row);
        }
        key
    }

    /// Records a piece that has been read to its end. `end` is the place after its last row.
    pub fn end_piece(&mut self, end: Option<Place>, bad_rows: BadRowLog) {
        end.into_iter().for_each(|end| self.summary.lines.add(end));
        self.summary.bad_rows.merge(bad_rows);
    }

    /// Records what the reader knows about its file: the names of a matrix's columns, and whether
    /// it is a table.
    pub fn begin_chunk(&mut self, index_names: Option<Names>, is_table: bool) {
        if let Some(names) = index_names {
            self.summary.index_names = names;
        }
        self.summary.has_tables |= is_table;
    }

    fn add_numbers(&mut self, row: &RawRow) {
        self.summary.numeric_rows += 1;
        let Some(&highest_index) = row.keys.last() else { return };
        self.summary.highest_index = self.summary.highest_index.max(highest_index);
        let bucket = norm_bucket(&row.values);
        *self.norms.entry(bucket).or_default() += 1;
        if !is_unit_length(bucket) {
            self.summary.sample.offer(&row.keys, &row.values);
        }
    }

    /// The approximate memory that the builder takes.
    pub fn memory_bytes(&self) -> usize {
        let labels = self.labels.len() * 128 + self.label_names.memory_bytes();
        labels + self.suspect_bytes + self.summary.memory_bytes()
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
