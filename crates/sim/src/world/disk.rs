//! Simulated disks, which are sure to keep only what was fsynced, and a record of the copies that
//! faults have destroyed.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, Range},
    sync::Arc,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_runtime::{Disk, NewFile, OpenFile};
use rotamax_wire::{Durability, StoredCopy, Term};
use rotamax_worker::CopyFile;

use super::{FaultRates, etcd, executor::now, observer};
use crate::{Trigger, random, trace};

/// One name of a file.
#[derive(Clone)]
struct File {
    /// All the names of one file have the same inode.
    inode: u64,
    bytes: Arc<Vec<u8>>,
    /// The copy that the name describes, if any, and the part of the file that holds that copy.
    copy: Option<StoredCopy>,
    range: Range<u64>,
    fsynced: bool,
    damaged: bool,
    written_at: Duration,
}

impl File {
    fn new(name: &str, inode: u64, bytes: &Arc<Vec<u8>>, fsynced: bool) -> Self {
        let parsed = CopyFile::parse(name, bytes.len() as u64);
        let copy = parsed.map(|file| file.copy);
        let range = parsed.map_or(0..bytes.len() as u64, |file| file.range());
        let (bytes, written_at) = (bytes.clone(), now());
        Self { inode, bytes, copy, range, fsynced, damaged: false, written_at }
    }

    fn saved_digest(&self) -> Option<Digest> {
        self.copy.filter(|_| self.fsynced).map(|copy| copy.object.digest)
    }
}

/// A disk's files at some time, by name, and the holes that have been punched in them, by inode.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, File>, BTreeMap<u64, Vec<Range<u64>>>);

#[derive(Default)]
struct Drive {
    host: usize,
    files: Image,
    /// Removals that a power loss may undo, because the folder has not been fsynced since.
    unsynced_removals: Vec<(String, File)>,
    /// The inode of each punched hole that a power loss may undo.
    unsynced_holes: Vec<u64>,
    write_error: Option<ErrorKind>,
    removals_fail: bool,
    /// What is wrong with every read, and since when.
    read_fault: Option<(ReadFault, Duration)>,
    /// The numbers of the copies whose reads fail, as they would on a bad sector.
    unreadable: BTreeSet<u64>,
    /// When the node's process last started.
    booted_at: Duration,
}

impl Drive {
    fn is_on_bad_sector(&self, file: &File) -> bool {
        file.copy.is_some_and(|copy| self.unreadable.contains(&copy.number))
    }
}

/// A way in which a whole disk fails to give back its files, which stay intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    /// Reading fails. Opening and writing work.
    ReadsFail,
    /// Opening, reading, writing and removing all fail.
    EverythingFails,
    /// No file is found, and none can be written, as when a volume has been unmounted.
    FilesAreMissing,
    /// Reading succeeds, but gives the wrong bytes.
    WrongBytes,
}

/// An fsynced copy.
#[derive(Clone, Copy)]
pub struct Saved {
    /// The node whose disk has the copy.
    pub node: usize,
    /// That node's machine.
    pub host: usize,
    /// Whether a fault has flipped a bit in it.
    pub damaged: bool,
    /// Whether a fault keeps it from being read at present.
    pub unreadable: bool,
}

impl Saved {
    /// Whether a read would give the object's bytes.
    pub fn is_good(&self) -> bool {
        !self.damaged && !self.unreadable
    }
}

#[derive(Default)]
struct Disks {
    drives: Vec<Drive>,
    last_inode: u64,
    /// For each fsynced copy that a fault has destroyed: its host, and etcd's revision at the time.
    destroyed: BTreeMap<Digest, Vec<(usize, u64)>>,
    /// Objects that faults have, at some time, left with no sound copy.
    lost: BTreeSet<Digest>,
    /// When a good copy of each object was last read or written on each machine.
    seen_good: BTreeMap<Digest, BTreeMap<usize, Duration>>,
}

thread_local! {
    static DISKS: RefCell<Disks> = RefCell::default();
}

pub(super) fn reset() {
    DISKS.take();
}

fn with<T>(node: usize, work: impl FnOnce(&mut Drive) -> T) -> T {
    DISKS.with_borrow_mut(|disks| work(&mut disks.drives[node]))
}

pub(crate) fn install(host: usize) {
    DISKS.with_borrow_mut(|disks| disks.drives.push(Drive { host, ..Drive::default() }));
}

