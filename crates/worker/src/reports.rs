//! The queue of reports that a node has yet to send to its leader.

use rotamax_wire::Report;
use tokio::sync::mpsc;

/// The most commands, or reports, that a session sends in one write.
pub(crate) const MESSAGES_AT_ONCE: usize = 64;

enum Queued {
    Ready(Report),
    ToBeMade(Box<dyn FnOnce() -> Report + Send>),
}

impl Queued {
    fn into_report(self) -> Report {
        match self {
            Self::Ready(report) => report,
            Self::ToBeMade(make) => make(),
        }
    }
}

/// Queues reports for one session. The queue needs no limit, because it holds at most a report or
/// two for each task and each copy.
#[derive(Clone)]
pub(crate) struct Reports(mpsc::UnboundedSender<Queued>);

/// The end of the queue from which the session takes its reports.
pub(crate) struct Unsent(mpsc::UnboundedReceiver<Queued>);

impl Reports {
    /// Returns both ends of a new queue.
    pub fn channel() -> (Self, Unsent) {
        let (sender, unsent) = mpsc::unbounded_channel();
        (Self(sender), Unsent(unsent))
    }

    /// Queues a report. If the session has ended, the report is dropped.
    pub fn send(&self, report: Report) {
        let _ = self.0.send(Queued::Ready(report));
    }

    /// Like [`Self::send`], for a large report that is made only when its turn has come.
    pub fn send_later(&self, make: impl FnOnce() -> Report + Send + 'static) {
        let _ = self.0.send(Queued::ToBeMade(Box::new(make)));
    }
}

impl Unsent {
    /// Waits for the next report. Returns `None` once there can be no more.
    pub async fn next(&mut self) -> Option<Report> {
        self.0.recv().await.map(Queued::into_report)
    }

    /// Returns the next report, if one is waiting.
    pub fn try_next(&mut self) -> Option<Report> {
        self.0.try_recv().ok().map(Queued::into_report)
    }
}
