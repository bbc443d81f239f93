//! Whatever the bytes, every step gives a result or an error. None panics.

use proptest::prelude::*;
use rotamax_base::{ErrorKind, Result};
use rotamax_data::{Catalogue, CsrRows, Parser, Piece, ReadOptions, Summary, assemble, scatter};

use crate::{gzip, zstd};

const LIBSVM: &str = "# c\n+1 qid:1 1:0.5 70000:-2e3 5000000000:1\nb cost:2 3:1 2:1\n3.0\r\n";
const TABLE: &str =
    "sku,category,title,brand,price\n1,a,\"red,\ncup\",x,2\n2,b,red,x,-7.5\n3,b,,,\n";
const TEXT: &str = "a\tred cup 手机\nb\tred ÉTÉ cup\n";

/// Each step's output: the summary, the chunk, the catalogue and the run.
fn steps(bytes: &[u8]) -> Result<[Vec<u8>; 4]> {
    let options = match bytes.first() {
        Some(b'a') => {
            crate::tables::options(serde_json::json!({"ngrams": 2, "char_ngrams": "1-3"}))
        }
        Some(b's') => crate::tables::listing_options(),
        _ => ReadOptions::default(),
    };
    let mut parser = Parser::from_reader(&Piece::whole("a", 0), bytes, &options)?;
    let chunk = parser.next_chunk(usize::MAX)?.unwrap_or_default();
    let summary = parser.finish();
    let catalogue = Catalogue::from_summary(summary.clone(), &options)?;
    let run = scatter(&chunk.bytes, 0, &catalogue).expect("parsed rows scatter");
    let blocks =
        (0..catalogue.shape().example_blocks).map(|i| assemble(&catalogue, [run.section(i)]));
    let nonzeros: u64 = blocks.map(|block| block.expect("and assemble").nonzeros()).sum();
    assert_eq!(nonzeros, catalogue.shape().nonzeros);
    Ok([summary.to_bytes(), chunk.bytes, catalogue.to_bytes(), run.bytes])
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
        let [summary, chunk, catalogue, run] = steps(file.as_bytes())?;
        if let Ok(mut damaged) = Summary::from_bytes(&edited(&summary, &edits)) {
            let _ = Catalogue::from_summary(damaged.clone(), &ReadOptions::default());
            damaged.merge(Summary::from_bytes(&summary)?);
            let _ = Catalogue::from_summary(damaged, &ReadOptions::default());
        }
        if let Ok(damaged) = Catalogue::from_bytes(&edited(&catalogue, &edits)) {
            let _ = (scatter(&chunk, 0, &damaged), assemble(&damaged, [&run[..]]));
        }
        let catalogue = Catalogue::from_bytes(&catalogue)?;
        let _ = scatter(&edited(&chunk, &edits), 0, &catalogue);
        let _ = assemble(&catalogue, [&edited(&run, &edits)[..]]);
    }
}
