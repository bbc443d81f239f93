//! Rows are drawn from a known softmax model, and what is learnt from them must be nearly as
//! accurate as that model. Equal bits show only that two runs agree, and not that either is right.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_kernel::hash_words;
use rotamax_local::Options;

use crate::rows::{Fixture, epochs, exact};

const TEST_ROWS: u64 = 10_000;

/// A row's features, each with its index and its value.
pub type Row = Vec<(u64, f64)>;

pub fn uniform(key: &[u64]) -> f64 {
    ((hash_words(key) >> 11) as f64 + 0.5) / (1_u64 << 53) as f64
}

/// Roughly normal, with a mean of 0 and a variance of 1.
pub fn normal(key: &[u64]) -> f64 {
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
    let options = Options { validation: test.fixture.data.to_vec(), ..Options::default() };
    let mut report = train.fixture.train(config, &options).unwrap();
    let found = report.epochs.pop().unwrap().validation.unwrap();
    assert!(
        found.top1 > test.top1 - 0.02 && found.log_loss < 1.05 * test.log_loss,
        "top-1 {:.3} and log-loss {:.3}, where the true model has {:.3} and {:.3}, with {config:?}",
        found.top1,
        found.log_loss,
        test.top1,
        test.log_loss
    );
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
