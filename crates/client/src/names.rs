//! Finds a job by its number or by its name, and its model on the nodes or in the archive.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_model::Folder;
use rotamax_wire::{
    GetJob, GetModel, JobId, KeyedJob, Source,
    limits::split_epoch,
    name_history::{GetName, NameView, NamedJob},
};

use crate::{
    Archive, Blocking, Client, FoundModel, ModelName,
    archive::{Listing, unreadable},
    name_history::{NameHistory, Remains, needs_archive},
};

/// A deletion waits this long for its note, and looks for it this often.
const NOTE_WAIT: [Duration; 2] = [Duration::from_secs(10), Duration::from_millis(20)];

/// Which job a name stands for when several have it, as the runs of a weekly job do.
///
/// If the caller has any job or archived model of that name, other users' jobs are not considered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharedName {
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

impl Client {
    /// Deletes a job as [`Self::delete`] does with `force`, and otherwise as [`Self::delete_unless_needed`]
    /// does. The job's model then gives up its name.
    pub async fn delete_for_user(&self, job: JobId, force: bool) -> Result<Option<String>> {
        let name = match self.ask(GetJob { job }).await {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            view => view?.name,
        };
        let address = match force {
            true => self.delete(job).await.map(|()| None)?,
            false => self.delete_unless_needed(job).await?,
        };
        if let Some(name) = name {
            self.await_deletion_note(job, &name).await;
        }
        Ok(address)
    }

    /// Waits until the archive has been told that a job of this name was deleted, so that the next
    /// cluster knows it too. If the archive is away, the leader goes on trying by itself.
    async fn await_deletion_note(&self, job: JobId, name: &str) {
        let deadline = self.runtime.now() + NOTE_WAIT[0];
        while let Some(left) = deadline.checked_sub(self.runtime.now())
            && let Ok(view) = self.ask_within(left, GetName { name: name.to_owned() }).await
            && view.record.unnoted_deletions.iter().any(|it| it.model.job == job)
            && view.archive.is_some()
            && !view.notes_fail
        {
            self.runtime.sleep(NOTE_WAIT[1]).await;
        }
    }
}

impl Blocking {
    /// Finds the model that `JOB` or `JOB@EPOCH` stands for, where `JOB` is a job's number or its name.
    pub fn find_model(&self, text: &str) -> Result<FoundModel> {
        if let Ok(numbered) = text.parse() {
            return self.locate(numbered);
        }
        let (name, epoch) = match split_epoch(text) {
            Some(split) => {
                let jobs = [self.name_view(text)?.jobs, self.name_view(split.0)?.jobs];
                choose_reading(text, split, jobs.each_ref().map(Vec::as_slice), self.user())?
            }
            None => (text, None),
        };
        let resolve = || self.history(name, &self.name_view(name)?)?.model(self.user()).cloned();
        let mut entry = resolve()?;
        if entry.remains == Remains::Job {
            match self.locate_if_present(ModelName { job: entry.job, epoch })? {
                Some(found) => return Ok(found),
                // The job may have expired in this moment.
                None => entry = resolve()?,
            }
        }
        match entry.remains {
            Remains::Job => Ok(FoundModel::Job(ModelName { job: entry.job, epoch })),
            Remains::Nothing => Err(expired(name, entry.job, "is not in the archive")),
            Remains::Model(path) => {
                let last = Folder::provenance_at(&path).map_err(unreadable)?.epoch;
                if epoch.is_some_and(|epoch| epoch != last) {
                    let problem = format!("the archive has only the last epoch of `{name}`");
                    return Err(Error::not_found(problem));
                }
                Ok(FoundModel::Folder { path, job: None })
            }
        }
    }

    fn name_view(&self, name: &str) -> Result<NameView> {
        self.run(self.ask(GetName { name: name.to_owned() }))
    }

