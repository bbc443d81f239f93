//! Sends records to a replica, and reads them back. Each page of records is one message, and an
//! empty page marks the end.

use futures::{StreamExt, stream};
use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Responder, Transaction};
use rotamax_wire::{ReadRecords, RecordChange, SaveRecords, ScanRecords, ScanReply};

use super::{RecordReplica, Records, replicator::Update, value::Value};
use crate::{
    call::{CallError, Served, reply_with, wait_for},
    etcd::Fence,
};

impl RecordReplica {
    /// Sends the leader's update to one replica. Returns whether that replica wants all the records
    /// next time.
    pub async fn send_update(&self, update: &Update) -> Result<bool> {
        let &Update { incarnation, after, position, .. } = update;
        let request = SaveRecords { incarnation, after, position };
        let mut call = self.peers.dialer().open_to_send(&update.peer, request).await?;
        for page in &update.pages {
            let plain = |(key, value): &(String, Option<Value>)| {
                (key.clone(), value.as_ref().map(Value::to_plain))
            };
            let page: Vec<RecordChange> = page.iter().map(plain).collect();
            call.sender.send(&page).await?;
        }
        call.sender.send(&Vec::<RecordChange>::new()).await?;
        let wants_all = call.next_reply().await?;
        call.end();
        Ok(wants_all)
    }

    /// Serves [`SaveRecords`]. It replies only once the changes are durable.
    pub async fn serve_update(
        &self,
        mut connection: Responder<'_, SaveRecords>,
        SaveRecords { incarnation, after, position }: SaveRecords,
    ) -> Served {
        // After a restart the node may have another disk, which the leader has not checked.
        if incarnation != self.spec.incarnation {
            return Err(CallError::Refused(Error::fenced(
                "the node has restarted since the leader checked its disk",
            )));
        }
        connection.go_ahead().await?;
        let files = self.files.clone();
        let mut writer = self.runtime.blocking(move || files.writer()).await;
        loop {
            let page: Vec<RecordChange> = connection.receiver.receive().await?;
            if page.is_empty() {
                break;
            }
            let append = move || writer.and_then(|mut it| it.append(&page).map(|()| it));
            writer = self.runtime.blocking(append).await;
        }
        let files = self.files.clone();
        let add = self.runtime.blocking(move || {
            let added = writer.and_then(|writer| files.add(writer, after, position));
            if added.as_ref().is_err_and(|error| error.kind == ErrorKind::NoCapacity) {
                files.release_reserve();
            }
            added
        });
        reply_with(&mut connection, add).await
    }

    /// Has the nodes at these addresses check their replicas. Returns each address, with the node's
    /// reply. With a recovery's fence, only nodes that use the same etcd answer.
    pub(super) async fn scan_all(
        &self,
        addresses: Vec<String>,
        recovery: Option<Fence>,
    ) -> Vec<(String, Result<ScanReply>)> {
        let recovery = recovery.map(Fence::owner);
        let ask = async |address: String| {
            let answer = self.peers.dialer().call(&address, ScanRecords { recovery }).await;
            (address, answer)
        };
        stream::iter(addresses).map(ask).buffered(self.peers.calls_at_once()).collect().await
    }

    /// Serves [`ScanRecords`].
    pub async fn serve_scan(
        &self,
        mut connection: Responder<'_, ScanRecords>,
        ScanRecords { recovery }: ScanRecords,
    ) -> Served {
        if let Some(owner) = recovery {
            wait_for(&mut connection, self.check_same_etcd(owner)).await?;
        }
        let files = self.files.clone();
        let scan = self.runtime.blocking(move || files.scan().and_then(|()| files.starts()));
        let starts = wait_for(&mut connection, scan).await?;
        let machine = recovery.map(|_| self.machine.clone());
        let read = self.runtime.blocking(move || Ok(machine.map(|it| it.withdrawals())));
        let reply = ScanReply {
            withdrawals: wait_for(&mut connection, read).await?.unwrap_or_default(),
            name: self.spec.peer.name.clone(),
            positions: self.positions(),
            incarnations: starts.into_iter().map(|(_, incarnation)| incarnation).collect(),
        };
        Ok(connection.reply(Ok(reply)).await?)
    }

    /// Fails unless this node's etcd is the one in which a recovery has taken its fence as `owner`.
    async fn check_same_etcd(&self, owner: u64) -> Result<()> {
        let check = Transaction { when: Fence::has_owner(owner), then: Vec::new() };
        match self.etcd.transact(check).await?.applied {
            true => Ok(()),
            false => Err(Error::unavailable(format!(
                "{} uses another etcd, or another recovery has begun",
                self.spec.peer.name
            ))),
        }
    }

    /// Reads all the records from the replica at this address.
    pub(super) async fn read_replica(&self, address: &str) -> Result<Records> {
        let (mut call, mut page) = self.peers.dialer().open(address, ReadRecords).await?;
        let mut reader = self.record_reader();
        while !page.is_empty() {
            page.into_iter()
                .try_for_each(|(key, value)| reader.apply(key, value.map(|it| it.to_vec())))?;
            page = call.next_reply().await?;
        }
        call.end();
        Ok(reader.finish())
    }

    /// Serves [`ReadRecords`].
    pub async fn serve_read(&self, mut connection: Responder<'_, ReadRecords>) -> Served {
        let files = self.files.clone();
        let mut pages =
            connection.keep_waiting(self.runtime.blocking(move || files.pages())).await?;
        loop {
            let page;
            let read = self.runtime.blocking(move || (pages.next(), pages));
            (page, pages) = connection.keep_waiting(read).await?;
            let is_last = !matches!(page, Some(Ok(_)));
            connection.reply(page.unwrap_or(Ok(Vec::new()))).await?;
            if is_last {
                return Ok(());
            }
        }
    }
}
