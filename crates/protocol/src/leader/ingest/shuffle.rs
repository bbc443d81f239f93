//! Each node scatters the chunks that it parsed into runs, and example blocks are assembled from
//! their sections of all the runs.
//!
//! A run that is made again has the same bytes. So in a large cluster, a step that cannot reach one
//! keeps the sections that it has, and the leader tells it where the run has been made again.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use rotamax_base::{Error, Result};

use super::{Claim, ClassOrdering, Cluster, Foreman, Ingest, PieceState};
use crate::{
    Catalogued, IngestPhase, IngestStep, NodeName, Object, Order, Outcome, Peer, Runs, RunsAt,
    Submission, Table,
    leader::Action,
    plan::{ORDERING_STEP, check_step_fits},
};

/// An assembler reads from every node that parsed, so only this many do it. That keeps the
/// shuffle's connections from growing with the square of the cluster.
const MAX_ASSEMBLERS: usize = 128;

pub(super) struct Assembling {
    blocks: Range<usize>,
    claim: Option<Claim>,
}

impl PieceState {
    /// Its runs are all there. A piece with no rows has none to make.
    fn has_runs(&self) -> bool {
        self.runs.output.is_some()
            || self.parsed.output.as_ref().is_some_and(|parsed| parsed.chunks.is_empty())
    }

    /// Its runs are known from before they were lost, and a step towards them is running.
    fn is_being_made_again(&self) -> bool {
        !self.last_seen.is_empty() && (self.parsed.claim.is_some() || self.runs.claim.is_some())
    }
}

impl Ingest {
    /// Refuses data if no node has the memory for one of the steps that follow the catalogue. Once
    /// a job is admitted, it would wait for such a node for ever.
    pub(super) fn check_room_to_shuffle(
        &self,
        cluster: &Cluster,
        catalogued: &Catalogued,
    ) -> Result<()> {
        let Catalogued { catalogue, shape, .. } = catalogued;
        let chunks = self.pieces.iter().flat_map(|it| &it.parsed.output).flat_map(|it| &it.chunks);
        let row_bytes = match catalogued.scaled_columns {
            0 => shape.data_bytes().min(chunks.map(|chunk| chunk.bytes).sum()),
            _ => shape.data_bytes(),
        };
        let block_bytes = row_bytes / u64::from(shape.example_blocks) * 9 / 8;
        let (to_assemble, largest) =
            (catalogue.memory_bytes + 3 * block_bytes, cluster.largest_known_task_bytes());
        check_step_fits("assembling an example block", to_assemble, largest)?;
        check_step_fits(ORDERING_STEP, ClassOrdering::least_memory_bytes(catalogued), largest)
    }

    /// The example blocks and the class order, once they have all been made.
    pub(super) fn shuffle(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        catalogued: Catalogued,
    ) -> Result<Option<(Vec<Object>, Object)>> {
        self.example_blocks.resize(catalogued.shape.example_blocks as usize, None);
        for Assembling { blocks, claim } in &mut self.assembling {
            if let Some(Outcome::Assembled(made)) = self.foreman.collect(cluster, claim)? {
                self.example_blocks[blocks.clone()]
                    .iter_mut()
                    .zip(made)
                    .for_each(|(slot, made)| *slot = Some(made));
            }
        }
        self.assembling.retain(|assembling| assembling.claim.is_some());
        for block in &mut self.example_blocks {
            block.take_if(|(object, _)| !cluster.has(object));
        }
        let all: Option<Vec<Object>> =
            self.example_blocks.iter().map(|block| Some(block.as_ref()?.0)).collect();
        let rows: u64 = self.example_blocks.iter().flatten().map(|(_, rows)| rows).sum();
        if all.is_some() && rows != catalogued.shape.rows {
            return Err(Error::damaged("the example blocks lack some of the rows that were read"));
        }
        let order = self.ordering.collect(cluster, &mut self.foreman)?;
        let ends = [(IngestPhase::Assemble, all.is_some()), (IngestPhase::Order, order.is_some())];
        for (phase, _) in ends.into_iter().filter(|&(_, has_ended)| has_ended) {
            self.note_end(phase, cluster);
        }
        let all = all.zip(order);
        if all.is_none() {
            let may_read = self.scatter(cluster, submission, catalogued)?;
            self.follow_runs(cluster);
            if may_read {
                self.note_end(IngestPhase::Scatter, cluster);
                self.assemble(cluster, submission, catalogued);
            }
        }
        Ok(all)
    }

