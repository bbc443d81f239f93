//! Lets the steps that overlap on a node share something that takes long to make.

use std::sync::{Arc, Weak};

use rotamax_wire::Failure;
use tokio::sync::Mutex;

/// The latest value with its key, for as long as some step is using it. Either it has a permit, or each of them has.
pub(super) struct SharedValue<K, T>(Mutex<Option<(K, Weak<T>)>>);

impl<K, T> Default for SharedValue<K, T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<K: PartialEq, T> SharedValue<K, T> {
    /// Returns the value for this key, and awaits `make` only if no step has it.
    pub async fn get(
        &self,
        key: K,
        make: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Arc<T>, Failure> {
        let mut latest = self.0.lock().await;
        if let Some(value) = latest.as_ref().filter(|it| it.0 == key).and_then(|it| it.1.upgrade())
        {
            return Ok(value);
        }
        let value = Arc::new(make.await?);
        *latest = Some((key, Arc::downgrade(&value)));
        Ok(value)
    }
}
