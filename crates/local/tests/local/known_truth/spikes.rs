//! Numbered columns with rare values that lie very far out, such as sentinels.

use std::ops::Range;

use rotamax_algorithm::Config;
use rotamax_kernel::hash_words;
use rotamax_local::Options;

use super::{
    Drawn, Truth, UNSEEN, assert_close, beside_unit_rows, dense, draw_with, normal, quality,
    quality_with, rewritten, uniform, unseen_unit, with_columns, with_spikes,
};
use crate::rows::{Fixture, epochs, exact};

/// The last column says nothing. It is tiny, except in fewer rows than are clamped as outliers.
#[test]
fn a_small_column_with_rare_ordinary_values_does_no_harm() {
    let row = |row: u64| {
        let size = if row.is_multiple_of(1500) { 0.5 } else { 1e-6 };
        [dense(5)(row), vec![(6, 1e-9 * size * (1.0 + uniform(&[5, row])))]].concat()
    };
    let unit = |index| if index == 6 { 1e9 } else { 1.0 };
    Truth { unit: &unit, ..Truth::new(5, 0.8, &row) }.assert_is_learnt(20_000, &[epochs(10)]);
}

/// The spikes are too rare for the sample, or come only in the test rows. The tiny columns are fewer
/// than the others, or more.
#[test]
fn spikes_in_tiny_columns_of_noise_do_no_harm() {
    for (columns, spike_from) in [(5, 0), (5, 40_000), (15, 0), (15, 40_000)] {
        let row = |row: u64| {
            let is_spike = |index| row >= spike_from && row % 10_000 == index;
            let value = |index| if is_spike(index) { 0.5 } else { 1e-6 * normal(&[5, row, index]) };
            with_columns(dense(10)(row), columns, |index| value(index) / UNSEEN)
        };
        let truth = Truth { unit: &unseen_unit, ..Truth::new(5, 0.6, &row) };
        truth.assert_is_learnt(40_000, &[epochs(10), exact(10)]);
    }
}

fn with_outlier(drawn: Drawn, spike: f64) -> Drawn {
    with_spikes(drawn, usize::MAX, spike)
}

#[test]
fn one_outlier_does_not_keep_a_useful_tiny_column_from_being_learnt() {
    let row = |row| with_columns(dense(30)(row), 1, |index| 3.0 * normal(&[5, row, index]));
    let unit = |index| if index > 100 { 1e-4 } else { 1.0 };
    let truth = Truth { unit: &unit, ..Truth::new(5, 0.4, &row) };
    let (train, test) = (with_outlier(truth.draw(0..40_000), -999.0), truth.draw(40_000..50_000));
    assert_close(&train, &test, &epochs(10), 1.1);
    let warnings = train.fixture.train(&epochs(1), &Options::default()).unwrap().warnings;
    assert!(warnings.iter().any(|it| it.starts_with("feature 101 usually")), "{warnings:?}");

    let parent = truth.draw(50_000..55_000).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let (top1, _) = quality_with(&train, &test, &epochs(10), warm);
    assert!(top1 > test.top1 - 0.02, "{top1} against {}", test.top1);
}

/// The classes are too many for the sample to show that the tiny columns are noise.
#[test]
fn spikes_do_no_harm_in_tiny_columns_that_may_be_useful() {
    let row = |row: u64| {
        let value =
            |index| if row % 10_000 == index { 0.5 } else { 1e-6 * normal(&[5, row, index]) };
        with_columns(dense(20)(row), 5, |index| value(index) / UNSEEN)
    };
    let truth = Truth { unit: &unseen_unit, ..Truth::new(200, 0.6, &row) };
    let (train, test) = (truth.draw(0..40_000), truth.draw(40_000..50_000));
    for config in [epochs(10), Config { c: Some(1e12), ..exact(10) }] {
        assert_close(&train, &test, &config, 1.1);
    }
}

/// The tiny columns are one of ten, or most of them. The training rows have no spike, one, or many.
#[test]
fn spikes_in_a_useful_tiny_column_do_no_harm() {
    let row = dense(10);
    let once = Some(usize::MAX);
    for (first_tiny, spike, every) in
        [(10, 0.5, None), (10, -999.0, once), (3, 0.5, once), (10, 0.5, Some(100))]
    {
        let unit = |index| if index >= first_tiny { 1e-6 } else { 1.0 };
        let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
        let train = truth.draw(0..20_000);
        let train = every.into_iter().fold(train, |it, every| with_spikes(it, every, spike));
        let test = with_spikes(truth.draw(20_000..30_000), 1000, spike);
        assert_close(&train, &test, &epochs(10), 1.1);
    }
}

