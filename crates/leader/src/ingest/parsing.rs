//! Parses a job's pieces, and merges their summaries up a tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_ingest::{PieceSize, RowsHash, bucket_count};
use rotamax_planner::{CHUNK_MEMORY_FACTOR, fitting_chunk_bytes};
use rotamax_sources::{Piece, ReadOptions};
use rotamax_wire::{
    Keep, Located, Measured, MergeSummaries, NodeName, Object, Parse, Parsed, SUMMARY_FAN_IN,
    StoredChunk, StoredSummary,
};

use super::{
    Context,
    advice::TooLarge,
    backlog::{Backlog, Standing},
    steps::{Picked, Slot, part_bytes},
};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// Where a piece's bytes can be read.
#[derive(Clone)]
pub(super) enum Origin {
    /// The piece is at a path that every node can open.
    Anywhere,
    /// The piece is on the disk of one machine, which runs these nodes.
    Machine(Arc<[NodeName]>),
    /// The piece is in an object that the client has sent.
    Upload(Object),
}

/// A walk over the tree of summaries ends after this many that no node is free to make.
const MOST_WAITING_SUMMARIES: usize = 256;

/// The size of a chunk that the smallest node can parse and scatter while it trains another job.
fn small_chunk_bytes(cluster: &Cluster) -> u64 {
    let memory_bytes = cluster.members.up().map(|member| member.spec.memory_bytes).min();
    rotamax_planner::small_chunk_bytes(memory_bytes.unwrap_or(0))
}

/// The memory at which a chunk is ended: as much as the nodes can spare now for each of their
/// tasks. Every chunk lists its terms and becomes a run, so a few large ones cost far less than many
/// small ones.
pub(super) fn chunk_bytes(cluster: &Cluster) -> u64 {
    let members = cluster.members.up();
    let fitting =
        members.map(|it| fitting_chunk_bytes(&it.spec, cluster.tasks.ingest_memory_bytes(it)));
    fitting.min().unwrap_or(0).max(small_chunk_bytes(cluster))
}

/// What one step parses: a piece, and any small files that follow it. The later steps treat them all
/// as one piece.
#[derive(Clone)]
pub(super) struct Input {
    pub piece: Piece,
    pub origin: Origin,
    /// Each has its upload, or else is in the same place as `piece`.
    pub followers: Vec<(Piece, Option<Object>)>,
}

impl Input {
    pub fn new(piece: Piece, origin: Origin) -> Self {
        Self { piece, origin, followers: Vec::new() }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        [&self.piece].into_iter().chain(self.followers.iter().map(|(piece, _)| piece))
    }

    fn bytes(&self) -> u64 {
        self.pieces().map(|piece| piece.bytes).sum()
    }

    /// The file that it is from, or its first and its last.
    fn name(&self) -> String {
        match self.followers.last().filter(|(last, _)| last.name != self.piece.name) {
            Some((last, _)) => {
                format!("one of the files from {} to {}", self.piece.name, last.name)
            }
            None => self.piece.name.clone(),
        }
    }
}

struct PieceState {
    input: Input,
    /// The size of all its files.
    bytes: u64,
    slot: Slot<Parse>,
    /// The chunks that it gave at first. It must give the same whenever it is parsed again.
    first_chunks: Option<Vec<StoredChunk>>,
    /// The hash of their rows.
    rows_hash: Option<RowsHash>,
    /// Whether no member has the memory to parse it.
    is_too_large: bool,
}

