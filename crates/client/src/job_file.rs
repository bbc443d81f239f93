//! Reads a job file, which has the job options and the reading options in one flat TOML table.
//!
//! The command and Python both read it here. Their own options override its keys, but add to its two tables,
//! `label_weights` and `text_features`.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_sources::ReadOptions;
use rotamax_wire::PINNED_RECIPE;
use serde::Deserialize;
use toml::{Spanned, Table, Value};

/// The keys that name files or models, which are read only if no option overrides them.
const PATH_KEYS: [&str; 2] = ["earlier_label_map", "features_from"];
/// The keys that `--features-from` overrides.
const TERM_KEYS: [&str; 5] = ["ngrams", "char_ngrams", "text_features", "terms", "join_text"];

/// What a job file says.
#[derive(Default)]
pub struct JobFile {
    /// The job options.
    pub config: Config,
    /// The files and models that its reading options name.
    pub paths: JobPaths,
    /// Whether it has the key `recipe`.
    pub pins_recipe: bool,
    keys: Table,
}

/// The reading options of a job file that are paths.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct JobPaths {
    /// The file of a label map. The key may have the map itself instead.
    pub label_map: Option<PathBuf>,
    /// See `--earlier-label-map`.
    pub earlier_label_map: Vec<PathBuf>,
    /// See `--features-from`.
    pub features_from: Option<PathBuf>,
}

fn is_path(key: &str, value: &Value) -> bool {
    PATH_KEYS.contains(&key) || (key == "label_map" && value.is_str())
}

impl JobFile {
    /// Returns the keys that hold, given whether the caller names a model to take the features from.
    pub fn keys(&self, has_features_from: bool) -> Table {
        let mut keys = self.keys.clone();
        keys.retain(|key, _| !(has_features_from && TERM_KEYS.contains(&key)));
        keys
    }

    /// Returns the reading options among those [`Self::keys`], but for its [`Self::paths`].
    pub fn reading(&self, has_features_from: bool) -> ReadOptions {
        let mut keys = self.keys(has_features_from);
        keys.retain(|key, value| ReadOptions::KEYS.contains(&key) && !is_path(key, value));
        keys.try_into().expect("each key was checked when the file was read")
    }

    /// Reads the file. An error names the line.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(|e| Error::bad_input(e).at(path.display()))?;
        let at_byte = |offset: usize, message: &str| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            Error::bad_input(message).at(format_args!("{}:{line}", path.display()))
        };
        let entries: BTreeMap<Spanned<String>, Value> = toml::from_str(&text)
            .map_err(|error| at_byte(error.span().map_or(0, |span| span.start), error.message()))?;
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(key, _)| key.span().start);

        // The keys are added one at a time, so that the first one to cause an error is known.
        let [mut job_keys, mut read_keys, mut path_keys] = <[Table; 3]>::default();
        let mut file = Self::default();
        for (key, value) in entries {
            let (offset, key) = (key.span().start, key.into_inner());
            let at_key = |error: toml::de::Error| match error.message() {
                unknown if unknown.starts_with("unknown field") => at_byte(
                    offset,
                    &format!(
                        "{unknown}, `{}`",
                        [&ReadOptions::KEYS[..], &PATH_KEYS].concat().join("`, `")
                    ),
                ),
                message => at_byte(offset, message),
            };
            file.keys.insert(key.clone(), value.clone());
            if is_path(&key, &value) {
                let is_one_of_a_list = key == PATH_KEYS[0] && value.is_str();
                path_keys
                    .insert(key, if is_one_of_a_list { Value::Array(vec![value]) } else { value });
                file.paths = path_keys.clone().try_into().map_err(at_key)?;
            } else if ReadOptions::KEYS.contains(&key.as_str()) {
                read_keys.insert(key, value);
                read_keys.clone().try_into::<ReadOptions>().map_err(at_key)?;
            } else {
                job_keys.insert(key, value);
                file.config = job_keys.clone().try_into().map_err(at_key)?;
            }
        }
        Ok(Self { pins_recipe: job_keys.contains_key(PINNED_RECIPE), ..file })
    }
}
