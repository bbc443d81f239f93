//! The hidden command with which a node copies a former archive to the present one.

use std::path::Path;

use rotamax_base::{Error, Result, address};
use rotamax_client::Archive;
use rotamax_model::{Folder, Parts, SavedBlocks, set_remains_aside};
use rotamax_wire::archive::{ChosenArchive, MoveArchive, MoveStep, PARENTS, PLACES_AT_ONCE};

use super::{TIME_FOR_THE_MARK, in_archive, in_time, open, read_mark, serve_node};

/// See [`rotamax_server::MOVE_COMMAND`].
pub fn move_for_node() -> Result<()> {
    serve_node(|task: MoveArchive| {
        in_archive(&task.archive, |top, check_marks| match &task.step {
            MoveStep::List(after) => list(&task, top, after),
            MoveStep::Copy(place) => {
                let is_there =
                    open_place(top, place).is_ok() || copy(&task, top, place, check_marks)?;
                Ok(Vec::from_iter(is_there.then(|| place.clone())))
            }
            MoveStep::Open(place) => open_place(top, place).map(|_| vec![place.clone()]),
        })
    })
}

/// Whether the former archive's address leads to the archive that was chosen there.
fn is_mounted(former: &ChosenArchive) -> Result<bool> {
    if address::is_address(&former.address) {
        return Ok(true);
    }
    let found = in_time(former, TIME_FOR_THE_MARK, |it| read_mark(it.address.as_ref()))?;
    let found = found.map_err(|error| error.at(&former.address))?;
    Ok(found.is_some_and(|found| former.mark.as_ref().is_none_or(|it| *it == found)))
}

/// Runs `work` on the former archive. An empty mount point must not pass for an archive that has nothing.
fn in_former<T>(former: &ChosenArchive, work: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let problem = "this node does not have the former archive there; mount it or, if it has gone for good, \
                   run `rotamax policy --forget-archive` with its address";
    let check = || match is_mounted(former)? {
        true => Ok(()),
        false => Err(Error::unavailable(problem).at(&former.address)),
    };
    check()?;
    let result = work(former.address.trim_end_matches('/').as_ref());
    check().and(result)
}

fn list(task: &MoveArchive, top: &Path, after: &str) -> Result<Vec<String>> {
    let MoveArchive { former, cluster, .. } = task;
    in_former(former, |former| {
        let (former, present) = (Archive::at(former), Archive::at(top));
        let contents = former.contents()?;
        if after.is_empty() {
            present.take_history(&former, &contents.notes, *cluster)?;
        }
        let later = contents.places.into_iter().filter(|place| **place > *after);
        Ok(later.take(PLACES_AT_ONCE).collect())
    })
}

/// Returns whether the former archive still had the model.
fn copy(
    task: &MoveArchive,
    top: &Path,
    place: &str,
    check_marks: &dyn Fn() -> Result<()>,
) -> Result<bool> {
    in_former(&task.former, |former| {
        let parts = match open_place(former, place) {
            Err(_) if !Archive::at(former).contents()?.places.contains(place) => return Ok(false),
            opened => opened?,
        };
        let out = top.join(place);
        check_marks().and_then(|()| set_remains_aside(&out))?;
        SavedBlocks::open(&former.join(place))?.copy_to(&out, parts)?;
        open_place(top, place).map(|_| true)
    })
}

/// Fails unless the model at this place is whole, and has the fingerprint that its folder is named by. Returns
/// the parts that such a model has.
fn open_place(top: &Path, place: &str) -> Result<Parts> {
    let path = top.join(place);
    let parts = if place.starts_with(PARENTS) { Parts::WithoutNormalizers } else { Parts::All };
    let (fingerprint, named) = (Folder::fingerprint_at(&path)?, place.rsplit(['-', '/']).next());
    match named.is_some_and(|it| fingerprint.to_string().starts_with(it)) {
        true => open(&path, fingerprint, parts).map(|()| parts),
        false => Err(Error::damaged("it is another model").at(path.display())),
    }
}
