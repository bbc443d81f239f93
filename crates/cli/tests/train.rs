//! `rotamax train` as a process: its memory, its death, and what it says about bad input.

use std::{
    fs,
    io::{BufRead, BufReader, Read},
    process::{Command, Output, Stdio},
};

use serde_json::Value;
use tempfile::TempDir;

/// A folder with made-up data in `data/train`, in which commands are run.
struct Folder(TempDir);

impl Folder {
    fn with_data(shape: &str) -> Self {
        let folder = Self(TempDir::new().unwrap());
        folder.json(&format!("synth {shape} --out data"));
        folder
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        command.args(words.split_whitespace()).arg("--json").current_dir(self.0.path());
        command
    }

    fn json(&self, words: &str) -> Value {
        let output = self.command(words).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn entries(&self) -> usize {
        fs::read_dir(self.0.path()).unwrap().count()
    }
}

#[track_caller]
fn assert_refused(output: Output, status: i32, says: &str) {
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{stderr}");
    assert!(stderr.lines().last().is_some_and(|line| line.contains(says)), "{stderr}");
    assert!(output.stdout.is_empty());
}

#[test]
fn a_command_that_uses_no_cluster_refuses_the_flag_but_not_the_variable() {
    let folder = Folder::with_data("--rows 500 --features 100 --classes 4");
    for words in [
        "train data/train --no-save",
        "tune data/train --local --try C=1 --out tuned",
        "synth --rows 500 --features 100 --classes 4 --out more",
        "plan --rows 5000 --features 100 --classes 4 --nodes 3 --memory 1GiB",
    ] {
        for line in [format!("{words} --cluster absent"), format!("--cluster absent {words}")] {
            assert_refused(folder.command(&line).output().unwrap(), 2, "--cluster cannot apply");
        }
        let output = folder.command(words).env("ROTAMAX_CLUSTER", "absent").output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let named_twice = folder.command("cluster down --dir one --cluster other").output().unwrap();
    assert_refused(named_twice, 2, "--dir names the cluster already");
}

#[test]
fn an_infinite_penalty_is_refused_and_an_infinite_figure_can_be_read_back() {
    let folder = Folder::with_data("--rows 500 --features 100 --classes 2");
    let tiny = "--label-weight 0=1e-320 --label-weight 1=1e-320";
    let output = folder.command(&format!("train data/train -C 1 {tiny} --out model")).output();
    assert_refused(output.unwrap(), 2, "the penalty is infinite");

    folder.json("train data/train --epochs 1 --out model");
    let path = folder.0.path().join("model/manifest.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["losses"][0] = f64::INFINITY.into();
    let manifest: rotamax_model::Manifest = serde_json::from_value(manifest).unwrap();
    assert_eq!(manifest.losses, [f64::INFINITY]);
}

#[test]
fn it_keeps_to_its_memory_when_neither_data_nor_weights_fit() {
    train_within(64, "--exact");
}

/// Combining the parts of a split lap takes memory that the exact recipe does not need.
#[test]
fn it_keeps_to_its_memory_when_laps_are_split_and_the_data_does_not_fit() {
    train_within(96, "");
}

fn train_within(mebibytes: i64, recipe: &str) {
    // 102 MB of example blocks, and 30 million weights.
    let folder = Folder::with_data("--rows 400000 --features 60000 --classes 500");
    let job = format!("train data/train --epochs 2 --threads 4 {recipe}");
    let capped = run_within(&folder, &format!("{job} --out model"), mebibytes);
    assert_eq!(capped, Ok(folder.json(&format!("{job} --no-save"))["fingerprint"].take()));
}

/// Runs a command with this `--memory`, and checks its peak. Returns its fingerprint, or its exit
/// status if it fails.
#[expect(clippy::zombie_processes, reason = "wait4 reaps it")]
fn run_within(folder: &Folder, words: &str, mebibytes: i64) -> Result<Value, i32> {
    let mut capped = folder.command(&format!("{words} --memory {mebibytes}MiB"));
    let mut child = capped.stdout(Stdio::piped()).spawn().unwrap();
    let mut printed = String::new();
    child.stdout.take().unwrap().read_to_string(&mut printed).unwrap();
    // SAFETY: zeros are a valid `rusage`, and both pointers outlive the call.
    let (status, usage) = unsafe {
        let (mut status, mut usage) = (0, std::mem::zeroed::<libc::rusage>());
        assert!(libc::wait4(child.id() as i32, &mut status, 0, &mut usage) > 0);
        (libc::WEXITSTATUS(status), usage)
    };
    assert!(usage.ru_maxrss <= mebibytes << 10, "{words} took {} KiB", usage.ru_maxrss);
    if status != 0 {
        return Err(status);
    }
    Ok(serde_json::from_str::<Value>(&printed).unwrap()["fingerprint"].take())
}

#[test]
fn it_keeps_to_its_memory_whatever_its_files_hold() {
    let folder = Folder(TempDir::new().unwrap());
    let write = |name: &str, text: String| fs::write(folder.0.path().join(name), text).unwrap();
    let short = "cup\tred cup\npan\tblue pan\n".repeat(50);
    let with_text = |words: usize| format!("{short}cup\t{}\n", "a b c d ".repeat(words / 4));
    write("short.tsv", short.clone());
    write("long.tsv", with_text(500_000).repeat(8));
    write("huge.tsv", with_text(4_000_000));
    write("many.tsv", short.repeat(10_000));
    let job = |files| format!("train {files} --ngrams 2 --epochs 1 --threads 4 --no-save");

    // One of the long texts fits at a time.
    for files in ["long.tsv", "short.tsv --validation long.tsv"] {
        let expected = folder.json(&job(files))["fingerprint"].take();
        assert_eq!(run_within(&folder, &job(files), 128), Ok(expected));
    }
    for files in ["huge.tsv", "short.tsv --validation huge.tsv", "short.tsv --validation many.tsv"]
    {
        assert_eq!(run_within(&folder, &job(files), 128), Err(3), "{files}");
    }
}

#[test]
fn tune_keeps_to_its_memory_however_many_rows_are_held_out() {
    let folder = Folder(TempDir::new().unwrap());
    let rows = "cup\tred cup\npan\tblue pan\ncup\tblue\n".repeat(50);
    fs::write(folder.0.path().join("many.tsv"), rows.repeat(2500)).unwrap();
    fs::write(folder.0.path().join("short.tsv"), rows).unwrap();
    let sweep =
        "tune short.tsv --validation many.tsv --local --try epochs=1 --threads 2 --out model";
    let kept = folder.json(&format!("{sweep} --memory 8GiB"));
    assert_eq!(run_within(&folder, sweep, 96), Ok(kept["fingerprint"].clone()));
    assert_eq!(folder.json(&format!("{sweep} --memory 96MiB"))["trials"], kept["trials"]);
}

#[test]
fn tune_refuses_before_its_trials_if_none_could_be_trained_on_all_the_rows() {
    let folder = Folder(TempDir::new().unwrap());
    // A feature needs all four of its rows, so half of the rows have few of the features.
    let row = |row: u64| {
        let words = (0..20).map(|it| format!(" {it}x{}", row % 15_000));
        format!("{}\t{} only{row}\n", row % 2, String::from_iter(words))
    };
    fs::write(folder.0.path().join("rows.tsv"), String::from_iter((0..60_000).map(row))).unwrap();
    let tune = |axis: &str| {
        let options = "--ngrams 1 --hold-out 2 --epochs 1 --threads 1 --memory 96MiB --out model";
        let words = format!("tune rows.tsv --local --try {axis} {options}");
        let output = folder.command(&words).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (status, said) = tune("C=1,2 --min-count 4");
    assert_eq!(status, Some(3), "{said}");
    assert!(said.contains("give it more with --memory") && !said.contains("1 of 2"), "{said}");

    // The best trial may be one that fits.
    let (_, said) = tune("max-features=100,1000000 --min-count 4");
    let warning = said.find("if max_features=1000000 is the best");
    assert!(warning.is_some() && warning < said.find("1 of 2"), "{said}");
    assert!(!said.contains("if max_features=100 is"), "{said}");
}

#[test]
fn tune_refuses_a_parent_that_is_replaced_before_a_trial() {
    let folder = Folder::with_data("--rows 300 --features 100 --classes 9");
    folder.json("train data/train --epochs 1 --out parent");
    let pipe = folder.0.path().join("held-out");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let line = "tune data/train --local --validation held-out --warm-start parent --try C=1,2";
    let mut tune = folder.command(&format!("{line} --out model"));
    let tune = tune.stderr(Stdio::piped()).spawn().unwrap();
    // This waits until the sweep has read its training rows, and wants the held-out ones.
    let mut held_out = fs::File::create(&pipe).unwrap();
    folder.json("train data/train --epochs 2 --out parent");
    let mut rows = fs::File::open(folder.0.path().join("data/test.svm")).unwrap();
    std::io::copy(&mut rows, &mut held_out).unwrap();
    drop(held_out);
    let output = tune.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(2) && said.contains("was replaced"), "{said}");
}

#[test]
fn it_trains_where_proc_is_not_mounted() {
    let folder = Folder::with_data("--rows 300 --features 100 --classes 9");
    let job = "train data/train --out model";
    let script = format!("mount -t tmpfs none /proc && exec \"$0\" {job} --json");
    let mut hidden = Command::new("unshare");
    // SAFETY: it has no arguments, and cannot fail.
    hidden.args((unsafe { libc::geteuid() } != 0).then_some("--map-root-user"));
    hidden.args(["--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_rotamax")]);
    // The second run replaces the first one's model.
    for _ in 0..2 {
        let output = hidden.current_dir(folder.0.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["fingerprint"], folder.json("train data/train --no-save")["fingerprint"]);
    }
}

#[test]
fn a_killed_job_resumes() {
    let folder = Folder::with_data("--rows 20000 --features 3000 --classes 200");
    let job = "train data/train --epochs 60 --threads 2";
    let saving = format!("{job} --out model");
    let mut child = folder.command(&saving).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("epoch 2/")));
    let third = lines.next().unwrap().unwrap();
    assert!(third.contains("running loss"), "it must not pass for the model's loss: {third}");
    child.kill().unwrap();
    child.wait().unwrap();

