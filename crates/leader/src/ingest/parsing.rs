//! Parses a job's pieces, and merges their summaries up a tree.

use std::{collections::BTreeSet, sync::Arc};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_data::{Piece, ReadOptions, bucket_count};
use rotamax_planner::side_bytes;
use rotamax_wire::{
    Located, MergeSummaries, NodeName, Object, Parse, Parsed, SUMMARY_FAN_IN, StoredChunk,
    StoredSummary,
};

use super::{
    Context,
    steps::{Picked, Slot},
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

/// Scattering a chunk takes up to this many times its size, and parsing it takes less.
const CHUNK_MEMORY_FACTOR: u64 = 6;
/// Admission reserves a few chunks of disk on every node, which must stay a small share of it.
const CHUNKS_OF_A_DISK: u64 = 256;
const LARGEST_CHUNK_BYTES: u64 = 32 << 20;

/// The size of a chunk that the smallest node can parse and scatter while it trains another job.
fn small_chunk_bytes(cluster: &Cluster) -> u64 {
    let side = cluster.members.up().map(|member| side_bytes(member.spec.memory_bytes)).min();
    (side.unwrap_or(0) / 4).clamp(1 << 20, LARGEST_CHUNK_BYTES)
}

/// The memory at which a chunk is ended: as much as the nodes can spare now for each of their
/// tasks. Every chunk lists its terms and becomes a run, so a few large ones cost far less than many
/// small ones.
pub(super) fn chunk_bytes(cluster: &Cluster) -> u64 {
    let fitting_bytes = cluster.members.up().map(|member| {
        let task_bytes =
            cluster.tasks.ingest_memory_bytes(member) / u64::from(member.spec.threads + 1);
        (task_bytes / CHUNK_MEMORY_FACTOR).min(member.spec.disk_bytes / CHUNKS_OF_A_DISK)
    });
    fitting_bytes.min().unwrap_or(0).clamp(small_chunk_bytes(cluster), LARGEST_CHUNK_BYTES)
}

struct PieceState {
    piece: Piece,
    origin: Origin,
    slot: Slot<Parse>,
    /// The chunks that it gave at first. It must give the same whenever it is parsed again.
    first_chunks: Option<Vec<StoredChunk>>,
}

/// Parses a job's pieces, and parses one again whenever a later step needs something of it that
/// has been lost.
pub(super) struct Parsing {
    pieces: Vec<PieceState>,
    options: ReadOptions,
    chunk_bytes: u64,
    buckets: u32,
    /// A tree over the pieces' summaries, lowest level first.
    merges: Vec<Vec<Slot<MergeSummaries>>>,
    /// The first piece that is known to have bad input, and its error. The pieces before it are
    /// still parsed, so that the job names the first bad row, as `train` does.
    first_bad_piece: Option<(usize, Error)>,
    /// The files that were found to have a new `ctime`, until they are read again.
    touched_files: BTreeSet<String>,
}

impl Parsing {
    /// `pieces` are in row order, and there is at least one.
    pub fn new(cluster: &Cluster, pieces: Vec<(Piece, Origin)>, options: ReadOptions) -> Self {
        let above = |&width: &usize| (width > 1).then(|| width.div_ceil(SUMMARY_FAN_IN));
        let widths = std::iter::successors(Some(pieces.len()), above).skip(1);
        let state = |(piece, origin)| PieceState {
            piece,
            origin,
            slot: Slot::default(),
            first_chunks: None,
        };
        Self {
            merges: widths.map(|width| (0..width).map(|_| Slot::default()).collect()).collect(),
            buckets: bucket_count(pieces.iter().map(|(piece, _)| piece.bytes).sum()),
            pieces: pieces.into_iter().map(state).collect(),
            options,
            chunk_bytes: chunk_bytes(cluster),
            first_bad_piece: None,
            touched_files: BTreeSet::new(),
        }
    }

    /// Starts afresh on the same pieces, with these options.
    pub fn restarted_with(&self, cluster: &Cluster, options: ReadOptions) -> Self {
        let pieces = self.pieces.iter().map(|state| (state.piece.clone(), state.origin.clone()));
        Self::new(cluster, pieces.collect(), options)
    }

    /// Whether slices have since taken the memory that it needs for the pieces that are still to be
    /// scattered. It should then be restarted, which at least halves the chunks. Otherwise it might
    /// have to wait until other jobs have finished.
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
        self.chunk_bytes > fitting_bytes && self.pieces.iter().enumerate().any(is_too_large)
    }

    /// The options that the rows are read with.
    pub fn options(&self) -> &ReadOptions {
        &self.options
    }

    /// How many sections a term list has.
    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    /// How many pieces there are.
    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Whether every piece has been parsed at some time.
    pub fn is_complete(&self) -> bool {
        self.pieces.iter().all(|state| state.slot.output().is_some())
    }

    /// The outputs of the pieces that have been parsed, in order. Their objects may have been lost.
    pub fn outputs(&self) -> impl Iterator<Item = &Parsed> + Clone {
        self.pieces.iter().flat_map(|state| state.slot.output())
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
        for (index, PieceState { piece, slot, first_chunks, .. }) in
            self.pieces.iter_mut().enumerate()
        {
            if self.first_bad_piece.as_ref().is_some_and(|(bad, _)| *bad <= index) {
                slot.cancel();
            }
            let is_new = match cx.steps.collect(cx.cluster, slot) {
                Err(error) if error.kind == ErrorKind::BadInput => {
                    self.first_bad_piece = Some((index, error));
                    false
                }
                other => other?,
            };
            if is_new && first_chunks.is_none() && slot.output().is_some_and(|it| it.was_touched) {
                self.touched_files.insert(piece.name.clone());
            }
            if is_new
                && let Some(parsed) = slot.output()
                && *first_chunks.get_or_insert_with(|| parsed.chunks.clone()) != parsed.chunks
            {
                return Err(
                    Error::bad_input("the file changed while it was being read").at(&piece.name)
                );
            }
        }
        if let Some((bad, error)) = &self.first_bad_piece
            && self.pieces[..*bad].iter().all(|state| state.slot.output().is_some())
        {
            return Err(error.clone());
        }
        for slot in self.merges.iter_mut().flatten() {
            cx.steps.collect(cx.cluster, slot)?;
        }
        if !self.touched_files.is_empty() && self.is_complete() {
            self.read_touched_files_again();
        }
        Ok(())
    }

    /// A new `ctime` may come from `chmod`, or from an overwrite that has put the file's time back.
    /// Every piece has been parsed by now. If each gives the same chunks once more, they are all of
    /// the version that the file has at this moment.
    fn read_touched_files_again(&mut self) {
        let names = std::mem::take(&mut self.touched_files);
        for state in self.pieces.iter_mut().filter(|it| names.contains(&it.piece.name)) {
            state.slot = Slot::default();
        }
        self.merges.iter_mut().flatten().for_each(|slot| *slot = Slot::default());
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
        if state.slot.task().is_some() || is_needless {
            return Ok(());
        }
        let memory_bytes = 3 * state.most_chunk_bytes(self.chunk_bytes) + (2 << 20);
        let Some(on) = state.pick_reader(cx, memory_bytes)? else { return Ok(()) };
        let upload = if let Origin::Upload(object) = state.origin { Some(object) } else { None };
        let is_elsewhere =
            |it: &Object| !cx.cluster.replicas.storage_nodes(it).any(|it| *it == on.node);
        let step = Parse {
            piece: state.piece_to_parse(),
            upload,
            copy_from: upload.filter(is_elsewhere).map(|object| cx.cluster.locate(object)),
            options: self.options.clone(),
            chunk_bytes: self.chunk_bytes,
            buckets: self.buckets,
            keep_rows: cx.steps.keeps_rows(),
            excess,
            to: cx.steps.scratch(cx.cluster, &on.node),
        };
        cx.steps.start(cx.cluster, &mut state.slot, on, step);
        Ok(())
    }

    /// Returns the summary of all the rows if it exists. Otherwise starts the steps that lead to it.
    pub fn require_summary(&mut self, cx: &mut Context) -> Result<Option<StoredSummary>> {
        self.require_summary_at(cx, self.merges.len(), 0)
    }

    /// Like [`require_summary`](Self::require_summary), for one summary of the tree. Level 0 has the
    /// pieces' own summaries.
    fn require_summary_at(
        &mut self,
        cx: &mut Context,
        level: usize,
        index: usize,
    ) -> Result<Option<StoredSummary>> {
        if level == 0 {
            let parsed =
                self.require(cx, index, |cluster, it| cluster.replicas.has(&it.summary.object))?;
            return Ok(parsed.map(|parsed| parsed.summary));
        }
        let slot = &mut self.merges[level - 1][index];
        slot.keep_output_if(|summary| cx.cluster.replicas.has(&summary.object));
        if !slot.is_idle() {
            return Ok(slot.output().copied());
        }
        let below = if level == 1 { self.pieces.len() } else { self.merges[level - 2].len() };
        let children = index * SUMMARY_FAN_IN..below.min((index + 1) * SUMMARY_FAN_IN);
        let children = children.map(|child| self.require_summary_at(cx, level - 1, child));
        let children: Vec<Option<StoredSummary>> = children.collect::<Result<_>>()?;
        let Some(children): Option<Vec<_>> = children.into_iter().collect() else {
            return Ok(None);
        };
        let most_memory_bytes = children.iter().map(|child| child.memory_bytes).max().unwrap_or(0);
        if let Some(on) = cx.steps.pick_any(cx.cluster, 6 * most_memory_bytes) {
            let summaries = children.iter().map(|child| cx.cluster.locate(child.object)).collect();
            let step = MergeSummaries {
                most_memory_bytes,
                summaries,
                to: cx.steps.scratch(cx.cluster, &on.node),
            };
            cx.steps.start(cx.cluster, &mut self.merges[level - 1][index], on, step);
        }
        Ok(None)
    }

    /// Asks for every summary to be kept.
    pub fn add_desired_summaries(&self, desired: &mut DesiredObjects) {
        let merged = self.merges.iter().flatten().flat_map(Slot::output);
        let summaries = self.outputs().map(|parsed| &parsed.summary).chain(merged);
        desired.add(summaries.map(|summary| &summary.object), DesiredReplicas::KEPT);
    }
}

