//! What a job was asked to do, in a form that is short enough to list for every job.

use std::collections::BTreeMap;

use rotamax_algorithm::Config;
use rotamax_base::Error;
use rotamax_data::{Piece, ReadOptions};
use rotamax_model::Metrics;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::{Object, Source, Submission};

/// These keep a description under 1 KB, so that the list of all jobs fits in one message.
const LONGEST_TEXT_BYTES: usize = 100;
const OPTION_VALUES_BYTES: usize = 300;
const MOST_SOURCES: usize = 2;

/// How a job's last epoch does on the held-out rows that were submitted with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Validation {
    /// The rows are scored once the job is done.
    Pending,
    /// What `evaluate` would say.
    Done(Metrics),
    /// The rows could not be scored. The model is not affected.
    Failed(Error),
}

/// An option's value. It is any JSON value in JSON, and the text of that in a message between nodes.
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
        let mut room = OPTION_VALUES_BYTES;
        let shorten =
            |(key, value): (String, Value)| match room.checked_sub(value.to_string().len()) {
                Some(rest) => {
                    room = rest;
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

/// The end of a long path says more than its start.
fn shortened(path: &str) -> String {
    match path.ceil_char_boundary(path.len().saturating_sub(LONGEST_TEXT_BYTES)) {
        0 => path.to_owned(),
        start => format!("...{}", &path[start..]),
    }
}
