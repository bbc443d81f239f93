//! Tells files that are gone from files whose volume is not mounted.
//!
//! A mount point without its volume is an empty folder. A folder from which files were deleted usually has others.

use std::{fs, path::Path};

use rotamax_base::{Error, ErrorKind};

use super::access::FileAccess;

const UNMOUNTED: &str = "; the nearest folder is empty, so its volume may not be mounted";

/// Gives the `error` about one of these missing `paths` the kind `Lapsed`, if its volume may not be mounted.
pub fn note_if_unmounted(mut error: Error, paths: &[impl AsRef<str>], access: FileAccess) -> Error {
    let entries_of = |folder: &Path| fs::read_dir(&*access(folder.to_str()?).ok()?).ok();
    let is_under_empty_folder = |path: &str| {
        let mut folders = Path::new(path).ancestors().filter(|it| it.is_absolute());
        folders.find_map(entries_of).is_some_and(|mut entries| entries.next().is_none())
    };
    if paths.iter().any(|it| is_under_empty_folder(it.as_ref())) {
        error.message += UNMOUNTED;
        error.kind = ErrorKind::Lapsed;
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::any_file;

    #[test]
    fn only_an_empty_folder_may_be_a_mount_point() {
        let folder = tempfile::tempdir().unwrap();
        let paths = [format!("{}/week/train", folder.path().display())];
        let check = || {
            note_if_unmounted(Error::inaccessible("gone"), &paths, &any_file).kind
                == ErrorKind::Lapsed
        };
        assert!(check());
        fs::write(folder.path().join("other"), "").unwrap();
        assert!(!check());
    }
}
