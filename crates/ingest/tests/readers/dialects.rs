//! Files as other programs save them give the clean file's rows, or are refused if they have two
//! meanings. Both hold in training and in queries, however the files are cut.

use std::path::Path;

use proptest::prelude::*;
use rotamax_base::Result;
use rotamax_features::RowReader;
use rotamax_ingest::Dataset;
use rotamax_sources::{EncodedRow, Format, ReadOptions};
use serde_json::{Value, json};

use crate::{Folder, bad_rows::shared_report, gzip, load_with, tables::options, upload};

const PIECE_BYTES: [u64; 5] = [3, 11, 23, 60, u64::MAX];

/// Options that make a feature of every quote and backslash.
pub fn reading(keys: Value) -> ReadOptions {
    let mut all = json!({"char_ngrams": "2-3", "min_count": 1});
    all.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    options(all)
}

/// The labelled rows that a model is given.
pub fn asked(model: &Dataset, path: &Path, format: Format) -> Result<Vec<EncodedRow>> {
    let mut reader = RowReader::open(&[path], model.catalogue())?.with_options(format).labelled();
    std::iter::from_fn(|| reader.next_row().transpose()).collect()
}

/// How many answers `predict` gives.
pub fn answers(model: &Dataset, path: &Path, format: Format) -> Result<usize> {
    let mut reader = RowReader::open(&[path], model.catalogue())?.with_options(format);
    std::iter::from_fn(|| reader.next_row().transpose()).try_fold(0, |n, row| row.map(|_| n + 1))
}

/// A table that quotes everything, and so has only one meaning.
fn clean_table(header: &[&str], rows: &[Vec<&str>]) -> String {
    let line = |cells: &[&str]| {
        Vec::from_iter(cells.iter().map(|it| format!("\"{}\"", it.replace('"', "\"\"")))).join(",")
    };
    String::from_iter(
        [header].into_iter().chain(rows.iter().map(|it| &it[..])).map(|it| line(it) + "\n"),
    )
}

fn texts(rows: &[[&str; 2]]) -> String {
    clean_table(&["label", "text"], &Vec::from_iter(rows.iter().map(|row| row.to_vec())))
}

/// Checks that a file has the rows of the `clean` table, and returns what it was read as.
#[track_caller]
fn same(name: &str, bytes: impl AsRef<[u8]>, keys: Value, clean: &str) -> String {
    let (folder, read) = (Folder::new(), reading(keys));
    let (clean, path) = (folder.write("clean/a.csv", clean), folder.write(name, &bytes));
    let strict = ReadOptions { format: Format::MultilineCsv, ..read.clone() };
    let (expected, data) = (load_with(&clean, &strict).unwrap(), load_with(&path, &read).unwrap());
    let shown = String::from_utf8_lossy(bytes.as_ref());
    assert_eq!(crate::rows_of(&data), crate::rows_of(&expected), "{shown}");
    for piece_bytes in PIECE_BYTES {
        assert_eq!(upload(&path, piece_bytes, 99, &read), Ok(expected.hash()), "{shown}");
        let dialect = shared_report(&path, piece_bytes, &read).unwrap().dialect;
        assert_eq!(dialect, data.report().dialect, "{shown}");
    }
    let rows = asked(&data, &clean, strict.format);
    assert_eq!(asked(&data, &path, read.format), Ok(rows.unwrap()), "{shown}");
    data.report().dialect.clone().unwrap()
}

/// Checks that a file is refused at this place and for this cause, even if bad rows may be skipped.
#[track_caller]
pub fn refused_in_training(name: &str, text: &str, keys: Value, line: u64, cause: &str) {
    let folder = Folder::new();
    let path = folder.write(name, text);
    for max_bad_rows in [None, Some(9)] {
        let read = ReadOptions { max_bad_rows, ..reading(keys.clone()) };
        let cut = PIECE_BYTES.map(|bytes| upload(&path, bytes, 99, &read).map(drop));
        let shared = PIECE_BYTES.map(|bytes| shared_report(&path, bytes, &read).map(drop));
        for outcome in cut.into_iter().chain(shared).chain([load_with(&path, &read).map(drop)]) {
            let message = folder.refusal(outcome);
            assert!(message.contains(&format!("{name}:{line}: ")), "{text}: {message}");
            assert!(message.contains(cause), "{text}: {message}");
        }
    }
}

