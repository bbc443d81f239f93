//! `rotamax train` with very little memory. A child's peak counts that of the process which started
//! it, so this test has a process of its own.

use std::{
    fs::File,
    io::{BufWriter, Write},
    process::Command,
};

/// Nearly every value in the sample of the rows is of another feature.
#[test]
#[expect(clippy::zombie_processes, reason = "wait4 reaps it")]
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
        let words = format!("train wide.svm --threads 4 --no-save --memory {mebibytes}MiB");
        let mut train = Command::new(env!("CARGO_BIN_EXE_rotamax"));
        let child = train.args(words.split(' ')).current_dir(&folder).spawn().unwrap();
        // SAFETY: zeros are a valid `rusage`, and both pointers outlive the call.
        let (status, usage) = unsafe {
            let (mut status, mut usage) = (0, std::mem::zeroed::<libc::rusage>());
            assert!(libc::wait4(child.id() as i32, &mut status, 0, &mut usage) > 0);
            (libc::WEXITSTATUS(status), usage)
        };
        assert_eq!(status, 3);
        assert!(usage.ru_maxrss <= mebibytes << 10, "{words} took {} KiB", usage.ru_maxrss);
    }
}
