//! Submits a job, and uploads its data if the nodes cannot read that themselves.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rotamax_algorithm::Config;
use rotamax_base::{ByteSize, Digest, Error, ErrorKind, Result};
use rotamax_features::ReadingNeeds;
use rotamax_ingest::{Bounds, LeastSize};
use rotamax_model::Folder;
use rotamax_runtime::Sender;
use rotamax_sources::{Format, Piece, ReadOptions, number_lines};
use rotamax_wire::{
    AbandonUpload, CheckSize, Destination, GetJobByKey, GetNextJob, JobId, JobView, Object, Peer,
    Pin, PlaceUpload, Priority, Source, Submission, SubmitJob, Submitted, WriteObject,
    record::ParentRecord,
};

use crate::{
    Client, Input, ModelName,
    hedge::Backoff,
    input::{next_chunk, piece_error},
    link::Excuses,
    read_pin::ReadPin,
};

const PARALLEL_PIECES: usize = 24;
/// A piece is offered to fresh candidates for this long after its first failure.
const PIECE_LIMIT: Duration = Duration::from_secs(20);
/// A piece for which there is no disk is retried for this long, because the disk of a job that was
/// just deleted takes a moment to be freed.
const NO_CAPACITY_LIMIT: Duration = Duration::from_secs(2);
const ABANDON_LIMIT: Duration = Duration::from_secs(2);
/// If uploads lose their copies before the job is recorded, the submission is tried this many
/// times.
const MOST_ROUNDS: u32 = 10;
const PIN_RENEWAL: Duration = Duration::from_secs(2);
/// Data of at least this size is sampled first, to see whether the job is certain to be refused.
/// Smaller data is uploaded so quickly that it is simply judged by its exact size.
const SAMPLED_FROM_BYTES: u64 = 64 << 20;
const SAMPLE_BYTES: u64 = 16 << 20;

/// A job's training data, and how it gets to the nodes.
pub enum Data {
    /// The client uploads these pieces.
    Streamed(Vec<Input>),
    /// The nodes have the data already, or can read it themselves.
    InPlace(Source),
}

impl Data {
    /// The pieces that the client has to upload.
    pub fn inputs(&self) -> &[Input] {
        match self {
            Self::Streamed(inputs) => inputs,
            Self::InPlace(_) => &[],
        }
    }
}

/// A job to submit, without its data. The client turns it into a [`Submission`].
#[derive(Clone, Debug)]
pub struct NewJob {
    /// Submitting with the same key again gives the same job. If it is `None`, a random key is
    /// used.
    pub key: Option<u64>,
    /// The job's owner. Only an admin may name someone else.
    pub user: String,
    /// A name by which users can refer to the job.
    pub name: Option<String>,
    /// The job's priority in the queue.
    pub priority: Priority,
    /// The training options.
    pub config: Config,
    /// How to read the data.
    pub options: ReadOptions,
    /// The declared limits on the data's size. See [`Submission::bounds`].
    pub bounds: Bounds,
    /// How many nodes hold each slice in memory. If it is `None`, the planner chooses.
    pub replicas_per_slice: Option<u32>,
    /// How many copies of each object are saved on disk.
    pub replicas: u8,
    /// Whether to keep every epoch's weights, and not only the latest.
    // Off by default. `--keep-epochs` in crates/cli/src/commands/submit.rs says what it gains, why
    // it is off and when to turn it on. No journal entry covers it.
    pub keep_epochs: bool,
    /// A limit on the model's size. See [`Submission::max_model_bytes`].
    pub max_model_bytes: Option<u64>,
    /// The model to start from. `config.parent`, if it is set, must be its fingerprint.
    pub parent: Option<ModelName>,
    /// In place of `parent`, a model on this machine to start from. It is uploaded with the job.
    pub parent_folder: Option<Arc<Folder>>,
    /// Held-out rows, on which the cluster scores the finished model. They are always uploaded.
    pub validation: Vec<Input>,
    /// The format of those rows, if it is not the one in `options`.
    pub validation_format: Option<Format>,
}

