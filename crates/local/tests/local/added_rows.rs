//! A warm start on only the week's new rows.

use rotamax_algorithm::{Config, DropReason, NewRows};
use rotamax_base::ErrorKind;
use rotamax_local::{Options, Sample};
use rotamax_model::Folder;

use crate::{
    audit,
    rows::{Fixture, contents, epochs, synth_text, weights},
};

fn with(new_rows: NewRows) -> Config {
    Config { new_rows: Some(new_rows), ..Config::default() }
}

fn class_of(line: &str) -> u32 {
    line.split(' ').next().unwrap().parse().unwrap()
}

fn rows_of(lines: &[&str], is_wanted: impl Fn(u32) -> bool) -> Fixture {
    let wanted = lines.iter().copied().filter(|line| is_wanted(class_of(line)));
    Fixture::of(&Vec::from_iter(wanted).join("\n"))
}

/// Adds the `rows` to the model of `parent`, and returns the result's top-1 on `test`, before and after.
fn add(rows: &Fixture, parent: &Fixture, test: &Fixture) -> [f64; 2] {
    let (warm_start, validation) = (Some(parent.path("model")), test.data.to_vec());
    let options = Options { warm_start, validation, ..rows.saving("model") };
    let epochs = rows.train(&with(NewRows::Add), &options).unwrap().epochs;
    [&epochs[0], &epochs[epochs.len() - 1]].map(|epoch| epoch.validation.unwrap().top1)
}

fn top1(rows: &Fixture, options: Options, test: &Fixture) -> f64 {
    let options = Options { validation: test.data.to_vec(), ..options };
    rows.train(&Config::default(), &options).unwrap().epochs.pop().unwrap().validation.unwrap().top1
}

#[test]
fn a_chain_keeps_every_class_and_feature_and_learns_new_ones() {
    let text = synth_text(30_000, 20_000, 300);
    let lines = Vec::from_iter(text.lines());
    let is_old = |class| class % 30 != 7;
    let (old_test, new_test) =
        (rows_of(&lines[24_000..], is_old), rows_of(&lines[20_000..], |it| !is_old(it)));
    let first = rows_of(&lines[..15_000], is_old);
    let of_parent = top1(&first, first.saving("model"), &old_test);
    let weeks = Vec::from_iter(lines[15_000..18_000].chunks(500).map(|it| rows_of(it, |_| true)));
    for (week, parent) in weeks.iter().zip([&first].into_iter().chain(&weeks)) {
        let [_, after] = add(week, parent, &old_test);
        assert!(after > of_parent - 0.01, "{after} against {of_parent}");
    }
    let [old, new] = [&first, &weeks[5]].map(|it| Folder::open(&it.path("model")).unwrap());
    let [old, new] = [old.catalogue(), new.catalogue()];
    assert!(old.labels().iter().all(|label| new.class_of(label).is_some()));
    assert!(old.feature_keys().iter().all(|&key| new.feature_of(key).is_some()));
    assert_eq!(new.stats().all_rows(), old.shape().rows + 3000);

    let [before, after] = add(&weeks[5], &weeks[4], &weeks[5]);
    assert!(after > before + 0.1, "{after} against {before}");
    let [_, of_new_classes] = add(&weeks[5], &weeks[4], &new_test);
    assert!(of_new_classes > 0.1, "{of_new_classes}");
}

#[test]
fn rows_of_a_few_classes_do_not_spoil_the_others() {
    let text = synth_text(30_000, 20_000, 100);
    let lines = Vec::from_iter(text.lines());
    let (parent, test) = (rows_of(&lines[..15_000], |_| true), rows_of(&lines[24_000..], |_| true));
    let of_parent = top1(&parent, parent.saving("model"), &test);
    for every in [10, 100] {
        let [_, after] =
            add(&rows_of(&lines[15_000..24_000], |it| it % every == 3), &parent, &test);
        assert!(after > of_parent - 0.015, "{after} against {of_parent}");
    }
}

#[test]
fn a_new_class_is_refused_unless_rows_of_many_old_ones_come_with_it() {
    let text = synth_text(12_000, 5000, 50);
    let lines = Vec::from_iter(text.lines());
    let parent = rows_of(&lines[..8000], |it| it != 7);
    parent.train(&epochs(3), &parent.saving("model")).unwrap();
    let options = Options { warm_start: Some(parent.path("model")), ..Options::default() };
    for last_class in [7, 8] {
        let rows = rows_of(&lines[8000..], |it| (7..=last_class).contains(&it));
        let refusal = rows.train(&with(NewRows::Add), &options).unwrap_err();
        assert!(refusal.message.contains("of new classes"), "{refusal}");
    }
    rows_of(&lines[8000..], |_| true).train(&with(NewRows::Add), &options).unwrap();
}

#[test]
fn it_has_the_references_bits_in_any_order_of_rows_and_passes_its_audit() {
    let text = synth_text(4400, 5000, 100);
    let mut lines = Vec::from_iter(text.lines());
    let (parent, rows) = (rows_of(&lines[..4000], |it| it != 5), rows_of(&lines[4000..], |_| true));
    parent.train(&epochs(4), &parent.saving("model")).unwrap();
    lines.reverse();
    let (reversed, warm_start) = (rows_of(&lines[..400], |_| true), Some(parent.path("model")));
    for (fixture, reference) in [(&rows, false), (&reversed, true)] {
        let options =
            Options { warm_start: warm_start.clone(), reference, ..fixture.saving("model") };
        fixture.train(&with(NewRows::Add), &options).unwrap();
    }
    let blocks = |fixture: &Fixture| {
        let mut files = contents(&fixture.path("model"));
        files.retain(|name, _| name.components().count() > 1);
        files
    };
    assert!(!blocks(&rows).is_empty() && blocks(&rows) == blocks(&reversed));
    audit::run(&rows, "model", Sample::All, warm_start.as_deref()).unwrap();
}

#[test]
fn few_rows_need_an_answer_and_replacing_rows_start_cold_and_say_why() {
    let text = synth_text(4000, 5000, 50);
    let lines = Vec::from_iter(text.lines());
    let (parent, rows) = (rows_of(&lines, |_| true), rows_of(&lines[..1999], |_| true));
    parent.train(&Config::default(), &parent.saving("model")).unwrap();
    let options = Options { warm_start: Some(parent.path("model")), ..rows.saving("warm") };
    let refusal = rows.train(&Config::default(), &options).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::BadInput);
    assert!(["--new-rows add", "--new-rows replace"].iter().all(|it| refusal.message.contains(it)));

    let report =
        rows.train(&Config { epochs: Some(2), ..with(NewRows::Replace) }, &options).unwrap();
    assert_eq!(report.findings.dropped_parent, Some(DropReason::LostRows));
    rows.train(&epochs(2), &rows.saving("cold")).unwrap();
    assert_eq!(weights(&rows.path("warm")), weights(&rows.path("cold")));

    let kept = parent.train(&with(NewRows::Replace), &Options { out: None, ..options }).unwrap();
    assert_eq!(kept.findings.dropped_parent, None);
    let without_parent = rows.train(&with(NewRows::Add), &Options::default()).unwrap_err();
    assert!(without_parent.message.contains("only with --warm-start"));
}
