//! Rows are drawn from a known softmax model, and what is learnt from them must be nearly as
//! accurate as that model. Equal bits show only that two runs agree, and not that either is right.

use std::{fmt::Write, ops::Range};

use rotamax_algorithm::Config;
use rotamax_base::ErrorKind;
use rotamax_kernel::hash_words;
use rotamax_local::Options;

use crate::rows::{Fixture, epochs, exact};

const TEST_ROWS: u64 = 10_000;

/// A row's features, each with its index and its value.
pub type Row = Vec<(u64, f64)>;

fn uniform(key: &[u64]) -> f64 {
    ((hash_words(key) >> 11) as f64 + 0.5) / (1_u64 << 53) as f64
}

/// Roughly normal, with a mean of 0 and a variance of 1.
fn normal(key: &[u64]) -> f64 {
    let bits = hash_words(key);
    (0..4).map(|i| (bits >> (16 * i) & 0xffff) as f64 / 65_536.0 - 0.5).sum::<f64>() * 3_f64.sqrt()
}

/// Rows in which each of `columns` columns is normal.
pub fn dense(columns: u64) -> impl Fn(u64) -> Row {
    move |row| (1..=columns).map(|column| (column, normal(&[1, row, column]))).collect()
}

/// Rows of a table, which have one code from each column. A column's low codes are its commonest.
fn codes(sizes: &[u64]) -> impl Fn(u64) -> Row {
    move |row| {
        let code = |(column, &size): (u64, &u64)| {
            (column * 100_000 + (size as f64 + 1.0).powf(uniform(&[2, row, column])) as u64, 1.0)
        };
        (0..).zip(sizes).map(code).collect()
    }
}

/// A softmax model whose weights are normal, and the way in which its rows are drawn.
pub struct Truth<'a> {
    pub classes: u64,
    /// The standard deviation of the weights.
    pub strength: f64,
    /// Gives the row that has this number.
    pub row: &'a dyn Fn(u64) -> Row,
    /// The factor on each feature's values as they are written. It changes no label.
    pub unit: &'a dyn Fn(u64) -> f64,
}

/// Some rows that were drawn from a [`Truth`], and its own top-1 and log-loss on them.
pub struct Drawn {
    pub fixture: Fixture,
    top1: f64,
    log_loss: f64,
}

impl<'a> Truth<'a> {
    pub fn new(classes: u64, strength: f64, row: &'a dyn Fn(u64) -> Row) -> Self {
        Self { classes, strength, row, unit: &|_| 1.0 }
    }

    /// Draws a label for each of the rows with these numbers.
    pub fn draw(&self, numbers: impl Iterator<Item = u64>) -> Drawn {
        let (mut text, mut rows, mut right, mut loss) = (String::new(), 0.0, 0.0, 0.0);
        for number in numbers {
            let row = (self.row)(number);
            let score = |class| {
                let terms = row.iter().map(|&(index, x)| x * normal(&[3, class, index]));
                self.strength * terms.sum::<f64>()
            };
            let scores = Vec::from_iter((0..self.classes).map(score));
            let best = scores.iter().copied().fold(f64::MIN, f64::max);
            let odds = Vec::from_iter(scores.iter().map(|score| (score - best).exp()));
            let total: f64 = odds.iter().sum();
            let mut left = total * uniform(&[4, number]);
            let label = odds.iter().position(|odds| {
                left -= odds;
                left <= 0.0
            });
            let label = label.unwrap_or(0);
            rows += 1.0;
            right += f64::from(u8::from(scores[label] == best));
            loss += (total / odds[label]).ln();
            write!(text, "{label}").unwrap();
            for &(index, x) in &row {
                write!(text, " {index}:{:.3e}", x * (self.unit)(index)).unwrap();
            }
            text.push('\n');
        }
        Drawn { fixture: Fixture::of(&text), top1: right / rows, log_loss: loss / rows }
    }

    /// Trains each of `configs` on `rows` rows, and tests it on others.
    #[track_caller]
    fn assert_is_learnt(&self, rows: u64, configs: &[Config]) {
        let (train, test) = (self.draw(0..rows), self.draw(rows..rows + TEST_ROWS));
        for config in configs {
            assert_nearly_true(&train, &test, config);
        }
    }
}

