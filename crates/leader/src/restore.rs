//! Rebuilds a new leader's state from the records that earlier leaders wrote to etcd.

use std::collections::BTreeMap;

use rotamax_base::{Error, Result};
use rotamax_wire::{
    JobId, Policy, SavedBlock, Users,
    pages::Pages,
    record::{ClusterRecord, JobKey, Key},
};
use serde::de::DeserializeOwned;

use crate::{
    accounts::Accounts,
    cluster::Cluster,
    committed_epochs::Committed,
    job::{Job, JobRecords},
    queue::JobQueue,
};

/// The records that have not been read yet. Any that remain at the end are stale, and are deleted.
struct Records(BTreeMap<Key, Vec<u8>>);

impl Records {
    fn take<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>> {
        let parse = |value: Vec<u8>| serde_json::from_slice(&value);
        self.0.remove(&key).map(parse).transpose().map_err(|error| Error::damaged(error).at(&key))
    }

    fn require<T: DeserializeOwned>(&mut self, key: Key) -> Result<T> {
        self.take(key.clone())?.ok_or_else(|| Error::damaged("the record is missing").at(key))
    }

    fn take_job(&mut self, id: JobId) -> Result<JobRecords> {
        let submission = self.require(Key::Job(id, JobKey::Submission))?;
        let mut job = JobRecords::new(submission, self.require(Key::Job(id, JobKey::Progress))?);
        job.data = self.take(Key::Job(id, JobKey::Data))?;
        job.files = self.take(Key::Job(id, JobKey::Files))?;
        job.schedule = self.take(Key::Job(id, JobKey::Schedule))?;
        job.parent = self.take(Key::Job(id, JobKey::Parent))?;
        for epoch in 1..=job.progress.committed_epoch {
            let mut blocks: Vec<SavedBlock> = Vec::new();
            for page in 0.. {
                let key = Key::Job(id, JobKey::Blocks(epoch, page));
                let Some(page) = self.take::<Vec<SavedBlock>>(key)? else { break };
                blocks.extend(page);
            }
            let view = self.require(Key::Job(id, JobKey::Epoch(epoch)))?;
            let normalizers = self.require(Key::Job(id, JobKey::Normalizers(epoch)))?;
            job.epochs.push(Committed { view, blocks, normalizers });
        }
        Ok(job)
    }
}

/// The parts of the leader's state that are restored outside its [`Cluster`].
pub(crate) struct Restored {
    pub record: ClusterRecord,
    pub jobs: JobQueue,
    pub accounts: Accounts,
}

/// Reads the records, and adds the members that they list to `cluster`. If there is no record of the
/// cluster itself, then the cluster is new, and gets the identity `new_id`.
pub(crate) fn restore(
    cluster: &mut Cluster,
    mut records: BTreeMap<Key, Vec<u8>>,
    new_id: u64,
) -> Result<Restored> {
    let keys: Vec<Key> = records.keys().cloned().collect();
    // A long record holds only a reference to its pages, which are joined here.
    for key in keys.iter().filter(|key| !matches!(key, Key::Page(..))) {
        let Some(pages) = Pages::referred_to_by(&records[key]) else { continue };
        let value = pages.join(|page| records.remove(page)).map_err(|error| error.at(key))?;
        records.insert(key.clone(), value);
        cluster.log.adopt_pages(key.clone(), pages);
    }
    let mut records = Records(records);
    let record = records.take(Key::Cluster)?.unwrap_or_else(|| {
        let record = ClusterRecord { id: new_id, next_job: 1, deleted: Default::default() };
        cluster.log.put(Key::Cluster, &record);
        record
    });
    cluster.members.set_absent(records.take(Key::Absent)?.unwrap_or_default());
    let policy: Policy = records.take(Key::Policy)?.unwrap_or_default();
    let (mut jobs, mut users, mut events) = (JobQueue::default(), Users::default(), Vec::new());
    for key in keys {
        match key {
            Key::Node(_) => cluster.members.restore(records.require(key)?),
            Key::User(_) => users.insert(records.require(key)?),
            Key::Event(_) => events.push(records.require(key)?),
            Key::Job(id, JobKey::Submission) => {
                jobs.insert(Job::restored(id, records.take_job(id)?, cluster));
            }
            _ => {}
        }
    }
    // The stale records include the last term's placements, which the election has fenced off.
    records.0.into_keys().for_each(|key| cluster.log.delete(key));
    Ok(Restored { record, jobs, accounts: Accounts::restored(users, policy, events) })
}
