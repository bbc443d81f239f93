//! The log on a store in memory, which can be slow, lose objects or refuse to remove them.

use std::collections::BTreeMap;

use rotamax_base::ErrorKind;
use rotamax_sources::ListedPage;

use super::*;
use crate::{
    etcd::{LEADER_KEY, STATE_PREFIX, put},
    testing::World,
};

const PAGE_NAMES: usize = 10;

struct Store {
    runtime: Arc<dyn Runtime>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    objects: BTreeMap<(String, String), Vec<u8>>,
    reads: u64,
    /// One read in this many is never answered.
    lost_read: Option<u64>,
    page_time: Duration,
    refuses_removals: bool,
    /// The bytes of the reads that are under way, and the most that there have been.
    reading_bytes: [usize; 2],
}

impl Store {
    fn new(world: &World) -> Arc<Self> {
        Arc::new(Self { runtime: world.runtime.clone(), contents: Mutex::default() })
    }

    fn with<T>(&self, work: impl FnOnce(&mut Contents) -> T) -> T {
        work(&mut self.contents.lock().unwrap())
    }

    fn count(&self, folder: &str) -> usize {
        self.with(|it| it.objects.keys().filter(|key| key.0 == folder).count())
    }

    fn log_of(self: &Arc<Self>, owner: LogOwner) -> RecordLog {
        RecordLog::new(self.clone(), self.runtime.clone(), LogSpacing::REAL, 3, owner)
    }

    fn log(self: &Arc<Self>, run: u8) -> RecordLog {
        self.log_of(LogOwner::Run(Digest::of(&[run])))
    }
}

#[async_trait]
impl RecordStore for Store {
    async fn read(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>> {
        let (found, is_lost) = self.with(|it| {
            it.reads += 1;
            let found = it.objects.get(&(folder.to_owned(), name.to_owned())).cloned();
            (found, it.lost_read.is_some_and(|every| it.reads.is_multiple_of(every)))
        });
        if is_lost {
            std::future::pending::<()>().await;
        }
        let bytes = found.as_ref().map_or(0, Vec::len);
        self.with(|Contents { reading_bytes: [now, most], .. }| {
            *now += bytes;
            *most = (*most).max(*now);
        });
        self.runtime.sleep(Duration::from_millis(1)).await;
        self.with(|it| it.reading_bytes[0] -= bytes);
        Ok(found)
    }

    async fn list(&self, folder: &str, after: &str, token: Option<String>) -> Result<ListedPage> {
        let after = token.as_deref().unwrap_or(after);
        let (objects, page_time) = self.with(|it| {
            let objects = it.objects.iter().filter(|(key, _)| key.0 == folder && *key.1 > *after);
            let objects = objects.map(|(key, bytes)| (key.1.clone(), bytes.len() as u64));
            (Vec::from_iter(objects.take(PAGE_NAMES)), it.page_time)
        });
        let token = objects.get(PAGE_NAMES - 1).map(|(name, _)| name.clone());
        self.runtime
            .sleep(if token.is_some() { page_time } else { Duration::from_millis(5) })
            .await;
        Ok(ListedPage { objects, token })
    }

    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let is_new =
            self.with(|it| !it.objects.contains_key(&(folder.to_owned(), name.to_owned())));
        if is_new {
            self.write(folder, name, bytes).await?;
        }
        Ok(is_new)
    }

    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.with(|it| it.objects.insert((folder.to_owned(), name.to_owned()), bytes));
        Ok(())
    }

    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()> {
        self.with(|it| match it.refuses_removals {
            true => Err(Error::bad_input("access denied")),
            false => {
                it.objects.retain(|key, _| key.0 != folder || !names.contains(&key.1));
                Ok(())
            }
        })
    }
}

async fn lead(log: &RecordLog) -> Result<()> {
    // The tests' random numbers are too small to tell leases apart, so their times differ.
    let lease = log.grant(log.objects.runtime.random()).await.ok();
    let then = vec![Operation::Put { key: LEADER_KEY.to_owned(), value: Vec::new(), lease }];
    log.transact(Transaction { when: Vec::new(), then }).await.map(drop)
}

/// Writes each of these keys in a transaction of its own.
async fn write(log: &RecordLog, keys: impl IntoIterator<Item = u32>, bytes: usize) -> Result<()> {
    for key in keys {
        let then = vec![put(format!("{STATE_PREFIX}{key:05}"), vec![0; bytes])];
        log.transact(Transaction { when: Vec::new(), then }).await?;
    }
    Ok(())
}

async fn keys(log: &RecordLog) -> Vec<u32> {
    let found = log.peek(STATE_PREFIX).await.unwrap();
    found.iter().map(|it| it.key[STATE_PREFIX.len()..].parse().unwrap()).collect()
}

