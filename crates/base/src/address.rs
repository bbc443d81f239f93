//! Tells addresses, such as `s3://bucket/key`, from local paths. An address that was taken for a
//! path would have a model saved in a local folder called `s3:`, and lost with the machine.

use std::path::Path;

use crate::{Error, Result};

/// How the address of an object or a folder in S3 starts.
pub const S3: &str = "s3://";

/// Whether `name` is an address: whether its first part ends in a colon. That also holds for
/// `dbfs:/models`, and for the `s3:/bucket` that Python's `Path` makes of `s3://bucket`.
pub fn is_address(name: impl AsRef<Path>) -> bool {
    let bytes = name.as_ref().as_os_str().as_encoded_bytes();
    bytes.iter().position(|&byte| byte == b'/').is_some_and(|slash| bytes[..slash].ends_with(b":"))
}

/// Returns `name` if it is an address in S3.
pub fn in_s3(name: &Path) -> Option<&str> {
    name.to_str().filter(|name| name.starts_with(S3))
}

/// Fails if a file that must be local, such as a job file or a credential, is named by an address.
pub fn check_local(name: impl AsRef<Path>) -> Result<()> {
    refuse_address(
        name.as_ref(),
        "this is an address, but only data, models and results can be at one; use a local path",
    )
}

/// Fails if data, a model or a result is named by an address that is not in S3.
pub fn check_supported(name: impl AsRef<Path>) -> Result<()> {
    let name = name.as_ref();
    if in_s3(name).is_some() {
        return Ok(());
    }
    refuse_address(
        name,
        "the only addresses that can be used start with exactly `s3://`; use one of those, or a \
         local path",
    )
}

fn refuse_address(name: &Path, problem: &str) -> Result<()> {
    if !is_address(name) {
        return Ok(());
    }
    let problem = format!("{problem} (a local folder whose name ends in `:` needs `./` before it)");
    Err(Error::bad_input(problem).at(name.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_scheme_makes_an_address() {
        for name in ["gs://b/k", "S3://b", "s3:/b/k", "s3a://b", "file:///tmp", "cache::s3://b"] {
            assert!(check_local(name).is_err() && check_supported(name).is_err(), "{name}");
        }
        assert!(check_local("s3://b/k").is_err() && check_supported("s3://b/k").is_ok());
        for name in ["", "-", "model", "./s3:/b", "/s3://b", "runs/12:/x", "12:30/model", "a:b"] {
            assert!(check_local(name).is_ok() && check_supported(name).is_ok(), "{name}");
        }
    }
}
