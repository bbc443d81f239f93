//! Data that is hard to judge is refused or finishes, and the memory that a refusal advises is enough.

use std::{
    fs,
    process::{Command, Stdio},
};

use rotamax_base::Digest;

use crate::harness::{Cluster, TINY, eventually, size_after};

const MIB: u64 = 1 << 20;

fn hash(number: u64) -> u64 {
    u64::from_le_bytes(*Digest::of(&number.to_le_bytes()).0.first_chunk().unwrap())
}

/// A name of this many letters. No two numbers give the same, and it does not compress.
fn long_name(number: u64, letters: u64) -> String {
    let part = |index| format!("{:016x}", hash(number << 20 | index));
    (0..letters / 16).map(part).collect()
}

/// Submits a job to new nodes with this much memory. Returns its refusal, unless it has finished.
fn refusal_on(cluster: &Cluster, nodes: u32, memory_bytes: u64, job: &str) -> Option<String> {
    cluster.restart_empty(&format!("--nodes {nodes} --memory {memory_bytes} --threads 1"));
    let submit = format!("submit {job} --shared --epochs 1");
    let output = cluster.command(&submit).output().unwrap();
    if output.status.code() == Some(3) {
        assert_eq!(cluster.json("jobs")["jobs"][0]["admitted"], false);
        return Some(String::from_utf8_lossy(&output.stderr).into_owned());
    }
    assert!(output.status.success(), "{output:?}");
    cluster.committed(1, 1);
    None
}

/// Follows the advice of the job's refusal on small nodes, and returns it.
fn advice_that_is_enough(cluster: &Cluster, nodes: u32, memory_bytes: u64, job: &str) -> u64 {
    let refusal = refusal_on(cluster, nodes, memory_bytes, job).expect("the nodes are too small");
    let advice = size_after(&refusal, "--memory ").unwrap_or_else(|| panic!("{refusal}"));
    assert_eq!(refusal_on(cluster, nodes, advice, job), None, "after {refusal}");
    advice
}

#[test]
fn the_advice_for_many_long_labels_covers_every_step() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let row = |row: u64| format!("{},w{}\n", long_name(row, 4000), row % 50);
    let rows = String::from_iter((0..8000).map(row));
    fs::write(cluster.path("table.csv"), format!("label,text\n{rows}")).unwrap();
    let advice = advice_that_is_enough(&cluster, 2, 64 * MIB, "table.csv --ngrams 1");
    assert!(advice < 400 * MIB, "{advice}");
}

/// Follows the advice of a refusal for rows that cannot be counted, on both the memory and the disk.
/// Returns that refusal.
fn follow_early_advice(cluster: &Cluster, (memory, disk): (u64, u64), job: &str) -> String {
    let submit = |memory: u64, disk: u64| {
        cluster.restart_empty(&format!("--nodes 2 --memory {memory} --disk {disk} --threads 1"));
        cluster.command(&format!("submit {job} --epochs 1 --wait")).output().unwrap()
    };
    let refusal = String::from_utf8(submit(memory, disk).stderr).unwrap();
    assert!(refusal.contains("the most that it could need"), "{refusal}");
    let more_disk = refusal.split_once(" more: add disk");
    let more_disk = more_disk.map_or(0, |(said, _)| size_after(said, "fit with ").unwrap());
    let output = submit(size_after(&refusal, "--memory ").unwrap(), disk + more_disk.div_ceil(2));
    assert!(output.status.success(), "{output:?} after {refusal}");
    refusal
}

/// Writes short rows, and then two that each have this many features of their own.
fn write_long_rows(cluster: &Cluster, features: u64) {
    let long_row = |row: u64| {
        let cells = (1..=features).map(|it| format!(" {}:1", row * features + it));
        format!("0{}\n", String::from_iter(cells))
    };
    let rows = String::from_iter((0..1000).map(|row| format!("{} {}:1\n", row % 32, row + 1)));
    fs::write(cluster.path("rows.svm"), rows + &long_row(0) + &long_row(1)).unwrap();
}

