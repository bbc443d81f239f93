//! Makes a model of the files that have been delivered to a [draft](super::draft).

use std::collections::BTreeSet;

use bytemuck::cast_slice;
use rotamax_algorithm::Schedule;
use rotamax_base::{Digest, Error, Result};
use rotamax_features::CatalogueHeader;

use super::{
    Delivery, Manifest, ModelWriter, OpenDraft, Provenance, SharedFile, Stretch, commit::Commit,
    reader::another_catalogue,
};

/// Commits a model once all its files have been delivered. Dropping it removes them.
pub struct SharedWriter<'a> {
    writer: ModelWriter,
    header: &'a CatalogueHeader,
    missing: BTreeSet<SharedFile>,
    unread: Vec<Stretch>,
    found_catalogue: Option<Digest>,
    fingerprint: Digest,
}

impl<'a> SharedWriter<'a> {
    /// Begins the model with this `provenance`. `digest` is the catalogue's part of the fingerprint.
    pub fn new(
        draft: OpenDraft,
        provenance: &Provenance,
        schedule: &Schedule,
        (header, digest): (&'a CatalogueHeader, Digest),
    ) -> Self {
        let Provenance { fingerprint, epoch, data_hash, ref config, ref sources } = *provenance;
        let writer = ModelWriter::new(draft.staging, config, schedule, Some(digest), data_hash);
        let missing = SharedFile::all(header, writer.division, epoch).collect();
        let writer = writer.with_sources(sources);
        Self { writer, header, missing, unread: Vec::new(), found_catalogue: None, fingerprint }
    }

    /// Takes a file into the model.
    pub fn accept(&mut self, delivery: &Delivery) -> Result<()> {
        let (name, writer) = (delivery.file.name(self.writer.division), &mut self.writer);
        let foreign = || Error::damaged(format!("{name} belongs to another model"));
        self.missing.remove(&delivery.file).then_some(()).ok_or_else(foreign)?;
        let run = match delivery.file {
            SharedFile::Weights(number) => writer.division.class_blocks_in(number),
            _ => 0..0,
        };
        let run = run.start as usize..run.end as usize;
        let classes = writer.classes[run.clone()].iter().map(|it| Digest::of(cast_slice(it)));
        if !classes.eq(delivery.blocks.iter().map(|it| it.1)) {
            return Err(foreign());
        }
        writer.staging.adopt(&name, delivery.digest)?;
        let entries = delivery.blocks.iter().map(|it| Some(it.0));
        writer.blocks.get_mut().expect("no writer panicked").splice(run, entries);
        self.found_catalogue = self.found_catalogue.or(delivery.catalogue_digest);
        self.unread.extend_from_slice(&delivery.unread);
        Ok(())
    }

    /// Notes that these have been read back.
    pub fn confirm(&mut self, read: &[Stretch]) {
        self.unread.retain(|it| !read.contains(it));
    }

    /// Puts the model in place, if its files have its fingerprint and `last_check` then passes. `when_in_place` is called
    /// before the former model is cleared away, and the commit may still fail after that.
    pub fn commit(
        self,
        losses: &[f64],
        last_check: &dyn Fn() -> Result<()>,
        when_in_place: &dyn Fn(),
    ) -> Result<Manifest> {
        let is_whole = self.missing.is_empty() && self.unread.is_empty();
        let Some(found) = self.found_catalogue.filter(|_| is_whole) else {
            return Err(Error::internal("some of the model's files have not been read back"));
        };
        let check = |_: &_, manifest: &Manifest| {
            let is_right = manifest.provenance.fingerprint == self.fingerprint
                && manifest.belongs_with(self.header, || found);
            is_right.then_some(()).ok_or_else(another_catalogue)
        };
        self.writer.commit_after(losses, check, Commit { last_check, when_in_place })
    }
}
