//! Takes a text out of some of the measured rows, so that the laps can fit the factor for rows that lack it.
//!
//! What a gap costs changes with the number of rows, so a [trial](crate::trial) on a sample misleads in large data. There
//! the job's own model is measured instead. A row's non-zeros are in no order, so those of the text go last, and the
//! [`rotamax_kernel::BlendTile`] leaves them out. `journal/missing-parts.md` has the measurements.

use std::{cmp::Reverse, ops::Range};

use rotamax_kernel::{BlendRow, LANES, scale_hash};
use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::{
    GapRule, Layout, MissingTexts, TextColumns, blend, class_block::Header, gaps::GapFactors,
};

/// For each row that is measured with some one gap, this many are measured whole.
const WHOLE_ROWS: u64 = 4;

/// The *gaps* that a job measures. Each of the `single` texts is one, and the last is all the texts together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TextGaps {
    /// The texts that have the most features, if there are several.
    single: Vec<u16>,
    /// See [`blend::temperatures_of_a_gap`].
    temperatures: u32,
    /// See [`TextColumns::claims`].
    claims: Vec<f32>,
    /// Where each run of features starts, and its place among the [`TextColumns::features`], if it has one.
    runs: Vec<(u32, Option<u16>)>,
}

impl TextGaps {
    /// The gaps of data that has these `columns`, if it has any and the `layout` has room for them.
    pub fn new(columns: &TextColumns, layout: &Layout) -> Option<Self> {
        let TextColumns { features, claims } = columns;
        let of_column = |(column, runs): (u16, &Vec<Range<u32>>)| {
            Vec::from_iter(runs.iter().flat_map(|it| [(it.start, Some(column)), (it.end, None)]))
        };
        let mut runs = Vec::from_iter((0..).zip(features).flat_map(of_column));
        runs.sort_unstable_by_key(|&(start, column)| (start, column.is_none()));
        runs.dedup_by_key(|it| it.0);
        runs.shrink_to_fit();
        let size =
            |&text: &u16| features[usize::from(text)].iter().map(|it| it.len()).sum::<usize>();
        let mut single = Vec::from_iter((0..claims.len() as u16).filter(|_| claims.len() > 1));
        single.sort_by_cached_key(|text| Reverse(size(text)));
        single.truncate(Layout::MOST_GAPS - 1);
        let temperatures = blend::temperatures_of_a_gap(layout.shape.model_parts()) as u32;
        let gaps = Self { single, temperatures, claims: claims.clone(), runs };
        (!claims.is_empty() && gaps.memory_bytes() as u64 <= layout.text_gaps_bytes())
            .then_some(gaps)
    }

    /// How many gaps there are.
    pub fn count(&self) -> usize {
        self.single.len() + 1
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.runs) + size_of_val(&*self.claims)
    }

    fn column_of(&self, feature: u32) -> Option<usize> {
        let run = self.runs.partition_point(|it| it.0 <= feature).checked_sub(1)?;
        self.runs[run].1.map(usize::from)
    }

    /// Gives a `measured` row the gap that its random `draw` chooses, if any, and puts the non-zeros that it lacks last.
    /// A row that would be blank stays whole, since a blank one gets no factor.
    pub fn take_out(&self, draw: u64, measured: &mut BlendRow, row: (&mut [u32], &mut [f32])) {
        let ((features, values), texts) = (row, self.claims.len());
        let gap = scale_hash(draw, self.count() as u64 + WHOLE_ROWS) as usize;
        if gap >= self.count() || features.len() > usize::from(u16::MAX) {
            return;
        }
        let taken = self.single.get(gap).map_or(0..texts, |&it| it.into()..usize::from(it) + 1);
        let (mut kept, mut lacking, mut has) = (Vec::new(), Vec::new(), vec![false; texts]);
        for nonzero in features.iter().copied().zip(values.iter().copied()) {
            match self.column_of(nonzero.0) {
                Some(column) if taken.contains(&column) => lacking.push(nonzero),
                column => {
                    kept.push(nonzero);
                    has.resize(has.len().max(column.map_or(0, |it| it + 1)), false);
                    column.into_iter().for_each(|it| has[it] = true);
                }
            }
        }
        let (has_texts, has_numbers) = has.split_at(texts);
        // A row that has lost its last text counts only towards the last gap.
        if kept.is_empty() || (gap < self.single.len() && !has_texts.contains(&true)) {
            return;
        }
        let claims = has_texts.iter().zip(&self.claims).map(|(has, &it)| (!has).then_some(it));
        let missing =
            MissingTexts::new(claims, has_numbers.iter().filter(|&&it| it).count(), false);
        measured.gap = 1 + gap as u32 * self.temperatures + draw as u32 % self.temperatures;
        measured.nonzeros = kept.len() as u16;
        (measured.share_taken_back, measured.factor) = (missing.share(), missing.factor());
        for (place, nonzero) in kept.into_iter().chain(lacking).enumerate() {
            (features[place], values[place]) = nonzero;
        }
    }
}

impl Schedule {
    /// How many gaps the job measures.
    pub(crate) fn gap_count(&self) -> usize {
        self.text_gaps.as_ref().map_or(0, TextGaps::count)
    }

    /// The [`rotamax_kernel::BlendTile::excesses`] of the block with this `header`.
    pub(crate) fn excesses_for_gaps(&self, header: &Header) -> [[f32; LANES]; 2] {
        let [low, high] = blend::TEMPERATURES_OF_GAPS;
        let has_both = self.text_gaps.as_ref().is_some_and(|it| it.temperatures > 1);
        let temperatures = if has_both { [high, low] } else { [header.temperature; 2] };
        temperatures.map(|temperature| {
            let mut header = *header;
            header.temperature = temperature;
            self.excess_of_intercepts(&header).unwrap_or_default().map(|it| it as f32)
        })
    }

    /// The rules that stand for the `factors` of those gaps.
    pub(super) fn rules_of_gaps(&self, factors: &[GapFactors]) -> Vec<GapRule> {
        let Some((gaps, (&of_all, of_single))) = self.text_gaps.as_ref().zip(factors.split_last())
        else {
            return Vec::new();
        };
        let of_text = |text: u16| {
            gaps.single.iter().position(|&it| it == text).map_or([1.0; 2], |gap| of_single[gap])
        };
        let of_texts = (0..gaps.claims.len() as u16).map(of_text);
        GapRule::of_texts(self.text_presence().start, std::iter::once(of_all).chain(of_texts))
    }
}
