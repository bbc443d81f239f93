//! Says which bytes of a Parquet object will be read, so that they are fetched ahead.

use std::ops::Range;

use parquet::{
    file::metadata::{ParquetMetaDataReader, RowGroupMetaData},
    schema::types::ColumnPath,
};

use super::{thrift, unpacking::range_of};
use crate::{
    read::ahead::{
        ObjectFile,
        extents::{self, Planned},
    },
    support::panics::guarded,
};

/// A footer that takes more memory is not parsed before its turn, when its reader has asked for that.
const MOST_FOOTER_BYTES: u64 = 1 << 20;

/// Plans the reading of a footer that takes this many bytes, or of only the file's tail.
pub fn plan_footer(file: &ObjectFile, footer_bytes: u64) {
    let tail = extents::tail(file.bytes());
    let rest = file.bytes() - footer_bytes..tail.start;
    file.plan(|window| {
        let rest = extents::of_stream(rest, window).map(|it| it.range);
        [tail].into_iter().chain(rest).map(Planned::lasting)
    });
}

/// Plans the reading of all of some row groups, and then of the footer.
pub fn plan_excerpt(file: &ObjectFile, rows: Range<u64>) {
    let tail = extents::tail(file.bytes());
    let rows = rows.start..rows.end.min(tail.start);
    file.plan(|window| extents::of_stream(rows, window).chain([Planned::lasting(tail)]));
}

/// Plans the reading of these columns of these row groups.
pub fn plan_rows(file: &ObjectFile, groups: &[RowGroupMetaData], columns: &[usize]) {
    let tail = extents::tail(file.bytes());
    file.plan(|window| {
        let (mut planned, mut bytes) = (vec![Planned::lasting(tail.clone())], 0);
        for (number, group) in groups.iter().enumerate() {
            let ranges = columns.iter().map(|&index| range_of(group.column(index)));
            let ranges = ranges.map(|it| it.start..it.end.min(tail.start)).collect();
            let more = extents::of_row_group(number, ranges, window);
            bytes += more.iter().map(|it| it.range.end - it.range.start).sum::<u64>();
            // Only a damaged footer puts two row groups in one place.
            if bytes > file.bytes() {
                break;
            }
            planned.extend(more);
        }
        planned
    });
}

/// Plans the reading of a file that has not been opened, supposing that the same `columns` will be wanted as of the
/// last one. If `tail` has no sound footer, that is left to the file's own reader.
pub fn plan_like(file: &ObjectFile, tail: &[u8], columns: &[ColumnPath]) {
    let footer = || {
        let (rest, end) = tail.split_last_chunk::<8>()?;
        let start = rest.len().checked_sub(u32::from_le_bytes(*end.first_chunk()?) as usize)?;
        thrift::check_footer(&tail[start..]).ok().filter(|&bytes| bytes <= MOST_FOOTER_BYTES)?;
        let decode = || ParquetMetaDataReader::decode_metadata(&rest[start..]).ok();
        guarded(|| rotamax_base::Result::<_>::Ok(decode())).ok()?
    };
    if let Some(metadata) = footer() {
        let leaves = metadata.file_metadata().schema_descr().columns().iter().enumerate();
        let wanted = leaves.filter(|(_, leaf)| columns.contains(leaf.path())).map(|it| it.0);
        plan_rows(file, metadata.row_groups(), &Vec::from_iter(wanted));
    }
}
