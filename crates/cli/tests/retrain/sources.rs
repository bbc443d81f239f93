//! Every way of getting the rows to the nodes gives the same data set.

use std::{
    fs::{self, File},
    os::{
        fd::AsRawFd,
        unix::fs::{OpenOptionsExt, symlink},
    },
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;

use crate::harness::{Cluster, MEDIUM, TINY, eventually, files_under};

fn joined_parts(cluster: &Cluster) -> String {
    let mut parts = files_under(&cluster.path("data/train"));
    parts.sort();
    parts.into_iter().map(|part| fs::read_to_string(part).unwrap()).collect()
}

#[test]
fn streamed_shared_and_stored_data_give_the_same_model() {
    let cluster = Cluster::start(MEDIUM, 3, "--memory 96MiB --data-root data");
    let reference = cluster.reference("data/train --epochs 1", "reference");
    fs::write(cluster.path("whole.svm"), joined_parts(&cluster)).unwrap();
    let gzip = Command::new("gzip").args(["-1", "-k"]).arg(cluster.path("whole.svm")).status();
    assert!(gzip.unwrap().success());

    for data in ["data/train", "whole.svm", "whole.svm.gz", "data/train --shared", "--data-of 1"] {
        let done = cluster.json(&format!("submit {data} --epochs 1 --wait"));
        assert_eq!(done["fingerprint"], reference, "{data}");
    }
    let mut piped = cluster.command("submit - --epochs 1 --wait --json");
    let piped = piped.stdin(File::open(cluster.path("whole.svm")).unwrap()).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&piped.stdout).unwrap()["fingerprint"], reference);

    // The data outlives the job that brought it.
    for job in 1..=5 {
        cluster.text(&format!("delete {job}"));
    }
    assert_eq!(cluster.json("submit --data-of 6 --epochs 1 --wait")["fingerprint"], reference);
}

#[test]
fn a_broken_line_is_named_by_its_file_and_number() {
    let cluster = Cluster::start(MEDIUM, 2, "--memory 96MiB --data-root data");
    let text = joined_parts(&cluster);
    let mut lines: Vec<&str> = text.lines().collect();
    lines[54_320] = "7 3:oops";
    fs::write(cluster.path("data/broken.svm"), lines.join("\n")).unwrap();
    for how in ["", "--shared"] {
        let error = cluster.error(2, &format!("submit data/broken.svm {how}"));
        assert!(error.contains("data/broken.svm:54321:"), "{error}");
    }
    assert_eq!(cluster.json("status 1")["state"], "failed");
    fs::write(cluster.path("empty.svm"), "").unwrap();
    cluster.error(2, "submit empty.svm");
    cluster.error(2, "submit data/nowhere --shared");
}

#[test]
fn nodes_read_only_under_their_data_roots() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB --data-root data/train");
    symlink(cluster.path("data/test.svm"), cluster.path("data/train/link.svm")).unwrap();
    for path in ["data/test.svm", "data/train/../test.svm", "data/train/link.svm", "data/train"] {
        let error = cluster.error(2, &format!("submit {path} --shared"));
        assert!(error.contains("data root"), "{path}: {error}");
    }
}

#[test]
fn each_node_contributes_its_own_parts() {
    let cluster = Cluster::start(TINY, 1, "--memory 96MiB");
    // Each node is started in another folder, so one path shows each of them different files.
    let disks = [".", "disk-1", "disk-2"].map(|name| cluster.path(name));
    for (node, disk) in disks.iter().enumerate() {
        fs::create_dir_all(disk.join("week")).unwrap();
        let mut up = cluster.command(&format!("cluster up --nodes {}", node + 1));
        assert!(up.current_dir(disk).output().unwrap().status.success());
    }
    let reference = cluster.reference("data/train --epochs 2", "reference");
    let own = |node: usize, part: usize| disks[node].join(format!("week/part-{part:05}.svm"));
    let give = |node: usize, part: usize| {
        fs::copy(cluster.path(&format!("data/train/part-{part:05}.svm")), own(node, part)).unwrap();
    };
    let submit = "submit /proc/self/cwd/week --local-parts 5 --epochs 2 --wait";

    for (node, part) in [(0, 0), (0, 3), (1, 1), (1, 4)] {
        give(node, part);
    }
    let missing = cluster.error(2, submit);
    assert!(missing.contains('4') && missing.contains('5'), "{missing}");

    give(2, 1);
    let repeated = cluster.error(2, submit);
    assert!(repeated.contains("part-00001.svm"), "{repeated}");

    fs::remove_file(own(2, 1)).unwrap();
    give(2, 2);
    let with_key = format!("{submit} --key week");
    let done = cluster.json(&with_key);
    assert_eq!(done["fingerprint"], reference);

    // A repeat looks at the parts on every machine.
    give(1, 4);
    assert_eq!(cluster.json(&with_key)["job"], done["job"]);
    fs::copy(own(0, 0), own(1, 4)).unwrap();
    assert!(cluster.error(2, &with_key).contains("the key belongs to job"));
}

