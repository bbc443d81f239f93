//! Tells addresses, such as `s3://bucket/key`, from local paths. An address that was taken for a
//! path would have a model saved in a local folder called `s3:`, and lost with the machine.

use std::path::Path;

use crate::{Error, Result};

/// A kind of store that has buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cloud {
    /// S3, and any store that speaks its protocol.
    S3,
    /// Google Cloud Storage.
    Google,
    /// Azure Blob Storage, whose buckets are called containers.
    Azure,
}

/// How the addresses in buckets start.
pub const SCHEMES: [(&str, Cloud); 5] = [
    ("s3://", Cloud::S3),
    ("s3a://", Cloud::S3),
    ("gs://", Cloud::Google),
    ("az://", Cloud::Azure),
    ("abfss://", Cloud::Azure),
];

/// The parts of an address in a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketAddress<'a> {
    /// Where the bucket is.
    pub cloud: Cloud,
    /// The address up to the key, without a slash at its end.
    pub top: &'a str,
    /// The bucket's name, without any `@account` that Azure has after it. It may be empty.
    pub bucket: &'a str,
    /// An object's key, or the start of some.
    pub key: &'a str,
}

impl<'a> BucketAddress<'a> {
    /// Returns `None` unless `name` starts with one of the [`SCHEMES`].
    pub fn parse(name: &'a str) -> Option<Self> {
        let (rest, cloud) = SCHEMES.iter().find_map(|it| Some((name.strip_prefix(it.0)?, it.1)))?;
        let (host, key) = rest.split_once('/').unwrap_or((rest, ""));
        let top = &name[..name.len() - rest.len() + host.len()];
        let with_account = host.split_once('@').filter(|_| cloud == Cloud::Azure);
        Some(Self { cloud, top, bucket: with_account.map_or(host, |it| it.0), key })
    }
}

/// Returns the one spelling of all the addresses that may be of the same place, for comparing them. Any other name is
/// returned as it is.
pub fn usual_spelling(name: &str) -> String {
    let Some(BucketAddress { cloud, bucket, key, .. }) = BucketAddress::parse(name) else {
        return name.to_owned();
    };
    let (scheme, _) = SCHEMES.iter().find(|it| it.1 == cloud).expect("each has a scheme");
    format!("{scheme}{bucket}/{key}")
}

/// Whether `name` is an address: whether its first part ends in a colon. That also holds for
/// `dbfs:/models`, and for the `s3:/bucket` that Python's `Path` makes of `s3://bucket`.
pub fn is_address(name: impl AsRef<Path>) -> bool {
    let bytes = name.as_ref().as_os_str().as_encoded_bytes();
    bytes.iter().position(|&byte| byte == b'/').is_some_and(|slash| bytes[..slash].ends_with(b":"))
}

/// Whether `name` is an address in a bucket, and not a local path.
pub fn is_in_bucket(name: &str) -> bool {
    BucketAddress::parse(name).is_some()
}

/// Returns `name` if it is an address in a bucket.
pub fn in_bucket(name: &Path) -> Option<&str> {
    name.to_str().filter(|name| is_in_bucket(name))
}

/// Fails if a file that must be local, such as a job file or a credential, is named by an address.
pub fn check_local(name: impl AsRef<Path>) -> Result<()> {
    refuse_address(
        name.as_ref(),
        "this is an address, but only data, models and results can be at one; use a local path",
    )
}

/// Fails if data, a model or a result is named by an address that is not in a bucket.
pub fn check_supported(name: impl AsRef<Path>) -> Result<()> {
    let name = name.as_ref();
    if in_bucket(name).is_some() {
        return Ok(());
    }
    refuse_address(
        name,
        "the only addresses that can be used start with exactly `s3://`, `s3a://`, `gs://`, `az://` or \
         `abfss://`; use one of those, or a local path",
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
    fn the_addresses_of_one_place_have_one_usual_spelling() {
        let abfss = "abfss://shop@acme.dfs.core.windows.net/a@b/c";
        let spelt = ["s3a://shop/a", "gs://shop", abfss, "rows/a"].map(usual_spelling);
        assert_eq!(spelt, ["s3://shop/a", "gs://shop/", "az://shop/a@b/c", "rows/a"]);
        assert_eq!(
            BucketAddress::parse(abfss).unwrap().top,
            &abfss[..abfss.len() - "/a@b/c".len()]
        );
    }

    #[test]
    fn any_scheme_makes_an_address() {
        for name in ["hdfs://b/k", "S3://b", "s3:/b/k", "s3n://b", "file:///tmp", "cache::s3://b"] {
            assert!(check_local(name).is_err() && check_supported(name).is_err(), "{name}");
        }
        assert!(check_local("s3://b/k").is_err() && check_supported("s3://b/k").is_ok());
        for name in ["", "-", "model", "./s3:/b", "/s3://b", "runs/12:/x", "12:30/model", "a:b"] {
            assert!(check_local(name).is_ok() && check_supported(name).is_ok(), "{name}");
        }
    }
}
