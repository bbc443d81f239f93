//! Rewrites the records of an earlier version in etcd, before any leader uses them.
//! [`rotamax_wire::migration`] says what becomes of each record.
//!
//! Each transaction converts one record. It also stores a lineage with a new position, a new digest
//! and the key of that record. So the records are sound after every transaction, and the winner of
//! the next election goes on from the next key.
//!
//! The nodes' replicas need no migration of their own. The first leader afterwards replaces them,
//! and if a recovery restores one before then, the records are migrated again.

use std::{iter, sync::Arc};

use rotamax_base::{Error, FormatVersion, RELEASE, Result};
use rotamax_wire::{
    NodeSpec, RecordChange, RecordLineage,
    migration::migrate_record,
    pages::{MAX_VALUE_BYTES, Pages},
    record::StoredRecord,
};

use super::{Alarm, RecordReplica, Records};
use crate::etcd::{Fence, STATE_PREFIX};

/// The type of [`migrate_record`].
type Convert = fn(u32, &str, &[u8]) -> Option<Vec<u8>>;

impl RecordReplica {
    /// Raises the records by one version. It uses up the fence, so the caller must end its term.
    pub async fn migrate(
        &self,
        fence: Fence,
        records: Records,
        lineage: RecordLineage,
    ) -> Result<()> {
        if lineage.migration().1.is_empty() {
            check_stand_ins(&records)?;
        }
        self.check_members(fence, &records, &lineage).await?;
        let version = lineage.migration().0 + 1;
        tracing::info!("migrating etcd's records to version {version}");
        let transactions = transactions(&records, lineage, fence.owner(), migrate_record);
        for (sequence, changes) in (1..).zip(transactions) {
            self.write_page(fence, sequence, changes).await?;
        }
        tracing::info!("migrated etcd's records to version {version}");
        Ok(())
    }

    /// Fails if a member still runs another release, which the migration would shut out for good.
    /// Raises the alarm if a member has seen changes that these records lack.
    async fn check_members(
        &self,
        fence: Fence,
        records: &Records,
        lineage: &RecordLineage,
    ) -> Result<()> {
        let members =
            records.below("nodes/").flat_map(|(_, it)| serde_json::from_slice(&it.json()));
        let addresses = members.map(|node: NodeSpec| node.peer.address.to_string()).collect();
        for (address, answer) in self.scan_all(addresses, Some(fence)).await {
            match answer {
                Ok(node) => {
                    let seen = node.positions.latest;
                    if let Err(alarm) = Alarm::check(&node.name, seen, records, lineage) {
                        return Err(self.raise_alarm(fence, alarm).await);
                    }
                }
                Err(error) if error.message.contains(FormatVersion::REFUSED) => {
                    return Err(Error::bad_input(format!(
                        "rotamax {RELEASE} does not migrate the cluster while the node at {address} \
                         runs another release. Stop every node, and then start them all with one \
                         release ({error})"
                    )));
                }
                Err(_) => {}
            }
        }
        Ok(())
    }
}

/// Fails if a job still trains on [stand-ins](rotamax_wire::record::StandIns). They are the only form of some of
/// its rows, and no other release can read them.
fn check_stand_ins(records: &Records) -> Result<()> {
    for (key, _) in records.below("") {
        let Some(job) = key.strip_prefix("jobs/").and_then(|it| it.strip_suffix("/progress"))
        else {
            continue;
        };
        let progress = whole_value(records, key).and_then(|it| serde_json::from_slice(&it).ok());
        let progress: serde_json::Value = progress.unwrap_or_default();
        let has_ended = !progress["ended_at"].is_null()
            || !progress["failure"].is_null()
            || progress["cancelled"] == true;
        if let Some(release) = progress["stand_ins"]["release"].as_str().filter(|_| !has_ended) {
            return Err(Error::bad_input(format!(
                "rotamax {RELEASE} does not migrate the cluster, because job {job} trains on rows that \
                 were saved from a node's memory, which only release {release} can read. Nothing has \
                 been changed. Start the nodes with that release, wait for the job or cancel it, and \
                 upgrade then"
            )));
        }
    }
    Ok(())
}

/// Returns the transactions that raise `records` by one version, or finish an interrupted migration.
fn transactions(
    records: &Records,
    mut lineage: RecordLineage,
    writer: u64,
    convert: Convert,
) -> impl Iterator<Item = Vec<RecordChange>> + Send {
    let (version, done) = lineage.migration();
    let mut last_key = done.to_owned();
    let done = last_key.clone();
    let left =
        records.below("").filter(move |(key, _)| **key > *done && !key.starts_with("pages/"));
    let writes = left.flat_map(move |(key, _)| {
        let new = whole_value(records, key).and_then(|old| convert(version, key, &old));
        new.map_or(Vec::new(), |value| writes_for(key, value))
    });
    let mut sum = records.sum();
    writes.map(Some).chain([None]).map(move |write| {
        if let Some((key, _)) = write.as_ref().filter(|(key, _)| !key.starts_with("pages/")) {
            last_key.clone_from(key);
        }
        lineage.note_migrated(version, write.is_some().then(|| last_key.clone()));
        let change = write.map(|(key, value)| (format!("{STATE_PREFIX}{key}"), Some(value)));
        records.seal(Vec::from_iter(change), &mut lineage, &mut sum, writer)
    })
}

