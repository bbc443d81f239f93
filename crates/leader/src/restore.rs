//! Rebuilds a new leader's state from the records that earlier leaders wrote to etcd.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::fingerprint;
use rotamax_base::{Error, Result};
use rotamax_wire::{
    AuditEvent, ExpiryStart, JobId, Policy, SavedBlock, Source, Users,
    pages::Pages,
    record::{AbsentNode, ClusterRecord, Dropped, JobKey, Key, Progress, StoredRecord},
};
use serde::de::DeserializeOwned;

use crate::{
    accounts::Accounts,
    cluster::Cluster,
    committed_epochs::Committed,
    job::{Job, JobRecords},
    own_memory::OwnMemory,
    queue::JobQueue,
};

/// The records that have not been read yet. Any that remain at the end are stale, and are deleted.
struct Records(BTreeMap<Key, Box<dyn StoredRecord>>);

fn parse<T: DeserializeOwned>(key: &Key, json: &[u8]) -> Result<T> {
    // The reference to a long record's pages has been replaced by them, if they were all there.
    if Pages::referred_to_by(json).is_some() {
        return Err(Error::damaged("a page of this long record is missing from etcd").at(key));
    }
    serde_json::from_slice(json).map_err(|error| Error::damaged(error).at(key))
}

fn missing(key: Key) -> Error {
    Error::damaged("the record is missing").at(key)
}

impl Records {
    fn take<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>> {
        self.0.remove(&key).map(|json| parse(&key, &json.json())).transpose()
    }

    fn require<T: DeserializeOwned>(&mut self, key: Key) -> Result<T> {
        self.take(key.clone())?.ok_or_else(|| missing(key))
    }

    /// Takes a record that the cluster can do without. If it cannot be read, it is left in etcd.
    fn take_if_readable<T: DeserializeOwned>(&mut self, key: Key) -> Option<T> {
        self.take(key).inspect_err(|error| tracing::error!("ignoring {error}")).ok().flatten()
    }

    /// Takes all of a job's records. If they cannot be used, the job is set aside.
    fn take_job(&mut self, id: JobId, events: &[AuditEvent], cluster: &Cluster) -> Job {
        let keys = Key::Job(id, JobKey::Submission)..Key::Job(id + 1, JobKey::Submission);
        let values = self.0.extract_if(keys, |_, _| true).map(|(key, json)| match key {
            Key::Job(_, key) => (key, json),
            _ => unreachable!("a job's keys are next to each other"),
        });
        let mut stored = StoredJob { id, values: values.collect(), read: BTreeSet::new() };
        let records = match stored.read_all() {
            Ok(records) => records,
            Err(error) => return Job::damaged(id, &stored.values, &error, events, cluster),
        };
        let stale = stored.values.into_iter().filter(|(key, _)| !stored.read.contains(key));
        self.0.extend(stale.map(|(key, json)| (Key::Job(id, key), json)));
        Job::restored(id, records, cluster)
    }
}

/// One job's records as etcd has them, and which of them have been read.
struct StoredJob {
    id: JobId,
    values: BTreeMap<JobKey, Box<dyn StoredRecord>>,
    read: BTreeSet<JobKey>,
}

impl StoredJob {
    fn get<T: DeserializeOwned>(&mut self, key: JobKey) -> Result<Option<T>> {
        self.read.insert(key);
        self.values.get(&key).map(|it| parse(&Key::Job(self.id, key), &it.json())).transpose()
    }

    fn require<T: DeserializeOwned>(&mut self, key: JobKey) -> Result<T> {
        self.get(key)?.ok_or_else(|| missing(Key::Job(self.id, key)))
    }