/// Demands a top-1 within 2 points of the true model's, and a log-loss within 5%.
#[track_caller]
fn assert_nearly_true(train: &Drawn, test: &Drawn, config: &Config) {
    assert_close(train, test, config, 1.05);
}

#[track_caller]
fn assert_close(train: &Drawn, test: &Drawn, config: &Config, loss_factor: f64) {
    let (top1, log_loss) = quality(train, test, config);
    assert!(
        top1 > test.top1 - 0.02 && log_loss < loss_factor * test.log_loss,
        "top-1 {top1:.3} and log-loss {log_loss:.3}, where the true model has {:.3} and {:.3}, with \
         {config:?}",
        test.top1,
        test.log_loss
    );
}

/// The top-1 and the log-loss on `test`, after training on `train`.
fn quality(train: &Drawn, test: &Drawn, config: &Config) -> (f64, f64) {
    quality_with(train, test, config, Options::default())
}

fn quality_with(train: &Drawn, test: &Drawn, config: &Config, options: Options) -> (f64, f64) {
    let options = Options { validation: test.fixture.data.to_vec(), ..options };
    let mut report = train.fixture.train(config, &options).unwrap();
    let found = report.epochs.pop().unwrap().validation.unwrap();
    (found.top1, found.log_loss)
}

/// The default recipe, with a lap split into one part for each `rows` rows of its own.
fn parts_of(rows: u64) -> Config {
    Config { part_rows: Some(rows), ..epochs(10) }
}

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

/// Adds `count` columns after the first hundred. `value` takes a column's index.
fn with_columns(mut row: Row, count: u64, value: impl Fn(u64) -> f64) -> Row {
    row.extend((101..=100 + count).map(|index| (index, value(index))));
    row
}

/// Columns that are added by [`with_columns`] then say nothing, if their values are divided by this.
const UNSEEN: f64 = 1e20;

