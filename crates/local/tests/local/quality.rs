//! The default recipe against the exact one, on rows that neither has seen.

use rotamax_algorithm::{ClassWeight, Config};
use rotamax_kernel::mix;
use rotamax_local::Options;
use rotamax_model::{Answers, Batches, Folder, LocalModel, Metrics, Scorer};
use rotamax_sources::Format;

use crate::rows::{Fixture, class_block, epochs, exact, synth_text};

/// Trains on the first two thirds of the lines. Returns the figures on the rest, and the size of
/// the weights in bytes.
fn run(text: &str, config: &Config) -> (Metrics, u64) {
    let lines = Vec::from_iter(text.lines());
    let (train, test) = lines.split_at(lines.len() * 2 / 3);
    run_on(train, test, config)
}

fn run_on(train: &[&str], test: &[&str], config: &Config) -> (Metrics, u64) {
    let (train, test) = (Fixture::of(&train.join("\n")), Fixture::of(&test.join("\n")));
    let options = Options { validation: test.data.to_vec(), ..train.saving("model") };
    let metrics = train.train(config, &options).unwrap().epochs.pop().unwrap().validation.unwrap();
    let folder = Folder::open(&train.path("model")).unwrap();
    let blocks = &folder.manifest().class_blocks;
    let calibration = |index| class_block(&folder, index).calibration();
    assert!((0..blocks.len() as u32).all(|index| calibration(index) == calibration(0)));
    (metrics, blocks.iter().map(|block| block.bytes).sum())
}

#[track_caller]
fn assert_as_good(default: Metrics, exact: Metrics) {
    let is_as_good = default.top1 >= exact.top1 - 0.003
        && default.macro_recall >= exact.macro_recall
        && default.log_loss <= 1.03 * exact.log_loss;
    assert!(is_as_good, "{default:?} against {exact:?}");
}

/// Roughly normal, with a mean of 0 and a variance of 1.
pub fn normal(key: u64) -> f64 {
    (0..4).map(|i| (mix(key) >> (16 * i) & 0xffff) as f64 / 65_536.0 - 0.5).sum::<f64>()
        * 3_f64.sqrt()
}

#[test]
fn sparse_rows_give_a_better_and_smaller_model_even_with_split_laps() {
    let text = synth_text(45_000, 20_000, 600);
    let (exact, exact_bytes) = run(&text, &exact(10));
    for config in [epochs(10), Config { part_rows: Some(3000), ..epochs(10) }] {
        let (default, bytes) = run(&text, &config);
        assert_as_good(default, exact);
        assert!(bytes < exact_bytes / 3, "{bytes} against {exact_bytes}");
    }
}

#[test]
fn answers_given_over_nine_tenths_are_right_as_often_as_they_say() {
    // One label in forty is wrong, whatever the row. No temperature can express that.
    let text = synth_text(290_000, 3000, 100);
    let relabel = |(row, line): (usize, &str)| match mix(row as u64) % 40 {
        0 => format!("{} {}", mix(!row as u64) % 100, line.split_once(' ').unwrap().1),
        _ => line.to_owned(),
    };
    let lines = Vec::from_iter(text.lines().enumerate().map(relabel));
    let (train, test) = lines.split_at(260_000);
    let (train, test) = (Fixture::of(&train.join("\n")), Fixture::of(&test.join("\n")));

    // The seed chooses the held-out rows, and their luck moves one model's gap by about a point.
    let models = [0, 1, 2, 3, 4].map(|seed| {
        let name = format!("model-{seed}");
        train.train(&Config { seed, ..Config::default() }, &train.saving(&name)).unwrap();
        LocalModel::open(&train.path(&name), None).unwrap()
    });
    let gaps = models.each_ref().map(|model| {
        let (mut rows, mut right, mut expected) = (0.0, 0.0, 0.0);
        let batches = Batches::open(&test.data, Format::Auto, model.catalogue()).unwrap();
        let mut answers = Answers::new(model, batches, 100);
        while let Some(answer) = answers.next_answer().unwrap() {
            let best = answer.partial.best().iter();
            let probabilities = Vec::from_iter(best.map(|&it| answer.partial.probability(it)));
            assert!((probabilities.iter().sum::<f64>() - 1.0).abs() < 1e-5);
            assert!(probabilities.is_sorted_by(|a, b| a >= b));
            if probabilities[0] > 0.9 {
                rows += 1.0;
                right += f64::from(u8::from(answer.is_in_top(1)));
                expected += probabilities[0];
            }
        }
        assert!(rows > 6000.0, "only {rows} answers were given over nine tenths");
        (right - expected) / rows
    });
    let mean = gaps.iter().sum::<f64>() / gaps.len() as f64;
    assert!(mean.abs() < 0.01 && gaps.iter().all(|gap| gap.abs() < 0.025), "{gaps:?}");

    // Python's `predict_proba` takes the softmax of the logits.
    let model = &models[0];
    let mut batches = Batches::open(&test.data, Format::Auto, model.catalogue()).unwrap();
    let queries = batches.next_batch(1 << 20, 1).unwrap().unwrap().queries;
    let mut logits = vec![0.0; 100 * queries.len()];
    model.fill_logits(&queries, &mut logits).unwrap();
    for (partial, logits) in model.score(&queries, 1).unwrap().iter().zip(logits.chunks(100)) {
        let (best, odds) = (partial.best()[0], |logit: &f32| f64::from(*logit).exp());
        let softmax = odds(&logits[best.class as usize]) / logits.iter().map(odds).sum::<f64>();
        assert!((softmax - partial.probability(best)).abs() < 1e-4);
    }
}

