//! The step that makes a job's schedule.

use std::sync::Arc;

use rotamax_algorithm::{ClassOrder, DataStats, Schedule};
use rotamax_base::{Error, Result};
use rotamax_wire::{Failure, FencingToken, Located, MakeSchedule, Scheduled};

use crate::{Node, memory::MemoryPermit};

impl Node {
    pub(crate) async fn make_schedule(
        &self,
        token: FencingToken,
        step: &MakeSchedule,
        mut permit: MemoryPermit,
    ) -> Result<Scheduled, Failure> {
        let parent = match &step.parent {
            Some(parent) => self.parent_blocks(parent, &mut permit).await?,
            None => Vec::new(),
        };
        let (stats, order) = futures::try_join!(self.fetch(&step.stats), self.fetch(&step.order))?;
        let config = step.config.clone();
        let make = move || -> Result<_> {
            let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
            let schedule =
                Schedule::new(&config, &stats, &ClassOrder::from_bytes(&order)?, &parent)?;
            Ok((schedule.to_bytes(), Arc::new(schedule.layout().clone())))
        };
        let (bytes, layout) = self.runtime.blocking(make).await?;
        Ok(Scheduled { schedule: self.save(Arc::new(bytes), &step.to, token).await?, layout })
    }

    /// The same output, for a schedule that is saved already.
    pub(crate) async fn describe_schedule(&self, schedule: &Located) -> Result<Scheduled, Failure> {
        let layout = Arc::new(self.read_schedule(schedule).await?.layout().clone());
        Ok(Scheduled { schedule: schedule.object, layout })
    }
}
