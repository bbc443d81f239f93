//! Has the replicas load their slices, and notes when they have.

use rotamax_wire::{BlockRun, Hold, NodeName, Object, Peer};

use super::{Load, SliceData, SlicePlacement};
use crate::{cluster::Cluster, destinations::scratch, tasks::Fault};

/// A new replica is told of at most this many nodes from whose memory it can copy example blocks.
const MAX_MEMORY_SOURCES: usize = 8;

/// If a job has more replicas than this, each waits for its own copy of the schedule before it
/// loads. Otherwise they would all read it from the same two nodes.
const MAX_READERS_OF_THE_SCHEDULE: usize = 64;

/// An indexed example block is seldom more than this many times as large as its stored form.
const SPOOLED_BYTES_PER_STORED_BYTE: u64 = 3;

impl SlicePlacement {
    /// Tells each new replica to load its slices.
    pub fn start_loads(&mut self, cluster: &mut Cluster, slice_data: SliceData) {
        let are_many = self.replicas.len() > MAX_READERS_OF_THE_SCHEDULE;
        let (mut changing, is_guest) = (Vec::new(), self.is_guest());
        for (node, replica) in &mut self.replicas {
            if !matches!(replica.load, Load::NotBegun)
                || (are_many && !cluster.spread(slice_data.schedule, node))
            {
                continue;
            }
            let slice = replica.run;
            let blocks = slice.blocks().map(|block| slice_data.example_blocks[block as usize]);
            let (paging, member) = (replica.slice_budget.paging, &cluster.members[node]);
            let paged =
                blocks.clone().skip(paging.map_or(usize::MAX, |it| it.resident_blocks as usize));
            let spool_bytes = SPOOLED_BYTES_PER_STORED_BYTE * paged.map(|it| it.bytes).sum::<u64>();
            replica.has_spool = paging.is_some()
                && member.stored_bytes + spool_bytes < member.spec.disk_bytes / 2
                && member.spare_copies() > u64::from(slice.count());
            let hold = Hold {
                paging,
                spool: replica.has_spool.then(|| scratch(&cluster.members, node, false)),
                job: self.job,
                schedule: cluster.locate_for(node, slice_data.schedule),
                example_blocks: blocks.map(|block| cluster.locate_for(node, block)).collect(),
                in_memory_of: memory_sources(cluster, slice_data.schedule, slice, node),
                working_bytes: replica.slice_budget.working_bytes,
                slice,
                is_guest,
                is_irreplaceable: slice_data.is_irreplaceable,
                stand_ins: slice_data
                    .stand_ins
                    .iter()
                    .copied()
                    .filter(|&it| slice.contains(it))
                    .collect(),
            };
            changing.extend((!is_guest).then_some((node, replica.resident_run())));
            replica.load =
                Load::Loading(cluster.start(node, hold, replica.slice_budget.memory_bytes));
        }
        // The nodes' old slices are forgotten only now, so that each was offered to the others
        // above as a source.
        for (node, next) in changing {
            let held = cluster.members[node].slice_of(slice_data.schedule);
            let kept = held.zip(next).and_then(|(held, next)| next.shared_with(held));
            cluster.members.set_slice(node, slice_data.schedule, kept);
        }
    }

    /// Has each replica sent a copy of the schedule, so that under a new leader the job can start
    /// again on any side of a partition.
    pub fn spread_schedule(&self, cluster: &mut Cluster, schedule: Object) {
        for replica in self.loaded() {
            cluster.spread(schedule, &replica.peer.name);
        }
    }

    /// Notes which replicas have finished loading. It removes those that have failed or are down,
    /// and returns their faults.
    pub fn poll(&mut self, cluster: &mut Cluster, schedule: Object) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (node, replica) in &mut self.replicas {
            if cluster.members.get(node).is_none_or(|it| it.session != Some(replica.session)) {
                faults.push(Fault::down(node));
                continue;
            }
            let Load::Loading(handle) = &replica.load else { continue };
            match cluster.tasks.poll(handle) {
                Ok(None) => {}
                Ok(Some(())) => {
                    let (job, blocks, token) = (self.job, replica.run, handle.token);
                    let slice = self.cut.partition_point(|slice| slice.end <= blocks.first());
                    tracing::info!(
                        "job {job}: {node} holds slice {slice} (example blocks {blocks}) under \
                         token {token}"
                    );
                    if self.guest_memory.is_empty() {
                        cluster.members.set_slice(node, schedule, replica.resident_run());
                    }
                    replica.load = match std::mem::replace(&mut replica.load, Load::NotBegun) {
                        Load::Loading(handle) => Load::Loaded(handle),
                        other => other,
                    };
                }
                Err(fault) => faults.push(fault),
            }
        }
        faults.iter().for_each(|it| self.remove(&it.node, &it.failure.error.to_string()));
        faults
    }
}

/// Other nodes that have part of `slice` in memory. At most two of them hold the same run.
fn memory_sources(
    cluster: &Cluster,
    schedule: Object,
    slice: BlockRun,
    node: &NodeName,
) -> Vec<(Peer, BlockRun)> {
    let mut sources: Vec<(Peer, BlockRun)> = Vec::new();
    for member in cluster.members.up().filter(|member| member.name() != node) {
        if let Some(held) = member.slice_of(schedule)
            && held.overlap(slice) > 0
            && sources.len() < MAX_MEMORY_SOURCES
            && sources.iter().filter(|(_, other)| *other == held).count() < 2
        {
            sources.push((member.spec.peer.clone(), held));
        }
    }
    sources
}
