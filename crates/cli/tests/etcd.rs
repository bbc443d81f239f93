//! Three real etcd members under `rotamax etcd`, and the client that nodes use.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    fs,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use etcd_client::GetOptions;
use rotamax_base::ErrorKind;
use rotamax_runtime::{Compare, Etcd, Operation, Transaction};
use rotamax_server::{EtcdCluster, EtcdTls, connect_to_member, local_cluster::LocalCluster};
use rotamax_transport::Role;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// A member that returns to a quorum with another history has caught up long before this.
const CATCH_UP_TIME: Duration = Duration::from_secs(20);

thread_local! {
    /// The most bytes that this thread has asked for at once.
    static LARGEST_ALLOCATION: Cell<usize> = const { Cell::new(0) };
}

struct NotingAllocator;

#[global_allocator]
static ALLOCATOR: NotingAllocator = NotingAllocator;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for NotingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.set(LARGEST_ALLOCATION.get().max(layout.size()));
        // SAFETY: see above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe { System.dealloc(start, layout) }
    }
}

struct Members {
    cluster: LocalCluster,
    tls: EtcdTls,
    launchers: [Option<Child>; 3],
    scratch: TempDir,
}

impl Members {
    async fn found() -> Self {
        let mut members = Self::prepare();
        members.start_all().await;
        members
    }

