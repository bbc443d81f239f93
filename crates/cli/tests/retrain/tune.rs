//! `rotamax tune`, and models that are named by their jobs' names.

use std::{
    fs,
    process::{Command, Stdio},
    thread,
};

use rotamax_wire::READ_PIN_TIME;
use serde_json::Value;

use crate::harness::{Cluster, TINY, assert_same_files, eventually};

fn without_job(mut report: Value) -> Value {
    report["job"].take();
    report["model"].take();
    report
}

#[test]
fn a_sweep_gives_the_same_table_and_model_here_and_on_a_cluster() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB");
    let sweep = "tune data/train --validation data/test.svm --try C=0.001,30 --try epochs=2,1";
    let here = cluster.json(&format!("{sweep} --local --parallel 3 --out here"));
    assert_eq!(here["trials"].as_array().unwrap().len(), 4);
    let best = &here["trials"][here["best"].as_u64().unwrap() as usize];
    assert_eq!(best["settings"]["C"], 30);
    assert_eq!(here["edges"][0], serde_json::json!({ "key": "C", "side": "largest" }));
    for trial in here["trials"].as_array().unwrap() {
        assert!(trial["top1"].as_f64() <= best["top1"].as_f64());
    }

    let single = format!("train data/train -C 30 --epochs {}", best["settings"]["epochs"]);
    let single = cluster.json(&format!("{single} --out single"));
    assert_eq!(here["fingerprint"], single["fingerprint"]);
    assert_same_files(&cluster.path("here"), &cluster.path("single"));
    let measured = cluster.json("evaluate single data/test.svm");
    assert_eq!([&best["top1"], &best["log_loss"]], [&measured["top1"], &measured["log_loss"]]);

    let there = cluster.json(&format!("{sweep} --out there"));
    assert_same_files(&cluster.path("there"), &cluster.path("single"));
    let jobs = cluster.json("jobs");
    let [only] = &jobs["jobs"].as_array().unwrap()[..] else { panic!("{jobs}") };
    assert_eq!(only["job"], there["job"]);
    assert_eq!(without_job(there), without_job(here.clone()));

    // A pipe can be read only once, so this shows that the sweep reads its data once.
    let mut rows = crate::harness::files_under(&cluster.path("data/train"));
    rows.sort();
    let rows = rows.iter().map(|part| fs::read(cluster.path("data/train").join(part)).unwrap());
    fs::write(cluster.path("all.svm"), rows.collect::<Vec<_>>().concat()).unwrap();
    for place in ["--local", ""] {
        let line = format!("{} {place} --out piped --json", sweep.replace("data/train", "-"));
        let stdin = fs::File::open(cluster.path("all.svm")).unwrap();
        let output = cluster.command(&line).stdin(stdin).output().unwrap();
        let report = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(without_job(report), without_job(here.clone()));
    }
}

#[test]
fn without_validation_rows_are_held_out_and_the_best_is_trained_on_all() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB");
    let here = cluster.json("tune data/train --epochs 2 --step 4 --local --out here");
    let held_out = here["held_out_rows"].as_u64().unwrap();
    assert!((230..370).contains(&held_out), "{held_out}");
    let best = &here["trials"][here["best"].as_u64().unwrap() as usize];
    let c = best["settings"].get("C").map_or(String::new(), |c| format!("-C {c}"));
    let single = cluster.json(&format!("train data/train --epochs 2 --step 4 {c} --no-save"));
    assert_eq!(here["fingerprint"], single["fingerprint"]);

    let there = cluster.json("tune data/train --epochs 2 --step 4 --keep-jobs --out there");
    assert_eq!(without_job(there), without_job(here));
    // Job 1 only showed that all the rows fit.
    assert_eq!(cluster.json("status 2")["shape"]["rows"], 3000 - held_out);
    assert_eq!(cluster.json("evaluate tune data/test.svm")["fingerprint"], single["fingerprint"]);

    for (options, complaint) in [
        ("--try epoch=1,2", "--try: unknown field `epoch`"),
        ("--try C=1,-1", "--try: C is -1"),
        ("--try label_column=a,b", "run tune once for each value"),
        ("--try ngrams=1,2", "--ngrams does not apply to LIBSVM"),
        ("--try C=1,2 -C 3", "C is given twice"),
        ("--local --warm-start here", "--warm-start needs --validation"),
        ("--threads 2", "--threads applies to this machine"),
        ("--local --keep-jobs", "--keep-jobs applies only with a cluster"),
        ("--local --try label_weights={\"shoes\":2}", "`shoes` has a weight"),
    ] {
        let message = cluster.error(2, &format!("tune data/train --out bad {options}"));
        assert!(message.contains(complaint), "{message}");
    }
    let entries = fs::read_dir(cluster.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    let mut entries = Vec::from_iter(entries);
    entries.sort();
    assert_eq!(entries, ["cluster", "data", "here", "there"]);
}

