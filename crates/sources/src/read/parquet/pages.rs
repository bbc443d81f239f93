//! Counts the memory of Parquet's pages and of their decoded values, and asks for it first.

use std::sync::Arc;

use parquet::{
    basic::Type,
    column::page::{Page, PageMetadata, PageReader},
    errors::{ParquetError, Result},
    schema::types::ColumnDescPtr,
};

use super::{
    decoded::{Batches, value_bytes},
    tracker::{MemoryTracker, external},
    unpacking::{Unpacker, damaged},
};

/// Counts a column's pages and its decoded values while it holds them, and refuses a page that
/// claims more than it can have.
pub struct CheckedPages {
    pages: Unpacker,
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
        pages: Unpacker,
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
        // The crate would take a data page without values for the end of the column.
        let page = loop {
            match self.pages.next_page()? {
                Some(page) if page.is_data_page() && page.num_values() == 0 => {}
                Some(page) => break page,
                None => return Ok(None),
            }
        };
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
        self.pages.stored.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.stored.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
