//! Jobs of realistic size, of which only the costs are known.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::Digest;
use rotamax_kernel::mix;
use rotamax_wire::{
    LapTiles, Object, Source, Submission,
    record::{DataRecord, JobKey, Key, Progress},
};

use crate::{record, records, submission};

/// What a job's laps cost, and how large its objects are.
#[derive(Clone)]
pub struct Job {
    pub layout: Arc<Layout>,
    pub config: Config,
    /// For each class block, the seconds of its whole lap and its size.
    blocks: Vec<(f64, u64)>,
}

/// An object of this size, whose name stands for its contents.
pub fn named(name: impl std::fmt::Debug, bytes: u64) -> Object {
    Object { digest: Digest::of(format!("{name:?}").as_bytes()), bytes }
}

/// A number from 0 to 1 that depends only on `key`.
pub fn fraction(key: u64) -> f64 {
    (mix(key) % 1000) as f64 / 1000.0
}

impl Job {
    /// The standard workload `small`.
    pub fn small(epochs: u32) -> Self {
        Self::new(Shape::new(4_000_000, 160_000_000, 50_000, 8_000), epochs, 0.6, 12.0, 45e6)
    }

    /// The standard workload `many`.
    pub fn many(epochs: u32) -> Self {
        Self::new(Shape::new(4_000_000, 160_000_000, 100_000, 80_000), epochs, 0.6, 36.0, 200e6)
    }

    /// Real text, whose class blocks are very uneven.
    pub fn text(epochs: u32) -> Self {
        Self::new(Shape::new(19_900_000, 140_000_000, 1_500_000, 78_485), epochs, 0.9, 280.0, 200e6)
    }

    /// The standard workload `full`.
    pub fn full(epochs: u32) -> Self {
        let shape = Shape::new(400_000_000, 24_000_000_000, 3_000_000, 80_000);
        Self::new(shape, epochs, 0.6, 1800.0, 450e6)
    }

    /// The standard workload `listings`.
    pub fn listings(epochs: u32) -> Self {
        let shape = Shape::new(400_000_000, 5_800_000_000, 16_000_000, 80_000);
        Self::new(shape, epochs, 0.75, 1400.0, 490e6)
    }

    /// 2.5 million listings, which one machine of 8 cores trains in 10 s.
    pub fn few_listings() -> Self {
        Self::new(Shape::new(2_500_000, 36_000_000, 2_000_000, 80_000), 10, 0.75, 8.0, 60e6)
    }

    /// The rows of the class blocks follow Zipf's law with this `exponent`. A lap's time is up to
    /// a third away from what its rows suggest.
    fn new(shape: Shape, epochs: u32, exponent: f64, core_seconds: f64, model_bytes: f64) -> Self {
        let config = Config { epochs: Some(epochs), ..Config::default() };
        let mut layout = serde_json::to_value(Layout::estimate(&config, shape)).unwrap();
        let sizes = layout["blocks"].as_array_mut().unwrap();
        let count = sizes.len();
        // A stride that is prime to the count puts the heavy blocks all over the order.
        let weight = |block: usize| ((1 + block * 7919 % count) as f64).powf(-exponent);
        let all: f64 = (0..count).map(weight).sum();
        let mut blocks = Vec::new();
        for (block, size) in sizes.iter_mut().enumerate() {
            let (share, mean) = (weight(block) / all, 1.0 / count as f64);
            let rows = (share * shape.rows as f64) as u64;
            size["own_rows"] = rows.into();
            size["parts"] = (rows / (shape.rows / 100).min(500_000)).clamp(1, 64).into();
            let noise = (2.0 + 2.0 * fraction(block as u64)) / 3.0;
            let bytes = (model_bytes * mean * (share / mean).powf(0.3)) as u64;
            let bytes = bytes.min(size["max_stored_bytes"].as_u64().unwrap());
            blocks.push((core_seconds * (0.75 * share + 0.25 * mean) * noise, bytes));
        }
        Self { layout: serde_json::from_value(layout).unwrap(), config, blocks }
    }

    /// The seconds of these tiles on a usual thread.
    pub fn seconds(&self, tiles: LapTiles) -> f64 {
        let share = f64::from(tiles.count) / f64::from(self.layout.shape.example_blocks);
        share * self.blocks[tiles.class_block as usize].0
    }

    /// The seconds of all of an epoch's tiles.
    pub fn epoch_seconds(&self) -> f64 {
        self.blocks.iter().map(|block| block.0).sum()
    }

    pub fn block_bytes(&self, class_block: u32) -> u64 {
        self.blocks[class_block as usize].1
    }

    pub fn example_blocks(&self) -> Vec<Object> {
        let shape = self.layout.shape;
        let bytes = shape.data_bytes() / u64::from(shape.example_blocks);
        (0..shape.example_blocks).map(|block| named(("examples", block), bytes)).collect()
    }

    /// The records of the job once its data is stored.
    pub fn records(&self) -> BTreeMap<Key, Vec<u8>> {
        let (mut records, shape) = (records(0, 1), self.layout.shape);
        let data: DataRecord =
            serde_json::from_slice(&records[&Key::Job(1, JobKey::Data)]).unwrap();
        // The nodes are not modelled reading files, so the data is said to have come from none.
        let source = Source::Uploaded(Vec::new());
        let submission = Submission {
            config: self.config.clone(),
            source,
            replicas_per_slice: None,
            ..submission(1)
        };
        let progress = Progress { shape: Some(shape), started: true, ..Progress::default() };
        let data = DataRecord { shape, example_blocks: self.example_blocks(), ..data };
        records.extend([
            record(JobKey::Submission, &submission),
            record(JobKey::Progress, &progress),
            record(JobKey::Data, &data),
        ]);
        records
    }
}
