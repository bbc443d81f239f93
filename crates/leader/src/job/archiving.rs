//! What a job knows of its way into the archive. `crate::archiver` does the work.

use std::time::{Duration, UNIX_EPOCH};

use rotamax_base::Error;
use rotamax_wire::{
    Archive, JobState,
    archive::{ArchivedModel, UNNAMED, file_name},
    limits::printable,
};

use super::Job;
use crate::cluster::Cluster;

const END_OF_YEAR_9999: u64 = 253_402_300_799;

/// Only the address of a model that has been archived is recorded. A new leader starts the rest
/// again.
#[derive(Default)]
pub(super) struct Archiving {
    /// The cluster's archive, if it has one, with a slash at its end.
    root: Option<String>,
    last_error: Option<Error>,
    /// Whether the cache is to be dropped as soon as a node has seen the model whole in the archive.
    is_dropping: bool,
    /// Whether the attempt that is running may hang. Whatever the nodes lose meanwhile is made again.
    is_overdue: bool,
}

impl Job {
    /// Tells it the cluster's archive, if there is one.
    pub fn want_archive(&mut self, archive: Option<&str>) {
        let wanted = archive.map(|it| it.trim_end_matches('/'));
        if self.archiving.root.as_deref().and_then(|it| it.strip_suffix('/')) != wanted {
            self.archiving =
                Archiving { root: wanted.map(|it| format!("{it}/")), ..Archiving::default() };
        }
    }

    /// Whether its model is in the archive. A copy in a former archive does not count, and nor does one
    /// that a node has since failed to find.
    pub(super) fn is_archived(&self) -> bool {
        let address = self.progress.archive_address.as_deref().unwrap_or_default();
        self.archiving.root.as_ref().is_some_and(|root| address.starts_with(root))
            && self.archiving.last_error.is_none()
    }

    /// Has a node look at the archived model, or write it again, and then drops the cache.
    pub fn begin_dropping(&mut self) {
        self.archiving.is_dropping = true;
    }

    pub fn is_dropping(&self) -> bool {
        self.archiving.is_dropping
    }

    /// Call it when the running attempt has taken so long that it may hang.
    pub fn note_archive_overdue(&mut self) {
        self.archiving.is_overdue = true;
    }

    pub(super) fn is_archive_overdue(&self) -> bool {
        self.archiving.is_overdue
    }

    /// Whether a node should run its [`archive_task`](Self::archive_task).
    pub fn needs_archiver(&self) -> bool {
        self.is_dropping() || self.is_unarchived()
    }

    /// Whether the nodes have a finished model of it that belongs in the archive, and is not there yet.
    pub fn is_unarchived(&self) -> bool {
        self.archiving.root.is_some()
            && self.progress.dropped.is_none()
            && !self.is_archived()
            && !self.is_damaged()
            && !self.is_scoring()
            && self.state() == JobState::Done
    }

    /// See [`rotamax_wire::JobView::awaits_archive`].
    pub(super) fn awaits_archive(&self) -> bool {
        self.is_unarchived() && (self.archiving.last_error.is_none() || self.loss.error().is_none())
    }

    pub(super) fn archive_error(&self) -> Option<Error> {
        self.archiving.last_error.clone()
    }

    /// Returns words that follow "waiting for", if its model is still to be archived.
    pub(super) fn awaited_archive(&self) -> Option<String> {
        self.awaits_archive().then(|| match &self.archiving.last_error {
            None => "its model to be written to the archive".to_owned(),
            Some(error) => format!("the archive, which cannot be written: {error}"),
        })
    }

    /// Returns the task that writes its model to `ARCHIVE/NAME/TIME-USER-jobNUMBER-FINGERPRINT`.
    /// Every leader chooses the same address, and no other model has it, even of another cluster.
    pub fn archive_task(&self, archive: &str) -> Option<Archive> {
        let fingerprint = self.committed_epochs.epochs.last()?.view.fingerprint;
        let name = self.submission.name.as_deref().map_or(UNNAMED.to_owned(), file_name);
        let submitted = self.progress.submitted_at.unwrap_or(0).min(END_OF_YEAR_9999);
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(submitted));
        let (time, job) = (time.to_string().replace(['-', ':'], ""), self.id);
        let user = file_name(&self.submission.user);
        let model = ArchivedModel { time, job, user, fingerprint: fingerprint.short() };
        let address = format!("{}/{name}/{model}", archive.trim_end_matches('/'));
        Some(Archive { job, fingerprint, archive: archive.to_owned(), address })
    }

    /// Records that its model is at `address`.
    pub fn note_archived(&mut self, cluster: &mut Cluster, address: String) {
        cluster.log.announce(format!("job {} is archived at {address}", self.id));
        (self.progress.archive_address, self.archiving.last_error) = (Some(address), None);
        self.archiving.is_overdue = false;
        self.save_progress(cluster);
        if std::mem::take(&mut self.archiving.is_dropping) {
            self.drop_cache(cluster);
        }
    }

    /// Keeps the reason for its status. Only the first of a run of failures is logged.
    pub fn note_archive_error(&mut self, error: &Error) {
        let error = Error::new(error.kind, printable(&error.message));
        if self.archiving.last_error.is_none() {
            tracing::warn!(
                "job {} could not be archived, and will be tried again: {error}",
                self.id
            );
        }
        (self.archiving.last_error, self.archiving.is_dropping) = (Some(error), false);
    }
}
