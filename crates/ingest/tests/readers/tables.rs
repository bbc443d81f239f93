//! Tables as text, the features that are made from their columns, and single rows.

use proptest::prelude::*;
use rotamax_features::{Catalogue, RowReader};
use rotamax_sources::{EncodedRow, ReadOptions};
use serde_json::json;

use crate::{Folder, gzip, load, load_with, load_words, rows_of, upload};

const LISTINGS: &str = "sku,category,title,brand,price\n\
                        1,cups,\"Red cup, red lid\",Acme,2\n\
                        2,cups,blue cup,,4\n\
                        3,toys,red ball,Acme,NA\n\
                        4,toys,,Zed,10\n";

pub fn options(keys: serde_json::Value) -> ReadOptions {
    serde_json::from_value(keys).unwrap()
}

pub fn listing_options() -> ReadOptions {
    options(json!({
        "label_column": "category", "text_column": "title", "category_column": "brand",
        "number_column": "price", "ngrams": 1,
    }))
}

fn catalogue_of(table: &str, options: &ReadOptions) -> Catalogue {
    let data = load_with(Folder::new().write("a.csv", table), options).unwrap();
    Catalogue::from_bytes(&data.catalogue().to_bytes()).unwrap()
}

/// The row's non-zeros as `name:value`, sorted.
fn named(catalogue: &Catalogue, row: &EncodedRow) -> Vec<String> {
    let pairs = row.features.iter().zip(&row.values).filter(|(_, value)| **value != 0.0);
    let mut all = Vec::from_iter(
        pairs.map(|(&f, value)| format!("{}:{value:.2}", catalogue.feature_name(f))),
    );
    all.sort();
    all
}

fn queries(catalogue: &Catalogue, name: &str, text: &str) -> Result<Vec<Vec<String>>, String> {
    let folder = Folder::new();
    let mut reader = RowReader::open(&[folder.write(name, text)], catalogue).unwrap();
    let rows: Result<Vec<_>, _> = std::iter::from_fn(|| reader.next_row().transpose()).collect();
    match rows {
        Ok(rows) => Ok(rows.iter().map(|row| named(catalogue, row)).collect()),
        error => Err(folder.refusal(error)),
    }
}

#[test]
fn a_columns_name_may_have_spaces_tabs_and_line_breaks() {
    let folder = Folder::new();
    let rows = "x,\"red\ncup\",blue\ny,blue,red\n".repeat(3);
    let read = |first: &str, second: &str| {
        let keys = json!({"text_column": first, "category_column": second, "ngrams": 1});
        options(keys)
    };
    for (header, first, second) in [
        ("label, a,a", " a", "a"),
        ("label,\"a \", a", "a ", "a"),
        ("label,a\tb,c", "a\tb", "c"),
        ("label,\"a\tb\",c", "a\tb", "c"),
        ("label,\"a\nb\",\"\n\nc\"", "a\nb", "\n\nc"),
        ("label,\"a\r\nb\",c", "a\r\nb", "c"),
    ] {
        let (table, read) = (format!("{header}\n{rows}"), read(first, second));
        let path = folder.write("a.csv", &table);
        let data = load_with(&path, &read).unwrap();
        for piece_bytes in 1..40 {
            assert_eq!(upload(&path, piece_bytes, 99, &read), Ok(data.hash()), "{header}");
        }
        let catalogue = data.catalogue();
        let row = catalogue.encode_json(&json!({first: "red cup", second: "blue"})).unwrap();
        assert_eq!(row.features.len(), 3, "{header}");
        assert_eq!(queries(catalogue, "q.csv", &table).unwrap()[0], named(catalogue, &row));
        let refusal = queries(catalogue, "q.csv", &format!("{table}1,2\n")).unwrap_err();
        assert!(refusal.starts_with(&format!("q.csv:{}:", table.lines().count() + 1)), "{refusal}");
    }
    // One column must not be read for both.
    let both = catalogue_of(&format!("label, a,a\n{rows}"), &read(" a", "a"));
    assert!(queries(&both, "q.csv", "label, a\nx,red\n").unwrap_err().contains("a column `a`"));
    let flat = folder.write("a.csv", format!("label,a b,c\n{rows}"));
    assert!(folder.refusal(load_with(flat, &read("a\nb", "a b"))).contains("rename"));
    // A header is not answered as a line of text, whatever the file is called.
    for name in [" a", "a\tb"] {
        let table = format!("label,{name}\n{}", "x,red\ny,blue\n".repeat(2));
        let one = catalogue_of(&table, &options(json!({"text_column": name})));
        assert_eq!(queries(&one, "q.txt", &table).unwrap().len(), 4, "{name}");
    }
    let stray = folder.write("a.csv", "label,text,\"size\nx,nail,5\"\nx,cup,1\ny,cup,2\n");
    assert!(folder.refusal(load(stray)).contains("a quote opens in the header"));
}

