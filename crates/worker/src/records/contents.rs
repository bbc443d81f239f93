//! The leader's records as keys and values in memory, and how changes to them are cut into pages.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, Result};
use rotamax_runtime::KeyValue;
use rotamax_wire::{
    ExpiryStart, JobId, LogPosition, NodeName, Policy, RecordChange, RecordLineage, RecordSum,
    Users, Withdrawal,
    record::{ClusterRecord, Key, StoredRecord},
    versions::RECORDS,
};

use super::value::Value;
use crate::etcd::{ARCHIVE_KEY, LINEAGE_KEY, STATE_PREFIX};

/// A page stays below etcd's default limits of 128 operations and 1.5 MiB in one request. It is far
/// below the second, because a leader holds a page in a buffer for each replica.
const PAGE_CHANGES: usize = 100;
const PAGE_BYTES: usize = 256 << 10;

/// Cuts changes into pages that each fit in one message, and in one etcd transaction.
pub(super) fn into_pages(
    changes: impl IntoIterator<Item = RecordChange>,
) -> Vec<Vec<RecordChange>> {
    into_pages_by(changes, |value| value.len())
}

/// Like [`into_pages`], for values in any form. `length` gives the size that one has in etcd.
pub(super) fn into_pages_by<V>(
    changes: impl IntoIterator<Item = (String, Option<V>)>,
    length: fn(&V) -> usize,
) -> Vec<Vec<(String, Option<V>)>> {
    let (mut pages, mut page_bytes) = (Vec::<Vec<_>>::new(), 0);
    for change in changes {
        let bytes = change.1.as_ref().map_or(0, length);
        let has_capacity = page_bytes + bytes <= PAGE_BYTES;
        match pages.last_mut().filter(|page| has_capacity && page.len() < PAGE_CHANGES) {
            Some(page) => {
                page.push(change);
                page_bytes += bytes;
            }
            None => {
                pages.push(vec![change]);
                page_bytes = bytes;
            }
        }
    }
    pages
}

/// Whether this key of etcd is one of the [`Records`].
pub(super) fn is_record(key: &str) -> bool {
    key.starts_with(STATE_PREFIX) || [LINEAGE_KEY, ARCHIVE_KEY].contains(&key)
}

/// The leader's state and its lineage, by their etcd keys.
#[derive(Default)]
pub(crate) struct Records(pub(super) BTreeMap<String, Value>);

impl Records {
    /// Keeps those of `found` that are records.
    #[cfg(test)]
    pub fn from_etcd(found: Vec<KeyValue>) -> Self {
        let mut records = Self::default();
        found.into_iter().for_each(|it| records.add_from_etcd(it, false));
        records
    }

    /// Keeps `found` if it is a record. With `compresses`, that takes less memory and more time.
    pub fn add_from_etcd(&mut self, KeyValue { key, value, .. }: KeyValue, compresses: bool) {
        if is_record(&key) {
            let value =
                if compresses { Value::compressed(value) } else { Value::Plain(value.into()) };
            self.0.insert(key, value);
        }
    }

    pub(super) fn get(&self, key: &str) -> Option<Arc<[u8]>> {
        self.0.get(key).map(Value::to_plain)
    }

    /// Returns the lineage, or `None` if there are no records. Records of an unknown version are an
    /// error of the kind `BadInput`, and records that do not match their digest one of `Damaged`.
    pub fn lineage(&self) -> Result<Option<RecordLineage>> {
        match self.get(LINEAGE_KEY) {
            Some(json) => {
                let lineage = RecordLineage::from_json(&json)?;
                lineage.check(self.sum())?;
                match self.get(ARCHIVE_KEY) {
                    Some(archive) => lineage.with_archive(&archive).map(Some),
                    None => Ok(Some(lineage)),
                }
            }
            None if self.0.is_empty() => Ok(None),
            // Version 1 had no lineage.
            None => RECORDS.check(1).map(|()| None),
        }
    }

    /// Returns the position that the lineage gives, even if the records are damaged.
    pub(super) fn unchecked_position(&self) -> Option<LogPosition> {
        Some(RecordLineage::from_json(&self.get(LINEAGE_KEY)?).ok()?.position())
    }

    /// Returns the sum of all the records but the lineage.
    pub(super) fn sum(&self) -> RecordSum {
        let mut sum = RecordSum::default();
        let state = self.0.iter().filter(|(key, _)| *key != LINEAGE_KEY);
        state.for_each(|(key, value)| sum.toggle(key, &value.json()));
        sum
    }

    /// Moves `lineage` and `sum` on by one transaction of `writer`, which makes these changes to
    /// different keys. Returns the changes, with those that store the lineage.
    pub(super) fn seal(
        &self,
        mut changes: Vec<RecordChange>,
        lineage: &mut RecordLineage,
        sum: &mut RecordSum,
        writer: u64,
    ) -> Vec<RecordChange> {
        let before = lineage.clone();
        lineage.advance(writer);
        let archive = lineage.archive_since(&before);
        changes.extend(archive.map(|json| (ARCHIVE_KEY.to_owned(), Some(json.into()))));
        for (key, value) in &changes {
            self.get(key).iter().chain(value).for_each(|value| sum.toggle(key, value));
        }
        changes.push((LINEAGE_KEY.to_owned(), Some(lineage.to_json(*sum).into())));
        changes
    }

