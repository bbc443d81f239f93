//! What a job knows of its way into the archive. `crate::archiver` does the work.

use std::time::Duration;

use rotamax_base::Error;
use rotamax_wire::{
    Archive, JobState,
    archive::{ArchivedModel, ChosenArchive, UNNAMED, file_name},
    limits::printable,
    record::ClusterRecord,
};

use super::{
    Job,
    inquiries::{FAILURES_OF_THE_ARCHIVE, Finding, Inquiries, Purpose},
    loss::ModelReach,
};
use crate::cluster::Cluster;

/// A job stops relying on the archive once a task there, or the wait for a proof, has taken this long.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(60);

/// Only the address of a model that has been archived is recorded, with the archive's mark. A new leader
/// starts the rest again.
#[derive(Default)]
pub(super) struct Archiving {
    /// The cluster's archive, if it has one.
    archive: Option<ChosenArchive>,
    last_error: Option<Error>,
    inquiries: Inquiries,
    /// Whether the attempt that is running may hang. Whatever the nodes lose meanwhile is made again.
    is_overdue: bool,
    /// Since when some inquiry has lacked its proof, if one does.
    unproven_since: Option<Duration>,
    /// Whether its cache is to be dropped, and its files are checked before the archive is.
    awaits_file_check: bool,
    /// How many tasks in a row have reached the archive and not found the model.
    misses: u32,
}

impl Job {
    /// Tells it the cluster's archive, if there is one.
    pub fn want_archive(&mut self, archive: Option<&ChosenArchive>) {
        if self.archiving.archive.as_ref() != archive {
            self.archiving = Archiving { archive: archive.cloned(), ..Archiving::default() };
        }
    }

    /// Whether its model was in the present archive when the nodes last looked. That may be long ago, so
    /// nothing is removed on this word. See [`Self::may_lose_copies`].
    pub(super) fn is_archived(&self) -> bool {
        self.has_been_archived() && self.archiving.last_error.is_none()
    }

    /// The same, but whatever has failed since.
    pub(super) fn has_been_archived(&self) -> bool {
        let address = self.progress.archive_address.as_deref().unwrap_or_default();
        let has_it =
            |it: &ChosenArchive| it.has_place(address) && it.mark == self.progress.archive_mark;
        self.archiving.archive.as_ref().is_some_and(has_it)
    }

    /// Says whether two machines have just opened its model in the archive, and has them do so if not.
    /// Call it only if the job [is sought there](Self::is_sought_in_archive).
    pub(super) fn inquire(&mut self, cluster: &Cluster, purpose: Purpose) -> Finding {
        self.archiving.inquiries.ask(purpose, cluster.now, cluster.timeouts)
    }

    /// Has the archive checked once while `is_wanted` stays true.
    pub(super) fn inquire_once(&mut self, purpose: Purpose, is_wanted: bool) {
        match is_wanted {
            true => self.archiving.inquiries.open(purpose),
            false => self.archiving.inquiries.close(purpose),
        }
    }

    /// Has the archive checked before a wait that begins now can end.
    pub(super) fn check_archive_for_wait(&mut self) {
        if self.is_sought_in_archive() {
            if self.is_lacking_in_archive() {
                // The last wait has failed, and the model may have been put back since.
                self.archiving.misses = 0;
                self.archiving.inquiries.close(Purpose::Wait);
            }
            self.archiving.inquiries.open(Purpose::Wait);
        }
    }

    /// Has the nodes check its files and its archived model, or write that again, and then drops the cache.
    pub fn begin_dropping(&mut self) {
        match self.files_of_rows() {
            Some(_) => self.archiving.awaits_file_check |= !self.is_dropping(),
            None => self.archiving.inquiries.open(Purpose::Cache),
        }
    }

    /// Turns to the archive once the files have been checked, and keeps that check from lapsing meanwhile.
    pub(super) fn advance_dropping(&mut self, cluster: &Cluster) {
        if self.is_dropping()
            && self.check_files(cluster) != Finding::Pending
            && std::mem::take(&mut self.archiving.awaits_file_check)
        {
            self.archiving.inquiries.open(Purpose::Cache);
        }
    }

    pub fn is_dropping(&self) -> bool {
        self.archiving.awaits_file_check || self.archiving.inquiries.is_open(Purpose::Cache)
    }

