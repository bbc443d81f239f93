//! Each node scatters the chunks that it parsed into runs. The example blocks and the pages of the
//! catalogue are then assembled from their sections of all the runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Result};
use rotamax_features::Pages;
use rotamax_ingest::{Run, Scatterer, check_row_count, rank_bytes};
use rotamax_planner::{SPREADS_OF_EXCESS, assembling_bytes, usual_section_bytes};
use rotamax_wire::{
    Assembled, IngestPhase, NodeName, NumberedData, Object, Parsed, Scatter, ShuffleSizes, StepName,
};

use super::{
    Context,
    assembly::Assembly,
    backlog::{Backlog, Standing},
    counting::Counting,
    exchange::{Exchange, Unit},
    mending::Mending,
    order::ClassOrdering,
    parsing::{Parsing, Product},
    plan::digest_of,
    prefetching::{Makers, Prefetching},
    preloading::Preloading,
    reach::{has_at_hand, is_hard_to_reach},
    row_coding::memory_if_coded,
    runs::Runs,
    steps::{Picked, Slot},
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
pub(super) struct Shuffle {
    /// The step that scatters each piece.
    scatters: Vec<Slot<Scatter>>,
    /// The pieces that are being scattered, and those that may lack their runs.
    scattering: BTreeSet<usize>,
    backlog: Backlog,
    /// Runs that cannot be used now, and are taken back if that changes before they have been made again.
    /// Either their node is only silent or slow, or their piece's machine is down.
    awaited_runs: BTreeMap<usize, Vec<Object>>,
    /// The count of lost copies when all the runs were last looked for.
    losses: u64,
    /// The number of chunks before each piece, and then in all.
    starts: Vec<u32>,
    codes_rows: bool,
    /// Names all that decides the runs' bytes. Coded rows are of no use with another table of terms, and
    /// that depends on how many shards the terms were counted in.
    runs_digest: Digest,
    runs: Exchange,
    /// It is `None` once every piece has been scattered at some time.
    prefetching: Option<Prefetching>,
    assembly: Assembly,
    ordering: ClassOrdering,
    mending: Mending,
}

/// The steps that scatter, and what their runs are for.
struct RunMakers<'a>(&'a [Slot<Scatter>], &'a Assembly);

impl Makers for RunMakers<'_> {
    fn pieces(&self) -> usize {
        self.0.len()
    }

    fn sources_of(&self, piece: usize) -> Option<Vec<Object>> {
        self.0[piece].output().cloned()
    }

    fn bands(&self, _: &Cluster) -> Vec<(NodeName, Range<u32>)> {
        self.1.untouched_bands().unwrap_or_default()
    }
}

impl Shuffle {
    /// Every piece must have been parsed. For `spare_nodes`, see [`super::homes::Homes::new`].
    pub fn new(
        cluster: &Cluster,
        parsing: &Parsing,
        data: &NumberedData,
        spare_nodes: usize,
    ) -> Self {
        let mut starts = vec![0];
        for parsed in parsing.outputs() {
            starts.push(starts[starts.len() - 1] + parsed.chunks.len() as u32);
        }
        let codes_rows = memory_if_coded(cluster.scale, parsing.plan(), data).is_some();
        Self {
            scatters: (0..parsing.piece_count()).map(|_| Slot::default()).collect(),
            scattering: BTreeSet::new(),
            backlog: Backlog::default(),
            awaited_runs: BTreeMap::new(),
            losses: cluster.replicas.losses(),
            starts,
            codes_rows,
            runs_digest: digest_of(&(parsing.digest(), codes_rows.then_some(data.term_table))),
            runs: Exchange::default(),
            prefetching: Some(Prefetching::default()),
            assembly: Assembly::new(cluster, data.shape, spare_nodes),
            ordering: ClassOrdering::default(),
            mending: Mending::default(),
        }
    }

    /// Takes the outputs of earlier sessions' steps.
    pub fn adopt(&mut self, cluster: &mut Cluster, parsing: &Parsing) {
        for (name, runs) in cluster.ingest_notes.take::<Scatter>(self.runs_digest) {
            let piece = name.index as usize;
            if cluster.replicas.has_all(&runs) {
                self.scatters[piece].adopt(runs);
            } else if parsing.input(piece).is_machine_down(cluster) {
                self.awaited_runs.insert(piece, runs);
            }
        }
        self.assembly.adopt(cluster, parsing.digest());
        self.ordering.adopt(cluster, parsing.digest());
    }

