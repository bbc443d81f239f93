//! An input tensor of the Open Inference Protocol, sent as JSON or as binary data.

use rotamax_base::{Error, Result};
use rotamax_sources::standard_f32;
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use crate::{
    budget::Reservation,
    predict::{check_row_bytes, parse_cell, parse_cells, parse_value},
    refusal::Refusal,
};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(crate) enum Datatype {
    Bytes,
    Bool,
    Uint8,
    Uint16,
    Uint32,
    Uint64,
    Int8,
    Int16,
    Int32,
    Int64,
    Fp16,
    Fp32,
    Fp64,
}

/// A tensor's elements in row-major order. Each is parsed only when it is asked for.
pub(crate) enum Elements<'a> {
    Json(Vec<&'a RawValue>),
    Strings(Vec<&'a [u8]>),
    Numbers(Datatype, &'a [u8]),
}

impl Datatype {
    /// Returns the size of one element in bytes, unless it varies.
    fn width(self) -> Option<usize> {
        match self {
            Self::Bytes => None,
            Self::Bool | Self::Uint8 | Self::Int8 => Some(1),
            Self::Uint16 | Self::Int16 | Self::Fp16 => Some(2),
            Self::Uint32 | Self::Int32 | Self::Fp32 => Some(4),
            Self::Uint64 | Self::Int64 | Self::Fp64 => Some(8),
        }
    }

    /// Decodes one little-endian element. A NaN becomes `null`, which is a missing value.
    fn decode(self, bytes: &[u8]) -> Result<Value> {
        let mut padded = [0; 8];
        padded[..bytes.len()].copy_from_slice(bytes);
        let (bits, unused) = (u64::from_le_bytes(padded), 64 - 8 * bytes.len() as u32);
        let number = match self {
            Self::Bool => return Ok((bits != 0).into()),
            Self::Int8 | Self::Int16 | Self::Int32 | Self::Int64 => {
                return Ok(((bits << unused) as i64 >> unused).into());
            }
            Self::Fp16 => half::f16::from_bits(bits as u16).into(),
            Self::Fp32 => f32::from_bits(bits as u32).into(),
            Self::Fp64 => f64::from_bits(bits),
            _ => return Ok(bits.into()),
        };
        if number.is_infinite() {
            Err(Error::bad_input("a value is infinite"))
        } else {
            Ok(number.into())
        }
    }
}

impl<'a> Elements<'a> {
    /// Splits `data`, which is a flat list or a list of lists. It must have `count` elements.
    pub fn from_json(
        data: &'a RawValue,
        count: usize,
        memory: &mut Reservation,
    ) -> Result<Self, Refusal> {
        // Each element takes at least two bytes of JSON, whatever the shape claims. A list that
        // grows by doubling takes up to twice its size.
        memory.add(data.get().len() / 2 * 2 * size_of::<&RawValue>())?;
        let mut items: Vec<&RawValue> = serde_json::from_str(data.get())?;
        if items.first().is_some_and(|first| first.get().starts_with('[')) {
            let rows = std::mem::take(&mut items);
            let width = count / rows.len();
            for row in rows {
                let row: Vec<&RawValue> = serde_json::from_str(row.get())?;
                check_count(row.len(), width)?;
                items.extend(row);
            }
        }
        check_count(items.len(), count).map(|()| Self::Json(items))
    }

    /// Splits binary data into `count` elements. Each element of type `BYTES` has its length before
    /// it, in four bytes.
    pub fn from_binary(
        datatype: Datatype,
        mut bytes: &'a [u8],
        count: usize,
    ) -> Result<Self, Refusal> {
        if let Some(width) = datatype.width() {
            check_count(bytes.len(), count.saturating_mul(width))?;
            return Ok(Self::Numbers(datatype, bytes));
        }
        let mut strings = Vec::with_capacity(count.min(bytes.len() / 4));
        while !bytes.is_empty() && strings.len() < count {
            let next = bytes.split_first_chunk().and_then(|(&length, rest)| {
                rest.split_at_checked(u32::from_le_bytes(length) as usize)
            });
            let (string, rest) =
                next.ok_or_else(|| Refusal::bad_request("a string is cut short"))?;
            strings.push(string);
            bytes = rest;
        }
        check_count(strings.len() + bytes.len(), count)?;
        check_count(strings.len(), count).map(|()| Self::Strings(strings))
    }

    /// Returns an element of type `datatype` as the value that it would be in a table's file.
    pub fn cell(&self, index: usize, datatype: Datatype) -> Result<Value> {
        let value = self.get(index)?;
        let narrow = |wide: f64| Some(wide as f32).filter(|&it| f64::from(it) == wide);
        match (value.as_f64().and_then(narrow), self) {
            (Some(number), _) if datatype == Datatype::Fp32 => Ok(standard_f32(number).into()),
            (_, Self::Json(items)) if value.is_f64() => parse_cell(items[index]),
            _ => Ok(value),
        }
    }

    /// Returns an element that is a whole row of a table.
    pub fn cells(&self, index: usize) -> Result<Value> {
        match self {
            Self::Json(items) => parse_cells(items[index]),
            _ => self.get(index),
        }
    }

    pub fn get(&self, index: usize) -> Result<Value> {
        match self {
            Self::Json(items) => parse_value(items[index]),
            Self::Strings(strings) => {
                check_row_bytes(strings[index].len())?;
                Ok(str::from_utf8(strings[index]).map_err(Error::bad_input)?.into())
            }
            Self::Numbers(datatype, bytes) => {
                let width = datatype.width().expect("numbers have a width");
                datatype.decode(&bytes[index * width..][..width])
            }
        }
    }
}

fn check_count(found: usize, expected: usize) -> Result<(), Refusal> {
    match found == expected {
        true => Ok(()),
        false => Err(Refusal::bad_request("an input's data does not match its shape")),
    }
}
