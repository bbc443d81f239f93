//! Works out from a page's bytes how much memory its values take once they are decoded. That can be
//! millions of times the page's size, because runs of equal values are stored as counts.

use parquet::{
    basic::{Encoding, Type},
    column::page::Page,
    schema::types::{ColumnDescPtr, ColumnDescriptor},
};

use super::cursor::{Cursor, unpacked};

/// The memory for a value's two levels, and for the length of a string.
const LEVELS_BYTES: u64 = 4;
const LENGTH_BYTES: u64 = 4;
/// A page of strings may hold this many. A reader that has no memory limit relies on it.
const MOST_STRINGS: u64 = 64 << 20;

/// The memory for one decoded value. A string's is only a handle to its bytes.
pub fn value_bytes(column: &ColumnDescriptor) -> u64 {
    match column.physical_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT => 4,
        Type::INT64 | Type::DOUBLE => 8,
        Type::INT96 => 12,
        Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY => 32,
    }
}

/// Follows the pages of a column that is decoded a fixed number of rows at a time. A row, and so a
/// batch, may go on over many pages.
pub struct Batches {
    column: ColumnDescPtr,
    batch_rows: u64,
    /// The rows that have begun in the present batch, and its levels so far. Parquet has one level
    /// for each value, null or empty list.
    rows: u64,
    levels: u64,
    /// The most levels that any batch has had. The buffers keep that size.
    most_levels: u64,
    began_in_page: bool,
}

impl Batches {
    pub fn new(column: ColumnDescPtr, batch_rows: usize) -> Self {
        let batch_rows = batch_rows as u64;
        Self { column, batch_rows, rows: 0, levels: 0, most_levels: 0, began_in_page: false }
    }

    /// Whether a new batch began in the last page, so that earlier pages are no longer needed.
    pub fn began_in_page(&self) -> bool {
        self.began_in_page
    }

    /// Takes in the next data page, and returns the most memory that decoding it takes. Returns
    /// `None` if the page is damaged.
    pub fn add_page(&mut self, page: &Page) -> Option<u64> {
        let (repeated, mut values) = self.split(page)?;
        let levels = u64::from(page.num_values());
        self.began_in_page = false;
        match repeated {
            Some(runs) => self.add_runs(runs, levels)?,
            None if self.column.max_rep_level() == 0 => self.add_rows(levels),
            // The levels are in an obsolete encoding, so the whole page is taken for one row.
            None => self.add_to_row(levels),
        }
        let mut string_bytes = 0;
        if page.encoding() == Encoding::DELTA_BYTE_ARRAY {
            // Each string is built from a copy of the start of the one before it.
            let (mut longest, mut total) = (0, 0);
            string_bytes += read_lengths(&mut values, levels, |prefix| {
                (longest, total) = (prefix.max(longest), total + prefix);
            })?;
            string_bytes += total.min(longest.saturating_mul(self.most_levels + 1));
            string_bytes += values.0.len() as u64;
        }
        if matches!(page.encoding(), Encoding::DELTA_BYTE_ARRAY | Encoding::DELTA_LENGTH_BYTE_ARRAY)
        {
            string_bytes += read_lengths(&mut values, levels, drop)?;
        }
        Some(string_bytes + self.buffer_bytes())
    }

    /// Takes in a page of which only the number of levels is known. They may all be of one row.
    pub fn add_unread_page(&mut self, levels: u64, begins_a_row: bool) {
        if begins_a_row {
            self.add_rows(1);
        }
        self.add_to_row(levels);
    }

    /// The most levels that any batch has had.
    pub fn most_levels(&self) -> u64 {
        self.most_levels
    }

    /// The memory for the levels and the values of that batch. The buffers double as they grow.
    pub fn buffer_bytes(&self) -> u64 {
        2 * self.most_levels * (LEVELS_BYTES + value_bytes(&self.column))
    }

