//! Models that answer differently have different fingerprints, even if their weights are the same.

use rotamax_base::Digest;
use rotamax_local::Options;
use rotamax_model::Folder;
use rotamax_sources::{
    Format, ReadOptions,
    TermRule::{Fine, Plain},
};

use crate::rows::{Fixture, exact};

/// Trains on `text`. Returns the fingerprint and the digest of the only class block.
fn trained(text: &str, read: ReadOptions) -> (Digest, Digest) {
    let fixture = Fixture::of(text);
    let report = fixture.train(&exact(2), &Options { read, ..fixture.saving("model") }).unwrap();
    let folder = Folder::open(&fixture.path("model")).unwrap();
    (report.fingerprint, folder.manifest().class_blocks[0].digest)
}

/// A row's contents decide its place in the shuffle, so only some of the `variants` of two rows put
/// them in the same order as `first` has them. Those have its weights, and must not have its fingerprint.
fn assert_told_apart(first: (Digest, Digest), variants: impl Iterator<Item = (Digest, Digest)>) {
    let same_weights = Vec::from_iter(variants.filter(|other| other.1 == first.1));
    assert!(!same_weights.is_empty(), "the weights must be the same, or this tests nothing");
    assert!(same_weights.iter().all(|other| other.0 != first.0));
}

#[test]
fn it_covers_the_labels_and_the_features() {
    // One feature is commoner than the other, so that their order does not depend on their indices.
    let numbered = |label: char, index: u32| {
        trained(&format!("a 1:1\n{label} 1:1 {index}:1\n"), ReadOptions::default())
    };
    let first = numbered('b', 2);
    assert_eq!(first, numbered('b', 2));
    assert_told_apart(first, ('c'..='z').map(|label| numbered(label, 2)));
    assert_told_apart(first, (3..27).map(|index| numbered('b', index)));
}

#[test]
fn it_covers_how_a_row_is_read() {
    let table = |label: &str, text: &str, ngrams, rule| {
        let read = ReadOptions {
            format: Format::Csv,
            label_column: Some(label.into()),
            text_columns: vec![text.into()],
            ngrams: Some(ngrams),
            terms: Some(rule),
            ..ReadOptions::default()
        };
        trained(&(format!("{label},{text}\n") + &"a,cup\nb,pot\n".repeat(40)), read)
    };
    let first = table("label", "title", 1, Plain);
    assert_eq!(first, table("category", "title", 1, Plain));
    for other in [
        table("label", "notes", 1, Plain),
        table("label", "title", 2, Plain),
        table("label", "title", 1, Fine),
    ] {
        assert_eq!(first.1, other.1, "the weights must be the same, or this tests nothing");
        assert_ne!(first.0, other.0);
    }
}
