//! `--max-bad-rows`: which rows are skipped, and how they are reported.

use std::path::Path;

use proptest::prelude::*;
use rotamax_base::Result;
use rotamax_ingest::{Parser, ReadReport, Summary};
use rotamax_sources::{ReadOptions, cut_pieces, list_parts};
use serde_json::json;

use crate::{Folder, load_with, rows_of, tables::options, upload};

fn skipping(limit: u64, options: &ReadOptions) -> ReadOptions {
    ReadOptions { max_bad_rows: Some(limit), ..options.clone() }
}

/// The report of nodes that each read one piece of a shared file.
pub fn shared_report(path: &Path, piece_bytes: u64, options: &ReadOptions) -> Result<ReadReport> {
    let parts = Vec::from_iter(list_parts(&[path])?.into_iter().map(|it| it.read_with(options)));
    let mut summary = Summary::default();
    for piece in cut_pieces(&parts, piece_bytes).iter().rev() {
        let mut parser = Parser::open(piece, options)?;
        while parser.next_chunk(99, 8)?.is_some() {}
        summary.merge(parser.finish());
    }
    let sources = rotamax_sources::DataSource::of(&rotamax_sources::list_parts(&[path])?);
    summary.check_bad_rows(options).map(|()| ReadReport { sources, ..summary.report(options) })
}

/// Lines that start with `!` are bad. However the file is cut, they must be reported with their
/// numbers, and the data must be that of the other lines.
fn check(name: &str, lines: &[&[u8]], options: &ReadOptions) {
    let folder = Folder::new();
    let is_bad = |line: &[u8]| line.starts_with(b"!");
    let good = Vec::from_iter(lines.iter().copied().filter(|line| !is_bad(line)));
    let clean = load_with(folder.write(&format!("clean/{name}"), good.join(&b'\n')), options);
    let all = Vec::from_iter(lines.iter().map(|line| &line[is_bad(line).into()..])).join(&b'\n');
    let bad = Vec::from_iter((1..).zip(lines).filter(|it| is_bad(it.1)).map(|it| it.0));

    let (path, enough) = (folder.write(name, &all), skipping(bad.len() as u64, options));
    let whole = load_with(&path, &enough).unwrap();
    assert_eq!(whole.hash(), clean.unwrap().hash());
    assert_eq!(Vec::from_iter(whole.report().bad_rows.first.iter().map(|row| row.line)), bad);
    assert_eq!(whole.report().bad_rows.count, bad.len() as u64);
    for piece_bytes in 5..all.len() as u64 {
        assert_eq!(upload(&path, piece_bytes, 99, &enough), Ok(whole.hash()), "{piece_bytes}");
        let report = ReadReport { chosen_features: None, ..whole.report().clone() };
        assert_eq!(shared_report(&path, piece_bytes, &enough), Ok(report));
        let limit = bad.len() - 1;
        let one_short = shared_report(&path, piece_bytes, &skipping(limit as u64, options));
        let message = folder.refusal(one_short);
        assert!(message.starts_with(&format!("{name}:{}: ", bad[limit])), "{message}");
        assert!(message.contains(&format!("--max-bad-rows {limit}")), "{message}");
    }
}

#[test]
fn the_same_rows_of_a_table_are_skipped_however_it_is_cut() {
    let lines: [&[u8]; _] = [
        b"label,title,price",
        b"cup,\"red,",
        b"red\",1",
        b"!cup,red, blue,2",
        b"!toy,\"red ball,3",
        b"toy,red kite,4",
        b"",
        b"toy,\"red, kite\",5",
        b"!,red,6",
        b"!toy,red,cheap",
        b"!label,title,price",
        b"!caf\xe9,red,7",
        b"!cup,\0\0\0,7",
        b"!toy,\"ball,8",
        b"cup,red lid,9",
        b"junk,,",
    ];
    check("a.csv", &lines, &options(json!({"text_column": "title", "number_column": "price"})));
}

#[test]
fn bad_lines_of_text_and_libsvm_are_skipped() {
    let none = ReadOptions::default();
    check("a.tsv", &[b"a\tred cup", b"!no tab", b"b\tred ball", b"!\tred", b"a\tred"], &none);
    check("a.svm", &[b"a 1:1", b"!b 1:x", b"# c", b"!b 1:1 1:2", b"b 2:1", b"EOF", b"!3:1"], &none);
    check("a.txt", &[b"__label__a x", b"!__label__a __label__b x", b"!x", b"__label__b x"], &none);
}

#[test]
fn only_the_first_hundred_are_listed() {
    let folder = Folder::new();
    let path = folder.write("a.svm", "a 1:1\nb 2:1\nb 2:x\n".repeat(150));
    let report = shared_report(&path, 200, &skipping(150, &ReadOptions::default())).unwrap();
    assert_eq!(report.bad_rows.count, 150);
    assert!(report.bad_rows.first.iter().map(|row| row.line).eq((3..=300).step_by(3)));
}

#[test]
fn a_quote_that_is_never_closed_costs_one_row_of_a_long_file() {
    let (folder, rows) = (Folder::new(), "a,red cup\nb,red kite\n".repeat(20_000));
    let path =
        folder.write("a.csv", format!("label,text\na,\"cup\n{rows}b,27\"\nb,\"kite\n{rows}"));
    for piece_bytes in [100_000, u64::MAX] {
        let report = shared_report(&path, piece_bytes, &skipping(2, &ReadOptions::default()));
        let report = report.map(|it| Vec::from_iter(it.bad_rows.first.iter().map(|row| row.line)));
        assert_eq!(report, Ok(vec![2, 40_004]), "{piece_bytes}");
    }
}