/// Checks that a file has two meanings in training and in a query, and that the refusal names `format`,
/// with which it has the rows of the `clean` table.
#[track_caller]
fn needs_format(name: &str, text: &str, mut keys: Value, line: u64, format: &str, clean: &str) {
    let (folder, option) = (Folder::new(), format!("--format {format}"));
    refused_in_training(name, text, keys.clone(), line, &option);
    keys["format"] = format.into();
    same(name, text, keys.clone(), clean);
    // Not even the model of this very file remembers its dialect.
    let path = folder.write(name, text);
    let model = load_with(&path, &reading(keys)).unwrap();
    let message = folder.refusal(answers(&model, &path, Format::Auto));
    assert!(
        message.starts_with(&format!("{name}:{line}: ")) && message.contains(&option),
        "{message}"
    );
    let for_child = ReadOptions::default().inheriting(model.catalogue().options());
    assert!(folder.refusal(load_with(&path, &for_child)).contains(&option));
}

#[test]
fn a_backslash_escapes_a_quote_where_nothing_else_explains_the_row() {
    let clean =
        texts(&[["7\" lp", "a \"b\", c"], ["b", "\"x\"\ny\""], ["7\" lp", "c:\\d"], ["b", "9\""]]);
    let spark = r#""7\" lp","a \"b\", c"
b,"\"x\"
y\""
"7\" lp",c:\d
b,"9\""
"#;
    let dialect = same("a.csv", format!("label,text\n{spark}"), json!({}), &clean);
    assert_eq!(dialect, "table with commas, backslashes before quotes");
    let tabs = spark.replace("\",\"", "\"\t\"").replace("b,", "b\t").replace(",c:", "\tc:");
    needs_format("a.tsv", &tabs, json!({}), 1, "spark-tsv", &clean);
    let table = format!("label\ttext\n{tabs}");
    needs_format("a.tsv", &table, json!({"text_column": "text"}), 2, "spark-tsv", &clean);
    let unquoted = "label;text\n7\\\" lp;red\nb;a \\\"b\\\"\n";
    same("a.csv", unquoted, json!({}), &texts(&[["7\" lp", "red"], ["b", "a \"b\""]]));

    let paths = texts(&[["a", "c:\\x, y\\"], ["b", "\\\\host, \\\"hi\\\""]]);
    same("a.csv", &paths, json!({}), &paths);
}

#[test]
fn between_tabs_backslashes_are_kept_unless_they_are_known_to_be_escapes() {
    let code = r#""say \"hi\"""#;
    let (lines, rows) = (format!("b\tred lid\na\t{code}\n"), [["b", "red lid"], ["a", code]]);
    let with_plain = texts(&[rows[0], rows[1], ["b", "9\" cup"]]);
    for (header, keys) in [("", json!({})), ("label\ttext\n", json!({"text_column": "text"}))] {
        let (text, line) = (format!("{header}{lines}"), 2 + header.lines().count() as u64);
        needs_format("a.tsv", &text, keys.clone(), line, "tsv", &texts(&rows));
        let unescaped = texts(&[rows[0], ["a", "say \"hi\""]]);
        needs_format("a.tsv", &text, keys.clone(), line, "spark-tsv", &unescaped);
        same("a.tsv", format!("{text}b\t9\" cup\n"), keys, &with_plain);
    }
    same(
        "a.tsv",
        &lines,
        json!({"char_ngrams": null, "ngrams": 2, "terms": "plain"}),
        &texts(&rows),
    );
    assert_eq!(
        rotamax_sources::split_line(&format!("a\t{code}"), false).unwrap().1,
        code.as_bytes()
    );
}

