//! Promise 5, and the nodes' budgets as the operating system sees them.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, Scratch, eventually};

/// The options of `plan` for the data that this job was given.
fn shape_of(status: &Value) -> String {
    let [rows, nonzeros, features, classes] = ["rows", "nonzeros", "features", "classes"]
        .map(|key| status["shape"][key].as_f64().unwrap());
    format!("--rows {rows} --features {features} --classes {classes} --nnz {}", nonzeros / rows)
}

#[test]
fn a_refusal_says_what_would_fit_and_plan_agrees() {
    let nodes = "--memory 42MiB --disk 200MiB";
    let cluster = Cluster::start(MEDIUM, 3, nodes);
    let shape = shape_of(&cluster.json("submit data/train --epochs 1 --wait"));
    cluster.text(&format!("plan {shape} --nodes 3 {nodes} --epochs 1"));
    cluster.text("delete 1");
    for (job, lack) in
        [("--rings 3 --block-width 64", "memory"), ("--keep-epochs --epochs 50", "disk")]
    {
        let refusal = cluster.error(3, &format!("submit data/train {job}"));
        assert!(refusal.contains(lack) && refusal.contains("would fit"), "{refusal}");
        let planned = cluster.error(3, &format!("plan {shape} --nodes 3 {nodes} {job}"));
        assert!(refusal.ends_with(&planned), "{refusal}\n{planned}");
    }
    cluster.error(3, "submit data/train --replicas 4");
}

#[test]
fn files_that_overflow_the_disks_are_refused_and_dropped_at_once() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --disk 3MiB");
    let refusal = cluster.error(3, "submit data/train");
    assert!(refusal.contains("of disk") && refusal.contains("would fit"), "{refusal}");
    let refused = Instant::now();
    eventually(|| {
        cluster.disk_bytes().iter().all(|&bytes| bytes < 4096).then_some(()).ok_or("".into())
    });
    assert!(refused.elapsed() < Duration::from_secs(30), "they were left to lapse");
    assert_eq!(cluster.json("jobs")["jobs"], Value::Array(Vec::new()));
}

#[test]
fn a_job_that_fits_only_later_is_queued() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --disk 160MiB");
    let first = cluster.submit("data/train --epochs 200");
    cluster.committed(first, 1);
    let second = cluster.submit(&format!("--data-of {first} --epochs 1"));
    let queued = cluster.status_when(second, |status| status["waiting_for"].is_string());
    assert_eq!(queued["state"], "queued");
    assert!(queued["waiting_for"].as_str().unwrap().contains("disk"), "{queued}");
    cluster.text(&format!("cancel {first}"));
    assert_eq!(cluster.json(&format!("wait {second}"))["state"], "done");
}

#[test]
fn no_node_passes_its_budgets_with_data_and_weights_that_fit_none() {
    const MEMORY_BYTES: u64 = 64 << 20;
    const DISK_BYTES: u64 = 128 << 20;
    let synth = "--rows 300000 --features 12000 --classes 1600 --nnz 40";
    let cluster = Cluster::start(synth, 8, &format!("--memory {MEMORY_BYTES} --disk {DISK_BYTES}"));
    let pids: Vec<String> = (0..8).map(|node| cluster.pid(node)).collect();

    let done = thread::scope(|scope| {
        let work = scope.spawn(|| {
            let job = cluster.submit("data/train --epochs 3");
            cluster.committed(job, 1);
            cluster.text(&format!("evaluate {job} data/test.svm"));
            cluster.json(&format!("wait {job}"))
        });
        while !work.is_finished() {
            let fullest = cluster.disk_bytes().into_iter().max().unwrap();
            assert!(fullest <= DISK_BYTES, "a node has {fullest} bytes on disk");
            thread::sleep(Duration::from_millis(20));
        }
        work.join().unwrap()
    });

    let plan = cluster.json(&format!("plan {} --nodes 8 --memory 64MiB", shape_of(&done)));
    for size in ["data_bytes", "weights_bytes"] {
        assert!(plan[size].as_u64().unwrap() > MEMORY_BYTES, "{plan}");
    }
    for pid in pids {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).expect("it never died");
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("it lives");
        let peak_bytes = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10;
        assert!(peak_bytes <= MEMORY_BYTES, "a node used {peak_bytes} bytes");
    }
    assert!(cluster.nodes().iter().all(|node| node["state"] == "up"));
    let alone = cluster.json("train data/train --epochs 3 --threads 4 --out alone");
    assert_eq!(done["fingerprint"], alone["fingerprint"]);
}

#[test]
fn plan_cuts_a_roomy_cluster_into_rings_that_share_the_traffic() {
    let job = "plan --rows 400000000 --nnz 60 --features 3000000 --classes 80000 \
               --nodes 1000 --memory 64GB --threads 16 --link-rate 10Gbit --packed 1";
    let scratch = Scratch::new();
    let (many, one) = (scratch.json(job), scratch.json(&format!("{job} --rings 1")));
    let rings = many["rings"].as_u64().unwrap();
    assert!(rings > 1 && many["node_memory_bytes"].as_u64() <= Some(64_000_000_000), "{many}");
    assert_eq!(one["bytes_per_link"], one["weights_bytes"]);
    assert_eq!(many["bytes_per_link"], one["bytes_per_link"].as_u64().unwrap() / rings);
    assert!(many["epoch_seconds"].as_f64() < one["epoch_seconds"].as_f64());
}
