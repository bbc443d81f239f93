//! The steps that make a job's schedule, or read one that was saved, and tell the leader its
//! layout.

use std::sync::Arc;

use rotamax_algorithm::{ClassOrder, DataStats, Schedule};
use rotamax_base::{Error, Result};
use rotamax_wire::{Failure, MakeSchedule, Object, ReadSchedule, Scheduled};

use super::{StepContext, inherit::read_parent};

/// Makes and saves the schedule. For a warm start, it follows the parent's class blocks.
pub(super) async fn make(cx: &StepContext<'_>, step: &MakeSchedule) -> Result<Scheduled, Failure> {
    let (parent, header) = match &step.parent {
        Some(parent) => read_parent(cx, parent, step.config.has_limits(), &step.to).await?,
        None => (Vec::new(), None),
    };
    let (stats, order) = futures::try_join!(cx.fetch(&step.stats), cx.fetch(&step.order))?;
    let config = step.config.clone();
    let make = move || -> Result<_> {
        let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
        let schedule = Schedule::new(&config, &stats, &ClassOrder::from_bytes(&order)?, &parent)?;
        Ok((schedule.to_bytes(), schedule))
    };
    let (bytes, schedule) = cx.compute(make).await?;
    Ok(Scheduled {
        header: header.map(Box::new),
        ..reply(cx.save(bytes, &step.to).await?, &schedule)
    })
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
