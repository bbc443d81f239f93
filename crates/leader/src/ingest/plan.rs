//! Makes the plan by which a job's files are parsed, or takes the one that the nodes remember.

use rotamax_base::{Digest, Hasher, JobScope};
use rotamax_sources::{Piece, ReadOptions};
use rotamax_wire::{Cutting, ReadingPlan};
use serde::Serialize;

use super::{
    Context,
    input::{Input, Origin, chunk_bytes},
};
use crate::cluster::Cluster;

pub(super) fn digest_of(value: &impl Serialize) -> Digest {
    Digest::of(&postcard::to_stdvec(value).expect("it is plain data"))
}

/// How to cut the files of the current job.
pub(super) fn cutting(cluster: &Cluster) -> Cutting {
    cluster.ingest_notes.plan().map(|plan| plan.cutting).unwrap_or_else(|| Cutting {
        nodes: cluster.members.up_count() as u32,
        threads: cluster.members.up().map(|member| member.spec.threads).sum::<u32>().max(1),
        chunk_bytes: chunk_bytes(cluster),
    })
}

/// The plan for pieces that have been cut in this way. It is an earlier leader's if that had the same
/// pieces, and nothing has been done to their files since.
pub(super) fn for_pieces(cx: &Context, cutting: Cutting, inputs: &[Input]) -> ReadingPlan {
    let (cluster, options) = (&*cx.cluster, &cx.submission.options);
    let mut hasher = Hasher::default();
    hasher.update(&digest_of(&(options, cx.submission.bounds)).0);
    for input in inputs {
        let upload = if let Origin::Upload(object) = input.origin { Some(object) } else { None };
        let uploads = [upload].into_iter().chain(input.followers.iter().map(|it| it.1));
        // A version also says when it was taken, and its stamp does not.
        let describe = |(piece, upload): (&Piece, _)| {
            (Piece { version: None, ..piece.clone() }, piece.version.map(|it| it.stamp()), upload)
        };
        hasher.update(&digest_of(&Vec::from_iter(input.pieces().zip(uploads).map(describe))).0);
    }
    let pieces = hasher.finish();
    let earlier = cluster.ingest_notes.plan().filter(|plan| plan.pieces == pieces);
    if let Some(job) = JobScope::current().job().filter(|_| earlier.is_some()) {
        let steps = cluster.ingest_notes.receipts().len();
        tracing::info!(
            "job {job}: adopting the ingest of an earlier leader, with {steps} steps done"
        );
    }
    earlier.cloned().unwrap_or_else(|| new_plan(cluster, cutting, pieces, options.clone()))
}

/// A plan for the same pieces, with these options and with chunks that suit the nodes now.
pub(super) fn replanned(
    cluster: &Cluster,
    plan: &ReadingPlan,
    options: ReadOptions,
) -> ReadingPlan {
    new_plan(cluster, plan.cutting, plan.pieces, options)
}

fn new_plan(
    cluster: &Cluster,
    cutting: Cutting,
    pieces: Digest,
    options: ReadOptions,
) -> ReadingPlan {
    let made_at = (cluster.term, cluster.turn() as u64);
    ReadingPlan { made_at, cutting, pieces, chunk_bytes: chunk_bytes(cluster), options }
}
