//! Distributed ingest: list, parse, combine, catalogue, scatter, assemble.
//!
//! Only the catalogue and the example blocks are saved. Everything between lives on one node's disk
//! and is made again if that node goes, so each step is driven like `make`: if its output is not
//! there and its inputs are, run it.

mod inherit;
mod listing;
mod order;
mod scheduling;
mod shuffle;
mod size;
mod summaries;
mod validate;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_algorithm::Shape;
use rotamax_base::{Error, ErrorKind, Result};
use rotamax_data::{LeastSize, Piece, ReadReport, data_hash};

pub(super) use self::{inherit::Inheriting, scheduling::Scheduling, validate::Validating};
use self::{
    listing::Listing,
    order::ClassOrdering,
    shuffle::Assembling,
    size::{Excess, Sampling},
};
use super::{
    cluster::Cluster,
    members::Member,
    retries::RetryLimit,
    tickets::{Claim, Fault},
    upkeep::{Want, Wanted},
};
use crate::{
    Catalogued, Destination, IngestPhase, IngestStep, NodeName, Object, Outcome, Parse, Parsed,
    Peer, Submission, Table, Task,
    plan::{Measured, side_bytes, task_budget_bytes},
    record::{DataRecord, Progress},
};

/// Faults with no peer to blame, in a row, after which a job that is not yet admitted fails.
const MAX_OWN_FAULTS: u32 = 40;
/// A failing disk gives that many in seconds, so it must also have failed for this many graces.
const GRACES_FOR_A_DISK: u32 = 20;

/// A step that may be running, and its output once it has run.
struct Slot<T> {
    claim: Option<Claim>,
    output: Option<T>,
}

impl<T> Default for Slot<T> {
    fn default() -> Self {
        Self { claim: None, output: None }
    }
}

/// Where a piece's bytes can be read.
enum Origin {
    Anywhere,
    /// On the disk of one machine, which runs these nodes.
    Machine(Arc<[NodeName]>),
    Upload(Object),
}

struct PieceState {
    piece: Piece,
    origin: Origin,
    parsed: Slot<Parsed>,
    runs: Slot<Vec<Object>>,
    /// Its runs, each with the node that last had it. They stay here while they are made again.
    last_seen: Vec<(Object, Peer)>,
}

/// Where steps keep what they make. Each fault of a disk moves ingest one further down the list.
#[derive(Clone, Copy, PartialEq)]
enum Scratch {
    OwnDisk,
    AnyDisk,
    /// Nobody knows yet whether the job fits. Its summaries will tell, and its rows can wait.
    SummariesOnly,
}

/// Starts steps where there is room, and keeps count of their faults.
struct Foreman {
    chunk_bytes: u64,
    /// No step gets less memory than this. It doubles when one runs out.
    least_memory_bytes: u64,
    own_faults: u32,
    first_own_fault_at: Duration,
    scratch: Scratch,
    admitted: bool,
    resting_until: Duration,
    last_fault: Option<String>,
    retries: RetryLimit,
}

pub(super) struct Ingest {
    foreman: Foreman,
    listing: Listing,
    pieces: Vec<PieceState>,
    sampling: Sampling,
    /// Present once the data is known to pass a declared bound.
    excess: Option<Slot<Excess>>,
    /// A tree over the pieces' summaries, lowest level first.
    combined: Vec<Vec<Slot<Table>>>,
    catalogue: Slot<Catalogued>,
    assembling: Vec<Assembling>,
    /// How many example blocks each node has been asked to save.
    saves: BTreeMap<NodeName, u32>,
    ordering: ClassOrdering,
    /// With their numbers of rows.
    example_blocks: Vec<Option<(Object, u64)>>,
    /// When each step was first complete.
    ended_at: BTreeMap<IngestPhase, Duration>,
    pub waiting_for: Option<String>,
    /// What looks like a mistake in the data. It is known once the catalogue is.
    report: ReadReport,
}

