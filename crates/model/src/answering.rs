//! A model's answers to rows that have labels.

use rotamax_base::Result;
use rotamax_features::{Catalogue, UnseenValues};
use rotamax_sources::{LabelMap, RowId, ValueCounts};

use crate::{
    Batch, Batches, Partial, Query, Scorer,
    renaming::{RenamedClasses, joint_loss},
    score_all_classes,
    scorer::row_bytes,
};

/// A row is scored once for each class that the old map has merged with its label, if there are at most this
/// many. Otherwise it is asked once for the scores of all classes.
const MOST_CLASSES_IN_TURN: usize = 16;

/// A model's answer to one row.
#[derive(Debug)]
pub struct Answer {
    /// The row's true label.
    pub label: String,
    /// The label's class, if the model has it.
    pub class: Option<u32>,
    /// Whether the model knows any of the row's features.
    pub has_features: bool,
    /// The scores, which cover every class.
    pub partial: Partial,
    /// The row's value in each column by which the rows are judged.
    pub(crate) segments: Vec<String>,
    /// The row's features and their values.
    pub(crate) nonzeros: Vec<(u32, f32)>,
    /// The other classes that a label map has merged into the label, each with its loss.
    merged: Vec<(u32, f64)>,
    /// The further classes of [`RenamedClasses::under_old_map`], each with its loss. The last may also
    /// stand for others that are not among the best.
    merged_by_old_map: Vec<(u32, f64)>,
}

impl Answer {
    /// Makes the answer to a row with this label and class.
    pub fn new(label: String, class: Option<u32>, has_features: bool, partial: Partial) -> Self {
        Self {
            label,
            class,
            has_features,
            partial,
            segments: Vec::new(),
            nonzeros: Vec::new(),
            merged: Vec::new(),
            merged_by_old_map: Vec::new(),
        }
    }

    /// Returns the answer as it would be judged if the `dropped` renames of a comparison still held.
    pub(crate) fn under_old_map(mut self, dropped: &LabelMap) -> Self {
        self.label = dropped.apply(&self.label).to_owned();
        self.class = self.class.or(self.merged_by_old_map.first().map(|it| it.0));
        self.merged.append(&mut self.merged_by_old_map);
        self
    }

    /// Takes the losses of the ascending `classes` of the old map from the scores of `all` classes.
    fn merge_by_old_map(&mut self, classes: &[u32], all: &Partial) {
        let is_further = |class| !self.is_right(class) && classes.binary_search(&class).is_ok();
        let mut further = all
            .best()
            .iter()
            .filter(|it| is_further(it.class))
            .map(|&it| (it.class, all.loss_of(it)));
        let mut kept = Vec::from_iter(further.by_ref().take(self.partial.best().len()));
        if let Some((_, loss)) = kept.last_mut() {
            *loss = joint_loss(further.map(|it| it.1).chain([*loss])).expect("there is one");
        }
        self.merged_by_old_map = kept;
    }

    /// Returns `−ln p` of the row's label, if the model has it.
    pub fn loss(&self) -> Option<f64> {
        joint_loss(self.partial.loss().into_iter().chain(self.merged.iter().map(|it| it.1)))
    }

    /// Returns whether this class has the row's label.
    pub fn is_right(&self, class: u32) -> bool {
        self.class == Some(class) || self.merged.iter().any(|it| it.0 == class)
    }

    /// Returns the probability of the best class.
    pub fn best_probability(&self) -> f64 {
        self.partial.probability(self.partial.best()[0])
    }

    /// Returns whether the row's true class is among the `top` best.
    pub fn is_in_top(&self, top: usize) -> bool {
        self.partial.best().iter().take(top).any(|best| self.is_right(best.class))
    }
}

/// One call on a model. Most batches need only one, and some need more for a few of their rows. Whoever
/// has the weights makes the calls, so the same code serves where they must first be fetched.
pub(crate) struct Round {
    /// The queries, unless they are the batch's own.
    pub others: Option<Vec<Query>>,
    pub top: u32,
}

impl Round {
    pub fn queries<'a>(&'a self, batch: &'a [Query]) -> &'a [Query] {
        self.others.as_deref().unwrap_or(batch)
    }
}

