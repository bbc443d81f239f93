//! The messages by which slice replicas run an epoch's laps between themselves.
//!
//! The leader starts a [`Rotate`](crate::Rotate) task on each replica, and deals [`Leg`]s to those tasks in
//! [`Orders`]. The replicas pass the legs to each other with [`HandOff`], and tell the leader only
//! of their ends, in [`News`]. All these belong to one **plan**, which is named by a fencing token.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{BlockRun, Destination, Failure, FencingToken, Located, Object, Peer};

/// A point in a lap, or in one part of a split lap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LapPosition {
    /// The class block whose lap it is.
    pub class_block: u32,
    /// Which part of a split lap it is. It is 0 if the lap is not split.
    pub part: u32,
    /// How many of the part's tiles come before the point.
    pub tile: u32,
}

/// Some consecutive tiles of one lap that are to be run, with the right to count their mass. A leg is
/// in only one place at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    /// Its number within its plan.
    pub number: u32,
    /// The point that its class block has reached.
    pub at: LapPosition,
    /// It ends when [`LapPosition::tile`] has reached this.
    pub end: u32,
    /// The tiles whose mass it has yet to add to an accumulator, in order.
    pub counts: Vec<Range<u32>>,
    /// Whether the class block is to be saved at the end.
    pub saves: bool,
    /// The buffer that a node sets aside for the class block. It grows with the block.
    pub room_bytes: u64,
    /// How long one of its tiles is expected to take on a usual thread.
    pub tile_seconds: f32,
    /// What its stages have cost so far.
    pub spent: Spent,
}

impl Leg {
    /// How many tiles it has yet to run.
    pub fn tiles_left(&self) -> u32 {
        self.end - self.at.tile
    }

    /// How long those tiles are expected to take on a usual thread.
    pub fn seconds_left(&self) -> f64 {
        f64::from(self.tiles_left()) * f64::from(self.tile_seconds)
    }
}

/// Totals over the stages of one [`Leg`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    /// How many stages there were.
    pub stages: u32,
    /// How many tiles they ran.
    pub tiles: u32,
    /// How long they took on their threads.
    pub seconds: f32,
    /// How long they would have taken on usual threads.
    pub usual_seconds: f32,
    /// The sum of the class block's sizes after each stage.
    pub bytes: u64,
    /// The largest of those sizes.
    pub largest_bytes: u64,
}

impl Spent {
    /// Adds the totals of some more stages.
    pub fn add(&mut self, more: Self) {
        self.stages += more.stages;
        self.tiles += more.tiles;
        self.seconds += more.seconds;
        self.usual_seconds += more.usual_seconds;
        self.bytes += more.bytes;
        self.largest_bytes = self.largest_bytes.max(more.largest_bytes);
    }
}

/// What the leader tells a [`Rotate`](crate::Rotate) task. The task begins to work when it has its first orders.
/// Later ones add batches, and replace all the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    /// Some replicas of the example block that follows this node's run.
    pub successors: Vec<Successor>,
    /// Where to save class blocks. They are dealt out to these in turn. There is only one, unless
    /// the disks are short of space.
    pub to: Vec<Destination>,
    /// The speed of one of this node's threads, where a usual thread has a speed of 1.
    pub speed: f32,
    /// The expected time of all the plan's legs, divided by the number of its threads.
    pub thread_seconds: f32,
    /// The most room that the legs of one batch may take together.
    pub most_batch_bytes: u64,
    /// The tasks of the plan's first replicas. The node need not report their copies while it is busy.
    pub writers: Range<FencingToken>,
    /// Whether the leader has more legs that could begin on this node.
    pub has_more: bool,
    /// The legs that are to begin here. Those of one batch travel together.
    pub batches: Vec<Vec<(Leg, LegInput)>>,
}

/// A replica to which a node may hand its class blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// The replica's node.
    pub peer: Peer,
    /// How many example blocks it has after the end of the sender's run.
    pub reach: u32,
    /// How many of the last example blocks of the sender's run it has too.
    pub overlap: u32,
    /// Whether it is on the sender's machine.
    pub is_local: bool,
}

