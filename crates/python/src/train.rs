//! Training on this machine, by the same path as `rotamax train`.

use std::{num::NonZero, path::PathBuf, sync::OnceLock};

use pyo3::prelude::*;
use rotamax_algorithm::Config;
use rotamax_base::{Error, Result};
use rotamax_client::JobFile;
use rotamax_ingest::Bounds;
use rotamax_local::{Event, Machine, Options};
use rotamax_sources::{ReadOptions, standard_label};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{data::TrainingData, from_json, task::Task, to_json};

const BOUNDS: [&str; 3] = ["rows", "features", "classes"];
/// Reading options that the package works out for itself, and that no error offers to the user.
const SET_BY_PACKAGE: [&str; 3] = ["had_numbered_columns", "matrix_width", "numbered_table"];

/// The keyword that lists earlier label maps. It is no reading option, but adds to one.
const EARLIER_MAPS: &str = "earlier_label_map";
/// The same for the keyword that names a model whose terms the texts get.
const FEATURES_FROM: &str = "features_from";

/// Returns [`JobFile::keys`], as JSON.
#[pyfunction]
pub fn read_job_file(path: PathBuf, has_features_from: bool) -> PyResult<String> {
    JobFile::read(&path).map(|it| to_json(&it.keys(has_features_from))).map_err(crate::exception)
}

/// Writes keywords as a job file.
#[pyfunction]
pub fn job_file_text(json: &str) -> PyResult<String> {
    let text = || toml::to_string(&from_json::<toml::Table>(json)?).map_err(Error::bad_input);
    text().map_err(crate::exception)
}

/// Splits Python's one set of keywords into the job's options, the reading options and the declared
/// bounds.
pub fn parse_options(json: &str) -> Result<(Config, ReadOptions, Bounds)> {
    let mut keys: Map<String, Value> = from_json(json)?;
    let maps: Option<Vec<rotamax_model::EarlierMap>> =
        from_json(&to_json(&keys.remove(EARLIER_MAPS)))?;
    let earlier_model: Option<PathBuf> = from_json(&to_json(&keys.remove(FEATURES_FROM)))?;
    let (read, config): (Map<_, _>, Map<_, _>) = keys
        .into_iter()
        .partition(|(key, _)| ReadOptions::KEYS.iter().chain(&SET_BY_PACKAGE).any(|it| it == key));
    let (bounds, config): (Map<_, _>, Map<_, _>) =
        config.into_iter().partition(|(key, _)| BOUNDS.contains(&key.as_str()));
    let mut config: Config =
        from_json(&to_json(&config)).map_err(|error| match &error.message {
            unknown if unknown.starts_with("unknown field") => Error::bad_input(format!(
                "{unknown}, `{}`",
                [&ReadOptions::KEYS[..], &BOUNDS, &[EARLIER_MAPS, FEATURES_FROM]]
                    .concat()
                    .join("`, `")
            )),
            _ => error,
        })?;
    config.calibration_group = config.calibration_group.as_deref().map(standard_label);
    let mut read: ReadOptions = from_json(&to_json(&read))?;
    rotamax_model::EarlierMaps::read(maps.unwrap_or_default())?.apply_to(&mut read)?;
    read.fix_label_names()?;
    earlier_model.map_or(Ok(()), |model| rotamax_model::take_terms_from(&model, &mut read))?;
    Ok((config, read, from_json(&to_json(&bounds))?))
}

/// The options of local training that do not come from the job's keywords.
#[derive(Deserialize)]
struct Place {
    out: PathBuf,
    warm_start: Option<PathBuf>,
    validation: Vec<PathBuf>,
    threads: usize,
    memory: Option<String>,
}

/// Trains a model, and returns the report as JSON.
#[pyfunction]
pub fn train(
    py: Python,
    data: TrainingData,
    options: &str,
    place: &str,
    on_progress: Option<Py<PyAny>>,
) -> PyResult<String> {
    let source = data.source()?;
    Task::run(py, 1, on_progress.as_ref(), |task| {
        let (config, read, bounds) = parse_options(options)?;
        let Place { out, warm_start, validation, threads, memory } = from_json(place)?;
        let memory_bytes = crate::model::parse_size(memory)?.map(|size| size.0);
        let machine = Machine { threads: NonZero::new(threads), memory_bytes, kernel: None };
        let options = Options {
            read,
            bounds,
            machine,
            out: Some(out),
            warm_start,
            validation,
            ..Options::default()
        };
        let epochs = OnceLock::new();
        let progress = |event: Event| {
            show(task, event, &epochs);
            task.carry_on()
        };
        let report = rotamax_local::train(source, &config, &options, &progress)?;
        Ok(to_json(&report))
    })
}

fn show(task: &Task, event: Event, epochs: &OnceLock<u32>) {
    let total = f64::from(epochs.get().copied().unwrap_or(1));
    match event {
        Event::Ingest(step, share) => task.report("reading", (step as u8 as f64 + share) / 3.0),
        Event::Started { epochs: planned, .. } => drop(epochs.set(planned)),
        Event::Tiles { epoch, share } => {
            task.report("training", (f64::from(epoch - 1) + share) / total)
        }
        Event::Epoch(report) => task.report("training", f64::from(report.epoch) / total),
    }
}
