//! Promise 3, as it can be seen in the sessions between the leader and its workers.
//!
//! A worker that has been fenced off computes the right bits, so no check of the bits can show that
//! its result was turned away. But each committed block names the fencing token under which it was
//! accepted, and a worker must have reported that block under that token before the leader released
//! it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_wire::{Command, FencingToken, Object, Outcome, Report, SavedBlock};

use super::CHECKER;
use crate::Trigger;

/// What the workers have reported under tokens that were live at the time.
#[derive(Default)]
pub(super) struct Writers {
    released: BTreeSet<FencingToken>,
    saved: BTreeMap<FencingToken, Vec<Object>>,
}

impl Writers {
    pub fn has_written(&self, block: &SavedBlock) -> bool {
        self.saved.get(&block.writer).is_some_and(|objects| objects.contains(&block.object))
    }
}

/// Notes a command that the leader is sending.
pub(super) fn see_command(command: Command) {
    CHECKER.with_borrow_mut(|checker| checker.plans.see_command(&command));
    if let Command::Release(token) = command {
        CHECKER.with_borrow_mut(|checker| checker.writers.released.insert(token));
    }
}

/// Notes a report that a worker is sending to the node `leader`.
pub(super) fn see_report(leader: usize, report: Report) {
    if let Report::News(token, news) = &report {
        CHECKER.with_borrow_mut(|checker| checker.plans.see_news(*token, news));
    }
    let (token, objects) = match report {
        Report::News(token, news) if !news.saved.is_empty() => {
            (token, news.saved.iter().map(|(_, result)| result.object).collect())
        }
        Report::News(token, news)
            if news.holdings.as_ref().is_some_and(|it| !it.saved.is_empty()) =>
        {
            (
                token,
                news.holdings.iter().flat_map(|it| &it.saved).map(|result| result.object).collect(),
            )
        }
        Report::Finished(token, Ok(Outcome::Combine(object))) => (token, vec![*object]),
        _ => return,
    };
    CHECKER.with_borrow_mut(|checker| {
        if !checker.writers.released.contains(&token) {
            checker.writers.saved.entry(token).or_default().extend(objects);
        }
    });
    Trigger::BeforeAccept.fire(leader);
}
