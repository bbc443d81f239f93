//! The first message of every conversation with a node.

use std::ops::Range;

use rotamax_base::{Caller, Digest};
use serde::{Deserialize, Serialize};

use crate::{
    Durability, Hello, JobId, NodeName, Object, Pin, Position, Question, RecoverOptions,
    ScoreRequest, Ticket,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Reply `Welcome`. The connection then carries a session.
    Join(Box<Hello>),
    /// Reply `Answer`. A node that does not lead passes it on, once, and says who asked it in
    /// `passed_on_for`. Only a node may set that field.
    Ask { question: Question, passed_on_for: Option<Caller> },
    /// Reply `()`, then the bytes of the ranges end to end, each piece after a reply `()` of its own.
    Read(Vec<(Digest, Range<u64>)>),
    /// Reply `()`, then the sender's bytes, then reply `()` once they are stored.
    Write { object: Object, durability: Durability, pin: Pin },
    /// Reply `true` when there is room, then the sender's bytes, then reply `()`. The block's lap
    /// began at `home`. If it `has_choice` of members, one that has no room now replies `false`.
    HandOff { stamp: Stamp, bytes: u64, home: NodeName, has_choice: bool },
    /// Reply with the seconds in which this member would be done with another class block, or with
    /// `None` if it has no room for one.
    Backlog { generation: Ticket },
    /// Reply `()` when there is room, then the sender's queries, then reply `Scores`.
    Score(ScoreRequest),
    /// Moves a replica of the records to `position`, from `after` or else from nothing. Reply `()`,
    /// then the sender's pages, then reply whether the next update should have every record.
    SaveRecords { incarnation: u64, after: Option<Position>, position: Position },
    /// Reply with the node's name and its `DiskPositions`, after checking its replica.
    SurveyRecords,
    /// Reply with each page of the replica in turn, and then with an empty page.
    ReadRecords,
    /// Write the latest replica back to etcd. Reply `Recovery`.
    Recover(RecoverOptions),
}

/// Carried by every hand-off, for its receiver to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub job: JobId,
    pub generation: Ticket,
    pub batch: Ticket,
    pub epoch: u32,
    pub class_block: u32,
    /// How many of the lap's tiles are done.
    pub step: u32,
}