#[test]
fn each_kind_of_column_gives_its_features() {
    let catalogue = catalogue_of(LISTINGS, &listing_options());
    let row = |object| named(&catalogue, &catalogue.encode_json(&object).unwrap());
    // Half of the rows have the brand, which gives √(0.25 · ½). A quarter have each bin: √(2 · ¾).
    assert_eq!(
        row(json!({"title": "RED cup", "brand": "Acme", "price": 5.5, "sku": 9})),
        ["brand = Acme:0.35", "cup:0.71", "price near 10:0.31", "price near 4:0.92", "red:0.71"]
    );
    assert_eq!(
        row(json!({"brand": "Zed", "price": "-7e9"})),
        ["price near 2:1.17", "text is present:-0.13"]
    );
    assert_eq!(
        row(json!({"title": null, "price": 1e30})),
        ["price near 10:1.17", "text is present:-0.13"]
    );
    for (bad, complaint) in [
        (json!({"name": "cup"}), "the row has none of the model's columns, which are title, brand"),
        (json!({"price": "cheap"}), "column `price`: `cheap` is not a number"),
        (json!({"title": ["cup"]}), "column `title`: it must hold a string or a number"),
        (json!("red cup"), "the model reads a table with the columns title, brand, price"),
        (json!(3), "a row must be a string or an object"),
    ] {
        let message = catalogue.encode_json(&bad).unwrap_err().message;
        assert!(message.starts_with(complaint), "{message}");
    }
}

#[test]
fn a_query_gets_the_values_that_training_did_whatever_the_order_of_its_columns() {
    let data = load_with(Folder::new().write("a.csv", LISTINGS), &listing_options()).unwrap();
    let catalogue = data.catalogue();
    let mut trained = Vec::new();
    for index in 0..catalogue.shape().example_blocks {
        for row in data.block(index).unwrap().iter() {
            let (features, values) = row.nonzeros().unzip();
            trained.push(EncodedRow { features, values, ..EncodedRow::default() });
        }
    }
    let nonzeros: usize = trained.iter().map(|row| row.features.len()).sum();
    assert_eq!(nonzeros as u64, catalogue.shape().nonzeros);
    let mut trained = Vec::from_iter(trained.iter().map(|row| named(catalogue, row)));
    let table = "price\tbrand\ttitle\n2\tAcme\tRed cup, red lid\n4\t\tblue cup\n\tAcme\tred ball\n10\tZed\t\n";
    let mut asked = queries(catalogue, "stdin", table).unwrap();
    asked.sort();
    trained.sort();
    // Only a query is changed for lacking its text.
    assert_eq!(asked.pop().unwrap(), ["price near 10:1.17", "text is present:-0.13"]);
    assert_eq!(trained.pop().unwrap(), ["price near 10:1.22"]);
    assert_eq!(asked, trained);
    assert_eq!(
        queries(catalogue, "q.csv", "title,price\ncup,1\n").unwrap_err(),
        "q.csv: the model reads a column `brand`, but the table has only title, price"
    );
}

#[test]
fn a_model_of_one_text_column_takes_tables_lines_and_objects() {
    let one = options(json!({"label_column": "category", "text_column": "title", "ngrams": 1}));
    let catalogue = catalogue_of(LISTINGS, &one);
    let expected = vec![vec!["cup:1.00".to_owned()]];
    for text in ["a cup, please\n", "toys\ta cup\n", "title\na cup\n", "sku,title\n7,a cup\n"] {
        assert_eq!(queries(&catalogue, "stdin", text).as_ref(), Ok(&expected), "{text}");
    }
    for row in [json!("a cup"), json!({"title": "a cup"})] {
        assert_eq!(named(&catalogue, &catalogue.encode_json(&row).unwrap()), expected[0]);
    }
    assert!(queries(&catalogue, "q.tsv", "sku\tkind\tname\n1\tcups\tcup\n").is_err());
    let lines = "cups\tRed cup, red lid\ncups\tblue cup\ntoys\tred ball\ntoys\t\n";
    assert_eq!(
        catalogue.digest(),
        load_words(Folder::new().write("a", lines)).catalogue().digest()
    );
}

