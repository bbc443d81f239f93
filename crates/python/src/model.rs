//! A trained model, in a folder, in a compact file or on a cluster.

use std::path::{Path, PathBuf};

use numpy::{IntoPyArray, PyArray1, PyReadwriteArray2};
use pyo3::prelude::*;
use rayon::prelude::*;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::ClusterModel;
use rotamax_features::Catalogue;
use rotamax_model::{
    Abstention, Batches, Blocks, CompactModel, Compaction, DEFAULT_PRUNE, Exclusions, LocalModel,
    Partial, Parts, Provenance, Query, Report, ReportOptions, Restriction, Scorer, Steadiness,
    Taxonomy, Weights, compact,
    compare::{CompareOptions, compare},
    explain, row_bytes,
};
use rotamax_sources::{CsrRows, EncodedRow, RawRow, ValueCounts};
use serde_json::json;

use crate::{
    data::Matrix,
    exception,
    fork::ProcessLocal,
    reading::Reading,
    task::{Task, carry_on, on_path},
    to_json,
};

/// A thread is worth starting for about this many scores.
const SCORES_PER_THREAD: usize = 200_000;

/// Where a model's weights are.
pub enum Home {
    Folder(Box<LocalModel>),
    Compact(Box<CompactModel>),
    Cluster(Box<ProcessLocal<ClusterModel>>),
}

/// The native half of `rotamax.Model`.
#[pyclass(frozen, module = "rotamax._native")]
pub struct Model(pub Home);

/// The rows that a method is asked to score.
#[derive(FromPyObject)]
enum Rows<'py> {
    Matrix(Matrix<'py>),
    /// One JSON object for each row.
    Objects(Vec<String>),
}

