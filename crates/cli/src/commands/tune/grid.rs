//! Works out the settings that a sweep tries.

use std::str::FromStr;

use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_sources::{ReadOptions, TextFeatures};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};

const MOST_TRIALS: usize = 256;
/// The values of `C` that are tried by default, for rows of unit length.
const USUAL_C: [f64; 4] = [10.0, 20.0, 100.0, 300.0];
const USUAL_STEPS: [f64; 3] = [1.0, 2.0, 4.0];
/// The reading options that can be tried. The data is read again for each combination of them.
const FEATURE_KEYS: [&str; 7] =
    ["ngrams", "char_ngrams", "text_features", "terms", "join_text", "min_count", "max_features"];

/// One option, and the values to try for it.
#[derive(Clone)]
pub struct Axis {
    key: String,
    values: Vec<Value>,
}

impl FromStr for Axis {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, values) = text.split_once('=').ok_or("write it like C=3,30,300")?;
        let key = if key == "c" { "C".to_owned() } else { key.replace('-', "_") };
        if ReadOptions::KEYS.contains(&key.as_str()) && !is_feature_key(&key) {
            return Err(format!("{key} changes what data is read; run tune once for each value"));
        }
        let value = |word: &str| match word {
            "default" => to_map(&Config::default()).remove(&key).unwrap_or_default(),
            _ if ["char_ngrams", "text_features", "join_text"].contains(&&*key) => word.into(),
            _ => serde_json::from_str(word).unwrap_or_else(|_| word.into()),
        };
        Ok(Self { values: values.split(',').map(str::trim).map(value).collect(), key })
    }
}

/// The options of a job: those that decide its training, and those for reading its data.
pub type JobOptions = (Config, ReadOptions);

/// One combination of settings.
#[derive(Clone)]
pub struct Trial {
    settings: Map<String, Value>,
    config: Config,
    read: ReadOptions,
}

impl Trial {
    fn new((config, read): &JobOptions, settings: Map<String, Value>) -> Result<Self> {
        let (mut features, job): (Map<_, _>, Map<_, _>) =
            settings.clone().into_iter().partition(|(key, _)| is_feature_key(key));
        if has_no_characters(&features) {
            features.insert("char_ngrams".into(), Value::Null);
            // With neither option, the features would be the default ones.
            features.entry("ngrams").or_insert(read.ngrams.unwrap_or(1).into());
        }
        let changed = || {
            spell_out_columns(&mut features, read)?;
            // JSON has no pairs that undo a merge, because no model stores them.
            let read =
                ReadOptions { label_map: read.label_map.clone(), ..with_keys(read, features)? };
            let config = with_keys(config, job)?;
            config.validate().and(read.validate()).map(|()| Self { settings, config, read })
        };
        changed().map_err(|error| error.at("--try"))
    }

    /// Returns a trial with the same settings, whose job's configuration has been changed.
    pub fn with_config(&self, change: impl FnOnce(&mut Config)) -> Self {
        let mut trial = self.clone();
        change(&mut trial.config);
        trial
    }

    /// Returns the whole configuration of the trial's job.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Returns the options with which the trial reads the data.
    pub fn read(&self) -> &ReadOptions {
        &self.read
    }

    /// Returns the options that the trial sets, by their keys in a job file.
    pub fn settings(&self) -> &Map<String, Value> {
        &self.settings
    }

    /// Describes the settings in a few words, such as `C=30 epochs=5`.
    pub fn describe(&self) -> String {
        let show = |(key, value): (&String, &Value)| match value {
            Value::Null => format!("{key}=default"),
            Value::String(word) => format!("{key}={word}"),
            other => format!("{key}={}", other.to_string().trim_end_matches(".0")),
        };
        let words = Vec::from_iter(self.settings.iter().map(show));
        if words.is_empty() { "defaults".to_owned() } else { words.join(" ") }
    }
}

/// Trials that read the data with the same options, and so can share one data set.
pub enum Grid {
    /// Every combination of the user's values. The last option changes fastest, and features slowest.
    Chosen(Vec<Trial>),
    /// The configuration as it was given, and then changes of `C` alone and of `step` alone.
    Usual(Box<JobOptions>),
}