#[test]
fn a_piped_table_with_the_wrong_header_is_refused_and_not_answered_as_lines() {
    let one = options(json!({"label_column": "category", "text_column": "title", "ngrams": 1}));
    let of_table = catalogue_of(LISTINGS, &one);
    for header in ["sku,name", "Item No;Product Name", ",headline", "sku,category"] {
        let refusal = queries(&of_table, "stdin", &format!("{header}\n1,cup\n")).unwrap_err();
        assert!(refusal.contains("reads a column `title`"), "{header}: {refusal}");
        assert!(refusal.ends_with("if these are plain lines, use --format tsv"), "{refusal}");
    }
    let lines = load_words(Folder::new().write("a", "cups\tred cup\ntoys\tred cup\n"));
    assert_eq!(queries(lines.catalogue(), "stdin", "sku,text\n1,cup\n").unwrap(), [["cup:1.00"]]);
    for line in ["cup", "cup, red", "cup 1,5 l"] {
        assert_eq!(queries(&of_table, "stdin", line).unwrap().len(), 1, "{line}");
    }
    for line in ["title", "f(cup,red)"] {
        assert_eq!(queries(lines.catalogue(), "stdin", line).unwrap().len(), 1, "{line}");
    }
}

#[test]
fn numbered_rows_can_be_lines_or_objects() {
    let data = load(Folder::new().write("a", "a 1:1 2:1\nb 2:1\n")).unwrap();
    let catalogue = data.catalogue();
    for row in [json!("2:0.5 9:1"), json!("b 2:0.5\n"), json!({"2": 0.5, "9": 1})] {
        assert_eq!(named(catalogue, &catalogue.encode_json(&row).unwrap()), ["2:0.50"]);
    }
    for bad in
        [json!("2:x 1:1"), json!("hello"), json!({"x": 1}), json!({"2": "1"}), json!({"2": 1e99})]
    {
        assert!(catalogue.encode_json(&bad).is_err(), "{bad}");
    }
}

#[test]
fn character_ngrams_are_those_of_scikit_learn() {
    let keys = json!({"ngrams": 0, "char_ngrams": "3-4", "min_count": 1});
    let catalogue = catalogue_of("label,text\na,Él x-1\nb,i\n", &options(keys));
    let mut names =
        Vec::from_iter((0..catalogue.shape().features).map(|f| catalogue.feature_name(f)));
    assert_eq!(names.pop().unwrap(), "text is present");
    names.sort();
    let expected =
        ["[ i ]", "[ x-1]", "[ x-]", "[ él ]", "[ él]", "[-1 ]", "[x-1 ]", "[x-1]", "[él ]"];
    assert_eq!(names, expected);
}

#[test]
fn text_columns_are_kept_apart_and_each_has_unit_length() {
    let keys = |columns| json!({"text_column": columns, "min_count": 1, "ngrams": 1});
    let table = "label,a,b\nx,red,red cup\ny,cup,\n";
    let catalogue = catalogue_of(table, &options(keys(json!(["b", "a"]))));
    let row = catalogue.encode_json(&json!({"a": "red", "b": "cup red"})).unwrap();
    assert_eq!(named(&catalogue, &row), ["a: red:1.00", "b: cup:0.71", "b: red:0.71"]);
    assert_eq!(catalogue.digest(), catalogue_of(table, &options(keys(json!(["a", "b"])))).digest());
}

#[test]
fn other_spellings_of_a_table_are_the_same_data() {
    // Some spellings have other punctuation.
    let terms = Some(rotamax_sources::TermRule::Plain);
    let (folder, options) = (Folder::new(), ReadOptions { terms, ..listing_options() });
    let expected = load_with(folder.write("a.csv", LISTINGS), &options).unwrap().hash();
    let tabs = LISTINGS.replace(',', "\t").replace("cup\t red", "cup, red");
    for (name, bytes) in [
        ("a.tsv", tabs.clone().into_bytes()),
        ("b.tsv", tabs.replace("\"Red cup, red lid\"", "\"Red\" cup, red lid").into_bytes()),
        ("a.txt", format!("\u{feff}{}\r\n", LISTINGS.replace('\n', "\r\n")).into_bytes()),
        (
            "b.csv",
            LISTINGS.replace(',', ";").replace("cup;", "cup\n").replace("cup\n;", "cup;;").into(),
        ),
        ("a.csv.gz", gzip(LISTINGS.trim_end())),
    ] {
        let path = folder.write(name, &bytes);
        assert_eq!(load_with(&path, &options).unwrap().hash(), expected, "{name}");
        for piece_bytes in 1..bytes.len() as u64 {
            assert_eq!(
                upload(&path, piece_bytes, 1, &options),
                Ok(expected),
                "{name} {piece_bytes}"
            );
        }
    }
}

