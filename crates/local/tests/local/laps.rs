//! Single laps: interrupting them, splitting them, and the bounds that admission relies on.

use std::sync::Arc;

use rotamax_algorithm::{
    ClassBlock, Combiner, Config, Examples, LapPart, LapRunner, MassList, Normalizers, PartialSum,
    Schedule, SnapshotCoding, Summing, reference,
};
use rotamax_base::{Arena, Buffer, ErrorKind};
use rotamax_kernel::mix;
use rotamax_sources::ReadOptions;

use crate::rows::{Fixture, epochs, exact, synth_text};

/// A job at the end of its second epoch, so that its blocks have weights and its rows have hints.
struct Job {
    schedule: Arc<Schedule>,
    examples: Vec<Examples>,
    normalizers: Vec<Normalizers>,
    blocks: Vec<ClassBlock>,
}

impl Job {
    fn new(fixture: &Fixture, read: ReadOptions, config: &Config) -> Self {
        let data = rotamax_ingest::ingest(
            &fixture.data,
            &rotamax_ingest::IngestOptions { read, ..Default::default() },
        )
        .unwrap();
        let stats = data.catalogue().stats();
        let schedule = Arc::new(Schedule::new(config, stats, data.class_order(), &[]).unwrap());
        let index = |index| schedule.index(index, &data.block(index).unwrap()).unwrap();
        let examples = Vec::from_iter((0..stats.shape.example_blocks).map(index));
        let initial = (0..schedule.layout().class_blocks()).map(|i| schedule.initial_block(i));
        let (mut normalizers, mut blocks) = (Vec::new(), Vec::new());
        let kernel = rotamax_algorithm::Kernel::fastest();
        reference(&schedule, kernel, &examples, initial.collect(), |end| {
            if end.epoch == 2 {
                let values = examples.iter().zip(end.normalizers.clone());
                normalizers = values
                    .map(|(rows, values)| Normalizers::new(rows, &values, &Arena::default()))
                    .collect();
                blocks = end.blocks.clone();
            }
            Ok(())
        })
        .unwrap();
        Self { schedule, examples, normalizers, blocks }
    }

    /// Runs one part of a lap of epoch 3, and returns its result and its mass. If `interrupted`,
    /// the block goes to a new runner as bytes after every tile.
    fn run(
        &self,
        class_block: u32,
        part: u32,
        interrupted: bool,
    ) -> (ClassBlock, Vec<Vec<PartialSum>>) {
        let (lap, layout) = (LapPart { epoch: 3, class_block, part }, self.schedule.layout());
        let (mut runner, mut mass) = (LapRunner::new(self.schedule.clone()), MassList::default());
        runner.open(lap, &self.blocks[class_block as usize]).unwrap();
        while let Some(next) = runner.next_example_block() {
            runner.run_tile(
                &self.examples[next as usize],
                &self.normalizers[next as usize],
                &mut mass,
            );
            if interrupted && runner.next_example_block().is_some() {
                runner
                    .set_coding([SnapshotCoding::Quick, SnapshotCoding::Small][next as usize % 2]);
                let bytes = Buffer::copy_of(runner.close().as_bytes());
                assert!(bytes.len() as u64 <= layout.max_transfer_bytes(class_block));
                runner = LapRunner::new(self.schedule.clone());
                runner.open(lap, &ClassBlock::from_buffer(bytes).unwrap()).unwrap();
            }
        }
        let mut totals =
            Vec::from_iter(self.examples.iter().map(|e| vec![PartialSum::default(); e.rows()]));
        mass.tiles().for_each(|(index, found)| {
            PartialSum::add_mass(&mut totals[index as usize], found, Summing::Fixed)
        });
        (runner.close(), totals)
    }
}

pub fn assert_interruptions_change_nothing(fixture: &Fixture, config: &Config) -> Vec<ClassBlock> {
    assert_interruptions_change_nothing_in(fixture, ReadOptions::default(), config)
}

