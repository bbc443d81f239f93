//! The cells of a row's vector columns. They are not cut into terms: their numbers stay together,
//! beside the row's keys and values.

use bytemuck::cast_slice;
use rotamax_base::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::support::message::excerpt;

/// The most numbers in one vector. It is twice the length of the widest common embeddings.
pub const LONGEST_VECTOR: usize = 8192;

/// How programs write a missing vector in a text file. Case does not matter.
const MISSING_VECTORS: [&str; 8] = ["", "na", "n/a", "<na>", "nan", "null", "none", "\\n"];

/// One row's vectors, in the order of their columns.
#[derive(Clone, Debug, Default)]
pub struct Vectors {
    /// The vectors end to end. All numbers are finite.
    numbers: Vec<f32>,
    /// The length and the hash of each vector. A missing one has length 0.
    columns: Vec<(usize, u64)>,
}

impl Vectors {
    /// Forgets the vectors, and keeps their memory.
    #[inline]
    pub fn clear(&mut self) {
        self.numbers.clear();
        self.columns.clear();
    }

    /// Adds the next column's vector, which is missing if it is empty. If the column's `length` is
    /// known, a vector of any other is refused.
    #[inline]
    pub fn push(&mut self, vector: &[f32], length: Option<u32>) -> Result<()> {
        if let Some(length) = length.filter(|&it| ![0, it as usize].contains(&vector.len())) {
            return Err(other_vector_length(vector.len(), length as usize));
        }
        check_vector_length(vector.len())?;
        // This fold does not stop early, so that it compiles to vector code.
        if !vector.iter().fold(true, |all, number| all & number.is_finite()) {
            let place = vector.iter().position(|it| !it.is_finite()).expect("there is one");
            return Err(Error::bad_input(format!(
                "the vector has {} at index {place}; its numbers must be finite as 32-bit floats",
                vector[place]
            )));
        }
        let start = self.numbers.len();
        // Adding zero turns -0 into 0.
        self.numbers.extend(vector.iter().map(|number| number + 0.0));
        self.columns.push((vector.len(), xxh3_64(cast_slice(&self.numbers[start..]))));
        Ok(())
    }

    /// Each column's vector, which is empty if it is missing, with a hash of it.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[f32], u64)> {
        let mut rest = &self.numbers[..];
        let mut take = move |length| rest.split_off(..length).expect("the lengths add up");
        self.columns.iter().map(move |&(length, hash)| (take(length), hash))
    }

    /// The numbers of all the vectors that are not missing, end to end.
    #[inline]
    pub fn numbers(&self) -> &[f32] {
        &self.numbers
    }

    /// Joins the vectors' hashes with that of the rest of their row. Without vector columns, that
    /// stays as it is.
    #[inline]
    pub fn hash_with(&self, rest: u64) -> u64 {
        self.columns.iter().fold(rest, |all, &(_, hash)| xxh3_64(cast_slice(&[all, hash])))
    }
}

/// The error for a vector whose column has vectors of another length.
pub fn other_vector_length(found: usize, usual: usize) -> Error {
    Error::bad_input(format!(
        "the vector has length {found}, but this column's vectors have length {usual}"
    ))
}

/// Refuses a vector that is too long. Call it before taking memory for one.
pub(crate) fn check_vector_length(length: usize) -> Result<()> {
    match length {
        ..=LONGEST_VECTOR => Ok(()),
        _ => Err(Error::bad_input(format!(
            "the vector has over {LONGEST_VECTOR} numbers; for a long sparse one, use --values-column"
        ))),
    }
}

/// Overwrites `vector` with the numbers of a JSON array, or with none if the text says that it is
/// missing. Each is read as a 64-bit float first, so that it is what Parquet's double would give.
pub fn parse_vector(text: &[u8], vector: &mut Vec<f32>) -> Result<()> {
    vector.clear();
    let text = text.trim_ascii();
    let malformed = |at: &[u8]| {
        Error::bad_input(format!(
            "expected a JSON array of numbers, such as [0.5, -1.25], but found {}",
            excerpt(at)
        ))
    };
    let [b'[', inside @ .., b']'] = text else {
        let is_missing = MISSING_VECTORS.iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()));
        return if is_missing { Ok(()) } else { Err(malformed(text)) };
    };
    let mut rest = inside.trim_ascii();
    while !rest.is_empty() {
        let (number, bytes) =
            fast_float2::parse_partial::<f64, _>(rest).map_err(|_| malformed(rest))?;
        vector.push(number as f32);
        check_vector_length(vector.len())?;
        rest = match rest[bytes..].trim_ascii_start() {
            [] => &[],
            [b',', more @ ..] if !more.is_empty() => more.trim_ascii_start(),
            _ => return Err(malformed(rest)),
        };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<Vec<f32>> {
        let mut vector = vec![9.0];
        parse_vector(text.as_bytes(), &mut vector).ok().map(|()| vector)
    }

    #[test]
    fn only_a_json_array_of_numbers_or_a_missing_value_is_a_vector() {
        assert_eq!(parse(" [ 1,-2.5e-1 ,\n3 ] "), Some(vec![1.0, -0.25, 3.0]));
        for missing in ["", "[]", "[ ]", "NULL", "nan"] {
            assert_eq!(parse(missing), Some(vec![]));
        }
        for bad in ["1", "1,2", "[1 2]", "[1,]", "[,1]", "[1, null]", "[[1]]", "[1, ..., 2]", "[1"]
        {
            assert_eq!(parse(bad), None, "{bad}");
        }
    }
}
