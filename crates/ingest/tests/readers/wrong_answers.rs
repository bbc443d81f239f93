//! Inputs that would give a wrong model without a word, unless they were refused or warned about.

use rotamax_features::RowReader;
use rotamax_ingest::{Dataset, IngestOptions, ingest_rows};
use rotamax_sources::{CsrRows, Format, ValueCounts};
use serde_json::json;

use crate::{Folder, load, load_bytes, load_with, synthetic, tables::options};

#[test]
fn an_option_that_cannot_apply_is_an_error() {
    let folder = Folder::new();
    folder.write("a.svm", "a 1:1\nb 2:1\n");
    folder.write("a.tsv", "a\tred cup\nb\tred ball\n");
    folder.write("a.txt", "__label__a red\n__label__b red\n");
    folder.write("a.csv", "label,text,n\na,red,1\nb,red,2\n");
    for (file, keys, complaint) in [
        ("a.svm", json!({"ngrams": 2}), "--ngrams does not apply to LIBSVM"),
        ("a.svm", json!({"char_ngrams": "2-3"}), "--char-ngrams does not apply to LIBSVM"),
        ("a.svm", json!({"label_column": "a"}), "--label-column does not apply to LIBSVM"),
        ("a.txt", json!({"text_column": "a"}), "--text-column does not apply to fastText's"),
        ("a.tsv", json!({"first_label": true}), "--first-label does not apply to tab-separated"),
        ("a.tsv", json!({"weight_column": "w"}), "there is no column `label`"),
        ("a.tsv", json!({"same_indices": true}), "--same-indices applies to numbered features"),
        ("a.csv", json!({"indices_column": "n"}), "--indices-column does not apply to a table"),
        ("a.csv", json!({"text_column": "text", "values_column": "n"}), "use --number-column"),
        ("a.csv", json!({"number_column": "n", "ngrams": 2}), "no --text-column is named"),
        ("a.csv", json!({"number_column": "n", "min_count": 2}), "--min-count does not apply"),
        ("a.csv", json!({"category_column": "label"}), "`label` holds the label"),
        ("a.csv", json!({"number_column": ["n", "n"]}), "--number-column names `n` twice"),
    ] {
        let message = folder.refusal(load_with(folder.path().join(file), &options(keys)));
        assert!(message.contains(complaint), "{message}");
    }
}

#[test]
fn a_tsv_is_read_by_its_named_columns_and_not_by_its_first() {
    let rows = (0..30).map(|i| format!("S{i}\t{}\tred cup 12:30 1:1 2:2 3:3\n", i % 3));
    let folder = Folder::new();
    let path = folder.write("a.tsv", format!("sku\tcategory\ttitle\n{}", String::from_iter(rows)));
    let named = options(json!({"label_column": "category", "text_column": "title"}));
    assert_eq!(load_with(&path, &named).unwrap().catalogue().labels(), ["0", "1", "2"]);
    let insisting = load_with(&path, &options(json!({"format": "tsv"}))).unwrap();
    let [identifiers] = &insisting.report().warnings[..] else {
        panic!("{:?}", insisting.report().warnings)
    };
    assert!(identifiers.starts_with("the 31 rows have 31 different labels"), "{identifiers}");
}

#[test]
fn what_is_plainly_not_a_row_is_refused() {
    let folder = Folder::new();
    for (text, complaint) in [
        ("a 1:1\nid,name,cost\nb 2:1\n", "a:2: `id,name,cost` looks like a line of CSV"),
        ("a 1:1\n3:0,5 4:1\nb 2:1\n", "a:2: expected index:value"),
        ("x\tred cup\nlabel\ttext\ny\tred\n", "a:2: the header is repeated here"),
    ] {
        let message = folder.refusal(load(folder.write("a", text)));
        assert!(message.starts_with(complaint), "{message}");
    }
}

#[test]
fn a_lone_label_without_features_is_warned_about_with_its_line() {
    // The file is large enough to be cut into pieces. `empty` has two rows, in different pieces.
    let (folder, good) = (Folder::new(), synthetic(6000));
    let path = folder.write("a.svm", [b"empty\n", &good[..], b"EOF\n", &good, b"empty\n"].concat());
    let data = load(path).unwrap();
    let [warning] = &data.report().warnings[..] else { panic!("{:?}", data.report().warnings) };
    assert!(warning.contains("a.svm:6002: the label `EOF` occurs only here"), "{warning}");
    assert!(load_bytes("a.svm", good).report().warnings.is_empty());
}

