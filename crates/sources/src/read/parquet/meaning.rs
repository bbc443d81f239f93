//! What the stored values of a column stand for.

use std::collections::BTreeMap;

use half::f16;
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit, Type},
    schema::types::ColumnDescriptor,
};
use rotamax_base::{Error, Result};

use crate::{
    ColumnKind, FeatureColumn, StoredType,
    row::cell::{Cell, Frequency, MICROSECONDS_IN_A_DAY},
};

/// An `i128` holds every decimal of this precision.
pub(super) const MOST_NARROW_DIGITS: i32 = 38;

/// What is needed, in addition to the schema, to interpret the values of a file's columns.
#[derive(Default)]
pub struct Meanings {
    /// For each column of durations, by name, the nanoseconds in its unit.
    pub duration_units: BTreeMap<String, i64>,
    /// The frequency of each column of periods, by name.
    pub period_frequencies: BTreeMap<String, Frequency>,
    /// A copy of [`crate::ReadOptions::untyped_cells`].
    pub untyped_cells: bool,
}

impl Meanings {
    /// Refuses a column of times if the model has [`crate::ReadOptions::untyped_cells`]. It has learnt
    /// them as text, or as integers in some unit, and did not record which.
    pub fn check_input(&self, column: &ColumnDescriptor, input: &FeatureColumn) -> Result<()> {
        let is_ambiguous = match Meaning::typed(column, self) {
            // As a number, a date has always been its days since 1970.
            Meaning::Date => input.kind != ColumnKind::Number,
            meaning => meaning.is_time(),
        };
        if !(self.untyped_cells && is_ambiguous) {
            return Ok(());
        }
        Err(Error::bad_input(format!(
            "the column `{}` has dates, times or periods, and rotamax 0.2.0 or earlier, which trained \
             the model, did not record their form; convert the column to what the model has learnt, \
             or train again. That is strings if it was trained on CSV, and integers in the unit of \
             its training files if it was trained on Parquet",
            input.name
        )))
    }
}

/// What the integers or the bytes of a column stand for.
#[derive(Clone, Copy)]
pub enum Meaning {
    /// A signed integer, or a string.
    Plain,
    Unsigned,
    Decimal {
        places: u8,
    },
    /// The reader spells each value out as it decodes it.
    WideDecimal {
        places: u8,
    },
    Date,
    /// A timestamp, with the number of nanoseconds in its unit.
    Timestamp(i64),
    /// A duration or a time of day, with the number of nanoseconds in its unit.
    Duration(i64),
    Period(Frequency),
    Float16,
    /// The reader spells each value out as it decodes it.
    Uuid,
}

impl Meaning {
    pub fn of(column: &ColumnDescriptor, meanings: &Meanings) -> Self {
        let typed = Self::typed(column, meanings);
        if meanings.untyped_cells && typed.is_time() { Self::Plain } else { typed }
    }

    fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp(_) | Self::Duration(_) | Self::Period(_))
    }

    /// The meaning that the column's own type gives it.
    fn typed(column: &ColumnDescriptor, meanings: &Meanings) -> Self {
        let duration_unit = meanings.duration_units.get(&column.path().string()).copied();
        let nanoseconds = |unit| match unit {
            TimeUnit::MILLIS => 1_000_000,
            TimeUnit::MICROS => 1000,
            TimeUnit::NANOS => 1,
        };
        match (column.converted_type(), column.logical_type_ref()) {
            (ConvertedType::UINT_32 | ConvertedType::UINT_64, _) => Self::Unsigned,
            (ConvertedType::DECIMAL, _) if column.type_precision() > MOST_NARROW_DIGITS => {
                Self::WideDecimal { places: column.type_scale().clamp(0, 255) as u8 }
            }
            (ConvertedType::DECIMAL, _) => {
                Self::Decimal { places: column.type_scale().clamp(0, 40) as u8 }
            }
            (_, Some(LogicalType::Timestamp(about))) => Self::Timestamp(nanoseconds(about.unit)),
            (_, Some(LogicalType::Time(about))) => Self::Duration(nanoseconds(about.unit)),
            (_, Some(LogicalType::Float16)) => Self::Float16,
            (_, Some(LogicalType::Uuid)) => Self::Uuid,
            (ConvertedType::DATE, _) => Self::Date,
            // Old writers give only a converted type, and no logical type.
            (ConvertedType::TIMESTAMP_MILLIS, _) => Self::Timestamp(1_000_000),
            (ConvertedType::TIMESTAMP_MICROS, _) => Self::Timestamp(1000),
            (ConvertedType::TIME_MILLIS, _) => Self::Duration(1_000_000),
            (ConvertedType::TIME_MICROS, _) => Self::Duration(1000),
            _ => match meanings.period_frequencies.get(&column.path().string()) {
                Some(&frequency) => Self::Period(frequency),
                None => duration_unit.map_or(Self::Plain, Self::Duration),
            },
        }
    }

    /// The type that ids from this `column` keep, unless they are integers, floats or text.
    pub fn stored_type(self, column: &ColumnDescriptor) -> Option<StoredType> {
        let is_utc = match column.logical_type_ref() {
            Some(LogicalType::Timestamp(about)) => about.is_adjusted_to_u_t_c,
            _ => true,
        };
        match (self, column.physical_type()) {
            (_, Type::BOOLEAN) => Some(StoredType::Boolean),
            (_, Type::INT96) => Some(StoredType::Timestamp { digits: 9, is_utc: false }),
            (Self::Date, _) => Some(StoredType::Date),
            (Self::Timestamp(unit), _) => {
                Some(StoredType::Timestamp { digits: 9 - unit.ilog10() as u8, is_utc })
            }
            (Self::Decimal { places }, _) => {
                StoredType::decimal(column.type_precision().try_into().ok()?, places)
            }
            _ => None,
        }
    }

    /// Interprets a stored array of bytes.
    #[inline]
    pub fn cell_of_bytes(self, bytes: &[u8]) -> Cell<'_> {
        match (self, bytes) {
            (Self::Decimal { places }, _) => {
                // The bytes are a big-endian integer in two's complement.
                let sign = bytes.first().map_or(0, |&first| i128::from(first.cast_signed() >> 7));
                let digits =
                    bytes.iter().fold(sign, |digits, &byte| digits << 8 | i128::from(byte));
                Cell::Decimal { digits, places }
            }
            (Self::Float16, &[low, high]) => Cell::Float(f16::from_le_bytes([low, high]).to_f64()),
            _ => Cell::Text(bytes),
        }
    }

    /// Interprets a stored integer, which is given both as a signed and as an unsigned number.
    #[inline]
    pub fn cell(self, signed: i64, unsigned: u64) -> Cell<'static> {
        let microseconds = |unit: i64| match unit {
            1 => signed.div_euclid(1000),
            _ => signed.saturating_mul(unit / 1000),
        };
        match self {
            Self::Plain | Self::Float16 | Self::Uuid => Cell::Integer(signed.into()),
            Self::Unsigned => Cell::Integer(unsigned.into()),
            Self::Decimal { places } | Self::WideDecimal { places } => {
                Cell::Decimal { digits: signed.into(), places }
            }
            Self::Date => Cell::Timestamp(signed.saturating_mul(MICROSECONDS_IN_A_DAY)),
            Self::Timestamp(unit) => Cell::Timestamp(microseconds(unit)),
            Self::Duration(unit) => Cell::Duration(microseconds(unit)),
            Self::Period(frequency) => Cell::StoredPeriod(frequency, signed),
        }
    }
}
