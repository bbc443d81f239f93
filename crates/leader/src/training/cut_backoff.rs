//! Limits how often a job's data is cut again only to gain speed.
//!
//! A new cut stops every node while it loads. The planner proposes one from the speeds that it has
//! just measured, and on shared machines those change from one epoch to the next. Without a limit it
//! cut the data after every epoch (journal/leader-load.md).

/// The most epoch boundaries that a cut is kept for, however many came before it.
const MAX_WAIT: u32 = 4;
const NODES_FOR_GROWTH: usize = 8;

/// An exponential backoff, counted in the boundaries between epochs.
///
/// The job's first cut is not changed after its first epoch, because speeds that were measured
/// while the nodes loaded their slices say little. Each later cut is kept for twice as many
/// boundaries as the one before, up to [`MAX_WAIT`]. No cut is kept once the cluster has grown by more
/// than one node in [`NODES_FOR_GROWTH`], because that is no chance of measurement.
#[derive(Default)]
pub(super) struct CutBackoff {
    /// How long the latest cut was to be kept.
    wait: u32,
    /// The last committed epoch at which the latest cut is still kept.
    kept_through: u32,
    /// The most nodes that were up at any cut.
    most_nodes: usize,
}

impl CutBackoff {
    /// Notes that the data was cut when this epoch was the last one committed, and so many `nodes` were up.
    pub fn note_cut(&mut self, committed_epoch: u32, nodes: usize) {
        self.most_nodes = self.most_nodes.max(nodes);
        self.wait = (2 * self.wait).clamp(1, MAX_WAIT);
        self.kept_through = committed_epoch + self.wait;
    }

    /// Whether a new cut may be made for speed alone, now that this epoch is committed, of so many in all.
    /// One epoch seldom repays the loading, which the planner underestimates on a large cluster.
    pub fn allows_cut(&self, [committed_epoch, epochs]: [u32; 2], nodes: usize) -> bool {
        (committed_epoch > self.kept_through && committed_epoch + 1 < epochs)
            || nodes > self.most_nodes + self.most_nodes / NODES_FOR_GROWTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_planner_that_always_wants_a_new_cut_gets_few() {
        let (mut backoff, mut cuts) = (CutBackoff::default(), Vec::new());
        backoff.note_cut(0, 16);
        for epoch in 1..=20 {
            if backoff.allows_cut([epoch, 30], 18) {
                backoff.note_cut(epoch, 16);
                cuts.push(epoch);
            }
        }
        assert_eq!(cuts, [2, 5, 10, 15, 20]);
        assert!(!backoff.allows_cut([21, 30], 18) && backoff.allows_cut([21, 30], 19));
        assert!(backoff.allows_cut([28, 30], 16) && !backoff.allows_cut([29, 30], 16));
    }
}
