//! Finds the columns that hold durations or pandas' periods.
//!
//! Parquet has no type for them. Arrow, pandas and Polars store plain integers, and give their unit
//! only in a copy of the Arrow schema, which they put in the file's footer.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use parquet::file::metadata::FileMetaData;
use polars_arrow_format::ipc::{
    FieldRef, MessageHeaderRef, MessageRef, TimeUnit, TypeRef, planus::ReadAsRoot,
};

use crate::row::cell::Frequency;

/// Starts an Arrow message, and is followed by its length. Old writers give only the length.
const CONTINUATION_MARK: &[u8] = &[0xff; 4];

/// For each column of durations, by name, the nanoseconds in its unit.
pub(super) fn duration_units(file: &FileMetaData) -> BTreeMap<String, i64> {
    by_column(file, |field| {
        let TypeRef::Duration(duration) = field.type_().ok()?? else { return None };
        Some(match duration.unit().ok()? {
            TimeUnit::Second => 1_000_000_000,
            TimeUnit::Millisecond => 1_000_000,
            TimeUnit::Microsecond => 1000,
            TimeUnit::Nanosecond => 1,
        })
    })
}

/// The frequency of each column of periods, by name.
pub(super) fn period_frequencies(file: &FileMetaData) -> BTreeMap<String, Frequency> {
    by_column(file, |field| {
        let entries = field.custom_metadata().ok()??;
        let value_of = |key| {
            entries
                .iter()
                .flatten()
                .find(|it| it.key().ok().flatten() == Some(key))?
                .value()
                .ok()?
        };
        value_of("ARROW:extension:name").filter(|&name| name == "pandas.period")?;
        Frequency::of_metadata(value_of("ARROW:extension:metadata")?)
    })
}

/// What `find` says of each field of the Arrow schema, by name. That includes
/// the fields of structs, whose names are joined with dots.
fn by_column<T>(file: &FileMetaData, find: impl Fn(FieldRef) -> Option<T>) -> BTreeMap<String, T> {
    let read = || {
        let entry = file.key_value_metadata()?.iter().find(|it| it.key == "ARROW:schema")?;
        let bytes = BASE64_STANDARD.decode(entry.value.as_ref()?).ok()?;
        let message = bytes.strip_prefix(CONTINUATION_MARK).unwrap_or(&bytes).get(4..)?;
        let header = MessageRef::read_as_root(message).ok()?.header().ok()??;
        let MessageHeaderRef::Schema(schema) = header else { return None };
        let mut found = BTreeMap::new();
        // Parquet's own schema is followed too, which bounds the work if Arrow's is damaged.
        let mut waiting = vec![(String::new(), schema.fields().ok()??, file.schema())];
        while let Some((prefix, fields, group)) = waiting.pop() {
            let most = if prefix.is_empty() { usize::MAX } else { group.get_fields().len() };
            for (place, field) in fields.iter().flatten().take(most).enumerate() {
                let Ok(Some(name)) = field.name() else { continue };
                if let Some(about) = find(field) {
                    found.entry(format!("{prefix}{name}")).or_insert(about);
                } else if let Ok(Some(TypeRef::Struct(_))) = field.type_()
                    && let Ok(Some(children)) = field.children()
                    && let Some(inner) = group.get_fields().get(place)
                    && inner.is_group()
                    && inner.name() == name
                {
                    waiting.push((format!("{prefix}{name}."), children, inner));
                }
            }
        }
        Some(found)
    };
    read().unwrap_or_default()
}
