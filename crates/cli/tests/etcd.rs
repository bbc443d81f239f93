//! Three real etcd members under `rotamax etcd`, and the client that nodes use.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    path::PathBuf,
    process::{Child, Command},
    time::{Duration, Instant},
};

use rotamax_runtime::{Compare, Etcd, Operation, Transaction};
use rotamax_server::{EtcdCluster, EtcdTls, connect_to_member, local_cluster::LocalCluster};
use rotamax_transport::Role;
use tempfile::TempDir;
use tokio::time::sleep;

struct Members {
    cluster: LocalCluster,
    tls: EtcdTls,
    launchers: [Option<Child>; 3],
    scratch: TempDir,
}

impl Members {
    async fn found() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let (mut cluster, _) = LocalCluster::open_to_change(scratch.path()).unwrap();
        cluster.grow(0).unwrap();
        cluster.save().unwrap();
        let tls = EtcdTls::of(&cluster.credentials(), Role::Node).unwrap();
        let mut members = Self { cluster, tls, launchers: [None, None, None], scratch };
        (0..3).for_each(|member| members.start(member));
        members.all_vote().await;
        members
    }

    /// A program named `etcd` in the scratch folder's `bin` takes the place of the real one.
    fn start(&mut self, member: usize) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        let path = std::env::var("PATH").unwrap();
        command.env("PATH", format!("{}:{path}", self.scratch.path().join("bin").display()));
        let log = fs::File::create(self.log_path(member)).unwrap();
        command.args(&self.cluster.etcd_members()[member].arguments).stderr(log);
        self.launchers[member] = Some(command.spawn().unwrap());
    }

    fn log_path(&self, member: usize) -> PathBuf {
        self.scratch.path().join(format!("{member}.log"))
    }

    fn has_logged(&self, member: usize, words: &str) -> bool {
        fs::read_to_string(self.log_path(member)).unwrap().contains(words)
    }

    fn signal(&self, member: usize, signal: i32) {
        if let Some(pid) = self.cluster.etcd_members()[member].etcd_pid() {
            // SAFETY: `kill` takes no pointer.
            unsafe { libc::kill(pid as i32, signal) };
        }
    }

    /// The launcher ends when etcd is killed.
    fn kill(&mut self, member: usize) {
        self.signal(member, libc::SIGKILL);
        self.launchers[member].take().unwrap().wait().unwrap();
    }

    fn data(&self, member: usize) -> PathBuf {
        self.cluster.etcd_members()[member].folder.join("data")
    }

    fn back_up(&self, member: usize) -> PathBuf {
        let copy = self.scratch.path().join("backup");
        self.signal(member, libc::SIGSTOP);
        assert!(
            Command::new("cp")
                .arg("-a")
                .args([&self.data(member), &copy])
                .status()
                .unwrap()
                .success()
        );
        self.signal(member, libc::SIGCONT);
        copy
    }

    fn restore(&self, member: usize, copy: PathBuf) {
        fs::remove_dir_all(self.data(member)).unwrap();
        fs::rename(copy, self.data(member)).unwrap();
    }

    /// Kills a member, and starts it again with an empty disk.
    fn lose_disk(&mut self, member: usize) {
        self.kill(member);
        fs::remove_dir_all(self.data(member)).unwrap();
        self.start(member);
    }

    /// Member 0 misses the write of `/kept`. Then all are killed, and all are started.
    async fn black_out_with_0_behind(&mut self, etcd: &EtcdCluster) {
        self.kill(0);
        write(etcd, put("/kept", None)).await;
        self.kill(1);
        self.kill(2);
        (0..3).for_each(|member| self.start(member));
    }

    async fn until_logged(&self, member: usize, words: &str) {
        let began = Instant::now();
        while !self.has_logged(member, words) {
            assert!(began.elapsed() < Duration::from_secs(60), "{member} never says `{words}`");
            sleep(Duration::from_millis(2)).await;
        }
    }

    async fn all_vote(&self) {
        let began = Instant::now();
        while self.cluster.voters(&self.tls).await != [true; 3] {
            assert!(began.elapsed() < Duration::from_secs(60), "some member does not vote");
            sleep(Duration::from_millis(50)).await;
        }
    }

    fn client(&self, first: usize) -> EtcdCluster {
        EtcdCluster::new(self.cluster.etcd_addresses(), Some(self.tls.clone()), first as u64)
    }

    /// Returns the member's id, and whether it is etcd's leader.
    async fn identify(&self, member: usize) -> (u64, bool) {
        let address = &self.cluster.etcd_addresses()[member];
        let mut client = connect_to_member(address, Some(&self.tls)).await.unwrap();
        let status = client.status().await.unwrap();
        let id = status.header().unwrap().member_id();
        (id, id == status.leader())
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for (member, launcher) in self.launchers.iter_mut().enumerate() {
            if let Some(launcher) = launcher {
                let _ = (launcher.kill(), launcher.wait());
            }
            if std::thread::panicking() {
                let log = self.scratch.path().join(format!("{member}.log"));
                eprintln!("member {member}:\n{}", fs::read_to_string(log).unwrap_or_default());
            }
        }
    }
}

