//! The simulated archive. It holds only the fingerprint of each model that has been written to it.

use std::{cell::RefCell, collections::BTreeMap, future::pending};

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{
    Archive, Opened,
    archive::{ChosenArchive, MoveArchive, MoveStep, PLACES_AT_ONCE},
};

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

/// Returns the archive that is at this address now, for the policy. All are on one volume.
pub(crate) fn choose(address: &str) -> ChosenArchive {
    STORE.with_borrow_mut(|store| {
        store.is_chosen = true;
        ChosenArchive { address: address.into(), mark: Some(store.volume.to_string()) }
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

fn away() -> Error {
    Error::unavailable("the archive does not answer")
}

/// Fails unless the machine `host` reaches the archive. Returns what else is wrong there.
async fn reach(archive: &ChosenArchive, host: usize) -> Result<Option<ArchiveFault>> {
    let (fault, mark) = STORE.with_borrow(|store| (store.fault, store.volume.to_string()));
    match fault {
        Some(ArchiveFault::Refuses) => Err(away()),
        Some(ArchiveFault::OnlyOn(other)) if other != host => Err(away()),
        Some(ArchiveFault::Hangs) => pending().await,
        _ if archive.mark.as_ref().is_some_and(|it| *it != mark) => {
            Err(Error::not_found("it is another archive"))
        }
        _ => Ok(fault),
    }
}

/// Carries out a step of a move on the machine `host`.
pub(crate) async fn carry_out_move(task: MoveArchive, host: usize) -> Result<Vec<String>> {
    let fault = reach(&task.archive, host).await?;
    let [former, present] = [task.former, task.archive].map(|it| it.address + "/");
    let models = STORE.with_borrow(|store| store.models.clone());
    let places = match task.step {
        MoveStep::List(after) => {
            let places = models.keys().filter_map(|address| address.strip_prefix(&former));
            places.filter(|&it| *it > *after).take(PLACES_AT_ONCE).map(str::to_owned).collect()
        }
        MoveStep::Copy(_) if fault == Some(ArchiveFault::TakesNothing) => return Err(away()),
        MoveStep::Copy(place) => {
            let Some(model) = model_at(&(former + &place)) else { return Ok(Vec::new()) };
            STORE.with_borrow_mut(|store| store.models.insert(present + &place, model));
            vec![place]
        }
        MoveStep::Open(place) => {
            model_at(&(present + &place)).ok_or_else(away).map(|_| vec![place])?
        }
    };
    if fault == Some(ArchiveFault::LosesReplies) { Err(away()) } else { Ok(places) }
}

/// Carries out the task on the machine `host`.
pub(crate) async fn carry_out(task: Archive, host: usize) -> Result<Opened> {
    let fault = reach(&task.archive, host).await?;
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
