//! Which terms are kept, and which features a text gets when the user chooses none.

use std::collections::BTreeMap;

use rotamax_features::{Catalogue, FeatureMatcher, RowReader};
use rotamax_kernel::mix;
use rotamax_sources::ReadOptions;
use serde_json::json;

use crate::{Folder, load_with, rows_of, tables::options, upload};

/// Rows of so many words, of which a few are common and most are rare.
fn texts(seed: u64, rows: u64, classes: u64, words: u64) -> impl Iterator<Item = (u64, String)> {
    (0..rows).map(move |row| {
        let word = |place| {
            let bits = mix(mix(seed ^ row << 8) ^ place);
            format!("w{} ", (bits >> 8) % (2 << (bits % 16)))
        };
        (row % classes, (0..words).map(word).collect())
    })
}

fn lines(texts: impl Iterator<Item = (u64, String)>) -> String {
    texts.map(|(class, text)| format!("c{class}\t{text}\n")).collect()
}

fn rows_by_name(catalogue: &Catalogue) -> Vec<(String, u64)> {
    let describe = |it| (catalogue.feature_name(it), catalogue.rows_with(it).unwrap());
    (0..catalogue.header().text_presence().start).map(describe).collect()
}

#[test]
fn the_commonest_terms_are_kept_however_the_rows_and_the_terms_are_shared_out() {
    let folder = Folder::new();
    let path = folder.write("a.tsv", lines(texts(1, 3000, 7, 6)));
    let mut counts: BTreeMap<String, u64> = BTreeMap::new();
    for (_, text) in texts(1, 3000, 7, 6) {
        let words = std::collections::BTreeSet::from_iter(text.split_whitespace());
        words.into_iter().for_each(|word| *counts.entry(word.to_owned()).or_default() += 1);
    }
    let all = load_with(&path, &options(json!({"ngrams": 1}))).unwrap();
    let kept = rows_by_name(all.catalogue());
    assert!(kept.is_sorted_by(|a, b| a.1 >= b.1) && all.report().warnings.is_empty());
    let distinct = counts.len();
    counts.retain(|_, rows| *rows >= 2);
    assert_eq!(BTreeMap::from_iter(kept.iter().cloned()), counts);

    // The limit falls among terms that are equally common, so it matters how ties are broken.
    let limit = kept.len() - 100;
    assert_eq!(kept[limit - 1].1, kept[limit].1);
    let limited = options(json!({"ngrams": 1, "max_features": limit}));
    let data = load_with(&path, &limited).unwrap();
    assert_eq!(rows_by_name(data.catalogue()), kept[..limit]);
    let nonzeros: u64 = rows_of(&data).iter().map(|row| row.matches(':').count() as u64).sum();
    assert_eq!(data.catalogue().shape().nonzeros, nonzeros);
    let dropped = format!("{distinct} distinct terms. It dropped 100 that");
    assert!(data.report().warnings[0].contains(&dropped), "{:?}", data.report());
    for (piece_bytes, chunk_bytes) in [(1 << 20, 1 << 20), (9000, 2000)] {
        assert_eq!(upload(&path, piece_bytes, chunk_bytes, &limited).unwrap(), data.hash());
    }
}

#[test]
fn a_limit_far_under_the_number_of_terms_keeps_the_first_of_those_that_no_limit_keeps() {
    let folder = Folder::new();
    let path = folder.write("a.tsv", lines(texts(1, 30_000, 7, 12)));
    let all =
        load_with(&path, &options(json!({"terms": "plain", "ngrams": 2, "min_count": 1}))).unwrap();
    let kept = rows_by_name(all.catalogue());
    // Every shard then has many times the terms that it ranks.
    assert!(kept.len() > 100_000, "{}", kept.len());
    for limit in [1, 5000] {
        let limited =
            options(json!({"terms": "plain", "ngrams": 2, "min_count": 1, "max_features": limit}));
        let data = load_with(&path, &limited).unwrap();
        assert_eq!(rows_by_name(data.catalogue()), kept[..limit]);
        let dropped = format!("It dropped {} that", kept.len() - limit);
        assert!(data.report().warnings[0].contains(&dropped), "{:?}", data.report());
        assert_eq!(upload(&path, 1 << 20, 1 << 20, &limited).unwrap(), data.hash());
    }
}

