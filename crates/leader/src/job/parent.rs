//! A warm start's own copy of its parent, which an audit of its model needs.
//!
//! The parent's job may have been cancelled or deleted, or have moved on to later epochs, and an uploaded parent has no
//! job. So it is the child that keeps the parent, and takes it into the archive.

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::ModelView;

use super::Job;
use crate::cluster::Cluster;

impl Job {
    /// The fingerprint of its parent, unless that can never be written as a folder.
    pub(super) fn parent_to_archive(&self, cluster: &Cluster) -> Option<Digest> {
        let parent = self.parent.as_ref().filter(|it| it.origin.is_some())?;
        let is_lost =
            parent.objects().any(|it| cluster.is_missing(it)) && !cluster.members.may_gain_a_disk();
        self.submission.config.parent.filter(|_| !is_lost)
    }

    /// Locates its parent.
    pub fn read_parent(&self, cluster: &mut Cluster) -> Result<ModelView> {
        let found = self.parent.as_ref().and_then(|it| Some((it, it.origin.as_ref()?)));
        let Some(((parent, origin), fingerprint)) = found.zip(self.submission.config.parent) else {
            return Err(Error::not_found(format!(
                "the nodes have no whole parent of job {}",
                self.id
            )));
        };
        Ok(ModelView {
            has_earlier_data: false,
            job: self.id,
            epoch: origin.losses.len() as u32,
            fingerprint,
            config: origin.config.clone(),
            shape: parent.shape,
            data_hash: origin.data_hash,
            sources: Vec::new(),
            catalogue: cluster.locate_all(&parent.catalogue),
            schedule: cluster.locate(parent.schedule),
            blocks: cluster.locate_all(&parent.blocks),
            losses: origin.losses.clone(),
        })
    }
}
