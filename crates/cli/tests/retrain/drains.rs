//! `cluster drain` and SIGTERM, after which nodes go with their disks.

use std::{
    fs,
    ops::Range,
    time::{Duration, Instant},
};

use crate::harness::{Cluster, MEDIUM, TINY, eventually};

fn states(cluster: &Cluster) -> Vec<String> {
    Vec::from_iter(cluster.nodes().iter().map(|node| node["state"].as_str().unwrap().to_owned()))
}

fn await_end(cluster: &Cluster, node: usize) {
    let command_line = format!("/proc/{}/cmdline", cluster.pid(node));
    eventually(|| match fs::read(&command_line) {
        Ok(words) if !words.is_empty() => Err(format!("node-{node} is running")),
        _ => Ok(()),
    });
}

fn remove_disk(cluster: &Cluster, node: usize) {
    await_end(cluster, node);
    fs::remove_dir_all(cluster.path(&format!("cluster/nodes/node-{node}"))).unwrap();
}

fn leader(cluster: &Cluster) -> usize {
    let name = cluster.json("cluster status")["leader"].take();
    name.as_str().unwrap().strip_prefix("node-").unwrap().parse().unwrap()
}

#[test]
fn half_the_nodes_go_with_notice_and_every_job_keeps_its_bits() {
    let cluster = Cluster::start(MEDIUM, 12, "--memory 128MiB");
    cluster.text(&format!("synth {TINY} --out tiny"));
    let (short, long) = ("tiny/train --epochs 2", "data/train --epochs 30");
    let done = cluster.json(&format!("submit {short} --wait"))["job"].take();
    let running = cluster.submit(long);
    cluster.committed(running, 1);

    let first = leader(&cluster);
    let going = Vec::from_iter((first..first + 6).map(|node| node % 12));
    going.iter().for_each(|&node| cluster.signal("TERM", node));
    going.iter().for_each(|&node| remove_disk(&cluster, node));

    let fingerprint = |job: &str, out: &str| {
        cluster.json(&format!("train {job} --out {out}"))["fingerprint"].take()
    };
    assert_eq!(cluster.json(&format!("wait {running}"))["fingerprint"], fingerprint(long, "long"));
    let exported = cluster.json(&format!("export {done} --out exported"));
    assert_eq!(exported["fingerprint"], fingerprint(short, "short"));
    let status = cluster.json("cluster status");
    assert_eq!(status["objects_unavailable"], 0);
}

#[test]
fn drain_returns_when_nodes_can_go_and_refuses_what_cannot_be_held() {
    let cluster = Cluster::start(TINY, 4, "--memory 128MiB");
    let job = cluster.json("submit data/train --epochs 2 --wait");
    let error = cluster.error(3, "cluster drain node-0 node-1 node-2");
    assert!(error.contains("copies on 2 machines"), "{error}");
    assert!(cluster.error(2, "cluster drain node-0 node-9").contains("no node node-9"));
    assert_eq!(states(&cluster), ["up"; 4]);

    let going = [leader(&cluster), (leader(&cluster) + 1) % 4];
    cluster.text(&format!("cluster drain node-{} node-{}", going[0], going[1]));
    let expected = [0, 1, 2, 3].map(|node| if going.contains(&node) { "drained" } else { "up" });
    assert_eq!(states(&cluster), expected);
    assert!(!going.contains(&leader(&cluster)));
    assert!(cluster.text("events").contains("drain_node"));
    going.iter().for_each(|&node| cluster.signal("KILL", node));
    going.iter().for_each(|&node| remove_disk(&cluster, node));
    let exported = cluster.json(&format!("export {} --out exported", job["job"]));
    assert_eq!(exported["fingerprint"], job["fingerprint"]);

    cluster.up(4);
    assert_eq!(states(&cluster), ["up"; 4]);
    (0..4).for_each(|node| cluster.signal("TERM", node));
    (0..4).for_each(|node| await_end(&cluster, node));
}

#[test]
fn a_second_signal_ends_a_node_whose_drain_is_held_up() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB --set etcd-lease=60s");
    let (paused, going) = (leader(&cluster), (leader(&cluster) + 1) % 3);
    cluster.signal("STOP", paused);
    cluster.signal("TERM", going);
    let log = cluster.path(&format!("cluster/logs/node-{going}.log"));
    eventually(|| {
        let log = fs::read_to_string(&log).unwrap();
        if log.contains("because of SIGTERM") { Ok(()) } else { Err(log) }
    });
    let second = Instant::now();
    cluster.signal("TERM", going);
    await_end(&cluster, going);
    assert!(second.elapsed() < Duration::from_secs(30), "it has waited for its leader");
}