impl Grid {
    /// Returns all the trials of a sweep, as one grid for each choice of features.
    ///
    /// `base` has the options from the job file and the flags, and `in_file` those from the job
    /// file alone. Like any flag, `--try` overrides the file, but it may not contradict a flag.
    pub fn all(base: JobOptions, in_file: &JobOptions, axes: &[Axis]) -> Result<Vec<Self>> {
        if axes.is_empty() {
            if base.0.c.is_some() && base.0.step.is_some() {
                return Err(Error::bad_input("C and step are both fixed; say what to --try"));
            }
            return Ok(vec![Self::Usual(base.into())]);
        }
        let all_keys = |(config, read): &JobOptions| {
            Map::from_iter(to_map(config).into_iter().chain(to_map(read)))
        };
        let (given, in_file) = (all_keys(&base), all_keys(in_file));
        let mut combinations = vec![Map::new()];
        let mut axes = axes.to_vec();
        axes.sort_by_key(|axis| !is_feature_key(&axis.key));
        for Axis { key, values } in &axes {
            if given.get(key) != in_file.get(key) || combinations[0].contains_key(key) {
                return Err(Error::bad_input(format!("{key} is given twice")));
            }
            if combinations.len() * values.len() > MOST_TRIALS {
                return Err(Error::bad_input(format!(
                    "--try allows at most {MOST_TRIALS} combinations"
                )));
            }
            let with_each_value = |so_far: &Map<String, Value>| {
                let with = |value: &Value| {
                    so_far.clone().into_iter().chain([(key.clone(), value.clone())])
                };
                Vec::from_iter(values.iter().map(|value| Map::from_iter(with(value))))
            };
            combinations = combinations.iter().flat_map(with_each_value).collect();
        }
        let has_features = |settings: &Map<String, Value>| {
            settings.get("ngrams") != Some(&0.into()) || !has_no_characters(settings)
        };
        // If no combination has any features, they are kept, so that `Trial::new` reports the
        // error.
        if combinations.iter().any(has_features) {
            combinations.retain(has_features);
        }
        let trials = combinations.into_iter().map(|settings| Trial::new(&base, settings));
        let trials = trials.collect::<Result<Vec<_>>>()?;
        Ok(trials.chunk_by(|a, b| a.read == b.read).map(|it| Self::Chosen(it.to_vec())).collect())
    }

    /// Returns the number of trials.
    pub fn len(&self) -> usize {
        match self {
            Self::Chosen(trials) => trials.len(),
            Self::Usual(base) => 1 + usual_changes(&base.0, 1.0).count(),
        }
    }

    /// Returns the first trial, which is known before the data has been read.
    pub fn first(&self) -> Trial {
        match self {
            Self::Chosen(trials) => trials[0].clone(),
            Self::Usual(base) => {
                Trial { settings: Map::new(), config: base.0.clone(), read: base.1.clone() }
            }
        }
    }

    /// Returns all the trials. It needs the catalogue, because the usual values of `C` depend on
    /// the scale of the data.
    pub fn trials(&self, catalogue: &Catalogue) -> Result<Vec<Trial>> {
        let base = match self {
            Self::Chosen(trials) => return Ok(trials.clone()),
            Self::Usual(base) => base,
        };
        let changes = usual_changes(&base.0, catalogue.stats().typical_norm);
        let trial = |(key, value): (&str, f64)| {
            Trial::new(base, Map::from_iter([(key.into(), value.into())]))
        };
        [Ok(self.first())].into_iter().chain(changes.map(trial)).collect()
    }
}

/// The values that are tried by default, for the options that `base` leaves open.
fn usual_changes(base: &Config, typical_norm: f64) -> impl Iterator<Item = (&'static str, f64)> {
    let to_two_digits = |number: f64| format!("{number:.1e}").parse().unwrap_or(number);
    let scaled = USUAL_C.map(|c| ("C", to_two_digits(c / typical_norm)));
    let steps = USUAL_STEPS.map(|step| ("step", step));
    let changes = scaled.into_iter().filter(|_| base.c.is_none());
    changes.chain(steps.into_iter().filter(|_| base.step.is_none()))
}

/// Turns `title+notes` of `join_text`, and `title=words:2+chars:2-4` of `text_features`, into what a job file has. A
/// comma would end the value, so a plus stands for it.
fn spell_out_columns(features: &mut Map<String, Value>, read: &ReadOptions) -> Result<()> {
    if let Some(value) = features.get_mut("join_text") {
        let names = value.as_str().filter(|&it| it != "none");
        *value = names.into_iter().flat_map(|it| it.split('+')).collect();
    }
    if let Some(value) = features.get_mut("text_features") {
        let mut all = to_map(&read.text_features);
        if let Some(text) = value.as_str() {
            let malformed = || {
                Error::bad_input("write it like text-features=title=words:1,title=words:2+chars:3")
            };
            let (name, own) = text.rsplit_once('=').ok_or_else(malformed)?;
            let own: TextFeatures = own.replace('+', ",").parse().map_err(Error::bad_input)?;
            all.insert(name.into(), serde_json::to_value(own).expect("they are plain data"));
        }
        *value = all.into();
    }
    Ok(())
}

fn is_feature_key(key: &str) -> bool {
    FEATURE_KEYS.contains(&key)
}

fn has_no_characters(settings: &Map<String, Value>) -> bool {
    settings.get("char_ngrams").is_some_and(|value| value == "none")
}

/// Returns `options` with the values of these keys of a job file replaced.
fn with_keys<T: Serialize + DeserializeOwned>(options: &T, keys: Map<String, Value>) -> Result<T> {
    let mut all = to_map(options);
    all.extend(keys);
    serde_json::from_value(all.into()).map_err(Error::bad_input)
}

fn to_map(options: &impl Serialize) -> Map<String, Value> {
    let Ok(Value::Object(keys)) = serde_json::to_value(options) else {
        unreachable!("options are a JSON object")
    };
    keys
}
