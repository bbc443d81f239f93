//! A model whose large files are written by several processes at once, on any machines.
//!
//! One process has the [`SharedWriter`], and names a [`ModelDraft`]. Others deliver files to that, each through a
//! [`Courier`], and read them back, or leave that to be shared out in [stretches](Stretch). The first then commits the
//! model as any writer does.
//!
//! **Each file of a draft must be left to one process, once.** If that fails, the whole draft is dropped. So a late
//! process can only touch a draft that will never be committed.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    ops::Range,
    path::{Path, PathBuf},
};

use bytemuck::cast_slice;
use rotamax_algorithm::{ClassBlock, Schedule, Shape};
use rotamax_base::{Digest, Error, Result, guard::WorkFolder};
use rotamax_features::{CatalogueHeader, CataloguePages, catalogue_digest};
use rotamax_sources::{Upload, bucket::Key, transfers};
use serde::{Deserialize, Serialize};

use super::{
    BlockEntry, CATALOGUE, FEATURES, Manifest, ModelWriter, NormalizerWriter, Provenance, SCHEDULE,
    WORDS, at,
    copies::CatalogueCopy,
    in_bucket::{InBucket, not_as_sent},
    normalizers_name,
    reader::another_catalogue,
    staging::{
        DraftOwner, Durability, LastCheck, NewFile, PARTIAL, Sink, Staging, delivery_path, resolve,
    },
    stretches::{Cutter, Hashing, Stretch},
    weights_name,
    writer::{entry_of, runs_of_blocks},
};
use crate::BlockSummary;

/// A file of a model that grows with the rows or with the features.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LargeFile {
    /// The file of weights with this number.
    Weights(u32),
    /// The normalizers of this epoch.
    Normalizers(u32),
    /// `catalogue.bin`.
    Catalogue,
    /// `features.safetensors`.
    Features,
    /// `words.json`.
    Words,
}

impl LargeFile {
    /// Lists those of a model with this catalogue, and so many class blocks and epochs.
    pub fn all(header: &CatalogueHeader, class_blocks: u32, epochs: u32) -> Vec<Self> {
        let weights = (0..runs_of_blocks(class_blocks).len() as u32).map(Self::Weights);
        let words = CatalogueCopy::Words.exists_for(header).then_some(Self::Words);
        let rest = [Self::Catalogue, Self::Features].into_iter().chain(words);
        weights.chain((1..=epochs).map(Self::Normalizers)).chain(rest).collect()
    }

    /// Returns the class blocks that it holds, in a model that has so many.
    pub fn blocks(self, class_blocks: u32) -> Range<u32> {
        match self {
            Self::Weights(number) => runs_of_blocks(class_blocks)[number as usize].clone(),
            _ => 0..0,
        }
    }

    fn name(self) -> String {
        match self {
            Self::Weights(number) => weights_name(number),
            Self::Normalizers(epoch) => normalizers_name(epoch),
            Self::Catalogue => CATALOGUE.to_owned(),
            Self::Features => FEATURES.to_owned(),
            Self::Words => WORDS.to_owned(),
        }
    }
}

/// The random name of one attempt at a model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelDraft(String);

/// Says that a file is in the draft, and that all but its `unread` stretches have been read back from there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    file: LargeFile,
    digest: Digest,
    unread: Vec<Stretch>,
    /// Each class block in the file, with the hash of its classes' numbers.
    blocks: Vec<(BlockEntry, Digest)>,
    /// If the file is the catalogue, the part of the fingerprint that a reader finds in it.
    catalogue_digest: Option<Digest>,
}

/// Writes a model's small files, and commits it once the large ones have been delivered. Dropping it removes all
/// that have.
pub struct SharedWriter<'a> {
    writer: ModelWriter,
    header: &'a CatalogueHeader,
    draft: ModelDraft,
    missing: Vec<LargeFile>,
    unread: Vec<Stretch>,
    found_catalogue: Option<Digest>,
    fingerprint: Digest,
}

