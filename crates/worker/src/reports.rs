//! The queue of reports that a node has yet to send to its leader.

use rotamax_wire::Report;
use tokio::sync::mpsc;

/// The most commands, or reports, that a session sends in one write.
pub(crate) const MESSAGES_AT_ONCE: usize = 64;

/// Queues reports for one session. The queue needs no limit, because it holds at most a report or
/// two for each task and each copy.
#[derive(Clone)]
pub(crate) struct Reports(mpsc::UnboundedSender<Report>);

impl Reports {
    /// Returns a new queue, and the end from which the session takes its reports.
    pub fn channel() -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (sender, unsent) = mpsc::unbounded_channel();
        (Self(sender), unsent)
    }

    /// Queues a report. If the session has ended, the report is dropped.
    pub fn send(&self, report: Report) {
        let _ = self.0.send(report);
    }
}
