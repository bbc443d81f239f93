//! The default options on tables whose columns differ in how much they say about the label.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_kernel::mix;
use rotamax_local::Options;
use rotamax_sources::{Format, ReadOptions};

use crate::rows::Fixture;

const CLASSES: u64 = 300;

/// A title has two of its class's twelve words, which other classes share, and four common words.
/// `family` is right for nine rows in ten. The other columns say nothing about the label.
fn table(rows: std::ops::Range<u64>) -> Fixture {
    let mut text = "label,title,family,constant,same,coin,toss,die,code,price\n".to_owned();
    for row in rows {
        let draw = |which: u64, values: u64| mix(mix(row) + which) % values;
        let class = draw(0, CLASSES);
        let own = [1, 2].map(|word| format!("w{}", mix(class * 12 + draw(word, 12)) % 900));
        let common = [3, 4, 5, 6].map(|word| format!("c{}", draw(word, 50)));
        let family = if draw(7, 10) > 0 { class % 8 } else { draw(8, 8) };
        let noise = [2, 2, 20, 400, 1000].into_iter().zip(9..).map(|(n, i)| draw(i, n).to_string());
        let (title, noise) = ([&own[..], &common].concat().join(" "), Vec::from_iter(noise));
        writeln!(text, "{class},{title},{family},a,b,{}", noise.join(",")).unwrap();
    }
    Fixture::of(&text)
}

fn top1(categories: &str, numbers: &str) -> f64 {
    let (train, test) = (table(0..6000), table(6000..26_000));
    let names = |list: &str| Vec::from_iter(list.split_whitespace().map(String::from));
    let read = ReadOptions {
        format: Format::Csv,
        text_columns: names("title"),
        category_columns: names(categories),
        number_columns: names(numbers),
        ngrams: Some(1),
        ..ReadOptions::default()
    };
    let options = Options { read, validation: test.data.to_vec(), ..train.saving("model") };
    let mut report = train.train(&Config::default(), &options).unwrap();
    report.epochs.pop().unwrap().validation.unwrap().top1
}

/// 400 regions are the squares of a grid, and a row is a point in one of them.
#[test]
fn numbers_that_decide_the_label_are_learnt_at_the_default_step() {
    let points = |rows: std::ops::Range<u64>| {
        let mut text = "label,x,y\n".to_owned();
        for row in rows {
            let [x, y] = [0, 1].map(|which| mix(mix(row) + which) % 20_000);
            writeln!(text, "{},{x},{y}", x / 1000 * 20 + y / 1000).unwrap();
        }
        Fixture::of(&text)
    };
    let (train, test) = (points(0..6000), points(6000..9000));
    let number_columns = vec!["x".into(), "y".into()];
    let read = ReadOptions { format: Format::Csv, number_columns, ..ReadOptions::default() };
    let options = Options { read, validation: test.data.to_vec(), ..train.saving("model") };
    let mut report = train.train(&Config::default(), &options).unwrap();
    let top1 = report.epochs.pop().unwrap().validation.unwrap().top1;
    assert!(top1 > 0.8, "{top1}");
}

#[test]
fn useless_columns_cost_little_and_a_useful_one_among_them_helps() {
    const USELESS: &str = "constant same coin toss die code";
    let (alone, with_useless) = (top1("", ""), top1(USELESS, "price"));
    assert!(with_useless > alone - 0.005, "{with_useless} against {alone}");
    let (helped, among_useless) = (top1("family", ""), top1(&format!("family {USELESS}"), "price"));
    assert!(helped > alone + 0.05, "{helped} against {alone}");
    assert!(among_useless > helped - 0.005, "{among_useless} against {helped}");
}
