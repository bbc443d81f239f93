//! The weights of up to 32 classes. The bytes are the same in memory, on the wire, on disk and in
//! the hash:
//!
//! ```text
//! header | the rescaled columns that the block has weights for | any `GapRule`s | rows of weights (see `encoding`)
//! ```
//!
//! A block that has weights for vector columns is of version 4, and has them after its header (see
//! `vector_section`). Any other is of version 3.
//!
//! A block that was closed with tiles left to run has a snapshot of its weights in place of the
//! rows (see [`rotamax_kernel::save_snapshot`]). Only a [`crate::LapRunner`] can read that. A block that
//! is not finished may end with the sums of `lap_losses`.

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};
use rotamax_base::{Buffer, Digest, Error, FormatVersion, Hasher, Result};
use rotamax_kernel::{Calibration, LANES, ScreenState, WeightRow, nonzero_lanes, set_bits};

use crate::{GapRule, encoding::RowReader, vector_section::VectorSection};

const MAGIC: [u8; 8] = *b"rmxclas3";
const MAGIC_WITH_VECTORS: [u8; 8] = *b"rmxclas4";
/// The latest version of the format. A block's own is the last byte of its magic.
const VERSION: FormatVersion = FormatVersion::new("the class block format", 4);

pub(crate) const HEADER_BYTES: usize = size_of::<Header>();

/// The value of [`Header::part`] in a block whose lap is over.
pub(crate) const FINISHED: u32 = u32::MAX;

/// The start of a stored class block, which has everything but its weights.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    magic: [u8; 8],
    pub index: u32,
    /// The data set's number of features.
    pub features: u32,
    pub class_count: u32,
    /// The epoch that the block has finished, or is in the middle of.
    pub epoch: u32,
    /// The part of the lap that the block is in, or [`FINISHED`].
    pub part: u32,
    /// The number of tiles of that part that have been run.
    pub tiles_done: u32,
    /// How many rows of weights there are.
    pub rows: u32,
    /// How many [`ScaledColumn`]s follow the header. Each [`GapRule`] after them counts as two more, so a
    /// reader that knows nothing of those passes over them.
    pub columns: u32,
    /// The value of a stored weight of 1, in training.
    pub unit: f64,
    /// The model's scores are training's scores divided by this.
    pub temperature: f32,
    pub classes: [u32; LANES],
    /// The intercepts as training sees them.
    pub intercepts: [f32; LANES],
    /// The intercepts as the model has them, once a lap is finished. During a lap they hold only
    /// the [level correction](crate::level), which is added to them at its end.
    pub model_intercepts: [f32; LANES],
    pub screen: ScreenState,
    /// The [`Calibration::odds_compression`], which is set when a lap is finished.
    pub odds_compression: f32,
    /// How many [`crate::lap_losses`] the block ends with. A finished block has none.
    losses: u32,
    /// How many [`GapRule`]s there are.
    gaps: u32,
    unused: [u32; 3],
}

impl Header {
    pub fn blank() -> Self {
        Self { magic: MAGIC, ..Self::zeroed() }
    }

    pub fn is_finished(&self) -> bool {
        self.part == FINISHED
    }

    fn loss_bytes(&self) -> usize {
        self.losses as usize * size_of::<u64>()
    }

    pub fn calibration(&self) -> Calibration {
        Calibration { temperature: self.temperature, odds_compression: self.odds_compression }
    }

    pub fn set_calibration(&mut self, calibration: Calibration) {
        Calibration { temperature: self.temperature, odds_compression: self.odds_compression } =
            calibration;
    }
}

/// A feature whose weights in the model are `factor` times those in training. See
/// [`crate::Column`]. The last feature of each vector column but the first is listed too.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ScaledColumn {
    pub feature: u32,
    pub factor: f32,
}

/// What a class block stores of its vector columns, and of its fit. The default is for a block without either.
#[derive(Default)]
pub(crate) struct StoredVectors {
    pub section: Vec<u8>,
    /// The weights of the columns after the first, in a finished block.
    pub columns: Vec<ScaledColumn>,
    pub gaps: Vec<GapRule>,
    /// The rules for missing texts that the lap has fitted. They take the place of the schedule's.
    pub of_texts: Vec<GapRule>,
}

