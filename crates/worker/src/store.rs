//! The copies on this node's disk. Every change is reported to the leader under the same lock that
//! makes it, so the leader's picture is always some moment's truth. All of it may block.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use rotamax_base::{ByteSize, Digest, Error, ErrorKind, Hasher, Result, Sabotage};
use rotamax_host::{Disk, NewFile, OpenFile, PIECE_BYTES};
use rotamax_protocol::{Durability, Object, Pin, Report, StoredCopy, versions::NODE_FOLDER};

use crate::{
    follow::Reports,
    pages::{self, CopyFile},
};

const CLUSTER_FILE_PREFIX: &str = "cluster.";
const FORMAT_FILE_PREFIX: &str = "format.";
const COPIES_PER_REPORT: usize = 4096;

pub(crate) struct Store {
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    copies: BTreeMap<(Digest, u64), StoredCopy>,
    next_number: u64,
    /// Files being written and files being removed count too.
    used_bytes: u64,
    cluster: Option<u64>,
    damaged_copies: u64,
    reports: Option<Reports>,
}

impl Store {
    pub fn open(disk: Arc<dyn Disk>, capacity_bytes: u64, random: u64) -> Result<Self> {
        let mut state = State { next_number: random >> 1, ..State::default() };
        let files = disk.list()?;
        check_format(&files).map_err(|error| error.at("the node's --dir"))?;
        for (name, bytes) in files {
            if let Some(cluster) = name.strip_prefix(CLUSTER_FILE_PREFIX) {
                state.cluster = u64::from_str_radix(cluster, 16).ok();
            }
            match CopyFile::parse(&name, bytes) {
                // It was never fsynced, so it may be torn.
                Some(StoredCopy { durability: Durability::Scratch, .. }) => disk.remove(&name)?,
                Some(copy) => {
                    state.used_bytes += copy.object.file_bytes();
                    state.copies.insert((copy.object.digest, copy.number), copy);
                }
                None => {}
            }
        }
        Ok(Self { disk, capacity_bytes, state: Mutex::new(state) })
    }

    pub fn cluster(&self) -> Option<u64> {
        self.state.lock().unwrap().cluster
    }

    pub fn join_cluster(&self, cluster: u64) -> Result<()> {
        let format = format!("{FORMAT_FILE_PREFIX}{}", NODE_FOLDER.number());
        self.disk.create()?.finish(&format, true)?;
        if let Some(former) = self.cluster() {
            self.disk.remove(&format!("{CLUSTER_FILE_PREFIX}{former:x}"))?;
            self.state.lock().unwrap().cluster = None;
        }
        self.disk.create()?.finish(&format!("{CLUSTER_FILE_PREFIX}{cluster:x}"), true)?;
        self.state.lock().unwrap().cluster = Some(cluster);
        Ok(())
    }

    pub fn damaged_copies(&self) -> u64 {
        self.state.lock().unwrap().damaged_copies
    }

    pub fn copies(&self) -> Vec<StoredCopy> {
        self.state.lock().unwrap().copies.values().copied().collect()
    }

    /// Sends a new session the inventory, and every change from then on.
    pub fn report_to(&self, reports: Reports) {
        let mut state = self.state.lock().unwrap();
        let copies: Vec<StoredCopy> = state.copies.values().copied().collect();
        copies
            .chunks(COPIES_PER_REPORT)
            .for_each(|copies| reports.send(Report::Stored(copies.to_vec())));
        reports.send(Report::InventoryDone);
        state.reports = Some(reports);
    }

    /// The newest copy of an object, which is the one that the leader keeps if there are several.
    pub fn find(&self, digest: Digest) -> Option<StoredCopy> {
        let state = self.state.lock().unwrap();
        state.copies.range((digest, 0)..=(digest, u64::MAX)).next_back().map(|(_, copy)| *copy)
    }

    pub fn reader(self: &Arc<Self>, digest: Digest) -> Result<Reader> {
        self.reader_of(
            self.find(digest)
                .ok_or_else(|| Error::not_found(format!("there is no copy of {digest:?}")))?,
        )
    }

    pub fn reader_of(self: &Arc<Self>, copy: StoredCopy) -> Result<Reader> {
        let file = self.disk.open(&CopyFile::name(&copy)).inspect_err(|error| {
            if error.kind == ErrorKind::NotFound {
                self.discard(&copy, error);
            }
        })?;
        Ok(Reader { store: self.clone(), copy, file, position: 0 })
    }

