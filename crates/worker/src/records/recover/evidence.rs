//! What the nodes say about their disks, and whether a recovery from some records might lose anything.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Digest, Error, Result, UserCertificate};
use rotamax_runtime::KeyValue;
use rotamax_wire::{DiskPositions, LogPosition, NodeName, NodeSpec, RecordLineage, Withdrawal};

use crate::records::{alarm::Alarm, contents::Records, value::Value};

/// The most nodes that an error message lists by name.
const NAMES_SHOWN: usize = 8;

/// What the nodes have said about their disks.
#[derive(Default)]
pub(super) struct ReplicaScan {
    pub asked: BTreeSet<String>,
    /// Each node's address and answer.
    pub answers: BTreeMap<NodeName, (String, DiskPositions)>,
    /// The incarnations that each node's disk remembers.
    pub incarnations: BTreeMap<NodeName, Vec<u64>>,
    /// The withdrawals that any of them has noted, by cluster, user and certificate.
    pub withdrawals: BTreeMap<(u64, String, u64, Digest), Withdrawal>,
}

impl ReplicaScan {
    pub(super) fn add_withdrawals(&mut self, withdrawals: Vec<Withdrawal>) {
        for it in withdrawals {
            let UserCertificate { name, serial, digest, .. } = it.certificate.clone();
            self.withdrawals.insert((it.cluster, name, serial, digest), it);
        }
    }

    /// Returns each node's replica of this cluster's records, or only that of the node `from`, with
    /// the node's address.
    pub(super) fn replicas(
        &self,
        cluster: u64,
        from: Option<&NodeName>,
    ) -> impl Iterator<Item = (LogPosition, &NodeName, &str)> {
        let answers =
            self.answers.iter().filter(move |(name, _)| from.is_none_or(|from| from == *name));
        let replicas =
            answers.filter_map(|(name, (address, it))| Some((it.replica?, name, &**address)));
        replicas.filter(move |(position, ..)| position.cluster() == cluster)
    }

    /// Returns the nodes that these records name, and that have not answered.
    pub(super) fn absent(&self, records: &Records) -> Result<Vec<NodeName>> {
        let names = nodes_in(records)?.into_iter().map(|node| node.peer.name);
        Ok(names.filter(|name| !self.answers.contains_key(name)).collect())
    }

    /// Returns the latest position that the node knows, if it has answered from a disk of this cluster.
    pub(super) fn latest_of(&self, node: &NodeName, cluster: u64) -> Option<LogPosition> {
        self.answers.get(node)?.1.latest.filter(|it| it.cluster() == cluster)
    }

    /// Counts the nodes that the source names, and that are absent or whose disks have been emptied or
    /// have gone back, and the nodes with empty disks that may have joined after it.
    pub(super) fn count_missing(&self, source: &Source) -> Result<usize> {
        let cluster = source.lineage.position().cluster();
        let is_missing = |NodeSpec { peer, incarnation, .. }: &&NodeSpec| {
            self.latest_of(&peer.name, cluster).is_none()
                || !self.incarnations[&peer.name].contains(incarnation)
        };
        let members = nodes_in(&source.records)?;
        Ok(members.iter().filter(is_missing).count()
            + self.empty_and_not_among(&members, cluster).len())
    }

    /// Returns the nodes whose disks are of this cluster, but from before the start that the records
    /// name. It returns none if they are all on one machine, since every object is on two.
    fn gone_back(&self, source: &Source) -> Result<Vec<NodeName>> {
        let position = source.lineage.position();
        let is_behind = |name: &NodeName| {
            let latest = self.answers.get(name).and_then(|(_, it)| it.latest);
            latest.is_some_and(|it| it.cluster() == position.cluster() && it < position)
        };
        let members = nodes_in(&source.records)?;
        let gone_back =
            Vec::from_iter(members.iter().filter(|NodeSpec { peer, incarnation, .. }| {
                is_behind(&peer.name) && !self.incarnations[&peer.name].contains(incarnation)
            }));
        // The records say nothing of a node that they have forgotten, but it may be of the same backup.
        let names = BTreeSet::from_iter(members.iter().map(|it| &it.peer.name));
        let has_forgotten = self.answers.keys().any(|it| !names.contains(it) && is_behind(it));
        let are_several = has_forgotten || gone_back.iter().any(|it| it.host != gone_back[0].host);
        Ok(gone_back.iter().filter(|_| are_several).map(|it| it.peer.name.clone()).collect())
    }