impl Ingest {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            foreman: Foreman::new(cluster),
            listing: Listing::default(),
            pieces: Vec::new(),
            sampling: Sampling::default(),
            excess: None,
            combined: Vec::new(),
            catalogue: Slot::default(),
            assembling: Vec::new(),
            saves: BTreeMap::new(),
            ordering: ClassOrdering::default(),
            example_blocks: Vec::new(),
            ended_at: BTreeMap::new(),
            waiting_for: None,
            report: ReadReport::default(),
        }
    }

    pub fn shape(&self) -> Option<Shape> {
        self.catalogue.output.map(|catalogued| catalogued.shape)
    }

    /// What samples of the files show, if any have been taken.
    pub fn least_size(&self) -> Option<LeastSize> {
        self.sampling.least_size()
    }

    pub fn report(&self) -> &ReadReport {
        &self.report
    }

    /// The steps that have ended, each with the seconds from `start` to its end.
    pub fn steps_since(&self, start: Duration) -> Vec<(IngestPhase, f64)> {
        let since = |end: &Duration| end.saturating_sub(start).as_secs_f64();
        self.ended_at.iter().map(|(&phase, end)| (phase, since(end))).collect()
    }

    fn note_end(&mut self, phase: IngestPhase, cluster: &Cluster) {
        self.ended_at.entry(phase).or_insert(cluster.now);
    }

    pub fn measured(&self) -> Measured {
        let parsed = || self.pieces.iter().flat_map(|piece| &piece.parsed.output);
        let chunks: Vec<u64> = parsed().flat_map(|it| &it.chunks).map(Object::file_bytes).collect();
        let summaries: Vec<u64> = parsed().map(|it| it.summary.object.file_bytes()).collect();
        let catalogue = self.catalogue.output.map(|it| it.catalogue.object.bytes + it.stats.bytes);
        let scaled_columns = self.catalogue.output.map_or(0, |it| it.scaled_columns);
        Measured { scaled_columns, ..Measured::new(catalogue.unwrap_or(0), &chunks, &summaries) }
    }

    /// Returns the data set once all of it is saved.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        progress: &Progress,
    ) -> Result<Option<DataRecord>> {
        self.foreman.admitted = progress.shape.is_some();
        self.waiting_for = self.foreman.last_fault.clone();
        if self.pieces.is_empty() && !self.list(cluster, submission)? {
            return Ok(None);
        }
        self.note_end(IngestPhase::List, cluster);
        self.collect_pieces(cluster)?;
        if self.pieces.iter().all(|piece| piece.parsed.output.is_some()) {
            self.note_end(IngestPhase::Parse, cluster);
        }
        self.sample(cluster, submission)?;
        let Some(catalogued) = self.make_catalogue(cluster, submission)? else {
            // Nothing would collect them, and they would keep the catalogue from every node's cores.
            self.assembling.clear();
            self.ordering.cancel();
            return Ok(None);
        };
        self.note_end(IngestPhase::Catalogue, cluster);
        if progress.shape.is_some_and(|admitted| admitted != catalogued.shape) {
            return Err(Error::bad_input("the files have changed since the job was admitted"));
        }
        if progress.shape.is_none() {
            self.check_room_to_shuffle(cluster, &catalogued)?;
        }
        if !progress.started {
            return Ok(None);
        }
        let Some((example_blocks, order)) = self.shuffle(cluster, submission, catalogued)? else {
            return Ok(None);
        };
        let Catalogued { catalogue, digest, stats, shape, scaled_columns, .. } = catalogued;
        let digests: Vec<_> = example_blocks.iter().map(|block| block.digest).collect();
        let hash = data_hash(digest, &digests);
        let data = DataRecord {
            hash,
            shape,
            scaled_columns,
            order,
            catalogue: catalogue.object,
            catalogue_digest: catalogued.prediction_digest,
            stats,
            example_blocks,
        };
        if data.objects().all(|object| cluster.is_saved(object, submission.replicas)) {
            return Ok(Some(data));
        }
        self.waiting_for = Some(format!("room for its data on {} machines", submission.replicas));
        Ok(None)
    }

    pub fn want(&self, wanted: &mut Wanted, replicas: u8) {
        for piece in &self.pieces {
            match (&piece.runs.output, &piece.parsed.output) {
                (Some(runs), _) => wanted.add(runs, Want::KEPT),
                (None, Some(parsed)) if self.foreman.keeps_chunks() => {
                    wanted.add(&parsed.chunks, Want::KEPT)
                }
                _ => {}
            }
        }
        if self.catalogue.output.is_none() {
            let leaves = self.pieces.iter().flat_map(|it| &it.parsed.output).map(|it| &it.summary);
            let summaries = self.combined.iter().flatten().flat_map(|slot| &slot.output);
            let before = self.excess.iter().flat_map(|slot| &slot.output).map(|(_, it)| it);
            wanted.add(
                leaves.chain(summaries).chain(before).map(|summary| &summary.object),
                Want::KEPT,
            );
        }
        if let Some(Catalogued { catalogue, stats, .. }) = &self.catalogue.output {
            wanted.add([&catalogue.object], Want::KEPT);
            wanted.add([&catalogue.object, stats], Want::urgently(replicas));
        }
        self.ordering.want(wanted, replicas);
        wanted.add(
            self.example_blocks.iter().flatten().map(|(object, _)| object),
            Want::urgently(replicas),
        );
    }

    fn collect_pieces(&mut self, cluster: &mut Cluster) -> Result<()> {
        for state in &mut self.pieces {
            if let Some(Outcome::Parsed(parsed)) =
                self.foreman.collect(cluster, &mut state.parsed.claim)?
            {
                if state.parsed.output.as_ref().is_some_and(|before| before.chunks != parsed.chunks)
                {
                    return Err(Error::bad_input("it changed while it was being read")
                        .at(&state.piece.name));
                }
                state.parsed.output = Some(parsed);
            }
            if let Some(Outcome::Scattered(runs)) =
                self.foreman.collect(cluster, &mut state.runs.claim)?
            {
                state.runs.output = Some(runs);
            }
        }
        Ok(())
    }

    fn parse(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        submission: &Submission,
    ) -> Result<()> {
        let PieceState { piece, origin, parsed, .. } = &mut self.pieces[index];
        if parsed.claim.is_some() {
            return Ok(());
        }
        let chunk_bytes = self.foreman.chunk_bytes;
        let memory_bytes = 2 * chunk_bytes.min(piece.bytes.saturating_mul(20)) + (2 << 20);
        let (node, upload) = match origin {
            Origin::Anywhere => {
                (self.foreman.pick(cluster, cluster.circle.iter(), memory_bytes), None)
            }
            Origin::Machine(nodes) if nodes.iter().any(|node| cluster.is_up(node)) => {
                let up = nodes.iter().filter(|node| cluster.is_up(node));
                (self.foreman.pick(cluster, up, memory_bytes), None)
            }
            Origin::Upload(object) if cluster.has(object) => {
                (self.foreman.pick(cluster, cluster.holders(object), memory_bytes), Some(*object))
            }
            Origin::Machine(nodes) if nodes.iter().any(|it| cluster.members.contains_key(it)) => {
                let node = &nodes[0];
                self.waiting_for = Some(format!("{node}, which has {} and is down", piece.name));
                return Ok(());
            }
            Origin::Upload(object)
                if !cluster.is_lost(object)
                    || cluster.members.values().any(|member| !member.up) =>
            {
                self.waiting_for = Some(format!("a node that has the upload of {}", piece.name));
                return Ok(());
            }
            _ => {
                return Err(Error::not_found("every copy of it is gone. Submit the data again")
                    .at(&piece.name));
            }
        };
        let excess = self.excess.as_ref().and_then(|slot| slot.output).filter(|it| it.0 == index);
        parsed.claim = node.map(|node| {
            let step = IngestStep::Parse(Box::new(Parse {
                piece: piece.clone(),
                upload,
                options: submission.options.clone(),
                chunk_bytes,
                keep_chunks: self.foreman.keeps_chunks(),
                excess: excess.map(|(_, it)| (submission.bounds, cluster.locate(it.object))),
                to: self.foreman.scratch(cluster, &node),
            }));
            self.foreman.start(cluster, &node, step, memory_bytes)
        });
        Ok(())
    }
}

