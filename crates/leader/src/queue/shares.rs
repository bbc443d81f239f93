//! Divides the nodes among the jobs that have laps to run.
//!
//! Guests aside, a node works for one job at a time. Each job first gets the fewest nodes that can hold its data,
//! and no job is given more than would make it faster.

use rotamax_wire::JobId;

use crate::job::Job;

/// How many nodes one job gets.
pub(super) struct Share {
    pub job: JobId,
    /// The fewest nodes that can hold its data, or 0 if it cannot run now.
    pub least: usize,
    /// The most nodes that would make it faster.
    pub useful: usize,
    pub nodes: usize,
    /// Whether it could run now if there were no other job.
    pub could_run: bool,
}

/// Gives the nodes that are `left` to whichever job has the fewest. They are given out first in
/// sets that can hold another copy of a job's data, and then one by one.
pub(super) fn share_out(shares: &mut [Share], mut left: usize) {
    for in_sets in [true, false] {
        let step = |share: &Share| if in_sets { share.least } else { 1 };
        while let Some(share) = (shares.iter_mut())
            .filter(|share| {
                share.least > 0 && step(share) <= left && share.nodes + step(share) <= share.useful
            })
            .min_by_key(|share| share.nodes)
        {
            left -= step(share);
            share.nodes += step(share);
        }
    }
}

/// How many jobs this one should expect to share the nodes with, itself included.
///
/// Jobs that are submitted together have their data stored one after another. If the first took
/// every node that it could use, it would soon have to cut its data into new slices, while the last
/// waited for that.
pub(super) fn rivals<'a>(jobs: impl Iterator<Item = &'a Job> + Clone, job: &Job) -> usize {
    let size = |job: &Job| job.progress().shape.map_or(0, |shape| shape.data_bytes());
    let is_similar = |other: &&Job| (size(job) / 2..=2 * size(job)).contains(&size(other));
    let similar = jobs.filter(|it| it.is_active() && it.progress().started).filter(is_similar);
    if similar.clone().any(Job::is_storing_data) { similar.count() } else { 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each job is given as its least and its most useful number of nodes.
    fn shared<const N: usize>(jobs: [(usize, usize); N], left: usize) -> [usize; N] {
        let mut shares = jobs.map(|(least, useful)| Share {
            job: 0,
            least,
            useful,
            nodes: least,
            could_run: true,
        });
        share_out(&mut shares, left);
        shares.map(|share| share.nodes)
    }

    #[test]
    fn spare_nodes_go_to_the_smallest_share_that_can_use_them() {
        assert_eq!(shared([(1, 99), (4, 99)], 3), [4, 4]);
        assert_eq!(shared([(1, 2), (4, 99)], 3), [2, 6]);
        assert_eq!(shared([(0, 99), (1, 3)], 9), [0, 3]);
    }

    #[test]
    fn whole_copies_of_the_data_are_given_out_before_single_nodes() {
        assert_eq!(shared([(3, 99), (3, 99)], 4), [6, 4]);
    }
}
