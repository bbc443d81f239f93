//! What the jobs' metadata takes of the nodes' memory, and how much of it a cluster can have.
//!
//! **Metadata** is the jobs' records and the lists of copies. The leader holds all the records and
//! lists every copy, and each node lists the copies on its own disk. A node has a few megabytes for
//! that in its [`process_bytes`](crate::process_bytes). Any more is taken from what it can give to
//! tasks. `journal/bugs/one-job-aborts-every-leader.md` has the measurements behind the figures.

use std::{collections::BTreeMap, iter::Sum, ops::Add};

use rotamax_base::ByteSize;
use rotamax_features::Pages;
use rotamax_wire::{NodeSpec, record::LeaderMemory};

use crate::{
    Needs,
    footprint::{least_memory_bytes, rounded_up},
    lack::Lack,
    task_budget_bytes,
};

/// An epoch's list of at most this many class blocks stays after its weights are collected. It is
/// about as large as the epoch's other records, and lets a rebuild check its every step.
pub const SHORT_LIST_BLOCKS: u32 = 8;
/// The most tasks among which one slice replica divides its share of merging a slice.
pub const MAX_MERGES_PER_REPLICA: u64 = 8;
/// Every new leader must read all the records from etcd in one reply, within a few seconds.
const MAX_RECORD_BYTES: u64 = 192 << 20;

/// The part of a node's `process_bytes` that is for metadata and for a leader's sessions.
const ALLOWANCE_BYTES: u64 = 6 << 20;
/// A leader has this much for metadata, even if its sessions alone have taken more than its share.
const LEAST_ROOM_BYTES: u64 = 4 << 20;
/// Admission leaves one part in this many of a node's room for metadata free. It is for the audit
/// events, for garbage that has not been collected yet, and for old epochs that are being read.
const SPARE_SHARE: u64 = 8;

/// What the leader holds for a node's session, with its connection.
const SESSION_BYTES: u64 = 20_000;
/// What the leader holds for each object and for each copy, while it looks for those to repair.
const LEADER_OBJECT_BYTES: u64 = 280;
const LEADER_COPY_BYTES: u64 = 130;
/// What is set aside for each copy on a node's own disk. It leaves room for more than were expected.
const NODE_COPY_BYTES: u64 = 450;
/// The most that a node holds for each, which is while it starts.
const MOST_COPY_BYTES: u64 = 280;
/// What it holds for each while no job writes or removes any.
const SETTLED_COPY_BYTES: u64 = 160;
/// What the leader holds for each class block in a job's layout, and for each lap of an epoch.
const LAYOUT_BLOCK_BYTES: u64 = 32;
const LAP_BYTES: u64 = 300;
/// A chunk of parsed rows comes with a list of terms, a summary and a run of shuffled rows.
const OBJECTS_PER_CHUNK: u64 = 4;

/// Upper bounds on the sizes of the parts of a record, as JSON. An epoch's includes its three keys.
const EPOCH_BYTES: u64 = 900;
const SAVED_BLOCK_BYTES: u64 = 160;
const SHARD_BYTES: u64 = 140;
const OBJECT_BYTES: u64 = 100;

/// An amount of metadata. Build it from the parts that a job has, and add those up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Metadata {
    record_bytes: u64,
    /// The part of `record_bytes` that is lists of objects.
    listed_bytes: u64,
    objects: u64,
    copies: u64,
    /// Whatever else the leader holds.
    other_bytes: u64,
}

impl Metadata {
    /// Records of this size as JSON, which take `other_bytes` more than usual once they are parsed.
    pub fn of_records(record_bytes: u64, other_bytes: u64) -> Self {
        Self { record_bytes, other_bytes, ..Self::default() }
    }

    fn of_listed(objects: u64, bytes_each: u64, replicas: u8) -> Self {
        let (record_bytes, copies) = (objects * bytes_each, objects * u64::from(replicas));
        Self { record_bytes, listed_bytes: record_bytes, objects, copies, other_bytes: 0 }
    }

    /// The objects of a data set or of a parent model.
    pub fn of_objects(count: u64, replicas: u8) -> Self {
        Self::of_listed(count, OBJECT_BYTES, replicas)
    }

    /// Class blocks that are on the disks, and in their epochs' lists.
    pub fn of_class_blocks(count: u64, replicas: u8) -> Self {
        Self::of_listed(count, SAVED_BLOCK_BYTES, replicas)
    }

