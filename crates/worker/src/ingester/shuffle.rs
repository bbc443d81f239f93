//! The steps of ingest that follow the numbering of the features: scattering rows, assembling
//! example blocks and the catalogue's pages, and putting the classes in order.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rayon::ThreadPoolBuilder;
use rotamax_algorithm::{ClassOrder, DataStats, Sampler};
use rotamax_base::Result;
use rotamax_ingest::{Numbering, Run, Scatterer, assemble_page};
use rotamax_wire::{
    Assemble, Assembled, Failure, Located, Object, OrderClasses, OrderPart, ProfileClasses,
    Regroup, Scatter,
};

use super::{StepContext, sources::Indexes};

/// Returns the data's statistics, and about how much memory they take.
async fn read_stats(
    cx: &StepContext<'_>,
    stats: &Located,
) -> Result<(Arc<DataStats>, u64), Failure> {
    let bytes = cx.fetch(stats).await?;
    let decoded = cx.compute(move || DataStats::from_bytes(&bytes)).await?;
    Ok((Arc::new(decoded), 2 * stats.object.bytes))
}

/// Returns the scatterer for this numbering. Making one takes long, so steps that overlap share it.
async fn share_scatterer(
    cx: &StepContext<'_>,
    numbering: &Located,
) -> Result<Arc<Scatterer>, Failure> {
    let mut latest = cx.ingester.latest_scatterer.lock().await;
    if let Some(scatterer) = latest.1.upgrade().filter(|_| latest.0 == numbering.object.digest) {
        return Ok(scatterer);
    }
    let bytes = cx.fetch(numbering).await?;
    let scatterer =
        Arc::new(cx.compute(move || Numbering::from_bytes(&bytes).map(Scatterer::new)).await?);
    *latest = (numbering.object.digest, Arc::downgrade(&scatterer));
    Ok(scatterer)
}

/// Sorts the rows of each chunk by the example block that they go to, and saves one run for each
/// chunk.
pub(super) async fn scatter(cx: &StepContext<'_>, step: &Scatter) -> Result<Vec<Object>, Failure> {
    cx.reserve(Scatterer::memory_bytes(step.numbering_bytes, step.chunk_bytes))?;
    let scatterer = share_scatterer(cx, &step.numbering).await?;
    let mut runs = Vec::new();
    for chunks in step.chunks.chunks(step.chunks_at_once as usize) {
        let first = step.first_chunk + runs.len() as u32;
        let ranks = cx.gather(&step.shards, first..first + chunks.len() as u32, |_| 0).await?;
        for (place, chunk) in chunks.iter().enumerate() {
            let rows = cx.ingester.peers.read_part(chunk, 0..chunk.object.bytes).await?;
            let (scatterer, ranks) = (scatterer.clone(), ranks.clone());
            let scatter = move || scatterer.scatter(&rows, &Vec::from_iter(ranks.sections(place)));
            let run = cx.compute(scatter).await?;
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

/// Builds example blocks, or pages of the catalogue, from their sections of every run, and saves
/// them.
pub(super) async fn assemble(
    cx: &StepContext<'_>,
    step: &Assemble,
) -> Result<Vec<Assembled>, Failure> {
    let (stats, stats_bytes) = read_stats(cx, &step.stats).await?;
    let (shape, at_once) = (stats.shape, step.sections.len().min(2));
    // A block is held twice while it is built. Rescaling can make it larger than its sections.
    let rescaled_bytes = match stats.columns.is_empty() {
        true => 0,
        false => shape.data_bytes() / u64::from(shape.example_blocks),
    };
    let working_bytes = |indexes: &Indexes| {
        let largest = indexes.section_bytes().fold(rescaled_bytes, u64::max);
        stats_bytes + 2 * at_once as u64 * largest
    };
    let gathered = cx.gather(&step.runs, step.sections.clone(), working_bytes).await?;
    let make = |(place, (section, to)): (usize, (u32, _))| {
        let (gathered, stats) = (gathered.clone(), stats.clone());
        async move {
            if let Some(page) = section.checked_sub(shape.example_blocks) {
                let page = cx.compute(move || assemble_page(shape, page, gathered.sections(place)));
                return Ok(Assembled {
                    object: cx.save(page.await?, to).await?,
                    rows: 0,
                    nonzeros: 0,
                });
            }
            let block = cx
                .compute(move || rotamax_ingest::assemble(&stats, gathered.sections(place)))
                .await?;
            let (rows, nonzeros) = (block.rows() as u64, block.nonzeros());
            Ok::<_, Failure>(Assembled {
                object: cx.save_block(block.into_buffer(), to).await?,
                rows,
                nonzeros,
            })
        }
    };
    let makes = Vec::from_iter(step.sections.clone().zip(&step.to).enumerate().map(make));
    stream::iter(makes).buffered(at_once).try_collect().await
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
    let gathered = cx.gather(&step.runs, sections, |_| working_bytes).await?;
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
    let ((stats, _), profiles) =
        futures::try_join!(read_stats(cx, &step.stats), cx.fetch_many(&step.profiles))?;
    let branches = match &step.part {
        OrderPart::Join(branches) => Some(cx.fetch_many(branches).await?),
        _ => None,
    };
    let (threads, part) = (step.threads as usize, step.part.clone());
    let make = move || {
        let branches =
            branches.map(|all| Vec::from_iter(all.iter().flat_map(|it| it.iter().copied())));
        let order = |is_parallel| match part {
            OrderPart::Branch(branch) => {
                ClassOrder::of_branch(&stats, profiles, branch, is_parallel)
            }
            _ => Ok(ClassOrder::from_branches(&stats, profiles, branches.as_deref(), is_parallel)?
                .to_bytes()),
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
