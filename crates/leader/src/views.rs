//! The state of the cluster, as clients are shown it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_wire::{ClusterView, NodeView};

use crate::Leader;

impl Leader {
    pub(crate) fn cluster_view(&self) -> ClusterView {
        let cluster = &self.cluster;
        let (mut storage_nodes, mut stragglers) = (BTreeMap::new(), BTreeSet::new());
        for training in self.jobs.trainings() {
            storage_nodes.extend(training.nodes().map(|node| (node, training.job())));
            stragglers.extend(training.stragglers(cluster));
        }
        let nodes = cluster.members.iter().map(|member| NodeView {
            spec: member.spec.clone(),
            up: member.up,
            job: storage_nodes.get(member.name()).copied().filter(|_| member.up),
            straggler: stragglers.contains(member.name()),
            stored_bytes: member.stored_bytes,
            metrics: member.metrics.map(|(metrics, _)| metrics).unwrap_or_default(),
        });
        ClusterView {
            leader: cluster.members.leader().clone(),
            term: self.term,
            nodes: nodes.collect(),
            copies_to_repair: cluster.replicas.shortages().len() as u64,
            objects_unavailable: cluster.replicas.unavailable().count() as u64,
            record_replicas: 0,
            rejections: cluster.tasks.rejections(),
            transactions: cluster.log.transactions(),
            reports: self.reports,
        }
    }
}
