//! A model as a store needs to know it, and the store's copy of it.

use std::path::Path;

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_features::CatalogueHeader;
use rotamax_sources::{LabelMap, Location};

use crate::{
    Folder, Parts, Provenance, SavedBlocks, UnloadedFolder,
    history::{JobRequest, KeptModel, ModelStore},
    set_remains_aside,
};

/// How often a copy is written again because it has lost files meanwhile.
const MOST_REPAIRS: usize = 2;

/// What a model was made from, with its labels and its options.
pub(crate) struct Described {
    pub provenance: Provenance,
    pub header: CatalogueHeader,
}

impl Described {
    pub fn at(path: &Path) -> Result<Self> {
        let of = |manifest: &crate::Manifest, header: &CatalogueHeader| Self {
            provenance: manifest.provenance.clone(),
            header: header.clone(),
        };
        match UnloadedFolder::open(path)? {
            Some(folder) => Ok(of(folder.manifest(), folder.header())),
            None => Folder::open(path).map(|it| of(it.manifest(), it.catalogue().header())),
        }
    }

    /// What was asked of its job, beside the map of a `store`.
    pub(super) fn request(&self, store: &LabelMap) -> JobRequest {
        JobRequest::of(&self.provenance.config, &self.header, store)
    }

    /// Its classes, and the labels that it has skipped.
    pub(super) fn labels(&self) -> impl Iterator<Item = &str> + Clone {
        self.header.labels().iter().chain(&self.header.options().skip_labels).map(String::as_str)
    }
}

/// How closely a copy is looked at.
pub(super) type CopyCheck = fn(&SavedBlocks) -> Result<()>;

impl ModelStore {
    /// Fails unless the store's copy of a model opens, and passes `check`.
    pub(super) fn check_copy_of(&self, model: &KeptModel, check: CopyCheck) -> Result<()> {
        let checked = SavedBlocks::open(&self.folder_of(model)).and_then(|copy| {
            model.check_copy(copy.provenance().fingerprint).and_then(|()| check(&copy))
        });
        checked.map_err(|error| match error.kind {
            // The user has not named it, so it is no bad input.
            ErrorKind::BadInput => Error::damaged(format!(
                "the store's copy of model {} cannot be opened: {error}. If it has been deleted, promote that \
                 model again, or choose another with `rollback --to`",
                model.fingerprint.short()
            )),
            _ => error,
        })
    }

    /// Like [`Self::check_copy_of`], but it writes the copy again if `source` is that model. A copy that is not live may
    /// be deleted at any moment, even just before its entry is added.
    pub(super) fn keep_copy_of(
        &self,
        model: &KeptModel,
        source: &SavedBlocks,
        check: CopyCheck,
    ) -> Result<()> {
        let folder = self.folder_of(model);
        let can_repair =
            source.provenance().fingerprint == model.fingerprint && source.path() != folder;
        for _ in (0..MOST_REPAIRS).filter(|_| can_repair) {
            match self.check_copy_of(model, check) {
                Err(error) if error.kind != ErrorKind::Unavailable => {
                    tracing::warn!("the model is copied into the store again: {error}");
                    set_remains_aside(&folder)?;
                    source.copy_to(&folder, Parts::All)?;
                }
                checked => return checked,
            }
        }
        self.check_copy_of(model, check)
    }

    /// Removes a copy that no entry names or ever will. What cannot be removed only takes room.
    pub(super) fn discard(&self, model: &KeptModel) {
        let mut files = ["json", "html"].map(|it| self.report_on(model, it)).to_vec();
        if let Ok(folder) = Location::new(self.folder_of(model)) {
            match folder.local_path() {
                Some(path) => _ = std::fs::remove_dir_all(path),
                None => {
                    files.extend(folder.list().unwrap_or_default().iter().map(|it| folder.join(it)))
                }
            }
        }
        _ = Location::delete_all(&files);
    }
}
