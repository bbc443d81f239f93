//! The files come from pyarrow, which `make test` installs.

use std::{fs, process::Command, sync::Arc};

use proptest::prelude::*;
use rotamax_features::RowReader;
use rotamax_ingest::{Parser, RowsHash};
use rotamax_sources::{Piece, ReadOptions, cut_pieces, list_parts};
use serde_json::json;

use crate::{AtMost, Folder, SKIP_ADVICE, fuzz, gzip, load, load_with, tables::options, upload};

pub fn files() -> Folder {
    files_of(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/write_parquet.py"))
}

fn files_of(script: &str) -> Folder {
    let folder = Folder::new();
    let status = Command::new("python3").arg(script).arg(folder.path()).status().unwrap();
    assert!(status.success(), "python3 needs pyarrow; `make test` installs it");
    folder
}

#[test]
fn every_shape_gives_the_same_data_as_text_does() {
    let folder = files();
    let path = |name: &str| folder.path().join(name);
    let shapes = [
        "snappy", "zstd", "gzip", "lz4", "none", "v2", "legacy", "nulls", "dense", "required",
        "spark", "tfidf", "brotli",
    ];
    let sparse = shapes.map(|shape| (format!("sparse-{shape}"), "sparse.svm"));
    let others = [("weighted", "weighted.svm"), ("binary", "binary.svm"), ("text", "text.tsv")];
    for (name, twin) in sparse.into_iter().chain(others.map(|(name, twin)| (name.into(), twin))) {
        let (file, expected) = (path(&format!("{name}.parquet")), load(path(twin)).unwrap().hash());
        assert_eq!(load(&file).unwrap().hash(), expected, "{name}");
        for piece_bytes in [fs::metadata(&file).unwrap().len() / 7, u64::MAX] {
            assert_eq!(
                upload(&file, piece_bytes, 999, &ReadOptions::default()),
                Ok(expected),
                "{name}"
            );
        }
    }
    let disguised = folder.write("no-extension", gzip(fs::read(path("text.parquet")).unwrap()));
    assert_eq!(load(&disguised).unwrap().hash(), load(path("text.tsv")).unwrap().hash());
    let uploaded = upload(&disguised, u64::MAX, 999, &ReadOptions::default());
    assert_eq!(uploaded, Ok(load(&disguised).unwrap().hash()));
}

#[test]
fn row_groups_are_shared_among_pieces() {
    let folder = files();
    let pieces =
        cut_pieces(&list_parts(&[folder.path().join("sparse-none.parquet")]).unwrap(), 5000);
    let rows =
        |piece| Parser::open(piece, &ReadOptions::default()).unwrap().next_chunk(usize::MAX, 8);
    let rows: Vec<_> = pieces.iter().filter_map(|piece| Some(rows(piece).unwrap()?.rows)).collect();
    assert_eq!(rows, [700, 700, 700, 700, 200]);
}

#[test]
fn the_pieces_that_share_a_large_row_group_read_each_row_once() {
    let folder = files_of(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/write_large_groups.py"));
    let read = options(json!({"text_column": "title", "vector_column": "photo"}));
    for part in list_parts(&[folder.path()]).unwrap() {
        let [whole, shared] = [1, 23].map(|count| {
            let (mut busy_pieces, mut hash) = (0, RowsHash::default());
            for piece in cut_pieces(std::slice::from_ref(&part), part.bytes.div_ceil(count)) {
                let mut parser =
                    Parser::open(&Piece { shares_row_groups: true, ..piece }, &read).unwrap();
                busy_pieces += parser.next_chunk(usize::MAX, 8).unwrap().iter().count();
                hash = hash.and(parser.rows_hash());
            }
            (busy_pieces, hash)
        });
        assert_eq!(shared, (5 + 2, whole.1));
    }
}

#[test]
fn columns_can_be_chosen_and_the_model_remembers_them() {
    let folder = files();
    let (label_column, text_columns) = (Some("category".into()), vec!["title".into()]);
    let options = ReadOptions { label_column, text_columns, ..ReadOptions::default() };
    let path = folder.path().join("renamed.parquet");
    let data = load_with(&path, &options).unwrap();
    assert_eq!(data.hash(), load(folder.path().join("text.tsv")).unwrap().hash());
    let mut reader = RowReader::open(&[&path], data.catalogue()).unwrap();
    let rows = std::iter::from_fn(|| reader.next_row().unwrap());
    assert_eq!(rows.filter(|row| row.class.is_some()).count(), 3000);
    assert_eq!(
        folder.refusal(load(&path)),
        "renamed.parquet: there is no column `label`; choose among category, title, indices with --label-column"
    );
}

#[test]
fn a_model_and_its_children_refuse_a_file_that_lacks_one_of_its_lists() {
    let folder = files();
    let path = |name: &str| folder.path().join(format!("{name}.parquet"));
    let model_of = |names: &[&str]| {
        let paths = Vec::from_iter(names.iter().map(|it| path(it)));
        let data = rotamax_ingest::ingest(&paths, &Default::default()).unwrap();
        rotamax_features::Catalogue::from_bytes(&data.catalogue().to_bytes()).unwrap()
    };
    let ask = |model: &rotamax_features::Catalogue, name| {
        let mut reader = RowReader::open(&[path(name)], model)?;
        while reader.next_row()?.is_some() {}
        Ok(())
    };
    let model = model_of(&["sparse-none"]);
    let child = |name, keys| load_with(path(name), &options(keys).inheriting(model.options()));
    for (name, lacking, other) in [
        ("unindexed", "column `indices`", json!({"values_column": "values"})),
        ("binary", "column `values`", json!({"indices_column": "indices"})),
    ] {
        assert!(folder.refusal(ask(&model, name)).contains(lacking));
        assert!(folder.refusal(child(name, json!({"max_bad_rows": 9999}))).contains(lacking));
        assert!(child(name, other).is_ok());
        assert_eq!(ask(&model_of(&["sparse-none", name]), name), Ok(()));
    }
    assert!(folder.refusal(ask(&model, "misspelt")).contains("column `indices`"));
    assert!(
        folder.refusal(child("misspelt", json!({"values_column": "values"}))).contains("`index`")
    );
    for name in ["sparse-dense", "sparse-spark", "sparse-nulls"] {
        assert_eq!(ask(&model, name), Ok(()));
        assert!(child(name, json!({})).is_ok());
    }
}

#[test]
fn a_new_model_reads_its_own_periods_as_training_did_however_late_they_are() {
    let folder = files();
    let path = folder.path().join("open-ended.parquet");
    let data = load_with(&path, &options(json!({"number_column": "x"}))).unwrap();
    let mut reader = RowReader::open(&[&path], data.catalogue()).unwrap();
    for hour in ["2021-03-01 12:00", "2021-04-12 03:00", "9999-12-31 23:00"] {
        let spelt = data.catalogue().encode_json(&json!({"x": hour})).unwrap();
        assert_eq!(reader.next_row().unwrap().unwrap().features, spelt.features, "{hour}");
    }
}

#[test]
fn a_table_gives_the_same_data_in_parquet_and_in_csv() {
    let folder = files();
    let options = crate::tables::listing_options();
    let expected = load_with(folder.path().join("listings.csv"), &options).unwrap().hash();
    for name in ["listings.parquet", "listings-decimal.parquet"] {
        let path = folder.path().join(name);
        assert_eq!(load_with(&path, &options).unwrap().hash(), expected, "{name}");
        assert_eq!(upload(&path, 9000, 999, &options), Ok(expected), "{name}");
    }
}

#[test]
fn a_columns_name_may_differ_in_its_case() {
    let folder = files();
    let path = folder.path().join("text.parquet");
    let shouting = options(json!({"label_column": "LABEL", "text_column": "Text"}));
    assert_eq!(load_with(&path, &shouting).unwrap().hash(), load(&path).unwrap().hash());
}

#[test]
fn a_tables_column_called_weight_is_used_only_if_it_is_named() {
    let folder = files();
    let plain = load(folder.path().join("text.tsv")).unwrap().hash();
    let hash = |keys| {
        let path = folder.path().join("text-with-weight.parquet");
        load_with(path, &options(keys)).unwrap().hash()
    };
    assert_eq!([hash(json!({})), hash(json!({"label_column": "label"}))], [plain; 2]);
    assert_ne!(hash(json!({"weight_column": "weight"})), plain);
}

#[test]
fn a_map_gives_indices_and_values_and_is_no_list() {
    let folder = files();
    let (path, twin) = (folder.path().join("map.parquet"), folder.path().join("sparse.svm"));
    let data = load_with(&path, &options(json!({"values_column": "features"}))).unwrap();
    assert_eq!(data.hash(), load(twin).unwrap().hash());
    assert_eq!(
        folder.refusal(load_with(&path, &options(json!({"indices_column": "features"})))),
        "map.parquet: the column `features` must be a list of integers"
    );
}

#[test]
fn text_options_are_refused_where_the_lists_are_read() {
    let (folder, options) = (files(), ReadOptions { ngrams: Some(2), ..ReadOptions::default() });
    let message = folder.refusal(load_with(folder.path().join("weighted.parquet"), &options));
    assert!(message.contains("--ngrams applies to text"), "{message}");
}

#[test]
fn a_query_has_no_weight_whatever_its_columns_are_called() {
    let folder = files();
    let data = load(folder.path().join("sparse.svm")).unwrap();
    let path = folder.path().join("shipping.parquet");
    let mut reader = RowReader::open(&[path], data.catalogue()).unwrap();
    assert_eq!(std::iter::from_fn(|| reader.next_row().unwrap()).count(), 3000);
}

#[test]
fn a_bad_row_is_named() {
    let folder = files();
    for (name, complaint) in [
        ("label", ", row 2500: the row has no label"),
        ("nan", ", row 2500: index 1 has the value NaN; values must be finite as 32-bit floats"),
        ("null", ", row 2500: \"values.list.element\": a list has a null in it"),
        ("short", ", row 2500: there are 2 indices but 1 values"),
        ("negative", ", row 2500: an index is negative"),
        ("type", ": the column `indices` must be a list of integers"),
    ] {
        let name = format!("bad-{name}.parquet");
        let result = upload(&folder.path().join(&name), 900, 999, &ReadOptions::default());
        if !complaint.starts_with(", row") {
            assert_eq!(folder.refusal(result), name + complaint);
            continue;
        }
        assert_eq!(folder.refusal(result), format!("{name}{complaint}{SKIP_ADVICE}"));
        let skipping = ReadOptions { max_bad_rows: Some(1), ..ReadOptions::default() };
        let skipped = load_with(folder.path().join(&name), &skipping).unwrap();
        assert_eq!(skipped.hash(), load(folder.path().join("mended.parquet")).unwrap().hash());
        assert_eq!(skipped.report().bad_rows.first[0].line, 2500);
    }
}

#[test]
fn a_damaged_file_is_refused_without_a_crash() {
    let folder = files();
    let mut checked = fs::read(folder.path().join("checked.parquet")).unwrap();
    let middle = checked.len() / 2;
    assert!(folder.refusal(load(folder.write("cut", &checked[..middle]))).contains("Parquet data"));
    checked[middle] ^= 1;
    assert!(folder.refusal(load(folder.write("flipped", checked))).contains("checksum"));

    let tiny = fs::read(folder.path().join("tiny.parquet")).unwrap();
    proptest!(ProptestConfig::with_cases(3000), |(edits in fuzz::any_edits())| {
        let bytes = fuzz::edited(&tiny, &edits);
        let parser = Parser::from_reader(&Piece::whole("a.parquet", 0), &bytes[..], &ReadOptions::default());
        if let Err(error) = parser.and_then(|mut parser| parser.next_chunk(usize::MAX, 8)) {
            prop_assert!(error.message.starts_with("a.parquet"), "{}", error);
        }
    });
}

#[test]
fn a_page_header_cannot_ask_for_gigabytes() {
    let folder = files();
    let tiny = fs::read(folder.path().join("tiny.parquet")).unwrap();
    let huge = [0xfe, 0xff, 0xff, 0xff, 0x07];
    // The first page is a dictionary. Its header has its size at byte 7 and its entries at byte 12.
    assert_eq!([tiny[6], tiny[8], tiny[10], tiny[11], tiny[13]], [0x15, 0x15, 0x4c, 0x15, 0x15]);
    for (at, complaint) in
        [(7, "a page is damaged, or over 256.0 MiB"), (12, "a dictionary is damaged")]
    {
        let path = folder.write("a.parquet", [&tiny[..at], &huge, &tiny[at + 1..]].concat());
        let message = folder.refusal(load(path));
        assert!(message.contains(complaint), "{message}");
    }
}

#[test]
fn pages_are_asked_for_before_they_are_unpacked() {
    let folder = files();
    let stored = Arc::new(fs::read(folder.path().join("large-pages.parquet")).unwrap());
    let rows_within = |bytes| {
        let (piece, options) = (Piece::whole("a.parquet", 0), ReadOptions::default());
        let parser =
            Parser::within(Arc::new(AtMost(bytes)), &piece, Some(stored.clone()), &options);
        parser?.next_chunk(usize::MAX, 8).map(|chunk| chunk.unwrap().rows)
    };
    assert_eq!(rows_within(15_000_000).unwrap_err().kind, rotamax_base::ErrorKind::NoCapacity);
    assert_eq!(rows_within(17_000_000), Ok(1000));
}

#[test]
fn a_page_of_strings_cannot_claim_more_of_them_than_it_has_values() {
    let folder = files();
    // A list of lengths starts with 128 values in a block, 4 parts of a block, and 40 values in all.
    let (start, huge) = (b"\x80\x01\x04\x28", b"\x80\x80\x80\x80\x80\x20");
    for (name, lists) in [("delta-lengths.parquet", 1), ("delta-prefixes.parquet", 2)] {
        let sound = fs::read(folder.path().join(name)).unwrap();
        assert_eq!(load(folder.path().join(name)).unwrap().catalogue().shape().rows, 40);
        let places = Vec::from_iter((0..sound.len()).filter(|&at| sound[at..].starts_with(start)));
        assert_eq!(places.len(), lists);
        for at in places {
            let damaged = [&sound[..at + 3], huge, &sound[at + 9..]].concat();
            let message = folder.refusal(load(folder.write("a.parquet", damaged)));
            assert!(message.contains("a page is damaged"), "{message}");
        }
    }
}

#[test]
fn a_schema_that_nests_too_deep_is_refused_by_a_parser_and_by_a_client() {
    let folder = Folder::new();
    // The footer lists a root, `depth` groups and an integer. `children` starts the field of a group
    // that counts its children.
    let nested = |depth: usize, children: u8| {
        let count = depth + 2;
        let count = [count as u8 | 0x80, (count >> 7) as u8 | 0x80, (count >> 14) as u8];
        let groups = [0x35, 0, 0x18, 1, b'g', children, 2, 0].repeat(depth);
        let (root, leaf) = (b"\x48\x01r\x15\x02\x00", b"\x15\x02\x25\x00\x18\x01x\x00");
        let footer =
            [b"\x15\x02\x19\xfc", &count[..], root, &groups, leaf, b"\x16\x00\x19\x0c\x00"]
                .concat();
        let length = (footer.len() as u32).to_le_bytes();
        folder.write("a.parquet", [b"PAR1", &footer[..], &length, b"PAR1"].concat())
    };
    assert!(folder.refusal(load(nested(64, 0x15))).contains("`label`"));
    for depth in [65, 50_000] {
        assert!(folder.refusal(load(nested(depth, 0x15))).contains("nests more than 64 groups"));
    }
    let piece = cut_pieces(&list_parts(&[nested(50_000, 0x15)]).unwrap(), 1000).remove(0);
    assert!(folder.refusal(piece.open()).contains("nests more than 64 groups"));
    // The `parquet` crate would read the count as an integer, although it claims to be a byte.
    assert!(folder.refusal(load(nested(50_000, 0x13))).contains("damaged"));
}

#[test]
fn a_page_header_cannot_hide_its_size_and_gzip_pages_of_both_versions_are_read() {
    let folder = files();
    let hash = |name: &str| load(folder.path().join(name)).unwrap().hash();
    assert_eq!(hash("gzip-v2.parquet"), hash("good.parquet"));
    assert_eq!(hash("brotli-v2.parquet"), hash("good.parquet"));
    // After the size comes a second one of 1 GiB, with the field's number written out.
    let tiny = fs::read(folder.path().join("tiny.parquet")).unwrap();
    let hidden = [&tiny[..8], &[0x05, 0x04, 0xfe, 0xff, 0xff, 0xff, 0x07], &tiny[8..]].concat();
    let message = folder.refusal(load(folder.write("a.parquet", hidden)));
    assert!(message.contains("over 256.0 MiB"), "{message}");
}

#[test]
fn a_duration_or_period_in_a_struct_has_its_unit() {
    let folder = files();
    let read = options(json!({"number_column": "a.b.wait", "category_column": "a.month"}));
    let table = |rows: &str| {
        let path = folder.write("a.csv", format!("label,a.b.wait,a.month\n{}", rows.repeat(9)));
        load_with(path, &read).unwrap()
    };
    let [seconds, micros] =
        ["s", "us"].map(|it| folder.path().join(format!("struct-{it}.parquet")));
    let first_row = |path, model: &rotamax_features::Catalogue| {
        RowReader::open(&[path], model).unwrap().next_row().unwrap().unwrap().features
    };
    let new = table("x,PT60S,2021-03\ny,PT120S,2021-04\n");
    let row = json!({"a.b.wait": "PT60S", "a.month": "2021-03"});
    for path in [&seconds, &micros] {
        assert_eq!(load_with(path, &read).unwrap().hash(), new.hash());
        let expected = new.catalogue().encode_json(&row).unwrap().features;
        assert_eq!(first_row(path, new.catalogue()), expected);
    }
}
