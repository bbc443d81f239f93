//! Columns on a far larger scale than the rest neither drown the others nor change any promise.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_base::ErrorKind;
use rotamax_ingest::ingest;
use rotamax_kernel::mix;
use rotamax_local::{Options, Sample};
use rotamax_model::{Folder, LocalModel, evaluate};

use crate::{
    audit,
    laps::assert_interruptions_change_nothing,
    rows::{Fixture, epochs, exact, synth_text, weights},
    same_bits::train_every_way,
};

/// Makes a row's further (index, value) pairs from its class and a draw that is uniform in [0, 1).
type Extra = fn(f64, f64) -> Vec<(u32, f64)>;

const NONE: Extra = |_, _| vec![];
const PRICE: Extra = |class, draw| vec![(1001, 10.0 + class + 100.0 * draw)];
const HEAVY_TAIL: Extra = |_, draw| vec![(1001, 10.0 / (1.0 - draw))];
const YEAR: Extra = |class, draw| vec![(1001, 2000.0 + class % 5.0 + 3.0 * draw)];
const SPARSE: Extra = |_, draw| Vec::from_iter((draw < 0.1).then_some((1001, 1e5 * (0.1 + draw))));
const MANY: Extra = |_, draw| vec![(1001 + (draw * 100.0) as u32, 500.0)];
/// Columns that are so many, and so rare, that the summary's sample misses some.
const RARE: Extra = |_, draw| vec![(1001 + (draw * 1e4) as u32, 500.0)];
/// A column that a few rows lack, and a sparse one.
const MIXED: Extra = |class, draw| {
    let price = (draw > 0.05).then_some((1001, 300.0 + class + 100.0 * draw));
    price.into_iter().chain(SPARSE(class, draw).into_iter().map(|(_, x)| (1002, x))).collect()
};

/// Unit-length words, and more columns beside them.
fn beside_words(extra: Extra, features: u32) -> Fixture {
    Fixture::of(&widened(&synth_text(3000, features, 40), extra))
}

fn widened(words: &str, extra: Extra) -> String {
    let mut text = String::new();
    for (row, line) in (0..).zip(words.lines()) {
        let class = line.split(' ').next().unwrap().parse().unwrap();
        text += line;
        for (index, value) in extra(class, (mix(row) >> 11) as f64 / (1_u64 << 53) as f64) {
            write!(text, " {index}:{value}").unwrap();
        }
        text.push('\n');
    }
    text
}

/// Measures the saved model on the rows as they are in the file.
fn objective(fixture: &Fixture, config: &Config, options: &Options) -> f64 {
    fixture.train(config, options).unwrap();
    let model = LocalModel::open(options.out.as_ref().unwrap(), None).unwrap();
    evaluate(&model, &fixture.data, Default::default()).unwrap().objective
}

/// A further column can only lower the optimum, because its weights could all be zero.
#[test]
fn a_large_column_does_no_harm() {
    for c in [None, Some(1.0)] {
        let reached = |extra| {
            let fixture = beside_words(extra, 700);
            objective(&fixture, &Config { c, ..exact(10) }, &fixture.saving("model"))
        };
        let without = reached(NONE);
        for (kind, extra) in [PRICE, HEAVY_TAIL, YEAR, SPARSE, MANY, MIXED].into_iter().enumerate()
        {
            let with = reached(extra);
            assert!(with < 1.02 * without, "kind {kind}, C = {c:?}: {with} against {without}");
        }
    }
}

#[test]
fn a_column_far_from_zero_is_learnt_from() {
    let [without, with] = [NONE, YEAR].map(|extra| {
        let fixture = beside_words(extra, 700);
        objective(&fixture, &Config { c: Some(1.0), ..exact(30) }, &fixture.saving("model"))
    });
    assert!(with < 0.85 * without, "{with} against {without}");
}

#[test]
fn the_bits_are_the_references_and_pinned() {
    let fixture = beside_words(MIXED, 100);
    let found = [None, Some(0.1)]
        .map(|c| train_every_way(&fixture, &Config { c, part_rows: Some(500), ..epochs(10) }));
    assert_eq!(found, ["2bc9ac6156a1", "7f6883593e68"]);
    assert_interruptions_change_nothing(&fixture, &epochs(3));
}

