//! Reads a model's files. No byte is used before it has been checked against a hash.

use std::{
    fs::File,
    io::{BufReader, Seek, SeekFrom},
    ops::Range,
    path::Path,
    sync::Arc,
};

use rayon::prelude::*;
use rotamax_algorithm::{ClassBlock, ParentBlock, RECIPE, Schedule, program_with_recipe};
use rotamax_base::{Buffer, Digest, Error, Hasher, Result};
use rotamax_features::{Catalogue, CatalogueHeader, catalogue_digest};

use super::{
    CATALOGUE, CHECKSUMS, DenseBlock, Durability, MANIFEST, Manifest, NORMALIZERS,
    NormalizerReader, PROGRESS, Parts, SCHEDULE, StoredBlock, at,
    copies::CatalogueCopy,
    dense_block_name,
    files::{Files, damaged, replaced},
    in_bucket::MOST_ATTEMPTS,
    own_files::weights_of,
    staging::{Staging, resolve},
    weights_name,
};
use crate::{Inheritance, Weights};

/// A model's folder. Opening it checks the manifest and the catalogue against the fingerprint. It
/// reads no weights: each class block is checked whenever it is read.
#[derive(Debug)]
pub struct Folder {
    saved: SavedBlocks,
    catalogue: Catalogue,
}

impl Folder {
    /// Opens the model at `path`, which may be of any format that this release reads.
    pub fn open(path: &Path) -> Result<Self> {
        let saved = SavedBlocks::open(path)?;
        let SavedBlocks { files, manifest } = &saved;
        let mut bytes = Vec::with_capacity(files.bytes_of(CATALOGUE)? as usize);
        files.stream(CATALOGUE, |piece| {
            bytes.extend_from_slice(piece);
            Ok(())
        })?;
        let catalogue = Catalogue::from_vec(bytes).and_then(|it| {
            let belongs = manifest.belongs_with(it.header(), || it.prediction_digest());
            belongs.then_some(it).ok_or_else(another_catalogue)
        });
        let catalogue = catalogue.map_err(|it| it.at(files.path.join(CATALOGUE).display()))?;
        Ok(Self { saved, catalogue })
    }

    /// Like [`Self::open`], but the weights of a model in a bucket are fetched at once, so that it
    /// goes on answering if it is replaced. If that happens meanwhile, the new model is opened.
    pub fn open_to_score(path: &Path) -> Result<Self> {
        if rotamax_base::address::in_bucket(path).is_none() {
            return Self::open(path);
        }
        let fetch = || {
            let folder = Self::open(path)?;
            let fetch = |number| folder.saved.files.read_weights(number, 0, &mut []).map(drop);
            if !folder.manifest().is_dense() {
                folder.weights_files().into_par_iter().try_for_each(fetch)?;
            }
            Ok(folder)
        };
        let mut attempts = (0..MOST_ATTEMPTS).map(|_| fetch());
        let settled = attempts.find(|it| it.as_ref().err() != Some(&replaced(path)));
        settled.unwrap_or_else(|| Err(replaced(path)))
    }

    /// Returns about the most memory that [`Self::open`] takes for the model at `path`.
    pub fn opening_bytes(path: &Path) -> Result<u64> {
        let SavedBlocks { files, manifest } = SavedBlocks::open(path)?;
        Ok(Catalogue::reading_bytes(manifest.shape, files.bytes_of(CATALOGUE)?))
    }

    /// Returns the fingerprint of the model at `path`, without reading its catalogue.
    pub fn fingerprint_at(path: &Path) -> Result<Digest> {
        Ok(Self::provenance_at(path)?.fingerprint)
    }

    /// Fails unless the model at `path` opens, and has every file of these `parts` undamaged. It takes little
    /// memory.
    pub fn check_whole(path: &Path, parts: Parts) -> Result<()> {
        let Some(UnloadedFolder { saved, header, .. }) = UnloadedFolder::open(path)? else {
            return SavedBlocks::open(path)?.verify();
        };
        saved.check_listed(SCHEDULE)?;
        for copy in CatalogueCopy::ALL.into_iter().filter(|it| it.exists_for(&header)) {
            saved.check_listed(copy.name())?;
        }
        for epoch in (1..=saved.manifest.losses.len() as u32).filter(|_| parts == Parts::All) {
            let mut names = saved.manifest.division().normalizers_names(epoch);
            names.try_for_each(|name| saved.check_listed(&name))?;
        }
        saved.verify()
    }

