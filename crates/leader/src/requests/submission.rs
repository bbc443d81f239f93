//! Checks a submission, and turns it into the records of a new job. Nothing here changes any state.

use std::path::Path;

use rotamax_base::{Digest, Error, Result, address::usual_spelling};
use rotamax_sources::{NumberedTable, is_bookkeeping};
use rotamax_wire::{
    JobId, ModelId, Object, ScoringRequest, Source, Submission,
    record::ScoringRecord,
    record::{Dropped, ParentRecord, Progress},
};

use super::no_such_job;
use crate::{
    cluster::Cluster,
    ingest::Measuring,
    job::{Job, JobRecords},
    queue::JobQueue,
};

/// What has become of a submission that was not refused.
pub(super) enum Checked {
    /// The job can be created from these records.
    Ready(Box<JobRecords>),
    /// The client must upload these objects again, because they do not have enough copies.
    UploadsMissing(Vec<Digest>),
}

/// Checks all that can be known before the job's data is read. Admission comes later.
pub(super) fn check(
    cluster: &Cluster,
    jobs: &JobQueue,
    mut submission: Submission,
) -> Result<Checked> {
    let has_parent = submission.parent.is_some() || submission.uploaded_parent.is_some();
    submission.options.check_warm_start(has_parent)?;
    if has_parent != submission.config.parent.is_some() {
        return Err(Error::bad_input(
            "a warm start needs the parent model; give --warm-start with its job or folder",
        ));
    }
    submission.config.check_new_rows(!submission.bounds.is_empty())?;
    let (mut data, mut files, mut progress) = (None, None, Progress::default());
    progress.sources = std::mem::take(&mut submission.uploaded_from);
    let mut inputs = Vec::from_iter(submission.parent);
    if let Source::SameAs(id) = submission.source {
        inputs.push(id);
        let earlier = job_with_data(jobs, id, &submission)?;
        (data, files) = (earlier.data().cloned(), earlier.files().cloned());
        let (stored, found) = (&earlier.submission().options, earlier.progress().clone());
        let Progress { bad_rows, mut warnings, chosen_features, lists, measured, .. } = found;
        let Progress { has_parquet, has_no_tables, dialect, sources, .. } = found;
        let Progress { files_digest, input, file_names, .. } = found;
        warnings.retain(|it| Some(it) != found.findings.warning().as_ref());
        warnings.retain(|it| it != Measuring::GIVEN_UP);
        let model_columns = submission
            .options
            .columns_on((stored, chosen_features.as_deref()), (!has_no_tables, has_parquet));
        // The new job says how its data was read and what was found, even after the other is deleted.
        // Only `same_indices` stays its own, because that is a statement about its parent.
        let same_indices = submission.options.same_indices;
        submission.options = stored.clone();
        submission.options.same_indices = same_indices;
        progress = Progress {
            bad_rows,
            warnings,
            chosen_features,
            dialect,
            sources,
            input,
            file_names,
            has_parquet,
            has_no_tables,
            model_columns,
            lists,
            measured,
            files_digest,
            ..progress
        };
    }
    if !submission.bounds.is_empty() {
        jobs.check_size(cluster, &submission, Default::default(), 0)?;
    }
    jobs.check_number_of_jobs(&submission)?;
    let missing = check_uploads(cluster, &submission, &[])?;
    if !missing.is_empty() {
        return Ok(Checked::UploadsMissing(missing));
    }
    let parent = take_parent(cluster, jobs, &mut submission)?;
    let named = |id| Some((id, jobs.get(id)?.submission().name.clone()?));
    progress.input_names = Some(inputs.into_iter().filter_map(named).collect());
    progress.turn = jobs.next_turn(&submission.user);
    progress.submitted_at = Some(cluster.unix_seconds());
    Ok(Checked::Ready(Box::new(JobRecords {
        data,
        files,
        parent,
        ..JobRecords::new(submission, progress)
    })))
}

