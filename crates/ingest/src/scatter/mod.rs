//! The fourth step of ingest, which gives a chunk's rows their features, and groups them by example
//! block.
//!
//! The names of the features travel in the same way. The first chunk that has a term sends its name
//! to the catalogue's page for it, so the names of dropped terms never leave their chunks.

#[cfg(test)]
mod coding_tests;
mod replies;
mod text_rows;

use foldhash::HashMap;
use rotamax_algorithm::{Limit, PaddedRow, Row, RowVector, Sampler, Shape, example_block_of};
use rotamax_base::Result;
use rotamax_features::{Pages, index_name, write_name};
use rotamax_kernel::prefetch;
use rotamax_sources::Record;

pub(crate) use self::replies::foreign_rows;
use self::{
    replies::Replies,
    text_rows::{CodedRow, TextRows},
};
use crate::{
    Numbering, chunk::ChunkReader, kept_ranks::RankFinder, radix, rescaler::Rescaler,
    run_row::RunRow, sections::SectionWriter, vectors::StoredVectors, weights::MARK_OF_A_NAME,
};

/// Rows that are copied in shuffled order are prefetched this many rows ahead.
const AHEAD_ROWS: usize = 16;

/// One chunk's rows, with numbered features, grouped by example block.
///
/// It has one section for each example block, then one for each page of the catalogue, and then one
/// with a sample of the rows for each of the [`Sampler`]'s ranges of classes. Sections with the
/// same number may be joined end to end, in any order. `run_row` describes a row.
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

/// A chunk's rows in the form of a run, before they are grouped.
struct StoredRows {
    bytes: Vec<u8>,
    /// For each row, its example block, its length and where it starts.
    places: Vec<(u32, u32, usize)>,
    /// The sampled rows of each of the [`Sampler`]'s ranges.
    samples: Vec<Vec<u8>>,
}

/// Turns chunks into runs.
pub struct Scatterer {
    numbering: Numbering,
    shards: Vec<RankFinder>,
    class_by_label_key: HashMap<u64, u32>,
    sampler: Sampler,
    rescaler: Rescaler,
    /// The limits of the rescaled values.
    limits: Vec<Limit>,
    codes_rows: bool,
}

impl Scatterer {
    /// Makes a scatterer for the chunks of the data set that has this numbering.
    pub fn new(mut numbering: Numbering) -> Self {
        let shards = numbering.take_shards();
        let stats = numbering.stats();
        Self {
            class_by_label_key: stats.classes.iter().map(|it| it.label_key).zip(0..).collect(),
            sampler: Sampler::new(stats),
            rescaler: Rescaler::new(&stats.columns, &stats.limits),
            limits: stats.limits.iter().map(|limit| limit.rescaled(&stats.columns)).collect(),
            shards,
            numbering,
            codes_rows: false,
        }
    }

    /// Says whether rows are to be coded where that makes them smaller. It pays if they cross a network,
    /// and assembling them then needs an [`Expansion`](crate::Expansion).
    #[must_use]
    pub fn coding_rows(self, codes_rows: bool) -> Self {
        Self { codes_rows, ..self }
    }

    /// An approximate upper bound on the memory that scattering a chunk takes, given its
    /// [`crate::Chunk::unpacked_bytes`]. It includes the chunk, its ranks and the run. `numbering_bytes` is the size of the
    /// stored [`Numbering`].
    pub fn memory_bytes(numbering_bytes: u64, unpacked_bytes: u64) -> u64 {
        6 * numbering_bytes + 6 * unpacked_bytes
    }

    /// Turns a chunk into a run. `ranks` has the chunk's section of each shard's result, in order.
    pub fn scatter(&self, chunk: &[u8], ranks: &[&[u8]]) -> Result<Run> {
        let (chunk, shape) = (ChunkReader::new(chunk)?, self.numbering.stats().shape);
        // The processor's widest vectors are used, which changes no result.
        let simd = pulp::Arch::new();
        let mut replies = simd.dispatch(
            #[inline(always)]
            || Replies::read(&chunk, ranks, &self.shards, &self.numbering),
        )?;
        let StoredRows { bytes, mut places, samples } = simd.dispatch(
            #[inline(always)]
            || self.store_rows(&chunk, &mut replies),
        )?;
        let mut names = replies.into_pages();
        for &(feature, index) in &self.numbering.absences {
            let page = &mut names[Pages::new(shape.features).page_of(feature) as usize];
            page.extend_from_slice(&feature.to_le_bytes());
            write_name(page, index_name(&index.to_le_bytes()));
        }
        radix::sort_by_number(&mut places, |&(example_block, ..)| example_block);

        let sections = Run::first_sample_section(shape) + self.sampler.ranges();
        let rest_bytes: usize = names.iter().chain(&samples).map(Vec::len).sum();
        let mut run = SectionWriter::new(sections, bytes.len() + rest_bytes);
        for (i, &(example_block, length, start)) in places.iter().enumerate() {
            if let Some(&(_, length, start)) = places.get(i + AHEAD_ROWS) {
                prefetch(bytes[start..].as_ptr(), (length as usize + 63).min(512));
            }
            run.section(example_block).extend_from_slice(&bytes[start..][..length as usize]);
        }
        for (section, bytes) in (shape.example_blocks..).zip(names.into_iter().chain(samples)) {
            run.section(section).extend_from_slice(&bytes);
        }
        Ok(Run { rows: places.len() as u64, bytes: run.finish() })
    }

