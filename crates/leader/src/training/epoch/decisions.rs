//! Logs what the leader decides within an epoch, since none of that is written to etcd.
//!
//! `ROTAMAX_LOG=info,decisions=debug` shows these lines, and `docs/records.md` describes them. The
//! fault tests read them to check that each class block has only one accepted writer, so their
//! wording must not change without those tests.

use std::fmt;

use rotamax_wire::{FencingToken, JobId, NodeName, Object};

/// What a saved object is the result of: a whole lap, or one part of a split lap.
#[derive(Clone, Copy)]
pub(super) enum ResultOf {
    Block(u32),
    Part { class_block: u32, part: u32 },
}

impl fmt::Display for ResultOf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(class_block) => write!(f, "class block {class_block}"),
            Self::Part { class_block, part } => write!(f, "class block {class_block} part {part}"),
        }
    }
}

/// The task that has saved a result.
#[derive(Clone, Copy)]
pub(super) struct Writer {
    pub task: FencingToken,
    /// The fencing token under which the task's node holds its slices.
    pub hold: FencingToken,
}

/// Writes the lines about one run of one epoch.
#[derive(Clone, Copy)]
pub(super) struct DecisionLog {
    job: JobId,
    epoch: u32,
}

impl DecisionLog {
    /// Logs that the epoch starts, which discards the results of any earlier run of it.
    pub fn start(job: JobId, epoch: u32, class_blocks: usize, slices: usize) -> Self {
        let log = Self { job, epoch };
        log.write(format_args!("starting {class_blocks} class blocks on {slices} slices"));
        log
    }

    /// Logs that the replicas are about to get the legs of a new plan, which have this many tiles.
    pub fn planned(self, plan: FencingToken, tiles: u64) {
        self.write(format_args!("plan {plan} has {tiles} tiles"));
    }

    /// Logs that some legs will start again from the beginning of their laps.
    pub fn returned(self, legs: usize, node: &NodeName) {
        tracing::debug!(target: "decisions", "job {}: taking back {legs} legs from {node}", self.job);
    }

    /// Logs that this object is the accepted result of a lap or a part.
    pub fn accepted(self, result: ResultOf, object: &Object, Writer { task, hold }: Writer) {
        let digest = object.digest;
        self.write(format_args!(
            "accepted {result} as {digest} from writer {task} of replica {hold}"
        ));
    }

    /// Logs that an accepted result has lost every copy, so that it will be made again.
    pub fn dropped(self, result: ResultOf) {
        self.write(format_args!("dropped {result}"));
    }

    /// Logs that a slice's accumulators are about to be merged.
    pub fn merging(self, slice: usize, is_early: bool) {
        if is_early {
            tracing::debug!(target: "decisions", "job {}: merging while laps are running", self.job);
        }
        self.write(format_args!("merging slice {slice}"));
    }

    fn write(self, what: fmt::Arguments) {
        tracing::debug!(target: "decisions", "job {}: epoch {}: {what}", self.job, self.epoch);
    }
}
