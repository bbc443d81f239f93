//! Writes the log to stderr. A line that cannot be written is lost, and stops nothing.

use std::{
    io::{self, Write},
    sync::Mutex,
};

/// How long the log waits for the reader of a full pipe, before it starts to drop lines.
const PATIENCE_MS: i32 = 2000;

/// Writes to stderr, and neither fails nor waits for long.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static IS_STALLED: Mutex<bool> = Mutex::new(false);
        let mut is_stalled = IS_STALLED.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        // A pipe that has any room takes this many bytes without blocking.
        for piece in line.chunks(libc::PIPE_BUF) {
            *is_stalled = !stderr_has_room(if *is_stalled { 0 } else { PATIENCE_MS });
            if *is_stalled || io::stderr().write_all(piece).is_err() {
                break;
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns false if a write would still block after waiting for this long.
fn stderr_has_room(wait_ms: i32) -> bool {
    let mut stderr = libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
    // SAFETY: the pointer is to one `pollfd`, which outlives the call.
    unsafe { libc::poll(&mut stderr, 1, wait_ms) != 0 }
}