    /// A job's committed epochs, which have this many normalizer shards in all.
    pub fn of_epochs(
        epochs: u32,
        class_blocks: u32,
        shards: u64,
        keep: bool,
        replicas: u8,
    ) -> Self {
        let (is_short, blocks) = (class_blocks <= SHORT_LIST_BLOCKS, u64::from(class_blocks));
        let kept = u64::from(if keep { epochs } else { epochs.min(1) });
        let short_lists = if is_short { u64::from(epochs) - kept } else { 0 };
        let bytes = u64::from(epochs) * EPOCH_BYTES + short_lists * blocks * SAVED_BLOCK_BYTES;
        Self::of_records(bytes, kept.min(1) * blocks * LAYOUT_BLOCK_BYTES)
            + Self::of_class_blocks(kept * blocks, replicas)
            + Self::of_listed(shards, SHARD_BYTES, replicas)
    }

    /// The larger of each figure.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        self.with(other, u64::max)
    }

    /// What is left without `part`.
    #[must_use]
    pub fn without(self, part: Self) -> Self {
        self.with(part, u64::saturating_sub)
    }

    fn with(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            record_bytes: join(self.record_bytes, other.record_bytes),
            listed_bytes: join(self.listed_bytes, other.listed_bytes),
            objects: join(self.objects, other.objects),
            copies: join(self.copies, other.copies),
            other_bytes: join(self.other_bytes, other.other_bytes),
        }
    }

    /// What a leader needs for the records alone, as JSON and parsed, without any list of copies.
    pub fn reading_bytes(self) -> u64 {
        self.record_bytes * 3 / 2 + self.other_bytes
    }

    /// What [`Self::reading_bytes`] becomes if the JSON is kept compressed. Only a list of objects is
    /// sure to shrink.
    pub fn compressed_bytes(self) -> u64 {
        self.reading_bytes().saturating_sub(self.listed_bytes * 7 / 10)
    }

    /// What each of this many nodes needs for the list of its own copies. It may have twice its
    /// share, because copies are made near the work, and move when a node is lost.
    fn node_bytes(self, nodes: usize) -> u64 {
        self.objects.min((2 * self.copies).div_ceil(nodes.max(1) as u64)) * NODE_COPY_BYTES
    }

    /// What the node that leads this many nodes needs, besides their sessions. A long record is in
    /// memory once more while a new leader joins its pages.
    pub fn leader_bytes(self, nodes: usize) -> u64 {
        let lists = self.objects * LEADER_OBJECT_BYTES + self.copies * LEADER_COPY_BYTES;
        (self.reading_bytes() + lists).max(self.record_bytes * 5 / 2) + self.node_bytes(nodes)
    }

    /// What [`Self::leader_bytes`] becomes if only an eighth of these nodes are left, and have taken
    /// over the others' copies. Admission charges this, or the loss of nodes could leave no node able
    /// to lead. In a cluster of a few dozen nodes it is a copy of every object.
    fn most_leader_bytes(self, nodes: usize) -> u64 {
        self.leader_bytes(nodes / 8)
    }

    /// The memory that it takes from tasks, in a cluster of this many nodes.
    pub fn overhead(self, nodes: usize) -> Overhead {
        Overhead {
            node_bytes: overhead_bytes(self.node_bytes(nodes)),
            leader_bytes: overhead_bytes(self.leader_bytes(nodes) + nodes as u64 * SESSION_BYTES),
        }
    }

    /// Whether a node with this much memory can hold it as the leader of this many nodes.
    pub fn fits_leader(self, memory_bytes: u64, nodes: usize) -> bool {
        self.leader_bytes(nodes) <= room_bytes(memory_bytes, nodes)
    }

    /// The least memory for which [`Self::fits_leader`] holds.
    pub fn least_leader_memory_bytes(self, nodes: usize) -> u64 {
        least_memory_bytes(|memory_bytes| self.fits_leader(memory_bytes, nodes))
    }

    /// Whether these nodes can hold it, if they use half of the room that admission leaves free.
    pub fn fits(self, nodes: &[&NodeSpec]) -> bool {
        let room_bytes = room_bytes(leaders_memory_bytes(nodes), nodes.len());
        self.most_leader_bytes(nodes.len()) <= admitted(room_bytes).midpoint(room_bytes)
    }

    /// For how many more copies of uploaded files these nodes have room beside it, even if they are
    /// all sent to the smallest node.
    pub fn spare_copies(self, nodes: &[&NodeSpec]) -> u64 {
        let (count, each) = (nodes.len(), Self::of_objects(1, 1).leader_bytes(1));
        let leader = room_bytes(leaders_memory_bytes(nodes), count);
        let smallest = nodes.iter().map(|node| room_bytes(node.memory_bytes, 0)).min();
        let on_smallest = smallest.unwrap_or(0).saturating_sub(self.node_bytes(count));
        (leader.saturating_sub(self.leader_bytes(count)) / each).min(on_smallest / NODE_COPY_BYTES)
    }

    /// The share of the most that admission allows on these nodes.
    pub fn share_of_limit(self, nodes: &[&NodeSpec]) -> f64 {
        let limit = admitted(room_bytes(leaders_memory_bytes(nodes), nodes.len()));
        let of_memory = self.most_leader_bytes(nodes.len()) as f64 / limit as f64;
        of_memory.max(self.record_bytes as f64 / MAX_RECORD_BYTES as f64)
    }

    /// Explains why admission does not allow this much beside what is `taken`, if it does not.
    pub fn excess(self, taken: Self, nodes: &[&NodeSpec]) -> Option<String> {
        self.lack(taken, nodes).map(|lack| lack.to_string())
    }

    pub(crate) fn lack(self, taken: Self, nodes: &[&NodeSpec]) -> Option<Lack> {
        const REMEDIES: &str = "fewer epochs kept, a larger block_width, or old jobs deleted";
        let (all, count) = (self + taken, nodes.len());
        if all.record_bytes > MAX_RECORD_BYTES {
            let [need, most, taken] =
                [self.record_bytes, MAX_RECORD_BYTES, taken.record_bytes].map(ByteSize);
            return Some(Lack::beyond_memory(format!(
                "its records need {need} in etcd; there is {most}, of which other jobs take \
                 {taken}. It would fit with {REMEDIES}"
            )));
        }
        let excess = |bytes: &dyn Fn(Self) -> u64, memory_bytes, sessions, nodes: &str| {
            let limit = |memory_bytes| admitted(room_bytes(memory_bytes, sessions));
            let (all, taken) = (bytes(all), bytes(taken));
            (all > limit(memory_bytes)).then(|| {
                let enough = rounded_up(least_memory_bytes(|it| all <= limit(it)));
                let [need, memory, limit, taken] =
                    [all - taken, memory_bytes, limit(memory_bytes), taken].map(ByteSize);
                let before = format!(
                    "its records and lists of copies need {need} of memory on {nodes}. A node of \
                     {memory} has {limit} for those, of which other jobs take {taken}. It would \
                     fit with"
                );
                Lack::on_each_node(before, enough, format!(", or with {REMEDIES}"))
            })
        };
        let smallest = nodes.iter().map(|node| node.memory_bytes).min().unwrap_or(0);
        let leaders = leaders_memory_bytes(nodes);
        excess(&|it| it.most_leader_bytes(count), leaders, count, "any node that may lead")
            .or_else(|| excess(&|it| it.node_bytes(count), smallest, 0, "every node"))
    }
}

