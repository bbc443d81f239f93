//! The objects that a job's records name, and that must therefore stay on the disks.

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{
    Object, Source,
    record::{ParentOrigin, ParentRecord},
};

use super::Job;
use crate::{cluster::Cluster, committed_epochs::Committed};

impl Job {
    /// The uploaded files that it still needs. Training rows are needed until the data set is
    /// stored, and held-out rows until they have been scored.
    pub(super) fn uploads(&self) -> impl Iterator<Item = &Object> {
        let pieces = match &self.submission.source {
            Source::Uploaded(pieces) if self.data.is_none() && self.is_active() => &pieces[..],
            _ => &[],
        };
        pieces.iter().map(|(_, object)| object).chain(self.held_out())
    }

    /// The uploaded pieces of its held-out rows, until it has been validated on them.
    pub(super) fn held_out(&self) -> impl Iterator<Item = &Object> {
        let pieces = self.submission.validation.iter().filter(|_| self.awaits_validation());
        pieces.map(|(_, object)| object)
    }

    /// Its schedule once it has one, and then the header that was made with it, if one was.
    pub(super) fn scheduled_objects(&self) -> impl Iterator<Item = &Object> {
        let header = self.progress.model_header.iter().filter(|_| self.schedule.is_some());
        self.schedule.iter().chain(header.map(|header| &header.object))
    }

    /// The objects that it keeps besides those of its epochs.
    pub(super) fn inputs(&self) -> impl Iterator<Item = &Object> {
        (self.scheduled_objects().chain(self.uploads()))
            .chain(self.data.iter().flat_map(|data| data.objects()))
            .chain(self.stand_ins().map(|(_, object)| object))
            .chain(self.parent.iter().flat_map(ParentRecord::objects))
            .chain(self.scoring_objects())
    }

    /// The objects that its records say must stay on the disks, each with its number of copies.
    pub fn kept_objects(&self) -> impl Iterator<Item = (&Object, u8)> {
        let objects = self.inputs().chain(self.committed_epochs.kept_objects());
        objects.map(|object| (object, self.submission.replicas))
    }

    /// The hashes of those objects and of the old epochs that are being read, or, if its records are
    /// damaged, all that can be found in them.
    pub fn named_digests(&self) -> impl Iterator<Item = &Digest> {
        let epochs = &self.committed_epochs;
        let pinned = epochs.read_pins.keys().filter(|&&epoch| !epochs.keeps(epoch));
        let pinned = pinned.filter_map(|&epoch| epochs.epoch(epoch)).flat_map(|it| &it.blocks);
        (self.kept_objects().map(|(object, _)| &object.digest))
            .chain(pinned.map(|block| &block.object.digest))
            .chain(self.damage.iter().flat_map(|damage| damage.named()))
    }

    /// Its model with this fingerprint, as the parent of a warm start.
    pub fn model_as_parent(&self, cluster: &Cluster, fingerprint: Digest) -> Result<ParentRecord> {
        self.check_model_is_on_nodes()?;
        let is_stored = |model: &&Committed| {
            self.committed_epochs.keeps(model.view.epoch)
                || (model.is_listed()
                    && model.blocks.iter().all(|it| cluster.replicas.has(&it.object)))
        };
        let named =
            self.committed_epochs.epochs.iter().filter(|it| it.view.fingerprint == fingerprint);
        let found = named.rev().find(is_stored).zip(self.data.as_ref()).zip(self.schedule);
        let Some(((model, data), schedule)) = found else {
            let (id, fingerprint) = (self.id, fingerprint.short());
            return Err(Error::not_found(format!("job {id} has no model {fingerprint}")));
        };
        let footprint = self.needs(data.shape).footprint;
        let most_rows = footprint.layout().blocks().iter().map(|block| block.max_features).max();
        // A row of weights takes at least three bytes.
        let stored_rows = model.blocks.iter().map(|block| block.object.bytes / 3).max();
        let epochs = self.committed_epochs.epochs.iter().take(model.view.epoch as usize);
        let losses = epochs.map(|it| it.view.loss).collect();
        let origin = ParentOrigin { config: self.config(), data_hash: data.hash, losses };
        Ok(ParentRecord {
            packed_files: Vec::new(),
            // JSON has no other numbers.
            origin: origin.losses.iter().all(|it| it.is_finite()).then(|| origin.into()),
            ignores_limits: !self.submission.config.has_limits(),
            shape: data.shape,
            most_block_rows: u64::from(most_rows.unwrap_or(0)).min(stored_rows.unwrap_or(0)) as u32,
            schedule,
            catalogue: self.progress.catalogue(data),
            catalogue_digest: Some(self.progress.catalogue_digest(data, &self.submission.config)),
            blocks: model.blocks.iter().map(|block| block.object).collect(),
        })
    }
}
