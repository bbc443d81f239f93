//! What `predict`, `evaluate` and `compare` print, and how they fail.

use std::{
    fmt::Write,
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    os::fd::AsRawFd,
    path::Path,
    process::{Command, Stdio},
};

use rotamax_algorithm::{ClassOrder, Config, LANES, Schedule};
use rotamax_ingest::{IngestOptions, ingest};
use rotamax_model::ModelWriter;
use tempfile::TempDir;

/// A folder with two models that were written by hand, so that no recipe can change their answers.
fn shop() -> TempDir {
    let folder = TempDir::new().unwrap();
    let test = "cup 0:1\ncup 0:0.5 1:0.25\nmug 1:1 77:3\npot 2:1\nurn 2:1\n";
    for (name, text) in [("test.svm", test), ("bare.svm", "0:1 1:1\n"), ("empty.svm", "")] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    write_model(folder.path(), "old", "cup 0:1\nmug 1:1\npot 2:1\n");
    write_model(folder.path(), "new", "cup 0:1\nmug 1:1\nurn 2:1\n");
    folder
}

/// Index `i` adds 2 to the score of class `i`.
fn write_model(folder: &Path, name: &str, rows: &str) {
    fs::write(folder.join("rows.svm"), rows).unwrap();
    let data = ingest(&[folder.join("rows.svm")], &IngestOptions::default()).unwrap();
    // With a tiny step the weights are stored finely.
    let config = Config { exact: true, c: Some(10.0), step: Some(1e-6), ..Config::default() };
    let (catalogue, stats) = (data.catalogue(), data.catalogue().stats());
    let order = ClassOrder::of_blocks(stats, [&*data.block(0).unwrap()]).unwrap();
    let schedule = Schedule::new(&config, stats, &order, &[]).unwrap();
    let rows = schedule.classes_of(0).iter().enumerate().map(|(lane, &class)| {
        let mut weights = [0.0; LANES];
        weights[lane] = 2.0;
        (catalogue.feature_of(class.into()).unwrap(), weights)
    });
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|&(feature, _)| feature);
    let block = schedule.inherited_block(0, rotamax_algorithm::Calibration::NONE, &[0.0; 3], rows);
    let out = folder.join(name);
    let writer = ModelWriter::create(&out, &config, &schedule, catalogue, data.hash()).unwrap();
    writer.write_block(&block).unwrap();
    writer.commit(&[]).unwrap();
}

fn rotamax(folder: &TempDir, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rotamax"));
    command.args(line.split_whitespace()).current_dir(folder).env_remove("ROTAMAX_CLUSTER");
    command
}

fn assert_transcript(name: &str, folder: &TempDir, lines: &[&str]) {
    let mut transcript = String::new();
    for line in lines {
        let output = rotamax(folder, line).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
        let status = output.status.code().unwrap();
        writeln!(transcript, "$ rotamax {line}\n{stdout}{stderr}[exit {status}]\n").unwrap();
    }
    let hashes = [(r"\b[0-9a-f]{64}\b", "[hash]"), (r"\b[0-9a-f]{12}\b", "[   hash   ]")];
    insta::with_settings!({ filters => hashes }, { insta::assert_snapshot!(name, transcript) });
}

#[test]
fn answers() {
    let folder = shop();
    let lines = [
        "predict old test.svm bare.svm",
        "predict old test.svm --top 1 --json",
        "predict old empty.svm --json",
        "evaluate old test.svm",
        "evaluate old test.svm --json",
        "compare old old",
        "compare old new test.svm --html report.html",
    ];
    assert_transcript("answers", &folder, &lines);
    let page = fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert!(page.contains("The models differ") && page.ends_with("</html>"));
}

#[test]
fn explanations_and_compact_files() {
    let folder = shop();
    let lines = [
        "predict old test.svm --top 2 --explain",
        "predict old bare.svm --top 1 --explain --json",
        "evaluate old test.svm --per-class",
        "compact old --out small --prune 1",
        "compact old --out test.svm",
        "predict test.svm test.svm",
        "compare old old --format tsv",
    ];
    assert_transcript("explanations", &folder, &lines);
    assert!(rotamax(&folder, "compact old --out small").output().unwrap().status.success());
    let lines = [
        "predict small test.svm --top 1",
        "compare old small",
        "compare small small",
        "predict small test.svm --memory 1GiB",
    ];
    assert_transcript("compact", &folder, &lines);
}

