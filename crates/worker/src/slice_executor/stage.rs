//! Runs a stage, saves the class blocks that a lap's last stage has made, and combines the parts of
//! a split lap.

use std::{sync::Arc, time::Duration};

use rotamax_algorithm::{ClassBlock, Combiner, LapPart, LapRunner, MassList};
use rotamax_base::{Buffer, Error, Result};
use rotamax_wire::{
    Combine, Destination, Failure, FencingToken, LapTiles, Object, Pull, Stage, StageEnd,
    StageInput,
};

use super::{Held, SliceExecutor, accumulator::Accumulator};

/// Scoring a row takes about this many times as long as deciding whether to score it.
const SCREENINGS_PER_SCORED_ROW: u64 = 256;

/// The class blocks that a stage has made, one for each of its laps.
pub(crate) type Output = Vec<Arc<Buffer>>;

/// What a stage's tiles have made and cost.
#[derive(Default)]
struct Made {
    /// It is left empty if the class blocks are larger than the stage's `capacity_bytes`.
    output: Output,
    bytes: u64,
    rows_scored: u64,
}

impl SliceExecutor {
    /// Runs `Task::Stage`. If it returns an error, some of the stage's mass may be in the
    /// accumulator. With [`StageEnd::NotStarted`], none is.
    pub async fn run_stage(
        &self,
        token: FencingToken,
        stage: Stage,
    ) -> Result<(StageEnd, Held<'_, Output>), Failure> {
        let accumulator = self.accumulators.get(stage.accumulator)?;
        let inputs = match self.fetch_inputs(&stage.input).await {
            Ok(inputs) => inputs,
            Err(failure) => {
                return Ok((
                    StageEnd::NotStarted(failure),
                    self.outputs.insert(token, Output::new()),
                ));
            }
        };
        let (runtime, priority) = (self.runtime.clone(), stage.priority);
        let work = move || -> Result<(Made, Duration)> {
            let began = runtime.now();
            let run = |runner: &mut LapRunner| run_laps(runner, &accumulator, &stage, inputs);
            let made = accumulator.slice().with_runner(run)?;
            Ok((made, runtime.now().saturating_sub(began)))
        };
        let (Made { output, bytes, rows_scored }, time) =
            self.cores.run_with_priority(priority, work).await?;
        self.counters.count_arithmetic(rows_scored, time);
        Ok((
            StageEnd::Ran { bytes, seconds: time.as_secs_f32() },
            self.outputs.insert(token, output),
        ))
    }

    async fn fetch_inputs(&self, input: &StageInput) -> Result<Vec<Buffer>, Failure> {
        match input {
            StageInput::Initial => Ok(Vec::new()),
            StageInput::Stored(blocks) => self.peers.fetch_many(blocks).await,
            StageInput::Output { from, stage } => {
                self.peers.pull_all(from, Pull::Output(*stage)).await
            }
        }
    }

    /// Runs `Task::Save`, which saves each class block that this node's task `stage` has made.
    pub async fn save_output(
        &self,
        token: FencingToken,
        stage: FencingToken,
        to: &[Destination],
    ) -> Result<Vec<Object>, Failure> {
        self.peers.save_many(&self.outputs.get(stage)?, to, token).await
    }

    /// Runs `Task::Combine`. Each batch of its inputs is fetched while the one before it is being
    /// added. A node may have the memory for only one such task, and the epoch then waits for each of
    /// its trips to a disk or a thread. So a lap of small blocks is read at once, and added at once.
    pub async fn combine(&self, token: FencingToken, combine: Combine) -> Result<Object, Failure> {
        let Combine { hold, class_block, start, parts, to } = combine;
        let schedule = self.slices.get(hold)?.schedule().clone();
        let has_start = start.is_some();
        let add = move |combiner: Option<Combiner<_>>, inputs: Vec<Buffer>| -> Result<_> {
            let mut blocks = inputs.into_iter().map(ClassBlock::from_buffer);
            let mut combiner = match combiner {
                Some(combiner) => combiner,
                None if has_start => {
                    Combiner::new(schedule, &blocks.next().expect("no batch is empty")?)?
                }
                None => Combiner::new(schedule.clone(), &schedule.initial_block(class_block))?,
            };
            blocks.try_for_each(|part| combiner.add(&part?))?;
            Ok(combiner)
        };
        let inputs = Vec::from_iter(start.into_iter().chain(parts));
        let batches = self.peers.batches_of(&inputs);
        let (mut combiner, mut fetched) = (None, self.peers.fetch_many(batches[0]).await?);
        for batch in &batches[1..] {
            let add = add.clone();
            // This does not wait in line with the stages, because the epoch may be waiting for it.
            let added = self.runtime.blocking(move || add(combiner, fetched));
            fetched = self.peers.fetch_many(batch).await?;
            combiner = Some(added.await?);
        }
        let block = self.runtime.blocking(move || add(combiner, fetched)?.finish()).await?;
        self.peers.save(Arc::new(block.into_buffer()), &to, token).await
    }
}

/// Runs the stage's tiles for each of its laps. `inputs` has each lap's class block, unless the
/// laps start from their initial blocks.
fn run_laps(
    runner: &mut LapRunner,
    accumulator: &Accumulator,
    stage: &Stage,
    inputs: Vec<Buffer>,
) -> Result<Made> {
    let (slice, epoch) = (accumulator.slice(), accumulator.epoch());
    let all = slice.schedule().layout().shape.example_blocks;
    let (mut made, mut inputs, mut mass) =
        (Made::default(), inputs.into_iter(), MassList::default());
    for &tiles in &stage.laps {
        let LapTiles { class_block, part, first, .. } = tiles;
        let block = match (&stage.input, inputs.next()) {
            (StageInput::Initial, _) => slice.schedule().initial_block(class_block),
            (_, Some(bytes)) => ClassBlock::from_buffer(bytes)?,
            (_, None) => return Err(Error::damaged("a stage was sent too few class blocks")),
        };
        runner.open(LapPart { epoch, class_block, part }, &block)?;
        drop(block);
        if runner.next_example_block() != Some(first) {
            return Err(Error::damaged(format!(
                "class block {class_block} is not at example block {first}, where the stage starts"
            )));
        }
        for example_block in tiles.example_blocks(all) {
            if accumulator.is_released() {
                return Err(Error::fenced(
                    "the stage has stopped, because its accumulator was released",
                ));
            }
            let examples = slice.examples(example_block);
            mass.clear();
            runner.run_tile(examples, accumulator.normalizers(example_block), &mut mass);
            for (_, found) in mass.tiles() {
                made.rows_scored +=
                    found.len() as u64 + 1 + examples.rows() as u64 / SCREENINGS_PER_SCORED_ROW;
                if stage.counts {
                    accumulator.add(class_block, example_block, found);
                }
            }
        }
        let block = runner.close().into_buffer();
        made.bytes += block.len() as u64;
        made.output.push(Arc::new(block));
        if made.bytes > stage.capacity_bytes {
            made.output.clear();
        }
    }
    Ok(made)
}
