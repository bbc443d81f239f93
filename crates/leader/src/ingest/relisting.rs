//! Lists a job's files again, to find out whether its rows could still be read from them.

use rotamax_base::Result;
use rotamax_wire::{NodeName, Submission, record::Progress};

use super::{
    Context,
    input::Origin,
    listing::{Listing, digest_of_versions},
    steps::StepScheduler,
};
use crate::cluster::Cluster;

/// One search for the files with which a job was admitted. It saves nothing, so it works on full disks.
pub(crate) struct Relisting {
    steps: StepScheduler,
    listing: Listing,
    submission: Submission,
}

impl Relisting {
    /// The source of `submission` must be the files.
    pub fn new(submission: Submission, progress: &Progress) -> Self {
        let mut listing = Listing::default();
        listing.is_brief = true;
        listing.look_for(progress.input.as_ref(), progress.file_names.as_ref());
        Self { steps: StepScheduler::new(false), listing, submission }
    }

    /// Returns whether the nodes have found those very files, once that is known. It waits for no machine
    /// that is down, and for no volume. The files on a machine that is leaving do not count.
    pub fn advance(&mut self, cluster: &mut Cluster, progress: &Progress) -> Result<Option<bool>> {
        let Self { steps, listing, submission } = self;
        steps.begin_round();
        let mut cx = Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let Some(files) = listing.list_files(&mut cx, true)? else {
            return Ok(cx.waiting_for.map(|_| false));
        };
        let stays =
            |node: &NodeName| cx.cluster.members.get(node).is_some_and(|it| it.leaving.is_none());
        if files
            .iter()
            .any(|it| matches!(&it.1, Origin::Machine(nodes) if !nodes.iter().any(stays)))
        {
            return Ok(Some(false));
        }
        Ok(Some(match (&progress.input, &listing.input) {
            (Some(was), Some(is)) => was.survey.has_same_bytes_as(&is.survey) == Some(true),
            _ => {
                // Releases before 0.7.0 recorded no names. Files that have been added since are the newest.
                let count =
                    progress.sources.iter().map(|it| it.files as usize).reduce(|a, b| a + b);
                let parts =
                    files.iter().map(|(part, _)| (part.version.map(|it| it.changed_at()), part));
                let versions = oldest(parts, count.unwrap_or(files.len()))
                    .map(|part| (&part.name, part.version));
                progress.files_digest.is_some_and(|was| digest_of_versions(versions) == Some(was))
            }
        }))
    }
}

/// Returns the `count` files with the earliest times, in the order in which they are given.
fn oldest<T>(
    files: impl Iterator<Item = (Option<i64>, T)>,
    count: usize,
) -> impl Iterator<Item = T> {
    let mut files = Vec::from_iter(files.enumerate());
    files.sort_by_key(|&(_, (time, _))| time);
    files.truncate(count);
    files.sort_by_key(|&(place, _)| place);
    files.into_iter().map(|(_, (_, file))| file)
}

#[cfg(test)]
mod tests {
    #[test]
    fn files_that_were_added_later_are_left_out_wherever_their_names_put_them() {
        let files = [(2, "a"), (9, "b"), (1, "c"), (8, "d")].map(|(time, name)| (Some(time), name));
        assert_eq!(Vec::from_iter(super::oldest(files.into_iter(), 2)), ["a", "c"]);
    }
}
