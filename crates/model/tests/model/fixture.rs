use std::{
    fs,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{ClassBlock, Config, Schedule};
use rotamax_base::{Buffer, Result};
use rotamax_data::{Dataset, IngestOptions, ingest};
use rotamax_kernel::hash_words;
use rotamax_model::{LocalModel, Manifest, ModelWriter};
use tempfile::TempDir;

pub const EPOCHS: u32 = 2;

/// A data set in a scratch folder, and class blocks for it.
pub struct Fixture {
    pub scratch: TempDir,
    pub data: Dataset,
    pub config: Config,
    pub blocks: Vec<ClassBlock>,
}

impl Fixture {
    /// `weight` takes a label and a feature's index in the text, or `None` for the intercept.
    pub fn new(text: &str, config: Config, weight: impl Fn(&str, Option<u64>) -> f32) -> Self {
        let scratch = TempDir::new().unwrap();
        fs::write(scratch.path().join("rows.svm"), text).unwrap();
        let data = ingest(&[scratch.path().join("rows.svm")], &IngestOptions::default()).unwrap();
        let (catalogue, config) = (data.catalogue(), Config { epochs: EPOCHS, ..config });
        let layout = Schedule::new(&config, catalogue.stats()).unwrap().layout();
        let blocks = (0..layout.class_blocks).map(|index| {
            let mut block = ClassBlock::zeroed(&layout, index, Buffer::zeroed(0));
            for (lane, class) in block.classes().enumerate() {
                let label = &catalogue.labels()[class as usize];
                block.intercepts_mut()[lane] = weight(label, None);
                for (feature, &key) in (0..).zip(catalogue.feature_keys()) {
                    block.row_mut(feature)[lane] = weight(label, Some(key));
                }
            }
            block
        });
        Self { blocks: blocks.collect(), scratch, data, config }
    }

    /// Made-up weights from −2 to 2. In each run of `width` classes, two features in three have none.
    pub fn random(classes: u64, features: u64, width: u32, seed: u64) -> Self {
        let row = |i: u64| format!("{} {}:1\n", i % classes, i % features);
        let text: String = (0..classes.max(features)).map(row).collect();
        let config = Config { block_width: Some(width), seed, ..Config::default() };
        Self::new(&text, config, |label, key| {
            let class = label.parse().unwrap();
            match key {
                Some(key) if !hash_words(&[class / u64::from(width), key]).is_multiple_of(3) => {
                    -0.0
                }
                _ => {
                    (hash_words(&[seed, class, key.map_or(0, |k| k + 1)]) % 4001) as f32 / 1e3 - 2.0
                }
            }
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn writer(&self, destination: &Path) -> Result<ModelWriter> {
        ModelWriter::create(destination, &self.config, self.data.catalogue(), self.data.hash())
    }

    pub fn schedule(&self) -> Schedule {
        Schedule::new(&self.config, self.data.catalogue().stats()).unwrap()
    }

    pub fn fill(&self, writer: ModelWriter) -> Result<Manifest> {
        for block in self.blocks.iter().rev() {
            writer.write_block(block)?;
        }
        for epoch in 1..=EPOCHS {
            let mut normalizers = writer.normalizers(epoch)?;
            for index in 0..self.data.catalogue().shape().example_blocks {
                normalizers
                    .push(&self.schedule().initial_normalizers(&*self.data.block(index)?))?;
            }
            normalizers.finish()?;
        }
        writer.commit(&[1.0; EPOCHS as usize])
    }

    pub fn write(&self, destination: &Path) -> Result<Manifest> {
        self.fill(self.writer(destination)?)
    }

    pub fn model(&self) -> LocalModel {
        self.write(&self.path("model")).unwrap();
        LocalModel::open(&self.path("model"), None).unwrap()
    }
}
