//! `--max-bad-rows`: which rows are skipped, and how they are reported.

use std::path::Path;

use proptest::prelude::*;
use rotamax_base::Result;
use rotamax_features::RowReader;
use rotamax_ingest::{Parser, ReadReport, Summary};
use rotamax_sources::{Format, ReadOptions, cut_pieces, list_parts};
use serde_json::json;

use crate::{Folder, load_with, rows_of, tables::options, upload};

fn skipping(limit: u64, options: &ReadOptions) -> ReadOptions {
    ReadOptions { max_bad_rows: Some(limit), ..options.clone() }
}

/// The report of nodes that each read one piece of a shared file.
fn shared_report(path: &Path, piece_bytes: u64, options: &ReadOptions) -> Result<ReadReport> {
    let parts = Vec::from_iter(list_parts(&[path])?.into_iter().map(|it| it.read_with(options)));
    let mut summary = Summary::default();
    for piece in cut_pieces(&parts, piece_bytes).iter().rev() {
        let mut parser = Parser::open(piece, options)?;
        while parser.next_chunk(99, 8)?.is_some() {}
        summary.merge(parser.finish());
    }
    summary.check_bad_rows(options).map(|()| summary.report())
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
    let (folder, options) = (Folder::new(), options(json!({"category_column": "x"})));
    // Each of these lines could open a record or end one, so only the top of the file can tell.
    let path = folder.write("a.csv", format!("label,x\na,b\n{}", "\",b\n".repeat(200_000)));
    let whole = load_with(&path, &options).unwrap();
    assert_eq!(whole.catalogue().shape().rows, 100_001);
    for piece_bytes in [99_991, 170_003] {
        assert_eq!(upload(&path, piece_bytes, 1 << 20, &options), Ok(whole.hash()));
    }
}

#[test]
fn a_quote_that_a_later_inch_mark_closes_does_not_swallow_the_rows_between() {
    let (folder, read) = (Folder::new(), options(json!({"ngrams": 1})));
    let table = |between: &str| format!("label,text\nb,red\na,\"Big red\n{between}b,red 5\"\n");
    let path = folder.write("a.csv", table(&"a,red cup\n".repeat(20)));
    let message = folder.refusal(load_with(&path, &read));
    assert!(
        message.starts_with("a.csv:3: a quote opens in this row and takes in the next 21"),
        "{message}"
    );
    assert_eq!(folder.refusal(load_with(&path, &skipping(1, &read))), message);
    assert!(folder.refusal(upload(&path, 40, 99, &skipping(1, &read))).contains("the next 21"));
    let spaced = folder.write("a.csv", table(&"a, red cup\n".repeat(20)));
    assert_eq!(folder.refusal(load_with(spaced, &read)), message);

    // Lines without labels may well be one value.
    let path = folder.write("a.csv", table("c,red cup\n"));
    for piece_bytes in [9, u64::MAX] {
        let warnings = shared_report(&path, piece_bytes, &read).unwrap().warnings;
        assert!(warnings[0].contains("a.csv:3: a quote opens in this row"), "{warnings:?}");
    }
    let others = String::from_iter((0..99).map(|line| format!("c{line}, red cup\n")));
    let others = load_with(folder.write("a.csv", table(&others)), &read);
    assert!(others.unwrap().report().warnings[0].contains("a quote opens in this row"));
    let verse =
        load_with(folder.write("a.csv", table(&"red, so red\nand blue,\n".repeat(20))), &read);
    assert_eq!(verse.unwrap().report().warnings, [""; 0]);
}

#[test]
fn a_model_remembers_that_its_values_may_look_like_rows() {
    let folder = Folder::new();
    let path = folder.write("a.csv", "label,text\nb,red\na,\"big\nb,nail 5\"\n");
    let read = options(json!({"ngrams": 1, "min_count": 1, "format": "multiline-csv"}));
    let data = load_with(&path, &read).unwrap();
    let model = rotamax_features::Catalogue::from_bytes(&data.catalogue().to_bytes()).unwrap();
    let answers = |format: Format| -> Result<_> {
        let mut reader = RowReader::open(&[&path], &model)?.with_options(format);
        let rows = std::iter::from_fn(|| reader.next_row().transpose());
        Ok((rows.collect::<Result<Vec<_>>>()?.len(), reader.format_warning().is_some()))
    };
    // The user has not vouched for this file, so there is a warning.
    assert_eq!(answers(Format::Auto), Ok((2, true)));
    assert_eq!(answers(Format::MultilineCsv), Ok((2, false)));
    assert!(answers(Format::Csv).is_err());

    let for_child = ReadOptions::default().inheriting(model.options());
    let mut child = load_with(&path, &for_child).unwrap();
    child.start_from(&model, &for_child).unwrap();
    assert_eq!(upload(&path, 9, 99, &for_child), Ok(data.hash()));
    let for_grandchild = ReadOptions::default().inheriting(child.catalogue().options());
    for read in [&for_grandchild, model.options()] {
        assert_eq!(load_with(&path, read).unwrap().hash(), data.hash());
    }
    assert!(load_with(folder.write("a.tsv", "a\tbig\nb\tred\n"), &for_child).is_ok());
    // A stray quote that takes in far more lines than the model has seen is still refused.
    let long = format!("label,text\nb,red\na,\"big\n{}b,nail 5\"\n", "b,red\n".repeat(30));
    let long = folder.write("long.csv", long);
    assert!(load_with(&long, &for_child).is_err());
    assert!(RowReader::open(&[&long], &model).unwrap().next_rows(99, |_, _| ((), 1)).is_err());
    assert!(load_with(&long, load_with(&long, &read).unwrap().catalogue().options()).is_ok());
    let strict = ReadOptions { format: Format::Csv, ..ReadOptions::default() };
    assert!(load_with(&path, &strict.inheriting(model.options())).is_err());
}

