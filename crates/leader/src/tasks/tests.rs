use std::time::Duration;

use rotamax_base::ErrorKind;
use rotamax_wire::{Hold, NodeMetrics};

use super::*;
use crate::{
    cluster::Cluster,
    testing::{cluster_of, node, spec, start_task},
};

/// Reports in `session` that a task from [`start_task`] has succeeded.
fn succeed(cluster: &mut Cluster, session: SessionId, token: FencingToken) {
    cluster.tasks.finish(session, &node(session), token, Ok(MakeCopy::wrap(())));
}

/// Retires the dropped handles, and takes the tokens that nodes have been told to release.
fn released(cluster: &mut Cluster) -> Vec<FencingToken> {
    cluster.release_retired();
    let token = |action| match action {
        Action::Command(_, Command::Release(token)) => Some(token),
        _ => None,
    };
    cluster.actions.drain(..).filter_map(token).collect()
}

#[test]
fn a_result_is_rejected_after_its_handle_has_been_dropped() {
    let mut cluster = cluster_of([spec(0)]);
    let late = start_task(&mut cluster, 0, 0).token;
    let retry = start_task(&mut cluster, 0, 0);
    assert_eq!(released(&mut cluster), [late]);

    succeed(&mut cluster, 0, late);
    assert_eq!((cluster.tasks.poll(&retry).unwrap(), cluster.tasks.rejections()), (None, 1));
    succeed(&mut cluster, 0, retry.token);
    assert_eq!((cluster.tasks.poll(&retry).unwrap(), cluster.tasks.rejections()), (Some(()), 1));
}

#[test]
fn a_result_is_rejected_if_it_comes_from_another_session_or_another_term() {
    let mut cluster = cluster_of([0, 1].map(spec));
    let handle = start_task(&mut cluster, 0, 0);
    succeed(&mut cluster, 1, handle.token);
    succeed(&mut cluster, 0, FencingToken { term: 0, ..handle.token });
    assert_eq!((cluster.tasks.poll(&handle).unwrap(), cluster.tasks.rejections()), (None, 2));
}

#[test]
fn the_reply_to_another_kind_of_task_is_a_fault_of_the_node() {
    let mut cluster = cluster_of([spec(0)]);
    let handle = start_task(&mut cluster, 0, 0);
    cluster.tasks.finish(0, &node(0), handle.token, Ok(Hold::wrap(())));
    let fault = cluster.tasks.poll(&handle).unwrap_err();
    assert_eq!((fault.node, fault.failure.error.kind), (node(0), ErrorKind::Damaged));
}

#[test]
fn a_task_fails_with_its_session_and_holds_nothing_in_the_next() {
    let mut cluster = cluster_of([spec(0)]);
    let free = |cluster: &Cluster| cluster.tasks.free_memory_bytes(&cluster.members[&node(0)]);
    let idle = free(&cluster);
    let old = start_task(&mut cluster, 0, 100);
    succeed(&mut cluster, 0, old.token);
    assert_eq!(free(&cluster), idle - 100, "it holds its memory until its handle is dropped");

    cluster.members.leave(0);
    cluster.tasks.end_session(0);
    cluster.tasks.poll(&old).unwrap_err();
    cluster.members.join(1, spec(0), None);
    let new = start_task(&mut cluster, 0, 30);
    drop(old);
    assert_eq!((released(&mut cluster), free(&cluster)), (vec![], idle - 30));
    drop(new);
    assert_eq!((released(&mut cluster).len(), free(&cluster)), (1, idle));
}

#[test]
fn a_suspected_node_s_accumulator_is_released_and_rejected_when_the_node_is_heard_from() {
    let mut cluster = cluster_of([0, 1].map(spec));
    let hold = FencingToken { term: 1, serial: 0 };
    let open = Rotate {
        hold,
        epoch: 1,
        normalizers: vec![],
        plan: hold,
        carries_on: None,
        threads: 1,
        buffer_bytes: 0,
        counting_interval: None,
    };
    let accumulator = cluster.start(&node(0), open, 0);
    cluster.members.heartbeat(&node(0), NodeMetrics::default());
    cluster.set_time(Duration::from_secs(3600));
    assert!(cluster.members.find_suspected_nodes(&mut cluster.actions));

    let token = accumulator.token;
    drop(accumulator);
    assert_eq!((released(&mut cluster), cluster.tasks.is_live(token)), (vec![], false));
    cluster.tasks.release_postponed(0, &node(0), &mut cluster.actions);
    assert_eq!((released(&mut cluster), cluster.tasks.rejections()), (vec![token], 1));
}