impl Foreman {
    fn new(cluster: &Cluster) -> Self {
        let side = cluster.up().map(|member| side_bytes(member.spec.memory_bytes)).min();
        let chunk_bytes = (side.unwrap_or(0) / 4).clamp(1 << 20, 32 << 20);
        Self {
            chunk_bytes,
            least_memory_bytes: 1 << 20,
            own_faults: 0,
            first_own_fault_at: Duration::ZERO,
            scratch: Scratch::OwnDisk,
            admitted: false,
            resting_until: Duration::ZERO,
            last_fault: None,
            retries: RetryLimit::default(),
        }
    }

    fn keeps_chunks(&self) -> bool {
        self.admitted || self.scratch != Scratch::SummariesOnly
    }

    fn scratch(&self, cluster: &Cluster, node: &NodeName) -> Destination {
        cluster.scratch_destination(node, self.scratch != Scratch::OwnDisk)
    }

    /// Asking for more than any node has would wait for ever. Running out of it gets an answer.
    fn grant_bytes(&self, cluster: &Cluster, memory_bytes: u64) -> u64 {
        memory_bytes.max(self.least_memory_bytes).min(cluster.largest_task_bytes)
    }

    /// The least busy of these nodes that has a core and the memory free. One task more than it has
    /// threads keeps its cores busy while another waits for the disk or the network.
    fn pick<'a>(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = &'a NodeName>,
        memory_bytes: u64,
    ) -> Option<NodeName> {
        if cluster.now < self.resting_until {
            return None;
        }
        let bytes = self.grant_bytes(cluster, memory_bytes);
        let mut nodes: Vec<&Member> =
            nodes.into_iter().map(|node| &cluster.members[node]).collect();
        nodes.retain(|member| task_budget_bytes(member.spec.memory_bytes) >= bytes);
        let any_sound = nodes.iter().any(|member| !cluster.is_benched(member));
        let free = nodes.into_iter().filter(|member| {
            member.ingest_tasks <= member.spec.threads
                && member.free_memory_bytes() >= bytes
                && !(any_sound && cluster.is_benched(member))
        });
        // The faults so far vary the choice, so that a retry goes elsewhere.
        let load = |member: &&Member| {
            let tie =
                rotamax_kernel::mix(member.session.unwrap_or(0) ^ (cluster.turn as u64) << 20);
            (member.ingest_tasks * 64 / member.spec.threads, tie)
        };
        free.min_by_key(load).map(|member| member.name().clone())
    }

    /// The node could not run such a step even if it were idle.
    fn outgrows(&self, cluster: &Cluster, node: &NodeName, memory_bytes: u64) -> bool {
        task_budget_bytes(cluster.members[node].spec.memory_bytes)
            < self.grant_bytes(cluster, memory_bytes)
    }

    fn start(
        &self,
        cluster: &mut Cluster,
        node: &NodeName,
        step: IngestStep,
        memory_bytes: u64,
    ) -> Claim {
        let memory_bytes = self.grant_bytes(cluster, memory_bytes);
        cluster.next_turn();
        cluster.start(node, Task::Ingest { step: Box::new(step), memory_bytes }, memory_bytes)
    }

    /// Empties the slot if its step has ended. An error means that no retry can help.
    fn collect(
        &mut self,
        cluster: &mut Cluster,
        claim: &mut Option<Claim>,
    ) -> Result<Option<Outcome>> {
        let Some(running) = claim else { return Ok(None) };
        let result = cluster.tickets.poll(running).map(|outcome| outcome.cloned());
        if !matches!(result, Ok(None)) {
            *claim = None;
            cluster.release_retired();
        }
        match result {
            Ok(None) => Ok(None),
            Ok(outcome) => {
                (self.own_faults, self.last_fault) = (0, None);
                self.retries.reset();
                Ok(outcome)
            }
            Err(fault) => self.weigh(cluster, &fault).map(|()| None),
        }
    }

    fn weigh(&mut self, cluster: &mut Cluster, fault: &Fault) -> Result<()> {
        let error = &fault.failure.error;
        tracing::warn!("an ingest step failed on {}: {error}", fault.node);
        cluster.blame(fault);
        if error.kind == ErrorKind::BadInput {
            return Err(error.clone());
        }
        self.retries.record_failure(cluster, fault)?;
        if let Some(wanted_bytes) = fault.failure.memory_bytes {
            if wanted_bytes > cluster.largest_known_task_bytes() && !self.admitted {
                return Err(error.clone().at("the job cannot fit"));
            }
            self.least_memory_bytes = self.least_memory_bytes.max(wanted_bytes + wanted_bytes / 2);
        } else if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound) {
            // A peer that is down, or a copy that has just been moved, is not the job's fault.
            if self.own_faults == 0 {
                self.first_own_fault_at = cluster.now;
            }
            self.own_faults += 1;
            let is_full = error.kind == ErrorKind::NoRoom && self.scratch != Scratch::OwnDisk;
            self.scratch = if is_full { Scratch::SummariesOnly } else { Scratch::AnyDisk };
        }
        self.last_fault = Some(format!("another try, after a fault on {}: {error}", fault.node));
        if cluster.is_up(&fault.node) {
            self.resting_until = cluster.now + cluster.timeouts.beat() / 2;
        }
        if self.own_faults > MAX_OWN_FAULTS && !self.admitted && !self.may_pass(cluster, error) {
            return Err(error.clone().at(&fault.node));
        }
        Ok(())
    }

    /// The disk may recover, or a node that is down may return with a sound one.
    fn may_pass(&self, cluster: &Cluster, error: &Error) -> bool {
        let patience = GRACES_FOR_A_DISK * cluster.timeouts.grace();
        error.kind == ErrorKind::Io
            && (cluster.now < self.first_own_fault_at + patience
                || cluster.members.values().any(|member| !member.up))
    }
}
