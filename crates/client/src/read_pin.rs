//! Keeps one committed epoch from being deleted, and reads its objects from whichever nodes have
//! them now.

use std::{
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use futures::channel::oneshot;
use rotamax_algorithm::ClassBlock;
use rotamax_base::{Buffer, Digest, Error, ErrorKind, Result};
use rotamax_runtime::{PIECE_BYTES, Spawned};
use rotamax_wire::{
    GetModel, GetParent, JobId, LONGEST_READER_PAUSE, Located, ModelView, NoteReader, Object, Peer,
    READ_PIN_TIME, ReadRanges,
};

use crate::{
    Client, ModelName,
    hedge::{Backoff, first_response, is_transient},
    link::Excuses,
};

/// An object with no reachable copy is waited for this long, because a node may be restarting.
pub const FETCH_LIMIT: Duration = Duration::from_secs(3);
/// Between two tries, the leader gets this long to say where the copies are now.
pub const REFRESH_LIMIT: Duration = Duration::from_millis(500);
const REFRESH_LIMIT_PER_BLOCK: Duration = Duration::from_micros(30);
/// A second storage node is asked after this long, plus the time that a slow link would need.
const FETCH_HEDGE: Duration = Duration::from_millis(300);
const SLOW_BYTES_PER_MS: u64 = 2_000;

/// A read pin on one committed epoch. It is renewed in the background, so the leader keeps the
/// epoch's weights until this is dropped.
pub struct ReadPin {
    held: Arc<Held>,
    _renewal: Spawned,
    /// Dropping this has the leader told that the reader has finished.
    _reader: Option<oneshot::Sender<()>>,
}

struct Held {
    client: Client,
    /// Whether the model is the parent of the view's job.
    is_parent: bool,
    view: Mutex<Arc<ModelView>>,
}

impl Held {
    /// Renews the read pin, and learns where the copies are now.
    async fn refresh(&self, limit: Duration) -> Result<()> {
        let old = self.view.lock().unwrap().clone();
        let request = GetModel { job: old.job, epoch: Some(old.epoch) };
        let mut new = match self.is_parent {
            true => self.client.ask_within(limit, GetParent { job: old.job }).await?,
            false => self.client.ask_within(limit, request).await?,
        };
        if new.fingerprint != old.fingerprint {
            return Err(Error::damaged(format!(
                "epoch {} of job {} has changed from model {} to model {} while it was being read",
                old.epoch,
                old.job,
                old.fingerprint.short(),
                new.fingerprint.short()
            )));
        }
        // A new leader may not have heard from the storage nodes yet, though they still serve.
        for (new, old) in new.blocks.iter_mut().zip(&old.blocks) {
            if new.storage_nodes.is_empty() {
                new.storage_nodes.clone_from(&old.storage_nodes);
            }
        }
        *self.view.lock().unwrap() = new.into();
        Ok(())
    }
}

impl ReadPin {
    pub async fn take(client: &Client, name: ModelName) -> Result<Self> {
        let request = GetModel { job: name.job, epoch: name.epoch };
        Ok(Self::hold(client, client.ask(request).await?, false))
    }

    /// Reads a warm start's parent, which stays for as long as the nodes have that job's model.
    pub async fn on_parent(client: &Client, job: JobId) -> Result<Self> {
        Ok(Self::hold(client, client.ask(GetParent { job }).await?, true))
    }

    fn hold(client: &Client, view: ModelView, is_parent: bool) -> Self {
        let client = &client.for_long_use();
        // A job's last epoch is never replaced by a later one.
        let may_be_replaced = !is_parent && view.epoch < view.config.last_epoch();
        let reader = may_be_replaced.then(|| announce_reader(client, view.job, view.epoch));
        let held =
            Arc::new(Held { client: client.clone(), is_parent, view: Mutex::new(view.into()) });
        let renewed = held.clone();
        let renewal = client.runtime.spawn(async move {
            loop {
                renewed.client.runtime.sleep(READ_PIN_TIME / 5).await;
                // A read pin that is lost matters only to the next read, which will say so.
                let _ = renewed.refresh(READ_PIN_TIME).await;
            }
        });
        Self { held, _renewal: renewal, _reader: reader }
    }

    pub fn client(&self) -> &Client {
        &self.held.client
    }

    pub fn view(&self) -> Arc<ModelView> {
        self.held.view.lock().unwrap().clone()
    }

    /// Runs `attempt` until it succeeds or has been failing for `limit`. Between tries it asks the
    /// leader where the copies are now.
    pub async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        limit: Duration,
        attempt: impl Fn(Arc<ModelView>) -> F,
    ) -> Result<T> {
        let runtime = &*self.client().runtime;
        let (mut backoff, mut started, mut has_stalled) = (Backoff::new(), runtime.now(), false);
        let mut excuses = Excuses::default();
        loop {
            let began = runtime.now();
            let error = match attempt(self.view()).await {
                Err(error) if is_transient(&error) => error,
                result => return result,
            };
            tracing::debug!("a read of the model has failed, and may be tried again: {error}");
            if self.client().link.excuses(began, &mut excuses) {
                started = runtime.now();
            } else if !has_stalled && self.client().has_passed(began, limit) {
                // If this process is paused, every call times out at once. The same happens on idle
                // connections to machines that have restarted. Neither means that the nodes are
                // down, so the first slow try is always followed by one on new connections.
                has_stalled = true;
                self.client().dialer.close_idle();
            } else if self.client().has_passed(started, limit) {
                let view = self.view();
                return Err(error.at(ModelName { job: view.job, epoch: Some(view.epoch) }));
            }
            backoff.pause(runtime).await;
            let blocks = self.view().blocks.len() as u32;
            match self.held.refresh(REFRESH_LIMIT + REFRESH_LIMIT_PER_BLOCK * blocks).await {
                // The job was deleted or the epoch's weights were, which explains the failure.
                Err(gone) if !is_transient(&gone) => return Err(gone),
                _ => {}
            }
        }
    }

    /// Downloads the object that `find` picks from the view, and checks its hash. `what` names it
    /// in errors.
    pub async fn fetch(&self, what: &str, find: impl Fn(&ModelView) -> &Located) -> Result<Buffer> {
        let attempt = |view: Arc<ModelView>| {
            let located = find(&view).clone();
            async move { self.client().fetch(what, &located).await }
        };
        self.retry(FETCH_LIMIT, attempt).await
    }

    pub async fn class_block(&self, index: usize) -> Result<ClassBlock> {
        let what = format!("class block {index}");
        // A block's digest is its object's, which `fetch` checks.
        class_block_of(index, self.fetch(&what, |view| &view.blocks[index]).await?)
    }
}

