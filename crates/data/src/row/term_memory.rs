//! Reserves memory before a long text is cut into terms, which can take hundreds of times its
//! length.

use std::sync::Arc;

use rotamax_base::Result;

use crate::MemoryLimit;

/// The memory that cutting a text takes for each occurrence of a term. It allows for vectors whose
/// capacity is twice their length.
pub(crate) const FOUND_TERM_BYTES: u64 = 96;
/// Each distinct term then takes this much more, in the dictionary of its chunk.
pub(crate) const DISTINCT_TERM_BYTES: u64 = 160;
/// A row whose terms take no more than this reserves nothing from the memory limit. A reader's
/// fixed share of memory covers it.
const SPARE_BYTES: u64 = 1 << 20;

/// Counts the memory that the terms of one row take, and reserves it from the memory limit.
#[derive(Clone, Default)]
pub(crate) struct TermMemory {
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    bytes: u64,
}

impl TermMemory {
    /// Starts on a new row. Without a memory limit, it may take any amount.
    #[inline]
    pub fn begin(&mut self, memory_limit: Option<&Arc<dyn MemoryLimit>>) {
        self.bytes = 0;
        self.memory_limit = memory_limit.cloned();
    }

    /// Reserves memory for cutting a text in which up to `terms` terms occur.
    #[inline]
    pub fn reserve_found(&mut self, terms: u64) -> Result<()> {
        self.reserve(terms * FOUND_TERM_BYTES)
    }

    /// Reserves memory for adding a row of `terms` distinct terms to its chunk.
    #[inline]
    pub fn reserve_distinct(&mut self, terms: u64) -> Result<()> {
        self.reserve(terms * DISTINCT_TERM_BYTES)
    }

    #[inline]
    fn reserve(&mut self, bytes: u64) -> Result<()> {
        self.bytes += bytes;
        match &self.memory_limit {
            Some(memory_limit) if self.bytes > SPARE_BYTES => {
                memory_limit.grow_terms_to(self.bytes)
            }
            _ => Ok(()),
        }
    }
}
