//! Decides when a job reads part of its slices from disk, because the nodes that are left cannot hold its data.
//!
//! The job then has a [paged](Footprint::paged_for) footprint, by which its example blocks take less memory
//! than they do. Nothing else in placement knows of it. See journal/slices-on-disk.md.

use rotamax_planner::Footprint;

use super::Training;
use crate::cluster::Cluster;

impl Training {
    /// Gives the job the footprint that suits the nodes. `memories` has every node's memory, smallest first.
    ///
    /// Admission had to assume that the example blocks are all of one size. If their real sizes do not quite
    /// fit, this goes back to that assumption, which keeps admission's promise.
    pub fn fit_into(&mut self, cluster: &Cluster, memories: &[u64]) {
        if self.is_placed() && !(self.is_between_epochs && self.whole_footprint.is_some()) {
            return;
        }
        let fits = |it: &Footprint| it.slice_count(memories.iter().rev().copied()).is_some();
        let whole = self.whole_footprint.as_ref().unwrap_or(&self.footprint);
        if fits(whole) {
            self.whole_footprint.take().into_iter().for_each(|whole| self.footprint = whole);
        } else if let Some(even) = whole.evened().filter(fits) {
            (self.footprint, self.whole_footprint) = (even, None);
        } else if !self.is_placed() {
            let paged = self.may_page(cluster).then(|| whole.paged_for(memories)).flatten();
            if paged.is_some() && self.whole_footprint.is_none() {
                let (job, up) = (self.job, memories.len());
                tracing::warn!(
                    "job {job}: reading part of its data from disk in every epoch, because the {up} \
                     nodes that are up cannot hold it in memory"
                );
            }
            let whole = self.whole_footprint.take();
            match paged {
                Some(paged) => {
                    let before = std::mem::replace(&mut self.footprint, paged);
                    self.whole_footprint = whole.or(Some(before));
                }
                None => whole.into_iter().for_each(|whole| self.footprint = whole),
            }
        }
    }

    /// A node that has only been restarted is back sooner than the data could be cut twice. And an example
    /// block whose last copy is in memory must stay there.
    fn may_page(&self, cluster: &Cluster) -> bool {
        let mut down = cluster.members.iter().filter(|it| !it.up);
        let is_lasting =
            down.all(|it| cluster.now >= it.down_since + cluster.timeouts.repair_delay());
        (is_lasting || self.whole_footprint.is_some())
            && self.data.example_blocks.iter().all(|block| cluster.replicas.has(block))
    }
}
