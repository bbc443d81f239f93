//! Numbered columns that vary far less than others. Some are useful, and some are noise.

use std::ops::Range;

use rotamax_algorithm::Config;

use super::{
    Drawn, Row, Truth, UNSEEN, assert_close, assert_nearly_true, beside_unit_rows, codes, dense,
    draw_with, normal, parts_of, quality, uniform, unseen_unit, with_columns,
};
use crate::rows::{Fixture, epochs, exact};

#[test]
fn columns_that_are_far_smaller_than_the_rest() {
    let weak_penalty = |config| Config { c: Some(1e12), ..config };
    let configs = [epochs(10), parts_of(5000), weak_penalty(epochs(10)), weak_penalty(exact(10))];
    let unit = |index| if index <= 3 { 0.01_f64.powi(index as i32) } else { 1.0 };
    Truth { unit: &unit, ..Truth::new(5, 0.6, &dense(20)) }.assert_is_learnt(20_000, &configs);
    // The first column of codes has the indices under 100,000.
    let unit = |index| if index < 100_000 { 0.001 } else { 1.0 };
    let sparse = codes(&[5, 10, 20, 50]);
    Truth { unit: &unit, ..Truth::new(5, 0.8, &sparse) }.assert_is_learnt(20_000, &configs);
}

/// The sample has next to no rows of the class.
#[test]
fn a_tiny_column_that_marks_only_a_rare_class_is_learnt() {
    let row = dense(40);
    let truth = Truth::new(4, 0.4, &row);
    let marked = |rows: Range<u64>, rare_every: u64| {
        let drawn = truth.draw(rows.clone());
        let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
        let lines = text.lines().zip(rows).map(|(line, number)| {
            let (label, shift) =
                if number % rare_every == 0 { ("9", 8.0) } else { (&line[..1], 0.0) };
            format!("{label}{} 41:{:e}\n", &line[1..], 1e-3 * (shift + normal(&[5, number])))
        });
        Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..drawn }
    };
    let (recall, _) = quality(&marked(0..100_000, 4000), &marked(0..500, 1), &epochs(10));
    assert!(recall > 0.5, "{recall}");
}

/// They are like the latitudes within one town.
#[test]
fn columns_that_vary_little_around_a_large_value() {
    let row = dense(8);
    let truth = Truth::new(4, 1.0, &row);
    let [train, test] = [0..10_000, 10_000..20_000].map(|rows| {
        let drawn = truth.draw(rows.clone());
        let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
        let cell = |(index, x): (u64, f64)| {
            format!(" {index}:{}", if index < 3 { 48.85 + 1e-3 * x } else { x })
        };
        let lines = text.lines().zip(rows).map(|(line, number)| {
            format!("{}{}\n", &line[..1], String::from_iter(row(number).into_iter().map(cell)))
        });
        Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..drawn }
    });
    assert_nearly_true(&train, &test, &epochs(10));
}

/// If one day were made as wide as the other columns are, then the rows of a week later would be far
/// outside, and whatever weight the column had got by chance would decide their answers.
#[test]
fn a_timestamp_that_says_nothing_stays_small() {
    let text =
        std::fs::read_to_string(&Truth::new(4, 1.0, &dense(8)).draw(0..3000).fixture.data[0]);
    let stamp = |(line, row)| format!("{line} 9:{:.0}\n", 1.7e9 + 86_400.0 * uniform(&[6, row]));
    let stamped = Fixture::of(&String::from_iter(text.unwrap().lines().zip(0..).map(stamp)));
    let data = rotamax_ingest::ingest(&stamped.data, &Default::default()).unwrap();
    let columns = &data.catalogue().header().stats().columns;
    let day = 86_400.0 * columns.iter().find(|column| column.centre > 1e9).unwrap().factor;
    assert!(day < 0.5, "a day is {day} wide");
}

