//! Decides which files a process may read.

use std::path::Path;

use rotamax_base::Result;

/// A path that leads to a file or folder which has been checked, for as long as the value lives.
pub type CheckedPath = Box<dyn AsRef<Path> + Send + Sync>;

/// Decides whether a file, a folder or an S3 address may be read. What is then opened is the path
/// that it returns and not the name, which may meanwhile have come to mean another file.
pub type FileAccess<'a> = &'a (dyn Fn(&str) -> Result<CheckedPath> + Sync);

/// The [`FileAccess`] of a program that reads for its own user, and so may read whatever it can.
pub fn any_file(name: &str) -> Result<CheckedPath> {
    Ok(Box::new(name.to_owned()))
}
