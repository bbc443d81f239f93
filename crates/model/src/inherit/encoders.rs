//! Measures on a warm start's own rows whether its parent's weights suit their vectors. They do not if
//! another encoder has made those.
//!
//! Rows of different classes are taken in pairs, and the parent is asked which of the two has which label.
//! The log-odds of its answer need no intercepts and no other classes. `journal/added-rows.md` has the
//! measurements.

use std::sync::Arc;

use foldhash::HashMap;
use rotamax_algorithm::{
    Config, DataStats, DropReason, ExampleBlock, Novelty, ParentBlock, Row, Shape, TrialPlan,
};
use rotamax_base::{Error, Result};
use rotamax_kernel::{exp, ln};

use super::Inheritance;
use crate::Weights;

/// A column's scores are tried at this share of their size, which is halfway between keeping and dropping them.
const SHARE_OF_SCORES: f64 = 0.5;

/// They must do worse than no scores by this many standard errors.
const STANDARD_ERRORS: f64 = 3.0;

/// Give it those of the parent's class blocks that it [needs](Self::needs) in order, and then call [`Self::finish`].
pub struct EncoderCheck {
    /// For each pair, the first row's vectors less the second's. It is zero where either lacks one.
    differences: Vec<Vec<f32>>,
    /// For each class, its pairs, each with 1 if the class is the first row's and otherwise −1.
    pairs_of_class: HashMap<u32, Vec<(usize, f32)>>,
    /// For each vector column and each pair, the log-odds that the labels are not swapped.
    log_odds: Vec<Vec<f32>>,
}

impl EncoderCheck {
    /// Returns `None` if there is nothing to check. `sample` has the [`TrialPlan::example_blocks`].
    pub fn new(
        (stats, sample): (&DataStats, &[Arc<ExampleBlock>]),
        inheritance: &Inheritance,
        novelty: &Novelty,
    ) -> Option<Self> {
        if stats.vectors.is_empty() || !novelty.keeps_parent_of_other_rows(stats) {
            return None;
        }
        let mut is_known = vec![false; stats.classes.len()];
        inheritance.child_classes.iter().flatten().for_each(|&it| is_known[it as usize] = true);
        let rows = sample.iter().flat_map(|block| block.iter());
        let rows = rows.filter(|row| row.weight > 0.0 && is_known[row.class as usize]);
        let rows = rows.filter(|row| row.vector.is_some());
        let rows = Vec::from_iter(rows.take(TrialPlan::ROWS_FOR_A_PARENT as usize));
        let (mut differences, mut pairs_of_class) = (Vec::new(), HashMap::<_, Vec<_>>::default());
        for pair in rows.as_chunks().0.iter().filter(|[a, b]| a.class != b.class) {
            for (row, sign) in pair.iter().zip([1.0, -1.0]) {
                pairs_of_class.entry(row.class).or_default().push((differences.len(), sign));
            }
            differences.push(difference(stats, pair));
        }
        let log_odds = vec![vec![0.0; differences.len()]; stats.vectors.len()];
        (!differences.is_empty()).then_some(Self { differences, pairs_of_class, log_odds })
    }

    /// The most memory that a check of data of this shape takes.
    pub fn most_memory_bytes(shape: Shape) -> u64 {
        2 * TrialPlan::ROWS_FOR_A_PARENT.min(shape.rows) * u64::from(shape.vector_features)
    }

    /// Whether any of the rows has one of this block's classes.
    pub fn needs(&self, block: &ParentBlock) -> bool {
        block.classes.iter().any(|class| self.pairs_of_class.contains_key(class))
    }

    /// Takes the parent's next class block.
    pub fn add(&mut self, inheritance: &Inheritance, block: &impl Weights) -> Result<()> {
        let pairs_of = |&class: &u32| self.pairs_of_class.get(&inheritance.child_class(class)?);
        let lanes = Vec::from_iter(block.classes().iter().map(pairs_of));
        block.each_row(|row| {
            let Some((column, place, factor)) = inheritance.vectors.place_in_child(row.feature)
            else {
                return;
            };
            for (pairs, weight) in lanes.iter().zip(row.weights) {
                for &(pair, sign) in pairs.iter().copied().flatten() {
                    self.log_odds[column][pair] +=
                        sign * factor * weight * self.differences[pair][place];
                }
            }
        })
    }

    /// If a column's weights do harm, this drops the parent. Rows cannot then be added to it.
    pub fn finish(self, config: &Config, novelty: &mut Novelty) -> Result<()> {
        let mut columns = self.log_odds.iter().enumerate();
        if !columns.any(|(column, of_pairs)| novelty.trusts_vector(column) && does_harm(of_pairs)) {
            return Ok(());
        }
        if config.adds_rows() {
            return Err(Error::bad_input(format!(
                "the rows cannot be added to the parent's, because {}. Use the parent's encoder, \
                 or train on all the rows with --new-rows replace",
                DropReason::OtherEncoder
            )));
        }
        novelty.drop_parent(DropReason::OtherEncoder);
        Ok(())
    }
}

fn difference(stats: &DataStats, pair: &[Row; 2]) -> Vec<f32> {
    let [a, b] = pair.map(|row| row.vector.expect("only rows with vectors are paired"));
    let columns = stats.vectors.iter().enumerate();
    let shared = columns.flat_map(|(column, basis)| {
        std::iter::repeat_n((a.present & b.present) >> column & 1 == 1, basis.width())
    });
    let values = a.values().zip(b.values()).zip(shared);
    values.map(|((a, b), is_shared)| if is_shared { a - b } else { 0.0 }).collect()
}

/// Whether these log-odds clearly have a higher log-loss than even odds.
fn does_harm(log_odds: &[f32]) -> bool {
    let extra_loss = |&log_odds: &f32| {
        let score = SHARE_OF_SCORES * f64::from(log_odds);
        (-score).max(0.0) + ln(0.5 + 0.5 * exp(-score.abs().min(50.0)))
    };
    let losses = log_odds.iter().map(extra_loss);
    losses.clone().sum::<f64>() > STANDARD_ERRORS * losses.map(|it| it * it).sum::<f64>().sqrt()
}
