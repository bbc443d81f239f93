//! Reads the keys that entries do not repeat, in a fixed amount of memory.
//!
//! No process keeps those keys in memory. A reader takes the latest snapshot a page at a time, and lays the changes
//! of the later entries over it. If those are too many to hold, it reads the entries again for each range of keys.
//!
//! If the store has lost an entry, only the changes after that gap count. The records then fail their digest, as
//! damaged ones in etcd do, and are mended or recovered from their replicas in the same way.

use std::collections::{BTreeMap, VecDeque};

use futures::future::try_join_all;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{
    LogEntry, LogSpacing,
    objects::{LOG, Objects, SNAPSHOTS, name_of},
};

const ENTRIES_READ_AT_ONCE: usize = 16;
/// What a change takes in memory beside its key and its value.
const CHANGE_BYTES: usize = 128;

pub(super) type Page = BTreeMap<String, Vec<u8>>;

/// Says that a snapshot's pages have all been written.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Snapshot {
    /// The `id` of the last entry that it includes, whose number is the snapshot's name.
    pub entry: u64,
    /// The first key of each page.
    pub pages: Vec<String>,
}

pub(super) fn page_name(snapshot: u64, page: usize) -> String {
    format!("{}.{page}", name_of(snapshot))
}

/// The changes of the lowest keys from some key on, as many as fit.
#[derive(Default)]
struct Changes {
    values: BTreeMap<String, Option<Vec<u8>>>,
    bytes: usize,
    /// The first key that has been left out.
    end: Option<String>,
}

impl Changes {
    fn insert(&mut self, key: String, value: Option<Vec<u8>>, most_bytes: usize) {
        if self.end.as_ref().is_some_and(|end| key >= *end) {
            return;
        }
        let size = |key: usize, value: &Option<Vec<u8>>| {
            key + value.as_ref().map_or(0, Vec::len) + CHANGE_BYTES
        };
        let key_bytes = key.len();
        self.bytes += size(key_bytes, &value);
        self.bytes -= self.values.insert(key, value).map_or(0, |old| size(key_bytes, &old));
        while self.bytes > most_bytes && self.values.len() > 1 {
            let (key, value) = self.values.pop_last().expect("there are several");
            self.bytes -= size(key.len(), &value);
            self.end = Some(key);
        }
    }
}

/// The keys under some prefixes as they were after one entry, in order.
pub(super) struct KeyReader<'a> {
    objects: &'a Objects,
    spacing: LogSpacing,
    last: &'a LogEntry,
    prefixes: &'a [&'a str],
    /// The number of the snapshot that it starts from, or 0.
    pub snapshot: u64,
    /// The `id` of the entry that the first of `entries` follows.
    base: u64,
    /// The numbers and sizes of the entries whose changes count.
    entries: Vec<(u64, u64)>,
    /// The snapshot's pages that are left, each with its index and first key.
    pages: VecDeque<(usize, String)>,
    page: Page,
    changes: Changes,
}

impl<'a> KeyReader<'a> {
    /// `last` must be known to be part of the log. The chain of ids then shows that the others are too.
    pub async fn open(
        objects: &'a Objects,
        spacing: LogSpacing,
        last: &'a LogEntry,
        prefixes: &'a [&'a str],
    ) -> Result<Self> {
        let snapshots = objects.numbers(SNAPSHOTS, 0).await?;
        let snapshot = snapshots.into_iter().rfind(|&it| it <= last.number).unwrap_or(0);
        let Snapshot { entry: base, pages } = match snapshot {
            0 => Snapshot::default(),
            _ => objects.expect(SNAPSHOTS, &name_of(snapshot)).await?,
        };
        let mut entries = objects.sizes(LOG, snapshot + 1).await?;
        entries.retain(|&(number, _)| number <= last.number);
        let (pages, page, changes) =
            (pages.into_iter().enumerate().collect(), Page::new(), Changes::default());
        let mut reader = Self {
            objects,
            spacing,
            last,
            prefixes,
            snapshot,
            base,
            entries,
            pages,
            page,
            changes,
        };
        if let Some((first, parent)) = reader.read_changes("").await? {
            // Entries are removed on purpose only after a later snapshot has been written.
            if !objects.numbers(SNAPSHOTS, snapshot + 1).await?.is_empty() {
                return Err(changed());
            }
            tracing::warn!("the state has lost what came before entry {first} of the records' log");
            reader.entries.retain(|&(number, _)| number >= first);
            reader.base = parent;
            reader.pages.clear();
        }
        Ok(reader)
    }

    /// Reads the changes of the keys from `from` on. Returns the number and the parent of the last entry that does
    /// not follow the one before it, if there is such a gap.
    async fn read_changes(&mut self, from: &str) -> Result<Option<(u64, u64)>> {
        let (mut id, mut gap, mut changes) = (self.base, None, Changes::default());
        let mut rest = &self.entries[..];
        while !rest.is_empty() {
            let sums = rest.iter().take(ENTRIES_READ_AT_ONCE).scan(0, |sum, &(_, bytes)| {
                *sum += bytes as usize;
                Some(*sum)
            });
            let count = sums.take_while(|&sum| sum <= self.spacing.change_bytes / 4).count().max(1);
            let objects = self.objects;
            let read = |&(number, _): &(u64, u64)| async move {
                objects.expect::<LogEntry>(LOG, &name_of(number)).await
            };
            let reads =
                Vec::from_iter(rest.split_off(..count).expect("it is in range").iter().map(read));
            for entry in try_join_all(reads).await? {
                if entry.is_foreign_to(self.last.run()) {
                    continue;
                }
                if std::mem::replace(&mut id, entry.id) != entry.parent {
                    (gap, changes) = (Some((entry.number, entry.parent)), Changes::default());
                }
                for (key, value) in entry.changes {
                    if *key >= *from && self.wants(&key) {
                        changes.insert(key, value, self.spacing.change_bytes);
                    }
                }
            }
        }
        self.changes = changes;
        if id == self.last.id { Ok(gap) } else { Err(changed()) }
    }

    fn wants(&self, key: &str) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Returns the next key with its value, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<(String, Vec<u8>)>> {
        loop {
            self.fill_page().await?;
            if self.changes.values.is_empty()
                && let Some(from) = self.changes.end.take()
                && self.read_changes(&from).await?.is_some()
            {
                return Err(changed());
            }
            let stored = self.page.keys().next();
            match self.changes.values.first_entry() {
                Some(change) if stored.is_none_or(|stored| change.key() <= stored) => {
                    let (key, value) = change.remove_entry();
                    self.page.remove(&key);
                    if let Some(value) = value {
                        return Ok(Some((key, value)));
                    }
                }
                _ => return Ok(self.page.pop_first()),
            }
        }
    }

    /// Reads the next page that has a wanted key, once the last has been used up.
    async fn fill_page(&mut self) -> Result<()> {
        while self.page.is_empty()
            && let Some((index, first)) = self.pages.pop_front()
        {
            let end = self.pages.front().map(|(_, first)| first.as_str());
            let begins_within = |it: &&str| **it >= *first && end.is_none_or(|end| *it < end);
            if self.wants(&first) || self.prefixes.iter().any(begins_within) {
                let mut page: Page =
                    self.objects.expect(SNAPSHOTS, &page_name(self.snapshot, index)).await?;
                page.retain(|key, _| self.wants(key));
                self.page = page;
            }
        }
        Ok(())
    }
}

fn changed() -> Error {
    Error::unavailable("the records' log has changed while it was read")
}
