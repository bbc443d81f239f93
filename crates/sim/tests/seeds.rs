//! The fixed share of seeds that every run of the tests tries.

use rotamax_sim::{run_seed, run_seed_on, run_text_seed, run_tight_seed, sweep};

#[test]
fn the_first_seeds_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let total = sweep(0..5000, threads, 5, run_seed);
    assert!(total.violations.is_empty(), "{total}");
    // Seeds that never reached the code that recovers would pass too.
    for what in [
        "rejected: a deposed leader's transaction",
        "rejected: a transfer",
        "rejected: a result",
        "rejected: a write",
        "recovered: stages counted again",
        "recovered: damaged copies found",
        "recovered: rebuilds begun",
        "jobs: failed, data destroyed",
        "jobs: refused",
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
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let total = sweep(0..1000, threads, 5, run_tight_seed);
    assert!(total.violations.is_empty(), "{total}");
}

#[test]
fn jobs_of_raw_text_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let total = sweep(0..1000, threads, 5, run_text_seed);
    assert!(total.violations.is_empty(), "{total}");
    assert!(total.counts.get("answers: queries checked") >= Some(&500), "{total}");
}

#[test]
fn a_thousand_nodes_keep_every_promise() {
    run_seed_on(1000, 0).assert_clean();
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

/// In this seed the job's footprint changes while a node is down, and with it the one replica that
/// can combine split laps. That replica kept its old budget, and the epoch never ended.
#[test]
fn a_replica_gets_a_new_budget_when_the_footprint_changes() {
    run_seed(1_008_135).assert_clean();
}