impl NewJob {
    /// A job of this user's, with defaults for everything except the training options.
    pub fn new(user: &str, config: Config) -> Self {
        Self {
            key: None,
            user: user.to_owned(),
            name: None,
            priority: Priority::default(),
            config,
            options: ReadOptions::default(),
            bounds: Bounds::default(),
            replicas_per_slice: None,
            replicas: 2,
            keep_epochs: false,
            max_model_bytes: None,
            parent: None,
            parent_folder: None,
            validation: Vec::new(),
            validation_format: None,
        }
    }

    fn held_out_format(&self) -> Format {
        self.validation_format.unwrap_or(self.options.format)
    }

    /// Turns a text that a user has chosen into a [`key`](Self::key). The same text gives another
    /// key for another user.
    pub fn key_of(user: &str, words: &str) -> u64 {
        bytemuck::pod_read_unaligned(&Digest::of(format!("{user}\0{words}").as_bytes()).0[..8])
    }

    /// Records the fingerprint of the parent, which must be the one that the configuration names.
    fn start_from(&mut self, found: Digest, parent: impl std::fmt::Display) -> Result<()> {
        let Some(named) = self.config.parent.replace(found).filter(|&named| named != found) else {
            return Ok(());
        };
        let (named, found) = (named.short(), found.short());
        Err(Error::bad_input(format!("the job starts from model {named}, but {parent} is {found}")))
    }

    fn submission(&self, key: u64, nonce: u64, source: Source) -> Box<Submission> {
        let Self {
            user,
            name,
            priority,
            config,
            options,
            bounds,
            replicas_per_slice,
            replicas,
            keep_epochs,
            max_model_bytes,
            parent,
            key: _,
            parent_folder: _,
            validation: _,
            validation_format: _,
        } = self.clone();
        Box::new(Submission {
            key,
            nonce,
            user,
            name,
            priority,
            config,
            source,
            options,
            bounds,
            replicas_per_slice,
            replicas,
            keep_epochs,
            max_model_bytes,
            parent: parent.map(|parent| parent.job),
            uploaded_parent: None,
            validation: Vec::new(),
            validation_needs: Default::default(),
            validation_format: self.held_out_format(),
        })
    }
}

impl Client {
    /// Returns the job that `user` has submitted with these words as its key. Call it before
    /// anything is opened or looked up for a submission, since a repeat needs none of that.
    pub async fn job_with_key(&self, user: &str, words: &str) -> Result<Option<JobId>> {
        let request = GetJobByKey { user: user.to_owned(), key: NewJob::key_of(user, words) };
        Ok(self.ask(request).await?.map(|view| view.job))
    }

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
        if let Some(parent) = job.parent {
            job.options =
                job.options.inheriting(self.stored_model(parent).await?.header().options());
        } else if let Some(folder) = &job.parent_folder {
            job.options = job.options.inheriting(folder.catalogue().options());
        }
        Ok(())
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
        let whole = other.iter().filter(|input| input.piece.range.is_none());
        self.check_size(job, sampled, whole.map(|input| input.piece.bytes).sum()).await
    }

    /// Uploads whatever is needed and submits the job. It returns once the cluster has recorded the
    /// job, which is before the cluster knows that the job fits. `sent` is called with each piece's
    /// size once the piece is stored.
    pub async fn submit(
        &self,
        job: &NewJob,
        data: &Data,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<JobView> {
        // The nodes check it too, but only after the data has been sent.
        job.submission(0, 0, Source::Uploaded(Vec::new())).check()?;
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
            parent_inputs = self.runtime.blocking(move || Input::of_model(&folder)).await?;
        }
        let key = job.key.unwrap_or_else(|| self.runtime.random());
        match data {
            Data::InPlace(source) if job.validation.is_empty() && parent_inputs.is_empty() => {
                let submission = job.submission(key, self.runtime.random(), source.clone());
                let next_job = self.ask(GetNextJob).await?;
                return match self.ask(SubmitJob { submission, next_job }).await? {
                    Submitted::Job(view) => Ok(*view),
                    Submitted::UploadsMissing(_) => Err(Error::damaged(
                        "the leader asks for the uploads of a job that has none",
                    )),
                };
            }
            Data::InPlace(_) => {}
            Data::Streamed(inputs) => self.check_inputs(&job, inputs).await?,
        }
        let upload = Upload { client: self, job: &job, key };
        let submitted = tokio::select! {
            biased;
            submitted = upload.submit(data, &parent_inputs, sent) => submitted,
            never = upload.keep_pinned() => match never {},
        };
        if submitted.is_err() {
            // If this request is lost, the upload's pin soon lapses by itself.
            let _ = self.ask_within(ABANDON_LIMIT, AbandonUpload { upload: key }).await;
        }
        submitted
    }
}

