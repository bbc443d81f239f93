//! Reads the same sections of several objects together with their indexes, if they are small.
//!
//! In an exchange among hundreds of nodes, each has only some kilobytes for each other. A second call
//! to read those would cost as much as the bytes do.

use std::sync::Arc;

use rotamax_base::{Buffer, Result};
use rotamax_ingest::sections::{index_range, read_offsets};
use rotamax_runtime::Responder;
use rotamax_wire::ReadSections;

use super::{ObjectStore, Traffic, range_reader::RangeReader};
use crate::call::{CallError, Served, wait_for};

impl ObjectStore {
    /// Returns the bytes that answer the request.
    pub async fn read_sections(self: &Arc<Self>, request: ReadSections) -> Result<Buffer> {
        let store = self.clone();
        self.runtime.blocking(move || store.sections_and_indexes(&request)).await
    }

    /// Serves [`ReadSections`].
    pub async fn serve_sections(
        self: &Arc<Self>,
        mut connection: Responder<'_, ReadSections>,
        request: ReadSections,
    ) -> Served {
        let _permit = connection.keep_waiting(self.permit(Traffic::PeerRead)).await?;
        let bytes = match request.objects.iter().all(|&it| self.bytes_in_memory(it).is_some()) {
            true => self.sections_and_indexes(&request).map_err(CallError::Refused)?,
            false => wait_for(&mut connection, self.read_sections(request)).await?,
        };
        connection.reply_with_next_write(bytes.len() as u64)?;
        Ok(connection.sender.send_bytes(&bytes).await?)
    }

    /// It may block.
    fn sections_and_indexes(self: &Arc<Self>, request: &ReadSections) -> Result<Buffer> {
        let (objects, index) = (request.objects.iter(), index_range(request.sections.clone()));
        let mut indexes = vec![0; objects.len() * (index.end - index.start) as usize];
        let ranges = objects.clone().map(|&object| (object, index.clone()));
        RangeReader::new(self.clone(), ranges.collect()).fill(&mut indexes)?;
        let range = |(&object, index)| {
            read_offsets(index).map(|offsets| (object, offsets[0]..offsets[offsets.len() - 1]))
        };
        let ranges = objects.zip(indexes.chunks((index.end - index.start) as usize)).map(range);
        let mut sections = RangeReader::new(self.clone(), ranges.collect::<Result<_>>()?);
        let length =
            Some(sections.bytes_left()).filter(|&it| it <= request.most_bytes).unwrap_or(0);
        let mut bytes = Buffer::with_any_contents(length as usize + indexes.len());
        let (for_sections, for_indexes) = bytes.split_at_mut(length as usize);
        for_indexes.copy_from_slice(&indexes);
        sections.fill(for_sections).map(|()| bytes)
    }
}
