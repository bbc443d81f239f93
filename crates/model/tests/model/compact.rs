use std::fs;

use rotamax_base::{ErrorKind, Result};
use rotamax_features::Catalogue;
use rotamax_ingest::{Dataset, IngestOptions, ingest};
use rotamax_model::{
    BlockWeights, Blocks, CompactModel, DEFAULT_PRUNE, Partial, Provenance, Query, Scorer, Weight,
    compact,
};
use tempfile::TempDir;

/// A model that is only a list of weights. Its blocks hold the classes from last to first.
struct Listed {
    scratch: TempDir,
    data: Dataset,
    provenance: Provenance,
    weight: fn(u32, u32) -> f32,
}

impl Listed {
    fn new(classes: u32, features: u32, weight: fn(u32, u32) -> f32) -> Self {
        let row = |i: u32| format!("{} {}:1\n", i % classes, i % features);
        Self::of_rows(&String::from_iter((0..2 * classes.max(features)).map(row)), weight)
    }

    /// `weight` takes a feature's number and a class.
    fn of_rows(rows: &str, weight: fn(u32, u32) -> f32) -> Self {
        let scratch = TempDir::new().unwrap();
        fs::write(scratch.path().join("rows.svm"), rows).unwrap();
        let data = ingest(&[scratch.path().join("rows.svm")], &IngestOptions::default()).unwrap();
        let (fingerprint, config) = (data.hash(), Default::default());
        let provenance = Provenance {
            fingerprint,
            epoch: 1,
            data_hash: data.hash(),
            config,
            sources: Vec::new(),
        };
        Self { scratch, data, provenance, weight }
    }

    fn compact(&self, prune: f64) -> CompactModel {
        let path = self.scratch.path().join("model");
        let written = compact(&(self as &dyn Scorer), prune, &path).unwrap();
        let model = CompactModel::load(&path).unwrap();
        assert_eq!(model.compaction(), Some(written));
        model
    }

    fn exact_score(&self, query: &Query, class: u32) -> f64 {
        let term = |&(feature, value): &(u32, f32)| {
            f64::from(value) * f64::from((self.weight)(feature, class))
        };
        f64::from(intercept(class)) + query.nonzeros.iter().map(term).sum::<f64>()
    }
}

fn intercept(class: u32) -> f32 {
    -((class % 7) as f32)
}

impl Scorer for Listed {
    fn provenance(&self) -> &Provenance {
        &self.provenance
    }

    fn catalogue(&self) -> &Catalogue {
        self.data.catalogue()
    }

    fn score(&self, _: &[Query], _: u32) -> Result<Vec<Partial>> {
        unreachable!("compacting scores no row")
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(1.0)
    }

    fn penalty(&self) -> f64 {
        1.0
    }

    fn blocks(&self, _: &std::path::Path) -> Result<Blocks<'_>> {
        let shape = self.catalogue().shape();
        let (all, weight) = (Vec::from_iter((0..shape.classes).rev()), self.weight);
        Ok(Blocks::new(all.len().div_ceil(32), move |block, mut weights| {
            let classes = all.chunks(32).nth(block as usize).unwrap();
            let row = |feature| {
                let lanes = (0..).zip(classes);
                lanes.map(move |(lane, &it)| Weight { feature, lane, value: weight(feature, it) })
            };
            weights.extend((0..shape.features).flat_map(row).filter(|it| it.value != 0.0));
            Ok(BlockWeights {
                odds_compression: 0.0,
                gaps: Vec::new(),
                classes: classes.to_vec(),
                intercepts: classes.iter().map(|&class| intercept(class)).collect(),
                weights,
            })
        }))
    }
}

/// Weights that a compact file holds exactly. Feature 0 is dense, with multiples of 1/16 up to 127/16.
/// The others have multiples of 1/4 up to 31/4, and each is ten times as sparse as the one before.
fn representable(feature: u32, class: u32) -> f32 {
    let (largest, unit) = if feature == 0 { (127, 1.0 / 16.0) } else { (31, 1.0 / 4.0) };
    match class {
        0 => largest as f32 * unit,
        _ if class.is_multiple_of(10_u32.pow(feature)) => {
            (((class * 31 + feature) % (2 * largest + 1)) as f32 - largest as f32) * unit
        }
        _ => 0.0,
    }
}

fn score_of(model: &CompactModel, nonzeros: &[(u32, f32)], class: u32) -> f64 {
    let query = Query { class: Some(class), nonzeros: nonzeros.to_vec(), allowed: None };
    model.score(&[query], 1).unwrap()[0].true_score().unwrap().into()
}

