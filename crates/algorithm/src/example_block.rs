//! The stored form of an example block, which is kept on disk and sent between nodes. It is a
//! header, followed by the rows end to end. Each row is:
//!
//! ```text
//! coding: u8 | class: varint | non-zeros: varint | weight: f32, unless it is 1 | features | values
//! ```
//!
//! A row that has a [`RowVector`] ends with that. The bits of its class above the lowest 32 are its [`Row::group`].
//!
//! Rows cross the network several times before the first tile, so their size matters. Each is
//! stored in the smallest form that loses nothing: see [`RowCoding`].

use bytemuck::{Pod, Zeroable};
use rotamax_base::{Buffer, Error, FormatVersion, Result};

use crate::{PaddedRow, RowCoding, RowVector, varint};

const MAGIC: [u8; 8] = *b"rmxrows3";
/// The version of the format, which is also the last byte of `MAGIC`.
const VERSION: FormatVersion = FormatVersion::new("the example block format", 3);
pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
/// The most bytes that a row takes in addition to its features and values. This allows for a unit
/// or a shared value.
pub(crate) const ROW_BYTES: usize = 18;
/// This bit is set in a row's first byte if its weight is stored.
const HAS_WEIGHT: u8 = 0x80;
/// This bit is set in a row's first byte if it ends with a [`RowVector`].
const HAS_VECTOR: u8 = 0x40;

/// The most bytes that one feature number takes, in a data set with `features` features.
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
}

/// An example block as it is stored. [`crate::Schedule::index`] makes the form that tiles read.
#[derive(Clone, Debug)]
pub struct ExampleBlock {
    header: Header,
    buffer: Buffer,
}

impl ExampleBlock {
    /// Takes the bytes of a stored block, and checks that every row in it is valid.
    pub fn from_buffer(buffer: Buffer) -> Result<Self> {
        let damaged = || Error::damaged("these bytes are not an example block");
        let header: Header = *bytemuck::from_bytes(buffer.get(..HEADER_BYTES).ok_or_else(damaged)?);
        VERSION.check_magic(&MAGIC[..7], &header.magic)?;
        if header.magic != MAGIC {
            return Err(damaged());
        }
        let block = Self { header, buffer };
        if block.is_sound() { Ok(block) } else { Err(damaged()) }
    }

    /// How many bytes of a block come before its rows.
    pub const HEADER_BYTES: usize = HEADER_BYTES;

    /// Makes a block of a buffer that has room for the header, and then this many `rows` as [`Row::write`]
    /// writes them, with `nonzeros` in all. They are not checked, so they must be sound.
    pub fn of_stored_rows(features: u32, rows: usize, nonzeros: u64, mut buffer: Buffer) -> Self {
        let rows = u32::try_from(rows).expect("an example block has under 2^32 rows");
        let header = Header { magic: MAGIC, features, rows, nonzeros };
        buffer[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        Self { header, buffer }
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
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        /// A row's length is known only once its head is read, so the processor cannot read ahead by itself.
        const AHEAD_BYTES: usize = 4096;
        let mut body = &self.buffer[HEADER_BYTES..];
        (0..self.rows()).map(move |_| {
            let (ahead, before) = (body.as_ptr().wrapping_add(AHEAD_BYTES), body.len());
            let row = Row::take(&mut body).expect("the block is sound");
            rotamax_kernel::prefetch(ahead, (before - body.len()).min(AHEAD_BYTES));
            row
        })
    }

    fn is_sound(&self) -> bool {
        let mut body = &self.buffer[HEADER_BYTES..];
        let (mut features, mut values, mut nonzeros) = (Vec::new(), Vec::new(), 0);
        let rows_are_sound = (0..self.rows()).all(|_| {
            let Some(row) = Row::take(&mut body) else { return false };
            row.copy_to(&mut features, &mut values);
            nonzeros += features.len() as u64;
            Row::is_sound(row.weight, &features, &values, self.features())
        });
        rows_are_sound && body.is_empty() && nonzeros == self.nonzeros()
    }
}

/// One example.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The number of the row's true class.
    pub class: u32,
    /// The row's sample weight.
    pub weight: f32,
    /// A hash of the user's name for the rows that are held out together with it, or 0 if it has none.
    pub group: u32,
    /// The row's vectors, unless all of them are missing.
    pub vector: Option<RowVector<'a>>,
    count: usize,
    coding: RowCoding,
    bytes: &'a [u8],
}

impl<'a> Row<'a> {
    /// A [`Self::group`] has this many bits, so that it fits in the bytes that are allowed for a row.
    pub const GROUP_BITS: u32 = 24;

    /// The [`Self::group`] of the rows that have this name for it.
    pub fn group_named(name: &[u8]) -> u32 {
        ((xxhash_rust::xxh3::xxh3_64(name) >> (64 - Self::GROUP_BITS)) as u32).max(1)
    }

    /// Gives a [`Self::group`] to the last row of `out`, which has none and begins at `start`.
    #[inline]
    pub fn set_group(out: &mut Vec<u8>, start: usize, group: u32) {
        if group != 0 {
            let stored = out.split_off(start + 1);
            let mut rest = &stored[..];
            let class = varint::take(&mut rest).expect("a row has a class");
            varint::write(out, u64::from(group) << 32 | class);
            out.extend_from_slice(rest);
        }
    }

    /// Appends a row to `out`, in the form that [`Self::take`] reads.
    #[inline]
    pub fn write(
        out: &mut Vec<u8>,
        class: u32,
        weight: f32,
        features: &[u32],
        values: &[f32],
        vector: Option<RowVector>,
    ) {
        Self::write_with(out, (class, weight, values.len()), vector, |out| {
            RowCoding::write(features, values, out)
        });
    }

