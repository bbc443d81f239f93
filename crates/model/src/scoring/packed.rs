//! Scoring a packed class block where it lies, in little memory however large the block is.
//!
//! Only the groups of the queries' features are read. Those that lie close together are read at
//! once, so one query costs a few pages of the block, and a large batch one pass over it.

use std::ops::Range;

use bytemuck::cast_slice_mut;
use rotamax_algorithm::{GROUP_FEATURES, PackedGroup, PackedHeader};
use rotamax_base::Result;

use super::{Partial, Query, Weights, score, weights::add_squares};

const LONGEST_READ_BYTES: usize = 128 << 10;
/// Skipping less than a page would save nothing.
const SKIPPED_FROM_BYTES: usize = 4 << 10;
const GROUPS_AT_ONCE: usize = 1024;

/// Fills the bytes from that offset of a packed block.
pub trait ReadAt: FnMut(u64, &mut [u8]) -> Result<()> {}
impl<F: FnMut(u64, &mut [u8]) -> Result<()>> ReadAt for F {}

/// Some queries, and room for the rows of their features from one class block at a time.
pub struct Selection {
    /// Their features are renumbered, as places in `features`.
    queries: Vec<Query>,
    features: Vec<u32>,
}

impl Selection {
    /// What a feature takes beside its row: its number, its flag and where its group is.
    const FEATURE_BYTES: usize = 40;

    /// Cuts the queries into runs whose rows of `width` classes fit in `bytes`, or else are one query.
    pub fn cut(mut queries: Vec<Query>, width: usize, bytes: usize) -> Vec<Self> {
        let nonzeros = queries.iter().flat_map(|query| &query.nonzeros);
        let mut features: Vec<u32> = nonzeros.map(|&(feature, _)| feature).collect();
        features.sort_unstable();
        features.dedup();
        features.shrink_to_fit();
        if queries.len() > 1 && Self::memory_bytes(features.len(), width) > bytes {
            drop(features);
            let later = queries.split_off(queries.len() / 2);
            return [queries, later]
                .into_iter()
                .flat_map(|it| Self::cut(it, width, bytes))
                .collect();
        }
        for (feature, _) in queries.iter_mut().flat_map(|query| &mut query.nonzeros) {
            *feature = features.partition_point(|known| known < feature) as u32;
        }
        vec![Self { queries, features }]
    }

    /// What [`Self::score`] needs for this many distinct features.
    pub fn memory_bytes(features: usize, width: usize) -> usize {
        features * (width * size_of::<f32>() + Self::FEATURE_BYTES) + LONGEST_READ_BYTES
    }

    pub fn queries(&self) -> usize {
        self.queries.len()
    }

    /// Adds the block's share to each query's partial.
    pub fn score(&self, mut read_at: impl ReadAt, partials: &mut [Partial]) -> Result<()> {
        let header = read_header(&mut read_at)?;
        let known = self.features.partition_point(|&feature| feature < header.features());
        let width = header.classes().len();
        let mut table = Table {
            classes: header.classes(),
            intercepts: vec![0.0; width],
            stored: vec![false; self.features.len()],
            rows: vec![0.0; known * width],
        };
        read_at(header.intercepts_range().start as u64, cast_slice_mut(&mut table.intercepts))?;

        let features = &self.features[..known];
        let group_of = |feature: u32| feature as usize / GROUP_FEATURES;
        let groups = features.chunk_by(|&a, &b| group_of(a) == group_of(b));
        let mut place = 0;
        read_groups(&header, groups.map(|run| group_of(run[0])), &mut read_at, |group, rows| {
            place += features[place..].iter().take_while(|&&f| group_of(f) < group).count();
            for &feature in features[place..].iter().take_while(|&&f| group_of(f) == group) {
                let row = &rows[feature as usize % GROUP_FEATURES * header.width()..][..width];
                table.rows[place * width..][..width].copy_from_slice(row);
                table.stored[place] = true;
                place += 1;
            }
        })?;
        score(&table, &self.queries, partials);
        Ok(())
    }
}

struct Table {
    classes: Range<u32>,
    intercepts: Vec<f32>,
    stored: Vec<bool>,
    rows: Vec<f32>,
}

impl Weights for Table {
    fn classes(&self) -> Range<u32> {
        self.classes.clone()
    }

    fn intercepts(&self) -> &[f32] {
        &self.intercepts
    }

    #[inline(always)]
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]> {
        let (stored, rows, width) = (&self.stored[..], &self.rows[..], self.intercepts.len());
        move |place| stored[place as usize].then(|| &rows[place as usize * width..][..width])
    }
}

/// The block's index, and the same bits as [`squared_norm`](super::squared_norm) of it.
pub fn packed_squared_norm(mut read_at: impl ReadAt) -> Result<(u32, f64)> {
    let header = read_header(&mut read_at)?;
    let mut lanes = vec![0.0; header.width()];
    for first in (0..header.groups()).step_by(GROUPS_AT_ONCE) {
        let groups = first..header.groups().min(first + GROUPS_AT_ONCE);
        read_groups(&header, groups, &mut read_at, |_, rows| add_squares(&mut lanes, rows))?;
    }
    Ok((header.index(), lanes[..header.classes().len()].iter().sum()))
}

fn read_header(read_at: &mut impl ReadAt) -> Result<PackedHeader> {
    let mut front = [0; PackedHeader::BYTES];
    read_at(0, &mut front)?;
    PackedHeader::parse(&front)
}

/// Shows `found` the number and the rows of each of these groups that is not all zeros.
fn read_groups(
    header: &PackedHeader,
    groups: impl Iterator<Item = usize> + Clone,
    read_at: &mut impl ReadAt,
    mut found: impl FnMut(usize, &[f32]),
) -> Result<()> {
    let (mut numbers, mut stored) = (groups.clone(), Vec::<(usize, PackedGroup)>::new());
    read_ranges(groups.map(|group| header.entry_range(group)), read_at, |_, entry| {
        let located = numbers.next().zip(Some(header.locate(entry)?));
        stored.extend(located.filter(|(_, group)| !group.range.is_empty()));
        Ok(())
    })?;
    let mut rows = vec![0.0; GROUP_FEATURES * header.width()];
    read_ranges(stored.iter().map(|(_, group)| group.range.clone()), read_at, |place, bytes| {
        let (number, group) = &stored[place];
        header.decode(group, bytes, &mut rows).map(|()| found(*number, &rows))
    })
}

/// Shows `found` the place in the list and the bytes of each range. Rising ranges share reads.
fn read_ranges(
    mut ranges: impl Iterator<Item = Range<usize>> + Clone,
    read_at: &mut impl ReadAt,
    mut found: impl FnMut(usize, &[u8]) -> Result<()>,
) -> Result<()> {
    let (mut held, mut bytes, mut index) = (0..0, Vec::new(), 0);
    while let Some(range) = ranges.next() {
        if range.start < held.start || range.end > held.end {
            held = range.clone();
            for next in ranges.clone() {
                let is_near = (held.start..held.end + SKIPPED_FROM_BYTES).contains(&next.start);
                if !is_near || next.end - held.start > LONGEST_READ_BYTES {
                    break;
                }
                held.end = held.end.max(next.end);
            }
            bytes.resize(held.len(), 0);
            read_at(held.start as u64, &mut bytes)?;
        }
        found(index, &bytes[range.start - held.start..range.end - held.start])?;
        index += 1;
    }
    Ok(())
}
