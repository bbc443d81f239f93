use std::time::Duration;

use futures::FutureExt;
use rotamax_base::ErrorKind;
use rotamax_data::sections::join;
use rotamax_wire::{ListParts, ReadSchedule, SourcesAt};

use super::*;
use crate::testing::{TIMEOUT, TestNode, World, peer, tiny_job, token};

fn ingester(node: &TestNode) -> Ingester {
    Ingester::new(&node.shared, &node.store, &node.peers)
}

/// Stores a source whose three sections are `a`, `b` and `c`, each followed by its position.
async fn put_source(node: &TestNode, position: u32) -> SourcesAt {
    let sections = ["a", "b", "c"].map(|name| format!("{name}{position}").into_bytes());
    let digest = node.put(&join(sections.into())).await.object.digest;
    SourcesAt { peer: node.shared.spec.peer.clone(), objects: vec![(position, digest)] }
}

/// Reads the last two sections of every source, and returns them as text.
async fn gather(
    ingester: &Ingester,
    nodes: &[SourcesAt],
    may_wait: bool,
) -> Result<String, Failure> {
    let permit = GrowingPermit::new(ingester.memory.permit(0).await?);
    let (cx, sources) = (
        StepContext { ingester, token: token(1), permit },
        Sources { nodes: nodes.into(), may_wait },
    );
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
            .map(|()| ingester.moved_sources().note(token(1), &[moved]));
        assert_eq!(futures::join!(gather(&ingester, &sources, true), tell).0.unwrap(), "b0c0b1c1");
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
            ingester.run(token(1), ReadSchedule { schedule: schedule.clone() }.into(), bytes)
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
        let step = ListParts { paths: vec![env!("CARGO_MANIFEST_DIR").to_owned()] };
        let failure = ingester(&world.node("a")).run(token(1), step.into(), 0).await.unwrap_err();
        assert_eq!(failure.error.kind, ErrorKind::Denied);
    });
}
