//! Starts steps on nodes that have a core and the memory for them, and collects their outputs.

mod blocked;
mod faults;
mod late;
mod reading;
mod slot;

use std::{cell::RefCell, ops::Range};

use rotamax_base::{ErrorKind, JobScope, Result, Variant};
use rotamax_wire::{
    Destination, Durability, Ingest, IngestStep, NodeName, Object, Parse, Receipt, StepName,
    record::DataRecord,
};

pub(crate) use self::blocked::BlockedStep;
pub(super) use self::slot::Slot;
use self::{faults::Faults, late::LateSteps, reading::ReaderSet};
use super::reach::{is_bypassed, is_hard_to_reach, is_large};
use crate::{
    cluster::Cluster, destinations, membership::Member, tasks::Fault, training::is_crawling,
};

/// Summaries and profiles are saved in parts, of which this many fill a disk of the mean size.
const PARTS_OF_A_DISK: u64 = 32;

/// The most that one part takes. Unless the disks are nearly full in all, one has space for it.
pub(super) fn part_bytes(cluster: &Cluster) -> u64 {
    let disks = cluster.members.up().map(|member| member.spec.disk_bytes / PARTS_OF_A_DISK);
    let parts_bytes = disks.fold(0, u64::saturating_add);
    (parts_bytes / cluster.members.up_count().max(1) as u64).max(1 << 10)
}

/// Cuts `items` into this many nearly equal `shares`, and returns the one with this `index`.
pub(super) fn even_share(items: u32, index: usize, shares: usize) -> Range<u32> {
    let start = |index: usize| (index as u64 * u64::from(items) / shares as u64) as u32;
    start(index)..start(index + 1)
}

/// A node that [`StepScheduler::pick`] has found for a step, and the memory that the step gets.
pub(super) struct Picked {
    pub node: NodeName,
    pub memory_bytes: u64,
}

/// Runs one job's steps. Call [`pick`](Self::pick) and [`start`](Self::start) to run one, and
/// [`collect`](Self::collect) on its slot until it has ended.
pub(super) struct StepScheduler {
    /// What the steps' failures have shown.
    pub faults: Faults,
    /// See [`Ingest::reading`].
    pub reading: u64,
    /// Whether files that are out of sight are waited for, for as long as an outage can explain that. A second
    /// reading does not wait, because its files may have been deleted, and it is tried again later.
    pub awaits_files: bool,
    /// The data set that a second reading is to give again.
    pub data_to_mend: Option<Box<DataRecord>>,
    readers: ReaderSet,
    late: LateSteps,
    /// See [`Self::take_output_faults`].
    output_faults: Vec<Fault>,
    /// The first step for which picking a node has found that it is blocked.
    blocked: RefCell<Option<BlockedStep>>,
    /// Whether [`Self::try_node`] takes a node that only computes slowly, because it must train anyway.
    pub needs_laggards: bool,
    /// See [`Self::make_way`].
    makes_way: bool,
    /// Whether [`Self::pick_for_waiting`] is picking.
    is_for_waiting: bool,
    /// It is `None` unless [`Self::begin_round`] is being called.
    least_busy: RefCell<Option<LeastBusy>>,
}

/// What the last look at all the nodes has found, so that thousands of steps need not each look again.
#[derive(Default)]
struct LeastBusy {
    /// The free nodes with the least load that have not been picked since, best last.
    nodes: Vec<NodeName>,
    /// The least memory for which no node was free.
    refused_bytes: Option<u64>,
}

/// Whether this node gets a step only if no other node can run it.
pub(super) fn is_spared(cluster: &Cluster, member: &Member) -> bool {
    cluster.members.lags(member) || is_avoided(cluster, member)
}

/// Whether it is spared for more than computing slowly.
fn is_avoided(cluster: &Cluster, member: &Member) -> bool {
    cluster.members.is_unreliable(member)
        || cluster.members.is_full_time_leader(member.name())
        || is_hard_to_reach(cluster, member)
        || cluster.slow_peers.contains(member.name())
}

/// Whether the current job's steps must outlast the death of their node's process. They must once its ingest
/// has lost a leader, or a small cluster could lose as much with each leader as it does under the next.
pub(super) fn must_outlast_leaders(cluster: &Cluster) -> bool {
    cluster.ingest_notes.plan().is_some_and(|it| it.made_at.0 < cluster.term) && !is_large(cluster)
}

/// How the current job's steps save what can be made again.
pub(super) fn scratch_durability(cluster: &Cluster) -> Durability {
    match must_outlast_leaders(cluster) && cluster.members.has_disk_to_spare() {
        true => Durability::Fsynced,
        false => Durability::Scratch,
    }
}

