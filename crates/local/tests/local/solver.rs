//! Small tables and small exact jobs are solved, and such a model is like any other.

use std::ops::Range;

use rotamax_algorithm::{ClassWeight, Config, DropReason, NewRows};
use rotamax_kernel::mix;
use rotamax_local::{Options, Report};
use rotamax_model::{CompactModel, DEFAULT_PRUNE, LocalModel, Scorer, compact, evaluate};
use rotamax_sources::ReadOptions;

use crate::rows::{Fixture, epochs, exact, synth_text};

/// A number from −1 to 1.
fn draw(row: u64, which: u64) -> f64 {
    (mix(mix(row) + which) % 2001) as f64 / 1000.0 - 1.0
}

/// Forty narrow grades follow from a weighted sum of three numbers and a category.
fn grades(rows: impl Iterator<Item = u64>) -> Fixture {
    grades_without(rows, &[])
}

/// The same rows, in which the cells with these numbers are empty.
fn grades_without(rows: impl Iterator<Item = u64>, missing: &[usize]) -> Fixture {
    let line = |row| {
        let ([a, b, c], kind) = ([0, 1, 2].map(|it| draw(row, it)), mix(row) % 3);
        let grade = (7.0 * (a + b - 0.5 * c + 0.3 * kind as f64) + 18.0).clamp(0.0, 39.0) as u32;
        let mut cells = [a.to_string(), b.to_string(), c.to_string(), format!("k{kind}")];
        missing.iter().for_each(|&it| cells[it].clear());
        format!("{grade},{}\n", cells.join(","))
    };
    Fixture::named("rows.csv", &format!("label,a,b,c,kind\n{}", String::from_iter(rows.map(line))))
}

fn as_table(options: Options) -> Options {
    let read = ReadOptions {
        number_columns: ["a", "b", "c"].map(String::from).to_vec(),
        category_columns: vec!["kind".into()],
        ..ReadOptions::default()
    };
    Options { read, ..options }
}

fn last_top1(report: &Report) -> f64 {
    report.epochs.last().unwrap().validation.unwrap().top1
}

#[test]
fn a_table_is_solved_alike_in_any_order_and_its_epochs_pass_an_audit() {
    let (fixture, new) = (grades(0..1500), grades(10_000..12_000));
    let validated = |options| Options { validation: new.data.to_vec(), ..as_table(options) };
    let kept = Options { keep_epochs: Some(fixture.path("kept")), ..fixture.saving("model") };
    let solved = fixture.train(&Config::default(), &validated(kept)).unwrap();
    let by_steps = fixture.train(&epochs(11), &validated(Options::default())).unwrap();
    assert!(solved.findings.solver_passes.is_some() && by_steps.findings.solver_passes.is_none());
    let (top1, by_steps) = (last_top1(&solved), last_top1(&by_steps));
    assert!(top1 > by_steps + 0.2, "{top1} against {by_steps}");
    let folder = LocalModel::open(&fixture.path("model"), None).unwrap();
    compact(&(&folder as &dyn Scorer), DEFAULT_PRUNE, &fixture.path("compact")).unwrap();
    let file = CompactModel::open(&fixture.path("compact")).unwrap();
    assert!((evaluate(&file, &new.data, Default::default()).unwrap().top1 - top1).abs() < 0.003);
    fixture.assert_passes_audit("model", None);
    fixture.assert_passes_audit("kept/epoch-2", None);

    let reference = as_table(Options { reference: true, ..Options::default() });
    let reversed = grades((0..1500).rev()).train(&Config::default(), &reference).unwrap();
    assert_eq!(reversed.fingerprint, solved.fingerprint);
}

#[test]
fn a_solved_table_is_no_worse_than_a_guess_on_rows_that_lack_cells() {
    let fixture = grades(0..1500);
    fixture.train(&Config::default(), &as_table(fixture.saving("model"))).unwrap();
    let folder = LocalModel::open(&fixture.path("model"), None).unwrap();
    compact(&(&folder as &dyn Scorer), DEFAULT_PRUNE, &fixture.path("compact")).unwrap();
    let file = CompactModel::open(&fixture.path("compact")).unwrap();
    // The classes' frequencies alone give a loss of 3.3.
    for (missing, most_loss) in [(&[0][..], 3.0), (&[2], 2.5), (&[3], 2.3), (&[1, 2, 3], 3.3)] {
        let new = grades_without(10_000..12_000, missing);
        for model in [&folder as &dyn Scorer, &file] {
            let loss = evaluate(model, &new.data, Default::default()).unwrap().log_loss;
            assert!(loss < most_loss, "{loss} without {missing:?}");
        }
    }
}