#[test]
fn each_node_scores_its_own_parts() {
    let cluster = Cluster::start(TINY, 1, "--memory 192MiB");
    let disks = [".", "disk-1"].map(|name| cluster.path(name));
    for part in 0..5 {
        let (name, folder) = (format!("part-{part:05}.svm"), disks[part % 2].join("week"));
        fs::create_dir_all(&folder).unwrap();
        fs::copy(cluster.path("data/train").join(&name), folder.join(name)).unwrap();
    }
    let mut up = cluster.command("cluster up --nodes 2");
    assert!(up.current_dir(&disks[1]).output().unwrap().status.success());
    cluster.text("submit data/train --epochs 1 --wait");
    let rows = "1 /proc/self/cwd/week --local-parts";
    assert!(cluster.error(2, &format!("evaluate {rows} 6")).contains('6'));
    let expected = cluster.json("evaluate 1 data/train");
    assert_eq!(cluster.json(&format!("evaluate {rows} 5"))["log_loss"], expected["log_loss"]);

    // The answers go to one folder that both machines see, or to a folder on each.
    cluster.text(&format!("predict {rows} 5 --out together"));
    cluster.text(&format!("predict {rows} 5 --local-answers --out /proc/self/cwd/apart"));
    let parts = |folders: &[&str]| {
        let files = folders.iter().flat_map(|folder| {
            assert!(cluster.path(folder).join("_SUCCESS").exists());
            files_under(&cluster.path(folder))
        });
        let named = files
            .filter(|file| !file.ends_with("_SUCCESS"))
            .map(|file| (file.file_name().unwrap().to_owned(), fs::read(file).unwrap()));
        let mut parts: Vec<_> = named.collect();
        parts.sort();
        Vec::from_iter(parts.into_iter().map(|(_, bytes)| bytes))
    };
    assert!(parts(&["together"]).len() > 1);
    assert!(parts(&["together"]) == parts(&["apart", "disk-1/apart"]));
}

#[test]
fn the_nodes_of_one_machine_share_its_parts() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB --set node-0:host=a --set node-1:host=a");
    // The third node is on another machine, and is started where the path shows it nothing.
    fs::create_dir(cluster.path("elsewhere")).unwrap();
    let mut up = cluster.command("cluster up --nodes 3");
    assert!(up.current_dir(cluster.path("elsewhere")).output().unwrap().status.success());
    let done = cluster.json("submit /proc/self/cwd/data/train --local-parts 5 --epochs 2 --wait");
    assert_eq!(done["fingerprint"], cluster.reference("data/train --epochs 2", "reference"));
}

/// Lines of `label<TAB>text` whose labels start with `prefix`.
fn labelled_lines(prefix: &str, rows: usize) -> String {
    let line = |row| format!("{prefix}{}\tword{} other{} red mug\n", row % 3, row % 6, row % 101);
    (0..rows).map(line).collect()
}

#[test]
fn local_parts_have_the_order_and_the_format_that_train_gives_them() {
    let cluster = Cluster::start(TINY, 1, "--memory 96MiB");
    // Each node is started in another folder, so one path shows each of them different files.
    for folder in ["in/a", "in/z", "disk/in/a", "disk/in/z", "all/in/a", "all/in/z"] {
        fs::create_dir_all(cluster.path(folder)).unwrap();
    }
    let mut up = cluster.command("cluster up --nodes 2");
    assert!(up.current_dir(cluster.path("disk")).output().unwrap().status.success());
    let (plain, without_evidence) = (labelled_lines("c", 100), "c0\t\nc1\t\n".to_owned());
    for (disk, name, text) in [
        (".", "a/part-1", &plain),
        (".", "z/part-2", &labelled_lines("d", 100)),
        ("disk", "a/part-3", &without_evidence),
        ("disk", "z/part-4", &without_evidence),
    ] {
        for disk in [disk, "all"] {
            fs::write(cluster.path(&format!("{disk}/in/{name}")), text).unwrap();
        }
    }
    let paths = |top: &str| format!("{top}/in/a {top}/in/a/../z --epochs 1");
    let done = cluster.json(&format!("submit {} --local-parts 4 --wait", paths("/proc/self/cwd")));
    assert_eq!(done["fingerprint"], cluster.reference(&paths("all"), "reference"));
}

