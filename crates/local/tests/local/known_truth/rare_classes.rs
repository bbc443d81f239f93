//! A class of very few rows, which one column gives away. Most parts of a split lap have none of
//! those rows, or only one.

use std::{fs, ops::Range};

use rotamax_algorithm::Config;
use rotamax_local::Options;

use super::{Row, Truth, codes, parts_of, uniform};
use crate::rows::{Fixture, epochs};

const ROWS: u64 = 100_000;
const RARE_ROWS: u64 = 25;
/// A part has at least one example block, so this makes 12 parts.
const PART_ROWS: u64 = 4000;

/// How a data set is written. `cells` takes a row's number, its codes and whether it is rare.
struct Form<'a> {
    file: &'a str,
    header: &'a str,
    cells: &'a dyn Fn(u64, &Row, bool) -> String,
    options: Options,
}

impl Form<'_> {
    /// Draws rows of three common classes, and gives one in `rare_every` to the rare class instead.
    fn draw(&self, numbers: Range<u64>, rare_every: u64) -> Fixture {
        let row = codes(&[30; 8]);
        let truth = Truth::new(3, 0.6, &row);
        let line = |number: u64| {
            let (codes, is_rare) = (row(number), number.is_multiple_of(rare_every));
            let label = if is_rare { 9 } else { truth.label(number, &codes).0 };
            format!("{label}{}\n", (self.cells)(number, &codes, is_rare))
        };
        let mut fixture = Fixture::of("");
        fixture.data = [fixture.path(self.file)];
        let text = self.header.to_owned() + &String::from_iter(numbers.map(line));
        fs::write(&fixture.data[0], text).unwrap();
        fixture
    }

    /// The share of new rows of the rare class that get its label.
    fn recall(&self, train: &Fixture, config: &Config, options: &Options) -> f64 {
        let rare = self.draw(9 * ROWS..9 * ROWS + 300, 1);
        let options = Options { validation: rare.data.to_vec(), ..options.clone() };
        train.train(config, &options).unwrap().epochs.pop().unwrap().validation.unwrap().top1
    }

    #[track_caller]
    fn assert_is_found(&self) {
        let train = self.draw(0..ROWS, ROWS / RARE_ROWS);
        for config in [parts_of(ROWS), parts_of(PART_ROWS)] {
            let recall = self.recall(&train, &config, &self.options);
            assert!(recall > 0.7, "the recall is {recall}, with {config:?}");
        }
    }
}

fn with_flag(_: u64, codes: &Row, is_rare: bool) -> String {
    let cells = String::from_iter(codes.iter().map(|(index, _)| format!(" {index}:1")));
    cells + if is_rare { " 900000:1" } else { "" }
}

fn numbered() -> Form<'static> {
    Form { file: "rows.svm", header: "", cells: &with_flag, options: Options::default() }
}

#[test]
fn a_numbered_feature_gives_it_away() {
    numbered().assert_is_found();
}

#[test]
fn a_word_gives_it_away() {
    let cells = |_, codes: &Row, is_rare| {
        let words = String::from_iter(codes.iter().map(|(index, _)| format!(" w{index}")));
        format!("\t{}{words}", if is_rare { "recalled" } else { "" })
    };
    let mut options = Options::default();
    options.read.ngrams = Some(1);
    Form { file: "rows.tsv", header: "", cells: &cells, options }.assert_is_found();
}

/// A table of two categories that tell the common classes apart, and one more column.
fn assert_is_found_in_a_table(is_number: bool, cell: impl Fn(u64, bool) -> String) {
    let cells = |number, codes: &Row, is_rare| {
        format!(",{},{},{}", codes[0].0, codes[1].0, cell(number, is_rare))
    };
    let mut options = Options::default();
    let read = &mut options.read;
    read.category_columns = vec!["shop".into(), "aisle".into()];
    let columns = if is_number { &mut read.number_columns } else { &mut read.category_columns };
    columns.push("mark".into());
    Form { file: "rows.csv", header: "label,shop,aisle,mark\n", cells: &cells, options }
        .assert_is_found();
}

#[test]
fn a_category_gives_it_away() {
    let state = |number: u64, is_rare| if is_rare { 7 } else { number % 3 }.to_string();
    assert_is_found_in_a_table(false, state);
}

#[test]
fn a_number_that_is_otherwise_zero_gives_it_away() {
    let fee = |number, is_rare| if is_rare { 1.0 + 50.0 * uniform(&[7, number]) } else { 0.0 };
    assert_is_found_in_a_table(true, |number, is_rare| format!("{:.2}", fee(number, is_rare)));
}

/// The parent had one row of the class, so the class is in the block of the common ones.
#[test]
fn a_warm_start_finds_it() {
    let form = numbered();
    let parent = form.draw(ROWS..ROWS + 5000, ROWS);
    parent.train(&epochs(3), &parent.saving("model")).unwrap();
    let warm = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    let recall = form.recall(&form.draw(0..ROWS, ROWS / RARE_ROWS), &parts_of(PART_ROWS), &warm);
    assert!(recall > 0.7, "the recall is {recall}");
}
