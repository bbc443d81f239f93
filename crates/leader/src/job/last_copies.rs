//! Decides whether the nodes may lose their last copies of what a job has stored.
//!
//! Whatever would take those away asks [`Job::may_lose_copies`] first. An archived model counts as another copy
//! only if two machines have opened it in the present archive since that question was first put.

use rotamax_wire::Object;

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
        let (purpose, at_stake) = match removal {
            Removal::Expiry if self.is_held() || cluster.now < self.awaited_until => {
                return Verdict::Stays(model());
            }
            // Either the nodes have no finished model, or nobody has asked for it to outlast its job.
            Removal::Expiry | Removal::Deletion if !self.belongs_in_archive() => {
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
                match self.irreplaceable_object(cluster, nodes) {
                    None => return Verdict::MayGo,
                    Some(object) if is_cached => (Purpose::Departure, object),
                    Some(object) => return Verdict::Stays(object),
                }
            }
        };
        match self.inquire(cluster, purpose) {
            Finding::Proven => Verdict::MayGo,
            Finding::Pending => Verdict::Checking,
            Finding::Failing => Verdict::Stays(at_stake),
        }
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
            && !self.is_lent
    }
}
