//! Works out how much disk a job reserves.
//!
//! A job reserves two amounts. It *retains* its data, its model and its normalizers even while it is
//! idle. It needs *working space* on top of that to make progress. A job that is running has a
//! working space to itself, but jobs that are queued or have ended share one, because they can take
//! turns. `journal/disk-reservations.md` has the measurements behind that choice.

use std::collections::BTreeMap;

use rotamax_algorithm::{ClassOrder, Normalizer, Sampler};
use rotamax_base::Failpoint;
use rotamax_ingest::least_term_list_bytes;
use rotamax_wire::NodeSpec;

use crate::{Needs, slice_budget_bytes};

/// Each copy carries a checksum for every page, and a disk cannot be filled to its last byte.
const DISK_SLACK: f64 = 1.05;

/// The most that one section adds to its object's index.
const INDEX_BYTES: u64 = 16;
/// What ingest adds to each row while shuffling it, to record its place in its block.
const RUN_ROW_BYTES: u64 = 4;
/// What a row takes in its chunk, in the term list and in the ranks, to have its copies counted.
const COUNTED_ROW_BYTES: u64 = 33;

/// The disk that one job, or several, may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reservation {
    /// What stays on disk while the job is idle.
    pub retained_bytes: u64,
    /// The space for the epoch that is being written, for a rebuild, or for ingest. For several
    /// jobs it is the most that any one of them needs.
    pub working_bytes: u64,
}

impl Reservation {
    /// The disk on which every job can finish, though perhaps only one at a time.
    pub fn bytes(self) -> u64 {
        self.retained_bytes.saturating_add(self.working_bytes)
    }

    /// The reservation of both together, with one working space between them.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            retained_bytes: self.retained_bytes.saturating_add(other.retained_bytes),
            working_bytes: self.working_bytes.max(other.working_bytes),
        }
    }
}

impl Needs {
    /// The most that one epoch's class blocks take. Training keeps each block within its bound,
    /// and a job whose model passes the size that it declared is stopped.
    pub fn stored_weights_bytes(&self) -> u64 {
        self.footprint.layout().max_model_bytes().min(self.max_model_bytes.unwrap_or(u64::MAX))
            / if Failpoint::Underbooked.is_on() { 100 } else { 1 }
    }

    /// The most that stays on disk once the job is done, counting every copy.
    pub fn final_disk_bytes(&self) -> u64 {
        self.finished_bytes(self.stored_weights_bytes())
    }

    /// The disk that all copies of its uploaded files take.
    pub(crate) fn upload_disk_bytes(&self) -> u64 {
        self.on_disk(self.upload_bytes)
    }

    fn finished_bytes(&self, weights_bytes: u64) -> u64 {
        let models = if self.keep_epochs { u64::from(self.epochs) } else { 1 };
        let normalizers = self.per_row_bytes::<Normalizer>() * u64::from(self.epochs);
        let weights = weights_bytes.saturating_mul(models);
        let inputs = self.schedule_bytes() + self.model_header_bytes();
        self.on_disk_with_data(weights.saturating_add(inputs + normalizers))
    }

    /// The disk that all copies of the data set take, and of other objects of this total size.
    fn on_disk_with_data(&self, bytes: u64) -> u64 {
        match self.taken_data_bytes {
            Some(data_bytes) => self.on_disk(bytes).saturating_add(data_bytes),
            None => self.on_disk(bytes.saturating_add(self.data_set_bytes())),
        }
    }

    /// The job's reservation on these nodes, for the largest model that it may have.
    pub fn reservation(&self, nodes: &[&NodeSpec]) -> Reservation {
        self.reservation_for(self.stored_weights_bytes(), nodes)
    }

    /// The job's reservation if each epoch's class blocks take `weights_bytes`.
    pub fn reservation_for(&self, weights_bytes: u64, nodes: &[&NodeSpec]) -> Reservation {
        let loading = self.on_disk_with_data(self.upload_bytes);
        let held_out = self.on_disk(self.held_out_bytes);
        let retained_bytes =
            self.finished_bytes(weights_bytes).saturating_add(held_out).max(loading);
        let block_bytes = self.largest_block_bytes();
        let of_training = |node: &NodeSpec| self.largest_shard_bytes(node.memory_bytes);
        let training = (self.training_bytes(weights_bytes))
            .saturating_add(self.margins(nodes, |node| block_bytes.max(of_training(node))));
        let ingest = self.ingest_bytes(self.most_data_bytes(), retained_bytes, nodes.len() as u64)
            + self.margins(nodes, |_| block_bytes);
        Reservation { retained_bytes, working_bytes: training.max(ingest) }
    }

