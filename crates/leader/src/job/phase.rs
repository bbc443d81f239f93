//! What a job can be doing, and the drivers that do it.
//!
//! ```text
//! Ingesting -> Scheduling -> Training -> Measuring -> Validating -> Ended
//! ```
//!
//! A job is `Waiting` before it enters this line, and whenever it has to give up its disk. It then
//! enters the line at the first phase whose result is missing. It is `Deferred` while admission
//! cannot decide on it. A job that fails or is cancelled goes straight to `Ended`. Once its data is
//! stored, it may also be rebuilding something that has been lost, whatever its phase.

use rotamax_algorithm::Shape;
use rotamax_wire::{Measured, Submission};

use crate::{
    ingest::{Ingest, Inheriting, Measuring, Scheduling, Validating},
    training::Training,
};

/// How far a job has got. Each phase owns its driver, so leaving a phase retires its tasks.
#[derive(Default)]
pub(super) enum Phase {
    /// It is queued or pre-empted, or this leader has not advanced it yet.
    #[default]
    Waiting,
    /// Its files are being turned into a data set. It is admitted partway through this phase, when
    /// the size of the data becomes known.
    Ingesting(Ingest),
    /// Its data has been sized, but whether it fits depends on how much the running jobs will keep.
    /// It has dropped its parsed rows, and waits for them. A new leader sizes the data again.
    Deferred { shape: Shape, measured: Measured },
    /// Its schedule is being made, or is being read back for a new leader.
    Scheduling(Scheduling),
    /// Its next epoch is being run.
    Training(Box<Laps>),
    /// Its last epoch is committed, and the model's distance from the optimum is being measured.
    Measuring(Measuring),
    /// Its last epoch is committed, and the model is being scored on the held-out rows.
    Validating(Validating),
    /// It is done, has failed or was cancelled.
    Ended,
}

/// The drivers that run laps.
pub(super) struct Laps {
    pub training: Training,
    /// Makes a warm start's first weights, for as long as epoch 1 is being run.
    pub inheriting: Option<Inheriting>,
}

/// The work of making lost objects again. Any of the three kinds may be under way at once.
#[derive(Default)]
pub(super) struct Rebuilding {
    /// Reads the job's files again, because part of its data set is lost.
    pub data: Option<Box<Reading>>,
    /// Makes a lost schedule again, or fetches the layout that a replay needs.
    pub schedule: Option<Scheduling>,
    pub epochs: Replay,
}

/// A second reading of a job's files.
pub(super) struct Reading {
    pub ingest: Ingest,
    /// The job's submission, with the files as its source even if it took another job's data.
    pub submission: Submission,
}

/// Whether a job that has ended is running committed epochs again. A job that is still training
/// does that with the laps of [`Phase::Training`], which hold its data in memory already.
#[derive(Default)]
pub(super) enum Replay {
    #[default]
    NotNeeded,
    /// Something is lost, and the laps will start when the job's layout is known.
    Needed,
    Running(Box<Laps>),
}

/// All that a job has under way. The methods find a driver whether it belongs to the phase or to
/// the rebuilding. It is never in both.
#[derive(Default)]
pub(super) struct Work {
    pub phase: Phase,
    pub rebuilding: Rebuilding,
}

impl Work {
    pub fn ingest(&self) -> Option<&Ingest> {
        match &self.phase {
            Phase::Ingesting(ingest) => Some(ingest),
            _ => self.rebuilding.data.as_ref().map(|reading| &reading.ingest),
        }
    }

    pub fn scheduling(&self) -> Option<&Scheduling> {
        match &self.phase {
            Phase::Scheduling(scheduling) => Some(scheduling),
            _ => self.rebuilding.schedule.as_ref(),
        }
    }

    pub fn scheduling_mut(&mut self) -> Option<&mut Scheduling> {
        match &mut self.phase {
            Phase::Scheduling(scheduling) => Some(scheduling),
            _ => self.rebuilding.schedule.as_mut(),
        }
    }

    pub fn laps(&self) -> Option<&Laps> {
        match (&self.phase, &self.rebuilding.epochs) {
            (Phase::Training(laps), _) | (_, Replay::Running(laps)) => Some(laps),
            _ => None,
        }
    }

    pub fn laps_mut(&mut self) -> Option<&mut Laps> {
        match (&mut self.phase, &mut self.rebuilding.epochs) {
            (Phase::Training(laps), _) | (_, Replay::Running(laps)) => Some(laps),
            _ => None,
        }
    }
}
