use std::{fs, path::PathBuf};

use rotamax_algorithm::Config;
use rotamax_features::QueryOptions;
use rotamax_model::{
    Scorer,
    compare::{Comparison, Input, compare},
    evaluate,
};
use rotamax_sources::Format;

use crate::fixture::Fixture;

/// A model that answers feature `i` with `answers[i]`.
fn lookup(answers: &[&str], config: Config) -> Fixture {
    let text: String =
        answers.iter().enumerate().map(|(i, label)| format!("{label} {i}:1\n")).collect();
    Fixture::new(&text, config, |label, key| match key {
        Some(key) if answers[key as usize] == label => 3.0,
        _ => 0.0,
    })
}

fn compared(old: &Fixture, new: &Fixture, data: &[PathBuf]) -> Comparison {
    compare(("last-week", &old.model()), ("today", &new.model()), data, Format::Auto).unwrap()
}

#[test]
fn it_names_the_input_that_differs() {
    let model = |answers, config| lookup(answers, config);
    let base = model(&["cup", "mug"], Config::default());
    for (other, identical, inputs) in [
        (model(&["cup", "mug"], Config::default()), true, &[][..]),
        (model(&["cup", "mug"], Config { seed: 1, ..Config::default() }), true, &[Input::Seed]),
        (
            model(&["cup", "mug"], Config { c: Some(2.0), ..Config::default() }),
            true,
            &[Input::Configuration],
        ),
        (model(&["mug", "cup"], Config::default()), false, &[Input::Data]),
        // The same weights, for other labels.
        (model(&["cup", "pot"], Config::default()), false, &[Input::Data]),
    ] {
        let identity = compared(&base, &other, &[]).identity;
        let found: Vec<_> =
            identity.differences.iter().map(|difference| difference.input).collect();
        assert_eq!((identity.identical, &found[..]), (identical, inputs));
    }
}

#[test]
fn a_week_of_changes() {
    let old = lookup(&["cup", "cup", "mug", "pot", "urn", "pot"], Config::default());
    let config = Config { c: Some(30.0), seed: 7, ..Config::default() };
    let new = lookup(&["cup", "mug", "mug", "<b>jug", "pot", "pot", "<b>jug"], config);
    let rows = [("cup 0:1\n", 40), ("mug 1:1\n", 25), ("cup 1:1\n", 5), ("mug 2:1\n", 15)];
    let rows = rows.into_iter().chain([("<b>jug 3:1\n", 10), ("urn 4:1\n", 2), ("cup 5:1\n", 3)]);
    fs::write(old.path("test.svm"), rows.map(|(row, n)| row.repeat(n)).collect::<String>())
        .unwrap();
    let data = [old.path("test.svm")];
    let comparison = compared(&old, &new, &data);

    let test = comparison.test.as_ref().unwrap();
    assert_eq!((test.fixed_rows, test.broken_rows, test.changed.value), (35, 7, 0.42));
    let alone = evaluate(&new.model(), &data, Format::Auto).unwrap();
    assert_eq!(
        (test.top1.new.value, test.macro_recall.new.value),
        (alone.top1, alone.macro_recall)
    );

    let page = comparison.to_html();
    assert!(page.contains("&lt;b&gt;jug") && !page.contains("<b>") && !page.contains("NaN"));
    insta::with_settings!({ filters => [(r"\b[0-9a-f]{12}\b", "[   hash   ]")] }, {
        insta::assert_snapshot!(comparison);
    });
}

#[test]
fn rows_that_mostly_say_nothing_give_no_verdict() {
    let [old, new] = [["cup", "mug"], ["mug", "cup"]].map(|it| lookup(&it, Config::default()));
    let test = |new: &Fixture, [good, unknown, bad, blank]: [usize; 4]| {
        let rows = [
            ("cup 0:1\n", good),
            ("vase 0:1\n", unknown),
            ("cup 0:x\n", bad),
            ("cup 9:1\n", blank),
        ];
        fs::write(old.path("test.svm"), rows.map(|(row, n)| row.repeat(n)).concat()).unwrap();
        let options = QueryOptions { max_bad_rows: Some(1000), ..Format::Auto.into() };
        compare(("old", &old.model()), ("new", &new.model()), &[old.path("test.svm")], options)
    };
    assert!(test(&old, [90, 6, 4, 0]).unwrap().to_string().contains("were left out: 4"));
    test(&old, [400, 600, 0, 0]).unwrap();
    assert!(test(&new, [20, 40, 40, 0]).unwrap().test.unwrap().why_worse().is_some());
    for (model, rows, says) in [
        (&new, [0, 100, 0, 0], "such as `vase`"),
        (&new, [1, 0, 99, 0], "99 could not be read"),
        (&new, [0, 0, 0, 100], "100 have no feature"),
        (&old, [20, 40, 40, 0], "most of the 100"),
        (&old, [400, 0, 600, 0], "600 could not be read"),
    ] {
        assert!(test(model, rows).unwrap_err().message.contains(says), "{rows:?}");
    }
}

