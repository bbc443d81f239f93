//! What the tasks on each node hold.

use std::collections::BTreeMap;

use rotamax_planner::task_budget_bytes;
use rotamax_wire::{Command, FencingToken};

use crate::{
    Action, SessionId,
    fencing::{FencingTokens, TaskAssignment},
    membership::{Member, Membership},
};

/// What the tasks of one session hold on its node.
#[derive(Default)]
struct Load {
    memory_bytes: u64,
    /// How many of the tasks are steps of ingest, and how much of `memory_bytes` those hold.
    ingest_steps: u32,
    ingest_bytes: u64,
    /// Retired tokens that the node has not been told of yet, each with whether its task had an
    /// accumulator.
    postponed: Vec<(FencingToken, bool)>,
}

/// The memory that each node's tasks hold, and the releases that have been postponed.
#[derive(Default)]
pub(crate) struct Tasks {
    loads: BTreeMap<SessionId, Load>,
}

impl Tasks {
    fn load(&self, member: &Member) -> Option<&Load> {
        self.loads.get(&member.session?)
    }

    /// The memory that the member can give to new tasks.
    pub fn free_memory_bytes(&self, member: &Member) -> u64 {
        let held = self.load(member).map_or(0, |load| load.memory_bytes);
        task_budget_bytes(member.spec.memory_bytes).saturating_sub(held)
    }

    /// The memory that the member could give to steps of ingest if none were running there.
    pub fn ingest_memory_bytes(&self, member: &Member) -> u64 {
        let held = self.load(member).map_or(0, |load| load.memory_bytes - load.ingest_bytes);
        task_budget_bytes(member.spec.memory_bytes).saturating_sub(held)
    }

    /// The number of steps of ingest that the member has been given.
    pub fn ingest_steps(&self, member: &Member) -> u32 {
        self.load(member).map_or(0, |load| load.ingest_steps)
    }

    /// Counts a new task towards its node's load.
    pub fn assign(&mut self, assignment: &TaskAssignment) {
        let load = self.loads.entry(assignment.session).or_default();
        load.memory_bytes += assignment.memory_bytes;
        load.ingest_steps += u32::from(assignment.is_ingest);
        load.ingest_bytes += u64::from(assignment.is_ingest) * assignment.memory_bytes;
    }

    /// Forgets the load of a session that has ended.
    pub fn end_session(&mut self, session: SessionId) {
        self.loads.remove(&session);
    }

    /// Tells the nodes to release the tasks whose handles have been dropped.
    pub fn release_retired(
        &mut self,
        tokens: &mut FencingTokens,
        members: &Membership,
        actions: &mut Vec<Action>,
    ) {
        while let Some((token, assignment, is_ended_stage)) = tokens.next_retired() {
            let Some(load) = self.loads.get_mut(&assignment.session) else { continue };
            load.memory_bytes -= assignment.memory_bytes;
            load.ingest_steps -= u32::from(assignment.is_ingest);
            load.ingest_bytes -= u64::from(assignment.is_ingest) * assignment.memory_bytes;
            if is_ended_stage || members[&assignment.node].is_suspected() {
                load.postponed.push((token, assignment.has_mass));
            } else {
                actions.push(Action::Command(assignment.session, Command::Release(token)));
            }
        }
    }

    /// Sends a session's postponed releases. Returns the tokens of the accumulators among them,
    /// whose mass will never be merged.
    pub fn release_postponed(
        &mut self,
        session: SessionId,
        actions: &mut Vec<Action>,
    ) -> Vec<FencingToken> {
        let mut accumulators = Vec::new();
        let Some(load) = self.loads.get_mut(&session) else { return accumulators };
        for (token, has_mass) in load.postponed.drain(..) {
            actions.push(Action::Command(session, Command::Release(token)));
            accumulators.extend(has_mass.then_some(token));
        }
        accumulators
    }
}