    /// The memory of its steps, by which admission judges the job. For `coded_bytes`, see [`memory_if_coded`].
    pub fn sizes(parsing: &Parsing, data: &NumberedData, coded_bytes: Option<u64>) -> ShuffleSizes {
        let NumberedData { shape, most_page_bytes, row_spread, .. } = *data;
        let chunk_bytes = parsing.chunks().map(|chunk| chunk.unpacked_bytes).max().unwrap_or(0);
        let block_bytes = usual_section_bytes(shape);
        let usual_bytes = block_bytes.max(largest_page_bytes(data));
        let excess = Shape { rows: 0, nonzeros: SPREADS_OF_EXCESS * row_spread, ..shape };
        let most_block_bytes = (block_bytes + excess.data_bytes()).min(shape.data_bytes() * 9 / 8);
        let most_bytes =
            usual_bytes.max(most_block_bytes).max(most_page_bytes + page_table_bytes(data));
        let to_assemble = |section_bytes| {
            assembling_bytes(data.row_stats.bytes, section_bytes).max(coded_bytes.unwrap_or(0))
        };
        ShuffleSizes {
            scattering_bytes: Scatterer::memory_bytes(data.numbering_bytes, chunk_bytes),
            assembling_bytes: to_assemble(usual_bytes),
            most_assembling_bytes: to_assemble(most_bytes),
            ordering_bytes: ClassOrdering::least_memory_bytes(data),
            most_page_bytes,
            row_spread,
        }
    }

    /// Collects the steps that have ended, and forgets the outputs that have been lost.
    pub fn collect(&mut self, cx: &mut Context, parsing: &Parsing) -> Result<()> {
        for &piece in &self.scattering {
            cx.steps.collect(cx.cluster, &mut self.scatters[piece])?;
            self.scatters[piece]
                .keep_output_if(|runs| parsing.input(piece).can_use(cx.cluster, runs));
        }
        self.scattering.retain(|&piece| self.scatters[piece].task().is_some());
        if self.losses != cx.cluster.replicas.losses() {
            self.losses = cx.cluster.replicas.losses();
            for (piece, slot) in self.scatters.iter_mut().enumerate() {
                let input = parsing.input(piece);
                let lost = slot.keep_output_if(|runs| input.can_use(cx.cluster, runs));
                let awaited = lost.filter(|it| {
                    cx.cluster.replicas.has_all(it) || input.is_machine_down(cx.cluster)
                });
                self.awaited_runs.extend(awaited.map(|runs| (piece, runs)));
            }
        }
        let are_back =
            |&piece: &_, runs: &mut Vec<_>| parsing.input(piece).can_use(cx.cluster, &*runs);
        for (piece, runs) in self.awaited_runs.extract_if(.., are_back) {
            self.scatters[piece].adopt(runs);
        }
        self.runs.collect(cx)?;
        self.assembly.collect(cx)?;
        self.ordering.collect(cx)
    }

    /// Whether this piece has been scattered, and its runs are still there.
    pub fn has_runs_of(&self, piece: usize) -> bool {
        self.scatters.get(piece).and_then(Slot::output).is_some()
    }

    /// All that the shuffle makes but the example blocks, if that is there, and the blocks so far.
    pub fn so_far(&self) -> Option<(Shuffled, &[(u32, Object)])> {
        let (order, pages) = (self.ordering.order()?, self.assembly.pages()?);
        Some((Shuffled { example_blocks: Vec::new(), pages, order }, self.assembly.arrivals()))
    }

    /// See [`Assembly::homes`].
    pub fn homes(&self) -> &[NodeName] {
        self.assembly.homes()
    }

