//! `POST /predict`, and what it shares with the Open Inference Protocol.

use std::{collections::BTreeMap, fmt};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_features::UnseenValues;
use serde::{
    Deserialize, Deserializer,
    de::{self, SeqAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

use crate::{
    budget::Reservation,
    refusal::Refusal,
    served::{Model, Wanted},
};

/// A row takes many times its size while it is turned into features, so its size has a bound.
pub(crate) const LONGEST_ROW_BYTES: usize = 256 << 10;
/// The most rows in one request, which bounds the time that it can take.
pub(crate) const MOST_ROWS: usize = 100_000;

/// A 64-bit float tells apart all numbers of this many digits.
const FLOAT_DIGITS: usize = f64::DIGITS as usize;

/// The body of an answer.
pub(crate) struct Answer {
    pub rows: usize,
    pub unseen: Vec<UnseenValues>,
    pub bytes: Vec<u8>,
    /// If binary data follows the JSON, the length of the JSON.
    pub json_bytes: Option<usize>,
}

/// The body of `POST /predict`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request<'a> {
    #[serde(borrow)]
    rows: Rows<'a>,
    top: Option<u32>,
    min_probability: Option<f64>,
    label_separator: Option<String>,
}

/// The rows of a request, not yet parsed. Those after [`MOST_ROWS`] are only counted.
struct Rows<'a> {
    kept: Vec<&'a RawValue>,
    count: usize,
}

impl<'a> Request<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, Refusal> {
        let request: Self = serde_json::from_slice(body)?;
        check_rows(request.rows.count).map(|()| request)
    }

    pub fn rows(&self) -> usize {
        self.rows.count
    }

    pub fn wanted(&self) -> Wanted<'_> {
        let label_separator = self.label_separator.as_deref();
        Wanted {
            top: self.top.unwrap_or(1),
            min_probability: self.min_probability,
            label_separator,
        }
    }

    pub fn answer(&self, model: &Model, memory: &mut Reservation) -> Result<Answer, Refusal> {
        let catalogue = model.scorer().catalogue();
        let parse = if catalogue.is_text() { parse_cells } else { parse_value };
        let encode = |row: usize| model.limits.encode(parse(self.rows.kept[row])?, catalogue);
        let predictions = model.predict(self.rows(), encode, self.wanted(), memory)?;

        let mut bytes = serde_json::to_vec(&model.identity())?;
        bytes.pop();
        bytes.extend(br#","predictions":["#);
        for (row, best) in predictions.best.chunks(predictions.top).enumerate() {
            bytes.extend(if row == 0 { &b"["[..] } else { b",[" });
            for (rank, prediction) in best.iter().flatten().enumerate() {
                bytes.extend(if rank == 0 { &br#"{"label":"#[..] } else { br#",{"label":"# });
                serde_json::to_writer(&mut bytes, &prediction.label)?;
                bytes.extend(br#","probability":"#);
                serde_json::to_writer(&mut bytes, &(prediction.probability as f32))?;
                bytes.push(b'}');
            }
            bytes.push(b']');
        }
        bytes.extend(b"]}");
        Ok(Answer { rows: self.rows(), unseen: predictions.unseen, bytes, json_bytes: None })
    }
}

pub(crate) fn check_rows(rows: usize) -> Result<(), Refusal> {
    match rows {
        ..=MOST_ROWS => Ok(()),
        _ => Err(Refusal::too_large(format!("a request may have at most {MOST_ROWS} rows"))),
    }
}

pub(crate) fn check_row_bytes(bytes: usize) -> Result<()> {
    match bytes {
        ..=LONGEST_ROW_BYTES => Ok(()),
        _ => Err(Error::bad_input(format!("it is over {}", ByteSize(LONGEST_ROW_BYTES as u64)))),
    }
}

pub(crate) fn parse_value(raw: &RawValue) -> Result<Value> {
    check_row_bytes(raw.get().len())?;
    serde_json::from_str(raw.get()).map_err(Error::bad_input)
}

/// Parses a table's row, whose values are cells.
pub(crate) fn parse_cells(raw: &RawValue) -> Result<Value> {
    if !raw.get().starts_with('{') {
        return parse_value(raw);
    }
    check_row_bytes(raw.get().len())?;
    let cells: BTreeMap<String, &RawValue> =
        serde_json::from_str(raw.get()).map_err(Error::bad_input)?;
    cells.into_iter().map(|(name, cell)| Ok((name, parse_cell(cell)?))).collect()
}

/// Parses one value of a table. A number that a float may round stays text, and so means what it
/// would in a CSV file.
pub(crate) fn parse_cell(raw: &RawValue) -> Result<Value> {
    let value = parse_value(raw)?;
    let digits = raw.get().trim_start_matches(['-', '0', '.']).bytes();
    let digits = digits.take_while(|byte| !byte.is_ascii_alphabetic()).filter(u8::is_ascii_digit);
    Ok(if value.is_f64() && digits.count() > FLOAT_DIGITS { raw.get().into() } else { value })
}

impl<'de: 'a, 'a> Deserialize<'de> for Rows<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RowsVisitor)
    }
}

struct RowsVisitor;

impl<'de> Visitor<'de> for RowsVisitor {
    type Value = Rows<'de>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of rows")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut rows = Rows { kept: Vec::new(), count: 0 };
        while let Some(row) = items.next_element::<&RawValue>()? {
            if !row.get().starts_with(['"', '{']) {
                return Err(de::Error::custom(format!(
                    "row {} is not a string or an object",
                    rows.count
                )));
            }
            rows.count += 1;
            if rows.count <= MOST_ROWS {
                rows.kept.push(row);
            }
        }
        Ok(rows)
    }
}
