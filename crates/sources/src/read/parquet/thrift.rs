//! Looks through a footer or a page's header before the `parquet` crate parses it. That crate
//! recurses as deep as the schema nests, and allocates whatever a list or a header claims.
//!
//! Both are in Thrift's compact encoding. The crate reads a field that it knows by its number,
//! whatever type the field claims. So those types are checked, or the crate could see other values
//! than this module does.

use rotamax_base::{Error, Result};

use super::cursor::{Cursor, cut_short};

/// A schema may nest this many groups. Spark's vectors take three.
const DEEPEST_SCHEMA: usize = 64;
/// Thrift's own values may nest this deep.
const DEEPEST_VALUE: u32 = 32;
/// The memory for one item of a footer's lists, and for the description of one column.
const ITEM_BYTES: u64 = 128;
const COLUMN_BYTES: u64 = 256;
/// The memory for the description of one column in one row group, and for a number in a list.
const CHUNK_BYTES: u64 = 512;
const NUMBER_BYTES: u64 = 8;

// Thrift's types. A boolean field has its value in its type.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
const STRUCT: u8 = 12;
const UUID: u8 = 13;

/// The structures of a page's header, and those of a footer.
#[derive(Clone, Copy)]
enum Known {
    Footer,
    KeyValue,
    RowGroup,
    SortingColumn,
    ColumnChunk,
    ColumnMetadata,
    Statistics,
    EncodingStatistics,
    SizeStatistics,
    GeoStatistics,
    BoundingBox,
    ColumnOrder,
    /// Not a structure, but the item of a list of integers.
    Number,
    Element,
    LogicalType,
    Decimal,
    Time,
    TimeUnit,
    Integer,
    Variant,
    Geography,
    PageHeader,
    DataPage,
    DictionaryPage,
    DataPageV2,
    /// The crate knows none of its fields.
    Other,
}

impl Known {
    /// The type that a field must have, if the crate knows the field, and the structure in it.
    fn field(self, number: i64) -> (Option<u8>, Self) {
        let plain = |kind| (Some(kind), Self::Other);
        let nested = |inner| (Some(STRUCT), inner);
        match (self, number) {
            (Self::Footer, 1) | (Self::Element, 1..=3 | 5..=9) => plain(I32),
            (Self::Decimal, 1 | 2) | (Self::Geography, 2) => plain(I32),
            (Self::Footer, 3) => plain(I64),
            (Self::Footer, 2) => plain(LIST),
            (Self::Footer, 4) => (Some(LIST), Self::RowGroup),
            (Self::Footer, 7) => (Some(LIST), Self::ColumnOrder),
            (Self::RowGroup, 1) => (Some(LIST), Self::ColumnChunk),
            (Self::RowGroup, 4) => (Some(LIST), Self::SortingColumn),
            (Self::RowGroup, 2 | 3 | 5 | 7) | (Self::ColumnChunk, 2 | 4..=7) => plain(I64),
            (Self::ColumnChunk, 1) | (Self::Statistics, 1 | 2 | 5 | 6) => plain(BINARY),
            (Self::ColumnChunk, 3) => nested(Self::ColumnMetadata),
            (Self::ColumnMetadata, 1 | 4..=7 | 9..=11 | 14 | 15) => plain(I64),
            (Self::ColumnMetadata, 12) => nested(Self::Statistics),
            (Self::ColumnMetadata, 13) => (Some(LIST), Self::EncodingStatistics),
            (Self::ColumnMetadata, 16) => nested(Self::SizeStatistics),
            (Self::ColumnMetadata, 17) => nested(Self::GeoStatistics),
            (Self::ColumnMetadata | Self::GeoStatistics, 2) | (Self::SizeStatistics, 2 | 3) => {
                (Some(LIST), Self::Number)
            }
            (Self::Statistics, 3 | 4 | 9) | (Self::EncodingStatistics, 1..=3) => plain(I64),
            (Self::SortingColumn | Self::SizeStatistics, 1) => plain(I64),
            (Self::SortingColumn, 2 | 3) | (Self::Statistics, 7 | 8) => plain(TRUE),
            (Self::GeoStatistics, 1) => nested(Self::BoundingBox),
            (Self::BoundingBox, 1..=8) => plain(DOUBLE),
            (Self::ColumnOrder, 1..=3) => nested(Self::Other),
            (Self::Footer, 5) => (Some(LIST), Self::KeyValue),
            (Self::Footer, 6) | (Self::KeyValue, 1 | 2) => plain(BINARY),
            (Self::Element, 4) | (Self::Geography, 1) => plain(BINARY),
            (Self::Time, 1) | (Self::Integer, 2) => plain(TRUE),
            (Self::Integer | Self::Variant, 1) => plain(BYTE),
            (Self::Element, 10) => nested(Self::LogicalType),
            (Self::LogicalType, 5) => nested(Self::Decimal),
            (Self::LogicalType, 7 | 8) => nested(Self::Time),
            (Self::LogicalType, 10) => nested(Self::Integer),
            (Self::LogicalType, 16) => nested(Self::Variant),
            (Self::LogicalType, 17 | 18) => nested(Self::Geography),
            (Self::Time, 2) => nested(Self::TimeUnit),
            (Self::LogicalType | Self::TimeUnit, _) => nested(Self::Other),
            (Self::PageHeader | Self::DataPage, 1..=4) => plain(I32),
            (Self::DictionaryPage, 1 | 2) | (Self::DataPageV2, 1..=6) => plain(I32),
            (Self::DictionaryPage, 3) | (Self::DataPageV2, 7) => plain(TRUE),
            (Self::PageHeader, 5) => nested(Self::DataPage),
            (Self::PageHeader, 6) => nested(Self::Other),
            (Self::PageHeader, 7) => nested(Self::DictionaryPage),
            (Self::PageHeader, 8) => nested(Self::DataPageV2),
            _ => (None, Self::Other),
        }
    }

