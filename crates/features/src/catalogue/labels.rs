//! Finds a class by its label, and matches the classes of two models.

use std::cmp::Reverse;

use foldhash::HashMap;
use rotamax_algorithm::NewRows;
use rotamax_base::Result;
use rotamax_sources::{
    Cell, CellTypes, LabelHash, ReadOptions, is_missing_mark, label_hash, standard_label,
};

use super::{Catalogue, header::CatalogueHeader, old_versions::present_label};

impl Catalogue {
    /// Whether this model may have read `label` from the cell in which `other` has read `theirs`.
    pub fn is_same_label(&self, label: &str, other: &Self, theirs: &str) -> bool {
        // A model with untyped cells reads a time in Parquet as an integer, in a unit that is unknown.
        let may_be_one_time = |model: &Self, integer: &str, time: &str| {
            model.options().untyped_cells
                && integer.parse::<i64>().is_ok()
                && CellTypes::of(Cell::Text(time.as_bytes())).meets(CellTypes::TIMES)
        };
        label == theirs
            || standard_label(label) == standard_label(theirs)
            || may_be_one_time(self, label, theirs)
            || may_be_one_time(other, theirs, label)
    }
}

impl CatalogueHeader {
    /// The options that a warm start inherits, and with which an audit reads. They say which marks of
    /// missing values, such as `None`, are this model's classes.
    pub fn options_for_training(&self) -> ReadOptions {
        let mut options = self.options.clone();
        options.own_label_map = (!options.label_map.is_empty()).then(Default::default);
        if options.missing_labels.is_empty() {
            options.mark_classes =
                self.labels().iter().filter(|it| is_missing_mark(it)).cloned().collect();
        }
        let merged = self.options.doubtful_skips().map(|it| it.1.to_owned());
        options.mark_classes.extend(merged.filter(|it| self.labels().contains(it)));
        options
    }

    /// The options with which a warm start from this model reads its rows, if it is `given` these.
    pub fn options_for_child(
        &self,
        given: &ReadOptions,
        new_rows: Option<NewRows>,
    ) -> Result<ReadOptions> {
        let mut options = given.for_child_of(&self.options_for_training(), new_rows)?;
        options.follow_skipped_labels(self.labels());
        Ok(options)
    }

    /// Builds the table that finds a class by the hash of its label. The class of an old model is also
    /// found by the present spelling of its label, unless that is another class's own.
    pub(super) fn class_by_label(&self) -> HashMap<LabelHash, u32> {
        self.respelt_labels().chain(self.own_labels()).collect()
    }

    /// For each of `parent`'s classes, the class here that has the same label, or the new name that
    /// this job's label map gives it. If several classes of either model have one label or spellings
    /// of it, the one with the most rows is the match.
    pub fn match_classes(&self, parent: &Self) -> Vec<Option<u32>> {
        let spelling = |it: &Self| (it.options.untyped_cells, it.options.uncomposed_text);
        let is_respelt = spelling(self) != spelling(parent);
        let mut parent_classes = HashMap::default();
        parent_classes.reserve(parent.labels().len());
        let renamed = parent.labels().iter().zip(0..).filter_map(|(label, class)| {
            Some((label_hash(self.options.label_map.new_name(label)?.as_bytes()), class))
        });
        for (label, class) in parent.labels_to_match(is_respelt).chain(renamed) {
            let found = parent_classes.entry(label).or_insert(class);
            *found = parent.larger_class(*found, class);
        }
        let mut matches = vec![None; parent.labels().len()];
        let mut is_matched = vec![false; self.labels().len()];
        for (label, class) in self.labels_to_match(is_respelt) {
            if let Some(&parent_class) = parent_classes.get(&label)
                && !std::mem::replace(&mut is_matched[class as usize], true)
            {
                let matched = &mut matches[parent_class as usize];
                *matched = Some(self.larger_class(matched.unwrap_or(class), class));
            }
        }
        matches
    }

    fn labels_to_match(&self, is_respelt: bool) -> impl Iterator<Item = (LabelHash, u32)> {
        self.own_labels().chain(is_respelt.then(|| self.respelt_labels()).into_iter().flatten())
    }

    fn own_labels(&self) -> impl Iterator<Item = (LabelHash, u32)> {
        self.labels().iter().map(|label| label_hash(label.as_bytes())).zip(0..)
    }

    /// The present spelling of each label that has another one, with its class.
    fn respelt_labels(&self) -> impl Iterator<Item = (LabelHash, u32)> {
        self.labels().iter().zip(0..).filter_map(|(label, class)| {
            let present = present_label(label, &self.options);
            (present != *label).then(|| (label_hash(present.as_bytes()), class))
        })
    }

    /// The class that has more rows, or else the first.
    fn larger_class(&self, a: u32, b: u32) -> u32 {
        let rank = |&class: &u32| (self.stats().all_rows_of(class as usize), Reverse(class));
        std::cmp::max_by_key(a, b, rank)
    }
}
