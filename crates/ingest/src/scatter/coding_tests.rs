//! Checks that a coded row expands to the non-zeros that it would have been given at once.

use rotamax_algorithm::PaddedRow;
use rotamax_kernel::mix;
use rotamax_sources::{Piece, ReadOptions};

use super::{replies::Replies, text_rows::TextRows};
use crate::{
    CountPlan, Counts, Numbered, Parser, TableLimits, TermTable, chunk::ChunkReader, count_terms,
    sections::section,
};

/// A table with uneven words, and with some texts that are empty, repetitive or very long.
fn table(rows: u64) -> String {
    let word = |seed: u64| {
        let number = mix(seed) % (2 << (mix(!seed) % 17));
        String::from_iter(format!("{number:x} ").bytes().map(|it| match it {
            b'0'..=b'9' => char::from(it - b'0' + b'g'),
            _ => char::from(it),
        }))
    };
    let line = |row: u64| {
        let text = |seed: u64, words| String::from_iter((0..words).map(|it| word(seed << 20 | it)));
        let body = match row % 500 {
            7 => text(row, 2).repeat(300),
            8 => text(row, 3000),
            _ => text(row, mix(row) % 30),
        };
        let price = if row.is_multiple_of(9) { String::new() } else { (row % 77).to_string() };
        format!("c{},{},{body},{},{price}\n", row % 5, text(!row, row % 4), word(row).trim())
    };
    "label,title,body,brand,price\n".to_owned() + &String::from_iter((0..rows).map(line))
}

/// Returns the share of the rows that were coded, their bytes for each non-zero, and the table's terms.
fn check(rows: u64, options: serde_json::Value, table_limits: TableLimits) -> (f64, f64, u32) {
    let options = ReadOptions {
        text_columns: vec!["title".into(), "body".into()],
        category_columns: vec!["brand".into()],
        number_columns: vec!["price".into()],
        ..serde_json::from_value(options).unwrap()
    };
    let text = table(rows);
    let piece = Piece { as_table: true, ..Piece::whole("rows.csv", text.len() as u64) };
    let mut parser = Parser::from_reader(&piece, text.as_bytes(), &options).unwrap();
    let chunk = parser.next_chunk(usize::MAX, 2).unwrap().unwrap();
    let plan = CountPlan { rows, buckets: 2, table: table_limits };
    let shards = [0, 1].map(|bucket| {
        count_terms(&[vec![section(&chunk.term_list, bucket).unwrap()]], &options, plan, |_| Ok(()))
            .unwrap()
    });
    let sections = |number| shards.each_ref().map(|shard| section(shard, number).unwrap());
    let features = Counts::new(parser.finish(), sections(1), &options).unwrap().number_features();
    let Numbered { mut numbering, term_table, .. } = features.unwrap().finish().unwrap();
    let (finders, reader) = (numbering.take_shards(), ChunkReader::new(&chunk.bytes).unwrap());
    let occurrences = reader.occurrences();
    let begin = || {
        let replies = Replies::read(&reader, &sections(0), &finders, &numbering).unwrap();
        (TextRows::new(&numbering, &occurrences).unwrap(), reader.records, replies)
    };
    let bits = |row: &mut PaddedRow| {
        let (features, values) = row.nonzeros();
        Vec::from_iter(features.iter().zip(values).map(|(&feature, it)| (feature, it.to_bits())))
    };

    let (mut taken, mut coded, mut expected, mut all_coded) = (begin(), begin(), vec![], vec![]);
    for number in 0..rows {
        let (mut row, mut own, mut bytes) = (PaddedRow::default(), PaddedRow::default(), vec![]);
        taken.0.take(&mut taken.1, &mut taken.2, &mut row).unwrap();
        let wants_row = number.is_multiple_of(10);
        let result = coded.0.code(&mut coded.1, &mut coded.2, &mut bytes, &mut own, wants_row);
        let nonzeros = result.unwrap().nonzeros;
        if wants_row || nonzeros.is_none() {
            assert_eq!(bits(&mut own), bits(&mut row));
        }
        assert_eq!(bytes.is_empty(), nonzeros.is_none());
        if let Some(nonzeros) = nonzeros {
            assert_eq!(nonzeros, bits(&mut row).len());
            expected.push(bits(&mut row));
            all_coded.push(bytes);
        }
    }
    assert_eq!(taken.2.into_pages(), coded.2.into_pages());
    let (table, mut expanded) = (TermTable::from_bytes(&term_table).unwrap(), Vec::new());
    let keep = |row: &mut PaddedRow| {
        expanded.push(bits(row));
        Ok(())
    };
    table.expand(all_coded.iter().map(|it| &it[..]), keep).unwrap();
    assert_eq!(expanded, expected);
    for (number, bytes) in (0..).zip(&mut all_coded) {
        assert!(table.expand([&bytes[..bytes.len() - 1]].into_iter(), |_| Ok(())).is_err());
        let place = mix(number) as usize % bytes.len();
        bytes[place] ^= mix(!number) as u8;
        // Damage may go unnoticed here, and must not cause a panic.
        let _ = table.expand([&bytes[..]].into_iter(), |_| Ok(()));
    }
    let bytes_of_a_nonzero = all_coded.concat().len() as f64 / expected.concat().len() as f64;
    (expected.len() as f64 / rows as f64, bytes_of_a_nonzero, numbering.table_terms)
}

const ALL: TableLimits = TableLimits { least_rows: 1, most_terms: 1 << 20 };

#[test]
fn a_coded_row_expands_to_the_same_bits_with_a_table_of_any_size() {
    let some = TableLimits { least_rows: 5, most_terms: 300 };
    for terms in ["fine", "plain", "early"] {
        for mut options in [
            serde_json::json!({"ngrams": 1}),
            serde_json::json!({"ngrams": 2}),
            serde_json::json!({"ngrams": 4}),
            serde_json::json!({"ngrams": 3, "max_features": 1000}),
            serde_json::json!({"ngrams": 2, "char_ngrams": "2-3"}),
        ] {
            options["terms"] = terms.into();
            for limits in [TableLimits::default(), some, ALL] {
                let (share, _, table_terms) = check(1500, options.clone(), limits);
                assert!(share > 0.02 && share < 1.0, "{share} with {options}");
                assert_eq!(
                    table_terms > 100,
                    limits.most_terms > 0,
                    "{table_terms} with {options}"
                );
            }
        }
    }
}

#[test]
fn the_table_makes_rows_smaller_whose_features_take_three_bytes() {
    let options = serde_json::json!({"ngrams": 2, "min_count": 1});
    let (_, without, _) = check(9000, options.clone(), TableLimits::default());
    let (share, with, table_terms) = check(9000, options, ALL);
    assert!(table_terms > 1 << 16 && share > 0.9, "{table_terms} {share}");
    assert!(with < 0.7 * without, "{with} {without}");
}
