//! Moves whole files to and from buckets, many at a time.
//!
//! All the transfers of a process share a small part of its memory, which [`fit_into`] sets.

use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use rotamax_base::{Digest, Error, Hasher, Result, interruption::Interruption};

use super::{
    ahead::{ObjectFile, extents, pool::ReadAhead},
    cloud::{
        FULL_REQUEST_BYTES,
        bucket::{Key, PART_BYTES, in_scratch_folder, scratch_file},
    },
};

/// Transfers take this share of the process's memory, within these bounds.
const MEMORY_FOR_A_BYTE: u64 = 32;
const SPARE_BYTES: [u64; 2] = [2 << 20, 256 << 20];
/// What a helping thread takes, with its stack, its buffer and its connection.
const HELPER_BYTES: u64 = 1 << 20;
const STACK_BYTES: usize = 256 << 10;
const MOST_HELPERS: u64 = 32;
const BUFFER_BYTES: usize = 128 << 10;

static MEMORY_BYTES: AtomicU64 = AtomicU64::new(4 << 30);
static HELPERS: AtomicU64 = AtomicU64::new(0);
/// How much the downloads that are under way have taken.
static FETCHING_BYTES: AtomicU64 = AtomicU64::new(0);

/// Says how much memory the whole process has.
pub fn fit_into(memory_bytes: u64) {
    MEMORY_BYTES.store(memory_bytes, Relaxed);
}

/// What [`fit_into`] was last told.
pub fn memory_bytes() -> u64 {
    MEMORY_BYTES.load(Relaxed)
}

fn spare_bytes() -> u64 {
    (memory_bytes() / MEMORY_FOR_A_BYTE).clamp(SPARE_BYTES[0], SPARE_BYTES[1])
}

/// Returns memory in which to fetch ahead of one reader, which has no budget of its own for that.
pub fn read_ahead() -> ReadAhead {
    ReadAhead::new(spare_bytes().min(ReadAhead::READER_BYTES), 1)
}

/// How much of a model or a result may be on its way to a bucket.
pub fn sending_bytes() -> u64 {
    spare_bytes().max(PART_BYTES)
}

