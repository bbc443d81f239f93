//! Vector columns, alone and beside text. The vectors are drawn round a known mean for each class.

use std::{fmt::Write, ops::Range};

use rotamax_algorithm::{Config, NewRows};
use rotamax_kernel::mix;
use rotamax_local::{Options, Sample};
use rotamax_model::{Folder, Metrics};
use rotamax_sources::{Format, ReadOptions};

use crate::{
    laps::assert_interruptions_change_nothing_in,
    quality::normal,
    rows::{Fixture, class_block, epochs, exact},
    same_bits::{machines, train_every_way},
};

const LENGTH: u64 = 20;

/// Classes come in families of eight, whose means are alike.
fn mean(class: u64, place: u64) -> f64 {
    0.8 * normal(mix(class / 8) + place) + 0.5 * normal(mix(!class) + place)
}

/// A row's class, and its vector before the numbers are mixed.
fn draw(row: u64, classes: u64) -> (u64, Vec<f64>) {
    let class = mix(row) % classes;
    (class, (0..LENGTH).map(|i| mean(class, i) + normal(mix(mix(row)) + i)).collect())
}

/// `title` has two of its class's words, which other classes share. `photo` is the row's vector, with
/// its numbers correlated, uneven and far from zero. `rare` is the same in a third of the rows, and
/// missing in the others. `noise` and `babble` say nothing.
fn table(rows: impl Iterator<Item = u64>, classes: u64) -> Fixture {
    let mut text = "label,title,babble,photo,rare,noise\n".to_owned();
    for row in rows {
        let (class, vector) = draw(row, classes);
        let random = |which: u64| mix(mix(!row) + which);
        let [a, b] = [0, 1].map(|word| mix(class * 6 + random(word) % 6) % classes);
        let mixed = |i: usize| 40.0 + (1 + i * i) as f64 * (vector[i] + vector[i / 4]);
        let photo = format!("\"{:.2?}\"", Vec::from_iter((0..vector.len()).map(mixed)));
        let rare = if row % 3 == 0 { &photo } else { "" };
        let (babble, noise) = (random(2) % 500, [3, 4, 5, 6, 7].map(|it| normal(random(it))));
        writeln!(text, "{class},w{a} w{b},w{babble},{photo},{rare},\"{noise:.2?}\"").unwrap();
    }
    Fixture::of(&text)
}

fn reading(columns: &str) -> ReadOptions {
    let names = columns.split(' ').map(String::from);
    let (text_columns, vector_columns) = names.partition(|it| it == "title" || it == "babble");
    ReadOptions { format: Format::Csv, text_columns, vector_columns, ..ReadOptions::default() }
}

const TEST_ROWS: Range<u64> = 1_000_000..1_004_000;

/// Training rows and test rows.
struct Split(Fixture, Fixture);

impl Split {
    fn new(rows: u64, classes: u64) -> Self {
        Self(table(0..rows, classes), table(TEST_ROWS, classes))
    }

    fn options(&self, columns: &str) -> Options {
        Options {
            read: reading(columns),
            validation: self.1.data.to_vec(),
            ..self.0.saving(columns)
        }
    }

    fn measure(&self, columns: &str, config: &Config) -> Metrics {
        let mut report = self.0.train(config, &self.options(columns)).unwrap();
        report.epochs.pop().unwrap().validation.unwrap()
    }
}

/// The top-1 of the rule that knows every class's mean.
fn best_possible_top1(classes: u64) -> f64 {
    let means =
        Vec::from_iter((0..classes).map(|k| Vec::from_iter((0..LENGTH).map(|i| mean(k, i)))));
    let is_right = |&row: &u64| {
        let (class, vector) = draw(row, classes);
        let distance =
            |mean: &Vec<f64>| mean.iter().zip(&vector).map(|(a, b)| (a - b) * (a - b)).sum::<f64>();
        let own = distance(&means[class as usize]);
        means.iter().all(|mean| distance(mean) >= own)
    };
    TEST_ROWS.filter(is_right).count() as f64 / TEST_ROWS.count() as f64
}

#[test]
fn a_vector_alone_comes_close_to_the_best_possible_also_if_screened_or_split() {
    let split_laps = Config { part_rows: Some(1000), ..Config::default() };
    for (rows, classes, config, allowed) in [
        (20_000, 100, Config::default(), 0.03),
        (20_000, 100, split_laps, 0.045),
        (20_000, 100, exact(10), 0.06),
        (120_000, 3000, Config::default(), 0.065),
    ] {
        let top1 = Split::new(rows, classes).measure("photo", &config).top1;
        let best = best_possible_top1(classes);
        assert!(top1 > best - allowed, "{top1} against {best}, with {config:?}");
    }
}

