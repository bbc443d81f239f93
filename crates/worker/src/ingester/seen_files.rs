//! Remembers which files this node saw when it described a job's input to the leader.
//!
//! The leader lets a node read its own copy of the files on the strength of that description. So the node
//! must read those very files, and no others that have since taken their names.

use std::{collections::VecDeque, sync::Mutex};

use rotamax_base::{Digest, Error, Result, job_memory::as_metadata};
use rotamax_sources::{OwnCopies, Part};
use rotamax_wire::{JobId, ListParts};

/// Older sightings are dropped once all take more than one part in this many of the node's memory.
const PARTS_OF_MEMORY: u64 = 128;

/// A job, and the [number](rotamax_wire::Ingest::reading) of one reading of its files.
pub(super) type ReadingId = (JobId, u64);

struct Sighting {
    reading: ReadingId,
    /// A hash of the paths, which tells a job's training files from those of its validation.
    paths: Digest,
    copies: OwnCopies,
}

/// The latest sighting of each reading's paths, oldest first. If one has been dropped for room, the node
/// refuses its copy, and the leader has it look again.
pub(super) struct SeenFiles {
    sightings: Mutex<VecDeque<Sighting>>,
    most_bytes: u64,
}

impl SeenFiles {
    pub fn new(memory_bytes: u64) -> Self {
        Self { sightings: Mutex::default(), most_bytes: memory_bytes / PARTS_OF_MEMORY }
    }

    /// Remembers the `parts` that `step` has found. The leader takes their contents for those of the files
    /// that were seen last, so it fails if a fixed input's contents have been read from any others.
    /// That is not so for local parts, whose list has the versions and the contents together.
    pub fn note(&self, reading: ReadingId, step: &ListParts, parts: &[Part]) -> Result<()> {
        let paths = Digest::of(step.paths.join("\0").as_bytes());
        let is_same = |it: &Sighting| (it.reading, it.paths) == (reading, paths);
        as_metadata(|| {
            let copies = OwnCopies::of(parts.iter().filter_map(|it| it.version));
            let mut all = self.sightings.lock().unwrap();
            let vouches =
                step.rules.reads_contents && step.only.is_some() && !step.rules.may_lack_paths;
            if vouches && all.iter().any(|it| is_same(it) && !copies.are_among(&it.copies)) {
                return Err(Error::bad_input("the files changed while they were being read"));
            }
            all.retain(|it| !is_same(it));
            all.push_back(Sighting { reading, paths, copies });
            let bytes_of = |it: &Sighting| size_of::<Sighting>() as u64 + it.copies.memory_bytes();
            let mut bytes: u64 = all.iter().map(bytes_of).sum();
            while bytes > self.most_bytes && all.len() > 1 {
                bytes -= all.pop_front().as_ref().map_or(0, bytes_of);
            }
            Ok(())
        })
    }

    /// The files that this node saw under each of a reading's lists of paths.
    pub fn of(&self, reading: ReadingId) -> Vec<OwnCopies> {
        let all = self.sightings.lock().unwrap();
        all.iter().filter(|it| it.reading == reading).map(|it| it.copies.clone()).collect()
    }
}
