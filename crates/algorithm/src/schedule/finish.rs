//! Makes the class block that ends a lap: calibrates it, shrinks its weights and drops the small ones.

use rotamax_base::Result;
use rotamax_kernel::{Calibration, LANES, WeightRow, hash_words, nonzero_lanes};

use super::Schedule;
use crate::{
    ClassBlock, Column, GapRule,
    blend::{self, BlendFit, Fitted},
    class_block::{FINISHED, HEADER_BYTES, Header, ScaledColumn, StoredVectors},
    columns::Units,
    encoding::RowWriter,
    lap_losses::LapLosses,
    shrinkage::Shrinkage,
    whitening::Fold,
};

/// A class is small if it has fewer rows than this, and fewer than the mean class.
const SMALL_CLASS_ROWS: f64 = 32.0;

/// See [`Schedule::common_features`]. `journal/recipe-5.md` has the measurements.
const COMMON_ROWS_IN_A_PART: u64 = 128;

impl Schedule {
    /// The fit that ends this epoch's laps, if any does. It follows the epoch that measures. One that was
    /// measured on held-out rows is made again in the last, by when the scores have grown or shrunk.
    pub(crate) fn fit_in(&self, epoch: u32) -> Option<&BlendFit> {
        let is_due =
            |it: &&BlendFit| epoch == it.epoch + 1 || (it.on_held_out_rows && epoch == self.epochs);
        self.blend_fit.as_ref().filter(is_due)
    }

    /// Whether this epoch's laps add up the [`LapLosses`]. No block hands the factors of its texts on, so every lap fits them.
    pub(crate) fn adds_up_losses(&self, epoch: u32) -> bool {
        let is_measured = self.blend_fit.as_ref().is_some_and(|it| it.epoch < epoch);
        self.fit_in(epoch).is_some() || (is_measured && self.text_gaps.is_some())
    }

    /// How many of those there are.
    pub(crate) fn loss_count(&self) -> usize {
        LapLosses::count(self.layout.shape, self.gap_count())
    }

    /// Marks the header of a block that has met every example block as finished. If its lap has
    /// collected `losses`, it fits the calibration, and returns the fit with only the vector columns' weights.
    /// It also returns the [`StoredVectors::of_texts`].
    pub(crate) fn finish_header(
        &self,
        header: &mut Header,
        losses: &LapLosses,
    ) -> (Option<Fitted>, Vec<GapRule>) {
        (header.part, header.tiles_done) = (FINISHED, 0);
        // Data that is too small to have room for measured rows keeps the calibration that it began with.
        let Some(fit) = self.blend_fit.as_ref().filter(|_| !losses.is_empty()) else {
            return (None, Vec::new());
        };
        let has_sparse = self.has_sparse_part();
        let parts = fit.parts.len();
        let mut presence = vec![self.sparse_share; parts - self.vector_facts.len()];
        presence.extend(self.vector_facts.iter().map(|it| it.share));
        let mut fitted = fit.fit(&losses.sets(parts), &presence);
        let of_texts = self.rules_of_gaps(&fitted.of_texts);
        if self.fit_in(header.epoch).is_none() {
            return (None, of_texts);
        }
        let (weights, odds_compression) = (&mut fitted.weights, fitted.odds_compression);
        weights.iter_mut().zip(losses.growth(parts)).for_each(|(weight, growth)| *weight /= growth);
        let temperature = 1.0 / blend::with_weights(weights, has_sparse).sparse;
        header.set_calibration(Calibration { temperature, odds_compression });
        weights.drain(..usize::from(has_sparse));
        (Some(fitted), of_texts)
    }