fn unseen_unit(index: u64) -> f64 {
    if index > 100 { UNSEEN } else { 1.0 }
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

/// Writes a value in the place of the last column's, in one row of every `rows`.
fn with_spikes(drawn: Drawn, rows: usize, spike: f64) -> Drawn {
    let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
    let spiked = text.lines().enumerate().map(|(number, line)| match line.rsplit_once(':') {
        Some((start, _)) if number % rows == 7 => format!("{start}:{spike}\n"),
        _ => format!("{line}\n"),
    });
    Drawn { fixture: Fixture::of(&String::from_iter(spiked)), ..drawn }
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

/// The parent has given the tiny columns large weights, which must still fit beside the others.
#[test]
fn a_warm_start_learns_although_tiny_columns_that_its_parent_used_have_become_noise() {
    let row_with = |size: f64| {
        move |row| with_columns(dense(10)(row), 2, |index| size * normal(&[5, row, index]))
    };
    let (useful, noisy) = (row_with(1.0), row_with(1.0 / UNSEEN));
    let units = [1e-7, 1e-7 * UNSEEN].map(|unit| move |index| if index > 100 { unit } else { 1.0 });
    let parent = Truth { unit: &units[0], ..Truth::new(5, 0.6, &useful) }.draw(0..5000).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();

    let truth = Truth { unit: &units[1], ..Truth::new(5, 0.6, &noisy) };
    let (train, test) = (truth.draw(5000..15_000), truth.draw(15_000..25_000));
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let (top1, _) = quality_with(&train, &test, &epochs(10), warm);
    assert!(top1 > test.top1 - 0.02, "{top1} against {}", test.top1);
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

/// This week's rows have spikes, and last week's had none.
#[test]
fn spikes_do_not_wreck_a_warm_start_that_inherits_a_tiny_column() {
    let (row, unit) = (dense(10), |index| if index == 10 { 1e-6 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
    let parent = truth.draw(0..10_000).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    let [train, test] =
        [10_000..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), 500, 0.5));
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let (_, log_loss) = quality_with(&train, &test, &epochs(3), warm);
    assert!(log_loss < 1.1 * test.log_loss, "{log_loss} against {}", test.log_loss);
}

/// The children have no limit for the column, because its spikes are too many or the recipe is exact.
#[test]
fn weights_that_need_their_limits_do_not_wreck_a_child_that_lacks_them() {
    let (row, unit) = (dense(10), |index| if index == 10 { 1e-6 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(5, 1.0, &row) };
    let parent = with_spikes(truth.draw(0..10_000), 100, 0.5).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    for (every, config) in [(10, epochs(3)), (200, exact(3))] {
        let [train, test] =
            [10_000..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), every, 0.5));
        assert_as_good_as_cold(&parent, &train, &test, &config);
    }
}

/// The options of a warm start from the model that `parent` has saved.
fn warm_from(parent: &Fixture) -> Options {
    let mut warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    warm.read.same_indices = true;
    warm
}

#[track_caller]
fn assert_as_good_as_cold(parent: &Fixture, train: &Drawn, test: &Drawn, config: &Config) {
    let (_, warm) = quality_with(train, test, config, warm_from(parent));
    let (_, cold) = quality(train, test, config);
    assert!(warm < 1.05 * cold, "{warm} against {cold}, with {config:?}");
}

/// Trains on these rows, and saves the model for a warm start.
fn parent_of(drawn: Drawn) -> Fixture {
    drawn.fixture.train(&epochs(10), &drawn.fixture.saving("model")).unwrap();
    drawn.fixture
}

/// Writes the rows again. `line` takes a row's number and its label.
fn rewritten(drawn: Drawn, line: impl Fn(u64, &str) -> String) -> Drawn {
    let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
    let lines = text.lines().zip(0..).map(|(old, number)| line(number, &old[..1]) + "\n");
    Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..drawn }
}

/// The parent's intercepts make up for the column's large centre. The child's column is gone, or has moved.
#[test]
fn a_column_far_from_zero_may_go_or_move_before_a_warm_start() {
    let row = dense(10);
    let truth = Truth::new(5, 0.5, &row);
    let week = |first: u64, centre: Option<f64>| {
        rewritten(truth.draw(first..first + 5000), |number, label| {
            let cell = |(index, x): (u64, f64)| match index {
                1 => centre.map_or(String::new(), |centre| format!(" 1:{}", centre + 0.01 * x)),
                _ => format!(" {index}:{x}"),
            };
            label.to_owned() + &String::from_iter(row(first + number).into_iter().map(cell))
        })
    };
    let parent = week(0, Some(48.0)).fixture;
    parent.train(&epochs(10), &parent.saving("model")).unwrap();
    for (centre, config) in [(None, epochs(3)), (Some(49.0), epochs(3)), (Some(49.0), exact(3))] {
        assert_as_good_as_cold(&parent, &week(5000, centre), &week(10_000, centre), &config);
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

/// Rows of length 1, with one more column after them. They are dense, or are like words.
fn beside_unit_rows(is_dense: bool) -> impl Fn(u64) -> Row {
    move |row| {
        let word = |place| (place * 10 + hash_words(&[6, row, place]) % 10, 1.0);
        let mut words = if is_dense { dense(20)(row) } else { (0..9).map(word).collect() };
        let length = words.iter().map(|(_, x)| x * x).sum::<f64>().sqrt();
        words.iter_mut().for_each(|(_, x)| *x /= length);
        with_columns(words, 1, |index| normal(&[5, row, index]))
    }
}

#[test]
fn a_tiny_column_beside_rows_of_length_one_is_learnt() {
    for (is_dense, size) in [(true, 1e-4), (false, 1e-8), (false, 0.02)] {
        let (row, unit) = (beside_unit_rows(is_dense), |it| if it > 100 { size } else { 1.0 });
        let configs = [epochs(10), Config { c: Some(1e20), ..exact(10) }];
        Truth { unit: &unit, ..Truth::new(4, 2.0, &row) }.assert_is_learnt(20_000, &configs);
    }
}

#[test]
fn spikes_do_no_harm_beside_rows_of_length_one() {
    let (row, unit) = (beside_unit_rows(false), |index| if index > 100 { 1e-4 } else { 1.0 });
    let truth = Truth { unit: &unit, ..Truth::new(4, 2.0, &row) };
    let [train, test] =
        [0..20_000, 20_000..30_000].map(|it| with_spikes(truth.draw(it), 1000, 0.5));
    assert_close(&train, &test, &epochs(10), 1.1);
}

/// Draws these rows, and writes `value(row, index, x)` in the place of each value.
fn draw_with(truth: &Truth, rows: Range<u64>, value: impl Fn(u64, u64, f64) -> f64) -> Drawn {
    rewritten(truth.draw(rows.clone()), |number, label| {
        let number = rows.start + number;
        let cells = (truth.row)(number).into_iter().map(|(it, x)| (it, value(number, it, x)));
        let cells = cells.filter(|&(_, x)| x != 0.0).map(|(index, x)| format!(" {index}:{x:e}"));
        label.to_owned() + &String::from_iter(cells)
    })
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

/// The parent scales the column up only a little. The child has too few rows to show that it is useful,
/// so its one sentinel leaves it without a limit.
#[test]
fn a_sentinel_in_a_small_column_does_not_wreck_a_small_child() {
    let row = dense(10);
    let truth = Truth::new(5, 1.0, &row);
    let week = |rows, has_sentinels: bool| {
        draw_with(&truth, rows, |number, index, x| match index {
            10 if has_sentinels && number.is_multiple_of(100) => -999.0,
            10 => 0.03 * x,
            _ => x,
        })
    };
    let parent = parent_of(week(0..5000, false));
    assert_as_good_as_cold(&parent, &week(5000..5060, true), &week(6000..16_000, true), &epochs(3));
}

/// The parent has no limit for the column. This week it has sentinels, or has grown, moved or gone.
#[test]
fn an_ordinary_column_may_change_or_go_before_a_warm_start() {
    let row = dense(10);
    let truth = Truth::new(5, 0.5, &row);
    let week = |first: u64, change: fn(u64, f64) -> f64| {
        let value = |number, index, x| if index == 1 { change(number, 500.0 + x) } else { x };
        draw_with(&truth, first..first + 5000, value)
    };
    let parent = parent_of(week(0, |_, x| x));
    let with_sentinels = |number: u64, x| if number.is_multiple_of(10) { -999.0 } else { x };
    for change in
        [with_sentinels, |_, x| 500.0 + 1000.0 * (x - 500.0), |_, x| x + 200.0, |_, _| 0.0]
    {
        assert_as_good_as_cold(&parent, &week(5000, change), &week(10_000, change), &epochs(3));
    }
}

/// A warm start's first epoch changes no weight, so its loss is the parent's if every column is inherited.
#[test]
fn a_child_inherits_a_column_whenever_that_is_safe() {
    let (dense_row, large_c) = (dense(4), Config { c: Some(1e20), ..exact(1) });
    let sparse_row = |number: u64| dense_row(number)[..3 + usize::from(number % 4 == 1)].to_vec();
    for (case, row, (centre, size), rows, config) in [
        ("muted", &dense_row as &dyn Fn(u64) -> Row, (0.0, 1e-6), 5000, epochs(1)),
        ("scaled up but not clamped", &dense_row, (0.0, 1e-6), 5000, large_c),
        ("too few rows for limits", &dense_row, (0.0, 0.03), 14, epochs(1)),
        ("too few values for a limit", &sparse_row, (0.0, 0.03), 40, epochs(1)),
        ("too few rows for centring", &dense_row, (100.0, 1.0), 14, epochs(1)),
    ] {
        let truth = Truth::new(3, 1.5, row);
        let week = |rows, is_noise| {
            draw_with(&truth, rows, |number, index, x| match index {
                4 => centre + size * if is_noise { normal(&[7, number]) } else { x },
                _ => 0.9 * x,
            })
        };
        let (last_week, test) = (week(0..5000, false), week(10_000..15_000, false));
        let ((_, expected), parent) =
            (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
        let options = Options { validation: test.fixture.data.to_vec(), ..warm_from(&parent) };
        let report = week(5000..5000 + rows, case == "muted").fixture.train(&config, &options);
        let found = report.unwrap().epochs.remove(0).validation.unwrap().log_loss;
        assert!(found < 1.05 * expected, "{case}: {found} against {expected}");
    }
}

/// The child has a limit for the column, but a far wider one, or its `C` allows no large weights.
#[test]
fn a_tiny_column_may_grow_or_be_penalised_in_a_warm_start() {
    let row = dense(5);
    let truth = Truth::new(5, 1.0, &row);
    let week = |rows, size: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { size * x } else { x })
    };
    let parent = parent_of(week(0..5000, 1e-6));
    for (size, c) in [(1e-3, None), (1e-6, Some(1.0))] {
        let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, size));
        assert_as_good_as_cold(&parent, &train, &test, &Config { c, ..epochs(3) });
    }
}

/// The usual size is then 1, and no column is large enough to be scaled down.
#[test]
fn a_tiny_column_is_learnt_beside_columns_whose_spread_is_a_little_over_one() {
    let (row, unit) = (dense(4), |index| if index == 4 { 1e-3 } else { 1.5 });
    Truth { unit: &unit, ..Truth::new(3, 1.5, &row) }.assert_is_learnt(5000, &[epochs(10)]);
}

/// Trains on all of a column's range, and then on each of some weeks, which have only a part of it.
/// The column is `centre + size * z`, and in a week `z` is `level + jitter * noise`. Half of the noise
/// follows another column. Returns the log-loss of the first and the last model on the whole range.
fn losses_after_weeks((centre, size): (f64, f64), weeks: &[(f64, f64)]) -> (f64, f64) {
    let whole = dense(5);
    let draw = |rows, week: Option<(f64, f64)>| {
        let row = |number| {
            let mut row = whole(number);
            if let Some((level, jitter)) = week {
                row[4].1 = level + jitter * 0.7 * (row[4].1 + row[0].1);
            }
            row
        };
        let value = |_, index, x| if index == 5 { centre + size * x } else { x };
        draw_with(&Truth::new(4, 1.0, &row), rows, value)
    };
    let (first, test) = (draw(0..5000, None), draw(5000..10_000, None));
    let ((_, expected), mut parent) = (quality(&first, &test, &epochs(10)), parent_of(first));
    let mut found = f64::NAN;
    for (&week, number) in weeks.iter().zip(2..) {
        let child = draw(5000 * number..5000 * (number + 1), Some(week)).fixture;
        let (out, validation) = (Some(child.path("model")), test.fixture.data.to_vec());
        let report = child.train(&epochs(3), &Options { out, validation, ..warm_from(&parent) });
        found = report.unwrap().epochs.pop().unwrap().validation.unwrap().log_loss;
        parent = child;
    }
    (expected, found)
}

#[test]
fn a_week_that_has_little_of_a_columns_range_does_not_spoil_it() {
    for column in [(0.1, 0.03), (3e-5, 1e-5), (48.0, 0.01), (0.0, 1.0), (1000.0, 300.0)] {
        for jitter in [0.0, 0.001, 0.03] {
            let (parent, child) = losses_after_weeks(column, &[(0.5, jitter)]);
            assert!(child < 1.1 * parent, "{column:?}, {jitter}: {child} against {parent}");
        }
    }
}

#[test]
fn a_long_chain_of_narrow_weeks_keeps_a_column() {
    let week = |number: u64| (normal(&[9, number]), [0.0, 0.01, 0.001][number as usize % 3]);
    for column in [(3e-5, 1e-5), (0.0, 1.0), (1000.0, 300.0)] {
        let (parent, child) = losses_after_weeks(column, &Vec::from_iter((0..15).map(week)));
        assert!(child < 1.1 * parent, "{column:?}: {child} against {parent}");
    }
}

/// Unlike that of a narrow week, such a column still has its whole effect.
#[test]
fn a_column_whose_units_have_shrunk_is_learnt_in_the_new_ones() {
    let row = dense(5);
    let truth = Truth::new(4, 1.0, &row);
    let week = |rows, size: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { size * x } else { x })
    };
    let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, 1e-4));
    assert_as_good_as_cold(&parent_of(week(0..5000, 1.0)), &train, &test, &epochs(3));
}

