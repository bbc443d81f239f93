//! The first message of every call to a node, and the reply that each one gets.
//!
//! Some calls carry bulk bytes besides. A caller that has bytes to send first waits for the node's
//! *go-ahead*, which says that the node has room for them.

use std::{ops::Range, sync::Arc};

use rotamax_base::{Caller, Digest, Result, request_enum};
use serde::{Deserialize, Serialize};

use crate::{
    ClientRequest, ClientResponse, DiskPositions, Durability, FencingToken, HandOff, HandOffReply,
    Hello, LogPosition, NodeName, NoteWithdrawals, Object, Peer, Pin, RecoverOptions, Recovery,
    Score, Scores, Timeouts, Welcome, Withdrawal,
};

request_enum! {
    /// Anything that a node or a client can ask of a node.
    Request -> Response {
        Join -> Welcome,
        Ask -> AskReply,
        ReadRanges -> (),
        WriteObject -> (),
        WriteBatch -> (),
        Pull -> Vec<u64>,
        Score -> Scores,
        SaveRecords -> bool,
        ScanRecords -> ScanReply,
        ReadRecords -> Vec<RecordChange>,
        Recover -> Recovery,
        HandOff -> HandOffReply,
        Ping -> (),
        Summon -> (),
        NoteWithdrawals -> Vec<Withdrawal>,
        ReadSections -> u64,
    }
}

/// Asks only for a reply, which shows that calls to a node's address reach that node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;

/// Tells a member that has no session who leads, so that it need not keep looking at the state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summon {
    /// The caller.
    pub leader: Peer,
    /// The revision at which it won.
    pub revision: u64,
}

/// Asks the leader for a session. After the reply, the connection carries that session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// What the joining node says about itself.
    pub hello: Box<Hello>,
}

/// Carries a client's request to the leader. A node that does not lead passes it on, once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// What the client wants.
    pub client_request: ClientRequest,
    /// Who sent the request, if a node is passing it on. Only a node may set this.
    pub passed_on_for: Option<Caller>,
    /// The cluster that has answered this client before. The leader of any other does nothing for it.
    pub cluster: Option<u64>,
}

impl Ask {
    /// A request of the caller's own, to whichever cluster the node is in.
    pub fn new(request: impl Into<ClientRequest>) -> Self {
        Self { client_request: request.into(), passed_on_for: None, cluster: None }
    }

    /// The same request, as a node sends it to the leader for `caller`.
    #[must_use]
    pub fn passed_on_for(self, caller: Caller) -> Self {
        Self { passed_on_for: Some(caller), ..self }
    }
}

/// The reply to [`Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskReply {
    /// The leader's response, or the reason why there is none.
    pub response: Result<ClientResponse>,
    /// The cluster whose leader has given the response. An error comes with none.
    pub cluster: Option<u64>,
    /// The replying node's timeouts, from which a client learns how long to wait for nodes. They
    /// come with an error too, since they matter most while there is no leader.
    pub timeouts: Timeouts,
    /// The addresses of a few present members, which the client may ask later. An error comes with none.
    pub contacts: std::sync::Arc<[std::sync::Arc<str>]>,
}

/// Reads from the copies on a node's disk. The node replies once when it is ready. It then sends
/// the ranges end to end in pieces, with a reply before each piece so that it can report an error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRanges {
    /// The objects, each with the range of its bytes that is wanted.
    pub ranges: Vec<(Digest, Range<u64>)>,
}

/// Reads the same sections of some of ingest's objects. The node replies with a length, and sends that many
/// bytes: the sections end to end if they take at most `most_bytes`, and then their part of each object's index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSections {
    /// The objects, which are laid out as [`rotamax_ingest::sections`] describes.
    pub objects: Vec<Digest>,
    /// The sections' numbers.
    pub sections: Range<u32>,
    /// Neither this nor the indexes may pass [`MAX_SECTION_BYTES`](crate::limits::MAX_SECTION_BYTES).
    pub most_bytes: u64,
}

/// Stores a copy on a node's disk. The caller sends the bytes after the go-ahead, and the node
/// replies once they are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteObject {
    /// The hash and the length of the bytes.
    pub object: Object,
    /// Whether the copy must survive a loss of power before the node replies.
    pub durability: Durability,
    /// What keeps the copy until a record mentions it.
    pub pin: Pin,
    /// Who is sending the bytes.
    pub sender: Origin,
}

/// The caller of a [`WriteObject`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Origin {
    /// It says nothing of itself.
    Unstated,
    /// A node. The receiver stops waiting for one that is suspected.
    Node(Peer),
    /// A client that is uploading.
    Client {
        /// The disk for all copies of the pieces that it has begun to send. This tells a new leader of
        /// the pieces that an earlier one allowed, and that are still on their way.
        begun_bytes: u64,
    },
}

/// Like [`WriteObject`], for several small objects that one task has made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteBatch {
    /// The objects, whose bytes are sent end to end in this order.
    pub objects: Vec<Object>,
    /// Whether the copies must survive a loss of power before the node replies.
    pub durability: Durability,
    /// The task that made the objects. It pins the copies.
    pub token: FencingToken,
    /// The caller. The receiver stops waiting for a sender that is suspected.
    pub sender: Peer,
}

/// Reads some byte strings from a slice replica's memory. The reply gives their lengths, and their
/// bytes follow it. The caller then sends `()`, so that the replica can time the link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pull {
    /// Two byte strings for each of some example blocks: which class blocks an accumulator has
    /// counted, and their mass.
    Mass {
        /// The task that keeps the accumulator.
        accumulator: FencingToken,
        /// The example blocks.
        blocks: Range<u32>,
    },
    /// One example block, in the indexed form that training uses.
    Examples {
        /// The schedule for which the block was indexed.
        schedule: Digest,
        /// The block's number in its data set.
        number: u32,
        /// The stored object from which the block was read.
        example_block: Digest,
    },
}

/// An etcd key with its new value, or with `None` if the key is deleted.
pub type RecordChange = (String, Option<Arc<[u8]>>);

/// Brings a node's replica of the records up to date. After the go-ahead, the leader sends pages of
/// [`RecordChange`]s and then an empty page. The reply says whether the next update should carry
/// every record, and not only the changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveRecords {
    /// The run of the node's process that the leader has checked. After a restart the node refuses.
    pub incarnation: u64,
    /// The position to which the changes apply, or `None` if the pages have every record.
    pub after: Option<LogPosition>,
    /// The position that the replica has reached once it has saved the pages.
    pub position: LogPosition,
}

/// Asks a node to check its replica of the records, and to say how far its disk has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRecords {
    /// The random number with which a recovery has taken its fence. A node whose etcd does not have
    /// that number refuses, because it is of another cluster that was copied from the same disks.
    pub recovery: Option<u64>,
}

/// What a node's disk knows of the records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanReply {
    /// The node that answers.
    pub name: NodeName,
    /// How far its disk has got.
    pub positions: DiskPositions,
    /// The incarnations of the last processes that have started on that disk.
    pub incarnations: Vec<u64>,
    /// For a recovery, the withdrawals that are noted among the node's credentials.
    pub withdrawals: Vec<Withdrawal>,
}

/// Reads a node's replica of the records. Each page is a reply, and an empty page is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRecords;

/// Asks a node to write the latest replica of the records back to etcd.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recover {
    /// What the operator has allowed.
    pub options: RecoverOptions,
}