/// Does the same for a scoring job, which from now on keeps the objects of its models.
pub(super) fn check_scoring(
    cluster: &Cluster,
    jobs: &JobQueue,
    submission: Submission,
    (request, mut uploaded): (ScoringRequest, Vec<ParentRecord>),
) -> Result<Checked> {
    jobs.check_number_of_jobs(&submission)?;
    request.out.iter().try_for_each(|out| check_outside_inputs(jobs, out))?;
    request.out.iter().try_for_each(|out| check_has_no_other_writer(jobs, out))?;
    let missing = check_uploads(cluster, &submission, &uploaded)?;
    if !missing.is_empty() {
        return Ok(Checked::UploadsMissing(missing));
    }
    let mut objects_of = |&ModelId { job, fingerprint, .. }: &ModelId| match job {
        Some(id) => {
            jobs.get(id).ok_or_else(|| no_such_job(id))?.model_as_parent(cluster, fingerprint)
        }
        None => with_fingerprint(uploaded.remove(0), fingerprint),
    };
    let record_of = |model| Ok(ParentRecord { origin: None, ..objects_of(model)? });
    let models = request.models.iter().map(record_of).collect::<Result<_>>()?;
    let progress = Progress {
        turn: jobs.next_turn(&submission.user),
        submitted_at: Some(cluster.unix_seconds()),
        scoring: Some(Default::default()),
        ..Progress::default()
    };
    let scoring = Some(ScoringRecord { request, models });
    Ok(Checked::Ready(Box::new(JobRecords { scoring, ..JobRecords::new(submission, progress) })))
}

/// Fails if answers in the folder `out` would become rows of a job that may read its files again. The
/// nodes judge every other use of a folder by the files in it, but only the leader knows this one.
fn check_outside_inputs(jobs: &JobQueue, out: &str) -> Result<()> {
    let found = jobs.inputs().find(|(_, input)| Path::new(out).starts_with(input));
    found.map_or(Ok(()), |(job, input)| {
        let problem = format!("it is inside {input}, which job {job} reads; name another output");
        Err(Error::bad_input(problem).at(out))
    })
}

/// Fails if the models in a new archive would become rows of a job that may read its files again.
pub(super) fn check_archive_is_outside_inputs(jobs: &JobQueue, archive: &str) -> Result<()> {
    let found = jobs.inputs().find(|(_, input)| would_be_read(archive, input));
    found.map_or(Ok(()), |(job, input)| {
        let problem = format!("it is inside {input}, which job {job} reads; name another archive");
        Err(Error::bad_input(problem).at(archive))
    })
}

/// Fails if the models in the archive would become rows of a new job.
pub(super) fn check_inputs_lack_archive(submission: &Submission, archive: &str) -> Result<()> {
    let found = submission.source.paths().iter().find(|input| would_be_read(archive, input));
    found.map_or(Ok(()), |input| {
        let problem = format!(
            "it holds the archive {archive}, whose models would be read as rows; name the data's own \
             files or folders, or move the archive"
        );
        Err(Error::bad_input(problem).at(input))
    })
}

/// Whether a listing of `input` reaches the files in `folder`.
fn would_be_read(folder: &str, input: &str) -> bool {
    let [folder, input] = [folder, input].map(usual_spelling);
    let below = Path::new(&*folder).strip_prefix(&*input);
    below.is_ok_and(|it| !it.iter().any(|name| is_bookkeeping(&name.to_string_lossy())))
}

/// Fails if another job is still to put its answers in the folder `out`, or above or below it.
fn check_has_no_other_writer(jobs: &JobQueue, out: &str) -> Result<()> {
    let overlaps =
        |other: &str| Path::new(out).starts_with(other) || Path::new(other).starts_with(out);
    match jobs.iter().find(|job| job.unfinished_answers().is_some_and(overlaps)) {
        None => Ok(()),
        Some(job) => Err(Error::bad_input(format!(
            "job {} is writing its answers there; wait for it or cancel it, or give --out a new folder",
            job.id()
        ))
        .at(out)),
    }
}

