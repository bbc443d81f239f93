//! The steps that find a job's files. They look only at what clients may have this node read.

use std::sync::Arc;

use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_runtime::encoded_bytes;
use rotamax_sources::{Search, Survey, list_parts_with, note_if_unmounted};
use rotamax_wire::{Failure, ListParts, PartList, SurveyFiles};

use super::StepContext;
use crate::memory::Need;

/// The most that the list of a job's files takes in a message.
const MOST_LIST_BYTES: u64 = 8 << 20;
/// A listing only estimates its size. It is stopped at this much, and a shorter one is measured at its end.
const HOPELESS_LIST_BYTES: u64 = 2 * MOST_LIST_BYTES;

/// Lists the files under the job's paths.
pub(super) async fn list(cx: &StepContext<'_>, step: &ListParts) -> Result<PartList, Failure> {
    with_parts(cx, step, ErrorKind::Inaccessible, |parts| match encoded_bytes(&parts)? as u64 {
        ..=MOST_LIST_BYTES => Ok(parts),
        bytes => Err(Error::bad_input(format!(
            "the list of the {} files is too long to send ({bytes} bytes; the limit is \
             {MOST_LIST_BYTES}). Join them into fewer files, or give them shorter paths",
            parts.len()
        ))),
    })
    .await
}

/// Describes those files. They are not found if this node does not see them, and bad input if it refuses them.
pub(super) async fn survey(cx: &StepContext<'_>, step: &SurveyFiles) -> Result<Survey, Failure> {
    with_parts(cx, &step.listing, ErrorKind::NotFound, |parts| Ok(Survey::of(&*parts))).await
}

/// Lists the files within the step's memory, and gives them to `finish` on the same thread. Files
/// that this node does not see give an error of the kind `unseen`.
async fn with_parts<T: Send + 'static>(
    cx: &StepContext<'_>,
    step: &ListParts,
    unseen: ErrorKind,
    finish: fn(PartList) -> Result<T>,
) -> Result<T, Failure> {
    let (machine, permit) = (cx.ingester.machine.clone(), Arc::clone(&cx.permit));
    let (seen, job, listing) = (cx.ingester.seen_files.clone(), cx.reading_id, step.clone());
    let ahead = cx.read_ahead();
    let work = move || {
        let ListParts { paths, rules, only, most_memory_bytes } = &listing;
        // The listing does without some files, so only the error that ends it shows that the data is out of sight.
        let access = |name: &str| {
            machine.readable(name).map_err(|error| match error.kind {
                kind if kind.blames_input() => Error::not_found(error),
                _ => error,
            })
        };
        let is_wanted = |name: &str| only.as_ref().is_none_or(|names| names.contains(name));
        let reserve = |bytes| match most_memory_bytes.filter(|&most| bytes > most) {
            Some(most) => Err(too_many_files(most)),
            None => permit.set(Need::Fixed, bytes),
        };
        let search =
            Search::new(rules.clone()).through(&access).only(&is_wanted).reading_ahead(ahead);
        let listed = list_parts_with(paths, &search.within(&reserve, HOPELESS_LIST_BYTES));
        let listed =
            listed.and_then(|parts| seen.note(job, &listing, &parts).map(|()| PartList(parts)));
        finish(listed.map_err(|mut error| {
            if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Inaccessible) {
                error.kind = unseen;
                return note_if_unmounted(error, paths, &access);
            }
            error
        })?)
    };
    cx.read(step.users_path(), work).await?.map_err(|error| {
        let shortage = cx.permit.take_shortage().filter(|_| !error.kind.blames_input());
        shortage.unwrap_or_else(|| error.into())
    })
}

fn too_many_files(most_memory_bytes: u64) -> Error {
    Error::bad_input(format!(
        "there are too many files: their list takes about 1 KiB for each, and the smallest node has {} \
         for it. Join them into fewer files, or give every node more --memory",
        ByteSize(most_memory_bytes)
    ))
}