    /// Returns what the model at `path` was made from, without reading its catalogue.
    pub fn provenance_at(path: &Path) -> Result<super::Provenance> {
        Ok(SavedBlocks::open(path)?.manifest.provenance)
    }

    /// Returns the path that it was opened at.
    pub fn path(&self) -> &Path {
        &self.saved.files.path
    }

    pub(super) fn saved(&self) -> &SavedBlocks {
        &self.saved
    }

    /// Returns the contents of `manifest.json`.
    pub fn manifest(&self) -> &Manifest {
        &self.saved.manifest
    }

    /// Returns the model's labels and features.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// Reads one class block, and checks it against the manifest.
    pub fn block(&self, class_block: u32) -> Result<StoredBlock> {
        self.saved.block(class_block)
    }

    /// Keeps the files of weights open, so that blocks can still be read once the folder has been
    /// replaced or deleted. A file that cannot be held is opened by its name each time.
    pub fn hold_weights(&self) {
        self.saved.files.hold_weights(self.weights_files());
    }

    fn weights_files(&self) -> Vec<u32> {
        let mut numbers = Vec::from_iter(self.manifest().class_blocks.iter().map(|it| it.file));
        numbers.dedup();
        numbers
    }

    /// Reads the schedule that the model was trained with. For a model of another recipe, the error
    /// says which version of rotamax can train it again.
    pub fn schedule(&self) -> Result<Schedule> {
        self.saved.schedule()
    }

    /// Returns the bytes that a cluster keeps as this model's schedule, if a job starts from it.
    pub fn schedule_for_child(&self) -> Result<Vec<u8>> {
        let pages = || self.catalogue.to_parts()[1..].iter().map(|page| Digest::of(page)).collect();
        self.saved.schedule_for_child(self.catalogue.header(), pages)
    }

    /// Describes this model's blocks for a warm start's [`Schedule::new`]. The current rayon pool reads
    /// up to `at_once` blocks at a time.
    pub fn parent_blocks(
        &self,
        inheritance: &Inheritance,
        at_once: usize,
    ) -> Result<Vec<ParentBlock>> {
        let describe = |(index, entry): (usize, &super::BlockEntry)| {
            let block = self.block(index as u32)?;
            let scales = (block.calibration(), block.vector_weights(), block.gaps().to_vec());
            Ok(inheritance.parent_block(block.classes(), entry.bytes, &scales))
        };
        let blocks = &self.saved.manifest.class_blocks;
        let in_a_row = blocks.len().div_ceil(at_once.max(1));
        blocks.par_iter().enumerate().with_min_len(in_a_row).map(describe).collect()
    }

    /// Returns false if the model was saved [without its normalizers](Parts::WithoutNormalizers).
    pub fn has_normalizers(&self) -> bool {
        self.saved.files.checksums.0.keys().any(|name| name.starts_with(NORMALIZERS))
    }

    /// Opens the normalizers that `epoch` ended with. Epochs are numbered from 1.
    pub fn normalizers(&self, epoch: u32) -> Result<NormalizerReader> {
        let division = self.saved.manifest.division();
        let open = |name: String| {
            Ok((self.path().join(&name), self.saved.files.stream(&name, |_| Ok(()))?))
        };
        let names = Vec::from_iter(division.normalizers_names(epoch));
        NormalizerReader::new(names.into_par_iter().map(open).collect::<Result<_>>()?, division)
    }

    /// Checks every file against its checksum.
    pub fn verify(&self) -> Result<()> {
        self.saved.verify()
    }

    /// Checks that the files which other programs read say what the catalogue says. A checksum
    /// cannot show that, because whoever changes a file can change its checksum too.
    pub fn verify_copies_of_catalogue(&self) -> Result<()> {
        CatalogueCopy::ALL.into_iter().try_for_each(|copy| {
            let path = self.path().join(copy.name());
            let is_right = if copy.exists_for(self.catalogue.header()) {
                let mut expected = Hasher::default();
                copy.write(&self.catalogue, |bytes| {
                    expected.update(bytes);
                    Ok(())
                })?;
                self.saved.files.stream(copy.name(), |_| Ok(()))?;
                self.saved.files.checksums.0[copy.name()] == expected.finish()
            } else {
                !self.saved.files.has(copy.name())
            };
            let wrong = || damaged(&path, &format!("it does not say what {CATALOGUE} says"));
            is_right.then_some(()).ok_or_else(wrong)
        })
    }

