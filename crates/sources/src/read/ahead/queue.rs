//! The objects that one reader will open in turn, so that the next ones are fetched while it reads the first.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex},
};

use rotamax_base::Result;

use super::{
    ObjectFile,
    extents::{self, Planned},
    pool::ReadAhead,
};
use crate::{FileAccess, FileVersion};

/// At most this many files are fetched beyond the one that is open.
const MOST_FILES_AHEAD: usize = 64;

/// What a reader wants first from an object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FirstRead {
    /// This many bytes at its start.
    Head(u64),
    /// See [`extents::tail`].
    Tail,
    Whole,
}

/// An object whose size and version a listing has given.
pub struct Queued {
    pub address: String,
    pub bytes: u64,
    pub version: FileVersion,
    pub first_read: FirstRead,
}

struct Queue {
    ahead: ReadAhead,
    /// The files that cannot be fetched before they are opened are `None`.
    files: Vec<Option<Queued>>,
    /// The objects that are being fetched and have not been opened, by their places in the queue.
    begun: Mutex<BTreeMap<usize, Begun>>,
}

struct Begun {
    file: Arc<ObjectFile>,
    awaits_footer: bool,
}

/// A file's place among those that one reader will open. It is not sent with a piece, and the default is to
/// fetch nothing ahead.
#[derive(Clone, Default)]
pub struct Turn(Option<(Arc<Queue>, usize)>);

/// A turn is no part of what a piece is, so all are equal.
impl PartialEq for Turn {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Turn {}

impl fmt::Debug for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Turn")
    }
}

impl Turn {
    /// Returns a turn for each of these files.
    pub(crate) fn of_each(
        files: Vec<Option<Queued>>,
        ahead: &ReadAhead,
    ) -> impl Iterator<Item = Self> + use<> {
        let queue = Arc::new(Queue { ahead: ahead.clone(), files, begun: Mutex::default() });
        (0..queue.files.len()).map(move |place| Self(Some((queue.clone(), place))))
    }

    pub(crate) fn is_queued(&self) -> bool {
        self.0.is_some()
    }

    /// Opens the object whose turn this is, and begins to fetch the next ones that `access` allows. `listed` is
    /// the version that the caller will require.
    pub(crate) fn open(
        &self,
        address: &str,
        listed: Option<FileVersion>,
        access: FileAccess,
    ) -> Result<Arc<ObjectFile>> {
        let Some((queue, place)) = &self.0 else {
            return ObjectFile::open(address, None).map(Arc::new);
        };
        let mut begun = queue.begun.lock().expect("no reader panicked");
        let own = begun.remove(place).or_else(|| queue.begin(*place));
        begun.retain(|other, _| other > place);
        let mut bytes = 0;
        for (next, queued) in queue.files.iter().enumerate().skip(place + 1).take(MOST_FILES_AHEAD)
        {
            if !begun.contains_key(&next)
                && queued.as_ref().is_some_and(|it| access(&it.address).is_ok())
            {
                begun.extend(queue.begin(next).map(|it| (next, it)));
            }
            bytes += begun.get(&next).map_or(0, |it| it.file.planned().1);
            if bytes >= queue.ahead.window_bytes() {
                break;
            }
        }
        drop(begun);
        if let Some(own) = own {
            return Ok(own.file);
        }
        let known = listed.and_then(|version| ObjectFile::known(address, version, &queue.ahead));
        known.map_or_else(|| ObjectFile::open(address, Some(&queue.ahead)), Ok).map(Arc::new)
    }

    /// Has `plan` say what to fetch of each of the next files whose tail has arrived. It is given that tail.
    pub(crate) fn plan_next_files(&self, plan: impl Fn(&ObjectFile, &[u8])) {
        let Some((queue, _)) = &self.0 else { return };
        let (mut extents, mut bytes) = (0, 0);
        for next in queue.begun.lock().expect("no reader panicked").values_mut() {
            if next.awaits_footer
                && let Some(tail) = next.file.first_extent()
            {
                next.awaits_footer = false;
                plan(&next.file, &tail);
                next.file.begin();
            }
            let planned = next.file.planned();
            (extents, bytes) = (extents + planned.0, bytes + planned.1);
            if bytes >= queue.ahead.window_bytes() || extents >= 2 * MOST_FILES_AHEAD {
                break;
            }
        }
    }
}

impl Queue {
    fn begin(&self, place: usize) -> Option<Begun> {
        let &Queued { ref address, bytes, version, first_read } = self.files[place].as_ref()?;
        let file = ObjectFile::listed(address, bytes, version, &self.ahead);
        match first_read {
            FirstRead::Head(length) => file.plan(|_| [Planned::lasting(0..length.min(bytes))]),
            FirstRead::Tail => file.plan(|_| [Planned::lasting(extents::tail(bytes))]),
            FirstRead::Whole => file.plan(|window| extents::of_stream(0..bytes, window)),
        }
        file.begin();
        let awaits_footer = first_read == FirstRead::Tail && extents::tail(bytes).start > 0;
        Some(Begun { file: Arc::new(file), awaits_footer })
    }
}
