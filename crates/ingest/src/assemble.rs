//! The last step of ingest, which makes each example block and each page of the catalogue from its
//! section of every run.

use rotamax_algorithm::{DataStats, ExampleBlock, ExampleBlockBuilder, Row, Shape};
use rotamax_base::{Buffer, Error, Result};
use rotamax_features::{Pages, take_name, write_name};
use rotamax_kernel::prefetch;
use rotamax_sources::record;

use crate::{
    TermTable, radix,
    rescaler::Rescaler,
    run_row::{RowParts, RunRow},
    scatter::foreign_rows,
};

/// A row is found by following the lengths of those before it, so the processor cannot predict where
/// it is. Sections are prefetched this many bytes ahead.
const AHEAD_BYTES: usize = 2048;

/// Makes one page of the catalogue from its section of every run, in any order.
pub fn assemble_page<'a>(
    shape: Shape,
    page: u32,
    sections: impl IntoIterator<Item = &'a [u8]>,
) -> Result<Vec<u8>> {
    let features = Pages::new(shape.features).features_on(page);
    // Of a number column's bins only the first is sent a name. The names of the others stay empty.
    let mut names = vec![&[][..]; features.len()];
    for mut section in sections {
        while let Some((feature, rest)) = section.split_first_chunk() {
            section = rest;
            let place = u32::from_le_bytes(*feature).wrapping_sub(features.start);
            *names.get_mut(place as usize).ok_or_else(foreign_rows)? = take_name(&mut section)?;
        }
    }
    let mut bytes = Vec::with_capacity(names.iter().map(|name| name.len() + 1).sum());
    names.into_iter().for_each(|name| write_name(&mut bytes, name));
    Ok(bytes)
}

/// What assembling needs if some rows are [coded](crate::Scatterer::coding_rows).
#[derive(Clone, Copy)]
pub struct Expansion<'a> {
    /// The data set's table.
    pub table: &'a TermTable,
    /// It is told how large the block may become before that is allocated, and may refuse. The size of the
    /// sections says little about that.
    pub reserve: &'a dyn Fn(usize) -> Result<()>,
}

/// Makes an example block from its section of every run, in any order.
///
/// A section that belongs to another block is an error. A missing or repeated one cannot be seen
/// from here: call [`check_row_count`] once all the blocks are made.
pub fn assemble<'a>(
    stats: &DataStats,
    sections: impl IntoIterator<Item = &'a [u8]>,
    expansion: Option<Expansion>,
) -> Result<ExampleBlock> {
    let (shape, mut rows, mut nonzeros) = (stats.shape, Vec::new(), 0);
    // The bytes that are only copied, and the non-zeros that are still to be worked out.
    let (mut copied_bytes, mut coded_nonzeros) = (0, 0);
    let mut sections = sections.into_iter().filter(|section| !section.is_empty()).peekable();
    while let Some(mut section) = sections.next() {
        sections.peek().inspect(|next| prefetch(next.as_ptr(), next.len().min(AHEAD_BYTES)));
        while !section.is_empty() {
            let (row, parts) = RunRow::take(&mut section).ok_or_else(record::damaged)?;
            if parts.row.class >= shape.classes {
                return Err(foreign_rows());
            }
            if let Some(ahead) = section.get(AHEAD_BYTES..) {
                prefetch(ahead.as_ptr(), row.bytes.len().clamp(128, AHEAD_BYTES));
            }
            nonzeros += parts.nonzeros;
            coded_nonzeros += parts.nonzeros - parts.row.count();
            copied_bytes += row.bytes.len() - parts.coded_terms.len();
            rows.push(row);
        }
    }
    if rows.iter().any(|row| !row.is_of_same_block(rows[0])) {
        return Err(Error::damaged("the sections belong to different example blocks"));
    }
    radix::sort(&mut rows, |row| row.sort_key());
    let buffer = if rows.iter().any(|row| row.is_coded()) {
        // Only numbered features are rescaled, and their rows are never coded.
        let expansion = expansion.filter(|_| stats.columns.is_empty()).ok_or_else(foreign_rows)?;
        let coded = Shape { rows: 0, nonzeros: coded_nonzeros as u64, example_blocks: 0, ..shape };
        expand_rows(&rows, copied_bytes + coded.data_bytes_with(1) as usize, expansion)?
    } else if stats.columns.is_empty() {
        copy_rows(&rows, copied_bytes)
    } else {
        return rescaled_block(stats, nonzeros, rows.iter().map(|row| row.bytes));
    };
    Ok(ExampleBlock::of_stored_rows(shape.features, rows.len(), nonzeros as u64, buffer))
}

/// The rows in order. They lie anywhere in memory, so each is prefetched some rows ahead.
#[inline(always)]
fn prefetched<'a>(rows: &[RunRow<'a>]) -> impl Iterator<Item = RunRow<'a>> {
    const AHEAD_ROWS: usize = 16;
    rows.iter().enumerate().map(|(place, &row)| {
        if let Some(RunRow { bytes, .. }) = rows.get(place + AHEAD_ROWS) {
            prefetch(bytes.as_ptr(), (bytes.len() + 63).min(512));
        }
        row
    })
}

