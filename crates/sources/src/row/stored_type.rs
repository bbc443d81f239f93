//! The types that an id keeps from its table to the answers, so that the two can be joined.

use serde::{Deserialize, Serialize};

use super::{
    RowId,
    cell::{Cell, MICROSECONDS_IN_A_DAY, time::timestamp},
};

/// An `i128` holds every decimal of this many digits.
const MOST_DECIMAL_DIGITS: u8 = 38;

/// The type of a Parquet column, or of a partition, that is not text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoredType {
    /// A signed integer.
    Integer,
    /// A float of 32 bits.
    Float,
    /// A float of 64 bits.
    Double,
    /// True or false.
    Boolean,
    /// A day.
    Date,
    /// A moment.
    Timestamp {
        /// How many digits of a second it has: 3, 6 or 9.
        digits: u8,
        /// Whether it has a time zone.
        is_utc: bool,
    },
    /// A number with a fixed point.
    Decimal {
        /// How many digits it has in all.
        digits: u8,
        /// How many of those follow the point.
        places: u8,
    },
}

impl StoredType {
    /// The most that one takes in a record.
    pub(crate) const MOST_JSON_BYTES: usize = 42;

    /// The type of decimals of this size, unless they are too wide.
    pub(crate) fn decimal(digits: u8, places: u8) -> Option<Self> {
        ((1..=MOST_DECIMAL_DIGITS).contains(&digits) && places <= digits)
            .then_some(Self::Decimal { digits, places })
    }

    /// The number that Parquet stores for the value with this text, if it is of this type. For a float, that is its bits.
    pub fn stored(self, text: &[u8]) -> Option<i128> {
        let text = str::from_utf8(text).ok()?;
        match self {
            Self::Integer => text.parse::<i64>().ok().map(i128::from),
            Self::Float => text.parse::<f32>().ok().map(|it| it.to_bits().into()),
            Self::Double => text.parse::<f64>().ok().map(|it| it.to_bits().into()),
            Self::Boolean => text.parse::<bool>().ok().map(i128::from),
            Self::Date => {
                Some(timestamp(text.as_bytes())?.div_euclid(MICROSECONDS_IN_A_DAY).into())
            }
            Self::Timestamp { digits, .. } => {
                let fraction = text.split_once('.').map_or("", |it| it.1);
                let finer = fraction.bytes().take_while(u8::is_ascii_digit).skip(6).chain(*b"000");
                let micros = i128::from(timestamp(text.as_bytes())?);
                let nanos = finer.take(3).fold(micros, |all, it| 10 * all + i128::from(it - b'0'));
                Some(nanos.div_euclid(10_i128.pow(9_u8.checked_sub(digits)?.into())))
                    .filter(|&it| i64::try_from(it).is_ok())
            }
            Self::Decimal { places, .. } => {
                let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
                let places = Some(places.into()).filter(|&it| fraction.len() <= it)?;
                format!("{whole}{fraction:0<places$}").parse().ok()
            }
        }
    }

    /// The id of a partition's value, which its log may spell otherwise than a Parquet column's reader would.
    pub(crate) fn id_of(self, text: Option<&[u8]>) -> RowId {
        let Some(stored) = text.and_then(|it| self.stored(it)) else {
            return match text {
                None if self == Self::Integer => RowId::Signed(None),
                _ => RowId::of(text.map_or(Cell::Missing, Cell::Text)),
            };
        };
        let cell = match self {
            Self::Integer => return RowId::of(Cell::Integer(stored)),
            Self::Float => return RowId::of_float(f32::from_bits(stored as u32).into(), self),
            Self::Double => return RowId::of_float(f64::from_bits(stored as u64), self),
            Self::Boolean => Cell::Boolean(stored != 0),
            Self::Date => Cell::Timestamp(stored as i64 * MICROSECONDS_IN_A_DAY),
            Self::Timestamp { .. } => Cell::Timestamp(stored as i64),
            Self::Decimal { places, .. } => Cell::Decimal { digits: stored, places },
        };
        RowId::of(cell).with_type(Some(self))
    }
}

impl RowId {
    /// A float as an id. Unlike the standard spelling, it keeps every digit, so that two ids never become one.
    /// NaN is a null.
    pub(crate) fn of_float(number: f64, kind: StoredType) -> Self {
        let text = match number.fract().abs() {
            // Integers are much quicker to write.
            0.0 if number.abs() < i64::MAX as f64 => (number as i64).to_string(),
            0.0 => format!("{number:.0}"),
            fraction if fraction > 0.0 && kind == StoredType::Double => number.to_string(),
            _ => Cell::Float(number).to_string(),
        };
        if number.is_nan() { Self::Missing } else { Self::Typed(kind, text.into()) }
    }

    /// Notes the type of the column that an id is from, if its text can be turned back into that.
    pub(crate) fn with_type(self, kind: Option<StoredType>) -> Self {
        match (self, kind) {
            (Self::Text(text), Some(kind)) if kind.stored(&text).is_some() => {
                Self::Typed(kind, text)
            }
            (id, _) => id,
        }
    }
}
