//! The rows that every trial is judged on. They are kept in memory if they take little of it.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_features::{Catalogue, QueryOptions, RowReader};
use rotamax_model::{
    Answers, Batches, EVALUATED_TOP, Evaluation, LabelledRows, Metrics, Query, Scorer, is_pipe,
};
use rotamax_sources::Part;

use super::grid::Trial;

/// The memory for rows while they are searched for labels and copies.
const BATCH_BYTES: usize = 1 << 20;

/// If rows have this many copies on average, most future rows will be ones that the model was
/// trained on. The held-out rows never are, so their figures are too low.
const MANY_COPIES: f64 = 4.0;
/// Up to this many distinct rows are counted exactly, and more with an error of about 1%.
const MOST_HASHES: usize = 1 << 14;

/// Where the held-out rows are.
pub enum HeldOutSource {
    /// Every row of these files.
    Files(Vec<Part>, QueryOptions),
    /// The rows of the training files that training left out.
    PartOf(Vec<Part>, QueryOptions),
}

/// The held-out rows of one grid, whose features are numbered by the catalogue that its trials share.
pub struct HeldOut<'a> {
    source: &'a HeldOutSource,
    /// The rows, unless they are too many to keep, and are read again for each trial.
    rows: Option<LabelledRows>,
    /// The labels that have a weight, and that only held-out rows of the training files have.
    absent_labels: BTreeSet<String>,
}

impl HeldOutSource {
    /// Reads the rows on which `trials` are judged. `memory_bytes` is the budget of the whole process.
    pub fn read(
        &self,
        catalogue: &Catalogue,
        trials: &[Trial],
        memory_bytes: u64,
    ) -> Result<HeldOut<'_>> {
        let (Self::Files(parts, _) | Self::PartOf(parts, _)) = self;
        // A pipe cannot be read again, so it may take more.
        let has_pipe = parts.iter().any(|part| is_pipe(&part.name));
        let most_bytes = memory_bytes / if has_pipe { 4 } else { 8 };
        let check = |bytes| match bytes <= most_bytes {
            true => Ok(()),
            false => Err(Error::no_capacity(format!(
                "the --validation rows from a pipe take over {}, which is a quarter of the memory; \
                 save them in a file, or raise --memory",
                ByteSize(most_bytes)
            ))),
        };
        // Some trials may have the data's limits, and others not.
        let catalogue = &catalogue.without_limits();
        let rows = match LabelledRows::read_within(self.open(catalogue), check) {
            Err(error) if error.kind == ErrorKind::NoCapacity && !has_pipe => None,
            // The user has not given that option.
            Err(error) if matches!(self, Self::PartOf(..)) => {
                return Err(Error::new(
                    error.kind,
                    error.message.trim_start_matches("--validation: "),
                ));
            }
            rows => Some(rows?),
        };
        if let Self::PartOf(..) = self
            && let copies @ MANY_COPIES.. = self.mean_copies(catalogue, rows.as_ref())?
        {
            tracing::warn!(
                "each held-out row has the same features as {:.0} others on average, and such rows \
                 are held out together, so the figures may be far too low; give --validation",
                copies - 1.0
            );
        }
        Ok(HeldOut { source: self, rows, absent_labels: self.absent_labels(catalogue, trials)? })
    }

    fn open<'a>(&self, catalogue: &'a Catalogue) -> RowReader<'a> {
        let (Self::Files(parts, reading) | Self::PartOf(parts, reading)) = self;
        let reader = RowReader::of_parts(parts, reading.clone(), catalogue);
        if let Self::Files(..) = self { reader.for_validation() } else { reader.only_held_out() }
    }

    /// The mean number of rows that have the same features, whatever their labels. The rows are read
    /// again unless they were `kept`.
    fn mean_copies(&self, catalogue: &Catalogue, kept: Option<&LabelledRows>) -> Result<f64> {
        let mut copies = Copies::default();
        if let Some(rows) = kept {
            copies.add(rows.queries());
        } else {
            let mut batches = Batches::new(self.open(catalogue)).labelled();
            while let Some(batch) = batches.next_batch(BATCH_BYTES, 1)? {
                copies.add(&batch.queries);
            }
        }
        Ok(copies.mean())
    }

    fn absent_labels(&self, catalogue: &Catalogue, trials: &[Trial]) -> Result<BTreeSet<String>> {
        let weighted = trials.iter().flat_map(|trial| trial.config().label_weights.keys());
        let unknown = BTreeSet::from_iter(weighted.filter(|it| catalogue.class_of(it).is_none()));
        let mut absent = BTreeSet::new();
        if matches!(self, Self::PartOf(..)) && !unknown.is_empty() {
            let mut batches = Batches::new(self.open(catalogue)).labelled();
            while let Some(batch) = batches.next_batch(BATCH_BYTES, 1)? {
                absent.extend(batch.labels.into_iter().filter(|label| unknown.contains(label)));
            }
        }
        Ok(absent)
    }
}

impl HeldOut<'_> {
    /// About how much memory the rows take.
    pub fn memory_bytes(&self) -> u64 {
        self.rows.as_ref().map_or(0, |rows| rows.memory_bytes() as u64)
    }

    /// Returns the trial as it can be trained without these rows. A weight for a label that no other
    /// row has would be refused as a misspelling.
    pub fn adapt(&self, trial: &Trial) -> Trial {
        trial.with_config(|it| {
            it.label_weights.retain(|label, _| !self.absent_labels.contains(label))
        })
    }

    /// Returns the figures that `rotamax evaluate` would give, without the penalty.
    pub fn evaluate(&self, model: &dyn Scorer) -> Result<Metrics> {
        if let Some(rows) = &self.rows {
            return rows.evaluate(model);
        }
        let batches = Batches::new(self.source.open(model.catalogue())).labelled();
        let mut answers = Answers::new(model, batches, EVALUATED_TOP);
        let mut evaluation = Evaluation::default();
        while let Some(answer) = answers.next_answer()? {
            evaluation.add(answer);
        }
        evaluation.finish(0.0)
    }
}

/// Counts rows, and estimates in a fixed memory how many are distinct, from their smallest hashes.
#[derive(Default)]
struct Copies {
    rows: u64,
    smallest: BTreeSet<u64>,
}

impl Copies {
    fn add(&mut self, rows: &[Query]) {
        self.rows += rows.len() as u64;
        for row in rows {
            let mut hasher = DefaultHasher::new();
            row.nonzeros.iter().for_each(|it| (it.0, it.1.to_bits()).hash(&mut hasher));
            self.smallest.insert(hasher.finish());
            if self.smallest.len() > MOST_HASHES {
                self.smallest.pop_last();
            }
        }
    }

    fn mean(&self) -> f64 {
        let covered = match self.smallest.last() {
            Some(&last) if self.smallest.len() == MOST_HASHES => last as f64 / u64::MAX as f64,
            _ => 1.0,
        };
        self.rows as f64 * covered / self.smallest.len().max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_counted_in_a_fixed_memory() {
        for (distinct, each) in [(100, 7), (100_000, 1), (100_000, 5)] {
            let row =
                |feature| Query { class: None, nonzeros: vec![(feature, 1.0)], allowed: None };
            let (rows, mut copies) = (Vec::from_iter((0..distinct).map(row)), Copies::default());
            (0..each).for_each(|_| copies.add(&rows));
            assert!((copies.mean() / f64::from(each) - 1.0).abs() < 0.03, "{}", copies.mean());
            assert!(copies.smallest.len() <= MOST_HASHES);
        }
    }
}
