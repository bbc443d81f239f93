//! What a reader of some pieces has found that can be judged only for the data as a whole.

use rotamax_base::Result;
use rotamax_sources::{BadRowLog, BadRows, Evidence, LineCounts, ReadOptions};
use serde::{Deserialize, Serialize};

/// The bad rows of some pieces, and what they show of their dialect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub(super) bad_rows: BadRowLog,
    pub(super) evidence: Evidence,
    pub(super) lines: LineCounts,
    pub(super) warning: Option<String>,
    /// Whether a file may have been overwritten since it was listed, although it has the same version.
    pub was_touched: bool,
}

impl Findings {
    /// Adds the findings of other pieces. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        self.bad_rows.merge(other.bad_rows);
        self.evidence.merge(other.evidence);
        self.lines.merge(other.lines);
        self.was_touched |= other.was_touched;
        self.warning = self.warning.take().into_iter().chain(other.warning).min();
    }

    /// Fails as one reader of all the pieces would have, with these options. Otherwise it returns the
    /// bad rows, and any warning about the files' format.
    pub fn judge(&self, options: &ReadOptions) -> Result<(BadRows, Option<String>)> {
        self.bad_rows.check(options.bad_row_limit(), &self.lines)?;
        self.evidence.check(options, &self.lines)?;
        Ok((self.bad_rows.report(&self.lines), self.warning.clone()))
    }
}
