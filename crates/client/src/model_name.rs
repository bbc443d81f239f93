//! Names one committed model of one job.

use rotamax_base::Error;
use rotamax_base::Result;
use rotamax_wire::JobId;
use std::fmt;
use std::str::FromStr;

/// `JOB` for the latest committed epoch, or `JOB@EPOCH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModelName {
    pub job: JobId,
    pub epoch: Option<u32>,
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
