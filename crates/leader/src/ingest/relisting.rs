//! Lists a job's files again, to find out whether its rows could still be read from them.

use rotamax_base::Result;
use rotamax_wire::{Submission, record::Progress};

use super::{
    Context,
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
        listing.look_for(progress.input.as_ref(), progress.file_names.as_ref());
        Self { steps: StepScheduler::new(false), listing, submission }
    }

    /// Returns whether the nodes have found those very files, once that is known. It waits for no machine
    /// that is down, and for no volume.
    pub fn advance(&mut self, cluster: &mut Cluster, progress: &Progress) -> Result<Option<bool>> {
        let Self { steps, listing, submission } = self;
        steps.begin_round();
        let mut cx = Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let Some(files) = listing.list_files(&mut cx, true)? else {
            return Ok(cx.waiting_for.map(|_| false));
        };
        Ok(Some(match (&progress.input, &listing.input) {
            (Some(was), Some(is)) => was.survey.has_same_bytes_as(&is.survey) == Some(true),
            _ => {
                let versions = files.iter().map(|(part, _)| (&part.name, part.version));
                progress.files_digest.is_some_and(|was| digest_of_versions(versions) == Some(was))
            }
        }))
    }
}