    fn read_all(&mut self) -> Result<JobRecords> {
        let submission = self.require(JobKey::Submission)?;
        let mut job = JobRecords::new(submission, self.require(JobKey::Progress)?);
        job.files = self.get(JobKey::Files)?;
        if let Some(names) = job.progress.place_for_names() {
            *names = self.get(JobKey::FileNames)?;
        }
        if let Some(dropped) = job.progress.dropped {
            job.data =
                (dropped == Dropped::Model).then(|| self.require(JobKey::Data)).transpose()?;
            for epoch in 1..=job.progress.committed_epoch {
                let view = self.require(JobKey::Epoch(epoch))?;
                job.epochs.push(Committed::new(view, Vec::new(), Vec::new()));
            }
            return Ok(job);
        }
        job.data = self.get(JobKey::Data)?;
        job.scoring = self.get(JobKey::Scoring)?;
        job.schedule = self.get(JobKey::Schedule)?;
        job.parent = self.get(JobKey::Parent)?;
        for epoch in 1..=job.progress.committed_epoch {
            let mut blocks: Vec<SavedBlock> = Vec::new();
            for page in 0.. {
                let key = JobKey::Blocks(epoch, page);
                let Some(page) = self.get::<Vec<SavedBlock>>(key)? else { break };
                blocks.extend(page);
            }
            blocks.shrink_to_fit();
            let view = self.require(JobKey::Epoch(epoch))?;
            let normalizers = self.require(JobKey::Normalizers(epoch))?;
            job.epochs.push(Committed::new(view, blocks, normalizers));
        }
        self.check(&job).map(|()| job)
    }

    /// Fails if the records do not fit together. A leader would take the objects that they fail to
    /// name for garbage.
    fn check(&self, job: &JobRecords) -> Result<()> {
        let (key, epoch) = (|key| Key::Job(self.id, key), job.progress.committed_epoch);
        let has_borrowed_data = matches!(job.submission.source, Source::SameAs(_));
        // A job that has ended without being admitted gives up its data and its parent.
        let Progress { shape, cancelled, failure, .. } = &job.progress;
        let keeps_inputs = shape.is_some() || (!cancelled && failure.is_none());
        for (needed, is_needed) in [
            (JobKey::Schedule, epoch > 0),
            (JobKey::Scoring, job.progress.scoring.is_some()),
            (JobKey::Data, job.schedule.is_some() || (has_borrowed_data && keeps_inputs)),
            (JobKey::Parent, job.submission.config.parent.is_some() && keeps_inputs),
        ] {
            if is_needed && !self.values.contains_key(&needed) {
                return Err(missing(key(needed)));
            }
        }
        if self.values.contains_key(&JobKey::Epoch(epoch + 1)) {
            let problem = format!("it has {epoch} committed epochs, but a later one is recorded");
            return Err(Error::damaged(problem).at(key(JobKey::Progress)));
        }
        let Some((last, data)) = job.epochs.last().zip(job.data.as_ref()) else { return Ok(()) };
        let digests = Vec::from_iter(last.blocks.iter().map(|block| block.object.digest));
        let catalogue = job.progress.catalogue_digest(data, &job.submission.config);
        if fingerprint(Some(catalogue), &digests) != last.view.fingerprint {
            let problem = "its fingerprint is not that of the recorded catalogue and class blocks";
            return Err(Error::damaged(problem).at(key(JobKey::Epoch(epoch))));
        }
        let may_be_dropped = |it: &Committed| !it.is_listed() && !job.submission.keep_epochs;
        let is_short = |it: &&Committed| it.blocks.len() < last.blocks.len() && !may_be_dropped(it);
        match job.epochs.iter().find(is_short) {
            Some(it) => {
                Err(missing(key(JobKey::Blocks(it.view.epoch, it.list_keys().count() as u32))))
            }
            None => Ok(()),
        }
    }
}

/// The parts of the leader's state that are restored outside its [`Cluster`].
pub(crate) struct Restored {
    pub record: ClusterRecord,
    pub jobs: JobQueue,
    pub accounts: Accounts,
    pub memory: OwnMemory,
}

