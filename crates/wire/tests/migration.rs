//! Reads the records that each release has left in `tests/upgrades`, as a leader would after the migration.

use std::{collections::BTreeMap, process::Command};

use rotamax_wire::{
    AuditEvent, EpochView, NodeSpec, NormalizerShard, Object, Policy, RecordLineage, SavedBlock,
    Source, Submission, UserRecord,
    migration::migrate_record,
    record::{
        AbsentNode, ClusterRecord, DataRecord, JobKey, Key, LeaderMemory, ParentRecord,
        PlacementRecord, Progress,
    },
    versions::RECORDS,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

#[derive(Deserialize)]
struct Etcd {
    values: BTreeMap<String, String>,
}

fn etcd_of(release: &str) -> Etcd {
    let archive =
        format!("{}/../../tests/upgrades/{release}/cluster.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xOf", &archive, "cluster/etcd.json"]).output();
    serde_json::from_slice(&unpacked.unwrap().stdout).unwrap()
}

fn through<T: Serialize + DeserializeOwned>(json: &[u8]) -> serde_json::Result<Value> {
    serde_json::from_slice(&serde_json::to_vec(&serde_json::from_slice::<T>(json)?)?)
}

/// Returns what a leader would write after it has read this record.
fn read_and_write(key: Key, json: &[u8]) -> serde_json::Result<Value> {
    match key {
        Key::Cluster => through::<ClusterRecord>(json),
        Key::Node(_) => through::<NodeSpec>(json),
        Key::User(_) => through::<UserRecord>(json),
        Key::Policy => through::<Policy>(json),
        Key::Event(_) => through::<AuditEvent>(json),
        Key::Absent(_) => through::<AbsentNode>(json),
        Key::LeaderMemory => through::<LeaderMemory>(json),
        Key::Job(_, JobKey::Submission) => through::<Submission>(json),
        Key::Job(_, JobKey::Progress) => through::<Progress>(json),
        Key::Job(_, JobKey::Data) => through::<DataRecord>(json),
        Key::Job(_, JobKey::Schedule) => through::<Object>(json),
        Key::Job(_, JobKey::Parent) => through::<ParentRecord>(json),
        Key::Job(_, JobKey::Epoch(_)) => through::<EpochView>(json),
        Key::Job(_, JobKey::Blocks(..)) => through::<Vec<SavedBlock>>(json),
        Key::Job(_, JobKey::Normalizers(_)) => through::<Vec<NormalizerShard>>(json),
        Key::Job(_, JobKey::Placement) => through::<PlacementRecord>(json),
        Key::Job(_, JobKey::FileNames) => through::<rotamax_wire::FileNames>(json),
        Key::Job(_, JobKey::Files) => through::<Source>(json),
        other => panic!("no release's fixture has had a record like {other}"),
    }
}

/// Adds the path of each value that `stored` has, and that `kept` lacks or has otherwise.
fn find_losses(path: String, stored: &Value, kept: &Value, losses: &mut Vec<String>) {
    match stored {
        Value::Object(fields) if kept.is_object() => (fields.iter())
            .for_each(|(name, it)| find_losses(format!("{path}.{name}"), it, &kept[name], losses)),
        Value::Array(items) if kept.is_array() => (items.iter().enumerate())
            .for_each(|(at, it)| find_losses(format!("{path}[{at}]"), it, &kept[at], losses)),
        _ if stored != kept => losses.push(format!("{path} = {stored}")),
        _ => {}
    }
}

/// serde ignores a key that it does not know, so a renamed field would silently get its default.
#[test]
fn the_present_types_keep_every_value_of_a_migrated_record() {
    ["0.3.0", "0.4.0", "0.5.0"].into_iter().for_each(check_records_of);
}

fn check_records_of(release: &str) {
    let Etcd { values } = etcd_of(release);
    let lineage = RecordLineage::from_json(values["rotamax/history"].as_bytes()).unwrap();
    let mut losses = Vec::new();
    for (key, json) in &values {
        let Some(key) = key.strip_prefix("rotamax/state/") else { continue };
        let step = |json: Vec<u8>, version| migrate_record(version, key, &json).unwrap_or(json);
        let json = (lineage.migration().0..RECORDS.number()).fold(json.clone().into_bytes(), step);
        let kept = read_and_write(key.parse().unwrap(), &json);
        let kept = kept.unwrap_or_else(|error| panic!("{key} cannot be read: {error}"));
        find_losses(key.to_owned(), &serde_json::from_slice(&json).unwrap(), &kept, &mut losses);
    }
    assert!(losses.is_empty(), "rename or remove these in wire/src/migration.rs: {losses:#?}");
}
