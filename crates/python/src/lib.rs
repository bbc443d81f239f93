//! The extension module `rotamax._native`. It only converts arguments and results: `python/rotamax`
//! prepares them, and the other crates do the work. Options and reports are passed as JSON, so that
//! their keys are defined in one place.

#![cfg(feature = "extension")]
#![warn(missing_docs)]

mod cluster;
mod data;
mod fork;
mod model;
mod reading;
mod scoring;
mod store;
mod task;
mod train;

use std::path::PathBuf;

use pyo3::prelude::*;
use rotamax_base::{ByteSize, Error, Result, address};
use serde::{Serialize, de::DeserializeOwned};

#[pymodule(name = "_native")]
fn native(module: &Bound<PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add("DEFAULT_SWITCH_ODDS", rotamax_model::DEFAULT_SWITCH_ODDS)?;
    module.add("JOB_READING_KEYS", rotamax_sources::ReadOptions::KEYS.to_vec())?;
    module.add_function(wrap_pyfunction!(train::train, module)?)?;
    module.add_function(wrap_pyfunction!(data::write_matrix, module)?)?;
    module.add_function(wrap_pyfunction!(train::read_job_file, module)?)?;
    module.add_function(wrap_pyfunction!(check_address, module)?)?;
    module.add_function(wrap_pyfunction!(plain_metadata_location, module)?)?;
    module.add_function(wrap_pyfunction!(check_output_place, module)?)?;
    module.add_function(wrap_pyfunction!(size_bytes, module)?)?;
    module.add_function(wrap_pyfunction!(standard_label, module)?)?;
    module.add_function(wrap_pyfunction!(period_text, module)?)?;
    module.add_function(wrap_pyfunction!(vector_text, module)?)?;
    module.add_function(wrap_pyfunction!(find_column, module)?)?;
    module.add_function(wrap_pyfunction!(read_label_map, module)?)?;
    module.add_function(wrap_pyfunction!(read_label_list, module)?)?;
    module.add_function(wrap_pyfunction!(names_to_exclude, module)?)?;
    module.add_function(wrap_pyfunction!(train::job_file_text, module)?)?;
    module.add_class::<cluster::Cluster>()?;
    module.add_class::<store::Store>()?;
    module.add_class::<model::Model>()
}

/// Fails if `name` is an address, unless it `may_be_in_bucket` and is. Returns whether it is.
#[pyfunction]
fn check_address(name: std::path::PathBuf, may_be_in_bucket: bool) -> PyResult<bool> {
    let checked = if may_be_in_bucket {
        address::check_supported(&name)
    } else {
        address::check_local(&name)
    };
    checked.map(|()| address::is_address(&name)).map_err(exception)
}

/// See [`rotamax_sources::plain_metadata_location`].
#[pyfunction]
fn plain_metadata_location(name: &str) -> &str {
    rotamax_sources::plain_metadata_location(name)
}

/// Fails if `path` is inside a model, or another folder that rotamax keeps.
#[pyfunction]
fn check_output_place(py: Python, path: PathBuf) -> PyResult<()> {
    task::on_path(py, &path, rotamax_model::check_output_place)
}

#[pyfunction]
fn read_label_list(py: Python, path: PathBuf) -> PyResult<Vec<String>> {
    task::on_path(py, &path, rotamax_sources::read_label_list)
}

#[pyfunction]
fn size_bytes(size: &str) -> PyResult<u64> {
    size.parse().map(|ByteSize(bytes)| bytes).map_err(exception)
}

#[pyfunction]
fn standard_label(label: &str) -> String {
    rotamax_sources::standard_label(label)
}

#[pyfunction]
fn period_text(metadata: &str, ordinal: i64) -> String {
    rotamax_sources::period_text(metadata, ordinal)
}

/// Spells the bytes of 32-bit floats as a JSON array. One that is not finite keeps its name, so that
/// the reader can say what is wrong with its row.
#[pyfunction]
fn vector_text(floats: &[u8]) -> String {
    let numbers = Vec::from_iter(floats.as_chunks().0.iter().map(|&it| f32::from_ne_bytes(it)));
    if numbers.iter().all(|it| it.is_finite()) { to_json(&numbers) } else { format!("{numbers:?}") }
}

/// Returns the pairs of a label map's file, as a JSON object.
#[pyfunction]
fn read_label_map(py: Python, path: PathBuf) -> PyResult<String> {
    let map = task::on_path(py, &path, rotamax_sources::read_label_map)?;
    Ok(to_json(&map.lines()))
}

/// Returns the names that excluded labels have in the model at `path`, if that is a store's.
#[pyfunction]
fn names_to_exclude(
    py: Python,
    path: PathBuf,
    labels: Vec<String>,
    separator: Option<&str>,
) -> PyResult<Vec<String>> {
    task::on_path(py, &path, |path| rotamax_model::names_to_exclude_at(path, labels, separator))
}

#[pyfunction]
fn find_column(names: Vec<String>, name: &str, wanted: Vec<String>) -> PyResult<Option<usize>> {
    rotamax_sources::find_column(names.iter().map(String::as_bytes), name, &wanted)
        .map_err(exception)
}

/// Converts an error to the exception class for its kind, from `rotamax.errors`.
fn exception(error: Error) -> PyErr {
    let error = error.for_user();
    Python::attach(|py| {
        let kind = serde_json::to_value(error.kind).expect("a kind is a string");
        let made = py
            .import("rotamax.errors")
            .and_then(|errors| errors.call_method1("_of_kind", (kind.as_str(), error.message)));
        made.map_or_else(|failure| failure, PyErr::from_value)
    })
}

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("reports have string keys")
}

/// Parses JSON by way of a `Value`, so that an error gives no line and column in a text that the
/// user never saw.
fn from_json<T: DeserializeOwned>(json: &str) -> Result<T> {
    serde_json::from_str(json).and_then(serde_json::from_value).map_err(Error::bad_input)
}