/// Returns a record's JSON, joined from its pages if it is long. It is `None` if a page is missing.
fn whole_value(records: &Records, key: &str) -> Option<Vec<u8>> {
    let read = |key: &str| Some(records.get(&format!("{STATE_PREFIX}{key}"))?.to_vec());
    let stored = read(key)?;
    match Pages::referred_to_by(&stored) {
        Some(pages) => pages.join(|page| read(&page.to_string())).ok(),
        None => Some(stored),
    }
}

/// Returns the writes that store a record, any pages first. The next leader deletes its old pages.
fn writes_for(key: &str, value: Vec<u8>) -> Vec<(String, Arc<[u8]>)> {
    let Some(pages) = Pages::for_value(&key, &value) else {
        return vec![(key.to_owned(), value.into())];
    };
    let reference = serde_json::to_vec(&pages).expect("records are plain data");
    let parts = pages.keys().zip(value.chunks(MAX_VALUE_BYTES));
    let parts = parts.map(|(page, bytes)| (page.to_string(), bytes.into()));
    parts.chain(iter::once((key.to_owned(), reference.into()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A record that is converted twice, or not at all, shows it by its length.
    fn double(_: u32, key: &str, json: &[u8]) -> Option<Vec<u8>> {
        key.starts_with("jobs/").then(|| json.repeat(2))
    }

    /// One record stays, one is short, one grows into pages, and one has pages already.
    const LENGTHS: [(&str, usize, usize); 4] = [
        ("cluster", 10, 10),
        ("jobs/1/progress", 10, 20),
        ("jobs/1/submission", MAX_VALUE_BYTES, 2 * MAX_VALUE_BYTES),
        ("jobs/2/data", MAX_VALUE_BYTES + 1, 2 * MAX_VALUE_BYTES + 2),
    ];

    fn records_of_version_3() -> Records {
        let (mut records, mut lineage) = (Records::default(), RecordLineage::new(7));
        lineage.note_migrated(2, None);
        // The migration's writer is then the one that moves the earliest writers to the archive.
        (1..64).for_each(|writer| lineage.advance(writer));
        let writes = LENGTHS.iter().flat_map(|&(key, bytes, _)| writes_for(key, vec![b'1'; bytes]));
        let changes = writes.map(|(key, value)| (format!("{STATE_PREFIX}{key}"), Some(value)));
        let changes = records.seal(changes.collect(), &mut lineage, &mut Default::default(), 64);
        changes.into_iter().for_each(|change| records.apply(change));
        records
    }

    /// Applies up to `most` transactions, and returns how many there were.
    fn migrate(records: &mut Records, writer: u64, most: usize) -> usize {
        let lineage = records.lineage().unwrap().unwrap();
        let all = Vec::from_iter(transactions(records, lineage, writer, double).take(most));
        for changes in &all {
            changes.iter().for_each(|change| records.apply(change.clone()));
            records.lineage().expect("the records match their digest");
        }
        all.len()
    }

    #[test]
    fn each_record_is_converted_once_wherever_the_migration_is_interrupted() {
        let count = migrate(&mut records_of_version_3(), 100, usize::MAX);
        assert_eq!(count, 9);
        for (first, second) in (0..count).flat_map(|first| (0..count).map(move |it| (first, it))) {
            let mut records = records_of_version_3();
            let replica = records.lineage().unwrap().unwrap().position();
            for (writer, most) in [(100, first), (101, second), (102, usize::MAX)] {
                if records.lineage().unwrap().unwrap().migration().0 == 3 {
                    migrate(&mut records, writer, most);
                }
            }
            for (key, _, bytes) in LENGTHS {
                assert_eq!(whole_value(&records, key).unwrap().len(), bytes, "{key}");
            }
            let lineage = records.lineage().unwrap().unwrap();
            assert_eq!(lineage.migration(), (4, ""));
            assert!(lineage.lists(replica));
        }
    }

    #[test]
    fn no_migration_begins_while_a_job_trains_on_rows_from_a_memory() {
        let check = |progress: &str| {
            let mut records = Records::default();
            let key = format!("{STATE_PREFIX}jobs/4/progress");
            records.apply((key, Some(progress.as_bytes().into())));
            check_stand_ins(&records)
        };
        let stand_ins = r#""stand_ins":{"release":"0.11.0","blocks":{}}"#;
        let refusal = check(&format!(r#"{{"cancelled":false,"ended_at":null,{stand_ins}}}"#));
        assert!(refusal.unwrap_err().message.contains("job 4 trains on rows"));
        for end in [r#""ended_at":5"#, r#""cancelled":true"#, r#""failure":{}"#] {
            assert_eq!(check(&format!("{{{end},{stand_ins}}}")), Ok(()));
        }
        assert_eq!(check(r#"{"cancelled":false}"#), Ok(()));
    }

    #[test]
    fn the_first_transaction_shuts_the_former_release_out() {
        let mut records = records_of_version_3();
        migrate(&mut records, 100, 1);
        assert!(records.get(crate::LINEAGE_KEY).unwrap().starts_with(br#"{"version":4,"#));
    }
}
