//! A job that could never save its model is refused before it trains, not after.

use std::{fs, os::unix::fs::symlink};

use rotamax_base::ErrorKind;
use rotamax_local::{Event, Options, Source, train};

use crate::rows::{Bench, epochs};

fn refusal(bench: &Bench, options: &Options) -> String {
    let progress = |event: Event| match event {
        Event::Tiles { .. } => panic!("it began to train"),
        _ => Ok(()),
    };
    let error = train(Source::Files(&bench.data), &epochs(2), options, &progress).unwrap_err();
    assert_eq!(error.kind, ErrorKind::BadInput, "{error}");
    error.message
}

#[test]
fn kept_epochs_may_not_get_in_the_way_of_the_model() {
    let bench = Bench::small();
    symlink(bench.path(""), bench.path("here")).unwrap();
    for (out, kept) in [("a", "a"), ("a", "a/epochs"), ("a", "here/a/b"), ("a/epoch-2", "a")] {
        let options = Options { keep_epochs: Some(bench.path(kept)), ..bench.saving(out) };
        assert!(refusal(&bench, &options).contains("--keep-epochs"), "{out} and {kept}");
    }
    let beside = Options { keep_epochs: Some(bench.path("a")), ..bench.saving("a/last") };
    bench.train(&epochs(2), &beside).unwrap();
}

#[test]
fn a_link_to_nothing_and_a_mount_point_cannot_be_replaced() {
    let bench = Bench::small();
    symlink("gone", bench.path("link")).unwrap();
    assert!(refusal(&bench, &bench.saving("link")).contains("a link to nothing"));
    assert!(refusal(&bench, &bench.saving("/proc")).contains("a mount point"));
}

#[test]
fn the_checkpoint_is_beside_the_model_however_that_is_named() {
    let bench = Bench::small();
    bench.train(&epochs(1), &bench.saving("other")).unwrap();
    bench.train(&epochs(2), &bench.saving("other/weights/..")).unwrap();
    assert_eq!(bench.entries(), ["other", "rows.svm"]);
}

#[test]
fn validation_rows_that_can_measure_nothing_are_refused() {
    let bench = Bench::small();
    for rows in ["", "unheard-of 1:1\n"] {
        fs::write(bench.path("held-out"), rows).unwrap();
        let options = Options { validation: vec![bench.path("held-out")], ..Options::default() };
        assert!(refusal(&bench, &options).starts_with("--validation: "));
    }
}