#[test]
fn a_huge_class_does_not_spoil_the_small_ones_of_its_split_lap() {
    // Class 0 has half of the rows, and each other class has about 60.
    let skewed = |rows: Range<u64>| {
        table(rows.filter(|&it| mix(it).is_multiple_of(300) || it % 300 == 0), 300)
    };
    let split = Split(skewed(0..5_400_000), skewed(6_000_000..6_600_000));
    let [whole, in_parts] = [None, Some(1000)]
        .map(|part_rows| split.measure("photo", &Config { part_rows, ..epochs(3) }).top1);
    assert!(in_parts > whole - 0.03, "{in_parts} against {whole}");
}

#[test]
fn an_embedding_of_zeros_counts_as_missing() {
    let with_zeros = |fixture: &Fixture| {
        let text = std::fs::read_to_string(&fixture.data[0]).unwrap();
        Fixture::of(&text.replace(",,", &format!(",\"{:?}\",", [0; LENGTH as usize])))
    };
    let missing = Split::new(6000, 40);
    let zeros = Split(with_zeros(&missing.0), with_zeros(&missing.1));
    let [missing, zeros] = [missing, zeros].map(|it| it.measure("title rare", &Config::default()));
    assert!(zeros.log_loss < 1.05 * missing.log_loss, "{zeros:?} against {missing:?}");
}

#[test]
fn each_kind_of_column_counts_for_what_it_says() {
    let draw = |it: u64| Split(table(it * 20_000..(it + 1) * 20_000, 200), table(TEST_ROWS, 200));
    let draws = Vec::from_iter((0..8).map(draw));
    // The calibration of one job varies by more than a percent.
    let loss = |columns| {
        let of_seed = |seed| {
            draws[seed as usize].measure(columns, &Config { seed, ..Config::default() }).log_loss
        };
        (0..8).map(of_seed).sum::<f64>() / 8.0
    };
    let (title, photo) = (loss("title"), loss("photo"));
    for (columns, most) in [
        ("title photo", 0.5 * title.min(photo)),
        ("title photo noise", 0.5 * title.min(photo)),
        ("title rare", 0.85 * title),
        ("title noise", 1.01 * title),
        ("babble photo", 1.01 * photo),
    ] {
        let found = loss(columns);
        assert!(found < most, "{columns}: {found}, against {title} and {photo} alone");
    }
}

#[test]
fn no_kernel_thread_interruption_or_order_of_rows_changes_the_bits_and_the_audit_passes() {
    let split_laps = Config { part_rows: Some(500), ..epochs(4) };
    for (rows, classes, columns, config) in [
        (3000, 70, "title rare noise", split_laps),
        (3000, 70, "rare", epochs(3)),
        (8000, 2400, "title photo", epochs(3)),
    ] {
        let (fixture, read) = (table(0..rows, classes), reading(columns));
        let options = Options { read: read.clone(), ..Options::default() };
        let saving = Options { reference: true, read: read.clone(), ..fixture.saving("model") };
        let expected = fixture.train(&config, &saving).unwrap().fingerprint;
        for machine in machines() {
            let report = fixture.train(&config, &Options { machine, ..options.clone() }).unwrap();
            assert_eq!(report.fingerprint, expected, "{columns}: {machine:?}");
        }
        let reversed = table((0..rows).rev(), classes);
        assert_eq!(reversed.train(&config, &options).unwrap().fingerprint, expected);
        assert_interruptions_change_nothing_in(&fixture, read, &config);
        assert!(
            crate::audit::run(&fixture, "model", Sample::All, None).unwrap().normalizers_checked
        );
    }
}

#[test]
fn a_warm_start_on_other_rows_begins_with_its_parents_answers_and_improves() {
    for columns in ["photo", "title rare noise", "babble photo"] {
        let split = Split::new(4000, 100);
        let parent = split.measure(columns, &Config::default()).log_loss;
        let (child, warm_start) = (table(4000..20_000, 100), Some(split.0.path(columns)));
        let options =
            Options { warm_start, out: Some(child.path("child")), ..split.options(columns) };
        let report = child.train(&epochs(3), &options).unwrap();
        let [first, last] =
            [0, 3].map(|it| report.epochs[it].validation.as_ref().unwrap().log_loss);
        assert!((first / parent - 1.0).abs() < 0.025, "{columns}: {first} against {parent}");
        assert!(last < parent, "{columns}: {last} against {parent}");
    }
}

