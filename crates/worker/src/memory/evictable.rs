//! Values that only save time, and that are dropped as soon as their memory is wanted.

use std::{
    ops::Deref,
    sync::{Arc, Mutex},
};

use super::MemoryPermit;

/// Has a value until that is evicted. Dropping it gives the memory back too.
pub(crate) struct Evictable<T>(Mutex<Option<Arc<Permitted<T>>>>);

/// A value with the permit for its memory.
pub(crate) struct Permitted<T> {
    value: T,
    _permit: MemoryPermit,
}

impl<T> Permitted<T> {
    pub fn new(value: T, permit: MemoryPermit) -> Self {
        Self { value, _permit: permit }
    }
}

impl<T> Deref for Permitted<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Evictable<T> {
    pub(super) fn new(value: T, permit: MemoryPermit) -> Self {
        Self(Mutex::new(Some(Arc::new(Permitted::new(value, permit)))))
    }

    /// The value, unless it has been evicted. It is not evicted while the result exists.
    pub fn get(&self) -> Option<Arc<Permitted<T>>> {
        self.0.lock().unwrap().clone()
    }
}

/// An [`Evictable`] of any type.
pub(super) trait Evict: Send + Sync {
    /// Drops the value unless it is in use. Returns whether that has given memory back.
    fn evict(&self) -> bool;
}

impl<T: Send + Sync> Evict for Evictable<T> {
    fn evict(&self) -> bool {
        self.0.lock().unwrap().take_if(|it| Arc::strong_count(it) == 1).is_some()
    }
}
