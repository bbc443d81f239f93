//! What a second submission with a job's `--key` gets.

use std::{fs, process::Stdio};

use crate::harness::{Cluster, TINY};

/// Writes a folder with one file. `changed` swaps one label in its middle, and keeps its size.
fn export(cluster: &Cluster, folder: &str, changed: bool) {
    let line = |row: u32| {
        let label = (row + u32::from(changed && row == 7777)) % 3;
        format!("{label} {}:1 {}:0.5\n", 1 + row % 3, 10 + row % 89)
    };
    fs::create_dir_all(cluster.path(folder)).unwrap();
    fs::write(cluster.path(folder).join("rows.svm"), String::from_iter((0..20_000).map(line)))
        .unwrap();
}

#[test]
fn the_same_key_gives_the_same_job_even_after_a_restart() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    let submit = |more: &str| cluster.submit(&format!("data/train --epochs 1 {more}"));
    let first = submit("--user ann --key week-1");
    assert_eq!(submit("--user ann --key week-1"), first);
    cluster.text("cluster down");
    cluster.up(2);
    assert_eq!(submit("--user ann --key week-1"), first);
    assert_ne!(submit("--user bob --key week-1"), first);
    assert_ne!(submit("--user ann"), first);
    assert_eq!(cluster.json("jobs")["jobs"].as_array().unwrap().len(), 3);
}

#[test]
fn a_key_gives_its_job_for_the_same_rows_and_is_refused_for_any_others() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    for (key, source) in ["week", "week --shared"].into_iter().enumerate() {
        let line = format!("{source} --epochs 1 --key {key} --wait");
        export(&cluster, "week", false);
        let job = cluster.submit(&line);
        assert_eq!(cluster.submit(&line), job);
        export(&cluster, "week", false);
        assert_eq!(cluster.submit(&line), job, "{source}: the same rows were written again");

        let assert_refused = || {
            let refusal = cluster.error(2, &format!("submit {line}"));
            assert!(refusal.contains(&format!("the key belongs to job {job}")), "{refusal}");
        };
        fs::write(cluster.path("week/more.svm"), "1 2:1\n").unwrap();
        assert_refused();
        fs::remove_file(cluster.path("week/more.svm")).unwrap();
        export(&cluster, "week", true);
        assert_refused();
    }
    assert_eq!(cluster.json("jobs")["jobs"].as_array().unwrap().len(), 2);
}

#[test]
fn a_key_is_refused_with_other_options() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let parent = cluster.submit("data/train --epochs 2 --keep-epochs --wait");
    cluster.submit("data/train --epochs 1 --key week");
    for (more, named) in [
        ("--epochs 2", "`epochs`"),
        ("--epochs 1 --max-bad-rows 3", "`max_bad_rows`"),
        ("--epochs 1 --keep-epochs", "--keep-epochs"),
        ("--epochs 1 --validation data/test.svm", "--validation"),
        ("--epochs 1 --shared", "other data"),
        (&format!("--epochs 1 --warm-start {parent}"), "--warm-start"),
    ] {
        let refusal = cluster.error(2, &format!("submit data/train --key week {more}"));
        assert!(refusal.contains(named), "{more}: {refusal}");
    }
    let child = |epoch| format!("data/train --epochs 1 --key child --warm-start {parent}@{epoch}");
    assert_eq!(cluster.submit(&child(1)), cluster.submit(&child(1)));
    cluster.error(2, &format!("submit {}", child(2)));
}

#[test]
fn a_name_in_a_repeat_means_the_job_that_it_meant_at_first() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let first = cluster.submit("data/train --epochs 1 --name weekly --wait");
    let line = "--data-of weekly --warm-start weekly --epochs 1 --name weekly --key next --wait";
    let second = cluster.submit(line);
    assert_eq!(cluster.submit(line), second);
    cluster.text(&format!("delete {first}"));
    assert_eq!(cluster.submit(line), second);
}

#[test]
fn another_jobs_name_is_refused_even_if_the_first_input_has_been_deleted() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    cluster.submit("data/train --epochs 1 --name broken --wait");
    cluster.submit("data/train --epochs 2 --name repaired --wait");
    let lines = ["--epochs 1 --key a --data-of", "data/train --epochs 1 --key b --warm-start"];
    let jobs = lines.map(|line| cluster.submit(&format!("--wait {line} broken")));
    cluster.text("delete broken");
    for (line, job) in lines.into_iter().zip(jobs) {
        let error = cluster.error(2, &format!("submit {line} repaired"));
        assert!(error.contains("the key belongs to job"), "{error}");
        assert_eq!(cluster.submit(&format!("{line} broken")), job);
    }
}

#[test]
fn an_option_that_a_repeat_leaves_out_is_noticed_without_the_parent() {
    let cluster = Cluster::start(TINY, 2, "--memory 96MiB");
    fs::write(cluster.path("rows.tsv"), "cup\tred cup\nmug\tblue mug\n".repeat(20)).unwrap();
    cluster.submit("rows.tsv --epochs 1 --name parent --wait");
    let line = "rows.tsv --epochs 1 --key week --warm-start parent --wait";
    let job = cluster.submit(&format!("{line} --min-count 3"));
    cluster.text("delete parent");
    assert_eq!(cluster.submit(&format!("{line} --min-count 3")), job);
    assert!(cluster.error(2, &format!("submit {line}")).contains("`min_count`"));
}

#[test]
fn a_repeat_reads_its_pipe_and_compares_it() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let submit = |changed| {
        export(&cluster, "week", changed);
        let rows = fs::File::open(cluster.path("week/rows.svm")).unwrap();
        let mut command = cluster.command("submit - --epochs 1 --key piped");
        command.stdin(rows).stdout(Stdio::null()).stderr(Stdio::null()).status().unwrap().code()
    };
    assert_eq!([false, false, true].map(submit), [0, 0, 2].map(Some));
    assert_eq!(cluster.json("jobs")["jobs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_failed_job_gives_up_its_key_unless_the_repeat_must_fail_too() {
    let cluster = Cluster::start(TINY, 2, "--memory 128MiB");
    let jobs = || cluster.json("jobs")["jobs"].as_array().unwrap().len();

    let shared = "late --shared --epochs 1 --key shared --wait";
    cluster.error(2, &format!("submit {shared}"));
    export(&cluster, "late", false);
    assert_eq!([cluster.submit(shared), cluster.submit(shared)], [2, 2]);

    let uploaded = "broken.svm --epochs 1 --key uploaded --wait";
    fs::write(cluster.path("broken.svm"), "0 1:1\n1 2:x\n").unwrap();
    let errors = [(); 2].map(|()| cluster.error(2, &format!("submit {uploaded}")));
    assert_eq!((&errors[0], jobs()), (&errors[1], 3));
    fs::write(cluster.path("broken.svm"), "0 1:1\n1 2:1\n").unwrap();
    assert_eq!([cluster.submit(uploaded), cluster.submit(uploaded)], [4, 4]);

    let refused = "data/train --shared --epochs 1 --replicas 3 --key refused --wait";
    (0..2).for_each(|_| drop(cluster.error(3, &format!("submit {refused}"))));
    assert_eq!(jobs(), 5);
    cluster.up(3);
    assert_eq!(cluster.submit(refused), 6);
}