    pub fn writer(
        self: &Arc<Self>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<Writer> {
        let (room, copies) = self.reserve(&[object], durability, pin)?;
        let (file, hasher) = (self.disk.create()?, Hasher::default());
        Ok(Writer { room, copy: copies[0], file, checksums: Vec::new(), hasher })
    }

    /// Sets disk aside for new copies of these objects, and numbers the copies.
    fn reserve(
        self: &Arc<Self>,
        objects: &[Object],
        durability: Durability,
        pin: Pin,
    ) -> Result<(Room, Vec<StoredCopy>)> {
        let bytes = objects.iter().map(Object::file_bytes).fold(0, u64::saturating_add);
        let mut state = self.state.lock().unwrap();
        if state.used_bytes.saturating_add(bytes) > self.capacity_bytes {
            let (bytes, capacity) = (ByteSize(bytes), ByteSize(self.capacity_bytes));
            return Err(Error::no_room(format!(
                "{bytes} more would pass the node's --disk of {capacity}"
            )));
        }
        state.used_bytes += bytes;
        let new_copy = |&object: &Object| {
            state.next_number += 1;
            StoredCopy { number: state.next_number, object, durability, pin }
        };
        let copies = objects.iter().map(new_copy).collect();
        Ok((Room { store: self.clone(), bytes }, copies))
    }

    /// Sets disk aside for several small objects, and makes their files in memory. `contents` has
    /// the bytes of each, which the caller has checked against its hash.
    pub fn prepare_batch<'a>(
        self: &Arc<Self>,
        objects: &[Object],
        contents: impl Iterator<Item = &'a [u8]>,
        durability: Durability,
        pin: Pin,
    ) -> Result<PreparedBatch> {
        let (room, copies) = self.reserve(objects, durability, pin)?;
        let file = |(copy, bytes): (&StoredCopy, &[u8])| {
            let mut file = Vec::with_capacity(copy.object.file_bytes() as usize);
            file.extend_from_slice(bytes);
            file.extend(pages::checksums(bytes));
            (CopyFile::name(copy), file)
        };
        let files = copies.iter().zip(contents).map(file).collect();
        Ok(PreparedBatch { room, copies, files, is_durable: is_durable(durability) })
    }

    /// Stores all of these batches with one wait for the disk, or none of them.
    pub fn write_batches(&self, mut batches: Vec<PreparedBatch>) -> Result<()> {
        let files = Vec::from_iter(batches.iter_mut().flat_map(|batch| batch.files.drain(..)));
        self.disk.write_files(&files, batches.iter().any(|batch| batch.is_durable))?;
        batches.into_iter().for_each(|batch| batch.room.fill(batch.copies));
        Ok(())
    }

    /// Stores bytes whose hash the caller has just taken.
    pub fn write(
        self: &Arc<Self>,
        bytes: &[u8],
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<()> {
        let mut writer = self.writer(object, durability, pin)?;
        // A piece at a time, so that it is still in the cache when it is copied.
        bytes.chunks(4 * PIECE_BYTES).try_for_each(|piece| writer.append_trusted(piece))?;
        writer.publish()
    }

    /// Takes copies out of the inventory at once. Their files go when the result is `unlink`ed.
    pub fn withdraw(&self, mut numbers: Vec<u64>) -> Vec<StoredCopy> {
        numbers.sort_unstable();
        let mut state = self.state.lock().unwrap();
        state
            .copies
            .extract_if(.., |(_, number), _| numbers.binary_search(number).is_ok())
            .map(|(_, copy)| copy)
            .collect()
    }

    pub fn unlink(&self, copy: &StoredCopy) {
        if let Err(error) = self.disk.remove(&CopyFile::name(copy)) {
            tracing::warn!("cannot remove a copy of {:?}: {error}", copy.object.digest);
        }
        self.state.lock().unwrap().used_bytes -= copy.object.file_bytes();
    }

    /// Gives up a damaged copy. The leader then has it made again from a good one.
    pub fn discard(&self, copy: &StoredCopy, why: &Error) {
        let mut state = self.state.lock().unwrap();
        if state.copies.remove(&(copy.object.digest, copy.number)).is_some() {
            tracing::warn!("discarding a damaged copy of {}: {why}", copy.object.digest);
            state.damaged_copies += 1;
            state.reports.iter().for_each(|reports| reports.send(Report::Lost(*copy)));
            drop(state);
            self.unlink(copy);
        }
    }
}

/// The format file is written before the cluster file. Version 1 had only the cluster file.
fn check_format(files: &[(String, u64)]) -> Result<()> {
    let find = |prefix| files.iter().find_map(|(name, _)| name.strip_prefix(prefix));
    match (find(FORMAT_FILE_PREFIX), find(CLUSTER_FILE_PREFIX)) {
        (Some(version), _) => NODE_FOLDER.check(version.parse().map_err(Error::damaged)?),
        (None, Some(_)) => NODE_FOLDER.check(1),
        (None, None) => Ok(()),
    }
}

/// Reads one copy, and never returns a byte that fails its checksum.
pub(crate) struct Reader {
    store: Arc<Store>,
    pub copy: StoredCopy,
    file: Arc<dyn OpenFile>,
    position: u64,
}

impl Reader {
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let Object { digest, bytes } = self.copy.object;
        if offset.saturating_add(into.len() as u64) > bytes {
            return Err(Error::damaged(format!("{digest:?} has only {bytes} bytes")));
        }
        pages::read(&*self.file, bytes, offset, into).map_err(|error| {
            self.store.discard(&self.copy, &error);
            Error::damaged(error).at(format!("the copy of {digest:?}"))
        })
    }