    let resumed = folder.json(&saving);
    assert!(resumed["resumed_epoch"].as_u64() >= Some(2), "{resumed}");
    assert_eq!((&resumed["state"], &resumed["committed_epoch"]), (&"done".into(), &60.into()));
    assert_eq!(resumed["fingerprint"], folder.json(&format!("{job} --no-save"))["fingerprint"]);
    assert_eq!(folder.entries(), 2);
}

#[test]
fn bad_input_gets_one_clear_error_and_leaves_nothing() {
    let folder = Folder::with_data("--rows 300 --features 100 --classes 9");
    let refused = |name: &str, text: &str, words: &str, says: &str| {
        fs::write(folder.0.path().join("data").join(name), text).unwrap();
        let output = folder.command(&format!("train {words} --out model")).output().unwrap();
        assert_refused(output, 2, says);
        assert_eq!(folder.entries(), 1, "{words}");
    };
    let with_file = "data/train --config data/job.toml";
    refused("job.toml", "epochs = 2\nepoch = 3\n", with_file, "job.toml:2: unknown field `epoch`");
    refused("job.toml", "epochs = 2\nngrams = \"x\"\n", with_file, "job.toml:2: invalid type");
    refused("job.toml", "C = -1\n", with_file, "C is -1");
    refused("job.toml", "[label_weights]\nshoes = 2\n", with_file, "`shoes` has a weight");
    refused("job.toml", "recipe = 99\n", with_file, "not recipe 99");
    refused("a.svm", "0 1:1\n1 2:nan\n", "data/a.svm", "a.svm:2");
    refused("a.svm", "0 1:1\n", "data/a.svm", "two classes");
    refused("a.svm", "", "data/a.svm", "no rows");
    refused("a.svm", "0 1:1\n1 2:x\n", "data/train --validation data/a.svm", "a.svm:2");
}

