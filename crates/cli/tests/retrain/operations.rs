//! `cluster up`, `status` and `down`, nodes started by hand, and what their ports let in.

use std::{
    fs,
    io::Write,
    net::TcpStream,
    process::{Child, Stdio},
};

use rotamax_runtime::Network;
use rotamax_transport::{Credentials, Link, Role, TcpNetwork};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    harness::{Cluster, TINY, eventually},
    watching::web_address,
};

struct ByHand(Child);

impl Drop for ByHand {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn column(list: &Value, key: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|item| item[key].clone()).collect()
}

fn kill(pid: &Value) {
    // SAFETY: `kill` takes no pointer.
    assert_eq!(unsafe { libc::kill(pid.as_i64().unwrap() as i32, libc::SIGKILL) }, 0);
}

#[track_caller]
fn cluster_when(cluster: &Cluster, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(|| {
        let status = cluster.json("cluster status");
        if holds(&status) { Ok(status) } else { Err(status.to_string()) }
    })
}

fn etcd_addresses(cluster: &Cluster) -> String {
    let addresses = column(&cluster.json("cluster status")["etcd"], "address");
    addresses.iter().map(|at| at.as_str().unwrap()).collect::<Vec<_>>().join(",")
}

#[test]
fn up_again_restarts_only_what_is_down_and_down_loses_nothing() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB --set node-1:memory=96MiB");
    let before = cluster.json("cluster status");
    assert_eq!(column(&before["nodes"], "state"), ["up"; 3]);
    assert_eq!(column(&before["nodes"], "memory_budget_bytes"), [128 << 20, 96 << 20, 128 << 20]);
    let limits = fs::read_to_string(format!("/proc/{}/limits", before["nodes"][1]["pid"])).unwrap();
    assert!(limits.lines().any(|line| line.contains("data size") && line.contains("100663296")));
    let job = cluster.json("submit data/train --epochs 3 --wait");

    kill(&before["nodes"][1]["pid"]);
    kill(&before["etcd"][2]["pid"]);
    cluster.json("cluster up --nodes 4");
    let after = cluster.json("cluster status");
    assert_eq!(column(&after["nodes"], "state"), ["up"; 4]);
    assert_eq!(column(&after["etcd"], "state"), ["up"; 3]);
    let kept = |list: &str| [0, 1, 2].map(|n| before[list][n]["pid"] == after[list][n]["pid"]);
    assert_eq!((kept("nodes"), kept("etcd")), ([true, false, true], [true, true, false]));

    assert_eq!(cluster.json("cluster down")["ended"], 7);
    let stopped = cluster.json("cluster status");
    assert_eq!(column(&stopped["nodes"], "state"), ["down"; 4]);
    assert_eq!(column(&stopped["etcd"], "state"), ["down"; 3]);
    cluster.json("cluster up");
    assert_eq!(cluster.json(&format!("status {}", job["job"]))["fingerprint"], job["fingerprint"]);
}

#[test]
fn down_ends_the_processes_of_a_renamed_folder_and_not_those_of_which_it_has_a_copy() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let copy = std::process::Command::new("cp")
        .arg("-a")
        .args(["cluster", "copy"].map(|it| cluster.path(it)))
        .status();
    copy.unwrap();
    assert_eq!(cluster.json("cluster down --dir copy")["ended"], 0);

    fs::rename(cluster.path("cluster"), cluster.path("renamed")).unwrap();
    let up = cluster.command("cluster up --dir renamed").output().unwrap();
    let down = cluster.command("cluster down --dir renamed").output().unwrap();
    // A running node may have made a folder under the former name.
    let _ = fs::remove_dir_all(cluster.path("cluster"));
    fs::rename(cluster.path("renamed"), cluster.path("cluster")).unwrap();
    assert!(String::from_utf8_lossy(&up.stderr).contains("was renamed"), "{up:?}");
    assert_eq!(String::from_utf8_lossy(&down.stdout).trim(), "5 processes ended");
    assert_eq!(cluster.json("cluster down")["ended"], 0);
}

#[test]
fn status_is_useful_without_a_quorum() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    column(&cluster.json("cluster status")["etcd"], "pid")[..2].iter().for_each(kill);
    let status = cluster_when(&cluster, |status| status["leader"].is_null());
    assert_eq!(column(&status["etcd"], "state"), ["down", "down", "waiting"]);
    assert_eq!(column(&status["nodes"], "state"), ["unreachable"; 2]);
    assert!(status["nodes"][0]["peak_memory_bytes"].as_u64().unwrap() > 1 << 20);
}

#[test]
fn unsafe_or_senseless_options_are_refused() {
    let cluster = Cluster::start(TINY, 1, "--memory 64MiB");
    let node = "node --dir new --memory 64MiB --etcd 127.0.0.1:1";
    for (line, words) in [
        (&*format!("{node} --listen 0.0.0.0:7470"), "needs --credentials"),
        (&format!("{node} --web 0.0.0.0:7471"), "needs --credentials"),
        (&format!("{node} --credentials absent"), "absent/ca.pem"),
        (&node.replace("new", "cluster/nodes/node-0"), "another rotamax process"),
        ("etcd --dir e --etcd 127.0.0.1:1 --advertise 127.0.0.1:1 --listen 0.0.0.0", "--insecure"),
        ("credentials --out cluster/credentials --etcd a:1 --nodes b:1", "already"),
        ("cluster up --set colour=red", "--colour"),
        ("cluster up --memory 1MiB", "--memory of"),
        ("cluster up --dir other", "--nodes and --memory"),
    ] {
        let refusal = cluster.error(2, line);
        assert!(refusal.contains(words), "{line}: {refusal}");
    }
    // None of those refused options was saved.
    cluster.json("cluster up");
}

