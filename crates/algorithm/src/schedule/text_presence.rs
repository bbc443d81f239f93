//! Works out the weights of the features [`text is present`](crate::blank_rows).

use std::ops::Range;

use rotamax_kernel::{LANES, WeightRow};
use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::{Config, DataStats, class_block::Header};

/// What a schedule keeps of the data's [`crate::BlankRows`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TextPresence {
    /// The first of the features.
    feature: u32,
    /// For each class, how much higher its log prior is among blank rows. It is empty if no row is blank.
    log_ratios: Vec<f32>,
}

impl TextPresence {
    /// The exact recipe has only the weights that its objective gives, so it leaves these at zero.
    pub fn new(config: &Config, stats: &DataStats) -> Option<Self> {
        let blank = &stats.blank_rows;
        let log_ratios = match blank.count {
            0 => Vec::new(),
            _ => blank.log_ratios(
                &Vec::from_iter(stats.classes.iter().map(|it| it.rows)),
                stats.copies.repeats,
            ),
        };
        Some(Self { feature: blank.feature.filter(|_| !config.exact)?, log_ratios })
    }
}

impl Schedule {
    /// The features `text is present`, if finished blocks have weights for them. Training never has.
    #[inline]
    pub(crate) fn text_presence(&self) -> Range<u32> {
        let end = self.layout.shape.sparse_features();
        self.text_presence.as_ref().map_or(end, |it| it.feature)..end
    }

    /// The weights that each of those has, if the block with this `header` has finished a lap.
    pub(super) fn weights_of_text_presence(&self, header: &Header) -> Option<WeightRow> {
        let excess = self.excess_of_intercepts(header);
        let excess = excess.filter(|_| header.is_finished() && header.epoch > 0)?;
        Some(WeightRow(excess.map(|it| (it / header.unit).round() as i16)))
    }

    /// By how much a block's intercepts are over those that a blank row should get, in training's units.
    pub(super) fn excess_of_intercepts(&self, header: &Header) -> Option<[f64; LANES]> {
        let presence = self.text_presence.as_ref()?;
        let (temperature, mut excess) = (f64::from(header.temperature), [0.0; LANES]);
        // In a blend, a row that has only a vector gets the other half of the prior from that.
        let share = if self.vectors.is_empty() { 1.0 } else { 0.5 };
        for (lane, &class) in self.classes_of(header.index).iter().enumerate() {
            let of_class = |list: &[f32]| f64::from(*list.get(class as usize).unwrap_or(&0.0));
            let prior =
                f64::from(self.log_prior(class) + self.log_classes()) + of_class(&self.balancing);
            let wanted = share * prior + of_class(&presence.log_ratios)
                - self.intercept_shift(header.calibration(), class);
            excess[lane] =
                f64::from(header.intercepts[lane] + self.log_classes()) - temperature * wanted;
        }
        Some(excess)
    }
}
