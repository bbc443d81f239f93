//! Held-out rows that are kept in memory, and scored on a model as its class blocks pass by.

use std::borrow::Cow;

use rotamax_algorithm::ClassBlock;
use rotamax_base::{Digest, Error, Hasher, Result};
use rotamax_features::{Catalogue, RowReader};
use rotamax_sources::EncodedRow;

use crate::{
    Answer, EVALUATED_TOP, Evaluation, Metrics, Partial, Query, Scorer, TableBuilder, TableSize,
    resident::features_of, row_bytes, scoring::FeatureSet, threads::score_tables,
};

/// Rows are read this many bytes at a time, because they take more memory until they are kept.
const READ_BYTES: usize = 4 << 20;

/// Held-out rows with their labels, in one model's numbers for classes and features.
#[derive(Default)]
pub struct LabelledRows {
    labels: Vec<String>,
    queries: Vec<Query>,
    bad_rows: u64,
}

impl LabelledRows {
    /// Reads all the rows. It fails if none of them has a label that the model knows.
    /// It stops if `check` refuses the
    /// [`memory_bytes`](Self::memory_bytes) of the rows so far.
    pub fn read_within(reader: RowReader, check: impl Fn(u64) -> Result<()>) -> Result<Self> {
        let mut bytes = 0;
        let (mut batches, mut rows) = (crate::Batches::new(reader).labelled(), Self::default());
        while let Some(batch) = batches.next_batch(READ_BYTES, EVALUATED_TOP)? {
            let sizes = batch.queries.iter().map(|it| row_bytes(it.nonzeros.len(), EVALUATED_TOP));
            bytes += sizes.sum::<usize>() as u64;
            check(bytes)?;
            rows.labels.extend(batch.labels);
            rows.queries.extend(batch.queries);
        }
        if rows.queries.iter().all(|query| query.class.is_none()) {
            return Err(Error::bad_input(format!(
                "--validation: none of the {} held-out rows has a label of the training rows; give \
                 rows that do",
                rows.queries.len()
            )));
        }
        Ok(Self { bad_rows: batches.bad_rows(), ..rows })
    }

    /// Returns how many rows could not be read, and were left out.
    pub fn bad_rows(&self) -> u64 {
        self.bad_rows
    }

    /// Returns a hash of all that the figures on these rows depend on.
    pub fn digest(&self) -> Digest {
        let mut hasher = Hasher::default();
        for row in self.labels.iter().zip(&self.queries) {
            hasher.update(&serde_json::to_vec(&row).expect("it has no map"));
        }
        hasher.update(&self.bad_rows.to_le_bytes()).finish()
    }

    /// Returns each row's features.
    pub fn queries(&self) -> &[Query] {
        &self.queries
    }

    /// Returns about how much memory the rows take, together with their answers.
    pub fn memory_bytes(&self) -> usize {
        self.queries.iter().map(|query| row_bytes(query.nonzeros.len(), EVALUATED_TOP)).sum()
    }

    /// Returns the figures that `rotamax evaluate` would give, except that `objective` has no
    /// penalty. The rows may have been read [without](Catalogue::without_limits) the model's limits.
    pub fn evaluate(&self, model: &dyn Scorer) -> Result<Metrics> {
        let filled = self.queries.len() * model.catalogue().most_filled_nonzeros();
        let batches =
            (self.memory_bytes() + filled * size_of::<(u32, f32)>()).div_ceil(model.batch_bytes());
        let (mut evaluation, mut first) = (Evaluation::default(), 0);
        let top = EVALUATED_TOP.min(model.catalogue().shape().classes);
        for queries in self.queries.chunks(self.queries.len().div_ceil(batches)) {
            let queries = clamped(queries, model.catalogue());
            self.add_answers(first, model.score(&queries, top)?, &mut evaluation);
            first += queries.len();
        }
        evaluation.finish(0.0)
    }

    /// Adds `partials`, which are the complete answers to the rows from number `first` on.
    pub fn add_answers(&self, first: usize, partials: Vec<Partial>, evaluation: &mut Evaluation) {
        for (row, partial) in (first..).zip(partials) {
            let (label, class) = (self.labels[row].clone(), self.queries[row].class);
            let has_features = !self.queries[row].nonzeros.is_empty();
            evaluation.add(Answer::new(label, class, has_features, partial));
        }
    }
}

/// Brings rows within the catalogue's limits. They are copied only if it has some.
fn clamped<'a>(queries: &'a [Query], catalogue: &Catalogue) -> Cow<'a, [Query]> {
    if catalogue.stats().limits.is_empty() {
        return Cow::Borrowed(queries);
    }
    let clamp = |query: &Query| {
        let (mut features, mut values) = query.nonzeros.iter().copied().unzip();
        catalogue.clamp(&mut features, &mut values);
        Query::from(EncodedRow { class: query.class, features, values, ..Default::default() })
    };
    queries.iter().map(clamp).collect()
}

/// Scores rows on a model that is never in memory whole. Give it every class block, and then call
/// [`finish`](Self::finish), always with the same queries. It uses the current rayon pool, if there is one.
pub struct ScoringPass {
    /// The queries' features, in a model that has `features`. No other weights are kept.
    wanted: FeatureSet,
    features: u32,
    builder: TableBuilder,
    partials: Vec<Partial>,
    shared_table_bytes: u64,
}

impl ScoringPass {
    /// Begins a pass. Blocks share a [`ScoreTable`](crate::ScoreTable), which is faster, as long as that
    /// takes at most `shared_table_bytes` more memory than an empty one.
    pub fn new(queries: &[Query], features: u32, top: u32, shared_table_bytes: u64) -> Self {
        let (wanted, partials) =
            (features_of(queries, features), vec![Partial::new(top); queries.len()]);
        Self { wanted, features, builder: TableBuilder::default(), partials, shared_table_bytes }
    }

    /// Takes the next block. `reserve` is first told the most memory that the pass may then take.
    pub fn add(
        &mut self,
        queries: &[Query],
        block: &ClassBlock,
        reserve: impl Fn(u64) -> Result<()>,
    ) -> Result<()> {
        let (classes, features) = (block.classes().len() as u64, self.features);
        let rows = u64::from(block.features_used().min(self.wanted.len()));
        let alone = TableSize::of_block(classes, rows, rows * classes);
        let bytes = |size: TableSize| size.table_bytes(features) + size.building_bytes();
        let joined = self.builder.size().plus(alone);
        if !joined.is_fast()
            || bytes(joined) > bytes(TableSize::default()) + self.shared_table_bytes
        {
            self.score(queries)?;
        }
        reserve(bytes(self.builder.size().plus(alone)))?;
        self.builder.add_block(block, |feature| self.wanted.rank(feature).is_some())
    }

    fn score(&mut self, queries: &[Query]) -> Result<()> {
        if self.builder.size() != TableSize::default() {
            let table = std::mem::take(&mut self.builder).finish(self.features)?;
            score_tables(&[table], queries, &mut self.partials);
        }
        Ok(())
    }

    /// Returns each query's answer.
    pub fn finish(mut self, queries: &[Query]) -> Result<Vec<Partial>> {
        self.score(queries).map(|()| self.partials)
    }
}
