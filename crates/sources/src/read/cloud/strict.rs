//! The requests of a [`Location`](crate::Location) in a bucket, on which logs rely.
//!
//! Unlike those of [`super::bucket`], they make no allowance for a store that lacks conditions or refuses a
//! listing, and they take only the store's own word that an object is missing.

use bytes::Bytes;
use futures::{FutureExt, future::try_join_all};
use object_store::{
    Error as StoreError, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions,
    list::PaginatedListOptions,
};
use rotamax_base::{Error, Result};

use super::{
    answers::{SendOnce, listed_key},
    bucket::{Key, REQUESTS_AT_ONCE, has_no_conditions},
    client::{Client, ask, resolve, wait_for},
    failure::{Cause, Failure, has_code, is_no_such_key, status_of},
};

/// What became of an attempt to create a file that must not exist yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Creation {
    /// This attempt has made the file, which will survive a loss of power.
    Created,
    /// There is a file already. It may be from an earlier attempt of the same caller.
    Exists,
    /// The file may have been made, or may yet be, as when the store's reply was lost.
    Unknown(Error),
}

/// One answer to a request for a listing.
#[derive(Default)]
pub struct ListedPage {
    /// The objects' names within their folder, and their sizes.
    pub objects: Vec<(String, u64)>,
    /// It leads to the next page, if there is one.
    pub token: Option<String>,
}

pub(super) fn get(
    key: &Key,
    options: GetOptions,
) -> impl Future<Output = object_store::Result<Option<Vec<u8>>>> + use<> {
    let (bucket, path) = (key.bucket.store(), key.path.clone());
    async move {
        match bucket.get_opts(&path, options).await {
            Err(error) if is_no_such_key(&error) => Ok(None),
            answer => Ok(Some(answer?.bytes().await?.into())),
        }
    }
}

/// Reads whole objects, several at a time.
pub fn read_all(keys: &[Key]) -> Result<Vec<Option<Vec<u8>>>> {
    let read = |key| get(key, GetOptions::default());
    let mut contents = Vec::new();
    for keys in keys.chunks(REQUESTS_AT_ONCE) {
        let answers = ask(|| try_join_all(keys.iter().map(read)));
        contents.extend(answers.map_err(|failure| keys[0].explain(doubted(failure)))?);
    }
    Ok(contents)
}

/// A 404 without S3's code for a missing key may be a gateway's, whose store is down.
pub(super) fn doubted(failure: Failure) -> Error {
    match failure.cause {
        Cause::Missing => {
            Error::unavailable("the endpoint has answered 404, and not as an S3 store does")
        }
        _ => failure.error,
    }
}

pub(super) fn page_options(
    prefix: &str,
    after: &str,
    token: Option<String>,
) -> PaginatedListOptions {
    let offset = (!after.is_empty()).then(|| format!("{prefix}{after}"));
    PaginatedListOptions { page_token: token, offset, ..Default::default() }
}

pub(super) fn page(
    bucket: &Client,
    prefix: &str,
    options: PaginatedListOptions,
) -> impl Future<Output = object_store::Result<ListedPage>> + use<> {
    let (bucket, prefix) = (bucket.store(), prefix.to_owned());
    async move {
        let page =
            bucket.list_paginated(Some(&*prefix).filter(|it| !it.is_empty()), options).await?;
        let objects = page.result.objects.iter().filter_map(|it| {
            Some((listed_key(&it.location).strip_prefix(&prefix)?.to_owned(), it.size))
        });
        let objects =
            objects.filter(|(name, _)| !(name.is_empty() || name.ends_with('/'))).collect();
        Ok(ListedPage { objects, token: page.page_token.filter(|token| !token.is_empty()) })
    }
}

/// Lists the names under `folder`, which ends in a slash. The store may leave out those up to `after`.
pub fn list(folder: &str, after: &str) -> Result<Vec<String>> {
    let (_, bucket, prefix) = resolve(folder)?;
    let (mut names, mut token) = (Vec::new(), None);
    loop {
        let options = page_options(prefix, after, token);
        let page = ask(|| page(&bucket, prefix, options.clone()));
        let page = page.map_err(|failure| doubted(failure).at(folder))?;
        names.extend(page.objects.into_iter().map(|(name, _)| name));
        token = page.token;
        if token.is_none() {
            return Ok(names);
        }
    }
}

/// Writes an object in place of any other.
pub fn write(key: &Key, bytes: &[u8]) -> Result<()> {
    let bytes = Bytes::copy_from_slice(bytes);
    let answer = ask(|| {
        let (bucket, path, bytes) = (key.bucket.store(), key.path.clone(), bytes.clone());
        async move { bucket.put(&path, bytes.into()).await }
    });
    answer.map(drop).map_err(|failure| key.explain(doubted(failure)))
}

/// Sends one request to create an object. An error means that the store has refused it.
pub fn create(key: &Key, bytes: &[u8]) -> Result<Creation> {
    match wait_for(send_creation(key, bytes.to_vec()).map(Ok)) {
        Ok(answer) => sort_creation(key, answer),
        Err(failure) => Ok(Creation::Unknown(key.explain(failure))),
    }
}

pub(super) fn send_creation(
    key: &Key,
    bytes: Vec<u8>,
) -> impl Future<Output = object_store::Result<()>> + use<> {
    let mut options = PutOptions::from(PutMode::Create);
    options.extensions.insert(SendOnce::default());
    let (bucket, path) = (key.bucket.store(), key.path.clone());
    async move { bucket.put_opts(&path, bytes.into(), options).await.map(drop) }
}

pub(super) fn sort_creation(key: &Key, answer: object_store::Result<()>) -> Result<Creation> {
    match answer {
        Ok(()) => Ok(Creation::Created),
        // S3 answers 409 while a rival's write is on its way, and that write may yet fail.
        Err(error @ StoreError::AlreadyExists { .. })
            if status_of(&error) != Some(409) || has_code(&error, "BlobAlreadyExists") =>
        {
            Ok(Creation::Exists)
        }
        Err(error) if has_no_conditions(&error) => Err(key.explain(lacks_conditions())),
        Err(error) => match doubted(error.into()) {
            refusal if refusal.kind.blames_input() => Err(key.explain(refusal)),
            trouble => Ok(Creation::Unknown(key.explain(trouble))),
        },
    }
}

/// The error for a store in which two writers could both create one file.
pub fn lacks_conditions() -> Error {
    Error::bad_input(
        "the store does not honour conditional writes (If-None-Match), so two writers could both \
         win; use one that does, or a shared folder",
    )
}
