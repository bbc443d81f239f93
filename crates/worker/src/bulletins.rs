//! Carries messages through the sessions, between the programs that run beside the nodes, as `rotamax run` does.
//!
//! The program beside the leader has one **bulletin** for each process, and each process has one answer. Either
//! replaces the last, and is sent again in every new session. So nothing queues, and no message is lost for good.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
};

use rotamax_wire::{Command, Report};
use tokio::sync::{mpsc, watch};

use crate::reports::Reports;

type Message = Arc<[u8]>;

/// One node's ends of those exchanges. Processes are known by their incarnations.
#[derive(Default)]
pub struct Bulletins {
    posted: watch::Sender<Posted>,
    state: Mutex<State>,
}

#[derive(Default)]
struct Posted {
    for_all: Option<Message>,
    for_some: BTreeMap<u64, Message>,
    is_last: bool,
}

#[derive(Default)]
struct State {
    /// For each process that follows this one, its number of sessions and its answer.
    listeners: BTreeMap<u64, (u32, Message)>,
    news: Option<Message>,
    own_answer: Option<Message>,
    session: Option<Reports>,
}

impl Bulletins {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Gives some processes a bulletin each, and all the others the same.
    pub fn post(&self, for_all: Message, for_some: BTreeMap<u64, Message>) {
        self.replace(Posted { for_all: Some(for_all), for_some, is_last: false });
    }

    /// Gives every process a bulletin that no other will replace.
    pub fn post_last(&self, for_all: Message) {
        self.replace(Posted { for_all: Some(for_all), is_last: true, ..Posted::default() });
    }

    /// Forgets what was posted in an earlier term.
    pub(crate) fn begin_term(&self) {
        self.replace(Posted::default());
    }

    fn replace(&self, new: Posted) {
        self.posted.send_modify(|posted| {
            if !posted.is_last {
                *posted = new;
            }
        });
    }

    /// Returns how many processes are in session with this one, itself included.
    pub fn listeners(&self) -> usize {
        self.state().listeners.len()
    }

    /// Returns the last answer of a process that is in session with this one. It is empty if there has been none.
    pub fn answer_of(&self, process: u64) -> Option<Message> {
        self.state().listeners.get(&process).map(|it| it.1.clone())
    }

    /// Returns the last bulletin that a leader has sent since the last call.
    pub fn take_news(&self) -> Option<Message> {
        self.state().news.take()
    }

    /// Replaces this process's answer.
    pub fn answer(&self, answer: Message) {
        let mut state = self.state();
        state.session.iter().for_each(|it| it.send(Report::Answer(answer.clone())));
        state.own_answer = Some(answer);
    }

    /// Returns whether this process is in session with a leader.
    pub fn is_in_session(&self) -> bool {
        self.state().session.is_some()
    }

    /// Notes that a session with a leader has begun, or has ended.
    pub(crate) fn set_session(&self, session: Option<&Reports>) {
        let mut state = self.state();
        if let Some((session, answer)) = session.zip(state.own_answer.clone()) {
            session.send(Report::Answer(answer));
        }
        state.session = session.cloned();
    }

    pub(crate) fn note_news(&self, bulletin: Message) {
        self.state().news = Some(bulletin);
    }

    /// Counts a process as a listener for as long as the result is kept.
    pub(crate) fn listener(&self, process: u64) -> Listener<'_> {
        self.state().listeners.entry(process).or_default().0 += 1;
        Listener { bulletins: self, process }
    }
}

/// The leader's end of one session.
pub(crate) struct Listener<'a> {
    bulletins: &'a Bulletins,
    process: u64,
}

impl Listener<'_> {
    /// Adds each of its bulletins to the session's commands.
    pub async fn keep_informed(&self, commands: mpsc::WeakUnboundedSender<Command>) -> Infallible {
        let (mut posted, mut sent) = (self.bulletins.posted.subscribe(), None);
        loop {
            let own = {
                let posted = posted.borrow_and_update();
                posted.for_some.get(&self.process).or(posted.for_all.as_ref()).cloned()
            };
            if own != std::mem::replace(&mut sent, own.clone())
                && let Some((commands, own)) = commands.upgrade().zip(own)
            {
                _ = commands.send(Command::Bulletin(own));
            }
            posted.changed().await.expect("the sender outlives its listeners");
        }
    }

    /// Keeps a report if it is an answer, and otherwise gives it back.
    pub fn sift(&self, report: Report) -> Option<Report> {
        let Report::Answer(answer) = report else { return Some(report) };
        self.bulletins.state().listeners.entry(self.process).and_modify(|it| it.1 = answer);
        None
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        let listeners = &mut self.bulletins.state().listeners;
        listeners.entry(self.process).and_modify(|it| it.0 -= 1);
        if listeners[&self.process].0 == 0 {
            listeners.remove(&self.process);
        }
    }
}
