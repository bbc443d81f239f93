//! What admission and the disk reservations know about a job.

use std::sync::Arc;

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_wire::Measured;

use crate::{Footprint, StepMemory, ingest};

/// The facts about a job that decide how much memory and disk it needs.
#[derive(Clone, Debug)]
pub struct Needs {
    /// The job's layout, and the memory that its slices take.
    pub footprint: Footprint,
    /// How many epochs it will commit.
    pub epochs: u32,
    /// How many machines save each of its objects.
    pub replicas: u8,
    /// Whether it keeps every epoch's weights, and not only the last.
    pub keep_epochs: bool,
    /// The size that the job has declared its model will stay within.
    pub max_model_bytes: Option<u64>,
    /// Whether it starts from a parent model's weights.
    pub warm_start: bool,
    /// The size of that model's header, or 0. The job may save a header with the names that it has.
    /// It includes the names of any columns that the job remembers in place of its data's.
    pub parent_header_bytes: u64,
    /// How many nodes must hold each slice in memory, if the user has fixed that.
    pub replicas_per_slice: Option<u32>,
    /// The most nodes that it trains on, if it is kept to fewer than there are.
    pub most_nodes: Option<u32>,
    /// The size of the files that the client uploaded. They are kept until the example blocks are saved.
    pub upload_bytes: u64,
    /// The part of that which is held-out rows. Those are kept longer, until the model is finished.
    pub held_out_bytes: u64,
    /// Whether it still has to read its files, or may have to read them again if data is lost.
    pub reads_files: bool,
    /// See [`Concessions::reads_once`].
    pub reads_once: bool,
    /// If it takes the data that another job has stored, the disk that it needs for copies of that.
    /// Copies that are counted for other jobs may be left out.
    pub taken_data_bytes: Option<u64>,
    /// The sizes that were measured while its data was parsed.
    pub measured: Measured,
    /// The memory of its steps that run on a single node.
    pub steps: StepMemory,
}

/// What a job does without, because it would otherwise be refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Concessions {
    /// See [`Needs::most_nodes`].
    pub most_nodes: Option<u32>,
    /// No disk is reserved for reading its files again. If every copy of an example block is lost,
    /// the files can then replace it only if the disks happen to have the room.
    pub reads_once: bool,
}

impl Needs {
    /// What admission is expected to find for a job whose files have not been read. `known` is what an
    /// earlier job has shown of their sizes, if anything. The options for placement have their defaults.
    /// It is the least with which the job is admitted.
    pub fn expected(config: &Config, shape: Shape, known: Measured) -> Self {
        let measured = ingest::with_usual_sizes(shape, known);
        let layout = Layout::worst_case(config, shape, measured.scaled_columns, &[]);
        let name_bytes = ingest::name_bytes(shape, measured);
        Self {
            steps: StepMemory::new(&layout, measured)
                .with_numbering(shape, name_bytes)
                .with_trials(config, shape, measured),
            footprint: Footprint::estimated(Arc::new(layout)).with_solution(
                rotamax_algorithm::TrialPlan::new(config, shape, measured.traits).solution_bytes(),
            ),
            epochs: config.with_epochs_for(shape).last_epoch(),
            replicas: 2,
            keep_epochs: false,
            max_model_bytes: None,
            warm_start: config.parent.is_some(),
            parent_header_bytes: 0,
            replicas_per_slice: None,
            most_nodes: None,
            upload_bytes: 0,
            held_out_bytes: 0,
            reads_files: true,
            reads_once: true,
            taken_data_bytes: None,
            measured,
        }
    }

    /// What the job does without.
    pub fn concessions(&self) -> Concessions {
        Concessions { most_nodes: self.most_nodes, reads_once: self.reads_once }
    }

    /// The same job on fewer and fewer of this many nodes. Each that trains adds to the records of
    /// every epoch, so a job of very many epochs may fit only if it leaves some alone.
    pub(crate) fn on_fewer_nodes(&self, nodes: usize) -> impl Iterator<Item = Self> {
        let halve = |&count: &u32| (count > 1).then(|| count.div_ceil(2));
        let counts = std::iter::successors(Some(nodes as u32), halve).skip(1);
        counts.map(|count| Self { most_nodes: Some(count), ..self.clone() })
    }

    /// Whether it reserves the disk to read its files while its data is stored. Uploads are gone by then.
    pub(crate) fn may_read_again(&self) -> bool {
        self.reads_files && !self.reads_once && self.upload_bytes <= self.held_out_bytes
    }
}
