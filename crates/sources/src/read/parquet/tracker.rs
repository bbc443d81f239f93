//! Counts all the memory that the reader of one Parquet file holds.

use std::sync::{Arc, Mutex};

use parquet::errors::{ParquetError, Result};
use rotamax_base::Error;

use crate::{Holding, MemoryLimit};

pub fn external(error: Error) -> ParquetError {
    ParquetError::External(Box::new(error))
}

/// Counts the memory that a reader holds, and asks the memory limit for more before it is
/// allocated.
pub struct MemoryTracker {
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    held_bytes: Mutex<u64>,
}

impl MemoryTracker {
    pub fn new(memory_limit: Option<Arc<dyn MemoryLimit>>) -> Self {
        Self { memory_limit, held_bytes: Mutex::default() }
    }

    fn held_bytes(&self) -> std::sync::MutexGuard<'_, u64> {
        self.held_bytes.lock().expect("no thread panicked")
    }

    pub fn memory_limit(&self) -> Option<Arc<dyn MemoryLimit>> {
        self.memory_limit.clone()
    }

    /// All that is held now.
    pub fn total_bytes(&self) -> u64 {
        *self.held_bytes()
    }

    fn ask(&self, bytes: u64) -> Result<(), Error> {
        self.memory_limit
            .as_ref()
            .map_or(Ok(()), |memory_limit| memory_limit.grow_to(Holding::Pages, bytes))
    }

    /// Records that something which held `before` bytes now holds `after`. It can fail only if that
    /// is more.
    pub fn hold(&self, before: u64, after: u64) -> Result<(), Error> {
        let mut held_bytes = self.held_bytes();
        *held_bytes = *held_bytes - before + after;
        if after > before { self.ask(*held_bytes) } else { Ok(()) }
    }

    /// Asks for `bytes` that are needed for a moment, in addition to all that is held.
    pub fn ask_for_more(&self, bytes: u64) -> Result<()> {
        self.ask(*self.held_bytes() + bytes).map_err(external)
    }
}
