//! A model's answers to rows that have labels.

use std::sync::Arc;

use rotamax_base::Result;
use rotamax_features::{Catalogue, UnseenValues};
use rotamax_sources::{LabelMap, RowId, ValueCounts};

use crate::{
    Batch, Batches, ClassSet, Partial, Query, Scorer, renaming::RenamedClasses, score_all_classes,
};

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
    /// All the classes of the label, if a label map has merged several into it.
    merged: Option<Merged>,
    /// The same for those of [`RenamedClasses::under_old_map`].
    merged_by_old_map: Option<Merged>,
}

/// Classes that count as one, and `−ln p` of them all.
#[derive(Debug)]
struct Merged {
    classes: Arc<ClassSet>,
    loss: f64,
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
            merged: None,
            merged_by_old_map: None,
        }
    }

    /// Returns the answer as it would be judged if the `dropped` renames of a comparison still held.
    pub(crate) fn under_old_map(mut self, dropped: &LabelMap) -> Self {
        self.label = dropped.apply(&self.label).to_owned();
        self.class = self.class.or_else(|| self.merged_by_old_map.as_ref()?.classes.first());
        self.merged = self.merged_by_old_map.take().or(self.merged);
        self
    }

    /// Returns `−ln p` of the row's label, if the model has it.
    pub fn loss(&self) -> Option<f64> {
        self.merged.as_ref().map(|it| it.loss).or_else(|| self.partial.loss())
    }

    /// Returns whether this class has the row's label.
    pub fn is_right(&self, class: u32) -> bool {
        self.class == Some(class)
            || self.merged.as_ref().is_some_and(|it| it.classes.contains(class))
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

/// The rounds that answer one batch. If a label map has merged classes into a row's label, the row is scored again
/// with only those allowed, which gives their joint probability however many they are.
pub(crate) struct Answering {
    top: u32,
    /// They are there once the first round has ended.
    answers: Option<Vec<Answer>>,
    /// The rows of the next rounds, with their classes. The first are those of the label map, and the second those
    /// of [`RenamedClasses::under_old_map`].
    merges: [Vec<(usize, Arc<ClassSet>)>; 2],
}

impl Answering {
    pub fn new(batch: &mut Batch, renamed: &RenamedClasses, top: u32) -> Self {
        let mut merges = [Vec::new(), Vec::new()];
        for (row, (query, label)) in batch.queries.iter_mut().zip(&batch.labels).enumerate() {
            query.class = query.class.or_else(|| renamed.of(label)?.first());
            let has_others = |it: &&Arc<ClassSet>| it.listed() != Some(query.class.as_slice());
            for (rows, classes) in
                merges.iter_mut().zip([renamed.of(label), renamed.under_old_map(label)])
            {
                rows.extend(classes.filter(has_others).map(|it| (row, it.clone())));
            }
        }
        Self { top, answers: None, merges }
    }

    pub fn next_round(&self, batch: &Batch) -> Option<Round> {
        if self.answers.is_none() {
            return Some(Round { others: None, top: self.top });
        }
        let restricted = |(row, classes): &(usize, Arc<ClassSet>)| Query {
            allowed: Some(classes.clone()),
            ..Query::new(None, batch.queries[*row].nonzeros.clone())
        };
        let rows = self.merges.iter().find(|it| !it.is_empty())?;
        Some(Round { others: Some(rows.iter().map(restricted).collect()), top: 2 })
    }

    pub fn end_round(&mut self, partials: Vec<Partial>, batch: &Batch, catalogue: &Catalogue) {
        let Some(answers) = &mut self.answers else {
            let answer = |(query, partial): (&Query, _)| {
                Answer::new(
                    String::new(),
                    query.class,
                    !catalogue.is_blank(&query.nonzeros),
                    partial,
                )
            };
            return self.answers = Some(batch.queries.iter().zip(partials).map(answer).collect());
        };
        let is_of_old_map = self.merges[0].is_empty();
        for ((row, classes), within) in
            self.merges[usize::from(is_of_old_map)].drain(..).zip(partials)
        {
            let answer = &mut answers[row];
            let loss =
                answer.partial.loss_of_set(&within, classes.listed().is_none_or(|it| it.len() > 1));
            let merged =
                if is_of_old_map { &mut answer.merged_by_old_map } else { &mut answer.merged };
            *merged = Some(Merged { classes, loss });
        }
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
                .expect("the first round has ended")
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

    /// Returns the number and the segments of each bad row that has been left out since the last call, if the reader
    /// [keeps their ids](rotamax_features::RowReader::keeping_ids_of_bad_rows).
    pub(crate) fn take_segments_of_bad_rows(&mut self) -> impl Iterator<Item = (u64, Vec<String>)> {
        let rows = self.batches.take_ids_of_bad_rows().into_iter();
        rows.map(|(row, ids)| (row, ids.iter().map(RowId::segment).collect()))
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
        let mut answering = Answering::new(&mut batch, &self.renamed, self.top);
        while let Some(round) = answering.next_round(&batch) {
            let partials = score_all_classes(self.model, round.queries(&batch.queries), round.top)?;
            answering.end_round(partials, &batch, self.model.catalogue());
        }
        let answers = Vec::from_iter(answering.finish(batch, self.scored_rows));
        self.scored_rows += answers.len() as u64;
        Ok(answers)
    }
}
