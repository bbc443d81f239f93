//! Writes the latest replica of the records back to etcd, for `rotamax cluster recover`.
//!
//! The alarm stays until the last transaction, so no leader sees half-written records, and a
//! recovery that is interrupted can simply be run again. The nodes' disks are only read.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Compare, KeyValue, Operation, Transaction};
use rotamax_wire::{
    DiskPositions, LogPosition, NodeName, NodeSpec, RecordChange, RecordLineage, RecoverOptions,
    Recovery, ScanReply,
};

use super::{
    RecordReplica,
    alarm::{Alarm, ReplacedCluster, is_stranger},
    contents::{Records, into_pages_by, is_record},
    value::Value,
};
use crate::etcd::{
    ALARM_KEY, ARCHIVE_KEY, Fence, KEY_PREFIX, LINEAGE_KEY, STRANGERS_PREFIX, WAITING_PREFIX,
    transact_in_sequence,
};

/// The most nodes that an error message lists by name.
const NAMES_SHOWN: usize = 8;

/// What the nodes have said about their disks.
#[derive(Default)]
struct ReplicaScan {
    asked: BTreeSet<String>,
    /// Each node's address and answer.
    answers: BTreeMap<NodeName, (String, DiskPositions)>,
    /// The incarnations that each node's disk remembers.
    incarnations: BTreeMap<NodeName, Vec<u64>>,
}

