//! Stops the cluster when etcd has lost changes.
//!
//! A leader that worked from old records would remove the files of newer models as garbage, and
//! give out job numbers again. So whoever notices writes an alarm to etcd, and no election can be
//! won while it is there. Only a recovery removes it.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Compare, Operation, Transaction};
use rotamax_wire::{JobId, LogPosition, NodeName, RecordLineage, Term};
use serde::{Deserialize, Serialize};

use super::{RecordReplica, Records};
use crate::etcd::{
    ALARM_KEY, Fence, LEADER_KEY, LINEAGE_KEY, STRANGERS_PREFIX, WAITING_PREFIX, put,
};

/// Evidence that etcd has lost changes, or has damaged its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Alarm {
    /// The node that knows more than etcd, and its position.
    pub(super) reporting_node: NodeName,
    pub(super) position: LogPosition,
    reason: Box<str>,
    /// A recovery notes this before it overwrites anything, in case it is interrupted.
    pub(super) replaced: Option<ReplacedCluster>,
    /// Whether an operator raised it, by naming the reporting node as one of the cluster to restore.
    #[serde(default)]
    pub(super) is_operators: bool,
}

/// A cluster that was founded in an emptied etcd, and that a recovery overwrites.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ReplacedCluster {
    pub position: LogPosition,
    pub next_job: JobId,
}

impl ReplacedCluster {
    /// Describes these records, if they are sound and are not those of `cluster`.
    pub fn of(records: &Records, cluster: u64) -> Option<Self> {
        let position = records.unchecked_position().filter(|it| it.cluster() != cluster)?;
        records.lineage().ok()?;
        Some(Self { position, next_job: records.next_job().ok()? })
    }
}

impl Alarm {
    fn new(node: &NodeName, position: LogPosition, reason: String) -> Self {
        Self {
            reporting_node: node.clone(),
            position,
            reason: reason.into(),
            replaced: None,
            is_operators: false,
        }
    }

    /// Compares a node's position with the records. A node of another cluster is no cause for
    /// alarm, unless these records have never had a job: then they were most likely begun in an
    /// emptied etcd. Otherwise only an operator can tell, so that one stray node cannot stop a cluster.
    pub fn check(
        node: &NodeName,
        position: Option<LogPosition>,
        records: &Records,
        lineage: &RecordLineage,
    ) -> Result<(), Self> {
        let is_known =
            |it: &LogPosition| lineage.accounts_for(node, *it) || lineage.has_replaced(*it);
        let Some(position) = position.filter(|it| !is_known(it)) else { return Ok(()) };
        let reason = if lineage.has_forgotten(position) {
            format!(
                "etcd may have gone back: the disk of {node} is from so many leaders ago that the \
                 records cannot tell whether it shares their history"
            )
        } else if position.cluster() == lineage.position().cluster() {
            let (own, seen) = (lineage.position().changes(), position.changes());
            let history = if seen <= own { " in another history" } else { "" };
            format!(
                "etcd has gone back: its records are at change {own}, and lack change {seen} that \
                 {node} has seen{history}"
            )
        } else if records.have_had_jobs() {
            return Ok(());
        } else {
            format!(
                "etcd is empty: it has no records of the cluster that the disk of {node} belongs to"
            )
        };
        Err(Self::new(node, position, reason))
    }

    /// Returns the alarm for a node that has served a later term than etcd's present one.
    pub(super) fn for_later_term(node: &NodeName, term: Term, position: LogPosition) -> Self {
        let reason = format!("etcd has gone back: it lacks term {term}, which {node} has served");
        Self::new(node, position, reason)
    }

    /// Returns the alarm for records that no member has a sound copy of. `position` is the node's.
    pub(super) fn for_damage(node: &NodeName, position: LogPosition, damage: &Error) -> Self {
        Self::new(node, position, format!("etcd's records are damaged: {damage}"))
    }

