//! The files that a client has listed itself, and that its job must read as they then were.

use rotamax_base::{Digest, Error, Hasher, Result};
use rotamax_sources::{Part, Survey};
use serde::{Deserialize, Serialize};

use crate::{FileNames, FixedInput};

/// What a run has pinned. Files that come later are left out, and tables are read at these versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedFiles {
    input: FixedInput,
    /// It is `None` if they are too many for a submission. A file that is added then fails the job.
    names: Option<FileNames>,
    bytes: u64,
    /// A hash of each file's name, size and version.
    versions: Digest,
}

impl PinnedFiles {
    /// Describes a listing.
    pub fn of(parts: &[Part]) -> Self {
        let mut versions = Hasher::default();
        for part in parts {
            // The rest of a stamp is the inode and its time, which differ between machines' copies.
            let stamp = part.version.map(|it| it.stamp()[..2].concat());
            let facts = serde_json::json!([part.name, part.bytes, stamp, part.partition_values]);
            versions.update(facts.to_string().as_bytes());
        }
        let table_versions = FixedInput::table_versions_of(parts.iter());
        let names = FileNames::of(parts.iter().map(|part| &*part.name));
        Self {
            input: FixedInput { survey: Survey::of(parts), table_versions },
            names: Some(names).filter(|it| !it.is_stored_apart()),
            bytes: parts.iter().map(|part| part.bytes).sum(),
            versions: versions.finish(),
        }
    }

    /// Returns what a listing must look for.
    pub fn wanted(&self) -> (&FixedInput, Option<&FileNames>) {
        (&self.input, self.names.as_ref())
    }

    /// Fails unless `present` describes the same files.
    pub fn check_same(&self, present: &Self) -> Result<()> {
        let [then, now] = [self, present].map(|it| (it.input.survey.files, it.bytes));
        let how = match then == now {
            _ if self.versions == present.versions => return Ok(()),
            true => "a file has been rewritten or renamed".to_owned(),
            false => format!(
                "it had {} files of {} bytes, and has {} of {}",
                then.0, then.1, now.0, now.1
            ),
        };
        Err(Self::changed(how))
    }

    /// The error for files that are no longer as they were pinned.
    pub fn changed(how: impl std::fmt::Display) -> Error {
        Error::bad_input(format!("the data has changed since its run began: {how}"))
    }

    /// The error for files that are missing from a folder, and may come back with their volume.
    pub fn out_of_sight() -> Error {
        Error::inaccessible("no machine sees all the files of the run; a volume may not be mounted")
    }

    /// The size of its stored form.
    pub fn record_bytes(&self) -> u64 {
        128 + self.input.record_bytes() + self.names.as_ref().map_or(0, FileNames::record_bytes)
    }
}
