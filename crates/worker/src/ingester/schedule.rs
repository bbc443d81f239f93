//! The steps that make a job's schedule, or read one that was saved, and tell the leader its
//! layout.

use std::sync::Arc;

use rotamax_algorithm::{ClassOrder, DataStats, Schedule};
use rotamax_base::{Error, Result};
use rotamax_wire::{Failure, MakeSchedule, ReadSchedule, Scheduled};

use super::{StepContext, inherit::parent_blocks};

/// Makes and saves the schedule. For a warm start, it follows the parent's class blocks.
pub(super) async fn make(cx: &StepContext<'_>, step: &MakeSchedule) -> Result<Scheduled, Failure> {
    let parent = match &step.parent {
        Some(parent) => parent_blocks(cx, parent).await?,
        None => Vec::new(),
    };
    let (stats, order) = futures::try_join!(cx.fetch(&step.stats), cx.fetch(&step.order))?;
    let config = step.config.clone();
    let make = move || -> Result<_> {
        let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
        let schedule = Schedule::new(&config, &stats, &ClassOrder::from_bytes(&order)?, &parent)?;
        Ok((schedule.to_bytes(), Arc::new(schedule.layout().clone())))
    };
    let (bytes, layout) = cx.compute(make).await?;
    Ok(Scheduled { schedule: cx.save(bytes, &step.to).await?, layout })
}

/// Returns what [`make`] does, for a schedule that is saved already.
pub(super) async fn describe(
    cx: &StepContext<'_>,
    step: &ReadSchedule,
) -> Result<Scheduled, Failure> {
    let layout = Arc::new(cx.fetch_schedule(&step.schedule).await?.layout().clone());
    Ok(Scheduled { schedule: step.schedule.object, layout })
}