    /// Returns the alarm with which an operator puts this node's cluster in the place of etcd's.
    pub(super) fn for_stranger(node: &NodeName, position: LogPosition) -> Self {
        let reason = format!("etcd is empty of the cluster of {node}, which is being recovered");
        Self { is_operators: true, ..Self::new(node, position, reason) }
    }

    pub(super) fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("an alarm is plain data")
    }

    /// Returns the operations that raise this alarm, and end the present term.
    pub(super) fn raising(&self) -> Vec<Operation> {
        vec![put(ALARM_KEY, self.to_json()), Operation::Delete { key: LEADER_KEY.to_owned() }]
    }

    /// Returns the error that operators and clients are shown.
    pub fn to_error(&self) -> Error {
        let advice = "Nothing has been deleted, and the cluster will not run until you start every \
                      node and run `rotamax cluster recover`";
        Error::new(ErrorKind::NeedsRecovery, format!("{}. {advice}", self.reason))
    }
}

impl RecordReplica {
    /// Ends this node's term and stops elections, and returns why the node no longer leads. A
    /// leader that has been replaced may wrongly think that etcd is behind, but its fence keeps it
    /// from raising the alarm.
    pub async fn raise_alarm(&self, fence: Fence, alarm: Alarm) -> Error {
        match self.etcd.transact(Transaction { when: fence.is_held(), then: alarm.raising() }).await
        {
            Ok(verdict) if verdict.applied => alarm.to_error(),
            Ok(_) => self.counters.reject("a transaction of a former leader"),
            // The next leader will be shown the same evidence.
            Err(error) => error,
        }
    }

    /// Returns the alarm, and the revision at which it was raised. The answer may be out of date.
    pub(super) async fn find_alarm(&self) -> Result<Option<(Alarm, u64)>> {
        let Some(found) = self.etcd.peek(ALARM_KEY).await?.pop() else { return Ok(None) };
        Ok(Some((serde_json::from_slice(&found.value).map_err(Error::damaged)?, found.created_at)))
    }

    /// Fails with the alarm, if there is one, after making sure that a recovery can find this node.
    pub async fn check_alarm(&self) -> Result<()> {
        let Some((alarm, revision)) = self.find_alarm().await? else { return Ok(()) };
        let when = vec![Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision }];
        self.give_address(WAITING_PREFIX, when).await?;
        Err(alarm.to_error())
    }

    /// If this node's disk is of another cluster than etcd's records, makes sure that a recovery can
    /// find it. The records may have been begun in an emptied etcd, and this disk may have the real ones.
    pub async fn announce_if_stranger(&self) -> Result<()> {
        match self.peek_lineage().await? {
            Some(lineage) if is_stranger(self.positions().latest, &lineage) => {
                self.give_address(STRANGERS_PREFIX, Vec::new()).await
            }
            _ => Ok(()),
        }
    }

    /// Returns the lineage, unchecked and without its archive, if etcd has one that can be read.
    pub async fn peek_lineage(&self) -> Result<Option<RecordLineage>> {
        let found = self.etcd.peek(LINEAGE_KEY).await?.pop();
        Ok(found.and_then(|it| RecordLineage::from_json(&it.value).ok()))
    }

    async fn give_address(&self, prefix: &str, when: Vec<Compare>) -> Result<()> {
        let key = format!("{prefix}{}", self.spec.peer.name);
        let address = self.spec.peer.address.as_bytes();
        if !self.etcd.peek(&key).await?.iter().any(|it| it.key == key && it.value == address) {
            self.etcd
                .transact(Transaction { when, then: vec![put(key, address.to_vec())] })
                .await?;
        }
        Ok(())
    }
}

/// Whether a node that knows this position is refused as one of another cluster.
pub(super) fn is_stranger(position: Option<LogPosition>, lineage: &RecordLineage) -> bool {
    position
        .is_some_and(|it| it.cluster() != lineage.position().cluster() && !lineage.has_replaced(it))
}
