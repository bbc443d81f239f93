//! Runs the merges at the end of an epoch, in which each slice's accumulators are added up to make the
//! next normalizers.
//!
//! The replicas of a slice share that work. Each merge takes some consecutive example blocks,
//! fetches the other replicas' mass for them, and saves one shard of normalizers.

use std::{collections::BTreeMap, ops::Range};

use rotamax_algorithm::{Layout, LossSum, Normalizer};
use rotamax_base::{Error, Result};
use rotamax_planner::MAX_MERGES_PER_REPLICA;
use rotamax_wire::{Merge, MergeEnd, NormalizerShard, Object};

use super::{
    crew::{Member, ReplicaId},
    decisions::DecisionLog,
    plan::Plan,
};
use crate::{
    cluster::Cluster,
    tasks::{Fault, TaskHandle},
    training::placement::SlicePlacement,
};

/// A replica with many rows merges them in several tasks, so that its threads, its link and its
/// disk all work at once. Each task makes a shard of at least this size.
const LEAST_MERGED_BYTES: u64 = 4 << 20;

/// Which example blocks have been merged, and which are being merged.
pub(super) struct Merges {
    example_blocks: u32,
    /// The merges under way, each with its example blocks.
    running: Vec<(Range<u32>, TaskHandle<Merge>)>,
    /// The shards that are saved, each with the loss of its rows.
    merged: Vec<(NormalizerShard, LossSum)>,
    most_output_bytes: u64,
}

impl Merges {
    pub fn new(example_blocks: u32) -> Self {
        Self { example_blocks, running: Vec::new(), merged: Vec::new(), most_output_bytes: 0 }
    }

    /// Whether every example block has been merged.
    pub fn is_complete(&self) -> bool {
        let merged: usize = self.merged.iter().map(|(shard, _)| shard.blocks.len()).sum();
        merged == self.example_blocks as usize
    }

    /// The example blocks that are neither merged nor being merged, in order.
    pub fn unmerged(&self) -> Vec<Range<u32>> {
        let merged = self.merged.iter().map(|(shard, _)| &shard.blocks);
        let mut covered = Vec::from_iter(merged.chain(self.running.iter().map(|it| &it.0)));
        covered.sort_by_key(|blocks| blocks.start);
        let starts = [0].into_iter().chain(covered.iter().map(|blocks| blocks.end));
        let ends = covered.iter().map(|blocks| blocks.start).chain([self.example_blocks]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.merged.iter().map(|(shard, _)| &shard.object)
    }

    /// The most bytes of class blocks that any merging node has made in the epoch.
    pub fn most_output_bytes(&self) -> u64 {
        self.most_output_bytes
    }

    /// The shards in order, and the epoch's loss, once every slice is merged.
    pub fn result(&self) -> Option<(Vec<NormalizerShard>, LossSum)> {
        let (mut shards, mut loss) = (Vec::new(), LossSum::default());
        for (shard, part) in self.is_complete().then_some(&self.merged)? {
            shards.push(shard.clone());
            loss.add(*part);
        }
        shards.sort_by_key(|shard| shard.blocks.start);
        Some((shards, loss))
    }

    /// Has all that is unmerged merged, in the slices that have all their mass and no suspected replica.
    /// Each shard gets this many `copies`.
    pub fn start(
        &mut self,
        cluster: &mut Cluster,
        (members, placement): (&BTreeMap<ReplicaId, Member>, &SlicePlacement),
        (layout, plan): (&Layout, &Plan),
        copies: u8,
        log: DecisionLog,
    ) {
        let counted = || plan.cut().iter().enumerate().filter(|it| plan.has_counted(it.0));
        if counted().next().is_none() {
            return;
        }
        let block_bytes =
            layout.normalizers(layout.shape.rows).div_ceil(self.example_blocks.into())
                * size_of::<Normalizer>() as u64;
        for gap in self.unmerged() {
            for (number, slice) in counted() {
                let blocks = gap.start.max(slice.start)..gap.end.min(slice.end);
                let replicas = members.values().filter(|it| it.run.contains(slice.start));
                let is_suspected = |it: &Member| cluster.members[&it.peer.name].is_suspected();
                if !blocks.is_empty() && !replicas.clone().any(is_suspected) {
                    log.merging(number, !plan.dealer.has_counted_all());
                    let job =
                        SliceMerge { replicas: replicas.collect(), slice, block_bytes, copies };
                    self.running.extend(job.start(cluster, placement, blocks));
                }
            }
        }
    }

    /// Stops the running merges, because an accumulator is gone or has a new token. Those that have
    /// finished had all the mass, so their shards are kept.
    pub fn cancel(&mut self) {
        self.running.clear();
    }

    /// Collects the merges that have ended. An error means that the mass was wrongly counted, which
    /// only a bug can cause.
    pub fn poll(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) -> Result<()> {
        for (blocks, handle) in std::mem::take(&mut self.running) {
            match cluster.tasks.poll(&handle) {
                Ok(Some(MergeEnd::Merged { normalizers: object, loss, output_bytes })) => {
                    self.merged.push((NormalizerShard { blocks, object }, loss));
                    self.most_output_bytes = self.most_output_bytes.max(output_bytes);
                }
                Ok(Some(MergeEnd::Miscounted(how))) => return Err(Error::damaged(how)),
                Ok(None) => self.running.push((blocks, handle)),
                Err(fault) => faults.push(fault),
            }
        }
        Ok(())
    }

    /// Forgets the shards of which no copy is left, and returns whether there were any.
    pub fn forget_lost(&mut self, cluster: &Cluster) -> bool {
        self.merged.extract_if(.., |(shard, _)| !cluster.replicas.has(&shard.object)).count() > 0
    }
}

/// What the merges of one slice have in common.
struct SliceMerge<'a> {
    replicas: Vec<&'a Member>,
    slice: &'a Range<u32>,
    /// The size of one example block's normalizers.
    block_bytes: u64,
    copies: u8,
}

