//! Runs the queue against replicas that end their stages in any order, fail and are replaced.

use std::ops::Range;

use proptest::prelude::*;

use super::{
    super::batches::{Lap, LapBatchLimits, tests::lap},
    *,
};

const LARGEST_BYTES: u64 = 10;

/// A queue, and what its replicas would have in their accumulators.
struct Fixture {
    /// A task's handle is its class block, its steps, and whether it counts them.
    queue: StageQueue<(u32, Range<usize>, bool)>,
    accumulators: BTreeMap<ReplicaId, Vec<(u32, usize)>>,
    replicas_made: u64,
    stages_run: usize,
}

impl Fixture {
    /// Each slice has two example blocks, and each replica `run_slices` of them and the least
    /// buffer that is allowed. The runs of `replicas_per_slice` replicas begin at each slice.
    fn new(slices: usize, run_slices: usize, replicas_per_slice: usize, sizes: &[u64]) -> Self {
        let all = 2 * slices as u32;
        let cut: Vec<Range<u32>> = (0..all).step_by(2).map(|at| at..at + 2).collect();
        let laps = (0..).zip(sizes).map(|(block, &bytes)| lap(block, block * 7 % all, all, bytes));
        let laps = laps.map(|lap| Lap { cost: 10_000, ..lap });
        let batches =
            LapBatch::form(laps.collect(), &cut, LapBatchLimits { cost: 1, usual_bytes: 0 });
        let hop_cost = HopCost { seconds: 1e-7, bytes: 0.0 };
        let queue = StageQueue::new(batches, slices, true, 2 * LARGEST_BYTES, hop_cost);
        let mut fixture =
            Self { queue, accumulators: BTreeMap::new(), replicas_made: 0, stages_run: 0 };
        let run = |replica| SliceRun { first: replica % slices, count: run_slices.min(slices) };
        (0..slices * replicas_per_slice).for_each(|replica| fixture.add_replica(run(replica)));
        fixture
    }

    fn add_replica(&mut self, run: SliceRun) {
        self.replicas_made += 1;
        let id = FencingToken { term: 1, serial: self.replicas_made };
        self.queue.add_replica(
            id,
            Capacity { run, threads: 1, window: 3, buffer_bytes: 2 * LARGEST_BYTES },
        );
        self.accumulators.insert(id, Vec::new());
    }

    fn replace_replica(&mut self, choice: usize) -> usize {
        let id = *self.accumulators.keys().nth(choice % self.accumulators.len()).unwrap();
        let run = self.queue.replicas[&id].capacity().run;
        self.accumulators.remove(&id);
        let lost = self.queue.remove_replica(id);
        self.add_replica(run);
        lost
    }

    /// Ends one task. Returns false if there was none.
    fn step(&mut self, choice: usize, fails: bool) -> bool {
        self.queue.dispatch(
            &mut (),
            |_, _| true,
            |_, it| (it.batch.laps()[0].tiles.class_block, it.steps, it.counts),
        );
        for replica in self.queue.replicas.values() {
            assert!(replica.used_bytes() <= replica.capacity().buffer_bytes);
            assert!(replica.tasks() <= replica.capacity().window);
        }
        let running = Vec::from_iter(self.queue.running().map(|it| (it.0, it.1, it.2.clone())));
        let saving = Vec::from_iter(self.queue.saving().map(|it| it.0));
        let Some(choice) = choice.checked_rem(running.len() + saving.len()) else { return false };
        match running.get(choice) {
            None => self.queue.saved(saving[choice - running.len()]),
            Some(&(batch, ..)) if fails => self.queue.not_started(batch),
            Some(&(batch, replica, (block, ref steps, counts))) => {
                let (run, all) =
                    (self.queue.replicas[&replica].capacity().run, self.queue.mass.slice_count());
                let mut slices = self.queue.batches[batch].slices()[steps.clone()].iter();
                assert!(slices.all(|slice| run.slices(all).any(|it| it == *slice)));
                self.accumulators
                    .get_mut(&replica)
                    .unwrap()
                    .extend(steps.clone().filter(|_| counts).map(|step| (block, step)));
                self.stages_run += 1;
                // Outputs grow along the lap, so they can outgrow their room or fill every buffer.
                let bound = self.queue.batches[batch].bound_bytes();
                self.queue.finished(batch, bound.min(1 + 3 * steps.start as u64));
            }
        }
        true
    }

    fn run_to_the_end(&mut self) {
        let steps = (0..100_000).take_while(|step| self.step(step * 7, false)).count();
        assert!(steps < 100_000, "it runs for ever");
        assert!(
            self.queue.progress.iter().all(|it| matches!(it.state, State::Done)),
            "it is stuck"
        );
        assert!(self.queue.replicas.values().all(|replica| replica.used_bytes() == 0));
        assert!((0..self.queue.mass.slice_count()).all(|slice| self.queue.is_counted(slice)));
        let mut counted = Vec::from_iter(self.accumulators.values().flatten().copied());
        counted.sort_unstable();
        let stages =
            |(block, batch): (u32, &LapBatch)| (0..batch.slices().len()).map(move |it| (block, it));
        assert_eq!(counted, Vec::from_iter((0..).zip(&self.queue.batches).flat_map(stages)));
    }
}

proptest! {
    #[test]
    fn every_stage_is_counted_once_whatever_fails_and_however_tight_the_buffers(
        (slices, run_slices, replicas_per_slice) in (1..7_usize, 1..4_usize, 1..4_usize),
        sizes in prop::collection::vec(1..=LARGEST_BYTES, 1..60),
        events in prop::collection::vec((0..1000_usize, 0..30_u32), 0..400),
    ) {
        let mut fixture = Fixture::new(slices, run_slices, replicas_per_slice, &sizes);
        for (choice, kind) in events {
            match kind {
                0 => drop(fixture.replace_replica(choice)),
                kind => drop(fixture.step(choice, kind < 4)),
            }
        }
        fixture.run_to_the_end();
    }
}

#[test]
fn losing_a_replica_costs_only_the_laps_that_it_had_counted() {
    let mut fixture = Fixture::new(2, 1, 4, &[1; 80]);
    fixture.run_to_the_end();
    let (calm, lost) = (fixture.stages_run, fixture.replace_replica(0));
    fixture.run_to_the_end();
    assert!(lost > 0 && lost < calm / 4, "it had counted {lost} of {calm} stages");
    assert!(fixture.stages_run - calm <= 3 * lost, "a lap has three stages at most");
}

#[test]
fn the_replica_of_a_merged_slice_is_lost_for_free() {
    let mut fixture = Fixture::new(2, 1, 1, &[1; 8]);
    fixture.run_to_the_end();
    fixture.queue.set_needs_mass(0, false);
    assert_eq!(fixture.replace_replica(0), 0);
    assert!(!fixture.step(0, false));
    fixture.queue.set_needs_mass(0, true);
    fixture.run_to_the_end();
}

#[test]
fn the_work_of_a_lost_replica_spreads_beyond_its_neighbours() {
    let mut fixture = Fixture::new(12, 3, 1, &[1; 400]);
    let lost = *fixture.accumulators.keys().next().unwrap();
    fixture.accumulators.remove(&lost);
    fixture.queue.remove_replica(lost);
    fixture.run_to_the_end();
    // With runs that did not overlap, two replicas would do a half more than the others.
    let steps = Vec::from_iter(fixture.accumulators.values().map(Vec::len));
    let mean = steps.iter().sum::<usize>() / steps.len();
    assert!(steps.iter().all(|&it| it < mean * 6 / 5), "{steps:?}");
}