impl PieceState {
    /// The piece as a node is given it. Once it has been parsed, its chunks show exactly whether it
    /// has changed. So a file that has since been written again with the same bytes still serves.
    fn piece_to_parse(&self) -> Piece {
        let version = self.piece.version.filter(|_| self.first_chunks.is_none());
        Piece { version, ..self.piece.clone() }
    }

    /// About the most memory that one of its chunks takes, if they are ended at `chunk_bytes`.
    fn most_chunk_bytes(&self, chunk_bytes: u64) -> u64 {
        chunk_bytes.min(self.piece.bytes.saturating_mul(20))
    }

    /// Picks a node that can read the piece and is free. Fails if the piece is gone for good, or
    /// cannot be moved from a machine that is too small for it.
    fn pick_reader(&self, cx: &mut Context, memory_bytes: u64) -> Result<Option<Picked>> {
        let (cluster, name) = (&*cx.cluster, &self.piece.name);
        let awaited = match &self.origin {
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
                    Some(nodes) => format!("the upload of {name}, which cannot be read on {nodes}"),
                    None => format!("a node that has the upload of {name}"),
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
        let summary = StoredSummary { object: object(), memory_bytes: 100 };
        let chunks = vec![StoredChunk { rows: object(), term_list: object() }; chunks];
        Parsed { chunks, rows: 0, summary, was_touched }
    }

    #[test]
    fn every_piece_of_a_touched_file_must_give_the_same_chunks_once_more() {
        for is_overwritten in [false, true] {
            let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
            let steps = &mut StepScheduler::new(false);
            let cx =
                &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
            let pieces = ["a", "a", "b"].map(|name| (Piece::whole(name, 100), Origin::Anywhere));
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

    /// Its chunks are compared instead, so a file with the same bytes and a new time still serves.
    #[test]
    fn only_the_first_parsing_of_a_piece_demands_the_version_that_was_listed() {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let piece = Piece { version: Some(Default::default()), ..Piece::whole("a", 100) };
        let pieces = vec![(piece.clone(), Origin::Anywhere)];
        let mut parsing = Parsing::new(cx.cluster, pieces, ReadOptions::default());
        assert_eq!(parsing.pieces[0].piece_to_parse(), piece);

        parsing.parse(cx, 0, None).unwrap();
        succeed(cx, &parsing.pieces[0].slot, parsed(0, false));
        parsing.collect(cx).unwrap();
        assert_eq!(parsing.pieces[0].piece_to_parse().version, None);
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
        let pieces = ["a", "b"].map(|name| (Piece::whole(name, 100), Origin::Anywhere));
        let mut parsing = Parsing::new(cx.cluster, pieces.into(), ReadOptions::default());
        let summary = StoredSummary { object: object(), memory_bytes: 100 };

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
}
