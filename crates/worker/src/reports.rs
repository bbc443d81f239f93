//! The queue of reports that a node has yet to send to its leader.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use rotamax_wire::{COPIES_PER_REPORT, FencingToken, Pin, Report, StoredCopy};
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
pub(crate) struct Reports {
    queue: mpsc::UnboundedSender<Queued>,
    held_back: Arc<Mutex<HeldBack>>,
}

/// New copies of which the leader need not hear at once, so that one report can list many.
#[derive(Default)]
struct HeldBack {
    /// Only the copies that these tasks write are held back.
    writers: Option<Range<FencingToken>>,
    copies: Vec<StoredCopy>,
}

impl HeldBack {
    fn can_take(&self, copies: &[StoredCopy]) -> bool {
        let is_theirs = |copy: &StoredCopy| match (copy.pin, &self.writers) {
            (Pin::FencingToken(token), Some(writers)) => writers.contains(&token),
            _ => false,
        };
        self.copies.len() + copies.len() <= COPIES_PER_REPORT && copies.iter().all(is_theirs)
    }
}

/// The end of the queue from which the session takes its reports.
pub(crate) struct Unsent(mpsc::UnboundedReceiver<Queued>);

impl Reports {
    /// Returns both ends of a new queue.
    pub fn channel() -> (Self, Unsent) {
        let (queue, unsent) = mpsc::unbounded_channel();
        (Self { queue, held_back: Arc::default() }, Unsent(unsent))
    }

    /// Queues a report. If the session has ended, the report is dropped.
    pub fn send(&self, report: Report) {
        let held_back = &mut self.held_back.lock().unwrap();
        match report {
            Report::Stored(copies) if held_back.can_take(&copies) => {
                held_back.copies.extend(copies)
            }
            report => {
                self.release(held_back);
                let _ = self.queue.send(Queued::Ready(report));
            }
        }
    }

    /// Holds back the copies that `writers` store here until the next report of another kind, which
    /// is a heartbeat at the latest. With `None`, it sends those that it has, and holds back no more.
    pub fn hold_back_copies_of(&self, writers: Option<Range<FencingToken>>) {
        let held_back = &mut self.held_back.lock().unwrap();
        if writers.is_none() {
            self.release(held_back);
        }
        held_back.writers = writers;
    }

    fn release(&self, held_back: &mut HeldBack) {
        if !held_back.copies.is_empty() {
            let copies = std::mem::take(&mut held_back.copies);
            let _ = self.queue.send(Queued::Ready(Report::Stored(copies)));
        }
    }

    /// Like [`Self::send`], for a large report that is made only when its turn has come.
    pub fn send_later(&self, make: impl FnOnce() -> Report + Send + 'static) {
        let _ = self.queue.send(Queued::ToBeMade(Box::new(make)));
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