/// Half of the features are negative, so hints need the smallest weights too.
#[test]
fn sparse_signed_rows_lose_nothing() {
    let flip = |pair: &str| match pair.split_once(':') {
        Some((index, value)) if mix(index.parse().unwrap()) & 1 == 0 => format!("{index}:-{value}"),
        _ => pair.to_owned(),
    };
    let line = |line: &str| Vec::from_iter(line.split(' ').map(flip)).join(" ") + "\n";
    let text = String::from_iter(synth_text(30_000, 20_000, 400).lines().map(line));
    assert_as_good(run(&text, &epochs(10)).0, run(&text, &exact(10)).0);
}

#[test]
fn dense_signed_rows_with_one_class_in_half_of_them_lose_nothing() {
    let row = |row: u64| {
        let class = if row.is_multiple_of(2) { 0 } else { mix(row) % 100 };
        let value = |column| 0.5 * normal(class << 8 | column) + normal((row + 100) << 8 | column);
        let pairs = (1..=32).map(|column| format!(" {column}:{:.3}", value(column)));
        format!("{class}{}\n", String::from_iter(pairs))
    };
    let text = String::from_iter((0..30_000).map(row));
    assert_as_good(run(&text, &epochs(10)).0, run(&text, &exact(10)).0);
}

/// A model of so few noisy rows is far too sure of itself, by an amount that no fixed number suits.
#[test]
fn a_thousand_noisy_rows_get_their_own_calibration() {
    let row = |row: u64| {
        let class = mix(row) % 20;
        let value = |column| 0.3 * normal(class << 8 | column) + normal((row + 100) << 8 | column);
        let pairs = (1..=30).map(|column| format!(" {column}:{:.3}", value(column)));
        format!("{class}{}\n", String::from_iter(pairs))
    };
    let text = String::from_iter((0..1500).map(row));
    let [default, exact] = [epochs(10), exact(10)].map(|config| run(&text, &config).0);
    assert!(default.log_loss < exact.log_loss, "{default:?} against {exact:?}");
}

/// The classes are Gaussian with equal variances, so with balanced weights the best model is known:
/// its weights are the classes' means.
#[test]
fn two_rare_classes_with_balanced_weights_are_learnt_as_well_as_the_others() {
    let row = |class: u64, row: u64| {
        let value = |column| 0.5 * normal(class << 8 | column) + normal((row + 100) << 8 | column);
        Vec::from_iter((1..=20).map(value))
    };
    let text = |rows: &[(u64, Vec<f64>)]| {
        String::from_iter(rows.iter().map(|(class, values)| {
            let pairs = (1..).zip(values).map(|(column, value)| format!(" {column}:{value:.3}"));
            format!("{class}{}\n", String::from_iter(pairs))
        }))
    };
    // Classes 0 and 1 have 0.2% of the rows each.
    let class_of = |number: u64| if number % 500 < 2 { number % 500 } else { 2 + number % 3 };
    let train = Vec::from_iter((0..100_000).map(|n| (class_of(n), row(class_of(n), n))));
    let test = Vec::from_iter((100_000..105_000).map(|n| (n % 5, row(n % 5, n))));
    let best_loss = |(class, values): &(u64, Vec<f64>)| {
        let likelihood = |class: u64| {
            let distance = |(column, x): (u64, &f64)| x - 0.5 * normal(class << 8 | column);
            (-0.5 * (1..).zip(values).map(distance).map(|d| d * d).sum::<f64>()).exp()
        };
        ((0..5).map(likelihood).sum::<f64>() / likelihood(*class)).ln()
    };
    let best = test.iter().map(best_loss).sum::<f64>() / test.len() as f64;

    let (train, test) = (Fixture::of(&text(&train)), Fixture::of(&text(&test)));
    let config = Config { c: Some(1.0), class_weight: ClassWeight::Balanced, ..exact(10) };
    let options = Options { validation: test.data.to_vec(), ..Options::default() };
    let found = train.train(&config, &options).unwrap().epochs.pop().unwrap().validation.unwrap();
    assert!(found.log_loss < 1.15 * best, "{} against {best}", found.log_loss);
}

