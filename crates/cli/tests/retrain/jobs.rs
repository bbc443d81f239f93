//! The queue, and a job's life from submission to deletion.

use std::process::Stdio;

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, TINY, eventually, files_under};

#[test]
fn a_cancelled_job_keeps_its_model_and_a_deleted_one_leaves_nothing() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB");
    let stored_bytes = || cluster.disk_bytes().iter().sum::<u64>();
    let at_most = |limit: u64| {
        eventually(|| Some(stored_bytes()).filter(|&now| now <= limit).ok_or(format!("{limit}")))
    };
    let empty = stored_bytes();
    let job = cluster.submit("data/train --epochs 1000");
    cluster.committed(job, 4);

    let cancelled = cluster.json(&format!("cancel {job}"));
    assert_eq!(cancelled["state"], "cancelled");
    assert!(cluster.error(1, &format!("wait {job}")).contains("cancelled"));
    let evaluated = cluster.json(&format!("evaluate {job} data/test.svm"));
    assert_eq!(evaluated["epoch"], cancelled["committed_epoch"]);
    assert_eq!(evaluated["fingerprint"], cancelled["fingerprint"]);

    // Old epochs' weights, the uploads and the scratch files of ingest all go.
    let shape = "--rows 60000 --features 4000 --classes 600 --nnz 20";
    let plan = format!("plan {shape} --nodes 3 --memory 96MiB --epochs {}", evaluated["epoch"]);
    at_most(empty + cluster.json(&plan)["final_disk_bytes"].as_u64().unwrap());
    cluster.error(1, &format!("predict {job}@1 data/test.svm"));

    cluster.text(&format!("delete {job}"));
    cluster.error(1, &format!("status {job}"));
    cluster.error(1, "delete 2");
    at_most(empty + 4096);
}

#[test]
fn users_take_turns_and_the_queue_survives_a_restart() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --link-rate 200Mbit");
    // Each of these holds a node, which its priority keeps it from sharing. Only one will be
    // cancelled, so the rest begin one at a time.
    let [blocker, _] = ["ann", "cyd"].map(|user| {
        let job =
            cluster.submit(&format!("data/train --epochs 1000 --priority high --user {user}"));
        cluster.committed(job, 1);
        job
    });
    let queue = |user| cluster.submit(&format!("--data-of {blocker} --epochs 3 --user {user}"));
    let [ann_first, ann_second, bob] = ["ann", "ann", "bob"].map(queue);

    let mut waiter = cluster.command(&format!("wait {ann_second} --json"));
    let waiter = waiter.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    cluster.text("cluster down");
    cluster.up(2);
    cluster.text(&format!("cancel {blocker}"));

    let mut order = [ann_first, ann_second, bob];
    for job in order {
        cluster.text(&format!("wait {job}"));
    }
    // Two jobs can end between two polls, so the order is read from the logs, whose lines begin with the time.
    let logs = files_under(&cluster.path("cluster/logs")).into_iter().map(std::fs::read_to_string);
    let logs: String = logs.map(Result::unwrap).collect();
    let first = |job, what: &str, after: &str| {
        let lines = logs.lines().filter(|it| it.contains(&format!("job {job}: ")) && *it > after);
        lines.filter(|it| it.contains(what)).min()
    };
    let last_start = order.map(|job| first(job, "cut the data", "")).into_iter().max().flatten();
    order.sort_by_key(|&job| {
        // A job whose schedule is made first may use the idle node, but must give it up to those before it.
        let gave_way = first(job, "wanted elsewhere", "").filter(|&it| Some(it) < last_start);
        first(job, "cut the data", gave_way.unwrap_or("")).expect("the job has been given a node")
    });
    assert_eq!(order, [bob, ann_first, ann_second]);
    let waited: Value = serde_json::from_slice(&waiter.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(waited["fingerprint"], cluster.reference("data/train --epochs 3", "reference"));
}