#[test]
fn rows_that_are_not_utf8_are_kept_and_counted() {
    let (folder, read) =
        (Folder::new(), options(json!({"text_column": "text", "category_column": "shop"})));
    let warnings = |odd_rows: &[u8]| {
        // The file is large enough to be cut into pieces.
        let good = format!("a,чашка{},Café\nb,pan,Cafè\n", " ".repeat(1000)).repeat(9000);
        let file = [b"label,text,shop\n", odd_rows, good.as_bytes(), odd_rows].concat();
        load_with(folder.write("a.csv", file), &read).unwrap().report().warnings.clone()
    };
    assert!(warnings(b"").is_empty());
    let found = warnings(b"a,\xf7\xe0\xf8,x\nb,pan,Caf\xe9\nb,\xff,Caf\xe8\na,cup,x\n");
    let [warning] = &found[..] else { panic!("{found:?}") };
    assert!(
        warning.starts_with("in 6 of the 18008 rows") && warning.contains("iconv"),
        "{warning}"
    );
}

#[test]
fn what_may_be_a_table_is_not_read_as_plain_lines_in_silence() {
    let folder = Folder::new();
    let plain = load_bytes("a.csv", "label,text\na,red mug\nb,red pan\n");
    let lines = load_bytes("a.tsv", "a\tred mug\nb\tred pan\n");
    let path = folder.write("b.csv", "label,title\na,red mug\nb,red pan\n");
    let titled = load_with(path, &options(json!({"text_column": "title"}))).unwrap();
    let warning = |data: &Dataset, query: &str, format: Format| {
        let reader = RowReader::open(&[folder.write("query", query)], data.catalogue()).unwrap();
        let mut reader = reader.with_options(format);
        while reader.next_row().unwrap().is_some() {}
        reader.format_warning().map(str::to_owned)
    };
    for (data, column, query) in [
        (&plain, "text", "titel\nred mug\nblue pan\n"),
        (&lines, "text", "Product ID,Product Name\n1,red mug\n2,blue pan\n"),
        (&lines, "text", "Shelf\tProduct Name\n1\tred mug\n2\tblue pan\n"),
        (&titled, "title", "titel\nred mug\nblue pan\n"),
    ] {
        let said = warning(data, query, Format::Auto).expect(query);
        assert!(said.contains(&format!("no header that names the column `{column}`")), "{said}");
        assert_eq!(warning(data, query, Format::Tsv), None);
    }
    for (data, query) in [
        (&lines, "red mug\n"),
        (&lines, "a\tred mug\n"),
        (&plain, "a\tred mug\n"),
        (&plain, "text\nred mug\n"),
        (&titled, "title\nred mug\n"),
    ] {
        assert_eq!(warning(data, query, Format::Auto), None, "{query}");
    }
}

#[test]
fn a_model_of_a_table_expects_a_header_even_if_no_flag_named_its_columns() {
    let (data, folder) = (load_bytes("a.csv", "label,text\na,red mug\nb,red pan\n"), Folder::new());
    let open = |query: &str| RowReader::open(&[folder.write("query", query)], data.catalogue());
    let mut reader = open("text\nred mug\n").unwrap();
    assert!(reader.next_row().unwrap().is_some() && reader.next_row().unwrap().is_none());
    let refusal = folder.refusal(open("sku,title\n7,red mug\n").unwrap().next_row());
    assert!(
        refusal.contains("reads a column `text`, but the table has only sku, title"),
        "{refusal}"
    );
}

#[test]
fn a_query_that_is_not_utf8_gets_a_warning_that_names_its_column() {
    let (folder, read) =
        (Folder::new(), options(json!({"text_column": "text", "category_column": "shop"})));
    let data = load_with(folder.write("a.csv", "label,text,shop\na,cup,x\nb,cup,x\n"), &read);
    let (data, mut counts) = (data.unwrap(), ValueCounts::default());
    let query = folder.write("query.csv", b"text,shop\ncup,x\ncup caf\xe9,x\ncup,x\n");
    let mut reader = RowReader::open(&[query], data.catalogue()).unwrap();
    while let Some(row) = reader.next_row().unwrap() {
        counts.add(&row.counts);
    }
    let [text, shop] = &data.catalogue().unseen_values(&counts)[..] else { panic!() };
    let warning = text.warning.as_deref().unwrap_or_default();
    assert!(warning.starts_with("in 1 of the 3 rows, `text` has bytes that are not UTF-8"));
    assert_eq!(shop.warning, None);
}

