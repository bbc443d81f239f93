//! This week's job starts from last week's model, whose classes and features have other numbers.

use rotamax_algorithm::Config;
use rotamax_base::ErrorKind;
use rotamax_model::Folder;
use rotamax_train::{Options, Sample};

use crate::{
    audit,
    rows::{Bench, contents, epochs, synth_text},
};

/// Last week lacks the last quarter of the rows, and every seventh class.
fn two_weeks() -> (Bench, Bench) {
    let text = synth_text(12_000, 20_000, 150);
    let is_old = |line: &&str| line.split(' ').next().unwrap().parse::<u32>().unwrap() % 7 != 3;
    let old: Vec<_> = text.lines().take(9000).filter(is_old).collect();
    let last_week = Bench::of(&old.join("\n"));
    last_week
        .train(&Config { block_width: Some(32), ..epochs(8) }, &last_week.saving("model"))
        .unwrap();
    (last_week, Bench::of(&text))
}

#[test]
fn it_starts_from_the_parents_weights_matched_by_name() {
    let (last_week, bench) = two_weeks();
    let warm_start = Some(last_week.path("model"));
    let options =
        Options { warm_start, keep_epochs: Some(bench.path("kept")), ..Options::default() };
    bench.train(&epochs(1), &options).unwrap();

    let parent = Folder::open(&last_week.path("model")).unwrap();
    let child = Folder::open(&bench.path("kept/epoch-1")).unwrap();
    let named = child.manifest().provenance.config.parent;
    assert_eq!(named, Some(parent.manifest().provenance.fingerprint));
    let [old, new] = [&parent, &child].map(|model| {
        let blocks = 0..model.manifest().layout().class_blocks;
        Vec::from_iter(
            blocks.map(|i| model.class_block(i, rotamax_base::Buffer::zeroed(0)).unwrap()),
        )
    });
    let mut largest = 0.0_f32;
    for (class, label) in child.catalogue().labels().iter().enumerate() {
        for (feature, &key) in (0..).zip(child.catalogue().feature_keys()) {
            let was = parent.catalogue().class_of(label).zip(parent.catalogue().feature_of(key));
            let expected = was.map_or(0.0, |(k, f)| old[k as usize / 32].row(f)[k as usize % 32]);
            // Only the rounding to the child's grid comes between them.
            assert!((new[class / 8].row(feature)[class % 8] - expected).abs() < 0.13);
            largest = largest.max(expected);
        }
    }
    assert!(largest > 5.0);
}

#[test]
fn it_beats_a_cold_start_and_gives_the_references_bits() {
    let (last_week, bench) = two_weeks();
    let (parent, validation) = (last_week.path("model"), bench.data.to_vec());
    let warm = Options { warm_start: Some(parent.clone()), validation, ..bench.saving("warm") };
    let cold = Options { warm_start: None, out: None, ..warm.clone() };
    let objective = |options| {
        let report = bench.train(&epochs(2), options).unwrap();
        report.epochs.last().unwrap().validation.unwrap().objective
    };
    let (from_parent, from_nothing) = (objective(&warm), objective(&cold));
    assert!(from_parent < 0.9 * from_nothing, "{from_parent} against {from_nothing}");

    let reference = Options { reference: true, out: Some(bench.path("reference")), ..warm.clone() };
    bench.train(&epochs(2), &reference).unwrap();
    assert_eq!(contents(&bench.path("warm")), contents(&bench.path("reference")));

    audit::run(&bench, "warm", Sample::All, Some(&parent)).unwrap();
    for wrong_parent in [None, Some(bench.path("reference"))] {
        let refusal = audit::run(&bench, "warm", Sample::All, wrong_parent.as_deref()).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::BadInput);
    }
}
