//! The steps of ingest that follow the numbering of the features: scattering rows, and
//! putting the classes in order.

use std::sync::Arc;

use rayon::ThreadPoolBuilder;
use rotamax_algorithm::{ClassOrder, DataStats, Sampler};
use rotamax_base::Result;
use rotamax_ingest::{Numbering, Run, Scatterer};
use rotamax_wire::{
    Failure, Located, Object, OrderClasses, OrderPart, ProfileClasses, Regroup, Scatter,
};

use super::{
    StepContext,
    sources::{Indexes, ReadTurns},
};

/// Returns the data's statistics, and about how much memory they take.
pub(super) async fn read_stats(
    cx: &StepContext<'_>,
    stats: &Located,
) -> Result<(Arc<DataStats>, u64), Failure> {
    let bytes = cx.fetch(stats).await?;
    let decoded = cx.compute(move || DataStats::from_bytes(&bytes)).await?;
    Ok((Arc::new(decoded), 2 * stats.object.bytes))
}

/// Sorts the rows of each chunk by the example block that they go to, and saves one run for each
/// chunk.
pub(super) async fn scatter(cx: &StepContext<'_>, step: &Scatter) -> Result<Vec<Object>, Failure> {
    cx.reserve(Scatterer::memory_bytes(step.numbering_bytes, step.chunk_bytes))?;
    let make = async {
        let bytes = cx.fetch(&step.numbering).await?;
        let scatterer = cx.compute(move || Numbering::from_bytes(&bytes).map(Scatterer::new));
        Ok(scatterer.await?.coding_rows(step.codes_rows))
    };
    let key = (step.numbering.object.digest, step.codes_rows);
    let bytes = Scatterer::memory_bytes(step.numbering_bytes, 0);
    let scatterer = cx.ingester.scatterer.get(cx, (key, bytes), make).await?;
    let mut runs = Vec::new();
    for chunks in step.chunks.chunks(step.chunks_at_once as usize) {
        let first = step.first_chunk + runs.len() as u32;
        let ranks = cx.gather(&step.shards, first..first + chunks.len() as u32, |_| 0).await?;
        for (place, chunk) in chunks.iter().enumerate() {
            let rows = cx.read_shared(chunk).await?;
            let (scatterer, ranks) = (scatterer.clone(), ranks.clone());
            let scatter = move || scatterer.scatter(&rows, &Vec::from_iter(ranks.sections(place)));
            let run = cx.compute_in_turn(scatter).await?;
            runs.push(cx.save(run.bytes, &step.to).await?);
        }
    }
    Ok(runs)
}

/// Joins some sections of several sources, and saves them as one object.
pub(super) async fn regroup(cx: &StepContext<'_>, step: &Regroup) -> Result<Object, Failure> {
    let gathered = cx.gather(&step.sources, step.sections.clone(), Indexes::memory_bytes).await?;
    cx.save(cx.compute(move || gathered.regrouped()).await, &step.to).await
}

/// Profiles some ranges of classes from the sampled rows, and saves the profiles in parts.
pub(super) async fn profile(
    cx: &StepContext<'_>,
    step: &ProfileClasses,
) -> Result<Vec<Object>, Failure> {
    let (stats, stats_bytes) = read_stats(cx, &step.stats).await?;
    let (sampler, ranges) = (Sampler::new(&stats), step.ranges.clone());
    let first = Run::first_sample_section(stats.shape);
    let working_bytes = stats_bytes + sampler.profile_memory_bytes();
    let sections = first + ranges.start..first + ranges.end;
    // Indexing waits for the order of the classes, so these small reads do not queue behind those of blocks.
    let turns = ReadTurns::of_one_step(cx.ingester.peers.calls_at_once());
    let gathered = cx.gather_in(&turns, (&step.runs, sections), |_| working_bytes).await?;
    let make = move || -> Result<_> {
        let mut profiles = Vec::new();
        for (place, range) in ranges.enumerate() {
            profiles.extend(sampler.profiles(range, gathered.sections(place))?);
        }
        Ok(profiles)
    };
    let profiles = cx.compute(make).await?;
    let lengths = Sampler::part_lengths(&profiles, step.part_bytes as usize)?;
    cx.save_parts(profiles, lengths, &step.to).await
}

/// Puts the classes in order by their profiles, and saves the order.
pub(super) async fn order(cx: &StepContext<'_>, step: &OrderClasses) -> Result<Object, Failure> {
    let inputs = match &step.part {
        OrderPart::Join(branches) => branches,
        _ => &step.profiles,
    };
    let ((stats, _), inputs) =
        futures::try_join!(read_stats(cx, &step.stats), cx.fetch_many(inputs))?;
    let (threads, part) = (step.threads as usize, step.part.clone());
    let make = move || {
        let order = |is_parallel| match part {
            OrderPart::Whole => {
                Ok(ClassOrder::from_profiles(&stats, inputs, is_parallel)?.to_bytes())
            }
            OrderPart::Branch(branch) => ClassOrder::of_branch(&stats, inputs, branch, is_parallel),
            OrderPart::Join(_) => Ok(ClassOrder::from_branches(&stats, inputs)?.to_bytes()),
        };
        // If the system will not start more threads, this one does the work alone.
        let pool = ThreadPoolBuilder::new().stack_size(rotamax_runtime::STACK_BYTES);
        match (threads > 1).then(|| pool.num_threads(threads).build()) {
            Some(Ok(pool)) => pool.install(|| order(true)),
            _ => order(false),
        }
    };
    cx.save(cx.compute(make).await?, &step.to).await
}
