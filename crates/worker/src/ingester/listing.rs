//! The steps that find a job's files. They look only at what clients may have this node read.

use std::sync::Arc;

use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_runtime::{MAX_FRAME_BYTES, check_message_size};
use rotamax_sources::{FileAccess, Part, Search, Survey, list_parts_with};
use rotamax_wire::{Failure, ListParts, SurveyFiles};

use super::{StepContext, parse::unreadable};
use crate::memory::Need;

/// Lists the files under the job's paths.
pub(super) async fn list(cx: &StepContext<'_>, step: &ListParts) -> Result<Vec<Part>, Failure> {
    with_parts(cx, step, |parts, _| match check_message_size(&parts) {
        Ok(()) => Ok(parts),
        Err(error) => Err(error.at("the list of the files is too long to send")),
    })
    .await
}

/// Describes those files.
pub(super) async fn survey(cx: &StepContext<'_>, step: &SurveyFiles) -> Result<Survey, Failure> {
    let describe: fn(Vec<Part>, FileAccess) -> _ = match step.reads_contents {
        true => |parts, access| Survey::with_contents(&parts, access),
        false => |parts, _| Ok(Survey::of(&parts)),
    };
    with_parts(cx, &step.listing, describe).await
}

/// Lists the files within the step's memory, and gives them to `finish` on the same thread.
async fn with_parts<T: Send + 'static>(
    cx: &StepContext<'_>,
    step: &ListParts,
    finish: fn(Vec<Part>, FileAccess) -> Result<T>,
) -> Result<T, Failure> {
    let (machine, permit) = (cx.ingester.machine.clone(), Arc::clone(&cx.permit));
    let ListParts { paths, rules, only, most_memory_bytes } = step.clone();
    let work = move || {
        let access = |name: &str| machine.readable(name);
        let is_wanted = |name: &str| only.as_ref().is_none_or(|names| names.contains(name));
        let reserve = |bytes| match most_memory_bytes.filter(|&most| bytes > most) {
            Some(most) => Err(too_many_files(most)),
            None => permit.set(Need::Fixed, bytes + Survey::READING_BYTES as u64),
        };
        let search = Search::new(rules).through(&access).only(&is_wanted);
        finish(list_parts_with(&paths, &search.within(&reserve, MAX_FRAME_BYTES as u64))?, &access)
    };
    cx.read(step.users_path(), work).await?.map_err(|error| {
        let shortage = cx.permit.take_shortage().filter(|_| error.kind != ErrorKind::BadInput);
        shortage.unwrap_or_else(|| unreadable(error).into())
    })
}

fn too_many_files(most_memory_bytes: u64) -> Error {
    Error::bad_input(format!(
        "there are too many files: their list takes about 1 KiB for each, and the smallest node has {} \
         for it. Join them into fewer files, or give every node more --memory",
        ByteSize(most_memory_bytes)
    ))
}
