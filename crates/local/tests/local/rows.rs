//! Made-up data, and short ways to train on it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{ClassBlock, Config, FeatureWeights};
use rotamax_base::{Digest, Result};
use rotamax_local::{AuditOptions, Machine, Options, Report, Sample, Source, audit, train};
use rotamax_model::{Folder, StoredBlock};
use rotamax_sources::Format;
use rotamax_synth::{Spec, Synth};
use tempfile::TempDir;

/// A folder that holds one file of training rows, and has room for models.
pub struct Fixture {
    folder: TempDir,
    pub data: [PathBuf; 1],
}

pub fn synth_text(rows: u64, features: u32, classes: u32) -> String {
    let mut text = Vec::new();
    let spec = Spec { rows, features, classes, nonzeros: 11, seed: 1 };
    Synth::new(spec).unwrap().write_rows(0..rows, &mut text);
    String::from_utf8(text).unwrap()
}

pub fn epochs(epochs: u32) -> Config {
    Config { epochs: Some(epochs), ..Config::default() }
}

/// A long job is given its default step, so that it takes steps and is not solved.
pub fn exact(epochs: u32) -> Config {
    Config {
        epochs: Some(epochs),
        step: (epochs >= 10).then_some(4.0),
        exact: true,
        ..Config::default()
    }
}

impl Fixture {
    pub fn of(text: &str) -> Self {
        Self::named("rows.svm", text)
    }

    pub fn named(name: &str, text: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let data = [folder.path().join(name)];
        fs::write(&data[0], text).unwrap();
        Self { folder, data }
    }

    /// 2,000 rows in 200 classes, which make seven class blocks.
    pub fn small() -> Self {
        Self::of(&synth_text(2000, 700, 200))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn saving(&self, name: &str) -> Options {
        Options { out: Some(self.path(name)), ..Options::default() }
    }

    pub fn train(&self, config: &Config, options: &Options) -> Result<Report> {
        train(Source::Files(&self.data), config, options, &|_| Ok(()))
    }

    /// Audits every block of the `model` with this name, which is a warm start if it has a `parent`.
    pub fn assert_passes_audit(&self, model: &str, parent: Option<PathBuf>) {
        let options = AuditOptions {
            table_version: None,
            label_names: None,
            sample: Sample::All,
            format: Format::default(),
            machine: Machine::default(),
            warm_start: parent,
        };
        audit(&self.path(model), Source::Files(&self.data), &options, &|_| Ok(())).unwrap();
    }

    /// The names at the top of the folder.
    pub fn entries(&self) -> Vec<String> {
        let entries = fs::read_dir(self.folder.path()).unwrap();
        let mut names: Vec<_> =
            entries.map(|e| e.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }
}

/// The weights of a saved model that are not zero, by label and by the feature's index in the files.
pub fn weights(model: &Path) -> BTreeMap<(String, u64), f32> {
    let (folder, mut found) = (Folder::open(model).unwrap(), BTreeMap::new());
    let (labels, keys) = (folder.catalogue().labels(), folder.catalogue().feature_keys());
    for index in 0..folder.manifest().class_blocks.len() as u32 {
        let block = class_block(&folder, index);
        let visit = |row: FeatureWeights| {
            for (lane, weight) in row.nonzeros() {
                let label = labels[block.classes()[lane] as usize].clone();
                found.insert((label, keys[row.feature as usize]), weight);
            }
        };
        block.visit_rows(visit).unwrap();
    }
    found
}

pub fn class_block(folder: &Folder, index: u32) -> ClassBlock {
    match folder.block(index).unwrap() {
        StoredBlock::Sparse(block) => block,
        StoredBlock::Dense(_) => panic!("the model has the old format"),
    }
}

/// The hash of every file under a folder, by its path within it.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Digest> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            found.extend(contents(&entry.path()).into_iter().map(|(p, hash)| (name.join(p), hash)));
        } else {
            found.insert(name, Digest::of(&fs::read(entry.path()).unwrap()));
        }
    }
    found
}