#[test]
fn a_row_that_is_bad_because_a_backslash_was_not_taken_for_an_escape_names_the_format() {
    let (folder, text) = (Folder::new(), "label,text\nb,lid\na,\"pipe 2\\\"\nof\nbrass\"\n");
    let clean = texts(&[["b", "lid"], ["a", "pipe 2\"\nof\nbrass"]]);
    same("a.csv", text, json!({"format": "spark-csv"}), &clean);
    let model = load_with(folder.write("clean.csv", clean), &reading(json!({}))).unwrap();
    let path = folder.write("a.csv", text);
    for outcome in [
        load_with(&path, &reading(json!({}))).map(drop),
        load_with(&path, &reading(json!({"max_bad_rows": 1}))).map(drop),
        answers(&model, &path, Format::Auto).map(drop),
    ] {
        assert!(folder.refusal(outcome).contains("--format spark-csv"));
    }
}

#[test]
fn backslashes_with_two_meanings_need_the_format() {
    let spark = "label,text\na,\"9\\\" cup\"\nb,\"c:\\\\d, e\"\n";
    let clean = texts(&[["a", "9\" cup"], ["b", "c:\\d, e"]]);
    needs_format("a.csv", spark, json!({}), 3, "spark-csv", &clean);
    let rfc = "label,text\na,\"\"\"x\"\"\"\nb,\"y\\\"\"\na,z\"\n";
    needs_format(
        "a.csv",
        rfc,
        json!({}),
        3,
        "multiline-csv",
        &texts(&[["a", "\"x\""], ["b", "y\\\"\na,z"]]),
    );
    let folder = Folder::new();
    let neither = folder.write("a.csv", "label,text\n\"7\\\" lp\",5\" nail\n");
    assert!(
        folder.refusal(load_with(neither, &reading(json!({})))).contains("a.csv:2: a backslash")
    );
}

#[test]
fn a_quoted_value_of_whole_rows_is_refused_unless_other_values_span_lines() {
    for between in ["", "b,red cup\n", "c, I paid\n\nd,red\n"] {
        for last in ["b,nail 5", "new, he said hello"] {
            let value = format!("big\n{between}{last}");
            let table = format!("label,text\nb,5\" red\na,\"{value}\"\n");
            let rows = [["b", "5\" red"], ["a", &value]];
            needs_format("a.csv", &table, json!({}), 3, "multiline-csv", &texts(&rows));
            let [of_lines, with_comma] = ["red\nblue", "red, blue"].map(|other| {
                (format!("{table}b,\"{other}\"\n"), texts(&[rows[0], rows[1], ["b", other]]))
            });
            same("a.csv", of_lines.0, json!({}), &of_lines.1);
            needs_format("a.csv", &with_comma.0, json!({}), 3, "multiline-csv", &with_comma.1);
        }
    }
    // Other values explain a row's commas, but not its label.
    for (table, value) in [
        ("label,text\nb,\"red\nblue\"\na,\"big\na,cup\nb,nail 5\"\n", "big\na,cup\nb,nail 5"),
        ("text,label\n\"red\nblue\",b\n\"big,b\ncup,a\nnail 5\",a\n", "big,b\ncup,a\nnail 5"),
    ] {
        let clean = texts(&[["b", "red\nblue"], ["a", value]]);
        needs_format("a.csv", table, json!({}), 4, "multiline-csv", &clean);
    }
    let folder = Folder::new();
    let sound = folder.write("a.csv", "label,text\nb,\"red, blue\"\na,big\n");
    let model = load_with(sound, &reading(json!({}))).unwrap();
    let one_column = folder.write("q.csv", "text\n\"big\nnail 5\"\n");
    assert!(folder.refusal(answers(&model, &one_column, Format::Auto)).starts_with("q.csv:2: "));

    // The evidence may be in another file.
    folder.write("parts/0.csv", "label,text\na,\"big\nb,nail 5\"\n");
    folder.write("parts/1.csv.gz", gzip("label,text\nb,\"red\nblue\"\n"));
    let parts = folder.path().join("parts");
    assert_eq!(load_with(&parts, &reading(json!({}))).unwrap().report().warnings, [""; 0]);
    assert_eq!(answers(&model, &parts, Format::Auto), Ok(2));
}

