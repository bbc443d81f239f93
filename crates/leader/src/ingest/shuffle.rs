//! Each node scatters the chunks that it parsed into runs. The example blocks and the pages of the
//! catalogue are then assembled from their sections of all the runs.

use std::{collections::BTreeSet, ops::Range};

use rotamax_algorithm::Shape;
use rotamax_base::Result;
use rotamax_features::Pages;
use rotamax_ingest::{Run, Scatterer, check_row_count};
use rotamax_planner::{
    SPREADS_OF_EXCESS, STATS_MEMORY_FACTOR, assembling_bytes, usual_section_bytes,
};
use rotamax_wire::{
    Assemble, Assembled, IngestPhase, NodeName, NumberedData, Object, Parsed, Scatter,
    ShuffleSizes, Sources,
};

use super::{
    Context,
    backlog::{Backlog, Standing},
    counting::Counting,
    exchange::{Exchange, MAX_READING_NODES, is_hard_to_reach, readers_wait, reading_nodes},
    homes::Homes,
    order::ClassOrdering,
    parsing::Parsing,
    steps::Slot,
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// The objects that the shuffle makes.
pub(super) struct Shuffled {
    pub example_blocks: Vec<Assembled>,
    pub pages: Vec<Object>,
    pub order: Object,
}

/// The steps that follow the numbering of a job's features.
#[derive(Default)]
pub(super) struct Shuffle {
    /// The step that scatters each piece.
    scatters: Vec<Slot<Scatter>>,
    /// The pieces that are being scattered, and those that may lack their runs.
    scattering: BTreeSet<usize>,
    backlog: Backlog,
    /// The count of lost copies when all the runs were last looked for.
    losses: u64,
    /// The number of chunks before each piece, and then in all.
    starts: Vec<u32>,
    runs: Exchange,
    /// The steps that are running, each with its sections of the runs.
    assembling: Vec<(Range<usize>, Slot<Assemble>)>,
    /// What has been assembled from each section. The example blocks come first, and then the pages.
    assembled: Vec<Option<Assembled>>,
    /// Whether a step has run out of memory for several sections, so that each gets a step of its own.
    assembles_singly: bool,
    ordering: ClassOrdering,
}

impl Shuffle {
    /// The memory of its steps, by which admission judges the job.
    pub fn sizes(parsing: &Parsing, data: &NumberedData) -> ShuffleSizes {
        let NumberedData { shape, most_page_bytes, row_spread, .. } = *data;
        let chunk_bytes = parsing.chunks().map(|chunk| chunk.rows.bytes).max().unwrap_or(0);
        let block_bytes = usual_section_bytes(shape);
        let usual_bytes = block_bytes.max(largest_page_bytes(data));
        let excess = Shape { rows: 0, nonzeros: SPREADS_OF_EXCESS * row_spread, ..shape };
        let most_block_bytes = (block_bytes + excess.data_bytes()).min(shape.data_bytes() * 9 / 8);
        let most_bytes =
            usual_bytes.max(most_block_bytes).max(most_page_bytes + page_table_bytes(data));
        let to_assemble = |section_bytes| assembling_bytes(data.stats.bytes, section_bytes);
        ShuffleSizes {
            scattering_bytes: Scatterer::memory_bytes(data.numbering.bytes, chunk_bytes),
            assembling_bytes: to_assemble(usual_bytes),
            most_assembling_bytes: to_assemble(most_bytes),
            ordering_bytes: ClassOrdering::least_memory_bytes(data),
            most_page_bytes,
            row_spread,
        }
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for &piece in &self.scattering {
            cx.steps.collect(cx.cluster, &mut self.scatters[piece])?;
            self.scatters[piece].keep_output_if(|runs| cx.cluster.replicas.has_all(runs));
        }
        self.scattering.retain(|&piece| self.scatters[piece].task().is_some());
        if self.losses != cx.cluster.replicas.losses() {
            self.losses = cx.cluster.replicas.losses();
            for slot in &mut self.scatters {
                slot.keep_output_if(|runs| cx.cluster.replicas.has_all(runs));
            }
        }
        for (sections, slot) in &mut self.assembling {
            // What several sections need together says nothing about whether the job fits.
            if sections.len() > 1 && slot.has_run_out_of_memory(cx.cluster) {
                slot.cancel();
                self.assembles_singly = true;
            }
            cx.steps.collect(cx.cluster, slot)?;
            let places = self.assembled[sections.clone()].iter_mut();
            places
                .zip(slot.take_output().into_iter().flatten())
                .for_each(|(to, it)| *to = Some(it));
        }
        self.assembling.retain(|(_, slot)| slot.task().is_some());
        for assembled in &mut self.assembled {
            assembled.take_if(|it| !cx.cluster.replicas.has(&it.object));
        }
        self.ordering.collect(cx)
    }

    /// Whether this piece has been scattered, and its runs are still there.
    pub fn has_runs_of(&self, piece: usize) -> bool {
        self.scatters.get(piece).and_then(Slot::output).is_some()
    }

    /// Stops every step. Call it if the numbering is lost, so that its nodes are free to make it again.
    pub fn cancel(&mut self) {
        self.scattering.iter().for_each(|&piece| self.scatters[piece].cancel());
        self.assembling.clear();
        self.ordering.cancel();
    }

    /// Returns all that the shuffle makes, once it is there. Until then it starts the steps that
    /// lead to it.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (parsing, counting): (&mut Parsing, &mut Counting),
        data: &NumberedData,
    ) -> Result<Option<Shuffled>> {
        self.scatters.resize_with(parsing.piece_count(), Slot::default);
        self.assembled.resize(Run::first_sample_section(data.shape) as usize, None);
        let assembled: Option<Vec<Assembled>> = self.assembled.iter().copied().collect();
        cx.ended.extend(assembled.is_some().then_some(IngestPhase::Assemble));
        cx.ended.extend(self.ordering.order().map(|_| IngestPhase::Order));
        if let Some((assembled, order)) = assembled.zip(self.ordering.order()) {
            check_row_count(data.shape, assembled.iter().map(|it| it.rows))?;
            let (example_blocks, pages) = assembled.split_at(data.shape.example_blocks as usize);
            let (example_blocks, pages) =
                (example_blocks.to_vec(), pages.iter().map(|it| it.object).collect());
            return Ok(Some(Shuffled { example_blocks, pages, order }));
        }
        let nodes = reading_nodes(cx.cluster);
        // Every step that reads the runs needs these, so the nodes get them while they scatter.
        nodes.iter().for_each(|node| _ = cx.cluster.spread(data.stats, node));
        if self.require_runs(cx, parsing, counting, data)? {
            cx.ended.push(IngestPhase::Scatter);
            let runs = self.runs.sources(cx.cluster);
            // The order's last step runs on one node, so its first steps must start before the rest.
            self.ordering.start_steps(cx, data, &nodes, &runs);
            self.assemble(cx, data, &nodes, &runs);
        }
        Ok(None)
    }

    /// Starts making the runs that are missing. Returns whether steps that read the runs may start.
    /// They may if every run exists, or if steps can wait and every missing run is being made again.
    fn require_runs(
        &mut self,
        cx: &mut Context,
        parsing: &mut Parsing,
        counting: &mut Counting,
        data: &NumberedData,
    ) -> Result<bool> {
        let Self { scatters, scattering, backlog, starts, .. } = self;
        if starts.is_empty() {
            starts.push(0);
            for parsed in parsing.outputs() {
                starts.push(starts[starts.len() - 1] + parsed.chunks.len() as u32);
            }
        }
        // The ranks are asked for only if a run is missing.
        let mut shards = None;
        let standing = backlog.walk(cx, &parsing.lanes(), |cx, piece| {
            // An empty piece has no runs.
            if scatters[piece].output().is_some() || starts[piece] == starts[piece + 1] {
                return Ok(Standing::Done);
            }
            if shards.is_none() {
                let readers = scattering.iter().flat_map(|&piece| scatters[piece].task());
                shards = Some(counting.require_ranks(cx, parsing, readers)?);
            }
            let has_rows = |cluster: &Cluster, parsed: &Parsed| {
                parsed.chunks.iter().all(|chunk| cluster.replicas.has(&chunk.rows))
            };
            let slot = &mut scatters[piece];
            if slot.is_idle()
                && let Some(parsed) = parsing.require(cx, piece, has_rows)?
                && let Some(Some(shards)) = &shards
            {
                start_scatter(cx, slot, parsed, starts[piece], (data, shards));
                scattering.extend(slot.task().map(|_| piece));
            }
            let is_running = slot.task().is_some() || parsing.is_running(piece);
            Ok(if is_running { Standing::Running } else { Standing::Waiting })
        })?;
        let has_readers = !self.assembling.is_empty() || self.ordering.readers().next().is_some();
        if standing == Standing::Waiting && !has_readers {
            return Ok(false);
        }
        let may_start = standing == Standing::Done
            || (standing == Standing::Running && readers_wait(cx.cluster));

        let starts = &self.starts;
        let pieces = self.scatters.iter().zip(starts);
        let runs =
            pieces.flat_map(|(slot, start)| (*start..).zip(slot.output().into_iter().flatten()));
        let readers = self.assembling.iter().flat_map(|(_, slot)| slot.task());
        self.runs.follow(cx.cluster, runs, readers.chain(self.ordering.readers()));
        Ok(may_start && self.runs.seen() == starts[starts.len() - 1] as usize)
    }

    /// Starts steps for the sections that are neither assembled nor being assembled.
    fn assemble(
        &mut self,
        cx: &mut Context,
        data: &NumberedData,
        nodes: &[NodeName],
        runs: &Sources,
    ) {
        let mut desired = Vec::from_iter(self.assembled.iter().map(Option::is_none));
        self.assembling.iter().for_each(|(sections, _)| desired[sections.clone()].fill(false));
        let section_bytes = self.section_bytes(data);
        let fixed_bytes = STATS_MEMORY_FACTOR * data.stats.bytes + 2 * section_bytes;

        // If each node has several tasks, a slow node can take fewer. But every task calls every
        // node, and in a large cluster those calls cost more than that saves.
        let is_large = cx.cluster.members.up_count() > MAX_READING_NODES;
        let tasks_of =
            |node| if is_large { 1 } else { 2 * (cx.cluster.members[node].spec.threads + 1) };
        let tasks = (nodes.iter().map(tasks_of).sum::<u32>() as usize).max(1);
        let homes = Homes::new(cx.cluster.members.up_count(), data.shape, desired.len());
        let even_share = match self.assembles_singly {
            true => 1,
            false => (data.shape.example_blocks as usize).div_ceil(tasks),
        };

        while desired.contains(&true) {
            let Some(mut on) = cx.steps.pick(cx.cluster, nodes, fixed_bytes + section_bytes) else {
                return;
            };
            // A task with several sections builds two at once, which takes two more sections' worth.
            let spare_bytes = cx
                .cluster
                .tasks
                .free_memory_bytes(&cx.cluster.members[&on.node])
                .saturating_sub(fixed_bytes);
            let most = ((spare_bytes / 2 / section_bytes.max(1)).saturating_sub(1) as usize)
                .clamp(1, even_share);
            // In a large cluster only some nodes assemble, so they take the sections in order.
            let place = cx.cluster.members.place_in_hash_ring(&on.node).ok().filter(|_| !is_large);
            let Range { start: first, end } = homes.next_sections(&desired, place, most);
            desired[first..end].fill(false);
            let count = (end - first) as u64;
            on.memory_bytes = fixed_bytes + section_bytes * if count == 1 { 1 } else { count + 2 };
            let destination = |section: usize| {
                let near = if is_large {
                    cx.cluster.members.hash_ring()[homes.of(section)].clone()
                } else {
                    on.node.clone()
                };
                cx.cluster.fixed_destination(&near, section_bytes, cx.submission.replicas)
            };
            let step = Assemble {
                to: (first..end).map(destination).collect(),
                sections: first as u32..end as u32,
                runs: runs.clone(),
                stats: cx.cluster.locate(data.stats),
            };
            let mut slot = Slot::default();
            cx.steps.start(cx.cluster, &mut slot, on, step);
            self.assembling.push((first..end, slot));
        }
    }

    /// About how large one section is, once it is joined over all the runs.
    fn section_bytes(&self, data: &NumberedData) -> u64 {
        let made = Vec::from_iter(self.scatters.iter().flat_map(Slot::output).flatten());
        let mean_run_bytes =
            made.iter().map(|run| run.bytes).sum::<u64>() / made.len().max(1) as u64;
        let run_bytes = mean_run_bytes * self.runs.seen() as u64;
        let other_bytes = data.order.sample_bytes + data.page_bytes;
        let row_bytes = run_bytes.saturating_sub(other_bytes).max(run_bytes / 4);
        (row_bytes / u64::from(data.shape.example_blocks) * 9 / 8).max(largest_page_bytes(data))
    }

    /// Adds its outputs, and the inputs that it still needs, to the objects that must be kept.
    pub fn add_desired(
        &self,
        desired: &mut DesiredObjects,
        parsing: &Parsing,
        keeps_rows: bool,
        replicas: u8,
    ) {
        for (piece, parsed) in parsing.outputs().enumerate() {
            match self.scatters.get(piece).and_then(Slot::output) {
                Some(runs) => desired.add(runs, DesiredReplicas::KEPT),
                None if keeps_rows => {
                    desired.add(parsed.chunks.iter().map(|it| &it.rows), DesiredReplicas::KEPT)
                }
                None => {}
            }
        }
        desired.add(
            self.assembled.iter().flatten().map(|it| &it.object),
            DesiredReplicas::urgently(replicas),
        );
        self.ordering.add_desired(desired, replicas);
    }
}

