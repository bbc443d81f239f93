//! Fetches a range of an object in the background.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, TryStreamExt,
    channel::oneshot::{self, Receiver},
    future::Shared,
};
use object_store::{GetOptions, ObjectStore};
use rotamax_base::Result;
use tokio::{sync::Semaphore, task::AbortHandle};

use super::{
    client::{path_of, resolve, spawn, wait_for},
    object::version_of,
};
use crate::FileVersion;

/// One attempt to fetch a range of one version. It ends when this is dropped.
pub struct Fetch {
    /// Its sender is dropped if the attempt fails.
    bytes: Shared<Receiver<Bytes>>,
    task: AbortHandle,
}

impl Fetch {
    /// Sends the request once one of the `turns` is free, and the bucket's window has room. Returns `None` if the address cannot be used.
    pub fn begin(
        address: &str,
        version: FileVersion,
        range: Range<u64>,
        turns: Arc<Semaphore>,
    ) -> Option<Self> {
        let (_, bucket, key) = resolve(address).ok()?;
        let (path, (sender, receiver)) = (path_of(key).ok()?, oneshot::channel());
        let length = (range.end - range.start) as usize;
        let fetch = async move {
            let _turn = turns.acquire().await;
            let place = bucket.window.enter().await;
            let options = GetOptions::new().with_range(Some(range));
            let answer = bucket.store().get_opts(&path, options).await;
            place.note_answer(answer.is_ok());
            let answer = answer.ok()?;
            version_of(&answer.meta).filter(|found| *found == version)?;
            let (mut body, mut bytes) = (answer.into_stream(), Vec::with_capacity(length));
            while let Some(more) = body.try_next().await.ok()? {
                (bytes.len() + more.len() <= length).then(|| bytes.extend_from_slice(&more))?;
            }
            (bytes.len() == length).then(|| sender.send(bytes.into()))
        };
        Some(Self { bytes: receiver.shared(), task: spawn(fetch).ok()?.abort_handle() })
    }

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

impl Drop for Fetch {
    fn drop(&mut self) {
        self.task.abort();
    }
}