    /// Notes where each run is now, and tells the steps that may be waiting of those that have moved.
    fn follow_runs(&mut self, cluster: &mut Cluster) {
        let mut moved = Vec::new();
        for piece in &mut self.pieces {
            for (place, run) in piece.runs.output.iter().flatten().enumerate() {
                let holder = cluster.holders(run).next().expect("lost runs have been dropped");
                let holder = &cluster.members[holder].spec.peer;
                match piece.last_seen.get_mut(place) {
                    Some((seen, at)) if seen == run && at == holder => {}
                    Some(last_seen) => {
                        *last_seen = (*run, holder.clone());
                        moved.push(last_seen.clone());
                    }
                    None => piece.last_seen.push((*run, holder.clone())),
                }
            }
        }
        if moved.is_empty() || !readers_wait(cluster) {
            return;
        }
        let moved = group_by_holder(moved.iter());
        let assemblers = self.assembling.iter().flat_map(|assembling| &assembling.claim);
        for claim in assemblers.chain(self.ordering.readers()) {
            if let Some(session) = cluster.tickets.running_in(claim) {
                let order = Order::RunsMoved(claim.ticket, moved.clone());
                cluster.actions.push(Action::Order(session, order));
            }
        }
    }

    /// Starts making the runs that are missing. True if steps that read the runs may start: either
    /// every run is there, or such steps wait and every missing run is already being made again.
    fn scatter(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        catalogued: Catalogued,
    ) -> Result<bool> {
        let mut rows_before = 0;
        for index in 0..self.pieces.len() {
            let state = &mut self.pieces[index];
            let parsed =
                state.parsed.output.as_ref().expect("the catalogue was made from every piece");
            let first_row = rows_before;
            rows_before += parsed.rows;
            state.runs.output.take_if(|runs| !runs.iter().all(|run| cluster.has(run)));
            if state.has_runs() || state.runs.claim.is_some() {
                continue;
            }
            if !parsed.chunks.iter().all(|chunk| cluster.has(chunk)) {
                self.parse(cluster, index, submission)?;
                continue;
            }
            state.runs.claim = start_scatter(
                cluster,
                &self.foreman,
                &parsed.chunks,
                first_row,
                catalogued.catalogue,
            );
        }
        let may_wait = readers_wait(cluster);
        Ok(self.pieces.iter().all(|it| it.has_runs() || (may_wait && it.is_being_made_again())))
    }

