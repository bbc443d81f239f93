//! The settings to try.

use std::str::FromStr;

use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_data::{Catalogue, ReadOptions};
use serde_json::{Map, Value};

const MOST_TRIALS: usize = 256;
/// The values of `C` that are tried by default, for rows of unit length.
const USUAL_C: [f64; 4] = [10.0, 20.0, 100.0, 300.0];
const USUAL_STEPS: [f64; 3] = [1.0, 2.0, 4.0];

/// One job option, and the values to try for it.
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
        if ReadOptions::KEYS.contains(&key.as_str()) {
            return Err(format!(
                "{key} changes how the data is read; run tune once for each value"
            ));
        }
        let value = |word: &str| match word {
            "default" => to_map(&Config::default()).remove(&key).unwrap_or_default(),
            _ => serde_json::from_str(word).unwrap_or_else(|_| word.into()),
        };
        Ok(Self { values: values.split(',').map(str::trim).map(value).collect(), key })
    }
}

/// One combination of settings.
#[derive(Clone)]
pub struct Trial {
    settings: Map<String, Value>,
    config: Config,
}

impl Trial {
    fn new(base: &Config, settings: Map<String, Value>) -> Result<Self> {
        let mut keys = to_map(base);
        keys.extend(settings.clone());
        let config: Result<Config> = serde_json::from_value(keys.into()).map_err(Error::bad_input);
        let config = config.and_then(|config| config.validate().map(|()| config));
        Ok(Self { settings, config: config.map_err(|error| error.at("--try"))? })
    }

    /// The whole configuration of its job.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The options that it sets, by their keys in a job file.
    pub fn settings(&self) -> &Map<String, Value> {
        &self.settings
    }

    /// The settings in a few words, such as `C=30 epochs=5`.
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

/// All the trials of a sweep.
pub enum Grid {
    /// Every combination of the user's values. The last option changes fastest.
    Chosen(Vec<Trial>),
    /// The configuration as it was given, and then changes of `C` alone and of `step` alone.
    Usual(Config),
}

impl Grid {
    /// `base` is the configuration from the job file and the flags, and `in_file` that from the job
    /// file alone. Like any flag, `--try` overrides the file, but it may not contradict a flag.
    pub fn new(base: Config, in_file: &Config, axes: &[Axis]) -> Result<Self> {
        if axes.is_empty() {
            if base.c.is_some() && base.step.is_some() {
                return Err(Error::bad_input("C and step are both fixed; say what to --try"));
            }
            return Ok(Self::Usual(base));
        }
        let (given, in_file) = (to_map(&base), to_map(in_file));
        let mut combinations = vec![Map::new()];
        for Axis { key, values } in axes {
            if given.get(key) != in_file.get(key) || combinations[0].contains_key(key) {
                return Err(Error::bad_input(format!("{key} is given twice")));
            }
            if combinations.len() * values.len() > MOST_TRIALS {
                return Err(Error::bad_input(format!("--try allows {MOST_TRIALS} combinations")));
            }
            let with_each_value = |so_far: &Map<String, Value>| {
                let with = |value: &Value| {
                    so_far.clone().into_iter().chain([(key.clone(), value.clone())])
                };
                Vec::from_iter(values.iter().map(|value| Map::from_iter(with(value))))
            };
            combinations = combinations.iter().flat_map(with_each_value).collect();
        }
        let trials = combinations.into_iter().map(|settings| Trial::new(&base, settings));
        trials.collect::<Result<_>>().map(Self::Chosen)
    }

    /// The first of the trials, which is known before the data has been read.
    pub fn first(&self) -> Trial {
        match self {
            Self::Chosen(trials) => trials[0].clone(),
            Self::Usual(base) => Trial { settings: Map::new(), config: base.clone() },
        }
    }

    /// The usual values of `C` depend on the scale of the data, which the catalogue has.
    pub fn trials(&self, catalogue: &Catalogue) -> Result<Vec<Trial>> {
        let base = match self {
            Self::Chosen(trials) => return Ok(trials.clone()),
            Self::Usual(base) => base,
        };
        let to_two_digits = |number: f64| format!("{number:.1e}").parse().unwrap_or(number);
        let scaled = USUAL_C.map(|c| ("C", to_two_digits(c / catalogue.stats().typical_norm)));
        let changes = scaled.into_iter().filter(|_| base.c.is_none());
        let steps = USUAL_STEPS.map(|step| ("step", step));
        let changes = changes.chain(steps.into_iter().filter(|_| base.step.is_none()));
        let trial = |(key, value): (&str, f64)| {
            Trial::new(base, Map::from_iter([(key.into(), value.into())]))
        };
        [Ok(self.first())].into_iter().chain(changes.map(trial)).collect()
    }
}

fn to_map(config: &Config) -> Map<String, Value> {
    let Ok(Value::Object(keys)) = serde_json::to_value(config) else {
        unreachable!("a configuration is a JSON object")
    };
    keys
}
