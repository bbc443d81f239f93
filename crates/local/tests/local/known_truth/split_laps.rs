//! Laps that are split into parts must learn what whole ones do.

use rotamax_algorithm::Config;

use super::{TEST_ROWS, Truth, codes, dense, parts_of, quality};
use crate::rows::{epochs, exact};

#[test]
fn rows_too_few_to_split_a_lap() {
    let both = [epochs(10), exact(10)];
    Truth::new(2, 0.3, &dense(10)).assert_is_learnt(20_000, &both);
    Truth::new(70, 0.6, &dense(10)).assert_is_learnt(20_000, &both);
    Truth::new(5, 0.8, &codes(&[5, 10, 20, 50])).assert_is_learnt(20_000, &both);
}

#[test]
fn a_million_sparse_rows_of_two_classes() {
    Truth::new(2, 0.3, &codes(&[5, 10, 20, 50])).assert_is_learnt(1_000_000, &[epochs(10)]);
}

#[test]
fn a_million_dense_rows_of_two_classes() {
    let seeds = [0, 1].map(|seed| Config { seed, ..epochs(10) });
    Truth::new(2, 0.22, &dense(10)).assert_is_learnt(1_000_000, &seeds);
}

#[test]
fn split_laps_of_more_classes() {
    let sparse = codes(&[10, 30, 100, 300]);
    Truth::new(10, 0.9, &sparse).assert_is_learnt(400_000, &[epochs(10), parts_of(8000)]);
    Truth::new(70, 1.0, &sparse).assert_is_learnt(400_000, &[epochs(10)]);
    Truth::new(70, 0.6, &dense(10)).assert_is_learnt(200_000, &[parts_of(4000)]);
}

/// Each of the 16 parts used to add its penalty, so that `C` was in effect a 16th of the one given.
#[track_caller]
fn assert_split_laps_keep_c(truth: &Truth, c: f64) {
    let (train, test) = (truth.draw(0..8000), truth.draw(8000..8000 + TEST_ROWS));
    let [whole, split] = [epochs(10), parts_of(500)]
        .map(|config| quality(&train, &test, &Config { c: Some(c), ..config }).1);
    assert!(split < 1.03 * whole, "the log-loss is {split:.3}, and {whole:.3} with whole laps");
}

#[test]
fn split_laps_keep_a_given_c_for_common_features() {
    assert_split_laps_keep_c(&Truth::new(10, 0.6, &dense(10)), 0.01);
}

#[test]
fn split_laps_keep_a_given_c_for_rarer_features() {
    assert_split_laps_keep_c(&Truth::new(10, 0.9, &codes(&[10, 30, 100, 300])), 0.3);
}