    /// Gives every row its stored form. It takes them in the chunk's order, in which their terms'
    /// local numbers mostly ascend.
    #[inline(always)]
    fn store_rows(&self, chunk: &ChunkReader, replies: &mut Replies) -> Result<StoredRows> {
        let (stats, shuffle_keys) =
            (self.numbering.stats(), std::mem::take(&mut replies.shuffle_keys));
        let classes = self.find_classes(chunk, &shuffle_keys)?;
        let occurrences = chunk.occurrences();
        let mut text_rows = TextRows::new(&self.numbering, &occurrences);
        let (mut records, mut row) = (chunk.records, PaddedRow::default());
        let (mut features, mut values, mut vector, mut steps) = (vec![], vec![], vec![], vec![]);
        let mut bytes =
            Vec::with_capacity(3 * records.len() / 2 + 4 * occurrences.len() + 16 * classes.len());
        let mut terms = Vec::new();
        let mut places = Vec::with_capacity(classes.len());
        let mut samples = vec![Vec::new(); self.sampler.ranges() as usize];
        for (&shuffle_key, (class, is_sampled)) in shuffle_keys.iter().zip(classes) {
            row.clear();
            let mut coded_nonzeros = None;
            let (weight, group) = match &mut text_rows {
                Some(text_rows) if self.codes_rows => {
                    terms.clear();
                    let CodedRow { weight, group, nonzeros } =
                        text_rows.code(&mut records, replies, &mut terms, &mut row, is_sampled)?;
                    coded_nonzeros = nonzeros;
                    (weight, group)
                }
                Some(text_rows) => text_rows.take(&mut records, replies, &mut row)?,
                None => {
                    let record = Record::take(&mut records)?;
                    record.unpack(&mut features, &mut values);
                    replies.number_row(&features, &values, &mut row)?;
                    (record.weight, record.tag.try_into().map_or(0, u32::from_le_bytes))
                }
            };
            let weight = if weight == MARK_OF_A_NAME { self.numbering.name_weight } else { weight };
            let stored = StoredVectors::take(&mut records, &stats.vectors)?;
            let mut rounded = None;
            if stored.present != 0 {
                stored.apply(&stats.vectors, &mut vector);
                rounded = Some(RowVector::round(stored.present, &vector, &mut steps));
            }

            let (start, example_block) =
                (bytes.len(), example_block_of(shuffle_key, stats.shape.example_blocks));
            RunRow::write_place(&mut bytes, shuffle_key, example_block, coded_nonzeros.is_some());
            if coded_nonzeros.is_some() {
                Row::write(&mut bytes, class, weight, &[], &[], rounded);
            } else if text_rows.is_some() {
                Row::write_rounded(&mut bytes, class, weight, &mut row, rounded);
            } else {
                let (features, values) = row.nonzeros();
                Row::write(&mut bytes, class, weight, features, values, rounded);
            }
            Row::set_group(&mut bytes, start + size_of::<u32>(), group);
            if let Some(nonzeros) = coded_nonzeros {
                RunRow::write_terms(&mut bytes, nonzeros, &terms);
                if is_sampled {
                    // Storing a row can round its values in place, and the sample has the result.
                    Row::write_rounded(&mut terms, class, weight, &mut row, None);
                }
            }
            places.push((example_block, (bytes.len() - start) as u32, start));

            self.sampler.offer_vector(shuffle_key, class, rounded, &mut samples);
            if is_sampled {
                row.nonzeros().0.clone_into(&mut features);
                row.nonzeros().1.clone_into(&mut values);
                self.rescaler.apply(&mut features, &mut values);
                Limit::clamp(&self.limits, &features, &mut values);
                self.sampler.add(class, &features, &values, &mut samples);
            }
        }
        Ok(StoredRows { bytes, places, samples })
    }

    /// Each row's class, and whether the row is in the sample. They are found in loops of their own,
    /// so that the cache misses of large tables overlap.
    fn find_classes(&self, chunk: &ChunkReader, shuffle_keys: &[u64]) -> Result<Vec<(u32, bool)>> {
        let mut classes = vec![(0, false); chunk.label_keys.len()];
        for ((class, _), &key) in classes.iter_mut().zip(chunk.label_keys) {
            *class =
                *self.class_by_label_key.get(&u64::from_le_bytes(key)).ok_or_else(foreign_rows)?;
        }
        for ((class, is_sampled), &shuffle_key) in classes.iter_mut().zip(shuffle_keys) {
            *is_sampled = self.sampler.takes(shuffle_key, *class);
        }
        Ok(classes)
    }
}
