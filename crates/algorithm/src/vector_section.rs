//! The part of a class block that holds its weights for the vector columns, or for a dense matrix:
//!
//! ```text
//! in a finished block   header | a unit for each feature: f32 | 32 weights for each feature: i16
//! during a lap          header | the state of the lap, which only a `LapRunner` can read
//! ```
//!
//! Zeros fill the section up to a multiple of 8 bytes.

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, pod_read_unaligned};
use rotamax_kernel::{BlendSums, HeldOutSums, LANES, Lanes, ROUNDER};

const HEADER_BYTES: usize = size_of::<SectionHeader>();
const FINISHED_FEATURE_BYTES: usize = size_of::<f32>() + size_of::<[i16; LANES]>();

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct SectionHeader {
    /// How many features the vector columns have. They are the model's last.
    features: u32,
    /// The model's scores for vectors are training's times this.
    weight: f32,
}

/// What a feature stands for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// One of a vector's numbers, which training has seen multiplied by `factor`.
    Number { factor: f32 },
    /// That a row has a vector in some column. These features have a unit of their own.
    Presence,
}

/// A view of a class block's section, whose length has been checked.
#[derive(Clone, Copy)]
pub(crate) struct VectorSection<'a> {
    header: SectionHeader,
    body: &'a [u8],
}

impl<'a> VectorSection<'a> {
    /// The size of the section of this many features.
    pub fn bytes(features: u32, is_finished: bool) -> u64 {
        let (fixed, of_a_feature) = match is_finished {
            true => (0, FINISHED_FEATURE_BYTES),
            false => (size_of::<BlendSums>() + size_of::<HeldOutSums>(), size_of::<Lanes>()),
        };
        ((HEADER_BYTES + fixed) as u64 + u64::from(features) * of_a_feature as u64)
            .next_multiple_of(8)
    }

    /// Checks the header at the start of `bytes`, and returns the size of its section.
    pub fn measure(bytes: &[u8], all_features: u32, is_finished: bool) -> Option<usize> {
        let header: SectionHeader = pod_read_unaligned(bytes.get(..HEADER_BYTES)?);
        let is_sound = header.features <= all_features && header.weight.is_normal();
        is_sound.then(|| Self::bytes(header.features, is_finished) as usize)
    }

    /// Takes a whole section, or returns `None` if `bytes` are empty.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let (header, body) = bytes.split_at_checked(HEADER_BYTES)?;
        Some(Self { header: pod_read_unaligned(header), body })
    }

    /// Writes the section of a finished block. `rows` has each feature's weights in training's scale.
    pub fn write_finished(weight: f32, rows: &[(Lanes, Kind)]) -> Vec<u8> {
        let mut largest = [1e-6_f32; 2];
        for &(Lanes(row), kind) in rows {
            let largest = &mut largest[usize::from(kind == Kind::Presence)];
            // The bits of magnitudes are in the same order as the magnitudes.
            let bits = row.iter().fold(0, |most, weight| most.max(weight.abs().to_bits() as i32));
            *largest = largest.max(f32::from_bits(bits as u32));
        }
        let round = |&(Lanes(row), kind): &(Lanes, Kind)| {
            let per_unit = f32::from(i16::MAX) / largest[usize::from(kind == Kind::Presence)];
            let factor = if let Kind::Number { factor } = kind { factor } else { 1.0 };
            (weight / per_unit * factor, row.map(|it| (it * per_unit + ROUNDER).to_bits() as i16))
        };
        let (units, multiples): (Vec<f32>, Vec<[i16; LANES]>) = rows.iter().map(round).unzip();
        Self::write(rows.len() as u32, weight, &[cast_slice(&units), cast_slice(&multiples)])
    }

    /// Writes a section whose body is these `parts`.
    pub fn write(features: u32, weight: f32, parts: &[&[u8]]) -> Vec<u8> {
        let mut bytes = bytes_of(&SectionHeader { features, weight }).to_vec();
        bytes.reserve_exact(parts.iter().map(|part| part.len()).sum::<usize>() + 8);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        bytes
    }

    /// How many features the vector columns have.
    pub fn features(self) -> u32 {
        self.header.features
    }

    /// The model's scores for vectors are training's times this.
    pub fn weight(self) -> f32 {
        self.header.weight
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
