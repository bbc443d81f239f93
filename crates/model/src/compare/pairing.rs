//! Brings two models' answers to each row together. The models may read different columns, so a row
//! may have only one answer. It is wrong for the other model, as it would be in use.

use std::{collections::VecDeque, path::PathBuf};

use rotamax_base::{Error, Result};
use rotamax_features::{Catalogue, QueryOptions, RowReader};
use rotamax_sources::{LabelMap, ListingRules, Part, Search, ValueCounts, list_parts_with};

use super::{Counts, taken_rows::NewClasses};
use crate::{
    Answer, Answers, Batches, EVALUATED_TOP, Scorer, is_pipe,
    renaming::{RenamedClasses, dropped_renames},
};

/// Pairs the answers of the old model, which is number 0, with those of the new one, and counts them.
#[derive(Default)]
pub(crate) struct Pairing {
    /// Each model's answers that have no partner yet, with the numbers of their rows.
    waiting: [VecDeque<(u64, Answer)>; 2],
    has_ended: [bool; 2],
    /// Whether the old model reads files of its own.
    has_old_data: bool,
    /// Those files need not have the columns of the segments. So these are the segments of the rows that the new model
    /// could not read, by their numbers.
    unread_segments: VecDeque<(u64, Vec<String>)>,
    /// Whether only the changes of the answers are counted.
    is_unlabelled: bool,
    /// It is filled in at the first row.
    labels: Option<Labels>,
    counts: Counts,
}

/// What follows from the two models' labels and the comparison's map.
struct Labels {
    new_classes: NewClasses,
    renamed: [RenamedClasses; 2],
    /// See [`dropped_renames`].
    dropped: LabelMap,
    /// The comparison's map with those renames.
    with_old_map: LabelMap,
    new_classes_under_old_map: NewClasses,
}

impl Labels {
    fn new(catalogues: [&Catalogue; 2], map: &LabelMap) -> Self {
        let dropped = dropped_renames(catalogues[0], map);
        let with_old_map = dropped.after(map);
        Self {
            new_classes: NewClasses::of(catalogues, map),
            renamed: catalogues.map(|it| RenamedClasses::new(it, map)),
            new_classes_under_old_map: NewClasses::of(catalogues, &with_old_map),
            dropped,
            with_old_map,
        }
    }
}

impl Pairing {
    /// Makes one for rows that need no labels.
    pub fn unlabelled() -> Self {
        Self { is_unlabelled: true, ..Self::default() }
    }

    /// Scores `data` with both models. Each reads it for itself, because they may cut text into
    /// different features. Numbered features are taken to be numbered as the new model has them,
    /// unless the old model has the same rows in `old_data`. Also returns how much of the rows each model knew.
    pub(super) fn count_files(
        mut self,
        [old, new]: [&dyn Scorer; 2],
        [old_data, data]: [&[PathBuf]; 2],
        (reading, label_map, by): (QueryOptions, &LabelMap, &[String]),
    ) -> Result<(Counts, [ValueCounts; 2])> {
        if data.iter().chain(old_data).any(is_pipe) {
            return Err(Error::bad_input(
                "the data is read once for each model, so it must be files",
            ));
        }
        let table_version = reading.table_version;
        let search =
            Search::new(ListingRules { in_turn: true, table_version, ..Default::default() });
        let parts = list_parts_with(data, &search)?;
        let rows = |model, parts: &[Part]| {
            let rows = RowReader::of_parts(parts, reading.clone(), Scorer::catalogue(model));
            let rows = rows.with_label_map(Some(label_map.clone()));
            if self.is_unlabelled { rows.without_bad_rows() } else { rows.labelled() }
        };
        let catalogues = [old.catalogue(), new.catalogue()];
        let old_rows = match old_data {
            [] => rows(old, &parts).with_id_columns(by.to_vec()).numbered_for(new.catalogue())?,
            _ => rows(old, &list_parts_with(old_data, &search)?),
        };
        let mut new_rows = rows(new, &parts).with_id_columns(by.to_vec());
        if !old_data.is_empty() && !by.is_empty() {
            new_rows = new_rows.keeping_ids_of_bad_rows();
        }
        let mut answers =
            [(old, old_rows.without_own_skipped_labels().without_warnings()), (new, new_rows)].map(
                |(model, rows)| {
                    Answers::new(model, Batches::new(rows), EVALUATED_TOP)
                        .compared_with(catalogues[0])
                },
            );
        self.has_old_data = !old_data.is_empty();
        while let Some(model) = self.wanted() {
            let next = answers[model].next_batch(|batch| {
                if model == 0 {
                    self.note_old_features(batch, catalogues[0]);
                }
            })?;
            self.unread_segments.extend(answers[model].take_segments_of_bad_rows());
            match next.is_empty() {
                true => self.end(model, catalogues, label_map)?,
                false => self.add(model, next, catalogues, label_map)?,
            }
        }
        Ok((
            self.finish(answers.each_ref().map(Answers::rows))?,
            answers.map(|it| it.values().clone()),
        ))
    }