#[test]
fn a_data_frames_file_has_only_one_meaning() {
    let rows = [["None", "y\\\"\nb,z"], ["b", "big\nb,nail 5"]];
    let table = "label,text\nNone,\"y\\\"\"\nb,z\"\nb,\"big\nb,nail 5\"\n";
    let (folder, stated) = (Folder::new(), json!({"format": "multiline-csv", "missing_label": ""}));
    let expected = load_with(folder.write("a.csv", texts(&rows)), &reading(stated)).unwrap();
    let frame = load_with(folder.write("table.frame.csv", table), &reading(json!({})));
    assert_eq!(frame.unwrap().hash(), expected.hash());
}

#[test]
fn between_tabs_quotes_join_lines_that_are_no_rows() {
    let clean =
        texts(&[["a", "red\n\n\"big\" cup"], ["b", "lid"], ["a", "cup\n"], ["b", "x\ny\tz\nw"]]);
    let rows = "a\t\"red\n\n\"\"big\"\" cup\"\nb\tlid\na\t\"cup\n\"\nb\t\"x\ny\tz\nw\"\n";
    same("a.tsv", rows, json!({}), &clean);
    same("a.tsv", format!("label\ttext\n{rows}"), json!({}), &clean);
    same("a.txt", format!("label\ttext\n{rows}"), json!({"label_column": "label"}), &clean);
    let mixed = format!("{rows}b\t5\" nail\n");
    refused_in_training("a.tsv", &mixed, json!({}), 1, "other rows' quotes are ordinary");
}

#[test]
fn between_tabs_a_quoted_value_of_whole_rows_is_refused_unless_other_quotes_are_plain() {
    let as_rows = [["b", "lid"], ["a", "\"big"], ["a", "red"], ["b", "nail 5\""]];
    let as_value = texts(&[["b", "lid"], ["a", "big\na\tred\nb\tnail 5"]]);
    let lines = "label\ttext\nb\tlid\na\t\"big\na\tred\nb\tnail 5\"\n";
    for keys in [json!({}), json!({"label_column": "label"})] {
        needs_format("a.tsv", lines, keys.clone(), 3, "tsv", &texts(&as_rows));
        needs_format("a.tsv", lines, keys.clone(), 3, "quoted-tsv", &as_value);
        for plain in ["9\" cup", "\"red"] {
            let clean = texts(&[&as_rows[..], &[["a", plain]]].concat());
            same("a.tsv", format!("{lines}a\t{plain}\n"), keys.clone(), &clean);
        }
    }
    let folder = Folder::new();
    let model = load_with(folder.write("a.csv", as_value), &reading(json!({}))).unwrap();
    let unlabelled = folder.write("q", "\"red\ncup\"\n");
    assert!(folder.refusal(answers(&model, &unlabelled, Format::Auto)).starts_with("q:1: "));
    let chosen = [Format::Tsv, Format::QuotedTsv].map(|it| answers(&model, &unlabelled, it));
    assert_eq!(chosen, [Ok(2), Ok(1)]);
}

#[test]
fn quotes_around_every_text_need_the_format_only_if_they_change_a_feature() {
    let lines = "1\t\"red cup\"\n2\t\"9\"\" lid\"\n1\t\"red\"\n";
    let bare = texts(&[["1", "red cup"], ["2", "9\" lid"], ["1", "red"]]);
    let kept = [["1", "\"red cup\""], ["2", "9\" lid"], ["1", "\"red\""]];
    needs_format("a.tsv", lines, json!({}), 1, "quoted-tsv", &bare);
    needs_format("a.tsv", lines, json!({}), 1, "tsv", &texts(&kept));
    same("a.tsv", lines, json!({"char_ngrams": null, "ngrams": 2, "terms": "plain"}), &bare);
    needs_format("a.tsv", lines, json!({"char_ngrams": null, "ngrams": 2}), 1, "quoted-tsv", &bare);
    same("a.tsv", format!("\"label\"\t\"text\"\n{lines}"), json!({"format": "quoted-tsv"}), &bare);
    let with_plain = texts(&[&kept[..], &[["2", "lid"]]].concat());
    same("a.tsv", format!("{lines}2\tlid\n"), json!({}), &with_plain);
}

