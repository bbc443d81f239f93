//! Reads the numbers of the rows that a table has deleted from a file.

use parquet::file::{
    metadata::RowGroupMetaData,
    reader::{FileReader, Length},
    statistics::Statistics,
};
use roaring::RoaringTreemap;
use rotamax_base::{Error, Result};

use super::{
    column::Column,
    footer::{read_footer, rows},
    meaning::Meanings,
    planning,
    source::{DeletedRows, Source},
};
use crate::{
    Cell, ReadError,
    read::{deletions::DeletionRecord, store::OpenDeletions},
};

/// A deletion vector begins so, and goes on with a portable Roaring bitmap of the rows' numbers.
const PORTABLE_MAGIC: [u8; 4] = 1_681_511_377_u32.to_le_bytes();
/// In a file, a vector lies between its length and its checksum.
const FRAME_BYTES: u64 = 8;
/// A bitmap takes up to this many times its stored size, together with that stored form.
const BITMAP_GROWTH: u64 = 5;

/// Returns the deleted rows, counted from 0, if the file came with any.
pub(super) fn of(source: &Source) -> Result<Option<RoaringTreemap>> {
    Ok(Some(match &source.deleted {
        None => return Ok(None),
        Some(DeletedRows::InTable(open)) => read_record(open, source)?,
        Some(DeletedRows::Sent(stored, offset)) => {
            hold(source, stored.bytes() - offset)?;
            let mut bitmap = vec![0; (stored.bytes() - offset) as usize];
            stored.read_at(*offset, &mut bitmap)?;
            from_bytes(&bitmap)?
        }
    }))
}

fn hold(source: &Source, stored_bytes: u64) -> Result<()> {
    source.tracker.hold(0, BITMAP_GROWTH * stored_bytes)
}

fn read_record(
    OpenDeletions { record, files }: &OpenDeletions,
    data: &Source,
) -> Result<RoaringTreemap> {
    let mut deleted = RoaringTreemap::new();
    if let DeletionRecord::Inline { text, rows } = record {
        hold(data, text.len() as u64)?;
        deleted = decode(&z85::decode(text).map_err(|_| damaged("it is not Z85"))?, *rows)?;
    }
    for (name, file) in files {
        let read = |source: Source| match *record {
            DeletionRecord::Inline { .. } => unreachable!("it has no file"),
            DeletionRecord::Vector { offset, bytes, rows, .. } => {
                hold(data, bytes.into())?;
                let end = offset.saturating_add(u64::from(bytes) + FRAME_BYTES);
                decode(
                    unframe(&source.read(offset.min(source.len())..end.min(source.len()))?, bytes)?,
                    rows,
                )
            }
            DeletionRecord::Positions { ref data_file, .. } => {
                let positions = read_positions(&source, data_file)?;
                hold(data, positions.serialized_size() as u64).map(|()| positions)
            }
        };
        deleted |=
            data.beside(name, file.as_ref()).and_then(read).map_err(|error| error.at(name))?;
    }
    Ok(deleted)
}

/// Reads the rows that one of Iceberg's delete files lists for the data file with this address.
fn read_positions(source: &Source, data_file: &str) -> Result<RoaringTreemap> {
    let (file, mut positions) = (read_footer(source)?, RoaringTreemap::new());
    let leaves = file.metadata().file_metadata().schema_descr().columns();
    let find = |name: &str| {
        leaves.iter().position(|it| it.path().parts() == [name] && it.max_rep_level() == 0)
    };
    let not_deletes =
        || Error::bad_input("each row of a delete file needs a `file_path` and a `pos`");
    let columns: [usize; 2] = find("file_path").zip(find("pos")).ok_or_else(not_deletes)?.into();
    let groups = file.metadata().row_groups().iter();
    let groups =
        Vec::from_iter(groups.filter(|it| may_have(it, columns[0], data_file.as_bytes())).cloned());
    source.object().inspect(|object| planning::plan_rows(object, &groups, &columns));
    for group in &groups {
        let open = |index| Column::open(group, index, source, &Meanings::default());
        let (mut paths, mut numbers) = (open(columns[0])?, open(columns[1])?);
        for _ in 0..rows(group) {
            let path = paths.next_scalar().map_err(ReadError::into_error)?;
            match (path, numbers.next_scalar().map_err(ReadError::into_error)?) {
                (Cell::Text(path), Cell::Integer(row @ 0..)) if path == data_file.as_bytes() => {
                    positions.insert(row as u64);
                }
                (Cell::Text(_), Cell::Integer(0..)) => {}
                _ => return Err(not_deletes()),
            }
        }
    }
    Ok(positions)
}

/// Whether a row group's statistics allow it to have this text in this column.
fn may_have(group: &RowGroupMetaData, column: usize, text: &[u8]) -> bool {
    let known = group.column(column).statistics().filter(|it| !it.is_min_max_deprecated());
    let bounds =
        |it: &'_ Statistics| Some(it.min_bytes_opt()? <= text && text <= it.max_bytes_opt()?);
    known.and_then(bounds).unwrap_or(true)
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
fn from_bytes(bitmap: &[u8]) -> Result<RoaringTreemap> {
    RoaringTreemap::deserialize_from(bitmap).map_err(|error| damaged(&error.to_string()))
}

pub(super) fn damaged(how: &str) -> Error {
    Error::bad_input(format!("the deletion vector cannot be read, as {how}"))
}
