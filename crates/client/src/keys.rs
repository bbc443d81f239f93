//! Decides what a submission with a key gets: the job that has the key, a new job, or a refusal.
//!
//! It is compared with that job's own record, so nothing is uploaded, and the job's parent need not
//! exist any more.

use std::{collections::BTreeSet, path::Path, time::Duration};

use futures::{StreamExt, stream};
use rotamax_base::{Error, ErrorKind, Result};
use rotamax_sources::{Piece, ReadOptions};
use rotamax_wire::{
    CompareFiles, Comparison, GetJobByKey, JobId, KeyClaim, KeyedJob, Object, Source, Submission,
};
use serde::Serialize;
use serde_json::Value;

use crate::{Client, Data, Input, ModelName, NewJob, upload::PARALLEL_PIECES};

/// The shortest and the longest pause before the leader is asked about a comparison again.
const POLL_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));

/// How a submission stands to the jobs that have had its key.
pub(crate) enum Standing {
    Repeats(JobId),
    /// It makes a job. `retries` is the failed job that has had the key, if there is one.
    New {
        retries: Option<JobId>,
    },
}

impl Client {
    /// The job that has this key of `user`'s, unless it has failed.
    pub async fn holder_of_key(&self, user: &str, key: Option<u64>) -> Result<Option<KeyedJob>> {
        Ok(self.job_with_key(user, key).await?.filter(|it| it.claim == KeyClaim::Held))
    }

    async fn job_with_key(&self, user: &str, key: Option<u64>) -> Result<Option<KeyedJob>> {
        let Some(key) = key else { return Ok(None) };
        Ok(self.ask(GetJobByKey { user: user.to_owned(), key }).await?.map(|it| *it))
    }

    /// Fails if a job with other data or options holds the key.
    pub(crate) async fn standing_of(&self, job: &NewJob, data: &Data) -> Result<Standing> {
        loop {
            let earlier = match self.job_with_key(&job.user, job.key).await? {
                Some(earlier) if earlier.claim != KeyClaim::Released => earlier,
                other => return Ok(Standing::New { retries: other.map(|it| it.job) }),
            };
            let id = earlier.job;
            let Some(difference) = self.difference(&earlier, job, data).await? else {
                return Ok(Standing::Repeats(id));
            };
            if earlier.claim != KeyClaim::Held {
                return Ok(Standing::New { retries: Some(id) });
            }
            // Comparing takes time, and the job may have failed or been deleted meanwhile.
            if self.holder_of_key(&job.user, job.key).await?.is_some_and(|it| it.job == id) {
                return Err(taken_key(id, &difference));
            }
        }
    }

    /// Says in a clause how this submission differs from an earlier one, if it does.
    async fn difference(
        &self,
        earlier: &KeyedJob,
        job: &NewJob,
        data: &Data,
    ) -> Result<Option<String>> {
        let then = &earlier.submission;
        let options = job.options.with_labels_of(&then.options);
        let reading = match then.source {
            // Such a job has recorded the options with which its data was read, and not its own.
            Source::SameAs(_) => {
                let chosen = self.job(earlier.job).await?.chosen_features;
                let is_warm_start = then.config.parent.is_some();
                let flag = options.difference_from(&then.options, chosen.as_deref(), is_warm_start);
                flag.map(str::to_owned)
            }
            _ => other_reading(&options, &then.options, then.config.recipe),
        };
        let other = |what: &str| Ok(Some(format!("that job has {what}")));
        if !self.has_parent_of(then, job).await? {
            return other("another --warm-start");
        }
        if let Some(option) = other_setting(job, then).or(reading) {
            return other(&format!("another value of {option}"));
        }
        if !self.are_uploaded_as(&job.validation, &then.validation).await? {
            return other("other --validation rows");
        }
        let is_same = match (data, &then.source) {
            (Data::Streamed(inputs), Source::Uploaded(pieces)) => {
                self.are_uploaded_as(inputs, pieces).await?
            }
            (Data::InPlace(source), Source::SameAs(_)) => {
                other_key(source, &then.source, &[]).is_none()
            }
            (Data::InPlace(source), _) if other_key(source, &then.source, &[]).is_none() => {
                return self.difference_in_files(earlier.job).await;
            }
            _ => false,
        };
        if is_same { Ok(None) } else { other("other data") }
    }

