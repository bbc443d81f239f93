//! Opens the model that a job started from, so that it can be archived or audited, and restores it.

use std::path::Path;

use rotamax_base::{Digest, Result};
use rotamax_model::{Parts, Unpacker};
use rotamax_wire::{GetParent, JobId};

use crate::{Client, Input, NewJob, export::IN_FLIGHT_BYTES, read_pin::ReadPin, upload::Upload};

/// A job's own copy of its parent. It has no normalizers.
pub struct StoredParent(ReadPin);

impl Client {
    /// Finds the model that this job started from.
    pub async fn stored_parent(&self, job: JobId) -> Result<StoredParent> {
        ReadPin::on_parent(self, job).await.map(StoredParent)
    }

    /// Returns whether some part of this job's parent is on no node that is up.
    pub async fn lacks_parent(&self, job: JobId) -> Result<bool> {
        let view = self.ask(GetParent { job }).await?;
        let mut parts = [&view.catalogue, &view.blocks]
            .into_iter()
            .flat_map(|it| it.iter())
            .chain([&view.schedule]);
        Ok(parts.any(|it| it.storage_nodes.is_empty()))
    }

    /// Uploads the `parent_folder` again, for the job that was submitted with it. That job finds the parts by their hashes.
    pub async fn restore_parent(&self, job: &NewJob) -> Result<()> {
        let Some(folder) = job.parent_folder.clone() else { return Ok(()) };
        let inputs = self.runtime.blocking(move || Input::of_parent(&folder)).await?;
        let upload = Upload::new(self, job, 0, self.runtime.random());
        upload.pinned(upload.store_again(&inputs)).await.map(drop)
    }
}

impl StoredParent {
    /// The fingerprint that the job has on record for it.
    pub fn fingerprint(&self) -> Digest {
        self.0.view().fingerprint
    }

    /// Writes its folder, as [`crate::StoredModel::export`] does.
    pub async fn export(self, out: &Path) -> Result<()> {
        self.export_within(IN_FLIGHT_BYTES, out).await
    }

    /// Does so with this much memory for class blocks.
    pub async fn export_within(self, memory_bytes: u64, out: &Path) -> Result<()> {
        let (client, view) = (self.0.client().clone(), self.0.view());
        if view.packed_files.is_empty() {
            let model = client.open_pinned(self.0).await?;
            let parts = Parts::WithoutNormalizers;
            return model.export_within(memory_bytes, out, parts, &|| ()).await.map(drop);
        }
        let mut folder = Unpacker::create(out)?;
        for index in 0..view.packed_files.len() {
            folder
                .push_piece(&self.0.fetch("its files", |view| &view.packed_files[index]).await?)?;
        }
        for index in 0..view.blocks.len() {
            let what = format!("class block {index}");
            folder.push_block(index, &self.0.fetch(&what, |view| &view.blocks[index]).await?)?;
        }
        client.runtime.blocking(move || folder.commit()).await
    }
}