/// The fault tests aim at this line. `docs/records.md` describes it.
pub(super) fn log_start<S: Variant>(node: &NodeName) {
    if let Some(job) = JobScope::current().job() {
        tracing::debug!(target: "decisions", "job {job}: starting step {} on {node}", S::NAME);
    }
}

impl StepScheduler {
    pub fn new(is_admitted: bool) -> Self {
        Self {
            faults: Faults::new(is_admitted),
            reading: 0,
            awaits_files: true,
            data_to_mend: None,
            readers: ReaderSet::default(),
            late: LateSteps::default(),
            output_faults: Vec::new(),
            blocked: RefCell::default(),
            needs_laggards: false,
            makes_way: false,
            is_for_waiting: false,
            least_busy: RefCell::default(),
        }
    }

    /// A caller that starts many steps should call this whenever the cluster may have changed.
    /// [`Self::pick_any`] is then quick.
    pub fn begin_round(&mut self) {
        self.least_busy.replace(Some(LeastBusy::default()));
    }

    fn forget_least_busy(&mut self) {
        self.least_busy.get_mut().iter_mut().for_each(|it| *it = LeastBusy::default());
    }

    /// Says whether the next steps are too urgent to wait for running ones, and returns what was said
    /// before. A node may then run twice as many steps.
    pub fn make_way(&mut self, makes_way: bool) -> bool {
        self.forget_least_busy();
        std::mem::replace(&mut self.makes_way, makes_way)
    }