#[test]
fn the_units_of_the_weights_do_not_matter() {
    let text = synth_text(6000, 3000, 100);
    let labels = text.lines().filter_map(|line| line.split(' ').next());
    let tiny = labels.map(|label| (label.to_owned(), 0.001)).collect();
    let [usual, tiny] = [epochs(5), Config { label_weights: tiny, ..epochs(5) }]
        .map(|config| run(&text, &config).0);
    assert!((usual.top1 - tiny.top1).abs() < 0.01, "{usual:?} against {tiny:?}");
}

#[test]
fn repeating_every_row_costs_neither_accuracy_nor_calibration() {
    let text = synth_text(16_000, 20_000, 300);
    let lines = Vec::from_iter(text.lines());
    let (train, test) = lines.split_at(6000);
    let (once, _) = run_on(train, test, &Config::default());
    for copies in [2, 3, 10] {
        let (repeated, _) = run_on(&train.repeat(copies), test, &Config::default());
        let is_as_good =
            repeated.top1 > once.top1 - 0.01 && repeated.log_loss < 1.03 * once.log_loss;
        assert!(is_as_good, "{copies} copies: {repeated:?} against {once:?}");
    }
}

#[test]
fn balancing_a_long_tail_of_tiny_classes_gains_macro_recall_and_costs_little_top1() {
    // Half of the classes are merged into five, so those have many rows of many kinds.
    let merge = |line: &str| {
        let (class, rest) = line.split_once(' ').unwrap();
        let class: u32 = class.parse().unwrap();
        format!("{} {rest}", if class.is_multiple_of(2) { class % 10 } else { class })
    };
    let text = Vec::from_iter(synth_text(30_000, 20_000, 4000).lines().map(merge)).join("\n");
    let (usual, _) = run(&text, &epochs(10));
    let (balanced, _) = run(&text, &Config { class_weight: ClassWeight::Balanced, ..epochs(10) });
    let is_worth_it =
        balanced.macro_recall > usual.macro_recall + 0.02 && balanced.top1 > usual.top1 - 0.03;
    assert!(is_worth_it, "{balanced:?} against {usual:?}");
}

#[test]
fn oversampling_some_rows_does_not_keep_the_others_from_being_learnt() {
    let text = synth_text(16_000, 20_000, 300);
    let lines = Vec::from_iter(text.lines());
    let (train, test) = lines.split_at(6000);
    let [once, oversampled] = [train, &[train, &train[..600].repeat(20)].concat()]
        .map(|rows| run_on(rows, test, &Config::default()).0);
    assert!(oversampled.top1 > once.top1 - 0.03, "{oversampled:?} against {once:?}");
}

#[test]
fn classes_that_are_added_once_to_repeated_rows_are_learnt() {
    let text = synth_text(16_000, 20_000, 300);
    let lines = Vec::from_iter(text.lines());
    let is_new = |line: &&str| line.split(' ').next().unwrap().parse::<u32>().unwrap() % 20 == 7;
    let (new, old): (Vec<_>, Vec<_>) = lines[..6000].iter().copied().partition(is_new);
    let (on_new_rows, _) = run_on(&[&new[..], &old.repeat(20)].concat(), &new, &Config::default());
    assert!(new.len() < 600 && on_new_rows.top1 > 0.9, "{} rows: {on_new_rows:?}", new.len());
}
