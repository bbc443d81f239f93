//! Tracks the merges at the end of an epoch, in which each slice's accumulators are added up to
//! make the next normalizers.
//!
//! The replicas of a slice share that work. Each merge takes some consecutive example blocks,
//! fetches the other replicas' mass for them, and saves one shard of normalizers.

use std::ops::Range;

use rotamax_algorithm::LossSum;
use rotamax_base::{Error, Result};
use rotamax_wire::{Merge, MergeEnd, NormalizerShard, Object};

use crate::{
    cluster::Cluster,
    tasks::{Fault, TaskHandle},
};

#[derive(Default)]
struct Slice {
    example_blocks: Range<u32>,
    /// The merges under way, each with its example blocks.
    running: Vec<(Range<u32>, TaskHandle<Merge>)>,
    /// The shards that are saved, each with the loss of its rows.
    merged: Vec<(NormalizerShard, LossSum)>,
}

impl Slice {
    fn merged_blocks(&self) -> usize {
        self.merged.iter().map(|(shard, _)| shard.blocks.len()).sum()
    }
}

/// For each slice, which example blocks have been merged and which are being merged.
pub(super) struct Merges(Vec<Slice>);

impl Merges {
    pub fn new(cut: &[Range<u32>]) -> Self {
        let slice =
            |blocks: &Range<u32>| Slice { example_blocks: blocks.clone(), ..Slice::default() };
        Self(cut.iter().map(slice).collect())
    }

    pub fn is_merged(&self, slice: usize) -> bool {
        self.0[slice].merged_blocks() == self.0[slice].example_blocks.len()
    }

    /// Whether some of the slice's example blocks are neither merged nor being merged.
    pub fn has_gaps(&self, slice: usize) -> bool {
        let slice = &self.0[slice];
        let running: usize = slice.running.iter().map(|(blocks, _)| blocks.len()).sum();
        slice.merged_blocks() + running < slice.example_blocks.len()
    }

    pub fn is_idle(&self) -> bool {
        self.0.iter().all(|slice| slice.running.is_empty())
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.0.iter().flat_map(|slice| &slice.merged).map(|(shard, _)| &shard.object)
    }

    /// The shards in order, and the epoch's loss, once every slice is merged.
    pub fn result(&self) -> Option<(Vec<NormalizerShard>, LossSum)> {
        if !(0..self.0.len()).all(|slice| self.is_merged(slice)) {
            return None;
        }
        let (mut shards, mut loss) = (Vec::new(), LossSum::default());
        for (shard, part) in self.0.iter().flat_map(|slice| &slice.merged) {
            shards.push(shard.clone());
            loss.add(*part);
        }
        shards.sort_by_key(|shard| shard.blocks.start);
        Some((shards, loss))
    }

    /// Calls `start` for the slice's example blocks that are neither merged nor being merged. It
    /// cuts them into ranges so that the whole slice would make about `shares` merges.
    pub fn start(
        &mut self,
        slice: usize,
        shares: usize,
        mut start: impl FnMut(Range<u32>) -> TaskHandle<Merge>,
    ) {
        let slice = &mut self.0[slice];
        let Range { start: mut next, end } = slice.example_blocks;
        let length = slice.example_blocks.len().div_ceil(shares) as u32;
        let merged = slice.merged.iter().map(|(shard, _)| shard.blocks.clone());
        let mut covered = Vec::from_iter(merged.chain(slice.running.iter().map(|it| it.0.clone())));
        covered.push(end..end);
        covered.sort_by_key(|blocks| blocks.start);
        for after_gap in covered {
            for first in (next..after_gap.start).step_by(length as usize) {
                let blocks = first..(first + length).min(after_gap.start);
                slice.running.push((blocks.clone(), start(blocks)));
            }
            next = after_gap.end;
        }
    }

    /// Stops the slice's running merges, because one of its accumulators is gone. Those that have
    /// finished had all the mass, so their shards are kept.
    pub fn cancel(&mut self, slice: usize) {
        self.0[slice].running.clear();
    }