#[test]
fn the_advice_for_rows_that_cannot_be_parsed_covers_training_and_the_disks() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    write_long_rows(&cluster, 400_000);
    let job = "rows.svm --exact --block-width 32";
    let refusal = follow_early_advice(&cluster, (64 * MIB, 100 * MIB), job);
    assert!(refusal.contains("to count its rows") && refusal.contains("lack disk too"));
    let [to_count, to_train] =
        ["Nodes of ", "--memory "].map(|it| size_after(&refusal, it).unwrap());
    assert!((to_count * 3 / 2..500 * MIB).contains(&to_train), "{refusal}");
}

#[test]
fn the_advice_for_lines_that_no_node_can_hold_is_enough() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    write_long_rows(&cluster, 1_300_000);
    follow_early_advice(&cluster, (48 * MIB, 50 * MIB), "rows.svm --shared");
}

/// The client compresses an upload in many frames, and each asks for its window.
#[test]
fn the_advice_for_uploaded_lines_that_no_node_can_hold_is_enough() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    write_long_rows(&cluster, 1_300_000);
    follow_early_advice(&cluster, (64 * MIB, 4096 * MIB), "rows.svm");
}

#[test]
fn the_advice_for_parquet_rows_that_no_node_can_hold_is_enough() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    for options in ["", "use_dictionary=False, data_page_version='2.0'"] {
        let script = format!(
            "import pyarrow as pa, pyarrow.parquet as pq
indices = [[row + 1] for row in range(1000)] + [list(range(1, 1_200_000))] * 2
table = pa.table(dict(label=[row % 32 for row in range(1002)], indices=indices))
pq.write_table(table, 'rows.parquet', {options})"
        );
        let wrote =
            Command::new("python3").args(["-c", &script]).current_dir(cluster.path("")).status();
        assert!(wrote.unwrap().success(), "python3 needs pyarrow; `make test` installs it");
        follow_early_advice(&cluster, (48 * MIB, 50 * MIB), "rows.parquet --shared");
    }
}

/// A zstd frame that asks for a window of 64 MiB. Its blocks are not packed, and the last is empty.
fn with_large_window(bytes: &[u8]) -> Vec<u8> {
    let mut frame = vec![0x28, 0xb5, 0x2f, 0xfd, 0, 0x80];
    for block in bytes.chunks(100_000) {
        frame.extend([&(block.len() << 3).to_le_bytes()[..3], block].concat());
    }
    frame.extend([1, 0, 0]);
    frame
}

#[test]
fn a_refusal_that_has_seen_no_row_says_what_reading_needs_and_that_training_is_unknown() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    write_long_rows(&cluster, 600_000);
    let rows = fs::read(cluster.path("rows.svm")).unwrap();
    fs::write(cluster.path("rows.svm.zst"), with_large_window(&rows)).unwrap();
    let job = "rows.svm.zst --exact --block-width 32";
    let refusal = refusal_on(&cluster, 2, 64 * MIB, job).unwrap();
    assert!(
        refusal.contains("training needs is unknown") && !refusal.contains("would fit"),
        "{refusal}"
    );
    let to_read = size_after(&refusal, "at least --memory ").unwrap();
    // The nodes can now look through the file, so their next refusal covers training.
    advice_that_is_enough(&cluster, 2, to_read, job);
}

#[test]
fn the_advice_for_a_large_window_leaves_room_for_usual_rows() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let row = |row: u64| {
        let words = (0..30).map(|word| format!(" w{}", (row * 7919 + word * word * 31) % 50_000));
        format!("c{},{}\n", row % 4, String::from_iter(words))
    };
    let text = format!("label,text\n{}", String::from_iter((0..150_000).map(row)));
    fs::write(cluster.path("rows.csv.zst"), with_large_window(text.as_bytes())).unwrap();
    assert!(advice_that_is_enough(&cluster, 2, 48 * MIB, "rows.csv.zst --ngrams 1") < 200 * MIB);
}

#[test]
fn the_advice_for_a_long_text_covers_the_disks() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let text = String::from_iter((0..200_000).map(|word| format!("w{word} ")));
    let rows = String::from_iter((0..3000).map(|row| format!("c{},item w{row}\n", row % 40)));
    fs::write(cluster.path("rows.csv"), format!("label,text\nc0,{text}\n{rows}c1,{text}\n"))
        .unwrap();
    follow_early_advice(&cluster, (64 * MIB, 20 * MIB), "rows.csv --shared");
}

