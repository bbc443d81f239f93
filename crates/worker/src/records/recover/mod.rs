//! Writes the latest replica of the records back to etcd, for `rotamax cluster recover`.
//!
//! The alarm stays until the last transaction, so no leader sees half-written records, and a
//! recovery that is interrupted can simply be run again. The nodes' disks are only read.

mod evidence;
mod rivals;
mod search;

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{KeyValue, Operation, Transaction};
use rotamax_wire::{RecordChange, RecordLineage, RecoverOptions, Recovery};

use self::{
    evidence::{Source, address_in, objections},
    rivals::ask_for_choice,
};
use super::{
    RecordReplica,
    alarm::{Alarm, ReplacedCluster},
    contents::{Records, into_pages_by, is_record},
    value::Value,
};
use crate::etcd::{
    ALARM_KEY, ARCHIVE_KEY, Fence, KEY_PREFIX, LINEAGE_KEY, STRANGERS_PREFIX, WAITING_PREFIX,
    transact_in_sequence,
};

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
        self.check_owner().await?;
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
            // Only then are all the records written.
            if node.is_some() {
                scan.answers
                    .iter()
                    .for_each(|(name, (address, _))| records.move_node(name, address));
            }
            let withdrawals = scan.withdrawals.values().chain(&options.withdrawals);
            recovery.revoked = records.revoke(withdrawals.filter(|it| it.cluster == cluster));
            let replaced = alarm.replaced.map(|it| it.position);
            let mut next = lineage.recovered(known(), &absent, self.runtime.random(), replaced);
            next.count_job_numbers(records.next_job()?);
            if let Some(archive) = next.archive_since(&lineage) {
                records.apply((ARCHIVE_KEY.to_owned(), Some(archive.into())));
            }
            last.push((LINEAGE_KEY.to_owned(), Some(next.to_json(records.sum()).into())));
            records.0.remove(LINEAGE_KEY);
            (recovery.records, recovery.source) = (records.0.len() as u64, node);
            // The revocations may be too many for the last transaction.
            if recovery.source.is_some() || !recovery.revoked.is_empty() {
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

    pub(super) async fn write_page(
        &self,
        fence: Fence,
        sequence: u64,
        page: Vec<RecordChange>,
    ) -> Result<()> {
        let transaction = fence.transaction(sequence, page);
        match transact_in_sequence(&*self.etcd, &*self.runtime, self.timeouts, &transaction).await?
        {
            true => Ok(()),
            false => {
                Err(Error::unavailable("another node has taken over the writing of the records"))
            }
        }
    }
}