#[test]
fn a_line_that_is_too_long_for_one_machine_is_never_skipped() {
    let folder = Folder::new();
    let parts = list_parts(&[folder.write("a.svm", "a 1:1\nb 1:1 2:1 3:1\n")]).unwrap();
    let parser = Parser::open(&cut_pieces(&parts, 99)[0], &skipping(9, &ReadOptions::default()));
    let refusal = folder.refusal(parser.unwrap().with_longest_line(9).next_chunk(99, 8));
    assert!(refusal.starts_with("a.svm:2: the line is longer"), "{refusal}");
}

#[test]
fn a_stray_quote_beside_a_cut_is_skipped_as_anywhere_else() {
    let line = |number: u64| match number % 5000 {
        100 => "a,\",x\n",
        2500 => "b,\"red, red\nkite\",x\n",
        _ => "a,red cup and a long title,x\n",
    };
    let folder = Folder::new();
    let path = folder
        .write("a.csv", format!("label,text,y\n{}", String::from_iter((0..40_000).map(line))));
    let options = options(json!({"ngrams": 1, "max_bad_rows": 8}));
    let whole = shared_report(&path, u64::MAX, &options).unwrap();
    assert_eq!(whole.bad_rows.count, 8);
    for piece_bytes in [73_000, 145_000, 500_000] {
        assert_eq!(shared_report(&path, piece_bytes, &options).as_ref(), Ok(&whole));
    }
}

#[test]
fn a_cut_falls_between_the_records_even_if_both_ways_of_pairing_the_quotes_are_valid() {
    let (folder, options) =
        (Folder::new(), options(json!({"category_column": "x", "format": "multiline-csv"})));
    // Each of these lines could open a record or end one, so only the top of the file can tell.
    let path = folder.write("a.csv", format!("label,x\na,b\n{}", "\",b\n".repeat(200_000)));
    let whole = load_with(&path, &options).unwrap();
    assert_eq!(whole.catalogue().shape().rows, 100_001);
    for piece_bytes in [99_991, 170_003] {
        assert_eq!(upload(&path, piece_bytes, 1 << 20, &options), Ok(whole.hash()));
    }
}

#[test]
fn a_quoted_value_whose_lines_have_commas_is_one_value() {
    let (folder, read) = (Folder::new(), options(json!({"ngrams": 1})));
    for line in ["red costs $1,300\n", "move(1,2)\n", "52.1,13.4\n"] {
        let table = format!("label,text\nb,red\na,\"red\na,bit\n{}\"\nb,red\n", line.repeat(12));
        let path = folder.write("a.csv", table);
        for read in [&read, &skipping(2, &read)] {
            let data = load_with(&path, read).unwrap();
            assert_eq!(data.catalogue().shape().rows, 3, "{line}");
            assert_eq!(upload(&path, 40, 99, read), Ok(data.hash()));
        }
    }
}

proptest! {
    #[test]
    fn a_cut_never_changes_which_rows_are_skipped(
        lines in prop::collection::vec("[ab\"\u{feff}]{0,3},?[ab,\"\0]{0,3}\r?", 1..12),
        piece_bytes in 1..40_u64,
    ) {
        let folder = Folder::new();
        let path = folder.write("a.csv", format!("label,x\nc,a\nd,\"a\nb\"\n{}", lines.join("\n")));
        let options = options(json!({"category_column": "x", "min_count": 1, "max_bad_rows": 99}));
        let whole = load_with(&path, &options);
        match &whole {
            Ok(whole) => prop_assert!(rows_of(whole).len() >= 2),
            Err(error) => {
                prop_assert!(error.message.contains("takes in lines that are whole rows"));
                prop_assert!(lines.iter().any(|line| line.contains('"')));
            }
        }
        let report = whole.as_ref().map(|it| it.report().clone()).map_err(Clone::clone);
        prop_assert_eq!(shared_report(&path, piece_bytes, &options), report);
        prop_assert_eq!(upload(&path, piece_bytes, 1, &options), whole.map(|it| it.hash()));
    }

    #[test]
    fn no_file_of_bad_rows_is_refused_if_its_values_may_have_several_lines(
        lines in prop::collection::vec("[ab\"\u{feff}]{0,3},?[ab,\"\0]{0,3}\r?", 1..12),
        piece_bytes in 1..40_u64,
    ) {
        let folder = Folder::new();
        let path = folder.write("a.csv", format!("label,x\nc,a\nd,\"a\nb\"\n{}", lines.join("\n")));
        let options = options(
            json!({"category_column": "x", "min_count": 1, "max_bad_rows": 99, "format": "multiline-csv"}),
        );
        let whole = load_with(&path, &options).unwrap();
        prop_assert!(rows_of(&whole).len() >= 2);
        prop_assert_eq!(shared_report(&path, piece_bytes, &options), Ok(whole.report().clone()));
        prop_assert_eq!(upload(&path, piece_bytes, 1, &options), Ok(whole.hash()));
    }
}
