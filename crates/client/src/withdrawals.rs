//! Waits until a certificate that has been revoked or replaced is refused everywhere, and for good.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream};
use rotamax_base::{Error, ErrorKind, Result};
use rotamax_wire::{GetCluster, GetWithdrawals, NodeName, NodeView, NoteWithdrawals, Withdrawal};

use crate::{Client, client::ASK_LIMIT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// By now every node has the list or has stopped trusting its own, however many others have gone down since.
const LONGEST_SPREAD: Duration = Duration::from_secs(80);
const NODES_ASKED_AT_ONCE: usize = 8;
/// A node's credentials may be on a mount that hangs.
const LONGEST_NOTING: Duration = Duration::from_secs(20);

impl Client {
    /// Returns the user's latest withdrawals.
    pub async fn withdrawals_of(&self, user: &str) -> Result<Vec<Withdrawal>> {
        Ok(self.ask(GetWithdrawals { user: user.to_owned() }).await?.made)
    }

    /// Returns once some node has saved these withdrawals of a user among its credentials. If none can, it fails
    /// with one node's reason.
    pub async fn have_withdrawals_noted(&self, user: &str, made: &[Withdrawal]) -> Result<()> {
        let nodes = self.ask(GetCluster).await?.nodes;
        let ask = async |node: &NodeView| {
            let call = self.dialer.call(&node.spec.peer, NoteWithdrawals { user: user.to_owned() });
            let noted = self.runtime.within(LONGEST_NOTING, call).await;
            let check = |noted: Vec<_>| match made.iter().all(|it| noted.contains(it)) {
                true => Ok(()),
                false => Err(Error::unavailable("it has another list of the users")),
            };
            noted.and_then(check).map_err(|error| error.at(&node.spec.peer.name))
        };
        let calls = nodes.iter().filter(|it| it.up).map(ask);
        let mut replies = stream::iter(calls).buffer_unordered(NODES_ASKED_AT_ONCE);
        let mut reason = Error::unavailable("no node is up");
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(()) => return Ok(()),
                Err(error) => reason = error,
            }
        }
        Err(reason)
    }

    /// Returns once no node accepts the user's withdrawn certificates. It tells `on_wait` of each node that it
    /// waits for. It fails if too few machines have saved the records for a recovery to be sure of them.
    pub async fn await_withdrawals(
        &self,
        user: &str,
        mut on_wait: impl FnMut(&NodeName),
    ) -> Result<()> {
        let began = self.runtime.now();
        while let Some(node) = self.ask(GetWithdrawals { user: user.to_owned() }).await?.unaware
            && !self.has_passed(began, LONGEST_SPREAD)
        {
            if self.has_passed(began, 10 * POLL_INTERVAL) {
                on_wait(&node);
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        loop {
            let view = self.ask(GetCluster).await?;
            let machines = BTreeSet::from_iter(view.nodes.iter().map(|it| &it.spec.host)).len();
            let (saved, wanted) = (view.record_replicas, machines.min(2) as u64);
            if saved >= wanted {
                return Ok(());
            } else if self.has_passed(began, ASK_LIMIT) {
                let problem = format!(
                    "the former certificate of {user} is refused for now, but only {saved} of {wanted} \
                     machines could save that, so a recovery of etcd might undo it. Start more nodes, or \
                     free space on them, until `rotamax cluster status` shows {wanted} replicas"
                );
                return Err(Error::new(ErrorKind::Io, problem));
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