#[test]
fn stored_data_serves_only_a_job_that_would_have_read_it_in_the_same_way() {
    let cluster = Cluster::start(TINY, 2, "--memory 256MiB");
    fs::write(cluster.path("rows.txt"), labelled_lines("c", 500)).unwrap();
    let run = |job: &str| cluster.json(&format!("submit {job} --epochs 1 --wait"));
    let (first, _) = (run("rows.txt"), run("rows.txt --ngrams 1 --min-count 5"));
    let repeated = run(&format!("--data-of 1 {}", first["chosen_features"].as_str().unwrap()));
    assert_eq!(repeated["fingerprint"], first["fingerprint"]);

    let refusal = cluster.error(2, "submit --data-of 1 --warm-start 2");
    assert!(refusal.starts_with("--ngrams, given or taken from the parent, cannot"), "{refusal}");
    for job in [1, 2] {
        let stored = run(&format!("--data-of {job} --warm-start {job}"));
        assert_eq!(
            stored["fingerprint"],
            run(&format!("rows.txt --warm-start {job}"))["fingerprint"]
        );
    }
}

#[test]
fn held_out_files_that_are_cut_are_scored_as_evaluate_scores_them() {
    let cluster = Cluster::start(TINY, 2, "--memory 256MiB");
    let (header, lines) = ("kind\ttitle\n", labelled_lines("c", 50_000));
    fs::write(cluster.path("rows.tsv"), header.to_owned() + &labelled_lines("c", 500)).unwrap();
    fs::write(cluster.path("lines.txt"), &lines).unwrap();
    fs::write(cluster.path("table.tsv"), header.to_owned() + &lines).unwrap();
    let expected =
        |job: &Value| cluster.json(&format!("evaluate {} lines.txt table.tsv", job["job"]));
    for job in ["rows.tsv --label-column kind --text-column title", "--data-of 1"] {
        let held_out = "--validation lines.txt --validation table.tsv";
        let done = cluster.json(&format!("submit {job} {held_out} --epochs 1 --wait"));
        assert_eq!(done["validation"]["done"]["rows"], 100_000);
        assert_eq!(done["validation"]["done"]["log_loss"], expected(&done)["log_loss"]);
    }
}

/// A lease on a file holds up whoever opens it for 45 s, as a lost NFS server does for ever.
fn make_hang(path: &Path) -> File {
    const F_SETSIG: libc::c_int = 10;
    fs::write(path, "1 1:1\n2 2:1\n").unwrap();
    let file = File::options().read(true).write(true).open(path).unwrap();
    // The holder of a lease is sent a signal, and this one is ignored by default.
    for (command, value) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_WRLCK)] {
        // SAFETY: the descriptor is open, and both commands take an integer.
        let is_set = || unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
        // No lease is granted while a child that another test has just forked still has the file open.
        eventually(|| is_set().then_some(()).ok_or(std::io::Error::last_os_error().to_string()));
    }
    file
}

#[test]
fn a_source_file_that_hangs_stops_no_other_job() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB --threads 1");
    let mut leases = Vec::new();
    for job in 1..=24 {
        leases.push(make_hang(&cluster.path(&format!("hung-{job}.svm"))));
        let mut submit = cluster.command(&format!("submit hung-{job}.svm --shared"));
        let mut submit = submit.stderr(Stdio::null()).spawn().unwrap();
        let status = || cluster.command(&format!("status {job}")).output().unwrap().status;
        eventually(|| status().success().then_some(()).ok_or("it is not submitted".into()));
        submit.kill().and_then(|()| submit.wait()).unwrap();
        // The last few are left to hang.
        if job <= 20 {
            cluster.text(&format!("cancel {job}"));
        }
    }
    cluster.text("submit data/train --epochs 1 --wait");
    assert!(cluster.json("status 24")["state"] != "done", "the leases have run out");
    // Nodes whose threads were all stuck would have gone on too, once the first lease had run out.
    let first =
        File::options().read(true).custom_flags(libc::O_NONBLOCK).open(cluster.path("hung-1.svm"));
    assert!(first.is_err(), "the job waited until the first file stopped hanging");
    drop(leases);
    cluster.text("submit data/train --shared --epochs 1 --wait");
}

#[test]
fn a_shared_path_may_climb_out_of_the_working_folder() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB --threads 1 --data-root data");
    fs::create_dir(cluster.path("work")).unwrap();
    let mut submit = cluster.command("submit ../data/train --shared --epochs 1 --wait");
    let output = submit.current_dir(cluster.path("work")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn an_archive_and_a_jobs_files_are_kept_apart_whichever_comes_first() {
    let cluster = Cluster::start(TINY, 2, "--memory 64MiB --data-root .");
    let submit = "submit data/train --shared --epochs 1 --wait";
    cluster.text("policy --archive data/train/early");
    assert!(cluster.error(2, submit).contains("it holds the archive"));
    // No listing enters a hidden folder.
    cluster.text("policy --archive data/train/.models");
    cluster.text(submit);
    for folder in ["data/train/late", "data/train"] {
        let error = cluster.error(2, &format!("policy --archive {folder}"));
        assert!(error.contains("which job 1 reads"), "{error}");
        assert!(!cluster.path(folder).join(".rotamax-archive").exists());
    }
    assert!(!cluster.path("data/train/late").exists());
    cluster.text("policy --archive data/trained");
    cluster.text(submit);
}
