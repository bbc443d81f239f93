//! Has the nodes make a warm start's first weights from its parent's.
//!
//! Only the parent is recorded. The first weights follow from it, so they are made whenever the
//! first epoch is to be run and they are not there: at the start, under a new leader, and for a rebuild.

use std::{ops::Range, sync::Arc};

use rotamax_base::Result;
use rotamax_planner::{Needs, StepMemory};
use rotamax_wire::{
    Durability, Inherit, Object, ParentModel, SavedBlock, Submission,
    record::{DataRecord, ParentRecord},
};

use super::steps::{BlockedStep, Slot, StepScheduler};
use crate::{
    cluster::Cluster,
    repair::{DesiredObjects, DesiredReplicas},
};

/// Every step is told where all the parts of both catalogues are. There are few enough steps that
/// these lists have at most this many entries in all, because the leader holds them all at once.
const MAX_LISTED_PARTS: usize = 8192;

/// Converting a byte of weights takes about as long as reading this many of both catalogues.
const WORK_OF_A_STORED_BYTE: u64 = 2;

/// Drives the steps that make a warm start's first weights.
pub(crate) struct Inheriting {
    steps: StepScheduler,
    schedule: Object,
    /// The most that any class block takes.
    block_bytes: u64,
    memory: StepMemory,
    shares: Vec<Share>,
    /// All the shares' blocks, while none is missing.
    whole: Option<Arc<[SavedBlock]>>,
    /// The [count of losses](crate::replicas::Replicas::losses) when the blocks' copies were last looked up.
    checked_losses: u64,
}

/// The class blocks that one step makes.
struct Share {
    class_blocks: Range<u32>,
    /// See [`Inherit::parent_blocks`].
    parent_blocks: Vec<Object>,
    slot: Slot<Inherit>,
    /// The blocks that the step has made. The list is emptied if one of them is lost.
    made: Vec<SavedBlock>,
}

impl Share {
    /// Whether its step must be started.
    fn is_due(&self) -> bool {
        self.slot.is_idle() && self.made.is_empty()
    }
}

impl Inheriting {
    /// `parent_blocks` is the schedule's [`rotamax_wire::Scheduled::parent_blocks`].
    pub fn new(
        cluster: &Cluster,
        schedule: Object,
        needs: &Needs,
        (data, parent): (&DataRecord, &ParentRecord),
        parent_blocks: &[u32],
        admitted_memory_bytes: u64,
    ) -> Self {
        let layout = needs.footprint.layout();
        let class_blocks = layout.class_blocks();
        // Each step reads both catalogues, so it is given at least as much work on the weights.
        let work = WORK_OF_A_STORED_BYTE * Object::total_bytes(&parent.blocks);
        let worthwhile = work / Object::total_bytes(&parent.catalogue).max(1);
        let most = MAX_LISTED_PARTS / (data.catalogue.len() + parent.catalogue.len());
        let steps = worthwhile.min(cluster.members.up_count().min(most) as u64).max(1);
        let each = class_blocks.div_ceil(steps as u32);
        let range = |start: u32| start..class_blocks.min(start + each);
        let parent_of =
            |block: u32| parent_blocks.get(block as usize).map(|&it| parent.blocks[it as usize]);
        let share = |start: u32| Share {
            class_blocks: range(start),
            parent_blocks: range(start).map_while(parent_of).collect(),
            slot: Slot::default(),
            made: Vec::new(),
        };
        let mut steps = StepScheduler::new(true);
        steps.faults.set_admitted_memory(admitted_memory_bytes);
        Self {
            steps,
            schedule,
            memory: needs.steps,
            block_bytes: layout.blocks().iter().map(|it| it.max_stored_bytes).max().unwrap_or(0),
            shares: (0..class_blocks).step_by(each as usize).map(share).collect(),
            whole: None,
            checked_losses: 0,
        }
    }

    /// Returns every class block of epoch 0 if each has a copy. Otherwise starts to make those that
    /// are missing.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        parent: &ParentRecord,
    ) -> Result<Option<Arc<[SavedBlock]>>> {
        let losses = cluster.replicas.losses();
        let may_be_lost = std::mem::replace(&mut self.checked_losses, losses) != losses;
        for Share { slot, made, .. } in &mut self.shares {
            let writer = slot.task().map(|task| task.token);
            self.steps.collect(cluster, slot)?;
            if let Some((objects, writer)) = slot.take_output().zip(writer) {
                *made = objects.into_iter().map(|object| SavedBlock { object, writer }).collect();
            } else if !may_be_lost {
                continue;
            }
            if !made.iter().all(|block| cluster.replicas.has(&block.object)) {
                (*made, self.whole) = Default::default();
            }
        }
        if self.shares.iter().all(|share| !share.made.is_empty()) {
            self.whole = self.whole.take().or_else(|| Some(self.made().copied().collect()));
            return Ok(self.whole.clone());
        }
        if self.shares.iter().any(Share::is_due)
            && parent
                .objects()
                .chain(&data.catalogue)
                .chain([&self.schedule])
                .all(|it| cluster.replicas.has(it))
        {
            self.start_steps(cluster, submission, data, parent);
        }
        Ok(None)
    }

    fn start_steps(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        data: &DataRecord,
        parent: &ParentRecord,
    ) {
        let (block_bytes, memory_bytes) = (self.block_bytes, self.memory.inheriting_bytes);
        for Share { class_blocks, parent_blocks, slot, .. } in
            self.shares.iter_mut().filter(|it| it.is_due())
        {
            let Some(on) = self.steps.pick_any(cluster, memory_bytes) else { return };
            let mut sizes = Vec::from_iter(parent_blocks.iter().map(|it| it.bytes));
            sizes.resize(class_blocks.len(), block_bytes);
            let step = Inherit {
                schedule: cluster.locate(self.schedule),
                class_blocks: class_blocks.clone(),
                parent: locate_parent(cluster, submission, data, parent, self.memory),
                parent_blocks: cluster.locate_all(parent_blocks),
                to: cluster.destinations(
                    &on.node,
                    &sizes,
                    submission.replicas,
                    Durability::Fsynced,
                ),
            };
            self.steps.start(cluster, slot, on, step);
        }
    }

    fn made(&self) -> impl Iterator<Item = &SavedBlock> {
        self.shares.iter().flat_map(|share| &share.made)
    }

    /// Adds the blocks that have been made to the objects that must be saved.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        desired.add(self.made().map(|block| &block.object), DesiredReplicas::saved(replicas));
    }

    /// See [`StepScheduler::take_blocked`].
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked()
    }

    /// What the job is waiting for while some blocks are missing.
    pub fn waiting_for(&self) -> String {
        let usual = || "its first weights to be made from its parent's".to_owned();
        self.steps.faults.last_fault().unwrap_or_else(usual)
    }
}

