//! Samples the rows of each class, and sums the sample into the class's profile.
//!
//! All sums here are of integers, so the order in which sections arrive does not matter.

use std::{cmp::Reverse, iter::repeat_n};

use foldhash::HashMap;
use rotamax_base::{Error, Result};
use rotamax_kernel::{mix, scale_hash};

use super::{
    neighbours,
    vectors::{SampledColumn, VectorSampling, summarise, to_steps},
};
use crate::{
    DataStats, RowVector, Shape, VectorBasis,
    matrix::{self, most_dense_features},
};

/// The sample has about this many non-zeros in all, within the limits on rows for each class.
const SAMPLE_NONZEROS: u64 = 1 << 25;
const FEWEST_ROWS_OF_A_CLASS: u64 = 8;
const MOST_ROWS_OF_A_CLASS: u64 = 128;

/// All profiles together have about this many features, within the limits for each class.
const PROFILE_FEATURES: u32 = 1 << 22;
const FEWEST_FEATURES_OF_A_CLASS: u32 = 24;
const MOST_FEATURES_OF_A_CLASS: u32 = 128;

/// A range of classes has about this many sampled non-zeros.
const RANGE_NONZEROS: u64 = 1 << 18;

/// The memory for one feature's sum over a class's sampled rows, in a hash table that has just
/// doubled.
const SUM_BYTES: u64 = 32;

/// A row or a profile is scaled to this length before its values are rounded to integers.
const LENGTH: f32 = i16::MAX as f32;

/// Samples and profiles are both lists of records. A record is a class (4 bytes), a count of
/// non-zeros that it stands for (8), a count of entries (4), and the entries.
const RECORD_HEADER_BYTES: usize = 16;

/// A record with this count of non-zeros holds a vector. Its entries are a byte for each number, and
/// zeros that fill up the last. A class's profile is followed by its mean and by its residuals.
const VECTOR: u64 = u64::MAX;

/// About this many classes then have a [probe](super::probes) of each kind, with these counts.
const PROBES: u64 = 512;
const VECTOR_PROBE: u64 = u64::MAX - 1;
const SPARSE_PROBE: u64 = u64::MAX - 2;

/// An entry is a feature (4 bytes) and a value (2).
const ENTRY_BYTES: usize = 6;

/// One feature of a sampled row or of a profile, with its value.
pub(super) type Entry = [u8; ENTRY_BYTES];

/// An entry's feature, and its value in a profile of length 1.
#[inline(always)]
pub(super) fn unpack(&[a, b, c, d, e, f]: &Entry) -> (u32, f32) {
    (u32::from_le_bytes([a, b, c, d]), f32::from(i16::from_le_bytes([e, f])) * (1.0 / LENGTH))
}

/// Undoes [`unpack`].
pub(super) fn pack((feature, value): (u32, f32)) -> Entry {
    entry(feature, value * LENGTH)
}

fn entry(feature: u32, value: f32) -> Entry {
    let ([a, b, c, d], [e, f]) = (feature.to_le_bytes(), (value as i16).to_le_bytes());
    [a, b, c, d, e, f]
}

/// How many entries take as many bytes as the record of a sampled vector.
fn entries_of_a_vector(shape: Shape) -> u64 {
    (u64::from(most_dense_features(shape)) + RECORD_HEADER_BYTES as u64) / ENTRY_BYTES as u64 + 2
}

/// One sampled row, or one profile.
struct Record<'a> {
    class: u32,
    nonzeros: u64,
    entries: &'a [Entry],
}

impl<'a> Record<'a> {
    /// Takes the first record off `bytes`.
    fn take(bytes: &mut &'a [u8]) -> Result<Self> {
        let damaged = || Error::damaged("a sample of the data is damaged");
        let header = bytes.split_off(..RECORD_HEADER_BYTES).ok_or_else(damaged)?;
        let count: u32 = bytemuck::pod_read_unaligned(&header[12..]);
        let entries = bytes.split_off(..count as usize * ENTRY_BYTES).ok_or_else(damaged)?;
        Ok(Self {
            class: bytemuck::pod_read_unaligned(&header[..4]),
            nonzeros: bytemuck::pod_read_unaligned(&header[4..12]),
            entries: entries.as_chunks().0,
        })
    }

