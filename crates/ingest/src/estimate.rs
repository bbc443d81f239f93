//! A lower bound on the size of a data set, from its files' sizes and a sample of their lines.
//!
//! It is used to refuse a job before its data has been read, so it must not overestimate, however
//! unevenly the rows are spread through the files. The sample is a set of short windows, one at a
//! random place in each equal share of the bytes. Rows and non-zeros are extrapolated from the
//! windows with the densest of them counted as empty (Anderson's bound on a mean). Features and
//! classes are not extrapolated: only those that the sample has are counted.
//!
//! Compressed files and Parquet cannot be read from a random byte, so they count as empty.

use foldhash::{HashMap, HashSet};
use rotamax_algorithm::Shape;
use rotamax_base::{Result, address::is_in_bucket};
use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};

use crate::{Bounds, Parser};
use rotamax_sources::{Format, Piece, ReadOptions, detect_plain, label_hash};

/// How many windows there are, and how many of the densest count as empty. With these numbers
/// the bound is too high for under one data set in a million (the Dvoretzky-Kiefer-Wolfowitz
/// inequality: `exp(-2 * ignored^2 / windows)`).
const LOCAL_WINDOWS: (u64, usize) = (256, 43);
/// Each window in S3 costs two requests, so there are fewer.
const S3_WINDOWS: (u64, usize) = (32, 15);
/// The sample is at most this share of the bytes.
const BYTES_PER_SAMPLED_BYTE: u64 = 16;

/// Lower bounds on the numbers of rows, non-zeros, features and classes in a data set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeastSize {
    rows: u64,
    nonzeros: u64,
    features: u32,
    classes: u32,
}

impl LeastSize {
    /// Samples about `most_bytes` of the pieces, and uses up to four times that much memory.
    /// A window that cannot be read counts as empty, and parsing reports its error later.
    pub fn sample(pieces: &[Piece], options: &ReadOptions, most_bytes: u64) -> Self {
        let in_bucket = pieces.iter().any(|piece| is_in_bucket(&piece.name));
        let (count, ignored) = if in_bucket { S3_WINDOWS } else { LOCAL_WINDOWS };
        let total_bytes: u64 = pieces.iter().map(|piece| piece.bytes).sum();
        let window_bytes = most_bytes.min(total_bytes / BYTES_PER_SAMPLED_BYTE) / count;
        if window_bytes == 0 {
            return Self::default();
        }
        let share_bytes = total_bytes / count;
        let windows_in_a_share = share_bytes / window_bytes;

        let (mut labels, mut rows_by_feature) = (HashSet::default(), HashMap::default());
        let (mut features, mut rows, mut nonzeros) = (0_u32, Vec::new(), Vec::new());
        let mut most_terms = u64::MAX;
        for share in 0..count {
            let start = share * share_bytes + mix(share) % windows_in_a_share * window_bytes;
            let (mut window_rows, mut window_nonzeros) = (0, 0);
            let read = |window: Piece| -> Result<()> {
                let parser = Parser::open(&window, options)?;
                parser.with_longest_line(most_bytes as usize / 4).check_rows(|row| {
                    labels.insert(label_hash(row.label.as_bytes()));
                    window_rows += 1;
                    // A non-zero counts only once its feature is known to be kept.
                    let min_count = options.least_rows(row.is_text());
                    most_terms = options.most_terms(row.is_text());
                    for &key in &row.keys {
                        let seen: &mut u64 = rows_by_feature.entry(key).or_default();
                        *seen += 1;
                        features += u32::from(*seen == min_count);
                        window_nonzeros += u64::from(*seen >= min_count);
                    }
                    Ok(())
                })
            };
            let _ = window_at(pieces, start, window_bytes).map(read);
            rows.push(window_rows);
            nonzeros.push(window_nonzeros);
        }
        let extrapolate = |mut counts: Vec<u64>| {
            counts.sort_unstable();
            let sparsest: u64 = counts[..counts.len() - ignored].iter().sum();
            (sparsest * windows_in_a_share).max(counts.iter().sum())
        };
        let classes = labels.len() as u32;
        let (rows, nonzeros) = (extrapolate(rows), extrapolate(nonzeros));
        // If `--max-features` applies, it is not known which of the sample's terms are kept.
        let (nonzeros, features) = match options.max_features {
            // Nor is it if `--min-count` is given, because the rows may all have been repeated.
            _ if options.min_count > Some(1) => (0, 0),
            Some(_) => (0, most_terms.min(features.into()) as u32),
            None => (nonzeros, features),
        };
        Self { rows, nonzeros, features, classes }
    }

    /// The bounds for data of which nothing is known except that it has at least `rows` rows.
    pub fn of_rows(rows: u64) -> Self {
        Self { rows, ..Self::default() }
    }

    /// The shape by which to judge whether the job can fit. It is this size, or what was declared
    /// where that is more.
    pub fn shape(&self, declared: &Bounds) -> Shape {
        let declared = declared.least_shape();
        Shape::new(
            declared.rows.max(self.rows),
            declared.nonzeros.max(self.nonzeros),
            // A job with a few more features may be given narrower class blocks, and need less.
            declared.features.max(self.features / 2),
            declared.classes.max(self.classes),
        )
    }
}

/// Returns a piece with the lines that start within `bytes` of `start`, which is an offset through
/// all the pieces. The window ends with its piece at the latest.
fn window_at(pieces: &[Piece], mut start: u64, bytes: u64) -> Option<Piece> {
    let piece = pieces.iter().find(|piece| {
        let is_inside = start < piece.bytes;
        start -= if is_inside { 0 } else { piece.bytes };
        is_inside
    })?;
    let start_of_file = || detect_plain(&piece.name, piece.open().ok()?).ok()?;
    let can_be_cut = piece.range.is_some() || start_of_file()?.is_cuttable;
    let (bytes, start) = (bytes.min(piece.bytes - start), piece.start() + start);
    // Errors in a window are not shown, so the lines before it must not be counted for them.
    let window = Piece {
        range: Some((start, start + bytes)),
        bytes,
        lines_before: Some(0),
        ..piece.clone()
    };
    (can_be_cut && piece.format != Format::Parquet).then_some(window)
}