    /// Whether the items of a list of these may have this type, and the memory that each takes.
    fn item(self, kind: u8) -> (bool, u64) {
        match self {
            Self::Other => (true, 0),
            Self::Number => (matches!(kind, I16 | I32 | I64), NUMBER_BYTES),
            Self::SortingColumn | Self::EncodingStatistics => (kind == STRUCT, 2 * NUMBER_BYTES),
            Self::ColumnChunk => (kind == STRUCT, CHUNK_BYTES),
            _ => (kind == STRUCT, ITEM_BYTES),
        }
    }
}

/// Refuses a footer that is damaged or nests too deep. Returns the memory that its schema and its
/// lists will take.
pub fn check_footer(footer: &[u8]) -> Result<u64> {
    let mut walk = Walk { bytes: Cursor(footer), memory_bytes: 0, is_too_deep: false };
    match walk.footer() {
        Some(()) => Ok(walk.memory_bytes),
        None if walk.is_too_deep => Err(Error::bad_input(format!(
            "the Parquet schema nests more than {DEEPEST_SCHEMA} groups; flatten the columns"
        ))),
        None => Err(cut_short()),
    }
}

/// Returns the unpacked size that a page's header states, unless `bytes` start with no whole header.
pub fn unpacked_page_bytes(bytes: &[u8]) -> Option<u64> {
    let (mut walk, mut size) =
        (Walk { bytes: Cursor(bytes), memory_bytes: 0, is_too_deep: false }, None);
    walk.fields(Known::PageHeader, |walk, number, kind, inner| {
        if number == 2 {
            size = walk.bytes.clone().zigzag().map(i64::cast_unsigned);
        }
        walk.skip(kind, inner, DEEPEST_VALUE)
    })?;
    size
}

/// A pass over a footer or a header. Its methods return `None` if that is refused.
struct Walk<'a> {
    bytes: Cursor<'a>,
    memory_bytes: u64,
    is_too_deep: bool,
}

