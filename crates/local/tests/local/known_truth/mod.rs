//! Rows are drawn from a known softmax model, and what is learnt from them must be nearly as
//! accurate as that model. Equal bits show only that two runs agree, and not that either is right.

mod changed_columns;
mod rare_classes;
mod redundant_columns;
mod row_lengths;
mod spikes;
mod split_laps;
mod tiny_columns;

use std::{fmt::Write, ops::Range};

use rotamax_algorithm::Config;
use rotamax_kernel::hash_words;
use rotamax_local::Options;

use crate::rows::{Fixture, epochs};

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

    /// Draws the label of the row with this number. It also returns whether that is the likeliest
    /// label, and its log-loss.
    fn label(&self, number: u64, row: &Row) -> (usize, bool, f64) {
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
        (label, scores[label] == best, (total / odds[label]).ln())
    }

    /// Draws a label for each of the rows with these numbers.
    pub fn draw(&self, numbers: impl Iterator<Item = u64>) -> Drawn {
        let (mut text, mut rows, mut right, mut loss) = (String::new(), 0.0, 0.0, 0.0);
        for number in numbers {
            let row = (self.row)(number);
            let (label, is_likeliest, surprise) = self.label(number, &row);
            rows += 1.0;
            right += f64::from(u8::from(is_likeliest));
            loss += surprise;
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

/// Writes a value in the place of the last column's, in one row of every `rows`.
fn with_spikes(drawn: Drawn, rows: usize, spike: f64) -> Drawn {
    let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
    let spiked = text.lines().enumerate().map(|(number, line)| match line.rsplit_once(':') {
        Some((start, _)) if number % rows == 7 => format!("{start}:{spike}\n"),
        _ => format!("{line}\n"),
    });
    Drawn { fixture: Fixture::of(&String::from_iter(spiked)), ..drawn }
}

/// Writes the rows again. `line` takes a row's number and its label.
fn rewritten(drawn: Drawn, line: impl Fn(u64, &str) -> String) -> Drawn {
    let text = std::fs::read_to_string(&drawn.fixture.data[0]).unwrap();
    let lines = text.lines().zip(0..).map(|(old, number)| line(number, &old[..1]) + "\n");
    Drawn { fixture: Fixture::of(&String::from_iter(lines)), ..drawn }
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

/// Draws these rows, and writes `value(row, index, x)` in the place of each value.
fn draw_with(truth: &Truth, rows: Range<u64>, value: impl Fn(u64, u64, f64) -> f64) -> Drawn {
    rewritten(truth.draw(rows.clone()), |number, label| {
        let number = rows.start + number;
        let cells = (truth.row)(number).into_iter().map(|(it, x)| (it, value(number, it, x)));
        let cells = cells.filter(|&(_, x)| x != 0.0).map(|(index, x)| format!(" {index}:{x:e}"));
        label.to_owned() + &String::from_iter(cells)
    })
}
