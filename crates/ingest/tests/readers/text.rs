use std::collections::BTreeMap;

use rotamax_features::RowReader;
use rotamax_kernel::mix;
use rotamax_sources::{RawRow, ReadOptions, TermRule};

use crate::{Folder, SKIP_ADVICE, load, load_bytes, load_with, load_words, upload};

const TITLES: &str =
    "Home > Cups\tRed cup, red lid\nHome > Cups\tblue CUP\ntoys\tred ball 12:30\ntoys\t\n";

fn with_words(ngrams: u32, rule: TermRule) -> ReadOptions {
    ReadOptions { ngrams: Some(ngrams), terms: Some(rule), ..ReadOptions::default() }
}

fn names(text: &str, ngrams: u32, rule: TermRule) -> Vec<String> {
    let options = ReadOptions { min_count: Some(1), ..with_words(ngrams, rule) };
    let data =
        load_with(Folder::new().write("a.tsv", format!("b\t\na\t{text}\n")), &options).unwrap();
    let catalogue = data.catalogue();
    let mut names: Vec<_> =
        (0..catalogue.shape().features).map(|f| catalogue.feature_name(f)).collect();
    assert_eq!(names.pop().unwrap(), "text is present");
    names.sort();
    names
}

#[test]
fn text_is_cut_into_lower_case_words_and_ngrams() {
    let fine = |text, ngrams| names(text, ngrams, TermRule::Fine).join("|");
    assert_eq!(fine("USB-C, 20W—ÉTÉ", 1), ",|-|20w|c|usb|été|—");
    assert_eq!(fine("a, 7b", 2), ",|, 7|7|7 b|<start> a|a|a ,|b|b <end>");
    assert_eq!(fine("a", 3), "<start> a|a|a <end>");
    let names = |text, ngrams| names(text, ngrams, TermRule::Plain);
    assert_eq!(names("USB-C Ladegerät, 20W—ÉTÉ", 1), ["20w", "c", "ladegerät", "usb", "été"]);
    assert_eq!(names("a  b, c", 2), ["a", "a b", "b", "b c", "c"]);
    assert_eq!(names("手机x", 2), ["x", "手", "手 机", "机", "机 x"]);
}

#[test]
fn values_are_tf_idf_at_unit_length_without_the_rarest_words() {
    check_values(TermRule::Plain, 2.0);
    check_values(TermRule::Fine, 1.0);
}

/// A word that a row has twice gets `twice` times its idf.
fn check_values(rule: TermRule, twice: f32) {
    let text = format!("{TITLES}toys\tred\n");
    let data = load_with(Folder::new().write("a", text), &with_words(1, rule)).unwrap();
    let catalogue = data.catalogue();
    assert_eq!(catalogue.labels(), ["Home > Cups", "toys"]);
    assert_eq!([0, 1].map(|f| catalogue.feature_name(f)), ["red", "cup"]);
    assert_eq!((catalogue.shape().features, catalogue.shape().nonzeros), (3, 5));

    let row = catalogue.encode_line("cup of RED red").unwrap();
    let expected = [twice * (1.0 + (6.0_f32 / 4.0).ln()), 1.0 + (6.0_f32 / 3.0).ln()];
    assert_eq!(row.features.len(), 2);
    for (feature, value) in row.features.iter().zip(row.values) {
        assert!(
            (value - expected[*feature as usize] / expected[0].hypot(expected[1])).abs() < 1e-6
        );
    }
}

#[test]
fn both_text_formats_give_the_same_data_however_they_are_cut() {
    let (folder, options) =
        (Folder::new(), ReadOptions { ngrams: Some(2), ..ReadOptions::default() });
    let tsv = folder.write("a", "label\ttext\nx\tred cup\n\ny\tthe red cup\ny\tthe\tball\n");
    let fasttext =
        folder.write("b", "__label__x red cup\nthe red cup __label__y\n__label__y\tthe ball");
    let expected = load_with(&tsv, &options).unwrap();
    assert_eq!(expected.catalogue().shape().features, 7);
    for piece_bytes in 1..60 {
        assert_eq!(upload(&tsv, piece_bytes, 1, &options).unwrap(), expected.hash());
        assert_eq!(upload(&fasttext, piece_bytes, 1, &options).unwrap(), expected.hash());
    }
}

#[test]
fn a_query_gets_the_values_that_training_rounded_and_every_line_is_a_query() {
    let (data, folder) = (load_words(Folder::new().write("a", TITLES)), Folder::new());
    let path = folder.write("titles", "Red cup, red lid\n\nunheard of\n");
    let mut reader = RowReader::open(&[path], data.catalogue()).unwrap();
    let rows: Vec<_> = std::iter::from_fn(|| reader.next_row().unwrap()).collect();
    assert_eq!(rows.iter().map(|row| row.features.len()).collect::<Vec<_>>(), [2, 1, 1]);
    assert!(rows[1..].iter().all(|row| row.values == [-1.0]));
    let mut rounded = rows[0].values.clone();
    rotamax_algorithm::RowCoding::round(&mut rounded);
    let asked: Vec<_> = rows[0].features.iter().copied().zip(rounded).collect();
    let is_asked = |row: rotamax_algorithm::Row| {
        row.count() == asked.len() && row.nonzeros().all(|nonzero| asked.contains(&nonzero))
    };
    assert!(data.block(0).unwrap().iter().any(is_asked));
}