    /// Returns a step that has been blocked since the last call, if there is one.
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.blocked.take()
    }

    /// Returns the failures since the last call that are about the folder of a scoring job's answers. They say
    /// nothing about the node's own disk or the job's input, so [`Self::collect`] leaves them to the caller.
    pub fn take_output_faults(&mut self) -> Vec<Fault> {
        std::mem::take(&mut self.output_faults)
    }

    pub fn has_output_faults(&self) -> bool {
        !self.output_faults.is_empty()
    }

    /// Where a step on `node` saves what can be made again.
    pub fn scratch(&self, cluster: &Cluster, node: &NodeName) -> Destination {
        let to = destinations::scratch(&cluster.members, node, self.faults.may_use_any_disk());
        Destination { durability: scratch_durability(cluster), ..to }
    }

    /// The memory that a step gets if it asks for `memory_bytes`. It is never more than the largest
    /// node has, or the step would wait for ever. A step that runs out reports how much it needs.
    pub fn grant_bytes(&self, cluster: &Cluster, memory_bytes: u64) -> u64 {
        memory_bytes.max(self.faults.least_memory_bytes()).min(cluster.members.largest_task_bytes())
    }

    /// Picks the least busy of these nodes that has a core and the memory free. A node may run one
    /// step more than it has threads, so that its cores stay busy while a step waits for I/O.
    pub fn pick<'a>(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = &'a NodeName>,
        memory_bytes: u64,
    ) -> Option<Picked> {
        self.pick_within(cluster, nodes, memory_bytes, u64::MAX)
    }

    /// Like [`pick`](Self::pick), for a step that waits for other nodes about as long as it computes. A node may
    /// run half as many of those again, which still leaves places to [make way](Self::make_way).
    pub fn pick_for_waiting(
        &mut self,
        cluster: &Cluster,
        nodes: &[NodeName],
        memory_bytes: u64,
    ) -> Option<Picked> {
        self.is_for_waiting = true;
        let picked = self.pick(cluster, nodes, memory_bytes);
        self.is_for_waiting = false;
        picked
    }

    /// Like [`pick`](Self::pick), for a step that only nodes with at most `most_bytes` for tasks can run. It
    /// gets no more than that, whatever other steps have needed.
    pub fn pick_within<'a>(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = &'a NodeName>,
        memory_bytes: u64,
        most_bytes: u64,
    ) -> Option<Picked> {
        let members = nodes.into_iter().map(|node| &cluster.members[node]);
        self.pick_among(cluster, members, self.grant_bytes(cluster, memory_bytes).min(most_bytes))
    }

    /// Like [`pick`](Self::pick), for a step that only the nodes of one machine can run. It gets no
    /// more memory than they have, whatever other steps have needed. If it has needed more itself,
    /// the job cannot fit.
    pub fn pick_on_machine<S: Variant<Of = IngestStep>>(
        &self,
        cluster: &Cluster,
        nodes: &[NodeName],
        slot: &Slot<S>,
        memory_bytes: u64,
    ) -> Result<Option<Picked>> {
        let members = || nodes.iter().filter_map(|node| cluster.members.get(node));
        let wanted_bytes = slot.wanted_bytes().unwrap_or(0);
        if let Some((_, error, _)) = slot.shortage.as_deref()
            && !self.faults.is_admitted()
            && members().all(|member| cluster.members.lasting_task_bytes(member) < wanted_bytes)
        {
            return Err(error
                .clone()
                .at(format!("the job cannot fit on {}, which has its files", nodes[0])));
        }
        let up = || members().filter(|it| it.up);
        let most_bytes = up().map(Member::task_bytes).max().unwrap_or(0);
        if let Some(member) = up().next().filter(|_| wanted_bytes > most_bytes) {
            let blocked = BlockedStep::on_machine(member.name(), wanted_bytes, most_bytes);
            self.blocked.borrow_mut().get_or_insert(blocked);
        }
        let bytes = self.grant_bytes(cluster, memory_bytes).min(most_bytes).max(wanted_bytes);
        Ok(self.pick_among(cluster, up(), bytes))
    }

    fn pick_among<'a>(
        &self,
        cluster: &Cluster,
        members: impl Iterator<Item = &'a Member>,
        bytes: u64,
    ) -> Option<Picked> {
        let node = self.least_busy_among(cluster, members, bytes).pop()?;
        Some(Picked { node, memory_bytes: bytes })
    }

    /// Whether the node has a core and this much memory for a step now.
    fn is_free(&self, cluster: &Cluster, member: &Member, bytes: u64) -> bool {
        let (steps, threads) = (cluster.tasks.ingest_steps(member), member.spec.threads);
        let has_spare_place = || {
            (self.makes_way && steps < 2 * (threads + 1))
                || (self.is_for_waiting && steps <= threads + threads / 2)
        };
        let has_room = (cluster.tasks.has_place_for_step(member) || has_spare_place())
            && cluster.tasks.free_memory_bytes(member) >= bytes;
        cluster.now >= self.faults.backoff_until()
            && cluster.tasks.takes_turn(member, bytes, has_room)
    }

    /// Whether the node is neither [spared](is_spared) nor late with another step.
    fn is_sound(&self, cluster: &Cluster, member: &Member) -> bool {
        !is_spared(cluster, member) && !self.late.has_one(cluster, member.name())
    }

    /// Returns the free nodes that have the least load, best last.
    fn least_busy_among<'a>(
        &self,
        cluster: &Cluster,
        members: impl Iterator<Item = &'a Member>,
        bytes: u64,
    ) -> Vec<NodeName> {
        let mut nodes = Vec::from_iter(members.filter(|it| it.task_bytes() >= bytes));
        let is_sound = |member: &&Member| self.is_sound(cluster, member);
        if nodes.iter().any(is_sound) {
            nodes.retain(is_sound);
        }
        if self.blocked.borrow().is_none() {
            self.blocked.replace(BlockedStep::among(cluster, &nodes, bytes));
        }
        let load = |member: &Member| cluster.tasks.ingest_steps(member) * 64 / member.spec.threads;
        nodes.retain(|member| self.is_free(cluster, member, bytes));
        let least_load = nodes.iter().map(|member| load(member)).min();
        nodes.retain(|member| Some(load(member)) == least_load);
        // The tie is broken differently each time, so that a retry goes elsewhere.
        nodes.sort_by_key(|it| {
            rotamax_kernel::mix(it.session.unwrap_or(0) ^ (cluster.turn() as u64) << 20)
        });
        nodes.into_iter().map(|member| member.name().clone()).collect()
    }

    /// Like [`pick`](Self::pick), among all the nodes that are up.
    pub fn pick_any(&self, cluster: &Cluster, memory_bytes: u64) -> Option<Picked> {
        let (bytes, mut known) =
            (self.grant_bytes(cluster, memory_bytes), self.least_busy.borrow_mut());
        let Some(LeastBusy { nodes, refused_bytes }) = &mut *known else {
            return self.pick_among(cluster, cluster.members.up(), bytes);
        };
        if refused_bytes.is_some_and(|refused| refused <= bytes) {
            return None;
        }
        if !nodes.last().is_some_and(|node| self.is_free(cluster, &cluster.members[node], bytes)) {
            *nodes = self.least_busy_among(cluster, cluster.members.up(), bytes);
            *refused_bytes = nodes.is_empty().then_some(bytes).or(*refused_bytes);
        }
        Some(Picked { node: nodes.pop()?, memory_bytes: bytes })
    }

    /// Whether a node should run the steps whose outputs it is to keep.
    pub fn is_welcome(&self, cluster: &Cluster, member: &Member) -> bool {
        match self.needs_laggards {
            true => !is_avoided(cluster, member) && !is_crawling(member),
            false => !is_spared(cluster, member),
        }
    }

    /// Picks this node if it is up, sound and free. Otherwise the step must be able to run elsewhere.
    pub fn try_node(
        &self,
        cluster: &Cluster,
        node: &NodeName,
        memory_bytes: u64,
    ) -> Option<Picked> {
        let (member, bytes) = (cluster.members.get(node)?, self.grant_bytes(cluster, memory_bytes));
        // A step that has just failed on one of its links should be tried elsewhere.
        let mut failures = member.link_failures.values();
        let has_failed =
            failures.any(|it| cluster.now < it.last + cluster.timeouts.failure_timeout);
        (member.up
            && !has_failed
            && self.is_welcome(cluster, member)
            && !self.late.has_one(cluster, node)
            && self.is_free(cluster, member, bytes))
        .then(|| Picked { node: node.clone(), memory_bytes: bytes })
    }

    /// Like [`pick_any`](Self::pick_any), but prefers to lay `count` steps out in order round the hash
    /// ring. Steps that read the same objects then run on the same nodes in each exchange.
    pub fn pick_at(
        &self,
        cluster: &Cluster,
        (place, count): (usize, usize),
        bytes: u64,
    ) -> Option<Picked> {
        let ring = cluster.members.hash_ring();
        let preferred = self.try_node(cluster, ring.get(place * ring.len() / count)?, bytes);
        preferred.or_else(|| self.pick_any(cluster, bytes))
    }

    /// Like [`pick_any`](Self::pick_any), but prefers a sound node that has this object.
    pub fn pick_near(&self, cluster: &Cluster, object: &Object, bytes: u64) -> Option<Picked> {
        let near =
            cluster.replicas.storage_nodes(object).find_map(|it| self.try_node(cluster, it, bytes));
        near.or_else(|| self.pick_any(cluster, bytes))
    }

    /// Whether the node could not run such a step beside its slice, even if it ran no other.
    pub fn outgrows(&self, cluster: &Cluster, node: &NodeName, memory_bytes: u64) -> bool {
        cluster.tasks.ingest_memory_bytes(&cluster.members[node])
            < self.grant_bytes(cluster, memory_bytes)
    }

    /// Starts a step on the node that was picked for it.
    pub fn start<S: Variant<Of = IngestStep>>(
        &self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
        on: Picked,
        step: S,
    ) {
        self.start_named(cluster, slot, on, step, None);
    }

    /// Like [`start`](Self::start). If the step has a name, its node keeps a receipt for later leaders.
    pub fn start_named<S: Variant<Of = IngestStep>>(
        &self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
        on: Picked,
        step: S,
        name: Option<StepName>,
    ) {
        let session = cluster.members[&on.node].session.filter(|_| name.is_some());
        session.into_iter().for_each(|it| cluster.ingest_notes.note_keeper(it));
        let node_bytes = cluster.members[&on.node].task_bytes();
        let memory_bytes = self.grant_bytes(cluster, on.memory_bytes).min(node_bytes);
        cluster.next_turn();
        log_start::<S>(&on.node);
        let step: IngestStep = step.into();
        use IngestStep::{Assemble, CountTerms, MergeSummaries, ProfileClasses, Regroup};
        let runs_anywhere = matches!(
            step,
            MergeSummaries(_) | CountTerms(_) | Regroup(_) | Assemble(_) | ProfileClasses(_)
        );
        slot.can_move = runs_anywhere && !cluster.slow_peers.contains(&on.node);
        // A merge runs beside its inputs, so a second one would only wait for the same node.
        slot.can_repeat =
            runs_anywhere && !matches!(step, MergeSummaries(_)) && slot.late_task.is_none();
        if matches!(step, IngestStep::Parse(_) | IngestStep::ScorePart(_)) {
            slot.refused_by.get_or_insert_default();
        }
        slot.is_watched = name.is_some() && !is_large(cluster) && !is_bypassed(cluster, &on.node);
        slot.began = cluster.now;
        let is_at_risk = on.node == *cluster.members.leader() && must_outlast_leaders(cluster);
        slot.name_to_hand_on = name.clone().filter(|_| is_at_risk).map(Box::new);
        let task = Ingest { step: Box::new(step), memory_bytes, name, reading: self.reading };
        slot.task = Some(cluster.start(&on.node, task, memory_bytes));
    }

    /// If the slot's task has ended, this frees its core and its memory, and keeps its output in the
    /// slot. It returns whether there is a new output. An error means that no retry can help.
    pub fn collect<S: Variant<Of = IngestStep>>(
        &mut self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
    ) -> Result<bool> {
        slot.settle_race(cluster);
        let Some(task) = &slot.task else { return Ok(false) };
        let Some(result) = cluster.tasks.poll(task).transpose() else {
            self.watch(cluster, slot);
            return Ok(false);
        };
        slot.task = None;
        cluster.release_retired();
        self.forget_least_busy();
        let failure = result.as_ref().err().map(|fault| &fault.failure);
        slot.shortage = failure.and_then(|it| {
            Some(Box::new((it.memory_bytes?, it.error.clone(), it.forecast.as_deref().copied())))
        });
        slot.faults = if result.is_ok() { 0 } else { slot.faults.saturating_add(1) };
        match result {
            Ok(output) => {
                if let Some(name) = slot.name_to_hand_on.take() {
                    cluster
                        .ingest_notes
                        .hand_on_receipt(Receipt { name: *name, output: output.clone() });
                }
                slot.output = Some(S::unwrap(output)?);
                if std::mem::take(&mut slot.can_repeat) {
                    self.late.note_success(slot.effort(cluster));
                }
            }
            Err(fault) if fault.failure.is_of_output => {
                self.output_faults.push(fault);
                return Ok(false);
            }
            Err(fault)
                if slot
                    .refused_by
                    .as_mut()
                    .is_some_and(|it| self.readers.doubts(cluster, &fault, it)) =>
            {
                return Ok(false);
            }
            Err(fault) if slot.takes_refusals && fault.failure.error.kind.blames_input() => {
                return Err(fault.failure.error);
            }
            Err(mut fault) => {
                // Only a step that reads listed files knows that they were there.
                let reads_files = slot.refused_by.is_some();
                if reads_files && self.awaits_files && fault.failure.error.kind == ErrorKind::Lapsed
                {
                    fault.failure.error.kind = ErrorKind::Unavailable;
                }
                return self.faults.record(cluster, &fault, slot.faults).map(|()| false);
            }
        }
        self.faults.note_success();
        Ok(true)
    }

    /// Makes a running step's slot idle if the step had better be started elsewhere.
    fn watch<S: Variant<Of = IngestStep>>(&mut self, cluster: &Cluster, slot: &mut Slot<S>) {
        let Some(task) =
            slot.task.as_ref().filter(|_| slot.is_watched || slot.can_move || slot.can_repeat)
        else {
            return;
        };
        let node = cluster.tasks.running_in(task).and_then(|it| cluster.members.node_of(it));
        let Some(node) = node else { return };
        // A step is given up only once the silence has lasted as long as its work had.
        let is_silent = || {
            let heard = cluster.members[node].metrics.filter(|_| is_bypassed(cluster, node));
            heard.is_some_and(|(_, at)| at.saturating_sub(slot.began) < cluster.now - at)
        };
        if (slot.can_move && cluster.slow_peers.contains(node)) || (slot.is_watched && is_silent())
        {
            slot.task = None;
        } else if slot.can_repeat
            // While steps are failing, a link may be overloaded already.
            && self.faults.is_trouble_free()
            && self.late.judge(cluster, (task.token, node), slot.effort(cluster))
        {
            slot.late_task = slot.task.take().map(|task| Box::new((task, slot.began)));
            self.forget_least_busy();
        }
    }

    /// Lets a second node begin a piece that has waited too long for its bucket, if there is room for that.
    pub fn repeat_late_read(&mut self, cluster: &Cluster, slot: &mut Slot<Parse>) {
        let Some(task) = slot.task.as_ref().filter(|_| slot.can_repeat) else { return };
        if let Some(node) =
            cluster.tasks.running_in(task).and_then(|it| cluster.members.node_of(it))
            && self.faults.is_trouble_free()
            && self.late.judge_read(cluster, (task.token, node))
        {
            slot.late_task = slot.task.take().map(|task| Box::new((task, slot.began)));
            self.forget_least_busy();
        }
    }

    /// If the step that has just been collected has got the job refused for lack of memory, this is
    /// how much it needs, as far as it could tell.
    pub fn refused_bytes<S: Variant<Of = IngestStep>>(&self, slot: &Slot<S>) -> Option<u64> {
        let (wanted_bytes, _, forecast) =
            slot.shortage.as_deref().filter(|_| !self.faults.is_admitted())?;
        Some(forecast.map_or(0, |it| it.memory_bytes).max(*wanted_bytes))
    }
}
