//! SIGTERM, which is how a machine gives notice: the node is drained, and then its process ends.

use std::sync::Arc;

use rotamax_base::Result;
use rotamax_worker::Node;
use tokio::signal::unix::{SignalKind, signal};

/// Drains the node at the first SIGTERM, and ends the process when that is over or at the second. The
/// first gives the status `drained_status`.
pub(crate) fn drain_on_sigterm(node: Arc<Node>, drained_status: i32) -> Result<()> {
    let mut signals = signal(SignalKind::terminate())?;
    tokio::spawn(async move {
        signals.recv().await;
        tracing::info!("draining, because of SIGTERM; a second one ends this node at once");
        let status = tokio::select! {
            biased;
            _ = signals.recv() => 128 + libc::SIGTERM,
            drained = node.drain() => {
                match drained {
                    Ok(()) => tracing::info!("this node is drained, and ends"),
                    Err(why) => tracing::warn!("this node ends undrained, so keep its disk: {why}"),
                }
                drained_status
            }
        };
        // SAFETY: `_exit` takes no pointer. It does not wait for threads, which may hang on a disk.
        unsafe { libc::_exit(status) }
    });
    Ok(())
}
