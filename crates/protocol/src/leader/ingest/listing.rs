//! From a job's source to its pieces, in the order that numbers the rows.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_data::{Part, compare_names, cut_pieces};

use super::{Cluster, Ingest, Origin, PieceState, Slot};
use crate::{IngestStep, NodeName, Outcome, Source, Submission};

/// Each part, with the nodes that can read it if they are all on one machine.
type Parts = Vec<(Part, Option<Arc<[NodeName]>>)>;

#[derive(Default)]
pub(super) struct Listing {
    shared: Slot<()>,
    /// A node that cannot list the paths contributes nothing, and its reason is kept.
    local: BTreeMap<NodeName, Slot<Result<Vec<Part>>>>,
}

impl Ingest {
    /// True once the pieces are known.
    pub(super) fn list(&mut self, cluster: &mut Cluster, submission: &Submission) -> Result<bool> {
        let state = |piece, origin| PieceState {
            piece,
            origin,
            parsed: Slot::default(),
            runs: Slot::default(),
            last_seen: Vec::new(),
        };
        let parts = match &submission.source {
            Source::Uploaded(pieces) => {
                self.pieces.extend(
                    pieces
                        .iter()
                        .map(|(piece, object)| state(piece.clone(), Origin::Upload(*object))),
                );
                Some(Vec::new())
            }
            Source::Shared(paths) => self.list_shared(cluster, paths)?,
            Source::Local { paths, parts } => self.list_local(cluster, paths, *parts as usize)?,
            Source::SameAs(_) => unreachable!("such a job has its data from the start"),
        };
        let Some(parts) = parts else { return Ok(false) };
        // Several pieces for each node, so that a slow one takes fewer.
        let total_bytes: u64 = parts.iter().map(|(part, _)| part.bytes).sum();
        let even_bytes = total_bytes / (4 * cluster.circle.len().max(1) as u64);
        let mut machine_bytes: BTreeMap<Arc<[NodeName]>, u64> = BTreeMap::new();
        for (part, nodes) in &parts {
            nodes.iter().for_each(|it| *machine_bytes.entry(it.clone()).or_default() += part.bytes);
        }
        for (part, nodes) in parts {
            // No other machine can take over a local part, and each piece costs a summary and a run.
            let share_of_a_thread = |nodes: &Arc<[NodeName]>| {
                let members = nodes.iter().filter_map(|node| cluster.members.get(node));
                let threads: u64 = members.map(|member| u64::from(member.spec.threads)).sum();
                machine_bytes[nodes].div_ceil(threads.max(1))
            };
            let piece_bytes = nodes.as_ref().map_or(even_bytes, share_of_a_thread);
            let piece_bytes = piece_bytes.clamp(2 << 20, 4 * self.foreman.chunk_bytes);
            let origin = || nodes.clone().map_or(Origin::Anywhere, Origin::Machine);
            let part = part.read_with(&submission.options);
            self.pieces.extend(
                cut_pieces(&[part], piece_bytes).into_iter().map(|piece| state(piece, origin())),
            );
        }
        if self.pieces.is_empty() {
            return Err(Error::bad_input("the data has no rows"));
        }
        Ok(true)
    }

    fn list_shared(&mut self, cluster: &mut Cluster, paths: &[String]) -> Result<Option<Parts>> {
        let claim = &mut self.listing.shared.claim;
        if let Some(Outcome::Listed(parts)) = self.foreman.collect(cluster, claim)? {
            return Ok(Some(parts.into_iter().map(|part| (part, None)).collect()));
        }
        if let (None, Some(node)) = (&claim, self.foreman.pick(cluster, &cluster.circle, 0)) {
            *claim = Some(self.foreman.start(
                cluster,
                &node,
                IngestStep::List { paths: paths.to_vec() },
                0,
            ));
        }
        Ok(None)
    }

    /// True once every node that is up has said which parts it has.
    fn ask_every_node(&mut self, cluster: &mut Cluster, paths: &[String]) -> Result<bool> {
        let mut all_answered = true;
        for node in cluster.circle.clone() {
            let slot = self.listing.local.entry(node.clone()).or_default();
            match self.foreman.collect(cluster, &mut slot.claim) {
                Ok(Some(Outcome::Listed(parts))) => slot.output = Some(Ok(parts)),
                Err(error) if error.kind == ErrorKind::BadInput => slot.output = Some(Err(error)),
                other => drop(other?),
            }
            if slot.output.is_none()
                && slot.claim.is_none()
                && self.foreman.pick(cluster, [&node], 0).is_some()
            {
                slot.claim = Some(self.foreman.start(
                    cluster,
                    &node,
                    IngestStep::List { paths: paths.to_vec() },
                    0,
                ));
            }
            all_answered &= slot.output.is_some();
        }
        Ok(all_answered)
    }

    fn list_local(
        &mut self,
        cluster: &mut Cluster,
        paths: &[String],
        expected: usize,
    ) -> Result<Option<Parts>> {
        if !self.ask_every_node(cluster, paths)? {
            return Ok(None);
        }
        let answers = || {
            self.listing.local.iter().filter_map(|(node, slot)| Some((node, slot.output.as_ref()?)))
        };
        let mut parts: Vec<(&Part, &NodeName)> = answers()
            .flat_map(|(node, parts)| parts.iter().flatten().map(move |part| (part, node)))
            .collect();
        parts.sort_by(|a, b| compare_names(&a.0.name, &b.0.name));
        let host = |node: &NodeName| cluster.members.get(node).map(|member| &member.spec.host);
        let mut distinct: Parts = Vec::new();
        for same_name in parts.chunk_by(|a, b| a.0.name == b.0.name) {
            // The nodes of one machine share its disk, so each of them lists the same file.
            let (part, first) = same_name[0];
            let is_another_file = |it: &&(&Part, _)| it.0 != part || host(it.1) != host(first);
            if let Some((_, second)) = same_name.iter().find(is_another_file) {
                let problem = format!("the part is repeated, on {first} and on {second}");
                return Err(Error::bad_input(problem).at(&part.name));
            }
            let nodes = same_name.iter().map(|&(_, node)| node.clone()).collect();
            distinct.push((part.clone(), Some(nodes)));
        }
        let parts = distinct;
        if parts.len() == expected {
            return Ok(Some(parts));
        }
        let unheard =
            cluster.members.keys().find(|node| !answers().any(|(heard, _)| heard == *node));
        if let Some(node) = unheard.filter(|_| parts.len() < expected) {
            self.waiting_for =
                Some(format!("{node}, which is down and may have the missing parts"));
            return Ok(None);
        }
        let reason = answers().find_map(|(node, parts)| Some((node, parts.as_ref().err()?)));
        Err(wrong_count(parts.len(), expected, reason))
    }
}

/// `reason` is what some node that could not list the paths has said.
fn wrong_count(found: usize, expected: usize, reason: Option<(&NodeName, &Error)>) -> Error {
    let problem = if found < expected { "a part is missing" } else { "there are too many parts" };
    let reason = reason.map(|(node, error)| format!(" ({node} says: {error})")).unwrap_or_default();
    Error::bad_input(format!(
        "{problem}: {expected} were expected, and the nodes have {found}{reason}"
    ))
}
