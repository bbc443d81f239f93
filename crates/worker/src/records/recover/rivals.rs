//! Decides which cluster to recover, when the nodes' disks belong to several.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Compare, Transaction};
use rotamax_wire::{LogPosition, NodeName, RecoverOptions};

use super::evidence::{ReplicaScan, Source, address_in, list};
use crate::{
    etcd::{ALARM_KEY, Fence, STRANGERS_PREFIX},
    records::{
        RecordReplica,
        alarm::{Alarm, ReplacedCluster, is_stranger},
    },
};

/// Returns the error that asks the operator to choose between the alarm's cluster and its `rivals`.
/// The client does not repeat the request after it.
pub(super) fn ask_for_choice(scan: &ReplicaScan, alarm: &Alarm, rivals: &BTreeSet<u64>) -> Error {
    let nodes_of =
        |&cluster| list(scan.answers.keys().filter(|it| scan.latest_of(it, cluster).is_some()));
    let first = list(scan.known(alarm).map(|(name, _)| name));
    let others = Vec::from_iter(rivals.iter().map(nodes_of)).join(") and of (");
    Error::new(
        ErrorKind::NeedsRecovery,
        format!(
            "the disks of ({first}) and of ({others}) belong to different clusters, and etcd does not \
             show which one is meant. Nothing has been changed. Do not empty any disk. Start every \
             node of the cluster that you want, and add --force and --from with any one of them"
        ),
    )
}

impl RecordReplica {
    /// Looks for nodes that are refused because their disks are of another cluster than etcd's
    /// records. If there are any it fails, unless the operator has chosen the cluster of one. It then
    /// raises the alarm, and returns it with its revision.
    pub(super) async fn raise_alarm_for_strangers(
        &self,
        options: &RecoverOptions,
    ) -> Result<Option<(Alarm, u64)>> {
        self.announce_if_stranger().await?;
        let Some(lineage) = self.peek_lineage().await? else { return Ok(None) };
        let announced = self.etcd.peek(STRANGERS_PREFIX).await?;
        let addresses = announced.iter().map(address_in).collect();
        let answers =
            self.scan_all(addresses, None).await.into_iter().flat_map(|(_, answer)| answer);
        let strangers: BTreeMap<_, _> = answers
            .map(|it| (it.name, it.positions))
            .filter(|(_, it)| is_stranger(it.latest, &lineage))
            .collect();
        if strangers.is_empty() {
            return Ok(None);
        }
        let chosen = options.from.as_ref().filter(|_| options.force);
        let chosen = chosen.and_then(|node| Some((node, strangers.get(node)?.latest?)));
        let Some((node, position)) = chosen else {
            return Err(Error::unavailable(format!(
                "the disks of {} belong to another cluster than etcd's records do. If etcd was \
                 emptied, start all that cluster's nodes, and add --force and --from with any one \
                 of them. That deletes the jobs that etcd has now",
                list(strangers.keys())
            )));
        };
        let alarm = Alarm::for_stranger(node, position);
        // The recovery deletes this key, so a late copy of the transaction cannot follow it.
        let key = format!("{STRANGERS_PREFIX}{node}");
        let found = announced.iter().find(|it| it.key == key);
        let mut when = vec![Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision: 0 }];
        // A log cannot compare it, and need not: a late copy finds its number taken.
        if self.etcd.log_facts().is_none() {
            when.push(Compare::CreatedAt {
                revision: found.map_or(u64::MAX, |it| it.created_at),
                key,
            });
        }
        let verdict = self.etcd.transact(Transaction { when, then: alarm.raising() }).await?;
        match verdict.applied {
            true => Ok(Some((alarm, verdict.revision))),
            false => Err(Error::unavailable("another recovery has just begun")),
        }
    }

    /// Returns the clusters other than the alarm's that some node has a disk of, and that may have had
    /// jobs. Those that a recovery has replaced are left out.
    pub(super) async fn find_rivals(
        &self,
        scan: &ReplicaScan,
        alarm: &Alarm,
        source: Option<&Source>,
    ) -> BTreeSet<u64> {
        let is_settled = |it: LogPosition| {
            let in_etcd = alarm.replaced.map(|replaced| replaced.position);
            it.cluster() == alarm.position.cluster()
                || it.changes() == 0
                || source.is_some_and(|source| source.lineage.has_replaced(it))
                || in_etcd.is_some_and(|last| last.cluster() == it.cluster() && it <= last)
        };
        let known = scan.answers.values().filter_map(|(_, it)| it.latest);
        let known = BTreeSet::from_iter(known.filter(|&it| !is_settled(it)));
        // They come in order, so each cluster's latest position is kept.
        let latest = BTreeMap::from_iter(known.into_iter().map(|it| (it.cluster(), it)));
        let mut rivals = BTreeSet::new();
        for (cluster, latest) in latest {
            let records = match scan.replicas(cluster, None).find(|(it, ..)| *it >= latest) {
                Some((_, _, address)) => self.read_replica(address).await.ok(),
                None => None,
            };
            if records.is_none_or(|it| it.have_had_jobs()) {
                rivals.insert(cluster);
            }
        }
        rivals
    }

    /// If the disks are of rival clusters, returns the alarm which says that the operator has chosen
    /// that of `node`. It adds the nodes that it has found to `addresses`.
    pub(super) async fn choose_cluster(
        &self,
        fence: Fence,
        alarm: &Alarm,
        addresses: &mut Vec<String>,
        node: &NodeName,
    ) -> Option<Alarm> {
        let cluster = alarm.position.cluster();
        // If the latest replica cannot be read, that may be why the operator has named another.
        let (source, scan) =
            self.find_source(fence, None, addresses.clone(), cluster, None).await.ok()?;
        let position = scan.answers.get(node)?.1.latest?;
        let rivals = self.find_rivals(&scan, alarm, source.as_ref()).await;
        let confirms = position.cluster() == cluster && !alarm.is_operators && !rivals.is_empty();
        if !confirms && !rivals.contains(&position.cluster()) {
            return None;
        }
        addresses.extend(scan.answers.into_values().map(|(address, _)| address));
        let mut chosen = Alarm::for_stranger(node, position);
        chosen.replaced = alarm.replaced.filter(|it| it.position.cluster() != position.cluster());
        Some(chosen)
    }

    /// Returns a cluster other than `cluster` that some node has a replica of, and that has had no
    /// job as far as these nodes know. It was founded in an emptied etcd, which has since been emptied again.
    pub(super) async fn find_cluster_without_jobs(
        &self,
        scan: &ReplicaScan,
        cluster: u64,
    ) -> Option<ReplacedCluster> {
        let replicas =
            scan.answers.values().filter_map(|(address, it)| Some((it.replica?, address)));
        let (position, address) = replicas.filter(|(it, _)| it.cluster() != cluster).max()?;
        let mut known = scan.answers.values().filter_map(|(_, it)| it.latest);
        if known.any(|it| it.cluster() == position.cluster() && it > position) {
            return None;
        }
        let records = self.read_replica(address).await.ok()?;
        ReplacedCluster::of(&records, cluster).filter(|it| it.next_job == 1)
    }
}
