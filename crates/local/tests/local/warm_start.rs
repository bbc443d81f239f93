//! This week's job starts from last week's model, whose classes and features have other numbers.

use rotamax_algorithm::Config;
use rotamax_base::ErrorKind;
use rotamax_local::{Options, Sample};
use rotamax_model::Folder;

use crate::{
    audit,
    rows::{Fixture, class_block, contents, epochs, exact, synth_text, weights},
};

/// Last week lacks the last quarter of the rows, and every seventh class.
fn two_weeks() -> (Fixture, Fixture) {
    let text = synth_text(12_000, 20_000, 150);
    let is_old = |line: &&str| line.split(' ').next().unwrap().parse::<u32>().unwrap() % 7 != 3;
    let old: Vec<_> = text.lines().take(9000).filter(is_old).collect();
    let last_week = Fixture::of(&old.join("\n"));
    last_week
        .train(&Config { block_width: Some(32), ..epochs(8) }, &last_week.saving("model"))
        .unwrap();
    (last_week, Fixture::of(&text))
}

#[test]
fn it_starts_from_the_parents_weights_matched_by_name() {
    let (last_week, fixture) = two_weeks();
    let warm_start = Some(last_week.path("model"));
    let options =
        Options { warm_start, keep_epochs: Some(fixture.path("kept")), ..Options::default() };
    fixture.train(&epochs(1), &options).unwrap();

    let parent = Folder::open(&last_week.path("model")).unwrap();
    let child = Folder::open(&fixture.path("kept/epoch-1")).unwrap();
    let named = child.manifest().provenance.config.parent;
    assert_eq!(named, Some(parent.manifest().provenance.fingerprint));
    let (old, new) = (weights(parent.path()), weights(child.path()));
    // Only the rounding to the child's unit, and the dropping of the smallest, come between them.
    assert!(new.iter().all(|(name, weight)| (old[name] - weight).abs() < 0.05));
    assert!(old.iter().all(|(name, weight)| new.contains_key(name) || weight.abs() < 0.4));
    assert!(new.values().any(|&weight| weight > 5.0));

    // The new classes get blocks of their own, after the parent's.
    let labels_by_block = |model: &Folder| {
        let label = |&class: &u32| model.catalogue().labels()[class as usize].clone();
        let labels = |index| Vec::from_iter(class_block(model, index).classes().iter().map(label));
        Vec::from_iter((0..model.manifest().class_blocks.len() as u32).map(labels))
    };
    let (old, new) = (labels_by_block(&parent), labels_by_block(&child));
    assert!(new.len() > old.len() && new.starts_with(&old));
}

#[test]
fn with_the_exact_recipe_it_ends_closer_to_the_optimum_than_a_cold_start() {
    let (last_week, fixture) = two_weeks();
    last_week.train(&exact(8), &last_week.saving("model")).unwrap();
    let [from_parent, from_nothing] = [Some(last_week.path("model")), None].map(|warm_start| {
        let options =
            Options { warm_start, validation: fixture.data.to_vec(), ..Options::default() };
        let report = fixture.train(&exact(2), &options).unwrap();
        report.epochs.last().unwrap().validation.unwrap().objective
    });
    assert!(from_parent < 0.9 * from_nothing, "{from_parent} against {from_nothing}");
}

#[test]
fn in_one_epoch_it_beats_a_cold_start_and_gives_the_references_bits() {
    let (last_week, fixture) = two_weeks();
    let later = synth_text(18_000, 20_000, 150);
    let next_week = Fixture::of(&Vec::from_iter(later.lines().skip(12_000)).join("\n"));
    let (parent, validation) = (last_week.path("model"), next_week.data.to_vec());
    let warm = Options { warm_start: Some(parent.clone()), validation, ..fixture.saving("warm") };
    let cold = Options { warm_start: None, out: None, ..warm.clone() };
    let top1 = |options| {
        let report = fixture.train(&epochs(1), options).unwrap();
        report.epochs.last().unwrap().validation.unwrap().top1
    };
    let (from_parent, from_nothing) = (top1(&warm), top1(&cold));
    assert!(from_parent > from_nothing, "{from_parent} against {from_nothing}");

    let reference =
        Options { reference: true, out: Some(fixture.path("reference")), ..warm.clone() };
    fixture.train(&epochs(1), &reference).unwrap();
    assert_eq!(contents(&fixture.path("warm")), contents(&fixture.path("reference")));

    audit::run(&fixture, "warm", Sample::All, Some(&parent)).unwrap();
    for wrong_parent in [None, Some(fixture.path("reference"))] {
        let refusal =
            audit::run(&fixture, "warm", Sample::All, wrong_parent.as_deref()).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::BadInput);
    }
}
