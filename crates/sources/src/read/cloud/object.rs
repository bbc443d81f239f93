//! Reads one version of an object.

use std::{
    io::{self, Read},
    ops::Range,
    sync::Arc,
};

use bytes::{Buf, Bytes};
use futures::{TryStreamExt, stream::BoxStream};
use object_store::{GetOptions, GetResult, ObjectMeta, ObjectStore, list::PaginatedListOptions};
use rotamax_base::{Error, ErrorKind, Result};

use super::{
    client::{Client, ask, path_of, resolve, wait_for},
    failure::{Cause, Failure, changed},
};
use crate::read::version::FileVersion;

/// The first request is small, because often only the start of a file is wanted, to detect its
/// format.
const FIRST_REQUEST_BYTES: u64 = 32 << 10;
pub const FULL_REQUEST_BYTES: u64 = 16 << 20;
/// A download fails once this many answers in a row have brought no bytes. The client has already
/// retried each of them.
const MOST_EMPTY_ANSWERS: u32 = 3;

pub(super) fn version_of(object: &ObjectMeta) -> Option<FileVersion> {
    object.e_tag.as_deref().map(|e_tag| FileVersion::of_object(object.size, e_tag))
}

/// Asks for an object's size and version.
pub(super) fn describe(bucket: &Arc<Client>, key: &str) -> Result<ObjectMeta, Failure> {
    let path = path_of(key).map_err(|error| Failure { error, cause: Cause::Other })?;
    let request = |options: GetOptions| {
        ask(|| {
            let (bucket, path, options) = (bucket.store(), path.clone(), options.clone());
            async move { Ok(bucket.get_opts(&path, options).await?.meta) }
        })
    };
    match request(GetOptions::new().with_head(true)) {
        // The answer to `HEAD` has no body, so only another request can get the store's reason.
        Err(Failure { cause: Cause::Refused, .. }) => {
            request(GetOptions::new().with_range(Some(0..1_u64)))
        }
        answer => answer,
    }
}

/// Makes a request about an object, and repeats it if that is called missing though a listing shows it. A
/// gateway's 404 can look like the store's own.
pub(super) fn doubting_absence<T>(
    bucket: &Arc<Client>,
    key: &str,
    request: impl Fn() -> Result<T, Failure>,
) -> Result<T, Failure> {
    let is_listed =
        || is_any_listed(bucket, key).map_err(|error| Failure { error, cause: Cause::Other });
    match request() {
        Err(Failure { cause: Cause::Missing, .. }) if is_listed()? => request(),
        answer => answer,
    }
}

/// Whether a listing shows any key that begins with `key`.
pub(super) fn is_any_listed(bucket: &Arc<Client>, key: &str) -> Result<bool> {
    let mut page_token = None;
    loop {
        let options = PaginatedListOptions { page_token, max_keys: Some(1), ..Default::default() };
        let answer = ask(|| {
            let (bucket, key, options) = (bucket.store(), key.to_owned(), options.clone());
            async move { bucket.list_paginated(Some(&key), options).await }
        });
        page_token = match answer {
            Ok(page) if !page.result.objects.is_empty() => return Ok(true),
            Ok(page) => page.page_token.filter(|token| !token.is_empty()),
            Err(Failure { cause: Cause::Missing | Cause::Refused | Cause::Faulty, .. }) => None,
            Err(failure) => return Err(failure.error),
        };
        if page_token.is_none() || page_token == options.page_token {
            return Ok(false);
        }
    }
}

/// One version of an object. Reading fails if the object has been replaced since it was opened.
#[derive(Clone)]
pub struct Object {
    pub(super) bucket: Arc<Client>,
    pub(super) about: ObjectMeta,
}

impl Object {
    /// Asks for the version that is at `address` now.
    pub fn open(address: &str) -> Result<Self> {
        let (_, bucket, key) = resolve(address)?;
        let about = doubting_absence(&bucket, key, || describe(&bucket, key));
        Ok(Self { bucket, about: about.map_err(|failure| failure.error.at(address))? })
    }

    /// Like [`Self::open`], for a caller that adds the address to its errors.
    pub(crate) fn open_unnamed(address: &str) -> Result<Self> {
        let (_, bucket, key) = resolve(address)?;
        let about = doubting_absence(&bucket, key, || describe(&bucket, key))?;
        Ok(Self { bucket, about })
    }

    /// Returns its size in bytes.
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> u64 {
        self.about.size
    }

    /// Returns what tells this version from others, if the store says.
    pub fn version(&self) -> Option<FileVersion> {
        version_of(&self.about)
    }

