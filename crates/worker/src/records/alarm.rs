//! Stops the cluster when etcd has lost changes.
//!
//! A leader that worked from old records would remove the files of newer models as garbage, and
//! give out job numbers again. So whoever notices writes an alarm to etcd, and no election can be
//! won while it is there. Only a recovery removes it.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Compare, Operation, Transaction};
use rotamax_wire::{LogPosition, NodeName, RecordLineage, Term};
use serde::{Deserialize, Serialize};

use super::{RecordReplica, Records};
use crate::etcd::{ALARM_KEY, Fence, LEADER_KEY, WAITING_PREFIX, put};

/// Evidence that etcd has lost changes, or has damaged its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Alarm {
    /// The node that knows more than etcd, and its position.
    pub(super) reporting_node: NodeName,
    pub(super) position: LogPosition,
    reason: String,
}

impl Alarm {
    /// Compares a node's position with the records. A node of another cluster is no cause for
    /// alarm, unless these records have never had a job: then they were most likely begun in an
    /// emptied etcd.
    pub fn check(
        node: &NodeName,
        position: Option<LogPosition>,
        records: &Records,
        lineage: &RecordLineage,
    ) -> Result<(), Self> {
        let is_known = |it: &LogPosition| {
            lineage.accounts_for(node, *it) || lineage.has_replaced(it.cluster())
        };
        let Some(position) = position.filter(|it| !is_known(it)) else { return Ok(()) };
        let reason = if position.cluster() == lineage.position().cluster() {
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
        Err(Self { reporting_node: node.clone(), position, reason })
    }

    /// Returns the alarm for a node that has served a later term than etcd's present one.
    pub(super) fn for_later_term(node: &NodeName, term: Term, position: LogPosition) -> Self {
        let reason = format!("etcd has gone back: it lacks term {term}, which {node} has served");
        Self { reporting_node: node.clone(), position, reason }
    }

    /// Returns the alarm for records that no member has a sound copy of. `position` is the node's.
    pub(super) fn for_damage(node: &NodeName, position: LogPosition, damage: &Error) -> Self {
        let reason = format!("etcd's records are damaged: {damage}");
        Self { reporting_node: node.clone(), position, reason }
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
        let json = serde_json::to_vec(&alarm).expect("an alarm is plain data");
        let then = vec![put(ALARM_KEY, json), Operation::Delete { key: LEADER_KEY.to_owned() }];
        match self.etcd.transact(Transaction { when: fence.is_held(), then }).await {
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
        let key = format!("{WAITING_PREFIX}{}", self.spec.peer.name);
        let address = self.spec.peer.address.as_bytes();
        if !self.etcd.peek(&key).await?.iter().any(|it| it.key == key && it.value == address) {
            let when = vec![Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision }];
            self.etcd
                .transact(Transaction { when, then: vec![put(key, address.to_vec())] })
                .await?;
        }
        Err(alarm.to_error())
    }
}
