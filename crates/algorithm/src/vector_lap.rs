//! The part of a lap that trains the weights of the vector columns.

use rotamax_base::Result;
use rotamax_kernel::{
    BlockClasses, ClassFactors, LANES, Lanes, UNUSED_LANE, VectorScratch, VectorScreen, VectorTile,
    VectorWeights,
};

use crate::{
    ClassBlock, Examples, Kernel, Mass, Normalizers, Schedule, Work,
    class_block::Header,
    vector_recipe::class_factors,
    vector_state::{VectorState, step_share},
};

/// What a [`crate::LapRunner`] needs for the tiles of vectors.
pub(crate) struct VectorRunner {
    pub state: VectorState,
    scratch: VectorScratch,
    /// The scores of a row without a vector.
    base: Lanes,
    columns: Vec<ColumnOfBlock>,
}

/// How the open class block trains one vector column.
#[derive(Clone)]
struct ColumnOfBlock {
    classes: BlockClasses,
    factors: ClassFactors,
    near_classes: Vec<u32>,
    window_share: f32,
}

impl VectorRunner {
    /// Returns `None` if the job trains no vectors apart.
    pub fn new(schedule: &Schedule) -> Option<Self> {
        let state = VectorState::new(schedule)?;
        let column = ColumnOfBlock {
            classes: schedule.block_classes(0),
            factors: ClassFactors::default(),
            near_classes: Vec::new(),
            window_share: 1.0,
        };
        Some(Self {
            state,
            scratch: VectorScratch::default(),
            base: Lanes::default(),
            columns: vec![column; schedule.vectors.len()],
        })
    }

    /// Starts or resumes the lap of `block`.
    pub fn open(&mut self, schedule: &Schedule, block: &ClassBlock) -> Result<()> {
        let (index, classes) = (block.index(), schedule.classes_of(block.index()));
        let mean_rows =
            schedule.layout().shape.rows as f32 / schedule.layout().shape.classes as f32;
        for (column, recipe) in self.columns.iter_mut().zip(&schedule.vectors) {
            column.window_share = recipe.screen(index, &mut column.near_classes);
            column.classes = schedule.block_classes(index);
            let rows = classes.iter().map(|&it| schedule.class_rows(it));
            let is_screened = !column.near_classes.is_empty();
            column.factors =
                class_factors(rows, (schedule.layout().block(index).parts, mean_rows), is_screened);
            for (margin, &class) in column.classes.margins.iter_mut().zip(classes) {
                *margin = recipe.margins[class as usize];
            }
        }
        self.base = Lanes([UNUSED_LANE; LANES]);
        for (lane, &class) in classes.iter().enumerate() {
            self.base.0[lane] = match schedule.layout().blends() {
                true => schedule.log_prior(class),
                false => block.header().intercepts[lane],
            };
        }
        self.state.read(schedule, block)
    }

    /// Each column's weights, and the scores of a row without a vector.
    pub fn columns_and_base(&mut self) -> (&mut [VectorWeights], Lanes) {
        (&mut self.state.columns, self.base)
    }

    /// Runs each column's next tile, for the block with this `header`. `key` and `first_draw` are those
    /// of the sparse tile.
    pub fn run_tile(
        &mut self,
        (schedule, kernel): (&Schedule, Kernel),
        header: &mut Header,
        (rows, normalizers): (&Examples, &Normalizers),
        (key, first_draw): (u64, u32),
        mass: &mut Vec<Mass>,
    ) -> Work {
        let tiles = schedule.layout().tiles(header.index, header.part).len();
        let mut work = Work::default();
        for (column, weights) in self.state.columns.iter_mut().enumerate() {
            let (recipe, of_block) = (&schedule.vectors[column], &self.columns[column]);
            let mut base = self.base;
            schedule.shift_scores(header.index, &mut base.0, 1.0);
            let tile = VectorTile {
                rows,
                column,
                normalizers,
                classes: &of_block.classes,
                weights,
                base: &base,
                screen: VectorScreen {
                    near_classes: &of_block.near_classes,
                    window_share: of_block.window_share,
                    window_start: first_draw,
                },
                rule: recipe.rule(step_share(
                    schedule,
                    header,
                    column,
                    [header.tiles_done as usize, tiles],
                )),
                factors: &of_block.factors,
                trains_held_out_rows: header.epoch > schedule.recipe.hold_out.epochs,
                summing: schedule.summing(header.epoch),
                key: !key,
                mass,
            };
            work += tile.run_on(kernel, &mut self.scratch);
            if recipe.matrix.is_some() {
                // Every row of a matrix has its vector, so the block's own intercepts can serve.
                let learnt = std::mem::take(&mut weights.intercepts).0;
                header.intercepts.iter_mut().zip(learnt).for_each(|(sum, change)| *sum += change);
                self.base = Lanes(header.intercepts);
            }
        }
        work
    }
}
