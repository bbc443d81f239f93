//! The step that fetches sections of an exchange's sources while others are still being made.

use std::{collections::BTreeMap, ops::Range};

use futures::{StreamExt, stream};
use rotamax_base::Digest;
use rotamax_ingest::sections::{index_range, read_offsets};
use rotamax_wire::{Failure, Peer, Prefetch};

use super::{StepContext, prefetched::Prefetched, time_spent::Activity};
use crate::peer_client::staggered;

/// A band is fetched in up to this many parts, each of which is freed as soon as steps have read it.
const MOST_PARTS: u64 = 8;
/// But a part is worth a call only if it has this much.
const LEAST_PART_BYTES: u64 = 256 << 10;
/// A call has the sections of at most this many sources, because it is wasted if the step is stopped meanwhile.
const MOST_SOURCES: usize = 64;

/// Fetches the sections that other nodes have, as far as there is memory to spare. A later step reads whatever
/// this has not got, and reports why if that fails too.
pub(super) async fn prefetch(cx: &StepContext<'_>, step: &Prefetch) -> Result<(), Failure> {
    let mut by_node = BTreeMap::new();
    for at in step.waves.iter().flat_map(|wave| wave.iter()) {
        let (_, sources) = by_node.entry(&at.peer.name).or_insert((&at.peer, Vec::new()));
        sources.extend(at.objects.iter().map(|it| it.1));
    }
    let others = by_node.values().filter(|(peer, _)| !cx.ingester.peers.is_this_node(peer));
    let fetches = others.map(async |(peer, sources)| {
        for sources in sources.chunks(MOST_SOURCES) {
            fetch_band(cx, peer, sources, step.sections.clone()).await?;
        }
        Some(())
    });
    let at_once = cx.ingester.threads as usize + 1;
    stream::iter(staggered(fetches, cx.token)).buffer_unordered(at_once).count().await;
    Ok(())
}

async fn fetch_band(
    cx: &StepContext<'_>,
    peer: &Peer,
    sources: &[Digest],
    band: Range<u32>,
) -> Option<()> {
    let (memory, peers, index) =
        (&cx.ingester.memory, &cx.ingester.peers, index_range(band.clone()));
    let index_bytes = index.end - index.start;
    let _permit = memory.cache_permit(sources.len() as u64 * (2 * index_bytes + 256))?;
    let indexes = sources.iter().map(|&source| (source, index.clone())).collect();
    let indexes = peers.read_ranges(peer, indexes).await.ok()?;
    let offsets = indexes.chunks(index_bytes as usize).map(|index| read_offsets(index).ok());
    let offsets: Vec<_> = offsets.collect::<Option<_>>()?;
    let bytes: u64 = offsets.iter().map(|own| own[band.len()] - own[0]).sum();
    let parts = (bytes / LEAST_PART_BYTES).clamp(1, MOST_PARTS) as usize;
    let part_sections = band.len().div_ceil(parts).max(1);
    for start in (0..band.len()).step_by(part_sections) {
        let end = band.len().min(start + part_sections);
        let part = sources.iter().zip(&offsets).map(|(&source, own)| (source, &own[start..=end]));
        let part = Vec::from_iter(part);
        let permit = memory.cache_permit(Prefetched::memory_bytes(&part))?;
        let ranges = part.iter().map(|&(source, own)| (source, own[0]..own[end - start]));
        let bytes = peers.read_ranges(peer, ranges.collect()).await.ok()?;
        cx.spent.add_bytes(Activity::Gathering, bytes.len() as u64);
        let sections = band.start + start as u32..band.start + end as u32;
        let prefetched = Prefetched::new(sections, bytes, &part);
        cx.ingester.notes.keep_prefetched(memory.evictable(prefetched, permit));
    }
    Some(())
}
