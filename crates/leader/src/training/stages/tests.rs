use std::ops::Range;

use proptest::prelude::*;

use super::{
    super::groups::{GroupLimits, Lap, tests::lap},
    *,
};

const LARGEST_BYTES: u64 = 10;

/// A queue, and what its holders would have in their accumulators.
struct Bench {
    /// A task's handle is the class block, the steps and whether it counts.
    queue: StageQueue<(u32, Range<usize>, bool)>,
    accumulators: BTreeMap<HolderId, Vec<(u32, usize)>>,
    holders_made: u64,
    stages_run: usize,
}

impl Bench {
    /// Each slice has two example blocks, and each holder `run_slices` of them and the least buffer
    /// that is allowed. The runs of `holders_each` holders begin at each slice.
    fn new(slices: usize, run_slices: usize, holders_each: usize, sizes: &[u64]) -> Self {
        let all = 2 * slices as u32;
        let cut: Vec<Range<u32>> = (0..all).step_by(2).map(|at| at..at + 2).collect();
        let laps = (0..).zip(sizes).map(|(block, &bytes)| lap(block, block * 7 % all, all, bytes));
        let laps = laps.map(|lap| Lap { cost: 10_000, ..lap });
        let groups = Group::form(laps.collect(), &cut, GroupLimits { cost: 1, usual_bytes: 0 });
        let hop_cost = HopCost { seconds: 1e-7, bytes: 0.0 };
        let queue = StageQueue::new(groups, slices, true, 2 * LARGEST_BYTES, hop_cost);
        let mut bench =
            Self { queue, accumulators: BTreeMap::new(), holders_made: 0, stages_run: 0 };
        let run = |holder| SliceRun { first: holder % slices, count: run_slices.min(slices) };
        (0..slices * holders_each).for_each(|holder| bench.add_holder(run(holder)));
        bench
    }

    fn add_holder(&mut self, run: SliceRun) {
        self.holders_made += 1;
        let id = Ticket { term: 1, serial: self.holders_made };
        self.queue.add_holder(
            id,
            Capacity { run, threads: 1, window: 3, buffer_bytes: 2 * LARGEST_BYTES },
        );
        self.accumulators.insert(id, Vec::new());
    }

    fn replace_holder(&mut self, choice: usize) -> usize {
        let id = *self.accumulators.keys().nth(choice % self.accumulators.len()).unwrap();
        let run = self.queue.holders[&id].capacity().run;
        self.accumulators.remove(&id);
        let lost = self.queue.remove_holder(id);
        self.add_holder(run);
        lost
    }

    /// Ends one task. Returns false if there was none.
    fn step(&mut self, choice: usize, fails: bool) -> bool {
        self.queue.dispatch(
            &mut (),
            |_, _| true,
            |_, it| (it.group.laps()[0].tiles.class_block, it.steps, it.counts),
        );
        for holder in self.queue.holders.values() {
            assert!(holder.used_bytes() <= holder.capacity().buffer_bytes);
            assert!(holder.tasks() <= holder.capacity().window);
        }
        let running = Vec::from_iter(self.queue.running().map(|it| (it.0, it.1, it.2.clone())));
        let saving = Vec::from_iter(self.queue.saving().map(|it| it.0));
        let Some(choice) = choice.checked_rem(running.len() + saving.len()) else { return false };
        match running.get(choice) {
            None => self.queue.saved(saving[choice - running.len()]),
            Some(&(group, ..)) if fails => self.queue.not_started(group),
            Some(&(group, holder, (block, ref steps, counts))) => {
                let (run, all) =
                    (self.queue.holders[&holder].capacity().run, self.queue.slices.len());
                let mut slices = self.queue.groups[group].route()[steps.clone()].iter();
                assert!(slices.all(|slice| run.slices(all).any(|it| it == *slice)));
                self.accumulators
                    .get_mut(&holder)
                    .unwrap()
                    .extend(steps.clone().filter(|_| counts).map(|step| (block, step)));
                self.stages_run += 1;
                // Outputs grow along the lap, which can pass their room or fill every buffer.
                let bound = self.queue.groups[group].bound_bytes();
                self.queue.finished(group, bound.min(1 + 3 * steps.start as u64));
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
        assert!(self.queue.holders.values().all(|holder| holder.used_bytes() == 0));
        assert!((0..self.queue.slices.len()).all(|slice| self.queue.is_counted(slice)));
        let mut counted = Vec::from_iter(self.accumulators.values().flatten().copied());
        counted.sort_unstable();
        let stages =
            |(block, group): (u32, &Group)| (0..group.route().len()).map(move |it| (block, it));
        assert_eq!(counted, Vec::from_iter((0..).zip(&self.queue.groups).flat_map(stages)));
    }
}

proptest! {
    #[test]
    fn every_stage_is_counted_once_whatever_fails_and_however_tight_the_buffers(
        (slices, run_slices, holders_each) in (1..7_usize, 1..4_usize, 1..4_usize),
        sizes in prop::collection::vec(1..=LARGEST_BYTES, 1..60),
        events in prop::collection::vec((0..1000_usize, 0..30_u32), 0..400),
    ) {
        let mut bench = Bench::new(slices, run_slices, holders_each, &sizes);
        for (choice, kind) in events {
            match kind {
                0 => drop(bench.replace_holder(choice)),
                kind => drop(bench.step(choice, kind < 4)),
            }
        }
        bench.run_to_the_end();
    }
}

#[test]
fn losing_a_holder_costs_only_the_laps_that_it_had_counted() {
    let mut bench = Bench::new(2, 1, 4, &[1; 80]);
    bench.run_to_the_end();
    let (calm, lost) = (bench.stages_run, bench.replace_holder(0));
    bench.run_to_the_end();
    assert!(lost > 0 && lost < calm / 4, "it had counted {lost} of {calm} stages");
    assert!(bench.stages_run - calm <= 3 * lost, "a lap has three stages at most");
}

#[test]
fn the_holder_of_a_merged_slice_is_lost_for_free() {
    let mut bench = Bench::new(2, 1, 1, &[1; 8]);
    bench.run_to_the_end();
    bench.queue.set_needs_mass(0, false);
    assert_eq!(bench.replace_holder(0), 0);
    assert!(!bench.step(0, false));
    bench.queue.set_needs_mass(0, true);
    bench.run_to_the_end();
}

#[test]
fn the_work_of_a_lost_holder_spreads_beyond_its_neighbours() {
    let mut bench = Bench::new(12, 3, 1, &[1; 400]);
    let lost = *bench.accumulators.keys().next().unwrap();
    bench.accumulators.remove(&lost);
    bench.queue.remove_holder(lost);
    bench.run_to_the_end();
    // With runs that did not overlap, two holders would do a half more than the others.
    let steps = Vec::from_iter(bench.accumulators.values().map(Vec::len));
    let mean = steps.iter().sum::<usize>() / steps.len();
    assert!(steps.iter().all(|&it| it < mean * 6 / 5), "{steps:?}");
}
