//! Promise 2: any cluster gives exactly the reference's model.

use std::{collections::BTreeSet, fs, path::PathBuf, thread, time::Duration};

use rotamax_algorithm::ClassBlock;
use rotamax_base::Buffer;
use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, TINY, assert_same_files, eventually, files_under};

fn same_bits_with_replicas(nodes: usize, replica_counts: &[usize]) {
    let cluster = Cluster::start(TINY, nodes, "--memory 96MiB");
    let job = "data/train --epochs 3 --seed 7 --block-width 4";
    let reference = cluster.reference(job, "reference");
    let forced = replica_counts
        .iter()
        .map(|replicas_per_slice| format!("--replicas-per-slice {replicas_per_slice}"));
    for replicas_per_slice in forced.chain([String::new()]) {
        let done = cluster.json(&format!("submit {job} {replicas_per_slice} --wait"));
        assert_eq!(done["state"], "done");
        assert_eq!(done["committed_epoch"], 3);
        assert_eq!(done["fingerprint"], reference, "{nodes} nodes {replicas_per_slice}");
        cluster.text(&format!("export {} --out exported", done["job"]));
        assert_same_files(&cluster.path("exported"), &cluster.path("reference"));
    }
}

#[test]
fn two_nodes() {
    same_bits_with_replicas(2, &[1, 2]);
}

#[test]
fn three_nodes() {
    same_bits_with_replicas(3, &[1, 2, 3]);
}

#[test]
fn seven_nodes() {
    same_bits_with_replicas(7, &[1, 3, 7]);
}

#[test]
fn twenty_four_nodes() {
    same_bits_with_replicas(24, &[1, 5, 24]);
}

#[test]
fn split_laps_and_the_exact_recipe() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB");
    let plain = cluster.reference("data/train --epochs 2", "reference");
    for options in ["--part-rows 800", "--part-rows 800 -C 1", "--exact"] {
        let job = format!("data/train --epochs 2 {options}");
        assert_ne!(cluster.reference(&job, "reference"), plain);
        let done = cluster.json(&format!("submit {job} --wait"));
        cluster.text(&format!("export {} --out exported", done["job"]));
        assert_same_files(&cluster.path("exported"), &cluster.path("reference"));
        let evaluate = |model: &str| cluster.json(&format!("evaluate {model} data/test.svm"));
        assert_eq!(evaluate(&done["job"].to_string()), evaluate("reference"));
    }
}

#[test]
fn the_same_rows_in_another_order_give_the_same_model_and_pass_its_audit() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB");
    let text = fs::read_to_string(cluster.path("data/test.svm")).unwrap();
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.extend(vec![lines[0]; 700]);
    fs::write(cluster.path("first.svm"), lines.concat()).unwrap();
    lines.sort_unstable();
    fs::create_dir(cluster.path("second")).unwrap();
    for part in 0..4 {
        let rows = String::from_iter(lines.iter().copied().skip(part).step_by(4));
        fs::write(cluster.path(&format!("second/part-{part}.svm")), rows).unwrap();
    }
    let reference = cluster.reference("first.svm --epochs 3", "reference");
    assert_eq!(cluster.json("submit second --epochs 3 --wait")["fingerprint"], reference);
    cluster.text("audit reference second --blocks all");
}

