//! The last step of ingest, which makes each example block and each page of the catalogue from its
//! section of every run.

use rotamax_algorithm::{DataStats, ExampleBlock, ExampleBlockBuilder, Row, Shape};
use rotamax_base::{Error, Result};
use rotamax_features::{Pages, take_name, write_name};
use rotamax_kernel::prefetch;
use rotamax_sources::record;

use crate::{radix, rescaler::Rescaler, scatter::foreign_rows};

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

/// Makes an example block from its section of every run, in any order.
///
/// A section that belongs to another block is an error. A missing or repeated one cannot be seen
/// from here: call [`check_row_count`] once all the blocks are made.
pub fn assemble<'a>(
    stats: &DataStats,
    sections: impl IntoIterator<Item = &'a [u8]>,
) -> Result<ExampleBlock> {
    let (shape, mut rows, mut nonzeros) = (stats.shape, Vec::new(), 0);
    let mut sections = sections.into_iter().filter(|section| !section.is_empty()).peekable();
    while let Some(mut section) = sections.next() {
        sections.peek().inspect(|next| prefetch(next.as_ptr(), next.len().min(AHEAD_BYTES)));
        while !section.is_empty() {
            let (place, start) = section.split_first_chunk().ok_or_else(record::damaged)?;
            section = start;
            let row = Row::take(&mut section).ok_or_else(record::damaged)?;
            if row.class >= shape.classes {
                return Err(foreign_rows());
            }
            let bytes = &start[..start.len() - section.len()];
            if let Some(ahead) = start.get(AHEAD_BYTES..) {
                prefetch(ahead.as_ptr(), bytes.len().clamp(128, AHEAD_BYTES));
            }
            nonzeros += row.count();
            rows.push((u32::from_le_bytes(*place), bytes));
        }
    }
    if rows.iter().any(|(place, _)| place >> 24 != rows[0].0 >> 24) {
        return Err(Error::damaged("the sections belong to different example blocks"));
    }
    radix::sort(&mut rows, |(place, _)| place & 0xff_ffff);
    let rows = rows.iter().map(|&(_, bytes)| bytes);
    match stats.columns.is_empty() {
        true => Ok(ExampleBlock::of_stored_rows(shape.features, nonzeros as u64, rows)),
        false => rescaled_block(stats, nonzeros, rows),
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