/// Columns vary little around 1. Some rows are empty, or many columns each have a few gaps.
#[test]
fn zeros_in_columns_that_vary_little_around_a_large_value_do_no_harm() {
    for (offset_columns, empty_every, gap_every) in [(1, 100, u64::MAX), (25, u64::MAX, 500)] {
        let row = dense(30);
        let truth = Truth::new(5, 0.3, &row);
        let [train, test] = [0, 20_000].map(|first| {
            rewritten(truth.draw(first..first + 20_000), |number, label| {
                let cell = |(index, x): (u64, f64)| match index <= offset_columns {
                    _ if number % empty_every == 1 => String::new(),
                    true if hash_words(&[number, index]).is_multiple_of(gap_every) => String::new(),
                    true => format!(" {index}:{}", 1.0 + 1e-3 * x),
                    false => format!(" {index}:{x}"),
                };
                label.to_owned() + &String::from_iter(row(first + number).into_iter().map(cell))
            })
        });
        let (_, log_loss) = quality(&train, &test, &epochs(10));
        assert!(log_loss < 1.3 * test.log_loss, "{log_loss} against {}", test.log_loss);
    }
}

/// The tiny column's large values are no spikes here, because their whole rows are as large.
#[test]
fn a_tiny_column_is_not_clamped_in_rows_that_are_long_as_a_whole() {
    let is_long = |row: &u64| row.is_multiple_of(100);
    let row = |row| {
        let length = if is_long(&row) { 1000.0 } else { 1.0 };
        dense(10)(row).into_iter().map(|(index, x)| (index, length * x)).collect()
    };
    let unit = |index| if index == 10 { 1e-6 } else { 1.0 };
    let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
    let long_rows = truth.draw((40_000..240_000).filter(is_long));
    let (top1, _) = quality(&truth.draw(0..40_000), &long_rows, &epochs(10));
    assert!(top1 > 0.95, "{top1}");
}

/// The column's rare large values tell two classes apart. Its usual ones are noise, or are useful too.
#[test]
fn spikes_whose_sizes_tell_classes_apart_are_not_clamped() {
    [0.0, 1.0].into_iter().for_each(assert_spikes_are_learnt);
}

fn assert_spikes_are_learnt(usual_effect: f64) {
    let row = dense(10);
    let truth = Truth::new(4, 0.4, &row);
    let marked = |rows: Range<u64>, rare_every: u64| {
        let drawn = truth.draw(rows.clone());
        let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
        let lines = text.lines().zip(rows).map(|(line, number)| {
            let (label, value) = match number % rare_every {
                0 => ("8", 5.0),
                1 => ("9", 15.0),
                _ => {
                    let class: f64 = line[..1].parse().unwrap();
                    (&line[..1], 1e-6 * (usual_effect * class + normal(&[5, number])))
                }
            };
            format!("{label}{} 11:{value:e}\n", &line[1..])
        });
        Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..drawn }
    };
    let (recall, _) = quality(&marked(0..40_000, 200), &marked(0..500, 2), &epochs(10));
    assert!(recall > 0.9, "{recall}");
}

#[test]
fn spikes_do_no_harm_beside_rows_of_length_one() {
    let (row, unit) = (beside_unit_rows(false), |index| if index > 100 { 1e-4 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(4, 2.0, &row) };
    let [train, test] =
        [0..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), 1000, 0.5));
    assert_close(&train, &test, &epochs(10), 1.1);
}

/// The larger columns look useful only without their spikes. They are not tiny, so they get those back.
#[test]
fn a_column_with_spikes_is_clamped_even_if_no_larger_one_is_useful_with_its_own() {
    let row = dense(6);
    let truth = Truth::new(3, 1.0, &row);
    let value = |number, index, x| match index {
        _ if index < 6 && hash_words(&[number, index]).is_multiple_of(200) => -999.0,
        ..=3 => 0.1 * x,
        _ => 1e-4 * x,
    };
    let [train, test] = [0..8000, 8000..18_000].map(|it| draw_with(&truth, it, value));
    let (_, log_loss) = quality(&train, &test, &epochs(10));
    assert!(log_loss < 3_f64.ln(), "{log_loss} is worse than a guess");
}

/// Only the rows with a sentinel are not of length 1, so the column is constant in the sample of those.
#[test]
fn sentinels_in_a_small_column_do_not_wreck_rows_of_length_one() {
    let row = beside_unit_rows(false);
    let truth = Truth::new(4, 2.0, &row);
    let loss_with = |usual: f64, sentinel: f64| {
        let value = |number: u64, index, x| match index {
            ..=100 => x,
            _ if number.is_multiple_of(10) => sentinel,
            _ => usual * x,
        };
        let [train, test] = [0..5000, 5000..10_000].map(|it| draw_with(&truth, it, value));
        quality(&train, &test, &epochs(10)).1
    };
    let (found, without_column) = (loss_with(0.01, -999.0), loss_with(0.0, 0.0));
    assert!(found < 1.02 * without_column, "{found} against {without_column}");
}
