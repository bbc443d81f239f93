//! `rotamax train` with very little memory. A child's peak counts that of the process which started
//! it, so these tests have a process of their own.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    process::Command,
};

/// Runs the command, checks that it stays within this `--memory`, and returns its exit status.
#[expect(clippy::zombie_processes, reason = "wait4 reaps it")]
fn status_within(mebibytes: i64, words: &str, folder: &Path) -> i32 {
    let words = format!("{words} --memory {mebibytes}MiB");
    let mut train = Command::new(env!("CARGO_BIN_EXE_rotamax"));
    let child = train.args(words.split(' ')).current_dir(folder).spawn().unwrap();
    // SAFETY: zeros are a valid `rusage`, and both pointers outlive the call.
    let (status, usage) = unsafe {
        let (mut status, mut usage) = (0, std::mem::zeroed::<libc::rusage>());
        assert!(libc::wait4(child.id() as i32, &mut status, 0, &mut usage) > 0);
        (libc::WEXITSTATUS(status), usage)
    };
    assert!(usage.ru_maxrss <= mebibytes << 10, "{words} took {} KiB", usage.ru_maxrss);
    status
}

/// Nearly every value in the sample of the rows is of another feature.
#[test]
fn too_many_numbered_features_are_refused_within_the_memory() {
    let folder = tempfile::TempDir::new().unwrap();
    let mut rows = BufWriter::new(File::create(folder.path().join("wide.svm")).unwrap());
    let cell = |index: u32| format!(" {}:{}", index + 1, 1 + index % 3);
    for row in 0..50_000 {
        let cells = String::from_iter((40 * row..40 * row + 40).map(cell));
        writeln!(rows, "{}{cells}", row % 64).unwrap();
    }
    drop(rows);
    for mebibytes in [32, 36, 56, 64] {
        let train = "train wide.svm --threads 4 --no-save";
        assert_eq!(status_within(mebibytes, train, folder.path()), 3);
    }
}

#[test]
fn a_parent_with_many_words_is_opened_within_the_memory_or_refused() {
    let folder = tempfile::TempDir::new().unwrap();
    for (name, count) in [("many.csv", 40_000), ("few.csv", 200)] {
        let mut rows = BufWriter::new(File::create(folder.path().join(name)).unwrap());
        writeln!(rows, "label,text").unwrap();
        for row in 0..count {
            let words = String::from_iter((0..25).map(|it| format!(" word{}", 25 * row + it)));
            writeln!(rows, "{},{words}", row % 64).unwrap();
        }
    }
    let status = |mebibytes, words: &str| {
        status_within(mebibytes, &format!("train {words} --epochs 1 --threads 4"), folder.path())
    };
    assert_eq!(status(1024, "many.csv --ngrams 1 --min-count 1 --out parent"), 0);
    for mebibytes in [32, 48, 64, 80, 96] {
        assert_eq!(status(mebibytes, "many.csv --warm-start parent --no-save"), 3);
    }
    assert_eq!(status(40, "few.csv --warm-start parent --new-rows replace --no-save"), 3);
    assert_eq!(status(160, "few.csv --warm-start parent --new-rows replace --no-save"), 0);
}

#[test]
fn a_model_with_long_names_is_audited_within_the_memory_or_refused() {
    let folder = tempfile::TempDir::new().unwrap();
    let mut rows = BufWriter::new(File::create(folder.path().join("rows.csv")).unwrap());
    writeln!(rows, "label,address").unwrap();
    for row in 0..100_000 {
        writeln!(rows, "{},{}", row % 4, format!("at{row:08}").repeat(40)).unwrap();
    }
    drop(rows);
    let status = |mebibytes, words: &str| {
        status_within(mebibytes, &format!("{words} --threads 4"), folder.path())
    };
    let train = "train rows.csv --category-column address --min-count 1 --epochs 1 --out model";
    assert_eq!(status(1024, train), 0);
    for mebibytes in [48, 64, 112] {
        assert_eq!(status(mebibytes, "audit model rows.csv"), 3);
    }
    assert_eq!(status(256, "audit model rows.csv"), 0);
}
