//! Scores one *part* of a cluster's scoring job: some pieces of the user's files, on one thread.
//!
//! A node that has the memory keeps the model [loaded](LoadedModel). On any other, the rows stay and
//! the model passes by: for each batch, first the pages of its catalogue and then its class blocks.
//! This module fetches nothing itself. It says what it [wants](Wanted).

mod summary;

use std::{mem::take, sync::Arc};

use rotamax_algorithm::ClassBlock;
use rotamax_base::Result;
use rotamax_features::{Catalogue, PagedEncoder, RowReader};
use serde::{Deserialize, Serialize};

pub use self::summary::{PartSummary, PredictionReport, ScoredRows, Tally};
use crate::{
    Abstention, AnswerColumns, AnswerTable, Batch, Batches, EVALUATED_TOP, Exclusions, Partial,
    Restriction, ScoreTable, ScoringPass, Steadiness, Taxonomy,
    answering::{Answering, Round},
    compare::Pairing,
    evaluate::Measures,
    predict::Predicting,
    renaming::RenamedClasses,
    scorer::{USUAL_BATCH_BYTES, check_whole},
};

/// What a scoring job makes of its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScoringWork {
    /// It writes each row's answer, as `predict` does.
    Predict {
        /// The columns of the answers.
        columns: AnswerColumns,
        /// See [`Abstention::new`].
        min_probability: Option<f64>,
        /// See [`Taxonomy::new`].
        label_separator: Option<String>,
        /// The classes that are never answered.
        #[serde(default)]
        excluded: Exclusions,
    },
    /// It measures one model, as `evaluate` does.
    Evaluate {
        /// Whether it counts which wrong answers each label gets.
        counts_confusions: bool,
    },
    /// It measures an old model and a new one, as `compare` does.
    Compare,
    /// It counts how often their answers differ, on rows that need no labels.
    Churn,
}

/// A model's catalogue and all its weights, in a node's memory.
pub struct LoadedModel {
    /// The whole catalogue.
    pub catalogue: Arc<Catalogue>,
    /// Tables that cover each class once.
    pub tables: Vec<ScoreTable>,
    /// Whatever accounts for their memory. It is dropped with them.
    pub _memory: Box<dyn Send + Sync>,
}

/// What a [`PartScoring`] needs before it is advanced again. A model is named by its place in the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// Nothing. It pauses after each batch, so that it can be stopped.
    Nothing,
    /// Every page of this model's catalogue, in order.
    Pages(usize),
    /// Every class block of this model.
    Blocks(usize),
    /// It has answered every row, and can be [finished](PartScoring::finish).
    End,
}

/// One model, and the part's rows as that model reads them.
struct Side {
    rows: Batches<'static>,
    catalogue: Arc<Catalogue>,
    loaded: Option<Arc<LoadedModel>>,
    renamed: RenamedClasses,
    scored_rows: u64,
}

enum Output {
    Table {
        table: Box<AnswerTable>,
        top: u32,
        least: Option<f64>,
        taxonomy: Option<Taxonomy>,
        /// The place of the previous answer among a row's ids, and when that stays.
        steady: Option<(usize, Steadiness)>,
        /// The place of the branch among a row's ids, and what it allows.
        restriction: Box<(usize, Restriction)>,
    },
    Measures(Box<Measures>),
    Pairs(Box<Pairing>),
}

/// The rounds of scoring that turn a batch into its output.
enum Rounds {
    Predicting(Predicting),
    Answering(Answering),
}

/// How far the batch of one side has got.
#[derive(Default)]
enum Stage {
    #[default]
    Unread,
    AwaitingPages(usize, Box<PagedEncoder<crate::BatchRow>>),
    AwaitingBlocks(Box<(usize, Batch, Rounds, Round, ScoringPass)>),
}

