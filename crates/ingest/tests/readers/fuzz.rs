//! Whatever the bytes, every step gives a result or an error. None panics.

use proptest::prelude::*;
use rotamax_base::{ErrorKind, Result};
use rotamax_features::Catalogue;
use rotamax_ingest::{
    Chunk, Counts, Numbering, Parser, Scatterer, Summary, assemble, assemble_page, count_terms,
    sections::section,
};
use rotamax_sources::{CsrRows, Piece, RawRow, ReadOptions};

use crate::{BUCKETS, Steps, gzip, sections_of, zstd};

const LIBSVM: &str = "# c\n+1 qid:1 1:0.5 70000:-2e3 5000000000:1\nb cost:2 3:1 2:1\n3.0\r\n";
const TABLE: &str =
    "sku,category,title,brand,price\n1,a,\"red,\ncup\",x,2\n2,b,red,x,-7.5\n3,b,,,\n";
const TEXT: &str = "a\tred cup 手机\nb\tred ÉTÉ cup\n";

/// Each step's output, with the options that the rows were read with.
fn steps(bytes: &[u8]) -> Result<(ReadOptions, Summary, Chunk, Steps)> {
    let options = match bytes.first() {
        Some(b'a') => {
            crate::tables::options(serde_json::json!({"ngrams": 2, "char_ngrams": "1-3"}))
        }
        Some(b's') => crate::tables::listing_options(),
        _ => ReadOptions::default(),
    };
    let mut parser = Parser::from_reader(&Piece::whole("a", 0), bytes, &options)?;
    let chunks = Vec::from_iter(parser.next_chunk(usize::MAX, BUCKETS)?);
    let summary = parser.finish();
    let steps = Steps::after_parsing(&chunks, summary.clone(), &options)?;
    let nonzeros: u64 = steps.example_blocks().map(|block| block.nonzeros()).sum();
    assert_eq!(nonzeros, steps.catalogue.shape().nonzeros);
    Ok((options, summary, chunks[0].clone(), steps))
}

pub type Edits = Vec<(prop::sample::Index, u8, u8)>;

pub fn any_edits() -> impl Strategy<Value = Edits> {
    let byte =
        prop_oneof![any::<u8>(), prop::sample::select(&b"019:.-+e# \t\n\r,\"\x00\x01\xff"[..])];
    prop::collection::vec((any::<prop::sample::Index>(), 0..8_u8, byte), 1..5)
}

pub fn edited(bytes: &[u8], edits: &Edits) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for &(at, kind, byte) in edits {
        bytes.push(0);
        let at = at.index(bytes.len());
        match kind {
            0 => bytes.truncate(at + 1),
            1 => drop(bytes.remove(at)),
            2 => bytes.insert(at, byte),
            _ => bytes[at] = byte,
        }
        bytes.pop();
    }
    bytes
}

fn files() -> Vec<Vec<u8>> {
    let labels = ["a".to_owned(), "b".to_owned()];
    let (row_starts, indices, values) = (&[0, 2, 3], &[1, 2, 70_000], &[1.0, 1.0, 2.0]);
    let mut rows = Vec::new();
    let csr = CsrRows {
        index_names: &[],
        row_starts,
        indices,
        values,
        labels: &labels,
        row_labels: &[0, 1],
        weights: None,
    };
    csr.write_to(&mut rows).unwrap();
    let fasttext = "__label__a red cup\n__label__b red\n";
    vec![LIBSVM.into(), TEXT.into(), TABLE.into(), fasttext.into(), gzip(LIBSVM), zstd(TEXT), rows]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_damaged_file_is_read_or_blamed(file in prop::sample::select(files()), edits in any_edits()) {
        if let Err(error) = steps(&edited(&file, &edits)) {
            prop_assert_eq!(error.kind, ErrorKind::BadInput, "{}", error);
        }
    }

    #[test]
    fn damage_between_the_steps_is_survived(file in prop::sample::select(&[LIBSVM, TEXT, TABLE][..]), edits in any_edits()) {
        let (options, summary, chunk, Steps { shards, numbering, term_table, runs, catalogue }) = steps(file.as_bytes())?;
        let indices_of = |shard: usize| section(&shards[shard], 2).map(|it| edited(it, &edits));
        let number = |summary, histograms| Counts::new(summary, histograms, &options)?.number_features()?.finish_with(indices_of);
        let (ranks, histograms) = (sections_of(&shards, 0)?, sections_of(&shards, 1)?);
        if let Ok(mut damaged) = Summary::from_bytes(&edited(&summary.to_bytes(), &edits)) {
            let _ = number(damaged.clone(), histograms.clone());
            damaged.merge(summary.clone());
            let _ = number(damaged, histograms.clone());
        }
        let _ = count_terms(&[vec![&edited(section(&chunk.term_list, 1)?, &edits)]], &options, crate::PLAN, |_| Ok(()));
        let (histogram, first_ranks) = (edited(histograms[2], &edits), edited(ranks[2], &edits));
        let _ = number(summary, vec![histograms[0], histograms[1], &histogram]);
        if let Ok(damaged) = Numbering::from_bytes(&edited(&numbering, &edits)) {
            let _ = assemble(damaged.stats(), [section(&runs[0], 0)?], crate::expansion(&term_table));
            let _ = Scatterer::new(damaged).scatter(&chunk.bytes, &ranks);
        }
        if let Ok(damaged) = Catalogue::from_bytes(&edited(&catalogue.to_bytes(), &edits)) {
            (0..damaged.shape().features).for_each(|feature| drop(damaged.feature_name(feature)));
            let _ = (damaged.encode(&RawRow::from_pairs("", [(1, 1.0)])?), damaged.encode_line("red cup"));
        }
        let (scatterer, shape) = (Scatterer::new(Numbering::from_bytes(&numbering)?), catalogue.shape());
        let _ = scatterer.scatter(&edited(&chunk.bytes, &edits), &ranks);
        let _ = scatterer.scatter(&chunk.bytes, &[ranks[0], ranks[1], &first_ranks]);
        let _ = assemble(catalogue.stats(), [&edited(section(&runs[0], 0)?, &edits)[..]], crate::expansion(&term_table));
        let _ = assemble_page(shape, 0, [&edited(section(&runs[0], shape.example_blocks)?, &edits)[..]]);
    }
}
