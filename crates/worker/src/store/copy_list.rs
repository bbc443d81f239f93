//! A list of copies that takes little memory, even while it is being reported to a leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::Digest;
use rotamax_wire::{COPIES_PER_REPORT, Durability, Object, Pin, Report, StoredCopy};

use super::CopyFile;
use crate::reports::Reports;

const RUN_LENGTH: u64 = COPIES_PER_REPORT as u64;

/// The copies whose numbers differ only in their last few bits.
#[derive(Clone, Default)]
struct Run {
    first_number: u64,
    /// They are in the order of their numbers.
    entries: Vec<Entry>,
    /// What copies share that were written together: their durability, their pin and their pack.
    origins: Vec<(Durability, Pin, Option<u64>)>,
}

/// A [`CopyFile`] in about half the memory.
#[derive(Clone, Copy)]
struct Entry {
    object: Object,
    offset: u64,
    /// Its number, counted from the run's first.
    step: u32,
    /// Its place in the run's `origins`.
    origin: u32,
}

impl Run {
    fn place_of(&self, number: u64) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&(number - self.first_number), |it| it.step.into())
    }

    fn file(&self, Entry { object, offset, step, origin }: Entry) -> CopyFile {
        let (durability, pin, pack) = self.origins[origin as usize];
        let number = self.first_number + u64::from(step);
        CopyFile { copy: StoredCopy { number, object, durability, pin }, pack, offset }
    }

    fn files(&self) -> impl Iterator<Item = CopyFile> {
        self.entries.iter().map(|&entry| self.file(entry))
    }

    /// Returns the copy that had the same number, if there was one.
    fn put(&mut self, CopyFile { copy, pack, offset }: CopyFile) -> Option<CopyFile> {
        let origin = (copy.durability, copy.pin, pack);
        let origin = self.origins.iter().rposition(|it| *it == origin).unwrap_or_else(|| {
            self.origins.push(origin);
            self.origins.len() - 1
        }) as u32;
        let step = (copy.number - self.first_number) as u32;
        let entry = Entry { object: copy.object, offset, step, origin };
        match self.place_of(copy.number) {
            Ok(place) => {
                let replaced = std::mem::replace(&mut self.entries[place], entry);
                Some(self.file(replaced))
            }
            Err(place) => {
                self.entries.insert(place, entry);
                None
            }
        }
    }

    /// Gives back the spare room, and the origins of the copies that have been removed.
    fn shrink(&mut self) {
        let mut shrunk = Self { first_number: self.first_number, ..Self::default() };
        shrunk.entries.reserve_exact(self.entries.len());
        self.files().for_each(|file| _ = shrunk.put(file));
        shrunk.origins.shrink_to_fit();
        *self = shrunk;
    }
}

/// Copies, which can be looked up by their numbers and by their hashes.
#[derive(Default)]
pub(super) struct CopyList {
    /// The runs by their first numbers. Copies are numbered as they are written, so most runs are full.
    runs: BTreeMap<u64, Arc<Run>>,
    /// The prefix of each copy's hash, and its number.
    by_hash: BTreeSet<(u64, u64)>,
}

fn run_of(number: u64) -> u64 {
    number - number % RUN_LENGTH
}

fn hash_entry(file: CopyFile) -> (u64, u64) {
    (file.copy.object.digest.prefix(), file.copy.number)
}

impl CopyList {
    /// Returns the list, and the copies that it leaves out because a later one has the same number. It
    /// leaves the fewest holes in the heap if `files` are in the order of their numbers.
    pub fn new(files: impl IntoIterator<Item = CopyFile>) -> (Self, Vec<CopyFile>) {
        let mut list = Self::default();
        let doubles = files.into_iter().filter_map(|file| list.put_in_run(file)).collect();
        for run in list.runs.values_mut().map(Arc::make_mut) {
            run.entries.shrink_to_fit();
            run.origins.shrink_to_fit();
        }
        // A set that is built at once has no spare room in it.
        list.by_hash = list.runs.values().flat_map(|run| run.files()).map(hash_entry).collect();
        (list, doubles)
    }

