//! Keeps track of the copies on the node's disk, and of how much disk they take. It does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use rotamax_base::{ByteSize, Digest, Error, Result, job_memory::as_metadata};
use rotamax_wire::{Defect, Report, StoredCopy};

use super::{CopyFile, copy_list::CopyList};
use crate::reports::Reports;

const ALL_HASHES: [Digest; 2] = [Digest([0; 32]), Digest([u8::MAX; 32])];

/// The copies, the packs that some of them share, and the disk budget.
///
/// A write calls `reserve`, and then `add` or `release`. A removal calls `withdraw`, and then
/// `note_unlinked` once the name has gone. If that leaves garbage in a pack, `take_garbage` and
/// `note_trimmed` follow. Bytes count against the budget from the first of these steps to the last.
#[derive(Default)]
pub(super) struct Inventory {
    capacity_bytes: u64,
    /// The most copies that the node has memory to list.
    most_copies: u64,
    used_bytes: u64,
    next_number: u64,
    /// The copies that can be read.
    readable: CopyList,
    /// The copies that could not be read, by number. Their files are kept.
    set_aside: BTreeMap<u64, SetAside>,
    packs: BTreeMap<u64, Pack>,
    packs_with_garbage: BTreeSet<u64>,
    /// The leader hears of each change before the next is made, so it sees them in order.
    reports: Option<Reports>,
    /// The numbers of the copies that the leader wants to hear of again later.
    deferred: VecDeque<u64>,
}

struct SetAside {
    file: CopyFile,
    defect: Defect,
    since: Duration,
    tried_at: Duration,
}

#[derive(Default)]
struct Pack {
    file_bytes: u64,
    /// The numbers of its copies that can be read.
    readable: Vec<u64>,
    /// The others whose names are still on the disk, even if they have been withdrawn.
    unreadable: Vec<CopyFile>,
    /// The bytes of copies whose names have gone, but whose disk has not been given back.
    garbage_bytes: u64,
}

impl Pack {
    /// The copies whose names are on the disk.
    fn named(&self, list: &CopyList) -> impl Iterator<Item = CopyFile> {
        let readable = self.readable.iter().map(|&it| list.get(it).expect("it is in the list"));
        readable.chain(self.unreadable.iter().copied())
    }
}

/// The parts of a pack that no name refers to.
pub(super) struct Garbage {
    pack: u64,
    bytes: u64,
    /// One of the pack's remaining names.
    pub name: String,
    pub ranges: Vec<Range<u64>>,
}

impl Inventory {
    /// `found` are the copies on the disk, each with the size of its whole file. New copies are
    /// numbered from `first_number`.
    pub fn new(
        (capacity_bytes, most_copies): (u64, u64),
        first_number: u64,
        found: impl IntoIterator<Item = (CopyFile, u64)>,
    ) -> Self {
        let mut inventory =
            Self { capacity_bytes, most_copies, next_number: first_number, ..Self::default() };
        let note = |(file, file_bytes): (CopyFile, u64)| {
            inventory.used_bytes += file.copy.object.file_bytes();
            let pack = file.pack.map(|pack| inventory.packs.entry(pack).or_default());
            pack.into_iter().for_each(|pack| pack.file_bytes = file_bytes);
            file
        };
        // Only a damaged name can have the number of another.
        let (readable, doubles) = CopyList::new(found.into_iter().map(note));
        for file in readable.between(ALL_HASHES) {
            let pack = file.pack.and_then(|pack| inventory.packs.get_mut(&pack));
            pack.into_iter().for_each(|pack| pack.readable.push(file.copy.number));
        }
        for file in doubles {
            let pack = file.pack.and_then(|pack| inventory.packs.get_mut(&pack));
            pack.into_iter().for_each(|pack| pack.unreadable.push(file));
        }
        inventory.readable = readable;
        // The last process may have died between removing a name and trimming its pack.
        for (&number, pack) in &mut inventory.packs {
            pack.readable.shrink_to_fit();
            let named = pack.named(&inventory.readable);
            let named_bytes = named.map(|file| file.copy.object.file_bytes()).sum();
            pack.garbage_bytes = pack.file_bytes.saturating_sub(named_bytes);
            inventory.used_bytes += pack.garbage_bytes;
            inventory.packs_with_garbage.extend((pack.garbage_bytes > 0).then_some(number));
        }
        inventory
    }

    /// Reports every copy to a new session, and then every change as it happens.
    pub fn report_to(&mut self, reports: Reports) {
        self.readable.report_to(&reports);
        for SetAside { file, defect, .. } in self.set_aside.values() {
            reports.send(Report::Stored(vec![file.copy]));
            reports.send(Report::SetAside(file.copy, *defect));
        }
        reports.send(Report::InventoryDone);
        (self.reports, self.deferred) = (Some(reports), VecDeque::new());
    }

    pub fn defer(&mut self, numbers: Vec<u64>) {
        self.deferred.extend(numbers);
    }

