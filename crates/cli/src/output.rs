//! Results go to stdout through here. `println!` would panic when `| head` closes the pipe, and
//! dying of SIGPIPE instead would let any peer kill a node by closing a socket.

use std::{
    fmt::Display,
    io::{self, Write},
};

use rotamax_base::{Error, Result};
use serde::Serialize;

use crate::Global;

impl Global {
    /// Prints a command's result: `value` under `--json`, otherwise what `text` makes of it.
    pub fn report<T: Serialize, D: Display>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> D,
    ) -> Result<()> {
        if self.json {
            print_line(serde_json::to_string_pretty(value).expect("results have string keys"))
        } else {
            print_line(text(value).to_string().trim_end())
        }
    }
}

fn print_line(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => reader_left(),
        _ => Error::from(error).at("stdout"),
    })
}

/// Unwinds a command whose output nobody reads any more. It is not reported.
pub fn reader_left() -> Error {
    Error::cancelled("stdout was closed")
}
