//! Draining, by which a node hands on its copies and its work before it is switched off.
//!
//! No record in etcd says that a node is leaving. Its process remembers that, and tells each new
//! leader. So a drain outlasts a leader, and ends with the process. Only a process that was drained while
//! it was out of reach is [recorded](crate::record::ClusterRecord::drained_while_down).
//!
//! The node's next process works at once, but has a [`Notice`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeName;

/// How firmly a node is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaving {
    /// An admin has asked for it. The node goes back to work if its copies fit nowhere else.
    IfPossible,
    /// The node has been given notice, or has been drained, so it may be switched off at any time.
    ForCertain,
}

/// Says that a node's machine may be taken away, because an earlier process of it was drained or got SIGTERM.
///
/// A supervisor may start such a node just before its machine goes, and nothing tells that from an operator's
/// restart. But a later drain may have handed its copies to that node, and so overrules the earlier one. Notices
/// are therefore numbered, and an object's last copy never moves to a node with a higher number. That holds
/// until the operator ends the notice.
///
/// Nothing shows whether SIGTERM or an admin's drain is the likelier to be followed by the machine's end. So what
/// has no copy on a node without a notice keeps one on each kind of node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// It is higher than that of every node which had come back from a notice by then. So nodes that were
    /// stopped together have the same. It is 0 for a node without a notice. But an admin's drain outranks every
    /// SIGTERM, which may be only a restart. See [`Self::next_number`].
    pub number: u64,
    /// For how much longer the notice is **fresh**, so that all copies avoid the node.
    pub is_fresh_for: Duration,
}

impl Notice {
    /// This is added to the numbers of a node that an admin has drained.
    const BY_AN_ADMIN: u64 = 1_000_000_000_000;

    /// A number without what says who gave the notice, so that it only orders notices in time.
    pub fn turn_of(number: u64) -> u64 {
        number % Self::BY_AN_ADMIN
    }

    /// Whether the notice with this number comes from an admin's drain, and not only from SIGTERM.
    pub fn is_by_an_admin(number: u64) -> bool {
        number >= Self::BY_AN_ADMIN
    }

    /// The number of a node's new notice, given its `own` last number and the `latest` turn of any node.
    pub fn next_number(own: u64, latest: u64, is_by_an_admin: bool) -> u64 {
        let turn = Self::turn_of(own).max(Self::turn_of(latest)) + 1;
        turn + if is_by_an_admin || Self::is_by_an_admin(own) { Self::BY_AN_ADMIN } else { 0 }
    }
}

/// How far a node that is leaving has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    /// The nodes that stay still lack something that it has.
    Draining,
    /// It can be switched off.
    Drained,
}

/// Drains some nodes. The reply says whether they can all be switched off, and the client repeats
/// the request until they can. It fails if the other nodes cannot hold their copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNodes {
    /// A random number, which is the same in each repeat of the request.
    pub nonce: u64,
    /// Each node's name and [incarnation](crate::NodeSpec::incarnation), so that a late repeat does
    /// not drain a node that has been started again.
    pub nodes: Vec<(NodeName, u64)>,
}
