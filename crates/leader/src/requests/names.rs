//! Keeps what a name needs when a job leaves, and shows it to the clients that resolve names.

use rotamax_base::{Error, Result};
use rotamax_wire::{
    AuditAction, ExpiryStart, JobId, JobState,
    name_history::{Expiry, Left, NameView, NamedJob, NewNote},
};

use super::RequestHandler;
use crate::job::{Job, archive_time};

/// The list is bounded, because the cluster's record is written with every submission.
const MOST_UNNOTED_DELETIONS: usize = 256;
/// The event of a named job's expiry ends with one of these. Events are stored, so these words must stay.
const ARCHIVED: &str = "; its model is in the archive";
const UNFINISHED: &str = "; it had not finished";
const UNARCHIVED: &str = "; its model is in no archive";

impl RequestHandler<'_> {
    pub(super) fn name_view(&self, name: &str) -> NameView {
        let named = self.jobs.iter().filter(|job| job.submission().name.as_deref() == Some(name));
        let jobs = named.map(|job| NamedJob {
            job: job.id(),
            user: job.submission().user.clone(),
            is_done: matches!(job.state(), JobState::Done | JobState::Damaged),
            expired_namesake: job.progress().expired_namesake,
        });
        let mut record = self.record.names.clone();
        record.unnoted_deletions.retain(|it| it.name == name);
        NameView {
            cluster: self.record.id,
            record,
            notes_fail: self.notes_fail,
            archive: self.accounts.policy().chosen_archive(),
            former_archives: self
                .accounts
                .policy()
                .former_archives
                .iter()
                .map(|it| it.chosen())
                .collect(),
            recovered_at: match self.accounts.policy().expiry_start {
                ExpiryStart::Recovery(at) => Some(archive_time(at)),
                _ => None,
            },
            jobs: jobs.collect(),
            expiries: self.expiries_of(name),
        }
    }

    /// Reads from the audit events which jobs of this name have expired.
    fn expiries_of(&self, name: &str) -> Vec<Expiry> {
        let expiries = self.accounts.expiries().filter_map(|event| {
            let (_, owner) = event.detail.rsplit_once(", owned by ").filter(|it| it.0 == name)?;
            let endings = [
                (UNFINISHED, Left::NoModel),
                (UNARCHIVED, Left::LostModel),
                (ARCHIVED, Left::Archived),
                ("", Left::PerhapsArchived),
            ];
            let (user, left) =
                endings.iter().find_map(|it| Some((owner.strip_suffix(it.0)?, it.1)))?;
            Some(Expiry { job: event.job?, user: user.to_owned(), left })
        });
        expiries.collect()
    }

    /// What the event of a job's removal says about it.
    pub(super) fn removal_detail(&self, job: &Job, action: AuditAction) -> String {
        let is_archived =
            self.accounts.policy().archive.is_some() && job.progress().archive_address.is_some();
        let ending = match job.state() {
            _ if action != AuditAction::Expire || job.submission().name.is_none() => "",
            JobState::Done if is_archived => ARCHIVED,
            JobState::Done => UNARCHIVED,
            _ => UNFINISHED,
        };
        job.description() + ending
    }

    /// Fails if the archive could never be told that a user has deleted this job.
    pub(super) fn check_room_to_note_deletion(&self, id: JobId) -> Result<()> {
        let is_full = self.record.names.unnoted_deletions.len() >= MOST_UNNOTED_DELETIONS;
        let needs_note = || self.jobs.get(id).and_then(|job| self.deletion_note(job)).is_some();
        if is_full && self.accounts.policy().archive.is_some() && needs_note() {
            return Err(Error::unavailable(format!(
                "{MOST_UNNOTED_DELETIONS} deletions wait to be noted in the archive; try again when \
                 the nodes can write there"
            )));
        }
        Ok(())
    }

    /// Call it with a job that has just been removed, and then save the cluster's record.
    pub(super) fn keep_name_of(&mut self, job: &Job, action: AuditAction) {
        if action != AuditAction::Expire {
            let note = self.deletion_note(job);
            let waiting = &mut self.record.names.unnoted_deletions;
            waiting.extend(note);
            // Only a cluster that has given up its archive gets past the bound.
            waiting.drain(..waiting.len().saturating_sub(MOST_UNNOTED_DELETIONS));
        } else if job.state() == JobState::Done && job.submission().name.is_some() {
            let own = job.submission();
            let would_take_name = |other: &&Job| {
                (&other.submission().name, &other.submission().user) == (&own.name, &own.user)
                    && (other.id() < job.id() || other.state() != JobState::Done)
            };
            for id in Vec::from_iter(self.jobs.iter().filter(would_take_name).map(Job::id)) {
                let other = self.jobs.get_mut(id).expect("it has just been listed");
                other.note_expired_namesake(self.cluster, job.id());
            }
        }
    }

    /// A model that is being written may still arrive, so it gets a note too.
    fn deletion_note(&self, job: &Job) -> Option<NewNote> {
        let may_be_archived = job.progress().archive_address.is_some()
            || (self.accounts.policy().archive.is_some() && job.state() == JobState::Done);
        let note = job.name_note(&self.record.names).filter(|_| may_be_archived)?;
        Some(NewNote { deleted_in: Some(self.record.names.present_era().id), ..note })
    }
}
