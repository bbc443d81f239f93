//! Draining nodes, so that they can be switched off.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_wire::{DrainNodes, GetCluster, NodeName, limits::printable};

use crate::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Has these nodes hand on their copies and their work, and returns once they can be switched
    /// off. It fails with `NoCapacity` if the other nodes cannot hold the copies.
    pub async fn drain(&self, names: &[NodeName]) -> Result<()> {
        let members = self.ask(GetCluster).await?.nodes;
        let process = |name: &NodeName| match members.iter().find(|it| it.spec.peer.name == *name) {
            Some(member) => Ok((name.clone(), member.spec.incarnation)),
            None => Err(Error::bad_input(format!(
                "the cluster knows no node {}; `rotamax cluster status` lists the nodes",
                printable(name)
            ))),
        };
        let nodes = names.iter().map(process).collect::<Result<_>>()?;
        let request = DrainNodes { nonce: self.runtime.random(), nodes };
        while !self.ask(request.clone()).await? {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
