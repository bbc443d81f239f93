//! A command removes or replaces only what rotamax wrote, or what the user named as the output.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::{BufRead, BufReader, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use tempfile::TempDir;

/// A folder with `data`, and with the `model` and the `model.rmx` that it gives.
struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = Self(TempDir::new().unwrap());
        folder.run("synth --listings --rows 600 --classes 8 --out data");
        folder.run(&format!("{TRAIN} --out model"));
        folder.run("compact model --out model.rmx");
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        command.args(line.split_whitespace()).current_dir(&self.0).env_remove("ROTAMAX_CLUSTER");
        command.env("RAYON_NUM_THREADS", "2");
        command
    }

    #[track_caller]
    fn run(&self, line: &str) {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Checks that the command, whose stdin is the test rows, is refused and changes no file.
    #[track_caller]
    fn refuses(&self, line: &str, says: &str) {
        let (before, stdin) = (files(self.0.path()), File::open(self.path("data/test.csv")));
        let output = self.command(line).stdin(stdin.unwrap()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(says), "{line}: {said}");
        assert!(files(self.0.path()) == before, "{line}");
    }
}

const TRAIN: &str = "train data/train --label-column category --text-column title --epochs 2";

fn files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

#[test]
fn no_output_replaces_an_input() {
    let folder = Folder::new();
    symlink("model.rmx", folder.path("link.csv")).unwrap();
    fs::create_dir(folder.path("links")).unwrap();
    symlink("../data/test.csv", folder.path("links/test.csv")).unwrap();
    symlink("../data/train", folder.path("links/train")).unwrap();
    for line in [
        "predict model data/train --out data/train/part-00000.csv",
        "predict model data/train --out data/train/answers.parquet",
        "predict model links --out data/test.csv",
        "predict model links --out data/train/answers.csv",
        &format!("{TRAIN} --out data/train/model"),
        &format!("{TRAIN} --out other --keep-epochs data/train/epochs"),
        "promote model data/train/store --test data/train --first",
        "predict model - --out data/test.csv",
        "predict model.rmx data/test.csv --out link.csv",
        "predict model data/test.csv --out model/answers.csv",
        "compare model model.rmx data/test.csv --html data/test.csv",
        "compare model model.rmx --html model.rmx",
        "compare model model.rmx --html model/manifest.json",
        "compact model.rmx --prune 0.5 --out model.rmx",
    ] {
        folder.refuses(line, "which is being read");
    }
    (0..2).for_each(|_| folder.run("predict model data/train --out data/train/_answers.csv"));
}

#[test]
fn a_warm_start_never_keeps_an_epoch_in_place_of_its_parent() {
    let folder = Folder::new();
    folder.run(&format!("{TRAIN} --keep-epochs kept"));
    folder.refuses(&format!("{TRAIN} --keep-epochs kept --warm-start kept/epoch-2"), "epoch-2");
    folder.run(&format!("{TRAIN} --warm-start model --out model"));
}

#[test]
fn only_its_own_files_are_removed_from_a_work_folder() {
    let folder = Folder::new();
    for name in [".model.resume", ".model.partial"] {
        symlink("data", folder.path(name)).unwrap();
        folder.refuses(&format!("{TRAIN} --out model"), name);
        fs::remove_file(folder.path(name)).unwrap();

        fs::create_dir_all(folder.path(name).join("notes")).unwrap();
        symlink("../data", folder.path(name).join(".checkpoint.partial")).unwrap();
        folder.run(&format!("{TRAIN} --out model"));
        assert!(folder.path(name).join("notes").exists() && folder.path("data/train").exists());
    }
}

#[test]
fn no_connection_file_is_replaced_by_a_new_clusters() {
    let folder = Folder::new();
    fs::write(folder.path("data/connection.toml"), "the only key").unwrap();
    folder.refuses("credentials --out data --etcd e:1 --nodes n:1", "connection.toml");
}

#[test]
fn an_output_keeps_the_permissions_of_the_one_that_it_replaces() {
    let folder = Folder::new();
    let predict = "predict model data/test.csv --out answers.csv";
    folder.run(predict);
    let modes = [
        ("model", 0o710),
        ("model/words.json", 0o600),
        ("model.rmx", 0o640),
        ("answers.csv", 0o600),
    ];
    for (name, mode) in modes {
        fs::set_permissions(folder.path(name), Permissions::from_mode(mode)).unwrap();
    }
    for line in [&format!("{TRAIN} --out model"), "compact model --out model.rmx", predict] {
        folder.run(line);
    }
    for (name, mode) in modes {
        assert_eq!(folder.path(name).metadata().unwrap().mode() & 0o777, mode, "{name}");
    }
}

#[test]
fn a_killed_command_leaves_nothing_once_it_has_run_again() {
    let folder = Folder::new();
    let tune = format!("{} --parallel 1 --out out/best", TRAIN.replacen("train", "tune", 1));
    let mut child = folder.command(&tune).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stderr.take().unwrap()).lines().next();
    child.kill().unwrap();
    child.wait().unwrap();
    folder.run(&tune);

    let mut predict = folder.command("predict model - --out out/answers.csv");
    let mut child = predict.stdin(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so the command is at work when it has all been written.
    let rows = fs::read(folder.path("data/train/part-00000.csv")).unwrap();
    let header = rows.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    let rows = [&rows[..header], &rows[header..].repeat(20)].concat();
    child.stdin.as_mut().unwrap().write_all(&rows).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    folder.run("predict model data/test.csv --out out/answers.csv");
    assert_eq!(fs::read_dir(folder.path("out")).unwrap().count(), 2);
}

#[test]
fn a_compact_file_may_be_overwritten_while_it_answers() {
    let folder = Folder::new();
    let mut predict = folder.command("predict model.rmx -");
    let mut child = predict.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut answers = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut ask = |text: &str| {
        child.stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
        answers.next().map(Result::unwrap)
    };
    let first = ask("title,brand\nred mug,x\n").unwrap();
    fs::write(folder.path("model.rmx"), "").unwrap();
    assert_eq!(ask("red mug,x\n"), Some(first));
    assert!(child.wait().unwrap().success());
}
