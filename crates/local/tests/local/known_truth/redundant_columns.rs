//! Tables with many number columns that say the same as each other, or as the text.

use std::ops::Range;

use rotamax_algorithm::Config;
use rotamax_kernel::hash_words;
use rotamax_local::Options;
use rotamax_sources::{Format, ReadOptions};

use super::{normal, parts_of};
use crate::rows::{Fixture, epochs};

const CLASSES: u64 = 60;
const ROWS: u64 = 3000;

/// One row of a shop. Each class has its own words and its own three measures, such as its weight.
struct Product {
    number: u64,
    class: u64,
    words: Vec<u64>,
}

impl Product {
    /// It has three of its class's twenty words, which other classes share, and four common words.
    fn new(number: u64) -> Self {
        let draw = |which, values| hash_words(&[10, number, which]) % values;
        let class = draw(0, CLASSES);
        let own = (1..4).map(|which| hash_words(&[11, class, draw(which, 20)]) % 200);
        Self { number, class, words: own.chain((4..8).map(|it| 200 + draw(it, 40))).collect() }
    }

    fn measure(&self, which: u64) -> f64 {
        normal(&[12, self.class, which]) + 0.4 * normal(&[13, self.number, which])
    }

    /// The first measure, as one of many instruments reads it.
    fn reading(&self, instrument: u64) -> f64 {
        self.measure(0) + 0.05 * normal(&[14, self.number, instrument])
    }

    /// One number of an embedding of the words.
    fn embedded(&self, which: u64) -> f64 {
        self.words.iter().map(|&word| normal(&[15, word, which])).sum()
    }
}

/// A table that has this many number columns, of which `cell` gives the values.
struct Table {
    has_text: bool,
    columns: u64,
    cell: fn(&Product, u64) -> f64,
}

impl Table {
    fn names(&self) -> Vec<String> {
        (0..self.columns).map(|column| format!("x{column}")).collect()
    }

    fn write(&self, numbers: Range<u64>) -> Fixture {
        let line = |product: Product| {
            let title = String::from_iter(product.words.iter().map(|word| format!("w{word} ")));
            let cells = (0..self.columns).map(|it| format!(",{:.3}", (self.cell)(&product, it)));
            format!("{},{title}{}\n", product.class, String::from_iter(cells))
        };
        let header = [vec!["label,title".to_owned()], self.names()].concat().join(",") + "\n";
        Fixture::of(&(header + &String::from_iter(numbers.map(Product::new).map(line))))
    }

    fn read(&self) -> ReadOptions {
        ReadOptions {
            format: Format::Csv,
            text_columns: Vec::from_iter(self.has_text.then(|| "title".to_owned())),
            ngrams: self.has_text.then_some(1),
            number_columns: self.names(),
            ..ReadOptions::default()
        }
    }

    /// Top-1 on new rows: with whole laps, with split ones, and after a warm start.
    fn top1s(&self) -> [f64; 3] {
        let [parent, train, test] =
            [0..ROWS, ROWS..2 * ROWS, 2 * ROWS..5 * ROWS].map(|rows| self.write(rows));
        parent.train(&epochs(3), &Options { read: self.read(), ..parent.saving("model") }).unwrap();
        let top1 = |config: Config, warm_start| {
            let (read, validation) = (self.read(), test.data.to_vec());
            let options = Options { read, validation, warm_start, ..Options::default() };
            train.train(&config, &options).unwrap().epochs.pop().unwrap().validation.unwrap().top1
        };
        let warm_start = Some(parent.path("model"));
        [top1(epochs(10), None), top1(parts_of(300), None), top1(epochs(3), warm_start)]
    }

    /// Demands that the columns which the table has beyond its first `needed` cost under one point.
    #[track_caller]
    fn assert_extra_columns_are_harmless(&self, needed: u64) {
        let (with, without) = (self.top1s(), Self { columns: needed, ..*self }.top1s());
        let is_harmless = with.iter().zip(without).all(|(&with, without)| with > without - 0.01);
        assert!(is_harmless, "top-1 is {with:.3?} with the columns, and {without:.3?} without");
    }
}

#[test]
fn an_embedding_of_the_text_does_not_outweigh_it() {
    Table { has_text: true, columns: 48, cell: Product::embedded }
        .assert_extra_columns_are_harmless(0);
}

#[test]
fn an_embedding_of_the_text_does_not_outweigh_a_number_that_says_more() {
    let cell = |it: &Product, column| if column == 0 { it.measure(0) } else { it.embedded(column) };
    Table { has_text: true, columns: 48, cell }.assert_extra_columns_are_harmless(1);
}

#[test]
fn copies_of_a_number_do_not_outweigh_the_text() {
    Table { has_text: true, columns: 30, cell: Product::reading }
        .assert_extra_columns_are_harmless(1);
}

#[test]
fn copies_of_a_number_do_not_outweigh_other_numbers() {
    let cell =
        |it: &Product, column| if column < 3 { it.measure(column) } else { it.reading(column) };
    Table { has_text: false, columns: 40, cell }.assert_extra_columns_are_harmless(3);
}

#[test]
fn many_weak_numbers_that_each_say_something_new_still_help() {
    let cell = |it: &Product, column| it.measure(column) + 3.0 * normal(&[16, it.number, column]);
    let [with, without] = [32, 0].map(|columns| Table { has_text: true, columns, cell }.top1s());
    let helps = with.iter().zip(without).all(|(&with, without)| with > without + 0.01);
    assert!(helps, "top-1 is {with:.3?} with the columns, and {without:.3?} without");
}
