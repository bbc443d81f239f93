use std::{
    fs,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{ClassBlock, ClassOrder, Config, LANES, Normalizer, ParentBlock, Schedule};
use rotamax_base::Result;
use rotamax_ingest::{Dataset, IngestOptions, ingest};
use rotamax_kernel::hash_words;
use rotamax_model::{LocalModel, Manifest, ModelWriter};
use tempfile::TempDir;

pub const EPOCHS: u32 = 2;

/// A data set in a scratch folder, and class blocks for it.
pub struct Fixture {
    pub scratch: TempDir,
    pub data: Dataset,
    pub config: Config,
    pub schedule: Schedule,
    pub blocks: Vec<ClassBlock>,
}

impl Fixture {
    /// `weight` takes a label and a feature's index in the text, or `None` for the intercept.
    /// Weights are rounded to 1/16,000 of the largest in their block.
    pub fn new(text: &str, config: Config, weight: impl Fn(&str, Option<u64>) -> f32) -> Self {
        let scratch = TempDir::new().unwrap();
        let name = if text.starts_with("label\ttext\n") { "rows.tsv" } else { "rows.svm" };
        fs::write(scratch.path().join(name), text).unwrap();
        let data = ingest(&[scratch.path().join(name)], &IngestOptions::default()).unwrap();
        let (catalogue, config) = (data.catalogue(), Config { epochs: Some(EPOCHS), ..config });
        let schedule = schedule(&config, &data, &[]);
        let blocks = (0..schedule.layout().class_blocks()).map(|index| {
            let labels =
                schedule.classes_of(index).iter().map(|&c| &catalogue.labels()[c as usize]);
            let intercepts = Vec::from_iter(labels.clone().map(|label| weight(label, None)));
            let rows = (0..).zip(catalogue.feature_keys()).map(|(feature, &key)| {
                let mut row = [0.0; LANES];
                row.iter_mut()
                    .zip(labels.clone())
                    .for_each(|(w, label)| *w = weight(label, Some(key)));
                (feature, row)
            });
            schedule.inherited_block(
                index,
                rotamax_algorithm::Calibration::NONE,
                &intercepts,
                rows.collect(),
            )
        });
        Self { blocks: blocks.collect(), scratch, data, config, schedule }
    }

    /// Made-up weights from −2 to 2. Of every three features, one has a weight for every class, one
    /// for a class in ten, and one for none.
    pub fn random(classes: u64, features: u64, width: u32, seed: u64) -> Self {
        let row = |i: u64| format!("{} {}:1\n", i % classes, i % features);
        let text: String = (0..classes.max(features)).map(row).collect();
        let config = Config { block_width: Some(width), seed, ..Config::default() };
        Self::new(&text, config, |label, key| {
            let class = label.parse().unwrap();
            match key {
                Some(key) if key % 3 == 2 => -0.0,
                Some(key) if key % 3 == 1 && !hash_words(&[class, key]).is_multiple_of(10) => 0.0,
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
        ModelWriter::create(
            destination,
            &self.config,
            &self.schedule,
            self.data.catalogue(),
            self.data.hash(),
        )
    }

    pub fn schedule_from(&self, parent: &[ParentBlock]) -> Schedule {
        schedule(&self.config, &self.data, parent)
    }

    pub fn normalizers(&self, example_block: u32) -> Vec<Normalizer> {
        let examples = self.schedule.index(example_block, &self.data.block(example_block).unwrap());
        self.schedule.initial_normalizers(&examples.unwrap())
    }

    pub fn fill(&self, writer: ModelWriter) -> Result<Manifest> {
        self.fill_in_order(writer, self.blocks.iter().rev())
    }

    pub fn fill_in_order<'a>(
        &self,
        writer: ModelWriter,
        blocks: impl Iterator<Item = &'a ClassBlock>,
    ) -> Result<Manifest> {
        for block in blocks {
            writer.write_block(block)?;
        }
        for epoch in 1..=EPOCHS {
            let mut normalizers = writer.normalizers(epoch)?;
            for index in 0..self.data.catalogue().shape().example_blocks {
                normalizers.push(&rotamax_algorithm::pack_normalizers(&self.normalizers(index)))?;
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

/// With the exact recipe and a tiny step, a block keeps every weight and stores them finely.
fn schedule(config: &Config, data: &Dataset, parent: &[ParentBlock]) -> Schedule {
    let stats = data.catalogue().stats();
    let blocks = Vec::from_iter((0..stats.shape.example_blocks).map(|i| data.block(i).unwrap()));
    let order = ClassOrder::of_blocks(stats, blocks.iter().map(|block| &**block)).unwrap();
    let config = Config { exact: true, step: Some(1e-6), ..config.clone() };
    Schedule::new(&config, stats, &order, parent).unwrap()
}
