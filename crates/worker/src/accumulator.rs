//! One epoch on one holder: the normalizers that its tiles read, and the mass that they find.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicBool, Ordering},
};

use bytemuck::cast_slice;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use rotamax_algorithm::{Mass, Normalizer, Normalizers, Tally};
use rotamax_base::{Buffer, Sabotage};
use rotamax_protocol::{Failure, Open, Ticket};

use crate::{Node, slice::HeldSlice, transfer::staggered};

/// How often each class block's mass has been added to one example block's sum.
///
/// There is one byte for each class block. Every one must be 1 when the sum becomes normalizers.
#[derive(Clone)]
pub(crate) struct Counts(Vec<u8>);

impl Counts {
    pub fn new(class_blocks: u32) -> Self {
        Self(vec![0; class_blocks as usize])
    }

    /// Adds the bytes of another accumulator's counts. False if they are for another job.
    pub fn add(&mut self, other: &[u8]) -> bool {
        self.0
            .iter_mut()
            .zip(other)
            .for_each(|(count, other)| *count = count.saturating_add(*other));
        self.0.len() == other.len()
    }

    /// What is wrong, unless every class block is counted once.
    pub fn problem(&self) -> Option<String> {
        let class_block = self.0.iter().position(|&count| count != 1)?;
        let how = if self.0[class_block] == 0 { "not counted" } else { "counted twice" };
        Some(format!("the mass of class block {class_block} was {how}"))
    }
}

struct Sum {
    counts: Counts,
    tallies: Vec<Tally>,
}

/// The normalizers and the mass of a slice, for one epoch.
pub(crate) struct Accumulator {
    epoch: u32,
    slice: Arc<HeldSlice>,
    /// These two have an entry for each example block.
    normalizers: Vec<Normalizers>,
    sums: Vec<Mutex<Sum>>,
    is_released: AtomicBool,
}

impl Accumulator {
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn slice(&self) -> &HeldSlice {
        &self.slice
    }

    pub fn normalizers(&self, example_block: u32) -> &Normalizers {
        &self.normalizers[self.slice.place_of(example_block)]
    }

    /// Tells the stages that are running to stop after their present tile.
    pub fn release(&self) {
        self.is_released.store(true, Ordering::Relaxed);
    }

    pub fn is_released(&self) -> bool {
        self.is_released.load(Ordering::Relaxed)
    }

    /// Adds the mass of one tile.
    pub fn add(&self, class_block: u32, example_block: u32, mass: &[Mass]) {
        let mut sum = self.sums[self.slice.place_of(example_block)].lock().unwrap();
        let count = &mut sum.counts.0[class_block as usize];
        *count = count.saturating_add(1);
        Tally::add_mass(&mut sum.tallies, mass);
        if Sabotage::MassTwice.is_on() && class_block == 0 {
            Tally::add_mass(&mut sum.tallies, mass);
        }
    }

    /// The lengths of what [`Self::copy_sum`] gives.
    pub fn sum_lengths(&self, example_block: u32) -> [u64; 2] {
        let class_blocks = self.slice.schedule().layout().class_blocks();
        [
            class_blocks.into(),
            (self.slice.examples(example_block).rows() * size_of::<Tally>()) as u64,
        ]
    }

    /// The bytes of one example block's [`Counts`], and of its tallies.
    pub fn copy_sum(&self, example_block: u32) -> [Buffer; 2] {
        let sum = self.sums[self.slice.place_of(example_block)].lock().unwrap();
        [Buffer::copy_of(&sum.counts.0), Buffer::copy_of(cast_slice(&sum.tallies))]
    }
}

impl Node {
    pub(crate) async fn open_epoch(
        &self,
        ticket: Ticket,
        open: Open,
    ) -> Result<Accumulator, Failure> {
        let Open { hold, epoch, normalizers: spans } = open;
        let slice = self.tasks.slices.get(hold)?;
        self.note_epoch(slice.job(), epoch);
        let reads = staggered(spans.iter().map(|span| self.read_normalizers(span, &slice)), ticket);
        let mut read: Vec<(u32, Vec<Vec<Normalizer>>)> =
            stream::iter(reads).buffer_unordered(self.calls_at_once()).try_collect().await?;
        read.sort_by_key(|(first, _)| *first);
        let stored = Vec::from_iter(read.into_iter().flat_map(|(_, blocks)| blocks));
        assert!(
            spans.is_empty() || stored.len() == slice.blocks().len(),
            "the spans cover the slice"
        );
        let (blocks, mut stored) = (Vec::from_iter(slice.blocks()), stored.into_iter());
        let prepare_run = |run: &[u32]| {
            let run = Vec::from_iter(run.iter().map(|&block| (block, stored.next())));
            let slice = slice.clone();
            self.runtime
                .blocking(move || Vec::from_iter(run.into_iter().map(|it| prepare(&slice, it))))
        };
        let runs = blocks.chunks(blocks.len().div_ceil(self.spec.threads as usize));
        let prepared = join_all(Vec::from_iter(runs.map(prepare_run))).await;
        let (normalizers, sums) = prepared.into_iter().flatten().unzip();
        Ok(Accumulator { epoch, slice, normalizers, sums, is_released: AtomicBool::new(false) })
    }
}

/// With no `stored` normalizers, an example block has those that every job starts from.
fn prepare(
    slice: &HeldSlice,
    (block, stored): (u32, Option<Vec<Normalizer>>),
) -> (Normalizers, Mutex<Sum>) {
    let (schedule, examples) = (slice.schedule(), slice.examples(block));
    let values = stored.unwrap_or_else(|| schedule.initial_normalizers(examples));
    let counts = Counts::new(schedule.layout().class_blocks());
    let sum = Sum { counts, tallies: vec![Tally::default(); examples.rows()] };
    (Normalizers::new(examples, values), Mutex::new(sum))
}