/// Returns the buffer of a block whose rows, which take this many `bytes`, are all in their stored form.
fn copy_rows(rows: &[RunRow], bytes: usize) -> Buffer {
    let mut buffer = Buffer::with_any_contents(ExampleBlock::HEADER_BYTES + bytes);
    let mut rest = &mut buffer[ExampleBlock::HEADER_BYTES..];
    for RunRow { bytes, .. } in prefetched(rows) {
        rest.split_off_mut(..bytes.len()).expect("the rows were measured").copy_from_slice(bytes);
    }
    buffer
}

/// Returns the buffer of a block that has coded rows. They take `usual_bytes` if each value takes one.
fn expand_rows(rows: &[RunRow], usual_bytes: usize, expansion: Expansion) -> Result<Buffer> {
    let capacity = ExampleBlock::HEADER_BYTES + usual_bytes + usual_bytes / 32;
    (expansion.reserve)(capacity)?;
    let (mut buffer, mut ends) =
        (Buffer::with_any_contents(capacity), Vec::with_capacity(rows.len() + 1));
    ends.push(ExampleBlock::HEADER_BYTES);
    let mut append = |bytes: &[u8]| -> Result<()> {
        let (start, end) = (ends[ends.len() - 1], ends[ends.len() - 1] + bytes.len());
        if end > buffer.len() {
            (expansion.reserve)(end + end / 8)?;
            buffer.resize(end + end / 8);
        }
        buffer[start..end].copy_from_slice(bytes);
        ends.push(end);
        Ok(())
    };
    let coded = prefetched(rows).filter(|row| row.is_coded()).map(|row| row.parts().coded_terms);
    let (mut rest, mut stored) = (rows.iter(), Vec::new());
    expansion.table.expand(
        coded,
        #[inline(always)]
        |expanded| {
            let RowParts { row, nonzeros, .. } = loop {
                match rest.next().expect("a coded row is left") {
                    row if row.is_coded() => break row.parts(),
                    row => append(row.bytes)?,
                }
            };
            if expanded.nonzeros().0.len() != nonzeros {
                return Err(foreign_rows());
            }
            stored.clear();
            Row::write_rounded(&mut stored, row.class, row.weight, expanded, row.vector);
            Row::set_group(&mut stored, 0, row.group);
            append(&stored)
        },
    )?;
    rest.try_for_each(|row| append(row.bytes))?;
    buffer.resize(ends[rows.len()]);
    sort_ties(rows, &ends, &mut buffer);
    Ok(buffer)
}

/// Sorts the rows that have equal places by their stored bytes. `ends` says where each starts and ends in the block.
fn sort_ties(rows: &[RunRow], mut ends: &[usize], block: &mut [u8]) {
    for tied in rows.chunk_by(|a, b| a.sort_key() == b.sort_key()).map(<[_]>::len) {
        if tied > 1 {
            let stored = ends[..=tied].array_windows().map(|&[start, end]| &block[start..end]);
            let mut stored = Vec::from_iter(stored);
            stored.sort_unstable();
            let sorted = stored.concat();
            block[ends[0]..ends[tied]].copy_from_slice(&sorted);
        }
        ends = &ends[tied..];
    }
}

/// Makes a block of stored rows, with the columns rescaled that are out of scale.
fn rescaled_block<'a>(
    stats: &DataStats,
    nonzeros: usize,
    rows: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
) -> Result<ExampleBlock> {
    const AHEAD_ROWS: usize = 6;
    let (mut block, rescaler) = (
        ExampleBlockBuilder::new(stats.shape.features),
        Rescaler::new(&stats.columns, &stats.limits),
    );
    block.reserve(8 * (nonzeros + rows.len() * (2 + rescaler.most_gained())));
    let (mut features, mut values, mut ahead) =
        (Vec::new(), Vec::new(), rows.clone().skip(AHEAD_ROWS));
    for mut bytes in rows {
        ahead.next().inspect(|next| prefetch(next.as_ptr(), next.len().min(512)));
        let row = Row::take(&mut bytes).expect("it was read before");
        row.copy_to(&mut features, &mut values);
        if !Row::is_sound(row.weight, &features, &values, stats.shape.features) {
            return Err(foreign_rows());
        }
        rescaler.apply(&mut features, &mut values);
        block.push_changed(row, &features, &values);
    }
    Ok(block.finish())
}

/// Fails unless the example blocks, which have these numbers of rows, have as many as were read.
pub fn check_row_count(shape: Shape, block_rows: impl Iterator<Item = u64>) -> Result<()> {
    match block_rows.sum::<u64>() {
        rows if rows == shape.rows => Ok(()),
        rows => Err(Error::damaged(format!(
            "the example blocks have {rows} rows, but {} were read; check the disks",
            shape.rows
        ))),
    }
}
