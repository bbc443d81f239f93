//! Passes a large batch on to other nodes, and collects their answers.
//!
//! The nodes of a request form a tree. So the rows cross the client's link once, no node sends them more than
//! [`BRANCHES`] times, and the answers are added up on their way back. A node that fails is only reported, with
//! all below it, because the client knows where the other copies of their blocks are.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::{BoxFuture, join_all};
use rotamax_base::{Buffer, Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{NodeName, Peer, RelayedShare, Score, ScoreWork, Scores};

use crate::{
    host::Shared,
    memory::{Memory, MemoryPermit},
    peer_client::PeerClient,
};

/// A node calls at most this many others.
const BRANCHES: usize = 4;

/// Relays the queries that name other nodes.
pub(super) struct Relay {
    name: NodeName,
    runtime: Arc<dyn Runtime>,
    timeout: Duration,
    memory: Arc<Memory>,
    peers: Arc<PeerClient>,
    /// The cluster's nodes, as the leader last listed them. A user cannot have this node call any other address.
    members: Mutex<Vec<Peer>>,
}

/// The answers of one request's branches, and their memory.
#[derive(Default)]
pub(super) struct Relayed {
    answers: Vec<Scores>,
    _permit: Option<MemoryPermit>,
}

impl Relayed {
    /// Adds the answers to this node's own.
    pub fn merge_into(self, own: &mut Scores) {
        self.answers.into_iter().for_each(|answer| own.merge(answer));
    }
}

impl Relay {
    pub fn new(shared: &Shared, peers: &Arc<PeerClient>) -> Self {
        Self {
            name: shared.spec.peer.name.clone(),
            runtime: shared.runtime.clone(),
            timeout: shared.timeouts.failure_timeout,
            memory: shared.memory.clone(),
            peers: peers.clone(),
            members: Mutex::default(),
        }
    }

    /// Has the other nodes of the request score the rows that were `sent`. If this node lacks the memory for
    /// their answers, or does not know them, they are all left unanswered, and the client asks them itself.
    pub async fn ask(
        &self,
        request: &Score,
        (sent, answers_bytes): (Option<Arc<Buffer>>, u64),
        user: &str,
        members: BoxFuture<'_, Result<Vec<Peer>>>,
    ) -> Relayed {
        let shares = &request.relayed[..];
        let Some(first) = shares.first() else { return Relayed::default() };
        let sent = sent.as_deref().map_or(&[][..], |sent| sent);
        let branches = shares.chunks(shares.len().div_ceil(BRANCHES));
        // An answer takes about a quarter more while it is decoded.
        let bytes = sent.len() as u64 + branches.len() as u64 * answers_bytes / 4 * 5;
        let is_allowed = first.node.name > self.name
            && (request.relayed_for.is_some() || self.are_members(shares, members).await);
        let Some(permit) = is_allowed.then(|| self.memory.try_permit(bytes)).flatten() else {
            return Relayed { answers: vec![unanswered(shares, None)], _permit: None };
        };
        let ask = async |branch| {
            let answer = Box::pin(self.ask_branch(branch, (request.work, sent), user)).await;
            answer.unwrap_or_else(|error| unanswered(branch, Some(error)))
        };
        Relayed { answers: join_all(branches.map(&ask)).await, _permit: Some(permit) }
    }

    async fn are_members(
        &self,
        shares: &[RelayedShare],
        members: BoxFuture<'_, Result<Vec<Peer>>>,
    ) -> bool {
        let are_known = || {
            let known = self.members.lock().unwrap();
            shares.iter().all(|share| known.contains(&share.node))
        };
        if !are_known()
            && let Ok(members) = self.runtime.within(self.timeout, members).await
        {
            *self.members.lock().unwrap() = members;
        }
        are_known()
    }

    async fn ask_branch(
        &self,
        branch: &[RelayedShare],
        (work, sent): (ScoreWork, &[u8]),
        user: &str,
    ) -> Result<Scores> {
        let (RelayedShare { node, blocks }, relayed) = (&branch[0], branch[1..].to_vec());
        let request =
            Score { blocks: blocks.clone(), work, relayed, relayed_for: Some(user.into()) };
        let ask = async {
            let mut call = self.peers.dialer().open_to_send(node, request).await?;
            let scores = call.send_and_await_reply(|it| it.send_bytes(sent), || ()).await?;
            call.end();
            Ok(scores)
        };
        self.peers.unless_suspected(node, Box::pin(ask)).await
    }
}

/// The answer of nodes that have given none. Only the first was asked, if it has an `error`.
fn unanswered(shares: &[RelayedShare], mut error: Option<Error>) -> Scores {
    let unanswered = shares.iter().map(|share| (share.node.name.clone(), error.take()));
    Scores { unanswered: unanswered.collect(), ..Scores::default() }
}
