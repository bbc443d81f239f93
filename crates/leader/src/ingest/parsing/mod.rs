//! Parses a job's pieces, and parses one again whenever a later step needs something of it that has
//! been lost.

mod fetched_by;
mod lull;
mod outlook;
mod paces;
mod readers;
mod shipments;
mod summaries;
#[cfg(test)]
mod tests;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rotamax_base::{Digest, Error, Result};
use rotamax_ingest::{CountPlan, PieceSize, RowsHash, TableLimits, bucket_count};
use rotamax_planner::CHUNK_MEMORY_FACTOR;
use rotamax_sources::{Piece, ReadOptions};
use rotamax_wire::{
    ENTRIES_FOR_A_KEY, IngestNote, Keep, Located, Measured, NodeName, Object, Parse, Parsed,
    ReadingPlan, StepName, StoredChunk, StoredSummary,
};

pub(super) use self::paces::most_laggards;
use self::{
    fetched_by::FetchedBy, lull::Lull, outlook::MachineProgress, paces::Paces,
    readers::ReaderWindow, shipments::Shipments, summaries::SummaryTree,
};
use super::{
    Context,
    advice::TooLarge,
    backlog::{Backlog, Standing},
    input::{Input, Origin, small_chunk_bytes},
    listing::FoundFiles,
    plan::{digest_of, replanned},
    steps::{Slot, part_bytes},
};
use crate::{SessionId, cluster::Cluster, repair::DesiredObjects};

/// The rest of ingest usually takes less than this many times as long as a slow node's parsing.
const PARSINGS_OF_A_QUARANTINE: u32 = 5;

/// What parsing a piece saves.
#[derive(Clone, Copy)]
pub(super) enum Product {
    Rows,
    TermLists,
    Summary,
}

struct PieceState {
    input: Input,
    /// The size of all its files.
    bytes: u64,
    slot: Slot<Parse>,
    /// The chunks that it gave at first. It must give the same whenever it is parsed again.
    first_chunks: Option<Vec<StoredChunk>>,
    /// The number of their rows, and the hash of those.
    rows: Option<(u64, RowsHash)>,
    /// Whether no member has the memory to parse it.
    is_too_large: bool,
    /// Whether its step gets all of a node's memory, so that no other step keeps it from being measured.
    runs_alone: bool,
    /// The node that was last given it.
    reader: Option<NodeName>,
    /// See [`FetchedBy`].
    fetched_by: Option<FetchedBy>,
}

/// One reading of a job's pieces.
pub(super) struct Parsing {
    pieces: Vec<PieceState>,
    /// The pieces' numbers, by the machines that have them. See [`Backlog`].
    lanes: Arc<[BTreeSet<usize>]>,
    /// The pieces that may lack their term lists, and those that may never have been parsed.
    backlog: Backlog,
    unparsed: Backlog,
    /// The pieces that are being parsed, each with its one or two nodes and the times at which they began.
    running: BTreeMap<usize, Vec<(NodeName, Duration)>>,
    /// Present if some of the pieces are in a bucket.
    readers: Option<ReaderWindow>,
    lull: Lull,
    shipments: Shipments,
    /// It is used up once every piece has been parsed.
    paces: Option<Paces>,
    /// The first piece that has not been parsed.
    first_unparsed: usize,
    plan: ReadingPlan,
    /// A hash of all in the plan that decides the chunks and the counts.
    plan_digest: Digest,
    /// The sessions that have been given the plan.
    plan_keepers: BTreeSet<SessionId>,
    /// See [`Self::digest`].
    digest: OnceCell<Digest>,
    buckets: u32,
    /// Whether its steps only measure the pieces.
    keeps_nothing: bool,
    summaries: SummaryTree,
    /// The first piece that is known to have bad input, and its error. The pieces before it are
    /// still parsed, so that the job names the first bad row, as `train` does.
    first_bad_piece: Option<(usize, Error)>,
    /// The files that were found to have a new `ctime`, until they are read again.
    touched_files: BTreeSet<String>,
    /// Whether a piece could not be parsed because its machine is down.
    lacks_a_machine: bool,
    /// Present if the job is to be refused, once every piece has been tried.
    too_large: Option<TooLarge>,
}

