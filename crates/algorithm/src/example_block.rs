//! A run of shuffled rows. Its bytes are the same in memory, on disk and on the wire:
//!
//! ```text
//! header | a head for each row | values (f32) | feature numbers (u16 if they all fit, else u32)
//! ```

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_base::{Buffer, Error, FormatVersion, Result};

const MAGIC: [u8; 8] = *b"rmxrows1";
/// The last byte of `MAGIC`.
const VERSION: FormatVersion = FormatVersion::new("the example block format", 1);
pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
pub(crate) const ROW_BYTES: usize = size_of::<RowHead>();

pub(crate) fn feature_bytes(features: u32) -> usize {
    if features <= 1 << 16 { 2 } else { 4 }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    features: u32,
    rows: u32,
    nonzeros: u64,
    stored_values: u64,
}

impl Header {
    fn block_bytes(&self) -> u128 {
        HEADER_BYTES as u128
            + u128::from(self.rows) * ROW_BYTES as u128
            + u128::from(self.stored_values) * 4
            + u128::from(self.nonzeros) * feature_bytes(self.features) as u128
    }
}

/// All of a row but its features and values.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct RowHead {
    class: u32,
    weight: f32,
    /// `‖x‖²`, or infinity if that is too large for an `f32`.
    squared_norm: f32,
    /// Twice the number of non-zeros, plus one if they all share a single stored value.
    layout: u32,
}

impl RowHead {
    fn new(class: u32, weight: f32, values: &[f32]) -> Self {
        let squared_norm = values.iter().map(|&v| f64::from(v) * f64::from(v)).sum::<f64>();
        let shared = values.len() > 1 && values.iter().all(|v| v.to_bits() == values[0].to_bits());
        let layout = u32::try_from(2 * values.len()).expect("a row has under 2^31 non-zeros");
        let squared_norm = squared_norm as f32 + 0.0;
        Self { class, weight, squared_norm, layout: layout | u32::from(shared) }
    }

    fn nonzeros(&self) -> usize {
        (self.layout >> 1) as usize
    }

    fn stored_values(&self) -> usize {
        if self.layout & 1 == 1 { 1 } else { self.nonzeros() }
    }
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
        let (heads, values, numbers) = block.sections();
        let sound = match feature_bytes(header.features) {
            2 => is_sound::<u16>(heads, values, cast_slice(numbers), header.features),
            _ => is_sound::<u32>(heads, values, cast_slice(numbers), header.features),
        };
        if sound { Ok(block) } else { Err(damaged()) }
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
        let (heads, mut values, mut numbers) = self.sections();
        let width = feature_bytes(self.header.features);
        heads.iter().map(move |head| {
            let (own_values, own_numbers);
            (own_values, values) = values.split_at(head.stored_values());
            (own_numbers, numbers) = numbers.split_at(head.nonzeros() * width);
            match width {
                2 => Row::new(head, cast_slice(own_numbers), &[], own_values),
                _ => Row::new(head, &[], cast_slice(own_numbers), own_values),
            }
        })
    }

    fn heads(&self) -> &[RowHead] {
        cast_slice(&self.buffer[HEADER_BYTES..][..self.rows() * ROW_BYTES])
    }

    fn sections(&self) -> (&[RowHead], &[f32], &[u8]) {
        let heads = self.heads();
        let (values, numbers) = self.buffer[HEADER_BYTES + size_of_val(heads)..]
            .split_at(self.header.stored_values as usize * 4);
        (heads, cast_slice(values), numbers)
    }
}

/// The scans do not stop early, so that they compile to vector code.
fn is_sound<F: Copy + Into<u32>>(
    heads: &[RowHead],
    values: &[f32],
    numbers: &[F],
    features: u32,
) -> bool {
    heads.iter().map(RowHead::nonzeros).sum::<usize>() == numbers.len()
        && heads.iter().map(RowHead::stored_values).sum::<usize>() == values.len()
        && heads.iter().all(|h| h.weight.is_finite() && h.weight >= 0.0 && h.squared_norm >= 0.0)
        && values.iter().fold(true, |sound, value| sound & value.is_finite())
        && numbers.iter().fold(true, |sound, &number| sound & (number.into() < features))
}

