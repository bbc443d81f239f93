//! What it would cost to lose each of a job's objects, which decides the order of repairs and drains.

use rotamax_wire::record::ParentRecord;

use super::Job;
use crate::repair::{DesiredObjects, DesiredReplicas, Worth};

impl Job {
    /// Whether it has a cache that could be dropped now.
    pub fn has_spare_cache(&self) -> bool {
        self.has_cache() && !self.is_being_read()
    }

    /// Adds what it cannot replace to `desired`, and sets the worth of all else that it is about to add.
    pub fn declare_worth(&self, desired: &mut DesiredObjects) {
        let parent = self.parent.iter().filter(|_| !self.has_cache());
        let objects = (self.uploads().chain(self.uploaded_data()))
            .chain(parent.flat_map(ParentRecord::objects))
            .chain(self.scoring_objects());
        desired.set_worth(Worth::Irreplaceable);
        desired.add(objects, DesiredReplicas::saved(self.submission.replicas));
        if self.has_spare_cache() {
            desired.set_worth(Worth::Cache);
        } else if self.has_cache() || !(self.is_halted() || self.has_other_recipe()) {
            desired.set_worth(Worth::Rebuildable);
        }
    }
}
