//! Counts the work that a tile does. Screening balances its costs by these counts.

/// Counts the work that a tile did. *Other* rows are those whose true class is in another block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The number of lookups in the inverted index.
    pub lists: u64,
    /// The number of terms that were added to hints.
    pub list_entries: u64,
    /// The number of other rows that were scored.
    pub other_rows: u64,
    /// The number of non-zeros in those rows. It is counted only with screening.
    pub other_nonzeros: u64,
    /// The number of rows that changed the weights.
    pub updates: u64,
    /// The number of rows whose vectors were scored.
    pub vector_rows: u64,
    /// The number of those that changed the weights.
    pub vector_updates: u64,
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.lists += other.lists;
        self.list_entries += other.list_entries;
        self.other_rows += other.other_rows;
        self.other_nonzeros += other.other_nonzeros;
        self.updates += other.updates;
        self.vector_rows += other.vector_rows;
        self.vector_updates += other.vector_updates;
    }
}
