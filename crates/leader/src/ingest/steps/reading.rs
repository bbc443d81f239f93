//! Keeps the steps that read `--shared` files to the nodes that see them.

use std::collections::BTreeSet;

use rotamax_base::{ErrorKind, Variant};
use rotamax_wire::{Failure, Ingest, IngestStep, NodeName};

use super::{Picked, Slot, StepScheduler, is_spared};
use crate::{cluster::Cluster, tasks::Fault};

/// A bucket counts as closed to the job once it has denied one step so many times, on other nodes if there are any.
const MOST_DENIALS: usize = 3;

/// The nodes that may read a job's files. See [`crate::ingest::readers`].
#[derive(Default)]
pub(super) struct ReaderSet {
    /// It is `None` if every node may.
    nodes: Option<BTreeSet<NodeName>>,
    /// Those that have been removed because they could not read the files.
    doubted: Vec<NodeName>,
    /// If every node may read, those to which the bucket has been closed. They read only if no other is up.
    denied: BTreeSet<NodeName>,
}

impl ReaderSet {
    /// Whether a step that has called the files bad should be tried elsewhere. One node cannot tell bad
    /// input from its own lost mount. So it is believed only if a node that refused the step before has
    /// since shown that it sees the files, or if no other is left to ask.
    pub fn doubts(
        &mut self,
        cluster: &Cluster,
        fault: &Fault,
        refused_by: &mut Vec<NodeName>,
    ) -> bool {
        if self.nodes.is_none() && fault.failure.error.kind == ErrorKind::Inaccessible {
            tracing::warn!("{} could not read a job's files: {}", fault.node, fault.failure.error);
            self.denied.insert(fault.node.clone());
            refused_by.push(fault.node.clone());
            return refused_by.len() < MOST_DENIALS;
        }
        let Some(nodes) = self.nodes.as_mut().filter(|_| fault.failure.error.kind.blames_input())
        else {
            return false;
        };
        if fault.failure.has_forgotten_files {
            self.doubted.extend(nodes.take(&fault.node));
            return true;
        }
        let is_confirmed = refused_by.iter().any(|it| nodes.contains(it));
        if is_confirmed || !nodes.iter().any(|it| *it != fault.node && cluster.members.is_up(it)) {
            return false;
        }
        tracing::warn!("{} could not read a job's files: {}", fault.node, fault.failure.error);
        self.doubted.extend(nodes.take(&fault.node));
        if !refused_by.contains(&fault.node) {
            refused_by.push(fault.node.clone());
        }
        true
    }
}

impl StepScheduler {
    /// Lets only these nodes, which are up, read the job's files.
    pub fn set_readers(&mut self, nodes: &BTreeSet<NodeName>) {
        if self.readers.nodes.as_ref() != Some(nodes) {
            self.readers.nodes = Some(nodes.clone());
        }
    }

    /// Returns the readers that have failed to read the files since the last call.
    pub fn take_doubted_readers(&mut self) -> Vec<NodeName> {
        std::mem::take(&mut self.readers.doubted)
    }

