//! Runs a stage: the next tiles of a batch's legs for which this node has the example blocks.

use std::{ops::Range, sync::Arc, time::Duration};

use rotamax_algorithm::{ClassBlock, LapPart, LapRunner, MassList};
use rotamax_base::{Error, Result};
use rotamax_planner::hop_core_seconds;
use rotamax_wire::{BlockRun, Failure, LapPosition, Leg, Spent};

use super::{
    Rotation,
    batch::{Batch, Lap},
    router::Demand,
};
use crate::slice_executor::{accumulator::Accumulator, slice::Part};

/// Scoring a row takes about this many times as long as deciding whether to score it.
const SCREENINGS_PER_SCORED_ROW: u64 = 256;

/// What a hop adds to the time of a lap, besides its processor time and any wait for a thread.
const HOP_SECONDS: f64 = 1e-3;
/// Combining a split lap takes about this share of the time of one of its parts.
const COMBINING_SHARE: f64 = 0.5;

impl Rotation {
    /// The example block of a leg's next tile.
    fn next_example_block(&self, leg: &Leg) -> u32 {
        let (layout, LapPosition { class_block, part, tile }) = (self.layout(), leg.at);
        let first = layout.tiles(class_block, part).next().expect("a part has a tile");
        (first + tile) % layout.shape.example_blocks
    }

    /// How many example blocks of this node's run a leg would meet in a row, if it went on for ever.
    pub(super) fn blocks_ahead(&self, leg: &Leg) -> u32 {
        let held = self.epoch.slice().blocks();
        if held.count() == self.layout().shape.example_blocks {
            return held.count();
        }
        held.place_of(self.next_example_block(leg)).map_or(0, |place| held.count() - place)
    }

    /// How many tiles a leg runs here. Unless it can end here, it leaves the run's last `left_blocks` to a successor.
    fn tiles_here(&self, leg: &Leg, left_blocks: u32) -> u32 {
        match self.blocks_ahead(leg) {
            ahead if ahead >= leg.tiles_left() => leg.tiles_left(),
            ahead => ahead.saturating_sub(left_blocks),
        }
    }

    /// The earliest example block of this node's run at which one of a batch's legs has a tile to run.
    fn first_block_here(&self, batch: &Batch) -> Option<u32> {
        let legs = batch.legs().filter(|leg| self.tiles_here(leg, 0) > 0);
        legs.map(|leg| self.next_example_block(leg))
            .min_by_key(|&it| self.epoch.slice().place_of(it))
    }

    fn expected_seconds(&self, batch: &Batch, left_blocks: u32) -> f64 {
        let seconds = |leg: &Leg| self.tiles_here(leg, left_blocks) as f32 * leg.tile_seconds;
        f64::from(batch.legs().map(seconds).sum::<f32>()) + hop_core_seconds(batch.bytes()) / 2.0
    }

    /// How many nanoseconds the epoch must last for this batch alone. The most urgent is first in every queue.
    pub(super) fn urgency(&self, batch: &Batch) -> u64 {
        let combining = |leg: &Leg| match self.layout().block(leg.at.class_block).parts {
            1 => 0.0,
            _ => COMBINING_SHARE * f64::from(leg.end) * f64::from(leg.tile_seconds),
        };
        let Demand { tiles, hop_seconds, .. } = batch.demand(0);
        let hops = f64::from(tiles / self.epoch.slice().blocks().count());
        let seconds: f64 = batch.legs().map(|leg| leg.seconds_left() + combining(leg)).sum();
        (1e9 * (seconds + hops * (HOP_SECONDS + hop_seconds))) as u64
    }

    /// How many of the run's last example blocks a batch should leave to a successor that is less busy.
    fn blocks_to_leave(&self, batch: &Batch, now: Duration) -> u32 {
        let passing = batch.legs().filter(|leg| self.blocks_ahead(leg) < leg.tiles_left());
        let ahead = passing.map(|leg| self.blocks_ahead(leg)).min();
        let Some(ahead) = ahead.filter(|_| !self.epoch.slice().is_paged()) else { return 0 };
        let is_suspected = |peer: &_| self.peers.is_suspected(peer);
        self.router.lock().unwrap().blocks_to_leave(batch.demand(ahead), now, is_suspected)
    }

