//! The last two steps of ingest, which shuffle the rows. *Scattering* groups a chunk's rows by
//! example block, and *assembling* makes each example block from its rows of every chunk.
//!
//! The names of the features travel in the same way. The first chunk that has a term sends its name
//! to the catalogue's page for it, so the names of dropped terms never leave their chunks.

use foldhash::HashMap;
use rotamax_algorithm::{
    DataStats, ExampleBlock, ExampleBlockBuilder, Limit, Row, RowCoding, RowVector, Sampler, Shape,
    example_block_of,
};
use rotamax_base::{Error, Result};

use crate::{
    Numbering,
    chunk::{ChunkReader, Entry},
    numbering::Feature,
    rescaler::Rescaler,
    sections::SectionWriter,
    shard::Rank,
    vectors::StoredVectors,
};
use rotamax_features::{NumberedRow, Pages, take_name, write_name};
use rotamax_sources::{Record, record};

/// Rows that are read in order are prefetched this many bytes ahead.
const AHEAD_BYTES: usize = 4096;
/// Rows that are read in shuffled order are prefetched this many rows ahead.
const AHEAD_ROWS: usize = 6;

/// One chunk's rows, with numbered features, grouped by example block.
///
/// It has one section for each example block, then one for each page of the catalogue, and then one
/// with a sample of the rows for each of the [`Sampler`]'s ranges of classes. Sections with the
/// same number may be joined end to end, in any order. A row is its [`place_in_block`], and
/// then the form that it has in an example block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The number of rows in the run.
    pub rows: u64,
    /// The sections, laid out as [`crate::sections`] describes.
    pub bytes: Vec<u8>,
}

impl Run {
    /// The number of the first section that has a sample. All before it are for example blocks and
    /// pages.
    pub fn first_sample_section(shape: Shape) -> u32 {
        shape.example_blocks + Pages::new(shape.features).count()
    }
}

/// A row of a chunk, and where it goes.
struct Destination {
    example_block: u32,
    class: u32,
    shuffle_key: u64,
    start: usize,
}

/// What the shards' replies say about a chunk.
struct Replies {
    /// The shuffle key of each row.
    shuffle_keys: Vec<u64>,
    /// For each local number, the term's feature, or `None` if it was dropped.
    features: Vec<Option<Feature>>,
    /// For each page, the names that this chunk must supply, each after its feature's number.
    names: Vec<Vec<u8>>,
}

/// Turns chunks into runs.
pub struct Scatterer {
    numbering: Numbering,
    class_by_label_key: HashMap<u64, u32>,
    sampler: Sampler,
    rescaler: Rescaler,
}

impl Scatterer {
    /// Makes a scatterer for the chunks of the data set that has this numbering.
    pub fn new(numbering: Numbering) -> Self {
        let stats = numbering.stats();
        Self {
            class_by_label_key: stats.classes.iter().map(|it| it.label_key).zip(0..).collect(),
            sampler: Sampler::new(stats),
            rescaler: Rescaler::new(&stats.columns),
            numbering,
        }
    }

    /// An approximate upper bound on the memory that scattering a chunk of `chunk_bytes` bytes
    /// takes, including the chunk, its ranks and the run. `numbering_bytes` is the size of the
    /// stored [`Numbering`].
    pub fn memory_bytes(numbering_bytes: u64, chunk_bytes: u64) -> u64 {
        6 * numbering_bytes + 6 * chunk_bytes
    }

