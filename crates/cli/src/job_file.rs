//! Reads a job file, which has the job options and the reading options in one flat TOML table.

use std::{collections::BTreeMap, fs, path::Path};

use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_sources::ReadOptions;
use rotamax_wire::PINNED_RECIPE;
use toml::{Spanned, Table, Value};

/// What a job file says.
#[derive(Default)]
pub struct JobFile {
    pub options: (Config, ReadOptions),
    /// Whether it has the key `recipe`.
    pub pins_recipe: bool,
}

/// Reads the file. An error names the line.
pub fn read(path: &Path) -> Result<JobFile> {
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
    let (mut job_keys, mut read_keys) = (Table::new(), Table::new());
    let mut options = (Config::default(), ReadOptions::default());
    for (key, value) in entries {
        let (offset, key) = (key.span().start, key.into_inner());
        let at_key = |error: toml::de::Error| match error.message() {
            unknown if unknown.starts_with("unknown field") => {
                at_byte(offset, &format!("{unknown}, `{}`", ReadOptions::KEYS.join("`, `")))
            }
            message => at_byte(offset, message),
        };
        if ReadOptions::KEYS.contains(&key.as_str()) {
            read_keys.insert(key, value);
            options.1 = read_keys.clone().try_into().map_err(at_key)?;
        } else {
            job_keys.insert(key, value);
            options.0 = job_keys.clone().try_into().map_err(at_key)?;
        }
    }
    Ok(JobFile { options, pins_recipe: job_keys.contains_key(PINNED_RECIPE) })
}