    /// Reports what has become of the next `count` deferred copies.
    pub fn report_deferred(&mut self, count: u32) {
        let numbers =
            Vec::from_iter(self.deferred.drain(..self.deferred.len().min(count as usize)));
        let state = |number| match self.set_aside.get(&number) {
            Some(it) => Some((it.file.copy, Some(it.defect))),
            None => Some((self.get(number)?.copy, None)),
        };
        self.report(Report::Deferred(count, numbers.into_iter().filter_map(state).collect()));
    }

    pub fn files_between(&self, digests: [Digest; 2]) -> impl DoubleEndedIterator<Item = CopyFile> {
        self.readable.between(digests)
    }

    pub fn files(&self) -> impl Iterator<Item = CopyFile> {
        self.files_between(ALL_HASHES)
    }

    pub fn len(&self) -> usize {
        self.readable.len()
    }

    pub fn get(&self, number: u64) -> Option<CopyFile> {
        self.readable.get(number)
    }

    /// Returns the newest copy of an object, which is the one that the leader keeps if there are
    /// several.
    pub fn find(&self, digest: Digest) -> Option<CopyFile> {
        self.files_between([digest; 2]).next_back()
    }

    /// Returns the copies that can be read from this pack.
    pub fn files_in(&self, pack: u64) -> Vec<CopyFile> {
        let named = self.packs.get(&pack).into_iter().flat_map(|pack| &pack.readable);
        named.filter_map(|&number| self.get(number)).collect()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes)
    }

    pub fn raise_capacity(&mut self, bytes: u64) {
        self.capacity_bytes = self.capacity_bytes.max(bytes);
    }

    /// Sets `bytes` aside for `count` new copies, and returns the first of their numbers.
    pub fn reserve(&mut self, bytes: u64, count: usize) -> Result<u64> {
        if self.used_bytes.saturating_add(bytes) > self.capacity_bytes {
            let (bytes, capacity) = (ByteSize(bytes), ByteSize(self.capacity_bytes));
            return Err(Error::no_capacity(format!(
                "storing {bytes} more would exceed the node's --disk of {capacity}"
            )));
        }
        let copies = self.readable.len() + self.set_aside.len();
        if (copies + count) as u64 > self.most_copies {
            return Err(Error::no_capacity(format!(
                "the node has {copies} copies, and its --memory is too little to list more. Raise \
                 that, add nodes, or delete jobs"
            )));
        }
        self.used_bytes += bytes;
        self.next_number += count as u64;
        Ok(self.next_number - count as u64)
    }

    /// Gives back bytes that were reserved and not written.
    pub fn release(&mut self, bytes: u64) {
        self.used_bytes -= bytes;
    }

    /// Adds the copies in one new file, whose bytes were reserved, and tells the leader.
    pub fn add(&mut self, files: &[CopyFile]) {
        let file_bytes = files.last().map_or(0, |last| last.range().end);
        as_metadata(|| files.iter().for_each(|&file| self.insert(file, file_bytes)));
        self.report(Report::Stored(files.iter().map(|file| file.copy).collect()));
    }

    fn insert(&mut self, file: CopyFile, file_bytes: u64) {
        if let Some(pack) = file.pack {
            self.packs.entry(pack).or_default().file_bytes = file_bytes;
        }
        self.make_readable(file);
    }

    fn make_readable(&mut self, file: CopyFile) {
        as_metadata(|| {
            self.readable.insert(file);
            if let Some(pack) = file.pack.and_then(|pack| self.packs.get_mut(&pack)) {
                pack.unreadable.retain(|other| *other != file);
                pack.readable.push(file.copy.number);
            }
        })
    }

    fn take_readable(&mut self, number: u64) -> Option<CopyFile> {
        as_metadata(|| {
            let file = self.readable.remove(number)?;
            if let Some(pack) = file.pack.and_then(|pack| self.packs.get_mut(&pack)) {
                pack.readable.retain(|&other| other != number);
                pack.unreadable.push(file);
            }
            Some(file)
        })
    }

    /// Makes a copy unreadable, and returns it unless that had been done already.
    pub fn withdraw(&mut self, number: u64) -> Option<CopyFile> {
        self.take_readable(number).or_else(|| Some(self.set_aside.remove(&number)?.file))
    }

    /// Takes back a withdrawn copy whose name could not be removed, and tells the leader. It is set aside
    /// until it has been read.
    pub fn take_back(&mut self, file: CopyFile, now: Duration) {
        let defect = Defect::Unreadable;
        self.set_aside
            .insert(file.copy.number, SetAside { file, defect, since: now, tried_at: now });
        self.report(Report::RemovalFailed);
        self.report(Report::Stored(vec![file.copy]));
        self.report(Report::SetAside(file.copy, defect));
    }

    /// Withdraws a copy that the leader did not ask to remove, and tells it so.
    pub fn withdraw_lost(&mut self, copy: StoredCopy) -> bool {
        self.withdraw(copy.number).inspect(|_| self.report(Report::Lost(copy))).is_some()
    }

    /// Stops serving a copy, and tells the leader not to count it. Returns false if it had been set
    /// aside or withdrawn already.
    pub fn set_aside(&mut self, number: u64, defect: Defect, now: Duration) -> bool {
        let Some(file) = self.take_readable(number) else { return false };
        self.set_aside.insert(number, SetAside { file, defect, since: now, tried_at: now });
        self.report(Report::SetAside(file.copy, defect));
        true
    }

    /// Returns the copies that are set aside, and should be tried again. The pause between two tries
    /// doubles, up to `longest_pause`. The caller must pass each result to [`Self::note_retry`].
    pub fn due_for_retry(&self, now: Duration, longest_pause: Duration) -> Vec<CopyFile> {
        let is_due =
            |it: &&SetAside| now >= it.tried_at + longest_pause.min(it.tried_at - it.since);
        self.set_aside.values().filter(is_due).map(|it| it.file).collect()
    }

    /// Records another try of a copy that is set aside, and tells the leader of any change. Returns
    /// false if the copy has been withdrawn in the meantime.
    pub fn note_retry(
        &mut self,
        file: CopyFile,
        result: Result<(), Defect>,
        now: Duration,
    ) -> bool {
        let Some(entry) = self.set_aside.get_mut(&file.copy.number) else { return false };
        entry.tried_at = now;
        match result {
            Ok(()) => {
                self.set_aside.remove(&file.copy.number);
                self.make_readable(file);
                self.report(Report::Readable(file.copy));
            }
            Err(defect) if defect == entry.defect => {}
            Err(defect) => {
                entry.defect = defect;
                self.report(Report::SetAside(file.copy, defect));
            }
        }
        true
    }

    /// Records that the name of a withdrawn copy has been removed from the disk.
    pub fn note_unlinked(&mut self, file: &CopyFile) {
        let bytes = file.copy.object.file_bytes();
        let Some(number) = file.pack else { return self.release(bytes) };
        let pack = self.packs.get_mut(&number).expect("a pack is known while it has a name");
        pack.unreadable.retain(|other| other != file);
        pack.garbage_bytes += bytes;
        if pack.unreadable.is_empty() {
            pack.unreadable.shrink_to_fit();
        }
        if pack.readable.is_empty() && pack.unreadable.is_empty() {
            self.used_bytes -= pack.garbage_bytes;
            self.packs.remove(&number);
            self.packs_with_garbage.remove(&number);
        } else {
            self.packs_with_garbage.insert(number);
        }
    }

    /// Hands over all garbage in packs. The caller must pass each part to [`Self::note_trimmed`].
    pub fn take_garbage(&mut self) -> Vec<Garbage> {
        let garbage_of = |number| {
            let pack = self.packs.get_mut(&number).expect("a pack with garbage has a name");
            let mut named = Vec::from_iter(pack.named(&self.readable));
            named.sort_by_key(|file| (file.offset, file.copy.object.bytes));
            let ends = [0].into_iter().chain(named.iter().map(|file| file.range().end));
            let starts = named.iter().map(|file| file.offset).chain([pack.file_bytes]);
            let gaps = ends.zip(starts).map(|(end, next_start)| end..next_start);
            Garbage {
                pack: number,
                bytes: std::mem::take(&mut pack.garbage_bytes),
                name: named[0].name(),
                ranges: gaps.filter(|gap| !gap.is_empty()).collect(),
            }
        };
        std::mem::take(&mut self.packs_with_garbage).into_iter().map(garbage_of).collect()
    }

    /// Records an attempt to free some garbage. If it failed, the garbage still counts against the
    /// budget, and [`Self::take_garbage`] returns it again.
    pub fn note_trimmed(&mut self, garbage: &Garbage, was_freed: bool) {
        match self.packs.get_mut(&garbage.pack) {
            Some(pack) if !was_freed => {
                pack.garbage_bytes += garbage.bytes;
                self.packs_with_garbage.insert(garbage.pack);
            }
            _ => self.release(garbage.bytes),
        }
    }

    fn report(&self, report: Report) {
        if let Some(reports) = &self.reports {
            reports.send(report);
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::{Durability, Object, Pin};

    use super::*;

    #[test]
    fn no_more_copies_are_stored_than_there_is_memory_to_list() {
        let file = |number| {
            let (object, durability) = (Object::of(&[]), Durability::Fsynced);
            let copy = StoredCopy { number, object, durability, pin: Pin::None };
            (CopyFile { copy, pack: None, offset: 0 }, 0)
        };
        let mut inventory = Inventory::new((1 << 30, 3), 10, [0, 1].map(file));
        assert!(inventory.reserve(1, 2).unwrap_err().message.contains("--memory"));
        inventory.withdraw(0).unwrap();
        inventory.reserve(1, 2).unwrap();
    }
}