/// A class block. It never changes: a lap makes a new one.
///
/// The accessors give the model's weights and intercepts. They are in the units of the user's data,
/// and the temperature is already applied.
#[derive(Clone, Debug)]
pub struct ClassBlock {
    bytes: Buffer,
    /// Where the rescaled columns start, which is after the weights for vector columns.
    columns_start: usize,
}

/// One feature's weights in one class block.
#[derive(Clone, Copy, Debug)]
pub struct FeatureWeights<'a> {
    /// The feature's number.
    pub feature: u32,
    /// For each of [`ClassBlock::classes`], the weight as a multiple of `unit`. The rest are zero.
    pub multiples: &'a [i16; LANES],
    /// The value of a multiple of 1.
    pub unit: f32,
}

impl FeatureWeights<'_> {
    /// The weights that are not zero, each with its class's place in [`ClassBlock::classes`].
    #[inline]
    pub fn nonzeros(&self) -> impl Iterator<Item = (usize, f32)> {
        let lanes = set_bits(nonzero_lanes(self.multiples));
        lanes.map(|lane| (lane, f32::from(self.multiples[lane]) * self.unit))
    }
}

impl ClassBlock {
    pub(crate) fn assemble(
        mut header: Header,
        StoredVectors { section: vectors, gaps, .. }: &StoredVectors,
        (columns, doubts): (&[ScaledColumn], &[GapRule]),
        (rows, losses): (&[u8], &[u64]),
    ) -> Self {
        (header.gaps, header.losses) = ((doubts.len() + gaps.len()) as u32, losses.len() as u32);
        header.columns = columns.len() as u32 + 2 * header.gaps;
        header.magic = if vectors.is_empty() { MAGIC } else { MAGIC_WITH_VECTORS };
        let columns_start = HEADER_BYTES + vectors.len();
        let sections = [
            bytes_of(&header),
            vectors,
            cast_slice(columns),
            cast_slice(doubts),
            cast_slice(gaps),
            rows,
            cast_slice(losses),
        ];
        let mut bytes =
            Buffer::with_any_contents(sections.iter().map(|section| section.len()).sum());
        let mut start = 0;
        for section in sections {
            bytes[start..][..section.len()].copy_from_slice(section);
            start += section.len();
        }
        Self { bytes, columns_start }
    }

    /// Copies a finished block that has no weights for vector columns, as it would be after another `epoch`.
    pub(crate) fn at_epoch(bytes: &[u8], epoch: u32) -> Self {
        let mut bytes = Buffer::copy_of(bytes);
        bytemuck::from_bytes_mut::<Header>(&mut bytes[..HEADER_BYTES]).epoch = epoch;
        Self { bytes, columns_start: HEADER_BYTES }
    }

    /// Takes the bytes of a stored block, and checks its header. The rows of weights are checked
    /// whenever they are read.
    pub fn from_buffer(bytes: Buffer) -> Result<Self> {
        let front_bytes = Self::front_bytes(&bytes, bytes.len() as u64)?;
        let header: &Header = bytemuck::from_bytes(&bytes[..HEADER_BYTES]);
        let columns_start = front_bytes - header.columns as usize * size_of::<ScaledColumn>();
        let block = Self { bytes, columns_start };
        match GapRule::are_sound(block.gaps()) {
            true => Ok(block),
            false => Err(Error::damaged("a class block's factors for missing vectors are damaged")),
        }
    }

