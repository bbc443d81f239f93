//! Runs a fixed range of seeds of each kind of random scenario.

use rotamax_sim::{Data, Recipe, Run, Scenario, Sweep, sweep};

fn run_seed(seed: u64) -> Run {
    Scenario::default().run(seed)
}

/// Runs the first seeds of a scenario, and asserts that none has a violation.
fn clean_sweep(seeds: u64, scenario: Scenario) -> Sweep {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let total = sweep(0..seeds, threads, 5, |seed| scenario.run(seed));
    assert!(total.violations.is_empty(), "{scenario:?}\n{total}");
    total
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let total = clean_sweep(5000, Scenario::default());
    // Seeds that never reached the code that recovers from faults would pass too, so each kind of
    // recovery must have happened.
    for what in [
        "rejected: a deposed leader's transaction",
        "rejected: a transfer",
        "rejected: a result",
        "rejected: a write",
        "recovered: stages counted again",
        "recovered: epochs adopted",
        "recovered: legs taken back",
        "recovered: damaged copies found",
        "recovered: unreadable copies found",
        "recovered: copies readable again",
        "recovered: unreadable disks found",
        "recovered: damaged records mended",
        "recovered: rebuilds begun",
        "jobs: failed, data destroyed",
        "jobs: refused",
        "ingest: adoptions",
        "ingest: receipts checked",
        "ingest: steps Regroup begun",
        "ingest: late steps repeated",
        "ingest: steps that found their sections prefetched",
        "drains: finished",
        "drains: unfinished",
        "drains: checked for last copies",
        "records damaged",
        "files changed after they were read",
        "jobs: warm starts",
        "placements: of 4 or more slices",
        "placements: of several slices with several replicas",
        "epochs committed with split laps",
        "answers: queries checked",
    ] {
        assert!(total.counts.get(what) >= Some(&20), "too little of `{what}` in\n{total}");
    }
}

#[test]
fn admitted_jobs_finish_on_the_least_disk_that_admits_them() {
    clean_sweep(1000, Scenario { tight_disks: true, ..Scenario::default() });
}

#[test]
fn jobs_of_raw_text_keep_every_promise() {
    let total = clean_sweep(1000, Scenario { data: Some(Data::Text), ..Scenario::default() });
    assert!(total.counts.get("answers: queries checked") >= Some(&500), "{total}");
    assert!(total.counts.get("ingest: mirrors that read relays") >= Some(&100), "{total}");
}

#[test]
fn jobs_with_trials_keep_every_promise() {
    let total = clean_sweep(300, Scenario { data: Some(Data::Weighted), ..Scenario::default() });
    for (kind, least) in [
        ("weighted rows, the default recipe", 100),
        ("the solver, the default recipe", 30),
        ("the solver, --exact", 10),
    ] {
        let count = total.counts.get(&format!("seeds that finished a job of: {kind}"));
        assert!(count >= Some(&least), "too few of {kind} in\n{total}");
    }
}

#[test]
fn a_scenario_can_fix_the_rows_the_recipe_and_split_laps() {
    let kinds = [
        (Data::Signed, "signed"),
        (Data::Dense, "dense"),
        (Data::Table, "table"),
        (Data::Text, "text"),
        (Data::Vectors, "vectors"),
    ];
    for (data, name) in kinds {
        let any = Scenario { data: Some(data), ..Scenario::default() };
        for (scenario, how) in [
            (Scenario { recipe: Some(Recipe::Default), ..any }, "the default recipe"),
            (Scenario { recipe: Some(Recipe::Exact), ..any }, "--exact"),
            (Scenario { split_laps: true, ..any }, "split laps"),
        ] {
            let total = clean_sweep(40, scenario);
            let what = format!("seeds that finished a job of: {name} rows, {how}");
            assert!(total.counts.get(&what) >= Some(&25), "too few {what} in\n{total}");
        }
    }
}

#[test]
fn a_thousand_nodes_keep_every_promise() {
    Scenario { nodes: Some(1000), ..Scenario::default() }.run(0).assert_clean();
}

#[test]
fn records_in_a_store_keep_every_promise() {
    let total = clean_sweep(2500, Scenario { records_in_store: true, ..Scenario::default() });
    for what in [
        "record log: verdicts checked",
        "record log: numbers used again",
        "record log: conflicts",
        "record log: entries removed",
        "rejected: a deposed leader's transaction",
        "recovered: epochs adopted",
    ] {
        assert!(total.counts.get(what) >= Some(&20), "too little of `{what}` in\n{total}");
    }
}

#[test]
fn backups_keep_every_promise() {
    let scenario = Scenario { records_in_store: true, backups: true, ..Scenario::default() };
    let total = clean_sweep(1000, scenario);
    for what in ["backups: parts written", "backups: parts read"] {
        assert!(total.counts.get(what) >= Some(&20), "too little of `{what}` in\n{total}");
    }
}

#[test]
fn a_seed_replays_exactly_on_any_thread_and_after_any_other() {
    let forwards: Vec<_> = (0..200).map(run_seed).collect();
    let backwards = std::thread::spawn(|| Vec::from_iter((0..200).rev().map(run_seed)));
    for (seed, again) in backwards.join().unwrap().iter().rev().enumerate() {
        assert_eq!(&forwards[seed], again, "seed {seed}");
    }
    assert_ne!(forwards[0].trace, forwards[1].trace);
}
