//! Prints results and writes result files.
//!
//! All of stdout goes through this module. `println!` would panic when `| head` closes the pipe,
//! and dying of SIGPIPE instead would let any peer kill a node by closing a socket.

use std::{
    fmt::Display,
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use rotamax_base::{Error, Result, text_table};
use rotamax_data::UnseenValues;
use serde::Serialize;

use crate::Global;

impl Global {
    /// Prints a command's result: `value` under `--json`, otherwise what `text` makes of it. It
    /// succeeds if nobody reads stdout any more, so that the command goes on to its exit status.
    pub fn report<T: Serialize, D: Display>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> D,
    ) -> Result<()> {
        let printed = if self.json {
            print_line(serde_json::to_string_pretty(value).expect("results have string keys"))
        } else {
            print_line(text(value).to_string().trim_end())
        };
        printed.or_else(|error| if error == reader_left() { Ok(()) } else { Err(error) })
    }
}

/// Has `write` fill a new file, and then renames that to `path`. So a failure leaves the old file,
/// and never half of the new one. A device or a symbolic link is written to directly.
pub fn replace_file<T>(path: &Path, write: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let at_path = |error: io::Error| Error::from(error).at(path.display());
    if path.is_symlink() || (path.exists() && !path.is_file()) {
        return write(&File::create(path).map_err(at_path)?);
    }
    let file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(path))
        .map_err(at_path)?;
    let result = write(file.as_file())?;
    file.as_file().sync_all().map_err(at_path)?;
    file.persist(path).map(|_| result).map_err(|failure| at_path(failure.error))
}

/// Prints each warning on stderr.
pub fn warn(warnings: impl Iterator<Item = impl Display>) {
    warnings.for_each(|warning| drop(writeln!(io::stderr(), "warning: {warning}")));
}

/// Returns a table of the share of each column's values that a model has never seen.
pub fn unseen_table(columns: &[UnseenValues]) -> String {
    let rows = columns.iter().map(|it| [it.column.clone(), it.to_string()]);
    text_table(["column", "values never seen"], &[], rows)
}

/// Writes a time in seconds since 1970 like `2027-01-04T18:30:00Z`.
pub fn utc_time(unix_seconds: u64) -> String {
    const END_OF_YEAR_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(END_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

fn print_line(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// Writes to stdout. Fails with [`reader_left`] if the pipe has been closed.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => reader_left(),
        _ => Error::from(error).at("stdout"),
    })
}

/// Returns the error that ends a command whose output nobody reads any more. It is not reported.
pub fn reader_left() -> Error {
    Error::cancelled("stdout was closed")
}
