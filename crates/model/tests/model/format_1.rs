//! Models that commits 655cc66 and ef6f374 wrote still give the answers that they gave.

use std::{fs, path::PathBuf};

use rotamax_base::ErrorKind;
use rotamax_model::{
    Answers, Batches, Folder, LocalModel, Metrics, Query, Scorer, Weights, evaluate,
};
use rotamax_sources::Format;
use safetensors::SafeTensors;

pub fn fixture(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/format-1", name].iter().collect()
}

#[test]
fn they_predict_and_evaluate_as_they_did() {
    let table = ("../format-2/table", "../format-2/table.csv");
    for (name, data) in [("numbers", "numbers.svm"), ("text", "text.txt"), table] {
        let (model, data) = (LocalModel::open(&fixture(name), None).unwrap(), [fixture(data)]);
        let batches = Batches::open(&data, Format::Auto, model.catalogue()).unwrap();
        let mut answers = Answers::new(&model, batches, 1);
        for line in fs::read_to_string(fixture(&format!("{name}.predicted"))).unwrap().lines() {
            let (label, probability) = line.split_once('\t').unwrap();
            let partial = answers.next_answer().unwrap().unwrap().partial;
            let best = partial.best()[0];
            assert_eq!(model.catalogue().labels()[best.class as usize], label);
            assert!((partial.probability(best) - probability.parse::<f64>().unwrap()).abs() < 2e-6);
        }

        let printed = fs::read_to_string(fixture(&format!("{name}.evaluated"))).unwrap();
        assert!(printed.contains(&model.provenance().fingerprint.to_string()));
        let expected: Metrics = serde_json::from_str(&printed).unwrap();
        let found = evaluate(&model, &data, Format::Auto).unwrap();
        assert_eq!((found.top1, found.top5), (expected.top1, expected.top5));
        assert!((found.objective - expected.objective).abs() < 1e-6);
    }
}

#[test]
fn their_weights_are_not_rounded() {
    let file = fs::read(fixture("numbers/weights/block-00000.safetensors")).unwrap();
    let tensors = SafeTensors::deserialize(&file).unwrap();
    let [weights, intercepts] = ["weights", "intercepts"].map(|name| {
        let numbers = tensors.tensor(name).unwrap().data().as_chunks().0;
        Vec::from_iter(numbers.iter().map(|&bytes| f32::from_le_bytes(bytes)))
    });

    let model = LocalModel::open(&fixture("numbers"), None).unwrap();
    assert_eq!(model.folder().block(0).unwrap().classes().len(), 64);
    let mut scores = [0.0; 70];
    model
        .fill_scores(&[Query { class: None, nonzeros: vec![(0, 1.0)], allowed: None }], &mut scores)
        .unwrap();
    let expected = Vec::from_iter(weights.iter().zip(&intercepts).map(|(w, c)| w + c));
    assert_eq!(scores[..64], expected);
}

#[test]
fn an_audit_is_told_which_version_to_use() {
    for (name, commit) in [("text", "655cc66"), ("../format-2/table", "ef6f374")] {
        let error = Folder::open(&fixture(name)).unwrap().schedule().unwrap_err();
        assert!(error.kind == ErrorKind::BadInput && error.message.contains(commit), "{error}");
    }
}

#[test]
fn they_can_be_copied() {
    let scratch = tempfile::TempDir::new().unwrap();
    Folder::open(&fixture("text"))
        .unwrap()
        .copy_to(&scratch.path().join("copy"), rotamax_model::Parts::All)
        .unwrap();
    Folder::open(&scratch.path().join("copy")).unwrap().verify().unwrap();
}
