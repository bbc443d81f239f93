//! The two halves of the shuffle: rows leave their chunk, and meet in their example block.

use std::ops::Range;

use rotamax_algorithm::{ExampleBlock, ExampleBlockBuilder, example_block_of, shuffle_key};
use rotamax_base::{Error, Result};

use crate::{
    Catalogue,
    record::{self, Record},
};

/// A scattered row's tag is its row number and then its class.
const TAG_BYTES: usize = 12;
/// How far ahead to prefetch.
const AHEAD_BYTES: usize = 4096;
const AHEAD_ROWS: usize = 6;

/// One chunk's rows, numbered by the catalogue and grouped by example block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub rows: u64,
    pub bytes: Vec<u8>,
    /// Where each example block's section starts in `bytes`, and lastly where they end.
    pub offsets: Vec<u32>,
}

impl Run {
    /// Sections of one example block may be joined end to end, in any order, and remain a section.
    pub fn section(&self, example_block: u32) -> &[u8] {
        &self.bytes[section_range(&self.offsets, example_block)]
    }
}

pub(crate) fn section_range(offsets: &[u32], example_block: u32) -> Range<usize> {
    offsets[example_block as usize] as usize..offsets[example_block as usize + 1] as usize
}

/// `first_row` is how many rows of the data set come before the chunk.
///
/// The run is about as large as the chunk. Chunks that follow each other may be joined end to end
/// and scattered as one.
pub fn scatter(chunk: &[u8], first_row: u64, catalogue: &Catalogue) -> Result<Run> {
    let shape = catalogue.shape();
    let (mut rows, mut rest) = (Vec::new(), chunk);
    while !rest.is_empty() {
        let number = first_row + rows.len() as u64;
        if number >= shape.rows {
            return Err(foreign_rows());
        }
        let example_block = example_block_of(shuffle_key(number), shape.example_blocks);
        rows.push((example_block, number, chunk.len() - rest.len()));
        record::prefetch(rest.get(AHEAD_BYTES..).unwrap_or_default());
        Record::take(&mut rest)?;
    }
    rows.sort_unstable_by_key(|&(example_block, ..)| example_block);
    let count = rows.len() as u64;

    let mut bytes = Vec::with_capacity(chunk.len() + rows.len() * TAG_BYTES);
    let mut offsets = Vec::with_capacity(shape.example_blocks as usize + 1);
    let (mut keys, mut features, mut values) = (Vec::new(), Vec::new(), Vec::new());
    for (i, &(example_block, number, start)) in rows.iter().enumerate() {
        record::prefetch(rows.get(i + AHEAD_ROWS).map_or(&[], |&(.., start)| &chunk[start..]));
        offsets.resize(example_block as usize + 1, bytes.len() as u32);
        let row = Record::take(&mut &chunk[start..])?;
        let class = catalogue.class_of(row.tag).ok_or_else(foreign_rows)?;
        row.unpack(&mut keys, &mut values);
        catalogue.renumber(&keys, &mut features, &mut values);
        let mut tag = [0; TAG_BYTES];
        tag[..8].copy_from_slice(&number.to_le_bytes());
        tag[8..].copy_from_slice(&class.to_le_bytes());
        record::write(&mut bytes, &tag, row.weight, &features, &values);
    }
    let end = u32::try_from(bytes.len()).map_err(|_| Error::bad_input("a chunk is over 4 GiB"))?;
    offsets.resize(shape.example_blocks as usize + 1, end);
    Ok(Run { rows: count, bytes, offsets })
}

/// Makes an example block from its section of every run, in any order.
///
/// A section that is repeated, or that belongs to another block, is an error. A missing one cannot
/// be seen from here: check that the blocks' rows add up to the catalogue's.
pub fn assemble<'a>(
    catalogue: &Catalogue,
    sections: impl IntoIterator<Item = &'a [u8]>,
) -> Result<ExampleBlock> {
    let shape = catalogue.shape();
    let (mut rows, mut nonzeros) = (Vec::new(), 0);
    for mut section in sections {
        section.chunks(256).take(AHEAD_BYTES / 256).for_each(record::prefetch);
        while !section.is_empty() {
            record::prefetch(section.get(AHEAD_BYTES..).unwrap_or_default());
            let start = section;
            let row = Record::take(&mut section)?;
            rows.push((shuffle_key(read_tag(&row)?.0), start));
            nonzeros += row.count;
        }
    }
    rows.sort_unstable_by_key(|&(key, _)| key);
    let block_of = |&(key, _): &(u64, _)| example_block_of(key, shape.example_blocks);
    if rows.first().map(block_of) != rows.last().map(block_of) {
        return Err(Error::damaged("the sections belong to different example blocks"));
    }
    if rows.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        return Err(Error::damaged("a row came twice to its example block"));
    }

    let mut block = ExampleBlockBuilder::new(shape.features);
    block.reserve(rows.len(), nonzeros + rows.len() * catalogue.rescaler().filled().len());
    let (mut features, mut values) = (Vec::new(), Vec::new());
    for (i, &(_, mut start)) in rows.iter().enumerate() {
        record::prefetch(rows.get(i + AHEAD_ROWS).map_or(&[], |&(_, start)| start));
        let row = Record::take(&mut start)?;
        let (_, class) = read_tag(&row)?;
        row.unpack(&mut features, &mut values);
        let known = features.iter().fold(true, |so_far, &f: &u32| so_far & (f < shape.features));
        let finite = values.iter().fold(true, |so_far, value| so_far & value.is_finite());
        if !(known && finite && class < shape.classes && (0.0..f32::MAX).contains(&row.weight)) {
            return Err(foreign_rows());
        }
        catalogue.rescaler().apply(&mut features, &mut values);
        block.push(class, row.weight, &features, &values);
    }
    Ok(block.finish())
}

fn read_tag(row: &Record) -> Result<(u64, u32)> {
    let (number, class) = row.tag.split_first_chunk().ok_or_else(record::damaged)?;
    let class = class.try_into().map_err(|_| record::damaged())?;
    Ok((u64::from_le_bytes(*number), u32::from_le_bytes(class)))
}

fn foreign_rows() -> Error {
    Error::damaged("the rows are not the ones that the catalogue was made from")
}
