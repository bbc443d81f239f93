//! Reads JSON Lines, in which each line is an object that maps the names of columns to their values.

use std::{borrow::Cow, collections::BTreeMap};

use rotamax_base::{Error, Result};
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::{
    Decoder, LineProgress, Position, Purpose, ReadError, lines::Lines, no_such_column,
    partition::Partition, roles::Roles,
};
use crate::{
    CellSink, ColumnKind, Holding, NewSink, Piece, RawRow, ReadOptions, RowId,
    read::column_names::find_column,
    row::{cell::Cell, memory_limit::ask},
};

/// The memory for one key of an object, besides its text.
const KEY_BYTES: usize = 128;
/// A reader's fixed share of memory covers the keys of a shorter line.
const UNCOUNTED_LINE_BYTES: usize = 16 << 10;

/// Whether a file that starts with this line, or with this much of it, is JSON.
pub(super) fn is_json(first_line: &[u8]) -> bool {
    let line = first_line.trim_ascii();
    let starts_well =
        matches!(line, [b'{' | b'[']) || line.starts_with(b"{") && line.contains(&b':');
    (starts_well || line.starts_with(b"[{"))
        && serde_json::from_slice::<IgnoredAny>(line).map_or_else(|it| it.is_eof(), |_| true)
}

/// The decoder of JSON Lines.
pub(super) struct JsonLines<'a> {
    lines: Lines<'a>,
    objects: Objects,
}

/// Makes a row from each object.
struct Objects {
    roles: Roles<String>,
    wanted: Vec<String>,
    partition: Partition,
    purpose: Purpose,
    sink: Box<dyn CellSink>,
}

impl<'a> JsonLines<'a> {
    pub fn new(
        lines: Lines<'a>,
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
        new_sink: NewSink,
    ) -> Result<Self> {
        let by_name = |name: &str| Ok(Some(name.to_owned()));
        let roles = Roles::find(options, purpose, by_name, |_, _| unreachable!("all are found"))?;
        let wanted = options.wanted_columns().map(str::to_owned).collect();
        let partition = Partition::of(&piece.name, options);
        Ok(Self {
            lines,
            objects: Objects { roles, wanted, partition, purpose, sink: new_sink(options) },
        })
    }
}

impl Objects {
    fn decode(&mut self, line: &[u8], row: &mut RawRow) -> Result<()> {
        let object: BTreeMap<String, &RawValue> =
            serde_json::from_slice(line).map_err(|error| {
                Error::bad_input(format!("expected one JSON object on each line ({error})"))
            })?;
        let is_vector = |name: &str| {
            self.roles
                .inputs
                .iter()
                .any(|(input, kind)| input == name && *kind == ColumnKind::Vector)
        };
        let get = |name: &str| -> Result<_> {
            let place = find_column(object.keys().map(String::as_bytes), name, &self.wanted)?;
            let value = place.and_then(|place| object.values().nth(place));
            match value {
                Some(value) if value.get().starts_with('[') && is_vector(name) => {
                    Ok(Some(Value::Spelt(value.get().into())))
                }
                Some(value) => Value::of(name, value).map(Some),
                None => Ok(self.partition.value(name)?.map(|value| Value::OfFolder(value.cell()))),
            }
        };
        let require = |name: &str, flag| {
            get(name)?.ok_or_else(|| {
                no_such_column(name, flag, object.keys(), self.purpose).at("in this JSON object")
            })
        };
        let Roles { label, weight, ids, inputs } = &self.roles;
        for name in ids {
            row.ids.push(RowId::of(require(name, "--id-column")?.cell()));
        }
        let label = match (label, self.purpose) {
            (Some(name), Purpose::Training) => Some(require(name, "--label-column")?),
            (Some(name), _) => get(name)?,
            (None, _) => None,
        };
        label.map_or(Ok(()), |label| label.cell().write_label(&mut row.label))?;
        if let Some(name) = weight {
            row.weight = super::weight_of(require(name, "--weight-column")?.cell())?;
        }
        self.sink.begin(row);
        for (input, (name, kind)) in inputs.iter().enumerate() {
            // Training refuses a column that no row has. A query would be answered without it.
            let value = match self.purpose.is_new_query() {
                true => require(name, kind.flag())?,
                false => get(name)?.unwrap_or(Value::Null),
            };
            self.sink.add(input, value.cell(), row)?;
        }
        self.sink.finish(row)
    }
}

/// A value that can be a cell. A number keeps its digits, so that it means what it does in CSV.
enum Value<'a> {
    Null,
    Integer(i128),
    Spelt(Cow<'a, str>),
    OfFolder(Cell<'a>),
}

impl<'a> Value<'a> {
    fn of(column: &str, json: &'a RawValue) -> Result<Self> {
        let (json, problem) =
            (json.get(), |it| Error::bad_input(format!("column `{column}`: {it}")));
        Ok(match json.as_bytes()[0] {
            b'n' => Self::Null,
            b'"' => Self::Spelt(serde_json::from_str(json).map_err(|it| problem(it.to_string()))?),
            b'[' | b'{' => return Err(problem("it must hold a string or a number".into())),
            _ => json.parse().map_or(Self::Spelt(json.into()), Self::Integer),
        })
    }

    fn cell(&self) -> Cell<'_> {
        match self {
            Self::Null => Cell::Missing,
            Self::Integer(number) => Cell::Integer(*number),
            Self::Spelt(text) => Cell::Text(text.as_bytes()),
            Self::OfFolder(cell) => *cell,
        }
    }
}

impl Decoder for JsonLines<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        loop {
            let memory_limit = self.lines.memory_limit().cloned();
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            if line.len() > UNCOUNTED_LINE_BYTES {
                let keys = memchr::memmem::find_iter(line, b"\":").count();
                ask(memory_limit.as_ref(), Holding::Fields, KEY_BYTES * keys)?;
            }
            if !line.trim_ascii().is_empty() {
                return self.objects.decode(line, row).map(|()| true).map_err(ReadError::BadRow);
            }
        }
    }

    fn is_table(&self) -> bool {
        true
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.lines.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.lines.number())
    }
}
