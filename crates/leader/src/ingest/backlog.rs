//! Remembers which pieces still lack something, so that the leader need not look at every piece
//! after every report. That would take time for the square of their number.

use std::collections::BTreeSet;

use rotamax_base::Result;

use super::{Context, reach::is_large};
use crate::cluster::Cluster;

/// A walk over one lane ends after this many pieces that must wait. They may be waiting for different
/// nodes, so it goes on for some more for each thread.
const MOST_WAITING: usize = 16;
const WAITING_FOR_A_THREAD: usize = 8;

/// How far one piece has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It has what is wanted, and keeps that until a copy is lost.
    Done,
    Running,
    /// Its step could not be started.
    Waiting,
}

impl Standing {
    /// Whether steps may start that read from every piece, if this is how far the last has got. In a large
    /// cluster they can wait for what is being made again.
    pub fn lets_readers_start(self, cluster: &Cluster) -> bool {
        self == Self::Done || (self == Self::Running && is_large(cluster))
    }
}

/// The pieces that were not [done](Standing::Done) when they were last looked at. They are in
/// *lanes*, one for each machine that has files of its own, so that none waits for another's.
#[derive(Default)]
pub(super) struct Backlog {
    lanes: Vec<BTreeSet<usize>>,
    /// The count of lost copies when the lanes were last filled.
    losses: Option<u64>,
}

impl Backlog {
    /// Calls `visit` for the pieces that may not be done, in order, until many of a lane must wait.
    /// `lanes` has all the pieces. Returns the standing of the piece that is furthest behind.
    pub fn walk(
        &mut self,
        cx: &mut Context,
        lanes: &[BTreeSet<usize>],
        mut visit: impl FnMut(&mut Context, usize) -> Result<Standing>,
    ) -> Result<Standing> {
        let losses = Some(cx.cluster.replicas.losses());
        if self.losses != losses {
            (self.lanes, self.losses) = (lanes.to_vec(), losses);
        }
        let threads: usize = cx.cluster.members.up().map(|it| it.spec.threads as usize).sum();
        let most_waiting = MOST_WAITING + WAITING_FOR_A_THREAD * threads / lanes.len();
        let mut worst = Standing::Done;
        for lane in &mut self.lanes {
            let (mut done, mut waiting) = (Vec::new(), 0);
            for &piece in lane.iter() {
                let standing = visit(cx, piece)?;
                worst = worst.max(standing);
                done.extend((standing == Standing::Done).then_some(piece));
                waiting += usize::from(standing == Standing::Waiting);
                if waiting == most_waiting {
                    break;
                }
            }
            done.iter().for_each(|piece| _ = lane.remove(piece));
        }
        Ok(worst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ingest::steps::StepScheduler,
        testing::{cluster_of, copy, node, spec, submission},
    };

    /// Two machines have alternate files. One finishes a piece for each walk, and the other is down.
    #[test]
    fn the_pieces_are_looked_at_a_bounded_number_of_times_and_again_after_a_loss() {
        const PIECES: usize = 10_000;
        let (cluster, submission) = (&mut cluster_of([spec(0)]), &submission());
        let steps = &mut StepScheduler::new(false);
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let lanes = [0, 1].map(|first| (first..PIECES).step_by(2).collect());
        let (mut backlog, mut visits) = (Backlog::default(), vec![0; PIECES]);
        for finished in (0..=PIECES).step_by(2) {
            let visit = |_: &mut Context, piece: usize| {
                visits[piece] += 1;
                Ok(if piece % 2 == 1 && piece < finished {
                    Standing::Done
                } else {
                    Standing::Waiting
                })
            };
            assert_eq!(backlog.walk(cx, &lanes, visit), Ok(Standing::Waiting));
        }
        assert!(visits.iter().sum::<usize>() < 25 * PIECES && visits[PIECES - 1] > 0);

        assert_eq!(backlog.walk(cx, &lanes, |_, _| Ok(Standing::Done)), Ok(Standing::Done));
        assert_eq!(backlog.walk(cx, &lanes, |_, _| Ok(Standing::Running)), Ok(Standing::Done));
        cx.cluster.drop_copies(&node(0), &[copy(0)]);
        assert_eq!(backlog.walk(cx, &lanes, |_, _| Ok(Standing::Running)), Ok(Standing::Running));
    }
}