/// Returns the job that `--data-of` names, if the submission can use that job's stored data.
fn job_with_data<'a>(jobs: &'a JobQueue, id: JobId, submission: &Submission) -> Result<&'a Job> {
    if !submission.bounds.is_empty() {
        return Err(Error::bad_input(
            "--rows, --features and --classes cannot apply to data that is stored already",
        ));
    }
    let job = jobs.get(id).ok_or_else(|| no_such_job(id))?;
    job.check_undamaged()?;
    if job.progress().dropped == Some(Dropped::ModelAndData) {
        return Err(Error::not_found(format!(
            "the nodes have dropped the data of job {id} since it was archived. Submit its files again"
        )));
    }
    if !job.is_active() && (job.data().is_none() || !job.is_admitted()) {
        return Err(Error::bad_input(format!(
            "job {id} has no data, because it was refused or ended before it had stored any. Submit \
             the files again"
        )));
    }
    if job.data().is_none() {
        return Err(Error::bad_input(format!(
            "job {id} has not stored its data; wait until it has, or submit the files again"
        )));
    }
    let (stored, chosen) = (&job.submission().options, job.progress().chosen_features.as_deref());
    let is_warm_start = submission.config.parent.is_some();
    let other_columns = submission.options.other_columns_than(stored, is_warm_start);
    let other_columns = other_columns.filter(|_| job.progress().has_parquet);
    let difference = submission.options.difference_from(stored, chosen, is_warm_start);
    if let Some(flag) = other_columns.or(difference) {
        let (origin, remedy) = match is_warm_start {
            true => (", given or taken from the parent,", ", or give that job's options"),
            false => ("", ""),
        };
        return Err(Error::bad_input(format!(
            "{flag}{origin} cannot apply with --data-of: job {id} has read its data already, with \
             other options. Submit the files again{remedy}"
        )));
    }
    if let Some(name) = job.progress().lists.and_then(|it| it.lacking_for(&submission.options)) {
        return Err(Error::bad_input(format!(
            "the parent model was trained with a column `{name}`, and job {id} has read a file that \
             has none. Add it, and submit the files again"
        )));
    }
    let has_other_parent = submission.config.parent != job.submission().config.parent;
    let adds_rows = [submission, job.submission()].map(|it| it.config.adds_rows());
    if adds_rows[0] != adds_rows[1] || (adds_rows[0] && has_other_parent) {
        return Err(Error::bad_input(format!(
            "with --new-rows add, stored data has its parent's classes and features, so this job and \
             job {id} must both add rows to one parent, or neither may. Submit the files again"
        )));
    }
    if stored.numbered_table == Some(NumberedTable::ReadForParent) && has_other_parent {
        return Err(Error::bad_input(format!(
            "the columns of job {id}'s table were called by numbers, and were read as its parent \
             needed them. Give the same parent, or submit the table again"
        )));
    }
    Ok(job)
}

/// Returns the uploads of a submission, and of its `models`, that have too few copies. Admission and quotas
/// rely on their sizes, so it fails unless those are what the nodes report.
fn check_uploads(
    cluster: &Cluster,
    submission: &Submission,
    models: &[ParentRecord],
) -> Result<Vec<Digest>> {
    let uploads = || submission.uploads().chain(models.iter().flat_map(ParentRecord::objects));
    let unsaved = uploads().filter(|it| !cluster.replicas.is_saved(it, submission.replicas));
    let missing = Vec::from_iter(unsaved.map(|object| object.digest));
    if !missing.is_empty() {
        return Ok(missing);
    }
    let is_misstated = |object: &Object| {
        cluster.replicas.of(&object.digest).iter().any(|it| it.copy.object != *object)
    };
    let error =
        Error::bad_input("the size in the submission differs from the size that was uploaded");
    if let Some((piece, _)) = submission.pieces().find(|(_, object)| is_misstated(object)) {
        return Err(error.at(&piece.name));
    }
    if uploads().any(is_misstated) {
        return Err(error.at("the uploaded model"));
    }
    Ok(missing)
}

/// Returns the model that a warm start begins from. It is another job's, or one that the client has
/// uploaded. An uploaded one is moved out of the submission, because it gets a record of its own.
fn take_parent(
    cluster: &Cluster,
    jobs: &JobQueue,
    submission: &mut Submission,
) -> Result<Option<ParentRecord>> {
    let Some(fingerprint) = submission.config.parent else { return Ok(None) };
    let parent = match (submission.parent, submission.uploaded_parent.take()) {
        (Some(id), None) => {
            jobs.get(id).ok_or_else(|| no_such_job(id))?.model_as_parent(cluster, fingerprint)?
        }
        (None, Some(uploaded)) => uploaded,
        _ => return Err(Error::bad_input("a warm start needs exactly one parent model")),
    };
    with_fingerprint(parent, fingerprint).map(Some)
}

fn with_fingerprint(model: ParentRecord, fingerprint: Digest) -> Result<ParentRecord> {
    let digests = Vec::from_iter(model.blocks.iter().map(|block| block.digest));
    match rotamax_algorithm::fingerprint(model.catalogue_digest, &digests) == fingerprint {
        true => Ok(model),
        false => Err(Error::bad_input("the model's class blocks do not match its fingerprint")),
    }
}
