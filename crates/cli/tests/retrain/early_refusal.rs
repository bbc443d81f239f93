//! Declared bounds, and the refusal of a job that is too big before its data has been read.

use std::{
    fs::{self, File},
    io::Write,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::harness::{Cluster, TINY};

#[test]
fn declared_bounds_are_judged_at_once_and_then_enforced() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB --disk 200MiB");
    let huge = "--rows 400000000 --features 3000000 --classes 80000";
    for source in ["", "--shared"] {
        // The file does not exist, so the refusal cannot have come from reading it.
        let refusal = cluster.error(3, &format!("submit no-such-file {source} {huge}"));
        assert!(refusal.contains("would fit") && refusal.contains("declared"), "{refusal}");
    }
    assert_eq!(cluster.json("jobs")["jobs"], Value::Array(Vec::new()));
    cluster.error(3, &format!("train no-such-file --no-save --memory 64MiB {huge}"));

    for bound in ["--rows 1900", "--classes 97", "--features 400"] {
        let alone = cluster.error(2, &format!("train data/train --no-save {bound}"));
        assert!(alone.starts_with("data/train/part-0000") && alone.contains(bound), "{alone}");
        for source in ["", "--shared"] {
            let error = cluster.error(2, &format!("submit data/train {source} {bound}"));
            assert!(error.ends_with(&alone), "{error}\n{alone}");
        }
    }

    let job = "data/train --epochs 1";
    let exact = "--rows 3000 --features 500 --classes 100";
    let done = cluster.json(&format!("submit {job} {exact} --wait"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "model"));
    cluster.error(2, &format!("submit --data-of {} --rows 3000", done["job"]));
}

/// Laying out a job of such a size would take many times a node's memory.
#[test]
fn an_absurd_declared_size_is_refused_and_harms_no_node() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let term = cluster.json("cluster status")["term"].clone();
    let sizes = [
        "--rows 400000000 --classes 400000000",
        "--rows 1000000000000 --classes 2",
        "--rows 4000000000 --classes 4000000000 --block-width 1",
    ];
    for size in sizes {
        let refusal = cluster.error(3, &format!("submit data/train {size}"));
        assert!(refusal.contains("a message may have"), "{refusal}");
        cluster.error(3, &format!("plan {size} --features 100 --nodes 2 --memory 96MiB"));
    }
    cluster.error(3, &format!("train data/train --no-save --memory 96MiB {}", sizes[2]));
    assert_eq!(cluster.json("cluster status")["term"], term);
}

#[test]
fn a_sample_refuses_data_that_would_take_minutes_to_read() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB --disk 4GiB");
    // 32 GB of rows, which take no more disk than one part does.
    let part = fs::read(cluster.path("data/train/part-00000.svm")).unwrap();
    fs::create_dir(cluster.path("big")).unwrap();
    let mut file = File::create(cluster.path("big/0.svm")).unwrap();
    (0..32_000_000 / part.len()).for_each(|_| file.write_all(&part).unwrap());
    for copy in 1..1000 {
        fs::hard_link(cluster.path("big/0.svm"), cluster.path(&format!("big/{copy}.svm"))).unwrap();
    }
    for (source, evidence) in [("", "a sample"), ("--shared", "the part that has been read")] {
        let submitted = Instant::now();
        let refusal = cluster.error(3, &format!("submit big {source}"));
        assert!(refusal.contains("would fit") && refusal.contains(evidence), "{refusal}");
        // The promise is 5 s. This leaves a margin for a machine that is running other tests.
        assert!(submitted.elapsed() < Duration::from_secs(15), "{:?}", submitted.elapsed());
        println!("`submit {source}` was refused after {:?}", submitted.elapsed());
    }
}
