//! A job's place in the history of its name.

use std::time::{Duration, UNIX_EPOCH};

use rotamax_wire::{
    JobId,
    archive::{ArchivedModel, file_name},
    name_history::{Era, NameRecord, NewNote},
};

use super::Job;
use crate::cluster::Cluster;

const END_OF_YEAR_9999: u64 = 253_402_300_799;

/// Returns seconds since 1970 in the form of [`ArchivedModel::time`].
pub(crate) fn archive_time(seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(seconds.min(END_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "")
}

impl Job {
    /// Returns the name of its model's folder in an archive.
    pub(super) fn archived_model(&self) -> Option<ArchivedModel> {
        let fingerprint = self.committed_epochs.epochs.last()?.view.fingerprint.short();
        Some(ArchivedModel {
            time: archive_time(self.progress.submitted_at.unwrap_or(0)),
            job: self.id,
            user: file_name(&self.submission.user),
            fingerprint,
        })
    }

    /// Returns the note that goes beside its archived model. A job without a name needs none.
    pub fn name_note(&self, names: &NameRecord) -> Option<NewNote> {
        let (name, model) = (self.submission.name.clone()?, self.archived_model()?);
        let era = Era { id: names.present_era().id, ..names.era_of(self.id) };
        Some(NewNote { name, model, era, deleted_in: None })
    }

    /// Records that its name belongs to a job that has expired.
    pub fn note_expired_namesake(&mut self, cluster: &mut Cluster, expired: JobId) {
        if self.progress.expired_namesake < Some(expired) && !self.is_damaged() {
            self.progress.expired_namesake = Some(expired);
            self.save_progress(cluster);
        }
    }
}