    fn write(
        bytes: &mut Vec<u8>,
        (class, nonzeros): (u32, u64),
        entries: impl ExactSizeIterator<Item = (u32, f32)>,
    ) {
        Self::write_header(bytes, (class, nonzeros), entries.len());
        for (feature, value) in entries {
            bytes.extend_from_slice(&entry(feature, value));
        }
    }

    fn write_vector(bytes: &mut Vec<u8>, (class, kind): (u32, u64), numbers: &[i8]) {
        let entries = numbers.len().div_ceil(ENTRY_BYTES);
        Self::write_header(bytes, (class, kind), entries);
        bytes.extend_from_slice(bytemuck::cast_slice(numbers));
        bytes.resize(bytes.len() + entries * ENTRY_BYTES - numbers.len(), 0);
    }

    fn write_header(bytes: &mut Vec<u8>, (class, nonzeros): (u32, u64), entries: usize) {
        bytes.extend(class.to_le_bytes());
        bytes.extend(nonzeros.to_le_bytes());
        bytes.extend((entries as u32).to_le_bytes());
    }

    /// The first `length` numbers of a vector's record.
    fn numbers(&self, length: usize) -> Result<&'a [i8]> {
        let numbers = bytemuck::cast_slice(self.entries.as_flattened()).get(..length);
        numbers.ok_or_else(|| Error::damaged("a sampled vector is too short for its data set"))
    }

    /// A key that puts records in a random order, whatever order they came in.
    fn key(&self) -> (u64, &'a [Entry]) {
        let start = self.entries.as_flattened().iter().take(16);
        (start.fold(0, |hash, &byte| mix(hash ^ u64::from(byte))), self.entries)
    }

    fn entries(&self) -> impl ExactSizeIterator<Item = (u32, i16)> + use<'a> {
        let entries = self.entries.iter();
        entries.map(|&[a, b, c, d, e, f]| {
            (u32::from_le_bytes([a, b, c, d]), i16::from_le_bytes([e, f]))
        })
    }
}

/// Samples a data set's rows by class, and turns the samples into profiles.
///
/// The classes are cut into consecutive *ranges*, each of which one task can handle.
pub struct Sampler {
    /// The number of rows in each class.
    class_rows: Vec<u64>,
    /// The expected number of sampled rows of a class that has more than this.
    rows_wanted: u64,
    features_kept: usize,
    mean_nonzeros: u64,
    shape: Shape,
    vectors: VectorSampling,
    /// The basis of a [matrix], whose rows are sampled only as vectors.
    matrix: Option<VectorBasis>,
    columns: Vec<SampledColumn>,
    /// How many numbers those have together.
    vector_length: usize,
    /// The first class of each range, and then the number of classes.
    range_starts: Vec<u32>,
}

impl Sampler {
    /// The sampler for this data set.
    pub fn new(stats: &DataStats) -> Self {
        let shape = stats.shape;
        let (mean_nonzeros, rows_wanted) = Self::row_length_and_rows_wanted(shape);
        let class_rows = Vec::from_iter(stats.classes.iter().map(|class| class.rows));
        let (matrix, columns) = (matrix::basis(stats), SampledColumn::all(stats));
        let vector_length = columns.last().map_or(0, |last| last.places.end);
        let vectors =
            if vector_length > 0 { VectorSampling::new(shape) } else { Default::default() };
        let rows_wanted = if matrix.is_some() { 0 } else { rows_wanted };
        let (mut range_starts, mut in_range) = (vec![0], 0);
        for (class, rows) in (0..).zip(&class_rows) {
            if in_range >= RANGE_NONZEROS {
                range_starts.push(class);
                in_range = 0;
            }
            in_range += rows_wanted.min(*rows) * mean_nonzeros
                + vectors.rows_wanted.min(*rows) * entries_of_a_vector(shape);
        }
        range_starts.push(class_rows.len() as u32);
        Self {
            class_rows,
            rows_wanted,
            features_kept: Self::features_kept(shape) as usize,
            mean_nonzeros,
            shape,
            vectors,
            matrix,
            vector_length,
            columns,
            range_starts,
        }
    }

