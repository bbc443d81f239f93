//! The real [`Machine`], which says which paths a node may read and what resources it has used.

use std::{
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result};
use rotamax_transport::Link;
use rotamax_wire::JobId;
use rotamax_worker::Machine;

use crate::{crash, process};

const S3: &str = "s3://";

pub struct ThisMachine {
    pub roots: DataRoots,
    pub link: Arc<Link>,
}

impl Machine for ThisMachine {
    fn readable(&self, path: &str) -> Result<()> {
        self.roots.check(path)
    }

    fn cores(&self) -> u32 {
        std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
    }

    fn sent_bytes(&self) -> u64 {
        self.link.sent_bytes()
    }

    fn memory_bytes(&self) -> (u64, u64) {
        process::resident_bytes(std::process::id()).unwrap_or_default()
    }

    fn crashed_by(&self) -> Option<JobId> {
        crash::crashed_by()
    }
}

/// The folders and `s3://` prefixes under which a client can make a node read.
pub struct DataRoots {
    folders: Vec<PathBuf>,
    prefixes: Vec<String>,
}

impl DataRoots {
    pub fn new(roots: &[String]) -> Result<Self> {
        let (prefixes, folders): (Vec<_>, Vec<_>) = roots.iter().partition(|r| r.starts_with(S3));
        let resolve = |folder: &String| {
            let resolved = Path::new(folder).canonicalize();
            resolved.map_err(|error| Error::bad_input(error).at(format!("--data-root {folder}")))
        };
        Ok(Self {
            folders: folders.into_iter().map(resolve).collect::<Result<_>>()?,
            prefixes: prefixes.into_iter().map(|prefix| as_folder(prefix)).collect(),
        })
    }

    /// Fails unless `name` is under a root. The refusal is the same whether or not the path exists,
    /// so a client learns nothing about other files.
    fn check(&self, name: &str) -> Result<()> {
        let refusal = || {
            let advice = "not under this node's data roots; add a --data-root, or upload the files";
            Err(Error::bad_input(advice).at(name))
        };
        let path = Path::new(name);
        if name.starts_with(S3) {
            let inside = self.prefixes.iter().any(|prefix| as_folder(name).starts_with(prefix));
            return if inside && !climbs(path) { Ok(()) } else { refusal() };
        }
        match resolve(path) {
            Some(real) if self.folders.iter().any(|root| real.starts_with(root)) => {
                // A pipe or a device could hold a thread for ever.
                match real.metadata() {
                    Ok(found) if !found.is_file() && !found.is_dir() => {
                        Err(Error::bad_input("nodes read only files and folders").at(name))
                    }
                    _ => Ok(()),
                }
            }
            _ => refusal(),
        }
    }
}

/// Adds a final slash, so that the root `s3://data` does not cover the bucket `data-private`.
fn as_folder(name: &str) -> String {
    if name.ends_with('/') { name.to_owned() } else { format!("{name}/") }
}

fn climbs(path: &Path) -> bool {
    path.components().any(|component| component == Component::ParentDir)
}

/// Follows symbolic links as far as the path exists. It need not exist in full, because with
/// `--local-parts` a file is on only some nodes.
fn resolve(path: &Path) -> Option<PathBuf> {
    let path = Some(path).filter(|path| path.is_absolute())?;
    let (real, missing) = path
        .ancestors()
        .find_map(|known| Some((known.canonicalize().ok()?, path.strip_prefix(known).ok()?)))?;
    (!climbs(missing)).then(|| real.components().chain(missing.components()).collect())
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn nothing_outside_the_roots_can_be_named() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| format!("{}/{name}", scratch.path().display());
        for folder in ["data", "data-private"] {
            fs::create_dir(at(folder)).unwrap();
            fs::write(at(folder) + "/part", "").unwrap();
        }
        symlink(at("data-private"), at("data/escape")).unwrap();
        let roots = DataRoots::new(&[at("data"), "s3://bucket/in".into()]).unwrap();

        for name in [at("data"), at("data/part"), at("data/absent"), "s3://bucket/in/part".into()] {
            assert_eq!(roots.check(&name), Ok(()));
        }
        let outside = [
            "data-private/part",
            "data/../data-private/part",
            "data/absent/../../data-private/part",
            "data/escape/part",
            "data/escape/absent",
        ];
        let others = ["-", "s3://bucket/inner", "s3://bucket/in/../out", "s3://bucket"];
        for name in outside.map(at).into_iter().chain(others.map(String::from)) {
            assert!(roots.check(&name).is_err(), "{name}");
        }
        assert!(DataRoots::new(&["/".into()]).unwrap().check("/dev/zero").is_err());
    }
}