fn put(key: &str, lease: Option<i64>) -> Operation {
    Operation::Put { key: key.into(), value: b"5".to_vec(), lease }
}

/// Tries until the outcome is known, and returns the keys that there are afterwards.
async fn write(etcd: &EtcdCluster, operation: Operation) -> Vec<String> {
    let then = vec![operation, Operation::Read { prefix: "/".into() }];
    for _ in 0..20 {
        if let Ok(verdict) = etcd.transact(Transaction { when: vec![], then: then.clone() }).await {
            return verdict.read.into_iter().map(|found| found.key).collect();
        }
    }
    panic!("etcd takes no writes");
}

#[tokio::test]
async fn transactions_compare_and_only_members_may_make_them() {
    let members = Members::found().await;
    let etcd = members.client(0);
    let applied = async |compare| {
        let transaction = Transaction { when: vec![compare], then: vec![put("/a", None)] };
        etcd.transact(transaction).await.unwrap().applied
    };
    let below = |value: &[u8]| Compare::ValueBelow { key: "/a".into(), value: value.to_vec() };
    assert!(!applied(below(b"6")).await);
    assert!(applied(Compare::CreatedAt { key: "/a".into(), revision: 0 }).await);
    assert!(!applied(Compare::CreatedAt { key: "/a".into(), revision: 0 }).await);
    assert!(applied(below(b"6")).await);
    assert!(!applied(below(b"5")).await);
    let revision = etcd.peek("/a").await.unwrap()[0].created_at;
    assert!(applied(Compare::CreatedAt { key: "/a".into(), revision }).await);

    let lease = etcd.grant(60).await.unwrap();
    assert_eq!(write(&etcd, put("/b", Some(lease))).await, ["/a", "/b"]);
    etcd.revoke(lease).await.unwrap();
    assert_eq!(etcd.renew(lease).await, Ok(false));
    assert!(write(&etcd, Operation::Delete { key: "/a".into() }).await.is_empty());

    let user = EtcdTls::of(&members.cluster.credentials(), Role::Client).unwrap();
    for tls in [Some(user), None] {
        assert!(
            EtcdCluster::new(members.cluster.etcd_addresses(), tls, 0).peek("/").await.is_err()
        );
    }
}

/// An election reads every record at once, and nothing can be deleted until it has been won.
#[tokio::test]
async fn the_records_of_many_large_jobs_can_be_read_back() {
    let members = Members::found().await;
    let etcd = members.client(0);
    let transact = async |operation: Operation| {
        for _ in 0..5 {
            let transaction = Transaction { when: vec![], then: vec![operation.clone()] };
            match etcd.transact(transaction).await {
                Ok(verdict) => return verdict.read,
                Err(error) => eprintln!("{error}"),
            }
        }
        panic!("etcd does not answer");
    };
    for page in 0..80 {
        let (key, value) = (format!("/{page}"), vec![b' '; 1 << 20]);
        transact(Operation::Put { key, value, lease: None }).await;
    }
    assert_eq!(transact(Operation::Read { prefix: "/".into() }).await.len(), 80);
}