impl<'a> SharedWriter<'a> {
    /// Begins the model with this `provenance`. `destination` is as for [`ModelWriter::create`], and `digest` is
    /// the catalogue's part of the fingerprint.
    pub fn create(
        (destination, owner): (&Path, DraftOwner),
        provenance: &Provenance,
        schedule: &Schedule,
        (header, digest): (&'a CatalogueHeader, Digest),
    ) -> Result<Self> {
        let Provenance { fingerprint, epoch, data_hash, ref config, ref sources } = *provenance;
        let mut staging = Staging::begin_for(destination, Durability::Synced, Some(owner))?;
        let draft = ModelDraft(staging.share()?);
        let writer = ModelWriter::new(staging, config, schedule, Some(digest), data_hash);
        let missing = LargeFile::all(header, schedule.layout().class_blocks(), epoch);
        let writer = writer.with_sources(sources);
        Ok(Self {
            writer,
            header,
            draft,
            missing,
            unread: Vec::new(),
            found_catalogue: None,
            fingerprint,
        })
    }

    /// Returns where the large files are to be delivered.
    pub fn draft(&self) -> &ModelDraft {
        &self.draft
    }

    /// Writes the schedule and the other files that are no [`LargeFile`]. None reads the catalogue's pages.
    pub fn write_small_files(&self, catalogue: &dyn CataloguePages, schedule: &[u8]) -> Result<()> {
        let copies = [CatalogueCopy::Labels, CatalogueCopy::Vectors];
        for copy in copies.into_iter().filter(|it| it.exists_for(self.header)) {
            let mut file = self.writer.staging.create(copy.name())?;
            copy.write(catalogue, |bytes| file.write(bytes))?;
            file.finish()?;
        }
        self.writer.staging.write(SCHEDULE, &[schedule])
    }

    /// Takes a file into the model.
    pub fn accept(&mut self, delivery: &Delivery) -> Result<()> {
        let (name, writer) = (delivery.file.name(), &mut self.writer);
        let foreign = || Error::damaged(format!("{name} belongs to another model"));
        let place = self.missing.iter().position(|&it| it == delivery.file).ok_or_else(foreign)?;
        let run = delivery.file.blocks(writer.classes.len() as u32);
        let run = run.start as usize..run.end as usize;
        let classes = writer.classes[run.clone()].iter().map(|it| Digest::of(cast_slice(it)));
        if !classes.eq(delivery.blocks.iter().map(|it| it.1)) {
            return Err(foreign());
        }
        writer.staging.adopt(&name, delivery.digest)?;
        let entries = delivery.blocks.iter().map(|it| Some(it.0));
        writer.blocks.get_mut().expect("no writer panicked").splice(run, entries);
        self.found_catalogue = self.found_catalogue.or(delivery.catalogue_digest);
        self.missing.swap_remove(place);
        self.unread.extend_from_slice(&delivery.unread);
        Ok(())
    }

    /// Returns what somebody must still [read back](Courier::read_stretches) of the files that it has taken.
    pub fn unread(&self) -> &[Stretch] {
        &self.unread
    }

    /// Notes that these have been read back.
    pub fn confirm(&mut self, read: &[Stretch]) {
        self.unread.retain(|it| !read.contains(it));
    }

    /// Puts the model in place, if its files have its fingerprint and `last_check` then passes.
    pub fn commit(self, losses: &[f64], last_check: LastCheck) -> Result<Manifest> {
        let is_whole = self.missing.is_empty() && self.unread.is_empty();
        let Some(found) = self.found_catalogue.filter(|_| is_whole) else {
            return Err(Error::internal("some of the model's files have not been read back"));
        };
        self.writer.with_last_check(last_check).commit_after(losses, |_, manifest| {
            let is_right = manifest.provenance.fingerprint == self.fingerprint
                && manifest.belongs_with(self.header, || found);
            is_right.then_some(()).ok_or_else(another_catalogue)
        })
    }
}

/// Delivers files to another process's draft. Each method is told about how large its file will be.
pub struct Courier {
    destination: PathBuf,
    place: Place,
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
        draft: &ModelDraft,
        sending_bytes: u64,
        most_read_back_bytes: u64,
    ) -> Result<Self> {
        let destination = resolve(destination)?;
        let place = match InBucket::at(&destination) {
            Some(bucket) => Place::Bucket(bucket, draft.clone()),
            None => Place::Disk(WorkFolder::join_beside(&destination, PARTIAL, &draft.0)?),
        };
        Ok(Self { destination, place, sending_bytes, most_read_back_bytes })
    }

    /// Delivers a file of weights. `fill` passes each of its class blocks, in order, to the function that it gets.
    pub fn weights(
        &self,
        (number, bytes): (u32, u64),
        shape: Shape,
        fill: impl FnOnce(&mut dyn FnMut(&ClassBlock) -> Result<()>) -> Result<()>,
    ) -> Result<Delivery> {
        let (file, mut blocks) = (LargeFile::Weights(number), Vec::new());
        let mut new = self.create(file, bytes)?;
        fill(&mut |block| {
            if block.features() != shape.features || !block.is_finished() {
                let index = block.index();
                return Err(Error::damaged(format!(
                    "class block {index} belongs to another model"
                )));
            }
            let entry = entry_of(block, BlockSummary::of(block)?, number)?;
            blocks.push((entry, Digest::of(cast_slice(block.classes()))));
            new.write(block.as_bytes())
        })?;
        Ok(Delivery { blocks, ..self.finish(file, new, |_| Ok(None))? })
    }

