//! Makes way for a model where only the remains of that same model can be, as in an archive.

use std::{fs, path::Path};

use rotamax_base::{ErrorKind, Result};

use super::{at, in_bucket::InBucket, staging::check_replaceable};

/// Lets a model be written to `path` although too little is left there to show that it was one.
///
/// Such a folder is renamed to `NAME.damagedN`, because it may also hold somebody's own files.
pub fn set_remains_aside(path: &Path) -> Result<()> {
    if let Some(bucket) = InBucket::at(path) {
        return bucket.remove_broken_pointer();
    }
    if check_replaceable(path).is_err_and(|it| it.kind == ErrorKind::BadInput) {
        let mut names = (1..u32::MAX).map(|it| path.with_added_extension(format!("damaged{it}")));
        let free = names.find(|it| it.symlink_metadata().is_err()).expect("no folder is so full");
        fs::rename(path, free).map_err(at(path))?;
    }
    Ok(())
}