    /// Stops every step. Call it if the numbering is lost, so that its nodes are free to make it again.
    pub fn cancel(&mut self) {
        self.scattering.iter().for_each(|&piece| self.scatters[piece].cancel());
        self.assembly.cancel();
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
        self.mending.advance(cx, &mut self.assembly, &mut self.runs);
        cx.ended.extend(self.assembly.is_complete().then_some(IngestPhase::Assemble));
        cx.ended.extend(self.ordering.order().map(|_| IngestPhase::Order));
        if let Some((assembled, order)) = self.assembly.result().zip(self.ordering.order()) {
            self.runs.close();
            check_row_count(data.shape, assembled.iter().map(|it| it.rows))?;
            let (example_blocks, pages) = assembled.split_at(data.shape.example_blocks as usize);
            let (example_blocks, pages) =
                (example_blocks.to_vec(), pages.iter().map(|it| it.object).collect());
            return Ok(Some(Shuffled { example_blocks, pages, order }));
        }
        // Every step that assembles needs these, so the nodes get them while they scatter.
        cx.cluster.spread_to(data.row_stats, self.assembly.busy_homes());
        if self.codes_rows {
            cx.cluster.spread_to(data.term_table, self.assembly.busy_homes());
        }
        let has_readers = self.assembly.is_running() || self.ordering.is_reading();
        let require =
            |cx: &mut Context| self.require_runs(cx, parsing, counting, data, has_readers);
        if cx.making_way(has_readers, require)? {
            cx.ended.push(IngestPhase::Scatter);
            let runs = &mut Runs {
                row_section_bytes: self.block_bytes(data) * 9 / 8,
                page_section_bytes: largest_page_bytes(data),
                exchange: &mut self.runs,
                data,
                digest: parsing.digest(),
                is_coded: self.codes_rows,
                will_index: Preloading::is_worthwhile(cx.cluster, data.shape),
            };
            // The order's last step runs on one node, so its first steps must start before the rest.
            if !self.assembly.is_skipping() {
                self.ordering.start_steps(cx, runs);
            }
            self.assembly.start_steps(cx, runs);
            if self.ordering.order().is_some() {
                self.assembly.give_up_idle_mirrors();
            }
        }
        Ok(None)
    }

    /// Starts making the runs that are missing. Returns whether steps that read the runs may start.
    fn require_runs(
        &mut self,
        cx: &mut Context,
        parsing: &mut Parsing,
        counting: &mut Counting,
        data: &NumberedData,
        has_readers: bool,
    ) -> Result<bool> {
        let standing =
            cx.making_way(self.runs.has_grid(), |cx| self.scatter(cx, parsing, counting, data))?;
        if standing == Standing::Done {
            counting.note_scattered();
            self.prefetching.take().into_iter().for_each(|mut it| it.stop(cx.cluster));
        } else {
            self.assembly.note_lost_runs();
        }
        if let Some(prefetching) = &mut self.prefetching {
            prefetching.advance(cx.cluster, &RunMakers(&self.scatters, &self.assembly));
            // A node that has fetched most of its sections gains nothing by a grid.
            if prefetching.homes().len() > 0 {
                self.runs.close();
            }
        }
        if standing == Standing::Waiting && !has_readers && !self.runs.has_grid() {
            return Ok(false);
        }
        let pieces = self.scatters.iter().zip(&self.starts);
        let runs =
            pieces.flat_map(|(slot, start)| (*start..).zip(slot.output().into_iter().flatten()));
        let are_all_seen =
            self.runs.follow(cx.cluster, self.starts[self.scatters.len()] as usize, runs);
        if !are_all_seen || !standing.lets_readers_start(cx.cluster) {
            return Ok(false);
        }
        let (block_bytes, samples) =
            (self.block_bytes(data), self.ordering.units(cx.cluster, data));
        let (blocks, sections) = (data.shape.example_blocks, Run::first_sample_section(data.shape));
        let page_bytes = data.page_bytes / u64::from(sections - blocks).max(1);
        let unit = |end| Unit { end, bytes: if end <= blocks { block_bytes } else { page_bytes } };
        let units = || (1..=sections).map(unit).chain(samples).collect();
        self.runs.open(cx, self.assembly.missing(), units);
        Ok(true)
    }

    /// Scatters the pieces that lack their runs. Returns the standing of the one that is furthest behind.
    fn scatter(
        &mut self,
        cx: &mut Context,
        parsing: &mut Parsing,
        counting: &mut Counting,
        data: &NumberedData,
    ) -> Result<Standing> {
        let Self { scatters, scattering, backlog, starts, codes_rows, runs_digest, .. } = self;
        let (digest, pieces) = (*runs_digest, scatters.len());
        // The ranks are asked for only if a run is missing.
        let mut has_ranks = None;
        backlog.walk(cx, &parsing.lanes(), |cx, piece| {
            // An empty piece has no runs.
            if scatters[piece].output().is_some() || starts[piece] == starts[piece + 1] {
                return Ok(Standing::Done);
            }
            if has_ranks.is_none() {
                let require = |cx: &mut Context| counting.require_ranks(cx, parsing);
                has_ranks = Some(cx.making_way(!scattering.is_empty(), require)?);
            }
            let slot = &mut scatters[piece];
            if slot.is_idle()
                && let Some(parsed) = parsing.require(cx, piece, &[Product::Rows])?
                && has_ranks == Some(true)
                && counting.ranks().can_read(starts[piece])
                && let Some(mut on) = pick_scatterer(cx, parsed, data)
            {
                let step = Scatter {
                    chunk_bytes: largest_chunk_bytes(parsed),
                    chunks: parsed
                        .chunks
                        .iter()
                        .map(|chunk| cx.cluster.locate(chunk.rows))
                        .collect(),
                    chunks_at_once: chunks_at_once(cx.cluster, parsed, &mut on),
                    first_chunk: starts[piece],
                    shards: counting.ranks().sources(cx.cluster, &on.node, starts[piece]),
                    numbering: cx.cluster.locate(data.numbering),
                    numbering_bytes: data.numbering_bytes,
                    codes_rows: *codes_rows,
                    to: cx.steps.scratch(cx.cluster, &on.node),
                };
                let name = StepName::of::<Scatter>(digest, piece, pieces);
                cx.steps.start_named(cx.cluster, slot, on, step, Some(name));
                scattering.insert(piece);
            }
            let is_running = slot.task().is_some() || parsing.is_running(piece);
            Ok(if is_running { Standing::Running } else { Standing::Waiting })
        })
    }