/// The uploading of one submission's pieces, which are pinned under its key.
struct Upload<'a> {
    client: &'a Client,
    job: &'a NewJob,
    key: u64,
}

impl Upload<'_> {
    /// Stores every piece and then submits the job. `parent` is empty, or comes from
    /// [`Input::of_model`].
    async fn submit(
        &self,
        data: &Data,
        parent: &[Input],
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<JobView> {
        let inputs = &[data.inputs(), &self.job.validation, parent].concat();
        let stored = self.store_all(inputs.clone(), sent).await;
        let (objects, line_feeds): (Vec<_>, Vec<_>) =
            stored.map_err(|error| self.explain(error, inputs))?.into_iter().unzip();
        // The nodes read the uploads and not the files, so the record needs no versions.
        let uploaded = |input: &Input| Piece { version: None, ..input.piece.clone() };
        let mut pieces = Vec::from_iter(inputs.iter().map(uploaded));
        number_lines(pieces.iter_mut().zip(line_feeds));
        let mut pieces = pieces.into_iter().zip(objects.iter().copied());
        let source = match data {
            Data::Streamed(own) => Source::Uploaded(pieces.by_ref().take(own.len()).collect()),
            Data::InPlace(source) => source.clone(),
        };
        let mut submission = self.job.submission(self.key, self.client.runtime.random(), source);
        submission.validation = pieces.take(self.job.validation.len()).collect();
        for input in &self.job.validation {
            let needs = self.measure(input, &submission.source).await?;
            submission.validation_needs = submission.validation_needs.and(needs);
        }
        if let Some(folder) = &self.job.parent_folder {
            let parent = &objects[objects.len() - parent.len()..];
            let (tables, blocks) =
                parent.split_at(parent.len() - folder.manifest().class_blocks.len());
            let (&schedule, catalogue) = tables.split_last().expect("a model has a schedule");
            let rows = folder.manifest().class_blocks.iter().map(|block| block.stored_rows);
            submission.uploaded_parent = Some(ParentRecord {
                catalogue: catalogue.into(),
                catalogue_digest: folder.manifest().catalogue_digest,
                ignores_limits: false,
                schedule,
                blocks: blocks.into(),
                shape: folder.catalogue().shape(),
                most_block_rows: rows.max().unwrap_or(0),
            });
        }
        let request = SubmitJob { submission, next_job: self.client.ask(GetNextJob).await? };
        for round in 0..MOST_ROUNDS {
            let missing = match self.client.ask(request.clone()).await? {
                Submitted::Job(view) => return Ok(*view),
                Submitted::UploadsMissing(missing) => missing,
            };
            // The request may have overtaken the nodes' reports of the last pieces.
            if round % 2 == 0 {
                self.client.runtime.sleep(Duration::from_millis(100)).await;
                continue;
            }
            let again = inputs.iter().zip(&objects).filter(|(_, o)| missing.contains(&o.digest));
            let again = again.map(|(input, _)| input.clone()).collect();
            self.store_all(again, &|_| {}).await?;
        }
        Err(Error::unavailable(format!(
            "some uploaded files still lack copies after {MOST_ROUNDS} tries to submit the job; \
             look for a failing disk in `rotamax cluster status` and in the nodes' logs"
        )))
    }

    /// Measures what a node needs to read a piece of the held-out rows.
    async fn measure(&self, piece: &Input, source: &Source) -> Result<ReadingNeeds> {
        let (input, format) = (piece.clone(), self.job.held_out_format());
        let options = ReadOptions { format, ..self.job.options.clone() };
        let measure = move || ReadingNeeds::measure(&input.piece, &options, || input.open());
        let needs = self.client.runtime.blocking(measure).await?;
        if !needs.has_long_text() {
            return Ok(needs);
        }
        let options = match *source {
            // Only that job's model says in full how its data was read.
            Source::SameAs(job) => {
                match self.client.stored_model(ModelName { job, epoch: None }).await {
                    Ok(model) => ReadOptions { format, ..model.header().options().clone() },
                    Err(_) => return Ok(needs),
                }
            }
            _ => ReadOptions { format, ..self.job.options.clone() },
        };
        let input = piece.clone();
        let count = move || Ok(needs.with_counted_terms(&input.piece, &options, input.open()?));
        self.client.runtime.blocking(count).await
    }

    /// Rewrites the error of one full disk so that it tells the user what the whole job needs.
    fn explain(&self, error: Error, inputs: &[Input]) -> Error {
        // A lack of memory to list the pieces has its own advice.
        if error.kind != ErrorKind::NoCapacity || error.message.contains("memory") {
            return error;
        }
        let replicas = u64::from(self.job.replicas);
        let bytes = ByteSize(replicas * inputs.iter().map(|input| input.piece.bytes).sum::<u64>());
        Error::no_capacity(format!(
            "the job cannot fit: {replicas} copies of its files need up to {bytes} of disk, and \
             there is less ({error}). `rotamax plan` says how much would fit: add disk or nodes, \
             delete jobs, or use --shared"
        ))
    }

    async fn keep_pinned(&self) -> std::convert::Infallible {
        loop {
            self.client.runtime.sleep(PIN_RENEWAL).await;
            // If the pin lapses all the same, the submission is told which pieces to send again.
            let _ = self.places(0, 0).await;
        }
    }

    async fn places(&self, count: usize, bytes: u64) -> Result<Vec<Destination>> {
        let (upload, replicas) = (self.key, self.job.replicas);
        let request = PlaceUpload { upload, count: count as u32, bytes, replicas };
        match self.client.ask(request).await? {
            places if count == 0 || !places.is_empty() => Ok(places),
            _ => Err(Error::damaged(format!("the leader gave no destination for {count} pieces"))),
        }
    }

    /// Returns each input's object, and how many line feeds the input has.
    async fn store_all(
        &self,
        inputs: Vec<Input>,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<(Object, u64)>> {
        let total_bytes: u64 = inputs.iter().map(|input| input.piece.bytes).sum();
        let places = self.places(inputs.len(), total_bytes / inputs.len().max(1) as u64).await?;
        let mut stores = Vec::new();
        for (index, (input, place)) in
            inputs.into_iter().zip(places.into_iter().cycle()).enumerate()
        {
            stores.push(async move {
                let (input, object, line_feeds) =
                    self.client.runtime.blocking(|| input.measure()).await?;
                self.store(&input, object, place).await?;
                sent(input.piece.bytes);
                Ok::<_, Error>((index, (object, line_feeds)))
            });
        }
        let mut stored: Vec<_> =
            stream::iter(stores).buffer_unordered(PARALLEL_PIECES).try_collect().await?;
        stored.sort_unstable();
        Ok(stored.into_iter().map(|(_, measured)| measured).collect())
    }

    async fn store(&self, input: &Input, object: Object, place: Destination) -> Result<()> {
        let runtime = &*self.client.runtime;
        let (mut tried_at, mut excuses) = (runtime.now(), Excuses::default());
        let Err(mut error) = self.store_at(input, object, &place).await else { return Ok(()) };
        let (mut backoff, mut failing_since) = (Backoff::new(), runtime.now());
        loop {
            let limit = match error.kind {
                ErrorKind::BadInput => return Err(error),
                ErrorKind::NoCapacity | ErrorKind::OverQuota => NO_CAPACITY_LIMIT,
                _ => PIECE_LIMIT,
            };
            if error.kind == ErrorKind::Unavailable
                && self.client.link.excuses(tried_at, &mut excuses)
            {
                failing_since = runtime.now();
            }
            if self.client.has_passed(failing_since, limit) {
                return Err(error.at(format!("sending {}", input.piece.name)));
            }
            backoff.pause(runtime).await;
            tried_at = runtime.now();
            let again = async {
                let asked_at = runtime.now();
                let place = self.places(1, object.bytes).await?.swap_remove(0);
                // The leader holds its reply back while it expects disk to be freed. That wait does
                // not count against the limit.
                failing_since += runtime.now() - asked_at;
                self.store_at(input, object, &place).await
            };
            let Err(next) = again.await else { return Ok(()) };
            error = next;
        }
    }

    /// Makes a piece's copies side by side. Each copy tries the next candidate until one accepts
    /// it.
    async fn store_at(&self, input: &Input, object: Object, place: &Destination) -> Result<()> {
        let mut candidates = place.candidates.clone();
        candidates.sort_by_key(|peer| self.client.is_suspect(&peer.address));
        let candidates = Mutex::new(candidates.into_iter());
        let next_candidate = || candidates.lock().unwrap().next();
        let one_copy = || async {
            let mut failure = Error::unavailable(format!(
                "too few nodes are up to store {} copies",
                place.copies
            ));
            while let Some(peer) = next_candidate() {
                match self.write(&peer, input, object, place).await {
                    // Every node would give the same answer.
                    Err(error) if error.kind == ErrorKind::OverQuota => return Err(error),
                    Err(error) if error.kind != ErrorKind::BadInput => failure = error,
                    result => return result,
                }
                self.client.suspect(&peer.address);
            }
            Err(failure)
        };
        try_join_all((0..place.copies).map(|_| one_copy())).await.map(drop)
    }

    async fn write(
        &self,
        peer: &Peer,
        input: &Input,
        object: Object,
        place: &Destination,
    ) -> Result<()> {
        let Client { runtime, dialer, link, .. } = self.client;
        let transfer = link.begin(object.bytes).await;
        let source = input.clone();
        let mut reader = runtime.blocking(move || source.open()).await?;
        let request = WriteObject {
            object,
            durability: place.durability,
            pin: Pin::Upload(self.key),
            sender: None,
        };
        let mut call = dialer.open_to_send(&peer.address, request).await?;
        let send = |sender| async move {
            let sender: &mut Sender = sender;
            let mut left_bytes = object.bytes;
            while left_bytes > 0 {
                let chunk;
                (chunk, reader) = runtime.blocking(move || (next_chunk(&mut reader), reader)).await;
                let chunk = chunk.map_err(|error| piece_error(&input.piece, error))?;
                if chunk.is_empty() || chunk.len() as u64 > left_bytes {
                    return Err(Error::bad_input(
                        "the file changed while it was being sent; submit it again",
                    )
                    .at(&input.piece.name));
                }
                left_bytes -= chunk.len() as u64;
                sender.send_bytes(&chunk).await?;
            }
            Ok(())
        };
        transfer.watch(call.send_and_await_reply(send, || transfer.moved())).await?;
        call.end();
        Ok(())
    }
}