#[test]
fn a_sweep_is_validated_with_no_client_there_and_survives_a_restart() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB");
    // Several pieces, and more rows than a node scores at once.
    cluster.text("synth --rows 30000 --features 500 --classes 20 --out more");
    let first = cluster.submit("data/train --epochs 2 -C 0.5 --validation more/train");
    cluster.committed(first, 1);
    let second = cluster.submit(&format!("--data-of {first} --epochs 40 --validation more/train"));
    cluster.text("cluster down");
    cluster.up(3);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for job in [first, second] {
        let view = cluster.json(&format!("wait {job}"));
        let expected = cluster.json(&format!("evaluate {job} more/train"));
        let found = view["validation"]["done"].as_object().unwrap();
        assert!(found.iter().all(|(key, value)| expected[key] == *value), "{found:?} {expected}");
        let [submitted, ended] = ["submitted_at", "ended_at"].map(|it| view[it].as_u64().unwrap());
        assert!((now - 600..=now).contains(&submitted) && submitted <= ended, "{view}");
    }
    let jobs = cluster.json("jobs");
    assert_eq!(jobs["jobs"][0]["options"], serde_json::json!({ "C": 0.5, "epochs": 2 }));
    assert_eq!(jobs["jobs"][1]["sources"][0], format!("the data of job {first}"));
    let table = cluster.text("jobs");
    assert!(table.contains("top-1") && table.contains("C=0.5 epochs=2"), "{table}");

    std::fs::write(cluster.path("broken.svm"), "1 1:1\n2 2:oops\n").unwrap();
    let error = cluster.error(2, "submit data/train --epochs 1 --validation broken.svm --wait");
    assert!(error.contains("could not be validated: broken.svm:2"), "{error}");
    cluster.text(&format!("evaluate {} data/test.svm", second + 1));
}

#[test]
fn a_job_starts_from_a_model_of_an_earlier_recipe() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let saved = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests");
    std::os::unix::fs::symlink(saved, cluster.path("saved")).unwrap();
    let (data, parent) = ("format-2/table.csv", "format-2/table");
    let job = format!("saved/{data} --epochs 1 --warm-start saved/{parent}");
    let expected = cluster.json(&format!("train {job} --no-save"));
    let found = cluster.json(&format!("submit {job} --wait"));
    assert_eq!(found["fingerprint"], expected["fingerprint"]);
    let refusal = cluster.error(2, &format!("audit saved/{parent} saved/{data}"));
    assert!(refusal.contains("trained with an earlier recipe"), "{refusal}");
}

#[test]
fn a_job_starts_from_a_folder_that_it_no_longer_needs() {
    let cluster = Cluster::start(TINY, 3, "--memory 96MiB");
    cluster.text("train data/train --epochs 2 --out parent");
    let expected = cluster.json("train data/train --epochs 30 --warm-start parent --no-save");
    let first = cluster.submit("data/train --epochs 30 --warm-start parent");
    cluster.committed(first, 1);
    let second = cluster.submit(&format!("--data-of {first} --epochs 30 --warm-start parent"));
    std::fs::remove_dir_all(cluster.path("parent")).unwrap();
    cluster.text("cluster down");
    cluster.up(3);
    for job in [first, second] {
        assert_eq!(cluster.json(&format!("wait {job}"))["fingerprint"], expected["fingerprint"]);
    }
}

#[test]
fn every_command_takes_a_jobs_name_and_the_list_fits_a_terminal() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let long = "n".repeat(100);
    cluster.text("submit data/train --epochs 1 --name weekly --wait");
    let warm = "--warm-start weekly --validation data/test.svm";
    cluster.text(&format!("submit data/train --epochs 1 {warm} --name {long} --wait"));
    cluster.text(&format!("audit {long} data/train --warm-start weekly"));
    let running = cluster.submit("data/train --epochs 10000 --name weekly");

    let list = cluster.text("jobs");
    assert!(list.lines().all(|line| line.chars().count() <= 80), "{list}");
    assert!(list.contains("nnn…") && list.contains("top-1") && list.contains("weekly"), "{list}");

    for command in ["status", "keep", "cancel"] {
        assert_eq!(cluster.json(&format!("{command} weekly"))["job"], running, "{command}");
    }
    assert_eq!(cluster.json("events --job weekly")["events"][0]["job"], running);
    assert_eq!(cluster.json(&format!("wait {long}"))["job"], 2);
    assert!(cluster.error(2, "delete weekly").contains("2 jobs are called `weekly`"));
    assert_eq!(cluster.json(&format!("delete {long}"))["deleted"], 2);
}

#[test]
fn a_failed_job_is_reported_even_if_nobody_reads_stdout() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    std::fs::write(cluster.path("bad.svm"), "a 1:1\nb 2:x\n").unwrap();
    for line in ["submit bad.svm --wait --json", "wait 1"] {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        let output = cluster.command(line).stdout(closed_pipe).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{line}");
    }
}
