//! Models that answer differently have different fingerprints, even if their weights are the same.

use rotamax_base::Digest;
use rotamax_local::Options;
use rotamax_model::Folder;
use rotamax_sources::{Format, ReadOptions};

use crate::rows::{Fixture, exact};

/// Trains on 40 copies of `rows`. Returns the fingerprint and the digest of the only class block.
fn trained(header: &str, rows: &str, read: ReadOptions) -> (Digest, Digest) {
    let fixture = Fixture::of(&format!("{header}{}", rows.repeat(40)));
    let report = fixture.train(&exact(2), &Options { read, ..fixture.saving("model") }).unwrap();
    let folder = Folder::open(&fixture.path("model")).unwrap();
    (report.fingerprint, folder.manifest().class_blocks[0].digest)
}

#[test]
fn it_covers_the_labels_and_the_features() {
    let numbered = |rows| trained("", rows, ReadOptions::default());
    // One feature is commoner than the other, so that their order does not depend on their indices.
    let first = numbered("a 1:1\nb 1:1 2:1\n");
    assert_eq!(first, numbered("a 1:1\nb 1:1 2:1\n"));
    for other in [numbered("a 1:1\nc 1:1 2:1\n"), numbered("a 1:1\nb 1:1 3:1\n")] {
        assert_eq!(first.1, other.1, "the weights must be the same, or this tests nothing");
        assert_ne!(first.0, other.0);
    }
}

#[test]
fn it_covers_how_a_row_is_read() {
    let table = |label: &str, text: &str, ngrams| {
        let read = ReadOptions {
            format: Format::Csv,
            label_column: Some(label.into()),
            text_columns: vec![text.into()],
            ngrams: Some(ngrams),
            ..ReadOptions::default()
        };
        trained(&format!("{label},{text}\n"), "a,cup\nb,pot\n", read)
    };
    let first = table("label", "title", 1);
    assert_eq!(first, table("category", "title", 1));
    for other in [table("label", "notes", 1), table("label", "title", 2)] {
        assert_eq!(first.1, other.1, "the weights must be the same, or this tests nothing");
        assert_ne!(first.0, other.0);
    }
}
