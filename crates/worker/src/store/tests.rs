//! Tests the store alone, on a disk in memory whose power can be cut.

use std::{pin::pin, time::Duration};

use futures::{FutureExt, future::join_all};
use rotamax_wire::{Defect, Object, Pin, Report};

use super::*;
use crate::testing::{FakeRuntime, MemoryDisk};

/// Each test object is this long, and takes `COPY_BYTES` with its checksums.
const OBJECT_BYTES: usize = 5000;
const COPY_BYTES: u64 = 5008;

fn content(id: u8) -> Vec<u8> {
    vec![id; OBJECT_BYTES]
}

fn digest(id: u8) -> Digest {
    Digest::of(&content(id))
}

fn batch(ids: &[u8]) -> Batch {
    Batch {
        objects: ids.iter().map(|&id| Object::of(&content(id))).collect(),
        bytes: Arc::new(ids.iter().copied().flat_map(content).collect()),
        is_trusted: false,
        durability: Durability::Fsynced,
        pin: Pin::None,
    }
}

/// A store with room for four copies.
struct Bench {
    runtime: Arc<FakeRuntime>,
    disk: MemoryDisk,
    store: Arc<ObjectStore>,
}

impl Bench {
    fn new() -> Self {
        Self::open(Arc::default(), MemoryDisk::default())
    }

    fn open(runtime: Arc<FakeRuntime>, disk: MemoryDisk) -> Self {
        let timeouts = Timeouts::default();
        let store = ObjectStore::open(
            runtime.clone(),
            timeouts,
            Arc::new(disk.clone()),
            4 * COPY_BYTES,
            1000,
        );
        Self { runtime, disk, store: store.unwrap() }
    }

    fn restart(self) -> Self {
        Self::open(self.runtime, self.disk)
    }

    fn lose_power(self) -> Self {
        let removed = std::mem::take(&mut self.disk.names().removed);
        self.disk.names().present.extend(removed);
        self.restart()
    }

    /// Writes batches that all arrive before any thread starts.
    fn write_together(&self, batches: Vec<Batch>) -> Vec<Result<()>> {
        let mut writes = pin!(join_all(batches.into_iter().map(|it| self.store.write_batch(it))));
        assert!(writes.as_mut().now_or_never().is_none());
        self.runtime.run_threads();
        writes.now_or_never().expect("every batch has been answered")
    }

    fn write(&self, ids: &[u8]) -> Result<(), ErrorKind> {
        self.write_together(vec![batch(ids)]).remove(0).map_err(|error| error.kind)
    }

    fn file(&self, id: u8) -> CopyFile {
        self.store.inventory().find(digest(id)).unwrap()
    }

    fn remove(&self, ids: &[u8]) {
        self.store.remove(&Vec::from_iter(ids.iter().map(|&id| self.file(id).copy.number)));
        self.runtime.run_threads();
    }

    /// The objects that the store has. Each must be sound.
    fn ids(&self) -> Vec<u8> {
        let ids = Vec::from_iter((1..10).filter(|&id| self.store.find(digest(id)).is_some()));
        ids.iter().for_each(|&id| self.store.reader(digest(id)).unwrap().verify().unwrap());
        ids
    }

    /// Whether the pack of `neighbour` still holds the bytes of `id`.
    fn pack_holds(&self, neighbour: u8, id: u8) -> bool {
        let pack = self.disk.file(&self.file(neighbour).name()).unwrap();
        pack.lock().unwrap().windows(100).any(|bytes| bytes == [id; 100])
    }
}

#[test]
fn waiting_batches_share_a_pack_and_a_bad_one_fails_alone() {
    let bench = Bench::new();
    let garbled = Batch { bytes: Arc::new(content(9)), ..batch(&[3]) };
    let scratch = Batch { durability: Durability::Scratch, ..batch(&[8]) };
    let batches = vec![batch(&[1, 2]), garbled, scratch, batch(&[4, 5, 6]), batch(&[7])];
    let results = bench.write_together(batches).into_iter();
    let errors = Vec::from_iter(results.map(|result| result.err().map(|error| error.kind)));
    assert_eq!(errors, [None, Some(ErrorKind::Damaged), None, Some(ErrorKind::NoCapacity), None]);
    assert!(bench.pack_holds(1, 7) && !bench.pack_holds(1, 8));
    assert_eq!(bench.ids(), [1, 2, 7, 8]);
    assert_eq!(bench.lose_power().ids(), [1, 2, 7]);
}

