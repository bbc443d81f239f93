//! Rows that are far longer or shorter than others, or than 1.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_base::ErrorKind;
use rotamax_kernel::hash_words;
use rotamax_local::Options;

use super::{
    Drawn, Row, TEST_ROWS, Truth, assert_close, assert_nearly_true, codes, dense, parts_of, uniform,
};
use crate::rows::{Fixture, epochs, exact};

/// One row in ten is 30 times as long as the others. Those rows say the most about the weights.
#[test]
fn rows_of_uneven_length() {
    let is_long = |row: &u64| row.is_multiple_of(10);
    let lengthened = |plain: &dyn Fn(u64) -> Row, row| {
        let length = if is_long(&row) { 30.0 } else { 1.0 };
        plain(row).into_iter().map(|(index, x)| (index, length * x)).collect()
    };
    let rows: [&dyn Fn(u64) -> Row; 2] =
        [&|row| lengthened(&dense(20), row), &|row| lengthened(&codes(&[10, 10, 20, 20]), row)];
    for row in rows {
        let truth = Truth::new(5, 0.03, row);
        let train = truth.draw(0..40_000);
        let long_rows = truth.draw((40_000..40_000 + 10 * TEST_ROWS).filter(is_long));
        for config in [epochs(10), exact(20)] {
            // So few epochs leave the scores of these rows somewhat too large.
            assert_close(&train, &long_rows, &config, 1.25);
        }
    }
}

/// A large step would inflate the long rows' scores, which then take many epochs to shrink.
#[test]
fn dense_rows_of_two_sizes_converge_as_even_ones_do() {
    for (columns, classes, long_share, size) in [(12, 3, 0.4, 30.0), (40, 8, 0.25, 200.0)] {
        let row = |row| {
            let size = if uniform(&[8, row]) < long_share { size } else { 1.0 };
            dense(columns)(row).into_iter().map(|(index, x)| (index, size * x)).collect()
        };
        let strength = 3.0 / size / (columns as f64).sqrt();
        let configs = [epochs(10), parts_of(2500), Config { c: Some(1.0), ..exact(10) }];
        Truth::new(classes, strength, &row).assert_is_learnt(20_000, &configs);
    }
}

#[test]
fn a_few_huge_rows_with_the_wrong_labels_do_not_wreck_the_model() {
    let row = dense(20);
    let truth = Truth::new(5, 0.4, &row);
    let (train, test) = (truth.draw(0..20_000), truth.draw(20_000..20_000 + TEST_ROWS));
    let mut text = std::fs::read_to_string(&train.fixture.data[0]).unwrap();
    for number in 0..15 {
        let pairs = row(number).into_iter().map(|(index, x)| format!(" {index}:{:e}", 1e4 * x));
        writeln!(text, "{}{}", number % 5, String::from_iter(pairs)).unwrap();
    }
    assert_nearly_true(&Drawn { fixture: Fixture::of(&text), ..train }, &test, &exact(10));
}

/// One row in a hundred is written in other units. Each column has only a few of those in the sample.
#[test]
fn a_few_huge_rows_do_not_spoil_sparse_data() {
    let row = |row| {
        let code = |column| (column * 40 + hash_words(&[6, row, column]) % 40, 1.0);
        Row::from_iter((1..=12).map(code))
    };
    let truth = Truth::new(5, 0.5, &row);
    let test = truth.draw(40_000..40_000 + TEST_ROWS);
    for huge in [":100", ":1e6"] {
        let train = truth.draw(0..40_000);
        let text = std::fs::read_to_string(&train.fixture.data[0]).unwrap();
        let lines = text.split_inclusive('\n').zip(0..).map(|(line, number)| match number % 100 {
            0 => line.replace(":1.000e0", huge),
            _ => line.to_owned(),
        });
        let train = Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..train };
        for config in [epochs(10), exact(10)] {
            assert_nearly_true(&train, &test, &config);
        }
    }
}

#[test]
fn values_that_are_huge_or_tiny() {
    let configs = [epochs(10), parts_of(5000), exact(10)];
    let units: [&dyn Fn(u64) -> f64; 7] = [
        &|_| 1e-30,
        &|_| 1e-12,
        &|_| 1e12,
        &|_| 1e36,
        &|index| if index == 1 { 1e25 } else { 1.0 },
        &|index| if index == 1 { 1e-25 } else { 1.0 },
        &|index| if index == 1 { 1e30 } else { 1e-20 },
    ];
    for (place, unit) in units.into_iter().enumerate() {
        for row in [&dense(10) as &dyn Fn(u64) -> Row, &codes(&[5, 10, 20, 50])] {
            // The exact recipe's default `C` leaves no weight to columns that must be scaled up.
            let configs = &configs[..if place < 5 { 3 } else { 2 }];
            Truth { unit, ..Truth::new(5, 0.6, row) }.assert_is_learnt(20_000, configs);
        }
    }
}

#[test]
fn values_whose_weights_would_overflow_are_refused() {
    let drawn = Truth { unit: &|_| 1e-38, ..Truth::new(5, 0.6, &dense(10)) }.draw(0..100);
    let error = drawn.fixture.train(&epochs(1), &Options::default()).unwrap_err();
    assert!(error.kind == ErrorKind::BadInput && error.message.contains("multiply"), "{error}");
}