    /// Reads a range of its bytes into memory.
    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut download = Download::new(self.clone(), range, FULL_REQUEST_BYTES);
        download.read_exact(&mut bytes).map_err(|it| it.downcast().unwrap_or_else(Error::from))?;
        Ok(bytes.into())
    }

    /// Returns a stream of a range of its bytes.
    pub fn stream(self, range: Range<u64>) -> impl Read + Send {
        Download::new(self, range, FULL_REQUEST_BYTES)
    }

    /// Returns a stream of its bytes from `start` on, of which perhaps only the first will be wanted.
    pub fn stream_from(self, start: u64) -> impl Read + Send {
        let end = self.len();
        Download::new(self, start..end, FIRST_REQUEST_BYTES)
    }

    /// Whether an answer that describes its object so is of this version. Some stores and proxies
    /// ignore `If-Match`, and some mark an ETag as weak.
    fn is_described_by(&self, answer: &ObjectMeta) -> bool {
        fn bare(e_tag: &str) -> &str {
            e_tag.trim_start_matches("W/").trim_matches('"')
        }
        let is_same = match (&self.about.e_tag, &answer.e_tag) {
            (Some(ours), Some(theirs)) => bare(ours) == bare(theirs),
            (None, None) => self.about.last_modified == answer.last_modified,
            _ => true,
        };
        is_same && self.about.size == answer.size
    }

    fn get(
        &self,
        range: Range<u64>,
    ) -> impl Future<Output = object_store::Result<GetResult>> + use<> {
        let (bucket, key) = (self.bucket.store(), self.about.location.clone());
        let options =
            GetOptions::new().with_range(Some(range)).with_if_match(self.about.e_tag.clone());
        async move { bucket.get_opts(&key, options).await }
    }
}

type Body = BoxStream<'static, object_store::Result<Bytes>>;

/// Reads a range of an object as a stream. It takes bytes only when they are wanted, and leaves
/// reading ahead to the socket's buffer, which is outside our memory budget.
///
/// An answer may end early, because the store cut it short, or because the link or the consumer was
/// so slow that it timed out. So each request starts at the first byte that has not arrived.
pub(super) struct Download {
    object: Object,
    /// The bytes that have not arrived yet.
    missing: Range<u64>,
    request_bytes: u64,
    ready: Bytes,
    /// The answer that is being read, and the end of the range that it was asked for.
    body: Option<(Body, u64)>,
    /// How many requests have been made since bytes last arrived.
    fruitless_requests: u32,
}

impl Download {
    fn new(object: Object, missing: Range<u64>, request_bytes: u64) -> Self {
        let ready = Bytes::new();
        Self { object, missing, request_bytes, ready, body: None, fruitless_requests: 0 }
    }

    /// Goes on from the answer to a request for a whole object.
    pub(super) fn from_answer(bucket: Arc<Client>, answer: GetResult) -> Self {
        let (object, bytes) = (Object { bucket, about: answer.meta.clone() }, answer.meta.size);
        let body = Some((answer.into_stream(), bytes));
        Self { body, ..Self::new(object, 0..bytes, FULL_REQUEST_BYTES) }
    }

    fn fill(&mut self) -> Result<()> {
        while self.ready.is_empty() && !self.missing.is_empty() {
            let (mut body, end) = match self.body.take() {
                Some(open) => open,
                None => self.request()?,
            };
            let next = wait_for(async move { Ok(body.try_next().await?.zip(Some(body))) });
            let failure = match next {
                Ok(Some((bytes, body))) => {
                    self.receive(bytes, body, end)?;
                    continue;
                }
                Ok(None) => Error::unavailable(format!(
                    "the store sends none of the bytes from {} on, although it says that the \
                     object has {}",
                    self.missing.start,
                    self.object.len()
                )),
                Err(failure) => failure.error,
            };
            if failure.kind != ErrorKind::Unavailable
                || self.fruitless_requests >= MOST_EMPTY_ANSWERS
            {
                return Err(failure);
            }
        }
        Ok(())
    }

    fn request(&mut self) -> Result<(Body, u64)> {
        let end = self.missing.end.min(self.missing.start + self.request_bytes);
        self.request_bytes = FULL_REQUEST_BYTES;
        self.fruitless_requests += 1;
        let Object { bucket, about } = &self.object;
        let get = || ask(|| self.object.get(self.missing.start..end));
        let answer = doubting_absence(bucket, about.location.as_ref(), get)?;
        if !self.object.is_described_by(&answer.meta) {
            return Err(changed());
        }
        Ok((answer.into_stream(), end))
    }

    fn receive(&mut self, bytes: Bytes, body: Body, end: u64) -> Result<()> {
        self.missing.start += bytes.len() as u64;
        if self.missing.start > end {
            return Err(Error::unavailable("the store sent more bytes than it was asked for"));
        }
        if !bytes.is_empty() {
            self.fruitless_requests = 0;
        }
        (self.ready, self.body) = (bytes, Some((body, end)));
        Ok(())
    }
}

impl Read for Download {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.fill().map_err(io::Error::other)?;
        let count = out.len().min(self.ready.len());
        self.ready.copy_to_slice(&mut out[..count]);
        Ok(count)
    }
}