    /// Checks the header in `bytes`, which are the start of a block of `block_bytes`. Returns the
    /// size of all that comes before the rows of sparse weights.
    pub(crate) fn front_bytes(bytes: &[u8], block_bytes: u64) -> Result<usize> {
        let damaged = || Error::damaged("these bytes are not a class block");
        if !bytes.starts_with(&MAGIC) {
            VERSION.check_magic(&MAGIC[..7], bytes.get(..MAGIC.len()).ok_or_else(damaged)?)?;
        }
        let header: Header =
            bytemuck::pod_read_unaligned(bytes.get(..HEADER_BYTES).ok_or_else(damaged)?);
        let vector_bytes = match header.magic {
            MAGIC => Some(0),
            MAGIC_WITH_VECTORS => VectorSection::measure(
                &bytes[HEADER_BYTES..],
                header.features,
                header.is_finished(),
            ),
            _ => None,
        };
        let front_bytes = HEADER_BYTES
            + vector_bytes.ok_or_else(damaged)?
            + header.columns as usize * size_of::<ScaledColumn>();
        let is_sound = (1..=LANES).contains(&(header.class_count as usize))
            && header.unit.is_normal()
            && header.gaps <= header.columns / 2
            && header.temperature.is_normal()
            && (0.0..f32::INFINITY).contains(&header.odds_compression)
            && (header.losses == 0 || !header.is_finished())
            && (front_bytes + header.loss_bytes()) as u64 <= block_bytes;
        if is_sound { Ok(front_bytes) } else { Err(damaged()) }
    }

    /// The block's bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The block's bytes, without a copy.
    pub fn into_buffer(self) -> Buffer {
        self.bytes
    }

    /// The hash of the block's bytes.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.bytes)
    }

    /// The block's number in its job.
    pub fn index(&self) -> u32 {
        self.header().index
    }

    /// The epoch of the block's latest lap.
    pub fn epoch(&self) -> u32 {
        self.header().epoch
    }

    /// Whether the block's lap is over, so that it can be part of a model.
    pub fn is_finished(&self) -> bool {
        self.header().is_finished()
    }

    /// The numbers of the block's classes. Similar classes share a block, so they are in no order.
    pub fn classes(&self) -> &[u32] {
        &self.header().classes[..self.header().class_count as usize]
    }

    /// The intercept of each of [`Self::classes`].
    pub fn intercepts(&self) -> &[f32] {
        &self.header().model_intercepts[..self.header().class_count as usize]
    }

    /// The calibration of the model's probabilities. Its temperature has already been applied to
    /// the weights and the intercepts.
    pub fn calibration(&self) -> Calibration {
        self.header().calibration()
    }

    /// The data set's number of features.
    pub fn features(&self) -> u32 {
        self.header().features
    }

    /// How many features have weights in this block.
    pub fn features_used(&self) -> u32 {
        self.header().rows.saturating_add(self.vector_section().map_or(0, VectorSection::features))
    }

    /// The weights of every feature of the vector columns, in rising order, if the block is finished.
    /// A dense matrix that was trained as vectors has all its weights here. The exact recipe has none.
    pub fn vector_rows(&self) -> impl Iterator<Item = FeatureWeights<'_>> {
        let section = self.vector_section().filter(|_| self.is_finished());
        let rows =
            (self.sparse_features()..).zip(section.into_iter().flat_map(VectorSection::rows));
        rows.map(|(feature, (unit, multiples))| FeatureWeights { feature, multiples, unit })
    }

    /// For each vector column, the factor by which its [`Self::vector_rows`] differ from training's
    /// weights. It is to them what the inverse of the temperature is to the other weights. In release
    /// 0.5.0 all columns shared the first.
    pub fn vector_weights(&self) -> Vec<f32> {
        let further = self.columns().iter().filter(|it| it.feature >= self.sparse_features());
        let first = self.vector_section().map(VectorSection::weight);
        first.into_iter().chain(further.map(|column| column.factor)).collect()
    }

    /// How rows that lack a part are scored. It is the same in all of a model's blocks.
    pub fn gaps(&self) -> &[GapRule] {
        cast_slice(&self.columns_and_gaps()[self.columns().len()..])
    }

    pub(crate) fn vector_section(&self) -> Option<VectorSection<'_>> {
        VectorSection::new(&self.bytes[HEADER_BYTES..self.columns_start])
    }

    /// How many features come before those of [`Self::vector_rows`].
    pub(crate) fn sparse_features(&self) -> u32 {
        self.features() - self.vector_section().map_or(0, VectorSection::features)
    }

    /// Calls `visit` for each feature that has weights here, in rising order.
    #[inline]
    pub fn visit_rows(&self, mut visit: impl FnMut(FeatureWeights)) -> Result<()> {
        let (mut rows, mut reader) = (self.row_visitor(), self.row_reader());
        while reader.bytes_left() > 0 {
            rows.visit_next(&mut reader, &mut visit)?;
        }
        self.vector_rows().try_for_each(|row| rows.check(row.multiples).map(|()| visit(row)))
    }

    pub(crate) fn row_visitor(&self) -> RowVisitor<'_> {
        RowVisitor {
            unit: (self.header().unit / f64::from(self.header().temperature)) as f32,
            used_lanes: u32::MAX >> (LANES - self.classes().len()),
            columns: self.columns(),
            row: WeightRow::default(),
        }
    }

    pub(crate) fn header(&self) -> &Header {
        bytemuck::from_bytes(&self.bytes[..HEADER_BYTES])
    }

    pub(crate) fn row_reader(&self) -> RowReader<'_> {
        RowReader::new(self.body(), self.sparse_features())
    }

    /// The rows of weights, or their snapshot.
    pub(crate) fn body(&self) -> &[u8] {
        let end = self.bytes.len() - self.header().loss_bytes();
        &self.bytes[self.columns_start + size_of_val(self.columns_and_gaps())..end]
    }

    /// The bytes of the [`crate::lap_losses`].
    pub(crate) fn lap_losses(&self) -> &[u8] {
        &self.bytes[self.bytes.len() - self.header().loss_bytes()..]
    }

    /// The factor by which the stored weights of a sparse feature are multiplied, beside the block's unit.
    pub(crate) fn factor_of(&self, feature: u32) -> f32 {
        let place = self.columns().binary_search_by_key(&feature, |column| column.feature);
        place.map_or(1.0, |place| self.columns()[place].factor)
    }

    fn columns(&self) -> &[ScaledColumn] {
        &self.columns_and_gaps()[..(self.header().columns - 2 * self.header().gaps) as usize]
    }

    fn columns_and_gaps(&self) -> &[ScaledColumn] {
        let bytes = self.header().columns as usize * size_of::<ScaledColumn>();
        cast_slice(&self.bytes[self.columns_start..][..bytes])
    }
}

