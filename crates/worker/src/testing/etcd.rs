//! An etcd in memory that always answers. Its leases last until they are revoked.

use std::{collections::BTreeMap, sync::Mutex};

use rotamax_base::Result;
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, Operation, Transaction, Verdict, async_trait,
};

#[derive(Default)]
pub struct FakeEtcd(Mutex<State>);

#[derive(Default)]
struct State {
    revision: u64,
    keys: BTreeMap<String, (KeyValue, Option<LeaseId>)>,
    /// Whether each lease, by its number, is still alive.
    leases: Vec<bool>,
}

impl State {
    fn holds(&self, compare: &Compare) -> bool {
        let get = |key| self.keys.get(key).map(|(found, _)| found);
        match compare {
            Compare::CreatedAt { key, revision } => {
                get(key).map_or(0, |it| it.created_at) == *revision
            }
            Compare::ValueBelow { key, value } => get(key).is_some_and(|it| it.value < *value),
            Compare::ValueAbove { key, value } => get(key).is_some_and(|it| it.value > *value),
        }
    }

    fn read(&self, prefix: &str) -> Vec<KeyValue> {
        let all = self.keys.values().map(|(found, _)| found);
        all.filter(|it| it.key.starts_with(prefix)).cloned().collect()
    }
}

#[async_trait]
impl Etcd for FakeEtcd {
    async fn transact(&self, transaction: Transaction) -> Result<Verdict> {
        let state = &mut *self.0.lock().unwrap();
        let applied = transaction.when.iter().all(|compare| state.holds(compare));
        state.revision += u64::from(applied);
        let mut read = Vec::new();
        for operation in transaction.then.into_iter().filter(|_| applied) {
            match operation {
                Operation::Put { key, value, lease } => {
                    let created_at =
                        state.keys.get(&key).map_or(state.revision, |it| it.0.created_at);
                    state.keys.insert(key.clone(), (KeyValue { key, value, created_at }, lease));
                }
                Operation::Delete { key } => drop(state.keys.remove(&key)),
                Operation::Read { prefix } => read.extend(state.read(&prefix)),
            }
        }
        Ok(Verdict { applied, revision: state.revision, read })
    }

    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        Ok(self.0.lock().unwrap().read(prefix))
    }

    async fn grant(&self, _ttl_seconds: u64) -> Result<LeaseId> {
        let leases = &mut self.0.lock().unwrap().leases;
        leases.push(true);
        Ok(leases.len() as LeaseId - 1)
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        Ok(self.0.lock().unwrap().leases[lease as usize])
    }

    async fn revoke(&self, lease: LeaseId) -> Result<()> {
        let state = &mut *self.0.lock().unwrap();
        state.leases[lease as usize] = false;
        state.keys.retain(|_, (_, its_lease)| *its_lease != Some(lease));
        Ok(())
    }

    fn use_next_member(&self) {}
}
