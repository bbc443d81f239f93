//! The labels that stand for a missing one.

use super::ReadOptions;
use crate::{is_missing_mark, standard_label};

impl ReadOptions {
    /// Whether this label is a [mark](is_missing_mark) that no model has shown to be a class.
    pub fn is_unsettled_mark(&self, label: &str) -> bool {
        is_missing_mark(label) && !self.mark_classes.iter().any(|it| it == label)
    }
}

/// Which labels a reader drops, besides the empty one.
pub enum MissingLabels {
    /// The user has listed them. Each is here as it was given, and in its standard spelling.
    Stated(Vec<String>),
    /// Every [mark](is_missing_mark), because the other labels are numbers.
    Marks,
    /// None, until all the labels have shown what a mark means.
    Undecided,
}

impl MissingLabels {
    /// The labels that these options drop.
    pub fn of(options: &ReadOptions) -> Self {
        match (&options.missing_labels[..], options.nan_is_missing) {
            ([], false) => Self::Undecided,
            ([], true) => Self::Marks,
            (stated, _) => Self::Stated(
                stated.iter().flat_map(|it| [it.clone(), standard_label(it)]).collect(),
            ),
        }
    }

    /// Whether `label` is one of them.
    #[inline]
    pub fn contains(&self, label: &str) -> bool {
        match self {
            Self::Stated(labels) => labels.iter().any(|it| it == label),
            Self::Marks => is_missing_mark(label),
            Self::Undecided => false,
        }
    }
}
