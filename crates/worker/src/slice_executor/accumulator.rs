//! What a slice replica keeps for one epoch: the normalizers that its tiles read, and the mass that
//! they find.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{
    Mass, Normalizers, PartialSum, Summing, add_packed_partial_sums, pack_partial_sums,
    unpack_normalizers,
};
use rotamax_base::{ArenaArray, Error, Failpoint, Result};
use rotamax_wire::{BlockRun, Failure, FencingToken, Located, NormalizerShard};

use super::{SliceExecutor, arenas::ArenaLoan, sections::Sections, slice::HeldSlice};
use crate::peer_client::staggered;

/// The mass that some class blocks have found for one example block.
#[derive(Clone)]
pub(crate) struct Sum {
    /// For each class block, how often its mass has been added.
    counts: Vec<u8>,
    /// There is one partial sum for each row.
    partial_sums: ArenaArray<PartialSum>,
    summing: Summing,
}

impl Sum {
    /// Adds another accumulator's sum for the same example block.
    pub fn add_packed(&mut self, packed: &[u8]) -> Result<()> {
        let (counts, partial_sums) = packed
            .split_at_checked(self.counts.len())
            .ok_or_else(|| Error::damaged("a replica's mass is for another job"))?;
        for (count, &other) in self.counts.iter_mut().zip(counts) {
            *count = count.saturating_add(other);
        }
        add_packed_partial_sums(&mut self.partial_sums, partial_sums, self.summing)
    }

    /// Returns the partial sums if every class block is counted exactly once. Otherwise the error
    /// says which one is not.
    pub fn complete_partial_sums(&self) -> Result<&[PartialSum], String> {
        let Some(class_block) = self.counts.iter().position(|&count| count != 1) else {
            return Ok(&self.partial_sums);
        };
        let how = if self.counts[class_block] == 0 { "not counted" } else { "counted twice" };
        Err(format!("the mass of class block {class_block} was {how}"))
    }
}

/// The normalizers and the mass of a slice, for one epoch.
pub(crate) struct Accumulator {
    epoch: u32,
    slice: Arc<HeldSlice>,
    /// `normalizers` and `sums` each have an entry for every example block of the slice.
    normalizers: Vec<Normalizers>,
    sums: Vec<Mutex<Sum>>,
    ledger: Mutex<Ledger>,
    /// It is dropped after the arrays, so that the next epoch finds it empty.
    _arenas: Arc<ArenaLoan>,
}

/// Which tiles' mass an accumulator has, in a form that is short enough to send to the leader.
#[derive(Default)]
struct Ledger {
    /// For each run of example blocks that a stage has counted, the class blocks that it counted.
    counted: BTreeMap<BlockRun, Vec<u32>>,
    /// How many stages may have added mass that is not yet listed.
    unlisted_stages: u32,
}

impl Accumulator {
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn slice(&self) -> &Arc<HeldSlice> {
        &self.slice
    }

    pub fn normalizers(&self, example_block: u32) -> &Normalizers {
        &self.normalizers[self.slice.place_of(example_block)]
    }

    /// Call it before a stage adds a class block's mass, and [`Self::end_counting`] afterwards.
    pub fn begin_counting(&self) {
        self.ledger.lock().unwrap().unlisted_stages += 1;
    }

    /// Notes the example blocks for which a stage has added a class block's mass.
    pub fn end_counting(&self, class_block: u32, runs: impl Iterator<Item = BlockRun>) {
        let ledger = &mut *self.ledger.lock().unwrap();
        runs.for_each(|run| ledger.counted.entry(run).or_default().push(class_block));
        ledger.unlisted_stages -= 1;
    }

    /// Lists the tiles whose mass it has. Call it only when no stage is running. It fails if a stage
    /// has broken off, because the accumulator is then of no use.
    pub fn counted(&self) -> Result<Vec<(BlockRun, Vec<u32>)>> {
        match &*self.ledger.lock().unwrap() {
            Ledger { counted, unlisted_stages: 0 } => Ok(counted.clone().into_iter().collect()),
            _ => Err(Error::unavailable("a stage has failed after it had added some of its mass")),
        }
    }

    /// Adds the mass of one tile.
    pub fn add(&self, class_block: u32, example_block: u32, mass: &[Mass]) {
        let mut sum = self.sums[self.slice.place_of(example_block)].lock().unwrap();
        let count = &mut sum.counts[class_block as usize];
        *count = count.saturating_add(1);
        let summing = sum.summing;
        PartialSum::add_mass(&mut sum.partial_sums, mass, summing);
        if Failpoint::MassTwice.is_on() && class_block == 0 {
            PartialSum::add_mass(&mut sum.partial_sums, mass, summing);
        }
    }

