//! The two halves of the shuffle: rows leave their chunk, and meet in their example block.

use std::ops::Range;

use rotamax_algorithm::{
    ExampleBlock, ExampleBlockBuilder, Sampler, example_block_of, shuffle_key,
};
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

/// One chunk's rows, numbered by the catalogue and grouped by example block, and a sample of them.
///
/// It has one section for each example block, and then one for each of the sampler's ranges of
/// classes. Sections with the same number may be joined end to end, in any order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub rows: u64,
    /// `offsets` as little-endian `u64`, so that a peer can read any section alone, and then the
    /// sections.
    pub bytes: Vec<u8>,
    /// Where each section starts in `bytes`, and lastly where they end.
    pub offsets: Vec<u32>,
}

impl Run {
    /// The section with this number.
    pub fn section(&self, section: u32) -> &[u8] {
        &self.bytes[section_range(&self.offsets, section)]
    }
}

pub(crate) fn section_range(offsets: &[u32], section: u32) -> Range<usize> {
    offsets[section as usize] as usize..offsets[section as usize + 1] as usize
}

/// A row of a chunk, and where it goes.
struct Place {
    example_block: u32,
    class: u32,
    number: u64,
    start: usize,
}

/// `first_row` is how many rows of the data set come before the chunk.
///
/// The run is about as large as the chunk, and its sample at most half as large again. Chunks that
/// follow each other may be joined end to end and scattered as one.
pub fn scatter(chunk: &[u8], first_row: u64, catalogue: &Catalogue) -> Result<Run> {
    let (blocks, sampler) = (catalogue.shape().example_blocks, Sampler::new(catalogue.stats()));
    let rows = place_rows(chunk, first_row, catalogue)?;
    let mut samples = vec![Vec::new(); sampler.ranges() as usize];
    let mut offsets = Vec::with_capacity(blocks as usize + samples.len() + 1);
    let index_bytes = (blocks as usize + samples.len() + 1) * size_of::<u64>();
    let mut bytes = Vec::with_capacity(index_bytes + chunk.len() + rows.len() * TAG_BYTES);
    bytes.resize(index_bytes, 0);

    let (mut keys, mut features, mut values) = (Vec::new(), Vec::new(), Vec::new());
    for (i, &Place { example_block, class, number, start }) in rows.iter().enumerate() {
        record::prefetch(rows.get(i + AHEAD_ROWS).map_or(&[], |ahead| &chunk[ahead.start..]));
        offsets.resize(example_block as usize + 1, bytes.len());
        let row = Record::take(&mut &chunk[start..])?;
        row.unpack(&mut keys, &mut values);
        catalogue.renumber(&keys, &mut features, &mut values);
        let mut tag = [0; TAG_BYTES];
        tag[..8].copy_from_slice(&number.to_le_bytes());
        tag[8..].copy_from_slice(&class.to_le_bytes());
        record::write(&mut bytes, &tag, row.weight, &features, &values);
        if sampler.takes(number, class) {
            catalogue.rescaler().apply(&mut features, &mut values);
            sampler.add(class, &features, &values, &mut samples);
        }
    }
    offsets.resize(blocks as usize + 1, bytes.len());
    bytes.reserve_exact(samples.iter().map(Vec::len).sum());
    for sample in samples {
        bytes.extend_from_slice(&sample);
        offsets.push(bytes.len());
    }
    u32::try_from(bytes.len()).map_err(|_| Error::bad_input("a chunk is over 4 GiB"))?;
    for (slot, &offset) in bytes.as_chunks_mut().0.iter_mut().zip(&offsets) {
        *slot = (offset as u64).to_le_bytes();
    }
    let offsets = offsets.into_iter().map(|offset| offset as u32).collect();
    Ok(Run { rows: rows.len() as u64, bytes, offsets })
}

/// The chunk's rows, in the order of their example blocks.
fn place_rows(chunk: &[u8], first_row: u64, catalogue: &Catalogue) -> Result<Vec<Place>> {
    let shape = catalogue.shape();
    let (mut rows, mut labels, mut rest) = (Vec::new(), Vec::new(), chunk);
    while !rest.is_empty() {
        let number = first_row + rows.len() as u64;
        if number >= shape.rows {
            return Err(foreign_rows());
        }
        let example_block = example_block_of(shuffle_key(number), shape.example_blocks);
        rows.push(Place { example_block, class: 0, number, start: chunk.len() - rest.len() });
        record::prefetch(rest.get(AHEAD_BYTES..).unwrap_or_default());
        labels.push(Record::take(&mut rest)?.tag);
    }
    // In a loop of their own, the cache misses of a large table of labels overlap.
    for (row, label) in rows.iter_mut().zip(labels) {
        row.class = catalogue.class_of(label).ok_or_else(foreign_rows)?;
    }
    rows.sort_unstable_by_key(|row| row.example_block);
    Ok(rows)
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
    let (mut rows, mut nonzeros, mut stored_bytes) = (Vec::new(), 0, 0);
    for mut section in sections {
        section.chunks(256).take(AHEAD_BYTES / 256).for_each(record::prefetch);
        while !section.is_empty() {
            record::prefetch(section.get(AHEAD_BYTES..).unwrap_or_default());
            let start = section;
            let row = Record::take(&mut section)?;
            rows.push((shuffle_key(read_tag(&row)?.0), start));
            nonzeros += row.count;
            stored_bytes += start.len() - section.len() - record::HEADER_BYTES - TAG_BYTES;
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
    // Rescaling adds values and lengthens others. Without it, a row is stored as it is in its run.
    let rescaled_bytes = 8 * (nonzeros + rows.len() * catalogue.rescaler().filled().len());
    let is_rescaled = !catalogue.stats().columns.is_empty();
    block.reserve(rows.len(), if is_rescaled { rescaled_bytes } else { stored_bytes });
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
