//! Reads JSON Lines, in which each line is an object that maps the names of columns to their values.
//!
//! Spark leaves out the key of a null. So a key that a row lacks is a null, if another row of its table
//! has that key, and no other key has taken its place.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use rotamax_base::{Error, Result};
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::{
    Decoder, LineProgress, Position, Purpose, ReadError,
    lines::Lines,
    no_such_column,
    partition::Partition,
    place::Place,
    roles::Roles,
    table_doubts::{Doubt, DoubtFinding},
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
/// At most this many keys that are not read are remembered, and none that is longer than [`KEY_BYTES`].
const MOST_UNREAD_KEYS: usize = 64;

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
    /// The most that any row has shown of each id's key, and then of each input's.
    presences: Vec<Presence>,
    /// The keys so far that are not read. It is `None` once there are too many.
    unread_keys: Option<BTreeSet<String>>,
    /// Whether rows are answered as they come, so that no doubt can wait for the end of the data.
    is_live: bool,
}

/// What a row shows of a column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Presence {
    /// The object that would have its key is null.
    Unknown,
    Absent,
    Present,
}

type Object<'a> = BTreeMap<String, &'a RawValue>;

/// Finds the value of the key `name`, or else of a field that is named as `outer.inner`.
fn find<'a>(
    object: &Object<'a>,
    name: &str,
    wanted: &[String],
) -> Result<(Presence, Option<&'a RawValue>)> {
    let get = |name| -> Result<_> {
        let place = find_column(object.keys().map(String::as_bytes), name, wanted)?;
        Ok(place.and_then(|place| object.values().nth(place)).copied())
    };
    if let Some(value) = get(name)? {
        return Ok((Presence::Present, Some(value)));
    }
    for (dot, _) in name.match_indices('.') {
        let found = match get(&name[..dot])?.map(|outer| serde_json::from_str(outer.get())) {
            Some(Ok(Some(inner))) => find(&inner, &name[dot + 1..], &[])?,
            Some(Ok(None)) => (Presence::Unknown, None),
            _ => continue,
        };
        if found.0 != Presence::Absent {
            return Ok(found);
        }
    }
    Ok((Presence::Absent, None))
}

/// Rewrites each bare `NaN`, which is how Python writes a missing number, as a null.
pub fn with_nulls_for_nans(line: &[u8]) -> Cow<'_, [u8]> {
    if memchr::memmem::find(line, b"NaN").is_none() {
        return line.into();
    }
    let (mut strict, mut rest, mut is_in_string) = (Vec::with_capacity(line.len()), line, false);
    while let Some(&byte) = rest.first() {
        if let Some(after) = rest.strip_prefix(b"NaN").filter(|_| !is_in_string) {
            strict.extend(b"null");
            rest = after;
            continue;
        }
        is_in_string ^= byte == b'"';
        let (kept, after) = rest.split_at(if byte == b'\\' { 2.min(rest.len()) } else { 1 });
        strict.extend(kept);
        rest = after;
    }
    strict.into()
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
        let partition = Partition::of(piece, options).lacking(&piece.added_columns);
        let (sink, presences) =
            (new_sink(options), vec![Presence::Unknown; roles.ids.len() + roles.inputs.len()]);
        let is_pipe = piece.version.is_none() && piece.bytes == 0;
        let is_live = is_pipe && matches!(purpose, Purpose::Query { .. });
        let unread_keys = Some(BTreeSet::new());
        let objects =
            Objects { roles, wanted, partition, purpose, sink, presences, unread_keys, is_live };
        Ok(Self { lines, objects })
    }
}

impl Objects {
    fn decode(&mut self, line: &[u8], row: &mut RawRow) -> Result<()> {
        if let Ok(object) = serde_json::from_slice(line) {
            return self.decode_object(&object, row);
        }
        let strict = with_nulls_for_nans(line);
        let object = serde_json::from_slice(&strict).map_err(|error| {
            Error::bad_input(format!("expected one JSON object on each line ({error})"))
        })?;
        self.decode_object(&object, row)
    }

