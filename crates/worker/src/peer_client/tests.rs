use std::time::Duration;

use rotamax_base::{Buffer, Digest};
use rotamax_wire::{Durability, Located, Pull};

use super::*;
use crate::{
    call::CallError,
    testing::{TIMEOUT, World, destination, peer, token},
};

fn located_at(names: &[&str], object: &Located) -> Located {
    Located { storage_nodes: names.iter().map(|name| peer(name)).collect(), ..*object }
}

#[test]
fn a_batch_is_within_its_limits_or_has_one_item() {
    let cut = batches(&[4, 5, 2, 30, 1, 9], 10, |&bytes| bytes);
    assert_eq!(cut, [&[4, 5][..], &[2], &[30], &[1, 9]]);
    let cut = batches(&[0; MAX_BATCH_OBJECTS + 1], 10, |&bytes| bytes);
    assert_eq!(Vec::from_iter(cut.into_iter().map(<[u64]>::len)), [MAX_BATCH_OBJECTS, 1]);
}

#[test]
fn a_save_replaces_a_failed_candidate_with_the_next_one_only() {
    World::run(async |world| {
        let nodes = ["a", "b", "c"].map(|name| world.node(name));
        let to = destination(&["a", "down", "b", "c"], 2);
        // The small object is sent in a batch, and the large one in pieces.
        for length in [10, 2 * PIECE_BYTES + 1] {
            let object =
                nodes[0].peers.save(Arc::new(vec![7; length]), &to, token(1)).await.unwrap();
            let has_copy = nodes.each_ref().map(|node| node.store.find(object.digest).is_some());
            assert_eq!(has_copy, [true, true, false]);
        }
        let nowhere = destination(&["down"], 2);
        let failure = nodes[0].peers.save(Arc::new(vec![7]), &nowhere, token(1)).await.unwrap_err();
        assert_eq!(failure.peer.as_deref(), Some("down"));
    });
}

#[test]
fn a_peer_to_which_a_write_timed_out_is_asked_last_until_it_is_back() {
    World::run(async |world| {
        let (node, to) = (world.node("a"), destination(&["silent", "a"], 1));
        world.silence("silent");
        let time_to_save = async || {
            let began = world.runtime.now();
            node.peers.save(Arc::new(vec![1]), &to, token(1)).await.unwrap();
            world.runtime.now() - began
        };
        assert_eq!([time_to_save().await, time_to_save().await], [TIMEOUT, Duration::ZERO]);
        node.peers.note_back(&"silent".into());
        assert_eq!(time_to_save().await, TIMEOUT);
    });
}

#[test]
fn a_read_moves_to_the_next_copy_as_soon_as_the_leader_suspects_a_peer() {
    World::run(async |world| {
        let (reader, object) = (world.node("a"), world.node("b").put(b"weights").await);
        world.silence("silent");
        let from = located_at(&["silent", "b"], &object);
        let warn = async {
            world.runtime.sleep(TIMEOUT / 3).await;
            reader.peers.note_suspected("silent".into());
        };
        let (bytes, ()) = futures::join!(reader.peers.fetch(&from), warn);
        assert_eq!((&bytes.unwrap()[..], world.runtime.now()), (&b"weights"[..], TIMEOUT / 3));
        reader.peers.begin_session();
        assert!(!reader.peers.is_suspected(&peer("silent")));
    });
}

#[test]
fn only_the_connections_to_a_suspected_peer_are_closed() {
    World::run(async |world| {
        let (reader, object) = (world.node("a"), world.node("b").put(b"weights").await);
        reader.peers.fetch(&object).await.unwrap();
        // From now on only the open connection is answered.
        world.silence("b");
        for (suspect, is_kept) in [("c", true), ("b", false)] {
            reader.peers.note_suspected(suspect.into());
            reader.peers.note_back(&suspect.into());
            assert_eq!(reader.peers.fetch(&object).await.is_ok(), is_kept);
        }
    });
}

#[test]
fn a_failed_batch_is_read_object_by_object_and_names_the_one_at_fault() {
    World::run(async |world| {
        let [reader, first, second] = ["a", "b", "c"].map(|name| world.node(name));
        let objects = [first.put(b"one").await, second.put(b"two").await, first.put(b"3").await];
        let read = reader
            .peers
            .fetch_many(&objects.each_ref().map(|it| located_at(&["b", "c"], it)))
            .await;
        assert_eq!(
            Vec::from_iter(read.unwrap().iter().map(|it| &it[..])),
            [&b"one"[..], b"two", b"3"]
        );

        let read =
            reader.peers.fetch_many(&objects.each_ref().map(|it| located_at(&["b"], it))).await;
        let failure = read.err().unwrap();
        assert_eq!((failure.input, failure.peer), (Some(Box::new(objects[1].object.digest)), None));
    });
}

#[test]
fn objects_of_any_size_can_be_saved_together_and_copied_to_another_node() {
    World::run(async |world| {
        let [writer, _, copier] = ["a", "b", "c"].map(|name| world.node(name));
        let contents = [5, 3 * PIECE_BYTES, 6, 7].map(|it| Arc::new(Buffer::copy_of(&vec![1; it])));
        let objects = writer.peers.save_many(&contents, &[destination(&["b"], 1)], token(1)).await;
        for (object, content) in objects.unwrap().into_iter().zip(contents) {
            let from = Located { object, storage_nodes: vec![peer("a"), peer("b")] };
            copier.peers.copy_here(&from, Durability::Fsynced, token(2)).await.unwrap();
            assert_eq!(copier.peers.fetch(&located_at(&[], &from)).await.unwrap()[..], content[..]);
        }
    });
}

/// The leader fails a job whose tasks keep ending with the kind `Damaged`.
#[test]
fn bytes_that_a_link_or_a_disk_has_changed_are_not_the_fault_of_the_job() {
    World::run(async |world| {
        let refusal = || CallError::Refused(Error::damaged("bytes were changed on the wire"));
        world.listen("noisy", move |_, _| Box::pin(std::future::ready(Err(refusal()))));
        let (node, noisy, to) = (world.node("a"), peer("noisy"), destination(&["noisy"], 1));
        let mass = Pull::Mass { accumulator: token(1), blocks: 0..1 };
        let failures = [
            node.peers.save(Arc::new(vec![7]), &to, token(1)).await.err(),
            node.peers.pull(&noisy, mass).await.err(),
            node.peers.read_ranges(&noisy, vec![(Digest::of(b""), 0..1)]).await.err(),
        ];
        for Failure { error, .. } in failures.map(Option::unwrap) {
            assert!(error.kind == ErrorKind::Unavailable && error.message.contains("changed"));
        }
    });
}

#[test]
fn no_other_node_takes_a_copy_for_the_one_whose_address_leads_to_it() {
    World::run(async |world| {
        let [a, b, c] = ["a", "b", "c"].map(|name| world.node(name));
        // This leaves an idle connection to the address.
        let first = a.peers.save(Arc::new(vec![1]), &destination(&["b"], 1), token(1)).await;
        let astray = Peer { address: "b".into(), ..peer("astray") };
        let mut to = destination(&["b", "c"], 2);
        to.candidates.insert(0, astray.clone());
        let object = a.peers.save(Arc::new(vec![2]), &to, token(1)).await.unwrap();
        assert!([b, c].iter().all(|node| node.store.find(object.digest).is_some()));

        let located = Located { object: first.unwrap(), storage_nodes: vec![astray] };
        let failure = a.peers.fetch(&located).await.expect_err("the wrong node must not answer");
        assert_eq!(failure.peer.as_deref(), Some("astray"));
    });
}