/// A borrowed view of [`Rows`], which can be used without the GIL.
#[derive(Clone, Copy)]
enum RowsRef<'a> {
    Matrix(CsrRows<'a>),
    Objects(&'a [String]),
}

type Array<'py, T> = Bound<'py, PyArray1<T>>;
/// The number of each row that could not be read, and why.
type BadRows = Vec<(usize, String)>;
type Predictions<'py, 'a> = (
    (Array<'py, u32>, Array<'py, f64>, Vec<Option<&'a str>>),
    (String, Option<String>, BadRows),
    OwnLabels,
);
/// Each row's own or previous label as the model spells it, its probability, and whether the answer differs.
type OwnLabels = Vec<(String, Option<f64>, bool)>;

/// The test rows, the same with the old model's own features, and rows that need no labels.
pub type ComparedFiles = (Vec<PathBuf>, Vec<PathBuf>, Vec<PathBuf>);

#[pymethods]
impl Model {
    #[new]
    fn new(py: Python, path: PathBuf, memory: Option<String>) -> PyResult<Self> {
        if !on_path(py, &path, CompactModel::is_at)? {
            let model = on_path(py, &path, |it| LocalModel::open(it, parse_size(memory)?))?;
            return Ok(Self(Home::Folder(Box::new(model))));
        }
        if memory.is_some() {
            let problem = "memory applies only to a model's folder, not to a compact file";
            return Err(exception(Error::bad_input(problem)));
        }
        let model = Task::run(py, 0, None, |_| CompactModel::load(&path))?;
        Ok(Self(Home::Compact(Box::new(model))))
    }

    #[pyo3(name = "provenance")]
    fn provenance_json(&self) -> String {
        to_json(self.provenance())
    }

    /// Returns the model's own file or folder, which is not the one that was named if that is a store of models.
    fn place(&self) -> Option<String> {
        self.path().map(|it| it.display().to_string())
    }

    /// Lets the model go on answering if its folder is replaced.
    fn hold_weights(&self, py: Python) {
        if let Home::Folder(model) = &self.0 {
            py.detach(|| model.folder().hold_weights());
        }
    }

    /// Returns how many bytes of weights each call reads from disk, if they do not fit in memory.
    fn streamed_bytes(&self) -> Option<u64> {
        self.local().ok()?.streamed_bytes()
    }

    /// Returns each epoch's running loss, if the model is in a folder.
    fn losses(&self) -> Vec<f64> {
        self.local().map(|it| it.folder().manifest().losses.clone()).unwrap_or_default()
    }

    fn labels(&self) -> &[String] {
        self.catalogue().labels()
    }

    /// Returns the options that the training data was read with, as JSON.
    fn read_options(&self) -> String {
        to_json(self.catalogue().options())
    }

    /// Refuses a column of pandas' periods with this metadata, unless it suits the model.
    fn check_period_column(&self, column: &str, metadata: &str) -> PyResult<()> {
        let types = rotamax_sources::CellTypes::of_period_column(metadata);
        self.catalogue().check_column_type(column, types).map_err(exception)
    }

    /// Returns the columns that features are made from. There are none for numbered features.
    fn input_columns(&self) -> Vec<&str> {
        self.catalogue().input_columns().collect()
    }

    /// Returns the column names of the matrix that the model was trained on, if it had any.
    fn index_names(&self) -> Vec<&str> {
        self.catalogue().index_names().collect()
    }

    /// Returns whether those names are its parent's, and the parent's names if it could not take them.
    fn inheritance(&self) -> (bool, Vec<&str>) {
        (self.catalogue().has_inherited_names(), self.catalogue().parents_columns().collect())
    }

    /// Returns the index of each feature, for a model of numbered features.
    fn feature_indices(&self) -> Vec<u64> {
        self.catalogue().indices().to_vec()
    }

    fn feature_names(&self) -> Vec<String> {
        let catalogue = self.catalogue();
        (0..catalogue.shape().features).map(|feature| catalogue.feature_name(feature)).collect()
    }

    /// `own` has a label for each row, with the switch odds if it is the previous answer. `limits` are each row's
    /// branch and the labels to exclude. It returns:
    /// - `top` labels for each row, row after row, their probabilities, and the labels that are not classes: `None`,
    ///   and then ancestors in the taxonomy. Each of the first is an index into the model's labels followed by those.
    /// - How much of each column the model has never seen as JSON, any warning about the excluded labels, and the
    ///   rows that could not be read, whose answers mean nothing.
    /// - What is found about the `own` labels.
    #[expect(clippy::too_many_arguments, reason = "they are those of the Python method")]
    fn predict<'py>(
        &self,
        py: Python<'py>,
        rows: Rows,
        top: u32,
        threads: usize,
        min_probability: Option<f64>,
        label_separator: Option<&str>,
        max_bad_rows: u64,
        own: Option<(Vec<String>, Option<f64>)>,
        limits: (Option<Vec<String>>, Option<Vec<String>>),
    ) -> PyResult<Predictions<'py, '_>> {
        let (rows, catalogue, (branches, exclude)) = (rows.view()?, self.catalogue(), limits);
        if own.iter().map(|it| &it.0).chain(&branches).any(|it| it.len() != rows.len()) {
            let problem = "previous, given_label and within must have one value for each row";
            return Err(exception(Error::bad_input(problem)));
        }
        let only_restricts = min_probability.is_none() && (branches.is_some() || exclude.is_some());
        let (excluded, warning) =
            Exclusions::of(&exclude.unwrap_or_default(), label_separator, catalogue)
                .map_err(exception)?;
        let restriction =
            Restriction::new(&excluded, branches.is_some(), label_separator, catalogue)
                .map_err(exception)?;
        let taxonomy =
            label_separator.filter(|_| !only_restricts).map(|it| Taxonomy::new(it, self.labels()));
        let taxonomy = taxonomy.transpose().map_err(exception)?;
        let abstention = Abstention::new(min_probability, taxonomy.as_ref()).map_err(exception)?;
        let (mut places, mut probabilities, mut others) = (Vec::new(), Vec::new(), vec![None]);
        let steady = own.as_ref().and_then(|it| Some(Steadiness::new(it.1?, min_probability)));
        let (steady, mut own_labels) = (steady.transpose().map_err(exception)?, Vec::new());
        let mut answer = |first: usize, mut queries: Vec<Query>| {
            let mut labels = Vec::new();
            for (row, query) in (first..).zip(&mut queries) {
                restriction.apply(query, branches.as_ref().map_or("", |it| &it[row]), catalogue);
                labels.extend(own.as_ref().map(|it| Steadiness::ask(query, &it.0[row], catalogue)));
            }
            let mut answers = rotamax_model::Predictions::of(self, &queries, top, abstention)?;
            steady.inspect(|it| it.apply(&mut answers, &queries, self.labels()));
            for (row, label) in labels.into_iter().enumerate() {
                let has_changed = Steadiness::has_changed(&answers.best[row][0], &label);
                own_labels.push((label, answers.given_probability(row), has_changed));
            }
            for row in answers.best {
                for best in (0..top as usize).map(|rank| row.get(rank)) {
                    let other = best.filter(|it| it.class.is_none()).and_then(|it| it.label);
                    others.extend(other.map(Some));
                    let other = self.labels().len() + other.map_or(0, |_| others.len() - 1);
                    places.push(best.and_then(|it| it.class).unwrap_or(other as u32));
                    probabilities.push(best.map_or(f64::NAN, |it| it.probability));
                }
            }
            Ok(())
        };
        let is_small = rows.len() * self.labels().len() <= SCORES_PER_THREAD;
        let log = match &self.0 {
            // Starting a thread would take many times longer than the scoring.
            Home::Folder(model) if is_small && model.is_loaded() => {
                let mut log = ReadLog::new(max_bad_rows);
                let encoded = (0..rows.len()).map(|row| rows.encode(row, self.catalogue()));
                py.detach(|| answer(0, log.queries_of(0, encoded)?)).map_err(exception)?;
                log
            }
            _ => Task::run(py, self.threads_for(rows, threads), None, |_| {
                self.each_batch(rows, top, max_bad_rows, &mut answer)
            })?,
        };
        let unseen = to_json(&self.catalogue().unseen_values(&log.counts));
        let best = (places.into_pyarray(py), probabilities.into_pyarray(py), others);
        Ok((best, (unseen, warning, log.bad_rows), own_labels))
    }

    /// Fills `table`, which has a row for each row and a column for each class.
    fn scores(
        &self,
        py: Python,
        rows: Rows,
        mut table: PyReadwriteArray2<f32>,
        threads: usize,
        as_logits: bool,
    ) -> PyResult<()> {
        let (rows, table, classes) = (rows.view()?, table.as_slice_mut()?, self.labels().len());
        Task::run(py, self.threads_for(rows, threads), None, |_| {
            self.each_batch(rows, 0, 0, |first, queries| {
                let table = &mut table[first * classes..][..queries.len() * classes];
                match as_logits {
                    true => self.local()?.fill_logits(&queries, table),
                    false => self.local()?.fill_scores(&queries, table),
                }
            })
        })
        .map(drop)
    }

    fn intercepts(&self, py: Python) -> PyResult<Vec<f32>> {
        let mut all = vec![0.0; self.labels().len()];
        Task::run(py, 0, None, |_| {
            self.local()?.read_blocks(|block| {
                let classes = block.classes().iter().zip(block.intercepts());
                classes.for_each(|(&class, &intercept)| all[class as usize] = intercept);
                Ok(())
            })
        })?;
        Ok(all)
    }

    /// Fills `table`, which has a column for each class, and a row for each index in the data or,
    /// for text and tables, for each feature.
    fn weights(&self, py: Python, mut table: PyReadwriteArray2<f32>) -> PyResult<()> {
        let (table, classes) = (table.as_slice_mut()?, self.labels().len());
        let (keys, is_text) = (self.catalogue().indices(), self.catalogue().is_text());
        Task::run(py, 0, None, |_| {
            self.local()?.read_blocks(|block| {
                block.each_row(|row| {
                    // The absence of a column is not itself a column of the data.
                    let Some(&index) = keys.get(row.feature as usize) else { return };
                    let place = if is_text { row.feature.into() } else { index };
                    let start = place as usize * classes;
                    for (lane, weight) in row.nonzeros() {
                        table[start + block.classes()[lane] as usize] = weight;
                    }
                })
            })
        })
    }

    /// Returns what `rotamax evaluate --json` prints.
    fn evaluate(
        &self,
        py: Python,
        data: Vec<PathBuf>,
        per_class: bool,
        label_separator: Option<&str>,
        reading: &str,
    ) -> PyResult<String> {
        let reading = Reading::parse(reading)?;
        Task::run(py, 0, None, |_| {
            let rows = Batches::open(&data, reading.query_options()?, self.catalogue())?;
            let rows = rows.with_label_map(reading.label_map()?);
            Ok(to_json(&Report::measure(
                self,
                rows,
                ReportOptions { per_class, by: &reading.by, label_separator },
            )?))
        })
    }

    /// Returns JSON with each row's best class, and the `most` features that counted most for it.
    fn explain(&self, py: Python, rows: Rows, most: usize) -> PyResult<String> {
        let (rows, mut all) = (rows.view()?, Vec::new());
        Task::run(py, self.threads_for(rows, 0), None, |_| {
            self.each_batch(rows, 1, 0, |_, queries| {
                let partials = self.score(&queries, 1)?;
                let best = Vec::from_iter(partials.iter().map(|partial| partial.best()[0].class));
                let pairs = Vec::from_iter(queries.iter().zip(best.iter().copied()));
                all.extend(best.into_iter().zip(explain(self, &pairs, most)?));
                Ok(())
            })
        })?;
        Ok(to_json(&all))
    }

    /// Returns the comparison as JSON, as text and as a web page, and its warnings. `limits` are the
    /// tolerance and the most churn.
    fn compare(
        &self,
        py: Python,
        new: &Self,
        names: (String, String),
        files: ComparedFiles,
        limits: (Option<f64>, Option<f64>),
        reading: &str,
    ) -> PyResult<(String, String, String, Vec<String>)> {
        let ((data, old_data, unlabelled), reading) = (files, Reading::parse(reading)?);
        Task::run(py, 0, None, |_| {
            let options =
                CompareOptions { old_data, unlabelled, ..reading.for_comparison(limits)? };
            let found = compare((&names.0, self), (&names.1, new), &data, options)?;
            Ok((to_json(&found), found.to_string(), found.to_html(), found.warnings().collect()))
        })
    }

    fn save(&self, py: Python, folder: PathBuf, normalizers: bool) -> PyResult<()> {
        let parts = if normalizers { Parts::All } else { Parts::WithoutNormalizers };
        Task::run(py, 0, None, |_| match &self.0 {
            Home::Folder(model) => model.folder().copy_to(&folder, parts),
            Home::Compact(model) => model.copy_to(&folder),
            Home::Cluster(model) => model.get()?.export(&folder, parts),
        })
    }

    fn compact(&self, py: Python, file: PathBuf, prune: Option<f64>) -> PyResult<()> {
        Task::run(py, 0, None, |_| {
            compact(&(self as &dyn Scorer), prune.unwrap_or(DEFAULT_PRUNE), &file).map(drop)
        })
    }

    /// Returns the model's shape, and its [`Compaction`] if it has one, as JSON.
    fn details(&self) -> String {
        to_json(
            &json!({ "shape": self.catalogue().shape(), "compaction": self.compaction(), "last_epoch": self.provenance().config.last_epoch() }),
        )
    }
}

impl Model {
    /// Returns the scorer, but only for what is known without asking the cluster. It works even in
    /// a forked child.
    fn description(&self) -> &dyn Scorer {
        match &self.0 {
            Home::Folder(model) => &**model,
            Home::Compact(model) => &**model,
            Home::Cluster(model) => model.fields(),
        }
    }

    fn scorer(&self) -> Result<&dyn Scorer> {
        match &self.0 {
            Home::Folder(model) => Ok(&**model),
            Home::Compact(model) => Ok(&**model),
            Home::Cluster(model) => Ok(model.get()?),
        }
    }

    fn local(&self) -> Result<&LocalModel> {
        match &self.0 {
            Home::Folder(model) => Ok(model),
            Home::Compact(_) => Err(Error::bad_input("the model is compact; use its folder")),
            Home::Cluster(_) => Err(Error::bad_input("the model is on a cluster; export it first")),
        }
    }

    /// Returns how many threads are worth starting for `rows`: at most `most`, or one for each core
    /// if that is 0.
    fn threads_for(&self, rows: RowsRef, most: usize) -> usize {
        let worthwhile = (rows.len() * self.labels().len()).div_ceil(SCORES_PER_THREAD).max(1);
        match most {
            0 if worthwhile == 1 => 1,
            0 => worthwhile.min(std::thread::available_parallelism().map_or(1, usize::from)),
            _ => worthwhile.min(most),
        }
    }

    /// Gives `visit` the number of each batch's first row, and its queries.
    fn each_batch(
        &self,
        rows: RowsRef,
        top: u32,
        max_bad_rows: u64,
        mut visit: impl FnMut(usize, Vec<Query>) -> Result<()>,
    ) -> Result<ReadLog> {
        let nonzeros = rows.mean_nonzeros() + self.catalogue().most_filled_nonzeros();
        let batch_rows = (self.batch_bytes() / row_bytes(nonzeros, top)).max(1);
        let (catalogue, mut log) = (self.catalogue(), ReadLog::new(max_bad_rows));
        for first in (0..rows.len()).step_by(batch_rows) {
            carry_on()?;
            let batch = (first..rows.len().min(first + batch_rows)).into_par_iter();
            let encoded: Vec<_> = batch.map(|row| rows.encode(row, catalogue)).collect();
            visit(first, log.queries_of(first, encoded)?)?;
        }
        Ok(log)
    }
}

/// What is learnt about the rows of one call while they are read.
struct ReadLog {
    /// How much of the good rows the model knew.
    counts: ValueCounts,
    bad_rows: BadRows,
    max_bad_rows: u64,
}

impl ReadLog {
    fn new(max_bad_rows: u64) -> Self {
        Self { counts: ValueCounts::default(), bad_rows: Vec::new(), max_bad_rows }
    }

    /// Turns the rows from number `first` on into queries. A tolerated bad row gives an empty one.
    fn queries_of(
        &mut self,
        first: usize,
        rows: impl IntoIterator<Item = Result<EncodedRow>>,
    ) -> Result<Vec<Query>> {
        let query = |(number, row): (usize, Result<EncodedRow>)| match row {
            Ok(row) => {
                self.counts.add(&row.counts);
                Ok(row.into())
            }
            Err(error) if (self.bad_rows.len() as u64) < self.max_bad_rows => {
                self.bad_rows.push((number, error.message));
                Ok(EncodedRow::default().into())
            }
            Err(error) => Err(match self.max_bad_rows {
                0 => error,
                most => Error::bad_input(format!(
                    "{error} (there are more bad rows than max_bad_rows={most} allows)"
                )),
            }),
        };
        (first..).zip(rows).map(query).collect()
    }
}

/// Passes every call on to the model, but stops between batches after Ctrl-C.
impl Scorer for Model {
    fn path(&self) -> Option<&Path> {
        match &self.0 {
            Home::Folder(model) => model.path(),
            Home::Compact(model) => model.path(),
            Home::Cluster(_) => None,
        }
    }

    fn provenance(&self) -> &Provenance {
        self.description().provenance()
    }

    fn catalogue(&self) -> &Catalogue {
        self.description().catalogue()
    }

    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        carry_on()?;
        self.scorer()?.score(queries, top)
    }

    fn squared_norm(&self) -> Result<f64> {
        self.scorer()?.squared_norm()
    }

    fn penalty(&self) -> f64 {
        self.description().penalty()
    }

    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>> {
        let Blocks { count, read } = self.scorer()?.blocks(scratch)?;
        Ok(Blocks::new(count as usize, move |block, room| {
            carry_on().and_then(|()| read(block, room))
        }))
    }

    fn compaction(&self) -> Option<Compaction> {
        self.description().compaction()
    }

    fn batch_bytes(&self) -> usize {
        self.description().batch_bytes()
    }
}

