use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::Variant;

use super::*;
use crate::testing::{cluster_of, node, object, spec};

/// A job with four example blocks, on a cluster of four nodes.
struct Fixture {
    cluster: Cluster,
    footprint: Footprint,
    placement: SlicePlacement,
}

impl Fixture {
    /// Places the job so that node `n` has loaded `runs[n]`.
    fn new(runs: &[Range<u32>]) -> Self {
        let shape = Shape { example_blocks: 4, ..Shape::new(1000, 1000, 10, 2) };
        let footprint = Footprint::estimated(Layout::estimate(&Config::default(), shape).into());
        let (cluster, placement) = (cluster_of((0..4).map(spec)), SlicePlacement::new(1, 4));
        let mut fixture = Self { cluster, footprint, placement };
        fixture.apply(runs);
        fixture.load();
        fixture
    }

    fn apply(&mut self, runs: &[Range<u32>]) {
        let plan = (0..).zip(runs).map(|(n, run)| (node(n), BlockRun::new(run.clone(), 4)));
        self.placement.apply(&self.cluster, &self.footprint, &plan.collect());
    }

    fn load(&mut self) {
        self.placement.start_loads(&mut self.cluster, slice_data(&self.footprint, &[object(); 4]));
        for (name, replica) in &self.placement.replicas {
            if let Load::Loading(handle) = &replica.load {
                self.cluster.tasks.finish(replica.session, name, handle.token, Ok(Hold::wrap(())));
            }
        }
        assert!(self.placement.poll(&mut self.cluster, object()).is_empty());
    }

    fn fill_vacancies(&mut self, free: &[NodeName]) {
        let blocks = [object(); 4];
        self.placement.fill_vacancies(&self.cluster, slice_data(&self.footprint, &blocks), free, 4);
    }

    /// The first example block of each node's run.
    fn firsts(&self) -> [Option<u32>; 4] {
        [0, 1, 2, 3].map(|n| self.placement.run_of(&node(n)).map(BlockRun::first))
    }
}

fn slice_data<'a>(footprint: &'a Footprint, example_blocks: &'a [Object]) -> SliceData<'a> {
    SliceData {
        footprint,
        schedule: object(),
        example_blocks,
        is_irreplaceable: false,
        stand_ins: &[],
    }
}

#[test]
fn a_free_node_takes_the_run_that_has_no_replica_left() {
    let mut job = Fixture::new(&[0..2, 0..2, 2..4]);
    [1, 2].into_iter().for_each(|n| job.placement.remove(&node(n), "it is lost"));
    assert!(!job.placement.is_complete());
    job.fill_vacancies(&[node(3)]);
    assert_eq!(job.firsts(), [Some(0), None, None, Some(2)]);
    assert!(job.placement.is_complete() && job.placement.has_vacancy());
}

#[test]
fn with_no_free_node_a_replica_that_can_be_spared_moves_and_is_fenced_off() {
    let mut job = Fixture::new(&[0..2, 0..2, 2..4]);
    let tokens = Vec::from_iter(job.placement.loaded().map(|replica| replica.token));
    job.placement.remove(&node(2), "it is lost");
    job.fill_vacancies(&[]);
    job.load();
    assert_eq!(job.firsts(), [Some(0), Some(2), None, None]);
    assert!(job.placement.holds(&node(0), tokens[0]));
    assert!(!job.placement.holds(&node(1), tokens[1]));
}

#[test]
fn nodes_move_in_turns_so_that_every_example_block_stays_in_memory() {
    let mut job = Fixture::new(&[0..2, 0..2, 2..4, 2..4]);
    let swapped = [2..4, 2..4, 0..2, 0..2];
    job.apply(&swapped);
    assert_eq!(job.firsts(), [2, 0, 0, 2].map(Some));
    job.load();
    job.apply(&swapped);
    assert_eq!(job.firsts(), [2, 2, 0, 0].map(Some));
}
