//! Labels that may be no classes: headers, marks of missing values, and labels joined to a word.

use rotamax_ingest::Dataset;
use rotamax_sources::{Format, ReadOptions};
use serde_json::{Value, json};

use crate::{
    Folder,
    data_sets::{asked as labels_asked, check},
    dialects::{answers, asked, reading, refused_in_training},
    load_with, upload,
};

fn loaded(name: &str, text: &str, keys: Value) -> Dataset {
    load_with(Folder::new().write(name, text), &reading(keys)).unwrap()
}

fn lines(line: impl Fn(usize) -> String) -> String {
    String::from_iter((0..9).map(line))
}

#[test]
fn a_first_line_whose_label_stands_out_is_refused_as_a_header() {
    let even = lines(|row| format!("c{}\tw{row}\n", row % 2));
    let sentences = lines(|row| format!("c{}\tred cup\n", row % 7));
    let numbers = lines(|row| format!("{}\tw{row}\n", row % 7));
    let words = lines(|row| format!("c{}\tw{row}\n", row % 7));
    for (first, rows, reason) in [
        ("Aisle number\tWording (short)", &even, "every other label has more rows"),
        ("\"rayon\"\t\"libellé\"", &sentences, "no other text is one word"),
        ("\"catégorie\"\t\"libellé\"", &sentences, "header"),
        ("Aisle number\tWording (short)", &numbers, "the other labels are numbers"),
        ("aisle\twording\tshop", &words, "those of a table"),
        ("Aisle\tWhat did you look for today?", &even, "capitals or spaces"),
        ("aisle\ttext", &words, "those of a table"),
        ("category\ttitle", &words, "those of a table"),
        ("aisle\tproduct title", &even, "every other label has more rows"),
    ] {
        let text = format!("{first}\n{rows}");
        refused_in_training("a.tsv", &text, json!({}), 1, reason);
        assert_eq!(loaded("a.tsv", &text, json!({"format": "tsv"})).catalogue().shape().rows, 10);
    }
    // Many classes of one row are ordinary, and so is a class that starts a file.
    for (first, rows) in [
        ("rare\tred lid", &sentences),
        ("rare\tlid", &words),
        ("c0\tlid", &even),
        ("rare\ta lid for a red cup", &even),
        ("17\tred lid", &even),
        ("rare\tred lid", &even),
        ("rare\tname tag", &words),
    ] {
        let (folder, text) = (Folder::new(), format!("{first}\n{rows}"));
        let expected = loaded("a.tsv", &text, json!({"format": "tsv"}));
        check(&folder.write("a.tsv", text), &reading(json!({})), &expected);
    }
    let folder = Folder::new();
    for name in ["part-0.tsv", "part-1.tsv"] {
        folder.write(name, format!("Aisle number\tThe wording\n{sentences}"));
    }
    let message = folder.refusal(upload(folder.path(), 50, 99, &reading(json!({}))));
    assert!(message.contains("part-0.tsv:1: ") && message.contains("several files"), "{message}");
}

#[test]
fn a_querys_first_line_is_a_header_if_it_names_the_models_column() {
    let (folder, rows) = (Folder::new(), "a\tred\nb\tred\na\tcup\ntext\tcup\n");
    let of_table = loaded("a.csv", &format!("label\ttext\n{rows}"), json!({}));
    for model in [loaded("a.tsv", rows, json!({})), of_table] {
        let query = |first: &str| folder.write("q.tsv", format!("{first}\na\tred\n"));
        let count = |first, format| answers(&model, &query(first), format);
        for header in ["uid\ttext", "text\tlabel", "Product ID\tText", "\ttext", "label\ttext"] {
            assert_eq!(count(header, Format::Auto), Ok(1), "{header}");
        }
        for row in ["b\ttext", "a\tcup", "cup", "cup, please"] {
            assert_eq!(count(row, Format::Auto), Ok(2), "{row}");
        }
        for doubtful in ["text\tsource", "aisle\twording", "Product ID\tProduct Name"] {
            let message = folder.refusal(count(doubtful, Format::Auto));
            assert!(message.starts_with("q.tsv") && message.contains("--format tsv"), "{message}");
            assert_eq!(count(doubtful, Format::Tsv), Ok(2), "{doubtful}");
        }
        for rows in ["new\tred cup\na\tred\nnewer\tcup\n", "sku7\tcup\nsku8\tlid\nsku9\tcup\n"] {
            assert_eq!(answers(&model, &folder.write("q.tsv", rows), Format::Auto), Ok(3));
        }
        for dummy in ["?\tcup\n", "?\tcup\n?\tlid\n", "unknown\tcup\nunknown\tlid\n"] {
            let count = answers(&model, &folder.write("q.tsv", dummy), Format::Auto);
            assert_eq!(count, Ok(dummy.lines().count()), "{dummy}");
        }
        for (test_rows, is_read) in [
            ("new\tdesk lamp\na\tred cup\n", true),
            ("new\tlamp\na\tred\n", true),
            ("aisle\twording\na\tred cup\n", false),
            ("aisle\twording\tshop\na\tred\n", false),
        ] {
            let rows = asked(&model, &folder.write("q.tsv", test_rows), Format::Auto);
            assert_eq!(rows.map(|it| it.len()).ok(), is_read.then_some(2), "{test_rows}");
        }
        let with_ids = folder.write("q.tsv", "sku\tname\n7\tcup\n");
        assert!(folder.refusal(answers(&model, &with_ids, Format::Auto)).contains("be a header"));
    }
}

