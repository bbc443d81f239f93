//! Turns a compact file's lists into score tables.

use std::ops::Range;

use rayon::prelude::*;
use rotamax_algorithm::{FeatureWeights, GapRule, LANES};
use rotamax_base::Result;

use super::{
    format::{FeatureNumbers, read_entry},
    stored::Stored,
};
use crate::{
    ScoreTable,
    scoring::{
        Columns, ESTIMATED_TABLE_CLASSES, FeatureSet, GROUP, Group, MAX_TABLE_BLOCKS, SortedBuilder,
    },
};

/// A thread converts about this many bytes of lists at a time.
const PIECE_BYTES: usize = 4 << 20;

/// All that a compact file says about its weights, except for the lists themselves.
pub(super) struct Layout {
    /// The class at each position.
    pub classes: Vec<u32>,
    pub intercepts: Vec<f32>,
    pub odds_compression: f32,
    pub gaps: Vec<GapRule>,
    pub numbers: FeatureNumbers,
    pub first_vector_feature: u32,
    /// The earlier features that have wide lists too, in order.
    pub whitened: Vec<u32>,
    /// Where the first list starts in the file.
    pub start: usize,
    /// In version 1, an entry of a sparse list is a 16-bit step and then an 8-bit weight.
    pub has_wide_entries: bool,
    /// Whether the tables estimate the share of the unlikely classes.
    pub estimates: bool,
}

/// Some consecutive features, and where their lists are in the file.
struct Piece {
    features: Range<usize>,
    bytes: Range<usize>,
}

impl Layout {
    /// Makes tables of the `wanted` features' weights, or of all. It uses the current rayon pool.
    pub fn tables(&self, file: &Stored, wanted: Option<&FeatureSet>) -> Result<Vec<ScoreTable>> {
        let is_wanted = |feature| wanted.is_none_or(|it| it.rank(feature as u32).is_some());
        let builders = || {
            Vec::from_iter(
                self.classes.chunks(self.table_classes()).map(|_| SortedBuilder::default()),
            )
        };
        let mut whole = builders();
        if wanted.is_none() {
            let bytes = 2 * (file.len() - self.start) / whole.len();
            whole.iter_mut().for_each(|builder| builder.reserve(bytes));
        }
        let threads = 0..rayon::current_num_threads();
        let mut parts = Vec::from_iter(threads.map(|_| (builders(), Vec::new(), Vec::new())));
        for pieces in self.pieces(is_wanted).chunks(parts.len()) {
            parts.par_iter_mut().zip(pieces).try_for_each(
                |((builders, room, groups), piece)| {
                    let mut lists = file.read(piece.bytes.clone(), room)?;
                    for feature in piece.features.clone() {
                        let list = lists.split_off(..self.numbers.length(feature));
                        let list = list.expect("it is in the piece");
                        if is_wanted(feature) && self.is_wide(feature, list) {
                            self.add_wide_list(feature, list, builders);
                        } else if is_wanted(feature) {
                            self.read_groups(list, groups);
                            self.add_groups(feature, groups, builders);
                        }
                    }
                    Result::<()>::Ok(())
                },
            )?;
            let mut by_table = Vec::from_iter(whole.iter_mut().map(|it| (it, Vec::new())));
            for (builders, ..) in &mut parts {
                by_table.iter_mut().zip(builders).for_each(|((_, parts), part)| parts.push(part));
            }
            by_table.into_par_iter().for_each(|(whole, parts)| {
                parts.into_iter().for_each(|part| whole.append(part));
            });
        }
        let tables = self
            .classes
            .par_chunks(self.table_classes())
            .zip(self.intercepts.par_chunks(self.table_classes()));
        let finish = |((classes, intercepts), builder): (_, SortedBuilder)| {
            let mut columns = Columns::default();
            columns.add(classes, intercepts, self.odds_compression);
            columns.gaps.clone_from(&self.gaps);
            match self.estimates {
                true => builder.finish_to_estimate(columns, self.numbers.features() as u32),
                false => builder.finish(columns, self.numbers.features() as u32),
            }
        };
        tables.zip(whole).map(finish).collect()
    }

