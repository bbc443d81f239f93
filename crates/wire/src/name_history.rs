//! What a cluster and its archive record so that a job's name keeps its meaning when the job is gone.
//!
//! A model's folder says whose it is, but not which cluster trained it, nor whether its job was
//! deleted or has only expired. A [`Note`] says that. It is an empty file, so one listing reads them all:
//!
//! ```text
//! ARCHIVE/.rotamax-clusters     the clusters that have used the archive, in the order of their arrival
//! ARCHIVE/NAME/MODEL/
//! ARCHIVE/NAME/.history/MODEL+CLUSTER+ERA+ERA_ID+ARRIVAL+CLUSTERS[+DELETING_ERA_ID]
//! ```

use std::{collections::VecDeque, fmt};

use serde::{Deserialize, Serialize};

use crate::{
    JobId,
    archive::{ArchivedModel, ChosenArchive},
};

/// The file that lists the clusters' identities, one on each line.
pub const CLUSTERS: &str = rotamax_model::ARCHIVE_CLUSTERS;
/// The folder of a name's notes.
pub const NOTES: &str = ".history";

/// A stretch of a cluster's life in which no job's number is used twice. Each recovery begins one,
/// because it may have restored a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// How many came before it.
    pub number: u64,
    /// Tells apart two clusters that were restored from one backup. It is 0 for the first era.
    pub id: u64,
}

/// The part of the cluster's record from which names are resolved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NameRecord {
    /// Each era after the first, with the number of its first job.
    pub eras: Vec<(JobId, Era)>,
    /// The deletions that the archive has not been told of yet, oldest first.
    pub unnoted_deletions: VecDeque<NewNote>,
    /// The jobs below this number may have been archived without a note, by release 0.6.0 or earlier.
    pub unnoted_below: JobId,
}

impl NameRecord {
    /// Whether there is nothing to store.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Begins an era, in which the first job will be `next_job`.
    pub fn begin_era(&mut self, next_job: JobId, id: u64) {
        self.eras.push((next_job, Era { number: self.present_era().number + 1, id }));
    }

    /// The era in which a job was submitted.
    pub fn era_of(&self, job: JobId) -> Era {
        self.eras.iter().rfind(|(first, _)| *first <= job).map_or(Era::default(), |it| it.1)
    }

    /// The era of the next job.
    pub fn present_era(&self) -> Era {
        self.era_of(JobId::MAX)
    }

    /// Whether the cluster has lived through the era with this id.
    pub fn has_era(&self, id: u64) -> bool {
        id == 0 || self.eras.iter().any(|(_, era)| era.id == id)
    }
}

/// What the leader knows of a note that is to be written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewNote {
    /// The name of the model's job.
    pub name: String,
    /// The model's folder.
    pub model: ArchivedModel,
    /// The number of the era in which the job was submitted, and the id of the present one. So what a restored
    /// copy of a cluster archives is not taken for the cluster's own, even if the job is from before the backup.
    pub era: Era,
    /// The id of the era in which a user deleted the job, if one has.
    pub deleted_in: Option<u64>,
}

/// Add the cluster to the archive's list, unless it is there, and write these notes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteNotes {
    /// The archive.
    pub archive: ChosenArchive,
    /// The cluster's identity.
    pub cluster: u64,
    /// The notes.
    pub notes: Vec<NewNote>,
}

/// What the name of a note's file says. A model may have several notes, and none is ever removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    /// The model's folder.
    pub model: ArchivedModel,
    /// The identity of the cluster that trained it.
    pub cluster: u64,
    /// See [`NewNote::era`].
    pub era: Era,
    /// How many clusters had come to the archive before that one.
    pub arrival: u64,
    /// How many had come when the note was written.
    pub clusters: u64,
    /// See [`NewNote::deleted_in`].
    pub deleted_in: Option<u64>,
}

impl Note {
    /// Returns `None` for any other name.
    pub fn parse(name: &str) -> Option<Self> {
        let (model, numbers) = name.split_once('+')?;
        let numbers = numbers.split('+').map(|it| u64::from_str_radix(it, 16).ok());
        let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
        let (&[cluster, number, id, arrival, clusters], rest) = numbers.split_first_chunk()?;
        let (model, deleted_in) = (ArchivedModel::parse(model)?, rest.first().copied());
        Some(Self { model, cluster, era: Era { number, id }, arrival, clusters, deleted_in })
    }
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.model.fmt(f)?;
        let numbers = [self.cluster, self.era.number, self.era.id, self.arrival, self.clusters];
        numbers.iter().chain(&self.deleted_in).try_for_each(|number| write!(f, "+{number:x}"))
    }
}

/// Asks for all that the cluster knows of a name, at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetName {
    /// A name that jobs may have.
    pub name: String,
}

/// The reply to [`GetName`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NameView {
    /// The cluster's identity.
    pub cluster: u64,
    /// Its record, with only the deletions of this name.
    pub record: NameRecord,
    /// Whether the last attempt to write notes has failed.
    pub notes_fail: bool,
    /// Its archive, if it has one.
    pub archive: Option<ChosenArchive>,
    /// The archives whose models that one may still lack.
    pub former_archives: Vec<ChosenArchive>,
    /// When the cluster was last recovered, in the form of [`ArchivedModel::time`], if that is known.
    pub recovered_at: Option<String>,
    /// The jobs that have the name, oldest first.
    pub jobs: Vec<NamedJob>,
    /// Those that have expired, as far back as the audit events go.
    pub expiries: Vec<Expiry>,
}

/// A job that has expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expiry {
    /// Its number.
    pub job: JobId,
    /// Its owner.
    pub user: String,
    /// What its event says of it.
    pub left: Left,
}

/// What a job left when it expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Left {
    /// It had not finished.
    NoModel,
    /// It was done, and its model was in no archive.
    LostModel,
    /// It was done, and its model was archived.
    Archived,
    /// The event is from before release 0.13.0, and does not say. Since 0.8.0 that has meant an archived model.
    PerhapsArchived,
}

/// What is needed of a job to find it by its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedJob {
    /// Its number.
    pub job: JobId,
    /// Its owner.
    pub user: String,
    /// Whether it is done. A damaged job may be, and so counts as done.
    pub is_done: bool,
    /// See [`crate::record::Progress::expired_namesake`].
    pub expired_namesake: Option<JobId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_read_as_it_was_written() {
        let model = "20270108T124528Z-ann-job7-0123456789ab";
        for name in [format!("{model}+ff01+0+0+2+3"), format!("{model}+ff01+1+9c+0+1+9c")] {
            assert_eq!(Note::parse(&name).unwrap().to_string(), name);
            assert_eq!(ArchivedModel::parse(&name), None);
        }
        assert_eq!(Note::parse(&format!("{model}+ff01+0")), None);
    }
}