/// Of 100 columns, the first `tiny` are tiny, and too weak for the effect of any one to be clear. In the
/// parent's rows, `in_parent` gives their values from the row's number and the true value.
#[track_caller]
fn assert_tiny_columns_are_learnt(tiny: u64, in_parent: impl Fn(u64, f64) -> f64) {
    let row = dense(100);
    let truth = Truth::new(10, 0.3, &row);
    let value = |_, index, x| if index <= tiny { 1e-3 * x } else { x };
    let parents = |number, index, x| if index <= tiny { in_parent(number, 1e-3 * x) } else { x };
    let parent = parent_of(draw_with(&truth, 0..10_000, parents));
    let [train, test] = [10_000..20_000, 20_000..25_000].map(|it| draw_with(&truth, it, value));
    let (_, warm) = quality_with(&train, &test, &epochs(10), warm_from(&parent));
    let (_, cold) = quality(&train, &test, &epochs(10));
    assert!(warm < 1.02 * cold, "{warm} against {cold}");
}

#[test]
fn tiny_columns_that_the_parent_hardly_saw_are_learnt() {
    for tiny in [4, 40] {
        assert_tiny_columns_are_learnt(tiny, |number, x| if number < 50 { x } else { 0.0 });
    }
}

#[test]
fn many_tiny_columns_that_were_constant_for_the_parent_are_learnt() {
    assert_tiny_columns_are_learnt(40, |_, _| 1e-3);
}

