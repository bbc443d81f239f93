//! Reads, writes and removes whole objects, such as outputs and the files of a model.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::{
    Error as StoreError, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions,
    UpdateVersion, multipart::PartId, path::Path,
};
use rotamax_base::{Error, ErrorKind, Result};

use super::{
    Object,
    answers::SendOnce,
    client::{Client, ask, path_of, resolve, wait_for},
    failure::{Cause, Failure, is_no_such_key, source_of, status_of},
    flaw::Flaw,
    listing::every_key,
    object::{Download, describe, doubting_absence, is_any_listed},
};

/// A larger file is sent in parts of this size, or in [`MOST_PARTS`] larger ones.
pub(crate) const PART_BYTES: u64 = 8 << 20;
/// This is S3's own limit.
pub(super) const MOST_PARTS: u64 = 10_000;
/// The parts that are on their way at one time may take this much memory, or more if a single one is larger.
const SENDING_BYTES: u64 = 2 * PART_BYTES;
pub(super) const REQUESTS_AT_ONCE: usize = 32;
const MOST_SMALL_BYTES: u64 = 16 << 20;
/// A write that has failed, and is then seen to have had no effect, is repeated after each of these pauses.
const PAUSES_BEFORE_REPEATS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(3)];

/// The place of one object in a bucket. The object need not exist.
pub struct Key {
    address: String,
    pub(super) bucket: Arc<Client>,
    pub(super) path: Path,
}

/// An object that was read in one request, and so is of one version.
pub struct SmallObject {
    /// Its contents.
    pub bytes: Bytes,
    /// Differs whenever the object has been written again, even with the same contents.
    pub stamp: String,
    version: UpdateVersion,
}

/// Returns the names of all the objects under `folder`, which ends in a slash, without that prefix.
/// The empty objects that stand for folders are left out.
pub fn names_under(folder: &str) -> Result<Vec<String>> {
    let keys = every_key(folder).map_err(|error| error.at(folder))?;
    Ok(keys.into_iter().filter(|name| !(name.is_empty() || name.ends_with('/'))).collect())
}

/// Whether any object's address is seen to begin with `prefix`. None is in a store that refuses the listing.
pub fn has_key_starting(prefix: &str) -> Result<bool> {
    let (_, bucket, key) = resolve(prefix)?;
    is_any_listed(&bucket, key).map_err(|error| error.at(prefix))
}

impl Key {
    /// Makes no request. Fails if `address` can only name a folder.
    pub fn new(address: &str) -> Result<Self> {
        let (_, bucket, key) = resolve(address)?;
        if key.is_empty() || key.ends_with('/') {
            return Err(Error::bad_input("it names a folder, and not a file").at(address));
        }
        let path = path_of(key).map_err(|error| error.at(address))?;
        Ok(Self { address: address.to_owned(), bucket, path })
    }

    /// The address that it was made from.
    pub fn address(&self) -> &str {
        &self.address
    }

    pub(super) fn explain(&self, failure: impl Into<Error>) -> Error {
        failure.into().at(&self.address)
    }

    /// Returns the object, unless the key may just as well be a folder's. Stores answer about a
    /// folder with an empty object, a blank or a refusal.
    pub fn file(&self) -> Result<Option<Object>> {
        let answer = ask(|| {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            async move {
                match bucket.head(&path).await {
                    Err(blank) if matches!(source_of(&blank), Some(Flaw::Faulty(_))) => Ok(None),
                    about => about.map(|it| Some(it).filter(|it| it.size > 0)),
                }
            }
        });
        match answer {
            Ok(about) => Ok(about.map(|about| Object { bucket: self.bucket.clone(), about })),
            Err(Failure { cause: Cause::Missing | Cause::Refused, .. }) => Ok(None),
            Err(failure) => Err(self.explain(failure)),
        }
    }