/// The rounds that answer one batch. A query gives the loss of one class, so a row is scored again for
/// each further class that a label map has merged into its label.
pub(crate) struct Answering {
    top: u32,
    rounds: usize,
    answers: Vec<Answer>,
    asked: Vec<FurtherClass>,
    /// The rows that are still to be asked for all classes, and those of the round that is under way.
    unlisted: Vec<usize>,
    being_listed: Vec<usize>,
    classes: u32,
    batch_bytes: usize,
}

/// One query of a round after the first.
struct FurtherClass {
    row: usize,
    class: u32,
    /// Whether it is one of [`RenamedClasses::under_old_map`].
    is_of_old_map: bool,
}

impl Answering {
    pub fn new(
        batch: &mut Batch,
        renamed: &RenamedClasses,
        top: u32,
        classes: u32,
        batch_bytes: usize,
    ) -> Self {
        for (query, label) in batch.queries.iter_mut().zip(&batch.labels) {
            query.class = renamed.of(label).first().copied().or(query.class);
        }
        let is_of_large_merge =
            |row: &usize| renamed.under_old_map(&batch.labels[*row]).len() > MOST_CLASSES_IN_TURN;
        let unlisted = (0..batch.labels.len()).filter(is_of_large_merge).collect();
        let (answers, asked, being_listed) = Default::default();
        Self { top, rounds: 0, answers, asked, unlisted, being_listed, classes, batch_bytes }
    }

    pub fn next_round(&mut self, batch: &Batch, renamed: &RenamedClasses) -> Option<Round> {
        if self.rounds == 0 {
            return Some(Round { others: None, top: self.top });
        }
        let class_of = |(row, label): (usize, &String)| {
            let merged = renamed.of(label).get(1..).unwrap_or_default();
            let by_old_map =
                Some(renamed.under_old_map(label)).filter(|it| it.len() <= MOST_CLASSES_IN_TURN);
            let class =
                *merged.iter().chain(by_old_map.unwrap_or_default()).nth(self.rounds - 1)?;
            Some(FurtherClass { row, class, is_of_old_map: self.rounds > merged.len() })
        };
        self.asked = batch.labels.iter().enumerate().filter_map(class_of).collect();
        if self.asked.is_empty() {
            let rows_at_once = self.batch_bytes.div_ceil(2 * row_bytes(0, self.classes)).max(1);
            self.being_listed =
                self.unlisted.split_off(self.unlisted.len().saturating_sub(rows_at_once));
            let others =
                Vec::from_iter(self.being_listed.iter().map(|&row| batch.queries[row].clone()));
            return (!others.is_empty())
                .then_some(Round { others: Some(others), top: self.classes });
        }
        let again = |&FurtherClass { row, class, .. }: &FurtherClass| Query {
            class: Some(class),
            ..batch.queries[row].clone()
        };
        (!self.asked.is_empty())
            .then(|| Round { others: Some(self.asked.iter().map(again).collect()), top: 1 })
    }

    pub fn end_round(
        &mut self,
        partials: Vec<Partial>,
        batch: &Batch,
        catalogue: &Catalogue,
        renamed: &RenamedClasses,
    ) {
        if self.rounds == 0 {
            let answer = |(query, partial): (&Query, _)| {
                Answer::new(
                    String::new(),
                    query.class,
                    !catalogue.is_blank(&query.nonzeros),
                    partial,
                )
            };
            self.answers = batch.queries.iter().zip(partials).map(answer).collect();
        } else if self.asked.is_empty() {
            for (&row, all) in self.being_listed.iter().zip(partials) {
                self.answers[row].merge_by_old_map(renamed.under_old_map(&batch.labels[row]), &all);
            }
        } else {
            for (asked, partial) in self.asked.iter().zip(partials) {
                let answer = &mut self.answers[asked.row];
                let scored = partial.loss().map(|loss| (asked.class, loss));
                if !asked.is_of_old_map {
                    answer.merged.extend(scored);
                } else if !answer.is_right(asked.class) {
                    answer.merged_by_old_map.extend(scored);
                }
            }
        }
        self.rounds += 1;
    }

