//! Small helpers that the other modules share. They know nothing about rows or formats.

pub(crate) mod bytes;
pub(crate) mod file_name;
pub(crate) mod message;
pub(crate) mod names;
pub(crate) mod panics;
