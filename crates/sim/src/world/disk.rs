//! Disks that keep only what was fsynced, and a record of what faults have destroyed on them.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_host::{Disk, NewFile, OpenFile};
use rotamax_protocol::{Durability, StoredCopy, Term};
use rotamax_worker::CopyFile;

use super::{Weather, etcd};
use crate::{Moment, diary, promises, random};

#[derive(Clone)]
struct File {
    bytes: Arc<Vec<u8>>,
    /// What its name says that it is.
    copy: Option<StoredCopy>,
    fsynced: bool,
    damaged: bool,
}

impl File {
    fn saved_digest(&self) -> Option<Digest> {
        self.copy.filter(|_| self.fsynced).map(|copy| copy.object.digest)
    }
}

/// A disk's files at some time.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, File>);

#[derive(Default)]
struct Drive {
    host: usize,
    files: Image,
    /// A removal is not fsynced, so a power loss may undo it until the folder next is.
    unsynced_removals: Vec<(String, File)>,
    write_error: Option<ErrorKind>,
}

/// An fsynced copy.
#[derive(Clone, Copy)]
pub struct Saved {
    pub node: usize,
    pub host: usize,
    pub damaged: bool,
}

#[derive(Default)]
struct Disks {
    drives: Vec<Drive>,
    /// For each fsynced copy that a fault has destroyed: its host, and etcd's revision at the time.
    destroyed: BTreeMap<Digest, Vec<(usize, u64)>>,
    /// Objects that faults have, at some time, left with no sound copy.
    lost: BTreeSet<Digest>,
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

pub fn saved_copies(digest: Digest) -> Vec<Saved> {
    let prefix = digest.to_string();
    let mut found = Vec::new();
    DISKS.with_borrow(|disks| {
        for (node, drive) in disks.drives.iter().enumerate() {
            let files =
                drive.files.0.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
            let files = files.take_while(|(name, _)| name.starts_with(&prefix));
            let saved = |(_, file): (_, &File)| {
                file.fsynced.then_some(Saved { node, host: drive.host, damaged: file.damaged })
            };
            found.extend(files.filter_map(saved));
        }
    });
    found
}

/// The hosts that have it fsynced, and those that did until a fault destroyed their copy behind the
/// back of the leader of `term`.
pub(crate) fn hosts_to_credit(digest: Digest, term: Term) -> usize {
    let mut hosts: BTreeSet<usize> = saved_copies(digest).iter().map(|copy| copy.host).collect();
    DISKS.with_borrow(|disks| {
        let destroyed = disks.destroyed.get(&digest).into_iter().flatten();
        hosts.extend(destroyed.filter(|(_, revision)| *revision >= term).map(|(host, _)| host));
    });
    hosts.len()
}

pub(crate) fn was_lost(digest: Digest) -> bool {
    DISKS.with_borrow(|disks| disks.lost.contains(&digest))
}

/// Every copy on every disk, with its node.
pub fn all_copies() -> Vec<(usize, StoredCopy)> {
    DISKS.with_borrow(|disks| {
        let drives = disks.drives.iter().enumerate();
        let on = |(node, drive): (usize, &Drive)| -> Vec<_> {
            drive.files.0.values().filter_map(|file| Some((node, file.copy?))).collect()
        };
        drives.flat_map(on).collect()
    })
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

/// Each file that was not fsynced is lost, torn or left whole.
pub(crate) fn lose_power(node: usize) {
    with(node, |drive| {
        drive.files.0.retain(|_, file| file.fsynced || random::chance(0.5));
        for file in drive.files.0.values_mut().filter(|file| !file.fsynced) {
            let length = random::below(2 * file.bytes.len() + 1);
            Arc::make_mut(&mut file.bytes).truncate(length);
        }
        drive.files.0.extend(drive.unsynced_removals.drain(..).filter(|_| random::chance(0.5)));
    });
}

/// Flips a bit in each of the node's copies of the object.
pub fn flip_bit(node: usize, digest: Digest) {
    with(node, |drive| {
        let is_it = |file: &&mut File| file.copy.is_some_and(|copy| copy.object.digest == digest);
        for file in drive.files.0.values_mut().filter(is_it).filter(|file| !file.damaged) {
            let at = random::below(file.bytes.len());
            Arc::make_mut(&mut file.bytes)[at] ^= 1 << random::below(8);
            file.damaged = true;
        }
    });
    note_if_lost(digest);
}

/// The files of the node's replica of etcd's records.
pub fn record_files(node: usize) -> Vec<String> {
    let is_replica = |name: &&String| name.starts_with("records.");
    with(node, |drive| drive.files.0.keys().filter(is_replica).cloned().collect())
}

/// Flips a bit in a file that is not a copy of an object.
pub fn flip_bit_in(node: usize, name: &str) {
    with(node, |drive| {
        let bytes = Arc::make_mut(&mut drive.files.0.get_mut(name).expect("it exists").bytes);
        let at = random::below(bytes.len());
        bytes[at] ^= 1 << random::below(8);
    });
}

/// `NoRoom` is a disk that something other than the node has filled. `None` mends it.
pub fn fail_writes(node: usize, kind: Option<ErrorKind>) {
    with(node, |drive| drive.write_error = kind);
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

    fn write_files(&self, files: &[(String, Vec<u8>)], durable: bool) -> Result<()> {
        check_writable(self.0)?;
        check_fsync(durable)?;
        files.iter().for_each(|(name, bytes)| add_file(self.0, name, bytes.clone(), durable));
        Ok(())
    }

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>> {
        let bytes = with(self.0, |drive| Some(drive.files.0.get(name)?.bytes.clone()));
        Ok(Arc::new(Opened(bytes.ok_or_else(|| not_found(name))?)))
    }

    fn remove(&self, name: &str) -> Result<()> {
        let removed = with(self.0, |drive| drive.files.0.remove_entry(name));
        let (name, file) = removed.ok_or_else(|| not_found(name))?;
        match file.saved_digest() {
            Some(_) if file.damaged => note_destroyed(self.0, &file),
            Some(digest) => {
                if promises::check_removal(self.0, digest) {
                    note_if_lost(digest);
                }
                Moment::Removed.announce(self.0);
            }
            None => {}
        }
        with(self.0, |drive| drive.unsynced_removals.push((name, file)));
        Ok(())
    }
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

    fn finish(self: Box<Self>, name: &str, durable: bool) -> Result<()> {
        check_fsync(durable)?;
        add_file(self.node, name, self.bytes, durable);
        Ok(())
    }
}

fn check_writable(node: usize) -> Result<()> {
    match with(node, |drive| drive.write_error) {
        Some(kind) => Err(Error::new(kind, "the disk takes no more")),
        None => Ok(()),
    }
}

fn check_fsync(durable: bool) -> Result<()> {
    if durable && random::chance(Weather::now().failed_fsync) {
        diary::count("weather: failed fsyncs");
        return Err(Error::new(ErrorKind::Io, "fsync failed"));
    }
    Ok(())
}

fn add_file(node: usize, name: &str, bytes: Vec<u8>, durable: bool) {
    let copy = CopyFile::parse(name, bytes.len() as u64);
    let file = File { bytes: bytes.into(), copy, fsynced: durable, damaged: false };
    with(node, |drive| {
        drive.files.0.insert(name.to_owned(), file);
        drive.unsynced_removals.retain(|_| !durable);
    });
    let is_first = |copy: StoredCopy| saved_copies(copy.object.digest).len() == 1;
    if copy.is_some_and(|copy| copy.durability == Durability::Scratch) {
        Moment::ScratchWritten.announce(node);
    } else if Moment::FirstCopy.is_awaited() && copy.is_some_and(is_first) {
        Moment::FirstCopy.announce(node);
    }
}

struct Opened(Arc<Vec<u8>>);

impl OpenFile for Opened {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let bytes = self.0.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or_else(|| Error::new(ErrorKind::Io, "the file is short"))?);
        Ok(())
    }
}
