//! A run of shuffled rows, as it is kept on disk and sent between nodes:
//!
//! ```text
//! header | a head for each row | each row's feature numbers and values
//! ```
//!
//! Every holder of a slice fetches its blocks before the first tile, so their size counts. Each row
//! is stored in the smallest form that loses nothing: see [`RowCoding`].

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_base::{Buffer, Error, FormatVersion, Result};

use crate::RowCoding;

const MAGIC: [u8; 8] = *b"rmxrows2";
/// The last byte of `MAGIC`.
const VERSION: FormatVersion = FormatVersion::new("the example block format", 2);
pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
pub(crate) const ROW_BYTES: usize = size_of::<RowHead>();

/// The most bytes that one feature number takes, in a data set with so many features.
pub(crate) fn feature_bytes(features: u32) -> usize {
    match features {
        0..=0x1_0000 => 2,
        0x1_0001..=0x100_0000 => 3,
        _ => 4,
    }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    features: u32,
    rows: u32,
    nonzeros: u64,
    /// The length of all that follows the heads.
    body_bytes: u64,
}

impl Header {
    fn block_bytes(&self) -> u128 {
        HEADER_BYTES as u128
            + u128::from(self.rows) * ROW_BYTES as u128
            + u128::from(self.body_bytes)
    }
}

/// All of a row but its features and values.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
struct RowHead {
    class: u32,
    weight: f32,
    /// `‖x‖²`, or infinity if that is too large for an `f32`.
    squared_norm: f32,
    nonzeros: u32,
    coding: [u8; 2],
}

/// An example block as it is stored. [`crate::Schedule::index`] makes the form that tiles read.
#[derive(Clone, Debug)]
pub struct ExampleBlock {
    header: Header,
    buffer: Buffer,
}

impl ExampleBlock {
    /// Checks that the bytes are a sound example block.
    pub fn from_buffer(buffer: Buffer) -> Result<Self> {
        let damaged = || Error::damaged("these bytes are not an example block");
        let header: Header = *bytemuck::from_bytes(buffer.get(..HEADER_BYTES).ok_or_else(damaged)?);
        VERSION.check_magic(&MAGIC[..7], &header.magic)?;
        if header.magic != MAGIC || header.block_bytes() != buffer.len() as u128 {
            return Err(damaged());
        }
        let block = Self { header, buffer };
        if block.is_sound() { Ok(block) } else { Err(damaged()) }
    }

    /// The block's bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.buffer
    }

    /// The block's bytes, without a copy.
    pub fn into_buffer(self) -> Buffer {
        self.buffer
    }

    /// How many rows there are.
    pub fn rows(&self) -> usize {
        self.header.rows as usize
    }

    /// How many non-zeros all the rows have.
    pub fn nonzeros(&self) -> u64 {
        self.header.nonzeros
    }

    /// The data set's number of features.
    pub fn features(&self) -> u32 {
        self.header.features
    }

    /// The rows, in order.
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        let (heads, mut body) = self.sections();
        heads.iter().map(move |head| Row::take(head, &mut body).expect("the block is sound"))
    }

    fn sections(&self) -> (&[RowHead], &[u8]) {
        let (heads, body) = self.buffer[HEADER_BYTES..].split_at(self.rows() * ROW_BYTES);
        (cast_slice(heads), body)
    }

    /// The folds do not stop early, so that they compile to vector code.
    fn is_sound(&self) -> bool {
        let (heads, mut body) = self.sections();
        let (mut features, mut values, mut nonzeros) = (Vec::new(), Vec::new(), 0);
        let rows_are_sound = heads.iter().all(|head| {
            let Some(row) = Row::take(head, &mut body) else { return false };
            row.copy_to(&mut features, &mut values);
            nonzeros += features.len() as u64;
            (0.0..=f32::MAX).contains(&row.weight)
                && row.squared_norm >= 0.0
                && values.iter().fold(true, |sound, value| sound & value.is_finite())
                && features.iter().fold(true, |sound, &feature| sound & (feature < self.features()))
        });
        rows_are_sound && body.is_empty() && nonzeros == self.nonzeros()
    }
}

/// One example.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The number of its true class.
    pub class: u32,
    /// Its sample weight.
    pub weight: f32,
    pub(crate) squared_norm: f32,
    count: usize,
    coding: RowCoding,
    bytes: &'a [u8],
}

