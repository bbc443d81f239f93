//! Whether a job's files count as another copy of its stored rows.
//!
//! Next week's export may take their place at any time. So they count only if the nodes have just found them
//! as they were, and only for whoever was asking then.

use std::time::Duration;

use rotamax_wire::Submission;

use super::{
    Job,
    inquiries::{Finding, LONGEST_SILENCE},
};
use crate::{cluster::Cluster, ingest::Relisting};

/// A listing is taken to hang after this time, plus that to read the files at the rate below.
const TIME_LIMIT: Duration = Duration::from_secs(60);
const SLOWEST_BYTES_PER_SECOND: u64 = 10_000_000;

/// One check of a job's files.
pub(super) struct FileCheck {
    asked_at: Duration,
    state: State,
}

enum State {
    Listing { relisting: Box<Relisting>, until: Duration },
    Ended(Finding),
}

impl Job {
    /// Says whether its rows could be read again from its files, and has the nodes look if that is not known.
    pub(super) fn check_files(&mut self, cluster: &Cluster) -> Finding {
        let Some(source) = self.files_of_rows() else { return Finding::Failing };
        if self.file_check.is_none() {
            let submission = Submission { source: source.clone(), ..self.submission().clone() };
            let bytes: u64 = self.progress.sources.iter().map(|it| it.bytes).sum();
            let time = TIME_LIMIT + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
            let state = State::Listing {
                relisting: Box::new(Relisting::new(submission, &self.progress)),
                until: cluster.now + cluster.timeouts.stretch(time),
            };
            self.file_check = Some(FileCheck { asked_at: cluster.now, state });
        }
        let check = self.file_check.as_mut().expect("it has just been begun");
        check.asked_at = cluster.now;
        match check.state {
            State::Listing { .. } => Finding::Pending,
            State::Ended(finding) => finding,
        }
    }

    pub(super) fn advance_file_check(&mut self, cluster: &mut Cluster) {
        if let Some(check) = &mut self.file_check
            && let State::Listing { relisting, until } = &mut check.state
        {
            match relisting.advance(cluster, &self.progress) {
                Ok(None) if cluster.now < *until => {}
                Ok(Some(true)) => check.state = State::Ended(Finding::Proven),
                _ => check.state = State::Ended(Finding::Failing),
            }
        }
        self.advance_dropping(cluster);
        let silence = cluster.timeouts.stretch(LONGEST_SILENCE);
        self.file_check.take_if(|check| cluster.now > check.asked_at + silence);
    }
}