#[test]
fn answers_equal_a_plain_softmax_at_any_size() {
    for classes in [2, 63, 64, 65, 5000, 9999, 10_000, 100_001] {
        // From this size on, the unlikely classes' share is an estimate.
        let tolerance = if classes < 10_000 { 1e-4 } else { 5e-3 };
        let source = Listed::new(classes, 6, representable);
        let model = source.compact(0.0);
        let rows =
            [vec![], vec![(5, 4.0)], vec![(0, -0.5), (1, 0.25), (2, 1.0), (4, -2.0), (5, 1.0)]];
        for nonzeros in rows {
            let query = Query { class: Some(classes - 1), nonzeros, allowed: None };
            let scores = Vec::from_iter((0..classes).map(|it| source.exact_score(&query, it)));
            let log_sum = scores.iter().map(|score| score.exp()).sum::<f64>().ln();
            let mut ranked = Vec::from_iter(0..classes);
            ranked.sort_by(|&a, &b| scores[b as usize].partial_cmp(&scores[a as usize]).unwrap());
            for top in [1, 5, classes] {
                let answer = &model.score(std::slice::from_ref(&query), top).unwrap()[0];
                let best = Vec::from_iter(answer.best().iter().map(|it| it.class));
                assert_eq!(best, ranked[..top.min(classes) as usize], "{classes} classes");
                let loss = log_sum - scores[classes as usize - 1];
                assert!((answer.loss().unwrap() - loss).abs() < tolerance, "{classes} classes");
            }
        }
    }
}

#[test]
fn no_row_gives_a_probability_that_is_not_a_number() {
    for classes in [100, 20_000] {
        let model = Listed::new(classes, 3, representable).compact(0.0);
        let nonzeros = vec![(0, f32::MAX), (1, f32::MIN), (2, f32::NAN), (77, 1.0)];
        let answer =
            &model.score(&[Query { class: Some(3), nonzeros, allowed: None }], classes).unwrap()[0];
        let total: f64 = answer.best().iter().map(|&it| answer.probability(it)).sum();
        assert!((total - 1.0).abs() < 1e-5 && answer.loss().unwrap().is_finite(), "{total}");
    }
}

#[test]
fn an_estimate_is_close_and_does_not_depend_on_what_else_is_asked() {
    // No weight is rounded or dropped, and each of the later features has one class that stands out.
    fn weight(feature: u32, class: u32) -> f32 {
        let random = rotamax_kernel::hash_words(&[feature.into(), class.into()]);
        match feature {
            0 | 1 => ((random % 255) as f32 - 127.0) / 64.0,
            _ if class == feature * 3307 => 31.0 / 2.0,
            _ if random.is_multiple_of(50) => (random / 50 % 9) as f32 / 2.0 - 2.0,
            _ => 0.0,
        }
    }
    let (classes, source) = (40_000, Listed::new(40_000, 12, weight));
    let queries = Vec::from_iter((0..60_u32).map(|row| {
        let features = [0, 1, 2 + row % 5, 7 + row / 5 % 5];
        let nonzeros = features.map(|it| (it, ((row * 13 + it) as f32).sin() * 0.6 + 0.5));
        Query { class: Some(row * 601), nonzeros: nonzeros.into(), allowed: None }
    }));
    let model = source.compact(0.0);
    let first_alone = model.score(&queries[..1], 5).unwrap();
    let answers = model.score(&queries, 5).unwrap();
    assert_eq!(first_alone, answers[..1]);
    for (query, answer) in queries.iter().zip(&answers) {
        let mut scores = Vec::from_iter((0..classes).map(|it| source.exact_score(query, it)));
        scores.sort_by(|a, b| b.total_cmp(a));
        let sum: f64 = scores.iter().map(|score| score.exp()).sum();
        for (&best, score) in answer.best().iter().zip(scores) {
            assert!((source.exact_score(query, best.class) - score).abs() < 1e-5);
            let error = answer.probability(best) * sum / score.exp() - 1.0;
            assert!(error.abs() < 2e-3, "{error}");
        }
        for top in [1, 20, 200] {
            let other = &model.score(&[Query { class: None, ..query.clone() }], top).unwrap()[0];
            assert!(other.best().iter().zip(answer.best()).all(|(a, b)| a == b));
            assert_eq!(other.probability(other.best()[0]), answer.probability(answer.best()[0]));
        }
    }
}

#[test]
fn pruning_drops_the_smallest_weights_whatever_their_scale() {
    fn weight(feature: u32, class: u32) -> f32 {
        [1.0, 0.1, 0.0][(class.wrapping_sub(feature) as usize).min(2)]
    }
    let scaled_down: fn(u32, u32) -> f32 = |feature, class| weight(feature, class) * 1e-6;
    for weight in [weight, scaled_down] {
        let source = Listed::new(101, 100, weight);
        let kept = |prune| source.compact(prune).compaction().unwrap().kept_weights;
        assert_eq!([kept(0.0), kept(0.005), kept(0.02), kept(0.9)], [200, 200, 100, 100]);
    }
}