/// Returns every fsynced copy of an object, including the damaged ones.
pub fn saved_copies(digest: Digest) -> Vec<Saved> {
    let prefix = digest.to_string();
    let mut found = Vec::new();
    DISKS.with_borrow(|disks| {
        for (node, drive) in disks.drives.iter().enumerate() {
            let files =
                drive.files.0.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
            let files = files.take_while(|(name, _)| name.starts_with(&prefix));
            let saved = |(_, file): (_, &File)| {
                let (host, damaged) = (drive.host, file.damaged);
                let unreadable = drive.is_on_bad_sector(file) || drive.read_fault.is_some();
                file.fsynced.then_some(Saved { node, host, damaged, unreadable })
            };
            found.extend(files.filter_map(saved));
        }
    });
    found
}

/// Counts the machines that have the object fsynced. A copy that a fault destroyed during `term` or
/// later still counts, because the leader of that term may not know of the loss. A copy on a disk
/// that has been unreadable for a long time does not.
pub(crate) fn hosts_to_credit(digest: Digest, term: Term) -> usize {
    const TIME_TO_NOTICE: Duration = Duration::from_secs(60);
    let counts = |copy: &Saved| unreadable_for(copy.node).is_none_or(|time| time < TIME_TO_NOTICE);
    let copies = saved_copies(digest).into_iter().filter(counts);
    let mut hosts: BTreeSet<usize> = copies.map(|copy| copy.host).collect();
    DISKS.with_borrow(|disks| {
        let destroyed = disks.destroyed.get(&digest).into_iter().flatten();
        hosts.extend(destroyed.filter(|(_, revision)| *revision >= term).map(|(host, _)| host));
    });
    hosts.len()
}

/// Counts the machines that have a good copy of the object, or on which one was read or written at
/// `since` or later.
pub(crate) fn hosts_known_good(digest: Digest, since: Duration) -> usize {
    let good = saved_copies(digest).into_iter().filter(Saved::is_good);
    let mut hosts: BTreeSet<usize> = good.map(|copy| copy.host).collect();
    DISKS.with_borrow(|disks| {
        let seen = disks.seen_good.get(&digest).into_iter().flatten();
        hosts.extend(seen.filter(|(_, at)| **at >= since).map(|(host, _)| host));
    });
    hosts.len()
}

fn note_good(node: usize, file: &File) {
    let Some(digest) = file.saved_digest().filter(|_| !file.damaged) else { return };
    let host = with(node, |drive| drive.host);
    DISKS.with_borrow_mut(|disks| disks.seen_good.entry(digest).or_default().insert(host, now()));
}

pub(crate) fn note_boot(node: usize) {
    with(node, |drive| drive.booted_at = now());
}

/// Returns how long every read of the node's disk has been failing with an error, in its present
/// process.
pub(crate) fn unreadable_for(node: usize) -> Option<Duration> {
    let (fault, booted_at) = with(node, |drive| (drive.read_fault, drive.booted_at));
    let (_, since) = fault.filter(|(fault, _)| *fault != ReadFault::WrongBytes)?;
    Some(now() - since.max(booted_at))
}

pub(crate) fn was_lost(digest: Digest) -> bool {
    DISKS.with_borrow(|disks| disks.lost.contains(&digest))
}

/// Returns every copy on every disk, with its node.
pub fn all_copies() -> Vec<(usize, StoredCopy)> {
    DISKS.with_borrow(|disks| {
        let drives = disks.drives.iter().enumerate();
        let on = |(node, drive): (usize, &Drive)| -> Vec<_> {
            drive.files.0.values().filter_map(|file| Some((node, file.copy?))).collect()
        };
        drives.flat_map(on).collect()
    })
}

/// Describes a part of a pack that still takes disk although no name refers to it, if there is one.
pub(crate) fn untrimmed_pack() -> Option<String> {
    let untrimmed = |(node, drive): (usize, &Drive)| {
        if drive.read_fault.is_some() {
            return None;
        }
        let Image(files, holes) = &drive.files;
        let mut covered = holes.clone();
        files.values().for_each(|it| covered.entry(it.inode).or_default().push(it.range.clone()));
        covered.values_mut().for_each(|ranges| ranges.sort_by_key(|range| range.start));
        let (name, _) = files.iter().find(|(_, file)| {
            let extend = |end: u64, next: &Range<u64>| match next.start <= end {
                true => end.max(next.end),
                false => end,
            };
            covered[&file.inode].iter().fold(0, extend) < file.bytes.len() as u64
        })?;
        Some(format!("node{node} has garbage in the pack of {name}"))
    };
    DISKS.with_borrow(|disks| disks.drives.iter().enumerate().find_map(untrimmed))
}

