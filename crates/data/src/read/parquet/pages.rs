//! The `parquet` crate allocates whatever a page's header says. These checks come first, so that a
//! few damaged bytes cannot take gigabytes.

use parquet::{
    column::page::{Page, PageMetadata, PageReader},
    errors::{ParquetError, Result},
};

/// The unpacked size in a page header, which starts with two 32-bit Thrift fields: type and size.
pub fn claimed_bytes(header: &[u8]) -> Option<u64> {
    let [0x15, _, 0x15, varint @ ..] = header else { return None };
    let last = varint.iter().take(9).position(|byte| byte & 0x80 == 0)?;
    let zigzag = varint[..=last].iter().rfold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f));
    Some(zigzag / 2)
}

/// Refuses a dictionary with more entries than bytes.
pub struct CheckedPages(pub Box<dyn PageReader>);

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        match self.0.get_next_page()? {
            Some(Page::DictionaryPage { buf, num_values, .. })
                if num_values as usize > buf.len() =>
            {
                Err(ParquetError::General("a dictionary is damaged".into()))
            }
            page => Ok(page),
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