#[test]
fn a_node_with_local_parts_stays_until_their_rows_are_stored() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 128MiB");
    let job = cluster.json("train data/train --epochs 1 --out model");
    // Only the third node is started where the path shows it files. Its link keeps the job loading.
    fs::create_dir(cluster.path("disk")).unwrap();
    fs::rename(cluster.path("data/train"), cluster.path("disk/week")).unwrap();
    let mut up = cluster.command("cluster up --nodes 3 --set node-2:link-rate=20Mbit");
    assert!(up.current_dir(cluster.path("disk")).output().unwrap().status.success());
    let number = cluster.submit("/proc/self/cwd/week --local-parts 4 --epochs 1");

    cluster.text("cluster drain node-2");
    cluster.signal("KILL", 2);
    remove_disk(&cluster, 2);
    fs::remove_dir_all(cluster.path("disk")).unwrap();
    // The next leader knows nothing of what has been parsed.
    cluster.signal("KILL", leader(&cluster));
    cluster.up(3);
    assert_eq!(cluster.json(&format!("wait {number}"))["fingerprint"], job["fingerprint"]);
}

/// Adds a node that is started in a folder of its own, where it alone sees these parts of the data.
fn add_node_with_parts(cluster: &Cluster, node: usize, parts: Range<usize>, options: &str) {
    copy_parts_to(cluster, node, parts);
    let mut up = cluster.command(&format!("cluster up --nodes {} {options}", node + 1));
    assert!(
        up.current_dir(cluster.path(&format!("disk-{node}"))).output().unwrap().status.success()
    );
}

fn copy_parts_to(cluster: &Cluster, node: usize, parts: Range<usize>) {
    let folder = cluster.path(&format!("disk-{node}/week"));
    fs::create_dir_all(&folder).unwrap();
    for name in parts.map(|part| format!("part-{part:05}.svm")) {
        fs::copy(cluster.path("data/train").join(&name), folder.join(name)).unwrap();
    }
}

#[test]
fn the_local_parts_of_a_lost_machine_are_read_wherever_the_same_files_turn_up() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 128MiB");
    let job = cluster.json("train data/train --epochs 1 --out model");
    // Its link keeps the job loading.
    add_node_with_parts(&cluster, 2, 0..4, "--set node-2:link-rate=4Mbit");
    add_node_with_parts(&cluster, 3, 0..0, "");
    let number = cluster.submit("/proc/self/cwd/week --local-parts 4 --epochs 1");
    cluster.signal("KILL", 2);
    remove_disk(&cluster, 2);

    // Other files of the same names are not taken.
    for part in 0..4 {
        let other = cluster.path(&format!("data/train/part-{:05}.svm", 3 - part));
        fs::copy(other, cluster.path(&format!("disk-3/week/part-{part:05}.svm"))).unwrap();
    }
    let stalled = cluster.status_when(number, |status| status["state"] == "stalled");
    assert!(stalled["waiting_for"].as_str().unwrap().contains("node-2, which has"), "{stalled}");
    copy_parts_to(&cluster, 3, 0..4);
    assert_eq!(cluster.json(&format!("wait {number}"))["fingerprint"], job["fingerprint"]);
}

#[test]
fn a_new_leader_adopts_an_ingest_after_a_machine_has_left_with_its_local_parts() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 128MiB");
    let job = cluster.json("train data/train --epochs 1 --out model");
    add_node_with_parts(&cluster, 2, 0..2, "");
    add_node_with_parts(&cluster, 3, 2..4, "--set node-3:link-rate=10Mbit");
    let number = cluster.submit("/proc/self/cwd/week --local-parts 4 --epochs 1");
    // The data cannot be stored while this node is paused.
    cluster.signal("STOP", 3);
    cluster.signal("TERM", 2);
    remove_disk(&cluster, 2);
    fs::remove_dir_all(cluster.path("disk-2")).unwrap();

    let first = leader(&cluster);
    cluster.signal("STOP", first);
    cluster.signal("CONT", 3);
    // The former leader has some of what was handed on, and returns only after the adoption.
    eventually(|| {
        let log = |node| fs::read_to_string(cluster.path(&format!("cluster/logs/node-{node}.log")));
        let log = log(1 - first).unwrap() + &log(3).unwrap();
        if log.contains("adopting the ingest") { Ok(()) } else { Err(log) }
    });
    cluster.signal("CONT", first);
    assert_eq!(cluster.json(&format!("wait {number}"))["fingerprint"], job["fingerprint"]);
}
