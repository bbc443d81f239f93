//! Counts this process's steps that may yet add files to a job's folder of answers.
//!
//! Stopping a step does not end a call that it has begun, so the folder is cleared only once none is left.

use std::{
    path::{Path, PathBuf},
    sync::Mutex,
};

static STEPS: Mutex<Vec<(PathBuf, u64)>> = Mutex::new(Vec::new());

/// One step, for as long as this value lives.
pub(super) struct InUse((PathBuf, u64));

impl InUse {
    pub fn new(folder: &str, tag: u64) -> Self {
        STEPS.lock().expect("no thread panicked").push((folder.into(), tag));
        Self((folder.into(), tag))
    }

    pub fn exists(folder: &str, tag: u64) -> bool {
        let steps = STEPS.lock().expect("no thread panicked");
        steps.iter().any(|it| it.0 == Path::new(folder) && it.1 == tag)
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut steps = STEPS.lock().expect("no thread panicked");
        let own = steps.iter().position(|it| *it == self.0);
        steps.swap_remove(own.expect("it was added"));
    }
}
