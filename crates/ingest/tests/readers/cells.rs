//! What a cell means: its Unicode spelling and its type, for present models and for old ones.

use std::path::Path;

use rotamax_base::Result;
use rotamax_features::{Catalogue, RowReader};
use rotamax_sources::{EncodedRow, ReadOptions};
use serde_json::json;

use crate::{Folder, load_with, parquet::files, shared_features, tables::options};

const COMPOSED: &str = "Café,crème brûlée,Malmö\nPhở,Hà Nội,서울\n";
const DECOMPOSED: &str = "Cafe\u{301},cre\u{300}me bru\u{302}le\u{301}e,Malmo\u{308}\n\
    Pho\u{31b}\u{309},Ha\u{300} No\u{302}\u{323}i,\u{1109}\u{1165}\u{110b}\u{116e}\u{11af}\n";

fn shops() -> ReadOptions {
    let columns = json!({"text_column": "title", "category_column": "city", "ngrams": 2});
    ReadOptions { min_count: Some(1), ..options(columns) }
}

/// The catalogue of a table with this header and these rows, after it has been stored.
fn model_of(header: &str, rows: &str, read: &ReadOptions) -> Catalogue {
    let folder = Folder::new();
    let data = load_with(folder.write("a.csv", format!("{header}\n{rows}")), read).unwrap();
    Catalogue::from_bytes(&data.catalogue().to_bytes()).unwrap()
}

fn shop_model(rows: &str, read: &ReadOptions) -> Catalogue {
    model_of("label,title,city", rows, read)
}

/// What a warm start from an old model reads with.
fn plain_shops() -> ReadOptions {
    ReadOptions { terms: Some(rotamax_sources::TermRule::Plain), ..shops() }
}

fn of_release_0_3(read: ReadOptions) -> ReadOptions {
    ReadOptions { uncomposed_text: true, ..read }
}

/// The same model, as a release that recorded no types has it.
fn without_types(model: &Catalogue, untyped_cells: bool) -> Catalogue {
    let mut header = model.header().clone();
    (header.column_types, header.options.untyped_cells) = (Vec::new(), untyped_cells);
    Catalogue::new(header, model.to_parts()[1..].concat()).unwrap()
}

fn encoded(model: &Catalogue, path: &Path) -> Result<Vec<EncodedRow>> {
    Ok(RowReader::open(&[path], model)?.next_rows(1 << 20, |_, row| (row, 1))?.collect())
}

#[test]
fn both_unicode_spellings_give_one_model_and_one_answer() {
    let read = ReadOptions { char_ngrams: "2-3".parse().ok(), ..shops() };
    let model = shop_model(&COMPOSED.repeat(2), &read);
    assert_eq!(shop_model(&format!("{COMPOSED}{DECOMPOSED}"), &read).digest(), model.digest());
    let folder = Folder::new();
    let [composed, decomposed] = [COMPOSED, DECOMPOSED].map(|rows| {
        encoded(&model, &folder.write("q.csv", format!("label,title,city\n{rows}"))).unwrap()
    });
    assert_eq!((decomposed[1].class, &decomposed), (Some(1), &composed));
    let row = json!({"title": "cre\u{300}me bru\u{302}le\u{301}e", "city": "Malmo\u{308}"});
    assert_eq!(model.encode_json(&row).unwrap().features, composed[0].features);
}

#[test]
fn an_old_model_keeps_its_spellings_and_passes_its_labels_and_words_on() {
    let thai = "Tea,น้ำ,ตาก\n";
    let parent = shop_model(&format!("{DECOMPOSED}{thai}"), &of_release_0_3(shops()));
    assert_eq!(parent.labels()[0], "Cafe\u{301}");
    assert_eq!(parent.class_of("Café"), Some(0));
    let values = |title| parent.encode_json(&json!({"title": title})).unwrap().values;
    let known = |title| values(title).iter().filter(|&&value| value > 0.0).count();
    assert_eq!(["cre\u{300}me", "crème", "น้ำ"].map(known), [1, 0, 3]);

    let child = shop_model(&format!("{DECOMPOSED}{thai}"), &plain_shops());
    assert_eq!(child.header().match_classes(parent.header()), [0, 1, 2].map(Some));
    let shared = shared_features(&child, &parent).unwrap();
    assert_eq!(shared.len(), child.shape().features as usize);
    assert_eq!(shared_features(&parent, &child).unwrap().len(), shared.len());
    assert!(parent.is_same_label("Cafe\u{301}", &child, "Café"));
    assert!(!parent.is_same_label("Cafe", &child, "Café"));
}

#[test]
fn of_a_parents_two_spellings_the_commoner_is_passed_on() {
    let rows = format!("{COMPOSED}{DECOMPOSED}{DECOMPOSED}");
    let (parent, child) =
        (shop_model(&rows, &of_release_0_3(shops())), shop_model(&rows, &plain_shops()));
    assert_eq!(child.header().match_classes(parent.header()), [Some(0), None, Some(1), None]);
    assert_eq!(parent.header().match_classes(parent.header()), [0, 1, 2, 3].map(Some));
    let shared = shared_features(&child, &parent).unwrap();
    assert_eq!(shared.len(), child.shape().features as usize);
    let mut terms = shared.iter().filter(|it| !parent.header().text_presence().contains(&it.0));
    assert!(terms.all(|&(feature, _)| parent.rows_with(feature) == Some(2)));
}

