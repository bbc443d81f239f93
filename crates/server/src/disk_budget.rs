//! Lets the disk budget of a node without `--disk` rise when its file system gains room.
//!
//! The budget never falls, because jobs have been admitted to it. If other programs take the room, the
//! node's writes are refused, and the leader sees the shortage in that.

use std::{path::PathBuf, sync::Arc, time::Duration};

use rotamax_base::{ByteSize, Result};
use rotamax_worker::Node;

use crate::disk::{Folder, usable_bytes};

const INTERVAL: Duration = Duration::from_secs(1);
/// Each rise is a write to etcd, so it must be by at least one part in this many.
const LEAST_RISE: u64 = 256;

/// Watches the file system under `path`, where `objects` is, for as long as the node runs.
pub(crate) async fn follow_free_space(node: Arc<Node>, path: PathBuf, objects: Arc<Folder>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let (node, path, objects) = (node.clone(), path.clone(), objects.clone());
        let review = move || -> Result<()> {
            let (used_bytes, budget_bytes) = node.disk_use();
            // The node's own files count as free space does, so its writes do not raise the budget.
            let offer = |held_bytes: u64| usable_bytes(&path).map(|it| it + held_bytes / 10 * 9);
            let is_rise = |bytes| bytes > budget_bytes + budget_bytes / LEAST_RISE;
            // The folder takes long to measure, but `used_bytes` includes what is not yet written.
            if is_rise(offer(used_bytes)?)
                && let bytes = offer(objects.held_bytes()?)?
                && is_rise(bytes)
            {
                tracing::info!("the disk budget rises to {}", ByteSize(bytes));
                node.raise_disk_budget(bytes);
            }
            Ok(())
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(review).await {
            tracing::debug!("cannot measure the free disk: {error}");
        }
    }
}