    /// Reads as much of a name's history as decides what it means to the caller.
    fn history(&self, name: &str, view: &NameView) -> Result<NameHistory> {
        let listing = match view.archive.as_ref().filter(|_| needs_archive(view, self.user())) {
            None => Listing::default(),
            Some(archive) => {
                Archive::list_with_former(archive, &view.former_archives, name, view.cluster)
                    .map_err(|error| {
                        error.at(format_args!("the archive may have what `{name}` means"))
                    })?
            }
        };
        Ok(NameHistory::new(name, view, &listing))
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
        let path = self.search_archives(|it| it.find(fingerprint, None))?;
        Ok(path.map(|path| FoundModel::Folder { path, job: None }))
    }

    fn locate(&self, name: ModelName) -> Result<FoundModel> {
        Ok(self.locate_if_present(name)?.unwrap_or(FoundModel::Job(name)))
    }

    /// Chooses the nodes' copy of a job's model or, if they lack some of it, the archive's.
    fn locate_if_present(&self, name: ModelName) -> Result<Option<FoundModel>> {
        let is_whole = match self.run(self.ask(GetModel { job: name.job, epoch: name.epoch })) {
            Ok(view) => (view.blocks.iter().chain(&view.catalogue).chain([&view.schedule]))
                .all(|it| !it.storage_nodes.is_empty()),
            Err(error) if error.kind == ErrorKind::NotFound => false,
            Err(error) => return Err(error),
        };
        if is_whole {
            return Ok(Some(FoundModel::Job(name)));
        }
        Ok(self.archived_copy(name)?.map(|path| FoundModel::Folder { path, job: Some(name.job) }))
    }

    /// Returns the address of a job's model in the archive, if it was written there. The archive may
    /// have moved since, or the model may have stayed in a former one.
    pub(crate) fn archived_copy(&self, name: ModelName) -> Result<Option<PathBuf>> {
        let job = match self.run(self.ask(GetJob { job: name.job })) {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            job => job?,
        };
        let is_last = name.epoch.is_none_or(|epoch| epoch == job.committed_epoch);
        let Some(address) = job.archive_address.filter(|_| is_last) else { return Ok(None) };
        let check = |path: PathBuf| match Some(Folder::fingerprint_at(&path)?) == job.fingerprint {
            true => Ok(Some(path)),
            false => Err(Error::damaged(format!("{} has another model", path.display()))),
        };
        let recorded = Path::new(&address);
        let moved = self.archive()?.map(|it| it.place_of(recorded)).filter(|it| it != recorded);
        let checked = match moved {
            Some(moved) => check(moved).or_else(|error| check(recorded.into()).or(Err(error))),
            None => check(recorded.into()),
        };
        checked.map_err(|error| {
            unreadable(error).at(format_args!("the model of {name} must be read from the archive"))
        })
    }

    fn archive(&self) -> Result<Option<Archive>> {
        Ok(self.run(self.users())?.1.archive.as_deref().map(Archive::new))
    }

    /// Searches the archive, and then those of the former ones that can be read.
    fn search_archives(
        &self,
        find: impl Fn(&Archive) -> Result<Option<PathBuf>>,
    ) -> Result<Option<PathBuf>> {
        let policy = self.run(self.users())?.1;
        let Some(archive) = &policy.archive else { return Ok(None) };
        let mut former = policy.former_archives.iter().map(|it| Archive::new(&it.address));
        Ok(find(&Archive::new(archive))?.or_else(|| former.find_map(|it| find(&it).ok()?)))
    }

    /// Finds the parent of a warm start. `holder` has the submission's key, if any job has.
    pub fn find_parent(&self, text: &str, holder: Option<&KeyedJob>) -> Result<FoundModel> {
        if let Some(model) = self.recorded_input(text, Use::Model, holder)? {
            return Ok(FoundModel::Job(model));
        }
        if let Some(holder) = holder.filter(|it| it.submission.parent.is_none())
            && let Some(uploaded) = holder.submission.config.parent
            && let Some(path) = self.search_archives(|archive| match text.parse::<ModelName>() {
                Ok(numbered) => archive.find_of_job(uploaded, numbered.job),
                Err(_) => archive.find(uploaded, Some(split_epoch(text).map_or(text, |it| it.0))),
            })?
        {
            return Ok(FoundModel::Folder { path, job: None });
        }
        self.find_model(text)
    }

