//! The step that builds example blocks and the catalogue's pages from their sections of the runs.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{DataStats, ExampleBlock};
use rotamax_ingest::{Expansion, TermTable, assemble_page, sections};
use rotamax_wire::{Assemble, Assembled, AssembledSections, Failure, SectionSource};

use super::{SharedBytes, StepContext, gathered::Gathered, shuffle::read_stats, sources::Indexes};
use crate::memory::{GrowingPermit, Need, Permitted};

/// One section of all the runs.
enum Section {
    /// It is at this place among those that the step has gathered.
    Gathered(Arc<Gathered>, usize),
    /// Its parts are end to end.
    Joined(SharedBytes),
}

impl Section {
    fn parts(&self) -> Vec<&[u8]> {
        match self {
            Self::Gathered(gathered, place) => gathered.sections(*place).collect(),
            Self::Joined(joined) => vec![joined],
        }
    }
}

/// What all of a step's sections are built with.
struct Builder {
    stats: Arc<DataStats>,
    table: Option<Arc<Permitted<TermTable>>>,
    permit: Arc<GrowingPermit>,
    /// How many sections are built at once.
    at_once: u64,
    /// The size of block that the step has reserved memory for from the start.
    expected_bytes: u64,
}

impl Builder {
    fn block(&self, section: &Section) -> Result<ExampleBlock, Failure> {
        let reserve = |bytes: usize| {
            let excess = self.at_once * (bytes as u64).saturating_sub(self.expected_bytes);
            self.permit.set(Need::Work, self.permit.get(Need::Work).max(excess))
        };
        let expansion = self.table.as_deref().map(|table| Expansion { table, reserve: &reserve });
        let block = rotamax_ingest::assemble(&self.stats, section.parts(), expansion);
        block.map_err(|error| self.permit.take_shortage().unwrap_or(error.into()))
    }
}

/// Builds the step's example blocks and pages, two at a time, and saves them.
pub(super) async fn assemble(
    cx: &StepContext<'_>,
    step: &Assemble,
) -> Result<AssembledSections, Failure> {
    let (stats, stats_bytes) = read_stats(cx, &step.stats).await?;
    cx.reserve(stats_bytes)?;
    let at_once = step.sections.len().min(2) as u64;
    // Rescaling can make a block larger than its sections.
    let mut expected_bytes = match stats.columns.is_empty() {
        true => 0,
        false => stats.shape.data_bytes() / u64::from(stats.shape.example_blocks),
    };
    // A block is held twice while it is built.
    let mut working_bytes = |largest: Option<u64>| {
        expected_bytes = expected_bytes.max(largest.unwrap_or(0));
        stats_bytes + 2 * at_once * expected_bytes
    };
    let gather = async {
        match &step.from {
            SectionSource::Runs(runs) => {
                let other_bytes = |indexes: &Indexes| working_bytes(indexes.section_bytes().max());
                cx.gather(runs, step.sections.clone(), other_bytes).await.map(Some)
            }
            SectionSource::Relays(relays) => {
                let largest = relays.iter().map(|it| it.object.bytes).max();
                cx.reserve(at_once * largest.unwrap_or(0) + working_bytes(largest)).map(|()| None)
            }
        }
    };
    let (table, gathered) = futures::try_join!(share_table(cx, step), gather)?;
    let permit = cx.permit.clone();
    let builder = &Arc::new(Builder { stats, table, permit, at_once, expected_bytes });
    let make = async |place: usize| {
        let section = match (&gathered, &step.from) {
            (None, SectionSource::Relays(relays)) => {
                Section::Joined(cx.read_shared(&relays[place]).await?)
            }
            _ => Section::Gathered(gathered.clone().expect("the runs have been read"), place),
        };
        let Some(to) = &step.relay_to else {
            return Ok((build(cx, step, builder.clone(), (place, section)).await?, None));
        };
        let joined = Arc::new(cx.compute(move || sections::concat(&section.parts())).await);
        let made =
            build(cx, step, builder.clone(), (place, Section::Joined(joined.clone()))).await?;
        // The step can do without its relays, so a failure to save one is not an error.
        Ok::<_, Failure>((made, cx.save(Arc::unwrap_or_clone(joined), to).await.ok()))
    };
    let makes = stream::iter(Vec::from_iter((0..step.sections.len()).map(&make)));
    let (made, relays): (_, Vec<_>) = makes.buffered(at_once as usize).try_collect().await?;
    Ok(AssembledSections { made, relays: relays.into_iter().collect() })
}

/// The table keeps the memory of the step that makes it, and the other steps give theirs back.
async fn share_table(
    cx: &StepContext<'_>,
    step: &Assemble,
) -> Result<Option<Arc<Permitted<TermTable>>>, Failure> {
    let Some((table, memory_bytes)) = &step.term_table else { return Ok(None) };
    cx.reserve_for(Need::Shared, *memory_bytes)?;
    let make = async {
        let bytes = cx.fetch(table).await?;
        let table = cx.compute(move || TermTable::from_bytes(&bytes)).await?;
        Ok(Permitted::new(table, cx.permit.hand_over(Need::Shared)))
    };
    let table = cx.ingester.term_table.get(cx, (table.object.digest, 0), make).await?;
    drop(cx.permit.hand_over(Need::Shared));
    Ok(Some(table))
}

/// Builds and saves what is made from the section at this `place` among the step's.
async fn build(
    cx: &StepContext<'_>,
    step: &Assemble,
    builder: Arc<Builder>,
    (place, section): (usize, Section),
) -> Result<Assembled, Failure> {
    let (shape, to) = (builder.stats.shape, &step.to[place]);
    if let Some(page) = (step.sections.start + place as u32).checked_sub(shape.example_blocks) {
        let page = cx.compute(move || assemble_page(shape, page, section.parts())).await?;
        return Ok(Assembled { object: cx.save(page, to).await?, rows: 0, nonzeros: 0 });
    }
    let block = cx.compute_in_turn(move || builder.block(&section)).await?;
    let (rows, nonzeros) = (block.rows() as u64, block.nonzeros());
    let object = match step.will_index {
        true => cx.save_and_keep(block, to).await?,
        false => cx.save_block(block.into_buffer(), to).await?,
    };
    Ok(Assembled { object, rows, nonzeros })
}
