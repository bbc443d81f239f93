//! The layout of a copy on disk: the object's bytes, and then a CRC-32 for each page of them. The
//! object's hash can only check the whole copy, while the checksums let any part be read and
//! checked alone.

use std::ops::Range;

use rotamax_base::{Error, Result};
use rotamax_runtime::OpenFile;

const PAGE_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 4;

/// Returns the checksums of bytes that begin at the start of a page.
pub(super) fn checksums(bytes: &[u8]) -> impl Iterator<Item = u8> {
    bytes.chunks(PAGE_BYTES as usize).flat_map(|page| crc32fast::hash(page).to_le_bytes())
}

/// Returns the size of the checksums of an object of this size.
pub(super) fn checksum_bytes(object_bytes: u64) -> usize {
    (object_bytes.div_ceil(PAGE_BYTES) * CHECKSUM_BYTES) as usize
}

/// Returns the size of the object that takes `file_bytes` together with its checksums.
pub(super) fn object_bytes(file_bytes: u64) -> u64 {
    file_bytes.saturating_sub(file_bytes.div_ceil(PAGE_BYTES + CHECKSUM_BYTES) * CHECKSUM_BYTES)
}

/// Fills `into` from `offset` of the object that takes the range `object` of the file, checking
/// every page that it touches.
pub(super) fn read(
    file: &dyn OpenFile,
    object: &Range<u64>,
    offset: u64,
    into: &mut [u8],
) -> Result<()> {
    let (object_bytes, end) = (object.end - object.start, offset + into.len() as u64);
    let mut page = [0; PAGE_BYTES as usize];
    let mut at = offset;
    while at < end {
        let page_start = at / PAGE_BYTES * PAGE_BYTES;
        let whole_end = if end == object_bytes { end } else { end / PAGE_BYTES * PAGE_BYTES };
        let rest = &mut into[(at - offset) as usize..];
        if at == page_start && at < whole_end {
            read_pages(file, object, at, &mut rest[..(whole_end - at) as usize])?;
            at = whole_end;
        } else {
            let page_end = object_bytes.min(page_start + PAGE_BYTES);
            read_pages(file, object, page_start, &mut page[..(page_end - page_start) as usize])?;
            let wanted =
                &page[(at - page_start) as usize..(end.min(page_end) - page_start) as usize];
            rest[..wanted.len()].copy_from_slice(wanted);
            at += wanted.len() as u64;
        }
    }
    Ok(())
}

fn read_pages(
    file: &dyn OpenFile,
    object: &Range<u64>,
    offset: u64,
    into: &mut [u8],
) -> Result<()> {
    let mut stored = vec![0; checksum_bytes(into.len() as u64)];
    file.read_exact_at(object.start + offset, into)?;
    file.read_exact_at(object.end + offset / PAGE_BYTES * CHECKSUM_BYTES, &mut stored)?;
    if checksums(into).eq(stored) {
        Ok(())
    } else {
        Err(Error::damaged("a page does not match its checksum"))
    }
}
