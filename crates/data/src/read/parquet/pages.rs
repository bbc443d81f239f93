//! Limits the memory of Parquet's pages.
//!
//! The `parquet` crate allocates whatever a page's header says. These checks run first, so that a
//! few damaged bytes cannot take gigabytes, and a large page cannot take more memory than a node
//! has.

use std::sync::{Arc, Mutex};

use parquet::{
    column::page::{Page, PageMetadata, PageReader},
    errors::{ParquetError, Result},
};

use rotamax_base::{ByteSize, Error};

use crate::{Holding, MemoryLimit};

const LARGEST_PAGE_BYTES: u64 = 256 << 20;
/// A decoded dictionary has a handle for each string.
const DICTIONARY_ENTRY_BYTES: u64 = 32;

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
    let last = varint.iter().take(9).position(|byte| byte & 0x80 == 0)?;
    let zigzag = varint[..=last].iter().rfold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f));
    Some(zigzag / 2)
}

/// Counts a column's pages while it holds them, and refuses a dictionary with more entries than
/// bytes.
pub struct CheckedPages {
    pages: Box<dyn PageReader>,
    tracker: Arc<MemoryTracker>,
    is_text: bool,
    dictionary_bytes: u64,
    page_bytes: u64,
    held_bytes: u64,
}

impl CheckedPages {
    pub fn new(pages: Box<dyn PageReader>, tracker: Arc<MemoryTracker>, is_text: bool) -> Self {
        Self { pages, tracker, is_text, dictionary_bytes: 0, page_bytes: 0, held_bytes: 0 }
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
        // Strings point into their page, so a batch of them may keep the previous page alive.
        let kept_bytes = if self.is_text { self.page_bytes } else { 0 };
        match page {
            Page::DictionaryPage { .. } if values > bytes => {
                return Err(ParquetError::General("a dictionary is damaged".into()));
            }
            Page::DictionaryPage { .. } if self.is_text => {
                self.dictionary_bytes = bytes + values * DICTIONARY_ENTRY_BYTES;
            }
            Page::DictionaryPage { .. } => {
                (self.dictionary_bytes, self.page_bytes) = (bytes, bytes)
            }
            _ => self.page_bytes = bytes,
        }
        let held_bytes = self.dictionary_bytes + self.page_bytes + kept_bytes;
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
