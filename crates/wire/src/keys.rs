//! The requests with which a client finds out whether a submission repeats an earlier one.

use serde::{Deserialize, Serialize};

use crate::{JobId, Submission};

/// Asks for the newest job that a user has submitted with this key, if there is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJobByKey {
    /// The job's owner.
    pub user: String,
    /// The key of its submission.
    pub key: u64,
}

/// The reply to [`GetJobByKey`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyedJob {
    /// The job's number.
    pub job: JobId,
    /// See [`crate::record::Progress::input_names`].
    pub input_names: Option<std::collections::BTreeMap<JobId, String>>,
    /// What it was asked to do.
    pub submission: Submission,
    /// What another submission with its key gets.
    pub claim: KeyClaim,
}

/// How far a job keeps its key from later submissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyClaim {
    /// A repeat of its submission gets this job, and any other is refused.
    Held,
    /// It has failed, and a repeat is certain to fail too, so that gets this job and its error. Any
    /// other submission makes a new job.
    OnlyForRepeats,
    /// It has failed, and any submission makes a new job.
    Released,
}

/// Asks whether the files that the nodes have read for a job would give the same rows now. The
/// client sends it again for as long as the reply is [`Comparison::Pending`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompareFiles {
    /// The job's number.
    pub job: JobId,
    /// A random number, which is the same in all the requests for one comparison.
    pub nonce: u64,
}

/// The reply to [`CompareFiles`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// The nodes are still listing or reading the files.
    Pending,
    /// They have the job's rows.
    Same,
    /// They do not, and this clause says how that has shown.
    Different(String),
}
