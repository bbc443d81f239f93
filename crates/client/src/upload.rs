//! Sends a submission's files to the nodes, and then submits it.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_features::ReadingNeeds;
use rotamax_model::{Folder, ParentFolder};
use rotamax_runtime::Sender;
use rotamax_sources::{Piece, ReadOptions, number_lines};
use rotamax_wire::{
    AbandonUpload, Destination, GetNextJob, JobId, JobView, Object, Origin, Peer, Pin, PlaceUpload,
    Source, SubmitJob, SubmitScoring, Submitted, WriteObject,
    record::{ParentOrigin, ParentRecord},
};

use crate::{
    Client, ModelName,
    hedge::Backoff,
    input::{Input, next_chunk, piece_error},
    link::Excuses,
    new_job::{Data, NewJob},
};

pub(crate) const PARALLEL_PIECES: usize = 24;
/// A piece is offered to fresh candidates for this long after its first failure.
const PIECE_LIMIT: Duration = Duration::from_secs(20);
/// A piece for which there is no disk is retried for this long, because the disk of a job that was
/// just deleted takes a moment to be freed.
const NO_CAPACITY_LIMIT: Duration = Duration::from_secs(2);
/// If uploads lose their copies before the job is recorded, the submission is tried this many
/// times.
const MOST_ROUNDS: u32 = 10;
const ABANDON_LIMIT: Duration = Duration::from_secs(2);
const PIN_RENEWAL: Duration = Duration::from_secs(2);

/// The uploading of one submission's pieces, which are pinned under its nonce.
pub(crate) struct Upload<'a> {
    client: &'a Client,
    job: &'a NewJob,
    key: u64,
    nonce: u64,
    /// The disk that all its copies are expected to take, going by a sample.
    expected_bytes: AtomicU64,
    /// See [`Origin::Client`].
    begun_bytes: AtomicU64,
    /// Whether a leader has reserved its disk.
    is_reserved: AtomicBool,
}

impl<'a> Upload<'a> {
    pub fn new(client: &'a Client, job: &'a NewJob, key: u64, nonce: u64) -> Self {
        let (expected_bytes, begun_bytes, is_reserved) = Default::default();
        Self { client, job, key, nonce, expected_bytes, begun_bytes, is_reserved }
    }

