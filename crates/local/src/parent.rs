//! The model that a warm start begins from.

use std::path::Path;

use rotamax_algorithm::{ClassBlock, Config, Schedule};
use rotamax_base::{Digest, Error, Result};
use rotamax_data::{Catalogue, Dataset};
use rotamax_model::{BlockEntry, Folder, Inheritance};

/// A warm start's parent model, with its classes and features matched to the new job's.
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
        let inheritance = Inheritance::new(child, folder.catalogue())
            .map_err(|error| error.at(folder.path().display()))?;
        Ok(Self { folder, inheritance })
    }

    /// Returns the memory that it keeps in use throughout training.
    pub fn held_bytes(&self) -> u64 {
        (self.folder.catalogue().memory_bytes() + self.inheritance.memory_bytes()) as u64
    }

    /// Returns the memory that turning one of its class blocks into one of the new job's takes.
    pub fn block_bytes(&self) -> u64 {
        let bytes =
            |block: &BlockEntry| block.bytes + Inheritance::working_bytes(block.stored_rows);
        self.folder.manifest().class_blocks.iter().map(bytes).max().unwrap_or(0)
    }
}

/// Makes the schedule of a job on this data, with a warm start from `parent` if there is one.
pub(crate) fn make_schedule(
    config: &Config,
    data: &Dataset,
    parent: Option<&Parent>,
) -> Result<Schedule> {
    let stats = data.catalogue().stats();
    Schedule::check(config, stats)?;
    let blocks = parent.map(|parent| parent.folder.parent_blocks(&parent.inheritance));
    Schedule::new(config, stats, data.class_order(), &blocks.transpose()?.unwrap_or_default())
}

/// Makes a class block of epoch 0, with the parent's weights if it has them.
pub(crate) fn initial_block(
    schedule: &Schedule,
    parent: Option<&Parent>,
    class_block: u32,
) -> Result<ClassBlock> {
    match parent.zip(schedule.parent_block(class_block)) {
        Some((Parent { folder, inheritance }, source)) => {
            inheritance.inherit(schedule, class_block, &folder.block(source)?)
        }
        None => Ok(schedule.initial_block(class_block)),
    }
}
