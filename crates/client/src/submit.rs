//! Checks a new job, and submits it.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_ingest::LeastSize;
use rotamax_wire::{CheckSize, GetNextJob, JobId, JobView, Source, SubmitJob, Submitted};

use crate::{
    Client, Data, Input, NewJob,
    keys::{Standing, check_none_is_left_out, given_options},
    read_pin::ReadPin,
    upload::Upload,
};

/// Data of at least this size is sampled first, to see whether the job is certain to be refused.
/// Smaller data is uploaded so quickly that it is simply judged by its exact size.
const SAMPLED_FROM_BYTES: u64 = 64 << 20;
const SAMPLE_BYTES: u64 = 16 << 20;

impl Client {
    /// Fails if the job's declared bounds cannot fit. [`Self::submit`] checks that too, but this
    /// can be called before any file is opened.
    pub async fn check_bounds(&self, job: &NewJob) -> Result<()> {
        match job.bounds.is_empty() {
            true => Ok(()),
            false => self.check_size(job, LeastSize::default(), 0).await,
        }
    }

    /// Fills in the reading options that a warm start leaves open, from its parent model. Call it
    /// before the job's files are listed, since the options decide how they are cut.
    pub async fn inherit_options(&self, job: &mut NewJob) -> Result<()> {
        if job.parent.is_some() || job.parent_folder.is_some() {
            job.given_options = given_options(&job.options);
        }
        let new_rows = job.config.new_rows;
        if let Some(parent) = job.parent {
            job.options = match self.stored_model(parent).await {
                Ok(model) => model.header().options_for_child(&job.options, new_rows)?,
                // A repeat does not need the parent, whose options the key's job has inherited.
                Err(error) if error.kind == ErrorKind::NotFound => {
                    let holder = self.holder_of_key(&job.user, job.key).await?.ok_or(error)?;
                    check_none_is_left_out(job, &holder)?;
                    let mut options = job.options.inheriting(&holder.submission.options);
                    options.follow_skipped_labels(&[]);
                    options
                }
                Err(error) => return Err(error),
            };
        } else if let Some(folder) = &job.parent_folder {
            job.options = folder.header().options_for_child(&job.options, new_rows)?;
        }
        job.options.label_map.rename_weights(&mut job.config.label_weights)?;
        job.options.label_map.check_one_meaning()
    }

    async fn check_size(&self, job: &NewJob, sampled: LeastSize, upload_bytes: u64) -> Result<()> {
        let key = job.key.unwrap_or_else(|| self.runtime.random());
        let submission = job.submission(key, 0, Source::Uploaded(Vec::new()));
        self.ask(CheckSize { submission, sampled, upload_bytes }).await
    }

    /// Fails if the sizes of the files, and a sample of them, show that the job cannot fit.
    async fn check_inputs(&self, job: &NewJob, inputs: &[Input]) -> Result<()> {
        if inputs.iter().map(|input| input.piece.bytes).sum::<u64>() < SAMPLED_FROM_BYTES {
            return self.check_bounds(job).await;
        }
        let (text, other): (Vec<&Input>, Vec<_>) = inputs.iter().partition(|it| it.is_text_file());
        let pieces = Vec::from_iter(text.into_iter().map(|input| input.piece.clone()));
        let options = job.options.clone();
        let sample = move || LeastSize::sample(&pieces, &options, SAMPLE_BYTES);
        let sampled = self.runtime.blocking(sample).await;
        // Only these are sent as they are stored, so only their size on the nodes is known.
        let whole = other.iter().filter(|input| !input.piece.is_sent_in_excerpts());
        self.check_size(job, sampled, whole.map(|input| input.piece.bytes).sum()).await
    }

    /// Uploads whatever is needed and submits the job. It returns once the cluster has recorded the
    /// job, which is before the cluster knows that the job fits. `sent` is called with each piece's
    /// size once the piece is stored. A repeat of a job's key, data and options returns that job.
    pub async fn submit(
        &self,
        job: &NewJob,
        data: &Data,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<JobView> {
        let mut job = job.clone();
        if let Some(names) = job.options.label_names.clone() {
            // The file may be where only the nodes can read it.
            job.options.label_names_hash = self
                .runtime
                .blocking(move || rotamax_sources::hash_of_label_names(&names).ok())
                .await;
        }
        let job = &job;
        let with_names = data.with_label_names(&job.options);
        let data = with_names.as_ref().unwrap_or(data);
        // The nodes check it too, but only after the data has been sent.
        job.submission(0, 0, Source::Uploaded(Vec::new())).check()?;
        loop {
            let retries = match self.standing_of(job, data).await? {
                Standing::Repeats(earlier) => return self.job(earlier).await,
                Standing::New { retries } => retries,
            };
            if let Some(view) = self.submit_new(job, data, retries, sent).await? {
                return Ok(view);
            }
        }
    }

    /// Returns `None` if another submission has taken the job's key meanwhile.
    async fn submit_new(
        &self,
        job: &NewJob,
        data: &Data,
        retries: Option<JobId>,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<JobView>> {
        // The read pin keeps the parent's weights until the job's own record keeps them.
        let (mut job, mut _read_pin, mut parent_inputs) = (job.clone(), None, Vec::new());
        if let Some(parent) = job.parent {
            job.start_from(
                _read_pin.insert(ReadPin::take(self, parent).await?).view().fingerprint,
                parent,
            )?;
        }
        if let Some(folder) = job.parent_folder.clone() {
            job.start_from(folder.manifest().provenance.fingerprint, folder.path().display())?;
            parent_inputs = self.runtime.blocking(move || Input::of_parent(&folder)).await?;
        }
        let key = job.key.unwrap_or_else(|| self.runtime.random());
        let nonce = self.runtime.random();
        match data {
            Data::InPlace(source) if job.validation.is_empty() && parent_inputs.is_empty() => {
                let submission = job.submission(key, nonce, source.clone());
                let next_job = self.ask(GetNextJob).await?;
                let request = SubmitJob { submission, next_job, retries, holder: job.holder };
                return match self.ask(request).await? {
                    Submitted::Job(view) => Ok(Some(*view)),
                    Submitted::KeyTaken => Ok(None),
                    Submitted::UploadsMissing(_) => Err(Error::damaged(
                        "the leader asks for the uploads of a job that has none",
                    )),
                };
            }
            Data::InPlace(_) => {}
            Data::Streamed(inputs) => self.check_inputs(&job, inputs).await?,
        }
        let upload = Upload::new(self, &job, key, nonce);
        upload.pinned(upload.submit(data, &parent_inputs, retries, sent)).await
    }
}
