//! A job of which some record cannot be read.
//!
//! It must not stop the other jobs, and nothing may be destroyed on the word of records that are
//! known to be wrong. So it is set aside: it is listed and can be deleted, nothing is run for it,
//! its records are left as they are, and every object that may be its own is kept. A later leader that
//! can use the record takes the job up again.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{
    AuditAction, AuditEvent, JobId, JobState, Object, Source, Submission,
    limits::printable,
    record::{JobKey, Progress, StoredRecord},
};

use super::{Job, JobRecords};
use crate::{
    SessionId,
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
    replicas::Replica,
};

const DIGEST_CHARS: usize = 64;

/// What is known of a job whose records cannot all be read.
pub(super) struct Damage {
    error: Error,
    /// The state in which the job ended, if that can still be read, and otherwise `Damaged`.
    pub state: JobState,
    /// The keys of all its records.
    pub keys: Vec<JobKey>,
    /// Every hash that is written in its records.
    named: BTreeSet<Digest>,
    /// The hashes of the objects that nodes had when they joined, or that they cannot read. The
    /// damaged record may have named any of them, even one that another job uses too.
    brought: BTreeSet<Digest>,
    /// The objects that it kept at the last review.
    objects: Vec<Object>,
    /// The sessions whose copies have been looked through.
    sessions: BTreeSet<SessionId>,
    /// How many reports of deferred copies had arrived by then. Nodes have brought those too.
    deferred_replies: u64,
}

impl Damage {
    pub fn objects(&self) -> &[Object] {
        &self.objects
    }

    pub fn named(&self) -> &BTreeSet<Digest> {
        &self.named
    }
}

impl Job {
    /// A job that has these `records`, and of which `error` says why they cannot be used. `events`
    /// is the audit log, which also knows the job's name and owner.
    pub fn damaged(
        id: JobId,
        records: &BTreeMap<JobKey, Box<dyn StoredRecord>>,
        error: &Error,
        events: &[AuditEvent],
        cluster: &Cluster,
    ) -> Self {
        let error = Error::damaged(printable(&format!(
            "job {id} is set aside, because one of its records in etcd cannot be used. Its objects \
             are kept. Please report this as a bug, and delete the job if you can do without it: \
             {error}"
        )));
        tracing::error!("{error}");
        let json = |key| records.get(&key).map_or(Cow::default(), |record| record.json());
        let submission: Option<Submission> = serde_json::from_slice(&json(JobKey::Submission)).ok();
        let progress: Option<Progress> = serde_json::from_slice(&json(JobKey::Progress)).ok();
        let epochs = records.keys().filter_map(|key| match key {
            JobKey::Epoch(epoch) => Some(*epoch),
            _ => None,
        });
        let committed_epoch = epochs.max().unwrap_or(0);
        let chosen_epochs = progress.as_ref().and_then(|it| it.chosen_epochs);
        let last_epoch =
            |it: &Submission| it.config.last_epoch_with(chosen_epochs.or(it.config.epochs));
        let state = match (&progress, &submission) {
            (Some(Progress { failure: Some(_), .. }), _) => JobState::Failed,
            (Some(Progress { cancelled: true, .. }), _) => JobState::Cancelled,
            (_, Some(it)) if committed_epoch == last_epoch(it) => JobState::Done,
            _ => JobState::Damaged,
        };
        let Progress { kept, submitted_at, .. } = progress.unwrap_or_default();
        // The failure keeps all the code that runs jobs away from this one. It is never recorded.
        let failure = Some(error.clone());
        let progress =
            Progress { committed_epoch, failure, kept, submitted_at, ..Progress::default() };
        let submission =
            submission.unwrap_or_else(|| stand_in(id, &json(JobKey::Submission), events));
        let damage = Damage {
            error,
            state,
            keys: records.keys().copied().collect(),
            brought: BTreeSet::new(),
            named: records
                .values()
                .flat_map(|record| Vec::from_iter(digests_in(&record.json())))
                .collect(),
            objects: Vec::new(),
            sessions: BTreeSet::new(),
            deferred_replies: 0,
        };
        let job = Self::restored(id, JobRecords::new(submission, progress), cluster);
        Self { damage: Some(Box::new(damage)), ..job }
    }

