//! Names one committed model of one job.

use std::{fmt, path::PathBuf, str::FromStr};

use rotamax_base::{Error, Result};
use rotamax_wire::JobId;

/// Names a committed model. Users write it as `JOB` or as `JOB@EPOCH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModelName {
    /// The job that trained it.
    pub job: JobId,
    /// The epoch, or `None` for the latest that is committed.
    pub epoch: Option<u32>,
}

/// Where the model that a user has named is to be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoundModel {
    /// It is on the cluster's nodes.
    Job(ModelName),
    /// It is in the archive, or elsewhere outside the cluster.
    Folder {
        /// Its path or `s3://` address.
        path: PathBuf,
        /// The job that trained it, if the cluster still lists that.
        job: Option<JobId>,
    },
}

impl fmt::Display for FoundModel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Job(name) => name.fmt(f),
            Self::Folder { path, .. } => path.display().fmt(f),
        }
    }
}

impl fmt::Display for ModelName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "job {}", self.job)?;
        self.epoch.map_or(Ok(()), |epoch| write!(f, " at epoch {epoch}"))
    }
}

impl FromStr for ModelName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bad = |_| Error::bad_input(format!("`{text}` is not a job's number, or JOB@EPOCH"));
        let (job, epoch) = text.split_once('@').map_or((text, None), |(a, b)| (a, Some(b)));
        let epoch = epoch.map(str::parse).transpose().map_err(bad)?;
        Ok(Self { job: job.parse().map_err(bad)?, epoch })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_a_job_and_perhaps_an_epoch() {
        assert_eq!("7".parse(), Ok(ModelName { job: 7, epoch: None }));
        assert_eq!("7@2".parse(), Ok(ModelName { job: 7, epoch: Some(2) }));
        for bad in ["", "@2", "7@", "7@2@3", "last-week"] {
            assert!(bad.parse::<ModelName>().is_err(), "{bad}");
        }
    }
}