    /// Adds a batch to this node's backlog, and returns the future that runs its stage. If the slices are
    /// paged, it has one for each of their parts.
    pub(super) fn run_stage(
        self: &Arc<Self>,
        batch: Batch,
    ) -> impl Future<Output = Result<Batch, Failure>> + use<> {
        let first = self.run_in_one_part(batch);
        let this = self.clone();
        async move {
            let mut batch = first.await?;
            while this.epoch.slice().is_paged()
                && this.first_block_here(&batch).is_some()
                && !*this.is_stopped.lock()
            {
                batch = this.run_in_one_part(batch).await?;
            }
            Ok(batch)
        }
    }

    fn run_in_one_part(
        self: &Arc<Self>,
        batch: Batch,
    ) -> impl Future<Output = Result<Batch, Failure>> + use<> {
        let (most_seconds, urgency) = (self.expected_seconds(&batch, 0), self.urgency(&batch));
        self.router.lock().unwrap().add_backlog(most_seconds);
        let (this, queued_at) = (self.clone(), self.runtime.now());
        async move {
            let Some(first_block) = this.first_block_here(&batch) else {
                this.router.lock().unwrap().add_backlog(-most_seconds);
                return Ok(batch);
            };
            let (rotation, accumulator) = (this.clone(), this.epoch.accumulator().await?);
            let part = accumulator.slice().open(first_block).await?;
            let work = move || {
                let (mut batch, began) = (batch, rotation.runtime.now());
                let left_blocks = rotation.blocks_to_leave(&batch, began);
                let expected_seconds = rotation.expected_seconds(&batch, left_blocks);
                let run = |runner: &mut _| {
                    rotation.run_laps(
                        runner,
                        (&accumulator, &part),
                        &mut batch,
                        (left_blocks, began),
                    )
                };
                let run = || accumulator.slice().with_runner(run);
                let ran = rotation.counters.time_work(&*rotation.runtime, run);
                let during = began..rotation.runtime.now();
                let (queued, ran_for) = (began.saturating_sub(queued_at), during.end - began);
                tracing::debug!(target: "stages", ?queued, ?ran_for, expected_seconds, "ran {batch}");
                let mut router = rotation.router.lock().unwrap();
                router.add_backlog(-most_seconds);
                router.note_stage(expected_seconds, hop_core_seconds(batch.bytes()), during);
                drop(router);
                // The batch is dropped first, so its checkpoints exist when the next plan gets its turn.
                ran.map(|()| (batch, rotation))
            };
            Ok(this.cores.run_with_priority(urgency, work).await?.0)
        }
    }

    /// Runs each lap's tiles. A leg whose class block outgrows the buffer is returned to the leader.
    fn run_laps(
        &self,
        runner: &mut LapRunner,
        data: (&Accumulator, &Part),
        batch: &mut Batch,
        (left_blocks, mut began): (u32, Duration),
    ) -> Result<()> {
        runner.set_coding(self.router.lock().unwrap().coding());
        let (mut mass, mut place) = (MassList::default(), 0);
        while place < batch.laps.len() && !*self.is_stopped.lock() {
            self.run_lap(runner, data, &mut batch.laps[place], &mut mass, (left_blocks, began))?;
            began = self.runtime.now();
            if batch.room.grow_to(batch.bytes()) {
                place += 1;
            } else {
                let leg = batch.laps.remove(place).leg;
                let room_bytes = self.layout().max_transfer_bytes(leg.at.class_block);
                self.outbox.give_back([Leg { room_bytes, ..leg }], None);
            }
        }
        Ok(())
    }