    /// The working space in which the job could read its files again beside its stored data, even if it was
    /// [admitted without that](crate::Concessions::reads_once).
    pub fn second_reading_bytes(&self, nodes: &[&NodeSpec]) -> u64 {
        let (needs, block_bytes) =
            (Self { reads_once: false, ..self.clone() }, self.largest_block_bytes());
        // The runs have the rows as they are stored, unless those were rescaled afterwards.
        let is_rescaled = self.measured.scaled_columns > 0;
        let data_bytes = if is_rescaled { self.most_data_bytes() } else { self.data_bytes() };
        match needs.may_read_again() {
            true => {
                needs.ingest_bytes(data_bytes, 0, nodes.len() as u64)
                    + self.margins(nodes, |_| block_bytes)
            }
            false => 0,
        }
    }

    /// Training needs space for a second epoch of weights and normalizers, and for the parts of its
    /// split laps. A rebuild uses it for one copy of each of two old epochs. A part has one copy, but
    /// all may be on a machine that must take every class block too.
    fn training_bytes(&self, weights_bytes: u64) -> u64 {
        let split = self.footprint.layout().blocks().iter().filter(|block| block.parts > 1);
        let parts: u64 = split.map(|block| u64::from(block.parts) * block.max_stored_bytes).sum();
        let has_every_epoch = self.keep_epochs && !self.warm_start;
        let second_epoch = if has_every_epoch { 0 } else { weights_bytes };
        self.on_disk(second_epoch.saturating_add(self.per_row_bytes::<Normalizer>()))
            .saturating_add(self.on_disk(parts))
    }

    /// The most that ingest takes beyond `retained_bytes`. Its temporary files are the parsed rows
    /// (chunks) with their term lists, the terms' ranks, and the shuffled rows (runs). All but the ranks
    /// have one copy, on any disk. `data_bytes` bounds one copy of the numbered rows.
    fn ingest_bytes(&self, data_bytes: u64, retained_bytes: u64, nodes: u64) -> u64 {
        let (shape, measured) = (self.footprint.layout().shape, self.measured);
        let indexes = measured.chunks * u64::from(shape.example_blocks) * INDEX_BYTES;
        let ranks = measured.rank_bytes;
        let rows = data_bytes + shape.rows * RUN_ROW_BYTES + indexes;
        let names = self.catalogue_bytes() + 4 * u64::from(shape.features);
        let names_and_sample = names + Sampler::most_sample_bytes(shape);
        let runs = rows + names_and_sample;

        // A run is never split, and can be several times as large as its chunk. The next run is
        // counted already, so with one to spare for each other node, some disk has space for it.
        let chunk_bytes = measured.parsed_bytes.saturating_sub(measured.summary_bytes);
        let growth = (runs as f64 / chunk_bytes.max(1) as f64).max(2.0);
        let spare = nodes.saturating_sub(1) * (growth * measured.largest_chunk_bytes as f64) as u64;
        // The term lists make way for the runs.
        let lists = least_term_list_bytes(measured.listed_entries());
        let scattering = one_copy(measured.parsed_bytes + runs.saturating_sub(lists) + spare);
        if self.may_read_again() {
            // The runs may all be on a machine that must keep every example block too.
            return self.on_disk(runs).max(scattering) + self.on_disk(ranks);
        }
        if !self.reads_files || measured.stored_bytes.is_some() {
            return 0;
        }

        // If the disks are short, the example blocks get further copies only once the runs are gone.
        // `plan` has measured nothing, so both it and admission allow at least what is usually enough.
        let rows = rows + (data_bytes / 8).saturating_sub(indexes);
        let usual_ranks = ranks.max(data_bytes / 8 + shape.rows * COUNTED_ROW_BYTES);
        let assembling = one_copy(rows + data_bytes) + self.on_disk(names_and_sample + usual_ranks);
        let beside = self.upload_bytes + self.data_set_bytes() - data_bytes;
        (assembling.max(scattering + self.on_disk(ranks)) + self.on_disk(beside))
            .saturating_sub(retained_bytes)
    }