    /// Whether it has been set aside.
    pub fn is_damaged(&self) -> bool {
        self.damage.is_some()
    }

    /// Fails if it has been set aside. It can then only be listed and deleted.
    pub fn check_undamaged(&self) -> Result<()> {
        // A client would take the kind `Damaged` for a fault on the way, and try again.
        self.damage.as_ref().map_or(Ok(()), |damage| Err(Error::not_found(&damage.error)))
    }

    /// If the job is set aside, adds every object that may be its own to `desired`, which must
    /// already have those of the other jobs.
    pub fn keep_objects_if_damaged(&mut self, cluster: &Cluster, desired: &mut DesiredObjects) {
        let Some(damage) = &mut self.damage else { return };
        let sessions = BTreeSet::from_iter(cluster.members.up().filter_map(|it| it.session));
        let (replicas, unreadable) = (&cluster.replicas, cluster.replicas.set_aside());
        damage.brought.extend(unreadable.iter().map(|it| it.copy.object.digest));
        let replies = replicas.deferred().replies();
        if !sessions.is_subset(&damage.sessions) || replies != damage.deferred_replies {
            let saved = replicas.by_object().filter(|(_, all)| all.iter().any(Replica::is_fsynced));
            damage.brought.extend(saved.map(|(digest, _)| digest));
            (damage.sessions, damage.deferred_replies) = (sessions, replies);
        }
        let object = |digest| {
            let readable = replicas.of(digest).iter().map(|it| it.copy.object);
            readable.chain(unreadable.of(digest).iter().map(|it| it.copy.object)).next()
        };
        let wanted = desired.digests();
        let unclaimed = damage.brought.difference(&wanted).filter(|it| !damage.named.contains(it));
        damage.objects = damage.named.iter().chain(unclaimed).filter_map(object).collect();
        desired.add(&damage.objects, DesiredReplicas::saved(self.submission.replicas));
    }
}

/// Finds the hashes in a record, without relying on its being JSON.
fn digests_in(json: &[u8]) -> impl Iterator<Item = Digest> {
    let words = json.split(|byte| !byte.is_ascii_hexdigit());
    words
        .filter(|it| it.len() == DIGEST_CHARS)
        .filter_map(|it| str::from_utf8(it).ok()?.parse().ok())
}

/// Stands in for a submission that cannot be read. It has the job's name and owner if the audit log
/// still has them, so that the name does not silently come to mean an older job.
/// It has the key and the nonce if the `json` does, so that a retry makes no second job.
fn stand_in(id: JobId, json: &[u8], events: &[AuditEvent]) -> Submission {
    let text = String::from_utf8_lossy(json);
    let number = |field| text.split_once(field)?.1.split_once(',')?.0.parse().ok();
    let event = events.iter().find(|it| it.job == Some(id) && it.action == AuditAction::Submit);
    let description = event.and_then(|event| event.detail.rsplit_once("owned by "));
    let (name, user) = description.unwrap_or_default();
    Submission {
        key: number("\"key\":").unwrap_or(0),
        nonce: number("\"nonce\":").unwrap_or(0),
        user: user.to_owned(),
        name: name.strip_suffix(", ").map(str::to_owned),
        priority: Default::default(),
        config: Default::default(),
        source: Source::Uploaded(Vec::new()),
        options: Default::default(),
        bounds: Default::default(),
        replicas_per_slice: None,
        // This is one more than usual, since the job may have asked for that.
        replicas: 3,
        keep_epochs: false,
        max_model_bytes: None,
        parent: None,
        uploaded_parent: None,
        uploaded_from: Vec::new(),
        validation: Vec::new(),
        validation_needs: Default::default(),
        validation_format: Default::default(),
        pinned_files: None,
        given_options: Vec::new(),
    }
}