#[test]
fn a_warm_start_keeps_the_parents_units_and_passes_its_audit() {
    // This week's column is wider and elsewhere, so it gets another centre and another factor.
    let wider: Extra = |class, draw| vec![(1001, 1940.0 + class + 100.0 * draw)];
    let (last_week, fixture) = (beside_words(YEAR, 700), beside_words(wider, 700));
    last_week.train(&exact(5), &last_week.saving("model")).unwrap();
    let parent = last_week.path("model");
    let keep_epochs = Some(fixture.path("kept"));
    let warm = Options { warm_start: Some(parent.clone()), keep_epochs, ..fixture.saving("model") };
    fixture.train(&exact(1), &warm).unwrap();

    let [old, new] = [parent.clone(), fixture.path("kept/epoch-1")].map(|path| {
        let folder = Folder::open(&path).unwrap();
        let (all, labels) = (weights(&path), folder.catalogue().labels());
        let of_column = |label: &String| all.get(&(label.clone(), 1001)).copied().unwrap_or(0.0);
        let weights = Vec::from_iter(labels.iter().map(of_column));
        (folder.catalogue().stats().columns[0].factor, weights)
    });
    assert!(old.0 > 4.0 * new.0 && old.1.iter().any(|weight| weight.abs() > 0.1));
    assert!(old.1.iter().zip(&new.1).all(|(a, b)| (a - b).abs() < 0.01), "{old:?} {new:?}");
    audit::run(&fixture, "model", Sample::All, Some(&parent)).unwrap();

    // This column has changed so much that it is not inherited.
    let changed = beside_words(PRICE, 700);
    let warm = Options { warm_start: Some(parent.clone()), ..changed.saving("model") };
    changed.train(&exact(1), &warm).unwrap();
    audit::run(&changed, "model", Sample::All, Some(&parent)).unwrap();
}

#[test]
fn an_older_recipe_is_refused_with_the_version_that_has_it() {
    let config = Config { recipe: 2, ..epochs(2) };
    let refusal = beside_words(NONE, 700).train(&config, &Options::default()).unwrap_err();
    assert!(refusal.kind == ErrorKind::BadInput && refusal.message.contains("655cc66"));
}

/// The default recipe has no objective that a column must lower, so this goes by the log-loss.
#[test]
fn the_default_recipe_learns_from_large_columns_and_is_not_harmed_by_them() {
    let loss = |extra| {
        let fixture = Fixture::of(&widened(&synth_text(6000, 700, 40), extra));
        let text = std::fs::read_to_string(&fixture.data[0]).unwrap();
        let lines = Vec::from_iter(text.lines());
        let (train, test) =
            (Fixture::of(&lines[..3000].join("\n")), Fixture::of(&lines[3000..].join("\n")));
        let options = Options { validation: test.data.to_vec(), ..Options::default() };
        train.train(&epochs(10), &options).unwrap().epochs[9].validation.unwrap().log_loss
    };
    let without = loss(NONE);
    for (kind, extra) in [PRICE, HEAVY_TAIL, SPARSE, MIXED].into_iter().enumerate() {
        assert!(loss(extra) < 1.05 * without, "kind {kind}: {} against {without}", loss(extra));
    }
    // A hundred columns of noise cost some loss even as plain flags. Their scale must add none.
    let as_flags = loss(|_, draw| vec![(1001 + (draw * 100.0) as u32, 1.0)]);
    assert!(loss(MANY) < as_flags, "{} against {as_flags}", loss(MANY));
    assert!(loss(YEAR) < 0.95 * without, "{} against {without}", loss(YEAR));
}

#[test]
fn rare_columns_that_the_sample_misses_are_found_by_their_neighbours() {
    let fixture = Fixture::of(&widened(&synth_text(30_000, 700, 40), RARE));
    let data = ingest(&fixture.data, &Default::default()).unwrap();
    let (keys, columns) = (data.catalogue().feature_keys(), &data.catalogue().stats().columns);
    assert!(columns.iter().all(|column| keys[column.feature as usize] > 1000));
    assert!(columns.len() + 5 >= keys.iter().filter(|&&key| key > 1000).count());
}

/// The rows are normalised after the column is added. It is tiny in most of them, and only those are
/// sampled.
#[test]
fn a_column_that_is_large_in_many_rows_of_length_one_is_left_alone() {
    let line = |row: u64| {
        let last = if row % 5 < 2 { 0.6 } else { 1e-4 * (1 + row) as f64 / 3000.0 };
        let word = ((1.0 - last * last) / 2.0_f64).sqrt();
        format!("{} {}:{word} {}:{word} 99:{last}\n", row % 3, row % 30, 30 + mix(row) % 30)
    };
    let fixture = Fixture::of(&String::from_iter((0..3000).map(line)));
    assert_eq!(ingest(&fixture.data, &Default::default()).unwrap().catalogue().stats().columns, []);
}

#[test]
fn even_data_is_left_alone() {
    let flag: Extra = |_, draw| Vec::from_iter((draw < 0.01).then_some((1001, 1.0)));
    let one_typo: Extra = |_, draw| Vec::from_iter((draw < 0.001).then_some((1001, 1e6)));
    // Every row of this has every column, and none is centred on zero.
    let dense = Fixture::of(&synth_text(500, 11, 5));
    for fixture in [beside_words(flag, 700), beside_words(one_typo, 700), dense] {
        assert_eq!(
            ingest(&fixture.data, &Default::default()).unwrap().catalogue().stats().columns,
            []
        );
    }
}
