//! Declared bounds, and the lower bound that a sample gives.

use std::fmt::Write;

use rotamax_ingest::{Bounds, LeastSize};

use super::*;

fn load_within(path: &Path, bounds: Bounds) -> Result<Dataset> {
    ingest(&[path], &IngestOptions { bounds, ..IngestOptions::default() })
}

#[test]
fn the_first_line_that_passes_a_bound_is_named() {
    let folder = Folder::new();
    folder.write("data/a.svm", "x 1:1 2:1\ny 2:1\n");
    folder.write("data/b.svm", "# a comment\nx 0:1\n\nz 3:1\nw 9:1\n");
    let data = folder.path().join("data");
    let none = Bounds::default();
    for (bounds, start) in [
        (Bounds { rows: Some(3), ..none }, "data/b.svm:4: this is row 4 "),
        (Bounds { classes: Some(3), ..none }, "data/b.svm:5: the label `w` makes 4 classes"),
        (Bounds { features: Some(8), ..none }, "data/b.svm:5: this row has the index 9"),
        (Bounds { features: Some(2), ..none }, "data/b.svm:2: this row makes 3 features"),
    ] {
        let refusal = folder.refusal(load_within(&data, bounds));
        assert!(refusal.starts_with(start), "{refusal}");
    }
    let exact = Bounds { rows: Some(5), features: Some(9), classes: Some(4) };
    assert_eq!(load_within(&data, exact).unwrap().hash(), load(&data).unwrap().hash());
}

#[test]
fn only_the_words_that_are_kept_count_towards_the_bound() {
    let folder = Folder::new();
    let path = folder.write("a.tsv", "x\tred once\ny\tred shoe\nx\talone\ny\tshoe\nx\tred\n");
    let load = |bound| {
        let read = ReadOptions { ngrams: Some(1), ..ReadOptions::default() };
        let bounds = Bounds { features: Some(bound), ..Bounds::default() };
        ingest(&[&path], &IngestOptions { read, bounds, ..IngestOptions::default() })
    };
    // The third says whether the text is present.
    assert_eq!(load(2).unwrap().catalogue().shape().features, 3);
    let refusal = folder.refusal(load(1));
    assert!(refusal.starts_with("a.tsv:4: this row makes 2 features"), "{refusal}");
}

/// The sampled shape of one file, which must not pass its true shape, and that true shape.
fn sampled_and_true(name: &str, text: &str) -> [rotamax_algorithm::Shape; 2] {
    let folder = Folder::new();
    let path = folder.write(name, text);
    let pieces = cut_pieces(&list_parts(&[&path]).unwrap(), 300_000);
    let least = LeastSize::sample(&pieces, &ReadOptions::default(), 1 << 20);
    let (least, real) = (least.shape(&Bounds::default()), load(&path).unwrap().catalogue().shape());
    assert!(least.rows <= real.rows && least.nonzeros <= real.nonzeros, "{least:?} {real:?}");
    assert!(least.features <= real.features && least.classes <= real.classes, "{least:?} {real:?}");
    [least, real]
}

#[test]
fn a_sample_comes_close_to_the_size_of_even_data() {
    let mut text = String::new();
    for row in 0..100_000 {
        writeln!(text, "{} {}:1 {}:0.5", row % 50, row % 700, 700 + row % 300).unwrap();
    }
    let [least, real] = sampled_and_true("even.svm", &text);
    assert!(least.rows > real.rows * 3 / 4 && least.nonzeros > real.nonzeros * 3 / 4, "{least:?}");
    assert_eq!(least.classes, 50);
}

#[test]
fn a_sample_never_overestimates_lopsided_data() {
    let short_rows = "a 1:1\nb 2:1\n".repeat(2000);
    let comment = format!("# {}\n", "x".repeat(5000));
    sampled_and_true("dense-start.svm", &(short_rows.clone() + &comment.repeat(400)));
    sampled_and_true("bursts.svm", &(short_rows + &comment.repeat(20)).repeat(20));

    // Nearly every word is in one row only, and is dropped.
    let mut text = String::new();
    for row in 0..50_000 {
        writeln!(text, "{}\tcommon a{row} b{row} c{row} d{row}", row % 2).unwrap();
    }
    sampled_and_true("rare-words.tsv", &text);
}
