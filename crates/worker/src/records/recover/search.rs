//! Finds the latest replica of one cluster's records.

use rotamax_base::{Error, Result};
use rotamax_wire::{LogPosition, NodeName, ScanReply};

use super::evidence::{ReplicaScan, Source, nodes_in};
use crate::{etcd::Fence, records::RecordReplica};

impl RecordReplica {
    /// Scans the replicas of the nodes at `addresses`, and those that the best records found so far
    /// name, until there are no better records. A restored backup names the nodes of the cluster that
    /// it was copied from, which may still run. They do not see `fence`, and so do not count.
    pub(super) async fn find_source(
        &self,
        fence: Fence,
        mut source: Option<Source>,
        mut addresses: Vec<String>,
        cluster: u64,
        from: Option<NodeName>,
    ) -> Result<(Option<Source>, ReplicaScan)> {
        let mut scan = ReplicaScan::default();
        loop {
            if let Some(source) = &source {
                addresses.extend(
                    nodes_in(&source.records)?.iter().map(|it| it.peer.address.to_string()),
                );
            }
            addresses.retain(|address| scan.asked.insert(address.clone()));
            for (address, answer) in
                self.scan_all(std::mem::take(&mut addresses), Some(fence)).await
            {
                match answer {
                    Ok(ScanReply { name, positions, incarnations, withdrawals }) => {
                        scan.add_withdrawals(withdrawals);
                        scan.incarnations.insert(name.clone(), incarnations);
                        scan.answers.insert(name, (address, positions));
                    }
                    Err(error) => tracing::warn!("cannot scan a node's replica: {error}"),
                }
            }
            let is_better = |&(position, node, _): &(LogPosition, &NodeName, &str)| match &source {
                Some(source) if from.is_some() => source.node != from,
                Some(source) if source.lineage.lists(position) => false,
                // The node has since followed these records, and has only kept an old replica.
                Some(source)
                    if scan.answers[node].1.latest.is_some_and(|it| source.lineage.lists(it)) =>
                {
                    false
                }
                // etcd may have more changes and still lack some: a leader can write a few, unseen
                // by anyone, before it meets a node that knows more.
                Some(Source { node: None, .. }) | None => true,
                // Of two histories, the longer one wins, however often the other was recovered.
                Some(Source { lineage, .. }) => {
                    (position.changes(), position)
                        > (lineage.position().changes(), lineage.position())
                }
            };
            let replicas = || scan.replicas(cluster, from.as_ref());
            let Some((position, node, address)) = replicas().filter(is_better).max() else {
                return match from.as_ref().filter(|_| replicas().next().is_none()) {
                    Some(from) => Err(Error::unavailable(format!(
                        "{from} did not answer, or has no replica of the records"
                    ))),
                    None => Ok((source, scan)),
                };
            };
            drop(source);
            let records = self.read_replica(address).await.map_err(|error| error.at(node))?;
            let lineage = records.lineage()?.filter(|lineage| lineage.position() == position);
            let lineage = lineage.ok_or_else(|| {
                Error::unavailable("the replica changed while it was being read; try again")
                    .at(node)
            })?;
            source = Some(Source { node: Some(node.clone()), records, lineage });
        }
    }
}