impl Parsing {
    /// `pieces` are in row order, and there is at least one.
    pub fn new(pieces: Vec<Input>, plan: ReadingPlan) -> Self {
        let state = |input: Input| PieceState {
            bytes: input.bytes(),
            input,
            slot: Slot::default(),
            first_chunks: None,
            rows: None,
            is_too_large: false,
            runs_alone: false,
            reader: None,
            fetched_by: None,
        };
        let mut lanes: BTreeMap<Option<&[NodeName]>, BTreeSet<usize>> = BTreeMap::new();
        for (index, Input { origin, .. }) in pieces.iter().enumerate() {
            let machine = if let Origin::Machine(nodes) = origin { Some(&**nodes) } else { None };
            lanes.entry(machine).or_default().insert(index);
        }
        Self {
            lanes: lanes.into_values().collect(),
            backlog: Backlog::default(),
            unparsed: Backlog::default(),
            running: BTreeMap::new(),
            readers: pieces.iter().any(is_in_bucket).then(ReaderWindow::default),
            lull: Lull::default(),
            shipments: Shipments::default(),
            paces: Some(Paces::default()),
            first_unparsed: 0,
            summaries: SummaryTree::new(pieces.len()),
            buckets: bucket_count(pieces.iter().map(Input::bytes).sum()),
            pieces: pieces.into_iter().map(state).collect(),
            plan_digest: digest_of(&(
                plan.pieces,
                plan.chunk_bytes,
                &plan.options,
                plan.cutting.nodes,
            )),
            plan,
            plan_keepers: BTreeSet::new(),
            digest: OnceCell::new(),
            keeps_nothing: false,
            first_bad_piece: None,
            touched_files: BTreeSet::new(),
            lacks_a_machine: false,
            too_large: None,
        }
    }

    /// Starts afresh on the same pieces, with these options.
    pub fn restarted_with(&self, cluster: &Cluster, options: ReadOptions) -> Self {
        let pieces = self.pieces.iter().map(|state| state.input.clone());
        let mut restarted = Self::new(pieces.collect(), replanned(cluster, &self.plan, options));
        if FetchedBy::may_keep(cluster, self.pieces.iter().map(|it| it.bytes).sum()) {
            for (new, old) in restarted.pieces.iter_mut().zip(&self.pieces) {
                new.fetched_by = FetchedBy::of(cluster, &old.input, old.reader.as_ref());
            }
        }
        restarted
    }

    /// Makes its steps save nothing. Only [`Self::parse_all`] can then be asked for.
    pub fn keeping_nothing(self) -> Self {
        Self { keeps_nothing: true, ..self }
    }

    /// Starts parsing the pieces that have never been parsed.
    pub fn parse_all(&mut self, cx: &mut Context) -> Result<()> {
        std::mem::swap(&mut self.backlog, &mut self.unparsed);
        let standing = self.require_all(cx, &[]);
        std::mem::swap(&mut self.backlog, &mut self.unparsed);
        standing.map(drop)
    }

    /// Like [`require`](Self::require) for every piece. `needs` must be the same at each call.
    /// Returns the standing of the piece that is furthest behind.
    pub fn require_all(&mut self, cx: &mut Context, needs: &[Product]) -> Result<Standing> {
        let (mut backlog, lanes) = (std::mem::take(&mut self.backlog), self.lanes());
        let standing = backlog.walk(cx, &lanes, |cx, piece| {
            Ok(match self.require(cx, piece, needs)?.is_some() {
                true => Standing::Done,
                // The job will be refused, once the other pieces have been tried too.
                false if self.pieces[piece].is_too_large => Standing::Done,
                false if self.is_running(piece) => Standing::Running,
                false => Standing::Waiting,
            })
        });
        self.backlog = backlog;
        standing
    }

    /// The pieces' numbers, as [`Backlog::walk`] takes them.
    pub fn lanes(&self) -> Arc<[BTreeSet<usize>]> {
        self.lanes.clone()
    }

    /// The sizes that follow from the pieces that have been parsed.
    pub fn measured(&self) -> Measured {
        Measured { chunk_limit_bytes: self.plan.chunk_bytes, ..Measured::of_pieces(self.outputs()) }
    }