#[test]
fn a_bad_row_is_named_with_its_line_however_the_table_is_cut() {
    let (folder, options) = (Folder::new(), listing_options());
    let good = LISTINGS.replace("Red cup,", "Red cup,\n");
    for (row, complaint) in [
        ("5,toys,a, b,Zed,1", "the header has 5 fields but this row has 6"),
        ("5,toys,ball,Zed,$3", "column `price`: `$3` is not a number"),
        ("5,toys,ball,Zed,inf", "column `price`: numbers must be finite"),
        ("5,,ball,Zed,3", "the row has no label"),
        ("sku,category,title,brand,price", "the header is repeated here"),
        ("5,toys,\"ball,Zed,3", "a quote opens in this row and is not closed"),
    ] {
        let path = folder.write("a.csv", format!("{good}{row}\n6,toys,kite,Zed,1\n"));
        for piece_bytes in [20, 33, 50, 70, 90, 1000] {
            let message = folder.refusal(upload(&path, piece_bytes, 1, &options));
            assert!(
                message.starts_with(&format!("a.csv:7: {complaint}")),
                "{piece_bytes}: {message}"
            );
        }
    }
    let swallowing = format!("{good}5,toys,\"ball,Zed,3\n6,toys,\"kite\",Zed,1\n");
    let message = folder.refusal(load_with(folder.write("a.csv", swallowing), &options));
    assert!(message.starts_with("a.csv:7: a quote opens in this row, and closes in"), "{message}");
    assert_eq!(
        folder.refusal(load(folder.write("a.csv", LISTINGS))),
        "a.csv: there is no column `label`; choose among sku, category, title, brand, price with --label-column"
    );
    let no_brands = LISTINGS.replace("Acme", "").replace("Zed", "");
    assert_eq!(
        folder.refusal(load_with(folder.write("a.csv", no_brands), &options)),
        "a.csv: the column `brand` is empty in every row"
    );
    assert_eq!(
        folder.refusal(load(folder.write("a.csv", "text,label,body\n,a,cup\n,b,mug\n"))),
        "a.csv: the column `text` is empty in every row"
    );
}

#[test]
fn bins_do_not_depend_on_how_many_rows_are_shared_among_parsers() {
    let row = |i: u64| format!("{},{},{}\n", i % 3, (i * 7919 % 5003) as f64 / 7.0, i % 2);
    let table = "label,x,y\n".to_owned() + &String::from_iter((0..9000).map(row));
    let (folder, options) = (Folder::new(), options(json!({"number_column": ["x", "y"]})));
    let path = folder.write("a.csv", table);
    let data = load_with(&path, &options).unwrap();
    assert_eq!(data.catalogue().shape().features, 32 + 2 + 1);
    for piece_bytes in [5000, 40_000] {
        assert_eq!(upload(&path, piece_bytes, 999, &options), Ok(data.hash()));
    }
}

#[test]
fn bins_are_at_the_quantiles_of_their_own_column_whatever_the_others_hold() {
    let options = options(json!({"number_column": "price", "category_column": "shop"}));
    let centres = |shops: u64| {
        let row = |i: u64| format!("{},{},s{}\n", i % 3, (i * 7919 % 9000).pow(2), i % shops);
        let table = "label,price,shop\n".to_owned() + &String::from_iter((0..9000).map(row));
        let catalogue = catalogue_of(&table, &options);
        let names = (0..catalogue.shape().features).map(|feature| catalogue.feature_name(feature));
        Vec::from_iter(names.filter_map(|it| it.strip_prefix("price near ")?.parse::<f64>().ok()))
    };
    assert_eq!((centres(5).len(), centres(5)), (32, centres(7)));
    for (bin, centre) in centres(5).into_iter().enumerate() {
        assert!((centre.sqrt() / 9000.0 - bin as f64 / 31.0).abs() < 0.01, "{bin}: {centre}");
    }
}