    /// Collects the merges that have ended. An error means that the mass was wrongly counted, which
    /// only a bug can cause.
    pub fn poll(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) -> Result<()> {
        for slice in &mut self.0 {
            for (blocks, handle) in std::mem::take(&mut slice.running) {
                match cluster.tasks.poll(&handle) {
                    Ok(Some(MergeEnd::Merged { normalizers: object, loss })) => {
                        slice.merged.push((NormalizerShard { blocks, object }, loss));
                    }
                    Ok(Some(MergeEnd::Miscounted(how))) => return Err(Error::damaged(how)),
                    Ok(None) => slice.running.push((blocks, handle)),
                    Err(fault) => faults.push(fault),
                }
            }
        }
        Ok(())
    }

    /// Forgets the shards of which no copy is left.
    pub fn forget_lost(&mut self, cluster: &Cluster) {
        self.0
            .iter_mut()
            .for_each(|it| it.merged.retain(|(shard, _)| cluster.replicas.has(&shard.object)));
    }
}

#[cfg(test)]
mod tests {
    use rotamax_base::{ErrorKind, Variant};
    use rotamax_wire::FencingToken;

    use super::*;
    use crate::testing::{cluster_of, copy, node, object, spec};

    /// Starts merges of slice 0 on node 0, and returns their example blocks and their tokens.
    fn start(
        merges: &mut Merges,
        cluster: &mut Cluster,
        shares: usize,
    ) -> (Vec<Range<u32>>, Vec<FencingToken>) {
        let mut started = Vec::new();
        merges.start(0, shares, |blocks| {
            let (accumulator, to) =
                (FencingToken { term: 1, serial: 0 }, cluster.fixed_destination(&node(0), 1, 1));
            let merge = Merge { accumulator, blocks: blocks.clone(), sources: Vec::new(), to };
            let handle = cluster.start(&node(0), merge, 0);
            started.push((blocks, handle.token));
            handle
        });
        started.into_iter().unzip()
    }

    fn end(
        merges: &mut Merges,
        cluster: &mut Cluster,
        token: FencingToken,
        end: MergeEnd,
    ) -> Result<()> {
        cluster.tasks.finish(0, &node(0), token, Ok(Merge::wrap(end)));
        merges.poll(cluster, &mut Vec::new())
    }

    fn merged() -> MergeEnd {
        MergeEnd::Merged { normalizers: object(), loss: LossSum::default() }
    }

    #[test]
    fn only_the_example_blocks_that_have_no_shard_are_merged_again() {
        let mut cluster = cluster_of([spec(0)]);
        let mut merges = Merges::new(std::slice::from_ref(&(0..8)));
        let (blocks, tokens) = start(&mut merges, &mut cluster, 3);
        assert_eq!((blocks, merges.has_gaps(0)), (vec![0..3, 3..6, 6..8], false));
        end(&mut merges, &mut cluster, tokens[1], merged()).unwrap();
        merges.cancel(0);

        let (blocks, tokens) = start(&mut merges, &mut cluster, 4);
        assert_eq!(blocks, [0..2, 2..3, 6..8]);
        for token in tokens {
            assert!(merges.result().is_none());
            end(&mut merges, &mut cluster, token, merged()).unwrap();
        }
        let shards = merges.result().unwrap().0.into_iter().map(|shard| shard.blocks);
        assert_eq!(Vec::from_iter(shards), [0..2, 2..3, 3..6, 6..8]);

        cluster.add_copies(&node(0), vec![copy(1)]);
        merges.forget_lost(&cluster);
        assert!(merges.is_merged(0));
        cluster.drop_copies(&node(0), &[copy(1)]);
        merges.forget_lost(&cluster);
        assert!(merges.has_gaps(0));
    }

    #[test]
    fn mass_that_was_miscounted_fails_the_job() {
        let mut cluster = cluster_of([spec(0)]);
        let mut merges = Merges::new(std::slice::from_ref(&(0..8)));
        let (_, tokens) = start(&mut merges, &mut cluster, 1);
        let ended = end(&mut merges, &mut cluster, tokens[0], MergeEnd::Miscounted("twice".into()));
        assert_eq!(ended.unwrap_err().kind, ErrorKind::Damaged);
    }
}
