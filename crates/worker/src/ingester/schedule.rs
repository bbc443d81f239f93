//! The steps that make a job's schedule, or read one that was saved, and tell the leader its
//! layout.

use std::{borrow::Cow, sync::Arc};

use rotamax_algorithm::{
    ClassOrder, DataStats, DataTraits, ExampleBlock, Findings, Novelty, Schedule, TrialPlan, Trials,
};
use rotamax_base::{Error, Result};
use rotamax_features::CatalogueHeader;
use rotamax_wire::{Failure, MakeSchedule, Object, ReadSchedule, Scheduled};

use super::{
    StepContext,
    inherit::{match_classes, read_parent, save_header, save_model_header},
};

/// Makes and saves the schedule. For a warm start, it follows the parent's class blocks.
pub(super) async fn make(cx: &StepContext<'_>, step: &MakeSchedule) -> Result<Scheduled, Failure> {
    let has_limits = step.config.has_limits();
    let stats = cx.fetch(&step.stats).await?;
    let read = move || DataStats::from_bytes(&stats);
    let stats = Arc::new(cx.compute(read).await?);
    let classes = stats.shape.classes;
    let trials = run_trials(cx, step, stats.clone()).await?;
    let stats = match trials.stats(&stats) {
        Cow::Owned(changed) => Arc::new(changed),
        Cow::Borrowed(_) => stats,
    };
    let Trials { config, findings, solved, .. } = trials;
    let (parent, novelty, inheritance) = match &step.parent {
        Some(parent) if solved.is_some() => {
            match_classes(cx, parent).await?.0.check_new_rows(&config, &stats)?;
            (Vec::new(), Novelty::ALL, None)
        }
        Some(parent) => {
            read_parent(cx, (parent, &step.parent_blocks), (&config, &stats, &step.sample)).await?
        }
        None => (Vec::new(), Novelty::ALL, None),
    };
    let order = cx.fetch(&step.order).await?;
    let make = move || -> Result<_> {
        let order = ClassOrder::from_bytes(&order)?;
        let make = || Schedule::with_novelty(&config, &stats, &order, &parent, &novelty);
        let mut schedule = solved.map_or_else(make, Ok)?;
        let columns = inheritance.map(|it| it.columns(&schedule, &stats)).unwrap_or_default();
        schedule.inherit_columns(&columns, &stats);
        let reason = Schedule::reason_to_drop((&config, &stats, &order), &parent, &novelty);
        let dropped_parent = findings.dropped_parent.or(reason);
        Ok((schedule.to_bytes(), schedule, columns, Findings { dropped_parent, ..findings }))
    };
    let (bytes, schedule, columns, findings) = cx.compute(make).await?;
    let scheduled = reply(cx.save(bytes, &step.to).await?, &schedule);
    drop(schedule);
    let header = match (&step.parent, &step.columns) {
        (None, None) => None,
        (Some(parent), remembered) => {
            let remembered = remembered.as_ref().map(|(remembered, _)| remembered);
            save_model_header(cx, parent, (has_limits, &columns), remembered, &step.to).await?
        }
        (None, Some((remembered, catalogue))) => {
            let stored =
                catalogue.first().ok_or_else(|| Error::damaged("there is no catalogue"))?;
            cx.reserve(CatalogueHeader::most_memory_bytes(classes, stored.object.bytes))?;
            let stored = cx.fetch(stored).await?;
            let mut header = cx.compute(move || CatalogueHeader::from_bytes(&stored)).await?;
            header.remember_columns(remembered);
            Some(save_header(cx, header.keeping_limits(has_limits), catalogue, &step.to).await?)
        }
    };
    Ok(Scheduled { header: header.map(Box::new), findings, ..scheduled })
}

async fn run_trials(
    cx: &StepContext<'_>,
    step: &MakeSchedule,
    stats: Arc<DataStats>,
) -> Result<Trials, Failure> {
    let config = step.config.clone();
    if step.sample.is_empty() {
        return Ok(Trials::none(&config, &stats));
    }
    let plan = Arc::new(TrialPlan::new(&config, stats.shape, DataTraits::of(&stats)));
    let (order, mut blocks) = (cx.fetch(&step.order).await?, Vec::new());
    for (index, block) in (0..).zip(&step.sample) {
        let (plan, block) = (plan.clone(), cx.fetch(block).await?);
        let keep =
            move || ExampleBlock::from_buffer(block).map(|it| plan.keep(index, Arc::new(it)));
        blocks.push(cx.compute(keep).await?);
    }
    let run = move || Trials::run(&config, (&stats, &ClassOrder::from_bytes(&order)?), &blocks);
    Ok(cx.compute(run).await?)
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
    Scheduled {
        schedule: stored,
        parent_blocks: parent_blocks.collect(),
        layout,
        epochs: schedule.learning_epochs(),
        header: None,
        findings: Findings::default(),
    }
}