    /// Runs one lap's tiles, or fewer if the rotation is stopped meanwhile, and updates its leg.
    fn run_lap(
        &self,
        runner: &mut LapRunner,
        (accumulator, blocks): (&Accumulator, &Part),
        Lap { leg, block }: &mut Lap,
        mass: &mut MassList,
        (left_blocks, began): (u32, Duration),
    ) -> Result<()> {
        let slice = accumulator.slice();
        let LapPosition { class_block, part, tile: first_tile } = leg.at;
        let (first_block, count) =
            (self.next_example_block(leg), self.tiles_here(leg, left_blocks));
        if count == 0 || !blocks.has(first_block) {
            return Ok(());
        }
        let count = count.min(slice.blocks_in_part(first_block));
        let input = match block.take() {
            Some(bytes) => ClassBlock::from_buffer(Arc::unwrap_or_clone(bytes))?,
            None => slice.schedule().initial_block(class_block),
        };
        runner.open(LapPart { epoch: accumulator.epoch(), class_block, part }, &input)?;
        drop(input);
        if runner.next_example_block() != Some(first_block) {
            return Err(Error::damaged(format!(
                "class block {class_block} is not at example block {first_block}, where the stage \
                 starts"
            )));
        }
        let (all, mut rows_scored) = (self.layout().shape.example_blocks, 0);
        accumulator.begin_counting();
        for example_block in (first_block..first_block + count).map(|block| block % all) {
            let examples = blocks.examples(example_block);
            mass.clear();
            runner.run_tile(examples, accumulator.normalizers(example_block), mass);
            for (_, found) in mass.tiles() {
                rows_scored +=
                    found.len() as u64 + 1 + examples.rows() as u64 / SCREENINGS_PER_SCORED_ROW;
                if leg.counts.iter().any(|tiles| tiles.contains(&leg.at.tile)) {
                    accumulator.add(class_block, example_block, found);
                }
            }
            leg.at.tile += 1;
            if *self.is_stopped.lock() {
                break;
            }
        }
        let block_of = |tile: u32| first_block + tile - first_tile;
        let run_of = |it: Range<u32>| BlockRun::new(block_of(it.start)..block_of(it.end), all);
        let counted = take_counted(leg).into_iter().map(run_of);
        accumulator.end_counting(class_block, counted.clone());
        counted.for_each(|run| self.outbox.note_counted(run));

        if leg.saves || leg.tiles_left() > 0 {
            *block = Some(Arc::new(runner.close().into_buffer()));
        }
        let time = self.runtime.now().saturating_sub(began);
        self.counters.count_arithmetic(rows_scored, time);
        let bytes = block.as_ref().map_or(0, |block| block.len() as u64);
        self.note_cost(leg, leg.at.tile - first_tile, time.as_secs_f32(), bytes);
        Ok(())
    }

    /// Adds a stage to a leg's totals. Its next stage gets half as much room again as its output took.
    fn note_cost(&self, leg: &mut Leg, tiles: u32, seconds: f32, bytes: u64) {
        let bound_bytes = self.layout().max_transfer_bytes(leg.at.class_block);
        leg.room_bytes = leg.room_bytes.max(bound_bytes.min(bytes + bytes / 2));
        let usual_seconds = seconds * self.standing.lock().speed;
        leg.spent.add(Spent {
            stages: 1,
            tiles,
            seconds,
            usual_seconds,
            bytes,
            largest_bytes: bytes,
        });
        self.epoch.note_output(bytes);
    }
}

/// Removes from [`Leg::counts`] the tiles that the leg has passed, and returns them.
fn take_counted(leg: &mut Leg) -> Vec<Range<u32>> {
    let reached = leg.at.tile;
    let passed = leg.counts.iter().map(|tiles| tiles.start..tiles.end.min(reached));
    let passed = passed.filter(|tiles| !tiles.is_empty()).collect();
    leg.counts.iter_mut().for_each(|tiles| tiles.start = tiles.start.max(reached));
    leg.counts.retain(|tiles| !tiles.is_empty());
    passed
}
