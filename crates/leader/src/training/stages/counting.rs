//! Remembers which accumulator has the mass of each step, so that every step is counted once.
//!
//! # Why each step is counted once
//!
//! A node adds a stage's mass to its accumulator only if the task says `counts`. The leader keeps
//! one [`Mass`] for each step of each batch, and changes it only in these four ways:
//!
//! | Method | From | To | Why the new state is true |
//! |---|---|---|---|
//! | [`begin`](MassTracker::begin) | `Missing` | `Counting(r)` | This is the only time that a task says `counts` |
//! | [`finish`](MassTracker::finish) | `Counting(r)` | `Counted(r)` | `r` has reported that the stage ran |
//! | [`cancel`](MassTracker::cancel) | `Counting(r)` | `Missing` | `r` has reported that it ran no tile, or `r` has been removed |
//! | [`forget`](MassTracker::forget) | `Counted(r)` | `Missing` | `r` has been removed |
//!
//! A stage that fails in any other way may have added part of its mass, so its replica is removed.
//! A removed replica's accumulator is never merged: its id is a fencing token, which is retired,
//! and a node that comes back opens an empty accumulator under a new one.
//!
//! So among the accumulators that remain, none has the mass of a `Missing` step, and exactly one
//! has that of a `Counted` step. A slice is merged only when [all its
//! steps](MassTracker::is_counted) are `Counted`. As a last check, the merging node verifies that
//! it has each tile exactly once.

use std::ops::Range;

use super::{LapBatch, ReplicaId};

/// Where the mass of one step is.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mass {
    /// No accumulator has any of it.
    Missing,
    /// This replica is running a stage that adds it.
    Counting(ReplicaId),
    /// This replica's accumulator has all of it.
    Counted(ReplicaId),
}

struct Step {
    slice: usize,
    mass: Mass,
}

#[derive(Clone)]
struct Slice {
    needs_mass: bool,
    /// How many steps on this slice, over all batches, are not [`Mass::Counted`].
    uncounted: usize,
}

/// The state of every step's mass in one epoch. A batch is named by its position.
pub(super) struct MassTracker {
    /// For each batch, its steps in order.
    steps: Vec<Vec<Step>>,
    slices: Vec<Slice>,
}

impl MassTracker {
    /// Begins with no step counted. `needs_mass` is false if the laps are run only for their class
    /// blocks.
    pub fn new(batches: &[LapBatch], slice_count: usize, needs_mass: bool) -> Self {
        let mut slices = vec![Slice { needs_mass, uncounted: 0 }; slice_count];
        let mut step = |&slice: &usize| {
            slices[slice].uncounted += 1;
            Step { slice, mass: Mass::Missing }
        };
        let steps = batches.iter().map(|it| it.slices().iter().map(&mut step).collect()).collect();
        Self { steps, slices }
    }

    pub fn slice_count(&self) -> usize {
        self.slices.len()
    }

    /// Whether the slice's mass is still wanted. It is not once the slice has been merged.
    pub fn needs_mass(&self, slice: usize) -> bool {
        self.slices[slice].needs_mass
    }

    pub fn set_needs_mass(&mut self, slice: usize, needs_mass: bool) {
        self.slices[slice].needs_mass = needs_mass;
    }

    /// Whether the slice's replicas have counted every step on it between them.
    pub fn is_counted(&self, slice: usize) -> bool {
        self.slices[slice].uncounted == 0
    }

    /// Whether this step's mass is wanted, and no replica has it or is adding it.
    pub fn lacks(&self, batch: usize, step: usize) -> bool {
        let Step { slice, mass } = self.steps[batch][step];
        mass == Mass::Missing && self.needs_mass(slice)
    }

    /// Notes that `replica` is being told to count these steps.
    pub fn begin(&mut self, batch: usize, steps: Range<usize>, replica: ReplicaId) {
        self.change(batch, steps, Mass::Missing, Mass::Counting(replica));
    }

    /// Notes that `replica` has counted these steps.
    pub fn finish(&mut self, batch: usize, steps: Range<usize>, replica: ReplicaId) {
        self.change(batch, steps, Mass::Counting(replica), Mass::Counted(replica));
    }

    /// Undoes [`Self::begin`]. Call it only if the stage ran no tile or the replica is removed.
    pub fn cancel(&mut self, batch: usize, steps: Range<usize>, replica: ReplicaId) {
        self.change(batch, steps, Mass::Counting(replica), Mass::Missing);
    }

    /// Forgets what a removed replica had counted of a batch. Returns whether any of it is wanted.
    pub fn forget(&mut self, batch: usize, replica: ReplicaId) -> bool {
        let mut is_wanted = false;
        for step in 0..self.steps[batch].len() {
            if self.steps[batch][step].mass == Mass::Counted(replica) {
                self.change(batch, step..step + 1, Mass::Counted(replica), Mass::Missing);
                is_wanted |= self.lacks(batch, step);
            }
        }
        is_wanted
    }

    fn change(&mut self, batch: usize, steps: Range<usize>, from: Mass, to: Mass) {
        for step in &mut self.steps[batch][steps] {
            assert_eq!(step.mass, from, "a step's mass cannot become {to:?}");
            step.mass = to;
            let uncounted = &mut self.slices[step.slice].uncounted;
            *uncounted += usize::from(matches!(from, Mass::Counted(_)));
            *uncounted -= usize::from(matches!(to, Mass::Counted(_)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::training::batches::tests::{batch_of, lap};

    const A: ReplicaId = ReplicaId { term: 1, serial: 1 };
    const B: ReplicaId = ReplicaId { term: 1, serial: 2 };

    /// One lap that starts inside slice 0, so that its three steps are on slices 0, 1 and 0.
    fn tracker() -> MassTracker {
        MassTracker::new(&[batch_of(lap(0, 1, 4, 1), &[0..2, 2..4])], 2, true)
    }

    #[test]
    fn a_slice_is_counted_only_while_replicas_have_all_of_its_steps() {
        let mut mass = tracker();
        mass.begin(0, 0..2, A);
        assert!(!mass.lacks(0, 1) && !mass.is_counted(1));
        mass.finish(0, 0..2, A);
        assert!(mass.is_counted(1) && !mass.is_counted(0));
        mass.begin(0, 2..3, B);
        mass.finish(0, 2..3, B);
        assert!(mass.is_counted(0));

        assert!(mass.forget(0, B));
        assert!(mass.is_counted(1) && !mass.is_counted(0));
        assert_eq!([0, 1, 2].map(|step| mass.lacks(0, step)), [false, false, true]);
    }

    #[test]
    #[should_panic(expected = "cannot become Counting")]
    fn a_step_cannot_be_given_to_two_replicas() {
        let mut mass = tracker();
        mass.begin(0, 0..2, A);
        mass.begin(0, 1..3, B);
    }
}