/// Parses a job's pieces, and parses one again whenever a later step needs something of it that
/// has been lost.
pub(super) struct Parsing {
    pieces: Vec<PieceState>,
    /// The pieces' numbers, by the machines that have them. See [`Backlog`].
    lanes: Arc<[BTreeSet<usize>]>,
    /// The pieces that may lack their term lists.
    backlog: Backlog,
    /// The pieces that are being parsed, and the levels and places of the merges that are running.
    running: BTreeSet<usize>,
    merging: BTreeSet<(usize, usize)>,
    /// The first piece that has not been parsed.
    first_unparsed: usize,
    options: ReadOptions,
    chunk_bytes: u64,
    buckets: u32,
    /// Whether its steps only measure the pieces.
    keeps_nothing: bool,
    /// A tree over the pieces' summaries, lowest level first.
    merges: Vec<Vec<Slot<MergeSummaries>>>,
    /// The first piece that is known to have bad input, and its error. The pieces before it are
    /// still parsed, so that the job names the first bad row, as `train` does.
    first_bad_piece: Option<(usize, Error)>,
    /// The files that were found to have a new `ctime`, until they are read again.
    touched_files: BTreeSet<String>,
    /// Present if the job is to be refused, once every piece has been tried.
    too_large: Option<TooLarge>,
}

impl Parsing {
    /// `pieces` are in row order, and there is at least one.
    pub fn new(cluster: &Cluster, pieces: Vec<Input>, options: ReadOptions) -> Self {
        let above = |&width: &usize| (width > 1).then(|| width.div_ceil(SUMMARY_FAN_IN));
        let widths = std::iter::successors(Some(pieces.len()), above).skip(1);
        let state = |input: Input| PieceState {
            bytes: input.bytes(),
            input,
            slot: Slot::default(),
            first_chunks: None,
            rows_hash: None,
            is_too_large: false,
        };
        let mut lanes: BTreeMap<Option<&[NodeName]>, BTreeSet<usize>> = BTreeMap::new();
        for (index, Input { origin, .. }) in pieces.iter().enumerate() {
            let machine = if let Origin::Machine(nodes) = origin { Some(&**nodes) } else { None };
            lanes.entry(machine).or_default().insert(index);
        }
        Self {
            lanes: lanes.into_values().collect(),
            backlog: Backlog::default(),
            running: BTreeSet::new(),
            merging: BTreeSet::new(),
            first_unparsed: 0,
            merges: widths.map(|width| (0..width).map(|_| Slot::default()).collect()).collect(),
            buckets: bucket_count(pieces.iter().map(Input::bytes).sum()),
            pieces: pieces.into_iter().map(state).collect(),
            options,
            chunk_bytes: chunk_bytes(cluster),
            keeps_nothing: false,
            first_bad_piece: None,
            touched_files: BTreeSet::new(),
            too_large: None,
        }
    }

    /// Starts afresh on the same pieces, with these options.
    pub fn restarted_with(&self, cluster: &Cluster, options: ReadOptions) -> Self {
        let pieces = self.pieces.iter().map(|state| state.input.clone());
        Self::new(cluster, pieces.collect(), options)
    }

    /// Makes its steps save nothing. Only [`Self::parse_all`] can then be asked for.
    pub fn keeping_nothing(self) -> Self {
        Self { keeps_nothing: true, ..self }
    }

    /// Starts parsing the pieces that have never been parsed.
    pub fn parse_all(&mut self, cx: &mut Context) -> Result<()> {
        self.require_all(cx, |_, _| true).map(drop)
    }

