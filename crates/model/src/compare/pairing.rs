//! Brings two models' answers to each row together. The models may read different columns, so a row
//! that either cannot read is left out for both.

use std::collections::VecDeque;

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_sources::LabelMap;

use super::Counts;
use crate::{Answer, renaming::RenamedClasses};

/// Pairs the answers of the old model, which is number 0, with those of the new one, and counts them.
#[derive(Default)]
pub(crate) struct Pairing {
    /// Each model's answers that have no partner yet, with the numbers of their rows.
    waiting: [VecDeque<(u64, Answer)>; 2],
    has_ended: [bool; 2],
    /// Whether the old model reads files of its own.
    has_old_data: bool,
    /// Whether the old model lacks each class of the new one. It is filled in at the first row.
    is_new: Option<Vec<bool>>,
    counts: Counts,
}

fn new_classes([old, new]: [&Catalogue; 2], map: &LabelMap) -> Vec<bool> {
    let renamed = RenamedClasses::new(old, map);
    let names = new.labels().iter().map(|label| map.apply(label));
    names.map(|name| old.class_of(name).is_none() && renamed.of(name).is_empty()).collect()
}

impl Pairing {
    pub fn new(has_old_data: bool) -> Self {
        Self { has_old_data, ..Self::default() }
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
        if !self.has_ended[1 - model] {
            self.waiting[model].extend(answers);
        }
        while let [Some((old_row, old)), Some((new_row, new))] =
            self.waiting.each_ref().map(VecDeque::front)
        {
            let rows = [*old_row, *new_row];
            if old_row == new_row {
                if !catalogues[0].is_same_label(&old.label, catalogues[1], &new.label) {
                    return Err(self.disagreement());
                }
                let is_new = self.is_new.get_or_insert_with(|| new_classes(catalogues, label_map));
                self.counts.add([(catalogues[0], old), (catalogues[1], new)], label_map, is_new);
            }
            for model in (0..2).filter(|&model| rows[model] <= rows[1 - model]) {
                self.waiting[model].pop_front();
            }
        }
        Ok(())
    }

    /// Notes that a model has no more rows.
    pub fn end(&mut self, model: usize) {
        (self.has_ended[model], self.waiting) = (true, Default::default());
    }

    /// Notes which of its features the old model has found in a batch.
    pub fn note_old_features(&mut self, batch: &crate::Batch, old: &Catalogue) {
        self.counts.old_features.add(batch, old);
    }

    pub fn memory_bytes(&self) -> u64 {
        self.counts.memory_bytes() + self.is_new.as_ref().map_or(0, |it| it.len() as u64)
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
