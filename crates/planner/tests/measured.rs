//! The cost model against jobs that were timed on separate virtual machines.
//!
//! journal/leader-load.md describes the runs. `--nocapture` prints each prediction.

use std::sync::Arc;

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_planner::{Candidate, Footprint, Placement, Problem, Throughput};
use rotamax_wire::{BlockRun, Workload};

/// The rows, non-zeros, features and classes of a data set.
type Data = (u64, u64, u32, u32);

const ALL_LISTINGS: Data = (400_000_000, 5_784_739_905, 16_000_000, 80_000);
const LISTINGS: Data = (50_000_000, 728_139_128, 16_000_000, 80_000);
const FEW_LISTINGS: Data = (2_500_000, 33_490_543, 1_899_557, 80_000);
const KERNEL: Data = (19_852_262, 270_962_668, 5_840_176, 78_485);
const SMALL: Data = (4_000_000, 160_000_000, 50_000, 8000);
const MANY: Data = (4_000_000, 160_000_000, 100_000, 80_000);

/// The number of machines, and the cores of each. They had 3,400 MiB for each core.
type Machines = (usize, u32);
/// The seconds of arithmetic and the megabytes of class blocks in a mean epoch.
type Work = (f64, f64);
/// The copies of the data in memory, and the seconds that a mean epoch then took.
type Run = (u32, f64);

const MEASURED: [(Data, Machines, Work, &[Run]); 8] = [
    (LISTINGS, (8, 8), (66.0, 330.0), &[(2, 1.83), (4, 1.63), (8, 2.07)]),
    (KERNEL, (8, 8), (115.0, 400.0), &[(2, 2.26), (8, 2.35)]),
    (FEW_LISTINGS, (8, 8), (5.2, 70.0), &[(2, 0.29), (4, 0.27), (8, 0.24)]),
    (SMALL, (8, 8), (7.6, 48.0), &[(2, 0.32), (4, 0.25), (8, 0.31)]),
    (MANY, (8, 8), (25.0, 200.0), &[(2, 0.87), (4, 0.65), (8, 0.50)]),
    (LISTINGS, (64, 1), (85.0, 385.0), &[(2, 5.6), (4, 2.72), (8, 2.28)]),
    (ALL_LISTINGS, (64, 8), (826.0, 785.0), &[(2, 4.19)]),
    (ALL_LISTINGS, (64, 8), (535.0, 750.0), &[(3, 2.65), (4, 2.37)]),
];

/// The planner's placement. Without `work`, it goes by the shape of the data alone.
fn place(data: Data, machines: Machines, work: Option<Work>, copies: Option<u32>) -> Placement {
    place_for(10, data, machines, work, copies)
}

/// The same for a job of this many epochs. Ingest has left two copies of the data on the nodes' disks.
fn place_for(
    epochs: u32,
    data: Data,
    machines: Machines,
    work: Option<Work>,
    copies: Option<u32>,
) -> Placement {
    let ((rows, nonzeros, features, classes), (count, threads)) = (data, machines);
    let shape = Shape::new(rows, nonzeros, features, classes);
    let footprint = Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)));
    let mut problem = Problem::new(&footprint, 2, epochs, copies);
    if let Some((core_seconds, megabytes)) = work {
        problem = problem.with_workload(Workload { core_seconds, model_bytes: 1e6 * megabytes });
    }
    let memory_bytes = u64::from(threads) * (3400 << 20);
    let throughput = Throughput::assumed(threads);
    let start = |node: usize| (node * shape.example_blocks as usize / count) as u32;
    let node = |node: usize| {
        let stored = Some(BlockRun::new(start(node)..start(node + 2), shape.example_blocks));
        Candidate {
            memory_bytes,
            threads,
            throughput,
            machine: None,
            straggler: false,
            held: None,
            stored,
        }
    };
    problem.place(&Vec::from_iter((0..count).map(node))).expect("the job has run there")
}

/// The constants were fitted to most of these runs, so this only guards against drift.
#[test]
fn given_the_work_an_epoch_is_predicted_within_30_percent() {
    let mut ratios = Vec::new();
    for (data, machines, work, runs) in MEASURED {
        for &(copies, seconds) in runs {
            let ratio = place(data, machines, Some(work), Some(copies)).epoch_seconds / seconds;
            println!("{data:?} on {machines:?} with {copies} copies: {ratio:.2} of {seconds} s");
            ratios.push(ratio);
        }
    }
    assert!(ratios.iter().all(|ratio| (0.7..1.3).contains(ratio)), "{ratios:.2?}");
}

/// With two copies, these epochs took twice as long as with four.
#[test]
fn nodes_of_one_core_get_short_laps_from_the_first_epoch_on() {
    assert!(place(LISTINGS, (64, 1), None, None).copies() >= 4);
}

/// With eight copies, loading took from 12 to 26 s on a busy network, and the epochs gained less.
#[test]
fn large_machines_do_not_load_more_copies_than_pay() {
    assert!(place(ALL_LISTINGS, (64, 8), None, None).copies() <= 4);
}

/// With two copies, the only other replica of a slow machine's slice had to pass on the whole model.
#[test]
fn a_short_job_on_many_machines_has_a_third_copy() {
    assert_eq!(place_for(3, ALL_LISTINGS, (64, 8), None, None).copies(), 3);
}

/// With most of a second copy, 121 of these machines waited for the slowest link for half of each epoch.
#[test]
fn the_full_job_gets_a_second_copy_on_as_few_machines_as_hold_one() {
    let shape = Shape::new(2_000_000_000, 163_407_436_640, 16_000_099, 99_910);
    let footprint = Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)));
    let fits_twice =
        |&count: &usize| footprint.fits_twice(vec![(8 * (3400 << 20), 8); count].into_iter());
    let count = (1..).find(fits_twice).expect("enough machines hold it");
    let data = (shape.rows, shape.nonzeros, shape.features, shape.classes);
    let copies = |count| place_for(3, data, (count, 8), None, None).copies();
    assert_eq!([count * 19 / 20, count].map(copies), [1, 2], "on {count} machines");
}

/// Three of six such nodes used to wait for more, although they had room for half of the data.
#[test]
fn nodes_that_hold_two_example_blocks_each_read_twice_as_many_from_disk() {
    let shape = Shape { example_blocks: 12, ..Shape::new(100_000, 8_000_000, 200_000, 256) };
    let whole = Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)));
    let budget_bytes = whole.least_overhead_bytes() + whole.all_slices_bytes() / 5;
    let memory_bytes = rotamax_planner::memory_for_slices(budget_bytes);
    assert_eq!(whole.slice_count(std::iter::repeat_n(memory_bytes, 9)), Some(6));
    let paged = whole.paged_for(&[memory_bytes; 3]).expect("one block at a time fits");
    assert!(paged.slice_budget(BlockRun::new(0..4, 12), memory_bytes, 1).is_some());
}
