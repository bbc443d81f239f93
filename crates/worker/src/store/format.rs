//! The version of a node's folder, and the migration from earlier versions.
//!
//! The empty file `format.N` gives the version. A folder is migrated only when a leader of this
//! release has taken the node in. So a node that is refused can go back to the former program.
//!
//! Objects are named by their hashes, so no migration rewrites one. Each kind of object starts with
//! a version of its own, and its reader accepts the earlier ones.

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::Disk;
use rotamax_wire::versions::NODE_FOLDER;

use super::CLUSTER_FILE_PREFIX;

const FORMAT_FILE_PREFIX: &str = "format.";
/// Release 0.3.0 wrote this file beside `format.3`. Builds before it wrote `format.3` too, with
/// objects that would be misread.
const MARK_OF_RELEASE_0_3: &str = "revision.6";

/// Returns the version of a folder of objects that has these names, or `None` if the folder is new.
/// Fails if this build cannot use the folder.
pub fn check_folder_format(names: &[impl AsRef<str>]) -> Result<Option<u32>> {
    let names = || names.iter().map(AsRef::as_ref);
    // An interrupted migration leaves two format files.
    let latest =
        names().filter_map(|name| name.strip_prefix(FORMAT_FILE_PREFIX)?.parse().ok()).max();
    // Version 1 had a cluster file and no format file. Later ones write the format file first.
    let version = latest.or(names().any(|name| name.starts_with(CLUSTER_FILE_PREFIX)).then_some(1));
    let checked = match version {
        None => Ok(()),
        Some(3) if !names().any(|name| name == MARK_OF_RELEASE_0_3) => Err(Error::bad_input(
            "the folder is of a build from before release 0.3.0. Export the models with that build, \
             and start a new cluster in empty folders",
        )),
        Some(version) => NODE_FOLDER.check(version),
    };
    checked.map(|()| version).map_err(|error| error.at("cannot use the node's --dir"))
}

/// Brings a folder with these marks to the present version. It can be interrupted at any point, and run again.
///
/// The files of versions 3 to 11 are all still valid, so only the marks change. The new mark is
/// synced before any old one is removed.
pub(super) fn migrate_folder(disk: &dyn Disk, marks: &[String]) -> Result<()> {
    let present = format_file();
    disk.create()?.finish(&present, true)?;
    for old in marks.iter().filter(|&name| *name != present) {
        // An earlier attempt may have removed it.
        disk.remove(old)
            .or_else(|it| if it.kind == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
    }
    Ok(())
}

/// The name of the file that marks a folder of the present version.
pub(super) fn format_file() -> String {
    format!("{FORMAT_FILE_PREFIX}{}", NODE_FOLDER.number())
}

/// Whether this is the name of a file that marks some version.
pub(super) fn is_mark(name: &str) -> bool {
    name.starts_with(FORMAT_FILE_PREFIX) || name == MARK_OF_RELEASE_0_3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_that_a_migration_passes_through_is_accepted() {
        let version = |names: &[&str]| check_folder_format(names).unwrap();
        assert_eq!(version(&["cluster.7", "format.3", "revision.6"]), Some(3));
        for left in [&["format.3", "revision.6"][..], &["format.3"], &["revision.6"], &[]] {
            assert_eq!(version(&[left, &["cluster.7", "format.4"]].concat()), Some(4));
        }
    }

    #[test]
    fn a_folder_of_a_later_release_or_of_none_is_refused() {
        for (names, words) in [
            (&["format.4", "format.77"][..], "found version 77 of the node folder"),
            (&["format.3", "revision.5"], "before release 0.3.0"),
            (&["cluster.7"], "found version 1 of the node folder"),
        ] {
            let refusal = check_folder_format(names).unwrap_err();
            assert!(refusal.message.contains(words), "{refusal}");
        }
    }
}
