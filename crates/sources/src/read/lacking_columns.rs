//! Finds the columns of a Delta table that its files lack. By Delta's protocol, their values are null.

use rotamax_base::{ErrorKind, Result, address::is_in_bucket};

use super::{parquet, snapshot::Snapshot};
use crate::{LocalLimit, OpenFile};

/// A footer that takes more memory than this is not looked at.
pub(super) const MOST_FOOTER_BYTES: usize = 4 << 20;
/// In S3 a footer costs a request. That is saved if naming all of the table's columns takes no more
/// than this for one file, or than this for all.
const SMALL_LIST_BYTES: usize = 128;
const SMALL_TOTAL_BYTES: usize = 128 << 10;

/// The bytes that these names add to a file's description.
pub(super) fn list_bytes(columns: &[String]) -> usize {
    columns.iter().map(|name| name.len() + 8).sum()
}

/// Whether [`of`] looks at the file's footer.
pub(super) fn reads_footer(name: &str, table: &Snapshot) -> bool {
    let bytes = list_bytes(&table.stored_columns);
    let is_small = bytes <= SMALL_LIST_BYTES.max(SMALL_TOTAL_BYTES / table.file_count().max(1));
    bytes > 0 && !(is_in_bucket(name) && is_small)
}

/// The columns of `table` that its file `name` may lack. Its reader looks at which it does lack, so
/// naming too many costs only room.
pub(super) fn of(
    name: &str,
    table: &Snapshot,
    open: impl FnOnce() -> Result<OpenFile>,
) -> Result<Vec<String>> {
    if !reads_footer(name, table) {
        return Ok(table.stored_columns.clone());
    }
    let limit = LocalLimit::new(MOST_FOOTER_BYTES as u64);
    match open()
        .and_then(|file| parquet::lacking_columns(&file, &table.stored_columns, Some(limit)))
    {
        Ok(lacking) => Ok(lacking),
        Err(error) if error.kind == ErrorKind::NoCapacity => Ok(table.stored_columns.clone()),
        // If that file is needed, its parser will report this.
        Err(error) if error.kind.blames_input() => Ok(Vec::new()),
        Err(error) => Err(error.at(name)),
    }
}