#[test]
fn a_spreadsheets_table_is_read_as_it_is_saved() {
    let clean = texts(&[["a", "red; cup"], ["b", "tëa\npot"], ["a", "lid"]]);
    let saved =
        "LABEL;mass, kg;Text\r\na;1;\"red; cup\"\r\n;;\r\nb;2;\"tëa\npot\"\r\na;3;lid\r\n; ;\r\n";
    for above in [
        "",
        "\r\n",
        "Cups, spring;;\r\n;;\r\n",
        "Cups\r\nSaved:;today;\r\n",
        "sep=;\r\n",
        "Item;;Notes\r\n",
    ] {
        for name in ["a.csv", "a.txt"] {
            let dialect = same(name, format!("{above}{saved}"), json!({}), &clean);
            assert_eq!(dialect, "table with semicolons");
        }
    }
    same("a.csv", "label|text|a,b\na|red; cup|1\nb|\"tëa\npot\"|2\na|lid|3\n", json!({}), &clean);
    let tabs =
        format!("\u{feff}{}", saved.replace("d; c", "d@").replace(';', "\t").replace("d@", "d; c"));
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes = Vec::from_iter(tabs.encode_utf16().flat_map(order));
        assert_eq!(same("a.txt", &bytes, json!({}), &clean), "table with tabs in UTF-16");
        same("a.txt.gz", gzip(&bytes), json!({}), &clean);
    }

    let folder = Folder::new();
    let refusal =
        |text| folder.refusal(load_with(folder.write("a.csv", text), &reading(json!({}))));
    assert!(refusal("Saved:,today\nlabel,text\na,b\n").contains("if the header is on line 2"));
    assert!(refusal("Label,LABEL,text\na,b,c\n").contains("two columns are called `label`"));
    // A row of empty cells still gets its answer.
    let model = load_with(folder.write("a.csv", &clean), &reading(json!({}))).unwrap();
    assert_eq!(answers(&model, &folder.write("q.csv", saved), Format::Auto), Ok(5));
}

#[test]
fn numbers_may_have_decimal_commas_and_separators_between_thousands() {
    let keys = || json!({"number_column": "n", "char_ngrams": null, "min_count": null});
    let table = |separator: &str, numbers: &[&str]| {
        let rows = (0..).zip(numbers).map(|(row, it)| format!("{}{separator}\"{it}\"\n", row % 2));
        format!("label{separator}n\n{}", String::from_iter(rows))
    };
    let (commas, points) = (
        ["24,5", "-1.250,75", "1,5E+03", "1\u{a0}000,125", "7 000"],
        ["24.5", "-1250.75", "1500", "1000.125", "7000"],
    );
    for separator in [";", ",", "\t"] {
        let dialect = same("a.csv", table(separator, &commas), keys(), &table(",", &points));
        assert!(dialect.ends_with(", decimal commas"), "{dialect}");
        let grouped = table(separator, &["1,250.5", "1,250,000", "1.250"]);
        same("a.csv", grouped, keys(), &table(",", &["1250.5", "1250000", "1.25"]));
    }
    same("a.csv", table(";", &["1,250", "2,5"]), keys(), &table(",", &["1.25", "2.5"]));
    let (format, clean) = ("decimal-comma-csv", |numbers| table(",", numbers));
    needs_format("a.csv", &table(";", &["7", "1,250"]), keys(), 3, format, &clean(&["7", "1.25"]));
    needs_format(
        "a.csv",
        &table(";", &["2,5", "1.250"]),
        keys(),
        3,
        format,
        &clean(&["2.5", "1250"]),
    );
    let whole = table(";", &["950", "1.250", "23.000"]);
    needs_format("a.csv", &whole, keys(), 3, format, &clean(&["950", "1250", "23000"]));
    needs_format("a.csv", &whole, keys(), 3, "decimal-point-csv", &clean(&["950", "1.25", "23"]));
    needs_format(
        "a.csv",
        &table(";", &["7", "1,250"]),
        keys(),
        3,
        "decimal-point-csv",
        &clean(&["7", "1250"]),
    );
    for point in ["2.5", "0.125", "1000.125"] {
        same("a.csv", table(";", &["1.250", point]), keys(), &table(",", &["1.25", point]));
        same("a.csv", table(";", &[point, "1.250"]), keys(), &table(",", &[point, "1.25"]));
    }
    same("a.csv", table(";", &["7", "1.250.000"]), keys(), &clean(&["7", "1250000"]));
    let folder = Folder::new();
    let doubtful = load_with(folder.write("a.csv", clean(&["7", "1,250"])), &reading(keys()));
    assert!(folder.refusal(doubtful).starts_with("a.csv:3: `1,250` has a decimal comma, or else"));
}