    /// Remembers the object's keys that are not read. A live row fails if it has a new one in the place
    /// of all its inputs.
    fn note_unread_keys(&mut self, object: &Object) -> Result<()> {
        let Some(known) = &mut self.unread_keys else { return Ok(()) };
        let Roles { label, weight, ids, inputs } = &self.roles;
        let inputs = inputs.iter().map(|(name, _)| name);
        let read = inputs.clone().chain(label).chain(weight).chain(ids);
        let is_read = |key: &str| {
            let mut names = read.clone().flat_map(|name| name.split('.').take(1).chain([&**name]));
            names.any(|name| name.eq_ignore_ascii_case(key.trim()))
        };
        let is_new =
            |key: &&String| key.len() <= KEY_BYTES && !known.contains(*key) && !is_read(key);
        let new = Vec::from_iter(object.keys().filter(is_new).take(MOST_UNREAD_KEYS + 1).cloned());
        let is_absent =
            |name: &String| matches!(find(object, name, &self.wanted), Ok((Presence::Absent, _)));
        if self.is_live
            && !new.is_empty()
            && inputs.clone().all(is_absent)
            && let Some(name) = inputs.clone().next()
        {
            let error = no_such_column(name, "--text-column", object.keys(), self.purpose);
            return Err(error.at("in this JSON object"));
        }
        known.extend(new);
        self.unread_keys.take_if(|known| known.len() > MOST_UNREAD_KEYS);
        Ok(())
    }

    fn decode_object(&mut self, object: &Object, row: &mut RawRow) -> Result<()> {
        self.note_unread_keys(object)?;
        let is_vector = |name: &str| {
            self.roles
                .inputs
                .iter()
                .any(|(input, kind)| input == name && *kind == ColumnKind::Vector)
        };
        let get = |name: &str| -> Result<_> {
            if let Some(value) = self.partition.own_value(name)? {
                return Ok((Presence::Present, Ok(Value::OfFolder(value.cell()))));
            }
            Ok(match find(object, name, &self.wanted)? {
                (it, Some(value)) if value.get().starts_with('[') && is_vector(name) => {
                    (it, Ok(Value::Spelt(value.get().into())))
                }
                (it, Some(value)) => (it, Value::of(name, value)),
                (it, None) => match self.partition.stand_in(name)? {
                    Some(value) => (Presence::Present, Ok(Value::OfFolder(value.cell()))),
                    None => (it, Ok(Value::Null)),
                },
            })
        };
        let require = |name: &str, flag| match get(name)? {
            (Presence::Absent, _) => {
                Err(no_such_column(name, flag, object.keys(), self.purpose)
                    .at("in this JSON object"))
            }
            (_, value) => value,
        };
        let mut presences = self.presences.iter_mut();
        let mut next_nullable = |name: &str| {
            let (most, (presence, value)) = (presences.next().expect("each has one"), get(name)?);
            *most = presence.max(*most);
            value
        };
        let Roles { label, weight, ids, inputs } = &self.roles;
        for name in ids {
            row.ids.push(RowId::of(next_nullable(name)?.cell()));
        }
        let label = match (label, self.purpose) {
            (Some(name), Purpose::Training) => Some(require(name, "--label-column")?),
            (Some(name), _) => Some(get(name)?.1?),
            (None, _) => None,
        };
        label.map_or(Ok(()), |label| label.cell().write_label(&mut row.label))?;
        row.is_label_read = true;
        if let Some(name) = weight {
            row.weight = super::weight_of(require(name, "--weight-column")?.cell())?;
        }
        self.sink.begin(row);
        for (input, (name, _)) in inputs.iter().enumerate() {
            self.sink.add(input, next_nullable(name)?.cell(), row)?;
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
                let copy_bytes = memchr::memmem::find(line, b"NaN").map_or(0, |_| 2 * line.len());
                ask(memory_limit.as_ref(), Holding::Fields, KEY_BYTES * keys + copy_bytes)?;
            }
            if !line.trim_ascii().is_empty() {
                return self.objects.decode(line, row).map(|()| true).map_err(ReadError::BadRow);
            }
        }
    }

    fn findings(&self, piece: &Piece) -> Vec<(Doubt, DoubtFinding)> {
        let Objects { roles, presences, unread_keys, .. } = &self.objects;
        let start = || Place {
            file: piece.name.clone(),
            position: Position::Line { from_byte: 0, line: 1 },
        };
        let names = roles.ids.iter().chain(roles.inputs.iter().map(|(name, _)| name));
        let finding = |(name, presence): (&String, _)| {
            let finding = match presence {
                Presence::Unknown => return None,
                Presence::Absent => DoubtFinding::raised_at(start()),
                Presence::Present => DoubtFinding::Settled,
            };
            let others = match unread_keys {
                Some(keys) => Vec::from_iter(keys.iter().cloned().map(Some)),
                None => Vec::from_iter((presence == Presence::Present).then_some(None)),
            };
            let renamed = others.into_iter().map(|other| Doubt::RenamedKey(name.clone(), other));
            let doubts = renamed.chain([Doubt::AbsentKey(name.clone())]);
            Some(Vec::from_iter(doubts.map(|doubt| (doubt, finding.clone()))))
        };
        names.zip(presences.iter().copied()).filter_map(finding).flatten().collect()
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