/// The noise is the smaller or the larger part of the columns. In the second truth, two of the real
/// columns are as tiny as the noise.
#[test]
fn few_rows_do_not_overfit_many_tiny_columns_of_noise() {
    for (real, noise, tiny_real) in [(10, 200, 0), (10, 200, 2), (40, 30, 0)] {
        let unit = |index| if index <= tiny_real { 1e-3 } else { unseen_unit(index) };
        let noisy = |row| {
            with_columns(dense(real)(row), noise, |index| 1e-3 * normal(&[5, row, index]) / UNSEEN)
        };
        let [without, with] = [&dense(real) as &dyn Fn(u64) -> Row, &noisy].map(|row| {
            let truth = Truth { unit: &unit, ..Truth::new(3, 1.0, row) };
            let (train, test) = (truth.draw(0..400), truth.draw(400..4400));
            [epochs(10), exact(10)].map(|config| quality(&train, &test, &config).0)
        });
        let is_as_good = with.iter().zip(without).all(|(&with, without)| with > without - 0.02);
        assert!(is_as_good, "{with:?} against {without:?}, with {noise} columns of noise");
    }
}

/// Each of the 200 tiny columns says too little to stand out, but together they say the most.
#[test]
fn many_tiny_columns_that_are_weak_but_real_are_learnt() {
    let row = |row| with_columns(dense(3)(row), 200, |index| 0.2 * normal(&[5, row, index]));
    let unit = |index| if index > 100 { 1e-3 } else { 1.0 };
    Truth { unit: &unit, ..Truth::new(3, 1.0, &row) }.assert_is_learnt(20_000, &[epochs(10)]);
}

/// The tiny column says nothing alone. It is the error with which the first column was measured.
#[test]
fn a_tiny_column_that_only_corrects_another_is_learnt() {
    let row = dense(3);
    let truth = Truth::new(4, 1.5, &row);
    let [train, test] = [0..10_000, 10_000..20_000].map(|rows| {
        let drawn = truth.draw(rows.clone());
        let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
        let blurred = text.lines().zip(rows).map(|(line, number)| {
            let (x, error) = (row(number), normal(&[5, number]));
            let (label, first) = (&line[..1], x[0].1 + error);
            format!("{label} 1:{first:e} 2:{:e} 3:{:e} 4:{:e}\n", x[1].1, x[2].1, 1e-3 * error)
        });
        Drawn { fixture: Fixture::of(&String::from_iter(blurred)), ..drawn }
    });
    assert_nearly_true(&train, &test, &epochs(10));
}

#[test]
fn a_tiny_column_beside_rows_of_length_one_is_learnt() {
    for (is_dense, size) in [(true, 1e-4), (false, 1e-8), (false, 0.02)] {
        let (row, unit) = (beside_unit_rows(is_dense), |it| if it > 100 { size } else { 1.0 });
        let configs = [epochs(10), Config { c: Some(1e20), ..exact(10) }];
        Truth { unit: &unit, ..Truth::new(4, 2.0, &row) }.assert_is_learnt(20_000, &configs);
    }
}

/// Most columns look large only because they are far from zero, so the tiny ones are the usual ones.
#[test]
fn tiny_columns_are_learnt_beside_columns_that_are_large_until_they_are_centred() {
    let row = dense(10);
    let truth = Truth::new(5, 0.7, &row);
    let value = |_, index, x| if index <= 7 { 100.0 + x } else { 1e-4 * x };
    let [train, test] = [0..10_000, 10_000..20_000].map(|it| draw_with(&truth, it, value));
    assert_close(&train, &test, &epochs(10), 1.1);
}

/// The usual size is then 1, and no column is large enough to be scaled down.
#[test]
fn a_tiny_column_is_learnt_beside_columns_whose_spread_is_a_little_over_one() {
    let (row, unit) = (dense(4), |index| if index == 4 { 1e-3 } else { 1.5 });
    Truth { unit: &unit, ..Truth::new(3, 1.5, &row) }.assert_is_learnt(5000, &[epochs(10)]);
}
