//! Reads the keys that entries do not repeat, and writes snapshots so that old entries can go.
//!
//! No process keeps those keys in memory. A reader takes the latest snapshot a page at a time, and lays
//! the changes of the later entries over it.

use std::collections::{BTreeMap, VecDeque};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{
    LogEntry, LogSpacing,
    objects::{LOG, Objects, SNAPSHOTS, name_of},
};

const ENTRIES_READ_AT_ONCE: usize = 16;

type Page = BTreeMap<String, Vec<u8>>;

/// Says that a snapshot's pages have all been written.
#[derive(Default, Serialize, Deserialize)]
struct Snapshot {
    /// The `id` of the last entry that it includes, whose number is the snapshot's name.
    entry: u64,
    /// The first key of each page.
    pages: Vec<String>,
}

fn page_name(snapshot: u64, page: usize) -> String {
    format!("{}.{page}", name_of(snapshot))
}

/// The keys under some prefixes as they were after one entry, in order.
pub(super) struct KeyReader<'a> {
    objects: &'a Objects,
    prefixes: &'a [&'a str],
    /// The number of the snapshot that it starts from, or 0.
    snapshot: u64,
    /// The pages that are left, each with its index and first key.
    pages: VecDeque<(usize, String)>,
    changes: BTreeMap<String, Option<Vec<u8>>>,
}

impl<'a> KeyReader<'a> {
    /// `last` must be known to be part of the log. The chain of ids then shows that the others are too.
    pub async fn open(
        objects: &'a Objects,
        last: &LogEntry,
        prefixes: &'a [&'a str],
    ) -> Result<Self> {
        let snapshots = objects.numbers(SNAPSHOTS, 0).await?;
        let snapshot = snapshots.into_iter().rfind(|&it| it <= last.number).unwrap_or(0);
        let Snapshot { entry: mut id, pages } = match snapshot {
            0 => Snapshot::default(),
            _ => objects.expect(SNAPSHOTS, &name_of(snapshot)).await?,
        };
        let pages = pages.into_iter().enumerate().collect();
        let mut reader = Self { objects, prefixes, snapshot, pages, changes: BTreeMap::new() };
        let read = |number| async move { objects.expect::<LogEntry>(LOG, &name_of(number)).await };
        let mut entries =
            stream::iter(snapshot + 1..=last.number).map(read).buffered(ENTRIES_READ_AT_ONCE);
        let broken = || Error::unavailable("the records' log has changed while it was read");
        while let Some(mut entry) = entries.try_next().await? {
            if std::mem::replace(&mut id, entry.id) != entry.parent {
                return Err(broken());
            }
            entry.changes.retain(|(key, _)| reader.wants(key));
            reader.changes.extend(entry.changes);
        }
        if id == last.id { Ok(reader) } else { Err(broken()) }
    }

    fn wants(&self, key: &str) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Returns the next keys, which may be none, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Page>> {
        let stored = self.pages.pop_front();
        if stored.is_none() && self.changes.is_empty() {
            return Ok(None);
        }
        let end = self.pages.front().map(|(_, first)| first.as_str());
        let mut page = Page::new();
        if let Some((index, first)) = stored {
            let begins_within = |it: &&str| **it >= *first && end.is_none_or(|end| *it < end);
            if self.wants(&first) || self.prefixes.iter().any(begins_within) {
                page = self.objects.expect(SNAPSHOTS, &page_name(self.snapshot, index)).await?;
                page.retain(|key, _| self.wants(key));
            }
        }
        let later = end.map(|end| self.changes.split_off(end)).unwrap_or_default();
        for (key, value) in std::mem::replace(&mut self.changes, later) {
            match value {
                Some(value) => page.insert(key, value),
                None => page.remove(&key),
            };
        }
        Ok(Some(page))
    }
}

/// Writes a snapshot up to `last`, and removes what the snapshot before it has made needless. Readers that
/// have begun with that one can go on. Only the writer of `last` may call it.
pub(super) async fn compact(objects: &Objects, last: &LogEntry, spacing: LogSpacing) -> Result<()> {
    let mut reader = KeyReader::open(objects, last, &[""]).await?;
    let previous = reader.snapshot;
    if previous + spacing.kept_entries > last.number {
        return Ok(());
    }
    let mut snapshot = Snapshot { entry: last.id, pages: Vec::new() };
    let (mut page, mut bytes) = (Page::new(), 0);
    while let Some(keys) = reader.next_page().await? {
        for (key, value) in keys {
            bytes += key.len() + value.len();
            page.insert(key, value);
            if bytes >= spacing.page_bytes {
                snapshot.add(objects, last.number, std::mem::take(&mut page)).await?;
                bytes = 0;
            }
        }
    }
    snapshot.add(objects, last.number, page).await?;
    objects.write(SNAPSHOTS, &name_of(last.number), &snapshot).await?;
    for folder in [LOG, SNAPSHOTS] {
        let mut names = objects.list(folder, "").await?;
        let is_numbered = |name: &str| name.split('.').all(|it| it.parse::<u64>().is_ok());
        names.retain(|name| is_numbered(name) && *name < name_of(previous));
        objects.delete(folder, &names).await?;
    }
    Ok(())
}

impl Snapshot {
    async fn add(&mut self, objects: &Objects, number: u64, page: Page) -> Result<()> {
        let Some(first) = page.keys().next() else { return Ok(()) };
        objects.write(SNAPSHOTS, &page_name(number, self.pages.len()), &page).await?;
        self.pages.push(first.clone());
        Ok(())
    }
}