    /// Returns the object, or `None` if it is missing.
    pub fn object(&self) -> Result<Option<Object>> {
        let key = self.path.as_ref();
        match doubting_absence(&self.bucket, key, || describe(&self.bucket, key)) {
            Ok(about) => Ok(Some(Object { bucket: self.bucket.clone(), about })),
            Err(Failure { cause: Cause::Missing, .. }) => Ok(None),
            Err(failure) => Err(self.explain(failure)),
        }
    }

    /// Asks for all of the object at once, without first asking for its size. Returns `None` if it is missing.
    pub(crate) fn stream(&self) -> Result<Option<impl io::Read + use<>>> {
        let get = || {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            async move { bucket.get(&path).await }
        };
        match doubting_absence(&self.bucket, self.path.as_ref(), || ask(get)) {
            Ok(answer) => Ok(Some(Download::from_answer(self.bucket.clone(), answer))),
            Err(Failure { cause: Cause::Missing, .. }) => Ok(None),
            Err(failure) => Err(self.explain(failure)),
        }
    }

    /// Reads a small object, or returns `None` if it is missing.
    pub fn read_small(&self) -> Result<Option<SmallObject>> {
        self.get_small().map_err(|failure| self.explain(failure))
    }

    /// Like [`Self::read_small`], but a refusal is the inner error. To a reader who may not list, S3 gives
    /// one for an object that is missing.
    pub fn read_small_if_allowed(&self) -> Result<Result<Option<SmallObject>>> {
        match self.get_small() {
            Err(failure) if failure.cause != Cause::Refused => Err(self.explain(failure)),
            answer => Ok(answer.map_err(|failure| self.explain(failure))),
        }
    }

