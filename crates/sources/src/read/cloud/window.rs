//! Limits how many fetches one process has under way in a bucket, by how promptly that answers.
//!
//! A thousand readers with ten requests each only lengthen a busy store's queue, in which the records of their own
//! cluster wait too. So, as in TCP, each reader halves its window when answers come late, and widens it by one with
//! each prompt answer. That limits the whole cluster's reads, and needs no message.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::sync::{Mutex as FairMutex, Notify};

/// The least, first and greatest sizes. With the least, one request that hangs does not stop the others.
const SIZES: [usize; 3] = [2, 8, 256];
/// An answer is late if it begins this long after twice the time of the quickest one.
const MARGIN: Duration = Duration::from_secs(1);

pub(super) struct Window {
    state: Mutex<State>,
    /// Whoever has it is the next to go.
    queue: FairMutex<()>,
    changed: Notify,
}

struct State {
    size: usize,
    under_way: usize,
    quickest: Option<Duration>,
    /// The requests that were sent before this have had their effect on the size.
    halved_at: Option<Instant>,
}

/// The right to have one request under way.
pub(super) struct Place<'a> {
    window: &'a Window,
    sent_at: Instant,
}

impl Default for Window {
    fn default() -> Self {
        let state = State { size: SIZES[1], under_way: 0, quickest: None, halved_at: None };
        Self { state: Mutex::new(state), queue: FairMutex::default(), changed: Notify::new() }
    }
}

impl State {
    fn take_place(&mut self) -> bool {
        let is_free = self.under_way < self.size;
        self.under_way += usize::from(is_free);
        is_free
    }

    fn note(&mut self, sent_at: Instant, answered_at: Instant, is_served: bool) {
        let wait = answered_at - sent_at;
        if is_served && wait < 2 * self.quickest.unwrap_or_default() + MARGIN {
            // A window that is not used shows nothing about the store.
            self.size = (self.size + 1).min(self.size.max(2 * self.under_way)).min(SIZES[2]);
        } else if self.halved_at.is_none_or(|at| at <= sent_at) {
            (self.size, self.halved_at) = ((self.size / 2).max(SIZES[0]), Some(answered_at));
        }
        if is_served {
            self.quickest = Some(self.quickest.map_or(wait, |it| it.min(wait)));
        }
    }
}

impl Window {
    pub async fn enter(&self) -> Place<'_> {
        let _first = self.queue.lock().await;
        while !self.state.lock().expect("no thread panicked").take_place() {
            self.changed.notified().await;
        }
        Place { window: self, sent_at: Instant::now() }
    }
}

impl Place<'_> {
    /// Call it when the answer begins, or the request fails.
    pub fn note_answer(&self, is_served: bool) {
        let mut state = self.window.state.lock().expect("no thread panicked");
        state.note(self.sent_at, Instant::now(), is_served);
        self.window.changed.notify_one();
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.state.lock().expect("no thread panicked").under_way -= 1;
        self.window.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window again and again, in a store that takes `wait` to begin each answer.
    fn sizes(state: &mut State, now: &mut Instant, wait: Duration) -> [usize; 5] {
        [(); 5].map(|()| {
            state.under_way = state.size;
            (0..state.size).for_each(|_| state.note(*now, *now + wait, true));
            *now += wait;
            state.size
        })
    }

    #[test]
    fn it_doubles_while_answers_are_prompt_and_halves_while_they_are_late() {
        let (mut state, mut now) = (Window::default().state.into_inner().unwrap(), Instant::now());
        assert_eq!(sizes(&mut state, &mut now, Duration::from_millis(50)), [16, 32, 64, 128, 256]);
        assert_eq!(sizes(&mut state, &mut now, Duration::from_secs(3)), [128, 64, 32, 16, 8]);
        assert_eq!(sizes(&mut state, &mut now, Duration::from_secs(3)), [4, 2, 2, 2, 2]);
    }
}
