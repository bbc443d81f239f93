//! Orders a data set's classes on one machine, within the memory budget.

use rotamax_algorithm::{ClassOrder, Sampler};
use rotamax_base::Result;
use rotamax_data::Dataset;

use crate::{budget::Budget, engine::map};

/// If the whole sample does not fit in memory, the data is read once for each share of it that does.
pub(crate) fn order_classes(data: &Dataset, budget: &Budget) -> Result<ClassOrder> {
    let stats = data.catalogue().stats();
    let sampler = Sampler::new(stats);
    let plan = budget.plan_order(data, &sampler)?;
    let example_blocks = Vec::from_iter(0..stats.shape.example_blocks);
    let mut profiles = Vec::new();
    for ranges in Vec::from_iter(0..sampler.ranges()).chunks(plan.ranges_at_once) {
        let (first, end) = (ranges[0], ranges[0] + ranges.len() as u32);
        let samples = map(plan.workers, &example_blocks, |&index| {
            Ok(sampler.sample(index, &*data.block(index)?, first..end))
        })?;
        profiles.extend(map(plan.workers, ranges, |&range| {
            let sections = samples.iter().map(|sections| &sections[(range - first) as usize]);
            sampler.profiles(range, sections)
        })?);
    }
    ClassOrder::from_profiles(stats, profiles, plan.workers == rayon::current_num_threads())
}