fn note_if_lost(digest: Digest) {
    if saved_copies(digest).iter().all(|copy| copy.damaged) {
        DISKS.with_borrow_mut(|disks| disks.lost.insert(digest));
    }
}

fn note_destroyed(node: usize, file: &File) {
    let Some(digest) = file.saved_digest() else { return };
    let entry = (with(node, |drive| drive.host), etcd::revision());
    DISKS.with_borrow_mut(|disks| disks.destroyed.entry(digest).or_default().push(entry));
    note_if_lost(digest);
}

/// Takes a snapshot of a node's disk, which [`replace`] can put back.
pub fn image(node: usize) -> Image {
    with(node, |drive| drive.files.clone())
}

/// Swaps in an old disk, or an empty one. The node must be down.
pub fn replace(node: usize, image: Image) {
    let old = with(node, |drive| {
        drive.unsynced_removals.clear();
        std::mem::replace(&mut drive.files, image)
    });
    old.0.values().for_each(|file| note_destroyed(node, file));
}

/// Makes a node's copies of one object what they were in a snapshot. The node must be down.
pub fn put_back(node: usize, image: &Image, digest: Digest) {
    let files = image.0.iter().filter(|(_, file)| file.saved_digest() == Some(digest));
    let files = files.map(|(name, file)| (name.clone(), file.clone()));
    with(node, |drive| drive.files.0.extend(files));
}

/// Each file that was not fsynced is lost, cut short or left whole, at random.
pub(crate) fn lose_power(node: usize) {
    with(node, |drive| {
        drive.files.0.retain(|_, file| file.fsynced || random::chance(0.5));
        for file in drive.files.0.values_mut().filter(|file| !file.fsynced) {
            let length = random::below(2 * file.bytes.len() + 1);
            Arc::make_mut(&mut file.bytes).truncate(length);
        }
        drive.files.0.extend(drive.unsynced_removals.drain(..).filter(|_| random::chance(0.5)));
        for inode in drive.unsynced_holes.drain(..).filter(|_| random::chance(0.5)) {
            drive.files.1.get_mut(&inode).map(Vec::pop);
        }
    });
}

/// Flips a bit in each of the node's copies of the object.
pub fn flip_bit(node: usize, digest: Digest) {
    with(node, |drive| {
        let is_it = |file: &&mut File| file.copy.is_some_and(|copy| copy.object.digest == digest);
        // A power loss may have left a scratch file with no bytes at all.
        let can_be_damaged = |file: &&mut File| !file.damaged && !file.bytes.is_empty();
        for file in drive.files.0.values_mut().filter(is_it).filter(can_be_damaged) {
            let Range { start, end } = file.range;
            let at = start as usize + random::below((end - start) as usize);
            // A torn scratch file may end before the copy does.
            let at = at.min(file.bytes.len() - 1);
            Arc::make_mut(&mut file.bytes)[at] ^= 1 << random::below(8);
            file.damaged = true;
        }
    });
    note_if_lost(digest);
}

/// Returns the names of the files in which a node keeps its replica of etcd's records.
pub fn record_files(node: usize) -> Vec<String> {
    let is_replica = |name: &&String| name.starts_with("records.");
    with(node, |drive| drive.files.0.keys().filter(is_replica).cloned().collect())
}

/// Returns the number of the notice that a node's folder records, or 0 if it has none.
pub(crate) fn notice(node: usize) -> u64 {
    with(node, |drive| rotamax_worker::notice_number(drive.files.0.keys().map(String::as_str)))
}

/// Removes the file that says that the node is under notice, as an operator would.
pub fn end_notice(node: usize) {
    with(node, |drive| drive.files.0.remove("notice")).expect("the node is under notice");
}