#[tokio::test]
async fn a_short_lease_outlives_a_frozen_etcd_leader() {
    let members = Members::found().await;
    let mut leader = 0;
    while !members.identify(leader).await.1 {
        leader = (leader + 1) % 3;
    }
    let etcd = members.client(leader);
    let lease = etcd.grant(3).await.unwrap();
    write(&etcd, put("/leader", Some(lease))).await;

    members.signal(leader, libc::SIGSTOP);
    let (frozen, mut renewed, mut longest_gap) = (Instant::now(), Instant::now(), Duration::ZERO);
    while frozen.elapsed() < Duration::from_secs(6) {
        if let Ok(alive) = etcd.renew(lease).await {
            assert!(alive);
            longest_gap = longest_gap.max(renewed.elapsed());
            renewed = Instant::now();
        }
        sleep(Duration::from_millis(300)).await;
    }
    eprintln!("the longest gap between renewals was {longest_gap:?}");
    assert_eq!(write(&etcd, put("/later", None)).await, ["/later", "/leader"]);
}

#[tokio::test]
async fn an_empty_or_old_disk_comes_back_as_a_new_member() {
    let mut members = Members::found().await;
    let etcd = members.client(0);
    let old = members.back_up(1);
    write(&etcd, put("/kept", None)).await;
    for (member, disk) in [(0, None), (1, Some(old))] {
        let (former_id, _) = members.identify(member).await;
        members.kill(member);
        match disk {
            Some(old) => members.restore(member, old),
            None => fs::remove_dir_all(members.data(member)).unwrap(),
        }
        let began = Instant::now();
        members.start(member);
        members.all_vote().await;
        eprintln!("rejoining took {:?}", began.elapsed());
        assert!(members.has_logged(member, "rejoining as a learner"));
        assert_ne!(members.identify(member).await.0, former_id);
    }
    // The two members that came back must now be a quorum by themselves.
    members.kill(2);
    assert_eq!(write(&etcd, put("/later", None)).await, ["/kept", "/later"]);
}

/// If it rejoined as a learner, the third member would be left without a quorum for good.
#[tokio::test]
async fn a_restarted_member_keeps_its_vote_so_another_can_lose_its_disk() {
    let mut members = Members::found().await;
    let etcd = members.client(2);
    write(&etcd, put("/kept", None)).await;
    let (id, _) = members.identify(0).await;
    members.kill(0);
    write(&etcd, put("/missed", None)).await;
    members.start(0);
    members.all_vote().await;
    assert_eq!(members.identify(0).await.0, id);

    members.lose_disk(1);
    members.all_vote().await;
    assert_eq!(write(&etcd, put("/then", None)).await, ["/kept", "/missed", "/then"]);
}

/// Left to itself, etcd loses the write: the old disk and the lagging member are a majority.
#[tokio::test]
async fn a_write_survives_an_old_disk_beside_a_lagging_member() {
    let mut members = Members::found().await;
    let etcd = members.client(0);
    let old = members.back_up(0);
    members.kill(1);
    write(&etcd, put("/kept", None)).await;
    members.kill(0);
    members.kill(2);
    members.restore(0, old);

    members.start(0);
    members.start(1);
    sleep(Duration::from_secs(8)).await;
    assert_eq!(members.cluster.voters(&members.tls).await, [false; 3]);
    assert!(members.has_logged(0, "restored from a copy"));

    members.start(2);
    members.all_vote().await;
    assert_eq!(write(&etcd, put("/later", None)).await, ["/kept", "/later"]);
}

/// A roll-back below the file system leaves the seal intact, so only the logs can reveal it.
#[tokio::test]
async fn after_a_blackout_the_shortest_log_does_not_vote() {
    let mut members = Members::found().await;
    let etcd = members.client(0);
    members.black_out_with_0_behind(&etcd).await;
    members.all_vote().await;
    assert!(members.has_logged(0, "the others hold the whole log without this member"));
    assert!(!members.has_logged(0, "the others need this member"));
    assert_eq!(write(&etcd, put("/later", None)).await, ["/kept", "/later"]);
}

/// Member 0 is passed over at the bootstrap probe. Had it given up its vote, member 2 would be alone.
#[tokio::test]
async fn a_disk_can_be_lost_just_after_a_blackout() {
    let mut members = Members::found().await;
    let etcd = members.client(0);
    members.black_out_with_0_behind(&etcd).await;
    members.until_logged(0, "the others h").await;
    members.lose_disk(1);
    members.all_vote().await;
    members.kill(2);
    assert_eq!(write(&etcd, put("/later", None)).await, ["/kept", "/later"]);
}

