//! pandas' periods, such as months. Arrow and Parquet hold only a period's *ordinal*, which counts
//! periods from 1970, and give its frequency in the column's metadata.

use std::fmt;

use super::{Cell, MICROSECONDS_IN_A_DAY, time};

const FIRST_YEAR: i128 = 1970;
/// 1970 began on a Thursday, so the Sunday before is this many days earlier.
const DAYS_SINCE_SUNDAY: i64 = 4;
const WEEKDAYS: [&str; 7] = ["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"];

/// What the ordinals of a column of periods count.
#[derive(Clone, Copy, Debug)]
pub enum Frequency {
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
            Self::Long(frequency) => Cell::LongPeriod(frequency, ordinal),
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

/// Reads a quarter, a month or a week, if it is spelt exactly as [`LongFrequency::write`] does.
pub(super) fn parse(text: &[u8]) -> Option<Cell<'static>> {
    let (year @ [b'1'..=b'9', ..], rest) = text.split_first_chunk::<4>()? else { return None };
    let years = time::digits(year)? - FIRST_YEAR as i64;
    let (frequency, ordinal) = match *rest {
        [b'Q', quarter @ b'1'..=b'4'] => {
            (LongFrequency::Quarter, 4 * years + i64::from(quarter - b'1'))
        }
        [b'-', tens, units] => {
            let month = time::digits(&[tens, units]).filter(|it| (1..=12).contains(it))?;
            (LongFrequency::Month, 12 * years + month - 1)
        }
        [_, _, _, _, _, _, b'/', ref last @ ..] if last.len() == 10 => {
            let day =
                |date| Some(time::timestamp(date)? / MICROSECONDS_IN_A_DAY + DAYS_SINCE_SUNDAY);
            let last = day(last).filter(|&last| day(&text[..10]) == Some(last - 6))?;
            (LongFrequency::Week(last.rem_euclid(7) as u8), last.div_euclid(7))
        }
        _ => return None,
    };
    Some(Cell::LongPeriod(frequency, ordinal))
}

/// Returns what pandas writes for this ordinal, in a column of the type `pandas.period` with this
/// metadata.
pub fn period_text(metadata: &str, ordinal: i64) -> String {
    let cell = Frequency::of_metadata(metadata).map(|it| it.cell(ordinal));
    cell.unwrap_or(Cell::Integer(ordinal.into())).to_string()
}
