//! Measures how far from its optimum a job of the exact recipe has ended.

use std::sync::Arc;

use rotamax_algorithm::{ClassBlock, DataStats, DistanceCheck, ExampleBlock};
use rotamax_base::Result;
use rotamax_wire::{Failure, MeasureDistance};

use super::StepContext;

/// Returns the distance, which has the same bits as that of `rotamax train`.
pub(super) async fn measure(cx: &StepContext<'_>, step: &MeasureDistance) -> Result<f64, Failure> {
    let penalty = cx.fetch_schedule(&step.schedule).await?.penalty();
    let (stats, sample) = (cx.fetch(&step.stats).await?, cx.fetch_many(&step.sample).await?);
    let (config, first) = (step.config.clone(), cx.fetch(&step.blocks[0]).await?);
    let class_blocks = step.blocks.len() as u32;
    let begin = move || {
        let sample = sample.into_iter().map(|it| ExampleBlock::from_buffer(it).map(Arc::new));
        DistanceCheck::new(
            (&config, &DataStats::from_bytes(&stats)?, penalty),
            &sample.collect::<Result<Vec<_>>>()?,
            (&ClassBlock::from_buffer(first)?, class_blocks),
        )
    };
    let mut check = cx.compute(begin).await?;
    while let Some(index) = check.next_block() {
        let block = cx.fetch(&step.blocks[index as usize]).await?;
        let add = move || check.add(&ClassBlock::from_buffer(block)?).map(|()| check);
        check = cx.compute(add).await?;
    }
    Ok(check.distance())
}