#[test]
fn features_are_tried_on_the_same_held_out_rows() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB");
    cluster.text("synth --listings --rows 3000 --classes 40 --out shop");
    let job = "shop/train --label-column category --text-column title --number-column price";
    let sweep = format!("tune {job} --try epochs=1,2 --try ngrams=0,2 --try char-ngrams=none,3");
    let here = cluster.json(&format!("{sweep} --local --out here"));
    // The combination with neither words nor characters is not tried.
    assert_eq!(here["trials"].as_array().unwrap().len(), 6);
    let best = &here["trials"][here["best"].as_u64().unwrap() as usize]["settings"];
    let mut options = format!("--epochs {} --ngrams {}", best["epochs"], best["ngrams"]);
    options += if best["char_ngrams"] == "none" { "" } else { " --char-ngrams 3" };
    let single = cluster.json(&format!("train {job} {options} --no-save"));
    assert_eq!(here["fingerprint"], single["fingerprint"]);

    let there = cluster.json(&format!("{sweep} --keep-jobs --out there"));
    assert_eq!(without_job(there), without_job(here.clone()));
    let shapes = [2, 4, 6].map(|job| cluster.json(&format!("status {job}"))["shape"].clone());
    for pair in shapes.windows(2) {
        assert_ne!(pair[0]["features"], pair[1]["features"]);
        assert_eq!(pair[0]["rows"], 3000 - here["held_out_rows"].as_u64().unwrap());
        assert_eq!(pair[0]["rows"], pair[1]["rows"]);
    }
    let piped = sweep.replace("shop/train", "- --validation shop/test.csv");
    assert!(cluster.error(2, &format!("{piped} --out bad")).contains("cannot come from a pipe"));
}

#[test]
fn a_name_means_the_newest_job_of_that_name_that_is_done() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB");
    let weekly = |options: &str| cluster.json(&format!("submit --name weekly {options}"));
    weekly("data/train --epochs 1 --wait");
    let second = weekly("--data-of weekly --epochs 2 --keep-epochs --wait");
    let running = weekly("--data-of weekly --epochs 2000");
    let fingerprint = |model: &str| {
        cluster.json(&format!("evaluate {model} data/test.svm"))["fingerprint"].clone()
    };
    assert_eq!(fingerprint("weekly"), second["fingerprint"]);
    cluster.text(&format!("cancel {}", running["job"]));
    assert_eq!(fingerprint("weekly@1"), second["epochs"][0]["fingerprint"]);
    assert_eq!(cluster.json("export weekly --out copy --no-normalizers")["job"], 2);
    assert_eq!(fs::read_dir(cluster.path("copy/normalizers")).unwrap().count(), 0);
    assert_eq!(fingerprint("copy"), second["fingerprint"]);
    assert!(cluster.error(2, "audit copy data/train").contains("without --no-normalizers"));
    let warm = cluster.json("submit data/train --warm-start weekly --epochs 1 --wait");
    let expected = cluster.json("train data/train --warm-start copy --epochs 1 --no-save");
    assert_eq!(warm["fingerprint"], expected["fingerprint"]);
    let message = cluster.error(2, "evaluate weakly data/test.svm");
    assert!(message.starts_with("weakly: there is no such file or folder, and"), "{message}");
}

