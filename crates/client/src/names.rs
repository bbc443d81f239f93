//! Finds a job by its number or by its name.

use rotamax_base::{Error, Result};
use rotamax_protocol::{JobId, JobState, JobView};

use crate::{Blocking, ModelName};

impl Blocking {
    /// The model that `JOB` or `JOB@EPOCH` stands for, where `JOB` is a job's number or its name.
    ///
    /// Jobs may share a name, as a weekly job's runs do. The name then means the newest of them
    /// that is done or, if none is, the newest. The caller's own jobs hide those of other users.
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
        Ok(ModelName { job: choose(&jobs, name, self.user())?, epoch })
    }

    /// The job that has this number or name. Names are resolved as by [`Self::find_model`].
    pub fn find_job(&self, text: &str) -> Result<JobId> {
        match text.parse() {
            Ok(number) => Ok(number),
            Err(_) => choose(&self.run(self.jobs())?, text, self.user()),
        }
    }
}

fn choose(jobs: &[JobView], name: &str, user: &str) -> Result<JobId> {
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
    let chosen = named.iter().max_by_key(|job| (job.state == JobState::Done, job.job));
    chosen.map(|job| job.job).ok_or_else(|| {
        Error::not_found(format!("there is no job called `{name}`; `rotamax jobs` lists them"))
    })
}