    /// Turns a chunk into a run. `ranks` has the chunk's section of each shard's result, in order.
    pub fn scatter(&self, chunk: &[u8], ranks: &[&[u8]]) -> Result<Run> {
        let (chunk, shape) = (ChunkReader::new(chunk)?, self.numbering.stats().shape);
        let Replies { shuffle_keys, features, names } = self.read_replies(&chunk, ranks)?;
        let (records, rows) = (chunk.records(), self.place_rows(chunk.records(), shuffle_keys)?);
        let mut samples = vec![Vec::new(); self.sampler.ranges() as usize];
        let sections = Run::first_sample_section(shape) + self.sampler.ranges();
        // A run can be twice as large as the records, because a count that was stored once for a
        // whole row becomes a value for each feature.
        let mut run = SectionWriter::new(sections, 2 * records.len());

        let (mut terms, mut counts, mut row) = (Vec::new(), Vec::new(), NumberedRow::default());
        let (bases, mut vector, mut steps) =
            (&self.numbering.stats().vectors, Vec::new(), Vec::new());
        for (i, &Destination { example_block, class, shuffle_key, start }) in
            rows.iter().enumerate()
        {
            prefetch_row(rows.get(i + AHEAD_ROWS).map_or(&[], |ahead| &records[ahead.start..]));
            let mut rest = &records[start..];
            let record = Record::take(&mut rest)?;
            let stored = StoredVectors::take(&mut rest, bases)?;
            stored.apply(bases, &mut vector);
            let rounded = (stored.present != 0)
                .then(|| RowVector::round(stored.present, &vector, &mut steps));
            record.unpack::<u32>(&mut terms, &mut counts);
            row.clear();
            for (&term, &count) in terms.iter().zip(&counts) {
                if let Some(feature) = features.get(term as usize).ok_or_else(foreign_rows)? {
                    row.push(feature.number, feature.group, count * feature.factor);
                }
            }
            if let Some(groups) = &self.numbering.groups {
                groups.weigh(&mut row);
                RowCoding::round(&mut row.values);
            }
            let section = run.section(example_block);
            section.extend(place_in_block(shuffle_key, example_block).to_le_bytes());
            Row::write(section, class, record.weight, &row.features, &row.values, rounded);
            self.sampler.offer_vector(shuffle_key, class, rounded, &mut samples);
            if self.sampler.takes(shuffle_key, class) {
                Limit::clamp(&self.numbering.stats().limits, &row.features, &mut row.values);
                self.rescaler.apply(&mut row.features, &mut row.values);
                self.sampler.add(class, &row.features, &row.values, &mut samples);
            }
        }
        let rest_bytes = names.iter().chain(&samples).map(Vec::len).sum();
        run.section(shape.example_blocks).reserve_exact(rest_bytes);
        for (section, bytes) in (shape.example_blocks..).zip(names.into_iter().chain(samples)) {
            run.section(section).extend_from_slice(&bytes);
        }
        Ok(Run { rows: rows.len() as u64, bytes: run.finish() })
    }

    /// Numbers the chunk's terms and the copies of its rows, given its `ranks` from each shard.
    fn read_replies(&self, chunk: &ChunkReader, ranks: &[&[u8]]) -> Result<Replies> {
        let (mut entries, mut rows) = (chunk.entries(), chunk.hashed_rows());
        let replies: usize = ranks.iter().map(|section| Rank::all_in(section).len()).sum();
        if ranks.len() != self.numbering.shards() || replies != entries.len() {
            return Err(foreign_rows());
        }
        let pages = Pages::new(self.numbering.stats().shape.features);
        let (mut features, mut names) =
            (vec![None; chunk.terms()], vec![vec![]; pages.count() as usize]);
        let mut shuffle_keys = vec![0; rows.len()];
        for (shard, section) in ranks.iter().enumerate() {
            for (rank, entry) in Rank::all_in(section).zip(&mut entries) {
                let term = match entry {
                    Entry::Term(term) => term,
                    Entry::Rows(count) => {
                        for (row, copy) in
                            rows.split_off(..count).ok_or_else(foreign_rows)?.iter().zip(0..)
                        {
                            *shuffle_keys.get_mut(row.position()).ok_or_else(foreign_rows)? =
                                row.shuffle_key(rank.first_copy_number().wrapping_add(copy));
                        }
                        continue;
                    }
                };
                let Some(mut feature) = rank.get().and_then(|it| self.numbering.feature(shard, it))
                else {
                    continue;
                };
                if let Some(groups) = &self.numbering.groups {
                    let key =
                        || groups.term_key(feature.group, chunk.name(term).unwrap_or_default());
                    feature.factor *= groups.damping(feature.group, key);
                }
                *features.get_mut(term).ok_or_else(foreign_rows)? = Some(feature);
                if rank.is_first_occurrence() {
                    let page = &mut names[pages.page_of(feature.number) as usize];
                    page.extend(feature.number.to_le_bytes());
                    write_name(page, chunk.name(term)?);
                }
            }
        }
        Ok(Replies { shuffle_keys, features, names })
    }

