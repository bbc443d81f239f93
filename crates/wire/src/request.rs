//! The first message of every call to a node.

use std::ops::Range;

use rotamax_base::{Caller, Digest};
use serde::{Deserialize, Serialize};

use crate::{
    ClientRequest, Durability, FencingToken, Hello, LogPosition, Object, Peer, Pin, RecoverOptions,
    ScoreRequest,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Reply `Welcome`. The connection then carries a session.
    Join(Box<Hello>),
    /// Reply `ClientResponse`. A node that does not lead passes it on, once, and says who asked it in
    /// `passed_on_for`. Only a node may set that field.
    Ask { client_request: ClientRequest, passed_on_for: Option<Caller> },
    /// Reply `()`, then the bytes of the ranges end to end, each piece after a reply `()` of its own.
    Read(Vec<(Digest, Range<u64>)>),
    /// Reply `()`, then the sender's bytes, then reply `()` once they are stored. A node names itself
    /// in `sender`, so that it is not waited for if it falls silent.
    Write { object: Object, durability: Durability, pin: Pin, sender: Option<Peer> },
    /// Like `Write`, for several small objects that a task has made. Their bytes are sent end to end.
    WriteBatch { objects: Vec<Object>, durability: Durability, token: FencingToken, sender: Peer },
    /// Read from a slice replica's memory. Reply with the length of each byte string, and then send
    /// their bytes. The caller sends `()` once it has them all.
    Pull(Pull),
    /// Reply `()` when there is room, then the sender's queries, then reply `Scores`.
    Score(ScoreRequest),
    /// Moves a replica of the records to `position`, from `after` or else from nothing. Reply `()`,
    /// then the sender's pages, then reply whether the next update should have every record.
    SaveRecords { incarnation: u64, after: Option<LogPosition>, position: LogPosition },
    /// Reply with the node's name and its `DiskPositions`, after checking its replica.
    ScanRecords,
    /// Reply with each page of the replica in turn, and then with an empty page.
    ReadRecords,
    /// Write the latest replica back to etcd. Reply `Recovery`.
    Recover(RecoverOptions),
}

/// Something in the memory of a node that holds a slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pull {
    /// The class blocks that the stage with this fencing token has made.
    Output(FencingToken),
    /// For each of these example blocks, two byte strings: which class blocks the accumulator has
    /// counted, and their mass.
    Mass { accumulator: FencingToken, blocks: Range<u32> },
    /// One example block, as it has been indexed for this schedule and this number.
    Examples { schedule: Digest, number: u32, example_block: Digest },
}