    /// Returns the changes that turn these records into `other`.
    pub(super) fn changes_to(&self, other: &Self) -> Vec<RecordChange> {
        let gone = self.0.keys().filter(|key| !other.0.contains_key(*key));
        let differing = other.all().filter(|(key, value)| self.get(key) != *value);
        gone.map(|key| (key.clone(), None)).chain(differing).collect()
    }

    /// Returns the records in the form that a new leader reads.
    pub fn state(&self) -> Result<BTreeMap<Key, Value>> {
        let state = self.below("");
        state.map(|(key, value)| Ok((key.parse()?, value.clone()))).collect()
    }

    /// Returns the records whose keys begin with `STATE_PREFIX` and then `prefix`. Both are removed
    /// from the keys.
    pub(super) fn below<'a>(
        &'a self,
        prefix: &str,
    ) -> impl Iterator<Item = (&'a str, &'a Value)> + use<'a> {
        let prefix = format!("{STATE_PREFIX}{prefix}");
        let rest = self.0.range(prefix.clone()..);
        rest.map_while(move |(key, value)| Some((key.strip_prefix(&prefix)?, value)))
    }

    pub(super) fn apply(&mut self, (key, value): RecordChange) {
        match value {
            Some(value) => self.0.insert(key, Value::Plain(value)),
            None => self.0.remove(&key),
        };
    }

    pub(super) fn all(&self) -> impl Iterator<Item = RecordChange> {
        self.0.iter().map(|(key, value)| (key.clone(), Some(value.to_plain())))
    }

    pub(super) fn cluster_record(&self) -> Result<Option<ClusterRecord>> {
        let json = self.get(&format!("{STATE_PREFIX}{}", Key::Cluster));
        json.map(|json| serde_json::from_slice(&json).map_err(Error::damaged)).transpose()
    }

    /// Returns the records, other than the lineage, that a recovery may alter if it revokes nobody.
    pub(super) fn altered_by_recovery(&self) -> impl Iterator<Item = RecordChange> {
        let keys = [Key::Cluster, Key::Policy].map(|key| format!("{STATE_PREFIX}{key}"));
        let keys = keys.into_iter().chain([ARCHIVE_KEY.to_owned()]);
        keys.filter_map(|key| Some((key.clone(), Some(self.get(&key)?))))
    }

    /// Returns whether a job has ever been submitted. If none has, the records are safe to
    /// overwrite.
    pub(super) fn have_had_jobs(&self) -> bool {
        self.cluster_record().map_or(true, |record| record.is_some_and(|it| it.next_job > 1))
    }

    /// Returns the number that the next job will get.
    pub(super) fn next_job(&self) -> Result<JobId> {
        Ok(self.cluster_record()?.map_or(1, |record| record.next_job))
    }

    /// Gives every job its whole time again before it expires. The policy is marked even if it has no
    /// expiry, because a backup may be from before one was set.
    pub(super) fn restart_expiry(&mut self) {
        let key = format!("{STATE_PREFIX}{}", Key::Policy);
        let policy = self.get(&key).map_or(Ok(Policy::default()), |it| serde_json::from_slice(&it));
        if let Ok(policy) = policy {
            let policy = Policy { expiry_start: ExpiryStart::UndatedRecovery, ..policy };
            let json = serde_json::to_vec(&policy).expect("records are plain data");
            self.apply((key, Some(json.into())));
        }
    }

    /// Notes where a member is now. A restored backup names the nodes of the cluster that it was copied from.
    pub(super) fn move_node(&mut self, name: &NodeName, address: &str) {
        let key = format!("{STATE_PREFIX}{}", Key::Node(name.clone()));
        // The record may be of an earlier version, so nothing else in it is touched.
        let node = self.get(&key).and_then(|it| serde_json::from_slice(&it).ok());
        let mut node: serde_json::Value = node.unwrap_or_default();
        if let Some(known) = node.pointer_mut("/peer/address").filter(|it| **it != address) {
            *known = address.into();
            self.apply((key, Some(node.to_string().into_bytes().into())));
        }
    }

    /// Revokes the users whose withdrawn certificates these records would accept, and returns their names.
    pub(super) fn revoke<'a>(
        &mut self,
        withdrawals: impl Iterator<Item = &'a Withdrawal>,
    ) -> Vec<String> {
        let mut names = Vec::new();
        for withdrawal in withdrawals {
            let name = &withdrawal.certificate.name;
            let key = format!("{STATE_PREFIX}{}", Key::User(name.clone()));
            let mut users = Users::default();
            if let Some(user) = self.get(&key).and_then(|it| serde_json::from_slice(&it).ok()) {
                users.insert(user);
            }
            if let Some(user) = withdrawal.missing_from(&users) {
                let json = serde_json::to_vec(&user).expect("records are plain data");
                self.apply((key, Some(json.into())));
                names.push(name.clone());
            }
        }
        names
    }

    /// Makes sure that no job number below `next_job` is given out.
    pub(super) fn skip_job_numbers_below(&mut self, next_job: JobId) -> Result<()> {
        if let Some(mut record) = self.cluster_record()?.filter(|it| it.next_job < next_job) {
            record.next_job = next_job;
            let json = serde_json::to_vec(&record).expect("records are plain data");
            self.apply((format!("{STATE_PREFIX}{}", Key::Cluster), Some(json.into())));
        }
        Ok(())
    }
}