impl<'a> Row<'a> {
    /// Takes the row that has this head off the front of `body`.
    #[inline]
    fn take(head: &RowHead, body: &mut &'a [u8]) -> Option<Self> {
        let RowHead { class, weight, squared_norm, nonzeros, coding } = *head;
        let (count, coding) = (nonzeros as usize, RowCoding::from_bytes(coding)?);
        let bytes = body.split_off(..coding.stored_bytes(count))?;
        Some(Self { class, weight, squared_norm, count, coding, bytes })
    }

    /// Each feature number with its value, in the order in which they were pushed.
    pub fn nonzeros(&self) -> impl Iterator<Item = (u32, f32)> + use<> {
        let (mut features, mut values) = (Vec::new(), Vec::new());
        self.copy_to(&mut features, &mut values);
        features.into_iter().zip(values)
    }

    /// Overwrites two lists with the feature numbers and the values. In a loop over many rows, this
    /// is faster than [`Self::nonzeros`].
    #[inline]
    pub(crate) fn copy_to(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        self.coding.read(self.count, self.bytes, features, values);
    }
}

/// Makes an [`ExampleBlock`], one row at a time.
#[derive(Debug)]
pub struct ExampleBlockBuilder {
    features: u32,
    heads: Vec<RowHead>,
    body: Vec<u8>,
}

impl ExampleBlockBuilder {
    /// `features` is the data set's number of features.
    pub fn new(features: u32) -> Self {
        Self { features, heads: Vec::new(), body: Vec::new() }
    }

    /// Makes room for so many more rows, whose non-zeros are expected to take so many bytes.
    pub fn reserve(&mut self, rows: usize, nonzero_bytes: usize) {
        self.heads.reserve_exact(rows);
        self.body.reserve_exact(nonzero_bytes);
    }

    /// Adds a row. Its numbers must be finite, and its weight not negative.
    pub fn push(&mut self, class: u32, weight: f32, features: &[u32], values: &[f32]) -> &mut Self {
        assert!(features.iter().fold(true, |sound, &feature| sound & (feature < self.features)));
        let squared_norm = values.iter().map(|&v| f64::from(v) * f64::from(v)).sum::<f64>();
        self.heads.push(RowHead {
            class,
            weight,
            // The sum of no values is negative zero, and adding zero makes it positive.
            squared_norm: squared_norm as f32 + 0.0,
            nonzeros: values.len().try_into().expect("a row has under 2^32 non-zeros"),
            coding: RowCoding::write(features, values, &mut self.body).to_bytes(),
        });
        self
    }

    /// The block of the rows pushed so far. The builder is left empty, and can be used again.
    pub fn finish(&mut self) -> ExampleBlock {
        let header = Header {
            magic: MAGIC,
            features: self.features,
            rows: self.heads.len().try_into().expect("an example block has under 2^32 rows"),
            nonzeros: self.heads.iter().map(|head| u64::from(head.nonzeros)).sum(),
            body_bytes: self.body.len() as u64,
        };
        let mut buffer = Buffer::zeroed(header.block_bytes() as usize);
        let mut end = 0;
        for section in [bytemuck::bytes_of(&header), cast_slice(&self.heads), &self.body] {
            buffer[end..][..section.len()].copy_from_slice(section);
            end += section.len();
        }
        *self = Self::new(self.features);
        ExampleBlock { header, buffer }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_exactly_and_no_damage_gives_an_unsound_block() {
        let rows: [(&[u32], &[f32]); 5] = [
            (&[], &[]),
            (&[3, 69_999], &[0.25, -1.5]),
            (&[1, 2, 3], &[1.0; 3]),
            (&[7], &[1e-30]),
            (&[8, 9], &[0.123_456_79, 3e30]),
        ];
        let mut builder = ExampleBlockBuilder::new(70_000);
        for (class, (features, values)) in (0..).zip(rows) {
            builder.push(class, 2.0, features, values);
        }
        let block = ExampleBlock::from_buffer(builder.finish().into_buffer()).unwrap();
        assert_eq!((block.rows(), block.nonzeros()), (5, 8));
        for (row, (features, values)) in block.iter().zip(rows) {
            assert!(row.nonzeros().eq(features.iter().copied().zip(values.iter().copied())));
        }
        for bit in 0..8 * block.as_bytes().len() {
            let mut bytes = Buffer::copy_of(block.as_bytes());
            bytes[bit / 8] ^= 1 << (bit % 8);
            let Ok(changed) = ExampleBlock::from_buffer(bytes) else { continue };
            let mut nonzeros = changed.iter().flat_map(|row| row.nonzeros());
            assert!(nonzeros.all(|(feature, x)| feature < changed.features() && x.is_finite()));
        }
    }
}