    /// Finds the job whose data a submission takes. `holder` is as for [`Self::find_parent`].
    pub fn find_data(&self, text: &str, holder: Option<&KeyedJob>) -> Result<JobId> {
        let recorded = self.recorded_input(text, Use::Data, holder)?;
        if let Some(job) = recorded.map(|it| it.job).or(text.parse().ok()) {
            return Ok(job);
        }
        match self.history(text, &self.name_view(text)?)?.data(self.user())? {
            entry if entry.remains == Remains::Job => Ok(entry.job),
            entry => Err(expired(text, entry.job, "has no data")),
        }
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
        if let Ok(number) = text.parse() {
            if shared == SharedName::Refuse {
                check_number(&self.name_view(text)?.jobs, text, number)?;
            }
            return Ok(number);
        }
        let mut view = self.name_view(text)?;
        // Here the archive can only show that another user's job is not what the caller means.
        if view.jobs.is_empty() || view.jobs.iter().any(|it| it.user == self.user()) {
            view.archive = None;
        }
        let jobs = self.history(text, &view)?.jobs(self.user())?;
        if shared == SharedName::Refuse && jobs.len() > 1 {
            return Err(Error::bad_input(format!(
                "{} jobs are called `{text}`; give the number of one, which `rotamax jobs` lists",
                jobs.len()
            )));
        }
        Ok(*jobs.last().expect("there is at least one"))
    }
}

fn expired(name: &str, job: JobId, lack: &str) -> Error {
    Error::not_found(format!(
        "`{name}` means job {job}, which has expired and {lack}; give another job by its number"
    ))
}

/// Refuses a number that is also the name of one of these jobs. No new job can have such a name.
fn check_number(named: &[NamedJob], text: &str, number: JobId) -> Result<()> {
    match named.iter().find(|it| it.job != number) {
        Some(NamedJob { job, .. }) => Err(Error::bad_input(format!(
            "`{text}` is a number, and also the name of job {job}; give {job} for that job, or \
             0{text} for job {number}"
        ))),
        None => Ok(()),
    }
}

/// Returns the name and the epoch in `text`. No new job can be called `NAME@EPOCH`, but an old one may
/// be, and the caller's own jobs then decide. `jobs` are those called `text`, and those called `name`.
fn choose_reading<'a>(
    text: &'a str,
    (name, epoch): (&'a str, u32),
    jobs: [&[NamedJob]; 2],
    user: &str,
) -> Result<(&'a str, Option<u32>)> {
    // A claim is `None` if no job has the name, and otherwise whether the caller has one.
    let [whole, split] = jobs.map(|jobs| jobs.iter().map(|it| it.user == user).max());
    if whole.is_some() && whole == split {
        return Err(Error::bad_input(format!(
            "`{text}` is a job's name, and also epoch {epoch} of `{name}`; give the job's number, \
             which `rotamax jobs` lists"
        )));
    }
    Ok(if whole > split { (text, None) } else { (name, Some(epoch)) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(job: JobId, user: &str) -> [NamedJob; 1] {
        [NamedJob { job, user: user.into(), is_done: true, expired_namesake: None }]
    }

    #[test]
    fn an_old_name_with_an_epoch_captures_nobody_elses_reference() {
        let (whole, split) = (job(2, "bob"), job(1, "ann"));
        let find = |user| choose_reading("weekly@3", ("weekly", 3), [&whole, &split], user);
        assert_eq!(find("ann"), Ok(("weekly", Some(3))));
        assert_eq!(find("bob"), Ok(("weekly@3", None)));
        assert!(find("cy").unwrap_err().message.contains("give the job's number"));
    }

    #[test]
    fn a_number_that_is_another_jobs_old_name_is_refused() {
        assert!(check_number(&job(2, "ann"), "1", 1).unwrap_err().message.contains("01 for job 1"));
        check_number(&[], "01", 1).unwrap();
        check_number(&job(3, "ann"), "3", 3).unwrap();
    }
}
