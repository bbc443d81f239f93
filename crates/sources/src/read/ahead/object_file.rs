//! An open object, whose reads are served from the extents that have been planned for it.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};

use rotamax_base::Result;

use super::{
    extents::Planned,
    pool::{Claim, ObjectName, ReadAhead},
};
use crate::{
    FileVersion,
    read::{
        cloud::{FULL_REQUEST_BYTES, Object},
        version::changed_file,
    },
};

/// At most this many extents are fetched beyond the one that is being read.
const MOST_EXTENTS_AHEAD: usize = 64;

/// One version of an object, as one reader has opened it.
pub struct ObjectFile {
    address: String,
    bytes: u64,
    version: Option<FileVersion>,
    /// What the store says of it now. That is asked only for a read that no extent serves.
    object: OnceLock<Object>,
    /// Nothing is fetched ahead in a store that names no versions.
    ahead: Option<(ReadAhead, ObjectName)>,
    plan: Mutex<Plan>,
}

#[derive(Default)]
struct Plan {
    /// In the order in which they will be wanted.
    extents: Vec<Planned>,
    /// The extents' positions in that order, by their first bytes.
    by_start: BTreeMap<u64, usize>,
    /// By the extents' first bytes.
    claims: BTreeMap<u64, (Planned, Claim)>,
    last_read: Option<usize>,
    /// For each column of the row group that is being read, the start of the extent that was read last.
    reached: BTreeMap<(usize, usize), u64>,
}

impl Plan {
    fn extent_at(&self, offset: u64) -> Option<usize> {
        let (_, &index) = self.by_start.range(..=offset).next_back()?;
        self.extents[index].range.contains(&offset).then_some(index)
    }
}

impl ObjectFile {
    /// Opens whatever version is at `address` now.
    pub fn open(address: &str, ahead: Option<&ReadAhead>) -> Result<Self> {
        Ok(Self::of(address, Object::open(address)?, ahead))
    }

    /// Reads the version that has just been found at `address`.
    pub fn of(address: &str, object: Object, ahead: Option<&ReadAhead>) -> Self {
        let file = Self::new(address, object.len(), object.version(), ahead);
        file.ahead.iter().for_each(|(ahead, name)| ahead.note_size(name.clone(), file.bytes));
        Self { object: object.into(), ..file }
    }

    /// Makes no request. If the object no longer has this version, reading it fails.
    pub fn listed(address: &str, bytes: u64, version: FileVersion, ahead: &ReadAhead) -> Self {
        Self::new(address, bytes, Some(version), Some(ahead))
    }

    /// Like [`Self::listed`], if another reader has learnt the size of this version.
    pub fn known(address: &str, version: FileVersion, ahead: &ReadAhead) -> Option<Self> {
        Some(Self::listed(address, ahead.size_of(&ahead.name(address, version))?, version, ahead))
    }

    fn new(
        address: &str,
        bytes: u64,
        version: Option<FileVersion>,
        ahead: Option<&ReadAhead>,
    ) -> Self {
        let ahead = ahead.zip(version).map(|(it, version)| (it.clone(), it.name(address, version)));
        let (object, plan) = Default::default();
        Self { address: address.to_owned(), bytes, version, object, ahead, plan }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn version(&self) -> Option<FileVersion> {
        self.version
    }

    /// See [`ReadAhead::joins_extents`].
    pub fn joins_extents(&self) -> bool {
        self.ahead.as_ref().is_some_and(|(ahead, _)| ahead.joins_extents())
    }

    /// Returns the object, for requests of the reader's own.
    pub fn object(&self) -> Result<&Object> {
        if let Some(object) = self.object.get() {
            return Ok(object);
        }
        // The caller names the file.
        let now = Object::open_unnamed(&self.address)?;
        let is_same =
            now.len() == self.bytes && now.version().is_none_or(|it| Some(it) == self.version);
        if is_same { Ok(self.object.get_or_init(|| now)) } else { Err(changed_file()) }
    }

    fn locked_plan(&self) -> MutexGuard<'_, Plan> {
        self.plan.lock().expect("no reader panicked")
    }

    /// Says what will be read, in place of any earlier plan. `extents` is given the size of the window.
    pub fn plan<I: IntoIterator<Item = Planned>>(&self, extents: impl FnOnce(u64) -> I) {
        let Some((ahead, _)) = &self.ahead else { return };
        let is_inside = |it: &Planned| !it.range.is_empty() && it.range.end <= self.bytes;
        let extents = Vec::from_iter(extents(ahead.window_bytes()).into_iter().filter(is_inside));
        let by_start = extents.iter().enumerate().map(|(at, it)| (it.range.start, at)).collect();
        let plan = &mut *self.locked_plan();
        (plan.extents, plan.by_start, plan.last_read) = (extents, by_start, None);
        plan.reached.clear();
    }

    /// How many extents the plan has, and their size.
    pub fn planned(&self) -> (usize, u64) {
        let extents = &self.locked_plan().extents;
        (extents.len(), extents.iter().map(|it| it.range.end - it.range.start).sum())
    }

    /// Begins to fetch the first window of the plan.
    pub fn begin(&self) {
        self.fetch_from(&mut self.locked_plan(), 0);
    }

