//! The threads, the kernel and the memory budget never change the model.

use std::{collections::BTreeMap, fmt::Write, num::NonZero};

use proptest::prelude::*;
use rotamax_algorithm::{ClassWeight, Config, Kernel, Schedule};
use rotamax_base::ErrorKind;
use rotamax_local::{Machine, Options};

use crate::{
    laps::assert_interruptions_change_nothing,
    rows::{Fixture, contents, epochs, exact, synth_text},
};

const LEAST_MEMORY_BYTES: u64 = 32 << 20;

pub fn machines() -> Vec<Machine> {
    let threads = [1, 3, 32].map(|n| Machine { threads: NonZero::new(n), ..Machine::default() });
    let few = Machine { threads: NonZero::new(2), ..Machine::default() };
    let kernels = Kernel::available().map(|kernel| Machine { kernel: Some(kernel), ..few });
    let capped = Machine { memory_bytes: Some(LEAST_MEMORY_BYTES), ..few };
    threads.into_iter().chain(kernels).chain([capped]).collect()
}

/// Returns the fingerprint, which every machine must share with the reference, as it must the losses.
pub fn train_every_way(fixture: &Fixture, config: &Config) -> String {
    train_on(machines(), fixture, config)
}

/// As [`train_every_way`], for a job too large for the least memory.
fn train_every_way_with_room(fixture: &Fixture, config: &Config) -> String {
    train_on(
        machines().into_iter().filter(|machine| machine.memory_bytes.is_none()),
        fixture,
        config,
    )
}

fn train_on(
    machines: impl IntoIterator<Item = Machine>,
    fixture: &Fixture,
    config: &Config,
) -> String {
    // A model with a NaN or an infinity in it cannot be saved.
    let reference =
        fixture.train(config, &Options { reference: true, ..fixture.saving("model") }).unwrap();
    assert!(reference.epochs.iter().all(|epoch| epoch.loss.is_finite()));
    for machine in machines {
        let report = fixture.train(config, &Options { machine, ..Options::default() }).unwrap();
        assert_eq!(report.fingerprint, reference.fingerprint, "{machine:?}");
        let same_loss = report.epochs.iter().zip(&reference.epochs).all(|(a, b)| a.loss == b.loss);
        assert!(same_loss, "{machine:?}");
    }
    reference.fingerprint.short()
}

/// Two rows or more, of two classes or more, with values of any size that a reader accepts.
fn awkward_text() -> impl Strategy<Value = String> {
    let ordinary = -2.0..2.0_f32;
    let extreme = prop::sample::select(vec![3e38, -3e38, 1e19, 1e3, 1e-19, 1e-44, 0.0]);
    let values = prop_oneof![
        Just(Just(1.0).boxed()),
        Just(ordinary.clone().boxed()),
        Just(prop_oneof![20 => ordinary, 1 => extreme.clone()].boxed()),
        Just(extreme.boxed()),
    ];
    let classes = prop::sample::select(vec![2_u32, 3, 17, 67, 131]);
    let rows = prop::sample::select(vec![2_usize, 3, 13, 97, 1009]);
    let features = prop::sample::select(vec![8, 90, 90_u32]);
    (values, classes, rows, features)
        .prop_flat_map(|(value, classes, rows, features)| {
            let row = (
                0..classes,
                prop::collection::btree_map(1..features, value, 0..20.min(features as usize - 1)),
            );
            prop::collection::vec(row, rows).prop_map(|rows| libsvm(&rows))
        })
        .prop_filter("the weights for such small values would overflow", |text| {
            let data =
                rotamax_ingest::ingest(&Fixture::of(text).data, &Default::default()).unwrap();
            let refusal = Schedule::check(&Config::default(), data.catalogue().stats()).err();
            !refusal.is_some_and(|error| error.message.contains("do not fit in 32-bit floats"))
        })
}

fn libsvm(rows: &[(u32, BTreeMap<u32, f32>)]) -> String {
    let mut text = String::new();
    for (number, (class, nonzeros)) in (0..).zip(rows) {
        write!(text, "{}", if number < 2 { number } else { *class }).unwrap();
        // The first row is never empty, or the file's format could not be told.
        let marker = (number == 0).then_some((&100, &1.0));
        for (feature, value) in nonzeros.iter().chain(marker) {
            write!(text, " {feature}:{value:e}").unwrap();
        }
        text.push('\n');
    }
    text
}

fn awkward_config() -> impl Strategy<Value = Config> {
    let c = prop::sample::select(vec![None, Some(1.0), Some(1e-300), Some(1e-6), Some(1e300)]);
    let step = prop::sample::select(vec![None, None, Some(1e-300), Some(1000.0)]);
    let first_weight = prop::sample::select(vec![1.0, 1.0, 0.0, 1e-30, 1e12]);
    let recipe = prop::sample::select(vec![(true, None), (false, None), (false, Some(5))]);
    (1..5_u32, any::<u64>(), c, step, any::<bool>(), first_weight, 0..6_u32, recipe).prop_map(
        |(epochs, seed, c, step, balanced, first_weight, log_width, (exact, part_rows))| Config {
            exact,
            part_rows,
            epochs: Some(epochs),
            seed,
            c,
            step,
            class_weight: if balanced { ClassWeight::Balanced } else { ClassWeight::Uniform },
            label_weights: [("0".to_owned(), first_weight)].into(),
            block_width: Some(1 << log_width),
            ..Config::default()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, max_shrink_time: 20_000, ..ProptestConfig::default() })]

    #[test]
    fn awkward_jobs_give_the_same_finite_bits(text in awkward_text(), config in awkward_config()) {
        train_every_way(&Fixture::of(&text), &config);
    }

    #[test]
    fn awkward_laps_can_be_interrupted(text in awkward_text(), config in awkward_config()) {
        assert_interruptions_change_nothing(&Fixture::of(&text), &Config { epochs: Some(3), ..config });
    }
}

