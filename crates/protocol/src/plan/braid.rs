//! Joining rings into braids.
//!
//! A ring goes at the pace of whichever member is slowest at the moment. In a **braid**, a few rings
//! (its **strands**) are cut alike, and a class block goes to the least busy holder of the next
//! slice. The price is that one fault stops all the strands. See journal/retrain.md.

use std::ops::Range;

use super::{Candidate, Pace, Problem, RingPlan, SeatPlan};

/// More gain little, and each costs a question at every hop.
pub(super) const MAX_STRANDS: usize = 4;

/// How many members a class block visits. `slices` are all the members', strand after strand.
pub fn strand_length<'a>(slices: impl Iterator<Item = &'a Range<u32>>) -> usize {
    1 + slices.skip(1).take_while(|slice| slice.start > 0).count()
}

impl SeatPlan {
    /// How many laps in flight may have begun at one member of a braid. All have as many buffers.
    ///
    /// This is what rules out deadlock. A block waits for any holder of the next slice, or for its
    /// home. So if some holders of a slice were full for good, so would be all holders of the next,
    /// or else enough to be home to those blocks, which is more than there were. Round the braid
    /// that comes to every member, and there are fewer laps than that.
    pub(crate) fn laps_from_home(&self) -> u32 {
        self.buffers - 1
    }
}

impl Problem<'_> {
    /// Joins neighbouring rings of one length, wherever that should be faster.
    pub(super) fn braid(&self, rings: Vec<RingPlan>, candidates: &[Candidate]) -> Vec<RingPlan> {
        let pace = |ring: &RingPlan| self.cost(ring, candidates).laps_per_second();
        let alike = rings.chunk_by(|a, b| a.len() == b.len());
        let groups = alike.flat_map(|alike| {
            let most = (self.largest_braid / alike[0].len()).clamp(1, MAX_STRANDS);
            alike.chunks(alike.len().div_ceil(alike.len().div_ceil(most)))
        });
        let best = |apart: &[RingPlan]| {
            let is_faster = |braid: &RingPlan| pace(braid) > apart.iter().map(pace).sum();
            let braid = self.join(apart, candidates).filter(is_faster);
            braid.map_or_else(|| apart.to_vec(), |braid| vec![braid])
        };
        groups.flat_map(best).collect()
    }

    fn join(&self, strands: &[RingPlan], candidates: &[Candidate]) -> Option<RingPlan> {
        let places = Vec::from_iter(0..strands[0].len());
        if strands.len() == 1 || places.len() == 1 {
            return None;
        }
        let holders = |place: usize| strands.iter().map(move |it| &candidates[it[place].candidate]);
        let stand_ins: Vec<Candidate> =
            places.iter().map(|&place| stand_in(&Vec::from_iter(holders(place)))).collect();
        let cut = self.cut(&places, &stand_ins)?;
        let buffers = cut.iter().map(|seat| seat.buffers).min()?;
        let seats = strands.iter().flat_map(|strand| strand.iter().zip(&cut));
        let seat = |(own, shared): (&SeatPlan, &SeatPlan)| SeatPlan {
            candidate: own.candidate,
            slice: shared.slice.clone(),
            buffers,
        };
        Some(seats.map(seat).collect())
    }
}

/// One node for all the holders of a slice: their mean speed, and the least of their memories.
fn stand_in(holders: &[&Candidate]) -> Candidate {
    let smallest = *holders.iter().min_by_key(|it| it.memory_bytes).expect("there are holders");
    let mean = |of: fn(&Candidate) -> f64| {
        holders.iter().map(|it| of(it)).sum::<f64>() / holders.len() as f64
    };
    let pace = Pace {
        weights_per_second: mean(Candidate::speed) / f64::from(smallest.threads),
        link_bytes_per_second: mean(|it| it.pace.link_bytes_per_second),
    };
    Candidate { pace, ..smallest.clone() }
}
