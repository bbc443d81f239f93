//! Jobs whose labels, profiles or files are large or many beside the disks.

use std::fs;

use crate::harness::{Cluster, TINY, files_under, size_after};

const PATIENT: &str = "--set failure-timeout=10s --set etcd-lease=10s";

#[test]
fn a_job_whose_profiles_fit_on_no_disk_finishes_on_the_disks_that_its_refusal_advises() {
    const NODES: usize = 48;
    let options = |disk_bytes: u64| format!("--memory 256MiB --disk {disk_bytes} {PATIENT}");
    let mut disk_bytes = 200 << 10;
    let cluster = Cluster::start(TINY, NODES, &options(disk_bytes));
    fs::create_dir(cluster.path("parts")).unwrap();
    let pairs = String::from_iter((1..=120).map(|index| format!(" {index}:1")));
    for part in 0..NODES {
        let rows = (part..2000).step_by(NODES).map(|label| format!("{label}{pairs}\n"));
        fs::write(cluster.path(&format!("parts/{part}.svm")), String::from_iter(rows)).unwrap();
    }
    let refusal = cluster.error(3, "submit parts --shared --epochs 1");
    disk_bytes += size_after(&refusal, "would fit with ").expect(&refusal) / NODES as u64;
    // A profile takes 6 bytes for each feature.
    assert!(disk_bytes < 2000 * 120 * 6, "{refusal}");
    cluster.restart_empty(&format!("--nodes {NODES} {}", options(disk_bytes)));
    let done = cluster.json("submit parts --shared --epochs 1 --wait");
    assert_eq!(done["fingerprint"], cluster.reference("parts --epochs 1", "reference"));
}

#[test]
fn a_batch_of_class_blocks_that_is_larger_than_any_disk_is_spread_over_several() {
    const NODES: usize = 96;
    // Only one node has the memory to train, and it saves the model in 12 batches.
    let options = |disk_bytes: u64| {
        format!("--memory 32MiB --set node-0:memory=256MiB --disk {disk_bytes} {PATIENT}")
    };
    let mut disk_bytes = 200 << 10;
    let cluster = Cluster::start(TINY, NODES, &options(disk_bytes));
    fs::create_dir(cluster.path("parts")).unwrap();
    let row = |label: usize| {
        let pair = |at: usize| {
            format!(" {}:1", 100 * at + (label * (at + 1) + label / 97 * at * at) % 97 + 1)
        };
        format!("{label}{}\n", String::from_iter((0..40).map(pair)))
    };
    for part in 0..NODES {
        let rows = String::from_iter((part..768).step_by(NODES).map(row));
        fs::write(cluster.path(&format!("parts/{part}.svm")), rows).unwrap();
    }
    let job = "parts --exact -C 100000 --block-width 1 --epochs 3";
    let expected = cluster.reference(job, "reference");
    let weights = files_under(&cluster.path("reference/weights"));
    let model_bytes: u64 = weights.iter().map(|file| fs::metadata(file).unwrap().len()).sum();
    let submit = format!("submit {job} --shared --max-model-size {} --wait", model_bytes * 21 / 20);
    let refusal = cluster.error(3, &submit);
    disk_bytes += size_after(&refusal, "would fit with ").expect(&refusal) / NODES as u64;
    assert!(disk_bytes < model_bytes / 12, "{disk_bytes}, {model_bytes}: {refusal}");
    cluster.restart_empty(&format!("--nodes {NODES} {}", options(disk_bytes)));
    assert_eq!(cluster.json(&submit)["fingerprint"], expected);
}

#[test]
fn a_thousand_small_tables_fit_where_their_summaries_would_not() {
    let cluster = Cluster::start(TINY, 3, &format!("--memory 256MiB --disk 10MiB {PATIENT}"));
    fs::create_dir(cluster.path("parts")).unwrap();
    let names = Vec::from_iter((0..10).map(|column| format!("x{column}")));
    for part in 0..1000 {
        let row = |row: u64| {
            let number = |column: u64| format!(",0.{:03}", (row * 10 + column).pow(2) % 997);
            format!("{}{}\n", row % 20, String::from_iter((0..10).map(number)))
        };
        let rows = String::from_iter((25 * part..25 * part + 25).map(row));
        let table = format!("label,{}\n{rows}", names.join(","));
        fs::write(cluster.path(&format!("parts/{part}.csv")), table).unwrap();
    }
    let job = format!("parts --epochs 1 --number-column {}", names.join(" --number-column "));
    let done = cluster.json(&format!("submit {job} --shared --wait"));
    assert_eq!(done["fingerprint"], cluster.reference(&job, "reference"));

    fs::write(cluster.path("parts/777.csv"), format!("label,{}\n1,a\n", names.join(","))).unwrap();
    cluster.text("delete 1");
    let error = cluster.error(2, &format!("submit {job} --shared"));
    assert!(error.contains("777.csv:2"), "{error}");
}

#[test]
fn plan_knows_from_an_earlier_job_how_much_disk_long_labels_take() {
    let cluster = Cluster::start(TINY, 2, &format!("--memory 128MiB {PATIENT}"));
    let rows = (0..200).map(|row| format!("{},w{}\n", format!("x{row:03}").repeat(1000), row % 50));
    fs::write(cluster.path("table.csv"), "label,text\n".to_owned() + &String::from_iter(rows))
        .unwrap();
    let submit = "submit table.csv --shared --ngrams 1 --epochs 1 --wait";
    cluster.json(submit);
    let plan = "plan --like 1 --epochs 1 --nodes 2 --memory 128MiB";
    let disk_bytes = cluster.json(plan)["peak_disk_bytes"].as_u64().unwrap().div_ceil(2);
    cluster.text(&format!("{plan} --disk {disk_bytes}"));
    cluster.error(3, &format!("{plan} --disk {}", disk_bytes - 1));

    let options = |disk: u64| format!("--nodes 2 --memory 128MiB --disk {disk} {PATIENT}");
    cluster.restart_empty(&options(disk_bytes));
    cluster.json(submit);
    cluster.restart_empty(&options(disk_bytes - 1));
    cluster.error(3, submit);
}

#[test]
fn a_list_of_files_that_is_too_long_for_a_message_is_refused_with_advice() {
    let cluster = Cluster::start(TINY, 2, "--memory 256MiB");
    let folder = cluster.path(&format!("parts{}", format!("/{}", "x".repeat(200)).repeat(18)));
    fs::create_dir_all(&folder).unwrap();
    for part in 0..2400 {
        fs::write(folder.join(format!("{part}.svm")), "1 1:1\n2 2:1\n").unwrap();
    }
    let error = cluster.error(2, "submit parts --shared");
    assert!(error.contains("2400 files") && error.contains("Join them"), "{error}");
}
