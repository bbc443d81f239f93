//! Writes snapshots of the keys that entries do not repeat, so that old entries can go.

use rotamax_base::Result;

use super::{
    LogEntry, LogSpacing,
    objects::{LOG, Objects, SNAPSHOTS, name_of},
    reader::{KeyReader, Page, Snapshot, page_name},
};

/// Writes a snapshot up to `last`, and returns the number of the one before it. It writes none if that is too
/// recent. Only the writer of `last` may call it.
pub(super) async fn write_snapshot(
    objects: &Objects,
    last: &LogEntry,
    spacing: LogSpacing,
) -> Result<Option<u64>> {
    let mut reader = KeyReader::open(objects, spacing, last, &[""]).await?;
    if reader.snapshot + spacing.kept_entries > last.number {
        return Ok(None);
    }
    let mut snapshot = Snapshot { entry: last.id, pages: Vec::new() };
    let (mut page, mut bytes) = (Page::new(), 0);
    while let Some((key, value)) = reader.next().await? {
        bytes += key.len() + value.len();
        page.insert(key, value);
        if bytes >= spacing.page_bytes {
            add_page(objects, &mut snapshot, last.number, std::mem::take(&mut page)).await?;
            bytes = 0;
        }
    }
    add_page(objects, &mut snapshot, last.number, page).await?;
    objects.write(SNAPSHOTS, &name_of(last.number), &snapshot).await?;
    Ok(Some(reader.snapshot))
}

async fn add_page(
    objects: &Objects,
    snapshot: &mut Snapshot,
    number: u64,
    page: Page,
) -> Result<()> {
    let Some(first) = page.keys().next() else { return Ok(()) };
    objects.write(SNAPSHOTS, &page_name(number, snapshot.pages.len()), &page).await?;
    snapshot.pages.push(first.clone());
    Ok(())
}

/// Removes what the snapshot before the newest has made needless. Readers that have begun with that one can go on.
pub(super) async fn remove_before(objects: &Objects, previous: u64) -> Result<()> {
    let is_numbered = |name: &str| name.split('.').all(|it| it.parse::<u64>().is_ok());
    for folder in [LOG, SNAPSHOTS] {
        let names = objects.list(folder, "").await?;
        // The state has been emptied or has gone back meanwhile, and these are another history's.
        if !names.iter().any(|(name, _)| is_numbered(name) && *name > name_of(previous)) {
            return Ok(());
        }
        let names = names.into_iter().map(|(name, _)| name);
        let names = Vec::from_iter(names.filter(|it| is_numbered(it) && *it < name_of(previous)));
        objects.delete(folder, &names).await?;
    }
    Ok(())
}
