//! The steps that make a job's schedule, or read one that was saved, and tell the leader its
//! layout.

use std::sync::Arc;

use rotamax_algorithm::{ClassOrder, DataStats, Schedule};
use rotamax_base::{Error, Result};
use rotamax_wire::{Failure, MakeSchedule, Object, ReadSchedule, Scheduled};

use super::{
    StepContext,
    inherit::{read_parent, save_model_header},
};

/// Makes and saves the schedule. For a warm start, it follows the parent's class blocks.
pub(super) async fn make(cx: &StepContext<'_>, step: &MakeSchedule) -> Result<Scheduled, Failure> {
    let has_limits = step.config.has_limits();
    let (parent, inheritance) = match &step.parent {
        Some(parent) => read_parent(cx, parent, has_limits).await?,
        None => (Vec::new(), None),
    };
    let (stats, order) = futures::try_join!(cx.fetch(&step.stats), cx.fetch(&step.order))?;
    let config = step.config.clone();
    let make = move || -> Result<_> {
        let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
        let mut schedule =
            Schedule::new(&config, &stats, &ClassOrder::from_bytes(&order)?, &parent)?;
        let limits = inheritance.map(|it| it.limits(&schedule)).unwrap_or_default();
        schedule.add_limits(&limits, &stats);
        Ok((schedule.to_bytes(), schedule, limits))
    };
    let (bytes, schedule, limits) = cx.compute(make).await?;
    let scheduled = reply(cx.save(bytes, &step.to).await?, &schedule);
    drop(schedule);
    let Some((parent, _)) = &step.parent else { return Ok(scheduled) };
    let header = save_model_header(cx, parent, (has_limits, &limits), &step.to).await?;
    Ok(Scheduled { header: header.map(Box::new), ..scheduled })
}

/// Returns what [`make`] does, for a schedule that is saved already, but without the header.
pub(super) async fn describe(
    cx: &StepContext<'_>,
    step: &ReadSchedule,
) -> Result<Scheduled, Failure> {
    Ok(reply(step.schedule.object, &cx.fetch_schedule(&step.schedule).await?))
}

fn reply(stored: Object, schedule: &Schedule) -> Scheduled {
    let layout = Arc::new(schedule.layout().clone());
    let parent_blocks = (0..layout.class_blocks()).map_while(|block| schedule.parent_block(block));
    Scheduled { schedule: stored, parent_blocks: parent_blocks.collect(), layout, header: None }
}
