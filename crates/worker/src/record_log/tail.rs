//! Finds the end of the log, and appends to it.
//!
//! A store lets only one writer create each name, so the entries form one history. But old entries are
//! removed. A writer that was paused can then create a number again, and such a *stray* entry is no part
//! of the history. The last `kept_entries` are never removed, so a number that has been used before is
//! always that far behind the newest. An entry is therefore believed only if a listing that was made
//! **afterwards** shows that it is not. No clock is involved.

use std::{sync::Arc, time::Duration};

use rotamax_base::{Error, Result};

use super::{
    LogEntry,
    objects::{LOG, Objects, name_of},
};

/// How often a reader tries to catch up with a log that keeps running away from it.
const MOST_READS: u32 = 4;

/// The latest entry that this process knows to be part of the history.
pub(super) struct Tail {
    objects: Objects,
    kept_entries: u64,
    pub entry: Arc<LogEntry>,
    /// When it was last seen to be the newest.
    pub checked_at: Option<Duration>,
}

impl Tail {
    pub fn new(objects: Objects, kept_entries: u64) -> Self {
        Self { objects, kept_entries, entry: Arc::default(), checked_at: None }
    }

    /// Moves on to an entry that was the newest at some time during the call. It takes one request if
    /// nothing has changed, and otherwise three.
    pub async fn catch_up(&mut self) -> Result<()> {
        let mut newest = self.newest_from(self.entry.number).await?;
        if newest < self.entry.number {
            tracing::warn!("the records' log has been emptied, or has gone back");
            self.entry = Arc::default();
            newest = self.newest_from(0).await?;
        }
        let mut reads = 0..MOST_READS;
        while newest > self.entry.number {
            reads
                .next()
                .ok_or_else(|| Error::unavailable("the records change too fast to read"))?;
            let number = newest;
            let entry = self.objects.read::<LogEntry>(LOG, &name_of(number)).await?;
            newest = self.newest_from(number).await?.max(number);
            if let Some(entry) = entry.filter(|_| newest < number + self.kept_entries) {
                if entry.number != number {
                    return Err(Error::bad_input(format!(
                        "{LOG}/{} is misplaced",
                        name_of(number)
                    )));
                }
                self.entry = Arc::new(entry);
                break;
            }
        }
        self.checked_at = Some(self.objects.runtime.now());
        Ok(())
    }

    /// Appends the entry that follows [`Self::entry`], and returns false if another has its number. After
    /// an error it may be part of the history or not.
    pub async fn append(&mut self, entry: LogEntry) -> Result<bool> {
        let before = self.entry.number;
        assert_eq!((entry.number, entry.parent), (before + 1, self.entry.id));
        if !self.objects.create(LOG, &name_of(entry.number), &entry).await? {
            return Ok(false);
        }
        let numbers = self.objects.numbers(LOG, before).await?;
        let is_recent = numbers.last().is_some_and(|&it| it < entry.number + self.kept_entries);
        if !is_recent || (before > 0 && numbers[0] != before) {
            return Err(Error::unavailable("the records' log has moved on during a transaction"));
        }
        self.entry = Arc::new(entry);
        if numbers.last() == Some(&self.entry.number) {
            self.checked_at = Some(self.objects.runtime.now());
        }
        Ok(true)
    }

    /// Returns the highest number in the log, or 0 if that is below `first`.
    async fn newest_from(&self, first: u64) -> Result<u64> {
        Ok(self.objects.numbers(LOG, first).await?.pop().unwrap_or(0))
    }
}