    fn assemble(&mut self, cluster: &mut Cluster, submission: &Submission, catalogued: Catalogued) {
        let Catalogued { catalogue, shape, .. } = catalogued;
        let mut wanted: Vec<bool> = self.example_blocks.iter().map(Option::is_none).collect();
        self.assembling.iter().for_each(|assembling| wanted[assembling.blocks.clone()].fill(false));
        let runs = || self.pieces.iter().flat_map(|piece| &piece.last_seen);
        let run_bytes: u64 = runs().map(|(run, _)| run.bytes).sum();
        let row_bytes = run_bytes.saturating_sub(catalogued.order.sample_bytes).max(run_bytes / 4);
        let section_bytes = row_bytes / u64::from(shape.example_blocks) * 9 / 8;
        let fixed_bytes = catalogue.memory_bytes + catalogue.object.bytes + 2 * section_bytes;

        let mut crew: Vec<NodeName> = cluster.circle.clone();
        crew.sort_by_key(|node| std::cmp::Reverse(cluster.members[node].spec.memory_bytes));
        crew.truncate(MAX_ASSEMBLERS);
        let (mut grouped, may_wait) = (None, readers_wait(cluster));
        let mut runs_at = || {
            let holders = grouped.get_or_insert_with(|| group_by_holder(runs())).clone();
            Runs { holders, may_wait }
        };
        // The order's last step runs on one node, so its first steps must start before the rest.
        let job = (&catalogued, submission.replicas);
        self.ordering.start_steps(cluster, &self.foreman, job, &crew, &mut runs_at);

        // Every task calls every node. Several each let a slow assembler take fewer, but in a large
        // cluster the calls cost more than that saves.
        let tasks_of = |node: &NodeName| match cluster.circle.len() > MAX_ASSEMBLERS {
            true => 1,
            false => 2 * (cluster.members[node].spec.threads as usize + 1),
        };
        let tasks = crew.iter().map(tasks_of).sum::<usize>().max(1);
        // The first tasks take one block more than the last, so that every node gets the same share.
        let (fewest, larger_tasks) = (wanted.len() / tasks, wanted.len() % tasks);
        let even = |first: usize| fewest + usize::from(first < larger_tasks * (fewest + 1));
        let mut start = 0;
        while let Some(first) = (start..wanted.len()).find(|&block| wanted[block]) {
            let Some(node) = self.foreman.pick(cluster, &crew, fixed_bytes + section_bytes) else {
                return;
            };
            if !cluster.spread(catalogue.object, &node) {
                crew.retain(|other| *other != node);
                continue;
            }
            let room = cluster.members[&node].free_memory_bytes().saturating_sub(fixed_bytes) / 2;
            // A task with several blocks builds two at once, which takes two more sections' worth.
            let most =
                ((room / section_bytes.max(1)).saturating_sub(1) as usize).min(even(first)).max(1);
            start = first + wanted[first..].iter().take(most).take_while(|&&wanted| wanted).count();
            let count = (start - first) as u64;
            let bytes = section_bytes * if count == 1 { 1 } else { count + 2 };
            let destination = |block: usize| {
                // Every ring loads every block, so all nodes must hold some, not just the crew.
                let near = match cluster.circle.len() {
                    nodes if nodes > MAX_ASSEMBLERS => {
                        &cluster.circle[block * nodes / wanted.len()]
                    }
                    _ => &node,
                };
                let (near, replicas) = (near.clone(), submission.replicas);
                cluster.balanced_destination(&near, section_bytes, replicas, &mut self.saves)
            };
            let to = (first..start).map(destination).collect();
            let step = IngestStep::Assemble {
                blocks: first as u32..start as u32,
                runs: runs_at(),
                catalogue: cluster.locate(catalogue.object),
                to,
            };
            let claim = Some(self.foreman.start(cluster, &node, step, fixed_bytes + bytes));
            self.assembling.push(Assembling { blocks: first..start, claim });
        }
    }
}

/// On the node that has the chunks, unless that one is suspect or too small.
fn start_scatter(
    cluster: &mut Cluster,
    foreman: &Foreman,
    chunks: &[Object],
    first_row: u64,
    catalogue: Table,
) -> Option<Claim> {
    let chunk_bytes = chunks.iter().map(|chunk| chunk.bytes).max().unwrap_or(0);
    let memory_bytes = catalogue.memory_bytes + catalogue.object.bytes + 4 * chunk_bytes;
    let suits = |node: &&NodeName| {
        !cluster.is_benched(&cluster.members[*node])
            && !foreman.outgrows(cluster, node, memory_bytes)
    };
    let holder = cluster.holders(&chunks[0]).find(suits).cloned();
    if holder.as_ref().is_some_and(|node| !cluster.spread(catalogue.object, node)) {
        return None;
    }
    let node = match &holder {
        Some(holder) => foreman.pick(cluster, [holder], memory_bytes),
        None => foreman.pick(cluster, &cluster.circle, memory_bytes),
    }?;
    let step = IngestStep::Scatter {
        chunks: chunks.iter().map(|&chunk| cluster.locate(chunk)).collect(),
        first_row,
        catalogue: cluster.locate(catalogue.object),
        to: foreman.scratch(cluster, &node),
    };
    Some(foreman.start(cluster, &node, step, memory_bytes))
}

/// Whether the steps that read the runs wait for one that is out of reach. In a large cluster some
/// run nearly always is. In a small one that is rare, and the waiting steps would fill the very nodes
/// that must make the run again.
fn readers_wait(cluster: &Cluster) -> bool {
    cluster.members.len() > MAX_ASSEMBLERS
}

fn group_by_holder<'a>(runs: impl Iterator<Item = &'a (Object, Peer)>) -> Arc<[RunsAt]> {
    let mut grouped: BTreeMap<&NodeName, RunsAt> = BTreeMap::new();
    for (run, holder) in runs {
        let empty = || RunsAt { holder: holder.clone(), runs: Vec::new() };
        grouped.entry(&holder.name).or_insert_with(empty).runs.push(run.digest);
    }
    grouped.into_values().collect()
}