#[test]
fn a_warm_start_takes_a_folder_before_a_job_of_that_name() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let folder = cluster.reference("data/train --epochs 1", "weekly");
    cluster.submit("data/train --epochs 1 --seed 7 --name weekly --wait");
    let options = "--validation data/test.svm --epochs 1 --try C=10,60 --out tuned";
    cluster.text(&format!("tune data/train --warm-start weekly {options}"));
    let manifest = fs::read(cluster.path("tuned/manifest.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    assert_eq!(manifest["config"]["parent"], folder);
}

#[test]
fn a_label_may_have_a_weight_although_all_its_rows_are_held_out() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let common = (0..400).map(|row| format!("c{}\tw{} v{row}\n", row % 4, row % 4));
    let rare = (0..40).map(|row| format!("r{row}\tw1 rare{row}\n"));
    fs::write(cluster.path("rows.tsv"), String::from_iter(common.chain(rare))).unwrap();
    let weights = String::from_iter((0..40).map(|row| format!(" --label-weight r{row}=5")));
    let job = format!("rows.tsv --ngrams 1 {weights}");
    let here = cluster.json(&format!("tune {job} --try epochs=2,3 --local --out here"));
    let there = cluster.json(&format!("tune {job} --try epochs=2,3 --out there"));
    assert_eq!(cluster.json("jobs")["jobs"].as_array().unwrap().len(), 1);
    assert_eq!(without_job(there), without_job(here.clone()));
    let epochs = &here["trials"][here["best"].as_u64().unwrap() as usize]["settings"]["epochs"];
    let single = cluster.json(&format!("train {job} --epochs {epochs} --no-save"));
    assert_eq!(here["fingerprint"], single["fingerprint"]);
    let misspelt = format!("tune {job} --label-weight typo=2 --try epochs=2 --local --out here");
    assert!(cluster.error(2, &misspelt).contains("`typo` has a weight"));
}

#[test]
fn a_sweep_whose_last_job_cannot_fit_is_refused_before_its_trials() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB");
    // A feature needs all four of its rows, so half of the rows have few of the features.
    let row = |row: u64| {
        let words = (0..20).map(|it| format!(" {it}x{}", row % 15_000));
        format!("{}\t{} only{row}\n", row % 2, String::from_iter(words))
    };
    fs::write(cluster.path("rows.tsv"), String::from_iter((0..60_000).map(row))).unwrap();
    let tune = |axis: &str| {
        let options = "--ngrams 1 --min-count 4 --hold-out 2 --epochs 1 --out model";
        let line = format!("tune rows.tsv --try {axis} {options}");
        let output = cluster.command(&line).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (status, said) = tune("C=1,2");
    assert!(status == Some(3) && !said.contains("1 of 2"), "{said}");
    assert_eq!(cluster.json("jobs")["jobs"], serde_json::json!([]));

    // The best trial may be one that fits.
    let (_, said) = tune("max-features=1000000,100");
    let warning = said.find("if max_features=1000000 is the best");
    assert!(warning.is_some() && warning < said.find("1 of 2"), "{said}");
}

#[test]
fn a_sweep_keeps_the_epoch_of_a_running_parent_for_its_later_trials() {
    let cluster = Cluster::start(TINY, 3, "--memory 128MiB --threads 1");
    let parent = cluster.submit("data/train --epochs 2000 --name parent");
    cluster.committed(parent, 1);
    let trials = "--validation data/test.svm --epochs 5 --try C=1,10,100 --parallel 1 --keep-jobs";
    let mut sweep =
        cluster.command(&format!("tune data/train --warm-start {parent} {trials} --out t"));
    let mut sweep = sweep.stdout(Stdio::null()).spawn().unwrap();
    let signal = |name: &str| {
        let kill = format!("kill {name} {}", sweep.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    };
    // A pause after the first trial is submitted stands for a trial that outlasts a read pin.
    eventually(|| match cluster.json("jobs")["jobs"].as_array().unwrap().len() {
        1 => Err("no trial has been submitted".into()),
        _ => Ok(()),
    });
    signal("-STOP");
    thread::sleep(2 * READ_PIN_TIME);
    signal("-CONT");
    assert!(sweep.wait().unwrap().success());
}
