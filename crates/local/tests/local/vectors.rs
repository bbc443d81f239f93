//! Vector columns, alone and beside text. The vectors are drawn round a known mean for each class.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_kernel::mix;
use rotamax_local::{Options, Sample};
use rotamax_sources::{Format, ReadOptions};

use crate::{
    laps::assert_interruptions_change_nothing_in,
    quality::normal,
    rows::{Fixture, epochs},
    same_bits::machines,
};

const LENGTH: u64 = 20;

/// Classes come in families of eight, whose means are alike.
fn mean(class: u64, place: u64) -> f64 {
    0.8 * normal(mix(class / 8) + place) + 0.5 * normal(mix(!class) + place)
}

/// A row's class, and its vector before the numbers are mixed.
fn draw(row: u64, classes: u64) -> (u64, Vec<f64>) {
    let class = mix(row) % classes;
    (class, (0..LENGTH).map(|i| mean(class, i) + normal(mix(mix(row)) + i)).collect())
}

/// `title` has two of its class's words, which other classes share. `photo` is the row's vector, with
/// its numbers correlated, uneven and far from zero. `rare` is the same in a third of the rows, and
/// missing in the others. `noise` and `babble` say nothing.
fn table(rows: impl Iterator<Item = u64>, classes: u64) -> Fixture {
    let mut text = "label,title,babble,photo,rare,noise\n".to_owned();
    for row in rows {
        let (class, vector) = draw(row, classes);
        let random = |which: u64| mix(mix(!row) + which);
        let [a, b] = [0, 1].map(|word| mix(class * 6 + random(word) % 6) % classes);
        let mixed = |i: usize| 40.0 + (1 + i * i) as f64 * (vector[i] + vector[i / 4]);
        let photo = format!("\"{:.2?}\"", Vec::from_iter((0..vector.len()).map(mixed)));
        let rare = if row % 3 == 0 { &photo } else { "" };
        let (babble, noise) = (random(2) % 500, [3, 4, 5, 6, 7].map(|it| normal(random(it))));
        writeln!(text, "{class},w{a} w{b},w{babble},{photo},{rare},\"{noise:.2?}\"").unwrap();
    }
    Fixture::of(&text)
}

fn reading(columns: &str) -> ReadOptions {
    let names = columns.split(' ').map(String::from);
    let (text_columns, vector_columns) = names.partition(|it| it == "title" || it == "babble");
    ReadOptions { format: Format::Csv, text_columns, vector_columns, ..ReadOptions::default() }
}

#[test]
fn no_kernel_thread_interruption_or_order_of_rows_changes_the_bits_and_the_audit_passes() {
    let split_laps = Config { part_rows: Some(500), ..epochs(4) };
    for (rows, classes, columns, config) in [
        (3000, 70, "title rare noise", split_laps),
        (3000, 70, "rare", epochs(3)),
        (8000, 2400, "title photo", epochs(3)),
    ] {
        let (fixture, read) = (table(0..rows, classes), reading(columns));
        let options = Options { read: read.clone(), ..Options::default() };
        let saving = Options { reference: true, read: read.clone(), ..fixture.saving("model") };
        let expected = fixture.train(&config, &saving).unwrap().fingerprint;
        for machine in machines() {
            let report = fixture.train(&config, &Options { machine, ..options.clone() }).unwrap();
            assert_eq!(report.fingerprint, expected, "{columns}: {machine:?}");
        }
        let reversed = table((0..rows).rev(), classes);
        assert_eq!(reversed.train(&config, &options).unwrap().fingerprint, expected);
        assert_interruptions_change_nothing_in(&fixture, read, &config);
        assert!(
            crate::audit::run(&fixture, "model", Sample::All, None).unwrap().normalizers_checked
        );
    }
}