    /// Like [`Self::write`], for values of about unit size, which it rounds to a byte or two each.
    #[inline(always)]
    pub fn write_rounded(
        out: &mut Vec<u8>,
        class: u32,
        weight: f32,
        row: &mut PaddedRow,
        vector: Option<RowVector>,
    ) {
        let count = row.nonzeros().0.len();
        Self::write_with(
            out,
            (class, weight, count),
            vector,
            #[inline(always)]
            |out| RowCoding::write_rounded(row, out),
        );
    }

    #[inline(always)]
    fn write_with(
        out: &mut Vec<u8>,
        (class, weight, count): (u32, f32, usize),
        vector: Option<RowVector>,
        write_nonzeros: impl FnOnce(&mut Vec<u8>) -> RowCoding,
    ) {
        let start = out.len();
        out.push(0);
        varint::write(out, class.into());
        varint::write(out, count as u64);
        if weight != 1.0 {
            out[start] = HAS_WEIGHT;
            out.extend(weight.to_le_bytes());
        }
        let coding = write_nonzeros(out);
        out[start] |= coding.to_byte();
        if let Some(vector) = vector {
            out[start] |= HAS_VECTOR;
            vector.write(out);
        }
    }

    /// Takes a row off the front of `body`, or returns `None` if no row starts there.
    #[inline(always)]
    pub fn take(body: &mut &'a [u8]) -> Option<Self> {
        let flags = *body.split_off_first()?;
        let coding = RowCoding::from_byte(flags & !(HAS_WEIGHT | HAS_VECTOR))?;
        let (class, group) = varint::take(body).map(|it| (it as u32, (it >> 32) as u32))?;
        let count = u32::try_from(varint::take(body)?).ok()? as usize;
        let weight = match flags & HAS_WEIGHT {
            0 => 1.0,
            _ => bytemuck::pod_read_unaligned(body.split_off(..size_of::<f32>())?),
        };
        let bytes = body.split_off(..coding.stored_bytes(count))?;
        let vector = if flags & HAS_VECTOR == 0 { None } else { Some(RowVector::take(body)?) };
        Some(Self { class, weight, group, vector, count, coding, bytes })
    }

    /// Whether a row of data with `feature_count` features may have this weight and these
    /// non-zeros. The folds do not stop early, so that they compile to vector code.
    #[inline]
    pub fn is_sound(weight: f32, features: &[u32], values: &[f32], feature_count: u32) -> bool {
        (0.0..=f32::MAX).contains(&weight)
            && values.iter().fold(true, |sound, value| sound & value.is_finite())
            && features.iter().fold(true, |sound, &feature| sound & (feature < feature_count))
    }

    /// The number of non-zeros in the row.
    pub fn count(&self) -> usize {
        self.count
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
    pub fn copy_to(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        self.coding.read(self.count, self.bytes, features, values);
    }
}

/// Makes an [`ExampleBlock`], one row at a time.
#[derive(Debug)]
pub struct ExampleBlockBuilder {
    header: Header,
    body: Vec<u8>,
}

impl ExampleBlockBuilder {
    /// Starts an empty block, for a data set with `features` features.
    pub fn new(features: u32) -> Self {
        Self { header: Header { magic: MAGIC, features, rows: 0, nonzeros: 0 }, body: Vec::new() }
    }

    /// Reserves memory for further rows that are expected to take `bytes` bytes.
    pub fn reserve(&mut self, bytes: usize) {
        self.body.reserve_exact(bytes);
    }

    /// Adds a row. Its numbers must be finite, and its weight not negative.
    pub fn push(&mut self, class: u32, weight: f32, features: &[u32], values: &[f32]) -> &mut Self {
        self.push_with_vector(class, weight, features, values, None)
    }

    /// Like [`Self::push`], for a row that may have vectors.
    pub fn push_with_vector(
        &mut self,
        class: u32,
        weight: f32,
        features: &[u32],
        values: &[f32],
        vector: Option<RowVector>,
    ) -> &mut Self {
        let Header { features: feature_count, rows, nonzeros, .. } = &mut self.header;
        assert!(features.iter().fold(true, |sound, feature| sound & (feature < feature_count)));
        *rows = rows.checked_add(1).expect("an example block has under 2^32 rows");
        *nonzeros += values.len() as u64;
        Row::write(&mut self.body, class, weight, features, values, vector);
        self
    }

    /// Adds a `row` of another block, with other non-zeros.
    pub fn push_changed(&mut self, row: Row, features: &[u32], values: &[f32]) {
        let start = self.body.len();
        self.push_with_vector(row.class, row.weight, features, values, row.vector);
        Row::set_group(&mut self.body, start, row.group);
    }

    /// The block of the rows pushed so far. The builder is left empty, and can be used again.
    pub fn finish(&mut self) -> ExampleBlock {
        let Self { header, body } = std::mem::replace(self, Self::new(self.header.features));
        let mut buffer = Buffer::zeroed(HEADER_BYTES + body.len());
        buffer[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        buffer[HEADER_BYTES..].copy_from_slice(&body);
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
            let steps = &mut Vec::new();
            let vector = (class % 2 == 0).then(|| RowVector::round(1, &[-63.5, 0.3, 2.0], steps));
            builder.push_with_vector(class, 2.0, features, values, vector);
        }
        let block = ExampleBlock::from_buffer(builder.finish().into_buffer()).unwrap();
        assert_eq!((block.rows(), block.nonzeros()), (5, 8));
        for (row, (features, values)) in block.iter().zip(rows) {
            assert!(row.nonzeros().eq(features.iter().copied().zip(values.iter().copied())));
            let vector = row.vector.map(|vector| Vec::from_iter(vector.values()));
            assert_eq!(vector, (row.class % 2 == 0).then(|| vec![-63.5, 0.5, 2.0]));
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