#[test]
fn the_fingerprint_covers_how_text_is_cut_but_not_the_types() {
    let [new, old] = [plain_shops(), of_release_0_3(shops())].map(|it| shop_model(COMPOSED, &it));
    assert_eq!(new.digest(), old.digest());
    assert_ne!(new.prediction_digest(), old.prediction_digest());
    assert_eq!(without_types(&new, false).prediction_digest(), new.prediction_digest());
}

#[test]
fn a_value_of_another_type_than_its_column_had_is_refused() {
    let types = [
        ["7", "8.5", "true"],
        ["2021-03-01", "2021-03-02", "2030-01-01 09:30:00"],
        ["00:01:00", "3 days", "PT5S"],
        ["2021-03", "2021-04", "1999-12"],
        ["2021Q1", "2021Q2", "1999Q4"],
    ];
    for key in ["number_column", "category_column", "text_column"] {
        for (trained, [a, b, _]) in types.iter().enumerate() {
            let model = model_of(
                "label,x",
                &format!("a,{a}\nb,{b}\n").repeat(2),
                &options(json!({key: "x"})),
            );
            assert!(model.encode_json(&json!({"x": null})).is_ok());
            for (asked, [.., value]) in types.iter().enumerate() {
                let is_ordinal = key == "number_column" && asked == 0 && trained >= 3;
                let refusal = model.encode_json(&json!({"x": value})).err().map(|it| it.message);
                assert_eq!(refusal.is_none(), asked == trained || is_ordinal, "{key} {a} {value}");
                assert!(refusal.is_none_or(|it| it.contains("column `x` has")));
            }
        }
    }
    let mixed = model_of(
        "label,x",
        "a,7\nb,hall\n".repeat(2).as_str(),
        &options(json!({"category_column": "x"})),
    );
    assert!(mixed.encode_json(&json!({"x": "2021-03-01"})).is_ok());
}

#[test]
fn a_model_that_recorded_no_types_refuses_only_the_periods_that_it_may_have_misread() {
    let folder = files();
    for frequency in ["Y", "M", "W-WED", "D", "h"] {
        let path = folder.path().join(format!("periods-{frequency}.parquet"));
        for key in ["category_column", "number_column", "text_column"] {
            let data = load_with(&path, &options(json!({key: "x"}))).unwrap();
            let rows = encoded(data.catalogue(), &path).unwrap();
            assert!(rows[0].class == Some(0) && rows[0].features != rows[2].features);
            let old = encoded(&without_types(data.catalogue(), false), &path);
            if key == "number_column" && ["M", "W-WED"].contains(&frequency) {
                assert_eq!(old.unwrap(), rows);
            } else {
                assert!(folder.refusal(old).contains("convert the column"), "{frequency} {key}");
            }
        }
    }
}

#[test]
fn a_model_with_untyped_cells_refuses_a_duration_whose_unit_it_never_knew() {
    let (folder, read) = (files(), options(json!({"number_column": "a.b.wait"})));
    let old = without_types(&model_of("label,a.b.wait", "x,60\ny,120\n", &read), true);
    let message = folder.refusal(encoded(&old, &folder.path().join("struct-us.parquet")));
    assert!(message.contains("`a.b.wait`") && message.contains("convert the column"), "{message}");
}

#[test]
fn the_labels_of_a_model_with_untyped_cells_are_found_by_their_present_spelling() {
    let mut header = shop_model(COMPOSED, &shops()).header().clone();
    header.contents.labels = vec!["\"27\"\"\"".into(), "101.0".into()];
    (header.options.untyped_cells, header.options.uncomposed_text) = (true, true);
    let child = shop_model("101,a,b\n\"27\"\"\",a,b\n", &shops());
    assert_eq!(child.header().match_classes(&header), [Some(1), Some(0)]);
}

#[test]
fn labels_that_differ_only_in_capitals_stay_apart_and_are_named_in_one_warning() {
    let warnings = |labels: &[(&str, usize)]| {
        let rows = labels.iter().map(|(label, rows)| format!("{label},red cup\n").repeat(*rows));
        let data = crate::load_bytes("a.csv", format!("label,text\n{}", String::from_iter(rows)));
        assert_eq!(data.catalogue().labels().len(), labels.len());
        data.report().warnings.clone()
    };
    assert_eq!(warnings(&[("Lamps", 9), ("Lámps", 9), ("Lamp s", 9)]), [""; 0]);
    let look_alikes = [
        ("Polish", 9),
        ("polish", 9),
        ("Straße", 20),
        ("STRASSE", 2),
        ("Oil lamps", 30),
        ("Oil  lamps", 1),
        ("Éclair", 15),
        ("éclair", 3),
    ];
    let [warning] = &warnings(&look_alikes)[..] else { panic!("there is one warning") };
    let named =
        "`STRASSE` (2 rows) and `Straße` (20 rows), `éclair` (3 rows) and `Éclair` (15 rows)";
    assert!(warning.contains(&format!("`Oil lamps` (30 rows), {named}, and 1 more")), "{warning}");
}