    /// Whether no node may read the job's files.
    pub fn lacks_readers(&self) -> bool {
        self.readers.nodes.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub fn may_read(&self, node: &NodeName) -> bool {
        self.readers.nodes.as_ref().is_none_or(|nodes| nodes.contains(node))
    }

    /// Whether the bucket with the job's files has denied this node.
    pub fn is_denied(&self, node: &NodeName) -> bool {
        self.readers.denied.contains(node)
    }

    /// What a step of this size waits for, if the nodes that could run it may not read the files.
    pub fn awaited_reader(&self, cluster: &Cluster, memory_bytes: u64) -> Option<String> {
        let nodes =
            self.readers.nodes.as_ref().filter(|it| it.len() < cluster.members.up_count())?;
        let are_too_small = nodes.iter().all(|it| self.outgrows(cluster, it, memory_bytes));
        are_too_small
            .then(|| "a node that sees its files, and has the memory to read them".to_owned())
    }

    /// Whether this reader should get the step. One that has refused it does only if no other could.
    pub fn suits_reader<S: Variant<Of = IngestStep>>(
        &self,
        cluster: &Cluster,
        slot: &Slot<S>,
        node: &NodeName,
        memory_bytes: u64,
    ) -> bool {
        let has_refused = |node| slot.refused_by.iter().flatten().any(|it| it == node);
        let is_unfit = |node| {
            !cluster.members.is_up(node)
                || is_spared(cluster, &cluster.members[node])
                || self.outgrows(cluster, node, memory_bytes)
        };
        !has_refused(node)
            || self.readers.nodes.iter().flatten().all(|it| has_refused(it) || is_unfit(it))
    }

    /// Like [`pick_any`](Self::pick_any), for a step that reads the files.
    pub fn pick_reader<S: Variant<Of = IngestStep>>(
        &self,
        cluster: &Cluster,
        slot: &Slot<S>,
        memory_bytes: u64,
    ) -> Option<Picked> {
        let was_refused = slot.refused_by.as_ref().is_some_and(|it| !it.is_empty());
        match &self.readers.nodes {
            Some(nodes) if was_refused || nodes.len() < cluster.members.up_count() => {
                let suits = |node: &&NodeName| self.suits_reader(cluster, slot, node, memory_bytes);
                self.pick(cluster, nodes.iter().filter(suits), memory_bytes)
            }
            None if !self.readers.denied.is_empty() => {
                let is_fit = |it: &&NodeName| {
                    !self.is_denied(it) && !self.outgrows(cluster, it, memory_bytes)
                };
                match Vec::from_iter(cluster.members.up().map(|it| it.name()).filter(is_fit)) {
                    others if others.is_empty() => self.pick_any(cluster, memory_bytes),
                    others => self.pick(cluster, others, memory_bytes),
                }
            }
            _ => self.pick_any(cluster, memory_bytes),
        }
    }

    /// Starts a step whose failure is that node's alone, with about this much memory, if the node has that
    /// free. It needs no core, since it mostly waits for files, and every node must run it before the job can start.
    pub fn start_aside<S: Variant<Of = IngestStep>>(
        &mut self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
        (node, memory_bytes): (&NodeName, u64),
        step: impl FnOnce() -> S,
    ) {
        let member = &cluster.members[node];
        let memory_bytes = memory_bytes.max(1 << 20).min(cluster.tasks.ingest_memory_bytes(member));
        let has_memory = cluster.tasks.free_memory_bytes(member) >= memory_bytes;
        if has_memory || cluster.tasks.takes_turn(member, memory_bytes, false) {
            super::log_start::<S>(node);
            let task = Ingest {
                step: Box::new(step().into()),
                memory_bytes,
                name: None,
                reading: self.reading,
            };
            slot.task = Some(cluster.start(node, task, memory_bytes));
        }
    }

    /// Returns the outcome of such a step, once it has ended.
    pub fn collect_aside<S: Variant<Of = IngestStep>>(
        &mut self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
    ) -> Option<Result<S::Reply, Failure>> {
        let result = cluster.tasks.poll(slot.task.as_ref()?).transpose()?;
        slot.task = None;
        cluster.release_retired();
        self.forget_least_busy();
        Some(result.map_err(|fault| fault.failure).and_then(|output| Ok(S::unwrap(output)?)))
    }
}

#[cfg(test)]
mod tests {
    use rotamax_base::Error;

    use super::*;
    use crate::testing::{cluster_of, node, spec};

    #[test]
    fn a_node_that_has_forgotten_the_files_is_never_believed() {
        for has_forgotten_files in [false, true] {
            let mut readers =
                ReaderSet { nodes: Some([0, 1].map(node).into()), ..Default::default() };
            let failure = Failure { has_forgotten_files, ..Error::bad_input("it changed").into() };
            let (cluster, fault) = (cluster_of([0, 1].map(spec)), Fault { node: node(0), failure });
            assert_eq!(readers.doubts(&cluster, &fault, &mut vec![node(1)]), has_forgotten_files);
        }
    }
}