    /// Stores every piece and then submits the job. `parent` is empty, or comes from
    /// [`Input::of_model`]. Returns `None` if another submission has taken the key.
    pub async fn submit(
        &self,
        data: &Data,
        parent: &[Input],
        retries: Option<JobId>,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<JobView>> {
        let inputs = &[data.inputs(), &self.job.validation, parent].concat();
        let (objects, line_feeds): (Vec<_>, Vec<_>) =
            self.store_first(inputs, sent).await?.into_iter().unzip();
        // The nodes read the uploads and not the files, so the record needs no versions.
        let uploaded = |input: &Input| Piece { version: None, ..input.piece.clone() };
        let mut pieces = Vec::from_iter(inputs.iter().map(uploaded));
        number_lines(pieces.iter_mut().zip(line_feeds));
        let mut pieces = pieces.into_iter().zip(objects.iter().copied());
        let source = match data {
            Data::Streamed(own) => Source::Uploaded(pieces.by_ref().take(own.len()).collect()),
            Data::InPlace(source) => source.clone(),
        };
        let mut submission = self.job.submission(self.key, self.nonce, source);
        submission.uploaded_from = Input::sources_of(data.inputs());
        submission.validation = pieces.take(self.job.validation.len()).collect();
        for input in &self.job.validation {
            let needs = self.measure(input, &submission.source).await?;
            submission.validation_needs = submission.validation_needs.and(needs);
        }
        if let Some(folder) = &self.job.parent_folder {
            submission.uploaded_parent =
                Some(record_of(folder, &objects[objects.len() - parent.len()..]));
        }
        let next_job = self.client.ask(GetNextJob).await?;
        let request = SubmitJob { submission, next_job, retries, holder: self.job.holder };
        self.ask_until_stored(inputs, &objects, || self.client.ask(request.clone())).await
    }

    /// Stores the `folders`, which are the models of a scoring job that the nodes lack, and submits it.
    pub async fn submit_scoring(
        &self,
        mut request: SubmitScoring,
        folders: Vec<Arc<Folder>>,
    ) -> Result<Option<JobView>> {
        let (mut inputs, mut objects) = (Vec::new(), Vec::new());
        for folder in folders {
            let folder = ParentFolder::from(folder);
            let listed = folder.clone();
            let own = self.client.runtime.blocking(move || Input::of_model(&listed)).await?;
            objects.extend(self.store_first(&own, &|_| ()).await?.into_iter().map(|it| it.0));
            request.uploaded.push(record_of(&folder, &objects[inputs.len()..]));
            inputs.extend(own);
        }
        request.job.next_job = self.client.ask(GetNextJob).await?;
        self.ask_until_stored(&inputs, &objects, || self.client.ask(request.clone())).await
    }

    /// Stores pieces that a job's record names already, and so keeps.
    pub async fn store_again(&self, inputs: &[Input]) -> Result<Option<JobView>> {
        self.store_first(inputs, &|_| ()).await?;
        // The upload's pin must outlast the nodes' reports of the last pieces.
        self.client.runtime.sleep(PIN_RENEWAL).await;
        Ok(None)
    }

    /// Reserves the disk for these pieces, and does what [`Self::store_all`] does.
    async fn store_first(
        &self,
        inputs: &[Input],
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<(Object, u64)>> {
        let all = inputs.to_vec();
        let expected_bytes =
            self.client.runtime.blocking(move || Input::expected_bytes(&all)).await?;
        self.expected_bytes.fetch_add(expected_bytes * u64::from(self.job.replicas), Relaxed);
        let note_begun = |object: Object| {
            self.begun_bytes.fetch_add(object.file_bytes() * u64::from(self.job.replicas), Relaxed);
        };
        let stored = self.store_all(inputs.to_vec(), &note_begun, sent).await;
        stored.map_err(|error| self.explain(error, inputs))
    }

    /// Has `ask` submit the job, and stores again whichever pieces the leader misses.
    async fn ask_until_stored<F: Future<Output = Result<Submitted>>>(
        &self,
        inputs: &[Input],
        objects: &[Object],
        ask: impl Fn() -> F,
    ) -> Result<Option<JobView>> {
        for round in 0..MOST_ROUNDS {
            let missing = match ask().await? {
                Submitted::Job(view) => return Ok(Some(*view)),
                Submitted::KeyTaken => return Ok(None),
                Submitted::UploadsMissing(missing) => missing,
            };
            // The request may have overtaken the nodes' reports of the last pieces.
            if round % 2 == 0 {
                self.client.runtime.sleep(Duration::from_millis(100)).await;
                continue;
            }
            let again = inputs.iter().zip(objects).filter(|(_, o)| missing.contains(&o.digest));
            let again = again.map(|(input, _)| input.clone()).collect();
            self.store_all(again, &|_| {}, &|_| {}).await?;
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

    /// Keeps the pieces pinned while `submit` runs, and gives them up unless it makes a job.
    pub async fn pinned(
        &self,
        submit: impl Future<Output = Result<Option<JobView>>>,
    ) -> Result<Option<JobView>> {
        let submitted = tokio::select! {
            biased;
            submitted = submit => submitted,
            never = self.keep_pinned() => match never {},
        };
        if !matches!(submitted, Ok(Some(_))) {
            // If this request is lost, the upload's pin soon lapses by itself.
            let _ =
                self.client.ask_within(ABANDON_LIMIT, AbandonUpload { upload: self.nonce }).await;
        }
        submitted
    }

    async fn keep_pinned(&self) -> std::convert::Infallible {
        loop {
            self.client.runtime.sleep(PIN_RENEWAL).await;
            // If the pin lapses all the same, the submission is told which pieces to send again.
            let _ = self.places(0, 0).await;
        }
    }

    async fn places(&self, count: usize, bytes: u64) -> Result<Vec<Destination>> {
        let (upload, replicas) = (self.nonce, self.job.replicas);
        // A mere renewal must not take a reservation for which the upload is still waiting.
        let whole_bytes = match count > 0 || self.is_reserved.load(Relaxed) {
            true => self.expected_bytes.load(Relaxed).max(self.begun_bytes.load(Relaxed)),
            false => 0,
        };
        let request = PlaceUpload { upload, count: count as u32, bytes, replicas, whole_bytes };
        let places = self.client.ask(request).await?;
        self.is_reserved.fetch_or(count > 0, Relaxed);
        match places {
            places if count == 0 || !places.is_empty() => Ok(places),
            _ => Err(Error::damaged(format!("the leader gave no destination for {count} pieces"))),
        }
    }

    /// Returns each input's object, and how many line feeds the input has. It calls `begun` before
    /// it sends a piece, and `sent` afterwards.
    async fn store_all(
        &self,
        inputs: Vec<Input>,
        begun: &(dyn Fn(Object) + Sync),
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<(Object, u64)>> {
        let total_bytes: u64 = inputs.iter().map(|input| input.piece.bytes).sum();
        let places = self.places(inputs.len(), total_bytes / inputs.len().max(1) as u64).await?;
        // A piece is held as it was read, and as it is sent.
        let largest = inputs.iter().map(|input| 2 * input.piece.bytes).fold(1, u64::max);
        let at_once = self.job.most_sending_bytes.map_or(PARALLEL_PIECES, |bytes| {
            (bytes / largest).clamp(1, PARALLEL_PIECES as u64) as usize
        });
        let mut stores = Vec::new();
        for (index, (input, place)) in
            inputs.into_iter().zip(places.into_iter().cycle()).enumerate()
        {
            stores.push(async move {
                let (input, object, line_feeds) =
                    self.client.runtime.blocking(|| input.measure()).await?;
                begun(object);
                self.store(&input, object, place).await?;
                sent(input.piece.bytes);
                Ok::<_, Error>((index, (object, line_feeds)))
            });
        }
        let mut stored: Vec<_> =
            stream::iter(stores).buffer_unordered(at_once).try_collect().await?;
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
                kind if kind.blames_input() => return Err(error),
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
                    Err(error) if !error.kind.blames_input() => failure = error,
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
            pin: Pin::Upload(self.nonce),
            sender: Origin::Client { begun_bytes: self.begun_bytes.load(Relaxed) },
        };
        let mut call = dialer.open_to_send(peer, request).await?;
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

/// Describes a model whose [pieces](Input::of_model) have become these objects.
fn record_of(folder: &ParentFolder, objects: &[Object]) -> ParentRecord {
    let entries = &folder.manifest().class_blocks;
    let (catalogue, rest) = objects.split_at(folder.part_count());
    let (&schedule, rest) = rest.split_first().expect("a model has a schedule");
    let (blocks, packed_files) = rest.split_at(entries.len());
    let rotamax_model::Provenance { config, data_hash, .. } = &folder.manifest().provenance;
    let losses = folder.manifest().losses.clone();
    let origin = ParentOrigin { config: config.clone(), data_hash: *data_hash, losses };
    ParentRecord {
        catalogue: catalogue.into(),
        catalogue_digest: folder.manifest().catalogue_digest,
        ignores_limits: false,
        origin: Some(origin.into()),
        packed_files: packed_files.into(),
        schedule,
        blocks: blocks.into(),
        shape: folder.header().stats().shape,
        most_block_rows: entries.iter().map(|block| block.stored_rows).max().unwrap_or(0),
    }
}
