//! Converts etcd's records from each earlier version to the next. To raise [`RECORDS`], add a step
//! to [`STEPS`]. `worker/src/records/migrate.rs` applies a step to each record exactly once.
//!
//! A step edits JSON, and must not name the present types of the records. A later change to those
//! types then cannot alter how an old record is read. `tests/formats/records-N.txt` lists the types
//! that version N had.
//!
//! A recovery, and the election before a migration, read the records `cluster`, `policy`,
//! `leader-memory` and `nodes/NAME` as they are. So the present types must read those in any version.

use serde_json::Value;

use crate::versions::RECORDS;

/// Edits one record. It is given the record's key cut at each `/`, such as `["jobs", "7", "progress"]`.
type Step = fn(&[&str], &mut Value);

/// The step from each version that this build reads, oldest first.
const STEPS: [Step; (RECORDS.number() - RECORDS.oldest()) as usize] = [
    from_version_3,
    from_version_4,
    from_version_5,
    from_version_6,
    from_version_7,
    from_version_8,
    from_version_9,
    from_version_10,
    from_version_11,
];

/// Returns the record in the version after `version`, or `None` if it stays as it is. A record that
/// is not JSON stays too, and the leader reports it.
pub fn migrate_record(version: u32, key: &str, json: &[u8]) -> Option<Vec<u8>> {
    let old: Value = serde_json::from_slice(json).ok()?;
    let mut new = old.clone();
    STEPS[(version - RECORDS.oldest()) as usize](&Vec::from_iter(key.split('/')), &mut new);
    (new != old).then(|| new.to_string().into_bytes())
}

/// Converts a record of release 0.3.0.
fn from_version_3(key: &[&str], record: &mut Value) {
    // A job no longer takes from its parent how long a quoted value may be.
    if let ["jobs", ..] = key
        && let Some(Value::Object(options)) = record.get_mut("options")
    {
        options.remove("trusted_lines");
    }
}

/// Converts a record of release 0.4.0. Version 5 has only added fields that may be absent.
fn from_version_4(_key: &[&str], _record: &mut Value) {}

/// Converts a record of release 0.5.0.
fn from_version_5(_key: &[&str], _record: &mut Value) {}

/// Converts a record of release 0.6.0.
fn from_version_6(key: &[&str], record: &mut Value) {
    // The archive has no notes of the models that it has got so far.
    if let (["cluster"], Some(next_job)) = (key, record.get("next_job")) {
        record["names"] = serde_json::json!({ "unnoted_below": next_job });
    }
}

/// Converts a record of release 0.7.0. Version 8 has only added fields that may be absent.
fn from_version_7(_key: &[&str], _record: &mut Value) {}

/// Converts a record of release 0.8.0 or 0.9.0.
fn from_version_8(key: &[&str], record: &mut Value) {
    if let ["jobs", ..] = key {
        shorten_keys_of_pieces(record);
    }
    // There was only one rule for the terms of a text, which is no longer the default.
    if let ["jobs", ..] = key
        && let Some(Value::Object(options)) = record.get_mut("options")
    {
        let names =
            |key: &str| options.get(key).and_then(Value::as_array).is_some_and(|it| !it.is_empty());
        if names("text_column")
            || !["category_column", "number_column", "vector_column"].into_iter().any(names)
        {
            options.insert("terms".into(), "plain".into());
        }
    }
}

/// Converts a record of release 0.10.0. Version 10 has only added fields that may be absent.
fn from_version_9(_key: &[&str], _record: &mut Value) {}

/// Converts a record of release 0.11.0. Version 11 has only added fields that may be absent.
fn from_version_10(_key: &[&str], _record: &mut Value) {}

/// Converts a record of release 0.12.0. Version 12 has only added fields that may be absent.
fn from_version_11(_key: &[&str], _record: &mut Value) {}

/// A piece has gained a key in version 9. Two others became shorter, so that a submission holds as many pieces.
fn shorten_keys_of_pieces(value: &mut Value) {
    match value {
        Value::Object(piece) if piece.get("as_table").is_some_and(Value::is_boolean) => {
            for (old, new) in [("added_columns", "lacks"), ("partition_values", "partition")] {
                if let Some(moved) = piece.remove(old) {
                    piece.insert(new.into(), moved);
                }
            }
        }
        Value::Object(fields) => fields.values_mut().for_each(shorten_keys_of_pieces),
        Value::Array(items) => items.iter_mut().for_each(shorten_keys_of_pieces),
        _ => {}
    }
}
