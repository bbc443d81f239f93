//! Has a second reading assemble only the example blocks that its job has lost.
//!
//! The job stops the reading once it lacks nothing. If it still lacks something after those blocks, then more has been
//! lost or the files have changed. So all the rest is assembled too, and the job judges the whole data set.

use std::collections::BTreeSet;

use super::{Context, assembly::Assembly, exchange::Exchange};

/// The lost blocks are read straight from the runs, which is slower than a grid if they are over one in so many.
const BLOCKS_FOR_A_LOST_ONE: usize = 4;

#[derive(Default)]
pub(super) struct Mending {
    has_begun: bool,
}

impl Mending {
    /// Call it before any step is started.
    pub fn advance(&mut self, cx: &Context, assembly: &mut Assembly, runs: &mut Exchange) {
        let Some(data) = &cx.steps.data_to_mend else { return };
        let is_lacking = |object| !cx.cluster.replicas.has_or_can_restore(object);
        if !std::mem::replace(&mut self.has_begun, true) {
            let blocks = (0..).zip(&data.example_blocks);
            let lost = BTreeSet::from_iter(blocks.filter(|it| is_lacking(it.1)).map(|it| it.0));
            let lacks_only_those = data.objects().filter(|it| is_lacking(it)).count() == lost.len();
            let most = data.example_blocks.len() / BLOCKS_FOR_A_LOST_ONE;
            if lacks_only_those && (1..=most).contains(&lost.len()) {
                assembly.skip_all_but(&lost);
                runs.close();
            }
        } else if assembly.is_skipping()
            && assembly.missing() == 0
            && data.objects().any(is_lacking)
        {
            assembly.skip_nothing();
        }
    }
}
