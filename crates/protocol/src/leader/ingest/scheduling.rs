//! Making a job's schedule, and fetching its layout for the leader.
//!
//! The schedule follows from the configuration, the data and the parent model. It is saved as an
//! object, and is made again if every copy is lost. Its layout is too large for a record, so a new
//! leader has a node read it.

use std::sync::Arc;

use rotamax_algorithm::Layout;
use rotamax_base::{Error, Result};

use super::{Cluster, Foreman, Slot, Want, Wanted, inherit};
use crate::{
    Durability, IngestStep, MakeSchedule, Object, Outcome, Submission,
    plan::StepMemory,
    record::{DataRecord, ParentRecord},
};

/// Decoded, a schedule takes up to about this many times its stored size.
const MEMORY_PER_STORED_BYTE: u64 = 8;

/// The step that gives a job its schedule.
pub(in crate::leader) struct Scheduling {
    foreman: Foreman,
    memory: StepMemory,
    slot: Slot<(Object, Arc<Layout>)>,
}

impl Scheduling {
    pub fn new(cluster: &Cluster, memory: StepMemory) -> Self {
        Self {
            foreman: Foreman { admitted: true, ..Foreman::new(cluster) },
            memory,
            slot: Slot::default(),
        }
    }

    /// Returns the schedule and its layout once they are known. `recorded` is the schedule that the
    /// job has already, if it has one. A new one is returned only when it is saved.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        submission: &Submission,
        (data, parent): (&DataRecord, Option<&ParentRecord>),
        recorded: Option<Object>,
    ) -> Result<Option<(Object, Arc<Layout>)>> {
        if let Some(Outcome::Scheduled { schedule, layout }) =
            self.foreman.collect(cluster, &mut self.slot.claim)?
        {
            if recorded.is_some_and(|recorded| recorded != schedule) {
                let problem =
                    "its schedule was lost, and came out different when it was made again";
                return Err(Error::damaged(problem));
            }
            self.slot.output = Some((schedule, layout));
        }
        self.slot.output.take_if(|(schedule, _)| !cluster.has(schedule));
        if let Some((schedule, _)) = &self.slot.output {
            let is_ready = recorded.is_some() || cluster.is_saved(schedule, submission.replicas);
            return Ok(self.slot.output.clone().filter(|_| is_ready));
        }
        if self.slot.claim.is_some() {
            return Ok(None);
        }
        let readable = recorded.filter(|schedule| cluster.has(schedule));
        let mut inputs = vec![data.stats, data.order];
        if let Some(parent) = parent.filter(|_| readable.is_none()) {
            inherit::check_parent(cluster, parent)?;
            inputs.extend([data.catalogue, parent.catalogue, parent.schedule]);
        }
        let inputs = readable.map_or(inputs, |schedule| vec![schedule]);
        let bytes: u64 = inputs.iter().map(|object| object.bytes).sum();
        let memory_bytes = match readable {
            Some(_) => MEMORY_PER_STORED_BYTE * bytes,
            None => self.memory.scheduling_bytes,
        };
        let node = self.foreman.pick(cluster, &cluster.circle, memory_bytes);
        let Some(node) = node.filter(|_| inputs.iter().all(|object| cluster.has(object))) else {
            return Ok(None);
        };
        let step = match readable {
            Some(schedule) => IngestStep::ReadSchedule(cluster.locate(schedule)),
            None => IngestStep::MakeSchedule(Box::new(MakeSchedule {
                config: submission.config.clone(),
                stats: cluster.locate(data.stats),
                order: cluster.locate(data.order),
                parent: parent
                    .map(|parent| inherit::locate_parent(cluster, data, parent, self.memory)),
                to: cluster.destination(&node, bytes, submission.replicas, Durability::Fsynced),
            })),
        };
        self.slot.claim = Some(self.foreman.start(cluster, &node, step, memory_bytes));
        Ok(None)
    }

    pub fn want(&self, wanted: &mut Wanted, replicas: u8) {
        wanted.add(self.slot.output.iter().map(|(schedule, _)| schedule), Want::urgently(replicas));
    }

    /// What the job is waiting for, if the step is not simply running.
    pub fn waiting_for(&self) -> Option<String> {
        let idle = || self.slot.claim.is_none().then(|| "its schedule to be made and saved".into());
        self.foreman.last_fault.clone().or_else(idle)
    }
}