#[test]
fn garbage_and_silent_crowds_harm_no_port() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let before = cluster.json("cluster status");
    let mut ports = vec![web_address(&before).to_owned()];
    for (list, offsets) in [("nodes", 0..1), ("etcd", 0..3)] {
        let (host, port) = before[list][0]["address"].as_str().unwrap().split_once(':').unwrap();
        ports.extend(
            offsets.map(|offset| format!("{host}:{}", port.parse::<u16>().unwrap() + offset)),
        );
    }
    // Each starts like something real: a TLS record of 16 KiB, a request, a frame of 4 GiB.
    let openings: [&[u8]; 3] = [&[0x16, 3, 1, 0x40, 0, 1, 0, 0xff, 0], b"GET /", &[0xff; 8]];
    let mut crowd = Vec::new();
    for port in &ports {
        for opening in openings.iter().cycle().take(150) {
            let mut stream = TcpStream::connect(port).unwrap();
            let _ = stream.write_all(&[opening, &[b'x'; 12_000][..]].concat());
            crowd.push(stream);
        }
    }
    assert_eq!(cluster.json("submit data/train --epochs 3 --wait")["state"], "done");
    let after = cluster.json("cluster status");
    for list in ["nodes", "etcd"] {
        assert_eq!(column(&after[list], "pid"), column(&before[list], "pid"));
    }
    assert!(after["nodes"][0]["peak_memory_bytes"].as_u64().unwrap() < 64 << 20);
}

#[test]
fn a_node_started_by_hand_joins_and_keeps_its_page_behind_the_credentials() {
    let cluster = Cluster::start(TINY, 1, "--memory 64MiB");
    // The port stays bound, so that no outgoing connection gets it before the node does.
    let reserved = tokio::net::TcpSocket::new_v4().unwrap();
    reserved.bind("0.0.0.0:0".parse().unwrap()).unwrap();
    reserved.set_reuseaddr(true).unwrap();
    let port = reserved.local_addr().unwrap().port();
    let mut node = cluster.command(&format!(
        "node --dir extra --name extra --host elsewhere --memory 64MiB --threads 1 --etcd {} \
         --credentials cluster/credentials --listen 127.0.0.1:0 --web 0.0.0.0:{port}",
        etcd_addresses(&cluster)
    ));
    let node = ByHand(node.stderr(Stdio::null()).spawn().unwrap());
    cluster_when(&cluster, |status| column(&status["nodes"], "state") == ["up"; 2]);

    let get = async |identity| {
        let network = TcpNetwork::new(identity, Link::new(None)).unwrap();
        let mut stream = network.connect(&format!("127.0.0.1:{port}")).await.unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: n1\r\n\r\n").await.unwrap();
        let mut response = Vec::new();
        let _ = stream.read_to_end(&mut response).await;
        String::from_utf8_lossy(&response).contains("rotamax_node_up{node=\"extra\"} 1")
    };
    let user = Credentials::at(cluster.path("cluster/credentials")).identity(Role::Client).unwrap();
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert!(tokio.block_on(get(Some(&user))));
    assert!(!tokio.block_on(get(None)));

    drop(node);
    cluster_when(&cluster, |status| column(&status["nodes"], "state") == ["down", "up"]);
    cluster.json("cluster forget extra");
    cluster_when(&cluster, |status| column(&status["nodes"], "name") == ["node-0"]);
}

#[test]
fn a_second_node_of_one_name_is_refused() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB --threads 1");
    let addresses = || Vec::from_iter(cluster.nodes().iter().map(|node| node["address"].clone()));
    let (before, mut twins) = (addresses(), Vec::new());
    // One of the two is the leader.
    for (twin, (node, has_its_address)) in
        [(0, false), (1, false), (0, true), (1, true)].into_iter().enumerate()
    {
        let line = fs::read_to_string(format!("/proc/{}/cmdline", cluster.pid(node))).unwrap();
        let mut words = Vec::from_iter(line.split_terminator('\0').skip(1));
        let mut refusal = format!("two running nodes are called node-{node}");
        if has_its_address {
            words.extend(["--advertise", before[node].as_str().unwrap()]);
            refusal = "another node answers at this one's address".to_owned();
        }
        let (folder, log) = (format!("twin-{twin}"), cluster.path(&format!("twin-{twin}.log")));
        for (option, value) in
            [("--dir", &*folder), ("--listen", "127.0.0.1:0"), ("--web", "127.0.0.1:0")]
        {
            let at = words.iter().position(|word| *word == option).unwrap();
            words[at + 1] = value;
        }
        let twin = cluster.command("").args(words).stderr(fs::File::create(&log).unwrap()).spawn();
        twins.push(ByHand(twin.unwrap()));
        eventually(|| match fs::read_to_string(&log).unwrap() {
            said if said.contains(&refusal) => Ok(()),
            said => Err(said),
        });
    }
    cluster.text("submit data/train --epochs 1 --wait");
    assert_eq!(addresses(), before);
}
