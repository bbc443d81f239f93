//! Reads a Parquet file's footer.

use parquet::file::{
    metadata::RowGroupMetaData,
    reader::{Length, SerializedFileReader},
};
use rotamax_base::Result;

use super::{cursor, failure, planning, source::Source, thrift};

/// A file ends with the footer's length and `PAR1`, which take this many bytes.
const TAIL_BYTES: u64 = 8;
/// A parsed footer takes up to about this many times its stored size.
const FOOTER_GROWTH: u64 = 8;

/// Parses the footer, once it has been checked and its memory has been granted.
pub(super) fn read_footer(source: &Source) -> Result<SerializedFileReader<Source>> {
    source.object().inspect(|object| planning::plan_footer(object, 0));
    let stored_bytes = footer_bytes(source)?;
    let usual_bytes = FOOTER_GROWTH * stored_bytes;
    source.tracker.hold(0, usual_bytes)?;
    source.object().inspect(|object| planning::plan_footer(object, stored_bytes));
    let footer = source.read(source.len() - stored_bytes..source.len())?;
    let listed_bytes = stored_bytes + thrift::check_footer(&footer)?;
    source.tracker.hold(usual_bytes, usual_bytes.max(listed_bytes))?;
    SerializedFileReader::new(source.clone()).map_err(failure)
}

/// Returns the length of the footer, including the [`TAIL_BYTES`] after it.
pub(super) fn footer_bytes(source: &Source) -> Result<u64> {
    let tail = source.read(source.len().saturating_sub(TAIL_BYTES)..source.len())?;
    let length =
        tail.first_chunk().map(|&length| TAIL_BYTES + u64::from(u32::from_le_bytes(length)));
    length.filter(|&bytes| bytes <= source.len()).ok_or_else(cursor::cut_short)
}

pub(super) fn rows(group: &RowGroupMetaData) -> u64 {
    group.num_rows().max(0).cast_unsigned()
}
