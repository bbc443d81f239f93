//! The model that a warm start begins from.

use std::path::Path;

use rotamax_algorithm::{ClassBlock, Schedule};
use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_data::Catalogue;
use rotamax_model::{Folder, Inheritance, Shard};

pub(crate) struct Parent {
    folder: Folder,
    inheritance: Inheritance,
}

/// Opens the parent, and checks it against the one that the configuration names, if any.
pub(crate) fn open_parent(path: Option<&Path>, named: Option<Digest>) -> Result<Option<Folder>> {
    let folder = path.map(Folder::open).transpose()?;
    let found = folder.as_ref().map(|folder| folder.manifest().provenance.fingerprint);
    match (named, found) {
        (Some(named), None) => Err(Error::bad_input(format!(
            "the job starts from model {}; give that model's folder with --warm-start",
            named.short()
        ))),
        (Some(named), Some(found)) if named != found => Err(Error::bad_input(format!(
            "the job starts from model {}, but --warm-start gives model {}",
            named.short(),
            found.short()
        ))),
        _ => Ok(folder),
    }
}

impl Parent {
    pub fn new(folder: Folder, child: &Catalogue) -> Result<Self> {
        let inheritance = Inheritance::new(child, folder.catalogue(), &folder.manifest().layout())
            .map_err(|error| error.at(folder.path().display()))?;
        Ok(Self { folder, inheritance })
    }

    pub fn held_bytes(&self) -> u64 {
        (self.folder.catalogue().memory_bytes() + self.inheritance.memory_bytes()) as u64
    }

    /// What it takes to read one of its class blocks.
    pub fn shard_bytes(&self) -> u64 {
        let manifest = self.folder.manifest();
        let rows = manifest.class_blocks.iter().map(|block| block.stored_rows).max();
        Shard::memory_bytes(&manifest.layout(), rows.unwrap_or(0))
    }
}

/// A class block at epoch 0.
pub(crate) fn initial_block(
    schedule: &Schedule,
    parent: Option<&Parent>,
    class_block: u32,
    buffer: Buffer,
) -> Result<ClassBlock> {
    let mut block = schedule.initial_block(class_block, buffer);
    if let Some(Parent { folder, inheritance }) = parent {
        for source in inheritance.sources(block.classes()) {
            inheritance.copy(&folder.shard(source)?, &mut block);
        }
    }
    Ok(block)
}
