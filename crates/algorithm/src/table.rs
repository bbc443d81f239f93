//! What the features of a table of only numbers and categories stand for.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The features of one column of such a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableColumn {
    /// Their numbers. A number column has its bins in order, and then its trend if it has one.
    pub features: Vec<Range<u32>>,
    /// For each bin of a number column, its centre, and its feature's value in a row whose number is just that.
    pub bins: Vec<(f32, f32)>,
    /// The factor on all of the column's values, which is lower if it seems to say little of the label.
    pub scale: f32,
}

impl TableColumn {
    /// A table with more features than this is not described, because it is too large for the solver.
    pub const MOST_FEATURES: u32 = 1 << 14;
}
