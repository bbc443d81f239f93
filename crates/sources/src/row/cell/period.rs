//! pandas' periods, such as months. Arrow and Parquet hold only a period's *ordinal*, which counts
//! periods from 1970, and give its frequency in the column's metadata.

use std::fmt;

use super::{Cell, MICROSECONDS_IN_A_DAY};

const FIRST_YEAR: i128 = 1970;
/// 1970 began on a Thursday, so the Sunday before is this many days earlier.
const DAYS_SINCE_SUNDAY: i64 = 4;
const WEEKDAYS: [&str; 7] = ["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"];

/// What the ordinals of a column of periods count.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Frequency {
    Year,
    /// Days from Monday to Friday.
    BusinessDay,
    /// A day or less, in nanoseconds.
    Fixed(i64),
    Long(LongFrequency),
}

/// A frequency whose periods pandas writes as neither a number nor a time.
#[derive(Clone, Copy, Debug)]
pub enum LongFrequency {
    Quarter,
    Month,
    /// Weeks that end this many days after Sunday.
    Week(u8),
}

impl Frequency {
    /// Reads the metadata of Arrow's extension type `pandas.period`, such as `{"freq": "Q-DEC"}`.
    /// The names in capitals for short units are those of pandas before 2.2.
    pub fn of_metadata(metadata: &str) -> Option<Self> {
        let metadata: serde_json::Value = serde_json::from_str(metadata).ok()?;
        Self::named(metadata["freq"].as_str()?)
    }

    fn named(name: &str) -> Option<Self> {
        // The ordinals of `2M` count months too.
        let name = name.trim_start_matches(|it: char| it.is_ascii_digit());
        let (unit, end) = name.split_once('-').unwrap_or((name, "SUN"));
        Some(match unit {
            "Y" | "A" => Self::Year,
            "Q" => Self::Long(LongFrequency::Quarter),
            "M" => Self::Long(LongFrequency::Month),
            "W" => {
                Self::Long(LongFrequency::Week(WEEKDAYS.iter().position(|&it| it == end)? as u8))
            }
            "B" => Self::BusinessDay,
            "D" => Self::Fixed(1000 * MICROSECONDS_IN_A_DAY),
            "h" | "H" => Self::Fixed(3_600_000_000_000),
            "min" | "T" => Self::Fixed(60_000_000_000),
            "s" | "S" => Self::Fixed(1_000_000_000),
            "ms" | "L" => Self::Fixed(1_000_000),
            "us" | "U" => Self::Fixed(1000),
            "ns" | "N" => Self::Fixed(1),
            _ => return None,
        })
    }

    /// The value that pandas writes for the period with this ordinal.
    pub fn cell(self, ordinal: i64) -> Cell<'static> {
        match self {
            Self::Year => Cell::Integer(FIRST_YEAR + i128::from(ordinal)),
            Self::BusinessDay => {
                let since_monday = ordinal.saturating_add(DAYS_SINCE_SUNDAY - 1);
                let weekends = since_monday.div_euclid(5);
                date(ordinal.saturating_add(2 * weekends))
            }
            Self::Fixed(1) => Cell::Timestamp(ordinal.div_euclid(1000)),
            Self::Fixed(unit) => Cell::Timestamp(ordinal.saturating_mul(unit / 1000)),
            Self::Long(frequency) => Cell::Period(frequency, ordinal),
        }
    }
}

impl LongFrequency {
    /// Writes `2021Q1`, `2021-03` or `2021-03-01/2021-03-07`.
    pub(super) fn write(self, ordinal: i64, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let year_and_part = |parts| {
            (FIRST_YEAR + i128::from(ordinal.div_euclid(parts)), ordinal.rem_euclid(parts) + 1)
        };
        match self {
            Self::Quarter => {
                let (year, quarter) = year_and_part(4);
                write!(f, "{year}Q{quarter}")
            }
            Self::Month => {
                let (year, month) = year_and_part(12);
                write!(f, "{year}-{month:02}")
            }
            Self::Week(end) => {
                let last =
                    ordinal.saturating_mul(7).saturating_add(i64::from(end) - DAYS_SINCE_SUNDAY);
                write!(f, "{}/{}", date(last.saturating_sub(6)), date(last))
            }
        }
    }
}

fn date(days: i64) -> Cell<'static> {
    Cell::Timestamp(days.saturating_mul(MICROSECONDS_IN_A_DAY))
}

/// Returns the text that means what this ordinal does in Parquet, in a column of the type
/// `pandas.period` with this metadata. `as_number` says that the column is read only as numbers.
pub fn period_text(metadata: &str, ordinal: i64, as_number: bool) -> String {
    match Frequency::of_metadata(metadata).map(|it| it.cell(ordinal)) {
        Some(Cell::Period(..)) if as_number => ordinal.to_string(),
        Some(cell) => cell.to_string(),
        None => ordinal.to_string(),
    }
}

/// Returns what pandas writes for a name at each of its frequencies, if the name could be an ordinal.
pub fn period_spellings(name: &str) -> impl Iterator<Item = String> {
    const UNITS: [&str; 11] = ["M", "Q", "Y", "D", "B", "h", "min", "s", "ms", "us", "ns"];
    name.parse().into_iter().flat_map(|ordinal| {
        let weeks = (0..7).map(|end| Frequency::Long(LongFrequency::Week(end)));
        let frequencies = UNITS.into_iter().filter_map(Frequency::named).chain(weeks);
        frequencies.map(move |it| it.cell(ordinal).to_string())
    })
}
