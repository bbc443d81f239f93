//! Lets a caller stop work that runs on other threads, as Python does after Ctrl-C.

use std::{
    cell::OnceCell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crate::{Error, Result};

thread_local! {
    static CURRENT: OnceCell<Interruption> = const { OnceCell::new() };
}

/// A flag that all the threads of one piece of work share.
#[derive(Clone, Default)]
pub struct Interruption(Arc<AtomicBool>);

impl Interruption {
    /// The flag of the work that this thread belongs to. Without any, it is one that nobody raises.
    pub fn of_this_thread() -> Self {
        CURRENT.with(|current| current.get().cloned()).unwrap_or_default()
    }

    /// Makes a new thread belong to this work.
    pub fn adopt_this_thread(&self) {
        CURRENT.with(|current| drop(current.set(self.clone())));
    }

    /// Tells the work to stop.
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }

    /// Fails once the flag has been raised.
    pub fn carry_on(&self) -> Result<()> {
        if self.0.load(Relaxed) { Err(Error::cancelled("interrupted")) } else { Ok(()) }
    }
}

/// Fails once the work that this thread belongs to has been told to stop.
pub fn carry_on() -> Result<()> {
    CURRENT.with(|current| current.get().map_or(Ok(()), Interruption::carry_on))
}
