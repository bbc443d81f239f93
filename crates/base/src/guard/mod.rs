//! The guard that a command's outputs pass through, so that it destroys nothing of the user's.
//!
//! - An output never replaces an input: [`check_not_input`].
//! - A link is followed only if it is the output's own name, and no stranger made it:
//!   [`follow_links`].
//! - Unfinished work is in a file without a name ([`replace_file`]) or in a [`WorkFolder`], so
//!   clearing it away removes nothing else.
//! - An output is open to the same users as the one that it replaces: [`copy_access`].

mod file;
#[cfg(test)]
mod tests;
mod work_folder;

use std::{
    fmt::Display,
    fs::{self, Metadata},
    io,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

pub use self::{
    file::{copy_access, create_folders, is_planted, replace_file, sync_folders_above},
    work_folder::{Occupant, WorkFolder},
};
use crate::{
    Error, Result,
    address::{in_bucket, usual_spelling},
};

/// The kernel follows no more links than this either.
const MOST_LINKS: usize = 40;

/// Fails if writing `output` would change one of `inputs`: if it is that file or folder under any
/// name, or if either is inside the other. The input `-` is stdin.
pub fn check_not_input(output: &Path, inputs: &[impl AsRef<Path>]) -> Result<()> {
    if let Some(output) = in_bucket(output) {
        let mut inputs = inputs.iter().filter_map(|input| in_bucket(input.as_ref()));
        return inputs.try_for_each(|input| {
            check_other_address(&usual_spelling(output), &usual_spelling(input))
        });
    }
    let target = follow_links(output)?;
    let (own, around) = (identity(fs::metadata(&target)), identities_around(&target));
    for input in inputs.iter().map(AsRef::as_ref) {
        let theirs = identity(if input == "-" { stdin_metadata() } else { fs::metadata(input) });
        let relation = match (own, theirs) {
            (_, None) => continue,
            _ if own == theirs => "would replace the data in",
            (_, Some(theirs)) if around.contains(&theirs) => "is inside",
            (Some(own), _) if target.is_dir() && identities_around(input).contains(&own) => "holds",
            _ => continue,
        };
        let input = if input == "-" { Path::new("the standard input") } else { input }.display();
        return Err(being_read(output.display(), relation, input));
    }
    Ok(())
}

fn check_other_address(output: &str, input: &str) -> Result<()> {
    let [own, theirs] = [output, input].map(|it| format!("{}/", it.trim_end_matches('/')));
    let relation = match (own.starts_with(&theirs), theirs.starts_with(&own)) {
        (true, true) => "would replace the data in",
        (true, false) => "is inside",
        (false, true) => "holds",
        (false, false) => return Ok(()),
    };
    Err(being_read(output, relation, input))
}

fn being_read(output: impl Display, relation: &str, input: impl Display) -> Error {
    let problem = format!("it {relation} {input}, which is being read; name another output");
    Error::bad_input(problem).at(output)
}

/// The device and the inode of a file or a folder. A pipe or a device has nothing to lose.
fn identity(about: io::Result<Metadata>) -> Option<(u64, u64)> {
    about.ok().filter(|it| it.is_file() || it.is_dir()).map(|it| (it.dev(), it.ino()))
}

/// The identities of the folders that `path` is in, or will be in once it exists.
fn identities_around(path: &Path) -> Vec<(u64, u64)> {
    let path = std::path::absolute(path).unwrap_or_default();
    let real = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    real.ancestors().filter_map(|folder| identity(fs::metadata(folder))).collect()
}

fn stdin_metadata() -> io::Result<Metadata> {
    fs::File::from(io::stdin().as_fd().try_clone_to_owned()?).metadata()
}

/// Returns what an output's name finally stands for, which need not exist. It refuses a link that
/// belongs to another user, unless that is root, its folder's owner, or one of a group that shares
/// the folder. It stops at a link to an open file, which is where `/dev/stdout` leads.
pub fn follow_links(output: &Path) -> Result<PathBuf> {
    // This drops a final `/`, which would hide a link.
    let mut path = PathBuf::from_iter(output.components());
    for _ in 0..MOST_LINKS {
        let Some(link) = path.symlink_metadata().ok().filter(Metadata::is_symlink) else { break };
        let folder = file::folder_of(&path).canonicalize()?;
        if folder.starts_with("/proc") {
            break;
        }
        let target = folder.join(path.read_link()?);
        let around = folder.metadata()?;
        let is_a_colleagues = around.mode() & 0o022 == 0o020 && around.gid() == link.gid();
        if file::is_foreign(&link, &around) && !is_a_colleagues {
            let problem = format!(
                "it is another user's link to {}; name that if you mean it, or remove the link",
                target.display()
            );
            return Err(Error::bad_input(problem).at(path.display()));
        }
        path = PathBuf::from_iter(target.components());
    }
    Ok(path)
}
