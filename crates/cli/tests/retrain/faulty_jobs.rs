//! One job, or one user's input, must not harm the cluster or the other users.

use std::fs;

use serde_json::Value;

use crate::{
    harness::{Cluster, MEDIUM, TINY, eventually},
    watching::{http, render, web_address},
};

fn log_of_every_node(cluster: &Cluster) -> String {
    let log = |node| fs::read_to_string(cluster.path(&format!("cluster/logs/node-{node}.log")));
    (0..).map_while(|node| log(node).ok()).collect()
}

fn await_every_node(cluster: &Cluster) {
    eventually(|| {
        let nodes = cluster.nodes();
        let all_up = nodes.iter().all(|node| node["state"] == "up");
        if all_up { Ok(()) } else { Err(format!("{nodes:?}")) }
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "failpoints exist only in debug builds")]
fn jobs_that_panic_or_crash_nodes_fail_and_the_next_job_trains() {
    let cluster = Cluster::start(TINY, 3, "--memory 64MiB");
    cluster.restart_with_failpoint("faulty-jobs");
    let submit = "submit data/train --epochs 2 --wait";

    let error = cluster.error(1, submit);
    assert!(error.contains("a bug in rotamax") && error.contains("failpoint of job 1"), "{error}");
    assert!(!log_of_every_node(&cluster).contains("crashed"), "a panic ends no node");

    // Job 2 runs out of memory on workers, and job 3 panics in each leader.
    for job in [2, 3] {
        let error = cluster.error(1, submit);
        assert!(error.contains("its work crashed nodes 3 times"), "{error}");
        assert_eq!(cluster.json(&format!("status {job}"))["error"]["kind"], "internal");
        await_every_node(&cluster);
    }
    assert!(log_of_every_node(&cluster).contains("memory allocation of"));
    let reference = cluster.reference("data/train --epochs 2", "reference");
    assert_eq!(cluster.json(submit)["fingerprint"], reference);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "failpoints exist only in debug builds")]
fn a_job_that_is_refused_memory_within_its_permits_tries_again() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB");
    cluster.restart_with_failpoint("refused-buffer");
    let job = "data/train --epochs 2";
    let done = cluster.json(&format!("submit {job} --wait"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
    let log = log_of_every_node(&cluster);
    assert!(log.contains("the node has run out of memory") && !log.contains("crashed"), "{log}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "failpoints exist only in debug builds")]
fn a_query_that_panics_harms_neither_the_nodes_nor_the_job() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    cluster.restart_with_failpoint("faulty-queries");
    cluster.text("submit data/train --epochs 1 --wait");
    let error = cluster.error(1, "evaluate 1 data/test.svm");
    assert!(error.contains("the failpoint of queries"), "{error}");
    assert!(cluster.nodes().iter().all(|node| node["state"] == "up"));
    assert_eq!(cluster.json("status 1")["state"], "done");
}

#[test]
fn a_job_is_not_blamed_for_signals_from_outside() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB");
    let job = cluster.submit("data/train --epochs 500");
    for (round, signal) in ["ABRT", "SEGV", "KILL", "ABRT"].into_iter().enumerate() {
        let epoch = cluster.json(&format!("status {job}"))["committed_epoch"].as_u64().unwrap();
        cluster.committed(job, epoch + 1);
        let (node, pid) = (round % 3, cluster.pid(round % 3));
        cluster.signal(signal, node);
        eventually(|| {
            cluster.up(3);
            if cluster.pid(node) == pid { Err(format!("{pid} survives {signal}")) } else { Ok(()) }
        });
    }
    assert_eq!(cluster.json(&format!("status {job}"))["error"], Value::Null);
    assert!(!log_of_every_node(&cluster).contains("crashed"));
}

#[test]
fn nothing_that_a_user_sends_spoils_the_list_of_jobs() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let long = "x".repeat(100_000);
    for name in [&long, "two\nlines", "\u{1b}[2J"] {
        let output = cluster.command("submit data/train --name").arg(name).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(output.stderr.len() < 200 && !output.stderr.contains(&0x1b), "{output:?}");
    }
    fs::write(cluster.path("bad.svm"), format!("a 1:1\nb 1:\u{1b}[2J{long}\n")).unwrap();
    cluster.exits(2, "submit bad.svm --format libsvm --wait");
    let list = cluster.text("jobs");
    assert!(list.lines().count() == 4 && list.len() < 400 && !list.contains('\u{1b}'), "{list}");
}

#[test]
fn a_job_that_cannot_move_is_shown_as_stalled_until_it_can() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 128MiB --set failure-timeout=2s");
    let job = cluster.submit("data/train --epochs 500");
    cluster.committed(job, 1);
    let status = cluster.json("cluster status");
    cluster.signal("KILL", 1);
    let stalled = cluster.status_when(job, |status| status["state"] == "stalled");
    assert!(stalled["waiting_for"].is_string());
    assert!(cluster.text("jobs").contains("stalled"));
    let address = web_address(&status);
    let metrics = http(address, "GET /metrics", address);
    assert!(metrics.contains("rotamax_jobs{state=\"stalled\"} 1\n"), "{metrics}");
    assert!(metrics.contains("rotamax_job_stalled{job_id=\"1\"} 1\n"), "{metrics}");
    assert!(render(address, &cluster.path("chromium")).contains(r#""stalled">stalled<"#));

    cluster.up(2);
    let epoch = stalled["committed_epoch"].as_u64().unwrap();
    assert_eq!(cluster.committed(job, epoch + 2)["state"], "training");
}

/// Sending such a message would end its node's session, and with it the work of every other job.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "failpoints exist only in debug builds")]
fn a_task_or_a_result_that_is_too_long_for_a_message_fails_only_its_job() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    cluster.restart_with_failpoint("oversized-messages");
    let submit = "submit data/train --epochs 2 --wait";
    for words in ["a task names too many files", "a task's result names too many files"] {
        let error = cluster.error(2, submit);
        assert!(error.contains(words) && error.contains("the limit is"), "{error}");
    }
    assert_eq!(cluster.json(submit)["state"], "done");
}