#[test]
fn the_advice_for_disks_that_cannot_hold_the_counts_covers_the_memory() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let row = |row: u64| {
        let cells = String::from_iter((1..=100).map(|it| format!(" {}:1", 100 * row + it)));
        format!("{}{cells}\n", row % 3)
    };
    fs::write(cluster.path("rows.svm"), String::from_iter((0..6000).map(row))).unwrap();
    let refusal = follow_early_advice(&cluster, (64 * MIB, 2 * MIB), "rows.svm --shared --exact");
    assert!(refusal.contains("no space even to count") && refusal.contains("lack memory too"));
}

/// One of the catalogue's eight pages has all the long names.
#[test]
fn a_job_is_refused_if_no_node_can_assemble_its_largest_page() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let words =
        |row: u64| String::from_iter((0..100).map(|word| format!("w{} ", 100 * row + word)));
    let row = |row| format!("{row},{},{}\n", words(row), long_name(row, 8000));
    let rows = String::from_iter((0..5000).map(row));
    fs::write(cluster.path("table.csv"), format!("label,text,address\n{rows}")).unwrap();
    let job = "table.csv --text-column text --ngrams 1 --category-column address --min-count 1";
    assert!(advice_that_is_enough(&cluster, 4, 128 * MIB, job) < 200 * MIB);
}

/// Seven rows are nearly all of the data. The search ends on the least memory that is admitted.
#[test]
fn a_job_with_a_few_very_long_rows_is_refused_or_finishes_on_any_memory() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    let row = |row: u64| {
        let count = if row % 570 == 100 { 180_000 } else { 10 };
        let cells = (1..=count).map(|it| format!(" {}:{}", row + it, it % 9 + 1));
        format!("{}{}\n", row % 3, String::from_iter(cells))
    };
    fs::write(cluster.path("uneven.svm"), String::from_iter((0..4000).map(row))).unwrap();
    let (mut too_little, mut enough) = (96 * MIB, 160 * MIB);
    while enough - too_little > MIB / 2 {
        let memory = too_little.midpoint(enough);
        let is_refused = refusal_on(&cluster, 3, memory, "uneven.svm").is_some();
        *if is_refused { &mut too_little } else { &mut enough } = memory;
    }
    assert!(too_little > 96 * MIB && enough < 160 * MIB, "the limit is at {enough}");

    // Only its worst case needs the large node, so it does not wait for that.
    let nodes = format!("--nodes 4 --memory {} --threads 1", enough + MIB);
    cluster.restart_empty(&format!("{nodes} --set node-3:memory=256MiB"));
    cluster.signal("KILL", 3);
    let up = || cluster.nodes().iter().filter(|node| node["state"] == "up").count();
    eventually(|| (up() == 3).then_some(()).ok_or("the large node is up".into()));
    let mut client = cluster
        .command("submit uneven.svm --shared --epochs 1")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let state = eventually(|| {
        let state = cluster.json("jobs")["jobs"][0]["state"].as_str().unwrap_or("").to_owned();
        if ["done", "failed", "stalled"].contains(&&*state) { Ok(state) } else { Err(state) }
    });
    client.kill().and_then(|()| client.wait()).unwrap();
    assert_eq!(state, "done");
}

/// Long texts of ideographs get no character n-grams, which would make four times the terms.
#[test]
fn a_long_held_out_text_is_judged_by_the_features_that_were_chosen() {
    let cluster = Cluster::start(TINY, 2, "--memory 256MiB");
    let text = |row: u64, words| {
        let word = |it| {
            char::from_u32((0x4e00 + row % 3 * 300 + hash(row << 20 | it) % 300) as u32).unwrap()
        };
        String::from_iter((0..words).map(word))
    };
    let table = |rows, words| {
        let rows =
            String::from_iter((0..rows).map(|it| format!("{},{}\n", it % 3, text(it, words))));
        format!("label,text\n{rows}")
    };
    fs::write(cluster.path("rows.csv"), table(3000, 60)).unwrap();
    fs::write(cluster.path("long.csv"), table(1, 250_000)).unwrap();
    for data in ["rows.csv", "--data-of 1"] {
        let job = cluster.json(&format!("submit {data} --validation long.csv --epochs 1 --wait"));
        assert!(job["validation"].to_string().contains("top"), "{job:#}");
    }
}
