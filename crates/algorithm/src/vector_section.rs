//! The part of a class block that holds its weights for the vector columns, or for a dense matrix:
//!
//! ```text
//! in a finished block   header | a unit for each feature: f32 | 32 weights for each feature: i16
//! during a lap          header | the state of the lap, which only a `LapRunner` can read
//! ```
//!
//! Zeros fill the section up to a multiple of 8 bytes.

use std::iter::repeat;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, pod_read_unaligned};
use rotamax_kernel::{LANES, Lanes, ROUNDER};

use crate::RowVector;

const HEADER_BYTES: usize = size_of::<SectionHeader>();
const FINISHED_FEATURE_BYTES: usize = size_of::<f32>() + size_of::<[i16; LANES]>();

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct SectionHeader {
    /// How many features the vector columns have. They are the model's last.
    features: u32,
    /// In a finished block, the bits of [`VectorSection::weight`]. During a lap, the number of columns.
    weight_or_columns: u32,
}

/// One vector column of a finished block.
pub(crate) struct FinishedColumn<'a> {
    /// The model's scores are training's times this.
    pub weight: f32,
    /// The weights of each of the vector's numbers, in training's scale.
    pub numbers: &'a [Lanes],
    /// For a matrix, the factor by which training has seen each number multiplied.
    pub factors: &'a [f32],
    /// The weights of the feature that says that a row has the vector. A matrix has none.
    pub presence: Option<Lanes>,
}

/// A view of a class block's section, whose length has been checked.
#[derive(Clone, Copy)]
pub(crate) struct VectorSection<'a> {
    header: SectionHeader,
    body: &'a [u8],
}

impl<'a> VectorSection<'a> {
    /// The size of the section of this many features. A block that is in a lap has `columns_in_lap`.
    pub fn bytes(features: u32, columns_in_lap: Option<u32>) -> u64 {
        let (fixed, of_a_feature) = match columns_in_lap.map(|it| it as usize) {
            None => (0, FINISHED_FEATURE_BYTES),
            Some(columns) => (columns * size_of::<f32>(), size_of::<Lanes>()),
        };
        ((HEADER_BYTES + fixed) as u64 + u64::from(features) * of_a_feature as u64)
            .next_multiple_of(8)
    }

    /// Checks the header at the start of `bytes`, and returns the size of its section.
    pub fn measure(bytes: &[u8], all_features: u32, is_finished: bool) -> Option<usize> {
        let SectionHeader { features, weight_or_columns } =
            pod_read_unaligned(bytes.get(..HEADER_BYTES)?);
        let is_sound = match is_finished {
            true => f32::from_bits(weight_or_columns).is_normal(),
            false => (1..=RowVector::MOST_COLUMNS).contains(&(weight_or_columns as usize)),
        };
        (is_sound && features <= all_features)
            .then(|| Self::bytes(features, (!is_finished).then_some(weight_or_columns)) as usize)
    }

    /// Takes a whole section, or returns `None` if `bytes` are empty.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let (header, body) = bytes.split_at_checked(HEADER_BYTES)?;
        Some(Self { header: pod_read_unaligned(header), body })
    }

    /// Writes the section of a finished block.
    pub fn write_finished(columns: &[FinishedColumn]) -> Vec<u8> {
        let (mut units, mut multiples) = (Vec::<f32>::new(), Vec::<[i16; LANES]>::new());
        for column in columns {
            // The presence has a unit of its own.
            for rows in [column.numbers, column.presence.as_slice()] {
                // The bits of magnitudes are in the same order as the magnitudes.
                let magnitudes =
                    cast_slice::<_, f32>(rows).iter().map(|it| it.abs().to_bits() as i32);
                let largest = f32::from_bits(magnitudes.fold(0, i32::max) as u32).max(1e-6);
                let per_unit = f32::from(i16::MAX) / largest;
                for (row, factor) in rows.iter().zip(column.factors.iter().chain(repeat(&1.0))) {
                    units.push(column.weight / per_unit * factor);
                    multiples.push(row.0.map(|it| (it * per_unit + ROUNDER).to_bits() as i16));
                }
            }
        }
        let header = SectionHeader {
            features: units.len() as u32,
            weight_or_columns: columns[0].weight.to_bits(),
        };
        Self::write(header, None, &[cast_slice(&units), cast_slice(&multiples)])
    }

    /// Writes the section of a block in a lap, whose state is these `parts`.
    pub fn write_in_lap(features: u32, columns: u32, parts: &[&[u8]]) -> Vec<u8> {
        Self::write(SectionHeader { features, weight_or_columns: columns }, Some(columns), parts)
    }

    fn write(header: SectionHeader, columns_in_lap: Option<u32>, parts: &[&[u8]]) -> Vec<u8> {
        let length = Self::bytes(header.features, columns_in_lap) as usize;
        let mut bytes = Vec::with_capacity(length);
        bytes.extend_from_slice(bytes_of(&header));
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.resize(length, 0);
        bytes
    }

    /// How many features the vector columns have.
    pub fn features(self) -> u32 {
        self.header.features
    }

    /// The model's scores for the first vector column are training's times this.
    pub fn weight(self) -> f32 {
        f32::from_bits(self.header.weight_or_columns)
    }

    /// The state of a lap that is not finished.
    pub fn body(self) -> &'a [u8] {
        self.body
    }

    /// Each feature's weights in a finished block. Unlike [`Self::rows`], this needs no alignment.
    pub fn weights(self) -> impl Iterator<Item = Lanes> + use<'a> {
        let (units, rows) = self.body.split_at(self.features() as usize * size_of::<f32>());
        units.as_chunks().0.iter().zip(rows.as_chunks().0).map(
            |(&unit, &row): (_, &[u8; 2 * LANES])| {
                let multiples: [i16; LANES] = bytemuck::cast(row);
                Lanes(multiples.map(|it| f32::from(it) * f32::from_le_bytes(unit)))
            },
        )
    }

    /// Each feature's unit and multiples in a finished block.
    pub fn rows(self) -> impl Iterator<Item = (f32, &'a [i16; LANES])> {
        let (units, rows) = self.body.split_at(self.features() as usize * size_of::<f32>());
        cast_slice(units).iter().copied().zip(cast_slice::<_, i16>(rows).as_chunks().0)
    }
}
