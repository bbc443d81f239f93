//! Deals with records that cannot be used as etcd has returned them.
//!
//! etcd keeps no checksum of its values, and a read is answered from one member's database. So the
//! winner of an election checks the records against their digest. If they fail, it looks for a sound
//! copy on the other members, and then in the nodes' replicas, and writes back what differs.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::Transaction;
use rotamax_wire::{NodeSpec, RecordLineage, record::StoredRecord};

use super::{Alarm, RecordReplica, Records, contents::into_pages};
use crate::etcd::{Fence, LINEAGE_KEY, read_records};

/// This reaches every member of an etcd of up to five.
const OTHER_MEMBERS_TRIED: usize = 4;

impl RecordReplica {
    /// Fails if etcd has records that this build cannot read. It only reads, so call it before anything is
    /// written to etcd.
    pub async fn check_format(&self) -> Result<()> {
        let mut members_left = OTHER_MEMBERS_TRIED;
        loop {
            let Some(found) = self.etcd.peek(LINEAGE_KEY).await?.pop() else { return Ok(()) };
            match RecordLineage::from_json(&found.value) {
                Err(error) if error.kind == ErrorKind::BadInput && members_left == 0 => {
                    return Err(error);
                }
                // The version may only be damaged in this member.
                Err(error) if error.kind == ErrorKind::BadInput => self.etcd.use_next_member(),
                _ => return Ok(()),
            }
            members_left -= 1;
        }
    }

    /// Replaces the records that an election has read, and that fail for the reason `why`, by sound
    /// ones. If there are none it fails, and raises the alarm unless they are of another format.
    /// It uses up the fence, so the caller must end its term in any case.
    pub async fn mend(&self, fence: Fence, damaged: Records, why: Error) -> Result<()> {
        // Records without a lineage are of version 1, unless this node has seen them with one.
        let cluster = damaged.cluster_record().ok().flatten().map(|record| record.id);
        let is_own = self.positions().latest.is_some_and(|own| Some(own.cluster()) == cluster);
        let why = match is_own && !damaged.0.contains_key(LINEAGE_KEY) {
            true => Error::damaged(format!("the key {LINEAGE_KEY} is missing")),
            false => why,
        };
        let (sound, source) = match self.read_other_members(fence).await? {
            Some(sound) => (sound, "another of etcd's members".to_owned()),
            None if why.kind != ErrorKind::Damaged => return Err(why),
            None => match self.read_matching_replica(&damaged).await {
                Some((sound, address)) => (sound, format!("the replica at {address}")),
                None => return Err(self.give_up_on(fence, &damaged, &why).await),
            },
        };
        let changes = damaged.changes_to(&sound);
        tracing::error!(
            "etcd returned damaged records ({why}), so {} of them are written again from {source}. \
             The first is {}. Check the disks of etcd's members",
            changes.len(),
            changes.first().map_or("", |(key, _)| key)
        );
        for (sequence, page) in (1..).zip(into_pages(changes)) {
            self.write_page(fence, sequence, page).await?;
        }
        Ok(())
    }

    async fn read_other_members(&self, fence: Fence) -> Result<Option<Records>> {
        for _ in 0..OTHER_MEMBERS_TRIED {
            self.etcd.use_next_member();
            let read = Transaction { when: fence.is_held(), then: read_records().into() };
            // The damaged records are in memory too.
            let mut records = Records::default();
            let take = &mut |found| records.add_from_etcd(found, true);
            if !self.etcd.transact_reading(read, take).await?.applied {
                return Err(Error::fenced("the term ended while the records were being read"));
            }
            if matches!(records.lineage(), Ok(Some(_))) {
                return Ok(Some(records));
            }
        }
        Ok(None)
    }

    /// Returns a replica of exactly the records that etcd should have, and its node's address.
    async fn read_matching_replica(&self, damaged: &Records) -> Option<(Records, String)> {
        let position = damaged.unchecked_position()?;
        let nodes = damaged.below("nodes/").flat_map(|(_, it)| serde_json::from_slice(&it.json()));
        let others = nodes.map(|node: NodeSpec| node.peer.address.to_string());
        let addresses = [self.spec.peer.address.to_string()].into_iter().chain(others).collect();
        for (address, answer) in self.scan_all(addresses, None).await {
            if answer.is_ok_and(|it| it.positions.replica == Some(position))
                && let Ok(replica) = self.read_replica(&address).await
                && replica.get(LINEAGE_KEY) == damaged.get(LINEAGE_KEY)
                && replica.lineage().is_ok()
            {
                return Some((replica, address));
            }
        }
        None
    }

    /// Raises the alarm, unless this node cannot tell a recovery which cluster to restore.
    async fn give_up_on(&self, fence: Fence, damaged: &Records, why: &Error) -> Error {
        let stated = damaged.unchecked_position();
        match self.positions().latest {
            Some(own) if stated.is_none_or(|it| it.cluster() == own.cluster()) => {
                self.raise_alarm(fence, Alarm::for_damage(&self.spec.peer.name, own, why)).await
            }
            _ => Error::bad_input(format!(
                "etcd's records are damaged: {why}. Start the cluster's other nodes. If that does \
                 not help, empty etcd's folders and run `rotamax cluster recover`"
            )),
        }
    }
}