#[test]
fn steps_never_go_on_from_a_solved_table() {
    let (old, fixture) = (grades(0..1000), grades(0..1100));
    old.train(&Config::default(), &as_table(old.saving("model"))).unwrap();
    let warm = as_table(Options { warm_start: Some(old.path("model")), ..fixture.saving("model") });
    for config in [epochs(3), exact(3)] {
        let report = fixture.train(&config, &warm).unwrap();
        assert_eq!(report.findings.dropped_parent, Some(DropReason::SolvedParent));
        fixture.assert_passes_audit("model", Some(old.path("model")));
        let cold = fixture.train(&config, &as_table(Options::default())).unwrap();
        assert_eq!(report.epochs.last().unwrap().loss, cold.epochs.last().unwrap().loss);
    }
    let adding = Config { new_rows: Some(NewRows::Add), ..Config::default() };
    let refusal = grades(1000..1100).train(&adding, &warm).unwrap_err().to_string();
    assert!(refusal.contains("--new-rows replace"), "{refusal}");
}

#[test]
fn a_warm_start_of_a_solved_table_is_as_good_as_a_cold_start() {
    let (old, fixture, new) = (grades(0..1000), grades(0..1100), grades(10_000..12_000));
    let config = Config { class_weight: ClassWeight::Balanced, ..Config::default() };
    old.train(&config, &as_table(old.saving("model"))).unwrap();
    let options = as_table(Options { validation: new.data.to_vec(), ..fixture.saving("model") });
    let cold = fixture.train(&config, &options).unwrap();
    let warm = fixture.train(&config, &Options { warm_start: Some(old.path("model")), ..options });
    assert_eq!(last_top1(&warm.unwrap()), last_top1(&cold));
    fixture.assert_passes_audit("model", Some(old.path("model")));
}

/// Eight readings share a level that is far larger than what tells the class. Their units differ.
fn readings(rows: Range<u64>, classes: u64) -> Fixture {
    let line = |row: u64| {
        let cell = |column: u64| {
            let signal = draw(row % classes, 100 + column) + 0.4 * draw(row, column);
            let unit = [1.0, 3.0, 0.5, 2000.0][column as usize % 4];
            format!(" {}:{}", column + 1, unit * (60.0 * draw(row, 99) + signal) as f32)
        };
        format!("{}{}\n", row % classes, String::from_iter((0..8).map(cell)))
    };
    Fixture::of(&String::from_iter(rows.map(line)))
}

#[test]
fn the_exact_recipe_reaches_its_optimum_on_correlated_columns() {
    let fixture = readings(0..2000, 20);
    let objective = |config: Config| {
        let report = fixture.train(&Config { c: Some(1.0), ..config }, &fixture.saving("model"));
        let model = LocalModel::open(&fixture.path("model"), None).unwrap();
        (evaluate(&model, &fixture.data, Default::default()).unwrap(), report.unwrap())
    };
    let (by_steps, _) = objective(exact(100));
    let (solved, report) = objective(Config { exact: true, ..Config::default() });
    assert!(solved.objective < 0.5 * by_steps.objective && solved.top1 > 0.97, "{solved:?}");
    assert!(report.findings.distance_from_optimum.unwrap() < 1e-4);
    assert!((report.epochs[9].loss / solved.log_loss - 1.0).abs() < 0.01);
    fixture.assert_passes_audit("model", None);
}

#[test]
fn an_exact_job_that_is_not_solved_warns_if_it_ends_far_from_its_optimum() {
    let warns = |fixture: Fixture, config| {
        let report = fixture.train(&config, &Options::default()).unwrap();
        assert!(report.findings.solver_passes.is_none());
        assert!(report.findings.distance_from_optimum.is_some());
        report.findings.warning().is_some_and(|it| it.contains("far from its optimum"))
    };
    let usual = Config { exact: true, c: Some(1.0), ..Config::default() };
    assert!(warns(readings(0..2000, 200), usual.clone()));
    assert!(warns(readings(0..20_000, 200), usual));
    for rows in [2000, 20_000] {
        assert!(!warns(
            Fixture::of(&synth_text(rows, 700, 200)),
            Config { c: Some(1.0), ..exact(30) }
        ));
    }
}
