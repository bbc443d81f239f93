//! A new leader's first step: reading back what its predecessors wrote.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, Result};
use rotamax_wire::{
    JobId, SavedBlock,
    pages::Pages,
    record::{JobKey, Key},
};
use serde::de::DeserializeOwned;

use crate::{
    Leader,
    committed_epochs::Committed,
    job::{Job, JobRecords},
};

/// Records are taken out as they are used. What is left over is stale, and is deleted.
struct Records(BTreeMap<Key, Vec<u8>>);

impl Records {
    fn take<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>> {
        let parse = |value: Vec<u8>| serde_json::from_slice(&value);
        self.0.remove(&key).map(parse).transpose().map_err(|error| Error::damaged(error).at(&key))
    }

    fn require<T: DeserializeOwned>(&mut self, job: JobId, key: JobKey) -> Result<T> {
        let key = Key::Job(job, key);
        self.take(key.clone())?.ok_or_else(|| Error::damaged("the record is missing").at(key))
    }

    fn take_job(&mut self, id: JobId) -> Result<JobRecords> {
        let submission = self.require(id, JobKey::Submission)?;
        let mut job = JobRecords::new(submission, self.require(id, JobKey::Progress)?);
        job.data = self.take(Key::Job(id, JobKey::Data))?;
        job.schedule = self.take(Key::Job(id, JobKey::Schedule))?;
        job.parent = self.take(Key::Job(id, JobKey::Parent))?;
        for epoch in 1..=job.progress.committed_epoch {
            let mut blocks: Vec<SavedBlock> = Vec::new();
            for page in 0.. {
                let key = Key::Job(id, JobKey::Blocks(epoch, page));
                let Some(page) = self.take::<Vec<SavedBlock>>(key)? else { break };
                blocks.extend(page);
            }
            let view = self.require(id, JobKey::Epoch(epoch))?;
            let normalizers = self.require(id, JobKey::Normalizers(epoch))?;
            job.epochs.push(Committed { view, blocks, normalizers });
        }
        Ok(job)
    }
}

impl Leader {
    pub(crate) fn restore(&mut self, mut records: BTreeMap<Key, Vec<u8>>) -> Result<()> {
        let keys: Vec<Key> = records.keys().cloned().collect();
        for key in keys.iter().filter(|key| !matches!(key, Key::Page(..))) {
            let Some(pages) = Pages::referred_to_by(&records[key]) else { continue };
            let value = pages.join(|page| records.remove(page)).map_err(|error| error.at(key))?;
            records.insert(key.clone(), value);
            self.cluster.log.adopt_pages(key.clone(), pages);
        }
        let mut records = Records(records);
        match records.take(Key::Cluster)? {
            Some(record) => self.record = record,
            None => self.cluster.log.put(Key::Cluster, &self.record),
        }
        for key in keys {
            match &key {
                Key::Node(_) => {
                    self.cluster.members.restore(records.take(key)?.expect("it was listed"));
                }
                Key::User(_) => {
                    Arc::make_mut(&mut self.users)
                        .insert(records.take(key)?.expect("it was listed"));
                }
                Key::Policy => self.policy = records.take(key)?.expect("it was listed"),
                Key::Event(_) => self.audit.restore(records.take(key)?.expect("it was listed")),
                &Key::Job(id, JobKey::Submission) => {
                    self.jobs.insert(Job::restored(id, records.take_job(id)?, &self.cluster));
                }
                _ => {}
            }
        }
        // Among them are the placements of the last term, which the election has already fenced off.
        records.0.into_keys().for_each(|key| self.cluster.log.delete(key));
        Ok(())
    }
}