#[test]
fn json_lines_are_a_table() {
    let rows = [vec!["1.10", "té\n\"a\"", "2.5"], vec!["b", "", ""], vec!["7", "red", "3"]];
    let clean = clean_table(&["label", "text", "n"], &rows);
    let lines = r#"{"label": 1.10, "text": "t\u00e9\n\"a\"", "n": 2.5, "tags": [1, {"x": 2}]}

{"Label": "b", "TEXT": null, "n": null}
{"n": "3", "text": "red", "label": 7}
"#;
    for name in ["a.jsonl", "part-0"] {
        assert_eq!(same(name, lines, json!({}), &clean), "JSON Lines");
        same(name, lines, json!({"text_column": "text", "number_column": "n"}), &clean);
    }
    let folder = Folder::new();
    let model = load_with(folder.write("a.jsonl", lines), &reading(json!({}))).unwrap();
    for (query, cause) in [
        ("{\"title\": \"red\"}\n", "reads a column `text`"),
        ("[\n{\"text\": \"red\"}\n]\n", "one JSON object on each line"),
        ("{\"text\": [\"red\"]}\n", "must hold a string or a number"),
    ] {
        let path = folder.write("q", query);
        let message = folder.refusal(answers(&model, &path, Format::Auto));
        assert!(message.starts_with("q:1: ") && message.contains(cause), "{message}");
        assert_eq!(answers(&model, &path, Format::Tsv), Ok(query.lines().count()));
    }
}

#[test]
fn rows_that_have_lost_their_texts_are_refused_in_any_format() {
    let folder = Folder::new();
    for (name, text) in [
        ("a.tsv", "a\t\nb\t\na\t\n"),
        ("a.txt", "label\ttext\na\t\nb\t \n"),
        ("a.txt", "__label__a \n__label__b\n"),
        ("a.jsonl", "{\"label\": 1}\n{\"label\": 2}\n"),
    ] {
        let message = folder.refusal(crate::load(folder.write(name, text)));
        assert!(message.contains("is empty in every row"), "{message}");
    }
}

proptest! {
    /// The lines are made of all that decides where a record ends.
    #[test]
    fn a_cut_changes_neither_the_rows_nor_the_verdict(
        lines in prop::collection::vec(r#"[ab"]{0,2},?[a,;"\\]{0,4}"#, 1..10),
        layout in prop::sample::select(&[(",", "label,text"), (",", "label,text,x;y"), ("\t", "label\ttext"), ("\t", "text\tlabel")][..]),
        piece_bytes in 1..30_u64,
    ) {
        let (folder, (separator, header)) = (Folder::new(), layout);
        let rows = format!("c,c\nd,d\n{}", lines.join("\n")).replace(',', separator);
        let (path, read) = (folder.write("a.txt", format!("{header}\n{rows}")), reading(json!({"max_bad_rows": 99})));
        let outcome = |bytes| (upload(&path, bytes, 99, &read), shared_report(&path, bytes, &read));
        prop_assert_eq!(outcome(piece_bytes), outcome(u64::MAX));
    }
}