    /// Makes the block that ends a lap or a part of one. `write_rows` must give the rows to its
    /// argument in feature order, `vectors` is what the block has for vector columns, and `losses` are
    /// those that it carries.
    ///
    /// Weights under `least` are dropped, except those of [common](Self::common_features)
    /// features. If the block is then over the layout's bounds, the limit is raised for every
    /// feature and `write_rows` is called again. `bytes` is working memory.
    pub(crate) fn finish_block(
        &self,
        (mut header, vectors, losses): (Header, &StoredVectors, &[u64]),
        mut least: i16,
        bytes: &mut Vec<u8>,
        mut write_rows: impl FnMut(&mut FinalRows) -> Result<()>,
    ) -> Result<ClassBlock> {
        let (bounds, columns) = (self.layout.block(header.index), &self.recipe.units.columns);
        let doubts = match &vectors.of_texts[..] {
            [] if header.part == FINISHED => &self.rules_of_doubts,
            fitted => fitted,
        };
        let overhead = HEADER_BYTES
            + vectors.section.len()
            + size_of_val(&*vectors.gaps)
            + size_of_val(doubts)
            + (columns.len() + self.whitening.features().len() + vectors.columns.len())
                * size_of::<ScaledColumn>();
        let mut kept_features = self.common_features(header.index);
        loop {
            bytes.clear();
            let mut rows = FinalRows {
                writer: RowWriter::new(bytes),
                least,
                kept_features,
                units: &self.recipe.units,
                shrinkage: self.shrinkage(&header),
                max_bytes: bounds.max_stored_bytes as usize - overhead,
                max_rows: bounds.max_features,
                columns,
                fold: (header.part == FINISHED).then(|| Fold::new(&self.whitening)),
                used_columns: Vec::new(),
                centre_sums: [0.0; LANES],
            };
            write_rows(&mut rows)?;
            rows.fold_before(u32::MAX);
            if let Some(row) = self.weights_of_text_presence(&header) {
                self.text_presence().for_each(|feature| rows.write(feature, &row, None));
            }
            if rows.is_over_bounds() && least < i16::MAX {
                (least, kept_features) = (least.saturating_add(least / 4 + 1), 0);
                continue;
            }
            assert!(!rows.is_over_bounds(), "only saturated weights are left, and still too many");
            header.rows = rows.writer.rows();
            for lane in (0..header.class_count as usize).filter(|_| header.part == FINISHED) {
                let correction = f64::from(header.model_intercepts[lane]);
                let shift = rows.centre_sums[lane] * header.unit - correction;
                let intercept = f64::from(header.intercepts[lane]) - shift;
                let shift =
                    self.stored_shift(header.calibration(), &vectors.gaps, header.classes[lane]);
                header.model_intercepts[lane] =
                    (intercept / f64::from(header.temperature) + shift) as f32;
            }
            let columns = [&rows.used_columns[..], &vectors.columns].concat();
            return Ok(ClassBlock::assemble(header, vectors, (&columns, doubts), (bytes, losses)));
        }
    }

    /// The [`Calibration::intercept_shift`] of a class.
    pub(super) fn shift_of_small_class(&self, calibration: Calibration, class: u32) -> f64 {
        let shape = self.layout.shape;
        let limit = (1.0 / f64::from(shape.classes)).min(SMALL_CLASS_ROWS / shape.rows as f64);
        calibration.intercept_shift(f64::from(self.priors[class as usize]) / limit)
    }

    /// That shift of a class, and its shift for [balancing](super::balancing).
    pub(crate) fn intercept_shift(&self, calibration: Calibration, class: u32) -> f64 {
        let shift = self.shift_of_small_class(calibration, class);
        let balancing = self.balancing.get(class as usize);
        balancing.map_or(shift, |it| shift + f64::from(it / calibration.temperature))
    }

    /// The shift that a block's own intercept has. It suits the rows without any vector, whose scores the `gaps`
    /// multiply. Other rows get the rest of theirs from their vectors' features.
    pub(crate) fn stored_shift(
        &self,
        calibration: Calibration,
        gaps: &[GapRule],
        class: u32,
    ) -> f64 {
        let factor = GapRule::without_vectors(gaps);
        let alone = Calibration { temperature: calibration.temperature / factor, ..calibration };
        self.intercept_shift(alone, class) / f64::from(factor)
    }

    /// The extra penalty on common features, if this block is ending a lap in which it has learnt
    /// anything.
    fn shrinkage(&self, header: &Header) -> Option<Shrinkage> {
        let strength = self.recipe.common_feature_penalty * self.step(header.epoch, 0, 1);
        let own_share =
            self.layout.block(header.index).own_rows as f64 / self.layout.shape.rows as f64;
        let key =
            hash_words(&[self.seed, self.working_epoch(header.epoch).into(), header.index.into()]);
        (header.part == FINISHED && strength > 0.0)
            .then(|| Shrinkage::new(&self.recipe, strength, own_share, key))
    }