#[test]
fn a_failed_write_leaves_the_old_model_and_nothing_else() {
    let folder = Folder::with_data("--rows 3000 --features 5000 --classes 40");
    let old = folder.json("train data/train --epochs 1 --out model");
    for epochs in [1, 3] {
        let limited = format!(
            "trap '' XFSZ; ulimit -f 40; exec \"$0\" train data/train --epochs {epochs} --seed 1 --out model"
        );
        let mut shell = Command::new("sh");
        shell.args(["-c", &limited, env!("CARGO_BIN_EXE_rotamax")]).current_dir(folder.0.path());
        assert_refused(shell.output().unwrap(), 1, "File too large");
        assert_eq!(folder.entries(), 2);
    }
    assert_eq!(
        folder.json("audit model data/train --blocks all")["fingerprint"],
        old["fingerprint"]
    );
    assert_refused(
        folder.command("audit model data/test.svm").output().unwrap(),
        4,
        "trained on data",
    );
}

#[test]
fn tune_warns_if_the_held_out_rows_are_mostly_copies() {
    let folder = tempfile::TempDir::new().unwrap();
    for (texts, warns) in [(100, true), (2000, false)] {
        let rows = (0..2000)
            .map(|row| format!("{}\tw{} v{}\n", row % 3, row % texts % 50, row % texts / 50));
        std::fs::write(folder.path().join("a.tsv"), String::from_iter(rows)).unwrap();
        let mut tune = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        tune.current_dir(&folder).args("tune a.tsv --local --try epochs=1 --out model".split(' '));
        let output = tune.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("19 others") == warns, "{said}");
    }
}

#[test]
fn a_log_that_cannot_be_written_stops_nothing() {
    let folder = Folder::with_data("--rows 300 --features 100 --classes 9");
    fs::write(folder.0.path().join("data/train/bad.svm"), "1 4:x\n").unwrap();
    let job = "train data/train --epochs 2 --max-bad-rows 1 --no-save";
    let full_disk = fs::File::create("/dev/full").unwrap();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    for log in [Stdio::from(full_disk), closed_pipe.into()] {
        let output = folder.command(job).stderr(log).output().unwrap();
        assert_eq!(output.status.code(), Some(0));
    }
}