/// If these fingerprints change, `RECIPE` must be raised.
#[test]
fn fingerprints_are_pinned() {
    // Enough rows for some to be held out.
    let narrow = Fixture::of(&synth_text(5001, 900, 101));
    let tuned = Config { seed: 7, c: Some(0.5), class_weight: ClassWeight::Balanced, ..epochs(2) };
    // Over 65,536 features, so stored feature numbers take four bytes.
    let wide = Fixture::of(&synth_text(30_000, 3_000_000, 200));
    let found = [
        train_every_way(&narrow, &epochs(3)),
        train_every_way(&narrow, &Config { block_width: Some(16), part_rows: Some(400), ..tuned }),
        train_every_way(&narrow, &exact(2)),
        train_every_way_with_room(&wide, &epochs(1)),
        train_every_way_with_room(&wide, &Config { block_width: Some(32), ..exact(1) }),
    ];
    assert_eq!(
        found,
        ["690b263bb7e7", "c6e254fd38ee", "b1f198fb8b44", "dde92a66b102", "f8d144b2caea"]
    );
}

/// Above 131,072 features a lookup takes another path, and above 1,048,576 (with `exact`) or
/// 4,194,304 (without) a non-zero takes two words.
#[test]
fn kernels_agree_on_very_many_features() {
    for features in [140_000, 4_200_000] {
        // Each row has 11 features that it shares with others, and 700 of its own.
        let mut text = String::new();
        for (row, shared) in (0..).zip(synth_text(features / 700, 900, 70).lines()) {
            text.push_str(shared);
            (0..700).for_each(|i| write!(text, " {}:0.05", 1000 + row * 700 + i).unwrap());
            text.push('\n');
        }
        let fixture = Fixture::of(&text);
        for config in [epochs(2), Config { block_width: Some(32), ..exact(1) }] {
            let reports = Vec::from_iter(Kernel::available().map(|kernel| {
                let machine = Machine { kernel: Some(kernel), ..Machine::default() };
                fixture.train(&config, &Options { machine, ..Options::default() }).unwrap()
            }));
            for report in &reports {
                assert!(u64::from(report.features) >= features);
                assert_eq!(report.fingerprint, reports[0].fingerprint, "{features} {config:?}");
            }
        }
    }
}

/// Weights are 16-bit integers, so their unit must be doubled before they overflow.
#[test]
fn weights_that_outgrow_their_unit_keep_their_bits() {
    let fixture = Fixture::of(&synth_text(3000, 100, 70));
    // The first job has a fine unit. In the others the penalty shrinks the unit a long way in a lap.
    for config in [
        Config { c: Some(1e4), ..exact(80) },
        Config { c: Some(0.1), ..exact(10) },
        Config { c: Some(0.1), part_rows: Some(300), ..epochs(10) },
    ] {
        train_every_way(&fixture, &config);
    }
}

#[test]
fn a_job_that_streams_everything_writes_the_references_files() {
    // 19 MB of example blocks, 5 MB of normalizers and sums of mass, and split laps.
    let fixture = Fixture::of(&synth_text(320_000, 20_000, 300));
    let config = Config { part_rows: Some(25_000), ..epochs(2) };
    let machine = Machine { memory_bytes: Some(48 << 20), ..Machine::default() };
    fixture.train(&config, &Options { machine, ..fixture.saving("capped") }).unwrap();
    fixture.train(&config, &Options { reference: true, ..fixture.saving("reference") }).unwrap();
    assert_eq!(contents(&fixture.path("capped")), contents(&fixture.path("reference")));

    let machine = Machine { memory_bytes: Some(LEAST_MEMORY_BYTES), ..machine };
    let refusal =
        fixture.train(&config, &Options { machine, ..fixture.saving("small") }).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::NoCapacity);
    assert_eq!(fixture.entries(), ["capped", "reference", "rows.svm"]);
}

#[test]
fn every_kept_epoch_is_the_references() {
    let fixture = Fixture::small();
    let keeping = |name| Options { keep_epochs: Some(fixture.path(name)), ..Options::default() };
    let report = fixture.train(&epochs(3), &keeping("fast")).unwrap();
    fixture.train(&epochs(3), &Options { reference: true, ..keeping("plain") }).unwrap();
    assert_eq!(contents(&fixture.path("fast")), contents(&fixture.path("plain")));
    for epoch in report.epochs {
        let kept =
            rotamax_model::Folder::open(&fixture.path(&format!("fast/epoch-{}", epoch.epoch)));
        assert_eq!(Some(kept.unwrap().manifest().provenance.fingerprint), epoch.fingerprint);
    }
}

#[test]
fn validation_says_what_evaluate_says() {
    let fixture = Fixture::small();
    let options = Options { validation: fixture.data.to_vec(), ..fixture.saving("model") };
    let report = fixture.train(&epochs(2), &options).unwrap();
    let model = rotamax_model::LocalModel::open(&fixture.path("model"), None).unwrap();
    let metrics = rotamax_model::evaluate(&model, &fixture.data, Default::default()).unwrap();
    assert_eq!(report.epochs[1].validation, Some(metrics));
}