    /// Whether someone has begun to wait for a proof since the last call.
    pub fn take_new_inquiry(&mut self) -> bool {
        self.archiving.inquiries.take_new()
    }

    /// Call it when a writer is started. Its attempt serves only those who have asked by now.
    pub fn note_archive_attempt(&mut self) {
        self.archiving.inquiries.note_attempt();
    }

    /// About how much a machine reads to check its model and its parent in the archive.
    pub fn bytes_to_check(&self) -> u64 {
        let catalogue = self.data.iter().flat_map(|data| &data.catalogue);
        let parent = self.parent.iter().flat_map(|parent| parent.objects());
        self.committed_epochs.kept_objects().chain(catalogue).chain(parent).map(|it| it.bytes).sum()
    }

    /// Call it when the running attempt has taken so long that it may hang.
    pub fn note_archive_overdue(&mut self) {
        self.archiving.is_overdue = true;
    }

    /// Call it at each review. A proof can be overdue although no task of this job hangs, because the nodes
    /// that could give it may hang in other jobs' tasks.
    pub(super) fn review_wait_for_proof(&mut self, now: Duration) {
        let Archiving { inquiries, unproven_since, is_overdue, last_error, .. } =
            &mut self.archiving;
        let is_waiting = inquiries.is_any_open() && last_error.is_none();
        *unproven_since = is_waiting.then(|| unproven_since.unwrap_or(now));
        *is_overdue |= unproven_since.is_some_and(|since| now >= since + OVERDUE_AFTER);
    }

    pub fn is_archive_overdue(&self) -> bool {
        self.archiving.is_overdue
    }

    /// Whether a node should run its [`archive_task`](Self::archive_task).
    pub fn needs_archiver(&self) -> bool {
        (self.is_sought_in_archive() && self.archiving.inquiries.is_any_open())
            || self.is_to_be_archived()
            || self.is_to_be_moved()
    }

    /// Whether only a former archive has its model, and may come back to be copied from. No number of misses
    /// rules that out, unless the present archive has taken over its address.
    pub(super) fn is_to_be_moved(&self) -> bool {
        let Some(archive) = &self.archiving.archive else { return false };
        let address = self.progress.archive_address.as_deref().unwrap_or_default();
        self.progress.dropped.is_some()
            && !self.has_been_archived()
            && (!archive.has_place(address) || !self.is_lacking_in_archive())
    }

    /// Whether this model is its own, and the archiver has yet to bring it to the present archive.
    pub fn is_still_to_archive(&self, model: &ArchivedModel) -> bool {
        self.is_sought_in_archive()
            && !self.has_been_archived()
            && self.archived_model().as_ref() == Some(model)
    }

    /// Whether so many tasks have missed its model that this is no fault of single nodes. A wait then fails.
    fn is_lacking_in_archive(&self) -> bool {
        self.archiving.misses >= FAILURES_OF_THE_ARCHIVE
    }

    /// Whether its model is to be moved, but keeps being found in neither archive.
    pub fn is_sought_rarely(&self) -> bool {
        self.is_to_be_moved() && self.is_lacking_in_archive()
    }

    fn is_to_be_archived(&self) -> bool {
        self.belongs_in_archive() && !self.is_archived()
    }

    pub(super) fn has_archive(&self) -> bool {
        self.archiving.archive.is_some()
    }

    /// Whether an archive should have its model, even if the nodes have dropped their copies.
    fn is_sought_in_archive(&self) -> bool {
        self.belongs_in_archive() || (self.has_archive() && self.progress.dropped.is_some())
    }

    /// Whether there is an archive, and the nodes have a finished model of this job for it.
    pub(super) fn belongs_in_archive(&self) -> bool {
        self.archiving.archive.is_some()
            && self.progress.dropped.is_none()
            && !self.is_damaged()
            && !self.is_scoring()
            && self.state() == JobState::Done
    }

    /// See [`rotamax_wire::JobView::awaits_archive`].
    pub(super) fn awaits_archive(&self) -> bool {
        let is_lost = match self.progress.dropped {
            Some(_) => self.is_lacking_in_archive(),
            None => self.archiving.last_error.is_some() && self.loss.error().is_some(),
        };
        let is_awaited =
            self.is_sought_in_archive() && self.archiving.inquiries.is_open(Purpose::Wait);
        (is_awaited || self.is_to_be_archived()) && !is_lost
    }