    fn row_length_and_rows_wanted(shape: Shape) -> (u64, u64) {
        let mean_nonzeros = shape.nonzeros.div_ceil(shape.rows.max(1)).max(1);
        let rows_wanted = SAMPLE_NONZEROS / u64::from(shape.classes.max(1)) / mean_nonzeros;
        (mean_nonzeros, rows_wanted.clamp(FEWEST_ROWS_OF_A_CLASS, MOST_ROWS_OF_A_CLASS))
    }

    /// The most features that a class's profile has.
    fn features_kept(shape: Shape) -> u32 {
        (PROFILE_FEATURES / shape.classes.max(1))
            .clamp(FEWEST_FEATURES_OF_A_CLASS, MOST_FEATURES_OF_A_CLASS)
    }

    /// The most that [`Self::order_memory_bytes`] can be for data of this shape.
    pub fn most_order_memory_bytes(shape: Shape) -> u64 {
        order_memory_bytes(most_entries(shape), shape)
    }

    /// The most that [`Self::sample_bytes`] can be for data of this shape.
    pub fn most_sample_bytes(shape: Shape) -> u64 {
        let (mean_nonzeros, rows_wanted) = Self::row_length_and_rows_wanted(shape);
        let rows = shape.rows.min(rows_wanted * u64::from(shape.classes));
        let vectors =
            shape.rows.min(VectorSampling::new(shape).rows_wanted * u64::from(shape.classes));
        rows.saturating_mul(RECORD_HEADER_BYTES as u64 + mean_nonzeros * ENTRY_BYTES as u64)
            .saturating_add(vectors.saturating_mul(entries_of_a_vector(shape) * ENTRY_BYTES as u64))
    }

    /// The most that [`Self::profile_memory_bytes`] can be for data of this shape, and the size of
    /// the sections that it covers.
    pub fn most_profile_and_section_bytes(shape: Shape) -> (u64, u64) {
        let (mean_nonzeros, rows_wanted) = Self::row_length_and_rows_wanted(shape);
        let rows = RANGE_NONZEROS / mean_nonzeros + 1 + rows_wanted;
        let sections = rows * (RECORD_HEADER_BYTES as u64 + mean_nonzeros * ENTRY_BYTES as u64);
        let of_a_class = VectorSampling::new(shape).rows_wanted * entries_of_a_vector(shape);
        let sections =
            (sections + of_a_class * ENTRY_BYTES as u64).min(Self::most_sample_bytes(shape));
        (4 * sections + SUM_BYTES * rows_wanted * mean_nonzeros + (1 << 20), sections)
    }

    /// How many ranges there are.
    pub fn ranges(&self) -> u32 {
        self.range_starts.len() as u32 - 1
    }

    /// The expected size of all sections together.
    pub fn sample_bytes(&self) -> u64 {
        let rows = |wanted| self.class_rows.iter().map(|&rows| rows.min(wanted)).sum::<u64>();
        rows(self.rows_wanted)
            * (RECORD_HEADER_BYTES as u64 + self.mean_nonzeros * ENTRY_BYTES as u64)
            + rows(self.vectors.rows_wanted) * entries_of_a_vector(self.shape) * ENTRY_BYTES as u64
    }

    /// About how much memory [`Self::profiles`] takes with its sections, if rows are of even
    /// length.
    pub fn profile_memory_bytes(&self) -> u64 {
        let sections = self.sample_bytes().div_ceil(self.ranges().into());
        4 * sections + SUM_BYTES * self.rows_wanted * self.mean_nonzeros + (1 << 20)
    }