/// A share of something that the process's transfers count together.
struct Share(&'static AtomicU64, u64);

impl Share {
    /// Takes as much of `wanted` as keeps the count within `most`.
    fn take(count: &'static AtomicU64, wanted: u64, most: u64) -> Self {
        let granted = |used: u64| wanted.min(most.saturating_sub(used));
        let before = count.fetch_update(Relaxed, Relaxed, |used| Some(used + granted(used)));
        Self(count, granted(before.expect("it always changes")))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// Runs `work`, which mostly waits for a store, on many items at once. The items begin in order and none begins
/// after a failure, so the error is that of the earliest.
pub fn side_by_side<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let most_helpers = (spare_bytes() / HELPER_BYTES).min(MOST_HELPERS);
    let helpers = Share::take(&HELPERS, items.len().saturating_sub(1) as u64, most_helpers);
    let (waiting, has_failed) = (Mutex::new(items.iter().enumerate()), AtomicBool::new(false));
    let (results, interruption) = (Mutex::new(Vec::new()), Interruption::of_this_thread());
    let next = || waiting.lock().expect("no work panicked").next();
    let help = || {
        while let Some((number, item)) = (!has_failed.load(Relaxed)).then(next).flatten() {
            let result = work(item);
            has_failed.fetch_or(result.is_err(), Relaxed);
            results.lock().expect("no work panicked").push((number, result));
        }
    };
    thread::scope(|scope| {
        for _ in 0..helpers.1 {
            let helper = thread::Builder::new().name("transfer".into()).stack_size(STACK_BYTES);
            // A thread that cannot be started leaves its items to the others.
            _ = helper.spawn_scoped(scope, || {
                interruption.adopt_this_thread();
                help();
            });
        }
        help();
    });
    let mut results = results.into_inner().expect("no work panicked");
    results.sort_unstable_by_key(|it| it.0);
    results.into_iter().map(|it| it.1).collect()
}

/// Runs two pieces of work that mostly wait for a store, at once if a thread can be started.
pub fn both<A: Send, B>(first: impl Fn() -> A + Sync, second: impl FnOnce() -> B) -> (A, B) {
    let interruption = Interruption::of_this_thread();
    thread::scope(|scope| {
        let helper = thread::Builder::new().name("transfer".into()).stack_size(STACK_BYTES);
        let helper = helper.spawn_scoped(scope, || {
            interruption.adopt_this_thread();
            first()
        });
        match helper {
            Ok(helper) => {
                let second = second();
                (helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), second)
            }
            Err(_) => (first(), second()),
        }
    })
}

/// Makes each local file the object of its key, as [`Key::upload`] does.
pub fn upload_all(files: &[(Key, PathBuf)]) -> Result<()> {
    let open = |path: &PathBuf| File::open(path).map_err(|it| Error::from(it).at(path.display()));
    let (most_bytes, mut rest) = (sending_bytes(), files);
    while !rest.is_empty() {
        // The files of one round fit the memory together, unless there is only one.
        let sizes = rest.iter().map(|(_, path)| path.metadata().map_or(0, |it| it.len()));
        let totals = sizes.scan(0, |total, bytes| {
            *total += bytes;
            Some(*total)
        });
        let count = totals.take_while(|&it| it <= most_bytes).count().max(1);
        let round = rest.split_off(..count).expect("it has that many");
        side_by_side(round, |(key, path)| key.upload_within(&open(path)?, most_bytes))?;
    }
    Ok(())
}

/// Has `write` fill a file in `$TMPDIR`, which then becomes the object. The store is checked first.
pub fn replace<T>(key: &Key, write: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    key.check_output()?;
    let file = scratch_file()?;
    let result = write(&file)?;
    key.upload_once(&file, sending_bytes()).map(|()| result)
}

/// Passes all of an object through `each`. Returns false if it is missing.
fn read_through(key: &Key, mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<bool> {
    let found = with_stream(key, |stream| {
        let mut buffer = vec![0; BUFFER_BYTES];
        let unreadable =
            |it: io::Error| it.downcast().unwrap_or_else(Error::from).at(key.address());
        while let count @ 1.. = stream.read(&mut buffer).map_err(unreadable)? {
            each(&buffer[..count])?;
        }
        Ok(())
    });
    Ok(found?.is_some())
}

/// Gives `read` a stream of an object, which is fetched ahead of it. Returns `None` if it is missing.
pub fn with_stream<T>(
    key: &Key,
    read: impl FnOnce(&mut dyn Read) -> Result<T>,
) -> Result<Option<T>> {
    let Some(object) = key.object()? else { return Ok(None) };
    let wanted_bytes = ReadAhead::bytes_to_hold(object.len()).min(ReadAhead::READER_BYTES);
    let memory = Share::take(&FETCHING_BYTES, wanted_bytes, spare_bytes());
    let file = ObjectFile::of(key.address(), object, Some(&ReadAhead::new(memory.1, 1)));
    file.plan(|window| extents::of_stream(0..file.bytes(), window));
    let mut stream = Arc::new(file).stream_from(0);
    read(&mut stream).map(Some)
}

/// Like [`with_stream`], for an object of which about these `bytes` have just been written. If one request carries
/// that much, no other is made.
pub fn with_stream_of<T>(
    key: &Key,
    bytes: u64,
    read: impl FnOnce(&mut dyn Read) -> Result<T>,
) -> Result<Option<T>> {
    if bytes > FULL_REQUEST_BYTES {
        return with_stream(key, read);
    }
    key.stream()?.map(|mut stream| read(&mut stream)).transpose()
}

/// Copies an object to a file in `$TMPDIR` that has no name. Returns `None` if it is missing.
pub fn download(key: &Key) -> Result<Option<File>> {
    let mut file = scratch_file()?;
    let unwritable = |error| in_scratch_folder(error).at(key.address());
    let is_found = read_through(key, |bytes| file.write_all(bytes).map_err(unwritable))?;
    file.rewind()?;
    Ok(is_found.then_some(file))
}

/// Reads an object, and returns the hash of its bytes unless it is missing.
pub fn digest_of(key: &Key) -> Result<Option<Digest>> {
    let mut hasher = Hasher::default();
    let is_found = read_through(key, |bytes| {
        hasher.update(bytes);
        Ok(())
    })?;
    Ok(is_found.then(|| hasher.finish()))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn items_wait_together_and_give_their_results_or_the_first_error_in_order() {
        let (items, all_begun) = (Vec::from_iter(0..8), Barrier::new(8));
        let doubled = side_by_side(&items, |item| {
            all_begun.wait();
            Ok(2 * item)
        });
        assert_eq!(doubled, Ok(vec![0, 2, 4, 6, 8, 10, 12, 14]));
        let failing = |&item: &u32| if item < 3 { Ok(()) } else { Err(Error::damaged(item)) };
        assert_eq!(side_by_side(&items, failing), Err(Error::damaged(3)));
    }
}
