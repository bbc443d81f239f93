//! Decides whether the nodes may lose their last copies of what a job has stored.
//!
//! Whatever would take those away asks [`Job::may_lose_copies`] first. An archived model counts as another copy
//! only if two machines have opened it in the present archive since that question was first put. `file_check` says
//! when its files count as a copy of its rows.

use rotamax_wire::{JobState, Object, record::Dropped};

use super::{
    Job,
    inquiries::{Finding, Purpose},
};
use crate::cluster::Cluster;

/// A way in which the nodes would lose a job's copies.
#[derive(Clone, Copy)]
pub(crate) enum Removal<'a> {
    /// The job is deleted for its age, or because there are too many.
    Expiry,
    /// A user deletes it.
    Deletion,
    /// Its [cache](Job::cached_objects) is dropped.
    Cache,
    /// Some nodes leave for good.
    Departure(Departure<'a>),
}

/// What would be left if some nodes went for good.
#[derive(Clone, Copy)]
pub(crate) struct Departure<'a> {
    /// Whether no node that is working, and stays, has the object.
    pub is_out_of_reach: &'a dyn Fn(&Object) -> bool,
    /// Whether the nodes that go may have the object with this hash.
    pub may_have: &'a dyn Fn(&rotamax_base::Digest) -> bool,
}

/// Whether a [`Removal`] may be carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It may, at once.
    MayGo,
    /// Nodes are checking the archive. Ask again within a second, or their proof goes unused.
    Checking,
    /// It may not. The words name what would be lost, such as `the catalogue`.
    Stays(String),
}

impl Job {
    /// Whether the nodes may lose their last copies in this way now.
    pub fn may_lose_copies(&mut self, cluster: &Cluster, removal: Removal) -> Verdict {
        let model = || "the model".to_owned();
        // If the archive has lost the model, only those rows can make it again.
        let has_rows_of_archived_model =
            self.has_archive() && self.progress.dropped == Some(Dropped::Model);
        let (purpose, at_stake) = match removal {
            Removal::Expiry if self.is_held() || self.is_in_use(cluster) => {
                return Verdict::Stays(model());
            }
            Removal::Deletion if self.has_archive() && self.may_hide_a_model() => {
                return Verdict::Stays(model());
            }
            // Nothing is at stake, but the user is told whether the model stays in the archive.
            Removal::Deletion
                if self.has_archive() && self.progress.dropped == Some(Dropped::ModelAndData) =>
            {
                let is_pending = self.inquire(cluster, Purpose::Deletion) == Finding::Pending;
                return if is_pending { Verdict::Checking } else { Verdict::MayGo };
            }
            // Either the nodes have nothing of a finished model, or nobody has asked for it to outlast its job.
            Removal::Expiry | Removal::Deletion
                if !self.belongs_in_archive() && !has_rows_of_archived_model =>
            {
                return Verdict::MayGo;
            }
            Removal::Expiry => (Purpose::Expiry, model()),
            Removal::Deletion => (Purpose::Deletion, model()),
            Removal::Cache if self.archive_would_suffice() => (Purpose::Cache, model()),
            Removal::Cache => return Verdict::Stays(model()),
            Removal::Departure(nodes) => {
                let would_go = |it| (nodes.is_out_of_reach)(it) && (nodes.may_have)(&it.digest);
                let is_cached = self.progress.dropped.is_some() || self.archive_would_suffice();
                if is_cached && self.uploaded_data().any(would_go) {
                    return Verdict::Stays("the uploaded data".to_owned());
                } else if self.progress.dropped.is_some() {
                    return Verdict::MayGo;
                }
                let object = self.irreplaceable_object(cluster, nodes);
                if let Some(object) = object.as_ref().filter(|_| !is_cached) {
                    return Verdict::Stays(object.clone());
                }
                if self.data.iter().flat_map(|data| data.objects()).any(would_go) {
                    match self.check_files(cluster) {
                        Finding::Proven => {}
                        Finding::Pending => return Verdict::Checking,
                        Finding::Failing => return Verdict::Stays("the stored rows".to_owned()),
                    }
                }
                let Some(object) = object else { return Verdict::MayGo };
                (Purpose::Departure, object)
            }
        };
        match self.inquire(cluster, purpose) {
            Finding::Proven => Verdict::MayGo,
            Finding::Pending => Verdict::Checking,
            Finding::Failing => Verdict::Stays(at_stake),
        }
    }

    /// Whether it is set aside and may be done. Its records cannot say what to look for in the archive.
    fn may_hide_a_model(&self) -> bool {
        self.is_damaged()
            && matches!(self.state(), JobState::Done | JobState::Damaged)
            && self.progress.committed_epoch > 0
    }

    /// Whether its expiry would break off something that could not be done again: a wait, the tidying of its folder
    /// of answers, its model's move to a new archive, or the reading of a model that no archive has.
    fn is_in_use(&self, cluster: &Cluster) -> bool {
        cluster.now < self.awaited_until
            || self.has_folder_to_settle()
            || self.is_to_be_moved()
            || (self.is_being_read() && !self.has_been_archived())
    }

    /// Whether a user wants all that it has stored to stay on the nodes.
    fn is_held(&self) -> bool {
        self.progress.kept || self.progress.held
    }

    /// Whether an archived model would do in place of its [cache](Self::cached_objects).
    pub(super) fn archive_would_suffice(&self) -> bool {
        self.belongs_in_archive()
            && !self.is_held()
            && !self.submission.keep_epochs
            && !self.awaits_validation()
            && !self.awaits_distance()
            && !self.is_lent
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::record::{ParentRecord, Progress};

    use super::*;
    use crate::{
        job::JobRecords,
        testing::{cluster_of, spec, submission},
    };

    #[test]
    fn the_last_holders_of_a_parent_stay_while_its_child_stores_its_data() {
        let cluster = &cluster_of([spec(0)]);
        let object = Object { digest: Default::default(), bytes: 1 };
        let parent = Some(ParentRecord {
            catalogue: vec![object],
            catalogue_digest: None,
            schedule: object,
            blocks: vec![object],
            origin: None,
            shape: rotamax_algorithm::Shape::new(1, 1, 1, 1),
            most_block_rows: 0,
            ignores_limits: false,
            packed_files: Default::default(),
        });
        let progress = Progress { started: true, ..Progress::default() };
        let records = JobRecords { parent, ..JobRecords::new(submission(), progress) };
        let holders = Departure { is_out_of_reach: &|_| true, may_have: &|_| true };
        let verdict = Job::restored(1, records, cluster)
            .may_lose_copies(cluster, Removal::Departure(holders));
        assert!(matches!(verdict, Verdict::Stays(_)), "{verdict:?}");
    }
}
