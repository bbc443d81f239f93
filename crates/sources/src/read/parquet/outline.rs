//! Bounds the sizes of rows and the memory of their reader from their pages, without decoding any row.

use std::cell::Cell;

use parquet::{
    column::page::{Page, PageReader},
    errors::Result as ParquetResult,
    file::metadata::{ColumnChunkMetaData, RowGroupMetaData},
};
use rotamax_base::Result;

use super::{
    choice::Columns,
    column::batch_rows,
    decoded::{Batches, value_bytes},
    failure,
    source::Source,
    unpacking::{Unpacker, damaged},
};
use crate::read::Outline;

/// A larger page is judged by its header alone.
const LARGEST_READ_PAGE_BYTES: u64 = 4 << 20;
/// A page is held packed and unpacked at once, beside the page before it.
const PAGE_COPIES: u64 = 3;

/// Adds the rows of one row group to `outline`.
pub(super) fn add_group(
    outline: &mut Outline,
    group: &RowGroupMetaData,
    chosen: &Columns<usize>,
    source: &Source,
) -> Result<()> {
    let (mut nonzeros, mut decoder_bytes) = (0, 0_u64);
    let scalars = chosen
        .label
        .iter()
        .chain(&chosen.weight)
        .chain(&chosen.ids)
        .map(|it| it.in_file().copied());
    for index in scalars.chain([chosen.indices, chosen.values]) {
        let Some(chunk) = index.map(|index| group.column(index)) else { continue };
        let (row_levels, bytes) = measure(chunk, group.num_rows(), source).map_err(failure)?;
        outline.row_nonzeros = outline.row_nonzeros.max(row_levels);
        nonzeros = nonzeros.max(chunk.num_values().max(0).cast_unsigned());
        decoder_bytes = decoder_bytes.saturating_add(bytes);
    }
    outline.nonzeros = outline.nonzeros.saturating_add(nonzeros);
    outline.decoder_bytes = outline.decoder_bytes.max(decoder_bytes);
    Ok(())
}

/// Bounds the memory that the pages of one row group take while it is read. Unless it `reads_pages`, it goes by
/// the footer, and takes each column for a single page.
pub(super) fn page_bytes(
    group: &RowGroupMetaData,
    chosen: &Columns<usize>,
    source: &Source,
    reads_pages: bool,
) -> Result<u64> {
    let of_column = |chunk: &ColumnChunkMetaData| -> ParquetResult<u64> {
        if reads_pages {
            return Ok(measure(chunk, group.num_rows(), source)?.1);
        }
        let [bytes, values] = [chunk.uncompressed_size(), chunk.num_values()]
            .map(|it| it.clamp(0, 1 << 50).cast_unsigned());
        let decoder_bytes = Unpacker::open(source, chunk, group.num_rows())?.decoder_bytes();
        Ok(decoder_bytes + (PAGE_COPIES + 1) * (bytes + values * value_bytes(chunk.column_descr())))
    };
    let sum = Cell::new(0_u64);
    chosen.open(|index| {
        sum.set(sum.get().saturating_add(of_column(group.column(index)).map_err(failure)?));
        Ok(())
    })?;
    Ok(sum.get())
}

/// Returns the most values of any row in this column, and the most memory that reading it takes.
fn measure(chunk: &ColumnChunkMetaData, rows: i64, source: &Source) -> ParquetResult<(u64, u64)> {
    let (column, mut pages) = (chunk.column_descr_ptr(), Unpacker::open(source, chunk, rows)?);
    let mut by_row = Batches::new(column.clone(), 1);
    let mut by_batch = Batches::new(column.clone(), batch_rows(chunk, rows));
    let (mut dictionary_bytes, mut page_bytes) = (0, 0);
    while let Some(header) = pages.stored.peek_next_page()? {
        let bytes = pages.stated_bytes();
        page_bytes = page_bytes.max(bytes);
        if header.is_dict {
            // An entry takes at least 4 bytes, and some row has its value.
            let entries = (bytes / 4).min(chunk.num_values().max(0).cast_unsigned());
            dictionary_bytes = bytes + entries * value_bytes(&column);
            pages.stored.skip_next_page()?;
        } else if header.num_levels == Some(0) {
            pages.stored.skip_next_page()?;
        } else if bytes > LARGEST_READ_PAGE_BYTES {
            let levels = header.num_levels.ok_or_else(damaged)? as u64;
            // Only a page that says how many rows it has is sure to begin with a new one.
            by_row.add_unread_page(levels, header.num_rows.is_some());
            by_batch.add_unread_page(levels, false);
            pages.stored.skip_next_page()?;
        } else {
            let page: Page = pages.next_page()?.ok_or_else(damaged)?;
            by_row.add_page(&page).and(by_batch.add_page(&page)).ok_or_else(damaged)?;
        }
    }
    let row_levels = if column.max_rep_level() == 0 { 1 } else { by_row.most_levels() };
    Ok((
        row_levels,
        pages.decoder_bytes()
            + dictionary_bytes
            + PAGE_COPIES * page_bytes
            + by_batch.buffer_bytes(),
    ))
}