    /// Whether the job starts from the model that `then` did. A job without an epoch means the epoch
    /// that was its latest then.
    async fn has_parent_of(&self, then: &Submission, job: &NewJob) -> Result<bool> {
        if job.config.parent.is_some_and(|named| Some(named) != then.config.parent) {
            return Ok(false);
        }
        let fingerprint = match (job.parent, &job.parent_folder) {
            (Some(ModelName { job, .. }), _) if Some(job) != then.parent => return Ok(false),
            (Some(ModelName { epoch: None, .. }), _) => return Ok(true),
            (Some(ModelName { job, epoch: Some(epoch) }), _) => match self.job(job).await {
                Ok(view) => {
                    view.epochs.iter().find(|it| it.epoch == epoch).map(|it| it.fingerprint)
                }
                Err(error) if error.kind == ErrorKind::NotFound => return Ok(true),
                Err(error) => return Err(error),
            },
            (None, folder) => folder.as_ref().map(|it| it.manifest().provenance.fingerprint),
        };
        Ok(fingerprint == then.config.parent)
    }

    /// Whether uploading `inputs` would give these objects. The files may have been renamed.
    async fn are_uploaded_as(&self, inputs: &[Input], uploads: &[(Piece, Object)]) -> Result<bool> {
        let is_alike = |(input, (piece, _)): (&Input, &(Piece, Object))| {
            input.piece.bytes == piece.bytes
                && meaning(&input.piece.name).eq(meaning(&piece.name))
                && input.piece.has_columns_of(piece)
        };
        if inputs.len() != uploads.len() || !inputs.iter().zip(uploads).all(is_alike) {
            return Ok(false);
        }
        let mut measurements = Vec::new();
        for (input, (_, upload)) in inputs.iter().cloned().zip(uploads) {
            measurements.push(async move {
                let object = self.runtime.blocking(|| input.measure().map(|it| it.1)).await?;
                Ok::<_, Error>(object == *upload)
            });
        }
        let mut results = stream::iter(measurements).buffer_unordered(PARALLEL_PIECES);
        while let Some(is_same) = results.next().await {
            if !is_same? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has the nodes look at the files that they read for a job.
    async fn difference_in_files(&self, job: JobId) -> Result<Option<String>> {
        let (request, mut pause) =
            (CompareFiles { job, nonce: self.runtime.random() }, POLL_RANGE.0);
        loop {
            match self.ask(request).await? {
                Comparison::Pending => self.runtime.sleep(pause).await,
                Comparison::Same => return Ok(None),
                Comparison::Different(how) => return Ok(Some(how)),
            }
            pause = (pause * 3 / 2).min(POLL_RANGE.1);
        }
    }
}

fn taken_key(id: JobId, difference: &str) -> Error {
    Error::bad_input(format!(
        "the key belongs to job {id}, and {difference}. Give another --key, or delete job {id}. \
         `rotamax wait {id}` follows that job as it is"
    ))
}

/// The names of the options that do not have their defaults.
pub(crate) fn given_options(options: &ReadOptions) -> Vec<String> {
    other_keys(options, &ReadOptions::default()).into_iter().collect()
}

/// Fails if the repeat of a warm start whose parent is gone leaves out an option that the key's job was
/// given. It would have taken the parent's value, which can no longer be compared.
pub(crate) fn check_none_is_left_out(job: &NewJob, holder: &KeyedJob) -> Result<()> {
    let mut given =
        holder.submission.given_options.iter().filter(|it| *it != rotamax_wire::PINNED_RECIPE);
    match given.find(|it| !job.given_options.contains(it)) {
        Some(option) => Err(taken_key(holder.job, &format!("that job was given `{option}`"))),
        None => Ok(()),
    }
}

/// The parts of a file's path that can affect its rows: its extension, and folders such as `year=2024`.
fn meaning(path: &str) -> impl Iterator<Item = &str> {
    let extension = Path::new(path).extension().and_then(|it| it.to_str());
    path.rsplit('/').skip(1).filter(|folder| folder.contains('=')).chain(extension)
}

/// The first option for training or placement in which a job differs from an earlier submission.
fn other_setting(job: &NewJob, then: &Submission) -> Option<String> {
    let flags = [
        ("--name", job.name != then.name),
        ("--priority", job.priority != then.priority),
        ("--replicas", job.replicas != then.replicas),
        ("--replicas-per-slice", job.replicas_per_slice != then.replicas_per_slice),
        ("--keep-epochs", job.keep_epochs != then.keep_epochs),
        ("--max-model-size", job.max_model_bytes != then.max_model_bytes),
    ];
    let flag = flags.into_iter().find(|(_, differs)| *differs).map(|(flag, _)| flag.to_owned());
    // The recipe is the release's, so an upgrade changes it for the very same command.
    let mut ignored = vec!["parent", "recipe"];
    // Releases up to 0.4.0 recorded 10 epochs for a command that named none.
    if (job.config.epochs, then.config.epochs) == (None, Some(10)) {
        ignored.push("epochs");
    }
    // A store of models may have renamed a label that has a weight.
    let mut weights = then.config.label_weights.clone();
    if job.options.label_map.rename_weights(&mut weights).is_ok()
        && weights == job.config.label_weights
    {
        ignored.push("label_weights");
    }
    flag.or_else(|| other_key(&job.config, &then.config, &ignored))
        .or_else(|| other_key(&job.bounds, &then.bounds, &[]))
}

/// The first option for reading in which a job differs from an earlier one, of this recipe.
fn other_reading(now: &ReadOptions, then: &ReadOptions, recipe: u32) -> Option<String> {
    let mut now = now.clone();
    // Before recipe 8, a warm start recorded only its command's label map, and not its parent's.
    if recipe < 8 {
        now.label_map = now.own_label_map.take().unwrap_or(now.label_map);
    }
    // Before recipe 11 there was no choice of terms, and the same command now gets other ones.
    let mut ignored = Vec::from_iter((recipe < 11).then_some("terms"));
    ignored.extend(["own_label_map", "given_labels_hash", "label_names_hash"]);
    other_key(&now, then, &ignored)
}

/// The first key, apart from those `ignored`, that has different values in the JSON of the two.
fn other_key<T: Serialize>(ours: &T, theirs: &T, ignored: &[&str]) -> Option<String> {
    let mut keys = other_keys(ours, theirs).into_iter();
    keys.find(|key| !ignored.contains(&key.as_str())).map(|key| format!("`{key}`"))
}

fn other_keys<T: Serialize>(ours: &T, theirs: &T) -> BTreeSet<String> {
    let [Ok(Value::Object(ours)), Ok(Value::Object(theirs))] =
        [ours, theirs].map(serde_json::to_value)
    else {
        unreachable!("options and sources are JSON objects")
    };
    ours.keys()
        .chain(theirs.keys())
        // Those two are what the command found, and not what it was given.
        .filter(|&key| !["table_versions", "split_rule"].contains(&key.as_str()))
        .filter(|&key| ours.get(key) != theirs.get(key))
        .cloned()
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warm_start_of_recipe_7_is_compared_by_its_own_label_map() {
        let label_map = rotamax_sources::LabelMap::new([("a".to_owned(), "b".to_owned())]).unwrap();
        let given = ReadOptions { label_map, ..Default::default() };
        let inherited = ReadOptions { own_label_map: Some(Default::default()), ..given.clone() };
        let differs = |now, recipe| other_reading(now, &ReadOptions::default(), recipe).is_some();
        assert!(!differs(&inherited, 7) && differs(&given, 7) && differs(&inherited, 8));
    }
}