    /// The part of the nodes' disks that cannot hold their shares of the copies. Every node keeps the
    /// catalogue's header and the schedule. A copy is never split, so up to one object's worth of
    /// each disk is wasted, and as much again is needed to move a copy from a fuller disk.
    fn margins(&self, nodes: &[&NodeSpec], object_bytes: impl Fn(&NodeSpec) -> u64) -> u64 {
        let kept_bytes = self.measured.header_bytes + self.schedule_bytes();
        capacity_bytes(nodes, self.replicas)
            - usable_bytes(nodes, self.replicas, |node| kept_bytes + 2 * object_bytes(node))
    }

    /// The size of all example blocks, or a bound on it until they have been stored.
    pub fn data_bytes(&self) -> u64 {
        self.measured.stored_bytes.unwrap_or_else(|| self.most_data_bytes())
    }

    fn most_data_bytes(&self) -> u64 {
        let shape = self.footprint.layout().shape;
        if self.measured.has_short_values { shape.data_bytes_with(2) } else { shape.data_bytes() }
    }

    /// The size of the largest object that a node with this much memory may save for the job.
    pub fn largest_object_bytes(&self, memory_bytes: u64) -> u64 {
        self.largest_block_bytes().max(self.largest_shard_bytes(memory_bytes))
    }

    fn largest_block_bytes(&self) -> u64 {
        let layout = self.footprint.layout();
        let example_block = layout.shape.data_bytes() / u64::from(layout.shape.example_blocks);
        let class_block = layout.blocks().iter().map(|block| block.max_stored_bytes).max();
        class_block.unwrap_or(0).max(example_block).max(self.model_header_bytes())
    }

    fn largest_shard_bytes(&self, memory_bytes: u64) -> u64 {
        let share =
            slice_budget_bytes(memory_bytes) as f64 / self.footprint.all_slices_bytes() as f64;
        (self.per_row_bytes::<Normalizer>() as f64 * share.min(1.0)) as u64
    }

    fn schedule_bytes(&self) -> u64 {
        self.footprint.schedule_bytes() + u64::from(self.measured.scaled_columns) * 24
    }

    /// A warm start may save its own header, which may have its parent's names.
    fn model_header_bytes(&self) -> u64 {
        match self.parent_header_bytes {
            0 => 0,
            parent_bytes => parent_bytes + self.measured.header_bytes,
        }
    }

    fn catalogue_bytes(&self) -> u64 {
        let shape = self.footprint.layout().shape;
        let usual = u64::from(shape.features) * 16 + u64::from(shape.classes) * 64;
        usual.max(self.measured.catalogue_bytes)
    }

    fn data_set_bytes(&self) -> u64 {
        let shape = self.footprint.layout().shape;
        self.data_bytes() + self.catalogue_bytes() + ClassOrder::most_vector_bytes(shape)
    }

    /// The stored size of one `T` for each row, however the rows are cut into shards.
    fn per_row_bytes<T>(&self) -> u64 {
        let shape = self.footprint.layout().shape;
        self.footprint.layout().stored_normalizers() * size_of::<T>() as u64
            + u64::from(shape.example_blocks) * INDEX_BYTES
    }

    /// The disk that all copies of objects of this total size take.
    fn on_disk(&self, bytes: u64) -> u64 {
        (bytes as f64 * f64::from(self.replicas) * DISK_SLACK) as u64
    }
}

/// The disk that one copy of objects of this total size takes.
fn one_copy(bytes: u64) -> u64 {
    (bytes as f64 * DISK_SLACK) as u64
}

/// How many bytes the disks can hold if every object has this many copies, each on another machine.
/// A machine can use at most one copy of everything, however large its disks are.
pub fn capacity_bytes(nodes: &[&NodeSpec], replicas: u8) -> u64 {
    usable_bytes(nodes, replicas, |_| 0)
}

/// Like [`capacity_bytes`], but leaves out an `unusable` part of each node's disk.
fn usable_bytes(nodes: &[&NodeSpec], replicas: u8, unusable: impl Fn(&NodeSpec) -> u64) -> u64 {
    let mut hosts: BTreeMap<&str, u64> = BTreeMap::new();
    for node in nodes {
        *hosts.entry(&node.host).or_default() += node.disk_bytes.saturating_sub(unusable(node));
    }
    let mut hosts: Vec<u64> = hosts.into_values().collect();
    hosts.sort_unstable_by(|a, b| b.cmp(a));
    let replicas = usize::from(replicas);
    let one_copy = (0..replicas)
        .map(|largest| hosts.iter().skip(largest).sum::<u64>() / (replicas - largest) as u64)
        .min();
    one_copy.unwrap_or(0) * replicas as u64
}
