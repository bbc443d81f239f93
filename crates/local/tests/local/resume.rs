//! An interrupted job carries on, and ends as if nothing had happened.

use std::fs;

use rotamax_algorithm::Config;
use rotamax_base::{Error, ErrorKind};
use rotamax_local::{Event, Options, Source, train};

use crate::rows::{Fixture, contents, epochs};

/// Stops a job half way through an epoch.
fn interrupt(fixture: &Fixture, config: &Config, during: u32) {
    interrupt_with(fixture, config, &fixture.saving("model"), during);
}

fn interrupt_with(fixture: &Fixture, config: &Config, options: &Options, during: u32) {
    let stop = |event: Event| match event {
        Event::Tiles { epoch, share } if epoch == during && share > 0.5 => {
            Err(Error::cancelled(""))
        }
        _ => Ok(()),
    };
    let stopped = train(Source::Files(&fixture.data), config, options, &stop);
    assert_eq!(stopped.unwrap_err().kind, ErrorKind::Cancelled);
}

/// Finishes the job, checks it against one that was never stopped, and says where it resumed.
fn finish(fixture: &Fixture, config: &Config) -> u32 {
    let report = fixture.train(config, &fixture.saving("model")).unwrap();
    fixture.train(config, &fixture.saving("unbroken")).unwrap();
    assert_eq!(contents(&fixture.path("model")), contents(&fixture.path("unbroken")));
    assert_eq!(fixture.entries(), ["model", "rows.svm", "unbroken"]);
    assert_eq!(report.epochs.len(), config.last_epoch() as usize);
    report.resumed_epoch
}

#[test]
fn it_resumes_from_the_last_epoch_however_often_it_is_stopped() {
    let (fixture, config) = (Fixture::small(), epochs(5));
    interrupt(&fixture, &config, 1);
    assert_eq!(fixture.entries(), ["rows.svm"]);
    for epoch in [2, 2, 4, 5] {
        interrupt(&fixture, &config, epoch);
    }
    assert_eq!(finish(&fixture, &config), 4);
}

#[test]
fn the_old_model_stays_until_the_new_one_is_whole() {
    let fixture = Fixture::small();
    fixture.train(&epochs(1), &fixture.saving("model")).unwrap();
    let before = contents(&fixture.path("model"));
    interrupt(&fixture, &epochs(3), 3);
    assert_eq!(contents(&fixture.path("model")), before);
    assert_eq!(finish(&fixture, &epochs(3)), 2);
}

#[test]
fn another_jobs_checkpoint_is_not_used() {
    let fixture = Fixture::small();
    interrupt(&fixture, &epochs(4), 3);
    assert_eq!(finish(&fixture, &Config { seed: 1, ..epochs(4) }), 0);

    interrupt(&fixture, &epochs(4), 3);
    let text = fs::read_to_string(&fixture.data[0]).unwrap();
    fs::write(&fixture.data[0], text.replacen(":0.", ":1.", 1)).unwrap();
    assert_eq!(finish(&fixture, &epochs(4)), 0);
}

#[test]
fn a_damaged_checkpoint_is_not_used() {
    let fixture = Fixture::small();
    for file in [
        "checkpoint/weights/blocks-1.bin",
        "checkpoint/progress.json",
        "normalizers-1",
        "normalizers-2",
    ] {
        interrupt(&fixture, &epochs(4), 3);
        let run = fs::read_dir(fixture.path(".model.resume")).unwrap().next().unwrap().unwrap();
        let path = run.path().join(file);
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(finish(&fixture, &epochs(4)), 0, "{file}");
    }
}

#[test]
fn figures_from_other_held_out_rows_are_dropped() {
    let (fixture, config) = (Fixture::small(), epochs(4));
    let text = fs::read_to_string(&fixture.data[0]).unwrap();
    let options = Options { validation: vec![fixture.path("held.svm")], ..fixture.saving("model") };
    let hold = |rows| {
        let rows = String::from_iter(text.split_inclusive('\n').take(rows));
        fs::write(fixture.path("held.svm"), rows).unwrap();
    };
    for (later_rows, early_figures) in [(20, Some(20)), (30, None)] {
        hold(20);
        interrupt_with(&fixture, &config, &options, 3);
        hold(later_rows);
        let report = fixture.train(&config, &options).unwrap();
        let rows = report.epochs[0].validation.as_ref().map(|it| it.rows);
        assert_eq!((report.resumed_epoch, rows), (2, early_figures));
    }
}

#[test]
fn a_job_starts_afresh_if_a_kept_epoch_is_gone() {
    let (fixture, config) = (Fixture::small(), epochs(4));
    let options = Options { keep_epochs: Some(fixture.path("kept")), ..fixture.saving("model") };
    interrupt_with(&fixture, &config, &options, 3);
    assert_eq!(fixture.train(&config, &options).unwrap().resumed_epoch, 2);
    interrupt_with(&fixture, &config, &options, 3);
    fs::remove_dir_all(fixture.path("kept/epoch-1")).unwrap();
    fixture.train(&config, &options).unwrap();
    assert!(fixture.path("kept/epoch-1").exists());
}

#[test]
fn a_warm_start_is_not_resumed_with_its_columns_matched_in_another_way() {
    let (fixture, config) = (Fixture::small(), epochs(4));
    let is_first = |row: u32| row.is_multiple_of(3);
    let values = (0..300).flat_map(|row| if is_first(row) { [1.0, 0.5] } else { [0.5, 1.0] });
    let (values, indices) = (Vec::from_iter(values), [0, 1].repeat(300));
    let run = |names: [&str; 2], options: &Options, last_epoch: u32| {
        let rows = rotamax_sources::CsrRows {
            row_starts: &Vec::from_iter((0..=300).map(|row| 2 * row)),
            indices: &indices,
            values: &values,
            labels: &["x".into(), "y".into()],
            row_labels: &Vec::from_iter((0..300).map(|row| u32::from(is_first(row)))),
            weights: None,
            index_names: &names.map(String::from),
        };
        let stop = |event: Event| match event {
            Event::Tiles { epoch, .. } if epoch > last_epoch => Err(Error::cancelled("")),
            _ => Ok(()),
        };
        train(Source::Rows(rows), &config, options, &stop)
    };
    run(["a", "b"], &fixture.saving("parent"), u32::MAX).unwrap();
    let warm = |same_indices| {
        let mut options =
            Options { warm_start: Some(fixture.path("parent")), ..fixture.saving("model") };
        options.read.same_indices = same_indices;
        options
    };
    for (names, same_indices, resumed_epoch) in
        [(["b", "a"], false, 2), (["a", "b"], false, 0), (["b", "a"], true, 0)]
    {
        assert_eq!(run(["b", "a"], &warm(false), 2).unwrap_err().kind, ErrorKind::Cancelled);
        assert_eq!(run(names, &warm(same_indices), u32::MAX).unwrap().resumed_epoch, resumed_epoch);
    }
}
