//! Sending records to a replica, and reading them back. Pages travel as messages, and an empty page
//! ends them.

use rotamax_base::{Error, Result};
use rotamax_runtime::Connection;
use rotamax_wire::{DiskPositions, LogPosition, NodeName, Request};

use super::{Change, Records, replicator::Update};
use crate::Node;

impl Node {
    /// What this node's disk says about the records.
    pub(crate) fn disk_positions(&self) -> DiskPositions {
        let mut positions = self.record_files.positions();
        positions.latest = positions.latest.or(self.store.cluster().map(LogPosition::start));
        positions
    }

    /// Saves the position that the leader gave last, in the background, if it is not saved yet.
    pub(crate) fn save_position(&self) {
        if let Some(save) = self.record_files.position_to_save() {
            self.runtime.spawn_blocking(save);
        }
    }

    /// Returns whether the replica wants all the records next time.
    pub(crate) async fn send_update(&self, update: &Update) -> Result<bool> {
        let &Update { incarnation, after, position, .. } = update;
        let request = Request::SaveRecords { incarnation, after, position };
        let (mut call, ()) = self.dialer.open(&update.address, &request).await?;
        call.sender.send_all(&update.pages).await?;
        call.sender.send(&Vec::<Change>::new()).await?;
        let wants_all = call.await_reply().await??;
        call.end();
        Ok(wants_all)
    }

    pub(crate) async fn serve_save_records(
        &self,
        connection: &mut Connection,
        incarnation: u64,
        after: Option<LogPosition>,
        position: LogPosition,
    ) -> Result<()> {
        // After a restart the disk may be another one, which the leader has not checked.
        if incarnation != self.spec.incarnation {
            return connection.reply::<()>(Err(Error::fenced("the node has restarted"))).await;
        }
        connection.reply(Ok(())).await?;
        let files = self.record_files.clone();
        let mut writer = self.runtime.blocking(move || files.writer()).await;
        loop {
            let page: Vec<Change> = connection.receiver.receive().await?;
            if page.is_empty() {
                break;
            }
            let append = move || writer.and_then(|mut it| it.append(&page).map(|()| it));
            writer = self.runtime.blocking(append).await;
        }
        let files = self.record_files.clone();
        let add = self.runtime.blocking(move || files.add(writer?, after, position));
        let wants_all = connection.keep_waiting(add).await?;
        connection.reply(wants_all).await
    }

    /// Asks a node for its name, and to check what its disk holds.
    pub(super) async fn scan(&self, address: &str) -> Result<(NodeName, DiskPositions)> {
        self.dialer.call(address, &Request::ScanRecords).await
    }

    pub(crate) async fn serve_scan(&self, connection: &mut Connection) -> Result<()> {
        let files = self.record_files.clone();
        let scan = connection.keep_waiting(self.runtime.blocking(move || files.scan())).await?;
        connection.reply(scan.map(|()| (&self.spec.peer.name, self.disk_positions()))).await
    }

    pub(super) async fn read_replica(&self, address: &str) -> Result<Records> {
        let (mut call, mut page): (_, Vec<Change>) =
            self.dialer.open(address, &Request::ReadRecords).await?;
        let mut records = Records::default();
        while !page.is_empty() {
            page.into_iter().for_each(|change| records.apply(change));
            page = call.await_reply().await??;
        }
        call.end();
        Ok(records)
    }

    pub(crate) async fn serve_read_records(&self, connection: &mut Connection) -> Result<()> {
        let files = self.record_files.clone();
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
