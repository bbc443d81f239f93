//! Writes files of a model to another process's [draft](super::draft), and reads them back.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use bytemuck::cast_slice;
use rotamax_algorithm::ClassBlock;
use rotamax_base::{Digest, Error, Result, guard::WorkFolder};
use rotamax_features::{CatalogueHeader, CataloguePages, catalogue_digest};
use rotamax_sources::{Upload, bucket::Key, transfers};
use serde::{Deserialize, Serialize};

use super::{
    BlockEntry, Division, ModelDraft, SharedFile, at,
    checksums::Hashing,
    copies::CatalogueCopy,
    in_bucket::{InBucket, not_as_sent},
    normalizers::SectionWriter,
    reader::another_catalogue,
    staging::{Durability, NewFile, PARTIAL, Sink, delivery_path, resolve},
    stretches::{Cutter, Stretch},
    writer::entry_of,
};
use crate::BlockSummary;

/// Says that a file is in the draft, and that all but its `unread` stretches have been read back from there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub(super) file: SharedFile,
    pub(super) digest: Digest,
    pub(super) unread: Vec<Stretch>,
    /// Each class block in the file, with the hash of its classes' numbers.
    pub(super) blocks: Vec<(BlockEntry, Digest)>,
    /// If the file is the catalogue, the part of the fingerprint that a reader finds in it.
    pub(super) catalogue_digest: Option<Digest>,
}

impl Delivery {
    /// Returns the file that has been delivered.
    pub fn file(&self) -> SharedFile {
        self.file
    }

    /// Returns what somebody must still [read back](Courier::read_stretches).
    pub fn unread(&self) -> &[Stretch] {
        &self.unread
    }
}

/// Delivers files to another process's draft. Each method is told about how large its file will be.
pub struct Courier {
    destination: PathBuf,
    place: Place,
    division: Division,
    sending_bytes: u64,
    most_read_back_bytes: u64,
}

enum Place {
    Bucket(InBucket, ModelDraft),
    Disk(WorkFolder),
}

impl Courier {
    /// Each file that is being sent to a bucket takes `sending_bytes` of memory, or what [`Upload`] needs. Unless it
    /// is the catalogue, one of over `most_read_back_bytes` is left to be read back in stretches.
    pub fn to(
        destination: &Path,
        (draft, division): (&ModelDraft, Division),
        sending_bytes: u64,
        most_read_back_bytes: u64,
    ) -> Result<Self> {
        let destination = resolve(destination)?;
        let place = match InBucket::at(&destination) {
            Some(bucket) => Place::Bucket(bucket, draft.clone()),
            None => Place::Disk(WorkFolder::join_beside(&destination, PARTIAL, &draft.0)?),
        };
        Ok(Self { destination, place, division, sending_bytes, most_read_back_bytes })
    }

    /// Delivers a file of weights for so many `features`. `fill` passes each of its class blocks, in order, to the function that it gets.
    pub fn weights(
        &self,
        (number, bytes): (u32, u64),
        features: u32,
        fill: impl FnOnce(&mut dyn FnMut(&ClassBlock) -> Result<()>) -> Result<()>,
    ) -> Result<Delivery> {
        let (file, mut blocks) = (SharedFile::Weights(number), Vec::new());
        let mut new = self.create(file, bytes)?;
        fill(&mut |block| {
            if block.features() != features || !block.is_finished() {
                let index = block.index();
                return Err(Error::damaged(format!(
                    "class block {index} belongs to another model"
                )));
            }
            let entry = entry_of(block, BlockSummary::of(block)?, number)?;
            blocks.push((entry, Digest::of(cast_slice(block.classes()))));
            new.write(block.as_bytes())
        })?;
        Ok(Delivery { blocks, ..self.finish((file, bytes), new, |_| Ok(None))? })
    }

