//! A moment of a job's real arithmetic, so that the leader knows this node's pace before it cuts
//! the slices. What is computed is thrown away.

use std::sync::Arc;

use rotamax_algorithm::{DataStats, ExampleBlock, Schedule, Tally};
use rotamax_base::{Buffer, Error};
use rotamax_protocol::{Failure, Trial};

use crate::{Node, meters};

impl Node {
    pub(crate) async fn run_trial(self: &Arc<Self>, trial: Trial) -> Result<(), Failure> {
        let lease = self.memory.lease(trial.memory_bytes).await?;
        let (stats, examples) =
            futures::try_join!(self.fetch(&trial.stats), self.fetch(&trial.example_block))?;
        let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
        let node = self.clone();
        let work = move || {
            let _lease = lease;
            let schedule = Schedule::new(&trial.config, &stats)?;
            node.time_tiles(&schedule, &ExampleBlock::from_buffer(examples)?);
            Ok(())
        };
        self.runtime.blocking(work).await
    }

    fn time_tiles(&self, schedule: &Schedule, examples: &ExampleBlock) {
        let buffer = Buffer::zeroed(schedule.layout().block_buffer_bytes as usize);
        let mut block = schedule.initial_block(0, buffer);
        let normalizers = schedule.initial_normalizers(examples);
        let mut mass = vec![Tally::default(); examples.rows()];
        let weights = meters::weights_read(examples, &block);
        // Not as a lap's first tile, which would change the units of rescaled columns each time.
        let place = schedule.layout().lap(0).nth(1).unwrap_or(0);
        let mut tile =
            || schedule.run_tile(1, &mut block, place, examples, &normalizers, &mut mass);
        // The first one is slowed by page faults.
        tile();
        let began = self.runtime.now();
        let elapsed = || self.runtime.now().saturating_sub(began);
        let tiles = (0..).take_while(|_| elapsed() < self.timeouts.trial).map(|_| tile()).count();
        let (weights, time) = (weights * tiles as u64, elapsed());
        self.counters.update(|totals| meters::add(&mut totals.arithmetic, weights, time));
    }
}