#[test]
fn a_number_column_that_nearly_always_has_one_value_tells_the_others_from_it() {
    let options = options(json!({"number_column": ["id", "refund"]}));
    for usual in [0, -1, 999] {
        let refund = |i: i32| if i % 8000 == 7 { 5 + i / 8000 } else { usual };
        let rows = (0..24_000).map(|i| format!("{},{i},{}\n", i % 2, refund(i)));
        let table = "label,id,refund\n".to_owned() + &String::from_iter(rows);
        let catalogue = catalogue_of(&table, &options);
        for refund in [usual, 5, 6, 7] {
            let row = catalogue.encode_json(&json!({"id": null, "refund": refund})).unwrap();
            let value = if refund == usual { 0.14 } else { 1.41 };
            assert_eq!(named(&catalogue, &row), [format!("refund near {refund}:{value}")]);
        }
    }
}

#[test]
fn a_number_column_gets_more_bins_the_narrower_the_range_of_each_class() {
    let (folder, options) = (Folder::new(), options(json!({"number_column": "x"})));
    // Each of 500 classes has 16 rows, whose values lie in a range this wide.
    let bins = |width: u64| {
        let value = |i: u64| i % 500 * 10 + rotamax_kernel::mix(i) % width;
        let rows = (0..8000).map(|i| format!("{},{}\n", i % 500, value(i)));
        let path = folder.write("a.csv", "label,x\n".to_owned() + &String::from_iter(rows));
        let data = load_with(&path, &options).unwrap();
        assert_eq!(upload(&path, 5000, 999, &options), Ok(data.hash()));
        data.catalogue().shape().features
    };
    assert_eq!([1_000_000, 500, 10].map(bins), [4, 16, 256]);
}

#[test]
fn a_few_rare_numbers_share_a_few_bins() {
    let rows = (0..24_000).map(|i| format!("{},{}\n", i % 2, if i % 500 == 7 { i } else { 0 }));
    let table = "label,refund\n".to_owned() + &String::from_iter(rows);
    let catalogue = catalogue_of(&table, &options(json!({"number_column": "refund"})));
    assert!((5..=7).contains(&catalogue.shape().features), "{:?}", catalogue.shape());
}

#[test]
fn a_warm_start_matches_features_by_column_and_term() {
    let mut options = ReadOptions { min_count: Some(1), ..listing_options() };
    let parent = catalogue_of(LISTINGS, &options);
    options.text_columns.push("notes".into());
    let table = "category,title,notes,brand,price\ncups,lid,red,Zed,3.9\ntoys,kite,,Other,11\n";
    let child = catalogue_of(table, &options);
    let pairs = crate::shared_features(&child, &parent).unwrap().into_iter();
    let mut names =
        Vec::from_iter(pairs.map(|(a, b)| parent.feature_name(a) + " > " + &child.feature_name(b)));
    names.sort();
    let expected = [
        "brand = Zed > brand = Zed",
        "lid > title: lid",
        "price near 10 > price near 11",
        "price near 4 > price near 3.9",
        "text is present > title: text is present",
    ];
    assert_eq!(names, expected);
}

proptest! {
    /// The values are made of separators, quotes and line breaks.
    #[test]
    fn a_cut_never_changes_the_rows(
        cells in prop::collection::vec(("[ab,\"\n]{0,6}", "[ab,\"\n]{0,6}"), 2..12),
        piece_bytes in 1..60_u64,
    ) {
        let quoted = |cell: &str| match cell.contains([',', '"', '\n']) {
            true => format!("\"{}\"", cell.replace('"', "\"\"")),
            false => cell.to_owned(),
        };
        let rows = cells.iter().enumerate().map(|(i, (x, y))| format!("{},{i},{}\n", quoted(x), quoted(y)));
        let rows = String::from_iter(rows);
        for (first, format) in [("b\nb", "auto"), ("b,", "multiline-csv")] {
            let folder = Folder::new();
            let path = folder.write("a.csv", format!("x,label,y\na,first,\"{first}\"\n{rows}"));
            let options = options(json!({"category_column": ["x", "y"], "min_count": 1, "format": format}));
            let whole = load_with(&path, &options).unwrap();
            prop_assert_eq!(rows_of(&whole).len(), cells.len() + 1);
            prop_assert_eq!(upload(&path, piece_bytes, 1, &options), Ok(whole.hash()));
        }
    }
}
