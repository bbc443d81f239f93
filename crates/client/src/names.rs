//! Finds a job by its number or by its name.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_wire::{JobId, JobState, KeyedJob, Source, limits::split_epoch};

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

/// What a new job takes from another job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Its model, as the parent of a warm start.
    Model,
    /// Its stored data.
    Data,
}

/// What is needed of a job to find it by its name.
struct NamedJob {
    job: JobId,
    name: String,
    user: String,
    is_done: bool,
}

impl Blocking {
    /// The model that `JOB` or `JOB@EPOCH` stands for, where `JOB` is a job's number or its name.
    /// A name that several jobs have means [`SharedName::NewestDone`].
    pub fn find_model(&self, text: &str) -> Result<ModelName> {
        if let Ok(numbered) = text.parse() {
            return Ok(numbered);
        }
        choose_model(&self.named_jobs()?, text, self.user())
    }

    /// The job or model that a submission names as an input. If `holder` has the submission's key, a
    /// name keeps the meaning that it had for that job. It may since have come to mean the job itself.
    pub fn find_input(
        &self,
        text: &str,
        used: Use,
        holder: Option<&KeyedJob>,
    ) -> Result<ModelName> {
        let recorded = holder.and_then(|it| match (used, &it.submission.source) {
            (Use::Model, _) => it.submission.parent,
            (Use::Data, Source::SameAs(job)) => Some(*job),
            (Use::Data, _) => None,
        });
        if let Some(job) = recorded.filter(|_| text.parse::<ModelName>().is_err()) {
            let (name, epoch) = split_epoch(text).map_or((text, None), |it| (it.0, Some(it.1)));
            let had_name = match holder.and_then(|it| it.input_names.as_ref()) {
                Some(names) => names.get(&job).is_some_and(|it| it == name),
                None => self.may_have_had_name(job, name, holder)?,
            };
            if had_name {
                return Ok(ModelName { job, epoch });
            }
        }
        match used {
            Use::Model => self.find_model(text),
            Use::Data => {
                Ok(ModelName { job: self.find_job(text, SharedName::NewestDone)?, epoch: None })
            }
        }
    }

    /// Judges a name for the input `job` of a `holder` that release 0.4.0 or an earlier one recorded,
    /// without the names of its inputs.
    fn may_have_had_name(&self, job: JobId, name: &str, holder: Option<&KeyedJob>) -> Result<bool> {
        match self.run(self.job(job)) {
            Ok(view) => Ok(view.name.as_deref() == Some(name)),
            Err(error) if error.kind == ErrorKind::NotFound => {
                Ok(holder.is_some_and(|it| it.submission.name.as_deref() == Some(name)))
            }
            Err(error) => Err(error),
        }
    }

    /// The job that has this number or name.
    pub fn find_job(&self, text: &str, shared: SharedName) -> Result<JobId> {
        match text.parse() {
            Ok(number) if shared == SharedName::Refuse => {
                check_number(&self.named_jobs()?, text, number).map(|()| number)
            }
            Ok(number) => Ok(number),
            Err(_) => choose(&self.named_jobs()?, text, self.user(), shared),
        }
    }

    fn named_jobs(&self) -> Result<Vec<NamedJob>> {
        let named = self.run(self.jobs())?.into_iter().filter_map(|it| {
            // A damaged job may be done, and its name must not silently mean an older one.
            let is_done = matches!(it.state, JobState::Done | JobState::Damaged);
            Some(NamedJob { job: it.job, name: it.name?, user: it.user, is_done })
        });
        Ok(named.collect())
    }
}

/// Refuses a number that is also another job's name. No new job can have such a name.
fn check_number(jobs: &[NamedJob], text: &str, number: JobId) -> Result<()> {
    match jobs.iter().find(|it| it.name == text && it.job != number) {
        Some(NamedJob { job, .. }) => Err(Error::bad_input(format!(
            "`{text}` is a number, and also the name of job {job}; give {job} for that job, or \
             0{text} for job {number}"
        ))),
        None => Ok(()),
    }
}

/// No new job can be called `NAME@EPOCH`, but an old one may be. The caller's own jobs then decide
/// which is meant.
fn choose_model(jobs: &[NamedJob], text: &str, user: &str) -> Result<ModelName> {
    // It is `None` if no job has the name, and otherwise whether the caller has one.
    let claim = |name| jobs.iter().filter(|it| it.name == name).map(|it| it.user == user).max();
    let (name, epoch) = match split_epoch(text) {
        Some((name, epoch)) if claim(text).is_none() || claim(name) > claim(text) => {
            (name, Some(epoch))
        }
        Some((name, epoch)) if claim(name) == claim(text) => {
            return Err(Error::bad_input(format!(
                "`{text}` is a job's name, and also epoch {epoch} of `{name}`; give the job's \
                 number, which `rotamax jobs` lists"
            )));
        }
        _ => (text, None),
    };
    Ok(ModelName { job: choose(jobs, name, user, SharedName::NewestDone)?, epoch })
}

fn choose(jobs: &[NamedJob], name: &str, user: &str, shared: SharedName) -> Result<JobId> {
    let mut named = Vec::from_iter(jobs.iter().filter(|job| job.name == name));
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
    let is_preferred = |job: &NamedJob| shared == SharedName::NewestDone && job.is_done;
    let chosen = named.iter().max_by_key(|job| (is_preferred(job), job.job));
    chosen.map(|job| job.job).ok_or_else(|| {
        Error::not_found(format!("there is no job called `{name}`; `rotamax jobs` lists them"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(job: JobId, name: &str, user: &str) -> NamedJob {
        NamedJob { job, name: name.into(), user: user.into(), is_done: true }
    }

    #[test]
    fn an_old_name_with_an_epoch_captures_nobody_elses_reference() {
        let jobs = [job(1, "weekly", "ann"), job(2, "weekly@3", "bob")];
        let find = |user| choose_model(&jobs, "weekly@3", user);
        assert_eq!(find("ann"), Ok(ModelName { job: 1, epoch: Some(3) }));
        assert_eq!(find("bob"), Ok(ModelName { job: 2, epoch: None }));
        assert!(find("cy").unwrap_err().message.contains("give the job's number"));
    }

    #[test]
    fn a_number_that_is_another_jobs_old_name_is_refused() {
        let jobs = [job(2, "1", "ann"), job(3, "3", "ann")];
        assert!(check_number(&jobs, "1", 1).unwrap_err().message.contains("01 for job 1"));
        for (text, number) in [("01", 1), ("2", 2), ("3", 3)] {
            check_number(&jobs, text, number).unwrap();
        }
    }
}
