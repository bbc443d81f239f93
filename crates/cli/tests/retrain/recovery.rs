//! etcd is restored from a real snapshot, folders have other versions, and the alert rules hold.

use std::{collections::BTreeSet, fs, path::Path, process::Command, thread, time::Duration};

use crate::{
    harness::{Cluster, TINY, eventually, files_under},
    watching::{http, web_address},
};

fn succeeds(command: &mut Command) {
    let output = command.output().expect("`make tools` installs it");
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&said));
}

fn etcdctl(cluster: &Cluster, line: &str) {
    let mut command = Command::new("etcdctl");
    succeeds(
        command.args(line.split_whitespace()).env("ETCDCTL_API", "3").current_dir(cluster.path("")),
    );
}

/// Follows etcd's own procedure. `ports` has each member's client port, and peers use the next.
fn restore_every_member(cluster: &Cluster, ports: &[u16]) {
    let name = |port: &u16| format!("127.0.0.1-{}", port + 1);
    let url = |port: &u16| format!("https://127.0.0.1:{}", port + 1);
    let all = Vec::from_iter(ports.iter().map(|port| format!("{}={}", name(port), url(port))));
    for (member, port) in ports.iter().enumerate() {
        let data = format!("cluster/etcd/etcd-{member}/data");
        fs::remove_dir_all(cluster.path(&data)).unwrap();
        etcdctl(
            cluster,
            &format!(
                "snapshot restore snapshot.db --data-dir {data} --name {} --initial-cluster {} \
             --initial-advertise-peer-urls {}",
                name(port),
                all.join(","),
                url(port)
            ),
        );
    }
}

#[test]
fn a_restored_snapshot_deletes_nothing_and_recovery_brings_back_what_followed_it() {
    let cluster = Cluster::start(TINY, 4, "--memory 64MiB");
    cluster.json("submit data/train --epochs 2 --wait");
    let status = cluster.json("cluster status");
    let port = |member: usize| {
        status["etcd"][member]["address"].as_str()?.rsplit(':').next()?.parse().ok()
    };
    let ports: [u16; 3] = [0, 1, 2].map(|member| port(member).unwrap());
    etcdctl(
        &cluster,
        &format!(
            "--endpoints https://127.0.0.1:{} --cacert cluster/credentials/ca.pem --cert \
         cluster/credentials/node.pem --key cluster/credentials/node.key snapshot save snapshot.db",
            ports[0]
        ),
    );
    let job = cluster.json("submit data/train --epochs 3 --seed 5 --wait");
    cluster.json("delete 1");
    let answers = cluster.text("predict 2 data/test.svm");
    assert_eq!(cluster.json("cluster recover")["recovered"], false);

    cluster.json("cluster down");
    let saved = || {
        let files = files_under(&cluster.path("cluster/nodes")).into_iter();
        BTreeSet::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "saved")))
    };
    let before = saved();
    restore_every_member(&cluster, &ports);
    assert!(cluster.error(1, "cluster up").starts_with("etcd has gone back"));
    let address = web_address(&status);
    eventually(|| {
        let metrics = http(address, "GET /metrics", address);
        if metrics.contains("rotamax_needs_recovery 1") { Ok(()) } else { Err(metrics) }
    });
    // This is longer than a new leader waits before it collects garbage.
    thread::sleep(Duration::from_secs(5));
    assert!(cluster.error(1, "submit data/train").contains("rotamax cluster recover"));
    assert!(cluster.text("cluster status").contains("rotamax cluster recover"));
    assert_eq!(saved(), before);

    let by_user = "cluster recover --cluster cluster/connection.toml";
    assert!(cluster.error(2, by_user).contains("--credentials"));
    assert_eq!(
        cluster.json(&format!("{by_user} --credentials cluster/credentials"))["recovered"],
        true
    );
    assert_eq!(cluster.json("status 2")["fingerprint"], job["fingerprint"]);
    assert_eq!(cluster.text("predict 2 data/test.svm"), answers);
    assert!(cluster.error(1, "status 1").contains("there is no job 1"));
    assert_eq!(cluster.json("submit data/train --epochs 1 --wait")["job"], 3);
}

#[test]
fn a_node_refuses_a_folder_of_another_version_and_leaves_it_alone() {
    let cluster = Cluster::start(TINY, 1, "--memory 64MiB");
    cluster.json("cluster down");
    let folder = cluster.path("cluster/nodes/node-0/objects");
    let format = folder.join(format!("format.{}", rotamax_wire::versions::NODE_FOLDER.number()));
    // A node that accepted the folder would remove these two.
    for name in [".unfinished-1".to_owned(), format!("{}.1.scratch", "0".repeat(64))] {
        fs::write(folder.join(name), "").unwrap();
    }
    fs::rename(format, folder.join("format.3")).unwrap();
    let before = BTreeSet::from_iter(files_under(&folder));
    let others = ["cluster.json", "connection.toml", "pids/etcd-0.pid", "logs/node-0.log"];
    let read_others =
        || others.map(|name| fs::read(cluster.path(&format!("cluster/{name}"))).unwrap());
    let others_before = read_others();
    let node = "node --dir cluster/nodes/node-0 --name a --etcd 127.0.0.1:1 --listen 127.0.0.1:0 --memory 64MiB";
    for (status, command) in [(1, "cluster up --nodes 2 --memory 96MiB"), (2, node)] {
        let refusal = cluster.error(status, command);
        assert!(refusal.contains("of a build from before release 0.3.0"), "{refusal}");
    }
    assert!(read_others() == others_before && !cluster.path("cluster/nodes/node-1").exists());
    assert_eq!(BTreeSet::from_iter(files_under(&folder)), before);

    fs::rename(folder.join("format.3"), folder.join("format.77")).unwrap();
    for version in [77, 1] {
        let before = BTreeSet::from_iter(files_under(&folder));
        let refusal = cluster.error(1, "cluster up");
        assert!(
            refusal.contains(&format!("found version {version} of the node folder")),
            "{refusal}"
        );
        assert_eq!(BTreeSet::from_iter(files_under(&folder)), before);
        // The first release wrote no such file.
        let _ = fs::remove_file(folder.join("format.77"));
    }
}

#[test]
fn the_alert_rules_pass_their_tests_and_use_only_metrics_that_a_node_serves() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/prometheus");
    let promtool =
        |line: &str| succeeds(Command::new("promtool").args(line.split(' ')).current_dir(&folder));
    promtool("check rules alerts.yml");
    promtool("test rules alerts.test.yml");

    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    cluster.json("submit data/train --epochs 1 --wait");
    let status = cluster.json("cluster status");
    let metrics = http(web_address(&status), "GET /metrics", "localhost");
    let rules = fs::read_to_string(folder.join("alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("rotamax_")) {
        let is_sample = |line: &str| line.split(['{', ' ']).next() == Some(name);
        assert!(metrics.lines().any(is_sample), "no node serves {name}");
    }
    let release = rotamax_base::RELEASE;
    assert_eq!(status["nodes"][1]["version"], release);
    assert!(
        metrics.contains(&format!("rotamax_node_info{{node=\"node-1\",version=\"{release}\"}} 1"))
    );
}
