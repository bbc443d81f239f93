//! The schedule of a job whose model the solver has found already.
//!
//! The schedule holds that model. The job's laps learn nothing, and each ends with it, so that it is saved, kept,
//! validated and audited as any other is.

use rotamax_base::Result;
use rotamax_kernel::{Calibration, WeightRow};
use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::{
    ClassBlock, ClassOrder, Config, DataStats, GapRule, class_block::StoredVectors,
    hold_out::HoldOut,
};

/// A block's largest weight is this multiple of its unit.
const LARGEST_MULTIPLE: f64 = 32_000.0;

/// A model, before its weights are rounded and cut into class blocks.
pub(crate) struct Fit {
    /// For each class, its intercept, and its weight for each feature's values as example blocks hold them.
    pub classes: Vec<(f64, Vec<f64>)>,
    pub calibration: Calibration,
    pub gaps: Vec<GapRule>,
}

/// The model of a solved job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Solution {
    /// The bytes of each class block, at epoch 0.
    pub blocks: Vec<Vec<u8>>,
    /// The mean log-loss of the training rows.
    pub loss: f64,
}

impl Schedule {
    /// The schedule of a job with these options, which lacks only its [solution](Self::with_solution).
    pub(crate) fn for_solver(
        config: &Config,
        stats: &DataStats,
        order: &ClassOrder,
    ) -> Result<Self> {
        let part_rows = (!config.exact).then_some(u64::MAX);
        let mut schedule =
            Self::new(&Config { part_rows, parent: None, ..config.clone() }, stats, order, &[])?;
        (schedule.vectors, schedule.blend_fit) = (Vec::new(), None);
        // The solver gives its weights for the values as they are stored.
        schedule.whitening = Default::default();
        schedule.recipe.hold_out = HoldOut::NONE;
        schedule.recipe.units.columns.clone_from(&stats.columns);
        // Stochastic steps would not keep such a model as it is, so a child that takes them must be trained in full.
        schedule.warm_steps.learns_all = false;
        Ok(if config.parent.is_some() { schedule.after_an_idle_epoch() } else { schedule })
    }

    /// Rounds a model, and cuts it into this job's class blocks.
    pub(crate) fn blocks_of(&self, fit: &Fit) -> Vec<ClassBlock> {
        let block = |index: u32| {
            let (mut header, classes) = (self.initial_header(index), self.classes_of(index));
            let lanes = Vec::from_iter(classes.iter().map(|&class| &fit.classes[class as usize]));
            let largest =
                lanes.iter().flat_map(|it| &it.1).fold(1e-30, |most, it| it.abs().max(most));
            header.unit = largest / LARGEST_MULTIPLE;
            header.set_calibration(fit.calibration);
            for ((to, &class), (intercept, _)) in
                header.intercepts.iter_mut().zip(classes).zip(&lanes)
            {
                // The calibration was fitted to the plain scores, so the shift of small classes is undone.
                let shift = self.shift_of_small_class(fit.calibration, class);
                *to = (intercept - shift * f64::from(fit.calibration.temperature)) as f32;
            }
            let block = self.finish_block(
                (header, &StoredVectors { gaps: fit.gaps.clone(), ..Default::default() }, &[]),
                0,
                &mut Vec::new(),
                |out| {
                    for feature in 0..header.features {
                        let mut row = WeightRow::default();
                        for (multiple, (_, weights)) in row.0.iter_mut().zip(&lanes) {
                            *multiple = (weights[feature as usize] / header.unit).round() as i16;
                        }
                        out.push(feature, &row);
                    }
                    Ok(())
                },
            );
            block.expect("the rows are in memory, so writing them cannot fail")
        };
        (0..self.layout.class_blocks()).map(block).collect()
    }

    /// Makes `fit` the job's model. Its training rows have this mean `loss`.
    pub(crate) fn with_solution(self, fit: &Fit, loss: f64) -> Self {
        let blocks = self.blocks_of(fit).iter().map(|it| it.as_bytes().to_vec()).collect();
        Self { solution: Some(Solution { blocks, loss }), ..self }
    }

    /// Whether the solver has found the job's model, so that its epochs change nothing.
    pub fn is_solved(&self) -> bool {
        self.solution.is_some()
    }

    /// The block with which a solved job's lap ends in this epoch.
    pub(crate) fn solved_block(&self, class_block: u32, epoch: u32) -> Option<ClassBlock> {
        Some(ClassBlock::at_epoch(&self.solution.as_ref()?.blocks[class_block as usize], epoch))
    }
}
