//! What a job was asked to do: in full, and in a form that is short enough to list for every job.

use std::collections::BTreeMap;

use rotamax_algorithm::Config;
use rotamax_features::ReadingNeeds;
use rotamax_ingest::Bounds;
use rotamax_sources::{Piece, ReadOptions};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::{JobId, Object, Priority};

/// The option by which a user names the only recipe that may train a job.
pub const PINNED_RECIPE: &str = "recipe";

/// This limit and the next two keep a job's description under 1 KB, so that the list of all jobs
/// fits in one message.
const LONGEST_TEXT_BYTES: usize = 100;
const OPTION_VALUES_BYTES: usize = 300;
const MOST_SOURCES: usize = 2;

/// An option's value, which can be any JSON value. In a binary message it is sent as JSON text,
/// because postcard cannot decode a value whose type it is not told.
#[derive(Clone, Debug, PartialEq)]
pub struct OptionValue(pub Value);

impl Serialize for OptionValue {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { self.0.serialize(to) } else { self.0.to_string().serialize(to) }
    }
}

impl<'de> Deserialize<'de> for OptionValue {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Value::deserialize(from).map(Self);
        }
        String::deserialize(from)?.parse().map(Self).map_err(serde::de::Error::custom)
    }
}

impl Submission {
    /// Every object that the client must have uploaded.
    pub fn uploads(&self) -> impl Iterator<Item = &Object> {
        let parent = self.uploaded_parent.iter().flat_map(|parent| parent.objects());
        self.pieces().map(|(_, object)| object).chain(parent)
    }

    /// The uploaded pieces of the data and of the held-out rows.
    pub fn pieces(&self) -> impl Iterator<Item = &(Piece, Object)> {
        let data = match &self.source {
            Source::Uploaded(pieces) => &pieces[..],
            _ => &[],
        };
        data.iter().chain(&self.validation)
    }

    /// The options for training and reading that differ from their defaults, by their keys in a
    /// job file. A value that is too long to list is `...`.
    pub fn chosen_options(&self) -> BTreeMap<String, OptionValue> {
        let training = differences(&self.config, &Config::default());
        let reading = differences(&self.options, &ReadOptions::default());
        let mut capacity = OPTION_VALUES_BYTES;
        let shorten =
            |(key, value): (String, Value)| match capacity.checked_sub(value.to_string().len()) {
                Some(rest) => {
                    capacity = rest;
                    (key, OptionValue(value))
                }
                None => (key, OptionValue("...".into())),
            };
        training.chain(reading).map(shorten).collect()
    }

    /// The first few files or folders of the data, and how many more there are.
    pub fn source_names(&self) -> Vec<String> {
        let mut names: Vec<&str> = match &self.source {
            Source::Uploaded(pieces) => pieces.iter().map(|(piece, _)| &*piece.name).collect(),
            Source::Shared(paths) | Source::Local { paths, .. } => {
                paths.iter().map(String::as_str).collect()
            }
            Source::SameAs(job) => return vec![format!("the data of job {job}")],
        };
        names.dedup();
        let more = names.len().saturating_sub(MOST_SOURCES);
        let first = names.into_iter().take(MOST_SOURCES).map(shortened);
        first.chain((more > 0).then(|| format!("and {more} more"))).collect()
    }
}

fn differences<T: Serialize>(
    chosen: &T,
    defaults: &T,
) -> impl Iterator<Item = (String, Value)> + use<T> {
    let [Ok(Value::Object(chosen)), Ok(defaults)] = [chosen, defaults].map(serde_json::to_value)
    else {
        unreachable!("options are a JSON object")
    };
    chosen.into_iter().filter(move |(key, value)| defaults[key] != *value)
}

/// Shortens a long path to its end, which says more than its start.
fn shortened(path: &str) -> String {
    match path.ceil_char_boundary(path.len().saturating_sub(LONGEST_TEXT_BYTES)) {
        0 => path.to_owned(),
        start => format!("...{}", &path[start..]),
    }
}