    /// Delivers a file of normalizers. `fill` passes the section of each of its example blocks, in order.
    pub fn normalizers(
        &self,
        (epoch, number, bytes): (u32, u32, u64),
        fill: impl FnOnce(&mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>,
    ) -> Result<Delivery> {
        let (file, sections) =
            (SharedFile::Normalizers(epoch, number), self.division.example_blocks_in(number).len());
        let mut new = SectionWriter::new(self.create(file, bytes)?, sections);
        fill(&mut |section| new.push(section))?;
        self.finish((file, bytes), new.into_file()?, |_| Ok(None))
    }

    /// Delivers the schedule, which has this stored form.
    pub fn schedule(&self, stored: &[u8]) -> Result<Delivery> {
        let (file, bytes) = (SharedFile::Schedule, stored.len() as u64);
        let mut new = self.create(file, bytes)?;
        new.write(stored)?;
        self.finish((file, bytes), new, |_| Ok(None))
    }

    /// Delivers the catalogue, whose header has this stored form. It is read back as a model's reader would.
    pub fn catalogue(
        &self,
        bytes: u64,
        header: Vec<u8>,
        pages: &dyn CataloguePages,
    ) -> Result<Delivery> {
        let (mut new, header_bytes) = (self.create(SharedFile::Catalogue, bytes)?, header.len());
        new.write(&header)?;
        drop(header);
        pages.visit_pages(&mut |page| new.write(page))?;
        self.finish((SharedFile::Catalogue, bytes), new, |stored| {
            let read = CatalogueHeader::read_from((&mut *stored).take(header_bytes as u64))?;
            let is_sound = |(header, end): &(CatalogueHeader, u64)| {
                *end == header_bytes as u64 && header.reads_as_its_digest_implies()
            };
            let (header, _) = read.filter(is_sound).ok_or_else(another_catalogue)?;
            let pages = header.stream_pages(stored, &mut |_| Ok(()))?;
            Ok(Some(catalogue_digest(header.prediction_digest(), pages)))
        })
    }

    /// Delivers a file that repeats the catalogue.
    pub fn copy(
        &self,
        (copy, bytes): (CatalogueCopy, u64),
        pages: &dyn CataloguePages,
    ) -> Result<Delivery> {
        let mut new = self.create(SharedFile::Copy(copy), bytes)?;
        copy.write(pages, |bytes| new.write(bytes))?;
        self.finish((SharedFile::Copy(copy), bytes), new, |_| Ok(None))
    }

    /// Fails unless the bucket gives these back as they were sent.
    pub fn read_stretches(&self, stretches: &[Stretch]) -> Result<()> {
        let read = |it: &Stretch| {
            let Place::Bucket(bucket, draft) = &self.place else {
                return Err(Error::internal("only files in a bucket have stretches"));
            };
            let key = bucket.key(&format!("{}/{}", draft.0, it.file))?;
            it.read_back(&key).map_err(at(&self.destination.join(&it.file)))
        };
        transfers::side_by_side(stretches, read).map(drop)
    }

    /// Removes files of which the draft's writer has not been told, as far as it can.
    pub fn take_back(&self, mut files: impl Iterator<Item = SharedFile>) {
        let _ = files.try_for_each(|file| match self.key_of(file) {
            Some(key) => key?.remove(),
            None => fs::remove_file(self.path_of(file)).or(Ok(())),
        });
    }

    /// In a bucket, the path is relative to the destination.
    fn path_of(&self, file: SharedFile) -> PathBuf {
        match &self.place {
            Place::Bucket(_, draft) => Path::new(&draft.0).join(file.name(self.division)),
            Place::Disk(work) => delivery_path(work, &file.name(self.division)),
        }
    }

    fn key_of(&self, file: SharedFile) -> Option<Result<Key>> {
        let Place::Bucket(bucket, _) = &self.place else { return None };
        Some(bucket.key(&self.path_of(file).to_string_lossy()))
    }

    fn create(&self, file: SharedFile, bytes: u64) -> Result<NewFile> {
        let shown = self.destination.join(file.name(self.division));
        let sink = match self.key_of(file) {
            Some(key) => {
                let is_cut = bytes > self.most_read_back_bytes && file != SharedFile::Catalogue;
                let upload = Upload::new(key?, bytes, self.sending_bytes);
                Sink::Bucket(upload.into(), is_cut.then(|| Cutter::new(bytes).into()))
            }
            None => Sink::Disk(File::create_new(self.path_of(file)).map_err(at(&shown))?),
        };
        Ok(NewFile::to(sink, Durability::Synced, shown))
    }

    /// Completes a file, and reads it back unless it has been cut. `parse` may read it on the way, as a catalogue.
    fn finish(
        &self,
        (file, bytes): (SharedFile, u64),
        new: NewFile,
        parse: impl FnOnce(&mut dyn BufRead) -> Result<Option<Digest>>,
    ) -> Result<Delivery> {
        let (digest, cutter) = new.close()?;
        let (unread, blocks, catalogue_digest) = Default::default();
        let delivery = Delivery { file, digest, unread, blocks, catalogue_digest };
        if let Some(cutter) = cutter {
            return Ok(Delivery { unread: cutter.finish(&file.name(self.division)), ..delivery });
        }
        let check = |stored: &mut dyn Read| {
            let mut stored = BufReader::with_capacity(256 << 10, Hashing::new(stored));
            let parsed = parse(&mut stored);
            // Damage on the way explains a failure to parse.
            if stored.into_inner().read_rest()? == digest { parsed } else { Err(not_as_sent()) }
        };
        let found = match self.key_of(file) {
            Some(key) => transfers::with_stream_of(&key?, bytes, check)
                .and_then(|it| it.ok_or_else(not_as_sent)),
            None => File::open(self.path_of(file))
                .map_err(Error::from)
                .and_then(|mut it| check(&mut it)),
        };
        let catalogue_digest =
            found.map_err(at(&self.destination.join(file.name(self.division))))?;
        Ok(Delivery { catalogue_digest, ..delivery })
    }
}
