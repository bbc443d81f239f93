//! Every way of getting the rows to the nodes gives the same data set.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    process::Command,
};

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, TINY, files_under};

fn joined_parts(cluster: &Cluster) -> String {
    let mut parts = files_under(&cluster.path("data/train"));
    parts.sort();
    parts.into_iter().map(|part| fs::read_to_string(part).unwrap()).collect()
}

#[test]
fn streamed_shared_and_stored_data_give_the_same_model() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB --data-root data");
    let reference = cluster.reference("data/train --epochs 1", "reference");
    fs::write(cluster.path("whole.svm"), joined_parts(&cluster)).unwrap();
    let gzip = Command::new("gzip").args(["-1", "-k"]).arg(cluster.path("whole.svm")).status();
    assert!(gzip.unwrap().success());

    for data in ["data/train", "whole.svm", "whole.svm.gz", "data/train --shared", "--data-of 1"] {
        let done = cluster.json(&format!("submit {data} --epochs 1 --wait"));
        assert_eq!(done["fingerprint"], reference, "{data}");
    }
    let mut piped = cluster.command("submit - --epochs 1 --wait --json");
    let piped = piped.stdin(File::open(cluster.path("whole.svm")).unwrap()).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&piped.stdout).unwrap()["fingerprint"], reference);

    // The data outlives the job that brought it.
    for job in 1..=5 {
        cluster.text(&format!("delete {job}"));
    }
    assert_eq!(cluster.json("submit --data-of 6 --epochs 1 --wait")["fingerprint"], reference);
}

#[test]
fn a_broken_line_is_named_by_its_file_and_number() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --data-root data");
    let text = joined_parts(&cluster);
    let mut lines: Vec<&str> = text.lines().collect();
    lines[54_320] = "7 3:oops";
    fs::write(cluster.path("data/broken.svm"), lines.join("\n")).unwrap();
    for how in ["", "--shared"] {
        let error = cluster.error(2, &format!("submit data/broken.svm {how}"));
        assert!(error.contains("data/broken.svm:54321:"), "{error}");
    }
    assert_eq!(cluster.json("status 1")["state"], "failed");
    fs::write(cluster.path("empty.svm"), "").unwrap();
    cluster.error(2, "submit empty.svm");
    cluster.error(2, "submit data/nowhere --shared");
}

#[test]
fn nodes_read_only_under_their_data_roots() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB --data-root data/train");
    symlink(cluster.path("data/test.svm"), cluster.path("data/train/link.svm")).unwrap();
    for path in ["data/test.svm", "data/train/../test.svm", "data/train/link.svm", "data/train"] {
        let error = cluster.error(2, &format!("submit {path} --shared"));
        assert!(error.contains("data root"), "{path}: {error}");
    }
}

#[test]
fn each_node_contributes_its_own_parts() {
    let cluster = Cluster::start(TINY, 1, "--memory 96MiB");
    // Each node is started in another folder, so one path shows each of them different files.
    let disks = [".", "disk-1", "disk-2"].map(|name| cluster.path(name));
    for (node, disk) in disks.iter().enumerate() {
        fs::create_dir_all(disk.join("week")).unwrap();
        let mut up = cluster.command(&format!("cluster up --nodes {}", node + 1));
        assert!(up.current_dir(disk).output().unwrap().status.success());
    }
    let reference = cluster.reference("data/train --epochs 2", "reference");
    let own = |node: usize, part: usize| disks[node].join(format!("week/part-{part:05}.svm"));
    let give = |node: usize, part: usize| {
        fs::copy(cluster.path(&format!("data/train/part-{part:05}.svm")), own(node, part)).unwrap();
    };
    let submit = "submit /proc/self/cwd/week --local-parts 5 --epochs 2 --wait";

    for (node, part) in [(0, 0), (0, 3), (1, 1), (1, 4)] {
        give(node, part);
    }
    let missing = cluster.error(2, submit);
    assert!(missing.contains('4') && missing.contains('5'), "{missing}");

    give(2, 1);
    let repeated = cluster.error(2, submit);
    assert!(repeated.contains("part-00001.svm"), "{repeated}");

    fs::remove_file(own(2, 1)).unwrap();
    give(2, 2);
    assert_eq!(cluster.json(submit)["fingerprint"], reference);
}

#[test]
fn the_nodes_of_one_machine_share_its_parts() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB --set node-0:host=a --set node-1:host=a");
    // The third node is on another machine, and is started where the path shows it nothing.
    fs::create_dir(cluster.path("elsewhere")).unwrap();
    let mut up = cluster.command("cluster up --nodes 3");
    assert!(up.current_dir(cluster.path("elsewhere")).output().unwrap().status.success());
    let done = cluster.json("submit /proc/self/cwd/data/train --local-parts 5 --epochs 2 --wait");
    assert_eq!(done["fingerprint"], cluster.reference("data/train --epochs 2", "reference"));
}
