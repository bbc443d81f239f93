//! Reads a vector column: a list of numbers, or the three columns that hold Spark's vectors.

use rotamax_base::{Error, Result};

use super::column::Column;
use crate::{
    read::bad_rows::ReadError,
    row::{cell::Cell, vectors::check_vector_length},
};

/// The columns that store one vector column. `T` is a column's index in the schema, or its reader.
pub(super) struct VectorColumn<T> {
    pub name: String,
    pub values: T,
    /// The size and the indices of Spark's vectors. Both are null in a dense one.
    pub sparse: Option<[T; 2]>,
}

impl VectorColumn<usize> {
    pub fn open<T>(&self, open: impl Fn(usize) -> Result<T>) -> Result<VectorColumn<T>> {
        let sparse = match self.sparse {
            Some([size, indices]) => Some([open(size)?, open(indices)?]),
            None => None,
        };
        Ok(VectorColumn { name: self.name.clone(), values: open(self.values)?, sparse })
    }
}

impl<T> VectorColumn<T> {
    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.sparse.iter_mut().flatten().chain([&mut self.values])
    }
}

impl VectorColumn<Column> {
    /// Overwrites `vector` with the next row's, which is empty if it is missing.
    #[inline]
    pub fn next_vector(&mut self, vector: &mut Vec<f32>) -> Result<(), ReadError> {
        self.read(vector).map_err(|error| match error {
            ReadError::BadRow(error) => {
                ReadError::BadRow(error.at(format_args!("column `{}`", self.name)))
            }
            fatal => fatal,
        })
    }

    #[inline]
    fn read(&mut self, vector: &mut Vec<f32>) -> Result<(), ReadError> {
        self.values.next_vector(vector)?;
        let Some([size, indices]) = &mut self.sparse else { return Ok(()) };
        let bad_row = |problem: &str| Err(ReadError::BadRow(Error::bad_input(problem)));
        let (size, indices) = match (size.next_scalar()?, indices.next_row()?) {
            (_, None) => return Ok(()),
            (Cell::Integer(size @ 0..), Some(indices)) => (size as usize, indices),
            (_, Some(indices)) if indices.len() == 0 => return Ok(()),
            _ => return bad_row("a sparse vector has no size"),
        };
        check_vector_length(size).map_err(ReadError::BadRow)?;
        let (count, mut least) = (vector.len(), 0);
        if indices.len() != count {
            return bad_row("a sparse vector has different numbers of indices and values");
        }
        vector.resize(count + size, 0.0);
        for (place, index) in indices.enumerate() {
            match index {
                Cell::Integer(index) if (least..size as i128).contains(&index) => {
                    (vector[count + index as usize], least) = (vector[place], index + 1);
                }
                _ => {
                    return bad_row("a sparse vector's indices must ascend, from 0 up to its size");
                }
            }
        }
        vector.drain(..count);
        Ok(())
    }
}
