//! A warm start's own copy of its parent, which an audit of its model needs.
//!
//! The parent's job may have been cancelled or deleted, or have moved on to later epochs, and an uploaded parent has no
//! job. So it is the child that keeps the parent, and takes it into the archive.

use rotamax_algorithm::Config;
use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{
    ModelView,
    record::{JobKey, ParentOrigin, ParentRecord},
};

use super::Job;
use crate::cluster::Cluster;

/// The last recipe whose releases did not record where a parent was from.
const LAST_RECIPE_WITHOUT_ORIGINS: u32 = 8;

impl Job {
    /// The fingerprint of its parent, if its record does not say how that was trained.
    pub fn parent_without_origin(&self) -> Option<Digest> {
        self.parent.as_ref().filter(|it| it.origin.is_none()).and(self.submission.config.parent)
    }

    /// Completes the record of its parent, with what the parent's own job knows.
    pub fn set_origin_of_parent(&mut self, cluster: &mut Cluster, origin: Box<ParentOrigin>) {
        let key = self.key(JobKey::Parent);
        if let Some(parent) = &mut self.parent {
            parent.origin = Some(origin);
            cluster.log.put(key, parent);
        }
    }

    /// Stands in for an origin that nobody knows any more. An audit of the child needs none of it. The parent's
    /// manifest then has no epochs and no data, so it cannot pass for the record of a training.
    fn unknown_origin(&self, parent: &ParentRecord) -> ParentOrigin {
        let recipe = self.submission.config.recipe.min(LAST_RECIPE_WITHOUT_ORIGINS);
        let config = Config { recipe, exact: parent.ignores_limits, ..Config::default() };
        ParentOrigin { config, data_hash: Digest([0; 32]), losses: Vec::new() }
    }

    /// The fingerprint of its parent, unless that is lost.
    pub(super) fn parent_to_archive(&self, cluster: &Cluster) -> Option<Digest> {
        let parent = self.parent.as_ref()?;
        let is_lost =
            parent.objects().any(|it| cluster.is_missing(it)) && !cluster.members.may_gain_a_disk();
        self.submission.config.parent.filter(|_| !is_lost)
    }

    /// Locates its parent.
    pub fn read_parent(&self, cluster: &mut Cluster) -> Result<ModelView> {
        let Some((parent, fingerprint)) = self.parent.as_ref().zip(self.submission.config.parent)
        else {
            return Err(Error::not_found(format!(
                "the nodes have no whole parent of job {}",
                self.id
            )));
        };
        let origin =
            parent.origin.as_deref().cloned().unwrap_or_else(|| self.unknown_origin(parent));
        Ok(ModelView {
            has_earlier_data: false,
            job: self.id,
            epoch: origin.losses.len() as u32,
            fingerprint,
            config: origin.config,
            shape: parent.shape,
            data_hash: origin.data_hash,
            sources: Vec::new(),
            catalogue: cluster.locate_all(&parent.catalogue),
            schedule: cluster.locate(parent.schedule),
            blocks: cluster.locate_all(&parent.blocks),
            packed_files: cluster.locate_all(&parent.packed_files),
            losses: origin.losses,
            batch_bytes: cluster.query_batch_bytes(),
        })
    }
}