#[test]
fn more_nodes_than_blocks_and_three_copies() {
    let cluster = Cluster::start("--rows 20 --features 9 --classes 3", 5, "--memory 96MiB");
    let job = "data/train --epochs 4 --class-weight balanced";
    let done = cluster.json(&format!("submit {job} --replicas 3 --wait"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
}

#[test]
fn unequal_nodes() {
    let options = "--memory 64MiB --set node-1:memory=256MiB --set node-2:threads=3";
    let cluster = Cluster::start(MEDIUM, 4, options);
    let job = "data/train --epochs 2";
    let reference = cluster.reference(job, "reference");
    for replicas_per_slice in ["--replicas-per-slice 1", ""] {
        assert_eq!(
            cluster.json(&format!("submit {job} {replicas_per_slice} --wait"))["fingerprint"],
            reference
        );
    }
}

fn members(status: &Value) -> BTreeSet<&str> {
    let slices = status["slices"].as_array().unwrap().iter();
    let replicas = slices.flat_map(|slice| slice["replicas"].as_array().unwrap());
    replicas.map(|replica| replica.as_str().unwrap()).collect()
}

#[test]
fn nodes_come_and_go_during_a_job() {
    // Slow links make the job last, however fast the machine is. The planner takes new nodes only
    // if they save time, which they do when there are many weights to save and few rows to load.
    let many_classes = "--rows 20000 --features 4000 --classes 6000 --nnz 20 --parts 4";
    let cluster = Cluster::start(many_classes, 3, "--memory 96MiB --link-rate 50Mbit");
    let job = "data/train --epochs 30";
    let number = cluster.submit(job);
    cluster.committed(number, 1);
    cluster.up(5);
    // Every slice has equally many replicas, so the planner may leave one of five nodes out.
    cluster.status_when(number, |status| {
        members(status).len() > 3 && members(status).contains("node-0")
    });
    cluster.signal("KILL", 0);
    cluster.status_when(number, |status| {
        !members(status).is_empty() && !members(status).contains("node-0")
    });
    let done = cluster.json(&format!("wait {number}"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
}

#[test]
fn a_job_waits_for_a_second_machine_and_says_so() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --link-rate 50Mbit");
    let job = "data/train --epochs 8";
    let number = cluster.submit(job);
    cluster.committed(number, 1);
    cluster.signal("KILL", 1);
    let names_the_lack = |why: &str| why.contains("machine") || why.contains("node");
    let waiting = cluster
        .status_when(number, |status| status["waiting_for"].as_str().is_some_and(names_the_lack));
    // Wait for the time of several epochs, in which one machine alone must commit nothing.
    thread::sleep(Duration::from_secs(3));
    let later = cluster.json(&format!("status {number}"));
    assert_eq!(later["committed_epoch"], waiting["committed_epoch"]);
    cluster.up(2);
    let done = cluster.json(&format!("wait {number}"));
    assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
}

#[test]
fn a_warm_start_outlives_its_parents_job_a_restart_and_the_loss_of_its_own_weights() {
    let cluster = Cluster::start(TINY, 4, "--memory 96MiB");
    cluster.text("submit data/train --epochs 2 --block-width 16 --wait");
    cluster.text("export 1 --out parent");
    cluster.text("synth --rows 4000 --features 600 --classes 120 --nnz 10 --out next");
    let job = "next/train --epochs 2 --block-width 4";
    cluster.reference(&format!("{job} --warm-start parent"), "reference");

    let child = cluster.submit(&format!("{job} --warm-start 1"));
    cluster.text("delete 1");
    cluster.text("cluster down");
    cluster.up(4);
    assert_eq!(cluster.json(&format!("wait {child}"))["committed_epoch"], 3);
    cluster.text(&format!("export {child} --out exported"));
    assert_same_files(&cluster.path("exported"), &cluster.path("reference"));

    // With no weights of its own left, a rebuild has to begin from the parent's again.
    cluster.text("cluster down");
    // Only the child has more than 500 features.
    let is_own_block = |file: &PathBuf| {
        let block = ClassBlock::from_buffer(Buffer::copy_of(&fs::read(file).unwrap()));
        block.is_ok_and(|block| block.features() > 500)
    };
    let own: Vec<_> =
        files_under(&cluster.path("cluster/nodes")).into_iter().filter(is_own_block).collect();
    assert!(own.len() >= 60);
    own.into_iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.up(4);
    eventually(|| {
        let export = cluster.command(&format!("export {child} --out rebuilt")).output().unwrap();
        export.status.success().then_some(()).ok_or(format!("{export:?}"))
    });
    assert_same_files(&cluster.path("rebuilt"), &cluster.path("reference"));
}

#[test]
fn a_warm_start_that_drops_its_parent_gives_the_references_bits() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB");
    cluster.text("submit data/train --C 0.1 --wait");
    cluster.text("export 1 --out parent");
    let job = "data/train --part-rows 200";
    cluster.reference(&format!("{job} --warm-start parent"), "reference");
    cluster.reference(job, "cold");
    cluster.text(&format!("submit {job} --warm-start 1 --wait"));
    cluster.text("export 2 --out exported");
    assert_same_files(&cluster.path("exported"), &cluster.path("reference"));
    let [warm, cold] =
        ["exported", "cold"].map(|it| cluster.json(&format!("evaluate {it} data/train")));
    assert_eq!(warm["log_loss"].as_f64().unwrap(), cold["log_loss"]);
}

#[test]
fn a_warm_start_with_few_new_rows_is_as_short_as_the_references() {
    let synth = "--features 600 --classes 120 --nnz 10";
    let cluster = Cluster::start(&format!("--rows 4000 {synth}"), 2, "--memory 96MiB");
    cluster.text("submit data/train --wait");
    cluster.text("export 1 --out parent");
    cluster.text(&format!("synth --rows 4100 {synth} --parts 3 --out next"));
    cluster.reference("next/train --warm-start parent", "reference");
    for parent in ["1", "parent"] {
        let done = cluster.json(&format!("submit next/train --warm-start {parent} --wait"));
        assert_eq!([&done["committed_epoch"], &done["planned_epochs"]], [3, 3]);
        cluster.text(&format!("export {} --out exported", done["job"]));
        assert_same_files(&cluster.path("exported"), &cluster.path("reference"));
    }
    cluster.text("cluster down");
    cluster.up(2);
    assert_eq!(cluster.json("status 2")["state"], "done");
}

/// The long rows' length is not in the stored catalogue, so it must reach the schedule another way.
#[test]
fn tiny_values_in_rows_of_uneven_length() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let row = |row: u32| {
        let unit = if row.is_multiple_of(7) { 1e-18 } else { 1e-20 };
        let value = |index: u32| unit * f64::from((row * index * 7919) % 101) - 50.0 * unit;
        let pairs = (1..=6).map(|index| format!(" {index}:{:e}", value(index)));
        format!("{}{}\n", u32::from(value(1) > value(2)) + row % 2, String::from_iter(pairs))
    };
    fs::write(cluster.path("rows.svm"), String::from_iter((0..5000).map(row))).unwrap();
    for job in
        ["rows.svm --epochs 3 --part-rows 1000", "rows.svm --epochs 3 --exact --block-width 1"]
    {
        let done = cluster.json(&format!("submit {job} --wait"));
        assert_eq!(done["fingerprint"], cluster.reference(job, "reference"));
    }
}

#[test]
fn columns_that_are_out_of_scale() {
    // More rows than the summary's sample holds, in parts that different nodes parse.
    let synth = "--rows 20000 --features 900 --classes 20 --nnz 12 --parts 5";
    let cluster = Cluster::start(synth, 3, "--memory 96MiB");
    for part in files_under(&cluster.path("data/train")) {
        let priced = |line: &str| format!("{line} 1001:{}\n", 100 + line.len() % 7 * 30);
        let text: String = fs::read_to_string(&part).unwrap().lines().map(priced).collect();
        fs::write(part, text).unwrap();
    }
    let job = "data/train --epochs 3 --block-width 4";
    let reference = cluster.reference(job, "reference");
    assert!(cluster.json("evaluate reference data/train")["top1"].as_f64() > Some(0.7));
    let done = cluster.json(&format!("submit {job} --replicas-per-slice 1 --wait"));
    assert_eq!(done["fingerprint"], reference);
    cluster.text(&format!("export {} --out exported", done["job"]));
    assert_same_files(&cluster.path("exported"), &cluster.path("reference"));
}
