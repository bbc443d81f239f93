//! A data set is which rows it has and how often each occurs, and nothing else.

use std::collections::BTreeMap;

use proptest::prelude::*;
use rotamax_features::Catalogue;
use rotamax_ingest::{IngestOptions, Parser, Spill, ingest, ingest_rows};
use rotamax_sources::{CsrRows, Format, Piece, ReadOptions};
use rotamax_synth::{Spec, Synth};

use crate::{Folder, bzip2, gzip, load, load_bytes, rows_of, synthetic, upload, zstd};

type Row = (u32, f32, BTreeMap<u32, f32>);

fn any_rows() -> impl Strategy<Value = Vec<Row>> {
    let index = prop_oneof![0..20_u32, 60_000..70_000_u32, any::<u32>()];
    let value = prop_oneof![Just(1.0), prop::num::f32::NORMAL, prop::num::f32::SUBNORMAL];
    let weight = prop_oneof![Just(1.0), 0.0..9.0_f32];
    let row = (0..5_u32, weight, prop::collection::btree_map(index, value, 0..6));
    prop::collection::vec(row, 2..70).prop_map(|mut rows| {
        (rows[0].0, rows[1].0) = (1, 0);
        rows
    })
}

fn line(&(label, weight, ref pairs): &Row, before_weight: &str) -> String {
    let weight = if weight == 1.0 { String::new() } else { format!("{before_weight}{weight}") };
    let pairs: String = pairs.iter().map(|(index, value)| format!(" {index}:{value}")).collect();
    format!("{label}{weight}{pairs}")
}

/// As an example block holds it, where the catalogue found columns out of scale.
fn rescaled(row: &Row, catalogue: &Catalogue) -> Row {
    let mut row = row.clone();
    for column in &catalogue.stats().columns {
        let index = catalogue.feature_keys()[column.feature as usize] as u32;
        let value = row.2.entry(index).or_default();
        *value = column.rescale(*value);
    }
    row.2.retain(|_, value| *value != 0.0);
    row
}

/// Each value is spelled as the f64 that equals it, since that is what readers go through.
fn libsvm(rows: &[Row]) -> String {
    let line = |(label, weight, pairs): &Row| {
        let pairs: String =
            pairs.iter().map(|(i, &value)| format!(" {i}:{}", f64::from(value))).collect();
        format!("{label} cost:{}{pairs}\n", f64::from(*weight))
    };
    rows.iter().map(line).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn files_pieces_and_chunks_change_nothing(
        rows in any_rows(), per_file in 1..40_usize, piece_bytes in 1..900_u64, chunk_bytes in 0..400_usize
    ) {
        let whole = load_bytes("whole", libsvm(&rows));
        let mut expected: Vec<_> = rows.iter().map(|row| line(&rescaled(row, whole.catalogue()), "*")).collect();
        expected.sort();
        prop_assert_eq!(rows_of(&whole), expected);
        let shape = whole.catalogue().shape();
        let stored = (0..shape.example_blocks).map(|i| whole.block(i).unwrap().nonzeros());
        prop_assert_eq!(stored.sum::<u64>(), shape.nonzeros);

        let folder = Folder::new();
        for (i, rows) in rows.chunks(per_file).enumerate() {
            let (text, (head, tail)) = (libsvm(rows), rows.split_at(rows.len() / 2));
            let bytes = match i % 5 {
                0 => text.into_bytes(),
                1 => [gzip(libsvm(head)), gzip(libsvm(tail))].concat(),
                2 => [zstd(libsvm(head)), zstd(libsvm(tail))].concat(),
                3 => [bzip2(libsvm(head)), bzip2(libsvm(tail))].concat(),
                _ => text.trim_end().into(),
            };
            folder.write(&format!("part-{i}"), bytes);
        }
        prop_assert_eq!(load(folder.path())?.hash(), whole.hash());
        prop_assert_eq!(upload(folder.path(), piece_bytes, chunk_bytes, &ReadOptions::default())?, whole.hash());
    }

    #[test]
    fn nor_does_coming_from_memory(rows in any_rows(), cut in 0..3_usize) {
        let mut row_starts = vec![0];
        rows.iter().for_each(|row| row_starts.push(row_starts.last().unwrap() + row.2.len() as u64));
        let csr = CsrRows {
index_names: &[],
            row_starts: &row_starts,
            indices: &rows.iter().flat_map(|row| row.2.keys().rev().copied()).collect::<Vec<_>>(),
            values: &rows.iter().flat_map(|row| row.2.values().rev().copied()).collect::<Vec<_>>(),
            labels: &["4", "3", "2", "1", "0", "unused"].map(str::to_owned),
            row_labels: &rows.iter().map(|row| 4 - row.0).collect::<Vec<_>>(),
            weights: Some(&rows.iter().map(|row| row.1).collect::<Vec<_>>()),
        };
        let expected = load_bytes("whole", libsvm(&rows)).hash();
        prop_assert_eq!(ingest_rows(csr, &IngestOptions::default())?.hash(), expected);

        let folder = Folder::new();
        for (name, range) in [("0", 0..cut), ("1", cut..rows.len())] {
            csr.slice(range).write_to(std::fs::File::create(folder.path().join(name))?)?;
        }
        prop_assert_eq!(upload(folder.path(), 10, 100, &ReadOptions::default())?, expected);
    }
}