    /// How many features, from the commonest, are common in a block's split lap. Chance alone puts
    /// such a feature in about [`COMMON_ROWS_IN_A_PART`] or more of each part's own rows. A lap that
    /// is not split has none.
    pub(crate) fn common_features(&self, class_block: u32) -> u32 {
        let block = self.layout.block(class_block);
        if block.parts == 1 {
            return 0;
        }
        let own_rows = COMMON_ROWS_IN_A_PART * u64::from(block.parts);
        let rows = own_rows.saturating_mul(self.layout.shape.rows) / block.own_rows;
        self.recipe.frequency_steps.get(rows.max(1).ilog2() as usize).copied().unwrap_or(0)
    }

    /// The smallest stored weight that is kept at the end of a lap, in a block with this unit.
    pub(crate) fn least_kept_weight(&self, unit: f64) -> i16 {
        (self.recipe.drop_below / unit).ceil() as i16
    }
}

/// Takes the rows of a block that is being finished. See [`Schedule::finish_block`].
pub(crate) struct FinalRows<'a> {
    writer: RowWriter<'a>,
    least: i16,
    /// The features that are numbered under this keep their small weights.
    kept_features: u32,
    units: &'a Units,
    shrinkage: Option<Shrinkage>,
    max_bytes: usize,
    max_rows: u32,
    /// The rescaled columns that have not been passed yet.
    columns: &'a [Column],
    /// The parts of a split lap keep training's weights, and have none.
    fold: Option<Fold<'a>>,
    used_columns: Vec<ScaledColumn>,
    /// For each lane, `Σ w · centre` over the rescaled columns, in multiples of the block's unit.
    centre_sums: [f64; LANES],
}

impl FinalRows<'_> {
    /// A row whose weights are all smaller than this is sure to be dropped.
    pub fn least(&self) -> i16 {
        if self.kept_features == 0 { self.least } else { 0 }
    }

    /// Shrinks a feature's row, drops its small weights, and writes it unless nothing is left.
    #[inline]
    pub fn push(&mut self, feature: u32, row: &WeightRow) {
        let shrink = |it: &mut Shrinkage| it.apply(feature, row, self.units.penalty_share(feature));
        let row = self.shrinkage.as_mut().map_or(*row, shrink);
        let row = if feature < self.kept_features { row } else { row.without_small(self.least) };
        match self.fold_before(feature) == Some(feature) {
            true => self.write_folded(feature, &row),
            false => self.write(feature, &row, None),
        }
    }

    /// Writes the whitened features before this one, for which training has no weights. Returns the next.
    #[inline]
    fn fold_before(&mut self, feature: u32) -> Option<u32> {
        loop {
            match self.fold.as_ref()?.next_feature()? {
                earlier if earlier < feature => self.write_folded(earlier, &WeightRow::default()),
                next => return Some(next),
            }
        }
    }

    fn write_folded(&mut self, feature: u32, row: &WeightRow) {
        let folded = self.fold.as_mut().expect("it has given the feature").push(row);
        let centre = f64::from(folded.centre) / self.units.scale;
        self.write(feature, &folded.row, Some((folded.unit, centre)));
    }

    /// Writes a row unless it is empty. That of a whitened feature has a unit of its own, and a further centre.
    #[inline]
    fn write(&mut self, feature: u32, row: &WeightRow, whitened: Option<(f32, f64)>) {
        if nonzero_lanes(&row.0) == 0 || self.is_over_bounds() {
            return;
        }
        self.writer.push(feature, row);
        let mut own = None;
        while let Some((column, rest)) = self.columns.split_first()
            && column.feature <= feature
        {
            (self.columns, own) = (rest, Some(column).filter(|it| it.feature == feature));
        }
        if own.is_none() && whitened.is_none() {
            return;
        }
        let (factor, centre) = own.map_or((1.0, 0.0), |it| (it.factor, it.centre));
        let (unit, further) = whitened.unwrap_or((1.0, 0.0));
        self.used_columns.push(ScaledColumn { feature, factor: factor * unit });
        let centre = (f64::from(factor) * f64::from(centre) + further) * f64::from(unit);
        for (sum, weight) in self.centre_sums.iter_mut().zip(row.0) {
            *sum += f64::from(weight) * centre;
        }
    }

    #[inline]
    fn is_over_bounds(&self) -> bool {
        self.writer.bytes() > self.max_bytes || self.writer.rows() > self.max_rows
    }
}
