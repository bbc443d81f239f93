//! The feature `text is present`, which [takes back](rotamax_algorithm::BlankRows) the share of the intercepts that
//! belongs to a missing text. No model of release 0.9.0 or earlier has it.

use std::ops::Range;

use super::{CatalogueHeader, FeatureRun};

impl FeatureRun {
    /// The run of the feature `text is present`, which is listed with this `group` of text. It has no name, and no
    /// term has its factor.
    pub fn of_text_presence(group: u16) -> Self {
        Self { features: 1, group, rows: 1, factor: 0.0 }
    }

    pub(super) fn is_text_presence(&self) -> bool {
        *self == Self::of_text_presence(self.group)
    }
}

impl CatalogueHeader {
    /// The model's features `text is present`. They are the last before the vector columns'.
    #[inline]
    pub fn text_presence(&self) -> Range<u32> {
        let runs = self.contents.runs.iter().rev().skip(self.stats().vectors.len());
        let end = self.stats().shape.sparse_features();
        end - runs.take_while(|it| it.is_text_presence()).count() as u32..end
    }
}
