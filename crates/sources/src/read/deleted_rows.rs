//! Reads the numbers of the rows that a table has deleted from a file.

use std::{io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use roaring::RoaringTreemap;
use rotamax_base::{Error, Result};

use super::{cloud, deletions::DeletionRecord, read_log::LoggedFile};

/// A deletion vector begins so, and goes on with a portable Roaring bitmap of the rows' numbers.
const PORTABLE_MAGIC: [u8; 4] = 1_681_511_377_u32.to_le_bytes();
/// In a file, a vector lies between its length and its checksum.
const FRAME_BYTES: u64 = 8;

/// A record of deleted rows that may be read.
pub(super) struct OpenDeletions {
    pub record: DeletionRecord,
    /// The name of the record's file, if it has one.
    pub name: String,
    /// That file, unless it is in a bucket.
    pub file: Option<Arc<LoggedFile>>,
}

impl OpenDeletions {
    /// Returns the numbers of the deleted rows. `hold` is first told how large their stored form is.
    pub fn read(&self, hold: impl Fn(u64) -> Result<()>) -> Result<RoaringTreemap> {
        match self.record {
            DeletionRecord::Inline { ref text, rows } => {
                hold(text.len() as u64)?;
                decode(&z85::decode(text).map_err(|_| damaged("it is not Z85"))?, rows)
            }
            DeletionRecord::Vector { offset, bytes, rows, .. } => {
                hold(bytes.into())?;
                let end = offset.saturating_add(u64::from(bytes) + FRAME_BYTES);
                let framed = self.read_range(offset..end);
                framed
                    .and_then(|it| decode(unframe(&it, bytes)?, rows))
                    .map_err(|it| it.at(&self.name))
            }
        }
    }

    /// Returns nothing if the file ends before the range does.
    fn read_range(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let Some(file) = &self.file else {
            let object = cloud::Object::open_unnamed(&self.name)?;
            let fits = range.end <= object.len();
            return Ok(if fits { object.read(range)?.into() } else { Vec::new() });
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match file.read_exact_at(&mut bytes, range.start) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
            read => Ok(read.map(|()| bytes)?),
        }
    }
}

fn unframe(framed: &[u8], bytes: u32) -> Result<&[u8]> {
    let parts = framed.strip_prefix(&bytes.to_be_bytes()).and_then(<[u8]>::split_last_chunk);
    match parts.filter(|(vector, _)| vector.len() == bytes as usize) {
        None => Err(damaged("it is not as long as the log says")),
        Some((vector, &sum)) if crc32fast::hash(vector) == u32::from_be_bytes(sum) => Ok(vector),
        Some(_) => Err(damaged("its checksum is wrong")),
    }
}

fn decode(vector: &[u8], rows: u64) -> Result<RoaringTreemap> {
    let bitmap = vector.strip_prefix(&PORTABLE_MAGIC);
    let deleted =
        from_bytes(bitmap.ok_or_else(|| damaged("it is not a portable Roaring bitmap"))?)?;
    match deleted.len() {
        found if found == rows => Ok(deleted),
        found => Err(damaged(&format!("it has {found} rows, and the log says {rows}"))),
    }
}

/// Reads a portable Roaring bitmap.
pub(super) fn from_bytes(bitmap: &[u8]) -> Result<RoaringTreemap> {
    RoaringTreemap::deserialize_from(bitmap).map_err(|error| damaged(&error.to_string()))
}

pub(super) fn damaged(how: &str) -> Error {
    Error::bad_input(format!("the deletion vector cannot be read, as {how}"))
}
