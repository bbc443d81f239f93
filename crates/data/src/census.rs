//! A summary in the making, laid out for adding one row at a time.

use foldhash::HashMap;

use crate::{
    RawRow, Summary,
    features::{ClassSample, NumberSamples},
    key_map::KeyMap,
    names::Names,
    place::Place,
    sample::Sample,
    summary::{LabelKey, LabelTotal, is_unit_length, label_key, norm_bucket},
    warnings::{Irregularities, Suspect},
};

/// Keys are counted in batches, so that the cache misses of a large vocabulary overlap.
const BATCH_KEYS: usize = 2048;

#[derive(Default)]
pub struct Census {
    /// Where the counts go before they could overflow.
    earlier: Summary,
    numeric_rows: u32,
    text_rows: u32,
    labels: HashMap<LabelKey, LabelTotal>,
    label_names: Names,
    features: KeyMap,
    uncounted: Vec<u64>,
    /// The text features in the order that they were first seen.
    named_keys: Vec<u64>,
    names: Names,
    norms: HashMap<u32, u64>,
    sample: Sample,
    numbers: NumberSamples,
    by_class: ClassSample,
    index_names: Names,
    suspects: Vec<(String, Suspect)>,
    suspect_bytes: usize,
    pub irregular: Irregularities,
    /// Scratch space for one feature's name.
    name: String,
}

impl Census {
    /// `place` gives the row's file and line. It is seldom called.
    pub fn add(&mut self, row: &RawRow, place: impl FnOnce() -> Place) {
        if self.numeric_rows + self.text_rows == u32::MAX {
            self.earlier = std::mem::take(self).finish();
        }
        let so_far = self.labels.entry(label_key(row.label.as_bytes())).or_default();
        if so_far.rows == 0 {
            self.label_names.push(&row.label);
            if let Some(suspect) = Suspect::of(row, place) {
                self.suspect_bytes += row.label.len() + suspect.memory_bytes();
                self.suspects.push((row.label.clone(), suspect));
            }
        }
        so_far.add(LabelTotal::of_row(row.weight));
        let Some(terms) = &row.text else { return self.add_numbers(row) };
        self.text_rows += 1;
        self.numbers.offer(row);
        self.by_class.offer(row);
        for (index, &key) in row.keys.iter().enumerate() {
            let rows = self.features.entry(key);
            if *rows == 0 {
                self.named_keys.push(key);
                terms.write_name(index, &mut self.name);
                self.names.push(&self.name);
            }
            *rows += 1;
        }
    }

    /// Records the names of a matrix's columns.
    pub fn name_indices(&mut self, names: Names) {
        self.index_names = names;
    }

    fn add_numbers(&mut self, row: &RawRow) {
        self.numeric_rows += 1;
        self.uncounted.extend_from_slice(&row.keys);
        if self.uncounted.len() >= BATCH_KEYS {
            self.count_batch();
        }
        if !row.values.is_empty() {
            let bucket = norm_bucket(&row.values);
            *self.norms.entry(bucket).or_default() += 1;
            if !is_unit_length(bucket) {
                self.sample.offer(&row.keys, &row.values);
            }
        }
    }

    fn count_batch(&mut self) {
        self.uncounted.drain(..).for_each(|key| *self.features.entry(key) += 1);
    }

    pub fn memory_bytes(&self) -> usize {
        let labels = self.labels.len() * 128 + self.label_names.memory_bytes();
        let names = self.named_keys.len() * 8 + self.names.memory_bytes();
        let tables = labels + names + self.features.memory_bytes();
        let samples =
            self.sample.memory_bytes() + self.numbers.memory_bytes() + self.by_class.memory_bytes();
        tables
            + samples
            + self.index_names.memory_bytes()
            + self.suspect_bytes
            + self.irregular.memory_bytes()
            + self.earlier.memory_bytes()
    }

    pub fn finish(mut self) -> Summary {
        self.count_batch();
        let features = self.features.into_sorted();
        let mut by_key: Vec<_> = (0..self.named_keys.len()).collect();
        by_key.sort_unstable_by_key(|&seen| self.named_keys[seen]);
        let labels = (0..self.label_names.len()).map(|seen| self.label_names.get(seen));
        let labels = labels.map(|name| (name, self.labels[&label_key(name.as_bytes())]));
        self.earlier.merge(Summary {
            numeric_rows: self.numeric_rows.into(),
            text_rows: self.text_rows.into(),
            labels: labels.collect(),
            features,
            names: by_key.into_iter().map(|seen| self.names.get(seen)).collect(),
            norms: self.norms.into_iter().collect(),
            sample: self.sample,
            numbers: self.numbers,
            by_class: self.by_class,
            index_names: self.index_names,
            suspects: self.suspects.into_iter().collect(),
            irregular: self.irregular,
        });
        self.earlier.clear_suspects();
        self.earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_go_past_32_bits() {
        let row = RawRow::from_pairs("a", [(7, 1.0)]).unwrap();
        let mut census = Census { numeric_rows: u32::MAX - 1, ..Census::default() };
        *census.features.entry(7) = u32::MAX - 1;
        (0..3).for_each(|_| census.add(&row, || unreachable!("the row is ordinary")));
        let summary = census.finish();
        assert_eq!((summary.rows(), summary.features), ((1 << 32) + 1, vec![(7, (1 << 32) + 1)]));
    }
}