    /// Returns the nodes that the source names, and that answer from a disk which is empty, is of another
    /// cluster or has gone back. It returns none if they are all on one machine, since every change was on
    /// two, or if they have all merely [gone back](Self::gone_back). If there are any, the nodes with empty
    /// disks that the source does not name count too, because they may have joined after it.
    fn without_their_disks(&self, source: &Source) -> Result<Vec<NodeName>> {
        let position = source.lineage.position();
        let latest = |node: &NodeSpec| self.latest_of(&node.peer.name, position.cluster());
        let mut nodes = nodes_in(&source.records)?;
        let unnamed = self.empty_and_not_among(&nodes, position.cluster());
        nodes.retain(|node| {
            let Some(starts) = self.incarnations.get(&node.peer.name) else { return false };
            latest(node).is_none_or(|it| it < position && !starts.contains(&node.incarnation))
        });
        let are_several = nodes.iter().any(|it| it.host != nodes[0].host);
        let may_lose = (are_several && nodes.iter().any(|it| latest(it).is_none()))
            || !(nodes.is_empty() || unnamed.is_empty());
        Ok(nodes.into_iter().map(|it| it.peer.name).chain(unnamed).filter(|_| may_lose).collect())
    }

    /// Returns the nodes that answer without a disk of this cluster, apart from these members. Nodes
    /// with empty disks may have founded another cluster meanwhile.
    fn empty_and_not_among(&self, members: &[NodeSpec], cluster: u64) -> Vec<NodeName> {
        let names = BTreeSet::from_iter(members.iter().map(|it| &it.peer.name));
        let empty = self.answers.keys().filter(|it| self.latest_of(it, cluster).is_none());
        empty.filter(|it| !names.contains(it)).cloned().collect()
    }

    /// Returns every position of this cluster that some node knows of.
    pub(super) fn known<'a>(
        &'a self,
        alarm: &'a Alarm,
    ) -> impl Iterator<Item = (&'a NodeName, LogPosition)> {
        let known = self.answers.iter().filter_map(|(name, (_, it))| Some((name, it.latest?)));
        let known = known.chain([(&alarm.reporting_node, alarm.position)]);
        known.filter(|(_, position)| position.cluster() == alarm.position.cluster())
    }
}

/// A set of records from which etcd could be recovered.
pub(super) struct Source {
    /// The node whose replica they are, or `None` if they are the records that etcd still has.
    pub node: Option<NodeName>,
    pub records: Records,
    pub lineage: RecordLineage,
}

pub(super) fn nodes_in(records: &Records) -> Result<Vec<NodeSpec>> {
    let parse =
        |(_, it): (_, &Value)| serde_json::from_slice(&it.to_plain()).map_err(Error::damaged);
    records.below("nodes/").map(parse).collect()
}

pub(super) fn address_in(found: &KeyValue) -> String {
    String::from_utf8_lossy(&found.value).into_owned()
}

pub(super) fn list<'a>(names: impl IntoIterator<Item = &'a NodeName>) -> String {
    let names: BTreeSet<&str> = names.into_iter().map(|name| &**name).collect();
    let shown = Vec::from_iter(names.iter().copied().take(NAMES_SHOWN)).join(", ");
    match names.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Returns the reasons why recovering from `source` might lose something. Only `--force` overrides
/// them.
pub(super) fn objections(source: &Source, scan: &ReplicaScan, alarm: &Alarm) -> Result<Vec<Error>> {
    let mut objections = Vec::new();
    let silent = list(&scan.absent(&source.records)?);
    if !silent.is_empty() {
        objections.push(Error::unavailable(format!(
            "there was no answer from {silent}, which may have later records"
        )));
    }
    let emptied = list(&scan.without_their_disks(source)?);
    if !emptied.is_empty() {
        objections.push(Error::unavailable(format!(
            "{emptied} no longer have the disks that they had, which may have later records; put \
             those back if you can"
        )));
    }
    // A position that is too old to be listed may be of another history. So may one that an earlier
    // recovery gave up, if that recovery was only a rehearsal.
    let ahead = scan.known(alarm).filter(|&(_, position)| !source.lineage.lists(position));
    let ahead = list(ahead.map(|(name, _)| name));
    if !ahead.is_empty() {
        let source = source.node.as_deref().unwrap_or("etcd");
        objections.push(Error::unavailable(format!(
            "the records on {source} lack changes that were seen by {ahead}"
        )));
    }
    let gone_back = list(&scan.gone_back(source)?);
    if !gone_back.is_empty() {
        let source = source.node.as_deref().unwrap_or("etcd");
        objections.push(Error::unavailable(format!(
            "the disks of {gone_back} have gone back to before the records on {source}; if they are \
             a backup that you want to restore, empty etcd and the folders of all other nodes"
        )));
    }
    Ok(objections)
}
