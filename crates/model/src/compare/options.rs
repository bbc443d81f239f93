//! What a user may choose about a comparison.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_features::{Catalogue, QueryOptions};
use rotamax_sources::LabelMap;

use super::gate::Limits;
use crate::renaming::{check_label_map, with_splits_joined};

/// How a comparison reads the test rows, and judges what they show.
#[derive(Clone, Debug)]
pub struct CompareOptions {
    /// How the files are read.
    pub reading: QueryOptions,
    /// The same rows with the old model's own columns or indices. If there are none, both models
    /// read the same files.
    pub old_data: Vec<PathBuf>,
    /// The new names of labels, which apply to the rows and to both models. By default they are
    /// those that either model was trained with, but no class of the new model is renamed.
    pub label_map: Option<LabelMap>,
    /// How far the models may differ.
    pub limits: Limits,
    /// The columns for each of whose values the models are also judged.
    pub by: Vec<String>,
    /// Files of rows that need no labels, of which only the churn is measured.
    pub unlabelled: Vec<PathBuf>,
}

impl<T: Into<QueryOptions>> From<T> for CompareOptions {
    fn from(reading: T) -> Self {
        Self {
            reading: reading.into(),
            old_data: Vec::new(),
            label_map: None,
            limits: Limits::default(),
            by: Vec::new(),
            unlabelled: Vec::new(),
        }
    }
}

impl CompareOptions {
    /// Fails if either model may have learnt the test rows.
    pub fn check_test_rows(&self, old: &Catalogue, new: &Catalogue) -> Result<()> {
        [("the old model", old), ("the new model", new)].iter().try_for_each(|(name, model)| {
            self.reading.test_rows.check_chosen(model.options().test_split.as_ref(), name)
        })
    }

    /// Returns how both models read the rows. They have the same limit on bad rows, by default the `new` one's, and
    /// leave out each label that its training did. The rows of a label that only the `old` one skipped are wrong for that.
    pub fn reading_for(&self, old: &Catalogue, new: &Catalogue) -> QueryOptions {
        let most = self.reading.max_bad_rows.or(new.options().max_bad_rows).unwrap_or(0);
        let mut reading = QueryOptions { max_bad_rows: Some(most), ..self.reading.clone() };
        reading.test_rows.split_rule = Some(old.options().split_rule.and(new.options().split_rule));
        let skipped = &mut reading.test_rows.skip_labels;
        skipped.extend_from_slice(&new.options().skip_labels);
        skipped.sort_unstable();
        skipped.dedup();
        let map = self.label_map.as_ref().unwrap_or(&new.options().label_map);
        reading.test_rows.follow(map, &[], &[old.labels(), new.labels()]);
        reading
    }

    /// Returns the map that applies to a comparison of these models, and the split classes whose parts it joins.
    /// It fails if the map does not suit the models.
    pub fn label_map_for(
        &self,
        old: &Catalogue,
        new: &Catalogue,
    ) -> Result<(LabelMap, Vec<String>)> {
        match &self.label_map {
            Some(given) => check_label_map(given, &[old, new])
                .and_then(|()| with_splits_joined([old, new], given)),
            None => {
                let [earlier, own] = [old, new].map(|it| &it.options().label_map);
                // A label that the new model answers is in use again, whatever the old map says.
                let retired = earlier.pairs().filter(|(label, _)| new.class_of(label).is_none());
                let retired = LabelMap::new(retired.map(|(old, new)| (old.into(), new.into())))?;
                Ok((own.after(&retired), Vec::new()))
            }
        }
    }
}