#[test]
fn a_file_of_version_1_gives_the_answers_that_it_gave() {
    let fixture = |name: &str| crate::format_1::fixture(&format!("../format-2/{name}"));
    let model = CompactModel::load(&fixture("numbers.rmx")).unwrap();
    let [rows, answers] = ["../format-1/numbers.svm", "numbers.predicted"]
        .map(|name| fs::read_to_string(fixture(name)).unwrap());
    assert_eq!(rows.lines().count(), answers.lines().count());
    for (row, answer) in rows.lines().zip(answers.lines()) {
        let query = Query::from(model.catalogue().encode_line(row).unwrap());
        let partial = &model.score(&[query], 1).unwrap()[0];
        let (best, (label, probability)) = (partial.best()[0], answer.split_once('\t').unwrap());
        assert_eq!(model.catalogue().labels()[best.class as usize], label);
        assert!((partial.probability(best) - probability.parse::<f64>().unwrap()).abs() < 5e-6);
    }
}

#[test]
fn a_column_far_from_zero_keeps_its_precision() {
    let row = |i: u32| format!("{} 0:{} {}:1\n", i % 20, 2000 + i % 5, 1 + i % 30);
    let source = Listed::of_rows(&String::from_iter((0..600).map(row)), |feature, class| {
        if feature == 0 { (class as f32).sin() } else { 0.0 }
    });
    let (model, query) =
        (source.compact(0.01), Query { class: None, nonzeros: vec![(0, 2003.0)], allowed: None });
    for class in 0..20 {
        let error = score_of(&model, &query.nonzeros, class) - source.exact_score(&query, class);
        assert!(error.abs() < 0.02, "class {class} is off by {error}");
    }
}

/// Column 1 has larger values than column 0, and weights that are smaller but count for as much.
#[test]
fn a_column_is_not_pruned_away_because_another_has_large_weights() {
    let weight = |feature, class: u32| {
        [40.0, 1.0].get(feature as usize).unwrap_or(&0.0) * (class as f32 - 0.5)
    };
    let dense = |i: u32| format!("{} 0:{} 1:{}\n", i % 2, 1 + i % 3, 2 + i % 5);
    let rare = |i: u32| format!("{} {}:{}\n", i % 2, i % 100, 2 + i % 3);
    let unit = |i: u32| format!("{} {}\n", i % 2, ["0:0.6 1:0.8", "0:0.8 1:-0.6"][i as usize % 2]);
    for row in [dense, rare, unit] {
        let source = Listed::of_rows(&String::from_iter((0..600).map(row)), weight);
        let query = Query { class: None, nonzeros: vec![(1, 8.0)], allowed: None };
        let score = score_of(&source.compact(DEFAULT_PRUNE), &query.nonzeros, 0);
        assert!((score - source.exact_score(&query, 0)).abs() < 0.02, "{score}: {}", row(0));
    }
}

#[test]
fn the_bytes_repeat_and_any_damage_is_noticed() {
    let source = Listed::new(40, 3, representable);
    let (path, damaged) = (source.scratch.path().join("model"), source.scratch.path().join("copy"));
    let first = source.compact(0.01).compaction();
    assert_eq!(first, source.compact(0.01).compaction());
    let bytes = fs::read(&path).unwrap();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 0x10;
        for contents in [&changed[..], &bytes[..at]] {
            fs::write(&damaged, contents).unwrap();
            let kind = CompactModel::load(&damaged).err().expect("it opened").kind;
            assert!(
                matches!(kind, ErrorKind::Damaged | ErrorKind::BadInput),
                "byte {at}: {kind:?}"
            );
        }
    }
}

#[test]
fn it_replaces_nothing_but_a_compact_file() {
    let source = Listed::new(40, 3, representable);
    for out in [source.scratch.path().join("rows.svm"), source.scratch.path().to_owned()] {
        assert_eq!(
            compact(&(&source as &dyn Scorer), 0.0, &out).err().unwrap().kind,
            ErrorKind::BadInput
        );
    }
    let again =
        compact(&(&source.compact(0.0) as &dyn Scorer), 0.0, &source.scratch.path().join("again"));
    assert_eq!(again.err().unwrap().kind, ErrorKind::BadInput);
    assert_eq!(fs::read_dir(source.scratch.path()).unwrap().count(), 2);
}

#[test]
fn the_threads_change_no_byte() {
    let source = Listed::new(300, 900, |feature, class| {
        ((feature * class % 11) as f32).sin() / (1 + feature) as f32
    });
    let on_threads = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| source.compact(0.01).compaction())
    };
    assert_eq!(on_threads(1), on_threads(5));
}

/// The first rows read only their own features' weights, and later ones all of them.
#[test]
fn an_opened_file_answers_alike_each_time_and_never_from_other_bytes() {
    let source = Listed::new(20_000, 6, representable);
    let query = [Query { class: Some(7), nonzeros: vec![(0, 0.5), (2, 1.0)], allowed: None }];
    let (expected, path) =
        (source.compact(0.0).score(&query, 5), source.scratch.path().join("model"));
    let [used, unused] = [(); 2].map(|()| CompactModel::open(&path).unwrap());
    assert!(used.score(&query, 5) == expected && used.score(&query, 5) == expected);
    fs::write(&path, vec![1; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    assert_eq!(used.score(&query, 5), expected);
    assert_eq!(unused.score(&query, 5).unwrap_err().kind, ErrorKind::Damaged);
}
