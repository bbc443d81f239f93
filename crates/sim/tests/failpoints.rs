//! Shows that the checks can fail. Each failpoint is a deliberate bug, and must be caught as a
//! breach of the promise that it breaks.

#![cfg(debug_assertions)]

use rotamax_base::Failpoint;
use rotamax_sim::{Run, Scenario};

fn run_seed(seed: u64) -> Run {
    Scenario::default().run(seed)
}

fn assert_caught(failpoint: Failpoint, promise: &str) {
    assert_caught_within(200, failpoint, promise);
}

fn assert_caught_within(seeds: u64, failpoint: Failpoint, promise: &str) {
    let run = |seed| failpoint.during(|| run_seed(seed));
    let breaks_it = |run: &Run| {
        let Some(violation) = &run.violation else { return false };
        // Only `FencingOff` may break another promise first, because a late transaction can turn
        // the counter back.
        let is_it = violation.starts_with(promise);
        assert!(is_it || failpoint == Failpoint::FencingOff, "{violation}");
        is_it
    };
    let caught = (0..seeds).map(|seed| (seed, run(seed))).find(|(_, run)| breaks_it(run));
    let (seed, caught) = caught.expect("no seed noticed");

    assert_eq!(run(seed), caught, "a failing seed replays exactly");
    run_seed(seed).assert_clean();
}

#[test]
fn fencing_off_is_caught() {
    assert_caught(Failpoint::FencingOff, "promise 3");
}

/// This needs more seeds, because few of them fence off a slice replica while it is saving.
#[test]
fn a_result_from_a_fenced_replica_is_caught() {
    assert_caught_within(3000, Failpoint::FencedReplicaKept, "promise 3");
}

#[test]
fn a_commit_after_one_copy_is_caught() {
    assert_caught(Failpoint::OneCopy, "promise 1");
}

#[test]
fn fsync_off_is_caught() {
    assert_caught(Failpoint::FsyncOff, "promise 1");
}

#[test]
fn mass_added_twice_is_caught() {
    assert_caught(Failpoint::MassTwice, "promise 2");
}

/// The merge itself refuses such mass, so the job fails before it can commit a wrong epoch.
#[test]
fn a_stage_counted_twice_is_caught_by_the_merge() {
    assert_counted_twice(Scenario::default());
}

/// Every lap is split here, so the stage that is counted twice belongs to a part.
#[test]
fn a_part_of_a_split_lap_counted_twice_is_caught_by_the_merge() {
    assert_counted_twice(Scenario { split_laps: true, ..Scenario::default() });
}

fn assert_counted_twice(scenario: Scenario) {
    let run = |seed| Failpoint::PartTwice.during(|| scenario.run(seed));
    let violations = Vec::from_iter((0..20).filter_map(|seed| run(seed).violation));
    assert!(violations.len() >= 10, "only {} seeds noticed", violations.len());
    for violation in violations {
        assert!(violation.contains("failed") && violation.contains("counted twice"), "{violation}");
    }
}
