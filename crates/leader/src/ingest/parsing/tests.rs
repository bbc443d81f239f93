use rotamax_base::Variant;
use rotamax_wire::{Ingest, IngestStep};

use super::*;
use crate::{
    ingest::{plan, steps::StepScheduler},
    testing::{cluster_of, copy, node, object, spec, submission},
};

fn parsing_of(cx: &Context, pieces: Vec<Input>) -> Parsing {
    let plan = plan::for_pieces(cx, plan::cutting(cx.cluster), &pieces);
    Parsing::new(pieces, plan)
}

/// Reports that the slot's task has succeeded on the only node.
fn succeed<S: Variant<Of = IngestStep>>(cx: &mut Context, slot: &Slot<S>, reply: S::Reply) {
    let token = slot.task().expect("the step is running").token;
    cx.cluster.tasks.finish(0, &node(0), token, Ok(Ingest::wrap(S::wrap(reply))));
}

fn parsed(chunks: usize, was_touched: bool) -> Parsed {
    let summary =
        StoredSummary { parts: vec![object()], memory_bytes: 100, sketch: Default::default() };
    let chunks =
        vec![
            StoredChunk { rows: object(), term_list: object(), entries: 0, unpacked_bytes: 0 };
            chunks
        ];
    let rows_hash = RowsHash::default();
    Parsed {
        chunks,
        rows: 0,
        rows_hash,
        summary,
        was_touched,
        was_store_slow: false,
        store_wait: Default::default(),
        limits: None,
    }
}

#[test]
fn every_piece_of_a_touched_file_must_give_the_same_chunks_once_more() {
    for is_overwritten in [false, true] {
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let pieces =
            ["a", "a", "b"].map(|name| Input::new(Piece::whole(name, 100), Origin::Anywhere));
        let mut parsing = parsing_of(cx, pieces.into());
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
        let mut parsing = parsing_of(cx, pieces);
        rotamax_base::JobScope::enter(Some(job), || parsing.require_summary(cx)).unwrap();
        parsing
    });
    let running = |job: &Parsing| (0..job.piece_count()).filter(|&it| job.is_running(it)).count();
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
    let mut parsing = parsing_of(cx, pieces);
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
    let threads_held = |cx: &Context| cx.cluster.tasks.ingest_steps(&cx.cluster.members[&node(0)]);
    let pieces = ["a", "b"].map(|name| Input::new(Piece::whole(name, 100), Origin::Anywhere));
    let mut parsing = parsing_of(cx, pieces.into());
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

    succeed(cx, &parsing.summaries.levels[0][0], summary);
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
    let (mut parsing, idle) = (parsing_of(cx, pieces), free(cx));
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

#[test]
fn a_second_reading_leaves_each_object_to_the_node_that_has_fetched_it() {
    let (cluster, submission) = (&mut cluster_of([spec(0), spec(1), spec(2)]), &submission());
    let steps = &mut StepScheduler::new(false);
    let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
    let input = |number| Input::new(Piece::whole(&format!("s3://b/{number}"), 9), Origin::Anywhere);
    let mut first = parsing_of(cx, (0..6).map(input).collect());
    let readers = [2, 2, 0, 1, 2, 0].map(|it| Some(node(it)));
    first.pieces.iter_mut().zip(&readers).for_each(|(it, reader)| it.reader = reader.clone());
    let mut second = first.restarted_with(cx.cluster, first.options().clone());
    second.parse_all(cx).unwrap();
    // A node has places for two steps, so its third piece waits although others are free.
    let expected = [Some(2), Some(2), Some(0), Some(1), None, Some(0)].map(|it| it.map(node));
    assert_eq!(Vec::from_iter(second.pieces.iter().map(|it| it.reader.clone())), expected);
}
