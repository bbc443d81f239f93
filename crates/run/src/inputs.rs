//! The version of a run's inputs: its files, and the model that it starts from.

use std::{
    collections::BTreeSet,
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rotamax_base::{Digest, Error, ErrorKind, Result, address::is_address};
use rotamax_model::{ModelWriter, SavedBlocks};
use rotamax_server::RunningNode;
use rotamax_sources::{Part, Survey, any_file, identify_training_files, note_if_unmounted};
use rotamax_wire::PinnedFiles;
use serde::{Deserialize, Serialize};

use crate::{Order, decisions::View};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inputs {
    pub files: PinnedFiles,
    pub parent: Option<Parent>,
    /// When the listing began, as the time since 1970.
    listed_at: Duration,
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
    pub fn survey(order: &Order, node: &RunningNode) -> Result<Self> {
        order.check_local_paths()?;
        ModelWriter::check_destination(order.out())?;
        let parent = |path: &String| {
            Parent::at(Path::new(path))
                .map_err(|it| doubting_mounts(it, std::slice::from_ref(path)))
        };
        let parent = order.warm_start.as_ref().map(parent).transpose()?;
        let listed_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let parts = list_files(order)?;
        // A link may lead out of the data, where the nodes do not follow it.
        let mut local = parts.iter().filter(|it| !is_address(Path::new(&it.name)));
        local.try_for_each(|it| node.check_readable(&it.name))?;
        Ok(Self { files: PinnedFiles::of(&parts), parent, listed_at })
    }

    /// Lists the files again, with the tables at their pinned versions, and compares.
    pub fn view(&self, order: &Order) -> Result<View> {
        let ((input, names), mut options) = (self.files.wanted(), order.job.options.clone());
        options.table_versions = input.table_versions.clone();
        let parts = identify_training_files(&order.data, &options)?;
        let is_pinned = |part: &Part| names.is_none_or(|it| it.contains(&part.name));
        let pinned = Survey::of(parts.iter().filter(|it| is_pinned(it)));
        let matches =
            (pinned.files >= input.survey.files).then_some(pinned.looks == input.survey.looks);
        // Every machine sees the same in a bucket.
        let local = parts.iter().filter(|it| !is_address(Path::new(&it.name)));
        let changed_at = |part: &Part| {
            Duration::from_nanos(part.version.map_or(0, |it| it.changed_at().max(0) as u64))
        };
        let known = BTreeSet::from_iter(
            parts.iter().filter(|it| is_pinned(it)).flat_map(|it| Path::new(&it.name).ancestors()),
        );
        let is_recent = |path: &Path| {
            let changed_at =
                |it: Metadata| Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32);
            path.symlink_metadata().is_ok_and(|it| changed_at(it) > self.listed_at)
        };
        let may_be_new = |name: &str| {
            Path::new(name).ancestors().take_while(|it| !known.contains(it)).any(is_recent)
        };
        let changes = local.map(|it| (&*it.name, is_pinned(it), changed_at(it)));
        Ok(View::of(self.listed_at, changes, matches, may_be_new))
    }
}

pub(crate) fn list_files(order: &Order) -> Result<Vec<Part>> {
    let parts = identify_training_files(&order.data, &order.job.options);
    parts.map_err(|it| doubting_mounts(it, &order.data))
}

/// Blames the volume for an error about these paths, if that may not be mounted.
pub(crate) fn doubting_mounts(error: Error, paths: &[String]) -> Error {
    match error.kind {
        ErrorKind::BadInput | ErrorKind::Inaccessible => note_if_unmounted(error, paths, &any_file),
        _ => error,
    }
}
