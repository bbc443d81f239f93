//! The forms in which a class block can be scored. All give the same bits.

use std::ops::Range;

use rotamax_algorithm::ClassBlock;

/// One class block between laps.
pub trait Weights {
    fn classes(&self) -> Range<u32>;
    /// One for each class.
    fn intercepts(&self) -> &[f32];
    /// Looks up a feature's weights, which start with one for each class. `None` stands for zeros.
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]>;
}

impl Weights for ClassBlock {
    fn classes(&self) -> Range<u32> {
        self.classes()
    }

    fn intercepts(&self) -> &[f32] {
        self.intercepts()
    }

    #[inline(always)]
    fn rows_by_feature<'a>(&'a self) -> impl Fn(u32) -> Option<&'a [f32]> {
        let (weights, width) = (self.weights(), self.width());
        move |feature| weights.get(feature as usize * width..)?.get(..width)
    }
}

/// A class block's share of `‖W‖²`. A model's is the sum of its blocks', in their order.
pub fn squared_norm(block: &ClassBlock) -> f64 {
    let mut lanes = vec![0.0; block.width()];
    add_squares(&mut lanes, block.weights());
    lanes[..block.classes().len()].iter().sum()
}

pub(super) fn add_squares(lanes: &mut [f64], rows: &[f32]) {
    for row in rows.chunks_exact(lanes.len()) {
        for (lane, &weight) in lanes.iter_mut().zip(row) {
            *lane += f64::from(weight) * f64::from(weight);
        }
    }
}
