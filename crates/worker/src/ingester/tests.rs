use std::time::Duration;

use futures::FutureExt;
use rotamax_base::ErrorKind;
use rotamax_ingest::sections::join;
use rotamax_sources::{CheckedPath, Piece, any_file, cut_pieces, list_parts};
use rotamax_wire::{IngestNote, Keep, ListParts, Parse, ReadSchedule, SourcesAt};

use super::*;
use crate::testing::{
    MemoryDisk, TIMEOUT, TestNode, World, destination, peer, spec, tiny_job, token,
};

fn ingester(node: &TestNode) -> Ingester {
    Ingester::new(&node.shared, &node.store, &node.peers)
}

fn unread() -> Reports {
    Reports::channel().0
}

/// Stores a source whose three sections are `a`, `b` and `c`, each followed by its position.
async fn put_source(node: &TestNode, position: u32) -> SourcesAt {
    let sections = ["a", "b", "c"].map(|name| format!("{name}{position}").into_bytes());
    let digest = node.put(&join(sections.into())).await.object.digest;
    SourcesAt { peer: node.shared.spec.peer.clone(), objects: vec![(position, digest)] }
}

async fn context(ingester: &Ingester) -> StepContext<'_> {
    StepContext {
        ingester,
        token: token(1),
        permit: GrowingPermit::new(ingester.memory.permit(0).await.unwrap()),
        stalls: StallReports { token: token(1), reports: unread() },
        reading: None,
        reading_id: Default::default(),
        copies: Vec::new(),
        spent: TimeSpent::default(),
    }
}

/// Reads the last two sections of every source, and returns them as text.
async fn gather(
    ingester: &Ingester,
    nodes: &[SourcesAt],
    may_wait: bool,
) -> Result<String, Failure> {
    let cx = context(ingester).await;
    let sources = Sources { list: 7, positions: 0..2, band_start: None, may_wait };
    ingester.notes.note(0, IngestNote::Sources(7, nodes.into()));
    let gathered = cx.gather(&sources, 1..3, |_| 0).await?;
    Ok(String::from_utf8(gathered.by_source().concat().concat()).unwrap())
}

#[test]
fn a_step_that_may_wait_reads_a_source_from_the_node_to_which_it_has_moved() {
    World::run(async |world| {
        let [node, other] = ["a", "b"].map(|name| world.node(name));
        let (ingester, moved) = (ingester(&node), put_source(&other, 0).await);
        let sources =
            [put_source(&node, 1).await, SourcesAt { peer: peer("down"), ..moved.clone() }];
        assert_eq!(
            gather(&ingester, &sources, false).await.unwrap_err().peer.as_deref(),
            Some("down")
        );
        assert_eq!(world.runtime.now(), Duration::ZERO);

        let tell = world
            .runtime
            .sleep(TIMEOUT)
            .map(|()| ingester.notes.note(0, IngestNote::Sources(7, [moved].into())));
        assert_eq!(futures::join!(gather(&ingester, &sources, true), tell).0.unwrap(), "b0c0b1c1");
    });
}

#[test]
fn sections_come_with_their_indexes_only_if_they_are_small_enough() {
    World::run(async |world| {
        let (reader, other) = (world.node("a"), world.node("b"));
        let sources = [put_source(&other, 0).await, put_source(&other, 1).await];
        let objects = Vec::from_iter(sources.iter().map(|it| it.objects[0].1));
        for (node, most_bytes) in [(&reader, 8), (&reader, 7), (&other, 8), (&other, 7)] {
            let found =
                node.peers.find_sections(&sources[0].peer, objects.clone(), 1..3, most_bytes);
            let found = found.await.unwrap();
            assert_eq!(found.offsets, [[34, 36, 38]; 2]);
            let expected = (most_bytes == 8).then_some(&b"b0c0b1c1"[..]);
            assert_eq!(found.bytes.as_ref().map(|it| &it[..8]), expected);
        }
    });
}

#[test]
fn a_shared_value_outlives_its_step_until_the_ingest_ends_or_its_memory_is_wanted() {
    World::run(async |world| {
        let node = world.node("a");
        let (ingester, shared) = (ingester(&node), SharedValue::default());
        let cx = context(&ingester).await;
        let get =
            async |new: u32| *shared.get(&cx, ((), 100 << 20), async { Ok(new) }).await.unwrap();
        ingester.notes.note(0, IngestNote::Sources(7, [].into()));
        assert_eq!([get(1).await, get(2).await], [1, 1]);
        drop(node.shared.memory.permit(150 << 20).await.unwrap());
        assert_eq!([get(3).await, get(4).await], [3, 3]);
        ingester.notes.note(0, IngestNote::Ended);
        assert_eq!([get(5).await, get(6).await], [5, 6]);
    });
}

#[test]
fn a_step_waits_a_bounded_time_for_a_node_that_is_down_and_not_at_all_for_a_broken_link() {
    World::run(async |world| {
        let node = world.node("a");
        let (ingester, source) = (ingester(&node), put_source(&node, 0).await);
        world.silence("silent");
        for (name, time) in [("down", 5 * TIMEOUT), ("silent", TIMEOUT)] {
            let (began, sources) =
                (world.runtime.now(), [SourcesAt { peer: peer(name), ..source.clone() }]);
            assert!(gather(&ingester, &sources, true).await.is_err());
            assert_eq!(world.runtime.now() - began, time);
        }
    });
}