    /// About how large an example block's section is, once it is joined over all the runs.
    fn block_bytes(&self, data: &NumberedData) -> u64 {
        let made = || self.scatters.iter().flat_map(Slot::output).flatten();
        let mean_run_bytes =
            made().map(|run| run.bytes).sum::<u64>() / made().count().max(1) as u64;
        let run_bytes = mean_run_bytes * u64::from(self.starts[self.scatters.len()]);
        let other_bytes = data.order.sample_bytes + data.page_bytes;
        let row_bytes = run_bytes.saturating_sub(other_bytes).max(run_bytes / 4);
        row_bytes / u64::from(data.shape.example_blocks)
    }

    /// Whether everything has been made from the runs, though it may still lack copies.
    fn is_complete(&self) -> bool {
        self.assembly.is_complete() && self.ordering.order().is_some()
    }

    /// Adds its outputs to the objects that must be kept.
    pub fn add_desired(&self, cluster: &Cluster, desired: &mut DesiredObjects, replicas: u8) {
        if !self.is_complete() || cluster.members.has_disk_to_spare() {
            let runs = self.scatters.iter().flat_map(Slot::output);
            desired.add(runs.chain(self.awaited_runs.values()).flatten(), DesiredReplicas::KEPT);
        }
        self.runs.add_desired(desired);
        self.assembly.add_desired(desired, replicas);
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

fn largest_chunk_bytes(parsed: &Parsed) -> u64 {
    parsed.chunks.iter().map(|chunk| chunk.unpacked_bytes).max().unwrap_or(0)
}

/// For how many chunks a step reads the ranks together, which takes two calls to every node. Its memory
/// covers two, and is raised for more if its node has plenty.
fn chunks_at_once(cluster: &Cluster, parsed: &Parsed, on: &mut Picked) -> u32 {
    let entries = parsed.chunks.iter().map(|chunk| chunk.entries).max().unwrap_or(0);
    let each_bytes = rank_bytes(entries).max(1);
    let more = (largest_chunk_bytes(parsed) / each_bytes)
        .min(parsed.chunks.len().saturating_sub(2) as u64);
    if cluster.tasks.free_memory_bytes(&cluster.members[&on.node]) < 3 * on.memory_bytes {
        return 2;
    }
    on.memory_bytes += more * each_bytes;
    2 + more as u32
}

/// Picks a node that has a piece's chunks and the numbering, unless that node is suspected or too small.
fn pick_scatterer(cx: &mut Context, parsed: &Parsed, data: &NumberedData) -> Option<Picked> {
    let Context { cluster, steps, .. } = cx;
    let memory_bytes = Scatterer::memory_bytes(data.numbering_bytes, largest_chunk_bytes(parsed));
    let suits = |node: &&NodeName| {
        let member = &cluster.members[*node];
        !cluster.members.is_unreliable(member)
            && !is_hard_to_reach(cluster, member)
            && !steps.outgrows(cluster, node, memory_bytes)
    };
    // Jobs that read the same files make the same chunks, so several nodes may have them.
    let mut storage_nodes = Vec::from_iter(
        cluster.replicas.storage_nodes(&parsed.chunks[0].rows).filter(suits).cloned(),
    );
    if has_at_hand(cluster, [&parsed.chunks[0].rows]) {
        storage_nodes.retain(|node| !cluster.slow_peers.contains(node));
    }
    if storage_nodes.is_empty() {
        steps.pick_any(cluster, memory_bytes)
    } else {
        storage_nodes.retain(|storage_node| cluster.spread(data.numbering, storage_node));
        steps.pick_for_waiting(cluster, &storage_nodes, memory_bytes)
    }
}
