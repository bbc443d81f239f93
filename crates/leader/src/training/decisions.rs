//! Logs what the leader decides within an epoch, since none of that is written to etcd.
//!
//! `ROTAMAX_LOG=info,decisions=debug` shows these lines. `docs/records.md` describes them, and the
//! fault tests check promise 3 against them.

use std::fmt;

use rotamax_wire::{FencingToken, JobId, Object};

/// What a result is of: a whole class block, or one part of a split lap.
#[derive(Clone, Copy)]
pub(super) enum Piece {
    Block(u32),
    Part { class_block: u32, part: u32 },
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(class_block) => write!(f, "class block {class_block}"),
            Self::Part { class_block, part } => write!(f, "class block {class_block} part {part}"),
        }
    }
}

/// The task that saved a result.
#[derive(Clone, Copy)]
pub(super) struct Writer {
    pub task: FencingToken,
    /// The fencing token under which its node holds a slice.
    pub hold: FencingToken,
}

/// The log of one run of one epoch.
#[derive(Clone, Copy)]
pub(super) struct Decisions {
    job: JobId,
    epoch: u32,
}

impl Decisions {
    /// Logs that the epoch starts, which discards the results of any earlier run of it.
    pub fn start(job: JobId, epoch: u32, class_blocks: usize, slices: usize) -> Self {
        let log = Self { job, epoch };
        log.say(format_args!("starting {class_blocks} class blocks on {slices} slices"));
        log
    }

    pub fn accepted(self, piece: Piece, object: &Object, Writer { task, hold }: Writer) {
        let digest = object.digest;
        self.say(format_args!("accepted {piece} as {digest} from writer {task} of replica {hold}"));
    }

    /// An accepted result has lost every copy, so it will be made again.
    pub fn dropped(self, piece: Piece) {
        self.say(format_args!("dropped {piece}"));
    }

    pub fn merging(self, slice: usize) {
        self.say(format_args!("merging slice {slice}"));
    }

    fn say(self, what: fmt::Arguments) {
        tracing::debug!(target: "decisions", "job {}: epoch {}: {what}", self.job, self.epoch);
    }
}