    /// Checks the whole copy against its name.
    pub fn verify(&self) -> Result<()> {
        let Object { digest, bytes } = self.copy.object;
        let (mut hasher, mut piece) = (Hasher::default(), vec![0; PIECE_BYTES.min(bytes as usize)]);
        for offset in (0..bytes).step_by(PIECE_BYTES) {
            let piece = &mut piece[..PIECE_BYTES.min((bytes - offset) as usize)];
            self.read_at(offset, piece)?;
            hasher.update(piece);
        }
        if hasher.finish() == digest {
            return Ok(());
        }
        let error = Error::damaged("it does not match its hash");
        self.store.discard(&self.copy, &error);
        Err(error)
    }
}

impl io::Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = into.len().min((self.copy.object.bytes - self.position) as usize);
        self.read_at(self.position, &mut into[..count]).map_err(io::Error::other)?;
        self.position += count as u64;
        Ok(count)
    }
}

/// Small objects that are ready for [`Store::write_batches`].
pub(crate) struct PreparedBatch {
    room: Room,
    copies: Vec<StoredCopy>,
    /// The name and the bytes of each copy's file.
    files: Vec<(String, Vec<u8>)>,
    is_durable: bool,
}

impl PreparedBatch {
    pub fn objects(&self) -> usize {
        self.copies.len()
    }

    pub fn bytes(&self) -> u64 {
        self.room.bytes
    }
}

/// Disk that is set aside, and given back unless a copy comes to occupy it.
struct Room {
    store: Arc<Store>,
    bytes: u64,
}

impl Room {
    /// Adds the copies that now occupy it to the inventory, and tells the leader.
    fn fill(mut self, copies: Vec<StoredCopy>) {
        self.bytes = 0;
        let mut state = self.store.state.lock().unwrap();
        state.copies.extend(copies.iter().map(|&copy| ((copy.object.digest, copy.number), copy)));
        if let Some(reports) = &state.reports {
            reports.send(Report::Stored(copies));
        }
    }
}

fn is_durable(durability: Durability) -> bool {
    durability == Durability::Fsynced && !Sabotage::FsyncOff.is_on()
}

impl Drop for Room {
    fn drop(&mut self) {
        self.store.state.lock().unwrap().used_bytes -= self.bytes;
    }
}

pub(crate) struct Writer {
    room: Room,
    copy: StoredCopy,
    file: Box<dyn NewFile>,
    checksums: Vec<u8>,
    hasher: Hasher,
}

impl Writer {
    /// Every piece but the last must be whole pages.
    pub fn append(&mut self, piece: &[u8]) -> Result<()> {
        self.hasher.update(piece);
        self.append_trusted(piece)
    }

    pub fn finish(self) -> Result<()> {
        if self.hasher.finish() != self.copy.object.digest {
            return Err(Error::damaged(format!(
                "the bytes received are not {:?}",
                self.copy.object.digest
            )));
        }
        self.publish()
    }

    fn append_trusted(&mut self, piece: &[u8]) -> Result<()> {
        self.checksums.extend(pages::checksums(piece));
        self.file.append(piece)
    }

    fn publish(self) -> Result<()> {
        let Self { room, copy, mut file, checksums, .. } = self;
        file.append(&checksums)?;
        file.finish(&CopyFile::name(&copy), is_durable(copy.durability))?;
        room.fill(vec![copy]);
        Ok(())
    }
}
