//! Sending records to a replica, and reading them back. Pages travel as messages, and an empty page
//! ends them.

use rotamax_base::{Error, Result};
use rotamax_runtime::Responder;
use rotamax_wire::{DiskPositions, LogPosition, NodeName, ReadRecords, SaveRecords, ScanRecords};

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
        let request = SaveRecords { incarnation, after, position };
        let mut call = self.dialer.open_to_send(&update.address, request).await?;
        call.sender.send_all(&update.pages).await?;
        call.sender.send(&Vec::<Change>::new()).await?;
        let wants_all = call.next_reply().await?;
        call.end();
        Ok(wants_all)
    }

    pub(crate) async fn serve_save_records(
        &self,
        mut connection: Responder<'_, SaveRecords>,
        SaveRecords { incarnation, after, position }: SaveRecords,
    ) -> Result<()> {
        // After a restart the disk may be another one, which the leader has not checked.
        if incarnation != self.spec.incarnation {
            return connection.reply(Err(Error::fenced("the node has restarted"))).await;
        }
        connection.go_ahead().await?;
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
        self.dialer.call(address, ScanRecords).await
    }

    pub(crate) async fn serve_scan(
        &self,
        mut connection: Responder<'_, ScanRecords>,
    ) -> Result<()> {
        let files = self.record_files.clone();
        let scan = connection.keep_waiting(self.runtime.blocking(move || files.scan())).await?;
        connection.reply(scan.map(|()| (self.spec.peer.name.clone(), self.disk_positions()))).await
    }

    pub(super) async fn read_replica(&self, address: &str) -> Result<Records> {
        let (mut call, mut page) = self.dialer.open(address, ReadRecords).await?;
        let mut records = Records::default();
        while !page.is_empty() {
            page.into_iter().for_each(|change| records.apply(change));
            page = call.next_reply().await?;
        }
        call.end();
        Ok(records)
    }

    pub(crate) async fn serve_read_records(
        &self,
        mut connection: Responder<'_, ReadRecords>,
    ) -> Result<()> {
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