/// Reads the records, and adds the members that they list to `cluster`. If there is no record of the
/// cluster itself, then the cluster is new, and gets the identity `new_id`. After a recovery, a new
/// era gets `era_id`.
pub(crate) fn restore(
    cluster: &mut Cluster,
    mut records: BTreeMap<Key, Box<dyn StoredRecord>>,
    (new_id, era_id): (u64, u64),
) -> Result<Restored> {
    let keys: Vec<Key> = records.keys().cloned().collect();
    // A long record holds only a reference to its pages, which are joined here.
    for key in keys.iter().filter(|key| !matches!(key, Key::Page(..))) {
        let Some(pages) = Pages::referred_to_by(&records[key].json()) else { continue };
        let Ok(value) = pages.join(|page| Some(records.remove(page)?.json().into_owned())) else {
            continue;
        };
        records.insert(key.clone(), Box::new(value));
        cluster.log.adopt_pages(key.clone(), pages);
    }
    let mut records = Records(records);
    let mut record = records.take(Key::Cluster)?.unwrap_or_else(|| {
        let record = ClusterRecord::new(new_id);
        cluster.log.put(Key::Cluster, &record);
        record
    });
    let unknown = |name| AbsentNode { name, address: None, is_displaced: false };
    let absent = keys.iter().filter_map(|key| {
        let Key::Absent(name) = key else { return None };
        Some(records.take_if_readable(key.clone()).unwrap_or_else(|| unknown(name.clone())))
    });
    cluster.members.set_absent(absent.collect());
    let memory = OwnMemory::new(records.take_if_readable(Key::LeaderMemory).unwrap_or_default());
    let policy: Policy = records.take(Key::Policy)?.unwrap_or_default();
    if policy.expiry_start == ExpiryStart::UndatedRecovery {
        record.names.begin_era(record.next_job, era_id);
        cluster.log.put(Key::Cluster, &record);
    }
    let (mut jobs, mut users, mut events) = (JobQueue::default(), Users::default(), Vec::new());
    let mut job_ids = Vec::new();
    for key in keys {
        match key {
            Key::Node(name) => match records.take_if_readable(Key::Node(name.clone())) {
                Some(spec) => cluster.members.restore(spec),
                // Its record is written again when it joins.
                None => cluster.change_absent(|nodes| _ = nodes.insert(unknown(name))),
            },
            Key::User(_) => users.insert(records.require(key)?),
            Key::Event(_) => events.extend(records.take_if_readable(key)),
            Key::Job(id, JobKey::Submission) => job_ids.push(id),
            _ => {}
        }
    }
    for id in job_ids {
        let mut job = records.take_job(id, &events, cluster);
        job.leave_other_recipe(cluster);
        jobs.insert(job);
    }
    complete_parents(cluster, &mut jobs);
    complete_inputs(cluster, &mut jobs);
    if jobs.iter().any(Job::is_damaged) {
        // The pages that no record refers to may be those of a damaged one.
        records.0.retain(|key, _| !matches!(key, Key::Page(..)));
    }
    // The stale records include the last term's placements, which the election has fenced off.
    records.0.into_keys().for_each(|key| cluster.log.delete(key));
    Ok(Restored { record, jobs, memory, accounts: Accounts::restored(users, policy, events) })
}

/// Releases before 0.7.0 did not record how a warm start's parent was trained. Its own job may still know.
fn complete_parents(cluster: &mut Cluster, jobs: &mut JobQueue) {
    let origin_for = |child: &Job| {
        let fingerprint = child.parent_without_origin()?;
        let parent = jobs.get(child.submission().parent?)?;
        Some((child.id(), parent.model_as_parent(cluster, fingerprint).ok()?.origin?))
    };
    for (id, origin) in Vec::from_iter(jobs.iter().filter_map(origin_for)) {
        jobs.get_mut(id).expect("it has just been listed").set_origin_of_parent(cluster, origin);
    }
}

/// Before release 0.8.0, a job with `--data-of` did not record what identifies its files. It takes that from
/// the first job, while that is there.
fn complete_inputs(cluster: &mut Cluster, jobs: &mut JobQueue) {
    let knows = |job: &Job| job.progress().input.is_some() || job.progress().files_digest.is_some();
    for id in Vec::from_iter(jobs.iter().filter(|it| !knows(it) && !it.is_damaged()).map(Job::id)) {
        if let Some(rotamax_wire::Source::SameAs(first)) =
            jobs.get(id).map(|it| &it.submission().source)
            && let Some(theirs) =
                jobs.get(*first).filter(|it| knows(it)).map(|it| it.progress().clone())
        {
            jobs.get_mut(id).expect("it has just been listed").take_input_of(cluster, theirs);
        }
    }
}
