//! Running a stage, saving what the last one has made, and combining the parts of a split lap.

use std::{sync::Arc, time::Duration};

use rotamax_algorithm::{ClassBlock, Combiner, LapPart, LapRunner, MassList};
use rotamax_base::{Buffer, Error, Result};
use rotamax_wire::{
    Combine, Destination, Failure, FencingToken, LapTiles, Object, Pull, Stage, StageEnd,
    StageInput,
};

use crate::{Node, accumulator::Accumulator, metrics};

/// Deciding whether to score a row takes about this many times less than scoring it.
const SCREENINGS_PER_SCORED_ROW: u64 = 256;

/// The class blocks that a stage has made, one for each of its laps.
pub(crate) type Output = Vec<Arc<Buffer>>;

/// What a stage's tiles have made and cost.
#[derive(Default)]
struct Made {
    /// Empty if they came to more than the stage's room.
    output: Output,
    bytes: u64,
    rows_scored: u64,
}

impl Node {
    /// An error, unlike [`StageEnd::NotStarted`], may leave some of its mass in the accumulator.
    pub(crate) async fn run_stage(
        self: &Arc<Self>,
        stage: Stage,
    ) -> Result<(StageEnd, Output), Failure> {
        let accumulator = self.tasks.accumulators.get(stage.accumulator)?;
        let inputs = match self.fetch_inputs(&stage.input).await {
            Ok(inputs) => inputs,
            Err(failure) => return Ok((StageEnd::NotStarted(failure), Output::new())),
        };
        let (node, priority) = (self.clone(), stage.priority);
        let work = move || -> Result<(Made, Duration)> {
            let began = node.runtime.now();
            let run = |runner: &mut LapRunner| run_laps(runner, &accumulator, &stage, inputs);
            let made = accumulator.slice().with_runner(run)?;
            Ok((made, node.runtime.now().saturating_sub(began)))
        };
        let (Made { output, bytes, rows_scored }, time) =
            self.cores.run_with_priority(priority, work).await?;
        self.counters.update(|totals| metrics::add(&mut totals.arithmetic, rows_scored, time));
        Ok((StageEnd::Ran { bytes, seconds: time.as_secs_f32() }, output))
    }

    async fn fetch_inputs(&self, input: &StageInput) -> Result<Vec<Buffer>, Failure> {
        match input {
            StageInput::Initial => Ok(Vec::new()),
            StageInput::Stored(blocks) => self.fetch_many(blocks).await,
            StageInput::Output { from, stage } => self.pull_all(from, Pull::Output(*stage)).await,
        }
    }

    /// Saves each class block that this node's task `stage` has made.
    pub(crate) async fn save_output(
        &self,
        token: FencingToken,
        stage: FencingToken,
        to: &Destination,
    ) -> Result<Vec<Object>, Failure> {
        self.save_many(&self.tasks.outputs.get(stage)?, to, token).await
    }

    /// The next part is fetched while the last one is being added.
    pub(crate) async fn combine(
        &self,
        token: FencingToken,
        combine: Combine,
    ) -> Result<Object, Failure> {
        let Combine { hold, class_block, start, parts, to } = combine;
        let schedule = self.tasks.slices.get(hold)?.schedule().clone();
        let start = match &start {
            Some(start) => ClassBlock::from_buffer(self.fetch(start).await?)?,
            None => schedule.initial_block(class_block),
        };
        let mut combiner = self.runtime.blocking(move || Combiner::new(schedule, &start)).await?;
        let mut next = Some(self.fetch(&parts[0]).await?);
        for index in 1..=parts.len() {
            let part = next.take().expect("it was fetched in the round before");
            let add = move || combiner.add(&ClassBlock::from_buffer(part)?).map(|()| combiner);
            // It does not queue behind stages, because the end of the epoch may be waiting for it.
            let added = self.runtime.blocking(add);
            if let Some(part) = parts.get(index) {
                next = Some(self.fetch(part).await?);
            }
            combiner = added.await?;
        }
        let block = self.runtime.blocking(move || combiner.finish()).await?;
        self.save(Arc::new(block.into_buffer()), &to, token).await
    }
}

/// With no `inputs`, every lap starts from its initial block.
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
                "class block {class_block} came from another stage"
            )));
        }
        for example_block in tiles.example_blocks(all) {
            if accumulator.is_released() {
                return Err(Error::fenced("the epoch is over on this node"));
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