#[test]
fn new_classes_of_a_warm_start_get_the_blend_of_the_inherited_ones() {
    let (split, child) = (Split::new(3000, 64), table(0..5000, 100));
    split.measure("babble photo", &Config::default());
    let warm_start = Some(split.0.path("babble photo"));
    let options = Options { warm_start, read: reading("babble photo"), ..child.saving("child") };
    child.train(&Config::default(), &options).unwrap();
    let folder = Folder::open(&child.path("child")).unwrap();
    assert_eq!(class_block(&folder, 3).vector_weights(), class_block(&folder, 0).vector_weights());
}

#[test]
fn a_warm_start_learns_a_vector_afresh_if_it_has_moved() {
    let (split, old) = (Split::new(5000, 50), table(5000..10_000, 50));
    let text = std::fs::read_to_string(&old.data[0]).unwrap();
    let parent = Fixture::of(&text.replace(", ", "e-1, "));
    parent
        .train(&epochs(3), &Options { read: reading("photo"), ..parent.saving("model") })
        .unwrap();
    let options = Options { warm_start: Some(parent.path("model")), ..split.options("photo") };
    let mut report = split.0.train(&Config::default(), &options).unwrap();
    let top1 = report.epochs.pop().unwrap().validation.unwrap().top1;
    assert!(top1 > best_possible_top1(50) - 0.1, "{top1}");
}

/// The aim is 0.2 points of top-1 and 1% of log-loss. The rest is for the noise of so few draws.
#[test]
fn no_mix_of_columns_is_worse_than_the_best_alone_with_any_rows_and_epochs() {
    for (rows, classes, count) in [(200, 10, 1), (200, 10, 10), (1500, 40, 2), (1500, 40, 6)] {
        let test = table(TEST_ROWS.take(2000), classes);
        let draws = Vec::from_iter((0..12).map(|it| table(it * rows..(it + 1) * rows, classes)));
        let quality = |columns| {
            let (read, validation) = (reading(columns), test.data.to_vec());
            let mut options = Options { read, validation, ..Options::default() };
            options.machine.threads = std::num::NonZero::new(1);
            draws.iter().fold([0.0; 2], |[top1, loss], draw| {
                let mut report = draw.train(&epochs(count), &options).unwrap();
                let found = report.epochs.pop().unwrap().validation.unwrap();
                [top1 + found.top1 / 12.0, loss + found.log_loss / 12.0]
            })
        };
        let (title, photo) = (quality("title"), quality("photo"));
        for (columns, alone) in [
            ("title noise", &[title][..]),
            ("babble photo", &[photo]),
            ("photo noise", &[photo]),
            ("title photo rare noise", &[title, photo]),
        ] {
            let [top1, loss] = quality(columns);
            assert!(
                alone.iter().all(|alone| top1 > alone[0] - 0.008 && loss < 1.02 * alone[1]),
                "{columns}, {rows} rows, {count} epochs: {top1} and {loss} against {alone:?}"
            );
        }
    }
}

#[test]
fn a_small_job_gains_from_two_useful_columns() {
    let split = Split::new(240, 24);
    let loss = |columns| split.measure(columns, &Config::default()).log_loss;
    let [title, both] = ["title", "title photo"].map(loss);
    assert!(both < 0.6 * title, "{both} against {title}");
}

#[test]
fn a_warm_start_weighs_a_new_column_whether_or_not_its_parent_has_learnt_the_rows() {
    let (split, other_rows) = (Split::new(3000, 40), table(5000..8000, 40));
    for (before, after, best) in [
        ("babble", "babble photo", "photo"),
        ("title", "title noise", "title"),
        ("title", "title photo", "title photo"),
        ("noise", "noise photo", "photo"),
        ("photo", "photo noise", "photo"),
        ("photo", "babble photo", "photo"),
        ("babble photo", "photo", "photo"),
    ] {
        let cold = split.measure(best, &Config::default()).top1;
        for rows in [&split.0, &other_rows] {
            let options = Options { read: reading(before), ..rows.saving("parent") };
            rows.train(&Config::default(), &options).unwrap();
            let options = Options { warm_start: Some(rows.path("parent")), ..split.options(after) };
            let mut report = split.0.train(&Config::default(), &options).unwrap();
            let warm = report.epochs.pop().unwrap().validation.unwrap().top1;
            assert!(warm > cold - 0.015, "{before} to {after}: {warm} against {cold}");
        }
    }
}

#[test]
fn a_warm_start_without_the_vector_gives_the_text_its_weight_back() {
    let split = Split::new(3000, 40);
    split.measure("babble photo", &Config::default());
    let options =
        Options { warm_start: Some(split.0.path("babble photo")), ..split.options("babble title") };
    let mut report = split.0.train(&Config::default(), &options).unwrap();
    let warm = report.epochs.pop().unwrap().validation.unwrap().log_loss;
    let cold = split.measure("babble title", &Config::default()).log_loss;
    assert!(warm < 1.3 * cold, "{warm} against {cold}");
}

