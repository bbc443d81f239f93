//! Counts the bytes of models that this process writes and checks, so that slow work can be told from work that hangs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns how many there have been since the process started.
pub fn bytes_moved() -> u64 {
    BYTES.load(Relaxed)
}

pub(super) fn note_moved(bytes: usize) {
    BYTES.fetch_add(bytes as u64, Relaxed);
}
