//! `synth --listings` must keep the statistics of the real product titles that it stands in for.

use std::collections::{HashMap, HashSet};

use rotamax_synth::Synth;
use xxhash_rust::xxh3::xxh3_64;

fn table(rows: u64, classes: u32) -> String {
    let mut text = Vec::new();
    Synth::listings(rows, classes, 0).unwrap().write_rows(0..rows, &mut text);
    String::from_utf8(text).unwrap()
}

fn column(table: &str, index: usize) -> impl Iterator<Item = &str> {
    table.lines().map(move |line| line.split(',').nth(index).unwrap())
}

/// The distinct terms of `length` words in the titles, and how many are in two rows or more.
/// For speed, both are estimated from the terms whose hash is a multiple of 8.
fn vocabulary(table: &str, length: usize) -> [usize; 2] {
    let mut rows_by_term = HashMap::<u64, u32>::new();
    let (mut words, mut terms) = (Vec::new(), Vec::new());
    for title in column(table, 1) {
        words.clear();
        words.extend(title.split(' ').map(|word| xxh3_64(word.as_bytes())));
        terms.extend(words.windows(length).map(|term| xxh3_64(bytemuck::cast_slice(term))));
        terms.retain(|term| term % 8 == 0);
        terms.sort_unstable();
        terms.dedup();
        for term in terms.drain(..) {
            *rows_by_term.entry(term).or_default() += 1;
        }
    }
    [rows_by_term.len(), rows_by_term.values().filter(|&&rows| rows > 1).count()].map(|n| 8 * n)
}

fn assert_within_a_third(found: f64, real: f64, what: &str) {
    assert!((found / real - 1.0).abs() < 1.0 / 3.0, "{what}: {found}, but real titles have {real}");
}

#[test]
fn the_vocabulary_grows_as_that_of_real_titles_does() {
    // Rows, then the distinct and the repeated terms of real titles: words, and pairs of words.
    let real = [
        (25_000, [[45_000, 16_000], [126_000, 14_000]]),
        (250_000, [[182_000, 76_000], [867_000, 183_000]]),
        (2_500_000, [[667_000, 295_000], [4_630_000, 1_550_000]]),
    ];
    std::thread::scope(|scope| {
        for ((rows, real), classes) in real.into_iter().flat_map(|r| [(r, 2_390), (r, 80_000)]) {
            scope.spawn(move || {
                let table = table(rows, classes).to_ascii_lowercase();
                for (length, real) in (1..).zip(real) {
                    let what = format!("terms of {length} words, {rows} rows, {classes} classes");
                    for (found, real) in vocabulary(&table, length).into_iter().zip(real) {
                        assert_within_a_third(found as f64, f64::from(real), &what);
                    }
                }
            });
        }
    });
}

#[test]
fn the_categories_are_sorted_and_as_uneven_as_real_ones() {
    let (rows, classes) = (500_000, 2_390);
    let table = table(rows, classes);
    let categories: Vec<_> = column(&table, 4).collect();
    assert!(categories.is_sorted());
    let runs = categories.chunk_by(|a, b| a == b);
    let mut shares: Vec<_> = runs.map(|run| run.len() as f64 / rows as f64).collect();
    shares.sort_by(|a, b| b.total_cmp(a));
    assert_eq!(shares.len(), classes as usize);
    assert_within_a_third(shares[0], 0.07, "the largest class's share");
    assert_within_a_third(shares[..24].iter().sum(), 0.32, "the share of the largest 1%");
    assert_within_a_third(shares[1195], 139.0 / 2.5e6, "the median class's share");
}

#[test]
fn parts_made_apart_are_the_same_table_and_every_sku_is_distinct() {
    let synth = Synth::listings(10_000, 300, 0).unwrap();
    let mut text = Vec::new();
    for part in 0..7 {
        Synth::listings(10_000, 300, 0).unwrap().write_rows(synth.part_rows(part, 7), &mut text);
    }
    assert_eq!(text, table(10_000, 300).as_bytes());
    synth.write_rows(synth.test_rows(), &mut text);
    let text = String::from_utf8(text).unwrap();
    assert_eq!(column(&text, 0).collect::<HashSet<_>>().len(), 11_000);
}
