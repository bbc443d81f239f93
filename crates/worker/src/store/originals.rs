//! Keeps the stored bytes of the example blocks that this node trains on, in disk that no copy needs.
//!
//! A block in memory has rounded values, so only its stored bytes, its **original**, can replace its
//! copies if they are all lost. An original is no copy: it is not synced, the leader does not hear of it,
//! and all of them go when a copy needs their room. Their files have no names, so they go with the process.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use rotamax_base::{Buffer, Digest, Result};
use rotamax_runtime::{NewFile, OpenFile};

use super::ObjectStore;

/// A file has this name only for the moment in which it is opened.
pub(super) const FILE_NAME: &str = "originals";

/// A file, and where each original is in it.
struct Indexed<F> {
    file: F,
    ranges: BTreeMap<Digest, Range<u64>>,
    bytes: u64,
}

#[derive(Default)]
struct Files {
    unfinished: Option<Indexed<Box<dyn NewFile>>>,
    finished: Vec<Indexed<Arc<dyn OpenFile>>>,
}

impl Files {
    fn bytes(&self) -> u64 {
        let finished = self.finished.iter().map(|it| it.bytes);
        finished.chain(self.unfinished.iter().map(|it| it.bytes)).sum()
    }

    fn has(&self, digest: Digest) -> bool {
        let finished = self.finished.iter().map(|it| &it.ranges);
        let mut all = finished.chain(self.unfinished.iter().map(|it| &it.ranges));
        all.any(|ranges| ranges.contains_key(&digest))
    }
}

/// The originals on this node's disk.
#[derive(Default)]
pub(super) struct Originals {
    files: Mutex<Files>,
    /// Their size, with one that is about to be written. It can be read while the disk is busy with them.
    bytes: AtomicU64,
}

impl ObjectStore {
    /// Whether there are any originals. It does not block.
    pub fn has_originals(&self) -> bool {
        self.originals.bytes.load(SeqCst) > 0
    }

    /// Keeps an original, if the disk has room for it.
    pub fn keep_original(&self, digest: Digest, original: &[u8]) {
        self.with_originals(|files| {
            if files.has(digest) {
                return Ok(());
            }
            // It is counted first, so that a copy which is reserved meanwhile sees it.
            let bytes = original.len() as u64;
            self.originals.bytes.fetch_add(bytes, SeqCst);
            if !self.have_originals_room() {
                return Ok(());
            }
            let mut to = match files.unfinished.take() {
                Some(unfinished) => unfinished,
                None => Indexed { file: self.disk.create()?, ranges: BTreeMap::new(), bytes: 0 },
            };
            to.file.append(original)?;
            to.ranges.insert(digest, to.bytes..to.bytes + bytes);
            to.bytes += bytes;
            files.unfinished = Some(to);
            Ok(())
        });
    }

    /// Call it after loading example blocks. It frees each file that has no original which `is_wanted`.
    pub fn settle_originals(&self, is_wanted: impl Fn(&Digest) -> bool) {
        self.with_originals(|files| {
            let finished = self.finish_originals(files);
            files.finished.retain(|it| it.ranges.keys().any(&is_wanted));
            finished
        });
    }

    /// Reads the original with this hash, if it has been kept and is intact.
    pub fn read_original(&self, digest: Digest) -> Option<Buffer> {
        self.with_originals(|files| {
            self.finish_originals(files)?;
            let found = files.finished.iter().find_map(|it| Some((it, it.ranges.get(&digest)?)));
            let Some((from, range)) = found else { return Ok(None) };
            let mut original = Buffer::zeroed((range.end - range.start) as usize);
            from.file.read_exact_at(range.start, &mut original)?;
            Ok((Digest::of(&original) == digest).then_some(original))
        })?
    }

    /// Frees all originals if the copies need their room, in the budget or in the file system.
    pub(super) fn make_originals_give_way(&self) {
        let was_full = self.watchdog.take_was_full();
        if self.has_originals() && (was_full || !self.have_originals_room()) {
            self.with_originals(|files| {
                if was_full || !self.have_originals_room() {
                    *files = Files::default();
                }
                Ok(())
            });
        }
    }

    fn have_originals_room(&self) -> bool {
        self.originals.bytes.load(SeqCst) <= self.inventory().free_bytes()
    }

    fn finish_originals(&self, files: &mut Files) -> Result<()> {
        let Some(Indexed { file, ranges, bytes }) = files.unfinished.take() else { return Ok(()) };
        let opened = file.finish(FILE_NAME, false).and_then(|()| self.disk.open(FILE_NAME));
        let removed = self.disk.remove(FILE_NAME);
        files.finished.push(Indexed { file: opened?, ranges, bytes });
        removed
    }

    /// A disk's error is only logged, because no work depends on the originals.
    fn with_originals<T>(&self, work: impl FnOnce(&mut Files) -> Result<T>) -> Option<T> {
        let files = &mut *self.originals.files.lock().unwrap();
        let result = work(files);
        self.originals.bytes.store(files.bytes(), SeqCst);
        result.inspect_err(|error| tracing::info!("an example block's original: {error}")).ok()
    }
}