/// Turns one block's stored rows, taken in rising order, into the model's weights.
pub(crate) struct RowVisitor<'a> {
    unit: f32,
    used_lanes: u32,
    /// The rescaled columns that have not been passed yet.
    columns: &'a [ScaledColumn],
    row: WeightRow,
}

impl RowVisitor<'_> {
    /// Fails if a row has a weight in a lane that has no class.
    #[inline(always)]
    pub fn check(&self, row: &[i16; LANES]) -> Result<()> {
        if nonzero_lanes(row) & !self.used_lanes != 0 {
            return Err(Error::damaged(
                "a class block is damaged: it has a weight in a lane that has no class",
            ));
        }
        Ok(())
    }

    /// Reads the next row from `reader`, checks it, and passes it to `visit`.
    #[inline(always)]
    pub fn visit_next(
        &mut self,
        reader: &mut RowReader,
        visit: &mut impl FnMut(FeatureWeights),
    ) -> Result<()> {
        let Some(feature) = reader.next(&mut self.row)? else { return Ok(()) };
        self.check(&self.row.0)?;
        let mut unit = self.unit;
        while let Some(column) = self.columns.first().filter(|column| column.feature <= feature) {
            if column.feature == feature {
                unit *= column.factor;
            }
            self.columns = &self.columns[1..];
        }
        visit(FeatureWeights { feature, multiples: &self.row.0, unit });
        Ok(())
    }
}

/// The hash of all that decides a model's predictions.
///
/// The class blocks, whose digests are given in order, hold the weights, the intercepts and the
/// temperature. `catalogue` is the digest of what turns a row into features and a class into a
/// label. It is `None` only for a model that was saved before format 3, whose fingerprint left that
/// out.
pub fn fingerprint(catalogue: Option<Digest>, class_blocks: &[Digest]) -> Digest {
    let mut hasher = Hasher::default();
    for digest in catalogue.iter().chain(class_blocks) {
        hasher.update(&digest.0);
    }
    hasher.finish()
}