    /// Delivers the normalizers that an epoch ended with.
    pub fn normalizers(
        &self,
        (epoch, bytes): (u32, u64),
        shape: Shape,
        fill: impl FnOnce(&mut NormalizerWriter) -> Result<()>,
    ) -> Result<Delivery> {
        let file = LargeFile::Normalizers(epoch);
        let mut new = NormalizerWriter::new(self.create(file, bytes)?, shape);
        fill(&mut new)?;
        self.finish(file, new.into_file()?, |_| Ok(None))
    }

    /// Delivers the catalogue, whose header has this stored form. It is read back as a model's reader would.
    pub fn catalogue(
        &self,
        bytes: u64,
        header: Vec<u8>,
        pages: &dyn CataloguePages,
    ) -> Result<Delivery> {
        let (mut new, header_bytes) = (self.create(LargeFile::Catalogue, bytes)?, header.len());
        new.write(&header)?;
        drop(header);
        pages.visit_pages(&mut |page| new.write(page))?;
        self.finish(LargeFile::Catalogue, new, |stored| {
            let read = CatalogueHeader::read_from((&mut *stored).take(header_bytes as u64))?;
            let is_sound = |(header, end): &(CatalogueHeader, u64)| {
                *end == header_bytes as u64 && header.reads_as_its_digest_implies()
            };
            let (header, _) = read.filter(is_sound).ok_or_else(another_catalogue)?;
            let pages = header.stream_pages(stored, &mut |_| Ok(()))?;
            Ok(Some(catalogue_digest(header.prediction_digest(), pages)))
        })
    }

    /// Delivers [`LargeFile::Features`] or [`LargeFile::Words`], which repeat the catalogue.
    pub fn copy(
        &self,
        (file, bytes): (LargeFile, u64),
        pages: &dyn CataloguePages,
    ) -> Result<Delivery> {
        let copy = CatalogueCopy::ALL.into_iter().find(|it| it.name() == file.name());
        let mut new = self.create(file, bytes)?;
        copy.expect("the file is a copy").write(pages, |bytes| new.write(bytes))?;
        self.finish(file, new, |_| Ok(None))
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
    pub fn take_back(&self, mut files: impl Iterator<Item = LargeFile>) {
        let _ = files.try_for_each(|file| match self.key_of(file) {
            Some(key) => key?.remove(),
            None => fs::remove_file(self.path_of(file)).or(Ok(())),
        });
    }

    /// In a bucket, the path is relative to the destination.
    fn path_of(&self, file: LargeFile) -> PathBuf {
        match &self.place {
            Place::Bucket(_, draft) => Path::new(&draft.0).join(file.name()),
            Place::Disk(work) => delivery_path(work, &file.name()),
        }
    }

    fn key_of(&self, file: LargeFile) -> Option<Result<Key>> {
        let Place::Bucket(bucket, _) = &self.place else { return None };
        Some(bucket.key(&self.path_of(file).to_string_lossy()))
    }

    fn create(&self, file: LargeFile, bytes: u64) -> Result<NewFile> {
        let shown = self.destination.join(file.name());
        let sink = match self.key_of(file) {
            Some(key) => {
                let is_cut = bytes > self.most_read_back_bytes && file != LargeFile::Catalogue;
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
        file: LargeFile,
        new: NewFile,
        parse: impl FnOnce(&mut dyn BufRead) -> Result<Option<Digest>>,
    ) -> Result<Delivery> {
        let (digest, cutter) = new.close()?;
        let (unread, blocks, catalogue_digest) = Default::default();
        let delivery = Delivery { file, digest, unread, blocks, catalogue_digest };
        if let Some(cutter) = cutter {
            return Ok(Delivery { unread: cutter.finish(&file.name()), ..delivery });
        }
        let check = |stored: &mut dyn Read| {
            let mut stored = BufReader::with_capacity(256 << 10, Hashing::new(stored));
            let parsed = parse(&mut stored);
            io::copy(&mut stored, &mut io::sink())?;
            // Damage on the way explains a failure to parse.
            if stored.get_ref().digest() == digest { parsed } else { Err(not_as_sent()) }
        };
        let found = match self.key_of(file) {
            Some(key) => {
                transfers::with_stream(&key?, check).and_then(|it| it.ok_or_else(not_as_sent))
            }
            None => File::open(self.path_of(file))
                .map_err(Error::from)
                .and_then(|mut it| check(&mut it)),
        };
        let catalogue_digest = found.map_err(at(&self.destination.join(file.name())))?;
        Ok(Delivery { catalogue_digest, ..delivery })
    }
}
