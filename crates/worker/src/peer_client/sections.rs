//! Finds where some sections lie in a storage node's objects, and reads them in the same call if they are small.

use std::ops::Range;

use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_ingest::sections::{index_range, read_offsets};
use rotamax_wire::{Failure, Peer, ReadSections, limits::MAX_SECTION_BYTES};

use super::{PeerClient, blame};

/// What [`PeerClient::find_sections`] returns.
pub(crate) struct FoundSections {
    /// For each object, the offsets at which the sections start, and that at which the last one ends.
    pub offsets: Vec<Vec<u64>>,
    /// If they have been read, this begins with the sections end to end.
    pub bytes: Option<Buffer>,
}

impl PeerClient {
    /// Reads the indexes of these `sections` of the `objects`. It may read the sections too, if they take no more
    /// than `most_bytes`, which is at most [`MAX_SECTION_BYTES`].
    pub async fn find_sections(
        &self,
        storage_node: &Peer,
        objects: Vec<Digest>,
        sections: Range<u32>,
        most_bytes: u64,
    ) -> Result<FoundSections, Failure> {
        let index = index_range(sections.clone());
        let index_bytes = (index.end - index.start) as usize;
        let all_index_bytes = objects.len() * index_bytes;
        let is_slow = self.slow.turn_of(storage_node).is_some();
        let read = if all_index_bytes as u64 > MAX_SECTION_BYTES || is_slow {
            let ranges = objects.iter().map(|&object| (object, index.clone()));
            self.read_ranges(storage_node, ranges.collect()).await?
        } else {
            let request = ReadSections { objects, sections, most_bytes };
            let read = match self.is_this_node(storage_node) {
                true => self.store.read_sections(request).await,
                false => {
                    let read =
                        self.call_for_sections(storage_node, request, all_index_bytes as u64);
                    self.unless_suspected(storage_node, read).await
                }
            };
            read.map_err(|error| blame(storage_node, error))?
        };
        let (sections, indexes) = read.split_at(read.len() - all_index_bytes);
        let offsets: Vec<_> =
            indexes.chunks(index_bytes).map(read_offsets).collect::<Result<_>>()?;
        let length: u64 = offsets.iter().map(|it| it[it.len() - 1] - it[0]).sum();
        Ok(FoundSections { offsets, bytes: (sections.len() as u64 == length).then_some(read) })
    }

    async fn call_for_sections(
        &self,
        storage_node: &Peer,
        request: ReadSections,
        index_bytes: u64,
    ) -> Result<Buffer> {
        let (began, lengths) = (self.runtime.now(), index_bytes..=index_bytes + request.most_bytes);
        let (mut call, length) = self.dialer.open(storage_node, request).await?;
        if !lengths.contains(&length) {
            return Err(Error::damaged(format!(
                "it offers {length} bytes in place of {lengths:?}"
            )));
        }
        let mut bytes = Buffer::with_any_contents(length as usize);
        let note = |_: &Error| self.slow.note_broken_read(storage_node, began);
        call.receiver.receive_bytes(&mut bytes).await.inspect_err(note)?;
        call.end();
        Ok(bytes)
    }
}