    /// Returns a copy of one example block's sum.
    pub fn sum(&self, example_block: u32) -> Sum {
        self.sums[self.slice.place_of(example_block)].lock().unwrap().clone()
    }

    /// Returns each of these example blocks' sums, in the form that [`Sum::add_packed`] takes.
    pub fn packed_sums(&self, blocks: Range<u32>) -> Vec<Vec<u8>> {
        let mut bytes = Vec::new();
        let pack = |block| {
            let sum = self.sums[self.slice.place_of(block)].lock().unwrap();
            bytes.clone_from(&sum.counts);
            pack_partial_sums(&sum.partial_sums, &mut bytes);
            bytes.clone()
        };
        blocks.map(pack).collect()
    }
}

/// An example block's number, and its part of an accumulator.
type Prepared = (u32, (Normalizers, Mutex<Sum>));

impl SliceExecutor {
    /// Makes an accumulator with no mass. Each shard of normalizers is unpacked as soon as it has
    /// arrived.
    pub(super) async fn new_accumulator(
        &self,
        token: FencingToken,
        slice: Arc<HeldSlice>,
        epoch: u32,
        shards: &[NormalizerShard<Located>],
    ) -> Result<Accumulator, Failure> {
        let held = slice.blocks();
        let mut runs: Vec<(Range<u32>, Option<&NormalizerShard<Located>>)> = Vec::new();
        for shard in shards {
            runs.extend(held.intersect(shard.blocks.clone()).map(|blocks| (blocks, Some(shard))));
        }
        for Range { start, end } in held.ranges().filter(|_| shards.is_empty()) {
            let length = held.count().div_ceil(self.threads);
            let run = |first: u32| (first..end.min(first + length), None);
            runs.extend((start..end).step_by(length as usize).map(run));
        }
        let arenas = Arc::new(slice.lend_arenas());
        let runs = runs
            .into_iter()
            .flat_map(|(blocks, shard)| slice.by_part(blocks).map(move |it| (it, shard)));
        let runs = Vec::from_iter(runs)
            .into_iter()
            .map(|(blocks, shard)| self.prepare_run(&slice, &arenas, epoch, blocks, shard));
        let runs =
            stream::iter(staggered(runs, token)).buffer_unordered(self.peers.calls_at_once());
        let mut prepared: Vec<Prepared> = runs.try_concat().await?;
        prepared.sort_by_key(|&(block, _)| held.place_of(block));
        assert!(prepared.iter().map(|it| it.0).eq(held.blocks()), "the shards cover the slice");
        let (normalizers, sums) = prepared.into_iter().map(|(_, parts)| parts).unzip();
        Ok(Accumulator {
            epoch,
            slice,
            normalizers,
            sums,
            ledger: Mutex::default(),
            _arenas: arenas,
        })
    }

    /// Makes the accumulator's entries for some consecutive example blocks. With no `shard`, they
    /// get the normalizers that every job starts from.
    async fn prepare_run(
        &self,
        slice: &Arc<HeldSlice>,
        arenas: &Arc<ArenaLoan>,
        epoch: u32,
        blocks: Range<u32>,
        shard: Option<&NormalizerShard<Located>>,
    ) -> Result<Vec<Prepared>, Failure> {
        let stored = match shard {
            Some(shard) => Some(Sections::read(&self.peers, shard, blocks.clone()).await?),
            None => None,
        };
        let part = slice.open(blocks.start).await?;
        let (slice, arenas) = (slice.clone(), arenas.clone());
        let prepare = move |(place, block)| {
            let (schedule, examples, arenas) =
                (slice.schedule(), part.examples(block), arenas.get());
            let values = match &stored {
                Some(sections) => unpack_normalizers(sections.get(place)?, examples.rows())?,
                None => schedule.initial_normalizers(examples),
            };
            let counts = vec![0; schedule.layout().class_blocks() as usize];
            let partial_sums = arenas.partial_sums.zeroed(examples.rows());
            let sum = Sum { counts, partial_sums, summing: schedule.summing(epoch) };
            Ok((block, (Normalizers::new(examples, &values, &arenas.normalizers), Mutex::new(sum))))
        };
        let prepare_all = move || blocks.enumerate().map(prepare).collect::<Result<_>>();
        Ok(self.runtime.blocking(prepare_all).await?)
    }
}
