//! The part of a lap that trains the weights of the vector columns, and measures their blends.

use rotamax_base::Result;
use rotamax_kernel::{
    Blend, BlendTile, BlockClasses, ClassFactors, LANES, Lanes, UNUSED_LANE, VectorScratch,
    VectorScreen, VectorTile, WeightTable, ln,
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
    candidates: Vec<Blend>,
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
        let (state, has_sparse) =
            (VectorState::new(schedule)?, schedule.layout().blends_sparse_part());
        let column = ColumnOfBlock {
            classes: schedule.block_classes(0),
            factors: ClassFactors::default(),
            near_classes: Vec::new(),
            window_share: 1.0,
        };
        Some(Self {
            state,
            scratch: VectorScratch::default(),
            candidates: schedule
                .blend_fit
                .iter()
                .flat_map(|it| it.candidates(has_sparse))
                .collect(),
            base: Lanes::default(),
            columns: vec![column; schedule.vectors.len()],
        })
    }

    /// Starts or resumes the lap of `block`.
    pub fn open(&mut self, schedule: &Schedule, block: &ClassBlock) -> Result<()> {
        let (index, classes) = (block.index(), schedule.classes_of(block.index()));
        for (column, recipe) in self.columns.iter_mut().zip(&schedule.vectors) {
            column.window_share = recipe.screen(index, &mut column.near_classes);
            column.classes = schedule.block_classes(index);
            let rows = classes.iter().map(|&it| schedule.class_rows(it));
            let is_screened = !column.near_classes.is_empty();
            column.factors = class_factors(rows, schedule.layout().block(index).parts, is_screened);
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

    /// Does an example block's part of fitting the blend, for the block with this `header` and these
    /// `sparse` weights. Call it before any tile learns from the example block.
    pub fn measure_blends(
        &mut self,
        (schedule, kernel): (&Schedule, Kernel),
        (header, sparse): (&Header, &WeightTable),
        (rows, normalizers): (&Examples, &Normalizers),
        key: u64,
        mass: &mut Vec<Mass>,
    ) {
        let (layout, Some(fit)) = (schedule.layout(), &schedule.blend_fit) else { return };
        if header.epoch == fit.epoch {
            let tile = BlendTile {
                rows,
                normalizers,
                candidates: &self.candidates,
                class_block: header.index,
                sparse: layout.blends_sparse_part().then_some((sparse, &header.intercepts)),
                columns: &mut self.state.columns,
                log_priors: &self.base,
                log_classes: ln(layout.shape.classes.into()) as f32,
                key,
                mass,
            };
            tile.run_on(kernel);
        } else if header.epoch == fit.epoch + 1 {
            self.state.add_measurements(rows, normalizers);
        }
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
            let tile = VectorTile {
                rows,
                column,
                normalizers,
                classes: &of_block.classes,
                weights,
                base: &self.base,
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
                held_out_rows: schedule.recipe.hold_out.in_epoch(header.epoch),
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