/// Reads and scores the rows of one part.
pub struct PartScoring {
    sides: Vec<Side>,
    output: Output,
    stage: Stage,
    counts: ScoredRows,
    /// The memory for one batch, and for the table of a model that is not loaded.
    batch_bytes: usize,
    table_bytes: u64,
}

impl PartScoring {
    /// The memory that the batches of one loaded model take.
    pub const LOADED_BYTES: u64 = USUAL_BATCH_BYTES as u64;

    /// Prepares to do `work` with one or two models, each of which has its own reader of the rows. Only
    /// predictions have a `table`. A batch may take `batch_bytes`, and the score table of a model that is
    /// not loaded `table_bytes`.
    pub fn new(
        work: &ScoringWork,
        models: Vec<(RowReader<'static>, Arc<Catalogue>, Option<Arc<LoadedModel>>)>,
        table: Option<AnswerTable>,
        (batch_bytes, table_bytes): (u64, u64),
    ) -> Result<Self> {
        let (oldest, newest) = (models[0].1.clone(), models[models.len() - 1].1.clone());
        let side = |(mut reader, catalogue, loaded): (RowReader<'static>, Arc<Catalogue>, _)| {
            if !Arc::ptr_eq(&catalogue, &newest) {
                reader = reader.with_names_of(&newest).without_own_skipped_labels();
            }
            let rows = Batches::new(match work {
                ScoringWork::Predict { .. } => reader,
                ScoringWork::Churn => reader.without_bad_rows(),
                _ => reader.labelled(),
            });
            let renamed = match work {
                ScoringWork::Compare => {
                    RenamedClasses::compared_with(&oldest, &catalogue, rows.label_map())
                }
                _ => RenamedClasses::new(&catalogue, rows.label_map()),
            };
            Side { renamed, rows, catalogue, loaded, scored_rows: 0 }
        };
        let sides = Vec::from_iter(models.into_iter().map(side));
        let output = match work {
            ScoringWork::Predict { columns, min_probability, label_separator, excluded } => {
                Output::Table {
                    table: Box::new(table.expect("predictions have a table")),
                    top: columns.top,
                    least: *min_probability,
                    steady: columns.steadiness(*min_probability)?,
                    restriction: Box::new((
                        columns.place_of_branch(),
                        Restriction::new(
                            excluded,
                            columns.within.is_some(),
                            label_separator.as_deref(),
                            &newest,
                        )?,
                    )),
                    taxonomy: min_probability
                        .and(label_separator.as_ref())
                        .map(|it| Taxonomy::new(it, newest.labels()))
                        .transpose()?,
                }
            }
            &ScoringWork::Evaluate { counts_confusions } => {
                Output::Measures(Box::new(Measures::new(counts_confusions)))
            }
            ScoringWork::Compare => Output::Pairs(Box::default()),
            ScoringWork::Churn => Output::Pairs(Box::new(Pairing::unlabelled())),
        };
        let counts =
            ScoredRows { values: vec![Default::default(); sides.len()], ..Default::default() };
        Ok(Self {
            sides,
            output,
            stage: Stage::Unread,
            counts,
            batch_bytes: batch_bytes as usize,
            table_bytes,
        })
    }

    /// Works until it needs something, or has answered one more batch.
    pub fn advance(&mut self) -> Result<Wanted> {
        let (model, batch, mut rounds) = match take(&mut self.stage) {
            Stage::Unread => {
                let wanted = if let Output::Pairs(pairing) = &self.output {
                    pairing.wanted()
                } else {
                    Some(0)
                };
                let Some(model) = wanted else { return Ok(Wanted::End) };
                let (top, side) = (self.top(model), &mut self.sides[model]);
                if side.loaded.is_some() {
                    let bytes = self.batch_bytes.min(USUAL_BATCH_BYTES / 2);
                    let Some(batch) = side.rows.next_batch(bytes, top)? else {
                        return self.end_rows(model);
                    };
                    self.begin_rounds(model, batch)?
                } else {
                    let mut encoder = PagedEncoder::new(side.catalogue.clone());
                    side.rows.fill(&mut encoder, self.batch_bytes, top)?;
                    if encoder.is_empty() {
                        return self.end_rows(model);
                    }
                    self.stage = Stage::AwaitingPages(model, Box::new(encoder));
                    return Ok(Wanted::Pages(model));
                }
            }
            Stage::AwaitingPages(model, encoder) => {
                self.begin_rounds(model, Batch::from(*encoder))?
            }
            Stage::AwaitingBlocks(scoring) => {
                let (model, batch, mut rounds, round, pass) = *scoring;
                let partials = pass.finish(round.queries(&batch.queries))?;
                self.end_round(model, &batch, &mut rounds, partials)?;
                (model, batch, rounds)
            }
        };
        while let Some(round) = Self::next_round(&batch, &mut rounds) {
            let (side, queries) = (&self.sides[model], round.queries(&batch.queries));
            let Some(loaded) = &side.loaded else {
                let pass = ScoringPass::new(
                    queries,
                    side.catalogue.shape().features,
                    round.top,
                    self.table_bytes,
                );
                self.stage = Stage::AwaitingBlocks(Box::new((model, batch, rounds, round, pass)));
                return Ok(Wanted::Blocks(model));
            };
            let mut partials = vec![Partial::new(round.top); queries.len()];
            loaded.tables.iter().for_each(|table| table.score(queries, &mut partials));
            self.end_round(model, &batch, &mut rounds, partials)?;
        }
        self.end_batch(model, batch, rounds).map(|()| Wanted::Nothing)
    }

    /// Takes the next of the [`Wanted::Pages`].
    pub fn add_page(&mut self, page: &[u8]) -> Result<()> {
        let Stage::AwaitingPages(_, encoder) = &mut self.stage else {
            unreachable!("no page is wanted")
        };
        encoder.add_page(page)
    }

    /// Takes one of the [`Wanted::Blocks`]. If it alone needs more memory than tables were given,
    /// `reserve` is told how much more.
    pub fn add_block(
        &mut self,
        block: &ClassBlock,
        reserve: impl Fn(u64) -> Result<()>,
    ) -> Result<()> {
        let Stage::AwaitingBlocks(scoring) = &mut self.stage else {
            unreachable!("no block is wanted")
        };
        let (_, batch, _, round, pass) = &mut **scoring;
        pass.add(round.queries(&batch.queries), block, |bytes| {
            reserve(bytes.saturating_sub(self.table_bytes))
        })
    }

    /// Returns about how much memory its counts have come to take, beside that which it was given.
    pub fn tally_bytes(&self) -> u64 {
        match &self.output {
            Output::Table { .. } => 0,
            Output::Measures(measures) => measures.memory_bytes(),
            Output::Pairs(pairing) => pairing.memory_bytes(),
        }
    }

    /// Ends the table, or returns what has been counted in its place.
    pub fn finish(self) -> Result<(PartSummary, Option<Tally>)> {
        let Self { sides, mut counts, output, .. } = self;
        let all_rows = |model: usize| sides[model].scored_rows + sides[model].rows.bad_rows();
        (counts.rows, counts.bad_rows) = (sides[0].scored_rows, sides[0].rows.bad_rows());
        let (id_types, tally) = match output {
            Output::Table { table, .. } => (table.finish()?, None),
            Output::Measures(measures) => (Vec::new(), Some(Tally::Evaluation(measures))),
            Output::Pairs(pairing) => {
                let pairs = pairing.finish([0, 1].map(all_rows))?;
                (counts.rows, counts.bad_rows) = pairs.rows_and_bad_rows();
                (Vec::new(), Some(Tally::Comparison(Box::new(pairs))))
            }
        };
        let findings = sides.into_iter().map(|side| side.rows.into_findings()).collect();
        Ok((
            PartSummary { id_types: (counts.rows > 0).then_some(id_types), counts, findings },
            tally,
        ))
    }

    fn top(&self, model: usize) -> u32 {
        let top = if let Output::Table { top, .. } = self.output { top } else { EVALUATED_TOP };
        top.min(self.sides[model].catalogue.shape().classes)
    }

    fn end_rows(&mut self, model: usize) -> Result<Wanted> {
        let Output::Pairs(pairing) = &mut self.output else { return Ok(Wanted::End) };
        let catalogues = [0, 1].map(|model| &*self.sides[model].catalogue);
        pairing.end(model, catalogues, self.sides[model].rows.label_map()).map(|()| Wanted::Nothing)
    }

    fn begin_rounds(&mut self, model: usize, mut batch: Batch) -> Result<(usize, Batch, Rounds)> {
        self.counts.values[model].add(&batch.counts);
        if let (0, Output::Pairs(pairing)) = (model, &mut self.output) {
            pairing.note_old_features(&batch, &self.sides[0].catalogue);
        }
        let rounds = match &self.output {
            Output::Table { least, taxonomy, steady, restriction, .. } => {
                let (place, restriction) = &**restriction;
                restriction.apply_to_batch(&mut batch, *place, &self.sides[model].catalogue);
                if let Some((place, _)) = *steady {
                    Steadiness::ask_batch(&mut batch, place, &self.sides[model].catalogue);
                }
                let abstention = Abstention::new(*least, taxonomy.as_ref())?;
                Rounds::Predicting(Predicting::new(self.top(model), abstention, self.batch_bytes))
            }
            _ => Rounds::Answering(Answering::new(
                &mut batch,
                &self.sides[model].renamed,
                self.top(model),
            )),
        };
        Ok((model, batch, rounds))
    }

    fn next_round(batch: &Batch, rounds: &mut Rounds) -> Option<Round> {
        match rounds {
            Rounds::Predicting(it) => it.next_round(&batch.queries),
            Rounds::Answering(it) => it.next_round(batch),
        }
    }

    fn end_round(
        &self,
        model: usize,
        batch: &Batch,
        rounds: &mut Rounds,
        partials: Vec<Partial>,
    ) -> Result<()> {
        let catalogue = &self.sides[model].catalogue;
        check_whole(&partials, catalogue)?;
        match (rounds, &self.output) {
            (Rounds::Predicting(it), Output::Table { taxonomy, .. }) => {
                it.end_round(partials, catalogue.labels(), taxonomy.as_ref())
            }
            (Rounds::Answering(it), _) => it.end_round(partials, batch, catalogue),
            _ => unreachable!("only a table has predictions"),
        }
        Ok(())
    }

    fn end_batch(&mut self, model: usize, batch: Batch, rounds: Rounds) -> Result<()> {
        let rows_before = self.sides[model].scored_rows;
        self.sides[model].scored_rows += batch.queries.len() as u64;
        let Side { catalogue, rows, .. } = &self.sides[model];
        match (rounds, &mut self.output) {
            (Rounds::Predicting(it), Output::Table { table, steady, .. }) => {
                let mut answers =
                    it.finish(catalogue.labels(), &batch.queries).without(&batch.bad_rows);
                if let Some((_, steady)) = steady {
                    steady.apply(&mut answers, &batch.queries, catalogue.labels());
                }
                self.counts.count_kinds(&answers);
                return table.write(&batch, &answers);
            }
            (Rounds::Answering(it), Output::Measures(measures)) => {
                it.finish(batch, rows_before).for_each(|(_, answer)| measures.add(answer));
            }
            (Rounds::Answering(it), Output::Pairs(pairing)) => {
                let catalogues = [0, 1].map(|model| &*self.sides[model].catalogue);
                return pairing.add(
                    model,
                    it.finish(batch, rows_before),
                    catalogues,
                    rows.label_map(),
                );
            }
            _ => unreachable!("the rounds were made for the output"),
        }
        Ok(())
    }
}
