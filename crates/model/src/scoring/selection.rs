//! Scoring blocks that are read for one batch of queries only. Just the weights of the queries'
//! features are copied, so a small batch takes little memory however large the blocks are.

use rotamax_base::Result;

use super::{Partial, Query, Row, ScoreTable, Weights, feature_set::FeatureSet};

/// Some queries, and the set of features that they use.
#[derive(Debug)]
pub struct Selection {
    /// Their features are renumbered by rank in `features`.
    queries: Vec<Query>,
    features: FeatureSet,
}

impl Selection {
    /// `model_features` is the model's number of features. Features beyond it have no weights.
    pub fn new(mut queries: Vec<Query>, model_features: u32) -> Self {
        let nonzeros = queries.iter().flat_map(|query| &query.nonzeros);
        let features = FeatureSet::new(model_features, nonzeros.map(|&(feature, _)| feature));
        for (feature, _) in queries.iter_mut().flat_map(|query| &mut query.nonzeros) {
            *feature = features.rank(*feature).map_or(u32::MAX, |rank| rank as u32);
        }
        Self { queries, features }
    }

    /// How many different features the queries use.
    pub fn features(&self) -> u32 {
        self.features.len()
    }

    /// Adds the blocks' share to each query's partial.
    pub fn score<'a, W: Weights + 'a>(
        &self,
        blocks: impl IntoIterator<Item = &'a W>,
        partials: &mut [Partial],
    ) -> Result<()> {
        let select = |block| Selected { block, features: &self.features };
        let blocks = Vec::from_iter(blocks.into_iter().map(select));
        ScoreTable::new(&blocks)?.score(&self.queries, partials);
        Ok(())
    }
}

/// A block with only some of its features, which are renumbered by rank.
struct Selected<'a, W> {
    block: &'a W,
    features: &'a FeatureSet,
}

impl<W: Weights> Weights for Selected<'_, W> {
    fn classes(&self) -> &[u32] {
        self.block.classes()
    }

    fn intercepts(&self) -> &[f32] {
        self.block.intercepts()
    }

    fn features(&self) -> u32 {
        self.features.len()
    }

    fn temperature(&self) -> f32 {
        self.block.temperature()
    }

    fn each_row(&self, mut visit: impl FnMut(Row)) -> Result<()> {
        self.block.each_row(|row| {
            if let Some(rank) = self.features.rank(row.feature) {
                visit(Row { feature: rank as u32, ..row });
            }
        })
    }
}