impl Add for Metadata {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.with(other, u64::saturating_add)
    }
}

impl Sum for Metadata {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Self::add)
    }
}

/// The memory that metadata takes from the nodes. Plan a node's tasks as if it had that much less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overhead {
    /// What it takes from a node that does not lead.
    pub node_bytes: u64,
    /// What it takes from the leader.
    pub leader_bytes: u64,
}

impl Overhead {
    /// What it takes from a node that has no more than its share of the copies.
    pub fn bytes_on(self, is_leader: bool) -> u64 {
        if is_leader { self.leader_bytes } else { self.node_bytes }
    }

    /// How much more it takes from a node that has this many copies, if those are far over its share.
    pub fn excess_bytes(self, copies: u64) -> u64 {
        overhead_bytes(copies * MOST_COPY_BYTES).saturating_sub(self.node_bytes)
    }

    /// The memory that each node has left, largest first, if the largest of them leads.
    pub fn memories(self, nodes: &[&NodeSpec]) -> Vec<u64> {
        let mut memories = Vec::from_iter(nodes.iter().map(|node| node.memory_bytes));
        memories.sort_unstable_by(|a, b| b.cmp(a));
        for (rank, memory) in memories.iter_mut().enumerate() {
            *memory = memory.saturating_sub(self.bytes_on(rank == 0));
        }
        memories.sort_by(|a, b| b.cmp(a));
        memories
    }
}

