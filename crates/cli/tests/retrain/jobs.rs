//! The queue, and a job's life from submission to deletion.

use std::process::Stdio;

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, TINY, eventually};

#[test]
fn the_same_key_gives_the_same_job_even_after_a_restart() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let submit = |more: &str| cluster.submit(&format!("data/train --epochs 1 {more}"));
    let first = submit("--user ann --key week-1");
    assert_eq!(submit("--user ann --key week-1"), first);
    cluster.text("cluster down");
    cluster.up(2);
    assert_eq!(submit("--user ann --key week-1"), first);
    assert_ne!(submit("--user bob --key week-1"), first);
    assert_ne!(submit("--user ann"), first);
    assert_eq!(cluster.json("jobs")["jobs"].as_array().unwrap().len(), 3);
}

#[test]
fn a_cancelled_job_keeps_its_model_and_a_deleted_one_leaves_nothing() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB");
    let stored_bytes = || cluster.disk_bytes().iter().sum::<u64>();
    let at_most = |limit: u64| {
        eventually(|| Some(stored_bytes()).filter(|&now| now <= limit).ok_or(format!("{limit}")))
    };
    let empty = stored_bytes();
    let job = cluster.submit("data/train --epochs 1000");
    cluster.committed(job, 4);

    let cancelled = cluster.json(&format!("cancel {job}"));
    assert_eq!(cancelled["state"], "cancelled");
    assert!(cluster.error(1, &format!("wait {job}")).contains("cancelled"));
    let evaluated = cluster.json(&format!("evaluate {job} data/test.svm"));
    assert_eq!(evaluated["epoch"], cancelled["committed_epoch"]);
    assert_eq!(evaluated["fingerprint"], cancelled["fingerprint"]);

    // Old epochs' weights, the uploads and the scratch files of ingest all go.
    let shape = "--rows 60000 --features 4000 --classes 600 --nnz 20";
    let plan = format!("plan {shape} --nodes 3 --memory 96MiB --epochs {}", evaluated["epoch"]);
    at_most(empty + cluster.json(&plan)["final_disk_bytes"].as_u64().unwrap());
    cluster.error(1, &format!("predict {job}@1 data/test.svm"));

    cluster.text(&format!("delete {job}"));
    cluster.error(1, &format!("status {job}"));
    cluster.error(1, "delete 2");
    at_most(empty + 4096);
}

#[test]
fn users_take_turns_and_the_queue_survives_a_restart() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --link-rate 200Mbit");
    // Each of these holds a node. Only one will be cancelled, so the rest run one at a time.
    let [blocker, _] = ["ann", "cyd"].map(|user| {
        let job = cluster.submit(&format!("data/train --epochs 1000 --user {user}"));
        cluster.committed(job, 1);
        job
    });
    let queue = |user| cluster.submit(&format!("--data-of {blocker} --epochs 3 --user {user}"));
    let [ann_first, ann_second, bob] = ["ann", "ann", "bob"].map(queue);

    let mut waiter = cluster.command(&format!("wait {ann_second} --json"));
    let waiter = waiter.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    cluster.text("cluster down");
    cluster.up(2);
    cluster.text(&format!("cancel {blocker}"));

    let mut order = Vec::new();
    eventually(|| {
        let jobs = cluster.json("jobs");
        let done = jobs["jobs"].as_array().unwrap().iter().filter(|job| job["state"] == "done");
        for job in done.map(|job| job["job"].as_u64().unwrap()) {
            if !order.contains(&job) {
                order.push(job);
            }
        }
        if order.len() == 3 { Ok(()) } else { Err(jobs.to_string()) }
    });
    assert_eq!(order, [bob, ann_first, ann_second]);
    let waited: Value = serde_json::from_slice(&waiter.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(waited["fingerprint"], cluster.reference("data/train --epochs 3", "reference"));
}
