//! Tells files that are gone from files whose volume is not mounted.
//!
//! A mount point without its volume is an empty folder. A folder from which files were deleted usually has others.

use std::{fs, path::Path};

use rotamax_base::Error;

use super::access::FileAccess;

pub(super) const UNMOUNTED: &str =
    "; the nearest folder is empty, so its volume may not be mounted";

/// Adds to the `error` about one of these missing `paths` that it may be [unmounted](is_unmounted), if so it is.
pub fn note_if_unmounted(mut error: Error, paths: &[impl AsRef<str>], access: FileAccess) -> Error {
    let entries_of = |folder: &Path| fs::read_dir(&*access(folder.to_str()?).ok()?).ok();
    let is_under_empty_folder = |path: &str| {
        let mut folders = Path::new(path).ancestors().filter(|it| it.is_absolute());
        folders.find_map(entries_of).is_some_and(|mut entries| entries.next().is_none())
    };
    if paths.iter().any(|it| is_under_empty_folder(it.as_ref())) {
        error.message += UNMOUNTED;
    }
    error
}

/// Whether the error is about files that may come back with their volume.
pub fn is_unmounted(error: &Error) -> bool {
    error.message.ends_with(UNMOUNTED)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::any_file;

    #[test]
    fn only_an_empty_folder_may_be_a_mount_point() {
        let folder = tempfile::tempdir().unwrap();
        let paths = [format!("{}/week/train", folder.path().display())];
        let check =
            || is_unmounted(&note_if_unmounted(Error::bad_input("gone"), &paths, &any_file));
        assert!(check());
        fs::write(folder.path().join("other"), "").unwrap();
        assert!(!check());
    }
}
