//! The version of a run's inputs: its files, and the model that it starts from.

use std::path::{Path, PathBuf};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_model::{ModelWriter, SavedBlocks};
use rotamax_sources::{any_file, list_training_parts, note_if_unmounted};
use rotamax_wire::PinnedFiles;
use serde::{Deserialize, Serialize};

use crate::Order;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inputs {
    pub files: PinnedFiles,
    pub parent: Option<Parent>,
}

/// The model of `--warm-start`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parent {
    /// For a store of models, it is the folder of the one that was live when the run began.
    pub folder: PathBuf,
    pub fingerprint: Digest,
}

impl Parent {
    pub fn at(path: &Path) -> Result<Self> {
        let saved = SavedBlocks::open(path)?;
        Ok(Self { folder: saved.path().to_owned(), fingerprint: saved.provenance().fingerprint })
    }
}

impl Inputs {
    /// Makes sure that this machine reaches every place of the order, and describes the inputs as they are now.
    pub fn survey(order: &Order) -> Result<Self> {
        order.check_local_paths()?;
        ModelWriter::check_destination(order.out())?;
        let parent = |path: &String| {
            Parent::at(Path::new(path))
                .map_err(|it| doubting_mounts(it, std::slice::from_ref(path)))
        };
        let parent = order.warm_start.as_ref().map(parent).transpose()?;
        Ok(Self { files: list_files(order)?, parent })
    }
}

pub(crate) fn list_files(order: &Order) -> Result<PinnedFiles> {
    let parts = list_training_parts(&order.data, &order.job.options);
    Ok(PinnedFiles::of(&parts.map_err(|it| doubting_mounts(it, &order.data))?))
}

/// Blames the volume for an error about these paths, if that may not be mounted.
pub(crate) fn doubting_mounts(error: Error, paths: &[String]) -> Error {
    match error.kind {
        ErrorKind::BadInput | ErrorKind::Inaccessible => note_if_unmounted(error, paths, &any_file),
        _ => error,
    }
}
