//! The types of cells. A model records those that each of its columns held, so that it can refuse a
//! query which would otherwise get a meaningless answer, such as a date where it has learnt prices.

use std::{
    fmt,
    ops::{BitOr, BitOrAssign},
};

use serde::{Deserialize, Serialize};

use super::{
    Cell,
    period::{Frequency, LongFrequency},
};

/// A set of types: that of one cell, or those of all the cells in a column. A missing value has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellTypes(u16);

impl CellTypes {
    /// A string that spells none of the other types.
    pub const TEXT: Self = Self(1);
    /// An integer that its format marks as one, as Parquet and JSON do.
    pub const INTEGER: Self = Self(1 << 1);
    /// Any other number, a boolean, or a string that spells one of those.
    pub const NUMBER: Self = Self(1 << 2);
    const TIMESTAMP: Self = Self(1 << 3);
    const DURATION: Self = Self(1 << 4);
    const QUARTER: Self = Self(1 << 5);
    const MONTH: Self = Self(1 << 6);
    const WEEK: Self = Self(1 << 7);
    /// Marks a period of pandas that came as an ordinal with a frequency, as in Parquet and Arrow. The
    /// cell also has the type of its value.
    pub const STORED_PERIOD: Self = Self(1 << 8);

    /// Numbers, however they came.
    pub const NUMBERS: Self = Self(Self::INTEGER.0 | Self::NUMBER.0);
    /// The periods whose value as a number is their ordinal.
    pub const LONG_PERIODS: Self = Self(Self::QUARTER.0 | Self::MONTH.0 | Self::WEEK.0);
    /// Dates, times, durations and long periods.
    pub const TIMES: Self = Self(Self::TIMESTAMP.0 | Self::DURATION.0 | Self::LONG_PERIODS.0);

    /// The type of a cell. That of a string is the type that it spells.
    #[inline]
    pub fn of(cell: Cell) -> Self {
        match cell {
            Cell::Missing => Self::default(),
            Cell::Float(number) if number.is_nan() => Self::default(),
            Cell::Integer(_) => Self::INTEGER,
            Cell::Boolean(_) | Cell::Float(_) | Cell::Decimal { .. } => Self::NUMBER,
            Cell::Timestamp(_) => Self::TIMESTAMP,
            Cell::Duration(_) => Self::DURATION,
            Cell::LongPeriod(LongFrequency::Quarter, _) => Self::QUARTER,
            Cell::LongPeriod(LongFrequency::Month, _) => Self::MONTH,
            Cell::LongPeriod(LongFrequency::Week(_), _) => Self::WEEK,
            Cell::StoredPeriod(frequency, _) => Self::of_stored_period(frequency),
            Cell::Text(_) => Self::parse(cell).1,
        }
    }

    /// The type of the cells in a column of Arrow's type `pandas.period` with this metadata.
    pub fn of_period_column(metadata: &str) -> Self {
        Frequency::of_metadata(metadata).map_or(Self::INTEGER, Self::of_stored_period)
    }

    fn of_stored_period(frequency: Frequency) -> Self {
        Self::STORED_PERIOD
            | match frequency {
                Frequency::Year => Self::NUMBER,
                _ => Self::of(frequency.cell(0)),
            }
    }

    /// Returns the cell with its type. A string is replaced by the value that it spells, so that nothing
    /// has to parse it again.
    #[inline]
    pub fn parse(cell: Cell) -> (Cell, Self) {
        let Cell::Text(_) = cell else { return (cell, Self::of(cell)) };
        let typed = cell.typed();
        let types = match typed {
            Cell::Text(text) if text.iter().all(u8::is_ascii_digit) => Self::NUMBER,
            Cell::Text(_) => Self::TEXT,
            Cell::Integer(_) => Self::NUMBER,
            _ => Self::of(typed),
        };
        (typed, types)
    }

    /// Whether the set has no type.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether the two sets have a type in common.
    #[inline]
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// The set without the types of `other`.
    #[must_use]
    #[inline]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Adds the types of some rows' columns to those of other rows. Either list may be empty.
    #[inline]
    pub fn merge_columns(columns: &mut Vec<Self>, more: &[Self]) {
        columns.resize(columns.len().max(more.len()), Self::default());
        columns.iter_mut().zip(more).for_each(|(types, &more)| *types |= more);
    }
}

impl BitOr for CellTypes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for CellTypes {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// Names the types for a message, as in `plain numbers and durations`.
impl fmt::Display for CellTypes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = [
            (Self::TEXT, "text"),
            (Self::NUMBERS, "plain numbers"),
            (Self::TIMESTAMP, "dates or timestamps"),
            (Self::DURATION, "durations or times of day"),
            (Self::QUARTER, "quarters"),
            (Self::MONTH, "months"),
            (Self::WEEK, "weeks"),
        ];
        let present = names.into_iter().filter(|&(types, _)| self.meets(types));
        f.write_str(&Vec::from_iter(present.map(|(_, name)| name)).join(" and "))
    }
}