/// Flips a bit in a file that is not a copy of an object.
pub fn flip_bit_in(node: usize, name: &str) {
    with(node, |drive| {
        let bytes = Arc::make_mut(&mut drive.files.0.get_mut(name).expect("it exists").bytes);
        let at = random::below(bytes.len());
        bytes[at] ^= 1 << random::below(8);
    });
}

/// Makes every write to a node's disk fail with this kind of error, or with `None` heals the disk.
/// `NoCapacity` stands for a disk that another program has filled.
pub fn fail_writes(node: usize, kind: Option<ErrorKind>) {
    with(node, |drive| drive.write_error = kind);
}

/// Makes every removal of a file from a node's disk fail, or work again.
pub fn fail_removals(node: usize, fail: bool) {
    with(node, |drive| drive.removals_fail = fail);
}

/// Makes every read of a node's disk go wrong in this way, or with `None` heals the disk.
pub fn fail_reads(node: usize, fault: Option<ReadFault>) {
    with(node, |drive| drive.read_fault = fault.map(|fault| (fault, now())));
}

/// Makes reading one of the node's copies fail, or work again.
pub fn set_unreadable(node: usize, copy: StoredCopy, unreadable: bool) {
    with(node, |drive| match unreadable {
        true => drive.unreadable.insert(copy.number),
        false => drive.unreadable.remove(&copy.number),
    });
}

fn read_fault(node: usize) -> Option<ReadFault> {
    with(node, |drive| Some(drive.read_fault?.0))
}

/// Fails if a fault keeps the node from using its folder.
fn check_reachable(node: usize) -> Result<()> {
    read_fault(node).and_then(folder_error).map_or(Ok(()), Err)
}

fn folder_error(fault: ReadFault) -> Option<Error> {
    match fault {
        ReadFault::EverythingFails => Some(Error::new(ErrorKind::Io, "the disk is dead")),
        ReadFault::FilesAreMissing => Some(Error::not_found("there is no such folder")),
        ReadFault::ReadsFail | ReadFault::WrongBytes => None,
    }
}

/// Returns whether this is the error of a fault that keeps a node from using its folder.
pub(crate) fn is_folder_error(error: &Error) -> bool {
    let faults = [ReadFault::EverythingFails, ReadFault::FilesAreMissing];
    faults.into_iter().any(|fault| folder_error(fault).as_ref() == Some(error))
}

/// The disk of the node with this number.
pub(crate) struct Folder(pub usize);

fn not_found(name: &str) -> Error {
    Error::not_found(format!("there is no file {name}"))
}

impl Disk for Folder {
    fn list(&self) -> Result<Vec<(String, u64)>> {
        let entry = |(name, file): (&String, &File)| (name.clone(), file.bytes.len() as u64);
        Ok(with(self.0, |drive| drive.files.0.iter().map(entry).collect()))
    }

