//! Limits the memory of Parquet's pages.
//!
//! The `parquet` crate allocates whatever a page's header says. These checks run first, so that a
//! few damaged bytes cannot take gigabytes, and a large page cannot take more memory than a node
//! has.

use std::sync::{Arc, Mutex};

use parquet::{
    basic::Type,
    column::page::{Page, PageMetadata, PageReader},
    errors::{ParquetError, Result},
    schema::types::ColumnDescPtr,
};

use rotamax_base::{ByteSize, Error};

use super::{
    cursor::Cursor,
    decoded::{Batches, value_bytes},
};
use crate::{Holding, MemoryLimit};

const LARGEST_PAGE_BYTES: u64 = 256 << 20;

pub fn external(error: Error) -> ParquetError {
    ParquetError::External(Box::new(error))
}

/// Counts the memory that a reader holds, and asks the memory limit for more before it is
/// allocated.
pub struct MemoryTracker {
    memory_limit: Option<Arc<dyn MemoryLimit>>,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    held_bytes: u64,
    /// The unpacked size of the page that is about to be read.
    coming_bytes: u64,
}

impl MemoryTracker {
    pub fn new(memory_limit: Option<Arc<dyn MemoryLimit>>) -> Self {
        Self { memory_limit, counts: Mutex::default() }
    }

    fn counts(&self) -> std::sync::MutexGuard<'_, Counts> {
        self.counts.lock().expect("no thread panicked")
    }

    fn ask(&self, bytes: u64) -> Result<(), Error> {
        self.memory_limit
            .as_ref()
            .map_or(Ok(()), |memory_limit| memory_limit.grow_to(Holding::Pages, bytes))
    }

    /// Records that something which held `before` bytes now holds `after`. It can fail only if that
    /// is more.
    pub fn hold(&self, before: u64, after: u64) -> Result<(), Error> {
        let mut counts = self.counts();
        counts.held_bytes = counts.held_bytes - before + after;
        if after > before { self.ask(counts.held_bytes) } else { Ok(()) }
    }

    /// Records the unpacked size of the page that is about to be read, and refuses one that is too
    /// large.
    pub fn expect_page(&self, bytes: u64) -> Result<()> {
        if bytes > LARGEST_PAGE_BYTES {
            let problem = format!("a page is damaged, or over {}", ByteSize(LARGEST_PAGE_BYTES));
            return Err(ParquetError::General(problem));
        }
        self.counts().coming_bytes = bytes;
        Ok(())
    }

    /// Asks for the memory to read a page of `bytes` stored bytes. The page is held packed and
    /// unpacked at once, in addition to the page that it replaces.
    pub fn expect_read(&self, bytes: u64) -> Result<()> {
        let counts = self.counts();
        self.ask(counts.held_bytes + counts.coming_bytes + bytes).map_err(external)
    }
}

/// Returns the unpacked size that a page header states. The header starts with two 32-bit Thrift
/// fields, which are the type and that size.
pub fn claimed_bytes(header: &[u8]) -> Option<u64> {
    let [0x15, _, 0x15, varint @ ..] = header else { return None };
    Cursor(varint).varint().map(|zigzag| zigzag / 2)
}

/// Counts a column's pages and its decoded values while it holds them, and refuses a page that
/// claims more than it can have.
pub struct CheckedPages {
    pages: Box<dyn PageReader>,
    tracker: Arc<MemoryTracker>,
    column: ColumnDescPtr,
    batches: Batches,
    dictionary_bytes: u64,
    page_bytes: u64,
    /// The earlier pages that the present batch may point into.
    kept_bytes: u64,
    /// The most that the decoded values have taken. Their buffers keep that size.
    decoded_bytes: u64,
    held_bytes: u64,
}

impl CheckedPages {
    /// The column is to be decoded `batch_rows` rows at a time.
    pub fn new(
        pages: Box<dyn PageReader>,
        tracker: Arc<MemoryTracker>,
        column: ColumnDescPtr,
        batch_rows: usize,
    ) -> Self {
        let batches = Batches::new(column.clone(), batch_rows);
        let (dictionary_bytes, page_bytes, kept_bytes, decoded_bytes, held_bytes) =
            Default::default();
        Self {
            pages,
            tracker,
            column,
            batches,
            dictionary_bytes,
            page_bytes,
            kept_bytes,
            decoded_bytes,
            held_bytes,
        }
    }
}

impl Drop for CheckedPages {
    fn drop(&mut self) {
        self.tracker.hold(self.held_bytes, 0).expect("only growth can fail");
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(page) = self.pages.get_next_page()? else { return Ok(None) };
        let (bytes, values) = (page.buffer().len() as u64, u64::from(page.num_values()));
        // Strings point into their page, and keep it alive.
        let is_string =
            matches!(self.column.physical_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY);
        if let Page::DictionaryPage { .. } = page {
            if values > bytes {
                return Err(ParquetError::General("a dictionary is damaged".into()));
            }
            let entry_bytes = values * value_bytes(&self.column);
            match is_string {
                true => self.dictionary_bytes = entry_bytes + bytes,
                false => (self.dictionary_bytes, self.page_bytes) = (entry_bytes, bytes),
            }
        } else {
            if is_string {
                let earlier_bytes = if self.batches.began_in_page() { 0 } else { self.kept_bytes };
                self.kept_bytes = earlier_bytes + self.page_bytes;
            }
            let damaged = || ParquetError::General("a page is damaged".into());
            let decoded_bytes = self.batches.add_page(&page).ok_or_else(damaged)?;
            (self.page_bytes, self.decoded_bytes) = (bytes, decoded_bytes.max(self.decoded_bytes));
        }
        let held_bytes =
            self.dictionary_bytes + self.page_bytes + self.kept_bytes + self.decoded_bytes;
        let before = std::mem::replace(&mut self.held_bytes, held_bytes);
        self.tracker.hold(before, held_bytes).map_err(external)?;
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