/// Opens the stored form of the class block with this index.
pub fn class_block_of(index: usize, stored: Buffer) -> Result<ClassBlock> {
    let block = ClassBlock::from_buffer(stored)?;
    let other = format!("class block {index} says that it is class block {}", block.index());
    (block.index() as usize == index).then_some(block).ok_or_else(|| Error::damaged(other))
}

/// Keeps telling the leader that this epoch is being read, so that it outlasts a pause of this
/// process. When the result is dropped, it tells the leader that the reader has finished. No failure
/// matters here: the leader forgets a silent reader in the end.
fn announce_reader(client: &Client, job: JobId, epoch: u32) -> oneshot::Sender<()> {
    let (finish, mut finished) = oneshot::channel();
    let (own, reader) = (client.clone(), client.runtime.random());
    client.open_readers.fetch_add(1, Ordering::Relaxed);
    client.runtime.spawn_boxed(Box::pin(async move {
        let mut note = NoteReader { job, reader, epoch: Some(epoch), term: 0 };
        loop {
            let term = own.ask_within(READ_PIN_TIME, note).await.unwrap_or(note.term);
            // A leader whose term the note did not name may have ignored it.
            let pause = if term > note.term { Duration::ZERO } else { READ_PIN_TIME / 2 };
            note.term = term;
            tokio::select! {
                biased;
                _ = &mut finished => break,
                () = own.runtime.sleep(pause) => {}
            }
        }
        let _ = own.ask_within(LONGEST_READER_PAUSE, NoteReader { epoch: None, ..note }).await;
        own.open_readers.fetch_sub(1, Ordering::Relaxed);
    }));
    finish
}

/// Turns any error of one storage node into a transient one, because another node may succeed.
pub fn blame(peer: &Peer, error: &Error) -> Error {
    Error::unavailable(error).at(&peer.name)
}

impl Client {
    /// Tries each storage node once. They are tried in the leader's order, except that those which
    /// have just failed come last.
    pub(crate) async fn fetch(&self, what: &str, from: &Located) -> Result<Buffer> {
        let mut storage_nodes: Vec<&Peer> = from.storage_nodes.iter().collect();
        storage_nodes.sort_by_cached_key(|peer| self.is_suspect(&peer.address));
        let reads = storage_nodes.into_iter().map(|peer| self.read(peer, from.object));
        let hedge = FETCH_HEDGE + Duration::from_millis(from.object.bytes / SLOW_BYTES_PER_MS);
        let read = first_response(|| self.link.sleep_until_idle(hedge), reads.collect()).await;
        read.map_err(|why| Error::unavailable(format!("no copy of {what} can be reached; {why}")))
    }

    async fn read(&self, peer: &Peer, object: Object) -> Result<Buffer> {
        let read = async {
            let transfer = self.link.begin(object.bytes).await;
            let request = ReadRanges { ranges: vec![(object.digest, 0..object.bytes)] };
            let (mut call, ()) = self.dialer.open(peer, request).await?;
            let mut buffer = Buffer::zeroed(object.bytes as usize);
            let receive = async {
                for piece in buffer.chunks_mut(PIECE_BYTES) {
                    call.next_reply().await?;
                    call.receiver.receive_in_steps(piece, || transfer.moved()).await?;
                }
                Ok(())
            };
            transfer.watch(receive).await?;
            call.end();
            drop(transfer);
            let verify = move || (Digest::of(&buffer) == object.digest).then_some(buffer);
            let verified = self.runtime.blocking(verify).await;
            verified.ok_or_else(|| Error::damaged("its copy does not match its hash"))
        };
        read.await.map_err(|error| {
            // A node that has dropped a spare copy is neither failing nor slow.
            if error.kind != ErrorKind::NotFound {
                self.suspect(&peer.address);
            }
            blame(peer, &error)
        })
    }
}