    /// Makes a checked copy, which appears whole or not at all, as a new model does.
    pub fn copy_to(&self, destination: &Path, parts: Parts) -> Result<()> {
        // A whole copy may replace the model itself, since that changes nothing.
        let is_whole = parts == Parts::All || !self.has_normalizers();
        if !(is_whole && resolve(self.path()).ok() == Some(resolve(destination)?)) {
            rotamax_base::guard::check_not_input(destination, &[self.path()])?;
        }
        crate::check_output_place(destination)?;
        self.saved.copy_to(destination, parts)
    }
}

/// A model's folder whose features' names stay on the disk, so that it can only be copied.
pub struct UnloadedFolder {
    saved: SavedBlocks,
    header: CatalogueHeader,
    /// The catalogue's file, and where its header ends.
    catalogue: (Arc<File>, u64),
    /// The hash and the length of each of its pages.
    pages: Vec<(Digest, u64)>,
}

impl UnloadedFolder {
    /// Opens and checks the model at `path`, as [`Folder::open`] does. Returns `None` if its
    /// catalogue is of release 0.2.0 or earlier, and so can only be read whole.
    pub fn open(path: &Path) -> Result<Option<Self>> {
        let saved = SavedBlocks::open(path)?;
        let mut file = saved.files.stream(CATALOGUE, |_| Ok(()))?;
        let read =
            file.rewind().map_err(Error::from).and_then(|()| CatalogueHeader::read_from(&file));
        let Some((header, end)) = read.map_err(at(&path.join(CATALOGUE)))? else { return Ok(None) };
        let mut folder = Self { saved, header, catalogue: (file.into(), end), pages: Vec::new() };
        folder.pages = folder.read_pages(&mut |_| Ok(())).map_err(at(&path.join(CATALOGUE)))?;
        Ok(Some(folder))
    }

    pub(super) fn saved(&self) -> &SavedBlocks {
        &self.saved
    }

    /// Returns the hash of each of the catalogue's pages, and where it is.
    pub(super) fn pages(&self) -> impl Iterator<Item = (Digest, &Arc<File>, Range<u64>)> {
        self.pages.iter().scan(self.catalogue.1, |end, &(digest, bytes)| {
            *end += bytes;
            Some((digest, &self.catalogue.0, *end - bytes..*end))
        })
    }

    /// Returns the path that it was opened at.
    pub fn path(&self) -> &Path {
        &self.saved.files.path
    }

    /// Returns the contents of `manifest.json`.
    pub fn manifest(&self) -> &Manifest {
        &self.saved.manifest
    }

    /// Returns all of the catalogue but the names of the features.
    pub fn header(&self) -> &CatalogueHeader {
        &self.header
    }

    /// See [`Folder::block`].
    pub fn block(&self, class_block: u32) -> Result<StoredBlock> {
        self.saved.block(class_block)
    }

    /// Passes the catalogue's pages through `visit`, in pieces. They may be used only if it succeeds,
    /// because they are checked at the end.
    pub fn visit_names(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.read_pages(visit).map(drop)
    }

    fn read_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<Vec<(Digest, u64)>> {
        let (mut file, start) = (&*self.catalogue.0, self.catalogue.1);
        file.seek(SeekFrom::Start(start))?;
        let pages =
            self.header.stream_sized_pages(BufReader::with_capacity(256 << 10, file), visit)?;
        let digest =
            || catalogue_digest(self.header.prediction_digest(), pages.iter().map(|it| it.0));
        let belongs = self.manifest().belongs_with(&self.header, digest);
        belongs.then_some(pages).ok_or_else(another_catalogue)
    }
}

/// Opens a model that has just been written, and reads each of its class blocks and files.
pub(super) fn read_back(path: &Path) -> Result<()> {
    let folder = UnloadedFolder::open(path)?.ok_or_else(another_catalogue)?;
    let mut blocks = 0..folder.manifest().class_blocks.len() as u32;
    blocks.try_for_each(|index| folder.block(index).map(drop))?;
    folder.saved.verify()
}

