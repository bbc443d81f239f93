//! The steps that find a job's files, and the record by which they later find the same ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rotamax_base::Digest;
use rotamax_sources::{ListingRules, Part, Survey};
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

/// The files that a listing has found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartList(#[serde(with = "rotamax_sources::shared_columns")] pub Vec<Part>);

impl std::ops::Deref for PartList {
    type Target = [Part];

    fn deref(&self) -> &[Part] {
        &self.0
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

    /// With local parts, each machine may have a table of its own at one address. The oldest version is kept.
    pub fn table_versions_of<'a>(parts: impl Iterator<Item = &'a Part>) -> BTreeMap<String, u64> {
        let tables = BTreeSet::from_iter(parts.filter_map(|it| it.table.as_ref()));
        tables.into_iter().take(Self::MOST_TABLES).rev().cloned().collect()
    }

    /// The size of its stored form.
    pub fn record_bytes(&self) -> u64 {
        320 + self.table_versions.keys().map(|table| table.len() as u64 + 24).sum::<u64>()
    }
}

/// A set of files, as the sorted short hashes of their names. Those of releases before 0.8.0 have 32 bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNames(Arc<[u64]>);

impl FileNames {
    /// A job's progress is written at every commit, so it has no more than this many.
    const MOST: usize = 16_384;
    /// A hash of this many bits takes seven bytes in a message.
    const BITS: u32 = 49;

    /// The set of these files.
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(BTreeSet::from_iter(names.map(|it| Self::hash(it, Self::BITS))).into_iter().collect())
    }

    /// Whether it is so large that it has [a record of its own](crate::record::JobKey::FileNames).
    pub fn is_stored_apart(&self) -> bool {
        self.0.len() > Self::MOST
    }

    /// Whether the record of a job's progress leaves this field out.
    pub(crate) fn is_left_out(names: &Option<Self>) -> bool {
        names.as_ref().is_none_or(Self::is_stored_apart)
    }

    /// Whether the file is in the set. For a set of 100,000, it is wrongly true for one other file in
    /// billions.
    pub fn contains(&self, name: &str) -> bool {
        let is_earlier = self.0.first().is_some_and(|&it| it < 1 << 32);
        self.0.binary_search(&Self::hash(name, if is_earlier { 32 } else { Self::BITS })).is_ok()
    }

    /// The size of its stored form.
    pub fn record_bytes(&self) -> u64 {
        16 * self.0.len() as u64
    }

    /// The top bit is always set, so that the length of a record does not depend on the names.
    fn hash(name: &str, bits: u32) -> u64 {
        let digest = Digest::of(name.as_bytes());
        let top = 1 << (bits - 1);
        top + u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer")) % top
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_added_file_is_taken_for_one_of_very_many() {
        let names = Vec::from_iter((0..400_000).map(|it| format!("part-{it}")));
        let (ours, added) = names.split_at(200_000);
        let set = FileNames::of(ours.iter().map(String::as_str));
        assert!(ours.iter().all(|it| set.contains(it)) && !added.iter().any(|it| set.contains(it)));
    }

    #[test]
    fn the_short_hashes_of_earlier_releases_are_still_found() {
        let hash = u32::from_le_bytes(*Digest::of(b"a").0.first_chunk().unwrap()) | 1 << 31;
        let set: FileNames = serde_json::from_str(&format!("[{hash}]")).unwrap();
        assert!(set.contains("a") && !set.contains("b"));
    }
}
