//! A scratch folder to run commands in, and a cluster inside it that ends with the test.

use std::{
    collections::BTreeMap,
    fs,
    ops::Deref,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::{Condvar, Mutex},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);

/// A data set that trains almost at once.
pub const TINY: &str = "--rows 3000 --features 500 --classes 100 --nnz 10 --parts 5";
/// A data set whose epochs are long enough for a test to act during one.
pub const MEDIUM: &str = "--rows 60000 --features 4000 --classes 600 --nnz 20 --parts 4";

pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        command.args(line.split_whitespace()).current_dir(&self.0);
        command.env("ROTAMAX_CLUSTER", self.path("cluster")).env("RAYON_NUM_THREADS", "2");
        command
    }

    /// Runs a command that must exit with this status.
    #[track_caller]
    pub fn exits(&self, status: i32, line: &str) -> Output {
        let output = self.command(line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "rotamax {line}\n{said}");
        output
    }

    #[track_caller]
    pub fn text(&self, line: &str) -> String {
        String::from_utf8(self.exits(0, line).stdout).unwrap()
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("{line} --json"))).unwrap()
    }

    /// Runs a command that must fail with this status, and returns its error.
    #[track_caller]
    pub fn error(&self, status: i32, line: &str) -> String {
        let said = String::from_utf8(self.exits(status, line).stderr).unwrap();
        said.rsplit_once("error: ").expect("it says why").1.trim().to_owned()
    }

    /// Trains the reference into the folder `out`, and returns its fingerprint.
    #[track_caller]
    pub fn reference(&self, job: &str, out: &str) -> Value {
        let fingerprint =
            self.json(&format!("train {job} --reference --out {out}"))["fingerprint"].take();
        assert!(fingerprint.is_string());
        fingerprint
    }
}

/// More clusters than this at once would starve the nodes' heartbeats.
fn clusters_at_once() -> usize {
    thread::available_parallelism().map_or(0, |cores| cores.get() / 3).max(4)
}

static CLUSTERS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

pub struct Cluster {
    scratch: Scratch,
    options: String,
}

impl Cluster {
    /// Makes `data` with `synth`'s options, and starts a cluster with those of `cluster up`.
    pub fn start(synth: &str, nodes: usize, options: &str) -> Self {
        let (running, freed) = &CLUSTERS;
        *freed.wait_while(running.lock().unwrap(), |n| *n >= clusters_at_once()).unwrap() += 1;
        let cluster = Self { scratch: Scratch::new(), options: options.to_owned() };
        cluster.text(&format!("synth {synth} --out data"));
        cluster.up(nodes);
        cluster
    }

    /// Starts the nodes again with one of the failpoints that `ROTAMAX_FAILPOINT` names.
    pub fn restart_with_failpoint(&self, name: &str) {
        self.text("cluster down");
        let output = self.command("cluster up").env("ROTAMAX_FAILPOINT", name).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    /// Replaces the cluster by a new one, with these options of `cluster up`.
    pub fn restart_empty(&self, options: &str) {
        self.text("cluster down");
        fs::remove_dir_all(self.path("cluster")).unwrap();
        self.text(&format!("cluster up --dir cluster {options}"));
    }

    /// Restarts what is down, and adds nodes until there are this many.
    pub fn up(&self, nodes: usize) {
        self.text(&format!("cluster up --dir cluster --nodes {nodes} {}", self.options));
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.json("cluster status")["nodes"].as_array().unwrap().clone()
    }

    pub fn pid(&self, node: usize) -> String {
        let file = self.path(&format!("cluster/pids/node-{node}.pid"));
        fs::read_to_string(file).unwrap().trim().to_owned()
    }

    pub fn signal(&self, signal: &str, node: usize) {
        let kill = format!("kill -{signal} {}", self.pid(node));
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    /// Returns the job's number once it has been admitted.
    #[track_caller]
    pub fn submit(&self, job: &str) -> u64 {
        self.json(&format!("submit {job}"))["job"].as_u64().unwrap()
    }

    /// Polls a job's status, and returns the first of which `holds` is true.
    #[track_caller]
    pub fn status_when(&self, job: u64, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(|| {
            let status = self.json(&format!("status {job}"));
            if holds(&status) {
                return Ok(status);
            }
            assert!(!["done", "failed"].map(Value::from).contains(&status["state"]), "{status:#}");
            Err(status.to_string())
        })
    }

    #[track_caller]
    pub fn committed(&self, job: u64, epoch: u64) -> Value {
        self.status_when(job, |status| status["committed_epoch"].as_u64() >= Some(epoch))
    }

    /// The size of each node's folder, as the file system has it. Its replica of etcd's records is
    /// left out, because `--disk` does not cover that.
    pub fn disk_bytes(&self) -> Vec<u64> {
        let folders = fs::read_dir(self.path("cluster/nodes")).unwrap();
        // A file may be collected between being listed and being examined.
        // A pack has several names, and may have holes.
        let size = |file: PathBuf| {
            file.metadata().map(|it| (it.ino(), it.len().min(it.blocks() * 512))).ok()
        };
        let counted = |node: PathBuf| {
            let files = files_under(&node).into_iter();
            let files = files.filter(|file| !file.starts_with(node.join("records")));
            BTreeMap::from_iter(files.filter_map(size)).into_values().sum()
        };
        folders.map(|node| counted(node.unwrap().path())).collect()
    }
}

impl Deref for Cluster {
    type Target = Scratch;

    fn deref(&self) -> &Scratch {
        &self.scratch
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.command("cluster down").output();
        if thread::panicking() {
            self.scratch.0.disable_cleanup(true);
            eprintln!("the nodes' logs are kept in {}", self.path("cluster/logs").display());
        }
        *CLUSTERS.0.lock().unwrap() -= 1;
        CLUSTERS.1.notify_one();
    }
}

/// Polls until `look` succeeds. Its error says what it saw instead.
#[track_caller]
pub fn eventually<T>(mut look: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match look() {
            Ok(found) => return found,
            Err(seen) => assert!(started.elapsed() < TIMEOUT, "it never happened: {seen}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the size that follows the last of these words in a message.
pub fn size_after(message: &str, words: &str) -> Option<u64> {
    let after: Vec<&str> = message.rsplit_once(words)?.1.split(' ').take(2).collect();
    Some(after.join(" ").parse::<rotamax_base::ByteSize>().ok()?.0)
}

pub fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flatten().flat_map(|entry| files_under(&entry.path())).collect()
}

#[track_caller]
pub fn assert_same_files(left: &Path, right: &Path) {
    let read = |folder: &Path| -> BTreeMap<PathBuf, Vec<u8>> {
        let named =
            |file: PathBuf| (file.strip_prefix(folder).unwrap().into(), fs::read(file).unwrap());
        files_under(folder).into_iter().map(named).collect()
    };
    let (left, right) = (read(left), read(right));
    assert_eq!(Vec::from_iter(left.keys()), Vec::from_iter(right.keys()));
    for (name, bytes) in left {
        assert!(bytes == right[&name], "{} differs", name.display());
    }
}
