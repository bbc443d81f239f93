//! The step that fetches sections of an exchange's sources while others are still being made.

use std::{collections::BTreeMap, ops::Range};

use futures::{StreamExt, stream};
use rotamax_base::{Buffer, Digest};
use rotamax_wire::{Failure, Peer, Prefetch, limits::MAX_SECTION_BYTES};
use tokio::sync::Semaphore;

use super::{Ingester, StepContext, prefetched::Prefetched, time_spent::Activity};
use crate::{
    memory::MemoryPermit,
    peer_client::{FoundSections, staggered},
};

/// A band is fetched in up to this many parts, each of which is freed as soon as steps have read it.
const MOST_PARTS: u64 = 8;
/// But a part is worth a call only if it has this much.
const LEAST_PART_BYTES: u64 = 256 << 10;
/// A call has the sections of at most this many sources, because it is wasted if the step is stopped meanwhile.
const MOST_SOURCES: usize = 64;
/// A node calls this many others at once for each large read that it may have under way.
const CALLS_FOR_A_LARGE_READ: usize = 6;

/// Fetches the sections that other nodes have, as far as there is memory to spare. A later step reads whatever
/// this has not got, and reports why if that fails too.
pub(super) async fn prefetch(cx: &StepContext<'_>, step: &Prefetch) -> Result<(), Failure> {
    let mut by_node = BTreeMap::new();
    for at in step.waves.iter().flat_map(|wave| wave.iter()) {
        let (_, sources) = by_node.entry(&at.peer.name).or_insert((&at.peer, Vec::new()));
        sources.extend(at.objects.iter().map(|it| it.1));
    }
    let others = by_node.values().filter(|(peer, _)| !cx.ingester.peers.is_this_node(peer));
    let large_reads = cx.ingester.threads as usize + 1;
    let turns = &Semaphore::new(large_reads);
    let fetches = others.map(async |(peer, sources)| {
        for sources in sources.chunks(MOST_SOURCES) {
            fetch_band(cx, (peer, sources), step.sections.clone(), turns).await?;
        }
        Some(())
    });
    let at_once = cx.ingester.peers.calls_at_once().min(CALLS_FOR_A_LARGE_READ * large_reads);
    stream::iter(staggered(fetches, cx.token)).buffer_unordered(at_once).count().await;
    Ok(())
}

/// A band that is too large to come with its indexes is read in one of the `turns`.
async fn fetch_band(
    cx: &StepContext<'_>,
    (peer, sources): (&Peer, &[Digest]),
    band: Range<u32>,
    turns: &Semaphore,
) -> Option<()> {
    let (memory, peers) = (&cx.ingester.memory, &cx.ingester.peers);
    let index_bytes = sources.len() as u64 * 8 * (band.len() as u64 + 1);
    let table_bytes = 3 * index_bytes + 256 * sources.len() as u64 + 512;
    let mut permit = memory.cache_permit(table_bytes + MAX_SECTION_BYTES)?;
    let found = peers.find_sections(peer, sources.to_vec(), band.clone(), MAX_SECTION_BYTES);
    let FoundSections { offsets, bytes } = found.await.ok()?;
    let part_of = |places: Range<usize>| {
        let offsets = offsets.iter().map(|own| &own[places.start..=places.end]);
        Vec::from_iter(sources.iter().copied().zip(offsets))
    };
    if let Some(bytes) = bytes {
        let part = part_of(0..band.len());
        permit.shrink_to(Prefetched::memory_bytes(&part) + index_bytes);
        keep(cx, (band.clone(), &part), bytes, permit);
        return Some(());
    }
    permit.shrink_to(table_bytes);
    let _turn = turns.acquire().await;
    let bytes: u64 = offsets.iter().map(|own| own[band.len()] - own[0]).sum();
    let parts = (bytes / LEAST_PART_BYTES).clamp(1, MOST_PARTS) as usize;
    let part_sections = band.len().div_ceil(parts).max(1);
    for start in (0..band.len()).step_by(part_sections) {
        let end = band.len().min(start + part_sections);
        let part = part_of(start..end);
        let permit = memory.cache_permit(Prefetched::memory_bytes(&part))?;
        let ranges = part.iter().map(|&(source, own)| (source, own[0]..own[end - start]));
        let bytes = peers.read_ranges(peer, ranges.collect()).await.ok()?;
        keep(cx, (band.start + start as u32..band.start + end as u32, &part), bytes, permit);
    }
    Some(())
}

fn keep(
    cx: &StepContext<'_>,
    (sections, part): (Range<u32>, &[(Digest, &[u64])]),
    bytes: Buffer,
    permit: MemoryPermit,
) {
    cx.spent.add_bytes(Activity::Gathering, bytes.len() as u64);
    let Ingester { memory, notes, .. } = cx.ingester;
    let part = Prefetched::new(sections.clone(), bytes, part);
    let is_small = part.is_to_be_joined(&sections);
    notes.keep_prefetched(memory.evictable(part, permit));
    if is_small
        && let Some(parts) = notes.take_parts_to_join(&sections)
        && let Some(permit) = memory.cache_permit(parts.iter().map(|it| it.held_bytes()).sum())
    {
        let joined = Prefetched::joined(&Vec::from_iter(parts.iter().map(|it| &***it)));
        notes.keep_prefetched(memory.evictable(joined, permit));
    }
}