#[test]
fn a_few_swallowed_rows_are_known_by_their_labels() {
    let (folder, read) = (Folder::new(), options(json!({"ngrams": 1, "min_count": 1})));
    let trusting = ReadOptions { format: Format::MultilineCsv, ..read.clone() };
    let model = load_with(folder.write("m.csv", "label,text\na,red\nb,red\n"), &read).unwrap();
    let answers = |path: &Path, format: Format| -> Result<usize> {
        let mut reader = RowReader::open(&[path], model.catalogue())?.with_options(format);
        std::iter::from_fn(|| reader.next_row().transpose())
            .try_fold(0, |n, row| row.map(|_| n + 1))
    };
    for table in [
        "label,text\nb,red\na,\"big\nb,nail 5\"\n".to_owned(),
        format!("label,text\nb,red\na,\"big\n{}a,nail 5½\"\n", "a,red cup\n".repeat(5)),
        format!("label,text\r\nb,red\r\na,\"big\r\n{}b,cup\"\r\n", "b,red\r\n".repeat(2)),
        format!("label,text\nb,red\na,\"big\n{}b, 5\"\n", "b, red cup\n".repeat(50)),
        format!("label,text\nb,red\na,\"big\n{}c,5\"\n", "c,red cup\n".repeat(3)),
        "text,label\nred,a\n\"big,b\nred,a\nnail 5\",b\n".to_owned(),
    ] {
        let path = folder.write("a.csv", &table);
        for refused in [
            load_with(&path, &read).map(drop),
            load_with(&path, &skipping(9, &read)).map(drop),
            shared_report(&path, 9, &read).map(drop),
            upload(&path, 9, 99, &read).map(drop),
            answers(&path, Format::Auto).map(drop),
        ] {
            let message = folder.refusal(refused);
            assert!(message.contains("a.csv:3: a quote opens in this row and takes"), "{message}");
            assert!(message.contains("--format multiline-csv"), "{message}");
        }
        let data = load_with(&path, &trusting).unwrap();
        assert_eq!((data.catalogue().shape().rows, &data.report().warnings[..]), (2, &[][..]));
        assert_eq!(upload(&path, 9, 99, &trusting), Ok(data.hash()));
        assert_eq!(answers(&path, Format::MultilineCsv), Ok(2));
    }
    for row in ["1,\"I paid\n1,299\"", "\"1\",\"paid\n1,a 5\"", "1,\"\"\"wow\"\"\n1,a 5\""] {
        for first in ["label", "id"] {
            let path = folder.write("a.csv", format!("{first},text\n2,red\n{row}\n"));
            assert_eq!(answers(&path, Format::Auto), Ok(2), "{row}");
            assert!(first == "id" || load_with(&path, &read).is_ok(), "{row}");
        }
    }
    let unlabelled = folder.write("a.csv", "id,text\n1,\"big\n2,red\n3,nail 5\"\n");
    assert!(folder.refusal(answers(&unlabelled, Format::Auto)).contains("the next 2 lines"));
    for value in ["12 Main St\nSalem, OR 97301", "so?\nb, of course", "track\n52.1,13.4\n52.2,13.5"]
    {
        for (header, own) in [("label", "a"), ("id", "1")] {
            let path = folder.write("a.csv", format!("{header},text\nb,red\n{own},\"{value}\"\n"));
            assert_eq!(answers(&path, Format::Auto), Ok(2), "{value}");
            assert!(header == "id" || load_with(&path, &read).is_ok(), "{value}");
        }
    }
}

#[test]
fn a_records_own_later_fields_do_not_show_that_its_last_line_is_a_row() {
    let (folder, read) = (Folder::new(), options(json!({"ngrams": 1, "min_count": 1})));
    let model = load_with(folder.write("m.csv", "label,text\na,red\nb,red\n"), &read).unwrap();
    let outcomes = |value: &str| {
        let write = |name, header, own| {
            folder.write(name, format!("text,{header}\nred,{own}\nred,b\n\"{value}\",{own}\n"))
        };
        let (labelled, other) = (write("a.csv", "label", "a"), write("b.csv", "id", "7"));
        let ask = |path| {
            let mut reader = RowReader::open(&[path], model.catalogue())?;
            while reader.next_row()?.is_some() {}
            Ok(())
        };
        let trained = load_with(&labelled, &read).map(drop);
        [trained, upload(&labelled, 9, 99, &read).map(drop), ask(&labelled), ask(&other)]
    };
    for first in ["Refund me.", "Hi Bob,", "Hi Bob,\n", "Hi, refund me", "Thanks, a", "Hi,Bob"] {
        assert_eq!(
            outcomes(&format!("{first}\nOrder 48213")),
            [Ok(()), Ok(()), Ok(()), Ok(())],
            "{first}"
        );
    }
    for swallowing in ["big,b\nnail 5", "big, red,a\nnail 5"] {
        assert!(outcomes(swallowing)[..3].iter().all(Result::is_err), "{swallowing}");
    }
    assert!(outcomes("big,6\nnail 5")[3].is_err());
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
        let path = folder.write("a.csv", format!("label,x\nc,a\nd,a\n{}", lines.join("\n")));
        let options = options(json!({"category_column": "x", "min_count": 1, "max_bad_rows": 99}));
        let whole = load_with(&path, &options).unwrap();
        prop_assert!(rows_of(&whole).len() >= 2);
        prop_assert_eq!(shared_report(&path, piece_bytes, &options), Ok(whole.report().clone()));
        prop_assert_eq!(upload(&path, piece_bytes, 1, &options), Ok(whole.hash()));
    }
}
