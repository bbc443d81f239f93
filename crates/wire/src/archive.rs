//! The names in an archive, where a model is at `ARCHIVE/NAME/TIME-USER-jobNUMBER-FINGERPRINT`.

use std::fmt;

use rotamax_base::Digest;
use serde::{Deserialize, Serialize};

use crate::JobId;

/// An archive's folder has this file, which a mount point lacks while nothing is mounted on it. Its text
/// tells one archive from another, and is never changed. Releases 0.4.0 to 0.6.0 left it empty.
pub const MARK: &str = ".rotamax-archive";
/// The folder of the jobs that have no name. No name gives it, because of its `@`.
pub const UNNAMED: &str = "@unnamed";
/// The folder of the warm starts' parents that are nowhere else in the archive. Each is called by its fingerprint.
pub const PARENTS: &str = "@parents";
/// A name is cut to this many bytes, so that it fits in a file's name.
const MOST_NAME_BYTES: usize = 100;

/// The archive that an admin has chosen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChosenArchive {
    /// Its folder or `s3://` address.
    pub address: String,
    /// The text of its [`MARK`]. A bucket has none. If the admin's machine could not see the folder, any
    /// mark is accepted.
    pub mark: Option<String>,
}

impl ChosenArchive {
    /// Whether a model at `address` is in this archive, and not in another one further down.
    pub fn has_place(&self, address: &str) -> bool {
        let rest = address.strip_prefix(self.address.trim_end_matches('/'));
        rest.is_some_and(|it| it.starts_with('/') && it.matches('/').count() == 2)
    }
}

/// An archive that the cluster has left, and whose models have yet to be copied to the present one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerArchive {
    /// See [`ChosenArchive::address`].
    pub address: String,
    /// See [`ChosenArchive::mark`].
    pub mark: Option<String>,
    /// Why the last step of its move has failed, if it has.
    pub error: Option<String>,
}

impl FormerArchive {
    /// The archive, as it was chosen.
    pub fn chosen(&self) -> ChosenArchive {
        ChosenArchive { address: self.address.clone(), mark: self.mark.clone() }
    }

    /// Whether it has this address.
    pub fn is_at(&self, address: &str) -> bool {
        self.address.trim_end_matches('/') == address.trim_end_matches('/')
    }
}

/// Take one step of copying a former archive to the present one. The reply has the *places* of some models,
/// which are their paths within an archive: `NAME/MODEL` or `@parents/FINGERPRINT`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveArchive {
    /// The archive that is copied, and is never changed.
    pub former: ChosenArchive,
    /// The present archive.
    pub archive: ChosenArchive,
    /// The cluster's identity.
    pub cluster: u64,
    /// What to do.
    pub step: MoveStep,
}

/// The steps of a [`MoveArchive`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MoveStep {
    /// Return the next [`PLACES_AT_ONCE`] places after this one, in order. The first such step has an empty
    /// place, and also copies the notes, so that no name passes to an older model during the move.
    List(String),
    /// Copy the model at this place unless it is whole in the present archive, and return the place. Return
    /// none if it has been removed from the former one.
    Copy(String),
    /// Check the model at this place in the present archive, as a second machine.
    Open(String),
}

/// See [`MoveStep::List`].
pub const PLACES_AT_ONCE: usize = 500;

/// What the name of a model's folder says. They are ordered by their times.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchivedModel {
    /// When its job was submitted, as in `20270108T124528Z`.
    pub time: String,
    /// The job's number in the cluster that trained it.
    pub job: JobId,
    /// The [`file_name`] of the job's owner.
    pub user: String,
    /// The start of the model's fingerprint.
    pub fingerprint: String,
}

impl ArchivedModel {
    /// Returns `None` for any other name, such as that of a folder which is being written.
    pub fn parse(name: &str) -> Option<Self> {
        let (time, rest) = name.split_once('-')?;
        let (rest, fingerprint) = rest.rsplit_once('-')?;
        let (user, job) = rest.rsplit_once("-job")?;
        let is_sound = time.len() == 16
            && time.ends_with('Z')
            && fingerprint.bytes().all(|it| it.is_ascii_hexdigit());
        let [time, user, fingerprint] = [time, user, fingerprint].map(str::to_owned);
        Some(Self { time, job: job.parse().ok().filter(|_| is_sound)?, user, fingerprint })
    }
}

impl fmt::Display for ArchivedModel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-job{}-{}", self.time, self.user, self.job, self.fingerprint)
    }
}

/// Returns a name as one part of a path or a key. A name that has to be changed for that gets its
/// hash after an `@`, so that two names never share a folder.
pub fn file_name(name: &str) -> String {
    let plain = |(at, it): (usize, char)| match it {
        '-' | '_' | '.' if at > 0 => it,
        _ if it.is_alphanumeric() => it,
        _ => '_',
    };
    let mut part = String::from_iter(name.char_indices().map(plain));
    part.truncate(part.floor_char_boundary(MOST_NAME_BYTES));
    if part == name { part } else { format!("{part}@{}", Digest::of(name.as_bytes()).short()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leaves_its_folder_or_shares_one() {
        assert_eq!(file_name("weekly-v1.2_größe"), "weekly-v1.2_größe");
        let (long, longer) = ("語".repeat(99), "語".repeat(100));
        let names = ["..", "../up", "a/b", "a b", "a_b", "a:b", UNNAMED, &long, &longer];
        let parts = std::collections::BTreeSet::from_iter(names.map(file_name));
        assert_eq!(parts.len(), names.len());
        for part in parts {
            assert!(!part.contains('/') && !part.starts_with(['.', '@']) && part.len() < 128);
        }
    }
}
