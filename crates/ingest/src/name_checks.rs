//! Checks that the labels of `--label-names` are those of the rows. If they are spelt otherwise, each becomes a
//! class that takes the answers of the true one.

use rotamax_algorithm::ClassStats;
use rotamax_base::{Error, Result};
use rotamax_sources::{ReadOptions, excerpt};

use crate::Summary;

/// Fewer names than this may well all be of new classes.
const FEWEST_NAMES_TO_JUDGE: usize = 5;

impl Summary {
    /// Returns a warning if some classes have only their names. Fails if the file has no name, or if no named label has
    /// a row and they are too many to be new classes. Rows that are added to a parent's need not have any of the labels.
    pub(crate) fn check_label_names(
        &self,
        options: &ReadOptions,
        adds_rows: bool,
    ) -> Result<Option<String>> {
        let named = self.name_rows.len();
        if let Some(file) = options.label_names.as_ref().filter(|_| named == 0) {
            let problem = "the file of --label-names gives no label a name or a description";
            return Err(Error::bad_input(problem).at(file));
        }
        let name_rows = |label| self.name_rows.get(&ClassStats::new(label, 0, 0.0).label_key);
        let mut bare = self.labels.iter().filter(|it| name_rows(it.0) == Some(&it.1.rows));
        let Some(example) = bare.next().map(|it| excerpt(it.0.as_bytes())) else { return Ok(None) };
        let bare = 1 + bare.count();
        let are_many = named >= FEWEST_NAMES_TO_JUDGE && 3 * named >= self.labels.len();
        if bare == named && are_many && !adds_rows {
            return Err(Error::bad_input(format!(
                "none of the {named} labels of --label-names, such as {example}, is on a row; spell \
                 them as the rows do, or if they are all new classes, add the name of an old one"
            )));
        }
        Ok(Some(format!(
            "{bare} of the {named} labels of --label-names, such as {example}, are on no row, and \
             are learnt from their names alone"
        )))
    }
}
