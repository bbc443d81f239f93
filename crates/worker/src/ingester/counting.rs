//! The steps that count terms. One fetches sections of term lists while pieces are still being parsed, and the
//! other counts a shard.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::{StreamExt, stream};
use rotamax_base::Error;
use rotamax_ingest::{
    count_terms,
    sections::{index_range, read_offsets},
};
use rotamax_wire::{CountTerms, Failure, FetchTermLists, Object, SourcesAt};

use super::{StepContext, fetched_lists::FetchedLists, sources::SourceReader};
use crate::{
    memory::{Evictable, Need},
    peer_client::staggered,
};

/// Fetches the lists that other nodes have, as far as there is memory to spare. A shard reads whatever this has
/// not got, and reports why if that fails too.
pub(super) async fn fetch(cx: &StepContext<'_>, step: &FetchTermLists) -> Result<(), Failure> {
    let others = step
        .waves
        .iter()
        .flat_map(|wave| wave.iter())
        .filter(|at| !cx.ingester.peers.is_this_node(&at.peer));
    let fetches = staggered(others.map(|at| fetch_from(cx, at, step.buckets.clone())), cx.token);
    let at_once = cx.ingester.threads as usize + 1;
    let mut fetches = stream::iter(fetches).buffer_unordered(at_once);
    while let Some(fetched) = fetches.next().await {
        fetched.into_iter().for_each(|it| cx.ingester.notes.keep_lists(it));
    }
    Ok(())
}

async fn fetch_from(
    cx: &StepContext<'_>,
    at: &SourcesAt,
    buckets: Range<u32>,
) -> Option<Arc<Evictable<FetchedLists>>> {
    let (memory, peers) = (&cx.ingester.memory, &cx.ingester.peers);
    let (index, digests) = (index_range(buckets.clone()), || at.objects.iter().map(|it| it.1));
    let index_bytes = index.end - index.start;
    let mut permit_bytes = at.objects.len() as u64 * (2 * index_bytes + 256);
    let indexes = {
        let _permit = memory.cache_permit(permit_bytes)?;
        peers.read_ranges(&at.peer, digests().map(|it| (it, index.clone())).collect()).await.ok()?
    };
    let (mut offsets, mut ranges, mut start) = (BTreeMap::new(), Vec::new(), 0);
    for (digest, index) in digests().zip(indexes.chunks(index_bytes as usize)) {
        let own = read_offsets(index).ok()?;
        let range = own[0]..own[buckets.len()];
        offsets.insert(digest, own.iter().map(|it| it - range.start + start).collect());
        start += range.end - range.start;
        ranges.push((digest, range));
    }
    permit_bytes += start;
    let permit = memory.cache_permit(permit_bytes)?;
    let bytes = peers.read_ranges(&at.peer, ranges).await.ok()?;
    Some(memory.evictable(FetchedLists::new(buckets, bytes, offsets), permit))
}

/// Counts the terms of one term shard over all the chunks, and saves their ranks.
pub(super) async fn count(cx: &StepContext<'_>, step: &CountTerms) -> Result<Object, Failure> {
    let (notes, sources) = (&cx.ingester.notes, &step.term_lists);
    let is_direct = sources.band_start.is_none();
    let fetched = if is_direct { notes.take_lists(&step.buckets) } else { Vec::new() };
    let by_digest = fetched.iter().flat_map(|lists| lists.lists().map(move |it| (it, lists)));
    let (by_digest, mut at_hand) = (BTreeMap::from_iter(by_digest), BTreeMap::new());
    for (position, digest) in
        notes.sources(sources.list, |_| !fetched.is_empty())?.into_iter().flat_map(|at| at.objects)
    {
        at_hand.extend(by_digest.get(&digest).map(|&lists| (position, (digest, lists.clone()))));
    }
    if !at_hand.is_empty() {
        let (fetched, all) = (at_hand.len(), sources.positions.len());
        tracing::debug!(target: "decisions", "counting a shard with {fetched} of {all} lists fetched");
    }

    let reader = SourceReader::new(cx.ingester, cx.token, sources, &cx.stalls.reports);
    let reader = reader.skipping(at_hand.keys().copied().collect());
    let indexes = reader.indexes(step.buckets.clone()).await?;
    let list_bytes =
        indexes.memory_bytes() + (at_hand.len() * (16 * step.buckets.len() + 128)) as u64;
    cx.reserve(list_bytes)?;
    let gathered = reader.gather(indexes, &cx.ingester.read_turns).await?;

    let (own, permit) = (step.clone(), cx.permit.clone());
    let count = move || {
        let mut others = gathered.by_source().into_iter();
        let lists = own.term_lists.positions.map(|position| match at_hand.get(&position) {
            Some((digest, lists)) => Some(lists.sections(*digest, own.buckets.clone())),
            None => others.next(),
        });
        let lists: Option<Vec<_>> = lists.collect();
        let lists = lists.ok_or_else(|| Error::unavailable("a term list's place is not known"))?;
        let ask = |bytes| permit.set(Need::Fixed, list_bytes + bytes);
        count_terms(&lists, &own.options, own.plan, ask)
    };
    let ranks = cx.compute(count).await;
    cx.save(ranks.map_err(|error| cx.permit.take_shortage().unwrap_or(error.into()))?, &step.to)
        .await
}