#[test]
fn each_line_from_a_pipe_is_answered_before_the_next_is_sent() {
    let folder = shop();
    for (options, header_lines) in [("", 0), ("--json", 1)] {
        let mut command = rotamax(&folder, &format!("predict old - --top 1 {options}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut stdin, stdout) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        let (sender, answers) = std::sync::mpsc::channel();
        let lines = BufReader::new(stdout).lines().skip(header_lines);
        std::thread::spawn(move || lines.map(Result::unwrap).try_for_each(|it| sender.send(it)));
        for (row, label) in [("2:1\n", "pot"), ("0:1\n", "cup"), ("1:1\n", "mug")] {
            std::io::Write::write_all(&mut stdin, row.as_bytes()).unwrap();
            let answer = answers.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
            assert!(answer.contains(label), "{answer}");
        }
        std::io::Write::write_all(&mut stdin, b"1:nan\n").unwrap();
        assert_eq!(child.wait().unwrap().code(), Some(2));
    }
}

#[test]
fn errors() {
    let folder = shop();
    fs::write(folder.path().join("broken.svm"), "cup 0:1\nmug 1:nan\n").unwrap();
    fs::write(folder.path().join("strangers.svm"), "vase 0:1\n").unwrap();
    fs::write(folder.path().join("new/weights/blocks-0.bin"), "junk").unwrap();
    let lines = [
        "predict absent test.svm",
        "predict . test.svm",
        "predict new test.svm --json",
        "predict old broken.svm",
        "predict old test.svm --memory 1MiB",
        "evaluate old bare.svm",
        "evaluate old empty.svm",
        "evaluate old strangers.svm",
        "compare old old -",
        "compare old old --html /dev/full",
    ];
    assert_transcript("errors", &folder, &lines);
}

#[test]
fn a_closed_pipe_is_quiet_and_a_full_disk_is_not() {
    let folder = shop();
    fs::write(folder.path().join("many.svm"), "0:1\n".repeat(100_000)).unwrap();
    let predict = || rotamax(&folder, "predict old many.svm");

    let mut child = predict().stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(0), &[][..]));

    let output = predict().stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(3));
}

/// A command's output, and the most memory that it held.
#[expect(clippy::zombie_processes, reason = "`wait4` waits for it")]
fn measured(mut command: Command) -> (String, i64) {
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let printed = std::io::read_to_string(child.stdout.take().unwrap()).unwrap();
    let mut status = 0;
    // SAFETY: zeros are a valid `rusage`, and both pointers are to locals.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::wait4(child.id() as i32, &mut status, 0, &mut usage);
        usage
    };
    assert_eq!(status, 0);
    (printed, usage.ru_maxrss << 10)
}

#[test]
fn the_memory_budget_holds_when_the_weights_do_not_fit() {
    let folder = TempDir::new().unwrap();
    measured(rotamax(&folder, "synth --rows 100000 --features 20000 --classes 2000 --out data"));
    measured(rotamax(&folder, "train data/train --exact --epochs 1 --threads 4 --out model"));
    let evaluate = "evaluate model data/train --json --threads 4";
    let (free, free_peak) = measured(rotamax(&folder, evaluate));
    let (capped, capped_peak) = measured(rotamax(&folder, &format!("{evaluate} --memory 48MiB")));
    assert!(capped_peak <= 48 << 20 && free_peak > 64 << 20, "{capped_peak}, {free_peak}");
    assert_eq!(capped, free);
}

#[test]
fn a_server_whose_log_cannot_be_written_goes_on_reloading() {
    let folder = shop();
    let compact = |model: &str| {
        let line = format!("compact {model} --out served.rmx --json");
        let report = rotamax(&folder, &line).output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&report).unwrap()["fingerprint"].to_string()
    };
    let (_unread, mut full_pipe) = std::io::pipe().unwrap();
    // SAFETY: this request takes no pointer.
    let capacity = unsafe { libc::fcntl(full_pipe.as_raw_fd(), libc::F_GETPIPE_SZ) };
    std::io::Write::write_all(&mut full_pipe, &vec![b'\n'; capacity as usize]).unwrap();
    for log in [Stdio::from(fs::File::create("/dev/full").unwrap()), full_pipe.into()] {
        compact("old");
        let mut serve = rotamax(&folder, "serve served.rmx --listen 127.0.0.1:0 --threads 1");
        let mut server = serve.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let line = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let describe = || {
            let mut socket = TcpStream::connect(line.rsplit('/').next().unwrap()).unwrap();
            let request = b"GET /model HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
            std::io::Write::write_all(&mut socket, request).unwrap();
            std::io::read_to_string(socket).unwrap()
        };
        let takes_up = |model| {
            let fingerprint = compact(model);
            (0..600).any(|_| {
                std::thread::sleep(std::time::Duration::from_millis(50));
                describe().contains(&fingerprint)
            })
        };
        let took_up_both = takes_up("new") && takes_up("old");
        server.kill().unwrap();
        server.wait().unwrap();
        assert!(took_up_both);
    }
}