pub fn assert_interruptions_change_nothing_in(
    fixture: &Fixture,
    read: ReadOptions,
    config: &Config,
) -> Vec<ClassBlock> {
    let job = Job::new(fixture, read, config);
    let (layout, mut results) = (job.schedule.layout(), Vec::new());
    for class_block in 0..layout.class_blocks() {
        let [whole, pieced] = [false, true].map(|interrupted| job.run(class_block, 0, interrupted));
        assert_eq!((whole.0.digest(), &whole.1), (pieced.0.digest(), &pieced.1));
        assert!(whole.0.as_bytes().len() as u64 <= layout.block(class_block).max_stored_bytes);
        assert!(
            whole.0.features_used() - layout.vector_features()
                <= layout.block(class_block).max_features
        );
        results.push(whole.0);
    }
    for rows in &job.examples {
        let most = layout.examples_bytes(rows.targets().len() as u64, layout.shape.nonzeros);
        assert!(rows.memory_bytes() as u64 <= most);
    }
    results
}

#[test]
fn interrupting_a_lap_after_every_tile_changes_nothing() {
    let fixture = Fixture::of(&synth_text(5000, 3000, 70));
    for c in [None, Some(0.1)] {
        for config in [epochs(3), exact(3), Config { part_rows: Some(1000), ..epochs(3) }] {
            assert_interruptions_change_nothing(&fixture, &Config { c, ..config });
        }
    }
}

/// Every row has its own 100 features, so the blocks of the two large classes want more than they may have.
#[test]
fn a_block_that_reaches_its_bounds_keeps_to_them_and_to_its_bits() {
    let row = |row: u64| {
        let class = if row < 130 { row } else { row % 2 };
        let pairs = (1..=100).map(|i| format!(" {}:0.{}", row * 100 + i, 1 + mix(row + i) % 9));
        format!("{class}{}\n", String::from_iter(pairs))
    };
    let fixture = Fixture::of(&String::from_iter((0..6000).map(row)));
    let config = Config { block_width: Some(1), step: Some(50.0), ..epochs(3) };
    let blocks = assert_interruptions_change_nothing(&fixture, &config);
    let most = blocks.iter().map(ClassBlock::features_used).max().unwrap();
    assert!((50_000..=1 << 17).contains(&most), "{most}");
}

#[test]
fn a_split_lap_takes_each_part_exactly_once_and_in_order() {
    let job = Job::new(
        &Fixture::of(&synth_text(3000, 900, 30)),
        ReadOptions::default(),
        &Config { part_rows: Some(1000), ..epochs(3) },
    );
    let parts = [0, 1, 2].map(|part| job.run(0, part, false).0);
    let combine = |numbers: &[usize]| {
        let mut combiner = Combiner::new(&*job.schedule, &job.blocks[0])?;
        numbers.iter().try_for_each(|&number| combiner.add(&parts[number]))?;
        combiner.finish()
    };
    assert!(combine(&[0, 1, 2]).unwrap().is_finished());
    for wrong in [&[0, 1][..], &[0, 1, 1], &[0, 1, 2, 2], &[1, 0, 2], &[]] {
        assert_eq!(combine(wrong).unwrap_err().kind, ErrorKind::Damaged, "{wrong:?}");
    }
}

#[test]
fn a_runner_refuses_a_block_of_another_epoch_part_or_number() {
    let job = Job::new(&Fixture::small(), ReadOptions::default(), &epochs(4));
    let mut runner = LapRunner::new(job.schedule.clone());
    for (epoch, class_block, part) in [(2, 1, 0), (4, 1, 0), (3, 2, 0), (3, 1, 1)] {
        let refusal = runner.open(LapPart { epoch, class_block, part }, &job.blocks[1]);
        assert_eq!(refusal.unwrap_err().kind, ErrorKind::Damaged);
    }
}
