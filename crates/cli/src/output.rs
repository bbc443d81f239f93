//! Prints results and writes result files.
//!
//! All of stdout goes through this module. `println!` would panic when `| head` closes the pipe,
//! and dying of SIGPIPE instead would let any peer kill a node by closing a socket.

use std::{
    fmt::Display,
    fs::{File, Metadata},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use rotamax_base::{Error, Result, address::in_bucket, guard, text_table};
use rotamax_features::UnseenValues;
use rotamax_model::{Scorer, check_outside_data};
use rotamax_sources::bucket::Key;
use rotamax_transport::ConnectionFile;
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

    /// Fails if writing `output` would change the data, the connection file, or anything that rotamax keeps.
    pub fn check_output(
        &self,
        output: &Path,
        data: &[PathBuf],
        models: &[&dyn Scorer],
    ) -> Result<()> {
        check_outside_data(output, data)?;
        let mut inputs =
            Vec::from_iter(models.iter().filter_map(|it| it.path().map(Path::to_owned)));
        inputs.extend(self.cluster.iter().map(|path| match path.is_dir() {
            true => path.join(ConnectionFile::NAME),
            false => path.clone(),
        }));
        guard::check_not_input(output, &inputs)
            .and_then(|()| rotamax_model::check_output_place(output))
    }
}

/// Has `write` fill a new file, which then replaces the one that `path` is or links to. What cannot
/// be replaced, such as a device, is written to directly. Call [`Global::check_output`] first.
pub fn replace_file<T>(path: &Path, write: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    if let Some(address) = in_bucket(path) {
        return rotamax_sources::transfers::replace(&Key::new(address)?, write);
    }
    let target = guard::follow_links(path)?;
    let opened = match target.symlink_metadata() {
        // It is a file that the shell has opened, perhaps with `>>`.
        Ok(about) if about.is_symlink() => File::options().append(true).open(target),
        Ok(about) if !about.is_file() => File::create(target),
        Ok(about) if path.is_symlink() && !can_rename_onto(&target, &about) => File::create(target),
        _ => return guard::replace_file(&target, write),
    };
    write(&opened.map_err(|error| Error::from(error).at(path.display()))?)
}

/// Fails if `path` is in a store that [`replace_file`] could not write to.
pub fn check_store(path: &Path) -> Result<()> {
    in_bucket(path).map_or(Ok(()), |address| Key::new(address)?.check_output())
}

/// Returns false if the file's folder cannot be written, or the file is mounted from elsewhere.
fn can_rename_onto(file: &Path, about: &Metadata) -> bool {
    let trial = tempfile::tempfile_in(file.parent().unwrap_or(file)).and_then(|it| it.metadata());
    trial.is_ok_and(|trial| trial.dev() == about.dev())
}

/// Prints each warning on stderr.
pub fn warn(warnings: impl Iterator<Item = impl Display>) {
    warnings.for_each(|warning| drop(writeln!(io::stderr(), "warning: {warning}")));
}

/// Prints one warning.
pub fn warn_of(warning: &str) {
    warn([warning].into_iter());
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
