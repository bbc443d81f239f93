//! What one step parses, which nodes can read it, and how large its chunks are.

use std::sync::Arc;

use rotamax_base::{Error, Result};
use rotamax_planner::fitting_chunk_bytes;
use rotamax_sources::Piece;
use rotamax_wire::{NodeName, Object, Parse, record::ParentRecord};

use super::{
    Context,
    reach::has_at_hand,
    steps::{Picked, Slot},
};
use crate::cluster::Cluster;

/// Where a piece's bytes can be read.
#[derive(Clone)]
pub(super) enum Origin {
    /// The piece is at a path that every node can open.
    Anywhere,
    /// The piece is on the disk of one machine, which runs these nodes.
    Machine(Arc<[NodeName]>),
    /// The piece is in an object that the client has sent.
    Upload(Object),
}

/// The error of a job whose files do not give the rows with which it was admitted.
pub(crate) fn changed_files() -> Error {
    Error::bad_input(
        "the files have changed since the job was admitted; submit the job again, and leave its \
         files as they are until it is training",
    )
}

/// The size of a chunk that the smallest node can parse and scatter while it trains another job.
pub(super) fn small_chunk_bytes(cluster: &Cluster) -> u64 {
    let memory_bytes = cluster.members.up().map(|member| member.spec.memory_bytes).min();
    rotamax_planner::small_chunk_bytes(memory_bytes.unwrap_or(0))
}

/// The memory at which a chunk is ended: as much as the nodes can spare now for each of their
/// tasks. Every chunk lists its terms and becomes a run, so a few large ones cost far less than many
/// small ones.
pub(super) fn chunk_bytes(cluster: &Cluster) -> u64 {
    let members = cluster.members.up();
    let fitting =
        members.map(|it| fitting_chunk_bytes(&it.spec, cluster.tasks.ingest_memory_bytes(it)));
    fitting.min().unwrap_or(0).max(small_chunk_bytes(cluster))
}

/// What one step parses: a piece, and any small files that follow it. The later steps treat them all
/// as one piece.
#[derive(Clone)]
pub(super) struct Input {
    pub piece: Piece,
    pub origin: Origin,
    /// Each has its upload, or else is in the same place as `piece`.
    pub followers: Vec<(Piece, Option<Object>)>,
    /// See [`Parse::is_parent`].
    pub is_parent: bool,
}

impl Input {
    pub fn new(piece: Piece, origin: Origin) -> Self {
        Self { piece, origin, followers: Vec::new(), is_parent: false }
    }

    /// The catalogue of the model that a job's rows are added to.
    pub fn of_parent(parent: &ParentRecord) -> Self {
        let piece = |bytes| Piece::whole("the parent model", bytes);
        let followers = parent.catalogue.iter().map(|&it| (piece(it.bytes), Some(it))).collect();
        Self { piece: piece(0), origin: Origin::Anywhere, followers, is_parent: true }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        [&self.piece].into_iter().chain(self.followers.iter().map(|(piece, _)| piece))
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut Piece> {
        [&mut self.piece].into_iter().chain(self.followers.iter_mut().map(|(piece, _)| piece))
    }

    /// Whether it is on the disk of one machine, and none of that machine's nodes is up.
    pub fn is_machine_down(&self, cluster: &Cluster) -> bool {
        matches!(&self.origin, Origin::Machine(nodes) if !nodes.iter().any(|it| cluster.members.is_up(it)))
    }

    pub fn bytes(&self) -> u64 {
        self.pieces().map(|piece| piece.bytes).sum()
    }

    /// The file that it is from, or its first and its last.
    pub fn name(&self) -> String {
        match self.followers.last().filter(|(last, _)| last.name != self.piece.name) {
            Some((last, _)) => {
                format!("one of the files from {} to {}", self.piece.name, last.name)
            }
            None => self.piece.name.clone(),
        }
    }

    /// Whether these objects that have been made from it can be used. Those behind a slow link are better
    /// made again, unless no other node can read the piece.
    pub fn can_use<'a>(
        &self,
        cluster: &Cluster,
        objects: impl IntoIterator<Item = &'a Object>,
    ) -> bool {
        match &self.origin {
            Origin::Anywhere => has_at_hand(cluster, objects),
            Origin::Upload(upload) if has_at_hand(cluster, [upload]) => {
                has_at_hand(cluster, objects)
            }
            _ => cluster.replicas.has_all(objects),
        }
    }

    /// Picks a node that can read the piece and is free. Fails if the piece is gone for good, or
    /// cannot be moved from a machine that is too small for it.
    pub fn pick_reader(
        &self,
        cx: &mut Context,
        slot: &Slot<Parse>,
        memory_bytes: u64,
    ) -> Result<Option<Picked>> {
        let (cluster, Input { piece, origin, followers, .. }) = (&*cx.cluster, self);
        let mut uploads = followers.iter().filter_map(|(piece, upload)| Some((piece, (*upload)?)));
        let missing = uploads.find(|(_, upload)| !cluster.replicas.has(upload));
        let missing = missing.map(|(piece, upload)| (piece, Origin::Upload(upload)));
        let (Piece { name, .. }, origin) =
            missing.as_ref().map_or((piece, origin), |it| (it.0, &it.1));
        let awaited = match origin {
            Origin::Anywhere if self.is_parent => {
                return Ok(cx.steps.pick_any(cluster, memory_bytes));
            }
            Origin::Anywhere => {
                if let Some(awaited) = cx.steps.awaited_reader(cluster, memory_bytes) {
                    cx.waiting_for = Some(awaited);
                }
                return Ok(cx.steps.pick_reader(cluster, slot, memory_bytes));
            }
            Origin::Machine(nodes) if !self.is_machine_down(cluster) => {
                return cx.steps.pick_on_machine(cluster, nodes, slot, memory_bytes);
            }
            Origin::Upload(object) if cluster.replicas.has(object) => {
                let nodes = || cluster.replicas.storage_nodes(object);
                let are_too_small = nodes().all(|it| cx.steps.outgrows(cluster, it, memory_bytes));
                return Ok(match are_too_small {
                    true => cx.steps.pick_any(cluster, memory_bytes),
                    false => cx.steps.pick(cluster, nodes(), memory_bytes),
                });
            }
            Origin::Machine(nodes) if nodes.iter().any(|it| cluster.members.may_return(it)) => {
                format!(
                    "{}, which has {name} and is down, or for a copy of its files on another machine",
                    nodes[0]
                )
            }
            Origin::Upload(object) if !cluster.is_gone_for_good(object) => {
                match cluster.replicas.set_aside().nodes_with(&object.digest) {
                    Some(nodes) if cluster.is_missing(object) => format!(
                        "the upload of {name}, of which every copy is damaged, on {nodes}. Check \
                         those disks, or cancel the job and submit it again"
                    ),
                    Some(nodes) => format!("the upload of {name}, which cannot be read on {nodes}"),
                    None => {
                        let advice = cluster
                            .members
                            .advice_on_absent()
                            .filter(|_| cluster.is_missing(object));
                        format!(
                            "a node that has the upload of {name}{}",
                            advice.unwrap_or_default()
                        )
                    }
                }
            }
            _ => {
                return Err(
                    Error::not_found("every copy of it is gone. Submit the data again").at(name)
                );
            }
        };
        cx.waiting_for = Some(awaited);
        Ok(None)
    }
}