#[test]
fn the_share_of_unknown_terms_in_new_rows_is_foreseen() {
    let folder = Folder::new();
    let path = folder.write("a.tsv", lines(texts(1, 4000, 7, 6)));
    let new_rows = folder.write("b.tsv", lines(texts(2, 4000, 7, 6)));
    for keys in [json!({"ngrams": 2}), json!({"ngrams": 1, "max_features": 300})] {
        let data = load_with(&path, &options(keys)).unwrap();
        let mut reader = RowReader::open(&[&new_rows], data.catalogue()).unwrap();
        let (mut known, mut all) = (0, 0);
        while let Some(row) = reader.next_row().unwrap() {
            (known, all) = (known + row.features.len(), all + reader.raw_row().keys.len());
        }
        let expected = data.catalogue().unseen_values(&Default::default())[0].expected.unwrap();
        let unknown = 1.0 - known as f64 / all as f64;
        assert!((unknown - expected).abs() < 0.02, "{unknown} against {expected}");
    }
}

#[test]
fn chosen_features_are_reported_as_the_options_that_repeat_them() {
    let folder = Folder::new();
    let names = folder.write("names.tsv", lines(texts(1, 300, 100, 2)));
    let sentences = folder.write("sentences.tsv", lines(texts(1, 300, 100, 12)));
    for (path, flags, keys) in [
        (names, "--ngrams 0 --char-ngrams 2-4", json!({"ngrams": 0, "char_ngrams": "2-4"})),
        (sentences, "--ngrams 2 --char-ngrams 2-4", json!({"ngrams": 2, "char_ngrams": "2-4"})),
    ] {
        let chosen = load_with(&path, &ReadOptions::default()).unwrap();
        assert_eq!(chosen.report().chosen_features.as_deref(), Some(flags));
        let given = load_with(&path, &options(keys)).unwrap();
        assert_eq!((given.hash(), &given.report().chosen_features), (chosen.hash(), &None));
        assert_eq!(given.catalogue().options(), chosen.catalogue().options());
    }
}

#[test]
fn each_column_gets_its_own_features_and_a_warm_start_keeps_them() {
    let table = |words| {
        let rows = texts(1, 300, 100, 2).zip(texts(2, 300, 100, words));
        let rows = rows.map(|((class, name), (_, notes))| format!("{class},{name},{notes}\n"));
        "label,name,long notes\n".to_owned() + &String::from_iter(rows)
    };
    let (folder, columns) =
        (Folder::new(), options(json!({"text_column": ["name", "long notes"]})));
    let parent = load_with(folder.write("a.csv", table(12)), &columns).unwrap();
    let flags = "--text-features 'long notes=words:2,chars:2-4' --text-features name=chars:2-4";
    assert_eq!(parent.report().chosen_features.as_deref(), Some(flags));

    let short_notes = folder.write("b.csv", table(2));
    let cold = load_with(&short_notes, &columns).unwrap();
    assert_eq!(cold.catalogue().options().text_feature_flags(), "--ngrams 0 --char-ngrams 2-4");
    let inherited = ReadOptions::default().inheriting(parent.catalogue().options());
    let warm = load_with(&short_notes, &inherited).unwrap();
    assert_eq!(warm.catalogue().options().text_feature_flags(), flags);

    let misspelt = options(json!({"text_column": "name", "text_features": {"nmae": "words:1"}}));
    assert!(folder.refusal(load_with(&short_notes, &misspelt)).contains("`nmae`, which is not"));
}

#[test]
fn features_are_matched_alike_in_any_number_of_passes() {
    let [child, parent] = [0, 500].map(|first_row| {
        let cells =
            |row: u64| String::from_iter((0..100).map(|it| format!(" {}:1", 100 * row + it)));
        let rows = (first_row..first_row + 1500).map(|row| format!("{}{}\n", row % 2, cells(row)));
        crate::load_bytes("a.svm", String::from_iter(rows)).catalogue().clone()
    });
    let [child_parts, parent_parts] = [&child, &parent].map(Catalogue::to_parts);
    let mut matcher = FeatureMatcher::new(child.header(), parent.header(), 3);
    assert_eq!(child_parts[1..].len(), 3);
    for page in &child_parts[1..] {
        matcher.begin_pass();
        matcher.add_child_page(page).unwrap();
        matcher.add_parent_page(&parent_parts[1..].concat()).unwrap();
    }
    assert!(matcher.finish().unwrap() == child.match_features(&parent).unwrap());
}
