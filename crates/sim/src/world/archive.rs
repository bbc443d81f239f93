//! The simulated archive. It holds only the fingerprint of each model that has been written to it.

use std::{cell::RefCell, collections::BTreeMap, future::pending};

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::Archive;

/// What becomes of an attempt to write a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// It fails at once.
    Refuses,
    /// It never ends.
    Hangs,
    /// The model is written, but the node is told that it was not.
    LosesReplies,
}

#[derive(Default)]
struct Store {
    models: BTreeMap<String, Digest>,
    fault: Option<ArchiveFault>,
}

thread_local! {
    static STORE: RefCell<Store> = RefCell::default();
}

pub(super) fn reset() {
    STORE.take();
}

/// Sets the fault of the attempts that begin from now on.
pub fn set_fault(fault: Option<ArchiveFault>) {
    STORE.with_borrow_mut(|store| store.fault = fault);
}

/// Removes every model, as a bucket's rule of expiry would.
pub fn remove_models() {
    STORE.with_borrow_mut(|store| store.models.clear());
}

/// Returns the fingerprint of the model at this address, if there is one.
pub(crate) fn model_at(address: &str) -> Option<Digest> {
    STORE.with_borrow(|store| store.models.get(address).copied())
}

pub(crate) async fn write(task: Archive) -> Result<()> {
    let fault = STORE.with_borrow(|store| store.fault);
    match fault {
        Some(ArchiveFault::Refuses) => {}
        Some(ArchiveFault::Hangs) => pending().await,
        _ => STORE.with_borrow_mut(|store| _ = store.models.insert(task.address, task.fingerprint)),
    }
    fault.map_or(Ok(()), |_| Err(Error::unavailable("the archive does not answer")))
}