pub(super) fn another_catalogue() -> Error {
    Error::damaged(
        "it does not match the model's fingerprint, so it has been changed or belongs to another \
         model; restore the model or train it again",
    )
}

/// The manifest and the class blocks, which a model's folder and a checkpoint both have.
#[derive(Debug)]
pub struct SavedBlocks {
    files: Files,
    manifest: Manifest,
}

impl SavedBlocks {
    /// Reads the manifest.
    pub fn open(path: &Path) -> Result<Self> {
        let files = Files::open(path)?;
        let manifest = files.parse(MANIFEST, |bytes| Manifest::parse(&bytes))?;
        files.live.iter().try_for_each(|it| it.check_copy(manifest.provenance.fingerprint))?;
        Ok(Self { files, manifest })
    }

    /// Returns the model's folder. For a store of models, it is that of the model which was live.
    pub fn path(&self) -> &Path {
        &self.files.path
    }

    fn schedule(&self) -> Result<Schedule> {
        let config = &self.manifest.provenance.config;
        if config.recipe != RECIPE {
            let (recipe, program) = (config.recipe, program_with_recipe(config.recipe));
            let which = if recipe < RECIPE { "an earlier" } else { "a later" };
            let on_a_copy = match self.manifest().format_to_turn_back_to() {
                Some(_) => {
                    " on a copy in its format, which `rotamax.Model.load(MODEL).save(COPY)` makes in Python"
                }
                None => "",
            };
            let problem = format!(
                "the model was trained with {which} recipe, number {recipe}, and this build has \
                 recipe {RECIPE}, so it cannot train the model again to check it; to audit it, use \
                 {program}{on_a_copy}"
            );
            return Err(Error::bad_input(problem).at(self.path().display()));
        }
        config.validate().map_err(at(self.path()))?;
        self.files.parse(SCHEDULE, |bytes| Schedule::from_bytes(&bytes))
    }

    /// See [`Folder::schedule_for_child`]. `pages` gives the hashes of the catalogue's pages.
    pub(super) fn schedule_for_child(
        &self,
        header: &CatalogueHeader,
        pages: impl FnOnce() -> Vec<Digest>,
    ) -> Result<Vec<u8>> {
        let manifest = self.manifest();
        if manifest.is_dense() {
            let problem = "it has format 1, so a cluster cannot start from it; \
                           `train --warm-start` can";
            return Err(Error::bad_input(problem).at(self.path().display()));
        }
        if manifest.provenance.config.recipe == RECIPE {
            return Ok(self.schedule()?.to_bytes());
        } else if let Some(stored) = self.earlier_schedule(header, pages())? {
            return Ok(stored);
        }
        let classes = |index| Ok(self.block(index)?.classes().to_vec());
        let blocks = 0..manifest.class_blocks.len() as u32;
        Ok(Schedule::stand_in_bytes(&blocks.map(classes).collect::<Result<Vec<_>>>()?))
    }

    /// Returns the stored schedule of an earlier recipe, if a cluster could write this model again from its
    /// uploaded parts.
    fn earlier_schedule(
        &self,
        header: &CatalogueHeader,
        pages: Vec<Digest>,
    ) -> Result<Option<Vec<u8>>> {
        let manifest = self.manifest();
        let has_limits = manifest.provenance.config.has_limits();
        let header = CatalogueHeader::from_bytes(&header.to_bytes())?.keeping_limits(has_limits);
        if manifest.catalogue_digest != Some(catalogue_digest(header.prediction_digest(), pages)) {
            return Ok(None);
        }
        let stored = self.files.parse(SCHEDULE, |bytes| Ok(bytes.to_vec()))?;
        Ok(Schedule::from_bytes(&stored).is_ok().then_some(stored))
    }

    pub(super) fn files(&self) -> &Files {
        &self.files
    }

    pub(super) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Fails unless this is the model with this fingerprint.
    pub fn check_is(&self, fingerprint: Digest) -> Result<()> {
        let problem = format!("it is model {}", self.provenance().fingerprint.short());
        let other = || Error::not_found(problem).at(self.path().display());
        (self.provenance().fingerprint == fingerprint).then_some(()).ok_or_else(other)
    }

    /// Returns what the model was made from.
    pub fn provenance(&self) -> &super::Provenance {
        &self.manifest.provenance
    }