/// One example.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The number of its true class.
    pub class: u32,
    /// Its sample weight.
    pub weight: f32,
    pub(crate) squared_norm: f32,
    narrow: &'a [u16],
    wide: &'a [u32],
    values: &'a [f32],
}

impl<'a> Row<'a> {
    fn new(head: &RowHead, narrow: &'a [u16], wide: &'a [u32], values: &'a [f32]) -> Self {
        let RowHead { class, weight, squared_norm, .. } = *head;
        Self { class, weight, squared_norm, narrow, wide, values }
    }

    /// Each feature number with its value, in the order in which they were pushed.
    pub fn nonzeros(&self) -> impl Iterator<Item = (u32, f32)> + use<'a> {
        let features = self.narrow.iter().map(|&f| u32::from(f)).chain(self.wide.iter().copied());
        features.zip(self.values.iter().copied().cycle())
    }

    /// Overwrites two lists with the feature numbers and the values. In a loop over many rows, this
    /// is faster than [`Self::nonzeros`].
    #[inline]
    pub(crate) fn copy_to(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        features.clear();
        features.extend(self.narrow.iter().map(|&feature| u32::from(feature)));
        features.extend_from_slice(self.wide);
        values.clear();
        values.extend_from_slice(self.values);
        values.resize(features.len(), self.values.first().copied().unwrap_or(0.0));
    }
}

/// Makes an [`ExampleBlock`], one row at a time.
#[derive(Debug)]
pub struct ExampleBlockBuilder {
    features: u32,
    heads: Vec<RowHead>,
    values: Vec<f32>,
    narrow: Vec<u16>,
    wide: Vec<u32>,
}

impl ExampleBlockBuilder {
    /// `features` is the data set's number of features.
    pub fn new(features: u32) -> Self {
        Self { features, heads: vec![], values: vec![], narrow: vec![], wide: vec![] }
    }

    /// Makes room for so many more rows and non-zeros.
    pub fn reserve(&mut self, rows: usize, nonzeros: usize) {
        self.heads.reserve_exact(rows);
        self.values.reserve_exact(nonzeros);
        match feature_bytes(self.features) {
            2 => self.narrow.reserve_exact(nonzeros),
            _ => self.wide.reserve_exact(nonzeros),
        }
    }

    /// Adds a row. Its numbers must be finite, and its weight not negative.
    pub fn push(&mut self, class: u32, weight: f32, features: &[u32], values: &[f32]) -> &mut Self {
        assert_eq!(features.len(), values.len());
        assert!(features.iter().fold(true, |sound, &feature| sound & (feature < self.features)));
        let head = RowHead::new(class, weight, values);
        self.values.extend_from_slice(&values[..head.stored_values()]);
        match feature_bytes(self.features) {
            2 => self.narrow.extend(features.iter().map(|&feature| feature as u16)),
            _ => self.wide.extend_from_slice(features),
        }
        self.heads.push(head);
        self
    }

    /// The block of the rows pushed so far. The builder is left empty, and can be used again.
    pub fn finish(&mut self) -> ExampleBlock {
        let header = Header {
            magic: MAGIC,
            features: self.features,
            rows: self.heads.len().try_into().expect("an example block has under 2^32 rows"),
            nonzeros: (self.narrow.len() + self.wide.len()) as u64,
            stored_values: self.values.len() as u64,
        };
        let mut buffer = Buffer::zeroed(header.block_bytes() as usize);
        let mut end = 0;
        for section in [
            bytemuck::bytes_of(&header),
            cast_slice(&self.heads),
            cast_slice(&self.values),
            cast_slice(&self.narrow),
            cast_slice(&self.wide),
        ] {
            buffer[end..][..section.len()].copy_from_slice(section);
            end += section.len();
        }
        *self = Self::new(self.features);
        ExampleBlock { header, buffer }
    }
}
