//! Admits a scoring job, and cuts its files into parts.

use std::sync::Arc;

use rotamax_base::{ByteSize, Error, Hasher, Result};
use rotamax_planner::ScoringNeeds;
use rotamax_sources::{Piece, cut_pieces};
use rotamax_wire::{NodeName, ScoringPlan};

use crate::{cluster::Cluster, ingest::input::Origin, membership::Member};

/// Small files are joined, but leave at least this many parts, and a part has at most that many files.
const FEWEST_JOINED_PARTS: usize = 8;
const MOST_JOINED_FILES: usize = 1024;
/// More [`ScoringPlan::breaks`] than this would make too large a record.
const MOST_BREAKS: usize = 16_384;

/// The nodes of the one machine that has some files, or `None` if every node can read them.
pub(super) type Site = Option<Arc<[NodeName]>>;

/// A file that a node has listed.
pub(super) type File = (rotamax_sources::Part, Origin);

/// The nodes of a site that are up.
pub(super) fn members_of<'a>(cluster: &'a Cluster, site: &Site) -> Vec<&'a Member> {
    let Some(nodes) = site else { return cluster.members.up().collect() };
    nodes
        .iter()
        .filter(|node| cluster.members.is_up(node))
        .map(|node| &cluster.members[node])
        .collect()
}

/// Consecutive rows that one step scores.
pub(super) struct Part {
    pub pieces: Vec<Piece>,
    pub bytes: u64,
    pub site: Site,
}

/// The most memory that any member of a site can give one task, counting those that are down.
pub(super) fn most_task_bytes(cluster: &Cluster, site: &Site) -> u64 {
    let Some(nodes) = site else { return cluster.members.largest_known_task_bytes() };
    let members = nodes.iter().filter_map(|node| cluster.members.get(node));
    members.map(|it| cluster.members.lasting_task_bytes(it)).max().unwrap_or(u64::MAX)
}

/// Refuses a job if no member of this site could score even one part of it.
pub(super) fn check_memory(cluster: &Cluster, needs: &ScoringNeeds, site: &Site) -> Result<()> {
    let [needed, largest] = [needs.least_bytes(), most_task_bytes(cluster, site)].map(ByteSize);
    if needed.0 <= largest.0 {
        return Ok(());
    }
    let (which, whom) = match site {
        None => ("the largest".to_owned(), "a node"),
        Some(nodes) => (format!("{}, which has some of the files,", nodes[0]), "it"),
    };
    Err(Error::no_capacity(format!(
        "the job cannot fit: scoring needs {needed} of memory on one node, and {which} has {largest} \
         for tasks. Give {whom} more --memory"
    )))
}

/// Chooses the size of the parts for the nodes that are up.
pub(super) fn part_bytes(cluster: &Cluster, needs: &ScoringNeeds, files: &[File]) -> u64 {
    let can_hold = |it: &Member| {
        it.task_bytes() >= needs.holding_bytes(it.spec.threads) + needs.held_part_bytes()
    };
    let threads = cluster.members.up().map(|it| u64::from(it.spec.threads)).sum();
    needs.file_bytes_of_a_part(
        files.iter().map(|it| it.0.bytes).sum(),
        threads,
        cluster.members.up().any(can_hold),
    )
}

/// Cuts and joins the files into parts of about `part_bytes`, in the order of their rows. `earlier_breaks`
/// are those of an earlier [`ScoringPlan`].
pub(super) fn cut(
    files: Vec<File>,
    part_bytes: u64,
    earlier_breaks: &[u32],
) -> (ScoringPlan, Vec<Part>) {
    let most_files = files.len().div_ceil(FEWEST_JOINED_PARTS).min(MOST_JOINED_FILES);
    let (mut parts, mut hasher) = (Vec::<Part>::new(), Hasher::default());
    let (mut breaks, mut piece_number, mut last_writes) = (Vec::new(), 0, Hasher::default());
    for (file, origin) in files {
        let site = if let Origin::Machine(nodes) = origin { Some(nodes) } else { None };
        last_writes.update(&file.version.unwrap_or_default().last_write().to_le_bytes());
        // A file that is only a little larger is not cut once more.
        for piece in cut_pieces(&[file.read_by_any_model()], part_bytes + part_bytes / 8) {
            let has_room = |last: &Part| {
                last.pieces.len() < most_files && last.bytes + piece.bytes <= part_bytes
            };
            let open = parts.last().filter(|last| has_room(last));
            let is_break = open.is_some_and(|it| {
                it.site != site || earlier_breaks.binary_search(&piece_number).is_ok()
            });
            breaks.extend((is_break && breaks.len() < MOST_BREAKS).then_some(piece_number));
            piece_number += 1;
            if open.is_none() || is_break {
                parts.push(Part { pieces: Vec::new(), bytes: 0, site: site.clone() });
            }
            hasher.update(piece.name.as_bytes()).update(&parts.len().to_le_bytes());
            piece.version.inspect(|version| _ = hasher.update(version.stamp().as_flattened()));
            let part = parts.last_mut().expect("there is one with room");
            part.bytes += piece.bytes;
            part.pieces.push(piece);
        }
    }
    (
        ScoringPlan {
            files: hasher.finish(),
            last_writes: Some(last_writes.finish()),
            part_bytes,
            parts: parts.len() as u32,
            names: None,
            input: None,
            breaks,
        },
        parts,
    )
}

/// Whether two plans give each part the same rows.
#[derive(Debug, PartialEq)]
pub(super) enum Likeness {
    /// They may be of two machines' copies of the files.
    Same,
    /// Nothing shows that the files have changed, but answers under the two plans must not be mixed.
    Unproven,
    Changed,
}

pub(super) fn compare(ours: &ScoringPlan, theirs: &ScoringPlan) -> Likeness {
    let inputs = ours.input.as_ref().zip(theirs.input.as_ref());
    let are_copies =
        inputs.and_then(|(ours, theirs)| ours.survey.has_same_bytes_as(&theirs.survey));
    match are_copies {
        _ if ours.parts != theirs.parts => Likeness::Changed,
        _ if ours.files == theirs.files => Likeness::Same,
        Some(true) => Likeness::Same,
        None if ours.last_writes == theirs.last_writes => Likeness::Unproven,
        _ => Likeness::Changed,
    }
}
