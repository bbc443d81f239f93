//! Terms that win on held-out rows are chosen, and the printed options repeat the choice.

use rotamax_ingest::Dataset;
use rotamax_kernel::mix;
use serde_json::{Value, json};

use crate::{Folder, load_with, row_order::assert_order_changes_nothing, rows_of, tables::options};

const CLASSES: u64 = 40;
const LETTERS: [[char; 12]; 2] = [
    ['a', 'b', 'v', 'g', 'd', 'i', 'k', 'l', 'm', 'n', 'o', 'p'],
    ['а', 'б', 'в', 'г', 'д', 'и', 'к', 'л', 'м', 'н', 'о', 'п'],
];

/// One of a class's `words`, in one of two scripts.
fn word(class: u64, (draw, words): (u64, u64), script: u64) -> String {
    let bytes = mix((class << 32) | (mix(draw) % words)).to_le_bytes();
    bytes[..6].iter().map(|&byte| LETTERS[script as usize][usize::from(byte) % 12]).collect()
}

fn lines(rows: u64, cells: impl Fn(u64, u64) -> String) -> Vec<String> {
    (0..rows).map(|row| format!("c{},{}\n", row % CLASSES, cells(row % CLASSES, row))).collect()
}

/// Checks the choice for a table of texts, and that the options `keys` give the same data set.
fn assert_chosen(columns: &[&str], lines: &[String], flags: &str, mut keys: Value) -> Dataset {
    let (folder, header) = (Folder::new(), format!("label,{}\n", columns.join(",")));
    let (path, open) = (
        folder.write("a.csv", header.clone() + &lines.concat()),
        options(json!({"text_column": columns})),
    );
    let chosen = load_with(&path, &open).unwrap();
    assert_eq!(chosen.report().chosen_features.as_deref(), Some(flags));
    keys["text_column"] = json!(columns);
    let given = load_with(&path, &options(keys)).unwrap();
    assert_eq!(given.hash(), chosen.hash());
    assert_eq!(given.catalogue().prediction_digest(), chosen.catalogue().prediction_digest());
    assert_order_changes_nothing("csv", &header, &open, lines);
    chosen
}

#[test]
fn names_in_two_scripts_are_spelt_in_latin_letters() {
    let lines = lines(600, |class, row| word(class, (row, 8), mix(!row) % 2));
    let keys = json!({"ngrams": 0, "char_ngrams": "2-4:latin"});
    let data = assert_chosen(&["name"], &lines, "--ngrams 0 --char-ngrams 2-4:latin", keys);
    let [latin, cyrillic] =
        [0, 1].map(|it| data.catalogue().encode_line(&word(0, (0, 8), it)).unwrap());
    assert!(latin.features.len() > 10 && latin == cyrillic);
}

#[test]
fn a_script_that_tells_the_class_is_kept() {
    let lines = lines(600, |class, row| word(class / 2, (row, 2), class % 2));
    assert_chosen(
        &["name"],
        &lines,
        "--ngrams 0 --char-ngrams 2-4",
        json!({"ngrams": 0, "char_ngrams": "2-4"}),
    );
}

#[test]
fn first_words_count_more_if_only_they_tell_the_class() {
    let text = |class, row: u64| {
        let class_at = |place: u64| if place < 2 { class } else { mix(row << 8 | place) % CLASSES };
        Vec::from_iter((0..30).map(|it| word(class_at(it), (row << 9 | it, 3), 0))).join(" ")
    };
    let (folder, lines) = (Folder::new(), lines(1200, text).concat());
    let path = folder.write("a.csv", "label,text\n".to_owned() + &lines);
    let rule = |keys| {
        load_with(&path, &options(keys)).unwrap().catalogue().options().term_rule().to_string()
    };
    assert_eq!(
        [json!({}), json!({"terms": "fine"}), json!({"ngrams": 2})].map(rule),
        ["early", "fine", "fine"]
    );
}

#[test]
fn texts_stay_apart_even_if_they_share_their_words() {
    let cells = |class, row: u64| match (word(class, (row, 8), 0), mix(!row) % 2) {
        (word, 0) => format!("{word} for sale,new"),
        (word, _) => format!("new for sale,{word}"),
    };
    let folder = Folder::new();
    let path = folder.write("a.csv", "label,a,b\n".to_owned() + &lines(600, cells).concat());
    let data = load_with(&path, &options(json!({"text_column": ["a", "b"]}))).unwrap();
    assert!(data.catalogue().options().joined_texts.is_empty());
}

#[test]
fn texts_that_the_sample_cuts_short_keep_the_counts_of_their_words() {
    // Only one word tells the class.
    let text = |telling: u64| {
        move |class, row: u64| {
            let class_at = |at| if at == telling { class } else { mix(row << 8 | at) % CLASSES };
            Vec::from_iter((0..200).map(|it| word(class_at(it), (row << 9 | it, 3), 0))).join(" ")
        }
    };
    let folder = Folder::new();
    let rule = |(telling, keys)| {
        let lines = lines(400, text(telling)).concat();
        let path = folder.write("a.csv", "label,text\n".to_owned() + &lines);
        load_with(&path, &options(keys)).unwrap().catalogue().options().term_rule().to_string()
    };
    let cases = [(199, json!({})), (199, json!({"terms": "fine"}))];
    assert_eq!(cases.map(rule), ["plain", "fine"]);
}

#[test]
fn joined_texts_are_one_text_in_training_and_in_queries() {
    let folder = Folder::new();
    let table = folder.write("a.csv", "label,a,b\nx,red cup,7\ny,,blue mug\nx,red cup,\ny,mug,7\n");
    let plain = folder.write("b.tsv", "x\t7 red cup\ny\tblue mug\nx\tred cup\ny\t7 mug\n");
    let keys = json!({"ngrams": 2, "text_column": ["a", "b"], "join_text": ["b", "a"]});
    let joined = load_with(table, &options(keys)).unwrap();
    let one = load_with(plain, &options(json!({"ngrams": 2}))).unwrap();
    assert_eq!(rows_of(&joined), rows_of(&one));
    let asked = joined.catalogue().encode_json(&json!({"a": "red cup", "b": 7})).unwrap();
    let line = one.catalogue().encode_line("7 red cup").unwrap();
    assert_eq!((asked.features, asked.values), (line.features, line.values));
}

#[test]
fn the_rows_that_are_held_out_do_not_depend_on_the_terms() {
    let cells =
        |class, row| format!("{},{}", word(class, (row, 99), 1), word(class, (!row, 99), 1));
    let folder = Folder::new();
    let path = folder.write("a.csv", "label,a,b\n".to_owned() + &lines(600, cells).concat());
    let rows_by_class = |mut keys: Value| {
        (keys["text_column"], keys["hold_out"]) = (json!(["a", "b"]), json!(3));
        let data = load_with(&path, &options(keys)).unwrap();
        Vec::from_iter(data.catalogue().stats().classes.iter().map(|it| it.rows))
    };
    let others = json!({"ngrams": 0, "char_ngrams": "3:latin", "join_text": ["b", "a"]});
    assert_eq!(rows_by_class(json!({"ngrams": 1})), rows_by_class(others));
}
