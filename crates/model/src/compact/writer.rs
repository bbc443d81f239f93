//! Makes a compact file from any model, one class block at a time.
//!
//! The source is read once, into a temporary file. Three passes over that file then choose the
//! features' units, size their lists and fill them. Memory holds one class block, and a few numbers
//! for each feature and class. The features' names only pass through it.

use std::{
    fs::File,
    io::{BufWriter, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use bytemuck::{Zeroable, bytes_of, cast_slice, cast_slice_mut};
use memmap2::MmapOptions;
use rotamax_base::{Error, Result, address::in_s3, guard};
use rotamax_features::CatalogueHeader;
use rotamax_sources::{S3Object, bucket::Key};

use super::{
    CompactSource,
    format::{
        CHECKSUM_BYTES, Description, ENTRY_BYTES, Header, LARGEST_SPARSE_WEIGHT, LONG_STEP, MAGIC,
        VERSION, VocabularyWriter, checksum_of_file, entry,
    },
};
use crate::{Compaction, Weight};

/// The default for [`compact`]'s `prune`. `journal/serving.md` has the measurements behind it.
pub const DEFAULT_PRUNE: f64 = 0.002;

/// A list is dense once it would have an entry for one class in this many. From there a dense list
/// is much faster to add up, at up to three times the bytes.
const DENSE_FROM_ONE_IN: u64 = 6;
/// Weights are counted in buckets by size. A size's bucket is its bits as an `f32`, shifted right
/// by this much, which gives 128 buckets for each doubling.
const BUCKET_SHIFT: u32 = 16;
/// A sparse list's unit is rounded up until this many of its low bits are zero, so that it compresses.
const UNIT_ZERO_BITS: u32 = 20;
/// A feature is common if one row in this many has it.
const COMMON_FROM_ONE_IN: u64 = 32;
const SPOOL_CHUNK_WEIGHTS: usize = 1 << 16;

/// Writes `source` to `out` as a compact file, which appears whole or not at all.
///
/// The smallest weights are dropped until their squares add up to the share `prune` of all the
/// squared weights. A feature whose values may be of any size loses no more than that share of its
/// own. The same source and `prune` always give the same bytes.
pub fn compact(source: &dyn CompactSource, prune: f64, out: &Path) -> Result<Compaction> {
    if !(0.0..1.0).contains(&prune) {
        return Err(Error::bad_input(format!("prune is {prune}; it must be from 0 to under 1")));
    }
    guard::check_not_input(out, source.path().as_slice())?;
    let mut compaction = None;
    replace(out, |file, folder| {
        let mut spool = Spool::read(source, tempfile::tempfile_in(folder)?)?;
        spool.write(source, prune, file).map(|written| compaction = Some(written))
    })?;
    Ok(compaction.expect("the file has been written"))
}

/// Has `write` fill a new file in the folder of `out`, and then durably gives it that name.
pub(super) fn replace(out: &Path, write: impl FnOnce(&File, &Path) -> Result<()>) -> Result<()> {
    if let Some(address) = in_s3(out) {
        let key = Key::new(address)?;
        let start = |it: S3Object| it.read(0..it.len().min(MAGIC.len() as u64));
        if key.file()?.map(start).transpose()?.is_some_and(|start| start[..] != MAGIC[..]) {
            return Err(not_compact().at(address));
        }
        return key.replace(|file| write(file, &std::env::temp_dir()));
    }
    check_destination(out).map_err(|error| error.at(out.display()))?;
    let folder = out.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    guard::replace_file(out, |file| write(file, folder))
}

/// Fails if `out` exists and is neither a compact file nor empty, so that nothing else is
/// overwritten.
fn check_destination(out: &Path) -> Result<()> {
    let mut start = Vec::new();
    if out.is_file() {
        File::open(out)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    }
    if !out.exists() || (out.is_file() && (start.is_empty() || start == MAGIC)) {
        return Ok(());
    }
    Err(not_compact())
}

fn not_compact() -> Error {
    Error::bad_input("it exists and is not a compact model, so it will not be replaced")
}

/// A feature's list while it is being sized and filled.
#[derive(Clone, Copy, Default)]
struct List {
    /// The bytes that the list takes, or has filled so far.
    bytes: u64,
    last_position: u32,
}

impl List {
    /// Gives `write` the offset and bytes of each entry that adds this weight to a sparse list. The
    /// weight must not be zero.
    fn push(&mut self, position: u32, weight: i8, mut write: impl FnMut(usize, [u8; ENTRY_BYTES])) {
        let mut append = |step, weight| {
            write(self.bytes as usize, entry(step, weight));
            self.bytes += ENTRY_BYTES as u64;
        };
        let mut step = position - std::mem::replace(&mut self.last_position, position);
        while step >= LONG_STEP {
            let long_steps = (step / LONG_STEP).min(LONG_STEP - 1);
            append(long_steps, 0);
            step -= long_steps * LONG_STEP;
        }
        append(step, weight);
    }
}

/// Rounds a weight to the nearest multiple of `unit`, which is zero for a list with no weights.
fn in_units(weight: f32, unit: f32) -> i8 {
    if unit > 0.0 { (weight / unit).round_ties_even() as i8 } else { 0 }
}

/// How ingest found a feature to be out of scale, if it did.
#[derive(Clone, Copy)]
struct Scale {
    /// The value that the feature's values lie around.
    centre: f32,
    /// The factor that brings the feature's values to the size of the others.
    factor: f32,
}

impl Scale {
    fn of_each_feature(catalogue: &CatalogueHeader) -> Vec<Self> {
        let usual = Self { centre: 0.0, factor: 1.0 };
        let mut scales = vec![usual; catalogue.stats().shape.features as usize];
        for column in &catalogue.stats().columns {
            scales[column.feature as usize] = Self { centre: column.centre, factor: column.factor };
        }
        scales
    }

    /// Returns a weight's size in units that all features share. A feature with large values has
    /// small weights, which are no less important for being small.
    fn size(self, weight: f32) -> f32 {
        weight.abs() / self.factor
    }
}

/// Returns how many features, from the commonest on, have weights whose sizes do not show how much
/// they count. A model does not record how large a numbered feature's values are, and a [`Scale`]
/// corrects only for the worst. Rows of length 1 bound the harm, unless a feature is in many of them.
fn features_of_unknown_size(catalogue: &CatalogueHeader) -> u32 {
    let stats = catalogue.stats();
    if catalogue.is_text() {
        0
    } else if stats.columns.is_empty() && (stats.typical_norm - 1.0).abs() <= 0.02 {
        catalogue.features_in(stats.shape.rows / COMMON_FROM_ONE_IN)
    } else {
        stats.shape.features
    }
}

/// The limits under which a weight is dropped.
#[derive(Clone, Copy)]
struct Threshold {
    /// The smallest [size](Scale::size) that is always kept.
    size: f32,
    /// A feature of unknown size also keeps a weight whose square is over this share of the mean of
    /// its squared weights. So it loses no more than this share of their sum.
    share: f64,
}

/// The source's weights in a temporary file, with each lane replaced by its class's position.
struct Spool {
    file: File,
    weights: u64,
    classes: Vec<u32>,
    intercepts: Vec<f32>,
    odds_compression: f32,
    scales: Vec<Scale>,
    /// The sum of the squared sizes in each bucket of sizes.
    squares: Vec<f64>,
    /// For each of the [`features_of_unknown_size`], the sum of its squared weights and their number.
    own_squares: Vec<(f64, u32)>,
}

impl Spool {
    fn read(source: &dyn CompactSource, file: File) -> Result<Self> {
        let scales = Scale::of_each_feature(source.header());
        let (mut weights, mut classes, mut intercepts) = (0, Vec::new(), Vec::new());
        let mut odds_compression = 0.0;
        let mut squares = vec![0.0; 1 << (32 - BUCKET_SHIFT)];
        let mut own_squares = vec![(0.0, 0); features_of_unknown_size(source.header()) as usize];
        let mut writer = BufWriter::with_capacity(1 << 20, &file);
        let unwritten = |error: std::io::Error| Error::from(error).at("a temporary file");
        source.each_block(&mut |block| {
            for weight in &block.weights {
                let size = scales[weight.feature as usize].size(weight.value);
                squares[(size.to_bits() >> BUCKET_SHIFT) as usize] += f64::from(size).powi(2);
                if let Some((sum, count)) = own_squares.get_mut(weight.feature as usize) {
                    *sum += f64::from(weight.value).powi(2);
                    *count += 1;
                }
                let placed = Weight { lane: classes.len() as u32 + weight.lane, ..*weight };
                writer.write_all(bytes_of(&placed)).map_err(unwritten)?;
            }
            weights += block.weights.len() as u64;
            classes.extend(&block.classes);
            intercepts.extend(&block.intercepts);
            odds_compression = block.odds_compression;
            Ok(())
        })?;
        writer.flush().map_err(unwritten)?;
        drop(writer);
        Ok(Self {
            file,
            weights,
            classes,
            intercepts,
            odds_compression,
            scales,
            squares,
            own_squares,
        })
    }

    fn each_weight(&self, mut visit: impl FnMut(usize, u32, f32)) -> Result<()> {
        let (mut file, mut left) = (&self.file, self.weights as usize);
        let mut chunk = vec![Weight::zeroed(); SPOOL_CHUNK_WEIGHTS];
        file.rewind()?;
        while left > 0 {
            let chunk = &mut chunk[..left.min(SPOOL_CHUNK_WEIGHTS)];
            file.read_exact(cast_slice_mut(chunk))?;
            chunk.iter().for_each(|it| visit(it.feature as usize, it.lane, it.value));
            left -= chunk.len();
        }
        Ok(())
    }

    fn threshold(&self, prune: f64) -> Threshold {
        let mut allowance = prune * self.squares.iter().sum::<f64>();
        let first_kept = self.squares.iter().position(|squares| {
            allowance -= squares;
            allowance < 0.0
        });
        let size = f32::from_bits((first_kept.unwrap_or(0) as u32) << BUCKET_SHIFT);
        Threshold { size, share: prune }
    }

    fn is_kept(&self, threshold: Threshold, feature: usize, weight: f32) -> bool {
        self.scales[feature].size(weight) >= threshold.size
            || self.own_squares.get(feature).is_some_and(|&(sum, count)| {
                f64::from(weight).powi(2) * f64::from(count) > threshold.share * sum
            })
    }

    /// Returns each feature's unit, and the size of its list in bytes.
    fn size_lists(&self, threshold: Threshold) -> Result<(Vec<f32>, Vec<u32>)> {
        let is_kept = |feature, weight| self.is_kept(threshold, feature, weight);
        let mut largest = vec![0.0_f32; self.scales.len()];
        self.each_weight(|feature, _, weight| {
            if is_kept(feature, weight) {
                largest[feature] = largest[feature].max(weight.abs());
            }
        })?;
        let sparse_unit = |&largest: &f32| {
            let bits = (largest / f32::from(LARGEST_SPARSE_WEIGHT)).to_bits();
            f32::from_bits(bits.next_multiple_of(1 << UNIT_ZERO_BITS))
        };
        let mut units = Vec::from_iter(largest.iter().map(sparse_unit));
        let mut lists = vec![List::default(); self.scales.len()];
        self.each_weight(|feature, position, weight| {
            if is_kept(feature, weight) && in_units(weight, units[feature]) != 0 {
                lists[feature].push(position, 1, |_, _| ());
            }
        })?;
        let classes = self.classes.len() as u64;
        let length = |((list, unit), largest): ((&List, &mut f32), f32)| {
            if list.bytes / ENTRY_BYTES as u64 * DENSE_FROM_ONE_IN < classes {
                return list.bytes as u32;
            }
            *unit = largest / f32::from(i8::MAX);
            classes as u32
        };
        let lengths = lists.iter().zip(&mut units).zip(largest).map(length).collect();
        Ok((units, lengths))
    }

    /// Fills the lists, corrects the intercepts, and returns how many weights were kept.
    fn fill_lists(
        &mut self,
        threshold: Threshold,
        (units, lengths): (&[f32], &[u32]),
        bytes: &mut [u8],
    ) -> Result<u64> {
        let starts = super::format::list_starts(lengths);
        let (mut lists, mut kept) = (vec![List::default(); lengths.len()], 0);
        let mut intercepts: Vec<f64> = self.intercepts.iter().map(|&it| it.into()).collect();
        self.each_weight(|feature, position, weight| {
            let (scale, unit) = (self.scales[feature], units[feature]);
            let list = &mut bytes[starts[feature]..starts[feature + 1]];
            let mut stored = in_units(weight, unit);
            if list.len() == self.classes.len() {
                // A dense list has room for every weight, so it loses none to pruning.
                list[position as usize] = stored as u8;
            } else if self.is_kept(threshold, feature, weight) && stored != 0 {
                lists[feature].push(position, stored, |at, entry| {
                    list[at..at + ENTRY_BYTES].copy_from_slice(&entry);
                });
            } else {
                stored = 0;
            }
            kept += u64::from(stored != 0);
            // If a feature's values lie far from zero, a small error in its weight moves every
            // score by about the same large amount. The intercept takes that amount back.
            let error = f64::from(weight) - f64::from(stored) * f64::from(unit);
            intercepts[position as usize] += error * f64::from(scale.centre);
        })?;
        self.intercepts = intercepts.into_iter().map(|it| it as f32).collect();
        Ok(kept)
    }

    fn write(
        &mut self,
        source: &dyn CompactSource,
        prune: f64,
        mut file: &File,
    ) -> Result<Compaction> {
        let threshold = self.threshold(prune);
        let (units, lengths) = self.size_lists(threshold)?;
        let mut description = Description {
            source: source.provenance().clone(),
            squared_norm: source.squared_norm()?,
            penalty: source.penalty(),
            odds_compression: self.odds_compression,
            source_weights: self.weights,
            // The true number is not known yet. This one is at least as long in JSON.
            kept_weights: self.weights,
            prune,
        };
        let json = |it: &Description| serde_json::to_vec(it).expect("it has string keys");
        let mut header = Header {
            magic: MAGIC,
            checksum: [0; 32],
            version: VERSION,
            classes: self.classes.len() as u32,
            features: lengths.len() as u64,
            description_bytes: json(&description).len() as u64,
            vocabulary_bytes: 0,
            list_bytes: lengths.iter().map(|&length| u64::from(length)).sum(),
        };
        let sections =
            |header: &Header| header.sections().expect("the sizes are those of real data");

        file.seek(SeekFrom::Start(sections(&header).vocabulary.start as u64))?;
        let mut vocabulary = VocabularyWriter::new(file, &units, &lengths)?;
        vocabulary.push(&source.header().to_bytes())?;
        source.visit_names(&mut |names| Ok(vocabulary.push(names)?))?;
        header.vocabulary_bytes = vocabulary.finish()?;
        let sections = sections(&header);

        // Writing zeros reserves the space. A full disk is then an error here, and not a signal
        // when the mapping is written to.
        let mut zeros =
            std::io::repeat(0).take((sections.lists.end - sections.vocabulary.end) as u64);
        std::io::copy(&mut zeros, &mut file)?;
        let mut rest = MmapOptions::new();
        // SAFETY: the file is new and has a random name, so nothing else changes it.
        let mut bytes = unsafe { rest.offset(sections.classes.start as u64).map_mut(file) }?;
        let lists = &mut bytes[sections.lists.start - sections.classes.start..];
        description.kept_weights = self.fill_lists(threshold, (&units, &lengths), lists)?;
        bytes.flush()?;
        drop(bytes);
        let mut text = json(&description);
        text.resize(sections.description.len(), b' ');
        for (start, contents) in [
            (0, bytes_of(&header)),
            (sections.description.start, &text),
            (sections.classes.start, cast_slice(&self.classes)),
            (sections.intercepts.start, cast_slice(&self.intercepts)),
        ] {
            file.write_all_at(contents, start as u64)?;
        }
        let checksum = checksum_of_file(file)?;
        file.write_all_at(&checksum.0, CHECKSUM_BYTES.start as u64)?;
        let Description { source_weights, kept_weights, .. } = description;
        Ok(Compaction {
            checksum,
            bytes: sections.lists.end as u64,
            source_weights,
            kept_weights,
            prune,
        })
    }
}