#[test]
fn a_text_is_held_out_with_all_of_its_labels_or_with_none() {
    let rows = (0..200).map(|text| format!("a\tword{text}\nb\tword{text}\n"));
    let path = &Folder::new();
    let path = path.write("a.tsv", String::from_iter(rows));
    let data = load_with(&path, &options(json!({"hold_out": 4}))).unwrap();
    let (mut reader, mut labels) =
        (RowReader::open(&[path], data.catalogue()).unwrap().only_held_out(), String::new());
    while reader.next_row().unwrap().is_some() {
        labels += &reader.raw_row().label;
    }
    assert!(labels.len() > 50 && labels == "ab".repeat(labels.len() / 2), "{labels}");
}

#[test]
fn a_broken_first_pair_of_a_query_is_not_a_label() {
    let (data, folder) = (load_bytes("a", "A:1 1:1\nb 2:1\n"), Folder::new());
    let ask =
        |line: &str| RowReader::open(&[folder.write("q.svm", line)], data.catalogue())?.next_row();
    for line in
        ["1:abc 2:1", "1:0,5 2:1", "1: 2:1", "-1:1 2:1", ":1 2:1", "1=0.5 2:1", "x:1 2:1", "hello"]
    {
        assert!(folder.refusal(ask(line)).starts_with("q.svm:1: "), "{line}");
    }
    for line in ["A:1 2:1", "new 2:1", "qid:3 2:1"] {
        assert_eq!(ask(line).unwrap().unwrap().features.len(), 1, "{line}");
    }
}

/// 4,000 rows of two words. The even words under 80 are common and the rest are rare. Word `w` has the
/// index `w + shift`, as if `shift` new words had been added at the start of the alphabet.
fn vectorised(shift: u32, is_named: bool, keys: serde_json::Value) -> Dataset {
    let words = (0..4000).flat_map(|row| [row % 40 * 2, 100 + row % 2000 * 3]);
    let names = (0..7000_i64).map(|index| format!("w{}", index - i64::from(shift)));
    let rows = CsrRows {
        row_starts: &Vec::from_iter((0..=4000).map(|row| 2 * row)),
        indices: &Vec::from_iter(words.map(|word| word + shift)),
        values: &[1.0; 8000],
        labels: &["a".into(), "b".into()],
        row_labels: &Vec::from_iter((0..4000).map(|row| row % 2)),
        weights: None,
        index_names: &Vec::from_iter(names.filter(|_| is_named)),
    };
    ingest_rows(rows, &IngestOptions { read: options(keys), ..IngestOptions::default() }).unwrap()
}

#[test]
fn renumbered_features_are_matched_by_name_or_refused() {
    let shared = |child: &Dataset, parent: &Dataset| {
        crate::shared_features(child.catalogue(), parent.catalogue())
    };
    let unnamed = |shift| vectorised(shift, false, json!({}));
    assert_eq!(shared(&unnamed(0), &unnamed(0)).unwrap().len(), 2040);
    let refusal = shared(&unnamed(1), &unnamed(0)).unwrap_err().message;
    assert!(refusal.contains("number their features differently"), "{refusal}");
    assert!(shared(&unnamed(101), &unnamed(0)).is_err());
    let mut trusted = unnamed(101);
    trusted.start_from(unnamed(0).catalogue(), &options(json!({"same_indices": true}))).unwrap();
    assert!(shared(&trusted, &unnamed(0)).is_ok());

    let (old, new) = (vectorised(0, true, json!({})), vectorised(1, true, json!({})));
    let pairs = shared(&new, &old).unwrap();
    let (old, new) = (old.catalogue(), new.catalogue());
    assert_eq!(pairs.len(), 2040);
    assert!(pairs.iter().all(|&(a, b)| old.feature_name(a) == new.feature_name(b)));

    let folder = Folder::new();
    let reader = RowReader::open(&[folder.write("q.svm", "a 0:1 3:1\n")], old).unwrap();
    let row = reader.numbered_for(new).unwrap().next_row().unwrap().unwrap();
    assert_eq!(Vec::from_iter(row.features.iter().map(|&f| old.feature_name(f))), ["w2"]);
}