    /// The chunk's rows, in the order of their example blocks.
    fn place_rows(&self, records: &[u8], shuffle_keys: Vec<u64>) -> Result<Vec<Destination>> {
        let shape = self.numbering.stats().shape;
        let (mut rows, mut labels, mut rest) = (Vec::new(), Vec::new(), records);
        for shuffle_key in shuffle_keys {
            let example_block = example_block_of(shuffle_key, shape.example_blocks);
            rows.push(Destination {
                example_block,
                class: 0,
                shuffle_key,
                start: records.len() - rest.len(),
            });
            prefetch_row(rest.get(AHEAD_BYTES..).unwrap_or_default());
            let tag = Record::take(&mut rest)?.tag.try_into().map_err(|_| record::damaged())?;
            StoredVectors::take(&mut rest, &self.numbering.stats().vectors)?;
            labels.push(u64::from_le_bytes(tag));
        }
        // The labels are looked up in a loop of their own, so that the cache misses of a large
        // table overlap.
        for (row, label) in rows.iter_mut().zip(labels) {
            row.class = *self.class_by_label_key.get(&label).ok_or_else(foreign_rows)?;
        }
        rows.sort_unstable_by_key(|row| row.example_block);
        Ok(rows)
    }
}

/// The number by which a row is sorted within its example block. Its top byte is the same for the
/// whole block, and shows if another block's section has strayed in. Rows that get the same number
/// are sorted by their bytes.
fn place_in_block(shuffle_key: u64, example_block: u32) -> u32 {
    example_block << 24 | shuffle_key as u32 & 0xff_ffff
}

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
    let (shape, rescaler) = (stats.shape, Rescaler::new(&stats.columns));
    let (mut rows, mut nonzeros, mut stored_bytes) = (Vec::new(), 0, 0);
    for mut section in sections {
        section.chunks(256).take(AHEAD_BYTES / 256).for_each(prefetch_row);
        while !section.is_empty() {
            prefetch_row(section.get(AHEAD_BYTES..).unwrap_or_default());
            let (place, start) = section.split_first_chunk().ok_or_else(record::damaged)?;
            section = start;
            nonzeros += Row::take(&mut section).ok_or_else(record::damaged)?.count();
            let bytes = &start[..start.len() - section.len()];
            rows.push((u32::from_le_bytes(*place), bytes));
            stored_bytes += bytes.len();
        }
    }
    rows.sort_unstable();
    let block_of = |&(place, _): &(u32, _)| place >> 24;
    if rows.first().map(block_of) != rows.last().map(block_of) {
        return Err(Error::damaged("the sections belong to different example blocks"));
    }

    let mut block = ExampleBlockBuilder::new(shape.features);
    // Rescaling adds values and lengthens others. Without it, a row is stored as it is in its run.
    let rescaled_bytes = 8 * (nonzeros + rows.len() * (2 + rescaler.filled().len()));
    let is_rescaled = !stats.columns.is_empty();
    block.reserve(if is_rescaled { rescaled_bytes } else { stored_bytes });
    let (mut features, mut values) = (Vec::new(), Vec::new());
    for (i, &(_, mut start)) in rows.iter().enumerate() {
        prefetch_row(rows.get(i + AHEAD_ROWS).map_or(&[], |&(_, start)| start));
        let row = Row::take(&mut start).expect("it was read before");
        row.copy_to(&mut features, &mut values);
        if row.class >= shape.classes
            || !Row::is_sound(row.weight, &features, &values, shape.features)
        {
            return Err(foreign_rows());
        }
        rescaler.apply(&mut features, &mut values);
        block.push_with_vector(row.class, row.weight, &features, &values, row.vector);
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

fn foreign_rows() -> Error {
    Error::damaged("the rows are not the ones that the catalogue was made from")
}

/// Prefetches the first six cache lines of `bytes`. Rows are found by following lengths or in
/// shuffled order, so the processor cannot predict which comes next.
#[inline]
fn prefetch_row(bytes: &[u8]) {
    rotamax_kernel::prefetch(bytes.as_ptr(), bytes.len().min(6 * 64));
}
