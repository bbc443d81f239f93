//! Finds the end of the log, and appends to it.
//!
//! A store lets only one writer create each name, so the entries form one history. But old entries are
//! removed. A writer that was paused can then create a number again, and such a *stray* entry is no part
//! of the history. The last `kept_entries` are never removed, so a number that has been used before is
//! always that far behind the newest. An entry is therefore believed only if a listing that was made
//! **afterwards** shows that it is not. No clock is involved.
//!
//! A late write of an earlier run in the same place may have any number. It names that run, so everybody
//! passes over it, and its number stays unused.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_runtime::Operation;

use super::{
    LogEntry,
    objects::{LOG, Objects, name_of},
};

/// How often a reader tries to catch up with a log that keeps running away from it.
const MOST_READS: u32 = 4;

/// The latest entry that this process knows to be part of the history.
pub(super) struct Tail {
    kept_entries: u64,
    run: Option<Digest>,
    pub entry: Arc<LogEntry>,
    /// When it was last seen to be the newest.
    pub checked_at: Option<Duration>,
    /// Whether the entry is the first, or was seen beside the one before it. If not, the store is empty or has lost
    /// entries.
    pub is_rooted: bool,
    /// The numbers that are known to be taken by another run's entries.
    foreign: BTreeSet<u64>,
}

impl Tail {
    pub fn new(kept_entries: u64, run: Option<Digest>) -> Self {
        let (entry, foreign) = Default::default();
        Self { kept_entries, run, entry, checked_at: None, is_rooted: false, foreign }
    }

    /// Moves on to an entry that was the newest at some time during the call. It takes one request if
    /// nothing has changed, and otherwise three.
    pub async fn catch_up(&mut self, objects: &Objects) -> Result<()> {
        let mut newest = self.numbers(objects, self.entry.number).await?.pop().unwrap_or(0);
        if newest < self.entry.number {
            tracing::warn!("the records' log has been emptied, or has gone back");
            self.forget();
            newest = self.numbers(objects, 0).await?.pop().unwrap_or(0);
        }
        let mut reads = 0..MOST_READS;
        while newest > self.entry.number {
            reads
                .next()
                .ok_or_else(|| Error::unavailable("the records change too fast to read"))?;
            let number = newest;
            let entry = objects.read::<LogEntry>(LOG, &name_of(number)).await?;
            if entry.as_ref().is_some_and(|it| it.is_foreign_to(self.run)) {
                self.foreign.insert(number);
                newest = self.numbers(objects, self.entry.number).await?.pop().unwrap_or(0);
                continue;
            }
            let numbers = self.numbers(objects, number - 1).await?;
            newest = numbers.last().map_or(number, |&last| last.max(number));
            if let Some(entry) = entry.filter(|_| newest < number + self.kept_entries) {
                if entry.number != number {
                    return Err(Error::bad_input(format!(
                        "{LOG}/{} is misplaced",
                        name_of(number)
                    )));
                }
                self.is_rooted = number == 1 || numbers.first() == Some(&(number - 1));
                self.entry = Arc::new(entry);
                break;
            }
        }
        self.checked_at = Some(objects.runtime.now());
        Ok(())
    }

    /// Appends an entry with these operations, and returns false if another has its number. After an error it may
    /// be part of the history or not. That has the kind `NeedsRecovery` if the log has gone back.
    pub async fn append(&mut self, objects: &Objects, operations: &[Operation]) -> Result<bool> {
        let before = self.entry.number;
        let number = (before + 1..).find(|it| !self.foreign.contains(it)).expect("few are taken");
        let entry = self.entry.next(number, objects.runtime.random(), self.run, operations);
        self.checked_at = None;
        if !objects.create(LOG, &name_of(number), &entry).await? {
            return Ok(false);
        }
        let numbers = self.numbers(objects, before).await?;
        if numbers.last().is_some_and(|&it| it >= number + self.kept_entries) {
            return Err(Error::unavailable("the records' log has moved on during a transaction"));
        }
        if !numbers.contains(&number) || (before > 0 && numbers[0] != before) {
            self.forget();
            let why =
                format!("the state has been emptied or has gone back: it lacks entry {before}");
            return Err(Error::new(ErrorKind::NeedsRecovery, why));
        }
        // What lies beyond a gap does not follow this entry, and yet every reader takes it for the end.
        let own = (number..).filter(|it| !self.foreign.contains(it));
        if !numbers.iter().filter(|&&it| it >= number).zip(own).all(|(&listed, own)| listed == own)
        {
            return Err(Error::unavailable("the records' log has a gap after this transaction"));
        }
        (self.entry, self.is_rooted) = (Arc::new(entry), true);
        if numbers.last() == Some(&number) {
            self.checked_at = Some(objects.runtime.now());
        }
        Ok(true)
    }

    fn forget(&mut self) {
        *self = Self::new(self.kept_entries, self.run);
    }

    /// Returns the log's numbers from `first` on, without those that are known to be another run's.
    async fn numbers(&self, objects: &Objects, first: u64) -> Result<Vec<u64>> {
        let mut numbers = objects.numbers(LOG, first).await?;
        numbers.retain(|it| !self.foreign.contains(it));
        Ok(numbers)
    }
}