    fn put_in_run(&mut self, file: CopyFile) -> Option<CopyFile> {
        let first_number = run_of(file.copy.number);
        let empty = || Arc::new(Run { first_number, ..Run::default() });
        Arc::make_mut(self.runs.entry(first_number).or_insert_with(empty)).put(file)
    }

    pub fn insert(&mut self, file: CopyFile) {
        if let Some(replaced) = self.put_in_run(file) {
            self.by_hash.remove(&hash_entry(replaced));
        }
        self.by_hash.insert(hash_entry(file));
    }

    pub fn remove(&mut self, number: u64) -> Option<CopyFile> {
        let run = self.runs.get_mut(&run_of(number))?;
        let (place, run) = (run.place_of(number).ok()?, Arc::make_mut(run));
        let entry = run.entries.remove(place);
        let file = run.file(entry);
        if run.entries.is_empty() {
            self.runs.remove(&run_of(number));
        } else if 2 * run.entries.len() < run.entries.capacity() {
            run.shrink();
        }
        self.by_hash.remove(&hash_entry(file));
        Some(file)
    }

    pub fn len(&self) -> usize {
        self.by_hash.len()
    }

    pub fn get(&self, number: u64) -> Option<CopyFile> {
        let run = self.runs.get(&run_of(number))?;
        Some(run.file(run.entries[run.place_of(number).ok()?]))
    }

    /// The copies whose hashes are neither below the first of these nor above the second. Those of
    /// one object are in the order of their numbers.
    pub fn between(
        &self,
        [lowest, highest]: [Digest; 2],
    ) -> impl DoubleEndedIterator<Item = CopyFile> {
        let entries = self.by_hash.range((lowest.prefix(), 0)..=(highest.prefix(), u64::MAX));
        let files = entries.map(|&(_, number)| self.get(number).expect("it is in its run"));
        files.filter(move |file| (lowest..=highest).contains(&file.copy.object.digest))
    }

    /// Reports every copy that is in the list now, in the order of their numbers. The reports share
    /// the runs until they are sent, so a run is copied only if it changes in the meantime.
    pub fn report_to(&self, reports: &Reports) {
        let mut runs = self.runs.values().peekable();
        while runs.peek().is_some() {
            let mut count = 0;
            let mut fits = |run: &&Arc<Run>| {
                count += run.entries.len();
                count <= COPIES_PER_REPORT
            };
            let runs = Vec::from_iter(std::iter::from_fn(|| runs.next_if(&mut fits)).cloned());
            reports.send_later(move || {
                Report::Stored(runs.iter().flat_map(|run| run.files()).map(|it| it.copy).collect())
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(number: u64) -> CopyFile {
        let (object, durability) = (Object::of(&[number as u8]), Durability::Fsynced);
        let copy = StoredCopy { number, object, durability, pin: Pin::Upload(number / 3) };
        CopyFile { copy, pack: number.is_multiple_of(2).then_some(number / 50), offset: number }
    }

    #[test]
    fn the_reports_have_the_copies_as_they_were_whatever_changes_before_they_are_sent() {
        let numbers = Vec::from_iter((100..1000).chain((1000..90_000).step_by(300)));
        let (mut list, _) = CopyList::new(numbers.iter().rev().map(|&number| file(number)));
        let (reports, mut unsent) = Reports::channel();
        list.report_to(&reports);
        (0..500).for_each(|number| _ = list.remove(number));
        list.insert(file(1001));

        let mut reported = Vec::new();
        while let Some(Report::Stored(copies)) = unsent.try_next() {
            assert!((1..=COPIES_PER_REPORT).contains(&copies.len()));
            reported.extend(copies.iter().map(|copy| copy.number));
        }
        assert_eq!(reported, numbers);
        assert_eq!(list.len(), numbers.len() - 400 + 1);
        assert_eq!(list.get(499), None);
        assert!((500..=1001).all(|number| list.get(number) == Some(file(number))));
        let same = list.between([file(1001).copy.object.digest; 2]).map(|it| it.copy.number);
        assert_eq!(Vec::from_iter(same), [745, 1001]);
    }
}