    fn fetch_from(&self, plan: &mut Plan, first: usize) {
        let Some((ahead, name)) = &self.ahead else { return };
        let length = |it: &Planned| it.range.end - it.range.start;
        let mut claimed_bytes: u64 = plan.claims.values().map(|(it, _)| length(it)).sum();
        let (mut bytes, mut last_end, window_bytes) = (0, None, ahead.window_bytes());
        let mut claimer = ahead.claimer(name);
        // A small column is still in its first extent when the large ones have passed many of theirs.
        let is_wanted = |it: &&Planned| {
            it.place
                .and_then(|place| plan.reached.get(&place))
                .is_none_or(|&at| at <= it.range.start)
        };
        for planned in
            plan.extents.iter().skip(first).filter(is_wanted).take(1 + MOST_EXTENTS_AHEAD)
        {
            let range = planned.range.clone();
            let is_claimed = plan.claims.get(&range.start).is_some_and(|(claimed, claim)| {
                claimed.range == range && claim.upgrade().is_some_and(|it| !it.fetch.has_failed())
            });
            // A stream's next request waits until it can be long, and then goes beyond the window.
            let follows = ahead.joins_extents() && last_end.replace(range.end) == Some(range.start);
            let most_bytes = match follows && !is_claimed {
                true if claimer.would_join(range.start) => window_bytes + window_bytes / 2,
                true => window_bytes / 2,
                false => window_bytes,
            };
            if bytes > most_bytes {
                return;
            }
            if !is_claimed {
                // A reader that jumps between columns must leave room for the extents that it turns to.
                if bytes > 0 && claimed_bytes >= 2 * window_bytes {
                    return;
                }
                claimed_bytes += length(planned);
                let Some(claim) = claimer.claim(range.clone()) else { return };
                plan.claims.insert(range.start, (planned.clone(), claim));
            }
            bytes += length(planned);
        }
    }

    /// Returns a claim on the extent that has this byte, and where that starts. It also moves the window there.
    fn claim_at(&self, offset: u64) -> Option<(u64, Claim)> {
        let plan = &mut *self.locked_plan();
        let index = plan.extent_at(offset)?;
        let wanted = plan.extents[index].clone();
        if plan.last_read.replace(index) != Some(index) {
            plan.claims.retain(|_, (claimed, _)| !claimed.is_behind(&wanted));
            if let Some(place) = wanted.place {
                plan.reached.retain(|other, _| other.0 == place.0);
                plan.reached.insert(place, wanted.range.start);
            }
            self.fetch_from(plan, index);
        }
        let (claimed, claim) = plan.claims.get(&wanted.range.start)?;
        (claimed.range == wanted.range).then(|| (wanted.range.start, claim.clone()))
    }

    /// Copies bytes from the extent that has `offset`, once it has arrived. Returns how many, which is 0 if
    /// there is no such extent.
    fn copy_at(&self, offset: u64, out: &mut [u8]) -> Result<usize> {
        let Some((start, claim)) = self.claim_at(offset) else { return Ok(0) };
        let Some(extent) = claim.upgrade() else { return Ok(0) };
        let Some(bytes) = extent.fetch.wait()? else { return Ok(0) };
        let mut rest = &bytes[(offset - start) as usize..];
        Ok(rest.read(out)?)
    }

    /// Returns these bytes, if they are all in extents. The caller must have asked for their memory.
    pub fn read_planned(&self, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        if self.locked_plan().extent_at(range.start).is_none() {
            return Ok(None);
        }
        let (mut bytes, mut filled) = (vec![0; (range.end - range.start) as usize], 0);
        while filled < bytes.len() {
            match self.copy_at(range.start + filled as u64, &mut bytes[filled..])? {
                0 => return Ok(None),
                count => filled += count,
            }
        }
        Ok(Some(bytes))
    }

    /// Returns the plan's first extent, if that has arrived. It never waits.
    pub fn first_extent(&self) -> Option<bytes::Bytes> {
        let plan = self.locked_plan();
        plan.claims.get(&plan.extents.first()?.range.start)?.1.upgrade()?.fetch.arrived()
    }

    /// Returns a stream of its bytes from `start` on.
    pub fn stream_from(self: Arc<Self>, start: u64) -> impl Read + Send {
        ObjectStream { file: self, position: start, own: None }
    }
}

struct ObjectStream {
    file: Arc<ObjectFile>,
    position: u64,
    /// The reader's own download of bytes that no extent has.
    own: Option<Box<dyn Read + Send>>,
}

impl ObjectStream {
    /// Begins a download. One that takes the place of planned extents ends where it can go back to them.
    fn download(&self) -> Result<Box<dyn Read + Send>> {
        let (object, start) = (self.file.object()?.clone(), self.position);
        let plan = self.file.locked_plan();
        if plan.extent_at(start).is_none() {
            let next = plan.by_start.range(start..).next().map_or(u64::MAX, |it| it.0 - start);
            return Ok(Box::new(object.stream_from(start).take(next)));
        }
        let claimed = plan.claims.range(start + 1..).find(|it| it.1.1.strong_count() > 0);
        let planned_end = plan.extents.iter().map(|it| it.range.end).max().unwrap_or(start);
        let end = claimed.map_or(planned_end, |it| *it.0).min(start + FULL_REQUEST_BYTES);
        Ok(Box::new(object.stream(start..end)))
    }
}

impl Read for ObjectStream {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if out.is_empty() || self.position >= self.file.bytes {
            return Ok(0);
        }
        let mut count = self.own.as_mut().map_or(Ok(0), |own| own.read(out))?;
        if count == 0 {
            self.own = None;
            count = self.file.copy_at(self.position, out).map_err(io::Error::other)?;
        }
        if count == 0 {
            let own = self.download().map_err(io::Error::other)?;
            count = self.own.insert(own).read(out)?;
        }
        self.position += count as u64;
        Ok(count)
    }
}