    pub fn archive_error(&self) -> Option<Error> {
        self.archiving.last_error.clone()
    }

    /// Returns words that follow "waiting for", if its model is still to be archived.
    pub(super) fn awaited_archive(&self) -> Option<String> {
        self.awaits_archive().then(|| match &self.archiving.last_error {
            None if self.progress.dropped.is_some() => {
                "its model to be checked in the archive".to_owned()
            }
            None => "its model to be written to the archive".to_owned(),
            Some(error) if self.progress.dropped.is_some() => format!("the archive: {error}"),
            Some(error) => format!("the archive, which cannot be written: {error}"),
        })
    }

    /// Returns the task for its model at `ARCHIVE/NAME/TIME-USER-jobNUMBER-FINGERPRINT`.
    /// Every leader chooses the same address, and no other model has it, even of another cluster.
    pub fn archive_task(
        &self,
        cluster: &Cluster,
        may_write: bool,
        record: &ClusterRecord,
    ) -> Option<Archive> {
        let archive = self.archiving.archive.clone()?;
        let fingerprint = self.committed_epochs.epochs.last()?.view.fingerprint;
        let name = self.submission.name.as_deref().map_or(UNNAMED.to_owned(), file_name);
        let (model, note) = (self.archived_model()?, self.name_note(&record.names));
        let address = format!("{}/{name}/{model}", archive.address.trim_end_matches('/'));
        let is_dropped = self.progress.dropped.is_some();
        // The nodes may also lack it because its holders are down, or have just been forgotten.
        let is_on_nodes = !is_dropped && self.model_reach == ModelReach::Whole;
        let former_address =
            self.progress.archive_address.clone().filter(|it| !is_on_nodes && *it != address);
        let former_parent = self.submission.config.parent.filter(|_| former_address.is_some());
        Some(Archive {
            job: self.id,
            fingerprint,
            archive,
            address,
            parent: self.parent_to_archive(cluster).or(former_parent),
            knows_parents_origin: self.parent.iter().any(|it| it.origin.is_some()),
            may_write: may_write && (!is_dropped || former_address.is_some()),
            former_address,
            failures: 0,
            cluster: record.id,
            note,
        })
    }

    /// Records that two machines have just opened its model at `address`.
    pub fn note_archived(&mut self, cluster: &mut Cluster, address: String) {
        let is_news =
            !self.is_archived() || self.progress.archive_address.as_ref() != Some(&address);
        if is_news {
            cluster.log.announce(format!("job {} is archived at {address}", self.id));
            self.progress.archive_address = Some(address);
            self.progress.archive_mark =
                self.archiving.archive.as_ref().and_then(|it| it.mark.clone());
            self.save_progress(cluster);
        }
        (self.archiving.last_error, self.archiving.is_overdue) = (None, false);
        (self.archiving.misses, self.archiving.unproven_since) = (0, None);
        let is_dropping = self.is_dropping();
        self.archiving.inquiries.note_proof(cluster.now);
        if is_dropping && !self.is_dropping() {
            self.drop_cache(cluster);
        }
        for purpose in [Purpose::Cache, Purpose::Wait] {
            if !self.archiving.inquiries.is_open(purpose) {
                self.archiving.inquiries.close(purpose);
            }
        }
    }

    /// Counts a task that has reached the archive, and has not found the model.
    pub fn note_miss_in_archive(&mut self) {
        self.archiving.misses = self.archiving.misses.saturating_add(1);
    }

    /// Whether the last task that reached the archive did not find the model.
    pub fn is_missed_in_archive(&self) -> bool {
        self.archiving.misses > 0
    }

    /// Keeps the reason for its status. Only the first of a run of failures is logged.
    pub fn note_archive_error(&mut self, error: &Error) {
        let error = &error.clone().for_user();
        let error = Error::new(error.kind, printable(&error.message));
        if self.archiving.last_error.is_none() {
            tracing::warn!(
                "job {} could not be archived, and will be tried again: {error}",
                self.id
            );
        }
        self.archiving.last_error = Some(error);
        self.archiving.inquiries.close(Purpose::Cache);
        self.archiving.inquiries.note_failure();
    }
}
