//! Reads one copy, or writes a file of new copies. Every call here may block.

use std::{io, ops::Deref, sync::Arc};

use rotamax_base::{Digest, Error, Failpoint, Hasher, Result};
use rotamax_runtime::{NewFile, OpenFile, PIECE_BYTES};
use rotamax_wire::{Durability, Object, Pin, StoredCopy};

use super::{CopyFile, ObjectStore, pages};
use crate::memory::MemoryPermit;

/// Reads one copy, and never returns a byte that fails its checksum. A copy that fails is
/// set aside.
pub(crate) struct Reader {
    store: Arc<ObjectStore>,
    file: CopyFile,
    opened: Opened,
    position: u64,
}

/// The bytes of a copy that has no file yet.
pub(crate) struct Unwritten {
    pub bytes: Vec<u8>,
    pub _permit: MemoryPermit,
}

impl Deref for Unwritten {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

enum Opened {
    File(Arc<dyn OpenFile>),
    InMemory(Arc<Unwritten>),
}

impl Reader {
    pub(super) fn open(store: &Arc<ObjectStore>, file: CopyFile) -> Result<Self> {
        let opened = match store.in_memory.get(&file) {
            Some(bytes) => Opened::InMemory(bytes),
            None => Opened::File(store.disk.open(&file.name())?),
        };
        Ok(Self { store: store.clone(), file, opened, position: 0 })
    }

    /// Does what [`ObjectStore::reader`] does, but opens no file if that copy is in the same pack.
    pub fn move_to(self, digest: Digest) -> Result<Self> {
        let found = self.store.inventory().find(digest);
        match found.filter(|file| file.pack.is_some() && file.pack == self.file.pack) {
            Some(file) => Ok(Self { file, position: 0, ..self }),
            None => self.store.reader(digest),
        }
    }

    pub fn object(&self) -> Object {
        self.file.copy.object
    }

    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let Object { digest, bytes } = self.object();
        if offset.saturating_add(into.len() as u64) > bytes {
            return Err(Error::damaged(format!(
                "a read goes past the end of {digest:?}, which has {bytes} bytes"
            )));
        }
        self.read_pages(offset, into).map_err(|error| self.store.note_failure(self.file, error))
    }

    /// Checks the whole copy against its hash, and sets the copy aside if that fails.
    pub fn verify(&self) -> Result<()> {
        self.check_hash().map_err(|error| self.store.note_failure(self.file, error))
    }

    /// Does what [`Self::verify`] does, but sets nothing aside.
    pub(super) fn check_hash(&self) -> Result<()> {
        let Object { digest, bytes } = self.object();
        let (mut hasher, mut piece) = (Hasher::default(), vec![0; PIECE_BYTES.min(bytes as usize)]);
        for offset in (0..bytes).step_by(PIECE_BYTES) {
            let piece = &mut piece[..PIECE_BYTES.min((bytes - offset) as usize)];
            self.read_pages(offset, piece)?;
            hasher.update(piece);
        }
        match hasher.finish() == digest {
            true => Ok(()),
            false => Err(Error::damaged("the copy does not match its hash")),
        }
    }

    fn read_pages(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let start = self.file.offset;
        match &self.opened {
            Opened::File(file) => {
                pages::read(&**file, &(start..start + self.object().bytes), offset, into)
            }
            Opened::InMemory(bytes) => {
                into.copy_from_slice(&bytes[offset as usize..][..into.len()]);
                Ok(())
            }
        }
    }
}

impl io::Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = into.len().min((self.object().bytes - self.position) as usize);
        self.read_at(self.position, &mut into[..count]).map_err(io::Error::other)?;
        self.position += count as u64;
        Ok(count)
    }
}

/// The disk that is set aside for the copies that a new file will hold, end to end. It is given
/// back if this is dropped before [`publish`](Self::publish).
pub(super) struct Reservation {
    store: Arc<ObjectStore>,
    durability: Durability,
    files: Vec<CopyFile>,
}

impl Reservation {
    pub fn new(store: &Arc<ObjectStore>, durability: Durability) -> Self {
        Self { store: store.clone(), durability, files: Vec::new() }
    }

    pub fn objects(&self) -> usize {
        self.files.len()
    }