#[test]
fn a_few_lost_reads_stop_neither_a_snapshot_nor_a_reader() {
    World::run(async |world| {
        let (store, all) = (Store::new(world), Vec::from_iter(0..250));
        let log = store.log(1);
        store.with(|it| it.lost_read = Some(40));
        lead(&log).await.unwrap();
        for &key in &all {
            write(&log, [key], 10).await.unwrap();
            world.runtime.sleep(Duration::from_millis(300)).await;
        }
        assert!(store.count(LOG_FOLDER) < 140, "no snapshot has been written");
        assert_eq!(keys(&store.log(1)).await, all);
    });
}

#[test]
fn a_long_log_with_slow_pages_is_read_and_then_trimmed() {
    World::run(async |world| {
        let store = Store::new(world);
        let log = store.log(1);
        store.with(|it| it.refuses_removals = true);
        lead(&log).await.unwrap();
        write(&log, 0..500, 10).await.unwrap();
        store.with(|it| (it.refuses_removals, it.page_time) = (false, Duration::from_millis(400)));
        let next = store.log(1);
        assert_eq!(keys(&next).await.len(), 500);
        write(&next, 500..520, 10).await.unwrap();
        world.runtime.sleep(Duration::from_secs(60)).await;
        assert!(store.count(LOG_FOLDER) < 140);
    });
}

#[test]
fn large_changes_are_read_a_few_at_a_time() {
    World::run(async |world| {
        let store = Store::new(world);
        let (log, bytes) = (store.log(1), 400 << 10);
        lead(&log).await.unwrap();
        // They are out of order, and some replace others.
        write(&log, (0..45).map(|it| it * 7 % 30), bytes).await.unwrap();
        world.runtime.sleep(Duration::from_secs(60)).await;
        store.with(|it| it.reading_bytes[1] = 0);
        assert_eq!(keys(&store.log(1)).await, Vec::from_iter(0..30));
        assert!(store.with(|it| it.reading_bytes[1]) < 3 * bytes);
    });
}

#[test]
fn a_run_passes_over_a_late_entry_of_the_run_before_it() {
    World::run(async |world| {
        let store = Store::new(world);
        let (old, new) = (store.log(1), store.log(2));
        lead(&old).await.unwrap();
        write(&old, 0..30, 10).await.unwrap();
        store.with(|it| it.objects.clear());
        lead(&new).await.unwrap();
        assert_eq!(write(&old, [999], 10).await.unwrap_err().kind, ErrorKind::NeedsRecovery);
        // A transaction that meets it first has an unknown outcome, and is sent again.
        for key in 0..40 {
            if write(&new, [key], 10).await.is_err() {
                write(&new, [key], 10).await.unwrap();
            }
            assert_eq!(keys(&store.log(2)).await, Vec::from_iter(0..=key));
        }
    });
}

/// Returns the logs of two machines that have met in the store, the first of which leads.
async fn found(store: &Arc<Store>) -> [RecordLog; 2] {
    let logs = ["a", "b"].map(|host| store.log_of(LogOwner::Cluster(host.to_owned())));
    for log in &logs {
        lead(log).await.unwrap_err();
    }
    lead(&logs[0]).await.unwrap();
    logs
}

#[test]
fn a_cluster_is_founded_only_while_two_machines_write_to_its_state() {
    World::run(async |world| {
        let store = Store::new(world);
        let log = |host: &str| store.log_of(LogOwner::Cluster(host.to_owned()));
        lead(&log("a former name")).await.unwrap_err();
        let of_one_machine = [log("a"), log("a")];
        for turn in 0..6 {
            let error = lead(&of_one_machine[turn % 2]).await.unwrap_err();
            assert!(error.message.contains("see that it is mounted"), "{error}");
        }
        assert_eq!(store.count(LOG_FOLDER), 0);
        found(&store).await;
        lead(&log("c")).await.unwrap();

        store.with(|it| it.objects.clear());
        let survivor = log("a");
        survivor.peek(LEADER_KEY).await.unwrap_err();
        survivor.vouch_for_store();
        lead(&survivor).await.unwrap();
    });
}

#[test]
fn a_log_that_goes_back_stops_its_leader_and_can_be_read_beyond_the_gap() {
    World::run(async |world| {
        let store = Store::new(world);
        let [first, second] = found(&store).await;
        write(&first, 0..5, 10).await.unwrap();
        world.runtime.sleep(FRESH_TIMES[0]).await;
        assert_eq!(keys(&second).await.len(), 5);
        let copy = store.with(|it| it.objects.clone());
        write(&first, 5..10, 10).await.unwrap();
        store.with(|it| it.objects = copy);
        assert_eq!(write(&first, [10], 10).await.unwrap_err().kind, ErrorKind::NeedsRecovery);
        // It may also be that only this machine has lost sight of the state.
        lead(&first).await.unwrap_err();
        lead(&second).await.unwrap_err();
        lead(&first).await.unwrap();
        write(&first, [11], 10).await.unwrap();
        world.runtime.sleep(FRESH_TIMES[0]).await;
        assert_eq!(keys(&second).await, [10, 11]);
    });
}