    /// Whether slices have since taken the memory that it needs for the pieces that are still to be
    /// scattered. It should then be restarted, which at least halves the chunks. Otherwise it might
    /// have to wait until other jobs have finished. That is put off while one of its files does not
    /// answer, because the step's thread could not be stopped.
    pub fn lacks_memory(&self, cluster: &Cluster, is_scattered: impl Fn(usize) -> bool) -> bool {
        let least_bytes = cluster
            .members
            .up()
            .map(|it| cluster.tasks.ingest_memory_bytes(it))
            .min()
            .unwrap_or(u64::MAX);
        let fitting_bytes = (least_bytes / CHUNK_MEMORY_FACTOR).max(small_chunk_bytes(cluster));
        let is_too_large = |(piece, state): (usize, &PieceState)| match state.slot.output() {
            _ if is_scattered(piece) => false,
            Some(parsed) => parsed.chunks.iter().any(|chunk| chunk.unpacked_bytes > fitting_bytes),
            None => state.most_chunk_bytes(self.plan.chunk_bytes) > fitting_bytes,
        };
        self.plan.chunk_bytes > fitting_bytes
            && self.pieces.iter().enumerate().any(is_too_large)
            && cluster.tasks.nodes_with_stalled_steps() == 0
    }

    /// The choices by which the pieces are read.
    pub fn plan(&self) -> &ReadingPlan {
        &self.plan
    }

    /// The options that the rows are read with.
    pub fn options(&self) -> &ReadOptions {
        &self.plan.options
    }

    /// How many sections a term list has.
    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    /// What every shard is told. It follows from the plan, so a shard that is counted again gives the same bytes.
    pub fn count_plan(&self) -> CountPlan {
        let mut table = TableLimits::new(self.plan.cutting.nodes, self.plan.chunk_bytes);
        let entries: u64 = self.chunks().map(|chunk| chunk.entries).sum();
        table.most_terms = (entries / ENTRIES_FOR_A_KEY).min(table.most_terms.into()) as u32;
        CountPlan { rows: self.rows(), buckets: self.buckets, table }
    }

    /// Whether the pieces are on the nodes' own machines.
    pub fn has_local_parts(&self) -> bool {
        matches!(self.pieces[0].input.origin, Origin::Machine(_))
    }

    /// Whether a piece has had to wait for a machine that is down, since the last call.
    pub fn take_lack_of_a_machine(&mut self) -> bool {
        std::mem::take(&mut self.lacks_a_machine)
    }

    /// Has the pieces of the machines that are down read wherever their files have been `found`.
    pub fn move_pieces(&mut self, cluster: &Cluster, found: &FoundFiles) {
        // Only samples are compared, so a file that was read in part could become a mix of two versions.
        let parsed =
            self.pieces.iter().filter(|it| it.first_chunks.is_some() && !self.is_complete());
        let begun =
            BTreeSet::from_iter(parsed.flat_map(|it| it.input.pieces()).map(|it| it.name.clone()));
        for state in self.pieces.iter_mut().filter(|it| it.input.is_machine_down(cluster)) {
            let Some(moved) = found.same_input(&state.input) else { continue };
            self.touched_files.extend(moved.pieces().filter_map(|it| begun.get(&it.name)).cloned());
            state.input = moved;
        }
    }

    /// Whether any piece is Parquet.
    pub fn has_parquet(&self) -> bool {
        let mut pieces = self.pieces.iter().flat_map(|state| state.input.pieces());
        pieces.any(|piece| piece.format == rotamax_sources::Format::Parquet)
    }

    /// How many pieces there are.
    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Whether every piece has been parsed at some time.
    pub fn is_complete(&self) -> bool {
        self.first_unparsed == self.pieces.len()
    }

    /// The size of the pieces that have never been parsed.
    pub fn unparsed_bytes(&self) -> u64 {
        self.pieces.iter().filter(|state| state.slot.output().is_none()).map(|it| it.bytes).sum()
    }

    /// The outputs of the pieces that have been parsed, in order. Their objects may have been lost.
    pub fn outputs(&self) -> impl Iterator<Item = &Parsed> + Clone {
        self.pieces.iter().flat_map(|state| state.slot.output())
    }

    /// The output of this piece, if it has been parsed.
    pub fn output(&self, piece: usize) -> Option<&Parsed> {
        self.pieces[piece].slot.output()
    }

    /// How many rows the pieces have that have been parsed at some time.
    pub fn rows(&self) -> u64 {
        self.pieces.iter().filter_map(|state| Some(state.rows?.0)).sum()
    }