impl Walk<'_> {
    fn footer(&mut self) -> Option<()> {
        let mut has_schema = false;
        self.fields(Known::Footer, |walk, number, kind, inner| match number {
            2 if !std::mem::replace(&mut has_schema, true) => walk.schema(),
            4 | 7 if !has_schema => None,
            _ => walk.skip(kind, inner, DEEPEST_VALUE),
        })
    }

    /// Passes over the schema, which lists a tree from the top down.
    fn schema(&mut self) -> Option<()> {
        let (elements, STRUCT) = list_header(&mut self.bytes)? else { return None };
        // For each open group, the number of children that are still to come, and the memory for
        // its path. Every column has a copy of its path.
        let mut open: Vec<(u64, u64)> = Vec::new();
        for following in (0..elements).rev() {
            let (mut name_bytes, mut children) = (0, 0);
            self.fields(Known::Element, |walk, number, kind, inner| {
                let mut value = walk.bytes;
                match number {
                    4 => name_bytes = value.varint()?,
                    5 => children = u64::try_from(value.zigzag()?).ok()?,
                    _ => {}
                }
                walk.skip(kind, inner, DEEPEST_VALUE)
            })?;
            while open.pop_if(|(left, _)| *left == 0).is_some() {}
            let mut path_bytes = name_bytes + 2 * size_of::<String>() as u64;
            if let Some((left, parent_bytes)) = open.last_mut() {
                *left -= 1;
                path_bytes += *parent_bytes;
            }
            self.memory_bytes +=
                ITEM_BYTES + COLUMN_BYTES + path_bytes + 8 * children.min(following);
            open.push((children, path_bytes));
            self.is_too_deep = open.len() > DEEPEST_SCHEMA + 2;
            if self.is_too_deep || children > following {
                return None;
            }
        }
        Some(())
    }

    /// Has `read` pass over the value of each field of a structure. It is given the field's number,
    /// its type, and the structure that the value may hold.
    fn fields(
        &mut self,
        of: Known,
        mut read: impl FnMut(&mut Self, i64, u8, Known) -> Option<()>,
    ) -> Option<()> {
        let mut number = 0;
        loop {
            let header = self.bytes.byte()?;
            let kind = match header & 15 {
                0 => return Some(()),
                FALSE => TRUE,
                other => other,
            };
            number = match header >> 4 {
                0 => i16::try_from(self.bytes.zigzag()?).ok()?.into(),
                step => number + i64::from(step),
            };
            let (expected, inner) = of.field(number);
            // Integers of all widths are written alike.
            let widened = |kind| if matches!(kind, I16 | I32) { I64 } else { kind };
            if expected.is_some_and(|expected| widened(expected) != widened(kind)) {
                return None;
            }
            read(self, number, kind, inner)?;
        }
    }

    /// Passes over a field's value, within which others may nest `depth` deep.
    fn skip(&mut self, kind: u8, inner: Known, depth: u32) -> Option<()> {
        let depth = depth.checked_sub(1)?;
        // A boolean that is not a field takes a byte.
        let as_item = |kind| if matches!(kind, TRUE | FALSE) { BYTE } else { kind };
        match kind {
            TRUE => Some(()),
            BYTE => self.bytes.byte().map(drop),
            I16 | I32 | I64 => self.bytes.varint().map(drop),
            DOUBLE => self.bytes.take(8).map(drop),
            UUID => self.bytes.take(16).map(drop),
            BINARY => self.bytes.varint().and_then(|length| self.bytes.take(length)).map(drop),
            STRUCT => self.fields(inner, |walk, _, kind, inner| walk.skip(kind, inner, depth)),
            LIST | SET => {
                let (items, kind) = list_header(&mut self.bytes)?;
                let (is_right_type, item_bytes) = inner.item(kind);
                (is_right_type || items == 0).then_some(())?;
                (0..items).try_for_each(|_| {
                    self.memory_bytes += item_bytes;
                    self.skip(as_item(kind), inner, depth)
                })
            }
            MAP => {
                let entries = self.bytes.varint()?;
                let kinds = if entries > 0 { self.bytes.byte()? } else { 0 };
                let mut kinds = (0..entries).flat_map(|_| [kinds >> 4, kinds & 15]);
                kinds.try_for_each(|kind| self.skip(as_item(kind), Known::Other, depth))
            }
            _ => None,
        }
    }
}

/// Reads the number of a list's items, and their type.
fn list_header(bytes: &mut Cursor) -> Option<(u64, u8)> {
    let header = bytes.byte()?;
    Some((if header >> 4 == 15 { bytes.varint()? } else { (header >> 4).into() }, header & 15))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A footer with a schema of one element, and one row group that has these fields.
    fn footer(row_group: &[u8]) -> Vec<u8> {
        [b"\x15\x02\x19\x1c\x48\x01r\x00\x16\x00\x19\x1c", row_group, b"\x00\x00"].concat()
    }

    #[test]
    fn a_row_group_cannot_hide_a_list_in_a_field_that_the_crate_reads_as_a_number() {
        check_footer(&footer(b"\x26\x02")).unwrap();
        check_footer(&footer(b"\x28\x02\x00\x49")).unwrap_err();
        // The same in a column's metadata, and in the items of its list of encodings.
        check_footer(&footer(b"\x19\x1c\x3c\x56\x02\x00\x00")).unwrap();
        check_footer(&footer(b"\x19\x1c\x3c\x58\x02\x00\x00\x00\x00")).unwrap_err();
        check_footer(&footer(b"\x19\x1c\x3c\x29\x18\x00\x00\x00")).unwrap_err();
    }

    #[test]
    fn the_lists_within_a_row_group_are_counted() {
        let columns = [&b"\x19\xfc\x64"[..], &[0; 100]].concat();
        assert!(check_footer(&footer(&columns)).unwrap() > 100 * CHUNK_BYTES);
    }
}