    fn prepare() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let (mut cluster, _) = LocalCluster::open_to_change(scratch.path()).unwrap();
        cluster.grow(0).unwrap();
        cluster.save().unwrap();
        let tls = EtcdTls::of(&cluster.credentials(), Role::Node).unwrap();
        Self { cluster, tls, launchers: [None, None, None], scratch }
    }

    async fn start_all(&mut self) {
        (0..3).for_each(|member| self.start(member));
        self.all_vote().await;
    }

    /// Has this script take the place of the real etcd.
    fn install_etcd(&self, script: &str) {
        fs::create_dir(self.scratch.path().join("bin")).unwrap();
        // Written by a child, so that no other test's fork can hold the file open when it is run.
        let mut install = Command::new("sh");
        install.args(["-c", r#"printf %s "$0" > bin/etcd && chmod +x bin/etcd"#, script]);
        assert!(install.current_dir(&self.scratch).status().unwrap().success());
    }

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

    /// Writes this part of a copy over the member's files, which keep their inodes.
    fn overwrite(&self, member: usize, copy: &Path, part: &str) {
        let (from, to) = (copy.join(part), self.data(member).join(part));
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    }

    /// Puts back etcd's own files and leaves the seal whole, as a roll-back of the volume does.
    fn roll_back(&self, member: usize, copy: &Path) {
        self.overwrite(member, copy, "member/wal");
        self.overwrite(member, copy, "member/snap");
    }

    /// Removes what a stopped member's launcher had noted in the machine's memory, as a reboot does.
    fn reboot(member_id: u64) {
        // SAFETY: `geteuid` takes no argument.
        let folder = format!("/dev/shm/rotamax-etcd-{}", unsafe { libc::geteuid() });
        for note in fs::read_dir(folder).into_iter().flatten().flatten() {
            if note.file_name().to_string_lossy().ends_with(&format!("-{member_id:x}")) {
                fs::remove_file(note.path()).unwrap();
            }
        }
    }

    /// Leaves member 0 stopped, and member 1 stopped and without the write of `/kept`. Returns a copy
    /// of member 0's disk that lacks it too.
    async fn leave_a_write_on_0_and_2(&mut self) -> PathBuf {
        write(&self.client(0), put("/early", None)).await;
        let old = self.back_up(0);
        self.kill(1);
        for _ in 0..10 {
            write(&self.client(0), put("/kept", None)).await;
        }
        self.kill(0);
        old
    }

    /// Waits until each member votes and has exactly these keys.
    async fn all_have(&self, keys: &[&str], limit: Duration) {
        let began = Instant::now();
        for address in self.cluster.etcd_addresses() {
            let mut client = connect_to_member(&address, Some(&self.tls)).await.unwrap();
            loop {
                let read = client.get("/", Some(GetOptions::new().with_prefix()));
                let found = timeout(Duration::from_secs(2), read).await.ok().and_then(Result::ok);
                let found =
                    found.iter().flat_map(|it| it.kvs()).map(|it| it.key_str().unwrap().to_owned());
                let found = Vec::from_iter(found);
                assert!(began.elapsed() < limit, "{address} has {found:?}");
                if found == keys {
                    break;
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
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

#[tokio::test]
async fn a_transaction_that_only_compares_sees_what_another_member_has_just_confirmed() {
    let members = Members::found().await;
    let clients = [0, 1, 2].map(|member| members.client(member));
    for round in 0..600 {
        let key = format!("/{round}");
        let write = Transaction { when: Vec::new(), then: vec![put(&key, None)] };
        let revision = clients[round % 3].transact(write).await.unwrap().revision;
        let compare = async |etcd: &EtcdCluster| {
            let when = vec![Compare::CreatedAt { key: key.clone(), revision }];
            etcd.transact(Transaction { when, then: Vec::new() }).await.unwrap().applied
        };
        let seen = tokio::join!(compare(&clients[0]), compare(&clients[1]), compare(&clients[2]));
        assert_eq!(seen, (true, true, true), "in round {round}");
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

/// It could be a clone, to which no call to its address goes.
#[tokio::test]
async fn a_member_does_not_resume_beside_a_quorum_whose_launchers_are_silent() {
    let mut members = Members::found().await;
    let signal_launchers = |members: &Members, signal| {
        for launcher in members.launchers[1..].iter().flatten() {
            // SAFETY: `kill` takes no pointer.
            unsafe { libc::kill(launcher.id() as i32, signal) };
        }
    };
    members.kill(0);
    signal_launchers(&members, libc::SIGSTOP);
    members.start(0);
    members.until_logged(0, "cannot rejoin yet: no other member reaches this one").await;
    assert!(!members.has_logged(0, "resuming from its disk"));
    signal_launchers(&members, libc::SIGCONT);
    members.all_vote().await;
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

/// `forget` is given member 0's id and an old copy of its disk. The member must then wait, with
/// `words` in its log, until the only member that has the write is back.
async fn a_write_survives_if_a_member(forget: fn(&Members, u64, &Path), words: &str) {
    let mut members = Members::found().await;
    let (id, _) = members.identify(0).await;
    let old = members.leave_a_write_on_0_and_2().await;
    members.kill(2);
    forget(&members, id, &old);

    members.start(0);
    members.start(1);
    members.until_logged(1, "resuming from its disk").await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(members.cluster.voters(&members.tls).await, [false; 3]);
    assert!(members.has_logged(0, words));
    members.start(2);
    members.all_have(&["/early", "/kept"], Duration::from_secs(60)).await;
}

#[tokio::test]
async fn a_write_survives_an_old_copy_that_is_written_over_a_members_folder() {
    let forget = |members: &Members, _, old: &Path| members.overwrite(0, old, "member");
    a_write_survives_if_a_member(forget, "restored from a copy").await;
}

#[tokio::test]
async fn a_write_survives_a_volume_that_is_rolled_back() {
    a_write_survives_if_a_member(|members, _, old| members.roll_back(0, old), "rolled back").await;
}

#[tokio::test]
async fn a_write_survives_a_volume_that_is_rolled_back_while_its_machine_is_down() {
    let forget = |members: &Members, id, old: &Path| {
        members.roll_back(0, old);
        Members::reboot(id);
    };
    a_write_survives_if_a_member(forget, "rolled back").await;
}

#[tokio::test]
async fn all_machines_can_reboot_and_two_members_can_then_restart_without_the_third() {
    let mut members = Members::found().await;
    write(&members.client(0), put("/kept", None)).await;
    let ids = [members.identify(0).await, members.identify(1).await, members.identify(2).await];
    (0..3).for_each(|member| members.kill(member));
    ids.into_iter().for_each(|(id, _)| Members::reboot(id));
    members.start_all().await;

    // The launchers must see for themselves that their members have caught up.
    members.until_logged(0, "is in a quorum").await;
    members.until_logged(1, "is in a quorum").await;
    (0..3).for_each(|member| members.kill(member));
    (0..2).for_each(|member| members.start(member));
    assert_eq!(write(&members.client(0), put("/later", None)).await, ["/kept", "/later"]);
}

/// Member 2 is among the two best, but etcd cannot use its database.
#[tokio::test]
async fn after_all_machines_reboot_a_damaged_disk_does_not_keep_a_sound_one_waiting() {
    let mut members = Members::found().await;
    let ids = [members.identify(0).await, members.identify(1).await, members.identify(2).await];
    members.kill(0);
    write(&members.client(1), put("/kept", None)).await;
    (1..3).for_each(|member| members.kill(member));
    ids.into_iter().for_each(|(id, _)| Members::reboot(id));
    fs::write(members.data(2).join("member/snap/db"), vec![1; 64 << 10]).unwrap();
    (0..3).for_each(|member| members.start(member));
    members.all_have(&["/kept"], Duration::from_secs(60)).await;
}

/// An operator has had an old disk resume, so etcd has lost a write that only member 2 still has.
#[tokio::test]
async fn a_member_whose_writes_the_others_have_lost_takes_on_their_history() {
    for is_only_paused in [false, true] {
        let mut members = Members::found().await;
        let old = members.leave_a_write_on_0_and_2().await;
        let launcher = members.launchers[2].as_ref().unwrap().id() as i32;
        let signal_both = |members: &Members, signal| {
            // SAFETY: `kill` takes no pointer.
            unsafe { libc::kill(launcher, signal) };
            members.signal(2, signal);
        };
        match is_only_paused {
            true => signal_both(&members, libc::SIGSTOP),
            false => members.kill(2),
        }
        members.roll_back(0, &old);
        fs::write(members.data(0).with_file_name("resume-anyway"), "").unwrap();
        (0..2).for_each(|member| members.start(member));
        for _ in 0..30 {
            assert_eq!(write(&members.client(0), put("/later", None)).await, ["/early", "/later"]);
        }
        match is_only_paused {
            true => signal_both(&members, libc::SIGCONT),
            false => members.start(2),
        }
        let too_late = members.data(1).with_file_name("resume-anyway");
        fs::write(&too_late, "").unwrap();
        members.all_have(&["/early", "/later"], CATCH_UP_TIME).await;
        members.until_logged(2, "is of another history").await;
        let began = Instant::now();
        while too_late.exists() {
            assert!(began.elapsed() < Duration::from_secs(60), "it would count at a later start");
            sleep(Duration::from_millis(20)).await;
        }
        assert!(members.data(2).with_extension("previous").exists());
        assert!(!members.data(0).with_file_name("resume-anyway").exists());
    }
}

/// The old log is the longer one, and has seen more elections.
#[tokio::test]
async fn a_disk_from_before_etcd_was_emptied_comes_back_as_a_new_member() {
    for after_a_blackout in [false, true] {
        let mut members = Members::found().await;
        for _ in 0..3 {
            for _ in 0..15 {
                write(&members.client(2), put("/old", None)).await;
            }
            (0..3).for_each(|member| members.kill(member));
            members.start_all().await;
        }
        (0..3).for_each(|member| members.kill(member));
        let (folder, old) =
            (members.data(2).with_file_name(""), members.scratch.path().join("old"));
        fs::rename(&folder, &old).unwrap();
        (0..2).for_each(|member| fs::remove_dir_all(members.data(member)).unwrap());
        members.start_all().await;
        write(&members.client(0), put("/new", None)).await;

        let stopped = if after_a_blackout { 0..3 } else { 2..3 };
        stopped.clone().for_each(|member| members.kill(member));
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(&old, &folder).unwrap();
        stopped.for_each(|member| members.start(member));
        members.all_have(&["/new"], CATCH_UP_TIME).await;
        assert!(members.has_logged(2, "rejoining as a learner"));
    }
}

#[tokio::test]
async fn a_member_at_a_new_address_takes_the_old_ones_place_once_all_have_the_new_list() {
    let mut members = Members::found().await;
    write(&members.client(0), put("/kept", None)).await;
    let (id, _) = members.identify(2).await;
    members.kill(2);
    fs::remove_dir_all(members.data(2)).unwrap();
    members.cluster.settings.etcd_ports.pop();
    members.cluster.grow(0).unwrap();
    let address = members.cluster.etcd_addresses()[0].clone();
    let ids = async |members: &Members| {
        let mut client = connect_to_member(&address, Some(&members.tls)).await.unwrap();
        Vec::from_iter(client.member_list().await.unwrap().members().iter().map(|it| it.id()))
    };

    members.start(2);
    members.until_logged(2, "which --etcd does not name").await;
    assert!(ids(&members).await.len() == 3 && ids(&members).await.contains(&id));
    for member in 0..2 {
        members.kill(member);
        members.start(member);
        members.until_logged(member, "is in a quorum").await;
    }
    members.all_vote().await;
    assert!(ids(&members).await.len() == 3 && !ids(&members).await.contains(&id));
    members.kill(0);
    assert_eq!(write(&members.client(1), put("/later", None)).await, ["/kept", "/later"]);
}

#[tokio::test]
async fn a_full_etcd_is_compacted_unless_another_program_has_keys_in_it() {
    let mut members = Members::prepare();
    members.install_etcd(
        r#"#!/bin/sh
PATH=${PATH#*:} exec etcd "$@" --quota-backend-bytes=4194304
"#,
    );
    members.start_all().await;
    let etcd = members.client(0);
    let overwrite = async || {
        let (key, value) = ("rotamax/filler".to_owned(), vec![b'x'; 256 << 10]);
        let then = vec![Operation::Put { key, value, lease: None }];
        let outcome = etcd.transact(Transaction { when: vec![], then }).await;
        sleep(Duration::from_millis(20)).await;
        outcome.map(drop)
    };
    let in_time = |began: Instant| assert!(began.elapsed() < Duration::from_secs(90));

    // This is over twice the quota.
    let (began, mut written) = (Instant::now(), 0);
    while written < 40 {
        written += u32::from(overwrite().await.is_ok());
        in_time(began);
    }
    let foreign = Transaction { when: vec![], then: vec![put("/foreign", None)] };
    let began = Instant::now();
    while etcd.transact(foreign.clone()).await.is_err() {
        in_time(began);
    }
    let refusal = loop {
        match overwrite().await {
            Err(error) if error.kind == ErrorKind::NoCapacity => break error,
            _ => in_time(began),
        }
    };
    assert!(refusal.message.contains("etcdctl compact"), "{refusal}");
    let revision = etcd.peek("/foreign").await.unwrap()[0].created_at as i64;
    let address = &members.cluster.etcd_addresses()[0];
    let mut client = connect_to_member(address, Some(&members.tls)).await.unwrap();
    client.get("/foreign", Some(GetOptions::new().with_revision(revision))).await.unwrap();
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
    members.install_etcd(script);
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

#[tokio::test]
async fn a_read_of_many_pages_gives_each_key_once_as_it_was_at_the_transaction() {
    let members = Members::found().await;
    let etcd = members.client(0);
    let value_of = |index: usize| vec![index as u8; if index % 500 < 12 { 200_000 } else { 10 }];
    let key_of = |index: usize| format!("/a/{index:04}");
    for indexes in Vec::from_iter(0..1200).chunks(6) {
        let put = |&it| Operation::Put { key: key_of(it), value: value_of(it), lease: None };
        let then = indexes.iter().map(put).collect();
        etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
    }
    write(&etcd, put("/a0", None)).await;
    let read = || {
        let then = vec![Operation::Read { prefix: "/a/".into() }];
        etcd.transact(Transaction { when: Vec::new(), then })
    };
    let add_more = async {
        for index in 0..20 {
            let then = vec![put(&format!("/a/later-{index}"), None)];
            etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        }
    };
    LARGEST_ALLOCATION.set(0);
    let verdict = tokio::join!(read(), add_more).0.unwrap();
    // The values take 7 MB, and a page takes up to 1 MiB in a buffer that grows by doubling.
    assert!(LARGEST_ALLOCATION.get() < 4 << 20, "{} bytes at once", LARGEST_ALLOCATION.get());
    assert!(verdict.read.iter().all(|it| it.created_at <= verdict.revision));
    let first = verdict.read.into_iter().filter(|it| !it.key.contains("later"));
    assert!(first.map(|it| (it.key, it.value)).eq((0..1200).map(|it| (key_of(it), value_of(it)))));
}
