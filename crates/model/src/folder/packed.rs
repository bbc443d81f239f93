//! Carries a folder that this release could not write again from its parts, such as one from before 0.3.0.
//!
//! A cluster that starts a job from such a model keeps its class blocks anyway. So only the other files are
//! **packed**, into pieces that each have a file's name and its next bytes. The normalizers are left out.

use std::path::Path;

use rotamax_base::{Error, Result};

use super::{
    Folder, MANIFEST, Manifest, NORMALIZERS, WEIGHTS,
    files::Files,
    is_model_file,
    staging::{Durability, NewFile, Staging},
    weights_name,
};

const PIECE_BYTES: usize = 1 << 20;

/// Returns the packed pieces of a folder.
pub(super) fn pack(files: &Files) -> Result<Vec<Vec<u8>>> {
    let mut pieces = Vec::new();
    let is_packed = |name: &&String| !name.starts_with(WEIGHTS) && !name.starts_with(NORMALIZERS);
    for name in files.checksums.0.keys().filter(is_packed) {
        let piece = |bytes| postcard::to_stdvec(&(name, bytes)).expect("it is plain data");
        pieces.extend(files.parse(name, Ok)?.chunks(PIECE_BYTES).map(piece));
    }
    Ok(pieces)
}

/// Writes a packed folder. Give it each piece in order, then each class block, and then commit it.
pub struct Unpacker {
    /// The file that is being written, and its name.
    file: Option<(String, NewFile)>,
    staging: Staging,
    manifest: Vec<u8>,
    /// The number of each class block's file, once the manifest is whole.
    block_files: Vec<u32>,
}

impl Unpacker {
    /// `destination` is as for [`super::ModelWriter::create`].
    pub fn create(destination: &Path) -> Result<Self> {
        let staging = Staging::begin(destination, Durability::Synced)?;
        Ok(Self { file: None, staging, manifest: Vec::new(), block_files: Vec::new() })
    }

    /// Takes the next piece. A user has uploaded it, so it may be anything.
    pub fn push_piece(&mut self, piece: &[u8]) -> Result<()> {
        let (name, bytes): (&str, &[u8]) = postcard::from_bytes(piece).map_err(Error::damaged)?;
        if name == MANIFEST {
            self.manifest.extend(bytes);
        }
        self.append(name, bytes)
    }

    /// Takes the stored bytes of the next class block.
    pub fn push_block(&mut self, index: usize, bytes: &[u8]) -> Result<()> {
        if index == 0 {
            let entries = Manifest::parse(&self.manifest)?.class_blocks;
            self.block_files = entries.iter().map(|it| it.file).collect();
        }
        let surplus = || Error::damaged(format!("{MANIFEST} has no class block {index}"));
        self.append(&weights_name(*self.block_files.get(index).ok_or_else(surplus)?), bytes)
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> Result<()> {
        if self.file.as_ref().is_none_or(|(open, _)| open != name) {
            self.file.take().map(|(_, file)| file.finish()).transpose()?;
            if !is_model_file(name) || self.staging.has(name) {
                return Err(Error::damaged("the packed files are not those of a model"));
            }
            self.file = Some((name.to_owned(), self.staging.create(name)?));
        }
        self.file.as_mut().expect("it has just been opened").1.write(bytes)
    }

    /// Puts the model in place, once it has been opened.
    pub fn commit(mut self) -> Result<()> {
        self.file.take().map(|(_, file)| file.finish()).transpose()?;
        self.staging.commit(|path| {
            let folder = Folder::open(path)?;
            let mut blocks = 0..folder.manifest().class_blocks.len() as u32;
            blocks.try_for_each(|index| folder.block(index).map(drop))
        })
    }
}
