//! Reads back the numbers that JSON cannot hold.
//!
//! `serde_json` writes a number that is not finite as `null`, and then refuses to read that as a
//! number. So a stored figure that a computation can overflow names one of these functions in its
//! `#[serde(deserialize_with)]`, and comes back as infinity.

use serde::{Deserialize, Deserializer};

/// Reads one number.
pub fn one<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    if !from.is_human_readable() {
        return f64::deserialize(from);
    }
    Ok(Option::deserialize(from)?.unwrap_or(f64::INFINITY))
}

/// Reads a list of numbers.
pub fn list<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
    #[derive(Deserialize)]
    struct Number(#[serde(deserialize_with = "one")] f64);
    Ok(Vec::deserialize(from)?.into_iter().map(|Number(number)| number).collect())
}