impl ReplicaScan {
    /// Returns each node's replica of this cluster's records, or only that of the node `from`, with
    /// the node's address.
    fn replicas(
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
    fn absent(&self, records: &Records) -> Result<Vec<NodeName>> {
        let names = nodes_in(records)?.into_iter().map(|node| node.peer.name);
        Ok(names.filter(|name| !self.answers.contains_key(name)).collect())
    }

    /// Returns the latest position that the node knows, if it has answered from a disk of this cluster.
    fn latest_of(&self, node: &NodeName, cluster: u64) -> Option<LogPosition> {
        self.answers.get(node)?.1.latest.filter(|it| it.cluster() == cluster)
    }

    /// Counts the nodes that the source names, and that are absent or whose disks have been emptied or
    /// have gone back, and the nodes with empty disks that may have joined after it.
    fn count_missing(&self, source: &Source) -> Result<usize> {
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
    fn known<'a>(&'a self, alarm: &'a Alarm) -> impl Iterator<Item = (&'a NodeName, LogPosition)> {
        let known = self.answers.iter().filter_map(|(name, (_, it))| Some((name, it.latest?)));
        let known = known.chain([(&alarm.reporting_node, alarm.position)]);
        known.filter(|(_, position)| position.cluster() == alarm.position.cluster())
    }
}

/// A set of records from which etcd could be recovered.
struct Source {
    /// The node whose replica they are, or `None` if they are the records that etcd still has.
    node: Option<NodeName>,
    records: Records,
    lineage: RecordLineage,
}

fn nodes_in(records: &Records) -> Result<Vec<NodeSpec>> {
    let parse =
        |(_, it): (_, &Value)| serde_json::from_slice(&it.to_plain()).map_err(Error::damaged);
    records.below("nodes/").map(parse).collect()
}

fn address_in(found: &KeyValue) -> String {
    String::from_utf8_lossy(&found.value).into_owned()
}

fn list<'a>(names: impl IntoIterator<Item = &'a NodeName>) -> String {
    let names: BTreeSet<&str> = names.into_iter().map(|name| &**name).collect();
    let shown = Vec::from_iter(names.iter().copied().take(NAMES_SHOWN)).join(", ");
    match names.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Returns the reasons why recovering from `source` might lose something. Only `--force` overrides
/// them.
fn objections(source: &Source, scan: &ReplicaScan, alarm: &Alarm) -> Result<Vec<Error>> {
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

/// Returns the error that asks the operator to choose between the alarm's cluster and its `rivals`.
/// The client does not repeat the request after it.
fn ask_for_choice(scan: &ReplicaScan, alarm: &Alarm, rivals: &BTreeSet<u64>) -> Error {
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
    /// Recovers the records if the alarm is raised. An `Unavailable` error is worth another try,
    /// since nodes may yet start or notice that etcd has changed.
    ///
    /// If there is no alarm, it awaits `ask_leader`, which must be a request to the leader. The
    /// leader makes a transaction before it responds, so a response shows that etcd has lost
    /// nothing.
    pub async fn recover<T>(
        &self,
        options: RecoverOptions,
        ask_leader: impl Future<Output = Result<T>>,
    ) -> Result<Recovery> {
        self.check_format().await?;
        let alarm = match self.find_alarm().await? {
            None => self.raise_alarm_for_strangers(&options).await?,
            found => found,
        };
        let Some((mut alarm, revision)) = alarm else {
            return match ask_leader.await {
                Ok(_) => Ok(Recovery::default()),
                Err(error) if error.kind == ErrorKind::BadInput => Err(error),
                Err(error) => Err(Error::unavailable(error)),
            };
        };
        // Taking the fence stops any other recovery.
        let owner = self.runtime.random();
        let fence = Fence::new(ALARM_KEY, revision, owner);
        let (in_etcd, others) = self.take_fence_and_read(fence).await?;
        // The alarm that was found may be out of date, and lack an earlier recovery's note.
        if let Some(found) = others.iter().find(|found| found.key == ALARM_KEY) {
            alarm = serde_json::from_slice(&found.value).map_err(Error::damaged)?;
        }
        let is_address = |found: &&KeyValue| {
            [WAITING_PREFIX, STRANGERS_PREFIX].iter().any(|prefix| found.key.starts_with(prefix))
        };
        let mut addresses = Vec::from_iter(others.iter().filter(is_address).map(address_in));
        addresses.push(self.spec.peer.address.to_string());
        let etcd_keys: Vec<String> = in_etcd.0.keys().cloned().collect();

        // An interrupted recovery leaves records without a lineage. Those are of no use, and nor are
        // records that do not match their digest.
        let in_etcd_lineage = in_etcd.lineage().ok().flatten();
        let is_own =
            |it: &RecordLineage, alarm: &Alarm| it.position().cluster() == alarm.position.cluster();
        alarm.replaced = ReplacedCluster::of(&in_etcd, alarm.position.cluster()).or(alarm.replaced);
        // If etcd does not show which cluster is meant, the alarm is only that of the first node to come.
        let may_choose = !in_etcd_lineage.as_ref().is_some_and(|it| is_own(it, &alarm))
            && alarm.replaced.is_none_or(|it| it.next_job == 1);
        let mut sequences = 1..;
        if let Some(node) = options.from.as_ref().filter(|_| options.force && may_choose)
            && let Some(chosen) = self.choose_cluster(fence, &alarm, &mut addresses, node).await
        {
            alarm = chosen;
            let note = vec![(ALARM_KEY.to_owned(), Some(alarm.to_json().into()))];
            self.write_page(fence, sequences.next().expect("they do not end"), note).await?;
        }
        let cluster = alarm.position.cluster();
        let own = in_etcd_lineage.filter(|it| is_own(it, &alarm));
        let own = own.map(|lineage| Source { node: None, records: in_etcd, lineage });
        // An operator who had to name some node of the cluster may have named one with an old replica.
        let mut is_choice_of_cluster = alarm.is_operators && options.from.is_some();
        let from = options.from.clone().filter(|_| !is_choice_of_cluster);
        let mut found = self.find_source(fence, own, addresses.clone(), cluster, from).await?;
        if let Some(node) = options.from.filter(|it| *it != alarm.reporting_node)
            && is_choice_of_cluster
        {
            let Some(latest) = found.1.latest_of(&node, cluster) else {
                return Err(Error::unavailable(format!(
                    "{node} did not answer, or has no disk of the cluster of {}, which was chosen",
                    alarm.reporting_node
                )));
            };
            // This time they have named another node, and it is on another history.
            if found.0.as_ref().is_some_and(|it| !it.lineage.accounts_for(&node, latest)) {
                drop(found);
                is_choice_of_cluster = false;
                found = self.find_source(fence, None, addresses, cluster, Some(node)).await?;
            }
        }
        let (source, scan) = found;
        // Records that have had no job need no choice: they give way to any other cluster's node.
        let has_had_jobs = source.as_ref().is_none_or(|it| it.records.have_had_jobs());
        if may_choose && !alarm.is_operators && has_had_jobs {
            let rivals = self.find_rivals(&scan, &alarm, source.as_ref()).await;
            if !rivals.is_empty() {
                return Err(ask_for_choice(&scan, &alarm, &rivals));
            }
        }

        let objections = match &source {
            Some(source) => objections(source, &scan, &alarm)?,
            None => vec![Error::unavailable("no node that answers has a replica of the records")],
        };
        if let Some(objection) = objections.first().filter(|_| !options.force) {
            return Err(Error::unavailable(format!(
                "{objection}. Start every node and try again. If that cannot help, see --force"
            )));
        }
        // Choosing the cluster needs --force, which therefore does not yet mean that changes may be
        // lost. The client does not repeat the request after this error.
        let absent = source.as_ref().map_or(Ok(Vec::new()), |it| scan.absent(&it.records))?;
        // No change is lost with one absent node, unless another has lost its disk.
        let missing = source.as_ref().map_or(Ok(0), |it| scan.count_missing(it))?;
        if is_choice_of_cluster && objections.len() > usize::from(absent.len() == 1 && missing == 1)
        {
            let objection = objections.last().expect("there is one");
            return Err(Error::new(
                ErrorKind::NeedsRecovery,
                format!(
                    "the cluster has been stopped, and nothing has been deleted, because {objection}. \
                 Start every node and run `rotamax cluster recover`. If that cannot help, add --force \
                 without --from"
                ),
            ));
        }
        if alarm.replaced.is_none() {
            alarm.replaced = self.find_cluster_without_jobs(&scan, cluster).await;
        }
        let mut warnings = Vec::from_iter(objections.into_iter().map(|it| it.message));
        if alarm.replaced.is_some_and(|it| it.next_job > 1) {
            warnings.push("etcd had the jobs of another cluster, which are now deleted".to_owned());
        }
        let mut recovery = Recovery { recovered: true, warnings, ..Recovery::default() };
        let (mut pages, mut last) = (Vec::new(), vec![(ALARM_KEY.to_owned(), None)]);
        last.push((format!("{STRANGERS_PREFIX}{}", alarm.reporting_node), None));
        if let Some(Source { node, mut records, lineage }) = source {
            // Each lost change may have used one job number, by giving it out or by skipping it.
            let known = || scan.known(&alarm).map(|(_, position)| position);
            let lost = known().filter(|&it| !lineage.lists(it));
            let lost = lost.map(|it| lineage.most_changes_lacking(it)).max();
            let next_job = records.next_job()? + lost.unwrap_or(0);
            records
                .skip_job_numbers_below(next_job.max(alarm.replaced.map_or(0, |it| it.next_job)))?;
            records.restart_expiry();
            let replaced = alarm.replaced.map(|it| it.position);
            let mut next = lineage.recovered(known(), &absent, self.runtime.random(), replaced);
            next.count_job_numbers(records.next_job()?);
            if let Some(archive) = next.archive_since(&lineage) {
                records.apply((ARCHIVE_KEY.to_owned(), Some(archive.into())));
            }
            last.push((LINEAGE_KEY.to_owned(), Some(next.to_json(records.sum()).into())));
            records.0.remove(LINEAGE_KEY);
            (recovery.records, recovery.source) = (records.0.len() as u64, node);
            if recovery.source.is_some() {
                // The old lineage goes in the first page, so nobody takes a mixture for the old
                // records. The alarm then remembers which cluster they were of.
                let note = (ALARM_KEY.to_owned(), Some(Value::Plain(alarm.to_json().into())));
                let stale = etcd_keys.into_iter().filter(|key| !records.0.contains_key(key));
                let values = records.0.iter().map(|(key, it)| (key.clone(), Some(it.clone())));
                let changes = stale.map(|key| (key, None)).chain(values);
                pages = into_pages_by([note].into_iter().chain(changes), Value::len);
            } else {
                last.extend(records.altered_by_recovery());
            }
        }
        // Only one page at a time is decompressed.
        let plain = |(key, value): (String, Option<Value>)| (key, value.map(|it| it.to_plain()));
        let pages = pages.into_iter().map(|page| Vec::from_iter(page.into_iter().map(plain)));
        for (sequence, page) in sequences.zip(pages.chain([last])) {
            self.write_page(fence, sequence, page).await?;
        }
        let source = recovery.source.as_deref().unwrap_or("etcd");
        tracing::warn!("recovered {} records from {source}", recovery.records);
        for warning in &recovery.warnings {
            tracing::warn!("the recovery was forced, although {warning}");
        }
        Ok(recovery)
    }

    /// Starts the fence's series of transactions. Returns etcd's records, and its other keys.
    async fn take_fence_and_read(&self, fence: Fence) -> Result<(Records, Vec<KeyValue>)> {
        let transaction = Transaction {
            when: vec![fence.key_is_unchanged()],
            then: vec![
                Fence::first_sequence(fence.owner()),
                Operation::Read { prefix: KEY_PREFIX.to_owned() },
            ],
        };
        let (mut reader, mut others, mut fits) = (self.record_reader(), Vec::new(), Ok(()));
        let take = &mut |found: KeyValue| {
            if !is_record(&found.key) {
                others.push(found);
            } else if fits.is_ok() {
                fits = reader.apply(found.key, Some(found.value));
            }
        };
        if !self.etcd.transact_reading(transaction, take).await?.applied {
            return Err(Error::unavailable("another recovery has just finished"));
        }
        fits.map(|()| (reader.finish(), others))
    }

    /// Looks for nodes that are refused because their disks are of another cluster than etcd's
    /// records. If there are any it fails, unless the operator has chosen the cluster of one. It then
    /// raises the alarm, and returns it with its revision.
    async fn raise_alarm_for_strangers(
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
        let when = vec![
            Compare::CreatedAt { revision: found.map_or(u64::MAX, |it| it.created_at), key },
            Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision: 0 },
        ];
        let verdict = self.etcd.transact(Transaction { when, then: alarm.raising() }).await?;
        match verdict.applied {
            true => Ok(Some((alarm, verdict.revision))),
            false => Err(Error::unavailable("another recovery has just begun")),
        }
    }

    /// Returns the clusters other than the alarm's that some node has a disk of, and that may have had
    /// jobs. Those that a recovery has replaced are left out.
    async fn find_rivals(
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
    async fn choose_cluster(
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
    async fn find_cluster_without_jobs(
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

    /// Scans the replicas of the nodes at `addresses`, and those that the best records found so far
    /// name, until there are no better records. A restored backup names the nodes of the cluster that
    /// it was copied from, which may still run. They do not see `fence`, and so do not count.
    async fn find_source(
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
                    Ok(ScanReply { name, positions, incarnations }) => {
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

    pub(super) async fn write_page(
        &self,
        fence: Fence,
        sequence: u64,
        page: Vec<RecordChange>,
    ) -> Result<()> {
        let transaction = fence.transaction(sequence, page);
        match transact_in_sequence(&*self.etcd, &*self.runtime, self.timeouts, transaction).await? {
            true => Ok(()),
            false => {
                Err(Error::unavailable("another node has taken over the writing of the records"))
            }
        }
    }
}