/// Everything that a user has asked for in one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// A number that the client chooses. Of a user's jobs with one key, all but the newest have failed.
    pub key: u64,
    /// A random number that is the same in every retry of one request. If a retry arrives after its
    /// job has been deleted, this tells it apart from a new submission with the same key. It also
    /// names the submission's upload.
    pub nonce: u64,
    /// The job's owner. Only an admin may name someone other than themselves.
    pub user: String,
    /// A name by which users can refer to the job. It need not be unique.
    pub name: Option<String>,
    /// The job's priority in the queue.
    #[serde(default)]
    pub priority: Priority,
    /// The training options. Together with the data, they decide the model's bits.
    pub config: Config,
    /// Where the data is.
    pub source: Source,
    /// The files that the job must read, if its client has listed those of [`Source::Shared`] itself.
    #[serde(default)]
    pub pinned_files: Option<Box<crate::PinnedFiles>>,
    /// Where the client read the pieces of [`Source::Uploaded`].
    #[serde(default)]
    pub uploaded_from: Vec<rotamax_sources::DataSource>,
    /// How to read the data.
    pub options: ReadOptions,
    /// In a warm start, the names of the `options` that were given and not inherited. Any job may also
    /// have [`PINNED_RECIPE`] here.
    #[serde(default)]
    pub given_options: Vec<String>,
    /// The limits on the data's size that the user has declared. The job is refused if data of that
    /// size would not fit, and fails if its data exceeds them.
    #[serde(default)]
    pub bounds: Bounds,
    /// How many nodes hold each slice in memory. If it is `None`, the planner chooses.
    pub replicas_per_slice: Option<u32>,
    /// How many copies of each object are saved on disk.
    pub replicas: u8,
    /// Whether to keep every epoch's weights, and not only the latest.
    pub keep_epochs: bool,
    /// If it is set, disk is reserved for a model of this size, and the job fails if its model is
    /// larger.
    #[serde(default)]
    pub max_model_bytes: Option<u64>,
    /// For a warm start, the job that has the model whose fingerprint is `config.parent`.
    pub parent: Option<JobId>,
    /// For a warm start from a folder, in place of `parent`: that model's objects, which the client
    /// has uploaded. The leader moves it to the job's parent record.
    #[serde(default)]
    pub uploaded_parent: Option<crate::record::ParentRecord>,
    /// Held-out rows to score the finished model on, uploaded as those of [`Source::Uploaded`] are.
    #[serde(default, with = "rotamax_sources::shared_columns")]
    pub validation: Vec<(Piece, Object)>,
    /// The memory that reading those rows takes, as the client has measured it.
    #[serde(default)]
    pub validation_needs: ReadingNeeds,
    /// Their format, as the user gave it. With [`Source::SameAs`], `options` become the earlier job's,
    /// whose format says nothing about these rows.
    #[serde(default)]
    pub validation_format: rotamax_sources::Format,
}

/// Where a job's data comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// Pieces that the client has uploaded under `Pin::Upload(nonce)`, in order.
    Uploaded(#[serde(with = "rotamax_sources::shared_columns")] Vec<(Piece, Object)>),
    /// Paths that every node can read.
    Shared(Vec<String>),
    /// Files that are spread over the nodes' own disks, so that each node can read only some.
    Local {
        /// The paths under which each node looks.
        paths: Vec<String>,
        /// How many files there are in all. The job fails if the nodes have more or fewer.
        parts: u32,
    },
    /// The data set that another job has stored.
    SameAs(JobId),
}

impl Source {
    /// The paths that the nodes read. There are none if the data came in another way.
    pub fn paths(&self) -> &[String] {
        match self {
            Self::Shared(paths) | Self::Local { paths, .. } => paths,
            Self::Uploaded(_) | Self::SameAs(_) => &[],
        }
    }
}
