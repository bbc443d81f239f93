//! A feature's list in a table that [estimates](super::estimate): a compact file's 8-bit multiples, in
//! *groups* of eight columns.
//!
//! A list starts with its `f32` unit, and its least and greatest multiples. If it is *dense*, a multiple for
//! each column follows. Otherwise each group that has weights follows, after its `u16` number.

use bytemuck::{cast, pod_read_unaligned};

/// The columns in a group.
pub(crate) const GROUP: usize = 8;
const HEAD_BYTES: usize = 6;
const GROUP_BYTES: usize = 2 + GROUP;

/// A group's number, and one feature's multiples for it.
pub(crate) type Group = (u32, [i8; GROUP]);

/// Returns where a group is in a dense list. The middle two of each four change places, because AVX2
/// unpacks the halves of a vector separately.
#[inline(always)]
pub(super) fn dense_place(group: usize) -> usize {
    group & !3 | (group & 1) << 1 | (group & 2) >> 1
}

/// Appends the list of some groups in rising order, for a table that starts at group `first` and has
/// `width` columns.
pub(super) fn write_list(unit: f32, groups: &[Group], first: u32, width: usize, to: &mut Vec<u8>) {
    let (mut least, mut greatest) = ([0; GROUP], [0; GROUP]);
    for (_, multiples) in groups {
        for lane in 0..GROUP {
            least[lane] = i16::from(multiples[lane]).min(least[lane]);
            greatest[lane] = i16::from(multiples[lane]).max(greatest[lane]);
        }
    }
    let extremes = [least.into_iter().fold(0, i16::min), greatest.into_iter().fold(0, i16::max)];
    to.extend_from_slice(&unit.to_ne_bytes());
    to.extend_from_slice(&extremes.map(|it| it as u8));
    // A dense list is added so much faster that it is worth twice the bytes.
    let (start, is_dense) = (to.len(), 2 * groups.len() * GROUP_BYTES >= width);
    to.resize(start + if is_dense { width } else { groups.len() * GROUP_BYTES }, 0);
    if is_dense {
        let body = to[start..].as_chunks_mut::<GROUP>().0;
        groups.iter().for_each(|it| body[dense_place((it.0 - first) as usize)] = cast(it.1));
        return;
    }
    for (to, &(group, multiples)) in to[start..].chunks_exact_mut(GROUP_BYTES).zip(groups) {
        to[..2].copy_from_slice(&((group - first) as u16).to_ne_bytes());
        to[2..].copy_from_slice(bytemuck::bytes_of(&multiples));
    }
}

/// One feature of one query.
#[derive(Clone, Copy)]
pub(super) struct Weighted<'a> {
    /// What a multiple of 1 adds to a score.
    pub factor: f32,
    /// The least and the most that it adds to any score.
    pub range: [f32; 2],
    pub multiples: Multiples<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Multiples<'a> {
    Dense(&'a [i8]),
    Sparse(&'a [[u8; GROUP_BYTES]]),
}

/// Returns the number and the multiples of one group of a sparse list.
#[inline(always)]
pub(super) fn read_group(bytes: &[u8; GROUP_BYTES]) -> (usize, [i8; GROUP]) {
    (pod_read_unaligned::<u16>(&bytes[..2]).into(), pod_read_unaligned(&bytes[2..]))
}

impl<'a> Weighted<'a> {
    #[inline(always)]
    pub fn new(list: &'a [u8], value: f32, width: usize) -> Self {
        let (head, body) = list.split_at(HEAD_BYTES);
        let factor = pod_read_unaligned::<f32>(&head[..4]) * value;
        let (a, b) = (f32::from(head[4] as i8) * factor, f32::from(head[5] as i8) * factor);
        let multiples = match body.len() == width {
            true => Multiples::Dense(bytemuck::cast_slice(body)),
            false => Multiples::Sparse(body.as_chunks().0),
        };
        Self { factor, range: if factor < 0.0 { [b, a] } else { [a, b] }, multiples }
    }

    /// Adds the feature to the scores of the groups from `first` on: `score = fma(multiple, factor, score)`.
    #[inline(always)]
    pub fn add_exactly(&self, first: usize, scores: &mut [[f32; GROUP]]) {
        match self.multiples {
            Multiples::Dense(all) => {
                for (group, scores) in (first..).zip(scores) {
                    self.add_group(all.as_chunks().0[dense_place(group)], scores);
                }
            }
            Multiples::Sparse(groups) => {
                for group in &groups[groups.partition_point(|it| read_group(it).0 < first)..] {
                    let (group, multiples) = read_group(group);
                    let Some(scores) = scores.get_mut(group - first) else { break };
                    self.add_group(multiples, scores);
                }
            }
        }
    }

    #[inline(always)]
    fn add_group(&self, multiples: [i8; GROUP], scores: &mut [f32; GROUP]) {
        // An infinite factor would turn the score of a class without a weight into NaN.
        let factor = self.factor.clamp(f32::MIN, f32::MAX);
        for lane in 0..GROUP {
            scores[lane] = f32::from(multiples[lane]).mul_add(factor, scores[lane]);
        }
    }
}
