//! Fetches ranges of an object in the background.

use std::{ops::Range, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, TryStreamExt,
    channel::oneshot::{self, Receiver, Sender},
    future::{Either, Shared, select},
};
use object_store::{GetOptions, ObjectStore};
use rotamax_base::Result;
use tokio::sync::Semaphore;

use super::{
    client::{path_of, resolve, spawn, wait_for},
    object::version_of,
};
use crate::FileVersion;

/// One request for adjacent ranges of one version. Each range is handed over as soon as it has arrived.
pub struct RangeRequest {
    address: Arc<str>,
    version: FileVersion,
    range: Range<u64>,
    /// The length of each range, and who is waiting for it.
    parts: Vec<(usize, Sender<Bytes>)>,
}

impl RangeRequest {
    /// Makes one that has no ranges yet. The first will begin at `start`.
    pub fn new(address: Arc<str>, version: FileVersion, start: u64) -> Self {
        Self { address, version, range: start..start, parts: Vec::new() }
    }

    /// The offset after its last range.
    pub fn end(&self) -> u64 {
        self.range.end
    }

    /// Adds the bytes up to `end`.
    pub fn extend_to(&mut self, end: u64) -> Fetch {
        let (sender, receiver) = oneshot::channel();
        self.parts.push(((end - self.range.end) as usize, sender));
        self.range.end = end;
        Fetch { bytes: receiver.shared() }
    }

    /// Sends it once one of the `turns` is free, and the bucket's window has room. It ends at the first range that
    /// fails or whose [`Fetch`] has been dropped, and the later ones then fail too.
    pub fn send(self, turns: Arc<Semaphore>) -> Option<()> {
        let Self { address, version, range, mut parts } = self;
        let (_, bucket, key) = resolve(&address).ok()?;
        let path = path_of(key).ok()?;
        let fetch = async move {
            let ask = async {
                let held = (turns.acquire().await, bucket.window.enter().await);
                let options = GetOptions::new().with_range(Some(range));
                let answer = bucket.store().get_opts(&path, options).await;
                held.1.note_answer(answer.is_ok());
                Some((answer.ok().filter(|it| version_of(&it.meta) == Some(version))?, held))
            };
            let (answer, _held) = while_wanted(&mut parts.first_mut()?.1, ask).await?;
            let (mut body, mut ready, count) = (answer.into_stream(), Bytes::new(), parts.len());
            for (index, (length, mut sender)) in parts.into_iter().enumerate() {
                let receive = async {
                    let mut bytes = Vec::with_capacity(length);
                    while bytes.len() < length {
                        if ready.is_empty() {
                            ready = body.try_next().await.ok()??;
                        }
                        bytes.extend_from_slice(
                            &ready.split_to(ready.len().min(length - bytes.len())),
                        );
                    }
                    // The connection is used again only if its answer has been read to the end.
                    while index + 1 == count && ready.is_empty() {
                        let Some(more) = body.try_next().await.ok()? else { break };
                        ready = more;
                    }
                    (index + 1 < count || ready.is_empty()).then_some(bytes)
                };
                let bytes = while_wanted(&mut sender, receive).await?;
                sender.send(bytes.into()).ok()?;
            }
            Some(())
        };
        spawn(fetch).ok().map(drop)
    }
}

/// Gives up `work` as soon as nobody is waiting for the `sender`, so that its memory is freed with its permit.
async fn while_wanted<T>(
    sender: &mut Sender<Bytes>,
    work: impl Future<Output = Option<T>>,
) -> Option<T> {
    match select(sender.cancellation(), pin!(work)).await {
        Either::Left(_) => None,
        Either::Right((output, _)) => output,
    }
}

/// One attempt to fetch a range. It ends when this is dropped.
pub struct Fetch {
    /// Its sender is dropped if the attempt fails.
    bytes: Shared<Receiver<Bytes>>,
}

impl Fetch {
    fn outcome(&self) -> Option<Option<Bytes>> {
        self.bytes.clone().now_or_never().map(Result::ok)
    }

    pub fn has_failed(&self) -> bool {
        self.outcome() == Some(None)
    }

    /// Returns the bytes if they are here.
    pub fn arrived(&self) -> Option<Bytes> {
        self.outcome().flatten()
    }

    /// Returns the bytes, or `None` if the attempt fails. An error is an interruption.
    pub fn wait(&self) -> Result<Option<Bytes>> {
        match self.outcome() {
            Some(outcome) => Ok(outcome),
            None => Ok(wait_for(self.bytes.clone().map(|it| Ok(it.ok())))?),
        }
    }
}