    /// Returns each answer with the number of its row, which counts the bad rows too. So many good
    /// `rows_before` came before the batch.
    pub fn finish(
        self,
        batch: Batch,
        rows_before: u64,
    ) -> impl Iterator<Item = (u64, Answer)> + use<> {
        let numbers = (rows_before..).zip(batch.bad_rows_before).map(|(good, bad)| good + bad);
        let complete =
            |(((answer, label), ids), query): (((Answer, String), Vec<RowId>), Query)| {
                let segments = ids.iter().map(RowId::segment);
                Answer { label, segments: segments.collect(), nonzeros: query.nonzeros, ..answer }
            };
        numbers.zip(
            self.answers
                .into_iter()
                .zip(batch.labels)
                .zip(batch.ids)
                .zip(batch.queries)
                .map(complete),
        )
    }
}

/// Reads rows and gives the model's answer to each in turn. Only one batch is in memory at a time.
pub struct Answers<'a> {
    model: &'a dyn Scorer,
    batches: Batches<'a>,
    renamed: RenamedClasses,
    top: u32,
    ready: std::vec::IntoIter<(u64, Answer)>,
    scored_rows: u64,
    counts: ValueCounts,
}

impl<'a> Answers<'a> {
    /// Prepares to score `batches`, keeping the `top` best classes of each row.
    pub fn new(model: &'a dyn Scorer, batches: Batches<'a>, top: u32) -> Self {
        let top = top.min(model.catalogue().shape().classes);
        Self {
            model,
            renamed: RenamedClasses::new(model.catalogue(), batches.label_map()),
            batches,
            top,
            ready: Default::default(),
            scored_rows: 0,
            counts: ValueCounts::default(),
        }
    }

    /// Also scores what a comparison with the `old` model needs for [`Answer::under_old_map`].
    pub(crate) fn compared_with(mut self, old: &Catalogue) -> Self {
        let (catalogue, map) = (self.model.catalogue(), self.batches.label_map());
        self.renamed = RenamedClasses::compared_with(old, catalogue, map);
        self
    }

    /// Returns how much of each column the model has never seen, in the rows so far.
    pub fn unseen_values(&self) -> Vec<UnseenValues> {
        self.model.catalogue().unseen_values(&self.counts)
    }

    /// Returns how many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.batches.bad_rows()
    }

    /// Returns the next row's answer, or `None` at the end of the data.
    pub fn next_answer(&mut self) -> Result<Option<Answer>> {
        if self.ready.len() == 0 {
            // Frees the last batch before the next is read.
            self.ready = Default::default();
            self.ready = self.next_batch(|_| ())?.into_iter();
        }
        Ok(self.ready.next().map(|(_, answer)| answer))
    }

    /// Returns how much of each column the model knows, in the rows so far.
    pub(crate) fn values(&self) -> &ValueCounts {
        &self.counts
    }

    /// Returns how many rows have been read so far, including the bad ones that were left out.
    pub(crate) fn rows(&self) -> u64 {
        self.scored_rows + self.bad_rows()
    }

    /// Shows `inspect` the next batch, and returns its answers, each with its number among the rows that
    /// [`Self::rows`] counts. There are none at the end of the data.
    pub(crate) fn next_batch(
        &mut self,
        inspect: impl FnOnce(&Batch),
    ) -> Result<Vec<(u64, Answer)>> {
        let Some(mut batch) = self.batches.next_batch(self.model.batch_bytes(), self.top)? else {
            return Ok(Vec::new());
        };
        inspect(&batch);
        self.counts.add(&batch.counts);
        let (classes, bytes) = (self.model.catalogue().shape().classes, self.model.batch_bytes());
        let mut answering = Answering::new(&mut batch, &self.renamed, self.top, classes, bytes);
        while let Some(round) = answering.next_round(&batch, &self.renamed) {
            let partials = score_all_classes(self.model, round.queries(&batch.queries), round.top)?;
            answering.end_round(partials, &batch, self.model.catalogue(), &self.renamed);
        }
        let answers = Vec::from_iter(answering.finish(batch, self.scored_rows));
        self.scored_rows += answers.len() as u64;
        Ok(answers)
    }
}
