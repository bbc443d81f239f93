//! The simulated archive. It holds only the fingerprint of each model that has been written to it.

use std::{cell::RefCell, collections::BTreeMap, future::pending};

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{Archive, Opened, archive::ChosenArchive};

/// What becomes of an attempt to write or to open a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// It fails at once, as on a volume that is not mounted.
    Refuses,
    /// It never ends.
    Hangs,
    /// The model is written, but the node is told that it was not.
    LosesReplies,
    /// Models can be opened but not written, as when the nodes lack a part of them.
    TakesNothing,
    /// It fails on every machine but this one.
    OnlyOn(usize),
}

#[derive(Default)]
struct Store {
    models: BTreeMap<String, Digest>,
    /// How often the volume has been replaced. That is also its mark.
    volume: u32,
    fault: Option<ArchiveFault>,
    is_chosen: bool,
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

/// Puts other bytes in place of the model at this address.
pub fn damage(address: &str) {
    STORE.with_borrow_mut(|store| store.models.insert(address.to_owned(), Digest::of(b"damaged")));
}

/// Puts an empty archive with another mark at the same address.
pub fn replace() {
    remove_models();
    STORE.with_borrow_mut(|store| store.volume += 1);
}

/// Returns the archive that is there now, for the policy.
pub(crate) fn choose() -> ChosenArchive {
    STORE.with_borrow_mut(|store| {
        store.is_chosen = true;
        ChosenArchive { address: "/archive".into(), mark: Some(store.volume.to_string()) }
    })
}

/// Whether the cluster has been given the archive.
pub(crate) fn is_chosen() -> bool {
    STORE.with_borrow(|store| store.is_chosen)
}

/// Returns the fingerprint of the model at this address, if there is one.
pub fn model_at(address: &str) -> Option<Digest> {
    STORE.with_borrow(|store| store.models.get(address).copied())
}

/// Carries out the task on the machine `host`.
pub(crate) async fn carry_out(task: Archive, host: usize) -> Result<Opened> {
    let (fault, mark) = STORE.with_borrow(|store| (store.fault, store.volume.to_string()));
    let away = || Error::unavailable("the archive does not answer");
    match fault {
        Some(ArchiveFault::Refuses) => return Err(away()),
        Some(ArchiveFault::OnlyOn(other)) if other != host => return Err(away()),
        Some(ArchiveFault::Hangs) => pending().await,
        _ if task.archive.mark.as_ref().is_some_and(|it| *it != mark) => {
            return Err(Error::not_found("it is another archive"));
        }
        _ => {}
    }
    if task.may_write && model_at(&task.address) != Some(task.fingerprint) {
        if fault == Some(ArchiveFault::TakesNothing) {
            return Err(Error::unavailable("the model cannot be written"));
        }
        STORE.with_borrow_mut(|store| store.models.insert(task.address.clone(), task.fingerprint));
    }
    match fault {
        Some(ArchiveFault::LosesReplies) => Err(away()),
        _ if model_at(&task.address) == Some(task.fingerprint) => Ok(Opened::Here),
        _ => Ok(Opened::Nowhere),
    }
}
