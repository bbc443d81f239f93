//! A model's folder in the parts that a cluster stores.

use std::{fs::File, ops::Range, path::Path, sync::Arc};

use rotamax_base::{Digest, Result};
use rotamax_features::CatalogueHeader;

use super::{Folder, Manifest, SavedBlocks, StoredBlock, UnloadedFolder, packed::pack};

/// A model that is to be uploaded. The names of its features stay on the disk, unless they were loaded already.
#[derive(Clone)]
pub struct ParentFolder(Opened);

#[derive(Clone)]
enum Opened {
    Loaded(Arc<Folder>),
    Unloaded(Arc<UnloadedFolder>),
}

/// A part of a catalogue: its header, or one of its pages.
pub enum CataloguePart {
    /// It is in memory.
    Bytes(Vec<u8>),
    /// It is this part of a file, which has been checked.
    Stored(Arc<File>, Range<u64>),
}

impl std::fmt::Debug for ParentFolder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path().fmt(f)
    }
}

impl From<Arc<Folder>> for ParentFolder {
    fn from(folder: Arc<Folder>) -> Self {
        Self(Opened::Loaded(folder))
    }
}

impl ParentFolder {
    /// Opens and checks the model at `path`, as [`Folder::open`] does.
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self(match UnloadedFolder::open(path)? {
            Some(folder) => Opened::Unloaded(folder.into()),
            None => Opened::Loaded(Folder::open(path)?.into()),
        }))
    }

    fn saved(&self) -> &SavedBlocks {
        match &self.0 {
            Opened::Loaded(folder) => folder.saved(),
            Opened::Unloaded(folder) => folder.saved(),
        }
    }

    /// Returns the path that it was opened at.
    pub fn path(&self) -> &Path {
        self.saved().path()
    }

    /// Returns the contents of `manifest.json`.
    pub fn manifest(&self) -> &Manifest {
        self.saved().manifest()
    }

    /// Returns all of the catalogue but the names of the features.
    pub fn header(&self) -> &CatalogueHeader {
        match &self.0 {
            Opened::Loaded(folder) => folder.catalogue().header(),
            Opened::Unloaded(folder) => folder.header(),
        }
    }

    /// See [`Folder::block`].
    pub fn block(&self, class_block: u32) -> Result<StoredBlock> {
        self.saved().block(class_block)
    }

    /// If it is in a bucket, downloads its weights to `$TMPDIR` now, and not when they are first read.
    pub fn fetch_weights(&self) -> Result<()> {
        let files = self.saved().files();
        let mut blocks = self
            .manifest()
            .class_blocks
            .iter()
            .filter(|_| files.is_in_bucket() && !self.manifest().is_dense());
        blocks.try_for_each(|it| files.read_weights(it.file, 0, &mut []).map(drop))
    }

    /// Returns how many [parts](Self::catalogue_parts) its catalogue has.
    pub fn part_count(&self) -> usize {
        match &self.0 {
            Opened::Loaded(folder) => folder.catalogue().part_count(),
            Opened::Unloaded(folder) => 1 + folder.pages().count(),
        }
    }

    /// Returns the catalogue's header, and then each of its pages.
    pub fn catalogue_parts(&self) -> Vec<CataloguePart> {
        match &self.0 {
            Opened::Loaded(folder) => {
                folder.catalogue().to_parts().into_iter().map(CataloguePart::Bytes).collect()
            }
            Opened::Unloaded(folder) => {
                let pages = folder
                    .pages()
                    .map(|(_, file, range)| CataloguePart::Stored(file.clone(), range));
                [CataloguePart::Bytes(folder.header().to_bytes())]
                    .into_iter()
                    .chain(pages)
                    .collect()
            }
        }
    }

    /// See [`Folder::schedule_for_child`].
    pub fn schedule_for_child(&self) -> Result<Vec<u8>> {
        match &self.0 {
            Opened::Loaded(folder) => folder.schedule_for_child(),
            Opened::Unloaded(folder) => {
                let pages = || Vec::<Digest>::from_iter(folder.pages().map(|it| it.0));
                folder.saved().schedule_for_child(folder.header(), pages)
            }
        }
    }

    /// Returns its [packed](super::Unpacker) pieces.
    pub fn pack(&self) -> Result<Vec<Vec<u8>>> {
        pack(self.saved().files())
    }
}
