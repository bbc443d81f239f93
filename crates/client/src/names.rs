//! Finds a job by its number or by its name, and its model on the nodes or in the archive.

use std::path::PathBuf;

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_model::Folder;
use rotamax_wire::{GetJob, GetModel, JobId, JobState, KeyedJob, Source, limits::split_epoch};

use crate::{Archive, Blocking, FoundModel, ModelName};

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
enum Use {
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
    /// Finds the model that `JOB` or `JOB@EPOCH` stands for, where `JOB` is a job's number or its name.
    /// A name that several jobs have means [`SharedName::NewestDone`]. It means an archived model if no job
    /// has it, or if the caller has such a model and only unfinished jobs.
    pub fn find_model(&self, text: &str) -> Result<FoundModel> {
        if let Ok(numbered) = text.parse() {
            return self.locate(numbered);
        }
        let jobs = self.named_jobs()?;
        let chosen = choose_model(&jobs, text, self.user());
        let (name, epoch) = split_epoch(text).map_or((text, None), |it| (it.0, Some(it.1)));
        let is_unknown = chosen.as_ref().is_err_and(|it| it.kind == ErrorKind::NotFound);
        let job = chosen.as_ref().ok().and_then(|model| jobs.iter().find(|it| it.job == model.job));
        let is_own_and_unfinished = job.is_some_and(|it| !it.is_done && it.user == self.user());
        if (is_unknown || (epoch.is_none() && is_own_and_unfinished))
            && let Some(archive) = self.archive()?
        {
            let has_epoch = |path: &PathBuf| -> Result<bool> {
                Ok(epoch.is_none() || epoch == Some(Folder::provenance_at(path)?.epoch))
            };
            match (archive.newest(name, self.user(), is_unknown), &chosen) {
                (Ok(Some(path)), _) if has_epoch(&path)? => {
                    return Ok(FoundModel::Folder { path, job: None });
                }
                (Ok(Some(_)), _) => {
                    return Err(Error::not_found(format!(
                        "the archive has only the last epoch of `{name}`"
                    )));
                }
                (Err(error), Err(unknown)) if is_unknown => {
                    return Err(Error::new(error.kind, format!("{unknown}, and {error}")));
                }
                _ => {}
            }
        }
        self.locate(chosen?)
    }

    /// Finds the last model of any job, or an archived one, that has this fingerprint.
    pub fn find_by_fingerprint(&self, fingerprint: Digest) -> Result<Option<FoundModel>> {
        if let Some(it) =
            self.run(self.jobs())?.iter().find(|it| it.fingerprint == Some(fingerprint))
        {
            return self
                .locate(ModelName { job: it.job, epoch: Some(it.committed_epoch) })
                .map(Some);
        }
        let path = self.archive()?.map_or(Ok(None), |it| it.find(fingerprint, None))?;
        Ok(path.map(|path| FoundModel::Folder { path, job: None }))
    }

    /// Chooses the nodes' copy of a job's model, unless they lack some of it and the archive has it.
    fn locate(&self, name: ModelName) -> Result<FoundModel> {
        let is_whole = match self.run(self.ask(GetModel { job: name.job, epoch: name.epoch })) {
            Ok(view) => (view.blocks.iter().chain(&view.catalogue).chain([&view.schedule]))
                .all(|it| !it.storage_nodes.is_empty()),
            Err(error) if error.kind == ErrorKind::NotFound => false,
            Err(error) => return Err(error),
        };
        Ok(match if is_whole { None } else { self.archived_copy(name)? } {
            Some(path) => FoundModel::Folder { path, job: Some(name.job) },
            None => FoundModel::Job(name),
        })
    }

    /// Returns the address of a job's model in the archive, if it was written there.
    pub(crate) fn archived_copy(&self, name: ModelName) -> Result<Option<PathBuf>> {
        let job = match self.run(self.ask(GetJob { job: name.job })) {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            job => job?,
        };
        let is_last = name.epoch.is_none_or(|epoch| epoch == job.committed_epoch);
        let Some(address) = job.archive_address.filter(|_| is_last) else { return Ok(None) };
        let checked = Folder::fingerprint_at(address.as_ref()).and_then(|found| {
            let other = || Error::damaged(format!("{address} has another model"));
            (Some(found) == job.fingerprint).then(|| Some(address.clone().into())).ok_or_else(other)
        });
        checked.map_err(|error| {
            error.at(format_args!("the model of {name} must be read from the archive"))
        })
    }

    fn archive(&self) -> Result<Option<Archive>> {
        Ok(self.run(self.users())?.1.archive.as_deref().map(Archive::new))
    }

    /// Finds the parent of a warm start. `holder` has the submission's key, if any job has.
    pub fn find_parent(&self, text: &str, holder: Option<&KeyedJob>) -> Result<FoundModel> {
        if let Some(model) = self.recorded_input(text, Use::Model, holder)? {
            return Ok(FoundModel::Job(model));
        }
        if let Some(holder) = holder.filter(|it| it.submission.parent.is_none())
            && let Some((uploaded, archive)) = holder.submission.config.parent.zip(self.archive()?)
            && let Some(path) =
                archive.find(uploaded, Some(split_epoch(text).map_or(text, |it| it.0)))?
        {
            return Ok(FoundModel::Folder { path, job: None });
        }
        self.find_model(text)
    }

    /// Finds the job whose data a submission takes. `holder` is as for [`Self::find_parent`].
    pub fn find_data(&self, text: &str, holder: Option<&KeyedJob>) -> Result<JobId> {
        let recorded = self.recorded_input(text, Use::Data, holder)?;
        recorded.map_or_else(|| self.find_job(text, SharedName::NewestDone), |it| Ok(it.job))
    }

    /// If `holder` has a submission's key, the name of an input keeps the meaning that it had for that
    /// job. It may since have come to mean the job itself.
    fn recorded_input(
        &self,
        text: &str,
        used: Use,
        holder: Option<&KeyedJob>,
    ) -> Result<Option<ModelName>> {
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
                return Ok(Some(ModelName { job, epoch }));
            }
        }
        Ok(None)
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
