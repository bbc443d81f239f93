//! Lists and opens the files of a data set, whether they are local files, pipes or objects in S3.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::Path,
};

use rotamax_base::{Error, Result};

use crate::read::s3;

pub type Stream<'a> = Box<dyn Read + Send + 'a>;

const STDIN: &str = "-";
/// Folders nested deeper than this are taken for a loop of symbolic links.
const DEEPEST: usize = 32;

/// A file's name and size. Pipes have no size, and can be read only once.
pub type Entry = (String, Option<u64>);

/// Lists the file at `name`, or the files under it, in no particular order.
pub fn list(name: &str) -> Result<Vec<Entry>> {
    if name == STDIN {
        return Ok(vec![(name.to_owned(), None)]);
    }
    if s3::is_address(name) {
        return s3::list(name);
    }
    let mut entries = Vec::new();
    walk(Path::new(name), 0, &mut entries)?;
    Ok(entries)
}

fn walk(path: &Path, depth: usize, entries: &mut Vec<Entry>) -> Result<()> {
    let unreadable = |error| unreadable(path.display(), error);
    let metadata = fs::metadata(path).map_err(unreadable)?;
    if !metadata.is_dir() {
        entries.push((name_of(path)?, metadata.is_file().then_some(metadata.len())));
        return Ok(());
    }
    if depth == DEEPEST {
        return Err(Error::bad_input(format!(
            "the folders are nested {DEEPEST} deep, so symbolic links probably form a loop"
        ))
        .at(path.display()));
    }
    for child in fs::read_dir(path).map_err(unreadable)? {
        let child = child.map_err(unreadable)?;
        if !is_bookkeeping(&child.file_name().to_string_lossy()) {
            walk(&child.path(), depth + 1, entries)?;
        }
    }
    Ok(())
}

/// Whether the file is one that Spark, Hadoop or an editor leaves beside the data, such as
/// `_SUCCESS`, `.part-0.crc` or `.DS_Store`.
pub fn is_bookkeeping(file_name: &str) -> bool {
    file_name.starts_with(['.', '_'])
}

pub fn name_of(path: &Path) -> Result<String> {
    let name = path.to_str().map(str::to_owned);
    name.ok_or_else(|| {
        Error::bad_input("the name is not UTF-8; rename the file").at(path.display())
    })
}

/// Whether the file is a pipe or the standard input, which can be read only once.
pub fn is_pipe(name: &str) -> bool {
    name == STDIN || fs::metadata(name).is_ok_and(|metadata| !metadata.is_file())
}

/// Opens the file's bytes from `start` to its end.
pub fn open(name: &str, start: u64) -> Result<Stream<'static>> {
    if name == STDIN {
        return Ok(Box::new(io::stdin()));
    }
    if s3::is_address(name) {
        return Ok(Box::new(s3::Object::open(name)?.stream_from(start)));
    }
    let mut file = open_file(name)?;
    if start > 0 {
        file.seek(SeekFrom::Start(start)).map_err(|error| unreadable(name, error))?;
    }
    Ok(Box::new(file))
}

pub fn open_file(name: &str) -> Result<File> {
    File::open(name).map_err(|error| unreadable(name, error))
}

fn unreadable(name: impl std::fmt::Display, error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::NotFound => Error::bad_input("no such file or folder"),
        io::ErrorKind::PermissionDenied => Error::bad_input("permission denied"),
        _ => error.into(),
    }
    .at(name)
}

/// The error for a file that ends before a piece of it does.
pub fn shortened() -> io::Error {
    io::Error::other("the file has become shorter since it was listed")
}
