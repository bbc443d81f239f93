//! Rows as Python passes them. Their arrays are read in place, without a copy.

use std::{fs::File, path::PathBuf};

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use rotamax_local::Source;
use rotamax_sources::CsrRows;

use crate::exception;

/// A sparse matrix with its labels, as `rotamax._data.Matrix` has it.
#[derive(FromPyObject)]
pub struct Matrix<'py> {
    row_starts: PyReadonlyArray1<'py, u64>,
    indices: PyReadonlyArray1<'py, u32>,
    values: PyReadonlyArray1<'py, f32>,
    labels: Vec<String>,
    row_labels: PyReadonlyArray1<'py, u32>,
    weights: Option<PyReadonlyArray1<'py, f32>>,
    index_names: Vec<String>,
}

impl Matrix<'_> {
    pub fn rows(&self) -> PyResult<CsrRows<'_>> {
        Ok(CsrRows {
            row_starts: self.row_starts.as_slice()?,
            indices: self.indices.as_slice()?,
            values: self.values.as_slice()?,
            labels: &self.labels,
            row_labels: self.row_labels.as_slice()?,
            weights: self.weights.as_ref().map(|weights| weights.as_slice()).transpose()?,
            index_names: &self.index_names,
        })
    }
}

/// Writes a matrix as a file that `evaluate` and `compare` can read.
#[pyfunction]
pub fn write_matrix(py: Python, matrix: Matrix, path: PathBuf) -> PyResult<()> {
    let rows = matrix.rows()?;
    py.detach(|| rows.write_to(File::create(path)?)).map_err(exception)
}

/// The training rows of a job: a matrix, or the paths of files.
#[derive(FromPyObject)]
pub enum TrainingData<'py> {
    Matrix(Matrix<'py>),
    Files(Vec<PathBuf>),
}

impl TrainingData<'_> {
    pub fn source(&self) -> PyResult<Source<'_>> {
        match self {
            Self::Matrix(matrix) => matrix.rows().map(Source::Rows),
            Self::Files(paths) => Ok(Source::Files(paths)),
        }
    }
}
