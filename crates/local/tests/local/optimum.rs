//! The exact recipe ends at the optimum of its objective, and a warm start measures its parent truly.

use std::{collections::BTreeMap, path::Path};

use rotamax_algorithm::Config;
use rotamax_local::Options;
use rotamax_model::{Folder, LocalModel, Metrics, evaluate};

use crate::{
    known_truth::{Truth, dense},
    rows::{Fixture, class_block, epochs, exact, weights},
};

fn evaluated(model: &Path, fixture: &Fixture) -> Metrics {
    evaluate(&LocalModel::open(model, None).unwrap(), &fixture.data, Default::default()).unwrap()
}

/// Dividing the values by 1,000 and multiplying `C` by a million changes no optimum. A strong penalty
/// leaves the small columns next to no weight, so the large ones alone give the same optimum too.
#[test]
fn a_strong_penalty_does_not_keep_large_columns_from_being_learnt() {
    let objective = |unit: &dyn Fn(u64) -> f64, c| {
        let fixture = Truth { unit, ..Truth::new(3, 1.0, &dense(10)) }.draw(0..500).fixture;
        fixture.train(&Config { c: Some(c), ..exact(30) }, &fixture.saving("model")).unwrap();
        evaluated(&fixture.path("model"), &fixture).objective
    };
    for c in [1e-5, 1e-7] {
        let found = objective(&|index| if index <= 3 { 1000.0 } else { 1.0 }, c);
        let optimum = objective(&|index| if index <= 3 { 1.0 } else { 0.0 }, 1e6 * c);
        assert!(found < 1.01 * optimum, "C = {c}: {found} against {optimum}");
    }
}

/// At the optimum each feature's weights add up to zero, because only the penalty cares for their sum.
#[test]
fn many_epochs_add_no_common_vector_to_the_classes_weights() {
    let fixture = Truth::new(20, 0.5, &dense(10)).draw(0..2000).fixture;
    fixture.train(&Config { c: Some(100.0), ..exact(400) }, &fixture.saving("model")).unwrap();
    let (mut sums, mut squares) = (BTreeMap::<u64, f32>::new(), 0.0);
    for ((_, feature), weight) in weights(&fixture.path("model")) {
        *sums.entry(feature).or_default() += weight;
        squares += weight * weight;
    }
    let common: f32 = sums.values().map(|sum| sum * sum / 20.0).sum();
    assert!((common / squares).sqrt() < 0.05, "{common} of {squares}");
}

/// Trains a warm start from `parent` that is saved as `out`. Its first epoch changes no weight, so it
/// must report the parent's log-loss.
#[track_caller]
fn assert_measures_parent(fixture: &Fixture, config: &Config, parent: &Path, out: &Path, to: f64) {
    let true_loss = evaluated(parent, fixture).log_loss;
    let options =
        Options { warm_start: Some(parent.into()), out: Some(out.into()), ..Options::default() };
    let loss = fixture.train(config, &options).unwrap().epochs[0].loss;
    assert!((loss / true_loss - 1.0).abs() < to, "{out:?}: {loss} against {true_loss}");
}

#[test]
fn a_long_chain_of_warm_starts_keeps_its_scores_in_range() {
    let row = dense(20);
    let week = |week: u64| Truth::new(5, 1.0, &row).draw(week * 5000..(week + 1) * 5000).fixture;
    let weeks = [0, 1, 2].map(week);
    // The default recipe's loss leaves out the calibration, so it is less close.
    for (config, to) in [(exact(3), 0.02), (epochs(3), 0.3)] {
        let model = |link: usize| weeks[0].path(&link.to_string());
        weeks[0].train(&config, &weeks[0].saving("0")).unwrap();
        for link in 1..30 {
            assert_measures_parent(&weeks[link % 3], &config, &model(link - 1), &model(link), to);
        }
        let intercepts = class_block(&Folder::open(&model(29)).unwrap(), 0).intercepts().to_vec();
        assert!(intercepts.iter().all(|intercept| intercept.abs() < 8.0), "{intercepts:?}");
    }
}

/// The parent's rows have large scores, so its intercepts have been lowered to suit them.
#[test]
fn a_warm_start_measures_rows_whose_scores_are_far_under_its_parents() {
    let row = dense(20);
    let config = Config { c: Some(1e4), ..exact(40) };
    let last_week = Truth::new(5, 8.0, &row).draw(0..5000).fixture;
    last_week.train(&config, &last_week.saving("model")).unwrap();
    let this_week = Truth { unit: &|_| 0.2, ..Truth::new(5, 1.0, &row) }.draw(5000..8000).fixture;
    let (parent, out) = (last_week.path("model"), this_week.path("model"));
    assert_measures_parent(&this_week, &exact(1), &parent, &out, 0.02);
}

#[test]
fn a_warm_start_measures_rows_whose_scores_are_huge() {
    let row = dense(20);
    let last_week = Truth::new(12, 1.0, &row).draw(0..5000).fixture;
    last_week.train(&exact(10), &last_week.saving("model")).unwrap();
    let this_week = Truth { unit: &|_| 50.0, ..Truth::new(12, 1.0, &row) }.draw(5000..8000).fixture;
    let (parent, out) = (last_week.path("model"), this_week.path("model"));
    assert_measures_parent(&this_week, &exact(1), &parent, &out, 0.02);
}

/// The classes make 3 class blocks, or 70. The scores are far under the parent's own, or far above.
#[test]
fn a_warm_start_adds_up_the_class_blocks_at_any_scale() {
    let row = dense(20);
    for block_width in [None, Some(1)] {
        let config = Config { c: Some(1e4), block_width, ..exact(40) };
        let last_week = Truth::new(70, 8.0, &row).draw(0..3000).fixture;
        last_week.train(&config, &last_week.saving("model")).unwrap();
        for unit in [0.01, 0.1, 1.0, 5.0, 1000.0] {
            let truth = Truth { unit: &|_| unit, ..Truth::new(70, 1.0, &row) };
            let this_week = truth.draw(3000..6000).fixture;
            let (parent, out) = (last_week.path("model"), this_week.path("model"));
            let config = Config { block_width, ..exact(1) };
            assert_measures_parent(&this_week, &config, &parent, &out, 0.002);
        }
    }
}
