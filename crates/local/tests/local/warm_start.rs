//! This week's job starts from last week's model, whose classes and features have other numbers.

use std::path::Path;

use rotamax_algorithm::{ClassWeight, Config, NewRows};
use rotamax_base::ErrorKind;
use rotamax_features::QueryOptions;
use rotamax_local::{Options, Sample};
use rotamax_model::{Folder, LocalModel, compare::compare};
use rotamax_sources::{LabelMap, ReadOptions};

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

fn class_of(line: &str) -> usize {
    line.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_chain_with_few_new_rows_changes_half_as_many_answers_as_cold_starts() {
    let text = synth_text(60_000, 20_000, 300);
    let lines = Vec::from_iter(text.lines());
    let rows_of = |lines: &[&str], classes: &dyn Fn(usize) -> bool| {
        let kept = lines.iter().copied().filter(|line| classes(class_of(line)));
        Fixture::of(&Vec::from_iter(kept).join("\n"))
    };
    // Each week brings 2% more rows, and one more class.
    let week = |week: usize| rows_of(&lines[..15_000 + 300 * week], &|class| class < 297 + week);
    let (test, config) = (rows_of(&lines[16_000..24_000], &|_| true), Config::default());
    let compare = |old: &Path, new: &Path, test: &Fixture| {
        let [old, new] = [old, new].map(|path| LocalModel::open(path, None).unwrap());
        let found = compare(("old", &old), ("new", &new), &test.data, QueryOptions::default());
        serde_json::to_value(found.unwrap().test).unwrap()
    };
    let mut last = week(0);
    last.train(&config, &last.saving("warm")).unwrap();
    for this in (1..=3).map(week) {
        let parent = last.path("warm");
        let options = Options { warm_start: Some(parent.clone()), ..this.saving("warm") };
        assert_eq!(this.train(&config, &options).unwrap().committed_epoch, 3);
        this.train(&config, &this.saving("cold")).unwrap();
        let [warm, cold] = ["warm", "cold"].map(|name| compare(&parent, &this.path(name), &test));
        let changed = [&warm, &cold].map(|it| it["changed"]["value"].as_f64().unwrap());
        assert!(changed[0] < changed[1] / 2.0, "{changed:?}");
        assert_eq!(warm["worse"], serde_json::json!([]));
        last = this;
    }
    let of_new_classes = rows_of(&lines[16_000..], &|class| class >= 297);
    let top1 = &compare(&last.path("cold"), &last.path("warm"), &of_new_classes)["top1"];
    let [cold, warm] = ["old", "new"].map(|model| top1[model]["value"].as_f64().unwrap());
    assert!(cold > 0.25 && warm > 0.7 * cold, "{warm} against {cold}");
}

/// Trains on changed rows, from a parent that had them unchanged and from nothing. Returns the last epoch
/// of each job, and its top-1 on the later rows that `change` alters.
fn after_a_change(change: impl Fn(&str) -> String) -> [(u32, f64); 2] {
    let text = synth_text(30_000, 20_000, 100);
    let lines = Vec::from_iter(text.lines());
    let (rows, later) = lines.split_at(10_000);
    let last_week = Fixture::of(&rows.join("\n"));
    last_week.train(&Config::default(), &last_week.saving("model")).unwrap();
    let this_week = Fixture::of(&Vec::from_iter(rows.iter().map(|it| change(it))).join("\n"));
    let altered = later.iter().filter_map(|line| Some(change(line)).filter(|new| new != line));
    let test = Fixture::of(&Vec::from_iter(altered).join("\n"));
    [Some(last_week.path("model")), None].map(|warm_start| {
        let options = Options { warm_start, validation: test.data.to_vec(), ..Options::default() };
        let report = this_week.train(&Config::default(), &options).unwrap();
        (report.committed_epoch, report.epochs.last().unwrap().validation.unwrap().top1)
    })
}

fn relabelled(new_class: impl Fn(usize) -> usize) -> impl Fn(&str) -> String {
    move |line| format!("{} {}", new_class(class_of(line)), line.split_once(' ').unwrap().1)
}

#[test]
fn data_of_the_same_size_with_other_contents_is_learnt_in_full() {
    let negated = |line: &str| line.replace(':', ":-");
    for [warm, cold] in [after_a_change(negated), after_a_change(relabelled(|it| it ^ 1))] {
        assert!(warm.0 == cold.0 + 1 && warm.1 > cold.1 - 0.03, "{warm:?} against {cold:?}");
    }
}

#[test]
fn a_few_classes_that_were_swapped_or_merged_are_learnt_as_in_a_cold_start() {
    let swapped = relabelled(|class| if (60..64).contains(&class) { class ^ 1 } else { class });
    let merged = relabelled(|class| if (60..64).contains(&class) { class + 4 } else { class });
    for [warm, cold] in [after_a_change(swapped), after_a_change(merged)] {
        assert_eq!(warm, (cold.0 + 1, cold.1));
    }
}

#[test]
fn scattered_labels_that_were_corrected_are_learnt() {
    let (text, config) = (synth_text(10_000, 20_000, 100), Config::default());
    let (this_week, misfiled) = (Fixture::of(&text), relabelled(|class| (class + 37) % 100));
    for gap in [50, 200, 1000] {
        let rows = text.lines().enumerate();
        let rows = rows.map(|(row, it)| if row % gap == 0 { misfiled(it) } else { it.to_owned() });
        let last_week = Fixture::of(&Vec::from_iter(rows).join("\n"));
        last_week.train(&config, &last_week.saving("model")).unwrap();
        let corrected = Fixture::of(&Vec::from_iter(text.lines().step_by(gap)).join("\n"));
        let [warm, cold] = [Some(last_week.path("model")), None].map(|warm_start| {
            let validation = corrected.data.to_vec();
            let options = Options { warm_start, validation, ..Options::default() };
            let report = this_week.train(&config, &options).unwrap();
            (report.committed_epoch, report.epochs.last().unwrap().validation.unwrap().top1)
        });
        assert!(warm.0 == cold.0 + 1 && warm.1 > cold.1 - 0.03, "{warm:?} against {cold:?}");
    }
}

/// Whether a warm start on the `new` rows, from a default job on the `old`, gets a cold start's weights.
fn starts_afresh(old: &[String], new: &[String], config: &Config) -> bool {
    let [old, new] = [old, new].map(|rows| Fixture::of(&rows.join("\n")));
    old.train(&Config::default(), &old.saving("model")).unwrap();
    let warm_start = Some(old.path("model"));
    new.train(config, &Options { warm_start, ..new.saving("warm") }).unwrap();
    new.train(&Config { new_rows: None, ..config.clone() }, &new.saving("cold")).unwrap();
    audit::run(&new, "warm", Sample::All, Some(&old.path("model"))).unwrap();
    weights(&new.path("warm")) == weights(&new.path("cold"))
}

#[test]
fn one_corrected_or_deleted_row_does_not_hide_among_new_rows() {
    let rows = Vec::from_iter(synth_text(10_500, 20_000, 25).lines().map(String::from));
    let mut old = rows[..10_000].to_vec();
    assert!(!starts_afresh(&old, &rows, &Config::default()));
    assert!(starts_afresh(&old, &rows[1..], &Config::default()));
    old[0] = relabelled(|class| (class + 7) % 25)(&old[0]);
    assert!(starts_afresh(&old, &rows, &Config::default()));
}

#[test]
fn a_parent_is_dropped_if_its_rows_were_edited_but_not_if_it_had_others_or_the_job_is_short() {
    let rows = Vec::from_iter(synth_text(16_000, 20_000, 300).lines().map(String::from));
    let (old, others) = rows.split_at(8000);
    let edited = Vec::from_iter(rows[..8300].iter().map(|row| format!("{row} 30000:0.1")));
    let split_laps = Config { part_rows: Some(300), ..Config::default() };
    assert!(starts_afresh(old, &edited, &Config::default()));
    assert!(starts_afresh(old, &edited, &split_laps));
    assert!(starts_afresh(old, old, &Config { c: Some(0.5), ..Config::default() }));
    assert!(starts_afresh(&old[..500], old, &Config::default()));
    assert!(!starts_afresh(old, &edited, &epochs(3)));
    assert!(!starts_afresh(old, others, &Config::default()));
    let replacing = Config { new_rows: Some(NewRows::Replace), ..Config::default() };
    assert!(starts_afresh(old, others, &replacing));
}

#[test]
fn the_same_rows_are_learnt_again_only_if_the_parent_was_trained_otherwise() {
    let fixture = Fixture::small();
    let usual = Config::default;
    let balanced = || Config { class_weight: ClassWeight::Balanced, ..usual() };
    for (of_parent, of_child, last_epoch) in [
        (usual(), usual(), 3),
        (balanced(), balanced(), 3),
        (balanced(), usual(), 11),
        (usual(), Config { c: Some(0.5), ..usual() }, 11),
        (epochs(2), usual(), 11),
        (exact(10), usual(), 11),
    ] {
        fixture.train(&of_parent, &fixture.saving("parent")).unwrap();
        let options =
            Options { warm_start: Some(fixture.path("parent")), ..fixture.saving("child") };
        assert_eq!(
            fixture.train(&of_child, &options).unwrap().committed_epoch,
            last_epoch,
            "{of_parent:?}"
        );
        audit::run(&fixture, "child", Sample::All, Some(&fixture.path("parent"))).unwrap();
    }
}

#[test]
fn classes_that_the_parent_merged_stay_merged_until_a_map_names_them() {
    let fixture = Fixture::of(&"a 1:1\nb 2:1\nc 3:1\nd 4:1\n".repeat(5));
    let mut warm_start = None;
    for (name, pair, labels) in [
        ("first", Some(("a", "b")), "bcd"),
        ("second", None, "bcd"),
        ("third", Some(("b", "c")), "cd"),
        ("fourth", Some(("a", "a")), "acd"),
    ] {
        let label_map = LabelMap::new(pair.map(|(old, new)| (old.into(), new.into()))).unwrap();
        let read = ReadOptions { label_map, ..ReadOptions::default() };
        let parent = warm_start.replace(fixture.path(name));
        fixture
            .train(&epochs(2), &Options { warm_start: parent, read, ..fixture.saving(name) })
            .unwrap();
        assert_eq!(
            Folder::open(&fixture.path(name)).unwrap().catalogue().labels().concat(),
            labels
        );
    }
}

#[test]
fn renamed_classes_have_no_new_rows() {
    let fixture = Fixture::small();
    fixture.train(&Config::default(), &fixture.saving("parent")).unwrap();
    let label_map =
        LabelMap::new((0..200).map(|it| (it.to_string(), format!("new {it}")))).unwrap();
    let read = ReadOptions { label_map, ..ReadOptions::default() };
    let options = Options { warm_start: Some(fixture.path("parent")), read, ..Options::default() };
    assert_eq!(fixture.train(&Config::default(), &options).unwrap().committed_epoch, 3);
}