impl Rows<'_> {
    fn view(&self) -> PyResult<RowsRef<'_>> {
        match self {
            Self::Matrix(matrix) => matrix.rows().map(RowsRef::Matrix),
            Self::Objects(objects) => Ok(RowsRef::Objects(objects)),
        }
    }
}

impl RowsRef<'_> {
    fn len(self) -> usize {
        match self {
            Self::Matrix(matrix) => matrix.rows(),
            Self::Objects(objects) => objects.len(),
        }
    }

    fn mean_nonzeros(self) -> usize {
        let total = match self {
            Self::Matrix(matrix) => matrix.indices.len(),
            Self::Objects(objects) => objects.iter().map(|json| json.len() / 4).sum(),
        };
        total / self.len().max(1)
    }

    fn encode(self, index: usize, catalogue: &Catalogue) -> Result<EncodedRow> {
        match self {
            Self::Matrix(matrix) => {
                let mut row = RawRow::default();
                matrix.read_row(index, &mut row)?;
                catalogue.encode(&row)
            }
            Self::Objects(objects) => serde_json::from_str(&objects[index])
                .map_err(Error::bad_input)
                .and_then(|object| catalogue.encode_json(&object))
                .map_err(|error| error.at(format_args!("row {index}"))),
        }
    }
}

pub fn parse_size(size: Option<String>) -> Result<Option<ByteSize>> {
    size.map(|size| size.parse()).transpose()
}
