//! Promise 5 at its edge: a random job finishes on the least memory and disk at which it is admitted.
//!
//! Each case searches for that size on real clusters, and every trial that is admitted must give the
//! fingerprint that `train` does, with no node dying. `ROTAMAX_LEAST_CAPACITY_CASES=N` runs N jobs of
//! each kind in place of one, with larger data and a finer search.

use std::{
    env, fs,
    time::{Duration, Instant},
};

use rotamax_base::ByteSize;
use serde_json::Value;

use crate::harness::{Cluster, TINY, size_after};

/// The least memory with which a node starts.
const LEAST_MEMORY_BYTES: u64 = 32 << 20;
const AMPLE_DISK_BYTES: u64 = 8 << 30;
const TIME_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Wide,
    Exact,
    Warm,
    Table,
}

/// A stream of choices that follows from a seed.
struct Draws(u64);

impl Draws {
    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        self.0 += 1;
        options[(rotamax_algorithm::shuffle_key(self.0, 0) % options.len() as u64) as usize]
    }
}

/// One job, and the folder in which clusters of different sizes are started for it.
struct Case {
    folder: Cluster,
    nodes: usize,
    job: String,
    validation: &'static str,
    fingerprint: Value,
}

impl Case {
    /// Makes the data, with about `scale` times the rows and features of the quick test's.
    fn draw(kind: Kind, draws: &mut Draws, scale: u64) -> Self {
        let folder = Cluster::start(TINY, 2, "--memory 64MiB");
        let (rows, classes) = (scale * draws.pick(&[4000, 12_000]), draws.pick(&[20, 200, 1500]));
        let mut synth = |out: &str, rows: u64, features: &[u64]| {
            let (features, nonzeros) = (scale * draws.pick(features), draws.pick(&[12, 40]));
            let shape = format!("--rows {rows} --features {features} --classes {classes}");
            folder.text(&format!("synth {shape} --nnz {nonzeros} --out {out}"));
        };
        let (job, validation) = match kind {
            Kind::Wide => {
                synth("job", rows, &[150_000, 400_000]);
                ("job/train", "job/test.svm")
            }
            Kind::Exact => {
                synth("job", rows, &[3000, 30_000]);
                ("job/train --exact", "job/test.svm")
            }
            Kind::Warm => {
                synth("parent", 20_000 * scale, &[200_000]);
                folder.text("train parent/train --epochs 1 --threads 2 --out parent.model");
                synth("job", rows / 4, &[200_000]);
                (
                    "job/train --warm-start ./parent.model --same-indices --new-rows add",
                    "job/test.svm",
                )
            }
            Kind::Table => {
                folder
                    .text(&format!("synth --listings --rows {rows} --classes {classes} --out job"));
                let job = "job/train --label-column category --text-column title --ngrams 2 \
                           --category-column brand --number-column price";
                (job, "job/test.csv")
            }
        };
        let job = format!("{job} --epochs 2 {}", draws.pick(&["", "", "--block-width 8"]));
        let fingerprint =
            folder.json(&format!("train {job} --threads 2 --no-save"))["fingerprint"].take();
        let validation = draws.pick(&[validation, ""]);
        Self { folder, nodes: draws.pick(&[2, 3, 4]), job, validation, fingerprint }
    }

    /// Runs the job on a new cluster of this size. Returns the refusal if it is not admitted.
    fn run(&self, memory_bytes: u64, disk_bytes: u64) -> Result<(), String> {
        let Self { folder, nodes, job, validation, .. } = self;
        let size = format!("--nodes {nodes} --memory {memory_bytes} --disk {disk_bytes}");
        folder.restart_empty(&size);
        let pids = || Vec::from_iter((0..*nodes).map(|node| folder.pid(node)));
        let (first_pids, began) = (pids(), Instant::now());

        let option = if validation.is_empty() { "" } else { "--validation" };
        let submitted = folder.command(&format!("submit {job} {option} {validation}")).output();
        let submitted = submitted.unwrap();
        let said = String::from_utf8_lossy(&submitted.stderr);
        let trial = format!("`{job} {option} {validation}` on {size}");
        if submitted.status.code() == Some(3) {
            let jobs = folder.json("jobs")["jobs"].take();
            assert_ne!(jobs[0]["admitted"], true, "{trial} was admitted, and then: {said}");
            return Err(said.into_owned());
        }
        assert!(submitted.status.success(), "{trial}: {said}");
        let status = loop {
            let status = folder.json("status 1");
            let is_running = status["state"] != "done" || status["validation"] == "pending";
            let has_hope = status["state"] != "failed" && began.elapsed() < TIME_LIMIT;
            assert!(has_hope, "{trial} was admitted, and did not finish: {status:#}");
            if !is_running {
                break status;
            }
            std::thread::sleep(Duration::from_millis(50));
        };
        assert_eq!(status["fingerprint"], self.fingerprint, "{trial}");
        assert!(
            validation.is_empty() || status["validation"]["done"].is_object(),
            "{trial}: {status:#}"
        );
        let all_up = folder.nodes().iter().all(|node| node["state"] == "up");
        assert!(all_up && pids() == first_pids, "a node died of {trial}");
        Ok(())
    }
}