/// Tells a step where to read the parent model and the catalogue of the new data.
pub(super) fn locate_parent(
    cluster: &mut Cluster,
    submission: &Submission,
    data: &DataRecord,
    parent: &ParentRecord,
    memory: StepMemory,
) -> ParentModel {
    ParentModel {
        ignores_limits: parent.ignores_limits,
        headers_bytes: memory.headers_bytes,
        child_catalogue: cluster.locate_all(&data.catalogue),
        child_options: submission.options.for_parent(),
        catalogue: cluster.locate_all(&parent.catalogue),
        schedule: cluster.locate(parent.schedule),
    }
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::{Config, Shape};
    use rotamax_wire::{Command, IngestStep, Located, StoredCopy, Task, record::Progress};

    use super::*;
    use crate::{
        Action,
        job::{Job, JobRecords},
        testing::{cluster_of, copy, data, node, object, spec, submission},
    };

    /// Starts a warm start of 1,000 class blocks on 200 nodes, and returns its steps. The first 900
    /// blocks come from the parent's, in the reverse order.
    fn steps_of(parent: &ParentRecord) -> Vec<Inherit> {
        let mut cluster = cluster_of((0..200).map(spec));
        let copies = parent.objects().map(|&object| StoredCopy { object, ..copy(0) });
        cluster.add_copies(&node(0), copies.collect());
        let config = Config { block_width: Some(1), ..Config::default() };
        let (submission, data) = (Submission { config, ..submission() }, data(parent.shape));
        let records = JobRecords::new(submission.clone(), Progress::default());
        let needs = Job::submitted(1, records, &cluster).needs(data.shape);
        let origins = Vec::from_iter((0..900).rev());
        let mut inheriting =
            Inheriting::new(&cluster, object(), &needs, (&data, parent), &origins, 0);
        inheriting.advance(&mut cluster, &submission, &data, parent).unwrap();
        let step = |action| {
            let Action::Command(_, Command::Start(_, _, task)) = action else { return None };
            let Task::Ingest(ingest) = *task else { return None };
            let IngestStep::Inherit(step) = *ingest.step else { return None };
            Some(step)
        };
        cluster.actions.drain(..).filter_map(step).collect()
    }

    fn parent(catalogue_parts: usize) -> ParentRecord {
        ParentRecord {
            packed_files: Vec::new(),
            catalogue: vec![object(); catalogue_parts],
            catalogue_digest: None,
            ignores_limits: false,
            origin: None,
            schedule: object(),
            blocks: (0..1000).map(|block| Object::of(&vec![0; 1000 + block])).collect(),
            shape: Shape::new(10_000, 100_000, 100, 1000),
            most_block_rows: 100,
        }
    }

    #[test]
    fn each_step_is_told_only_of_the_parents_blocks_that_it_reads() {
        let (parent, steps) = (parent(2), steps_of(&parent(2)));
        assert_eq!(steps.len(), 200);
        let told = steps.iter().flat_map(|step| &step.parent_blocks);
        assert!(told.map(|it| &it.object).eq(parent.blocks[..900].iter().rev()));
        assert!(steps.iter().all(|it| it.parent_blocks.len() == if it.class_blocks.start < 900 { 5 } else { 0 }));
    }

    /// Admission allows a list of blocks no more than this.
    #[test]
    fn a_step_spells_out_each_storage_node_only_once() {
        let bytes = |list: &[Located]| {
            let step = Inherit { parent_blocks: list.to_vec(), ..steps_of(&parent(2)).remove(0) };
            postcard::to_stdvec(&step).unwrap().len()
        };
        let all = Vec::from_iter(steps_of(&parent(2)).into_iter().flat_map(|it| it.parent_blocks));
        assert!(bytes(&all) - bytes(&[]) < 40 * all.len());
    }

    #[test]
    fn a_catalogue_of_many_parts_is_listed_for_few_steps() {
        let steps = steps_of(&parent(1000));
        let listed: usize = steps.iter().map(|step| step.parent.catalogue.len()).sum();
        assert!((1000..=MAX_LISTED_PARTS).contains(&listed), "{listed}");
    }
}