#[test]
fn a_warm_start_whose_vector_was_filled_in_is_as_good_as_a_cold_start_with_any_epochs() {
    let split = Split::new(6000, 40);
    let text = std::fs::read_to_string(&table(6000..12_000, 40).data[0]).unwrap();
    let sparse = Fixture::of(&text.replacen("photo,rare", "rare,photo", 1));
    let options = Options { read: reading("title photo"), ..sparse.saving("parent") };
    sparse.train(&Config::default(), &options).unwrap();
    for config in [Config::default(), epochs(2), Config { part_rows: Some(500), ..epochs(4) }] {
        let warm_start = Some(sparse.path("parent"));
        let options = Options { warm_start, ..split.options("title photo") };
        let warm = split.0.train(&config, &options).unwrap().epochs.pop().unwrap().validation;
        // A warm start keeps its parent's terms, so the cold one must have them too.
        let mut options = split.options("title photo");
        rotamax_model::take_terms_from(&sparse.path("parent"), &mut options.read).unwrap();
        let cold = split.0.train(&config, &options).unwrap().epochs.pop().unwrap().validation;
        assert_eq!(warm.unwrap().log_loss, cold.unwrap().log_loss);
    }
}

#[test]
fn rows_can_be_added_to_a_parent_with_far_more_only_in_its_columns() {
    let (large, split) = (table(10_000..30_000, 200), Split::new(1200, 200));
    let adding = Config { new_rows: Some(NewRows::Add), ..Config::default() };
    for (columns, others) in [("title", "title photo"), ("title photo", "title")] {
        let options = Options { out: Some(large.path("parent")), ..split.options(columns) };
        let parent = large.train(&Config::default(), &options).unwrap().epochs.pop().unwrap();
        let from_parent =
            |it| Options { warm_start: Some(large.path("parent")), ..split.options(it) };
        let warm = split.0.train(&adding, &from_parent(columns)).unwrap().epochs.pop().unwrap();
        let [warm, parent] = [warm, parent].map(|it| it.validation.unwrap().top1);
        assert!(warm > parent - 0.01, "{columns}: {warm} against {parent}");
        let refusal = split.0.train(&adding, &from_parent(others)).unwrap_err();
        assert!(refusal.message.contains("other columns"), "{refusal}");
    }
}

/// Each of the vector's numbers twice, as numbered features that are not centred.
fn matrix(rows: Range<u64>) -> Fixture {
    let mut text = String::new();
    for (class, vector) in rows.map(|row| draw(row, 100)) {
        let cell = |i: usize| format!(" {i}:{:.3}", 0.1 * (2.0 + vector[i / 2] + vector[i / 8]));
        writeln!(text, "{class}{}", String::from_iter((0..2 * vector.len()).map(cell))).unwrap();
    }
    Fixture::of(&text)
}

#[test]
fn an_even_dense_matrix_is_trained_as_vectors_in_any_way_and_from_any_parent() {
    let (train, test) = (matrix(0..20_000), matrix(TEST_ROWS));
    let run = |name: &str, config: &Config, parent: Option<&str>| {
        let (validation, warm_start) = (test.data.to_vec(), parent.map(|it| train.path(it)));
        let options = Options { validation, warm_start, ..train.saving(name) };
        let epochs = train.train(config, &options).unwrap().epochs;
        let block = class_block(&Folder::open(&train.path(name)).unwrap(), 0);
        assert_eq!(block.vector_weights().is_empty(), config.exact || config.c.is_some());
        [&epochs[0], &epochs[epochs.len() - 1]].map(|epoch| epoch.validation.unwrap())
    };
    let (split_laps, own_c) =
        (Config { part_rows: Some(1000), ..epochs(10) }, Config { c: Some(9.0), ..epochs(5) });
    let best = best_possible_top1(100);
    for config in [Config::default(), split_laps] {
        let [_, cold] = run("cold", &config, None);
        assert!(cold.top1 > best - 0.04, "{} against {best}", cold.top1);
    }
    for (parent, child) in [(epochs(5), epochs(2)), (own_c.clone(), epochs(2)), (epochs(5), own_c)]
    {
        let ([_, last], [first, _]) = (run("a", &parent, None), run("b", &child, Some("a")));
        assert!((first.log_loss / last.log_loss - 1.0).abs() < 0.002, "{first:?} after {last:?}");
    }
    let small = matrix(0..2000);
    train_every_way(&small, &epochs(3));
    assert_interruptions_change_nothing_in(&small, ReadOptions::default(), &epochs(3));
}