/// The least size at which `run` is admitted, to within one part in `parts`. It starts from `size`,
/// and follows the refusals' advice until it is admitted.
fn least_admitted(
    mut size: u64,
    parts: u64,
    run: impl Fn(u64) -> Result<(), String>,
    advised: impl Fn(u64, &str) -> Option<u64>,
) -> u64 {
    let mut refused = size;
    while let Err(refusal) = run(size) {
        let next = advised(size, &refusal).unwrap_or(2 * size);
        assert!(next > size, "a refusal at {size} bytes advises no more: {refusal}");
        (refused, size) = (size, next);
    }
    // The advice is usually close, so the first trial is just under it.
    let mut trial = size - size / parts;
    while size - refused > size / parts {
        *if run(trial).is_ok() { &mut size } else { &mut refused } = trial;
        trial = refused.midpoint(size);
    }
    size
}

fn finishes_in_the_least_capacity(kind: Kind) {
    let cases = env::var("ROTAMAX_LEAST_CAPACITY_CASES").ok().map(|cases| cases.parse().unwrap());
    for seed in 0..cases.unwrap_or(1_u64) {
        let mut draws = Draws((4 * seed + kind as u64) << 32);
        let (scale, parts) = if cases.is_some() { (draws.pick(&[1, 3, 10]), 200) } else { (1, 25) };
        let case = Case::draw(kind, &mut draws, scale);
        let memory_bytes = least_admitted(
            LEAST_MEMORY_BYTES,
            parts,
            |memory_bytes| case.run(memory_bytes, AMPLE_DISK_BYTES),
            |_, refusal| size_after(refusal, "with --memory "),
        );
        let disk_bytes = least_admitted(
            2 << 20,
            parts,
            |disk_bytes| case.run(memory_bytes, disk_bytes),
            |size, refusal| {
                Some(
                    size + size_after(refusal, "would fit with ")?.div_ceil(case.nodes as u64)
                        + 4096,
                )
            },
        );
        let (memory, disk, Case { job, nodes, .. }) =
            (ByteSize(memory_bytes), ByteSize(disk_bytes), &case);
        println!(
            "{kind:?} {seed}: `{job}` finishes on {nodes} nodes of {memory} and {disk} of disk"
        );
    }
}

#[test]
fn a_job_with_very_many_features_finishes_in_the_least_capacity() {
    finishes_in_the_least_capacity(Kind::Wide);
}

#[test]
fn an_exact_job_finishes_in_the_least_capacity() {
    finishes_in_the_least_capacity(Kind::Exact);
}

#[test]
fn a_warm_start_from_a_larger_parent_finishes_in_the_least_capacity() {
    finishes_in_the_least_capacity(Kind::Warm);
}

#[test]
fn a_table_finishes_in_the_least_capacity() {
    finishes_in_the_least_capacity(Kind::Table);
}

#[test]
fn a_long_validation_line_is_scored_or_is_refused_before_training() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let write = |name: &str, bytes: usize| {
        let label = fs::read_to_string(cluster.path("data/test.svm")).unwrap();
        let label = label.split(' ').next().unwrap();
        let pairs: String = (1..bytes / 10).map(|index| format!(" {index:07}:1")).collect();
        fs::write(cluster.path(name), format!("{label} 1:1\n{label}{pairs}\n")).unwrap();
    };
    write("long.svm", 1 << 20);
    let done = cluster.json("submit data/train --epochs 1 --validation long.svm --wait");
    let scored = cluster.status_when(1, |status| status["validation"] != "pending");
    let evaluated = cluster.json(&format!("evaluate {} long.svm", done["job"]));
    assert_eq!(scored["validation"]["done"]["log_loss"], evaluated["log_loss"], "{scored:#}");

    write("huge.svm", 8 << 20);
    let refusal = cluster.error(3, "submit data/train --epochs 1 --validation huge.svm");
    assert!(refusal.contains("--validation") && refusal.contains("would fit"), "{refusal}");
}

#[test]
fn validation_needs_no_node_to_hold_the_vocabulary() {
    let cluster = Cluster::start(TINY, 3, "--memory 80MiB");
    let row = |index: u64| {
        let words = (0..40).map(|word| format!(" w{:030}", (40 * index + word) * 7919 % 400_009));
        format!(
            "{},kind{}{},{}\n",
            index % 3000,
            index % 150,
            String::from_iter(words),
            index % 999
        )
    };
    for (name, rows) in [("train.csv", 0..21_000), ("test.csv", 18_000..24_000)] {
        fs::write(
            cluster.path(name),
            "label,title,price\n".to_owned() + &String::from_iter(rows.map(row)),
        )
        .unwrap();
    }
    let job = "train.csv --text-column title --number-column price --ngrams 1 --epochs 1 \
               --block-width 8 --validation test.csv";
    let expected = cluster.json(&format!("train {job} --no-save"));
    assert!(expected["features"].as_u64() > Some(400_000));
    cluster.json(&format!("submit {job} --wait"));
    let scored = cluster.status_when(1, |status| status["validation"] != "pending");
    assert_eq!(scored["validation"]["done"], expected["epochs"][0]["validation"], "{scored:#}");
}