#[test]
fn nor_do_threads_or_a_memory_budget() {
    let folder = Folder::new();
    let path = folder.write("a.svm", synthetic(20_000));
    let expected = load(&path).unwrap();
    for (threads, memory_bytes, resident) in
        [(1, 0, false), (3, 8 << 20, false), (5, 200 << 20, true)]
    {
        let spill = Spill { folder: folder.path().into(), memory_bytes, resident_bytes: u64::MAX };
        let options = IngestOptions { spill: Some(spill), ..IngestOptions::default() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let data = pool.install(|| ingest(&[&path], &options)).unwrap();
        assert_eq!((data.hash(), data.resident_bytes() > 0), (expected.hash(), resident));
        assert_eq!(rows_of(&data), rows_of(&expected));
        assert_eq!(folder.path().read_dir().unwrap().count(), 1, "a scratch file has a name");
    }
}

#[test]
fn one_summary_of_two_pieces_is_their_summaries_merged() {
    let summary = |text: &str| {
        // Otherwise each piece's first line would be a suspected header.
        let format = if text.contains('\t') { Format::Tsv } else { Format::Auto };
        let (piece, options) = (Piece::whole("a", 0), ReadOptions { format, ..Default::default() });
        let mut parser = Parser::from_reader(&piece, text.as_bytes(), &options).unwrap();
        parser.next_chunk(usize::MAX, 8).unwrap();
        parser.finish()
    };
    for (first, second) in [("a 1:1\nb 9:2\n", "b 9:3 4:1\n"), ("a\tred cup\n", "b\tblue cup\n")] {
        let mut merged = summary(second);
        merged.merge(summary(first));
        assert_eq!(summary(&[first, second].concat()), merged);
    }
}

#[test]
fn synth_makes_the_same_rows_in_any_number_of_parts() {
    let spec = Spec { rows: 1000, features: 50, classes: 13, nonzeros: 40, seed: 7 };
    let hash = |spec, parts| {
        let folder = Folder::new();
        Synth::new(spec).unwrap().write_all(folder.path(), parts).unwrap();
        let data = load(folder.path().join("train")).unwrap();
        let shape = data.catalogue().shape();
        assert_eq!(
            (shape.rows, shape.nonzeros, shape.features, shape.classes),
            (1000, 40_000, 50, 13)
        );
        assert_eq!(data.catalogue().stats().typical_norm, 1.0);
        data.hash()
    };
    assert_eq!(hash(spec, 1), hash(spec, 7));
    assert_ne!(hash(spec, 1), hash(Spec { seed: 8, ..spec }, 1));
}

#[test]
fn the_class_order_puts_similar_classes_together_however_the_rows_are_read() {
    // Classes whose numbers are equal modulo 8 share features, and each has too many rows to sample.
    let mut text = String::new();
    for row in 0..64_000_u64 {
        let (class, other) = (row % 64, 100 + rotamax_kernel::mix(row) % 50);
        text += &format!("{class} {}:1 {}:0.5 {other}:0.3\n", class % 8, 8 + class);
    }
    let folder = Folder::new();
    let (first, rest) = text.split_at(text[..100_000].rfind('\n').unwrap() + 1);
    let whole = load(folder.write("whole.svm", &text)).unwrap();
    let order = whole.class_order().classes();
    let mixed_groups = order.chunks(4).filter(|it| it.iter().any(|class| class % 8 != it[0] % 8));
    assert!(mixed_groups.count() <= 6, "{order:?}");

    let paths = [folder.write("0.svm", first), folder.write("1.svm", rest)];
    let spill = Spill { folder: folder.path().into(), memory_bytes: 1 << 20, resident_bytes: 0 };
    let cut = ingest(&paths, &IngestOptions { spill: Some(spill), ..IngestOptions::default() });
    assert_eq!(cut.unwrap().class_order(), whole.class_order());
}