    /// Returns the model whose next answers it needs, until the rows of both have ended.
    pub fn wanted(&self) -> Option<usize> {
        (0..2).find(|&model| self.waiting[model].is_empty() && !self.has_ended[model])
    }

    /// Takes a model's next answers, each with the number of its row.
    pub fn add(
        &mut self,
        model: usize,
        answers: impl IntoIterator<Item = (u64, Answer)>,
        catalogues: [&Catalogue; 2],
        label_map: &LabelMap,
    ) -> Result<()> {
        self.waiting[model].extend(answers);
        while self.wanted().is_none() {
            let Some(row) = self.waiting.iter().filter_map(|it| Some(it.front()?.0)).min() else {
                break;
            };
            while self.unread_segments.pop_front_if(|it| it.0 < row).is_some() {}
            let (old, new) =
                match self.waiting.each_mut().map(|it| it.pop_front_if(|next| next.0 == row)) {
                    [Some((_, old)), Some((_, new))] => (old, new),
                    [Some((_, mut answer)), None] => {
                        if let Some((_, own)) = self.unread_segments.pop_front_if(|it| it.0 == row)
                        {
                            answer.segments = own;
                        }
                        self.add_of_one(0, &answer, catalogues, label_map);
                        continue;
                    }
                    [None, Some((_, answer))] => {
                        self.add_of_one(1, &answer, catalogues, label_map);
                        continue;
                    }
                    [None, None] => unreachable!("one model has the row"),
                };
            if self.is_unlabelled {
                self.counts
                    .add_unlabelled([(catalogues[0], &old), (catalogues[1], &new)], label_map);
                continue;
            }
            if !catalogues[0].is_same_label(&old.label, catalogues[1], &new.label) {
                return Err(self.disagreement());
            }
            let labels = self.labels.get_or_insert_with(|| Labels::new(catalogues, label_map));
            self.counts.add(
                [(catalogues[0], &old), (catalogues[1], &new)],
                label_map,
                &labels.new_classes,
            );
            if !labels.dropped.is_empty() {
                let [old, new] = [old, new].map(|it| it.under_old_map(&labels.dropped));
                self.counts.under_old_map.get_or_insert_default().add(
                    [(catalogues[0], &old), (catalogues[1], &new)],
                    &labels.with_old_map,
                    &labels.new_classes_under_old_map,
                );
            }
        }
        Ok(())
    }

    /// Counts a row that only this `model` can read.
    fn add_of_one(
        &mut self,
        model: usize,
        answer: &Answer,
        catalogues: [&Catalogue; 2],
        label_map: &LabelMap,
    ) {
        if self.is_unlabelled {
            return self.counts.add_unlabelled_of_one(model);
        }
        let labels = self.labels.get_or_insert_with(|| Labels::new(catalogues, label_map));
        let classes = [0, 1].map(|it| labels.renamed[it].class_of(&answer.label, catalogues[it]));
        self.counts.add_of_one(model, answer, classes);
    }

    /// Notes that a model has no more rows.
    pub fn end(
        &mut self,
        model: usize,
        catalogues: [&Catalogue; 2],
        label_map: &LabelMap,
    ) -> Result<()> {
        self.has_ended[model] = true;
        self.add(model, [], catalogues, label_map)
    }

    /// Notes which of its features the old model has found in a batch.
    pub fn note_old_features(&mut self, batch: &crate::Batch, old: &Catalogue) {
        self.counts.old_features.add(batch, old);
    }

    pub fn memory_bytes(&self) -> u64 {
        self.counts.memory_bytes()
            + self.labels.as_ref().map_or(0, |it| 2 * it.new_classes.memory_bytes())
    }

    /// Returns the counts, given how many rows each model has read, including the bad ones.
    pub fn finish(mut self, rows: [u64; 2]) -> Result<Counts> {
        self.counts.all_rows = rows[1];
        if rows[0] == rows[1] { Ok(self.counts) } else { Err(self.disagreement()) }
    }

    fn disagreement(&self) -> Error {
        Error::bad_input(match self.has_old_data {
            false => "the two models read different rows from the data",
            true => {
                "the old model's own data must have the same rows and labels, in the same order"
            }
        })
    }
}