    /// The most memory that [`super::ClassOrder::from_profiles`] takes on one thread, with its
    /// inputs.
    pub fn order_memory_bytes(&self) -> u64 {
        let features = |rows: &u64| (rows * self.mean_nonzeros).min(self.features_kept as u64);
        let entries: u64 = self.class_rows.iter().map(features).sum();
        order_memory_bytes(entries, self.shape)
    }

    /// The most that ordering the classes of data of this shape takes on this many `threads`, beyond
    /// [`Self::order_memory_bytes`]. The threads share the profiles, and split groups that have no
    /// class in common, so all their centroids together have no more sums than half the entries.
    pub fn further_order_bytes(shape: Shape, threads: u64) -> u64 {
        let (features, further) = (u64::from(shape.features), threads.saturating_sub(1));
        let pairs = most_entries(shape) / 2;
        // A thread may hold one table of shared features while it makes another.
        further * (2 * features * 3 / 8 + neighbours::SEARCH_BYTES)
            + 8 * (further * features).min(pairs)
    }

    /// Whether the row with this [`crate::shuffle_key`] is in the sample.
    #[inline]
    pub fn takes(&self, shuffle_key: u64, class: u32) -> bool {
        let wanted =
            if self.matrix.is_some() { self.vectors.rows_wanted } else { self.rows_wanted };
        self.draw(shuffle_key, class) < wanted
    }

    /// Adds a row that is in the sample to `sections`, which has one *section* for each range.
    pub fn add(&self, class: u32, features: &[u32], values: &[f32], sections: &mut [Vec<u8>]) {
        if let Some(basis) = &self.matrix {
            let mut vector = Vec::new();
            basis.apply_to_nonzeros(features, values, &mut vector);
            return self.add_vector(class, vector.into_iter(), sections);
        }
        let squared_norm: f64 = values.iter().map(|&x| f64::from(x) * f64::from(x)).sum();
        let factor = LENGTH / (squared_norm.sqrt() as f32).max(1e-30);
        let entries = features.iter().zip(values).map(|(&feature, x)| (feature, x * factor));
        Record::write(&mut sections[self.range_of(class)], (class, features.len() as u64), entries);
    }

    /// Adds the `vector` of the row with this [`crate::shuffle_key`] to `sections`, if it has one and
    /// that is in the sample. Vectors are sampled from another number of rows than non-zeros are.
    #[inline]
    pub fn offer_vector(
        &self,
        shuffle_key: u64,
        class: u32,
        vector: Option<RowVector>,
        sections: &mut [Vec<u8>],
    ) {
        if let Some(vector) = vector
            && self.draw(shuffle_key, class) < self.vectors.rows_wanted
        {
            self.add_vector(class, vector.values(), sections);
        }
    }

    fn add_vector(&self, class: u32, values: impl Iterator<Item = f32>, sections: &mut [Vec<u8>]) {
        let factors =
            self.columns.iter().flat_map(|it| repeat_n(it.steps_of_one(), it.places.len()));
        let numbers = to_steps(values.zip(factors).map(|(value, factor)| value * factor));
        Record::write_vector(&mut sections[self.range_of(class)], (class, VECTOR), &numbers);
    }

    /// A number under the class's count of rows, which is uniform over its rows.
    #[inline]
    fn draw(&self, shuffle_key: u64, class: u32) -> u64 {
        // Without another hash, the sampled rows would all be in the first example blocks.
        scale_hash(mix(shuffle_key), self.class_rows[class as usize])
    }

    /// How many things a class gets, if this many are dealt evenly among the classes.
    fn share_of(&self, class: u32, things: u64) -> u64 {
        let before = |class: u32| things * u64::from(class) / self.class_rows.len() as u64;
        before(class + 1) - before(class)
    }

    fn range_of(&self, class: u32) -> usize {
        self.range_starts.partition_point(|&start| start <= class) - 1
    }