#[test]
fn a_long_text_is_read_or_is_refused_and_crashes_no_node() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let write = |name: &str, words: u64| {
        let word = |index: u64| format!(" {:07x}", index.wrapping_mul(0x9e37_79b9) % (1 << 28));
        let long: String = (0..words).map(word).collect();
        let short = "cup,red cup\npan,blue pan\n".repeat(50);
        fs::write(cluster.path(name), format!("label,text\n{short}cup,{long}\n")).unwrap();
    };
    write("long.csv", 5_000);
    write("huge.csv", 125_000);
    let options = "--epochs 1 --ngrams 2 --char-ngrams 2-4 --max-bad-rows 1";
    let expected = cluster.json(&format!("train long.csv {options} --no-save"));
    let done = cluster.json(&format!("submit long.csv {options} --validation long.csv --wait"));
    assert_eq!(done["fingerprint"], expected["fingerprint"]);
    let scored = cluster.status_when(1, |status| status["validation"] != "pending");
    assert!(scored["validation"]["done"].is_object(), "{scored:#}");

    for files in ["huge.csv", "long.csv --validation huge.csv"] {
        let refusal = cluster.error(3, &format!("submit {files} {options} --wait"));
        assert!(refusal.contains("would fit"), "{refusal}");
    }
}

#[test]
fn the_memory_that_the_refusal_of_a_long_text_advises_is_enough() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let word = |index: u64| format!(" {:07x}", index.wrapping_mul(0x9e37_79b9) % (1 << 28));
    let [long, longer] = [60_000, 90_000].map(|words| String::from_iter((0..words).map(word)));
    let short = "cup,red cup\npan,blue pan\n".repeat(50);
    let table = format!("label,text\n{short}cup,{long}\npan,{longer}\n");
    fs::write(cluster.path("long.csv"), table).unwrap();
    // The features are chosen from the data, so a second reading makes more terms than the first.
    let refusal = cluster.error(3, "submit long.csv --epochs 1 --wait");
    let advice = size_after(&refusal, "with --memory ").expect(&refusal);
    cluster.restart_empty(&format!("--nodes 2 --memory {advice}"));
    cluster.json("submit long.csv --epochs 1 --wait");
}

/// Writes a table of short rows and one that has this text and these notes, which are not read.
fn write_long_row(cluster: &Cluster, name: &str, text: &str, notes: &str) {
    let path = cluster.path(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let short = format!("cup,red cup {name},\npan,blue pan,\n").repeat(20);
    fs::write(path, format!("label,text,notes\n{short}cup,{text},{notes}\n")).unwrap();
}

/// Cutting this takes more memory than a node of 64 MiB has.
fn text_for_a_large_node() -> String {
    "a b c d ".repeat(200_000)
}

#[test]
fn an_upload_on_small_nodes_is_parsed_by_a_large_one_and_so_is_a_long_line() {
    let cluster = Cluster::start(TINY, 5, "--memory 64MiB --set node-0:memory=1GiB");
    for part in 0..10 {
        write_long_row(&cluster, &format!("texts/{part}.csv"), &text_for_a_large_node(), "");
    }
    write_long_row(&cluster, "lines/a.csv", "mug", &"n".repeat(24 << 20));
    for data in ["texts", "lines"] {
        let job = format!("{data} --ngrams 2 --epochs 1");
        let expected = cluster.json(&format!("train {job} --no-save"));
        let done = cluster.json(&format!("submit {job} --wait"));
        assert_eq!(done["fingerprint"], expected["fingerprint"]);
    }
}

#[test]
fn local_parts_are_refused_only_if_their_own_machine_is_too_small_for_them() {
    let cluster = Cluster::start(TINY, 1, "--memory 1GiB");
    // The small node is started in another folder, so one path shows each node different files.
    let disks = [".", "disk-1"];
    fs::create_dir(cluster.path(disks[1])).unwrap();
    let mut up = cluster.command("cluster up --nodes 2 --set node-1:memory=64MiB");
    assert!(up.current_dir(cluster.path(disks[1])).output().unwrap().status.success());
    let write = |node: usize, folder: &str, text: &str| {
        write_long_row(&cluster, &format!("{}/{folder}/{node}.csv", disks[node]), text, "");
    };
    let submit = |folder| {
        format!("submit /proc/self/cwd/{folder} --local-parts 2 --ngrams 2 --epochs 1 --wait")
    };
    write(0, "fits", &text_for_a_large_node());
    write(1, "fits", "mug");
    cluster.json(&submit("fits"));
    write(0, "stuck", "mug");
    write(1, "stuck", &text_for_a_large_node());
    let refusal = cluster.error(3, &submit("stuck"));
    assert!(refusal.contains("cannot fit on node-1") && refusal.contains("--memory"), "{refusal}");
}