/// What a node takes from its tasks when it holds this much metadata. The figure rises in steps, so
/// that a slice need not move for every small change.
pub fn overhead_bytes(held_bytes: u64) -> u64 {
    let bytes = held_bytes.saturating_sub(ALLOWANCE_BYTES);
    bytes.next_multiple_of((bytes.next_power_of_two() / 16).max(1 << 20))
}

/// The memory for the list of this many copies on a node's own disk.
pub fn list_bytes(copies: usize) -> u64 {
    copies as u64 * NODE_COPY_BYTES
}

/// The most copies that a node with this much memory can list. It refuses to store more.
pub fn most_copies(memory_bytes: u64) -> u64 {
    room_bytes(memory_bytes, 0) / MOST_COPY_BYTES
}

/// A node with this many copies is given no more, unless a job can save on no other.
pub fn ample_copies(memory_bytes: u64) -> u64 {
    admitted(most_copies(memory_bytes))
}

/// What a leader holds that lists no other node's copies, and whose own have this [`list_bytes`].
pub fn overfull_bytes(needed: LeaderMemory, list_bytes: u64) -> u64 {
    needed.compressed_bytes + list_bytes / NODE_COPY_BYTES * SETTLED_COPY_BYTES
}

/// The most metadata that a node can hold, if it has this many sessions and runs no task.
pub fn room_bytes(memory_bytes: u64, sessions: usize) -> u64 {
    let all = task_budget_bytes(memory_bytes) + ALLOWANCE_BYTES;
    all.saturating_sub(sessions as u64 * SESSION_BYTES).max(LEAST_ROOM_BYTES)
}

fn admitted(room_bytes: u64) -> u64 {
    room_bytes - room_bytes / SPARE_SHARE
}

/// More than half of the machines have a node with this much memory. A smaller node leaves the lead
/// to those if it has to, so one small node does not limit a cluster of large ones.
fn leaders_memory_bytes(nodes: &[&NodeSpec]) -> u64 {
    let mut hosts: BTreeMap<&str, u64> = BTreeMap::new();
    for node in nodes {
        let largest = hosts.entry(&node.host).or_default();
        *largest = node.memory_bytes.max(*largest);
    }
    let mut memories = Vec::from_iter(hosts.into_values());
    memories.sort_unstable_by(|a, b| b.cmp(a));
    memories.get(memories.len() / 2).copied().unwrap_or(0)
}

impl Needs {
    /// The most metadata that its data set and its epochs have once it is done, on this many nodes.
    pub fn final_metadata(&self, nodes: usize) -> Metadata {
        let layout = self.footprint.layout();
        let nodes = self.most_nodes.map_or(nodes, |most| nodes.min(most as usize));
        let (shape, nodes) = (layout.shape, nodes.max(1) as u64);
        // Each node merges one shard of an epoch's normalizers, or a few if it has millions of rows.
        let shards = (shape.rows >> 19).clamp(nodes, nodes * MAX_MERGES_PER_REPLICA);
        let shards = u64::from(self.epochs) * shards.min(shape.example_blocks.into());
        // The other four objects are the catalogue's header, the statistics, the order of the
        // classes and the schedule.
        let objects = u64::from(shape.example_blocks + Pages::new(shape.features).count()) + 4;
        let Self { epochs, keep_epochs, replicas, .. } = *self;
        Metadata::of_objects(objects, replicas)
            + Metadata::of_epochs(epochs, layout.class_blocks(), shards, keep_epochs, replicas)
    }

    /// The metadata that it has on top of that while it works. Ingest has its temporary files.
    /// Training has the next epoch, the one that is about to be collected, and a warm start's first
    /// weights.
    pub fn working_metadata(&self) -> Metadata {
        let blocks = u64::from(self.footprint.layout().class_blocks());
        let epochs = 2 * u64::from(!self.keep_epochs) + u64::from(self.warm_start);
        let training = Metadata::of_class_blocks(epochs * blocks, self.replicas)
            + Metadata::of_records(0, blocks * LAP_BYTES);
        training.max(Metadata::of_objects(self.measured.chunks * OBJECTS_PER_CHUNK, 1))
    }
}
