//! The state of the cluster, as clients are shown it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_wire::{ClusterView, NodeView};

use crate::{cluster::Cluster, drains::Drains, queue::JobQueue, repair::Repair};

/// Describes the nodes and the copies. `reports` is the number of reports that the leader has received.
pub(super) fn of_cluster(
    cluster: &Cluster,
    jobs: &JobQueue,
    repair: &Repair,
    drains: &Drains,
    reports: u64,
) -> ClusterView {
    let (mut job_of_node, mut stragglers) = (BTreeMap::new(), BTreeSet::new());
    for training in jobs.trainings() {
        for node in training.nodes() {
            if !(training.is_guest() && job_of_node.contains_key(node)) {
                job_of_node.insert(node, training.job());
            }
        }
        stragglers.extend(training.stragglers(cluster));
    }
    let mut unreadable = BTreeMap::new();
    for copy in cluster.replicas.set_aside().iter() {
        *unreadable.entry(&copy.node).or_insert(0) += 1;
    }
    let nodes = cluster.members.iter().map(|member| NodeView {
        spec: member.spec.clone(),
        up: member.up,
        job: job_of_node.get(member.name()).copied().filter(|_| member.up),
        straggler: stragglers.contains(member.name()) || member.slowdown().is_some(),
        stored_bytes: member.stored_bytes,
        unreadable_copies: unreadable.get(member.name()).copied().unwrap_or(0),
        metrics: member.metrics.map(|(metrics, _)| metrics).unwrap_or_default(),
        drain: drains.state_of(member.name()),
    });
    ClusterView {
        leader: cluster.members.leader().clone(),
        term: cluster.term,
        nodes: nodes.collect(),
        copies_to_repair: repair.objects_to_repair(),
        objects_unavailable: (repair.objects_to_repair())
            .map(|_| cluster.replicas.unavailable().count() as u64),
        // The caller fills this in, because it is the one that replicates the records.
        record_replicas: 0,
        rejections: cluster.tasks.rejections(),
        transactions: cluster.log.transactions(),
        reports,
        strangers: Vec::new(),
        waiting_for: None,
    }
}
