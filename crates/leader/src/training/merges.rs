//! The end of an epoch: each slice's accumulators are added up to make the next normalizers.
//!
//! The replicas of a slice share that work. Each takes a run of its example blocks, fetches the
//! others' mass for them, and saves one shard of normalizers.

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
    running: Vec<(Range<u32>, TaskHandle<Merge>)>,
    merged: Vec<(NormalizerShard, LossSum)>,
}

impl Slice {
    fn merged_blocks(&self) -> usize {
        self.merged.iter().map(|(shard, _)| shard.blocks.len()).sum()
    }
}

/// Which example blocks have been merged, and which are being.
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

    /// True if some of the slice's example blocks are neither merged nor being merged.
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

    /// Starts a merge for each of the slice's example blocks that has none, in about `shares` runs.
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

    /// Stops the slice's merges, because one of its accumulators is gone. Finished ones are right.
    pub fn cancel(&mut self, slice: usize) {
        self.0[slice].running.clear();
    }

    /// Takes in the merges that have ended. An error means that the mass was wrongly counted, which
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