/// About how much memory a page's section takes, with the table that its names are sorted in.
fn largest_page_bytes(data: &NumberedData) -> u64 {
    let pages = Pages::new(data.shape.features).count().max(1);
    2 * data.page_bytes / u64::from(pages) + page_table_bytes(data)
}

fn page_table_bytes(data: &NumberedData) -> u64 {
    12 * u64::from(data.shape.features) / u64::from(Pages::new(data.shape.features).count().max(1))
}

/// Starts scattering a piece's chunks on a node that has them, unless that node is suspected or
/// too small. `first_chunk` is how many chunks come before the piece.
fn start_scatter(
    cx: &mut Context,
    slot: &mut Slot<Scatter>,
    parsed: &Parsed,
    first_chunk: u32,
    (data, shards): (&NumberedData, &Sources),
) {
    let Context { cluster, steps, .. } = cx;
    let chunk_bytes = parsed.chunks.iter().map(|chunk| chunk.rows.bytes).max().unwrap_or(0);
    let memory_bytes = Scatterer::memory_bytes(data.numbering.bytes, chunk_bytes);
    let suits = |node: &&NodeName| {
        let member = &cluster.members[*node];
        !cluster.members.is_quarantined(member)
            && !is_hard_to_reach(cluster, member)
            && !steps.outgrows(cluster, node, memory_bytes)
    };
    // Jobs that read the same files make the same chunks, so several nodes may have them.
    let mut storage_nodes = Vec::from_iter(
        cluster.replicas.storage_nodes(&parsed.chunks[0].rows).filter(suits).cloned(),
    );
    let picked = if storage_nodes.is_empty() {
        steps.pick_any(cluster, memory_bytes)
    } else {
        storage_nodes.retain(|storage_node| cluster.spread(data.numbering, storage_node));
        steps.pick(cluster, &storage_nodes, memory_bytes)
    };
    let Some(on) = picked else { return };
    let step = Scatter {
        chunks: parsed.chunks.iter().map(|chunk| cluster.locate(chunk.rows)).collect(),
        first_chunk,
        shards: shards.clone(),
        numbering: cluster.locate(data.numbering),
        to: steps.scratch(cluster, &on.node),
    };
    steps.start(cluster, slot, on, step);
}
