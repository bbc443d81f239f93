//! A copy on disk: the object's bytes, then a CRC-32 for each page of them. The object's hash
//! vouches for all of it, and the pages let any part be read, and checked, alone.

use rotamax_base::{Error, Result};
use rotamax_host::OpenFile;
use rotamax_protocol::{Durability, Object, Pin, StoredCopy};

const PAGE_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 4;

/// The checksums of bytes that start on a page.
pub(crate) fn checksums(bytes: &[u8]) -> impl Iterator<Item = u8> {
    bytes.chunks(PAGE_BYTES as usize).flat_map(|page| crc32fast::hash(page).to_le_bytes())
}

/// Fills `into` from `offset` of an object of `object_bytes`, checking every page that it touches.
pub(crate) fn read(
    file: &dyn OpenFile,
    object_bytes: u64,
    offset: u64,
    into: &mut [u8],
) -> Result<()> {
    let end = offset + into.len() as u64;
    let mut page = [0; PAGE_BYTES as usize];
    let mut at = offset;
    while at < end {
        let page_start = at / PAGE_BYTES * PAGE_BYTES;
        let whole_end = if end == object_bytes { end } else { end / PAGE_BYTES * PAGE_BYTES };
        let rest = &mut into[(at - offset) as usize..];
        if at == page_start && at < whole_end {
            read_pages(file, object_bytes, at, &mut rest[..(whole_end - at) as usize])?;
            at = whole_end;
        } else {
            let page_end = object_bytes.min(page_start + PAGE_BYTES);
            read_pages(
                file,
                object_bytes,
                page_start,
                &mut page[..(page_end - page_start) as usize],
            )?;
            let wanted =
                &page[(at - page_start) as usize..(end.min(page_end) - page_start) as usize];
            rest[..wanted.len()].copy_from_slice(wanted);
            at += wanted.len() as u64;
        }
    }
    Ok(())
}

fn read_pages(file: &dyn OpenFile, object_bytes: u64, offset: u64, into: &mut [u8]) -> Result<()> {
    let mut stored = vec![0; into.len().div_ceil(PAGE_BYTES as usize) * CHECKSUM_BYTES as usize];
    file.read_exact_at(offset, into)?;
    file.read_exact_at(object_bytes + offset / PAGE_BYTES * CHECKSUM_BYTES, &mut stored)?;
    if checksums(into).eq(stored) {
        Ok(())
    } else {
        Err(Error::damaged("a page does not match its checksum"))
    }
}

/// A copy's file name: `HASH.NUMBER.saved`, `HASH.NUMBER.scratch` or `HASH.NUMBER.upload-KEY`.
pub struct CopyFile;

impl CopyFile {
    pub fn name(copy: &StoredCopy) -> String {
        let kind = match (copy.durability, copy.pin) {
            (Durability::Scratch, _) => "scratch".to_owned(),
            (Durability::Fsynced, Pin::Upload(key)) => format!("upload-{key:x}"),
            (Durability::Fsynced, _) => "saved".to_owned(),
        };
        format!("{}.{:x}.{kind}", copy.object.digest, copy.number)
    }

    /// The copy that a file of this name and size holds.
    pub fn parse(name: &str, file_bytes: u64) -> Option<StoredCopy> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let (digest, rest) = name.split_once('.')?;
        let (number, kind) = rest.split_once('.')?;
        let (durability, pin) = match kind {
            "scratch" => (Durability::Scratch, Pin::None),
            "saved" => (Durability::Fsynced, Pin::None),
            _ => (Durability::Fsynced, Pin::Upload(hex(kind.strip_prefix("upload-")?)?)),
        };
        let bytes = file_bytes
            .saturating_sub(file_bytes.div_ceil(PAGE_BYTES + CHECKSUM_BYTES) * CHECKSUM_BYTES);
        Some(StoredCopy {
            number: hex(number)?,
            object: Object { digest: digest.parse().ok()?, bytes },
            durability,
            pin,
        })
    }
}