impl<'a> SliceMerge<'a> {
    /// The replicas that take turns to merge the slice, and how many merges it has.
    ///
    /// The commit waits for the slowest merge, so a straggler merges only if no other replica can. To spread the
    /// work, a small slice is merged by the replicas whose runs begin with it, if there are any. All share a large
    /// one, because a node gets mass sooner from two neighbours than as much from one.
    fn mergers(&self, is_straggler: impl Fn(&Member) -> bool) -> (Vec<&'a Member>, usize) {
        let preferring = |mut all: Vec<&'a Member>, is_preferred: &dyn Fn(&Member) -> bool| {
            if all.iter().any(|it| is_preferred(it)) {
                all.retain(|it| is_preferred(it));
            }
            all
        };
        let sound = preferring(self.replicas.clone(), &|it| !is_straggler(it));
        let first = preferring(sound.clone(), &|it| it.run.first() == self.slice.start);
        let bytes_each = self.block_bytes * self.slice.len() as u64 / first.len() as u64;
        let merges_each = (bytes_each / LEAST_MERGED_BYTES).clamp(1, MAX_MERGES_PER_REPLICA);
        let merges = merges_each as usize * first.len();
        (if merges_each > 1 { sound } else { first }, merges)
    }

    /// Shares these example blocks of the slice among its replicas, and returns their tasks.
    fn start(
        &self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        all: Range<u32>,
    ) -> Vec<(Range<u32>, TaskHandle<Merge>)> {
        let sources =
            Vec::from_iter(self.replicas.iter().map(|it| (it.peer.clone(), it.task.token)));
        let (mergers, merges) = self.mergers(|it| placement.is_straggler(&it.peer.name));
        let length = self.slice.len().div_ceil(merges);
        let turns = mergers.iter().cycle().skip(cluster.next_turn() % mergers.len());
        let start = |(first, Member { peer, task, .. }): (u32, &Member)| {
            let blocks = first..all.end.min(first + length as u32);
            // The node before this one on the hash ring usually holds the slice too. If it stores the
            // second copy, it need not fetch the normalizers when the next epoch opens.
            let before = cluster.members.predecessor(&peer.name);
            let near = sources.iter().map(|(peer, _)| &peer.name).find(|&it| Some(it) == before);
            let near = near.filter(|it| !placement.is_straggler(it)).unwrap_or(&peer.name);
            let to = cluster.fixed_destination(
                near,
                self.block_bytes * blocks.len() as u64,
                self.copies,
            );
            let merge = Merge {
                accumulator: task.token,
                blocks: blocks.clone(),
                sources: sources.clone(),
                to,
            };
            (blocks, cluster.start(&peer.name, merge, 0))
        };
        all.clone().step_by(length).zip(turns.copied()).map(start).collect()
    }
}

#[cfg(test)]
mod tests {
    use rotamax_base::{ErrorKind, Variant};
    use rotamax_wire::FencingToken;

    use super::*;
    use crate::testing::{cluster_of, copy, node, object, spec};

    /// Starts a merge of these example blocks on node 0, and has it end in this way.
    fn run(
        merges: &mut Merges,
        cluster: &mut Cluster,
        blocks: Range<u32>,
        end: Option<MergeEnd>,
    ) -> Result<()> {
        let (accumulator, to) =
            (FencingToken { term: 1, serial: 0 }, cluster.fixed_destination(&node(0), 1, 1));
        let merge = Merge { accumulator, blocks: blocks.clone(), sources: Vec::new(), to };
        let handle = cluster.start(&node(0), merge, 0);
        if let Some(end) = end {
            cluster.tasks.finish(0, &node(0), handle.token, Ok(Merge::wrap(end)));
        }
        merges.running.push((blocks, handle));
        merges.poll(cluster, &mut Vec::new())
    }

    #[test]
    fn only_the_example_blocks_that_have_no_shard_are_merged_again() {
        let (cluster, merges) = (&mut cluster_of([spec(0)]), &mut Merges::new(8));
        let merged =
            MergeEnd::Merged { normalizers: object(), loss: LossSum::default(), output_bytes: 0 };
        run(merges, cluster, 0..2, None).unwrap();
        run(merges, cluster, 3..6, Some(merged)).unwrap();
        assert_eq!(merges.unmerged(), [2..3, 6..8]);
        merges.cancel();
        assert_eq!(merges.unmerged(), [0..3, 6..8]);
        assert!(merges.result().is_none());

        cluster.add_copies(&node(0), vec![copy(1)]);
        assert!(!merges.forget_lost(cluster));
        cluster.drop_copies(&node(0), &[copy(1)]);
        assert!(merges.forget_lost(cluster));
        assert_eq!(merges.unmerged().pop(), Some(0..8));
    }

    #[test]
    fn mass_that_was_miscounted_fails_the_job() {
        let miscounted = Some(MergeEnd::Miscounted("twice".into()));
        let ended = run(&mut Merges::new(8), &mut cluster_of([spec(0)]), 0..8, miscounted);
        assert_eq!(ended.unwrap_err().kind, ErrorKind::Damaged);
    }
}
