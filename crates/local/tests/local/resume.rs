//! An interrupted job carries on, and ends as if nothing had happened.

use std::fs;

use rotamax_algorithm::Config;
use rotamax_base::{Error, ErrorKind};
use rotamax_local::{Event, Source, train};

use crate::rows::{Bench, contents, epochs};

/// Stops a job half way through an epoch.
fn interrupt(bench: &Bench, config: &Config, during: u32) {
    let stop = |event: Event| match event {
        Event::Tiles { epoch, share } if epoch == during && share > 0.5 => {
            Err(Error::cancelled(""))
        }
        _ => Ok(()),
    };
    let stopped = train(Source::Files(&bench.data), config, &bench.saving("model"), &stop);
    assert_eq!(stopped.unwrap_err().kind, ErrorKind::Cancelled);
}

/// Finishes the job, checks it against one that was never stopped, and says where it resumed.
fn finish(bench: &Bench, config: &Config) -> u32 {
    let report = bench.train(config, &bench.saving("model")).unwrap();
    bench.train(config, &bench.saving("unbroken")).unwrap();
    assert_eq!(contents(&bench.path("model")), contents(&bench.path("unbroken")));
    assert_eq!(bench.entries(), ["model", "rows.svm", "unbroken"]);
    assert_eq!(report.epochs.len(), config.epochs as usize);
    report.resumed_epoch
}

#[test]
fn it_resumes_from_the_last_epoch_however_often_it_is_stopped() {
    let (bench, config) = (Bench::small(), epochs(5));
    interrupt(&bench, &config, 1);
    assert_eq!(bench.entries(), ["rows.svm"]);
    for epoch in [2, 2, 4, 5] {
        interrupt(&bench, &config, epoch);
    }
    assert_eq!(finish(&bench, &config), 4);
}

#[test]
fn the_old_model_stays_until_the_new_one_is_whole() {
    let bench = Bench::small();
    bench.train(&epochs(1), &bench.saving("model")).unwrap();
    let before = contents(&bench.path("model"));
    interrupt(&bench, &epochs(3), 3);
    assert_eq!(contents(&bench.path("model")), before);
    assert_eq!(finish(&bench, &epochs(3)), 2);
}

#[test]
fn another_jobs_checkpoint_is_not_used() {
    let bench = Bench::small();
    interrupt(&bench, &epochs(4), 3);
    assert_eq!(finish(&bench, &Config { seed: 1, ..epochs(4) }), 0);

    interrupt(&bench, &epochs(4), 3);
    let text = fs::read_to_string(&bench.data[0]).unwrap();
    fs::write(&bench.data[0], text.replacen(":0.", ":1.", 1)).unwrap();
    assert_eq!(finish(&bench, &epochs(4)), 0);
}

#[test]
fn a_damaged_checkpoint_is_not_used() {
    let bench = Bench::small();
    for file in [
        "checkpoint/weights/blocks-1.bin",
        "checkpoint/progress.json",
        "normalizers-1",
        "normalizers-2",
    ] {
        interrupt(&bench, &epochs(4), 3);
        let path = bench.path(".model.resume").join(file);
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(finish(&bench, &epochs(4)), 0, "{file}");
    }
}