    /// The profiles of one range's classes, from all of that range's sections. The
    /// sections may come in any order, and may be joined end to end.
    pub fn profiles(
        &self,
        range: u32,
        sections: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<u8>> {
        let damaged = || Error::damaged("a sample of the data belongs to another data set");
        let classes = self.range_starts[range as usize]..self.range_starts[range as usize + 1];
        let sections = Vec::from_iter(sections);
        let mut records = Vec::new();
        for mut bytes in sections.iter().map(AsRef::as_ref) {
            while !bytes.is_empty() {
                let row = Record::take(&mut bytes)?;
                records.push(classes.contains(&row.class).then_some(row).ok_or_else(damaged)?);
            }
        }
        records.sort_by_key(|row| row.class);

        // A range may have thousands of classes, so the lists of one serve the next.
        let (mut sums, mut largest, mut profiles) = (HashMap::default(), Vec::new(), Vec::new());
        let (mut records, mut vectors, mut rows) = (records.into_iter().peekable(), vec![], vec![]);
        for class in classes {
            vectors.clear();
            rows.clear();
            while let Some(it) = records.next_if(|it| it.class == class) {
                if it.nonzeros == VECTOR { &mut vectors } else { &mut rows }.push(it);
            }
            // Copies would pass for rows that lie close to their class's mean.
            vectors.sort_by_cached_key(Record::key);
            vectors.dedup_by_key(|it| it.entries);
            let has_probes = self.vector_length > 0 && self.share_of(class, PROBES) > 0;
            let probes = [&mut rows, &mut vectors].map(|rows| {
                let first = (0..rows.len())
                    .filter(|_| has_probes && rows.len() > 1)
                    .min_by_key(|&i| rows[i].key());
                first.map(|i| rows.remove(i))
            });
            for (feature, value) in rows.iter().flat_map(Record::entries) {
                let sum: &mut i32 = sums.entry(feature).or_default();
                *sum = sum.wrapping_add(value.into());
            }
            // The table's order is arbitrary, but the selection and the sort below leave no ties.
            largest.clear();
            largest.extend(sums.drain().filter(|&(_, sum)| sum != 0));
            if largest.len() > self.features_kept {
                let by_size = |&(feature, sum): &(u32, i32)| (Reverse(sum.unsigned_abs()), feature);
                largest.select_nth_unstable_by_key(self.features_kept, by_size);
                largest.truncate(self.features_kept);
            }
            largest.sort_unstable();
            let squares: f64 =
                largest.iter().map(|&(_, sum)| f64::from(sum) * f64::from(sum)).sum();
            let factor = LENGTH / squares.sqrt() as f32;
            let entries = largest.iter().map(|&(feature, sum)| (feature, sum as f32 * factor));
            let sampled_nonzeros: u64 = rows.iter().map(|row| row.nonzeros).sum();
            let row_length = match rows.len() as u64 {
                0 => self.mean_nonzeros,
                count => sampled_nonzeros.div_ceil(count),
            };
            let nonzeros = row_length.saturating_mul(self.class_rows[class as usize]);
            Record::write(&mut profiles, (class, nonzeros), entries);
            if self.vector_length > 0 {
                let vectors = vectors.iter().map(|record| record.numbers(self.vector_length));
                let vectors = vectors.collect::<Result<Vec<_>>>()?;
                let residuals = self.share_of(class, self.vectors.residuals) as usize;
                for numbers in summarise(&self.columns, &vectors, residuals) {
                    Record::write_vector(&mut profiles, (class, VECTOR), &numbers);
                }
                if let Some(row) = &probes[0] {
                    let entries = row.entries().map(|(feature, value)| (feature, value.into()));
                    Record::write(
                        &mut profiles,
                        (class, SPARSE_PROBE),
                        entries.take(MOST_FEATURES_OF_A_CLASS as usize),
                    );
                }
                if let Some(row) = &probes[1] {
                    Record::write_vector(
                        &mut profiles,
                        (class, VECTOR_PROBE),
                        row.numbers(self.vector_length)?,
                    );
                }
            }
        }
        Ok(profiles)
    }

    /// Cuts profiles that lie end to end into parts, and returns their lengths. A part has whole
    /// profiles, and takes at most `most_bytes` unless it has only one.
    pub fn part_lengths(mut profiles: &[u8], most_bytes: usize) -> Result<Vec<usize>> {
        let mut lengths = Vec::new();
        while !profiles.is_empty() {
            let length = RECORD_HEADER_BYTES + size_of_val(Record::take(&mut profiles)?.entries);
            match lengths.last_mut() {
                Some(last) if *last + length <= most_bytes => *last += length,
                _ => lengths.push(length),
            }
        }
        Ok(lengths)
    }
}

/// The most entries that the profiles of data of this shape have in all.
fn most_entries(shape: Shape) -> u64 {
    let in_full_profiles = u64::from(shape.classes) * u64::from(Sampler::features_kept(shape));
    in_full_profiles.min(shape.rows.saturating_mul(Sampler::row_length_and_rows_wanted(shape).0))
}

/// The memory needed to order classes whose profiles have `entries` entries in total. That is the
/// profiles themselves, three bits for each feature, and two sums for each feature that two
/// profiles share.
fn order_memory_bytes(entries: u64, shape: Shape) -> u64 {
    let (classes, features) = (u64::from(shape.classes), u64::from(shape.features));
    VectorSampling::memory_bytes(shape)
        + ENTRY_BYTES as u64 * entries
        + 128 * classes
        + features * 3 / 8
        + 8 * features.min(entries / 2)
}

/// The profiles of all classes so far, which borrow the bytes that they were read from.
#[derive(Default)]
pub(super) struct Profiles<'a> {
    /// For each class, an estimate of the number of non-zeros in all its rows.
    pub nonzeros: Vec<u64>,
    /// For each class, the entries of its profile.
    pub entries: Vec<&'a mut [Entry]>,
    /// For each class, the start of the mean of its vectors.
    pub means: Vec<&'a [i8]>,
    /// Some vectors less their classes' means.
    pub residuals: Vec<&'a [i8]>,
    /// The [probes](super::probes), each with its class.
    pub sparse_probes: Vec<(u32, &'a [Entry])>,
    pub vector_probes: Vec<(u32, &'a [i8])>,
}

impl<'a> Profiles<'a> {
    /// Adds the result of [`Sampler::profiles`] for the next range.
    pub fn append(&mut self, mut bytes: &'a mut [u8], stats: &DataStats) -> Result<()> {
        let (features, last) = (stats.shape.features, SampledColumn::all(stats).pop());
        let (whole, mean_length) = last.map_or((0, 0), |it| (it.places.end, it.mean_places.end));
        while !bytes.is_empty() {
            let length = RECORD_HEADER_BYTES + size_of_val(Record::take(&mut &*bytes)?.entries);
            let record = bytes.split_off_mut(..length).expect("it has just been read");
            let profile = Record::take(&mut &*record)?;
            if profile.nonzeros >= SPARSE_PROBE {
                let it = Record::take(&mut &*record)?;
                match it.nonzeros {
                    SPARSE_PROBE => self.sparse_probes.push((it.class, it.entries)),
                    VECTOR_PROBE => self.vector_probes.push((it.class, it.numbers(whole)?)),
                    _ if self.means.len() < self.entries.len() => {
                        self.means.push(it.numbers(mean_length)?)
                    }
                    _ => self.residuals.push(it.numbers(whole)?),
                }
                continue;
            }
            let is_sound = profile.class as usize == self.entries.len()
                && profile.entries().all(|(feature, _)| feature < features);
            if !is_sound {
                return Err(Error::damaged("the classes' profiles are damaged or out of order"));
            }
            self.nonzeros.push(profile.nonzeros);
            self.entries.push(record[RECORD_HEADER_BYTES..].as_chunks_mut().0);
        }
        Ok(())
    }
}
