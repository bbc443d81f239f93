//! The step that builds example blocks and the catalogue's pages from their sections of the runs.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{DataStats, ExampleBlock};
use rotamax_base::Buffer;
use rotamax_ingest::{Expansion, TermTable, assemble_page};
use rotamax_wire::{
    Assemble, Assembled, AssembledSections, Destination, Failure, Object, SectionSource,
};

use super::{StepContext, gathered::Gathered, shuffle::read_stats, sources::Indexes};
use crate::memory::{GrowingPermit, Need};

/// One section of all the runs.
#[derive(Clone)]
enum Section {
    /// It is at this place among those that the step has gathered.
    Gathered(Arc<Gathered>, usize),
    Relayed(Arc<Buffer>),
}

impl Section {
    fn parts(&self) -> Vec<&[u8]> {
        match self {
            Self::Gathered(gathered, place) => gathered.sections(*place).collect(),
            Self::Relayed(joined) => vec![joined],
        }
    }
}

/// What all of a step's sections are built with.
struct Builder {
    stats: Arc<DataStats>,
    table: Option<Arc<TermTable>>,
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
    let fixed_bytes = stats_bytes + step.term_table.as_ref().map_or(0, |it| it.1);
    cx.reserve(fixed_bytes)?;
    let at_once = step.sections.len().min(2) as u64;
    // Rescaling can make a block larger than its sections.
    let mut expected_bytes = match stats.columns.is_empty() {
        true => 0,
        false => stats.shape.data_bytes() / u64::from(stats.shape.example_blocks),
    };
    // A block is held twice while it is built.
    let mut working_bytes = |largest: Option<u64>| {
        expected_bytes = expected_bytes.max(largest.unwrap_or(0));
        fixed_bytes + 2 * at_once * expected_bytes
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
                let relay = &relays[place];
                let joined = cx.ingester.peers.read_part(relay, 0..relay.object.bytes).await?;
                Section::Relayed(Arc::new(joined))
            }
            _ => Section::Gathered(gathered.clone().expect("the runs have been read"), place),
        };
        let relay = match &step.relay_to {
            Some(to) => save_relay(cx, section.clone(), to).await,
            None => None,
        };
        Ok::<_, Failure>((build(cx, step, builder.clone(), (place, section)).await?, relay))
    };
    let makes = stream::iter(Vec::from_iter((0..step.sections.len()).map(&make)));
    let (made, relays): (_, Vec<_>) = makes.buffered(at_once as usize).try_collect().await?;
    Ok(AssembledSections { made, relays: relays.into_iter().collect() })
}

async fn share_table(
    cx: &StepContext<'_>,
    step: &Assemble,
) -> Result<Option<Arc<TermTable>>, Failure> {
    let Some((table, _)) = &step.term_table else { return Ok(None) };
    let make = async {
        let bytes = cx.fetch(table).await?;
        Ok(cx.compute(move || TermTable::from_bytes(&bytes)).await?)
    };
    cx.ingester.term_table.get(table.object.digest, make).await.map(Some)
}

/// Saves a section as one object. The step can do without that, so a failure is not an error.
async fn save_relay(cx: &StepContext<'_>, section: Section, to: &Destination) -> Option<Object> {
    cx.save(cx.compute(move || section.parts().concat()).await, to).await.ok()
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
    let block = cx.compute(move || builder.block(&section)).await?;
    let (rows, nonzeros) = (block.rows() as u64, block.nonzeros());
    let object = match step.will_index {
        true => cx.save_and_keep(block, to).await?,
        false => cx.save_block(block.into_buffer(), to).await?,
    };
    Ok(Assembled { object, rows, nonzeros })
}