/// Where the node on which a leg begins gets the class block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LegInput {
    /// The node makes it from the schedule. This begins the first epoch of a job that has no parent.
    Initial,
    /// The node reads it from a disk. This begins a lap in any other epoch.
    Stored(Located),
    /// The node has listed it in [`Holdings::checkpoints`].
    Checkpoint,
}

/// What has happened in a [`Rotate`](crate::Rotate) task since it last told the leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    /// What the node has kept from earlier plans. It is the first news of a task that
    /// [carries on](crate::Rotate::carries_on).
    pub holdings: Option<Holdings>,
    /// The numbers of the legs that have run their last tiles here, and what each has cost.
    pub ended: Vec<(u32, Spent)>,
    /// For some runs of example blocks, how many more class blocks have had their mass counted here.
    pub counted: Vec<(BlockRun, u32)>,
    /// The results that the node has saved, each with the number of its leg.
    pub saved: Vec<(u32, LapResult)>,
    /// The legs that cannot go on from here, and are the leader's again.
    pub returned: Vec<Leg>,
    /// Whether some of them were returned because full nodes were waiting for each other.
    pub is_jammed: bool,
    /// Whether the node will soon have begun all the legs that it was dealt.
    pub wants_legs: bool,
    /// The sizes of class blocks that could not be saved. The node tries again at its next orders.
    pub unsaved_bytes: Vec<u64>,
    /// Failures that the task has outlived.
    pub faults: Vec<Failure>,
    /// Whether a hand-off has failed in such a way that its legs may be on either node or on neither.
    pub has_lost_legs: bool,
}

/// All that a node has of an epoch, at a moment when none of its stages is running.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// The last plan under which its accumulator got orders, if any.
    pub plan: Option<FencingToken>,
    /// The tiles whose mass is in that accumulator: for some runs of example blocks, the class blocks.
    pub counted: Vec<(BlockRun, Vec<u32>)>,
    /// The points of laps for which it has the class block in memory.
    pub checkpoints: Vec<LapPosition>,
    /// Every result that it has saved in the epoch.
    pub saved: Vec<LapResult>,
}

/// A class block that was saved at the end of its lap, or of one part of its lap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LapResult {
    /// The class block's number.
    pub class_block: u32,
    /// The part, unless this is the result of a whole lap.
    pub part: Option<u32>,
    /// The stored object.
    pub object: Object,
}

/// Offers a batch of legs to a replica of their next example block. If the first reply is
/// [`HandOffReply::Accepted`], the caller sends the class blocks, and a second reply confirms that they
/// have arrived. One that has no legs only asks for the replica's [`Load`], and gets one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOff {
    /// The plan of the legs. A node that has left that plan rejects them.
    pub plan: FencingToken,
    /// The legs, each with the length of its class block.
    pub legs: Vec<(Leg, u64)>,
    /// How the caller goes about it.
    pub manner: Manner,
    /// Whether the caller is on the same machine, so that the transfer says nothing about either's link.
    pub is_local: bool,
}

/// How a batch is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    /// The node should say at once whether it has room.
    Asks,
    /// The caller has nowhere better to go, so the node should wait a while for room.
    Waits,
    /// The node has just had ample room, so the class blocks follow the request, and there is only the second
    /// reply. If that is [`HandOffReply::Full`], the legs are lost.
    Sends,
}

/// How busy a replica is in the present plan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    /// How long each of its threads has spent on stages.
    pub done_seconds: f32,
    /// How long it will need for the batches that it has.
    pub wait_seconds: f32,
    /// How many times as long as expected its stages have lately taken.
    pub pace: f32,
}

/// The reply to [`HandOff`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HandOffReply {
    /// The node has set room aside for the batch.
    Accepted {
        /// How busy it is.
        load: Load,
        /// How much more room it has.
        free_bytes: u64,
    },
    /// The node has no room for the batch, or has had no orders yet.
    Full {
        /// How long nothing has moved on the node, or on the full nodes that it is waiting for.
        still_for: Duration,
    },
}
