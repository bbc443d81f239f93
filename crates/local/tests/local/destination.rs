//! A job that could never save its model is refused before it trains, not after.

use std::{fs, os::unix::fs::symlink};

use rotamax_base::ErrorKind;
use rotamax_local::{Event, Options, Source, train};

use crate::rows::{Fixture, epochs};

fn refusal(fixture: &Fixture, options: &Options) -> String {
    let progress = |event: Event| match event {
        Event::Tiles { .. } => panic!("it began to train"),
        _ => Ok(()),
    };
    let error = train(Source::Files(&fixture.data), &epochs(2), options, &progress).unwrap_err();
    assert_eq!(error.kind, ErrorKind::BadInput, "{error}");
    error.message
}

#[test]
fn kept_epochs_may_not_get_in_the_way_of_the_model() {
    let fixture = Fixture::small();
    symlink(fixture.path(""), fixture.path("here")).unwrap();
    for (out, kept) in [("a", "a"), ("a", "a/epochs"), ("a", "here/a/b"), ("a/epoch-2", "a")] {
        let options = Options { keep_epochs: Some(fixture.path(kept)), ..fixture.saving(out) };
        assert!(refusal(&fixture, &options).contains("--keep-epochs"), "{out} and {kept}");
    }
    let beside = Options { keep_epochs: Some(fixture.path("a")), ..fixture.saving("a/last") };
    fixture.train(&epochs(2), &beside).unwrap();
}

#[test]
fn a_link_to_nothing_and_a_mount_point_cannot_be_replaced() {
    let fixture = Fixture::small();
    symlink("gone", fixture.path("link")).unwrap();
    assert!(refusal(&fixture, &fixture.saving("link")).contains("a link to nothing"));
    assert!(refusal(&fixture, &fixture.saving("/proc")).contains("a mount point"));
}

#[test]
fn the_checkpoint_is_beside_the_model_however_that_is_named() {
    let fixture = Fixture::small();
    fixture.train(&epochs(1), &fixture.saving("other")).unwrap();
    fixture.train(&epochs(2), &fixture.saving("other/weights/..")).unwrap();
    assert_eq!(fixture.entries(), ["other", "rows.svm"]);
}

#[test]
fn validation_rows_that_can_measure_nothing_are_refused() {
    let fixture = Fixture::small();
    for rows in ["", "unheard-of 1:1\n"] {
        fs::write(fixture.path("held-out"), rows).unwrap();
        let options = Options { validation: vec![fixture.path("held-out")], ..Options::default() };
        assert!(refusal(&fixture, &options).starts_with("--validation: "));
    }
}
