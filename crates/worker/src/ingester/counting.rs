//! The step that counts a shard of the terms.

use rotamax_ingest::count_terms;
use rotamax_wire::{CountTerms, Failure, Object};

use super::StepContext;
use crate::memory::Need;

/// Counts the terms of one term shard over all the chunks, and saves their ranks.
pub(super) async fn count(cx: &StepContext<'_>, step: &CountTerms) -> Result<Object, Failure> {
    let gathered = cx.gather(&step.term_lists, step.buckets.clone(), |_| 0).await?;
    let (options, plan, permit) = (step.options.clone(), step.plan, cx.permit.clone());
    let ask = move |bytes| permit.set(Need::Work, bytes);
    let ranks = cx.compute(move || count_terms(&gathered.by_source(), &options, plan, ask)).await;
    cx.save(ranks.map_err(|error| cx.permit.take_shortage().unwrap_or(error.into()))?, &step.to)
        .await
}