    /// The hash of all the rows, once every piece has been parsed.
    pub fn rows_hash(&self) -> Option<RowsHash> {
        let mut hashes = self.pieces.iter().map(|state| state.rows.map(|it| it.1));
        hashes.try_fold(RowsHash::default(), |all, piece| Some(all.and(piece?)))
    }

    /// A hash of all the chunks and of how they were read, which names the inputs of every later step.
    /// Every piece must have been parsed at some time.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let chunks =
                self.pieces.iter().map(|it| it.first_chunks.as_ref().expect("it is parsed"));
            digest_of(&(self.plan_digest, Vec::from_iter(chunks)))
        })
    }

    /// The chunks in [`outputs`](Self::outputs).
    pub fn chunks(&self) -> impl Iterator<Item = &StoredChunk> + Clone {
        self.outputs().flat_map(|parsed| &parsed.chunks)
    }

    pub fn input(&self, piece: usize) -> &Input {
        &self.pieces[piece].input
    }

    /// Whether this piece is being parsed now.
    pub fn is_running(&self, piece: usize) -> bool {
        self.pieces[piece].slot.task().is_some()
    }

    /// Collects the steps that have ended.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        self.shipments.collect(cx);
        let (lull, heartbeat) = (&mut self.lull, cx.cluster.timeouts.heartbeat());
        if let Some(window) = &self.readers {
            lull.note_readers(cx.cluster.now, self.running.len(), window.size());
        }
        for (&index, nodes) in &self.running {
            let PieceState { input, slot, first_chunks, rows, is_too_large, runs_alone, .. } =
                &mut self.pieces[index];
            if self.first_bad_piece.as_ref().is_some_and(|(bad, _)| *bad <= index) {
                slot.cancel();
            }
            // Its own machine finds any such fault again, and can name the file's line.
            if self.shipments.arrived(index).is_some() && slot.has_failed(cx.cluster) {
                slot.cancel();
            }
            let has_failed = slot.has_failed(cx.cluster);
            let is_new = match cx.steps.collect(cx.cluster, slot) {
                Err(error) if error.kind.blames_input() => {
                    self.first_bad_piece = Some((index, error));
                    false
                }
                Err(error) => {
                    let bytes = cx.steps.refused_bytes(slot).ok_or(error)?;
                    let is_measured = slot.forecast().is_some_and(|it| it.size.is_some());
                    if !is_measured && !std::mem::replace(runs_alone, true) {
                        continue;
                    }
                    let step = format!("reading {}", input.name());
                    TooLarge::new(cx.cluster, &step, bytes).note(&mut self.too_large);
                    *is_too_large = true;
                    false
                }
                Ok(is_new) => is_new,
            };
            if slot.task().is_none() {
                self.shipments.note_end(index, is_new);
            }
            if let Some((window, (_, began))) = self.readers.as_mut().zip(nodes.last())
                && (is_new || has_failed)
            {
                let was_store_slow =
                    slot.output().filter(|_| is_new).is_none_or(|it| it.was_store_slow);
                window.note_end([*began, cx.cluster.now], self.running.len(), was_store_slow);
                if is_new && slot.output().is_some_and(|it| it.rows > 0) {
                    lull.note_piece(cx.cluster.now - *began, input.bytes());
                }
            }
            if let Some((_, began)) = nodes.last()
                && is_in_bucket(input)
                && lull.has_outlasted([*began, cx.cluster.now], input.bytes(), heartbeat)
            {
                cx.steps.repeat_late_read(cx.cluster, slot);
            }
            // A wait for the store says nothing about the node.
            let store_wait = slot.output().map(|it| it.store_wait).unwrap_or_default();
            // A node that has been overtaken would have taken even longer.
            for (node, began) in nodes.iter().filter(|_| is_new) {
                if let Some((paces, member)) = self.paces.as_mut().zip(cx.cluster.members.get(node))
                {
                    let node = (node.clone(), member.spec.threads);
                    paces.add(node, input.bytes(), [*began, cx.cluster.now], store_wait);
                }
            }
            *rows = rows.or(slot.output().map(|parsed| (parsed.rows, parsed.rows_hash)));
            if is_new && first_chunks.is_none() && slot.output().is_some_and(|it| it.was_touched) {
                self.touched_files.extend(input.pieces().map(|piece| piece.name.clone()));
            }
            if is_new
                && let Some(parsed) = slot.output()
                && *first_chunks.get_or_insert_with(|| parsed.chunks.clone()) != parsed.chunks
            {
                return Err(
                    Error::bad_input("the file changed while it was being read").at(input.name())
                );
            }
        }
        self.running.retain(|&index, _| self.pieces[index].slot.task().is_some());
        self.skip_parsed();
        if self.is_complete() {
            for (node, time) in self.paces.take().map(Paces::laggards).unwrap_or_default() {
                tracing::info!(
                    "{node} has parsed slowly, so it gets other work only as a last resort"
                );
                cx.cluster.members.note_laggard(&node, PARSINGS_OF_A_QUARANTINE * time);
            }
        }
        if let Some((bad, error)) = &self.first_bad_piece
            && self.pieces[self.first_unparsed.min(*bad)..*bad].iter().all(PieceState::is_tried)
        {
            return Err(error.clone());
        }
        self.summaries.collect(cx, &mut self.too_large)?;
        if !self.touched_files.is_empty() && self.is_complete() {
            self.read_touched_files_again();
        }
        Ok(())
    }

    /// Notes that a later step has had too little memory on every member.
    pub fn note_too_large(&mut self, step: TooLarge) {
        step.note(&mut self.too_large);
    }

    /// Whether every piece has been parsed, or has been found to be too large.
    pub fn has_tried_all(&self) -> bool {
        self.pieces[self.first_unparsed..].iter().all(PieceState::is_tried)
    }

    /// The neediest step that has had too little memory on every member, once every piece has been
    /// tried.
    pub fn too_large(&self) -> Option<&TooLarge> {
        self.too_large.as_ref().filter(|_| self.has_tried_all())
    }

    /// The size of each piece that has been too large to parse, where that is known.
    pub fn unparsed_sizes(&self) -> impl Iterator<Item = Option<&PieceSize>> + Clone {
        let too_large = self.pieces.iter().filter(|state| state.is_too_large);
        too_large.map(|state| state.slot.forecast()?.size.as_ref())
    }

    /// A new `ctime` may come from `chmod`, or from an overwrite that has put the file's time back.
    /// Every piece has been parsed by now. If each gives the same chunks once more, they are all of
    /// the version that the file has at this moment.
    fn read_touched_files_again(&mut self) {
        let names = std::mem::take(&mut self.touched_files);
        let is_touched = |piece: &Piece| names.contains(&piece.name);
        for state in self.pieces.iter_mut().filter(|it| it.input.pieces().any(is_touched)) {
            state.slot = Slot::default();
        }
        self.summaries = SummaryTree::new(self.pieces.len());
        let parsed = self.pieces.iter().take_while(|state| state.slot.output().is_some());
        self.first_unparsed = parsed.count();
        (self.backlog, self.unparsed) = Default::default();
    }

    /// Returns a piece's output, if the objects that the caller `needs` of it can be used. Otherwise the
    /// piece is parsed, or parsed again.
    pub fn require(
        &mut self,
        cx: &mut Context,
        piece: usize,
        needs: &[Product],
    ) -> Result<Option<&Parsed>> {
        let PieceState { input, slot, .. } = &self.pieces[piece];
        let has = |Parsed { chunks, summary, .. }: &Parsed, product| match product {
            Product::Rows => input.can_use(cx.cluster, chunks.iter().map(|it| &it.rows)),
            Product::TermLists => input.can_use(cx.cluster, chunks.iter().map(|it| &it.term_list)),
            Product::Summary => input.can_use(cx.cluster, &summary.parts),
        };
        if slot.output().is_some_and(|parsed| needs.iter().all(|&product| has(parsed, product))) {
            return Ok(self.pieces[piece].slot.output());
        }
        self.parse(cx, piece, None).map(|()| None)
    }

    /// Starts parsing a piece if a node is free, unless that is under way. For `excess`, see [`Parse`].
    pub fn parse(&mut self, cx: &mut Context, piece: usize, excess: Option<Located>) -> Result<()> {
        let (count, state) = (self.pieces.len(), &mut self.pieces[piece]);
        let is_needless = self.first_bad_piece.as_ref().is_some_and(|(bad, _)| *bad <= piece);
        let is_running = state.slot.task().is_some() && !state.slot.is_late();
        let must_wait = self.readers.as_ref().is_some_and(|it| !it.has_room(self.running.len()));
        if is_running || is_needless || state.is_too_large || must_wait {
            return Ok(());
        }
        let memory_bytes = match state.runs_alone {
            true => cx
                .cluster
                .members
                .up()
                .map(|it| cx.cluster.tasks.ingest_memory_bytes(it))
                .max()
                .unwrap_or(0),
            false => 3 * state.most_chunk_bytes(self.plan.chunk_bytes) + (2 << 20),
        };
        let (picked, shipped) = (self.shipments.arrived(piece))
            .and_then(|(node, bytes)| {
                Some((cx.steps.try_node(cx.cluster, node, memory_bytes)?, bytes.to_vec()))
            })
            .unzip();
        let fetcher = || state.fetched_by.as_ref().and_then(|it| it.pick(cx, memory_bytes));
        let picked = match picked.map(Some).or_else(fetcher) {
            Some(picked) => picked,
            None => state.input.pick_reader(cx, &state.slot, memory_bytes)?,
        };
        let Some(on) = picked else {
            self.lacks_a_machine |= state.input.is_machine_down(cx.cluster);
            return Ok(());
        };
        (state.reader, state.fetched_by) = (Some(on.node.clone()), None);
        let Input { origin, followers, .. } = &state.input;
        self.shipments.note_start(piece, shipped.is_some());
        let mut shipped = shipped.into_iter().flatten();
        let upload =
            if let Origin::Upload(object) = *origin { Some(object) } else { shipped.next() };
        let follower = |(piece, upload): &(Piece, Option<Object>)| {
            (
                state.to_parse(piece),
                upload.or_else(|| shipped.next()).map(|object| cx.cluster.locate(object)),
            )
        };
        let followers = followers.iter().map(follower).collect();
        let is_elsewhere =
            |it: &Object| !cx.cluster.replicas.storage_nodes(it).any(|it| *it == on.node);
        let step = Parse {
            piece: state.to_parse(&state.input.piece),
            followers,
            is_parent: state.input.is_parent,
            upload,
            copy_from: upload.filter(is_elsewhere).map(|object| cx.cluster.locate(object)),
            options: self.plan.options.clone(),
            chunk_bytes: self.plan.chunk_bytes,
            buckets: self.buckets,
            keep: match (self.keeps_nothing, cx.steps.faults.keeps_rows()) {
                (true, _) => Keep::Nothing,
                (false, false) => Keep::Counts,
                (false, true) => Keep::Everything,
            },
            excess,
            part_bytes: part_bytes(cx.cluster),
            to: cx.steps.scratch(cx.cluster, &on.node),
        };
        let name =
            (!self.keeps_nothing).then(|| StepName::of::<Parse>(self.plan_digest, piece, count));
        let session = cx.cluster.members[&on.node].session.expect("the node is up");
        if name.is_some() && self.plan_keepers.insert(session) {
            let note = IngestNote::Plan(Box::new(self.plan.clone()));
            cx.cluster.actions.push(cx.cluster.ingest_notes.tell(session, note));
        }
        self.running.entry(piece).or_default().push((on.node.clone(), cx.cluster.now));
        let is_usual = !(step.is_parent || step.excess.is_some() || state.runs_alone);
        cx.steps.start_named(cx.cluster, &mut state.slot, on, step, name);
        if is_usual && matches!(origin, Origin::Anywhere) {
            state.slot.allow_repeat(state.bytes);
        }
        Ok(())
    }

    /// Has the machines that are behind with their own files ship some, and has those parsed that have arrived.
    pub fn ship_pieces(&mut self, cx: &mut Context) -> Result<()> {
        if self.is_complete() || !self.has_local_parts() || !cx.steps.faults.is_trouble_free() {
            return Ok(());
        }
        self.shipments.arrivals().into_iter().try_for_each(|piece| self.parse(cx, piece, None))?;
        if self.first_bad_piece.is_some() || !self.shipments.is_due(cx.cluster) {
            return Ok(());
        }
        let Self { pieces, lanes, shipments, plan, paces, .. } = self;
        let progress = |lane: &BTreeSet<usize>| {
            let Origin::Machine(nodes) = &pieces[*lane.first()?].input.origin else { return None };
            let own = lane.iter().filter(|&&it| !shipments.has(it)).map(|&it| (it, &pieces[it]));
            let waiting = own.clone().filter(|(_, it)| it.slot.is_idle());
            let running = own.clone().filter(|(_, it)| it.slot.task().is_some());
            let paces = nodes.iter().filter_map(|it| paces.as_ref()?.step_seconds_per_byte(it));
            Some(MachineProgress {
                nodes,
                step_seconds_per_byte: paces.reduce(f64::max),
                running_bytes: running.map(|(_, it)| it.bytes).sum(),
                parsed_bytes: own.filter(|(_, it)| it.is_tried()).map(|(_, it)| it.bytes).sum(),
                waiting: waiting.map(|(number, it)| (number, it.bytes)).collect(),
            })
        };
        let machines = lanes.iter().filter_map(progress).collect();
        // The step holds all the bytes, and should need no more memory than one that parses.
        let to_ship = |number: usize| {
            let PieceState { input, bytes, first_chunks, .. } = &pieces[number];
            (first_chunks.is_none() && *bytes <= 2 * plan.chunk_bytes)
                .then(|| input.pieces().cloned().collect())
        };
        shipments.start_steps(cx, machines, to_ship);
        Ok(())
    }

    /// Asks for the bytes of shipped pieces to be kept.
    pub fn add_desired_shipments(&self, desired: &mut DesiredObjects) {
        self.shipments.add_desired(desired);
    }

    /// Returns the summary of all the rows if it exists. Otherwise starts the steps that lead to it.
    pub fn require_summary(&mut self, cx: &mut Context) -> Result<Option<StoredSummary>> {
        let (mut tree, may_merge) = (std::mem::take(&mut self.summaries), self.too_large.is_none());
        let summary = tree.require(cx, may_merge, &mut |cx, piece| {
            let summary =
                self.require(cx, piece, &[Product::Summary])?.map(|it| it.summary.clone());
            Ok((summary, self.is_running(piece)))
        });
        self.summaries = tree;
        summary
    }

    /// Asks for the summaries to be kept. Those that have been merged only save work if the result
    /// is lost, so they are kept only with `keeps_merged`.
    pub fn add_desired_summaries(&self, desired: &mut DesiredObjects, keeps_merged: bool) {
        let of_pieces = self.pieces.iter().map(PieceState::summary).collect();
        self.summaries.add_desired(desired, of_pieces, keeps_merged);
    }

    /// Takes the outputs of earlier sessions' steps, for the pieces that have never been parsed.
    pub fn adopt(&mut self, cluster: &mut Cluster) {
        for (name, parsed) in cluster.ingest_notes.take::<Parse>(self.plan_digest) {
            let state = &mut self.pieces[name.index as usize];
            if state.first_chunks.is_none() && !parsed.was_touched {
                (state.first_chunks, state.rows) =
                    (Some(parsed.chunks.clone()), Some((parsed.rows, parsed.rows_hash)));
                state.slot.adopt(parsed);
            }
        }
        self.skip_parsed();
        self.summaries.adopt(cluster, self.pieces.iter().map(PieceState::summary).collect());
    }

    fn skip_parsed(&mut self) {
        let later = self.pieces[self.first_unparsed..].iter();
        self.first_unparsed += later.take_while(|state| state.slot.output().is_some()).count();
    }
}

fn is_in_bucket(input: &Input) -> bool {
    matches!(input.origin, Origin::Anywhere) && rotamax_base::address::is_address(&input.piece.name)
}

impl PieceState {
    fn summary(&self) -> Option<&StoredSummary> {
        self.slot.output().map(|parsed| &parsed.summary)
    }

    fn is_tried(&self) -> bool {
        self.slot.output().is_some() || self.is_too_large
    }

    /// One of its pieces as a node is given it. Once it has been parsed, its chunks show exactly whether it
    /// has changed. So a file that has since been written again with the same bytes still serves.
    fn to_parse(&self, piece: &Piece) -> Piece {
        let version = piece.version.filter(|_| self.first_chunks.is_none());
        Piece { version, ..piece.clone() }
    }

    /// About the most memory that one of its chunks takes, if they are ended at `chunk_bytes`.
    fn most_chunk_bytes(&self, chunk_bytes: u64) -> u64 {
        chunk_bytes.min(self.bytes.saturating_mul(20))
    }
}
