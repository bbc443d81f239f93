//! The steps that find a job's files, and the record by which they later find the same ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::Digest;
use rotamax_sources::{ListingRules, Survey};
use serde::{Deserialize, Serialize};

/// Find the files under some paths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListParts {
    /// Files, folders or S3 addresses.
    pub paths: Vec<String>,
    /// Which files those name, and in what order.
    pub rules: ListingRules,
    /// If it is set, every other file is left out.
    pub only: Option<FileNames>,
    /// If it is set, files whose listing takes more memory are refused.
    pub most_memory_bytes: Option<u64>,
}

impl ListParts {
    /// See [`crate::IngestStep::users_path`].
    pub fn users_path(&self) -> Option<&str> {
        self.paths.first().map(String::as_str)
    }
}

/// Describe the files that a listing finds on this node, so that they can be compared with other nodes'.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurveyFiles {
    /// The listing.
    pub listing: ListParts,
}

/// The input with which a job was admitted. Every later reading looks for the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FixedInput {
    /// Identifies the files.
    pub survey: Survey,
    /// See [`ListingRules::table_versions`].
    pub table_versions: BTreeMap<String, u64>,
}

impl FixedInput {
    /// The versions of more tables than this would make too large a record.
    pub const MOST_TABLES: usize = 256;

    /// The size of its stored form.
    pub fn record_bytes(&self) -> u64 {
        320 + self.table_versions.keys().map(|table| table.len() as u64 + 24).sum::<u64>()
    }
}

/// A set of files, as the sorted short hashes of their names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNames(Arc<[u32]>);

impl FileNames {
    /// More than this would make too large a record.
    const MOST: usize = 16_384;

    /// The set of these files.
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(BTreeSet::from_iter(names.map(Self::hash)).into_iter().collect())
    }

    /// Whether it is small enough to be stored. A larger set lasts only as long as its leader.
    pub fn fits_a_record(&self) -> bool {
        self.0.len() <= Self::MOST
    }

    /// Whether the file is in the set. If that fits a record, it is wrongly true for up to one other
    /// file in 100,000.
    pub fn contains(&self, name: &str) -> bool {
        self.0.binary_search(&Self::hash(name)).is_ok()
    }

    /// The size of its stored form.
    pub fn record_bytes(&self) -> u64 {
        11 * self.0.len() as u64
    }

    /// Every hash has ten digits, so that the length of a record does not depend on the names.
    fn hash(name: &str) -> u32 {
        let digest = Digest::of(name.as_bytes());
        u32::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer")) | 1 << 31
    }
}
