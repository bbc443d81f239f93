//! Which cells of a query are not decoded, because the model has learnt them as they are stored.
//!
//! That follows from what the model contains, because it may have been trained on a period's ordinals
//! as plain integers.

use std::collections::BTreeMap;

use crate::row::cell::Frequency;

/// A column of years whose highest is under this counts them from 1970.
const EARLIEST_YEAR: i64 = 300;
/// pandas' timestamps end before this many days after 1970, so a higher number counts shorter units.
const LATEST_DAY: i64 = 110_000;

/// The undecoded forms that a model has. See `Catalogue::raw_forms`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RawForms {
    /// Whether its character n-grams have the doubled quotes that a CSV library writes.
    pub quotes: bool,
    /// Whether it has [`crate::ReadOptions::raw_fields`], and a label that is in quotes.
    pub needless_quotes: bool,
    /// What it has of each column that may have held the ordinals of pandas' periods.
    pub columns: BTreeMap<String, Contained>,
}

/// What a model has of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contained {
    /// Labels or terms that are all integers, with the highest of them.
    Integers(i64),
    /// The bins of a number column, with the highest centre.
    Bins(i64),
    /// The same in a model that decoded its training rows, with the lowest centre. Its highest may be
    /// an open end, such as the year 9999.
    DecodedBins(i64),
}

impl RawForms {
    /// Whether the model has ordinals for a column of the type `pandas.period` with this metadata.
    pub fn has_ordinals(&self, column: &str, metadata: &str) -> bool {
        Frequency::of_metadata(metadata).is_some_and(|it| self.has_ordinals_of(column, it))
    }

    pub(crate) fn has_ordinals_of(&self, column: &str, frequency: Frequency) -> bool {
        use Contained::{Bins, DecodedBins, Integers};
        self.columns.get(column).is_some_and(|&contained| match (contained, frequency) {
            (Integers(highest) | Bins(highest), Frequency::Year) => highest < EARLIEST_YEAR,
            (Integers(_), _) => true,
            // Nothing tells a count of business days from a count of days. See docs/known-issues.md.
            (Bins(_), Frequency::BusinessDay) => true,
            (DecodedBins(_), Frequency::Year | Frequency::BusinessDay) => false,
            (Bins(centre) | DecodedBins(centre), _) => centre > LATEST_DAY,
        })
    }
}
