//! Turns a compact file's lists into score tables.

use std::ops::Range;

use rayon::prelude::*;
use rotamax_algorithm::{FeatureWeights, LANES};
use rotamax_base::Result;

use super::{
    format::{FeatureNumbers, read_entry},
    stored::Stored,
};
use crate::{
    ScoreTable,
    scoring::{Columns, FeatureSet, MAX_TABLE_BLOCKS, SortedBuilder},
};

const TABLE_CLASSES: usize = MAX_TABLE_BLOCKS * LANES;
/// A thread converts about this many bytes of lists at a time.
const PIECE_BYTES: usize = 4 << 20;

/// All that a compact file says about its weights, except for the lists themselves.
pub(super) struct Layout {
    /// The class at each position.
    pub classes: Vec<u32>,
    pub intercepts: Vec<f32>,
    pub odds_compression: f32,
    pub numbers: FeatureNumbers,
    pub first_vector_feature: u32,
    /// Where the first list starts in the file.
    pub start: usize,
    /// In version 1, an entry of a sparse list is a 16-bit step and then an 8-bit weight.
    pub has_wide_entries: bool,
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
        let builders =
            || Vec::from_iter(self.classes.chunks(TABLE_CLASSES).map(|_| SortedBuilder::default()));
        let mut whole = builders();
        let threads = 0..rayon::current_num_threads();
        let mut parts = Vec::from_iter(threads.map(|_| (builders(), Vec::new())));
        for pieces in self.pieces(is_wanted).chunks(parts.len()) {
            parts.par_iter_mut().zip(pieces).try_for_each(|((builders, room), piece)| {
                let mut lists = file.read(piece.bytes.clone(), room)?;
                for feature in piece.features.clone() {
                    let list = lists.split_off(..self.numbers.length(feature));
                    if is_wanted(feature) {
                        self.add_list(feature, list.expect("it is in the piece"), builders);
                    }
                }
                Result::<()>::Ok(())
            })?;
            let mut by_table = Vec::from_iter(whole.iter_mut().map(|it| (it, Vec::new())));
            for (builders, _) in &mut parts {
                by_table.iter_mut().zip(builders).for_each(|((_, parts), part)| parts.push(part));
            }
            by_table.into_par_iter().for_each(|(whole, parts)| {
                parts.into_iter().for_each(|part| whole.append(part));
            });
        }
        let tables =
            self.classes.par_chunks(TABLE_CLASSES).zip(self.intercepts.par_chunks(TABLE_CLASSES));
        let finish = |((classes, intercepts), builder): (_, SortedBuilder)| {
            let mut columns = Columns::default();
            columns.add(classes, intercepts, self.odds_compression);
            builder.finish(columns, self.numbers.features() as u32)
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

    /// Gives each table's builder its part of one feature's list.
    fn add_list(&self, feature: usize, list: &[u8], builders: &mut [SortedBuilder]) {
        let (unit, feature) = (self.numbers.unit(feature), feature as u32);
        let mut add_row = |block: usize, multiples: &[i16; LANES]| {
            let (row, first) =
                (FeatureWeights { feature, multiples, unit }, block % MAX_TABLE_BLOCKS * LANES);
            builders[block / MAX_TABLE_BLOCKS].add_row(
                first,
                row,
                feature >= self.first_vector_feature,
            );
        };
        if list.len() == self.classes.len() {
            for (block, weights) in list.chunks(LANES).enumerate() {
                let mut multiples = [0; LANES];
                multiples.iter_mut().zip(weights).for_each(|(it, &byte)| *it = (byte as i8).into());
                add_row(block, &multiples);
            }
        } else if self.has_wide_entries {
            let read = |&[low, high, weight]: &[u8; 3]| {
                (usize::from(u16::from_le_bytes([low, high])), weight as i8)
            };
            self.each_sparse_row(list.as_chunks().0.iter().map(read), add_row);
        } else {
            self.each_sparse_row(list.as_chunks().0.iter().copied().map(read_entry), add_row);
        }
    }

    /// Shows `visit` each run of [`LANES`] positions that has weights, given each entry's step and weight.
    #[inline(always)]
    fn each_sparse_row(
        &self,
        entries: impl Iterator<Item = (usize, i8)>,
        mut visit: impl FnMut(usize, &[i16; LANES]),
    ) {
        let (mut position, mut block, mut multiples) = (0, None, [0; LANES]);
        for (step, weight) in entries {
            position += step;
            if weight == 0 || position >= self.classes.len() {
                continue;
            }
            if let Some(done) = block.replace(position / LANES).filter(|&it| it != position / LANES)
            {
                visit(done, &std::mem::take(&mut multiples));
            }
            multiples[position % LANES] = weight.into();
        }
        block.into_iter().for_each(|last| visit(last, &multiples));
    }
}
