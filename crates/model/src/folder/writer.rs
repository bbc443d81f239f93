//! Writes a model a block at a time, so that it need never be in memory whole.

use std::{
    io::{Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use rayon::prelude::*;
use rotamax_algorithm::{ClassBlock, Config, Schedule, Shape, fingerprint};
use rotamax_base::{Digest, Error, Result};
use rotamax_features::{Catalogue, CatalogueHeader, CataloguePages, catalogue_digest};

use super::{
    BlockEntry, CATALOGUE, Division, MANIFEST, Manifest, NormalizerWriter, PROGRESS, Provenance,
    SCHEDULE,
    commit::Commit,
    copies::CatalogueCopy,
    json,
    manifest::format_of_recipe,
    reader::read_back,
    staging::{
        Durability, NewFile, Staging, check_destination, local_stand_in, other_writer, resolve,
        unseat_other_writer,
    },
    weights_file::WeightsFile,
};
use crate::BlockSummary;

/// Writes a new model's folder.
///
/// Class blocks and normalizers may be given in any order and from any thread, and the folder's
/// bytes are always the same. Nothing appears at the destination before [`Self::commit`], and
/// dropping the writer leaves no trace.
pub struct ModelWriter {
    pub(super) staging: Staging,
    config: Config,
    data_hash: Digest,
    sources: Vec<rotamax_sources::DataSource>,
    /// The catalogue's part of the fingerprint, or `None` for a checkpoint, which has no catalogue.
    catalogue_digest: Option<Digest>,
    shape: Shape,
    block_width: u32,
    /// The classes of each class block.
    pub(super) classes: Vec<Vec<u32>>,
    pub(super) division: Division,
    files: Vec<Mutex<WeightsFile>>,
    penalty: f64,
    pub(super) blocks: Mutex<Vec<Option<BlockEntry>>>,
}

impl ModelWriter {
    /// Fails if a model may not be put at `destination`. It is worth asking before a long job.
    pub fn check_destination(destination: &Path) -> Result<()> {
        crate::check_output_place(destination).and_then(|()| check_destination(destination))
    }

    /// Describes an unfinished writer to `destination`, if it would keep a new one of this `owner` out.
    pub fn other_writer(
        destination: &Path,
        owner: Digest,
    ) -> Result<Option<rotamax_base::guard::Occupant>> {
        other_writer(destination, owner)
    }

    /// Makes any unfinished writer to `destination` fail, if it would keep a new one out.
    pub fn unseat_other_writer(destination: &Path) -> Result<()> {
        unseat_other_writer(destination)
    }

    /// Returns where a model for `destination` really goes: an absolute path, with links followed.
    pub fn resolve(destination: &Path) -> Result<PathBuf> {
        resolve(destination)
    }

    /// Returns the local path beside which work on a model for `destination` is kept.
    pub fn local_stand_in(destination: &Path) -> PathBuf {
        local_stand_in(destination)
    }

    /// Begins a model. `destination` must be missing, empty, or a model, which the commit replaces.
    pub fn create(
        destination: &Path,
        config: &Config,
        schedule: &Schedule,
        catalogue: &Catalogue,
        data_hash: Digest,
    ) -> Result<Self> {
        Self::create_while(destination, config, (schedule, catalogue), data_hash, |_| Ok(()))
    }

    /// Like [`Self::create`], and runs `meanwhile` while the catalogue is being written, which can use only a
    /// few of the current rayon pool's threads.
    pub fn create_while(
        destination: &Path,
        config: &Config,
        (schedule, catalogue): (&Schedule, &Catalogue),
        data_hash: Digest,
        meanwhile: impl FnOnce(&Self) -> Result<()> + Send,
    ) -> Result<Self> {
        let staging = Staging::begin(destination, Durability::Synced)?;
        let writer =
            Self::new(staging, config, schedule, Some(catalogue.prediction_digest()), data_hash);
        let write_catalogue = || {
            let mut file = writer.staging.create(CATALOGUE)?;
            file.write(&catalogue.header().to_bytes())?;
            catalogue.visit_pages(&mut |page| file.write(page))?;
            file.finish().map(drop)
        };
        let (described, (written, done)) = rayon::join(
            || write_descriptions(&writer.staging, || schedule.to_bytes(), catalogue),
            || rayon::join(write_catalogue, || meanwhile(&writer)),
        );
        described.and(written).and(done).map(|()| writer)
    }

    /// Records where the training rows were read.
    #[must_use]
    pub fn with_sources(self, sources: &[rotamax_sources::DataSource]) -> Self {
        Self { sources: sources.to_vec(), ..self }
    }

    /// Begins a checkpoint: a folder with only the manifest, the class blocks and the trainer's own
    /// account of its `progress`. [`SavedBlocks`](super::SavedBlocks) reads it.
    pub fn checkpoint(
        (destination, durability): (&Path, Durability),
        config: &Config,
        schedule: &Schedule,
        data_hash: Digest,
        progress: &[u8],
    ) -> Result<Self> {
        let staging = Staging::begin_in_work_folder(destination.to_owned(), durability)?;
        staging.write(PROGRESS, &[progress])?;
        Ok(Self::new(staging, config, schedule, None, data_hash))
    }

    pub(super) fn new(
        staging: Staging,
        config: &Config,
        schedule: &Schedule,
        catalogue_digest: Option<Digest>,
        data_hash: Digest,
    ) -> Self {
        let layout = schedule.layout();
        let count = layout.class_blocks();
        let division = Division::of(config, schedule);
        let file = |number| Mutex::new(WeightsFile::new(number, division.class_blocks_in(number)));
        Self {
            files: (0..division.weights_files()).map(file).collect(),
            staging,
            config: Config { epochs: Some(schedule.learning_epochs()), ..config.clone() },
            data_hash,
            sources: Vec::new(),
            catalogue_digest,
            shape: layout.shape,
            block_width: layout.block_width,
            classes: (0..count).map(|block| schedule.classes_of(block).to_vec()).collect(),
            division,
            penalty: schedule.penalty(),
            blocks: Mutex::new(vec![None; count as usize]),
        }
    }

    /// The class blocks of each file. Writing is fastest if one thread gives each run, in order.
    pub fn runs_of_blocks(&self) -> Vec<Range<u32>> {
        (0..self.division.weights_files()).map(|it| self.division.class_blocks_in(it)).collect()
    }

    /// Takes a finished block, and returns its digest. Each block must be given once.
    pub fn write_block(&self, block: &ClassBlock) -> Result<Digest> {
        let index = block.index();
        let belongs = self.classes.get(index as usize).is_some_and(|own| own == block.classes())
            && block.features() == self.shape.features
            && block.is_finished();
        if !belongs {
            return Err(Error::damaged(format!("class block {index} belongs to another model")));
        }
        let summary = match self.catalogue_digest {
            Some(_) => BlockSummary::of(block)?,
            // A checkpoint is never scored, so it is not worth reading every weight for its figures.
            None => BlockSummary { rows: block.features_used(), nonzeros: 0, squared_norm: 0.0 },
        };
        let entry = entry_of(block, summary, self.division.file_of_class_block(index))?;
        let mut file = self.files[entry.file as usize].lock().expect("no writer panicked");
        file.write(&self.staging, index, block.as_bytes())?;
        self.blocks.lock().expect("no writer panicked")[index as usize] = Some(entry);
        Ok(entry.digest)
    }

    /// Begins the files of the normalizers that `epoch` ended with. Those of epoch 0 are not stored,
    /// because they follow from the data.
    pub fn normalizers(&self, epoch: u32) -> Result<NormalizerWriter> {
        assert!(epoch > 0, "the initial normalizers are not stored");
        let (division, create) = (self.division, self.staging.creator());
        NormalizerWriter::new(division, move |file| create(&division.normalizers_name(epoch, file)))
            .map_err(|error| self.staging.explain(error))
    }

    /// Takes an epoch's normalizers from the `files` that [`NormalizerWriter::create`] began. They are
    /// hard links where the file system allows, so they cost no writing and no space. `sibling` is an
    /// earlier model that may have the same files, in case these are on another file system.
    pub fn link_normalizers(
        &self,
        epoch: u32,
        files: Vec<(PathBuf, Digest)>,
        sibling: Option<&Path>,
    ) -> Result<()> {
        let sibling = sibling.filter(|it| !rotamax_base::address::is_address(it));
        files.into_par_iter().enumerate().try_for_each(|(number, (file, digest))| {
            let name = self.division.normalizers_name(epoch, number as u32);
            let twin = sibling.map(|folder| folder.join(&name));
            self.staging.link(&name, &Vec::from_iter(twin.into_iter().chain([file])), digest)
        })
    }

    /// Puts the model in place, durably. `losses` has one mean loss for each epoch that was run.
    /// The normalizers must have been given for every epoch, or for none.
    pub fn commit(self, losses: &[f64]) -> Result<Manifest> {
        self.commit_after(losses, |_, _| Ok(()), Commit::PLAIN)
    }

    /// Like [`Self::commit`], for a model whose parts another process has made. It is put in place
    /// only once it has been opened, which takes the memory of its catalogue's header again.
    pub fn commit_if_it_opens(self, losses: &[f64]) -> Result<Manifest> {
        self.commit_after(losses, |folder, _| read_back(folder), Commit::PLAIN)
    }

    pub(super) fn commit_after(
        self,
        losses: &[f64],
        check: impl FnOnce(&Path, &Manifest) -> Result<()>,
        commit: Commit,
    ) -> Result<Manifest> {
        let epoch = losses.len() as u32;
        let blocks = self.blocks.into_inner().expect("no writer panicked");
        let mut class_blocks: Vec<_> =
            blocks.into_iter().map(|b| b.expect("every block")).collect();
        for file in class_blocks.chunk_by_mut(|a, b| a.file == b.file) {
            let mut end = 0;
            for block in file {
                (block.offset, end) = (end, end + block.bytes);
            }
        }
        let has = |epoch| self.division.normalizers_names(epoch).all(|it| self.staging.has(&it));
        assert!(
            (1..=epoch).all(|epoch| has(epoch) == has(1)),
            "every epoch's normalizers, or none"
        );
        let digests: Vec<_> = class_blocks.iter().map(|block| block.digest).collect();
        let manifest = Manifest {
            format: format_of_recipe(self.config.recipe),
            provenance: Provenance {
                fingerprint: fingerprint(self.catalogue_digest, &digests),
                epoch,
                data_hash: self.data_hash,
                config: self.config,
                sources: self.sources,
            },
            catalogue_digest: self.catalogue_digest,
            shape: self.shape,
            block_width: self.block_width,
            penalty: self.penalty,
            losses: losses.to_vec(),
            class_blocks,
        };
        let text = json(&manifest);
        self.staging.write(MANIFEST, &[&text, b"\n"])?;
        let read_back = |folder: &Path| Manifest::parse(&text).and_then(|it| check(folder, &it));
        self.staging.commit_with(read_back, commit)?;
        Ok(manifest)
    }
}

/// Describes a block for the manifest, unless it has a weight that is not a number.
pub(super) fn entry_of(block: &ClassBlock, summary: BlockSummary, file: u32) -> Result<BlockEntry> {
    let (BlockSummary { rows, nonzeros, squared_norm }, index) = (summary, block.index());
    if !(squared_norm.is_finite() && block.intercepts().iter().all(|c| c.is_finite())) {
        return Err(Error::damaged(format!("class block {index} holds a NaN or an infinity")));
    }
    Ok(BlockEntry {
        digest: block.digest(),
        file,
        // It is set by `commit`, when the length of every earlier block is known.
        offset: 0,
        bytes: block.as_bytes().len() as u64,
        classes: block.classes().len() as u32,
        stored_rows: rows,
        nonzeros,
        squared_norm,
    })
}

/// Begins a model whose catalogue comes a page at a time, and is never in memory whole. Give it every
/// page in order, and then call [`finish`](Self::finish).
pub struct CatalogueWriter {
    file: NewFile,
    saved: SavedCatalogue,
    page_digests: Vec<Digest>,
}

/// A catalogue whose pages are read back from the new model's folder.
struct SavedCatalogue {
    staging: Staging,
    header: Arc<CatalogueHeader>,
    header_bytes: u64,
    page_bytes: Vec<usize>,
}

impl CatalogueWriter {
    /// `destination` is as for [`ModelWriter::create`], and `bytes` are the header's stored form.
    pub fn create(destination: &Path, header: Arc<CatalogueHeader>, bytes: &[u8]) -> Result<Self> {
        let staging = Staging::begin(destination, Durability::Synced)?;
        let mut file = staging.create(CATALOGUE)?;
        file.write(bytes)?;
        let header_bytes = bytes.len() as u64;
        let saved = SavedCatalogue { staging, header, header_bytes, page_bytes: Vec::new() };
        Ok(Self { file, saved, page_digests: Vec::new() })
    }

    /// Takes the next page.
    pub fn push(&mut self, page: &[u8]) -> Result<()> {
        self.saved.page_bytes.push(page.len());
        self.page_digests.push(Digest::of(page));
        self.file.write(page)
    }

    /// Writes the other files that hold no weights, and returns what [`ModelWriter::create`] would.
    pub fn finish(
        self,
        config: &Config,
        (schedule, stored_schedule): (&Schedule, &[u8]),
        data_hash: Digest,
    ) -> Result<ModelWriter> {
        let Self { file, saved, page_digests } = self;
        file.finish()?;
        write_descriptions(&saved.staging, || stored_schedule, &saved)?;
        let digest = catalogue_digest(saved.header.prediction_digest(), page_digests);
        Ok(ModelWriter::new(saved.staging, config, schedule, Some(digest), data_hash))
    }
}

impl CataloguePages for SavedCatalogue {
    fn header(&self) -> &CatalogueHeader {
        &self.header
    }

    fn visit_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (mut file, mut page) = (self.staging.open(CATALOGUE)?, Vec::new());
        file.seek(SeekFrom::Start(self.header_bytes))?;
        self.page_bytes.iter().try_for_each(|&bytes| {
            page.resize(bytes, 0);
            file.read_exact(&mut page)?;
            visit(&page)
        })
    }
}

/// Writes the schedule, and the files that repeat the catalogue for programs that are not rotamax.
/// They are written side by side, so that their waits for the disk overlap.
fn write_descriptions<B: AsRef<[u8]>>(
    staging: &Staging,
    schedule: impl FnOnce() -> B + Send,
    catalogue: &dyn CataloguePages,
) -> Result<()> {
    let write_copy = |copy: &CatalogueCopy| {
        let mut file = staging.create(copy.name())?;
        copy.write(catalogue, |bytes| file.write(bytes))?;
        file.finish().map(drop)
    };
    let copies = CatalogueCopy::ALL.par_iter().filter(|copy| copy.exists_for(catalogue.header()));
    let (schedule, copies) = rayon::join(
        || staging.write(SCHEDULE, &[schedule().as_ref()]),
        || copies.try_for_each(write_copy),
    );
    schedule.and(copies)
}
