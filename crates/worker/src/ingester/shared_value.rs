//! Lets the steps that overlap on a node share something that takes long to make.

use std::sync::{Arc, Weak};

use rotamax_wire::Failure;
use tokio::sync::Mutex;

use super::{Ingester, StepContext, notes::AnyValue};

/// The latest value with its key, for as long as some step is using it, or it is kept in spare memory. Either it has a permit, or each of them has.
pub(super) struct SharedValue<K, T>(Mutex<Option<(K, Weak<T>)>>);

impl<K, T> Default for SharedValue<K, T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<K: PartialEq, T: Send + Sync + 'static> SharedValue<K, T> {
    /// Returns the value for this key, and awaits `make` only if no step has it. A new value is kept for later steps
    /// if there is spare memory for the `unpermitted_bytes` that it has no permit of its own for.
    pub async fn get(
        &self,
        cx: &StepContext<'_>,
        (key, unpermitted_bytes): (K, u64),
        make: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Arc<T>, Failure> {
        let mut latest = self.0.lock().await;
        if let Some(value) = latest.as_ref().filter(|it| it.0 == key).and_then(|it| it.1.upgrade())
        {
            return Ok(value);
        }
        let value = Arc::new(make.await?);
        *latest = Some((key, Arc::downgrade(&value)));
        let Ingester { memory, notes, .. } = cx.ingester;
        if let Some(permit) = memory.spare_permit(unpermitted_bytes) {
            notes.keep_shared(memory.evictable(value.clone() as AnyValue, permit));
        }
        Ok(value)
    }
}
