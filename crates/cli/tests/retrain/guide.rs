//! The examples in the README, `docs/cluster.md` and `docs/recovery.md` work as they are written.

use std::{env, iter, os::unix::fs::symlink, path::Path, process::Command};

use crate::harness::Scratch;

#[test]
fn every_example_in_the_readme_runs() {
    run_examples(include_str!("../../../../README.md"));
}

#[test]
fn every_example_in_the_guide_runs() {
    run_examples(include_str!("../../../../docs/cluster.md"));
}

#[test]
fn the_steps_for_backup_recovery_and_upgrade_work() {
    run_examples(include_str!("../../../../docs/recovery.md"));
}

#[test]
fn every_example_in_the_guide_to_users_runs() {
    run_examples(include_str!("../../../../docs/users.md"));
}

#[test]
fn the_example_of_one_command_on_every_machine_works() {
    run_examples(include_str!("../../../../docs/run.md"));
}

fn run_examples(guide: &str) {
    let examples = guide.split("```sh\n").skip(1).filter_map(|rest| rest.split("```").next());
    let script: String = examples.collect();
    assert!(script.contains("rotamax submit") || script.contains("rotamax run"));

    let binaries = Path::new(env!("CARGO_BIN_EXE_rotamax")).parent().unwrap().to_owned();
    let others = env::var_os("PATH").unwrap();
    let path = env::join_paths(iter::once(binaries).chain(env::split_paths(&others))).unwrap();
    let scratch = Scratch::new();
    // The README's commands are run in a clone, and use its examples.
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    symlink(examples, scratch.path("examples")).unwrap();
    // A server that a failed script left running would keep the output open for ever.
    let script = format!("trap 'kill $! 2>/dev/null || true' EXIT\n{script}");
    let mut shell = Command::new("sh");
    let output = shell.args(["-exc", &script]).env("PATH", path).current_dir(scratch.path(""));
    let output = output.output().unwrap();
    let _ = scratch.command("cluster down").output();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