#[test]
fn the_gate_does_not_pass_on_a_handful_of_rows() {
    let folder = shop();
    let status = |line| rotamax(&folder, line).output().unwrap().status.code();
    assert_eq!(status("compare old old test.svm"), Some(0));
    assert_eq!(status("compare old old test.svm --fail-if-worse"), Some(2));
}

#[test]
fn a_row_that_only_one_model_cannot_read_is_wrong_for_that_model() {
    let folder = shop();
    let write = |name: &str, bad_prices: &[u64], bad_weights: &[u64]| {
        let line = |row: u64| {
            let cell = |bad: &[u64]| {
                if bad.contains(&row) { "?!".to_owned() } else { (row % 2).to_string() }
            };
            let (class, word) =
                (row / 500, if row.is_multiple_of(5) { 1 - row / 500 } else { row / 500 });
            format!("c{class},w{word},{},{}\n", cell(bad_prices), cell(bad_weights))
        };
        let table = format!("label,text,price,kilos\n{}", String::from_iter((0..1000).map(line)));
        std::fs::write(folder.path().join(name), table).unwrap();
    };
    let run = |line: &str| rotamax(&folder, line).output().unwrap();
    write("clean.csv", &[], &[]);
    for it in ["price", "kilos"] {
        let line = format!("train clean.csv --text-column text --number-column {it} --out {it}");
        assert!(run(&line).status.success());
    }
    // Both models are wrong on every fifth row.
    for (prices, weights, [bad, fixed, broken]) in [
        (&[3][..], &[490][..], [0, 1, 0]),
        (&[0, 999], &[], [0, 1, 0]),
        (&[7], &[7, 998, 999], [1, 0, 2]),
    ] {
        let most = prices.len().max(weights.len());
        write("dirty.csv", prices, weights);
        let compare =
            |most| run(&format!("compare price kilos dirty.csv --json --max-bad-rows {most}"));
        let report: serde_json::Value = serde_json::from_slice(&compare(most).stdout).unwrap();
        let figures =
            ["rows", "bad_rows", "fixed_rows", "broken_rows"].map(|it| &report["test"][it]);
        assert_eq!(figures.map(|it| it.as_u64().unwrap()), [1000 - bad, bad, fixed, broken]);
        assert_eq!(compare(most - 1).status.code(), Some(2));
    }
}

#[test]
fn the_gate_does_not_pass_on_rows_that_no_model_understands() {
    let folder = shop();
    let write = |name: &str, row: &dyn Fn(u64) -> (u64, String)| {
        let rows = (0..2000).map(row).map(|(class, text)| format!("c{},{text}\n", class % 10));
        let table = format!("label,text\n{}", String::from_iter(rows));
        std::fs::write(folder.path().join(name), table).unwrap();
    };
    let id = |row: u64| (row * row * 7919 + 12_345) * 104_729 % 999_999_937;
    write("good.csv", &|row| (row, format!("w{} item", row % 10)));
    write("bad.csv", &|row| (row + 1, format!("w{} item", row % 10)));
    write("ids.csv", &|row| (row, id(row).to_string()));
    write("shuffled.csv", &|row| (row / 10, format!("w{} item", row % 10)));
    write("longer.csv", &|row| (row, format!("w{} {} {}", row % 10, id(row), id(row + 1))));
    write("slice.csv", &|row| (0, format!("w0 {} {}", id(row), id(row + 1))));
    let status = |line: &str| rotamax(&folder, line).output().unwrap().status.code();
    for name in ["good", "bad"] {
        assert_eq!(status(&format!("train {name}.csv --out {name}")), Some(0));
    }
    for (line, expected) in [
        ("bad good.csv --fail-if-worse", 5),
        ("bad ids.csv --fail-if-worse", 2),
        ("bad ids.csv", 2),
        ("good shuffled.csv --fail-if-worse", 2),
        ("good shuffled.csv", 0),
        ("good longer.csv --fail-if-worse", 0),
        ("good slice.csv --fail-if-worse", 0),
    ] {
        assert_eq!(status(&format!("compare good {line}")), Some(expected), "{line}");
    }
}
