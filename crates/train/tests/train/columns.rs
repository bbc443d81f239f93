//! Columns on a far larger scale than the rest neither drown the others nor change any promise.

use std::fmt::Write;

use rotamax_algorithm::Config;
use rotamax_base::{Buffer, ErrorKind};
use rotamax_data::ingest;
use rotamax_kernel::mix;
use rotamax_model::{Folder, LocalModel, evaluate};
use rotamax_train::{Options, Sample};

use crate::{
    audit,
    rows::{Bench, epochs, synth_text},
    same_bits::{assert_handing_on_changes_nothing, train_every_way},
};

/// Makes a row's further (index, value) pairs from its class and a draw that is uniform in [0, 1).
type Extra = fn(f64, f64) -> Vec<(u32, f64)>;

const NONE: Extra = |_, _| vec![];
const PRICE: Extra = |class, draw| vec![(1001, 10.0 + class + 100.0 * draw)];
const HEAVY_TAIL: Extra = |_, draw| vec![(1001, 10.0 / (1.0 - draw))];
const YEAR: Extra = |class, draw| vec![(1001, 2000.0 + class % 5.0 + 3.0 * draw)];
const SPARSE: Extra = |_, draw| Vec::from_iter((draw < 0.1).then_some((1001, 1e5 * (0.1 + draw))));
const MANY: Extra = |_, draw| vec![(1001 + (draw * 100.0) as u32, 500.0)];
/// So many, and so rare, that the summary's sample misses some.
const RARE: Extra = |_, draw| vec![(1001 + (draw * 1e4) as u32, 500.0)];
/// A column that a few rows lack, and a sparse one.
const MIXED: Extra = |class, draw| {
    let price = (draw > 0.05).then_some((1001, 300.0 + class + 100.0 * draw));
    price.into_iter().chain(SPARSE(class, draw).into_iter().map(|(_, x)| (1002, x))).collect()
};

/// Unit-length words, and more columns beside them.
fn beside_words(extra: Extra, features: u32) -> Bench {
    Bench::of(&widened(&synth_text(3000, features, 40), extra))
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

/// Of the saved model, on the rows as they are in the file.
fn objective(bench: &Bench, config: &Config, options: &Options) -> f64 {
    bench.train(config, options).unwrap();
    let model = LocalModel::open(options.out.as_ref().unwrap(), None).unwrap();
    evaluate(&model, &bench.data, Default::default()).unwrap().objective
}

/// Its weights could all be zero, so a further column can only lower the optimum.
#[test]
fn a_large_column_does_no_harm() {
    for c in [None, Some(1.0)] {
        let reached = |extra| {
            let bench = beside_words(extra, 700);
            objective(&bench, &Config { c, ..epochs(10) }, &bench.saving("model"))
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
        let bench = beside_words(extra, 700);
        objective(&bench, &Config { c: Some(1.0), ..epochs(30) }, &bench.saving("model"))
    });
    assert!(with < 0.85 * without, "{with} against {without}");
}

/// With few features the faster kernels hold counts, which the smaller `C` makes overflow.
#[test]
fn the_bits_are_the_references_and_pinned() {
    let bench = beside_words(MIXED, 100);
    let found = [None, Some(0.1)]
        .map(|c| train_every_way(&bench, &Config { c, block_width: Some(16), ..epochs(10) }));
    assert_eq!(found, ["474f99aecdf5", "e9f1998bd362"]);
    assert_handing_on_changes_nothing(&bench);
}

#[test]
fn a_warm_start_keeps_the_parents_units_and_passes_its_audit() {
    // This week's column is wider and elsewhere, so it gets another centre and another factor.
    let (last_week, bench) = (beside_words(YEAR, 700), beside_words(PRICE, 700));
    last_week.train(&epochs(5), &last_week.saving("model")).unwrap();
    let parent = last_week.path("model");
    let keep_epochs = Some(bench.path("kept"));
    let warm = Options { warm_start: Some(parent.clone()), keep_epochs, ..bench.saving("model") };
    bench.train(&epochs(1), &warm).unwrap();

    let [old, new] = [parent.clone(), bench.path("kept/epoch-1")].map(|path| {
        let folder = Folder::open(&path).unwrap();
        let feature = folder.catalogue().feature_of(1001).unwrap();
        let weights = folder.class_block(0, Buffer::zeroed(0)).unwrap().row(feature).to_vec();
        (folder.catalogue().stats().columns[0].factor, weights)
    });
    assert!(old.0 > 4.0 * new.0 && old.1.iter().any(|weight| weight.abs() > 0.1));
    assert!(old.1.iter().zip(&new.1).all(|(a, b)| (a - b).abs() < 0.01), "{old:?} {new:?}");
    audit::run(&bench, "model", Sample::All, Some(&parent)).unwrap();
}

#[test]
fn recipe_1_is_followed_where_its_bits_are_the_same_and_refused_elsewhere() {
    let (plain, first) = (beside_words(NONE, 700), Config { recipe: 1, ..epochs(2) });
    let report = plain.train(&first, &plain.saving("model")).unwrap();
    assert_eq!(
        report.fingerprint,
        plain.train(&epochs(2), &Options::default()).unwrap().fingerprint
    );
    audit::run(&plain, "model", Sample::All, None).unwrap();
    // As recipe 1 had it. It covers the catalogue's bytes, so that recipe's models can be read.
    assert_eq!(ingest(&plain.data, &Default::default()).unwrap().hash().short(), "b6eec3ce7b36");

    let refusal = beside_words(PRICE, 700).train(&first, &Options::default()).unwrap_err();
    assert!(refusal.kind == ErrorKind::BadInput && refusal.message.contains("recipe 1"));
}

#[test]
fn rare_columns_that_the_sample_misses_are_found_by_their_neighbours() {
    let bench = Bench::of(&widened(&synth_text(30_000, 700, 40), RARE));
    let data = ingest(&bench.data, &Default::default()).unwrap();
    let (keys, columns) = (data.catalogue().feature_keys(), &data.catalogue().stats().columns);
    assert!(columns.iter().all(|column| keys[column.feature as usize] > 1000));
    assert!(columns.len() + 5 >= keys.iter().filter(|&&key| key > 1000).count());
}

#[test]
fn even_data_is_left_alone() {
    let flag: Extra = |_, draw| Vec::from_iter((draw < 0.01).then_some((1001, 1.0)));
    let one_typo: Extra = |_, draw| Vec::from_iter((draw < 0.001).then_some((1001, 1e6)));
    // Every row of this has every column, and none is centred on zero.
    let dense = Bench::of(&synth_text(500, 11, 5));
    for bench in [beside_words(flag, 700), beside_words(one_typo, 700), dense] {
        assert_eq!(
            ingest(&bench.data, &Default::default()).unwrap().catalogue().stats().columns,
            []
        );
    }
}
