//! Counts the values in some rows, and those of them that a model has never seen.

/// How many values some rows have in each of a model's columns, and how many of those are unseen.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct ValueCounts {
    /// The number of rows.
    pub rows: u64,
    /// The counts of each of the model's columns.
    pub by_column: Vec<ColumnCounts>,
}

/// The counts of one column. See [`ValueCounts`].
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct ColumnCounts {
    /// How many values the rows have.
    pub values: u64,
    /// How many of those the model has no feature for.
    pub unseen: u64,
    /// How many rows have bytes that are not UTF-8.
    pub rows_not_utf8: u64,
}

impl ValueCounts {
    /// Adds the counts of other rows, which were made by the same model.
    pub fn add(&mut self, other: &Self) {
        self.rows += other.rows;
        self.by_column
            .resize(self.by_column.len().max(other.by_column.len()), ColumnCounts::default());
        for (sum, more) in self.by_column.iter_mut().zip(&other.by_column) {
            sum.values += more.values;
            sum.unseen += more.unseen;
            sum.rows_not_utf8 += more.rows_not_utf8;
        }
    }

    /// The approximate memory that the counts take.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.by_column)
    }
}