    fn create(&self) -> Result<Box<dyn NewFile>> {
        Ok(Box::new(Unnamed { node: self.0, bytes: Vec::new() }))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>> {
        check_reachable(self.0)?;
        let file = with(self.0, |drive| drive.files.0.get(name).cloned());
        Ok(Arc::new(Opened { node: self.0, file: file.ok_or_else(|| not_found(name))? }))
    }

    fn remove(&self, name: &str) -> Result<()> {
        check_reachable(self.0)?;
        if with(self.0, |drive| drive.removals_fail) {
            trace::count("small fault: failed removals");
            return Err(Error::new(ErrorKind::Io, "the file cannot be removed"));
        }
        let removed = with(self.0, |drive| drive.files.0.remove_entry(name));
        let (name, file) = removed.ok_or_else(|| not_found(name))?;
        match file.saved_digest() {
            Some(_) if file.damaged => note_destroyed(self.0, &file),
            Some(digest) => {
                let present_since = with(self.0, |drive| drive.booted_at.max(file.written_at));
                if (observer().removal)(self.0, digest, present_since) {
                    note_if_lost(digest);
                }
                Trigger::Removed.fire(self.0);
            }
            None => {}
        }
        with(self.0, |drive| drive.unsynced_removals.push((name, file)));
        Ok(())
    }

    /// One disk in eight does not support packs, so that both ways of storing copies are tested.
    fn supports_packs(&self) -> bool {
        self.0 % 8 != 7
    }

    fn sync_removals(&self) -> Result<()> {
        check_fsync(true)?;
        with(self.0, |drive| drive.unsynced_removals.clear());
        Ok(())
    }

    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()> {
        check_writable(self.0)?;
        trace::count("packs trimmed");
        let harmed = with(self.0, |drive| {
            let inode = drive.files.0.get(name).ok_or_else(|| not_found(name))?.inode;
            drive.files.1.entry(inode).or_default().extend_from_slice(ranges);
            drive.unsynced_holes.extend(ranges.iter().map(|_| inode));
            let may_return = drive.unsynced_removals.iter().map(|(name, file)| (name, file));
            let harmed = drive.files.0.iter().chain(may_return).find(|(_, file)| {
                file.inode == inode && ranges.iter().any(|hole| overlap(hole, &file.range))
            });
            Ok::<_, Error>(harmed.map(|(name, _)| name.clone()))
        })?;
        if let Some(name) = harmed {
            trace::violate(format_args!("promise 1: node{} punched a hole in {name}", self.0));
        }
        Ok(())
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

struct Unnamed {
    node: usize,
    bytes: Vec<u8>,
}

impl NewFile for Unnamed {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        check_writable(self.node)?;
        self.bytes.extend(bytes);
        Ok(())
    }

    fn finish_linked(self: Box<Self>, names: &[String], durable: bool) -> Result<()> {
        let inode = DISKS.with_borrow_mut(|disks| {
            disks.last_inode += 1;
            disks.last_inode
        });
        let bytes = Arc::new(self.bytes);
        let named =
            names.iter().map(|name| (name.clone(), File::new(name, inode, &bytes, durable)));
        if let Err(error) = check_fsync(durable) {
            // If it is the folder's fsync that fails, the names are removed again, but not durably.
            // A power loss then leaves a pack with only some of its names.
            if random::chance(0.5) {
                with(self.node, |drive| drive.unsynced_removals.extend(named));
            }
            return Err(error);
        }
        if names.len() > 1 {
            trace::count("packs written");
        }
        named.for_each(|(name, file)| add_name(self.node, name, file));
        Ok(())
    }
}

fn check_writable(node: usize) -> Result<()> {
    check_reachable(node)?;
    match with(node, |drive| drive.write_error) {
        Some(kind) => Err(Error::new(kind, "the disk takes no more")),
        None => Ok(()),
    }
}

fn check_fsync(durable: bool) -> Result<()> {
    if durable && random::chance(FaultRates::now().failed_fsync) {
        trace::count("small fault: failed fsyncs");
        return Err(Error::new(ErrorKind::Io, "fsync failed"));
    }
    Ok(())
}

fn add_name(node: usize, name: String, file: File) {
    let (copy, durable) = (file.copy, file.fsynced);
    note_good(node, &file);
    with(node, |drive| {
        drive.files.0.insert(name, file);
        drive.unsynced_removals.retain(|_| !durable);
    });
    let is_first = |copy: StoredCopy| saved_copies(copy.object.digest).len() == 1;
    if copy.is_some_and(|copy| copy.durability == Durability::Scratch) {
        Trigger::ScratchWritten.fire(node);
    } else if Trigger::FirstCopy.is_awaited() && copy.is_some_and(is_first) {
        Trigger::FirstCopy.fire(node);
    }
}

struct Opened {
    node: usize,
    file: File,
}

impl OpenFile for Opened {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let fault = read_fault(self.node);
        let is_unlucky = random::chance(FaultRates::now().failed_read);
        let is_on_bad_sector = with(self.node, |drive| drive.is_on_bad_sector(&self.file));
        if is_unlucky || is_on_bad_sector || fault.is_some_and(|it| it != ReadFault::WrongBytes) {
            trace::count("small fault: failed reads");
            return Err(Error::new(ErrorKind::Io, "the read failed"));
        }
        let range = offset..offset + into.len() as u64;
        let bytes = self.file.bytes.get(range.start as usize..range.end as usize);
        into.copy_from_slice(bytes.ok_or_else(|| Error::damaged("the file is short"))?);
        let meets_a_hole = with(self.node, |drive| {
            let mut holes = drive.files.1.get(&self.file.inode).into_iter().flatten();
            holes.any(|hole| overlap(hole, &range))
        });
        if meets_a_hole {
            into.fill(0);
        } else if fault == Some(ReadFault::WrongBytes) {
            into.fill(0xff);
        } else {
            note_good(self.node, &self.file);
        }
        Ok(())
    }
}
