//! One attempt at a model whose files are written by several processes at once, on any machines.
//!
//! One process has the [`OpenDraft`]. Others deliver files to it, each through a [`Courier`](super::Courier), and read them
//! back, or leave that to be shared out in [stretches](super::Stretch). The first then commits the model with a
//! [`SharedWriter`](super::SharedWriter), as any writer does.
//!
//! **Each file of a draft must be left to one process, once.** If that fails, the whole draft is dropped. So a late
//! process can only touch a draft that will never be committed.

use std::path::Path;

use rotamax_base::{Digest, Result};
use serde::{Deserialize, Serialize};

use super::{
    Division, Manifest, SavedBlocks, SharedFile,
    in_bucket::InBucket,
    staging::{DraftOwner, Durability, Staging},
};

/// The random name of one attempt at a model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelDraft(pub(super) String);

impl ModelDraft {
    /// Fails unless the model at `destination`, where this draft has been committed, has this fingerprint, and its
    /// manifest matches its checksums. Those are the two files that are not delivered.
    pub fn check_in_place(&self, destination: &Path, fingerprint: Digest) -> Result<()> {
        let found =
            InBucket::at(destination).and_then(|it| it.manifest_if_current(&self.0).ok()?);
        match found.and_then(|it| Manifest::parse(&it).ok()) {
            Some(manifest) if manifest.provenance.fingerprint == fingerprint => Ok(()),
            _ => SavedBlocks::open(destination)?.check_is(fingerprint),
        }
    }
}

/// A place to which files can be delivered. Dropping it removes all that have been.
pub struct OpenDraft {
    pub(super) staging: Staging,
    name: ModelDraft,
}

impl OpenDraft {
    /// `destination` is as for [`ModelWriter::create`](super::ModelWriter::create).
    pub fn begin(destination: &Path, owner: DraftOwner) -> Result<Self> {
        let mut staging = Staging::begin_for(destination, Durability::Synced, Some(owner))?;
        Ok(Self { name: ModelDraft(staging.share()?), staging })
    }

    /// Returns where the files are to be delivered.
    pub fn name(&self) -> &ModelDraft {
        &self.name
    }

    /// Fails if this process could not commit the draft. Ask while the files are being delivered.
    pub fn check_writable(&self) -> Result<()> {
        self.staging.check_writable()
    }

    /// For a draft that was begun long ago. Returns false if another model has been put at the destination since, or
    /// one of the `delivered` files has gone. The draft is then of no use.
    pub fn renew(&mut self, delivered: &[SharedFile], division: Division) -> Result<bool> {
        self.staging.renew(&Vec::from_iter(delivered.iter().map(|it| it.name(division))))
    }
}