#[test]
fn removing_part_of_a_pack_frees_its_disk_for_good() {
    let bench = Bench::new();
    bench.write(&[1, 2, 3, 4]).unwrap();
    let reader = bench.store.reader(digest(3)).unwrap();
    bench.remove(&[1, 3, 4]);
    assert!([1, 3, 4].iter().all(|&id| !bench.pack_holds(2, id)));
    assert_eq!(reader.verify().unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(bench.store.damaged_copies(), 0);

    let bench = bench.lose_power();
    assert_eq!(bench.ids(), [2]);
    bench.write(&[5, 6, 7]).unwrap();
    assert_eq!(bench.write(&[8]), Err(ErrorKind::NoCapacity));
    bench.remove(&[2, 5, 6, 7]);
    bench.write(&[1, 2, 3, 4]).unwrap();
}

#[test]
fn garbage_keeps_its_bytes_and_counts_until_its_removal_is_durable() {
    let begin = || {
        let bench = Bench::new();
        bench.write(&[1, 2, 3, 4]).unwrap();
        bench.disk.names().sync_fails = true;
        bench.remove(&[2]);
        bench.disk.names().sync_fails = false;
        assert_eq!(bench.write(&[5]), Err(ErrorKind::NoCapacity));
        bench
    };
    assert_eq!(begin().lose_power().ids(), [1, 2, 3, 4]);

    let retried = begin();
    retried.store.trim_packs();
    for bench in [retried, begin().restart()] {
        assert!(!bench.pack_holds(1, 2));
        bench.write(&[5]).unwrap();
        assert_eq!(bench.lose_power().ids(), [1, 3, 4, 5]);
    }
}

#[test]
fn a_failed_write_gives_its_disk_back() {
    let bench = Bench::new();
    bench.disk.names().sync_fails = true;
    assert_eq!(bench.write(&[1, 2, 3]), Err(ErrorKind::Io));
    bench.disk.names().sync_fails = false;
    bench.write(&[4, 5, 6, 7]).unwrap();
    assert_eq!(bench.ids(), [4, 5, 6, 7]);
}

#[test]
fn damage_to_one_copy_has_the_rest_of_its_pack_checked() {
    let bench = Bench::new();
    bench.write(&[1, 2, 3, 4]).unwrap();
    let (reports, mut sent) = Reports::channel();
    bench.store.report_to(reports);
    let damaged = [1, 3].map(|id| bench.file(id));
    for file in damaged {
        bench.disk.file(&file.name()).unwrap().lock().unwrap()[file.offset as usize] ^= 1;
    }
    let error = bench.store.reader(digest(1)).unwrap().read_at(0, &mut [0]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Damaged);
    assert_eq!(set_aside(&mut sent), damaged.map(|file| (file.copy, Defect::Damaged)));
    assert_eq!(bench.ids(), [2, 4]);
    bench.store.remove(&damaged.map(|file| file.copy.number));
    bench.runtime.run_threads();
    assert_eq!(bench.lose_power().ids(), [2, 4]);
}

fn set_aside(sent: &mut crate::reports::Unsent) -> Vec<(StoredCopy, Defect)> {
    let copy = |report| match report {
        Report::SetAside(copy, defect) => Some((copy, defect)),
        _ => None,
    };
    std::iter::from_fn(|| sent.try_next()).filter_map(copy).collect()
}

#[test]
fn a_copy_that_fails_in_any_way_keeps_its_file_and_is_served_again_once_it_reads_well() {
    // Each fault is ended by applying it again.
    type Toggle = fn(&MemoryDisk, &str);
    let faults: [(Toggle, Defect); 4] = [
        (|disk, _| disk.names().reads_fail ^= true, Defect::Unreadable),
        (|disk, name| disk.file(name).unwrap().lock().unwrap()[0] ^= 1, Defect::Damaged),
        (
            |disk, name| {
                let (mut names, away) = (disk.names(), "away".to_owned());
                let [from, to] = match names.present.contains_key(name) {
                    true => [name.to_owned(), away],
                    false => [away, name.to_owned()],
                };
                let file = names.present.remove(&from).unwrap();
                names.present.insert(to, file);
            },
            Defect::Damaged,
        ),
        (
            |disk, _| {
                let names = &mut *disk.names();
                std::mem::swap(&mut names.present, &mut names.removed);
                names.sync_fails ^= true;
            },
            Defect::Unreadable,
        ),
    ];
    for (fault, defect) in faults {
        let bench = Bench::new();
        bench.store.join_cluster(7).unwrap();
        bench.write(&[1, 2, 3]).unwrap();
        let file = bench.file(1);
        fault(&bench.disk, &file.name());
        bench.store.reader(digest(1)).and_then(|reader| reader.verify()).unwrap_err();
        bench.store.retry(file);
        assert_eq!(bench.store.find(digest(1)), None);
        // A later session hears of it too.
        let (reports, mut sent) = Reports::channel();
        bench.store.report_to(reports);
        assert_eq!(set_aside(&mut sent), [(file.copy, defect)]);

        fault(&bench.disk, &file.name());
        bench.remove(&[2]);
        let due = bench.store.inventory().due_for_retry(Duration::from_secs(1), Duration::ZERO);
        due.into_iter().for_each(|file| bench.store.retry(file));
        assert!(matches!(sent.try_next(), Some(Report::Readable(copy)) if copy == file.copy));
        assert_eq!(bench.ids(), [1, 3]);
    }
}

#[test]
fn a_copy_stays_set_aside_through_a_restart_and_leaves_nothing_behind() {
    for heals in [false, true] {
        let bench = Bench::new();
        bench.write(&[1, 2]).unwrap();
        let file = bench.file(1);
        let flip = |disk: &MemoryDisk| disk.file(&file.name()).unwrap().lock().unwrap()[0] ^= 1;
        flip(&bench.disk);
        bench.store.reader(digest(1)).unwrap().verify().unwrap_err();
        let bench = bench.lose_power();
        assert_eq!(bench.ids(), [2]);
        if heals {
            flip(&bench.disk);
            bench.store.retry(file);
        } else {
            bench.store.remove(&[file.copy.number]);
            bench.runtime.run_threads();
        }
        assert_eq!(bench.disk.names().present.len(), 1 + usize::from(heals));
        assert_eq!(bench.restart().ids().contains(&1), heals);
    }
}

#[test]
fn a_removal_that_fails_is_tried_again_only_when_the_leader_asks_again() {
    let bench = Bench::new();
    bench.write(&[1, 2, 3, 4]).unwrap();
    let file = bench.file(2);
    bench.disk.names().removals_fail = true;
    bench.remove(&[2]);
    bench.disk.names().removals_fail = false;
    bench.store.finish_removals();
    assert_eq!(bench.write(&[5]), Err(ErrorKind::NoCapacity));
    bench.store.retry(file);
    assert_eq!(bench.ids(), [1, 2, 3, 4]);
    bench.remove(&[2]);
    bench.write(&[5]).unwrap();
}

#[test]
fn a_pack_that_was_cut_short_keeps_only_its_whole_copies() {
    let bench = Bench::new();
    bench.write(&[1, 2, 3]).unwrap();
    let pack = bench.disk.file(&bench.file(1).name()).unwrap();
    pack.lock().unwrap().truncate(2 * COPY_BYTES as usize - 1);
    let bench = bench.restart();
    assert_eq!(bench.ids(), [1]);
    bench.write(&[4, 5, 6]).unwrap();
}

#[test]
fn a_file_system_without_packs_gets_a_file_for_each_object() {
    let bench = Bench::new();
    bench.disk.names().lacks_packs = true;
    bench.write(&[1, 2]).unwrap();
    assert!(!bench.pack_holds(1, 2));
    assert_eq!(bench.restart().ids(), [1, 2]);
}

#[test]
fn a_scratch_copy_stays_in_memory_until_a_task_wants_that() {
    let (bench, memory) = (Bench::new(), Arc::new(crate::memory::Memory::new(256 << 20)));
    memory.set_spiller(Arc::downgrade(&bench.store) as _);
    let keep = |id| {
        let bytes = Unwritten { bytes: content(id), _permit: memory.spillable_permit(40 << 20)? };
        bench.store.keep_in_memory(Object::of(&bytes), Arc::new(bytes), Pin::None).ok()
    };
    assert_eq!([1, 2, 3, 4, 5].map(|id| keep(id).is_some()), [true, true, true, true, false]);
    let written = || [1, 2, 3].map(|id| bench.disk.file(&bench.file(id).name()).is_ok());
    assert_eq!(bench.write(&[5]), Err(ErrorKind::NoCapacity));
    bench.remove(&[4]);
    assert_eq!((bench.write(&[5]), written()), (Ok(()), [false; 3]));

    let growing = memory.try_permit(130 << 20).unwrap();
    assert_eq!(written(), [true, false, false]);
    let mut waiting = pin!(memory.permit(80 << 20));
    assert!(waiting.as_mut().now_or_never().is_none());
    bench.runtime.run_threads();
    assert!(waiting.now_or_never().is_some_and(|it| it.is_ok()));
    assert_eq!((written(), bench.ids()), ([true; 3], vec![1, 2, 3, 5]));
    drop(growing);
}

#[test]
fn originals_take_only_the_room_that_no_copy_needs() {
    let Bench { store, .. } = Bench::new();
    (1..=5).for_each(|id| store.keep_original(digest(id), &content(id)));
    let kept = || (1..=5).filter(|&id| store.read_original(digest(id)).is_some()).count();
    assert_eq!(kept(), 4);
    let copy = Writer::create(&store, Object::of(&content(9)), Durability::Fsynced, Pin::None);
    assert!(copy.is_ok());
    assert_eq!(kept(), 0);
}

#[test]
fn originals_go_once_none_in_their_file_is_wanted() {
    let Bench { store, .. } = Bench::new();
    for id in [1, 2] {
        store.keep_original(digest(id), &content(id));
        store.settle_originals(|it| *it == digest(id));
    }
    let read = |id| store.read_original(digest(id)).map(|it| it.to_vec());
    assert_eq!([1, 2].map(read), [None, Some(content(2))]);
}
