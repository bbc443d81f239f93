//! Generates synthetic data sets of products, which a model can learn well but not perfectly.
//!
//! There are three kinds: rows of numbered features, a table of raw listings, and one of whole
//! listings. A row is a function of the sizes, the seed and its number alone, and uses only exactly
//! rounded arithmetic, so any machine can make any part.

#![warn(missing_docs)]

mod listings;
mod numbered;
mod parquet_file;
mod random;
mod spelling;
mod whole;

use std::{
    fs,
    io::Write,
    ops::Range,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use rotamax_base::{Error, Result};

use self::{listings::Listings, numbered::Numbered, whole::Whole};

const ROWS_PER_PART: u64 = 100_000;
const MOST_TEST_ROWS: u64 = 100_000;
/// The categories of listings are held in memory, at about 100 bytes each.
const MOST_CATEGORIES: u32 = 10_000_000;
/// Test rows are numbered from here, so that none is also a training row.
const FIRST_TEST_ROW: u64 = 1 << 62;

/// The sizes of a data set of numbered features.
#[derive(Clone, Copy, Debug)]
pub struct Spec {
    /// The number of training rows.
    pub rows: u64,
    /// The number of distinct features.
    pub features: u32,
    /// The number of classes.
    pub classes: u32,
    /// The number of non-zeros in every row. If there are fewer features than this, every row has
    /// them all.
    pub nonzeros: u32,
    /// The random seed. The same sizes and seed always give the same rows.
    pub seed: u64,
}

/// One made-up data set. It writes any range of its rows, to memory or to files.
pub struct Synth {
    rows: u64,
    kind: Kind,
}

enum Kind {
    Numbered(Numbered),
    Listings(Listings),
    Whole(Whole),
}

impl Synth {
    /// A data set of numbered features, in LIBSVM format.
    pub fn new(spec: Spec) -> Result<Self> {
        if spec.rows == 0 || spec.features == 0 || spec.nonzeros == 0 || spec.classes < 2 {
            return Err(Error::bad_input(
                "a synthetic data set needs at least one row, one feature, one non-zero in \
                 each row, and two classes",
            ));
        }
        Ok(Self { rows: spec.rows, kind: Kind::Numbered(Numbered::new(spec)) })
    }

    /// A CSV table of product listings, with the columns sku, title, brand, price and category.
    pub fn listings(rows: u64, classes: u32, seed: u64) -> Result<Self> {
        Ok(Self { rows, kind: Kind::Listings(checked_listings(rows, classes, seed)?) })
    }

    /// A Parquet table of listings that also have a description and an embedding.
    pub fn whole_listings(rows: u64, classes: u32, seed: u64) -> Result<Self> {
        Ok(Self { rows, kind: Kind::Whole(Whole(checked_listings(rows, classes, seed)?)) })
    }

    /// How many files the training rows take, unless the caller chooses.
    pub fn default_parts(&self) -> u64 {
        self.rows.div_ceil(ROWS_PER_PART)
    }

    /// The numbers of the test rows.
    pub fn test_rows(&self) -> Range<u64> {
        FIRST_TEST_ROW..FIRST_TEST_ROW + self.rows.div_ceil(10).min(MOST_TEST_ROWS)
    }

    /// The rows of file number `part`, out of `parts` files. However many files there are, together
    /// they hold the same rows in the same order.
    pub fn part_rows(&self, part: u64, parts: u64) -> Range<u64> {
        let cut = |i: u64| (u128::from(self.rows) * u128::from(i) / u128::from(parts)) as u64;
        cut(part)..cut(part + 1)
    }

    /// Where a part of the training rows goes under `folder`.
    pub fn part_path(&self, folder: &Path, part: u64) -> PathBuf {
        folder.join(format!("train/part-{part:05}.{}", self.extension()))
    }

    /// Where the test rows go under `folder`.
    pub fn test_path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("test.{}", self.extension()))
    }

    /// Writes the contents of a file with these rows.
    pub fn write_to(&self, rows: Range<u64>, mut file: &fs::File) -> std::io::Result<()> {
        let batch_rows = match &self.kind {
            Kind::Numbered(numbered) => (100_000 / u64::from(numbered.nonzeros())).max(1),
            Kind::Listings(_) => {
                file.write_all(listings::HEADER.as_bytes())?;
                10_000
            }
            Kind::Whole(whole) => return parquet_file::write(whole, rows, file),
        };
        let mut text = Vec::new();
        for start in rows.clone().step_by(batch_rows as usize) {
            text.clear();
            self.write_rows(start..rows.end.min(start + batch_rows), &mut text);
            file.write_all(&text)?;
        }
        Ok(())
    }

    /// Writes `rows` to a local file, which appears whole or not at all.
    pub fn write_file(&self, rows: Range<u64>, path: &Path) -> Result<()> {
        let at_path = |error| Error::from(error).at(path.display());
        rotamax_base::guard::create_folders(path.parent().unwrap_or(path)).map_err(at_path)?;
        rotamax_base::guard::replace_file(path, |file| self.write_to(rows, file).map_err(at_path))
    }

    /// Writes every part and the test file under `folder`, in parallel.
    pub fn write_all(&self, folder: &Path, parts: u64) -> Result<()> {
        (0..=parts).into_par_iter().try_for_each(|part| match part == parts {
            true => self.write_file(self.test_rows(), &self.test_path(folder)),
            false => self.write_file(self.part_rows(part, parts), &self.part_path(folder, part)),
        })
    }

    /// Appends `rows` as text, without a header. Whole listings have no such form, and panic.
    pub fn write_rows(&self, rows: Range<u64>, text: &mut Vec<u8>) {
        match &self.kind {
            Kind::Numbered(numbered) => numbered.write_rows(rows, text),
            Kind::Listings(listings) => listings.write_rows(rows, text),
            Kind::Whole(_) => panic!("whole listings are written only as Parquet"),
        }
    }

    fn extension(&self) -> &'static str {
        match self.kind {
            Kind::Numbered(_) => "svm",
            Kind::Listings(_) => "csv",
            Kind::Whole(_) => "parquet",
        }
    }
}

fn checked_listings(rows: u64, classes: u32, seed: u64) -> Result<Listings> {
    if rows == 0 || !(2..=MOST_CATEGORIES).contains(&classes) {
        return Err(Error::bad_input(format!(
            "listings need at least one row, and from 2 to {MOST_CATEGORIES} classes"
        )));
    }
    Ok(Listings::new(rows, classes, seed))
}

fn push_number(text: &mut Vec<u8>, number: u64) {
    text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}
