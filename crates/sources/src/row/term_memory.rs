//! Reserves memory before a long row is made. A text that is cut into terms can take hundreds of
//! times its length.

use std::sync::Arc;

use rotamax_base::Result;

use crate::{Holding, MemoryLimit, row::memory_limit::ask};

/// The most memory that cutting a text takes for each occurrence of a term. It allows for vectors
/// whose capacity is twice their length.
pub const FOUND_TERM_BYTES: u64 = 96;
/// Each distinct term then takes up to this much more, in its chunk and in the summary.
pub const DISTINCT_TERM_BYTES: u64 = 160;
/// The memory for one key and its value.
pub const NONZERO_BYTES: usize = 12;
/// A row whose terms take no more than this reserves nothing from the memory limit. A reader's
/// fixed share of memory covers it.
const SPARE_BYTES: usize = 1 << 20;

/// Counts the memory that the terms of one row take, and reserves it from the memory limit.
#[derive(Clone, Default)]
pub struct TermMemory {
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    bytes: usize,
}

impl TermMemory {
    /// Starts on a new row. Without a memory limit, it may take any amount.
    #[inline]
    pub fn begin(&mut self, memory_limit: Option<&Arc<dyn MemoryLimit>>) {
        self.bytes = 0;
        // Cloning takes two atomic operations, and nearly every row has the limit of the last.
        if !self.memory_limit.as_ref().zip(memory_limit).is_some_and(|(a, b)| Arc::ptr_eq(a, b)) {
            self.memory_limit = memory_limit.cloned();
        }
    }

    /// Reserves `bytes` more for this row.
    #[inline]
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.hold(Holding::Terms, self.bytes)
    }

    /// Asks for `holding` to have `bytes` in all, unless that is too little to count.
    #[inline]
    pub fn hold(&self, holding: Holding, bytes: usize) -> Result<()> {
        if bytes > SPARE_BYTES { ask(self.memory_limit.as_ref(), holding, bytes) } else { Ok(()) }
    }
}