#[test]
fn training_and_queries_agree_on_repeats_and_on_the_names_of_runs_in_rows_of_any_length() {
    for rule in [TermRule::Fine, TermRule::Plain, TermRule::Early] {
        check_training_against_queries(&with_words(3, rule));
    }
    let char_ngrams = "2-3:latin".parse().ok();
    check_training_against_queries(&ReadOptions { char_ngrams, ..with_words(0, TermRule::Early) });
}

fn check_training_against_queries(options: &ReadOptions) {
    let word = |seed: u64| format!("Слово{}, ", mix(seed) % (1 << (mix(!seed) % 17)));
    let line = |row: u64| {
        let words = String::from_iter((0..row * row).map(|place| word(row << 32 | place)));
        format!("{row}\t{words}\n")
    };
    let folder = Folder::new();
    let path = folder.write("a", String::from_iter((1..45).map(line)));
    let data = load_with(&path, options).unwrap();
    let mut reader = RowReader::open(&[path], data.catalogue()).unwrap();
    let queries = Vec::from_iter(std::iter::from_fn(|| reader.next_row().unwrap()));
    for block in 0..data.catalogue().shape().example_blocks {
        for row in data.block(block).unwrap().iter() {
            let (query, stored) =
                (&queries[row.class as usize], BTreeMap::from_iter(row.nonzeros()));
            assert_eq!(row.count(), query.features.len());
            let step = query.values.iter().copied().fold(0.0, f32::max) / 120.0;
            assert!(
                query
                    .features
                    .iter()
                    .zip(&query.values)
                    .all(|(it, x)| (stored[it] - x).abs() < step)
            );
        }
    }
}

#[test]
fn a_line_by_itself_is_read_as_it_is_in_a_file() {
    let (data, folder) =
        (load_bytes("a", format!("{TITLES}toys\ttoys label\n").repeat(2)), Folder::new());
    for line in
        ["__label__toys red cup", "red\tcup __label__toys", "toys\tred cup", "a__label__toys"]
    {
        let path = folder.write("q", format!("{line}\n"));
        let in_file = RowReader::open(&[path], data.catalogue()).unwrap().next_row().unwrap();
        assert_eq!(data.catalogue().encode_line(line).ok(), in_file, "{line}");
    }
    let several = data.catalogue().encode_line("__label__toys __label__cups red");
    assert!(folder.refusal(several).contains("several labels"));
}

#[test]
fn a_catalogue_of_version_1_makes_the_same_features() {
    // Commit 655cc66 wrote it, from these titles with --ngrams 2 and --min-count 1.
    let old = rotamax_features::Catalogue::from_bytes(include_bytes!("catalogue-1.bin")).unwrap();
    let options = ReadOptions { min_count: Some(1), ..with_words(2, TermRule::Plain) };
    let new = load_with(Folder::new().write("a", TITLES), &options).unwrap();
    let row = old.encode_line("toys\tred cup, blue lid").unwrap();
    assert_eq!((row.features.len(), row.class), (5, Some(1)));
    // Equally common features are numbered in another order now.
    let shared = crate::shared_features(new.catalogue(), &old).unwrap();
    assert_eq!(shared.len(), old.feature_keys().len());
    let features = row.features.iter().map(|&feature| shared[feature as usize].1).collect();
    let renumbered = rotamax_sources::EncodedRow { features, ..row };
    assert_eq!(new.catalogue().encode_line("toys\tred cup, blue lid").unwrap(), renumbered);
}

#[test]
fn text_and_numbers_are_not_mistaken_for_each_other() {
    let (data, folder) = (load_bytes("a", TITLES), Folder::new());
    let mut reader = RowReader::open(&[folder.write("n", "toys 1:1\n")], data.catalogue()).unwrap();
    assert_eq!(
        folder.refusal(reader.next_row()),
        "n:1: the model reads text, but this looks like LIBSVM; if it is text, use --format tsv"
    );
    assert!(data.catalogue().encode(&RawRow::from_pairs("", [(1, 1.0)]).unwrap()).is_err());
}

#[test]
fn lines_without_exactly_one_label_are_refused() {
    let folder = Folder::new();
    let refusal = |text| folder.refusal(load(folder.write("a", text)));
    assert_eq!(
        refusal("x\tred cup\nblue cup\n"),
        format!("a:2: expected a label, a tab, and then text{SKIP_ADVICE}")
    );
    assert_eq!(
        refusal("__label__x cup\nblue cup\n"),
        format!("a:2: the row has no label{SKIP_ADVICE}")
    );
    assert!(refusal("__label__x __label__y cup\n").starts_with("a:1: the row has several labels"));
}

#[test]
fn a_quoted_line_by_itself_may_have_its_ending() {
    let data = load_bytes("a", TITLES.repeat(2));
    let encode = |line: &str| data.catalogue().encode_line(line).unwrap();
    for line in [r#""red 27"" cup""#, "\"toys\"\"\"\t\"red \"\"ball\"\"\""] {
        assert!(!encode(line).features.is_empty());
        for ending in ["\n", "\r\n"] {
            assert_eq!(encode(&format!("{line}{ending}")), encode(line), "{line}");
        }
    }
    // Only a tab ends a label.
    let text = "\"red\t\"\" cup\"\nball";
    let rest = serde_json::json!({"text": text.split_once('\t').unwrap().1});
    assert_eq!(encode(text).features, data.catalogue().encode_json(&rest).unwrap().features);
}