/// etcd ends by itself, as it does on a bad disk. But this disk is good, and will be needed.
#[tokio::test]
async fn a_member_that_cannot_run_keeps_its_vote() {
    let mut members = Members::found().await;
    let etcd = members.client(2);
    write(&etcd, put("/kept", None)).await;
    members.kill(0);
    let port = members.cluster.etcd_addresses()[0].port;
    let squatter = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
    members.start(0);
    members.launchers[0].take().unwrap().wait().unwrap();

    members.lose_disk(1);
    drop(squatter);
    members.start(0);
    members.all_vote().await;
    assert_eq!(write(&etcd, put("/later", None)).await, ["/kept", "/later"]);
}

/// etcd can also end for lack of memory, threads or a certificate. None of those is the disk's fault.
#[tokio::test]
async fn an_unexplained_exit_of_etcd_costs_a_member_neither_its_vote_nor_its_disk() {
    let mut members = Members::found().await;
    let (id, _) = members.identify(0).await;
    members.kill(0);
    let script = r#"#!/bin/sh
[ "$1" = --version ] || ! mkdir "$0.failed" || { echo "fatal error: out of memory" >&2; exit 2; }
PATH=${PATH#*:} exec etcd "$@"
"#;
    fs::create_dir(members.scratch.path().join("bin")).unwrap();
    // Written by a child, so that no other test's fork can hold the file open when it is run.
    let mut install = Command::new("sh");
    install.args(["-c", r#"printf %s "$0" > bin/etcd && chmod +x bin/etcd"#, script]);
    assert!(install.current_dir(&members.scratch).status().unwrap().success());
    members.start(0);
    members.all_vote().await;
    assert!(members.has_logged(0, "out of memory"));
    assert_eq!(members.identify(0).await.0, id);
    assert!(!members.data(0).with_extension("previous").exists());
}

#[tokio::test]
async fn a_damaged_log_is_replaced_and_a_second_one_does_not_overwrite_the_first() {
    let mut members = Members::found().await;
    let etcd = members.client(1);
    for round in ["first", "second"] {
        let marker = format!("/{round} marker");
        write(&etcd, put(&marker, None)).await;
        let log = members.data(0).join("member/wal/0000000000000000-0000000000000000.wal");
        let find =
            |bytes: &[u8]| bytes.windows(marker.len()).position(|it| it == marker.as_bytes());
        let began = Instant::now();
        while find(&fs::read(&log).unwrap()).is_none() {
            assert!(began.elapsed() < Duration::from_secs(60), "the member never logs the write");
            sleep(Duration::from_millis(50)).await;
        }
        members.kill(0);
        let mut bytes = fs::read(&log).unwrap();
        let at = find(&bytes).unwrap();
        bytes[at] ^= 1;
        fs::write(&log, bytes).unwrap();
        fs::write(members.data(0).join(round), "").unwrap();
        members.start(0);
        members.until_logged(0, "promoted to a voting member").await;
        members.all_vote().await;
    }
    assert!(members.data(0).with_extension("previous").join("first").exists());
    assert!(members.data(0).with_extension("latest").join("second").exists());
}

#[tokio::test]
async fn a_member_whose_log_is_a_full_pipe_runs_and_ends_as_usual() {
    let mut members = Members::found().await;
    members.kill(0);
    let (_unread, mut full_pipe) = std::io::pipe().unwrap();
    // SAFETY: this request takes no pointer.
    let capacity =
        unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&full_pipe), libc::F_GETPIPE_SZ) };
    std::io::Write::write_all(&mut full_pipe, &vec![b'\n'; capacity as usize]).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
    command.args(&members.cluster.etcd_members()[0].arguments).stderr(full_pipe);
    members.launchers[0] = Some(command.spawn().unwrap());
    members.all_vote().await;

    let pid = fs::read_to_string(members.data(0).with_file_name("etcd.pid")).unwrap();
    // SAFETY: `kill` takes no pointer.
    unsafe { libc::kill(pid.trim().parse().unwrap(), libc::SIGKILL) };
    let began = Instant::now();
    while members.launchers[0].as_mut().unwrap().try_wait().unwrap().is_none() {
        assert!(began.elapsed() < Duration::from_secs(60), "the launcher never ends");
        sleep(Duration::from_millis(50)).await;
    }
}
