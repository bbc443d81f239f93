//! Measures how far from its optimum a job of the exact recipe has ended.

use std::sync::Arc;

use rotamax_algorithm::{ClassBlock, DataStats, DistanceCheck, ExampleBlock};
use rotamax_base::Result;
use rotamax_wire::{Failure, MeasureDistance};

use super::StepContext;

/// Returns the distance, which has the same bits as that of `rotamax train`.
pub(super) async fn measure(cx: &StepContext<'_>, step: &MeasureDistance) -> Result<f64, Failure> {
    let (schedule, stats) =
        (cx.fetch_schedule(&step.schedule).await?, cx.fetch(&step.stats).await?);
    let stats = cx.compute(move || DataStats::from_bytes(&stats)).await?;
    let first = &step.examples[..DistanceCheck::first_example_blocks(stats.shape) as usize];
    let (config, first) = (step.config.clone(), cx.fetch_many(first).await?);
    let begin = move || {
        let first = first.into_iter().map(|it| ExampleBlock::from_buffer(it).map(Arc::new));
        let first = first.collect::<Result<Vec<_>>>()?;
        DistanceCheck::new((&config, &stats, &schedule), &first, false)
    };
    let mut check = cx.compute(begin).await?;
    for index in check.passes() {
        let block = cx.fetch(&step.blocks[index as usize]).await?;
        let begin = move || check.begin_pass(&ClassBlock::from_buffer(block)?).map(|()| check);
        check = cx.compute(begin).await?;
        for examples in &step.examples {
            let block = cx.fetch(examples).await?;
            let add = move || check.add(&ExampleBlock::from_buffer(block)?).map(|()| check);
            check = cx.compute(add).await?;
        }
    }
    Ok(check.distance())
}
