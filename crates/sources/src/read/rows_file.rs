//! Reads a *file of rows*, the binary format in which a matrix is uploaded. It has [`MAGIC`], the
//! number of rows, the length of the columns' names, those names, and then a [`Record`] for each
//! row.

use std::{
    io::{self, BufReader, Read},
    sync::Arc,
};

use rotamax_base::{Error, FormatVersion, Result};

use super::{Decoder, Position, ReadError, read_error};
use crate::{
    Holding, MemoryLimit, Piece, RawRow,
    read::store::Stream,
    row::{
        cell::Cell,
        memory_limit::ask,
        record::{self, Record},
    },
    support::names::Names,
};

pub const MAGIC: &[u8; 16] = b"\0rotamax rows 3\n";
/// The part of `MAGIC` that every version has.
pub const MAGIC_PREFIX: &[u8] = b"\0rotamax rows ";
const VERSION: FormatVersion = FormatVersion::new("the rows file format", 3);
const LONGEST_NAMES_BYTES: u64 = 256 << 20;

/// The decoder of a file of rows.
pub(super) struct RowsFile<'a> {
    stream: BufReader<Stream<'a>>,
    rows: u64,
    position: u64,
    record: Vec<u8>,
    index_names: Option<Names>,
}

impl<'a> RowsFile<'a> {
    pub fn new(stream: Stream<'a>, memory_limit: Option<&Arc<dyn MemoryLimit>>) -> Result<Self> {
        let mut stream = BufReader::new(stream);
        let (mut magic, mut rows) = ([0; MAGIC.len()], [0; 8]);
        stream
            .read_exact(&mut magic)
            .and_then(|()| stream.read_exact(&mut rows))
            .map_err(cut_short)?;
        VERSION.check_magic(MAGIC_PREFIX, &magic)?;
        if &magic != MAGIC {
            return Err(Error::bad_input(
                "this is not a file of rows that rotamax wrote; check --format",
            ));
        }
        let (mut length, mut names) = ([0; 8], Vec::new());
        stream.read_exact(&mut length).map_err(cut_short)?;
        let length = u64::from_le_bytes(length);
        if length > LONGEST_NAMES_BYTES {
            return Err(Error::bad_input(format!(
                "the names of the features take {length} bytes, but the limit is 256 MiB"
            )));
        }
        // The names go into the summary. They are held twice while they are decoded.
        ask(memory_limit, Holding::Summary, 2 * length as usize)?;
        (&mut stream).take(length).read_to_end(&mut names).map_err(read_error)?;
        names.shrink_to_fit();
        if let Ok(((_, count), rest)) = postcard::take_from_bytes::<(&[u8], usize)>(&names) {
            let ends_bytes = size_of::<usize>() * count.min(rest.len());
            ask(memory_limit, Holding::Summary, 2 * (names.len() + ends_bytes))?;
        }
        let names: Names = postcard::from_bytes(&names)
            .map_err(|_| cut_short(io::ErrorKind::UnexpectedEof.into()))?;
        let (rows, index_names) = (u64::from_le_bytes(rows), (!names.is_empty()).then_some(names));
        Ok(Self { stream, rows, position: 0, record: Vec::new(), index_names })
    }
}

impl Decoder for RowsFile<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        if self.position == self.rows {
            return match self.stream.read(&mut [0]).map_err(read_error)? {
                0 => Ok(false),
                _ => {
                    Err(Error::bad_input("the file is damaged: it goes on after its last row")
                        .into())
                }
            };
        }
        self.position += 1;
        let mut header = [0; record::HEADER_BYTES];
        self.stream.read_exact(&mut header).map_err(cut_short)?;
        let length = record::body_bytes(&header).map_err(Error::bad_input)?;
        if length > longest_line {
            return Err(Error::bad_input(format!(
                "the row is too long: it has {length} bytes, and the limit is {longest_line}"
            ))
            .into());
        }
        row.term_memory.hold(Holding::Line, 2 * length)?;
        self.record.clear();
        self.record.extend(header);
        (&mut self.stream).take(length as u64).read_to_end(&mut self.record).map_err(read_error)?;
        let record = Record::take(&mut &self.record[..])
            .map_err(|_| cut_short(io::ErrorKind::UnexpectedEof.into()))?;
        Cell::Text(record.tag).write_label(&mut row.label)?;
        (row.weight, row.text) = (record.weight, None);
        row.make_room(Holding::Fields, record.count)?;
        record.unpack(&mut row.keys, &mut row.values);
        Ok(true)
    }

    fn take_index_names(&mut self) -> Option<Names> {
        self.index_names.take()
    }

    fn position(&self, _: &Piece) -> Position {
        Position::Row(self.position)
    }
}

fn cut_short(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::bad_input("the file is cut short"),
        _ => read_error(error),
    }
}