    /// Returns the bytes that were given to
    /// [`ModelWriter::checkpoint`](super::ModelWriter::checkpoint).
    pub fn progress(&self) -> Result<Buffer> {
        self.files.parse(PROGRESS, Ok)
    }

    /// Fails if one of its files is missing. It reads none.
    pub fn check_present(&self) -> Result<()> {
        self.files
            .checksums
            .0
            .par_iter()
            .try_for_each(|(name, _)| self.files.bytes_of(name).map(drop))
    }

    /// Checks every file against its checksum, and that the manifest's weights are among them.
    pub fn verify(&self) -> Result<()> {
        self.files.verify()?;
        weights_of(&self.manifest).iter().try_for_each(|name| self.check_listed(name))
    }

    /// Does what [`Folder::copy_to`] does, wherever `destination` is. The copy has the format of the release
    /// that trained the model, even if release 0.6.0 has given the original its own.
    pub fn copy_to(&self, destination: &Path, parts: Parts) -> Result<()> {
        let staging = Staging::begin(destination, Durability::Synced)?;
        let format = self.manifest.format_to_turn_back_to();
        let names = self.files.checksums.0.par_iter().map(|(name, _)| name);
        let wanted = names.filter(|name| parts == Parts::All || !name.starts_with(NORMALIZERS));
        wanted.try_for_each(|name| {
            let mut copy = staging.create(name)?;
            match format.and_then(|format| self.turned_back(name, format)) {
                Some(bytes) => copy.write(&bytes?)?,
                None => drop(self.files.stream(name, |bytes| copy.write(bytes))?),
            }
            copy.finish().map(drop)
        })?;
        staging.commit(
            |copy| if format.is_some() { read_back(copy) } else { Self::open(copy)?.verify() },
        )
    }

    /// Returns a file in that earlier format, if it differs there.
    fn turned_back(&self, name: &str, format: u8) -> Option<Result<Vec<u8>>> {
        let turn_back = |bytes: Buffer| match name {
            CATALOGUE => CatalogueHeader::turned_back(&bytes, format),
            SCHEDULE => Schedule::turned_back(&bytes),
            _ => {
                let [was, is] =
                    [self.manifest.format, format.into()].map(|it| format!("\"format\": {it},"));
                Ok(String::from_utf8_lossy(&bytes).replacen(&was, &is, 1).into_bytes())
            }
        };
        [CATALOGUE, SCHEDULE, MANIFEST].contains(&name).then(|| self.files.parse(name, turn_back))
    }

    fn check_listed(&self, name: &str) -> Result<()> {
        match self.files.checksums.0.contains_key(name) {
            true => Ok(()),
            false => Err(damaged(&self.files.path.join(CHECKSUMS), &format!("it lacks {name}"))),
        }
    }

    /// Reads one class block, and checks it against the manifest.
    pub fn block(&self, class_block: u32) -> Result<StoredBlock> {
        let (entry, shape) =
            (&self.manifest.class_blocks[class_block as usize], self.manifest.shape);
        let is_dense = self.manifest.is_dense();
        let name = if is_dense { dense_block_name(class_block) } else { weights_name(entry.file) };
        let path = self.files.path.join(&name);
        let mismatch = || {
            let problem = format!("class block {class_block} does not match {MANIFEST}");
            self.files.if_replaced().unwrap_or_else(|| damaged(&path, &problem))
        };
        if is_dense {
            let classes = self.manifest.dense_classes(class_block);
            let parse =
                |bytes| DenseBlock::parse(bytes, classes, entry.stored_rows, shape.features);
            let block = self.files.parse(&name, parse)?;
            let matches = block.digest() == entry.digest;
            return if matches { Ok(StoredBlock::Dense(block)) } else { Err(mismatch()) };
        }
        let mut bytes = Buffer::zeroed(entry.bytes as usize);
        let is_whole = self.files.read_weights(entry.file, entry.offset, &mut bytes)?;
        if !is_whole || Digest::of(&bytes) != entry.digest {
            return Err(mismatch());
        }
        let block = ClassBlock::from_buffer(bytes).map_err(at(&path))?;
        let belongs = block.features() == shape.features
            && block.classes().len() == entry.classes as usize
            && block.classes().iter().all(|&class| class < shape.classes);
        if belongs { Ok(StoredBlock::Sparse(block)) } else { Err(mismatch()) }
    }
}