#[test]
fn a_mark_among_numbers_is_a_missing_label() {
    let (folder, clean) = (Folder::new(), loaded("a.csv", "label,text\n1,red\n2,cup\n", json!({})));
    for mark in ["NA", "NaN", "nan", "\\N", "NULL", "None", "#N/A", "<NA>"] {
        let path = folder.write("a.csv", format!("label,text\n1,red\n{mark},lid\n2.0,cup\n"));
        let message = folder.refusal(upload(&path, 9, 99, &reading(json!({}))));
        assert!(message.contains(&format!("a.csv:3: the row has no label, because `{mark}`")));
        check(&path, &reading(json!({"max_bad_rows": 1})), &clean);
        assert_eq!(labels_asked(&clean, &path).unwrap(), ["1", "", "2"]);
        let as_class = load_with(&path, &reading(json!({"missing_label": ""}))).unwrap();
        assert_eq!(labels_asked(&as_class, &path).unwrap(), ["1", mark, "2"]);
    }
}

#[test]
fn a_mark_among_words_needs_the_option_unless_all_are_codes_like_it() {
    let folder = Folder::new();
    let clean = loaded("a.csv", "label,text\nmug,red\nlid,cup\nmug,red\n", json!({}));
    for (name, text, mark) in [
        ("a.csv", "label,text\nmug,red\nlid,cup\nNA,x\nmug,red\n", "NA"),
        ("a.tsv", "mug\tred\nlid\tcup\n\n\\N\tx\nmug\tred\n", "\\N"),
        (
            "a.txt",
            "__label__mug red\n__label__lid cup\n\n__label__None x\n__label__mug red\n",
            "None",
        ),
    ] {
        refused_in_training(name, text, json!({}), 4, &format!("--missing-label '{mark}'"));
        let path = folder.write(name, text);
        check(&path, &reading(json!({"missing_label": mark, "max_bad_rows": 1})), &clean);
        assert!(
            folder.refusal(asked(&clean, &path, Format::Auto)).contains(":4: the row has no label")
        );

        // Which labels are classes is no dialect, so a warm start inherits it.
        let parent = loaded(name, text, json!({"missing_label": ""}));
        let for_child = ReadOptions::default().inheriting(parent.catalogue().options());
        assert!(load_with(&path, &for_child).unwrap().catalogue().class_of(mark).is_some());
        assert_eq!(asked(&parent, &path, Format::Auto).unwrap().len(), 4);
    }
    for [other, mark] in [["ZA", "NA"], ["en", "nan"]] {
        let text = format!("label,text\n{other},red\n{mark},cup\n");
        let codes = loaded("a.csv", &text, json!({}));
        assert_eq!(labels_asked(&codes, &folder.write("q.csv", text)).unwrap(), [other, mark]);
        assert!(codes.report().warnings[0].contains(&format!("`{mark}` became a class")));
    }
}

#[test]
fn a_mark_that_a_model_has_as_a_class_needs_no_option() {
    let folder = Folder::new();
    let json =
        "{\"label\": \"None\", \"text\": \"red\"}\n{\"label\": \"mild\", \"text\": \"cup\"}\n";
    let parent = loaded("a.jsonl", json, json!({}));
    let of_parent = parent.catalogue().header().options_for_training();
    let same_rows = folder.write("a.csv", "label,text\nNone,red\nmild,cup\n");
    assert_eq!(load_with(&same_rows, &of_parent).unwrap().hash(), parent.hash());
    let for_child = ReadOptions::default().inheriting(&of_parent);
    let child =
        load_with(folder.write("a.csv", "label,text\nNone,red\n1,cup\n"), &for_child).unwrap();
    assert_eq!(labels_asked(&child, &same_rows).unwrap()[0], "None");
    let other_mark = folder.write("a.csv", "label,text\nNone,red\nNA,cup\n");
    assert!(folder.refusal(load_with(other_mark, &for_child)).contains("--missing-label 'NA'"));
}

#[test]
fn the_kind_of_a_space_makes_no_other_class() {
    let table = |labels: [&str; 4]| {
        format!("label,text\n{}", labels.map(|it| format!("{it},red\n")).concat())
    };
    let clean = loaded("a.csv", &table(["tea pot", "tea pot", "1", "lid"]), json!({}));
    let pasted = table(["tea pot", "tea\u{a0}pot", "1.0\u{a0}", "\u{200b}lid\u{3000}"]);
    let folder = Folder::new();
    let path = folder.write("a.csv", pasted);
    check(&path, &reading(json!({})), &clean);
    assert_eq!(labels_asked(&clean, &path).unwrap(), ["tea pot", "tea pot", "1", "lid"]);
}

#[test]
fn a_separator_after_fasttexts_label_is_not_taken_into_it() {
    let (folder, spaced) = (Folder::new(), "__label__mug red cup\n__label__pots,_pans red lid\n");
    let model = loaded("a.txt", spaced, json!({}));
    assert_eq!(labels_asked(&model, &folder.write("q", spaced)).unwrap(), ["mug", "pots,_pans"]);
    for separator in [",", ";", ", ", "\u{a0}"] {
        let joined = format!("__label__mug{separator}red cup\n__label__lid{separator}blue lid\n");
        refused_in_training("a.txt", &joined, json!({}), 1, "joins this row's label");
        refused_in_training(
            "a.txt",
            &format!("{spaced}{joined}"),
            json!({}),
            2,
            "--format fasttext",
        );
        assert_eq!(
            loaded("a.txt", &joined, json!({"format": "fasttext"})).catalogue().labels().len(),
            2
        );
        let query = folder.write("q", joined);
        assert!(folder.refusal(answers(&model, &query, Format::Auto)).starts_with("q:1: a comma"));
        assert_eq!(answers(&model, &query, Format::Fasttext), Ok(2));
    }
}