#[test]
fn rows_on_which_both_models_only_guess_give_no_verdict() {
    let [old, new] =
        [["cup", "mug"], ["mug", "cup"]].map(|it| lookup(&it.repeat(2), Config::default()));
    let test = |new: &Fixture, rows: &str, copies: usize| {
        fs::write(old.path("test.svm"), rows.repeat(copies)).unwrap();
        compare(("old", &old.model()), ("new", &new.model()), &[old.path("test.svm")], Format::Auto)
    };
    let (telling, shuffled) = ("cup 0:1\nmug 1:1\n", "cup 0:1\nmug 0:1\ncup 1:1\nmug 1:1\n");
    assert_eq!(test(&old, telling, 500).unwrap().test.unwrap().cannot_tell, None);
    let of_few_rows = test(&new, shuffled, 5).unwrap().test.unwrap().cannot_tell.unwrap();
    assert!(of_few_rows.starts_with("20 test rows cannot rule out"), "{of_few_rows}");
    let comparison = test(&new, shuffled, 500).unwrap();
    assert!(comparison.warnings().count() == 1 && !comparison.test.unwrap().passes);
}

#[test]
fn a_model_that_keeps_the_quotes_of_raw_text_can_be_compared_with_one_that_does_not() {
    let old = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/format-1/text");
    let old = rotamax_model::LocalModel::open(&old, None).unwrap();
    assert!(old.catalogue().options().untyped_cells);
    let table = "label\ttext\n\"27\"\"\"\tred cup\n\"27\"\"\"\tred cup\nb\tblue\n";
    let new = Fixture::new(table, Config::default(), |_, _| 0.0);
    fs::write(new.path("test.tsv"), table).unwrap();
    let data = [new.path("test.tsv")];
    let comparison = compare(("old", &old), ("new", &new.model()), &data, Format::Auto).unwrap();
    assert_eq!(comparison.test.unwrap().rows, 3);
}

#[test]
fn a_large_class_that_is_lost_fails_the_gate_although_no_mean_shows_it() {
    let labels = Vec::from_iter((0..300).map(|class| format!("c{class}")));
    // The first class has the first feature, and another that no test row has.
    let model = |first: &str, spare: &str| {
        let others = labels[1..].iter().map(String::as_str);
        lookup(&Vec::from_iter([first].into_iter().chain(others).chain([spare])), Config::default())
    };
    let (old, gone, collapsed) = (model("c0", "c0"), model("c1", "c1"), model("c1", "c0"));
    let test = |new: &Fixture, rows_of_others: usize, rows: &str| {
        let others = (1..300).map(|class| format!("c{class} {class}:1\n").repeat(rows_of_others));
        fs::write(old.path("test.svm"), String::from_iter(others) + rows).unwrap();
        compared(&old, new, &[old.path("test.svm")]).test.unwrap()
    };
    let first = |rows: usize| "c0 0:1\n".repeat(rows);
    for (new, rows) in [(&gone, 11), (&collapsed, 20)] {
        let test = test(new, 20, &first(rows));
        assert_eq!((test.passes, &test.worse[..]), (false, &["collapsed"][..]));
        assert!(test.why_worse().unwrap().contains(&format!("`c0` (from {rows} to 0 right")));
    }
    assert!(test(&gone, 20, &first(5)).passes, "it was seldom right");
    assert!(!test(&gone, 150, &first(11)).passes, "other classes' rows do not excuse it");
    assert!(test(&collapsed, 20, &first(11)).passes, "one of 300 classes may be that unlucky");
    let twins = first(20) + &"c1 0:1\n".repeat(16);
    assert!(test(&collapsed, 20, &twins).passes, "two classes have the same rows");
}