    fn get_small(&self) -> Result<Option<SmallObject>, Failure> {
        let get = || {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            async move {
                let answer = match bucket.get(&path).await {
                    Err(error) if is_no_such_key(&error) => return Ok(None),
                    answer => answer?,
                };
                let (about, fits) = (answer.meta.clone(), answer.meta.size <= MOST_SMALL_BYTES);
                Ok(Some((about, if fits { Some(answer.bytes().await?) } else { None })))
            }
        };
        // A 404 without the store's own code may be a gateway's.
        match doubting_absence(&self.bucket, self.path.as_ref(), || ask(get)) {
            Ok(None) => Ok(None),
            Ok(Some((about, Some(bytes)))) => {
                let stamp =
                    format!("{} {}", about.e_tag.as_deref().unwrap_or(""), about.last_modified);
                Ok(Some(SmallObject { bytes, stamp, version: version_in(about) }))
            }
            Ok(_) => {
                let error = Error::bad_input("it is too large to be rotamax's own");
                Err(Failure { error, cause: Cause::Other })
            }
            Err(Failure { cause: Cause::Missing, .. }) => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    /// Writes a small object, but only in place of `old`, where `None` means that there is none.
    /// A store without conditional writes always writes.
    ///
    /// Returns false if another writer's object is there now. If a reply was lost, that may have replaced these
    /// bytes and not `old`. After an error, they may have been written, or may yet be.
    pub fn swap(&self, old: Option<&SmallObject>, bytes: Vec<u8>) -> Result<bool> {
        let bytes = Bytes::from(bytes);
        let version = |it: &SmallObject| (it.bytes.clone(), it.version.clone());
        let read_back = || {
            Ok(match self.read_small()? {
                Some(now) if now.bytes == bytes => Some(true),
                Some(now) => (Some(version(&now)) != old.map(version)).then_some(false),
                None => None,
            })
        };
        let mode = old.map_or(PutMode::Create, |it| in_place_of(it.version.clone()));
        self.settle(|| self.send_swap(&mode, &bytes).map(|()| true), read_back)
    }

    /// Whether the store is seen to refuse writes whose conditions fail, of both kinds. This small object must exist, and
    /// is written again if the store ignores conditions.
    pub fn has_conditional_writes(&self) -> bool {
        let Ok(Some(object)) = self.read_small() else { return false };
        let other =
            UpdateVersion { e_tag: Some("\"no-object\"".into()), version: Some("1".into()) };
        [PutMode::Create, in_place_of(other)].into_iter().all(|mode| {
            let (bucket, path, bytes) =
                (self.bucket.store(), self.path.clone(), object.bytes.clone());
            let put = async move { Ok(bucket.put_opts(&path, bytes.into(), mode.into()).await) };
            matches!(
                wait_for(put),
                Ok(Err(StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }))
            )
        })
    }

    /// Makes a write that is not safe to repeat blindly. A failure does not say whether the store has carried
    /// it out, so `read_back` looks. That returns `None` if nothing has changed.
    pub(super) fn settle<T>(
        &self,
        write: impl Fn() -> Result<T, Failure>,
        read_back: impl Fn() -> Result<Option<T>>,
    ) -> Result<T> {
        let mut pauses = PAUSES_BEFORE_REPEATS.into_iter();
        loop {
            let failure = match write() {
                Ok(outcome) => return Ok(outcome),
                Err(failure) => failure,
            };
            // `ask` has already waited for a failure that it knows to pass.
            let may_pass =
                failure.cause == Cause::Other && failure.error.kind == ErrorKind::Unavailable;
            match (read_back(), pauses.next()) {
                (Ok(Some(outcome)), _) => return Ok(outcome),
                (Ok(None), Some(pause)) if may_pass => thread::sleep(pause),
                _ => return Err(self.explain(failure)),
            }
        }
    }

    fn send_swap(&self, mode: &PutMode, bytes: &Bytes) -> Result<(), Failure> {
        let is_written = ask(|| {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            let (bytes, mode) = (bytes.clone(), mode.clone());
            async move {
                match bucket.put_opts(&path, bytes.clone().into(), mode.into()).await {
                    Err(StoreError::Precondition { .. } | StoreError::AlreadyExists { .. }) => {
                        Ok(false)
                    }
                    Err(error) if has_no_conditions(&error) => {
                        bucket.put(&path, bytes.into()).await.map(|_| true)
                    }
                    put => put.map(|_| true),
                }
            }
        })?;
        is_written.then_some(()).ok_or(Failure { error: another_write(), cause: Cause::Other })
    }

    /// Fails if the object could not be written. It begins an upload and abandons it, which changes
    /// no object.
    pub fn check_writable(&self) -> Result<()> {
        let upload = self.begin_upload(|error| error.at("it cannot be written"))?;
        self.abandon(upload);
        Ok(())
    }

    /// Makes `file` the object, which appears whole or not at all. It may be written twice, so use
    /// [`crate::transfers::replace`] where another writer may put other bytes.
    pub fn upload(&self, file: &File) -> Result<()> {
        self.upload_within(file, SENDING_BYTES)
    }

    /// Like [`Self::upload`], with this much on its way at a time.
    pub(crate) fn upload_within(&self, file: &File, sending_bytes: u64) -> Result<()> {
        let bytes = file.metadata()?.len();
        if bytes <= PART_BYTES {
            return self.put(&read_part(file, 0..bytes)?);
        }
        let upload = self.begin_upload(|error| error)?;
        let parts = self.send_parts(&upload, file, sending_bytes).map_err(|it| self.explain(it));
        let finished = parts.and_then(|parts| {
            let read_back = || Ok(self.is_copy_of(file, bytes)?.then_some(()));
            self.settle(|| self.finish_upload(&upload, &parts), read_back)
        });
        finished.inspect_err(|_| self.abandon(upload))
    }

    /// Makes these bytes the object in one request, which may be carried out twice.
    pub(super) fn put(&self, whole: &Bytes) -> Result<()> {
        let put = ask(|| {
            let (bucket, path, whole) = (self.bucket.store(), self.path.clone(), whole.clone());
            async move { bucket.put(&path, whole.into()).await }
        });
        put.map(drop).map_err(|failure| self.explain(failure))
    }

    /// Like [`Self::upload`], but a write that has failed is repeated only while the old object is there.
    pub(crate) fn upload_once(&self, file: &File, sending_bytes: u64) -> Result<()> {
        let bytes = file.metadata()?.len();
        if bytes > PART_BYTES {
            // A store finishes an upload in parts only once.
            return self.upload_within(file, sending_bytes);
        }
        let (whole, old) = (read_part(file, 0..bytes)?, self.present_version()?);
        // Only its time shows that the old contents have been put back, and stores give whole seconds.
        let age = old.1.map(|written| written.elapsed().unwrap_or_default());
        thread::sleep(Duration::from_secs(1).saturating_sub(age.unwrap_or(Duration::MAX)));
        let (bucket, path, payload) =
            (self.bucket.store(), self.path.clone(), whole.clone().into());
        let mut options = PutOptions::default();
        options.extensions.insert(SendOnce::default());
        // Only an object that is seen proves anything. A store that is in trouble may call any object missing.
        let read_back = || {
            let now = self.present_version()?;
            match (&old, now.1) {
                (_, None) => Ok(None),
                ((_, Some(_)), _) => Ok((now != old).then_some(())),
                _ if self.is_copy_of(file, bytes)? => Ok(Some(())),
                ((PutMode::Create, _), _) => Err(self.explain(another_write())),
                _ => Ok(None),
            }
        };
        let first = wait_for(async move { bucket.put_opts(&path, payload, options).await });
        if first.is_ok() || read_back()?.is_some() {
            return Ok(());
        }
        self.settle(|| self.send_swap(&old.0, &whole), read_back)
    }

    /// Returns the mode of a write that replaces only what is here now, and when that was written, as far as
    /// the store shows them.
    fn present_version(&self) -> Result<(PutMode, Option<SystemTime>)> {
        let answer = ask(|| {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            async move { bucket.head(&path).await }
        });
        match answer {
            Ok(about) => {
                let written = about.last_modified.into();
                Ok((in_place_of(version_in(about)), Some(written)))
            }
            Err(Failure { cause: Cause::Missing, .. }) => Ok((PutMode::Create, None)),
            Err(Failure { cause: Cause::Refused | Cause::Faulty, .. }) => {
                Ok((PutMode::Overwrite, None))
            }
            Err(failure) => Err(self.explain(failure)),
        }
    }

    pub(super) fn begin_upload(&self, describe: fn(Error) -> Error) -> Result<String> {
        let begin = || {
            let upload = ask(|| {
                let (bucket, path) = (self.bucket.store(), self.path.clone());
                async move { bucket.create_multipart(&path).await }
            });
            upload.map_err(|it| Failure { error: describe(it.error), ..it })
        };
        // An upload that is never finished changes no object.
        self.settle(begin, || Ok(None))
    }

    pub(super) fn finish_upload(&self, upload: &str, parts: &[PartId]) -> Result<(), Failure> {
        let answer = ask(|| {
            let (bucket, path) = (self.bucket.store(), self.path.clone());
            let (upload, parts) = (upload.to_owned(), parts.to_vec());
            async move { bucket.complete_multipart(&path, &upload, parts).await }
        });
        answer.map(drop).map_err(|failure| match failure.cause {
            Cause::Missing => Failure {
                error: Error::unavailable("the store no longer has the upload"),
                ..failure
            },
            _ => failure,
        })
    }

    /// Compares the contents, because stores differ in the tags that they give to objects of several parts.
    fn is_copy_of(&self, file: &File, bytes: u64) -> Result<bool> {
        let Some(object) = self.file()?.filter(|it| it.about.size == bytes) else {
            return Ok(false);
        };
        for start in (0..bytes).step_by(PART_BYTES as usize) {
            let range = start..bytes.min(start + PART_BYTES);
            if object.read(range.clone())?[..] != read_part(file, range)?[..] {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn send_parts(&self, upload: &str, file: &File, sending_bytes: u64) -> Result<Vec<PartId>> {
        let bytes = file.metadata()?.len();
        let part_bytes = PART_BYTES.max(bytes.div_ceil(MOST_PARTS));
        let starts = Vec::from_iter((0..bytes).step_by(part_bytes as usize));
        let target = || (self.bucket.store(), self.path.clone(), upload.to_owned());
        let mut sent = Vec::new();
        for starts in starts.chunks((sending_bytes / part_bytes).max(1) as usize) {
            let read = |&start: &u64| read_part(file, start..bytes.min(start + part_bytes));
            let parts = starts.iter().map(read).collect::<Result<Vec<_>>>()?;
            let send = |(number, part): (usize, Bytes)| {
                let (bucket, path, upload) = target();
                async move { bucket.put_part(&path, &upload, number, part.into()).await }
            };
            let first = sent.len();
            sent.extend(ask(|| try_join_all((first..).zip(parts.clone()).map(send)))?);
        }
        Ok(sent)
    }

    /// If this fails, the upload's parts stay until the bucket's own rules remove them.
    pub(super) fn abandon(&self, upload: String) {
        let _ = ask(|| {
            let (bucket, path, upload) = (self.bucket.store(), self.path.clone(), upload.clone());
            async move { bucket.abort_multipart(&path, &upload).await }
        });
    }

    /// Removes the object, if it exists.
    pub fn remove(&self) -> Result<()> {
        Self::remove_all(std::slice::from_ref(self))
    }

    /// Removes many objects, several at a time.
    pub fn remove_all(keys: &[Self]) -> Result<()> {
        let remove = |key: &Self| {
            let (bucket, path) = (key.bucket.store(), key.path.clone());
            async move {
                match bucket.delete(&path).await {
                    Err(StoreError::NotFound { .. }) => Ok(()),
                    other => other,
                }
            }
        };
        keys.chunks(REQUESTS_AT_ONCE).try_for_each(|keys| {
            let removed = ask(|| try_join_all(keys.iter().map(remove)));
            removed.map(drop).map_err(|failure| keys[0].explain(failure))
        })
    }

    /// Has the store copy the object to another key of its bucket. Returns false if it is missing.
    pub fn copy_to(&self, other: &Self) -> Result<bool> {
        let copied = ask(|| {
            let (bucket, from, to) = (self.bucket.store(), self.path.clone(), other.path.clone());
            async move { bucket.copy(&from, &to).await }
        });
        match copied {
            Ok(()) => Ok(true),
            Err(Failure { cause: Cause::Missing, .. }) => Ok(false),
            Err(failure) => Err(other.explain(failure)),
        }
    }

    /// Fails if an output could not be written here, or would hide a folder.
    pub fn check_output(&self) -> Result<()> {
        self.check_writable()?;
        // Credentials that may write one object need not be allowed to list.
        match names_under(&format!("{}/", self.address)).unwrap_or_default().is_empty() {
            true => Ok(()),
            false => Err(self.explain(Error::bad_input("it is a folder; name another output"))),
        }
    }
}

fn another_write() -> Error {
    Error::unavailable("the store says that another write is in the way")
}

/// Whether a conditional write has failed because the store, or its settings, have no such writes.
pub(super) fn has_no_conditions(error: &StoreError) -> bool {
    matches!(error, StoreError::NotImplemented { .. }) || status_of(error) == Some(501)
}

/// The mode of a write that replaces only the object with this version, if the store gives tags.
fn in_place_of(version: UpdateVersion) -> PutMode {
    if version.e_tag.is_some() { PutMode::Update(version) } else { PutMode::Overwrite }
}

/// Google's conditions name an object's generation, and the others' its tag.
fn version_in(about: ObjectMeta) -> UpdateVersion {
    UpdateVersion { e_tag: about.e_tag, version: about.version }
}

fn read_part(file: &File, range: Range<u64>) -> Result<Bytes> {
    let mut part = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut part, range.start)?;
    Ok(part.into())
}

pub(crate) fn scratch_file() -> Result<File> {
    tempfile::tempfile().map_err(in_scratch_folder)
}

pub(crate) fn in_scratch_folder(error: io::Error) -> Error {
    Error::from(error).at(format_args!("its copy in TMPDIR={}", std::env::temp_dir().display()))
}