    /// Like [`require`](Self::require) for every piece. `is_usable` must be the same at each call.
    /// Returns the standing of the piece that is furthest behind.
    pub fn require_all(
        &mut self,
        cx: &mut Context,
        is_usable: impl Fn(&Cluster, &Parsed) -> bool,
    ) -> Result<Standing> {
        let (mut backlog, lanes) = (std::mem::take(&mut self.backlog), self.lanes());
        let standing = backlog.walk(cx, &lanes, |cx, piece| {
            Ok(match self.require(cx, piece, &is_usable)?.is_some() {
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
        Measured { chunk_limit_bytes: self.chunk_bytes, ..Measured::of_pieces(self.outputs()) }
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
            Some(parsed) => parsed.chunks.iter().any(|chunk| chunk.rows.bytes > fitting_bytes),
            None => state.most_chunk_bytes(self.chunk_bytes) > fitting_bytes,
        };
        self.chunk_bytes > fitting_bytes
            && self.pieces.iter().enumerate().any(is_too_large)
            && !cluster.tasks.has_stalled_step()
    }

    /// The options that the rows are read with.
    pub fn options(&self) -> &ReadOptions {
        &self.options
    }

    /// How many sections a term list has.
    pub fn buckets(&self) -> u32 {
        self.buckets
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

    /// The hash of all the rows, once every piece has been parsed.
    pub fn rows_hash(&self) -> Option<RowsHash> {
        let mut hashes = self.pieces.iter().map(|state| state.rows_hash);
        hashes.try_fold(RowsHash::default(), |all, piece| Some(all.and(piece?)))
    }

    /// The chunks in [`outputs`](Self::outputs).
    pub fn chunks(&self) -> impl Iterator<Item = &StoredChunk> + Clone {
        self.outputs().flat_map(|parsed| &parsed.chunks)
    }

    /// Whether this piece is being parsed now.
    pub fn is_running(&self, piece: usize) -> bool {
        self.pieces[piece].slot.task().is_some()
    }

    /// Collects the steps that have ended.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for &index in &self.running {
            let PieceState { input, slot, first_chunks, rows_hash, is_too_large, .. } =
                &mut self.pieces[index];
            if self.first_bad_piece.as_ref().is_some_and(|(bad, _)| *bad <= index) {
                slot.cancel();
            }
            let is_new = match cx.steps.collect(cx.cluster, slot) {
                Err(error) if error.kind == ErrorKind::BadInput => {
                    self.first_bad_piece = Some((index, error));
                    false
                }
                Err(error) => {
                    let bytes = cx.steps.refused_bytes(slot).ok_or(error)?;
                    let step = format!("reading {}", input.name());
                    TooLarge::new(cx.cluster, &step, bytes).note(&mut self.too_large);
                    *is_too_large = true;
                    false
                }
                Ok(is_new) => is_new,
            };
            *rows_hash = rows_hash.or(slot.output().map(|parsed| parsed.rows_hash));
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
        self.running.retain(|&index| self.pieces[index].slot.task().is_some());
        let later = self.pieces[self.first_unparsed..].iter();
        self.first_unparsed += later.take_while(|state| state.slot.output().is_some()).count();
        if let Some((bad, error)) = &self.first_bad_piece
            && self.pieces[self.first_unparsed.min(*bad)..*bad].iter().all(PieceState::is_tried)
        {
            return Err(error.clone());
        }
        for &(level, index) in &self.merging {
            let slot = &mut self.merges[level][index];
            if let Err(error) = cx.steps.collect(cx.cluster, slot) {
                let bytes = cx.steps.refused_bytes(slot).ok_or(error)?;
                TooLarge::new(cx.cluster, "merging its labels and columns", bytes)
                    .note(&mut self.too_large);
            }
        }
        self.merging.retain(|&(level, index)| self.merges[level][index].task().is_some());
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
        self.merges.iter_mut().flatten().for_each(|slot| *slot = Slot::default());
        let parsed = self.pieces.iter().take_while(|state| state.slot.output().is_some());
        (self.first_unparsed, self.backlog) = (parsed.count(), Backlog::default());
    }

    /// Returns a piece's output, if `is_usable` finds that the objects which the caller needs exist.
    /// Otherwise the piece is parsed, or parsed again.
    pub fn require(
        &mut self,
        cx: &mut Context,
        piece: usize,
        is_usable: impl FnOnce(&Cluster, &Parsed) -> bool,
    ) -> Result<Option<&Parsed>> {
        if self.pieces[piece].slot.output().is_some_and(|parsed| is_usable(cx.cluster, parsed)) {
            return Ok(self.pieces[piece].slot.output());
        }
        self.parse(cx, piece, None).map(|()| None)
    }

    /// Starts parsing a piece if a node is free, unless that is under way. For `excess`, see [`Parse`].
    pub fn parse(&mut self, cx: &mut Context, piece: usize, excess: Option<Located>) -> Result<()> {
        let state = &mut self.pieces[piece];
        let is_needless = self.first_bad_piece.as_ref().is_some_and(|(bad, _)| *bad <= piece);
        if state.slot.task().is_some() || is_needless || state.is_too_large {
            return Ok(());
        }
        let memory_bytes = 3 * state.most_chunk_bytes(self.chunk_bytes) + (2 << 20);
        let Some(on) = state.pick_reader(cx, memory_bytes)? else { return Ok(()) };
        let Input { origin, followers, .. } = &state.input;
        let upload = if let Origin::Upload(object) = *origin { Some(object) } else { None };
        let follower = |(piece, upload): &(Piece, Option<Object>)| {
            (state.to_parse(piece), upload.map(|object| cx.cluster.locate(object)))
        };
        let followers = followers.iter().map(follower).collect();
        let is_elsewhere =
            |it: &Object| !cx.cluster.replicas.storage_nodes(it).any(|it| *it == on.node);
        let step = Parse {
            piece: state.to_parse(&state.input.piece),
            followers,
            upload,
            copy_from: upload.filter(is_elsewhere).map(|object| cx.cluster.locate(object)),
            options: self.options.clone(),
            chunk_bytes: self.chunk_bytes,
            buckets: self.buckets,
            keep: match (self.keeps_nothing, cx.steps.keeps_rows()) {
                (true, _) => Keep::Nothing,
                (false, false) => Keep::Counts,
                (false, true) => Keep::Everything,
            },
            excess,
            part_bytes: part_bytes(cx.cluster),
            to: cx.steps.scratch(cx.cluster, &on.node),
        };
        cx.steps.start(cx.cluster, &mut state.slot, on, step);
        self.running.insert(piece);
        Ok(())
    }

    /// Returns the summary of all the rows if it exists. Otherwise starts the steps that lead to it.
    pub fn require_summary(&mut self, cx: &mut Context) -> Result<Option<StoredSummary>> {
        self.require_summary_at(cx, self.merges.len(), 0, &mut 0)
    }

    /// Like [`require_summary`](Self::require_summary), for one summary of the tree. Level 0 has the
    /// pieces' own summaries. `waiting` counts those that have been found not to be under way.
    fn require_summary_at(
        &mut self,
        cx: &mut Context,
        level: usize,
        index: usize,
        waiting: &mut usize,
    ) -> Result<Option<StoredSummary>> {
        if *waiting > MOST_WAITING_SUMMARIES {
            return Ok(None);
        }
        if level == 0 {
            let parsed =
                self.require(cx, index, |cluster, it| cluster.replicas.has_all(&it.summary.parts))?;
            let summary = parsed.map(|parsed| parsed.summary.clone());
            *waiting += usize::from(summary.is_none() && !self.is_running(index));
            return Ok(summary);
        }
        let slot = &mut self.merges[level - 1][index];
        slot.keep_output_if(|summary| cx.cluster.replicas.has_all(&summary.parts));
        if !slot.is_idle() {
            return Ok(slot.output().cloned());
        }
        let below = if level == 1 { self.pieces.len() } else { self.merges[level - 2].len() };
        let children = index * SUMMARY_FAN_IN..below.min((index + 1) * SUMMARY_FAN_IN);
        let children = children.map(|child| self.require_summary_at(cx, level - 1, child, waiting));
        let children: Vec<Option<StoredSummary>> = children.collect::<Result<_>>()?;
        let Some(children): Option<Vec<_>> = children.into_iter().collect() else {
            return Ok(None);
        };
        let most_memory_bytes = children.iter().map(|child| child.memory_bytes).max().unwrap_or(0);
        if self.too_large.is_none()
            && let Some(on) = cx.steps.pick_any(cx.cluster, 6 * most_memory_bytes)
        {
            let summaries =
                children.iter().map(|child| cx.cluster.locate_all(&child.parts)).collect();
            let step = MergeSummaries {
                most_memory_bytes,
                summaries,
                part_bytes: part_bytes(cx.cluster),
                to: cx.steps.scratch(cx.cluster, &on.node),
            };
            cx.steps.start(cx.cluster, &mut self.merges[level - 1][index], on, step);
            self.merging.insert((level - 1, index));
        } else {
            *waiting += 1;
        }
        Ok(None)
    }

    /// Asks for the summaries to be kept. Those that have been merged only save work if the result
    /// is lost, so they are kept only with `keeps_merged`.
    pub fn add_desired_summaries(&self, desired: &mut DesiredObjects, keeps_merged: bool) {
        let of_pieces = self.pieces.iter().map(|it| it.slot.output().map(|parsed| &parsed.summary));
        let merged = self.merges.iter().map(|level| Vec::from_iter(level.iter().map(Slot::output)));
        let levels = Vec::from_iter([of_pieces.collect()].into_iter().chain(merged));
        // For each summary of the level above, whether it exists or is part of one that does.
        let mut are_covered = vec![false];
        for level in levels.iter().rev() {
            let mut visit = |(index, summary): (usize, &Option<&StoredSummary>)| {
                let is_merged = are_covered[index / SUMMARY_FAN_IN];
                let kept = summary.filter(|_| keeps_merged || !is_merged);
                desired.add(kept.iter().flat_map(|summary| &summary.parts), DesiredReplicas::KEPT);
                is_merged || summary.is_some()
            };
            are_covered = level.iter().enumerate().map(&mut visit).collect();
        }
    }
}

impl PieceState {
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

    /// Picks a node that can read the piece and is free. Fails if the piece is gone for good, or
    /// cannot be moved from a machine that is too small for it.
    fn pick_reader(&self, cx: &mut Context, memory_bytes: u64) -> Result<Option<Picked>> {
        let (cluster, Input { piece, origin, followers }) = (&*cx.cluster, &self.input);
        let mut uploads = followers.iter().filter_map(|(piece, upload)| Some((piece, (*upload)?)));
        let missing = uploads.find(|(_, upload)| !cluster.replicas.has(upload));
        let missing = missing.map(|(piece, upload)| (piece, Origin::Upload(upload)));
        let (Piece { name, .. }, origin) =
            missing.as_ref().map_or((piece, origin), |it| (it.0, &it.1));
        let awaited = match origin {
            Origin::Anywhere => return Ok(cx.steps.pick_any(cluster, memory_bytes)),
            Origin::Machine(nodes) if nodes.iter().any(|node| cluster.members.is_up(node)) => {
                return cx.steps.pick_on_machine(cluster, nodes, &self.slot, memory_bytes);
            }
            Origin::Upload(object) if cluster.replicas.has(object) => {
                let nodes = || cluster.replicas.storage_nodes(object);
                let are_too_small = nodes().all(|it| cx.steps.outgrows(cluster, it, memory_bytes));
                return Ok(match are_too_small {
                    true => cx.steps.pick_any(cluster, memory_bytes),
                    false => cx.steps.pick(cluster, nodes(), memory_bytes),
                });
            }
            Origin::Machine(nodes) if nodes.iter().any(|it| cluster.members.may_return(it)) => {
                format!("{}, which has {name} and is down", nodes[0])
            }
            Origin::Upload(object) if !cluster.is_gone_for_good(object) => {
                match cluster.replicas.set_aside().nodes_with(&object.digest) {
                    Some(nodes) if cluster.is_missing(object) => format!(
                        "the upload of {name}, of which every copy is damaged, on {nodes}. Check \
                         those disks, or cancel the job and submit it again"
                    ),
                    Some(nodes) => format!("the upload of {name}, which cannot be read on {nodes}"),
                    None => {
                        let advice = cluster
                            .members
                            .advice_on_absent()
                            .filter(|_| cluster.is_missing(object));
                        format!(
                            "a node that has the upload of {name}{}",
                            advice.unwrap_or_default()
                        )
                    }
                }
            }
            _ => {
                return Err(
                    Error::not_found("every copy of it is gone. Submit the data again").at(name)
                );
            }
        };
        cx.waiting_for = Some(awaited);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rotamax_base::Variant;
    use rotamax_wire::{Ingest, IngestStep};

    use super::*;
    use crate::{
        ingest::steps::StepScheduler,
        testing::{cluster_of, copy, node, object, spec, submission},
    };

    /// Reports that the slot's task has succeeded on the only node.
    fn succeed<S: Variant<Of = IngestStep>>(cx: &mut Context, slot: &Slot<S>, reply: S::Reply) {
        let token = slot.task().expect("the step is running").token;
        cx.cluster.tasks.finish(0, &node(0), token, Ok(Ingest::wrap(S::wrap(reply))));
    }

    fn parsed(chunks: usize, was_touched: bool) -> Parsed {
        let summary =
            StoredSummary { parts: vec![object()], memory_bytes: 100, sketch: Default::default() };
        let chunks = vec![StoredChunk { rows: object(), term_list: object() }; chunks];
        let rows_hash = RowsHash::default();
        Parsed { chunks, rows: 0, rows_hash, summary, was_touched, limits: None }
    }

    #[test]
    fn every_piece_of_a_touched_file_must_give_the_same_chunks_once_more() {
        for is_overwritten in [false, true] {
            let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
            let steps = &mut StepScheduler::new(false);
            let cx =
                &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
            let pieces =
                ["a", "a", "b"].map(|name| Input::new(Piece::whole(name, 100), Origin::Anywhere));
            let mut parsing = Parsing::new(cx.cluster, pieces.into(), ReadOptions::default());
            let mut parse = |piece: usize, reply| {
                parsing.parse(cx, piece, None).unwrap();
                succeed(cx, &parsing.pieces[piece].slot, reply);
                parsing.collect(cx).map(|()| parsing.outputs().count())
            };
            assert_eq!(parse(0, parsed(1, false)), Ok(1));
            assert_eq!(parse(1, parsed(1, true)), Ok(2));
            assert_eq!(parse(2, parsed(1, false)), Ok(1));
            assert_eq!(parse(1, parsed(1, true)), Ok(2));
            match is_overwritten {
                false => assert_eq!(parse(0, parsed(1, true)), Ok(3)),
                true => assert!(parse(0, parsed(2, true)).unwrap_err().message.contains("changed")),
            }
        }
    }

    #[test]
    fn files_that_hang_leave_another_job_a_place() {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let threads = spec(0).threads as usize;
        let jobs = [1, 2, 3].map(|job| {
            let pieces = vec![Input::new(Piece::whole("a", 100), Origin::Anywhere); threads + 5];
            let mut parsing = Parsing::new(cx.cluster, pieces, ReadOptions::default());
            rotamax_base::JobScope::enter(Some(job), || parsing.require_summary(cx)).unwrap();
            parsing
        });
        let running =
            |job: &Parsing| (0..job.piece_count()).filter(|&it| job.is_running(it)).count();
        assert_eq!(jobs.each_ref().map(running), [threads + 1, 1, 1]);
    }

    /// Its chunks are compared instead, so a file with the same bytes and a new time still serves.
    #[test]
    fn only_the_first_parsing_of_a_piece_demands_the_version_that_was_listed() {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let piece = Piece { version: Some(Default::default()), ..Piece::whole("a", 100) };
        let pieces = vec![Input::new(piece.clone(), Origin::Anywhere)];
        let mut parsing = Parsing::new(cx.cluster, pieces, ReadOptions::default());
        assert_eq!(parsing.pieces[0].to_parse(&piece), piece);

        parsing.parse(cx, 0, None).unwrap();
        succeed(cx, &parsing.pieces[0].slot, parsed(0, false));
        parsing.collect(cx).unwrap();
        assert_eq!(parsing.pieces[0].to_parse(&piece).version, None);
    }

    /// A summary that is lost while the features are being numbered is merged again. If the numbering
    /// then succeeds, nothing asks for that summary any more. Such merges once kept their threads, and
    /// two of them stopped all ingest on a node.
    #[test]
    fn a_step_that_is_no_longer_needed_frees_its_thread() {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let threads_held =
            |cx: &Context| cx.cluster.tasks.ingest_steps(&cx.cluster.members[&node(0)]);
        let pieces = ["a", "b"].map(|name| Input::new(Piece::whole(name, 100), Origin::Anywhere));
        let mut parsing = Parsing::new(cx.cluster, pieces.into(), ReadOptions::default());
        let summary =
            StoredSummary { parts: vec![object()], memory_bytes: 100, sketch: Default::default() };

        parsing.require_summary(cx).unwrap();
        cx.cluster.replicas.add(&node(0), vec![copy(0)]);
        for PieceState { slot, .. } in &parsing.pieces {
            succeed(cx, slot, parsed(0, false));
        }
        parsing.collect(cx).unwrap();
        assert!(parsing.require_summary(cx).unwrap().is_none());
        assert_eq!(threads_held(cx), 1);

        succeed(cx, &parsing.merges[0][0], summary);
        parsing.collect(cx).unwrap();
        assert_eq!(threads_held(cx), 0);
    }

    #[test]
    fn a_stalled_step_counts_only_for_what_it_holds_until_it_goes_on_or_is_released() {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let free = |cx: &Context| cx.cluster.tasks.free_memory_bytes(&cx.cluster.members[&node(0)]);
        let awaited = |cx: &Context, job| cx.cluster.tasks.awaited_read(&cx.cluster.members, job);
        let pieces = vec![Input::new(Piece::whole("a", 1 << 20), Origin::Anywhere)];
        let (mut parsing, idle) =
            (Parsing::new(cx.cluster, pieces, ReadOptions::default()), free(cx));
        rotamax_base::JobScope::enter(Some(1), || parsing.parse(cx, 0, None)).unwrap();
        let (token, busy) = (parsing.pieces[0].slot.task().unwrap().token, free(cx));

        for held_bytes in [100, 300] {
            cx.cluster.tasks.note_stall(0, token, Some(held_bytes));
            assert_eq!(free(cx), idle - held_bytes);
        }
        assert!(awaited(cx, 1).unwrap().starts_with("its files"));
        assert_eq!(rotamax_base::JobScope::enter(Some(1), || free(cx)), busy);
        assert_eq!(awaited(cx, 2), None);
        let blocked = |bytes| {
            cx.steps.pick_any(cx.cluster, bytes).map_or_else(|| cx.steps.take_blocked(), |_| None)
        };
        assert!(blocked(idle - 300).is_none());
        assert!(blocked(idle - 299).unwrap().reason.contains("where job 1 holds"));
        cx.cluster.tasks.note_stall(0, token, None);
        assert_eq!((free(cx), awaited(cx, 1)), (busy, None));

        cx.cluster.tasks.note_stall(0, token, Some(100));
        drop(parsing);
        cx.cluster.release_retired();
        cx.cluster.tasks.note_stall(0, token, None);
        assert_eq!((free(cx), awaited(cx, 1)), (idle, None));

        cx.cluster.tasks.note_abandoned(0, 100);
        assert!(cx.steps.pick_any(cx.cluster, idle - 99).is_none());
        assert!(cx.steps.take_blocked().unwrap().reason.contains("an earlier step holds"));
    }
}