#[test]
fn a_step_waits_for_its_memory_and_fails_if_the_node_can_never_have_it() {
    World::run(async |world| {
        let node = world.node("a");
        let (ingester, schedule) = (ingester(&node), node.put(&tiny_job().0.to_bytes()).await);
        let run = |bytes| {
            ingester.run(
                token(1),
                ReadSchedule { schedule: schedule.clone() }.into(),
                0,
                bytes,
                unread(),
            )
        };
        assert_eq!(run(1 << 30).await.unwrap_err().memory_bytes, Some(1 << 30));

        let taken = node.shared.memory.permit(150 << 20).await.unwrap();
        let timed = run(150 << 20).map(|output| (output, world.runtime.now()));
        let ((output, ended), ()) =
            futures::join!(timed, world.runtime.sleep(TIMEOUT).map(|()| drop(taken)));
        assert_eq!(
            (ReadSchedule::unwrap(output.unwrap()).unwrap().schedule, ended),
            (schedule.object, TIMEOUT)
        );
    });
}

#[test]
fn a_path_that_the_machine_does_not_allow_is_not_listed() {
    World::run(async |world| {
        let step = ListParts {
            paths: vec![env!("CARGO_MANIFEST_DIR").to_owned()],
            ..ListParts::default()
        };
        let failure = ingester(&world.node("a"))
            .run(token(1), step.into(), 0, 0, unread())
            .await
            .unwrap_err();
        assert_eq!(failure.error.kind, ErrorKind::Denied);
    });
}

#[test]
fn a_step_is_not_started_on_a_path_whose_earlier_reading_has_not_returned() {
    World::run(async |world| {
        let ingester = ingester(&world.node("a"));
        let list = || {
            ingester.run(
                token(1),
                ListParts { paths: vec!["/hung".into()], ..ListParts::default() }.into(),
                0,
                0,
                unread(),
            )
        };
        // No thread runs before the test waits for something, so this one has not returned.
        assert!(list().now_or_never().is_none());
        let mut second = std::pin::pin!(list());
        assert!(second.as_mut().now_or_never().is_none());
        let began = world.runtime.now();
        assert_eq!(second.await.unwrap_err().error.kind, ErrorKind::Denied);
        assert!(world.runtime.now() > began, "it did not wait for the first");
    });
}

fn parsing_of(piece: Piece) -> Parse {
    Parse {
        is_parent: false,
        piece,
        upload: None,
        copy_from: None,
        followers: Vec::new(),
        options: Default::default(),
        chunk_bytes: 1 << 20,
        buckets: 8,
        keep: Keep::Everything,
        excess: None,
        part_bytes: 1 << 20,
        to: destination(&["a"], 1),
    }
}

/// The leader fails a job whose tasks keep ending with the kind `Damaged` or `BadInput`.
#[test]
fn an_upload_that_a_disk_has_changed_is_not_the_fault_of_the_job() {
    // A bad first row is met before the damage is.
    for first_row in ["a 1:1\n", "a 1:x\n"] {
        World::run(async |world| {
            let (shared, disk) = (world.node("a").shared, MemoryDisk::default());
            let (runtime, opened) = (world.runtime.clone(), Arc::new(disk.clone()));
            let store =
                ObjectStore::open(runtime, shared.timeouts, opened, 1 << 30, 1 << 20).unwrap();
            let peers = PeerClient::new(&shared, world.clone(), &store);
            let node = TestNode { shared, store, peers };
            let rows = first_row.to_owned() + &"b 2:1\n".repeat(500_000);
            let upload = node.put(rows.as_bytes()).await.object;
            for file in disk.names().present.values() {
                file.lock().unwrap().get_mut(rows.len() - 1).into_iter().for_each(|it| *it ^= 1);
            }
            let piece = Piece::whole("a.svm", upload.bytes);
            let step = Parse { upload: Some(upload), ..parsing_of(piece) };
            let error =
                ingester(&node).run(token(1), step.into(), 0, 0, unread()).await.unwrap_err().error;
            assert!(
                matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound),
                "{error:?}"
            );
        });
    }
}

/// A machine on which a node may read every file.
struct OpenMachine;

impl Machine for OpenMachine {
    fn readable(&self, path: &str) -> rotamax_base::Result<CheckedPath> {
        any_file(path)
    }

    fn cores(&self) -> u32 {
        1
    }

    fn sent_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> (u64, u64) {
        (0, 0)
    }
}

#[test]
fn a_step_reports_that_any_of_its_files_was_touched_after_they_were_listed() {
    for touched in [None, Some(0), Some(1), Some(2)] {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["a.svm", "b.svm", "c.svm"].map(|name| folder.path().join(name));
        paths.iter().for_each(|path| std::fs::write(path, "a 1:1\n").unwrap());
        let mut pieces = cut_pieces(&list_parts(&paths).unwrap(), 1 << 20).into_iter();
        if let Some(file) = touched {
            // The next `ctime` must differ, even where the clock of the file system is coarse.
            std::thread::sleep(Duration::from_millis(30));
            std::fs::hard_link(&paths[file], folder.path().join("link")).unwrap();
        }
        World::run(async |world| {
            let (node, runtime) = (world.node("a"), world.runtime.clone());
            let shared =
                Shared::new(spec("a"), node.shared.timeouts, runtime, Arc::new(OpenMachine));
            let first = parsing_of(pieces.next().unwrap());
            let step = Parse { followers: pieces.map(|piece| (piece, None)).collect(), ..first };
            let output = ingester(&TestNode { shared, ..node })
                .run(token(1), step.into(), 0, 0, unread())
                .await;
            let parsed = Parse::unwrap(output.unwrap()).unwrap();
            assert_eq!((parsed.rows, parsed.was_touched), (3, touched.is_some()), "{touched:?}");
        });
    }
}
