//! Finds a job by its number or by its name.

use rotamax_base::{Error, Result};
use rotamax_wire::{JobId, JobState, JobView};

use crate::{Blocking, ModelName};

/// Which job a name stands for when several have it, as the runs of a weekly job do.
///
/// If the caller has any job of that name, the jobs of other users are not considered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharedName {
    /// The newest that is done or, if none is, the newest. This suits a model or a data set.
    NewestDone,
    /// The newest. This suits following or stopping a job.
    Newest,
    /// None of them: a name that several jobs have is an error. This suits an action that cannot be
    /// undone.
    Refuse,
}

impl Blocking {
    /// The model that `JOB` or `JOB@EPOCH` stands for, where `JOB` is a job's number or its name.
    /// A name that several jobs have means [`SharedName::NewestDone`].
    pub fn find_model(&self, text: &str) -> Result<ModelName> {
        if let Ok(numbered) = text.parse() {
            return Ok(numbered);
        }
        let jobs = self.run(self.jobs())?;
        let is_a_name = jobs.iter().any(|job| job.name.as_deref() == Some(text));
        let with_epoch = text.rsplit_once('@').filter(|_| !is_a_name);
        let with_epoch =
            with_epoch.and_then(|(name, epoch)| Some((name, Some(epoch.parse().ok()?))));
        let (name, epoch) = with_epoch.unwrap_or((text, None));
        Ok(ModelName { job: choose(&jobs, name, self.user(), SharedName::NewestDone)?, epoch })
    }

    /// The job that has this number or name.
    pub fn find_job(&self, text: &str, shared: SharedName) -> Result<JobId> {
        match text.parse() {
            Ok(number) => Ok(number),
            Err(_) => choose(&self.run(self.jobs())?, text, self.user(), shared),
        }
    }
}

fn choose(jobs: &[JobView], name: &str, user: &str, shared: SharedName) -> Result<JobId> {
    let mut named = Vec::from_iter(jobs.iter().filter(|job| job.name.as_deref() == Some(name)));
    if named.iter().any(|job| job.user == user) {
        named.retain(|job| job.user == user);
    }
    if let Some([a, b]) = named.windows(2).find(|pair| pair[0].user != pair[1].user) {
        return Err(Error::bad_input(format!(
            "{} and {} both have a job called `{name}` ({} and {}); give its number",
            a.user, b.user, a.job, b.job
        )));
    }
    if shared == SharedName::Refuse && named.len() > 1 {
        return Err(Error::bad_input(format!(
            "{} jobs are called `{name}`; give the number of one, which `rotamax jobs` lists",
            named.len()
        )));
    }
    let is_preferred =
        |job: &JobView| shared == SharedName::NewestDone && job.state == JobState::Done;
    let chosen = named.iter().max_by_key(|job| (is_preferred(job), job.job));
    chosen.map(|job| job.job).ok_or_else(|| {
        Error::not_found(format!("there is no job called `{name}`; `rotamax jobs` lists them"))
    })
}