    /// Returns pieces that have every wanted feature.
    fn pieces(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<Piece> {
        let (mut pieces, mut end) = (Vec::<Piece>::new(), self.start);
        for feature in 0..self.numbers.features() {
            let bytes = end..end + self.numbers.length(feature);
            end = bytes.end;
            match pieces.last_mut() {
                _ if !is_wanted(feature) => {}
                Some(last) if end - last.bytes.start <= PIECE_BYTES => {
                    (last.features.end, last.bytes.end) = (feature + 1, end);
                }
                _ => pieces.push(Piece { features: feature..feature + 1, bytes }),
            }
        }
        pieces
    }

    fn table_classes(&self) -> usize {
        if self.estimates { ESTIMATED_TABLE_CLASSES } else { MAX_TABLE_BLOCKS * LANES }
    }

    fn is_wide(&self, feature: usize, list: &[u8]) -> bool {
        let feature = feature as u32;
        (feature >= self.first_vector_feature || self.whitened.binary_search(&feature).is_ok())
            && list.len() == 2 * self.classes.len()
    }

    /// Gives each table's builder its part of a wide list.
    fn add_wide_list(&self, feature: usize, list: &[u8], builders: &mut [SortedBuilder]) {
        let (unit, feature, width) =
            (self.numbers.unit(feature), feature as u32, self.table_classes());
        for (first, block) in (0..).step_by(LANES).zip(list.as_chunks().0.chunks(LANES)) {
            let weight = |lane| block.get(lane).map_or(0, |&it| i16::from_le_bytes(it));
            let row = FeatureWeights { feature, multiples: &std::array::from_fn(weight), unit };
            builders[first / width].add_row(
                first % width,
                row,
                feature >= self.first_vector_feature,
            );
        }
    }

    /// Gives each table's builder its part of one feature's groups.
    fn add_groups(&self, feature: usize, mut groups: &[Group], builders: &mut [SortedBuilder]) {
        let (unit, feature, width) =
            (self.numbers.unit(feature), feature as u32, self.table_classes());
        while let Some(first) = groups.first() {
            let table = first.0 as usize * GROUP / width;
            let (start, end) = (table * width, self.classes.len().min((table + 1) * width));
            let own;
            (own, groups) =
                groups.split_at(groups.partition_point(|it| it.0 as usize * GROUP < end));
            match self.estimates {
                true => builders[table].add_groups_to_estimate(feature, unit, own, start..end),
                false => builders[table].add_groups(
                    feature,
                    unit,
                    own,
                    start,
                    feature >= self.first_vector_feature,
                ),
            }
        }
    }

    /// Overwrites `groups` with those in which a list has weights.
    fn read_groups(&self, list: &[u8], groups: &mut Vec<Group>) {
        groups.clear();
        if list.len() == self.classes.len() {
            let ((whole, rest), mut last) = (list.as_chunks::<GROUP>(), [0; GROUP]);
            last[..rest.len()].copy_from_slice(rest);
            let all = (0..).zip(whole.iter().chain([&last]).map(|&bytes| bytemuck::cast(bytes)));
            groups.extend(all.filter(|group: &Group| group.1 != [0; GROUP]));
        } else if self.has_wide_entries {
            let read = |&[low, high, weight]: &[u8; 3]| {
                (usize::from(u16::from_le_bytes([low, high])), weight as i8)
            };
            self.gather(list.as_chunks().0.iter().map(read), groups);
        } else {
            self.gather(list.as_chunks().0.iter().copied().map(read_entry), groups);
        }
    }

    /// Makes groups of a sparse list, given each entry's step and weight. Where a group ends is hard to
    /// predict, so no branch depends on that.
    #[inline(always)]
    fn gather(&self, entries: impl ExactSizeIterator<Item = (usize, i8)>, groups: &mut Vec<Group>) {
        groups.resize(entries.len(), Group::default());
        let (mut position, mut last, mut count) = (0, usize::MAX, 0);
        let (room, classes) = (&mut groups[..], self.classes.len());
        for (step, weight) in entries {
            position += step;
            if weight != 0 && position < classes {
                count +=
                    usize::from(std::mem::replace(&mut last, position / GROUP) != position / GROUP);
                let group = &mut room[count - 1];
                (group.0, group.1[position % GROUP]) = (last as u32, weight);
            }
        }
        groups.truncate(count);
    }
}