/// Unlike tiny columns, they have no effect together either.
#[test]
fn many_columns_may_be_narrow_in_one_week() {
    let whole = dense(16);
    let narrow = |number| {
        let narrow = |(index, x)| (index, if index <= 7 { 0.5 + 0.01 * x } else { x });
        whole(number).into_iter().map(narrow).collect()
    };
    let truth = Truth::new(10, 0.7, &whole);
    let (last_week, test) = (truth.draw(0..5000), truth.draw(5000..10_000));
    let ((_, expected), parent) = (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
    let week = Truth::new(10, 0.7, &narrow).draw(10_000..15_000);
    let (_, found) = quality_with(&week, &test, &epochs(10), warm_from(&parent));
    assert!(found < 1.1 * expected, "{found} against {expected}");
}

/// The flag is centred, because it is nearly always set and another column is large.
#[test]
fn a_flag_that_is_never_set_in_a_week_counts_as_zero() {
    let others = dense(5);
    let draw = |rows, is_set: fn(u64) -> bool| {
        let row = |number| {
            let mut row = others(number);
            row[4].1 = if is_set(number) { 2.0 } else { 0.0 };
            row
        };
        let value = |_, index, x| x * [100.0, 1.0, 1.0, 1.0, 0.5][index as usize - 1];
        draw_with(&Truth::new(4, 1.0, &row), rows, value)
    };
    let (last_week, test) = (draw(0..5000, |it| it % 10 > 0), draw(5000..10_000, |_| false));
    let ((_, expected), parent) = (quality(&last_week, &test, &epochs(10)), parent_of(last_week));
    let options = Options { validation: test.fixture.data.to_vec(), ..warm_from(&parent) };
    let report = draw(10_000..10_100, |_| false).fixture.train(&epochs(1), &options);
    let found = report.unwrap().epochs.remove(0).validation.unwrap().log_loss;
    assert!(found < 1.01 * expected, "{found} against {expected}");
}

/// The child has no need to centre the column, so its catalogue does not say where that lies.
#[test]
fn a_column_may_move_to_zero_before_a_warm_start() {
    let row = dense(5);
    let truth = Truth::new(4, 1.0, &row);
    let week = |rows, centre: f64| {
        draw_with(&truth, rows, |_, index, x| if index == 5 { centre + x } else { x })
    };
    let parent = parent_of(week(0..5000, 2000.0));
    for config in [epochs(3), exact(3)] {
        let [train, test] = [5000..10_000, 10_000..15_000].map(|it| week(it, 0.0));
        assert_as_good_as_cold(&parent, &train, &test, &config);
    }
}
