//! Protects connections to a cluster from `os.fork()`.
//!
//! A forked child has a copy of its parent's memory and shares its sockets, but has none of the
//! threads that serve them. A call on such a connection would wait for ever. Closing it would remove
//! the sockets from the event queue that the parent still uses.

use std::process;

use rotamax_base::{Error, Result};

/// A value that only the process which made it may use or drop.
pub struct ProcessLocal<T> {
    process: u32,
    /// It is `None` only during `drop`.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    /// Ties `value` to this process.
    pub fn new(value: T) -> Self {
        Self { process: process::id(), value: Some(value) }
    }

    /// Returns the value in any process. Use it only to read fields that involve no thread or
    /// socket.
    pub fn fields(&self) -> &T {
        self.value.as_ref().expect("it is taken only when dropped")
    }

    /// Returns the value, or an error in a forked child. The Python classes connect again before
    /// they would get that error.
    pub fn get(&self) -> Result<&T> {
        self.value.as_ref().filter(|_| self.process == process::id()).ok_or_else(|| {
            Error::bad_input("this connection was opened before a fork; open it again in the child")
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