    /// Returns a page's repetition levels, if it has them as runs, and its values.
    fn split<'a>(&self, page: &'a Page) -> Option<(Option<Cursor<'a>>, Cursor<'a>)> {
        let mut rest = Cursor(page.buffer());
        let (most_repeated, most_defined) =
            (self.column.max_rep_level(), self.column.max_def_level());
        match *page {
            Page::DataPage { num_values, rep_level_encoding, def_level_encoding, .. } => {
                let mut take_levels = |most: i16, encoding| match encoding {
                    _ if most == 0 => Some(None),
                    Encoding::RLE => {
                        let bytes = u32::from_le_bytes(rest.take(4)?.try_into().ok()?);
                        Some(Some(Cursor(rest.take(bytes.into())?)))
                    }
                    _ => rest.take((u64::from(num_values) * width(most)).div_ceil(8)).map(|_| None),
                };
                let repeated = take_levels(most_repeated, rep_level_encoding)?;
                take_levels(most_defined, def_level_encoding)?;
                Some((repeated, rest))
            }
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                let repeated = Cursor(rest.take(rep_levels_byte_len.into())?);
                rest.take(def_levels_byte_len.into())?;
                Some(((most_repeated > 0).then_some(repeated), rest))
            }
            Page::DictionaryPage { .. } => None,
        }
    }

    /// Follows `left` repetition levels, of which each zero begins a row. A run is either one level
    /// and its count, or groups of eight packed levels.
    fn add_runs(&mut self, mut runs: Cursor, mut left: u64) -> Option<()> {
        let width = width(self.column.max_rep_level());
        while left > 0 {
            let header = runs.varint().filter(|&it| it <= u32::MAX.into())?;
            let (count, is_packed) = (header >> 1, header & 1 == 1);
            let levels = left.min(if is_packed { 8 * count } else { count });
            if is_packed {
                // Some writers leave out the padding of the last group.
                let packed = runs.take((count * width).min(runs.0.len() as u64))?;
                (levels * width <= 8 * packed.len() as u64).then_some(())?;
                let level = |at: u64| match width {
                    1 => u32::from(packed[at as usize / 8] >> (at % 8) & 1),
                    _ => unpacked(packed, width, at),
                };
                (0..levels).for_each(|at| self.add_run(level(at), 1));
            } else {
                self.add_run(unpacked(runs.take(width.div_ceil(8))?, 16, 0), levels);
            }
            left -= levels;
        }
        Some(())
    }

    #[inline]
    fn add_run(&mut self, level: u32, count: u64) {
        if level == 0 { self.add_rows(count) } else { self.add_to_row(count) }
    }

    #[inline]
    fn add_to_row(&mut self, levels: u64) {
        self.levels += levels;
        self.most_levels = self.most_levels.max(self.levels);
    }

    /// Begins `count` rows, each with one level.
    fn add_rows(&mut self, count: u64) {
        let fitting = count.min(self.batch_rows - self.rows);
        self.rows += fitting;
        self.add_to_row(fitting);
        if let others @ 1.. = count - fitting {
            self.most_levels = self.most_levels.max(others.min(self.batch_rows));
            self.rows = (others - 1) % self.batch_rows + 1;
            (self.levels, self.began_in_page) = (self.rows, true);
        }
    }
}

/// The number of bits in a level that is at most `most`.
fn width(most: i16) -> u64 {
    (i16::BITS - most.leading_zeros()).into()
}

/// Gives `take` each of the lengths that start a page of delta-encoded strings, and returns the
/// memory for the list of them. They are stored in blocks, as packed differences. Returns `None`
/// if they are damaged, or are more than `most`.
fn read_lengths(bytes: &mut Cursor, most: u64, mut take: impl FnMut(u64)) -> Option<u64> {
    let (block, parts, count) = (bytes.varint()?, bytes.varint()?, bytes.varint()?);
    let per_part = block.checked_div(parts).filter(|it| (1..=1 << 32).contains(it))?;
    (count <= most.min(MOST_STRINGS)).then_some(())?;
    let (mut length, mut left) = (bytes.zigzag()? as i32, count.saturating_sub(1));
    take(length.max(0) as u64);
    while left > 0 {
        let least_difference = bytes.zigzag()? as i32;
        for &width in bytes.take(parts)? {
            if left == 0 {
                break;
            }
            let width = Some(u64::from(width)).filter(|&it| it <= 32)?;
            let packed = bytes.take((per_part * width / 8).min(bytes.0.len() as u64))?;
            for at in 0..per_part.min(left) {
                let difference =
                    least_difference.wrapping_add_unsigned(unpacked(packed, width, at));
                length = length.wrapping_add(difference);
                take(length.max(0) as u64);
            }
            left = left.saturating_sub(per_part);
        }
    }
    Some(LENGTH_BYTES * count)
}
