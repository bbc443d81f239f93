//! Shares an epoch's laps among threads, so that all of them finish together.
//!
//! A lap is sequential, so 75 laps would take 32 threads three full rounds. But a lap can move
//! from thread to thread. The last laps are therefore all opened, and take turns: 2.4 rounds.

use std::collections::VecDeque;

pub(crate) enum Turn<L> {
    Open(u32),
    Continue(L),
}

pub(crate) struct LapQueue<L> {
    unopened: VecDeque<u32>,
    paused: VecDeque<L>,
    /// How many laps may be open beyond one for each thread.
    spare_laps: usize,
}

impl<L> LapQueue<L> {
    pub fn new(class_blocks: &[u32], spare_laps: usize) -> Self {
        Self {
            unopened: class_blocks.iter().copied().collect(),
            paused: VecDeque::new(),
            spare_laps,
        }
    }

    /// What a thread does next, given the lap that it has not finished, if any.
    pub fn next(&mut self, unfinished: Option<L>) -> Option<Turn<L>> {
        match unfinished {
            // Moving a lap to another core costs its cache, so until the end laps stay put.
            Some(lap) if self.unopened.len() > self.spare_laps => return Some(Turn::Continue(lap)),
            Some(lap) => self.paused.push_back(lap),
            None => {}
        }
        let open = self.unopened.pop_front().map(Turn::Open);
        open.or_else(|| self.paused.pop_front().map(Turn::Continue))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many turns it takes threads of equal speed, and the most laps that were open at once.
    fn simulate(laps: u32, threads: usize, spare_laps: usize) -> (u32, usize) {
        const TURNS_IN_A_LAP: u32 = 10;
        let mut queue = LapQueue::new(&Vec::from_iter(0..laps), spare_laps);
        let (mut running, mut most_open) = (vec![None; threads], 0);
        for turns in 0.. {
            for left in &mut running {
                *left = queue.next(left.filter(|&left| left > 0)).map(|turn| match turn {
                    Turn::Open(_) => TURNS_IN_A_LAP - 1,
                    Turn::Continue(left) => left - 1,
                });
            }
            match running.iter().flatten().count() {
                0 => return (turns, most_open),
                busy => most_open = most_open.max(busy + queue.paused.len()),
            }
        }
        unreachable!()
    }

    #[test]
    fn taking_turns_shortens_the_tail_within_the_allowance() {
        assert_eq!(simulate(75, 32, 0), (30, 32));
        assert_eq!(simulate(75, 32, 31), (24, 43));
        assert!((33..200).all(|laps| simulate(laps, 32, 5).1 <= 37));
    }
}