    pub fn bytes(&self) -> u64 {
        self.files.last().map_or(0, |last| last.range().end)
    }

    /// Sets disk aside for a copy of each of these objects, or for none of them.
    pub fn extend(&mut self, objects: &[Object], pin: Pin) -> Result<()> {
        let bytes = objects.iter().map(Object::file_bytes).fold(0, u64::saturating_add);
        let first_number = self.store.inventory().reserve(bytes, objects.len())?;
        self.store.make_originals_give_way();
        for (number, &object) in (first_number..).zip(objects) {
            let copy = StoredCopy { number, object, durability: self.durability, pin };
            self.files.push(CopyFile { copy, pack: None, offset: self.bytes() });
        }
        Ok(())
    }

    /// Returns the copies, whose disk stays set aside. The caller must list them.
    pub fn into_files(mut self) -> Vec<CopyFile> {
        std::mem::take(&mut self.files)
    }

    /// Gives `written` the name of each copy, and then tells the leader of them.
    pub fn publish(mut self, written: Box<dyn NewFile>) -> Result<()> {
        let pack = (self.files.len() > 1).then(|| self.files[0].copy.number);
        self.files.iter_mut().for_each(|file| file.pack = pack);
        let names = Vec::from_iter(self.files.iter().map(CopyFile::name));
        let is_durable = self.durability == Durability::Fsynced && !Failpoint::FsyncOff.is_on();
        written.finish_linked(&names, is_durable)?;
        self.store.inventory().add(&std::mem::take(&mut self.files));
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.store.inventory().release(self.bytes());
    }
}

/// Writes one object to a file of its own, a piece at a time.
pub(crate) struct Writer {
    // The file is dropped first, so that its bytes are gone before they stop counting.
    file: Box<dyn NewFile>,
    reservation: Reservation,
    object: Object,
    checksums: Vec<u8>,
    hasher: Hasher,
}

impl Writer {
    /// Sets disk aside for the object, and creates its file.
    pub fn create(
        store: &Arc<ObjectStore>,
        object: Object,
        durability: Durability,
        pin: Pin,
    ) -> Result<Self> {
        let mut reservation = Reservation::new(store, durability);
        reservation.extend(&[object], pin)?;
        let (file, hasher) = (store.disk.create()?, Hasher::default());
        Ok(Self { file, reservation, object, checksums: Vec::new(), hasher })
    }

    /// Appends the next piece of the object. Every piece but the last must be a whole number of
    /// pages.
    pub fn append(&mut self, piece: &[u8]) -> Result<()> {
        self.hasher.update(piece);
        self.append_trusted(piece)
    }

    /// Whether what has been appended is the object.
    pub fn has_the_hash(&self) -> bool {
        self.hasher.finish() == self.object.digest
    }

    /// Stores what was appended, if it has the object's hash.
    pub fn finish(self) -> Result<()> {
        if !self.has_the_hash() {
            return Err(not_received(&self.object));
        }
        self.publish()
    }

    /// Stores the whole object, from bytes whose hash the caller has just taken.
    pub fn write_trusted(mut self, bytes: &[u8]) -> Result<()> {
        // Each piece is small enough to be still in the processor's cache when it is copied.
        bytes.chunks(4 * PIECE_BYTES).try_for_each(|piece| self.append_trusted(piece))?;
        self.publish()
    }

    /// Like [`Self::write_trusted`], for an object that the caller keeps in memory until it is needed.
    pub fn write_uncached(mut self, bytes: &[u8]) -> Result<()> {
        self.checksums.extend(pages::checksums(bytes));
        self.file.append_uncached(bytes)?;
        self.publish()
    }

    fn append_trusted(&mut self, piece: &[u8]) -> Result<()> {
        self.checksums.extend(pages::checksums(piece));
        self.file.append(piece)
    }

    fn publish(mut self) -> Result<()> {
        self.file.append(&self.checksums)?;
        self.reservation.publish(self.file)
    }
}

/// Returns the error for bytes that do not have the hash of the object that they were sent as.
pub(super) fn not_received(object: &Object) -> Error {
    Error::damaged(format!("the bytes that were received do not have the hash {:?}", object.digest))
}
