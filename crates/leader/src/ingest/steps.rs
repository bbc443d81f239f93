//! Starts steps on nodes that have a core and the memory for them, and decides what their failures
//! mean for the job.

use std::{cell::RefCell, ops::Range, time::Duration};

use rotamax_base::{ByteSize, Error, ErrorKind, JobScope, Result, Variant};
use rotamax_planner::task_budget_bytes;
use rotamax_wire::{Destination, Ingest, IngestStep, NodeName, Object, PieceForecast, StepName};

use super::reach::is_hard_to_reach;
use crate::{
    cluster::Cluster,
    destinations,
    membership::Member,
    retries::RetryLimit,
    tasks::{Fault, TaskHandle},
};

/// A job that is not yet admitted fails after this many failures in a row with no peer to blame.
const MAX_OWN_FAULTS: u32 = 40;
/// A failing disk causes that many failures within seconds. So for a disk's errors, the failures must
/// also have lasted for this many repair delays.
const REPAIR_DELAYS_FOR_A_DISK: u32 = 20;
/// A step may run for long before it meets a full disk. So the data is also measured once the failures
/// have lasted for that long, and one step has had this many. Steps that fail side by side say less,
/// because they were all started before other disks were tried.
const FEWEST_FAULTS_FOR_FULL_DISKS: u32 = 5;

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

/// How the refusal for a step begins.
pub(super) const CANNOT_FIT: &str = "the job cannot fit";

/// Tracks one step. It has the task that is running the step, if any, and the output once it has run.
pub(super) struct Slot<S: Variant<Of = IngestStep>> {
    task: Option<TaskHandle<Ingest>>,
    output: Option<S::Reply>,
    /// Whether the task is to be stopped if its node's link turns out to be slow.
    can_move: bool,
    /// How often in a row the step has failed.
    faults: u32,
    /// The memory that the step wanted, its error, and what it found by looking ahead, if it last
    /// failed for lack of memory.
    shortage: Option<Box<(u64, Error, Option<PieceForecast>)>>,
}

impl<S: Variant<Of = IngestStep>> Default for Slot<S> {
    fn default() -> Self {
        Self { task: None, output: None, can_move: false, faults: 0, shortage: None }
    }
}

impl<S: Variant<Of = IngestStep>> Slot<S> {
    /// The latest output. It stays while the step is run again.
    pub fn output(&self) -> Option<&S::Reply> {
        self.output.as_ref()
    }

    /// Removes the output, so that the step counts as not yet run.
    pub fn take_output(&mut self) -> Option<S::Reply> {
        self.output.take()
    }

    /// Removes the output unless `is_kept` says that it can still be used.
    pub fn keep_output_if(&mut self, is_kept: impl FnOnce(&S::Reply) -> bool) {
        self.output.take_if(|output| !is_kept(output));
    }

    /// Takes the output that the step gave in an earlier session, unless it has one. Its task is stopped.
    pub fn adopt(&mut self, output: S::Reply) {
        if self.output.is_none() {
            (self.task, self.output) = (None, Some(output));
        }
    }

    /// The task that is running the step.
    pub fn task(&self) -> Option<&TaskHandle<Ingest>> {
        self.task.as_ref()
    }

    /// Whether the step has neither an output nor a task, so that it is still to be started.
    pub fn is_idle(&self) -> bool {
        self.task.is_none() && self.output.is_none()
    }

    /// Whether its task has just failed for lack of memory, and has not been collected.
    pub fn has_run_out_of_memory(&self, cluster: &Cluster) -> bool {
        let fault = self.task.as_ref().and_then(|task| cluster.tasks.poll(task).err());
        fault.is_some_and(|fault| fault.failure.memory_bytes.is_some())
    }

    /// The memory that its task wanted, if it last failed for lack of memory.
    pub fn wanted_bytes(&self) -> Option<u64> {
        Some(self.shortage.as_ref()?.0)
    }

    /// What its task found by looking ahead, if it last failed for lack of memory.
    pub fn forecast(&self) -> Option<&PieceForecast> {
        self.shortage.as_ref()?.2.as_ref()
    }

    /// Stops the task, if there is one.
    pub fn cancel(&mut self) {
        self.task = None;
    }
}

/// A node that [`StepScheduler::pick`] has found for a step, and the memory that the step gets.
pub(super) struct Picked {
    pub node: NodeName,
    pub memory_bytes: u64,
}

/// A step that cannot start, because slices or stalled steps hold the memory of every node that could
/// run it.
pub(crate) struct BlockedStep {
    /// The nodes whose slices it may borrow from.
    pub nodes: Vec<NodeName>,
    pub memory_bytes: u64,
    /// In words that follow "waiting for".
    pub reason: String,
}

impl BlockedStep {
    /// Returns `None` if one of these nodes will have the memory once its running steps have ended.
    fn among(cluster: &Cluster, nodes: &[&Member], memory_bytes: u64) -> Option<Self> {
        let (mut with_slices, mut for_files) = (Vec::new(), None);
        for member in nodes {
            if cluster.tasks.ingest_memory_bytes(member) < memory_bytes {
                with_slices.push(member.name().clone());
            } else {
                for_files = Some(cluster.tasks.memory_held_for_files(member, memory_bytes)?);
            }
        }
        // A file may answer at any moment, so no slice is given up in its place.
        let (nodes, reason) = match for_files {
            Some(reason) => (Vec::new(), reason),
            None if nodes.is_empty() => return None,
            None => {
                let bytes = ByteSize(memory_bytes);
                (
                    with_slices,
                    format!("{bytes} of memory on one node, where jobs' slices leave less"),
                )
            }
        };
        Some(Self { nodes, memory_bytes, reason })
    }
}

/// Where steps keep what they make. Each fault of a disk moves a job one further down the list.
#[derive(Clone, Copy, PartialEq)]
enum Scratch {
    /// Each step writes to the disk of the node that runs it.
    OwnDisk,
    /// A step may write to whichever disks have the most space.
    AnyDisk,
    /// Parsed rows are not kept until the job is admitted. The counts are enough to tell whether it
    /// fits, and the files are parsed again if it does.
    CountsOnly,
}

/// Runs one job's steps. Call [`pick`](Self::pick) and [`start`](Self::start) to run one, and
/// [`collect`](Self::collect) on its slot until it has ended.
pub(super) struct StepScheduler {
    /// An admitted job has been promised that it fits, so it waits for memory and disk, and does
    /// not fail for lack of them.
    is_admitted: bool,
    is_on_trial: bool,
    /// For a job on trial, its refusal in case a step has too little memory on every member.
    refusal_on_trial: Option<Error>,
    /// No step gets less memory than this. It rises when one runs out.
    least_memory_bytes: u64,
    scratch: Scratch,
    own_faults: u32,
    first_own_fault_at: Duration,
    /// The last error, once full disks have made many steps in a row fail.
    lack_of_disk: Option<Error>,
    retries: RetryLimit,
    /// No step is started before this time.
    backoff_until: Duration,
    last_fault: Option<String>,
    /// The first step for which picking a node has found that it is blocked.
    blocked: RefCell<Option<BlockedStep>>,
    /// See [`Self::make_way`].
    makes_way: bool,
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
    cluster.members.is_quarantined(member)
        || cluster.members.is_full_time_leader(member.name())
        || is_hard_to_reach(cluster, member)
        || cluster.slow_peers.contains(member.name())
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
            is_admitted,
            is_on_trial: false,
            refusal_on_trial: None,
            least_memory_bytes: 1 << 20,
            scratch: Scratch::OwnDisk,
            own_faults: 0,
            first_own_fault_at: Duration::ZERO,
            lack_of_disk: None,
            retries: RetryLimit::default(),
            backoff_until: Duration::ZERO,
            last_fault: None,
            blocked: RefCell::default(),
            makes_way: false,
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

    /// Call it when the job has been admitted.
    pub fn admit(&mut self) {
        self.is_admitted = true;
    }

    /// See [`RetryLimit::set_admitted_memory`].
    pub fn set_admitted_memory(&mut self, bytes: u64) {
        self.retries.set_admitted_memory(bytes);
    }

    /// See [`super::Ingest::put_on_trial`]. Admission has found the disk for the job, so it waits
    /// for that as an admitted one does.
    pub fn put_on_trial(&mut self, refusal: Option<Error>) {
        (self.is_admitted, self.is_on_trial, self.refusal_on_trial) = (true, true, refusal);
    }

    pub fn is_on_trial(&self) -> bool {
        self.is_on_trial
    }

    /// What the job is waiting for, if the last step to end has failed.
    pub fn last_fault(&self) -> Option<String> {
        self.last_fault.clone()
    }

    /// Returns a step that has been blocked since the last call, if there is one.
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.blocked.take()
    }

    /// Returns a node's error if full disks have made many steps fail since the last call. They fail
    /// no job, because the caller can find out whether it fits.
    pub fn take_lack_of_disk(&mut self) -> Option<Error> {
        self.lack_of_disk.take()
    }

    /// Whether parsed rows are saved. They are not while the disks are full and the job may yet be
    /// refused.
    pub fn keeps_rows(&self) -> bool {
        self.is_admitted || self.scratch != Scratch::CountsOnly
    }

    /// Where a step on `node` saves what can be made again.
    pub fn scratch(&self, cluster: &Cluster, node: &NodeName) -> Destination {
        destinations::scratch(&cluster.members, node, self.scratch != Scratch::OwnDisk)
    }

    /// The memory that a step gets if it asks for `memory_bytes`. It is never more than the largest
    /// node has, or the step would wait for ever. A step that runs out reports how much it needs.
    pub fn grant_bytes(&self, cluster: &Cluster, memory_bytes: u64) -> u64 {
        memory_bytes.max(self.least_memory_bytes).min(cluster.members.largest_task_bytes())
    }

    /// Picks the least busy of these nodes that has a core and the memory free. A node may run one
    /// step more than it has threads, so that its cores stay busy while a step waits for I/O.
    pub fn pick<'a>(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = &'a NodeName>,
        memory_bytes: u64,
    ) -> Option<Picked> {
        let members = nodes.into_iter().map(|node| &cluster.members[node]);
        self.pick_among(cluster, members, self.grant_bytes(cluster, memory_bytes))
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
        let task_bytes = |member: &Member| task_budget_bytes(member.spec.memory_bytes);
        let wanted_bytes = slot.wanted_bytes().unwrap_or(0);
        if let Some((_, error, _)) = slot.shortage.as_deref()
            && !self.is_admitted
            && members().all(|member| task_bytes(member) < wanted_bytes)
        {
            return Err(error
                .clone()
                .at(format!("the job cannot fit on {}, which has its files", nodes[0])));
        }
        let up = || members().filter(|it| it.up);
        let most_bytes = up().map(task_bytes).max().unwrap_or(0);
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
        let has_spare_place =
            || self.makes_way && cluster.tasks.ingest_steps(member) < 2 * (member.spec.threads + 1);
        let has_room = (cluster.tasks.has_place_for_step(member) || has_spare_place())
            && cluster.tasks.free_memory_bytes(member) >= bytes;
        cluster.now >= self.backoff_until && cluster.tasks.takes_turn(member, bytes, has_room)
    }

    /// Returns the free nodes that have the least load, best last.
    fn least_busy_among<'a>(
        &self,
        cluster: &Cluster,
        members: impl Iterator<Item = &'a Member>,
        bytes: u64,
    ) -> Vec<NodeName> {
        let mut nodes =
            Vec::from_iter(members.filter(|it| task_budget_bytes(it.memory_bytes) >= bytes));
        let any_sound = nodes.iter().any(|member| !is_spared(cluster, member));
        nodes.retain(|member| !(any_sound && is_spared(cluster, member)));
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
            && !is_spared(cluster, member)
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
        let node_bytes = task_budget_bytes(cluster.members[&on.node].spec.memory_bytes);
        let memory_bytes = self.grant_bytes(cluster, on.memory_bytes).min(node_bytes);
        cluster.next_turn();
        log_start::<S>(&on.node);
        let step: IngestStep = step.into();
        use IngestStep::{Assemble, CountTerms, MergeSummaries, ProfileClasses, Regroup};
        slot.can_move = !cluster.slow_peers.contains(&on.node)
            && matches!(
                step,
                MergeSummaries(_) | CountTerms(_) | Regroup(_) | Assemble(_) | ProfileClasses(_)
            );
        let task = Ingest { step: Box::new(step), memory_bytes, name };
        slot.task = Some(cluster.start(&on.node, task, memory_bytes));
    }

    /// If the slot's task has ended, this frees its core and its memory, and keeps its output in the
    /// slot. It returns whether there is a new output. An error means that no retry can help.
    pub fn collect<S: Variant<Of = IngestStep>>(
        &mut self,
        cluster: &mut Cluster,
        slot: &mut Slot<S>,
    ) -> Result<bool> {
        let Some(task) = &slot.task else { return Ok(false) };
        let Some(result) = cluster.tasks.poll(task).transpose() else {
            let node = || cluster.members.node_of(cluster.tasks.running_in(task)?);
            if slot.can_move
                && !cluster.slow_peers.is_empty()
                && node().is_some_and(|it| cluster.slow_peers.contains(it))
            {
                slot.cancel();
            }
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
            Ok(output) => slot.output = Some(S::unwrap(output)?),
            Err(fault) => return self.record_fault(cluster, &fault, slot.faults).map(|()| false),
        }
        (self.own_faults, self.last_fault) = (0, None);
        self.retries.reset();
        Ok(true)
    }

    /// If the step that has just been collected has got the job refused for lack of memory, this is
    /// how much it needs, as far as it could tell.
    pub fn refused_bytes<S: Variant<Of = IngestStep>>(&self, slot: &Slot<S>) -> Option<u64> {
        let (wanted_bytes, _, forecast) = slot.shortage.as_deref().filter(|_| !self.is_admitted)?;
        Some(forecast.map_or(0, |it| it.memory_bytes).max(*wanted_bytes))
    }

    /// Prepares to retry a step that has failed `faults` times, or returns the error with which the job
    /// must fail.
    fn record_fault(&mut self, cluster: &mut Cluster, fault: &Fault, faults: u32) -> Result<()> {
        let error = &fault.failure.error;
        tracing::warn!("an ingest step failed on {}: {error}", fault.node);
        cluster.members.blame(&fault.node, &fault.failure);
        if let Some(peer) = fault.failure.peer.clone().filter(|peer| *peer != fault.node) {
            cluster.note_slow_peer(&fault.node, peer);
        }
        if error.kind == ErrorKind::BadInput {
            return Err(error.clone());
        }
        self.retries.record_failure(cluster, fault)?;
        if let Some(wanted_bytes) = fault.failure.memory_bytes {
            if self.retries.fits_no_node(cluster, wanted_bytes) {
                if let Some(refusal) = &self.refusal_on_trial {
                    return Err(refusal.clone());
                } else if !self.is_admitted || self.is_on_trial {
                    return Err(error.clone().at(CANNOT_FIT));
                }
            }
            self.least_memory_bytes = self.least_memory_bytes.max(wanted_bytes + wanted_bytes / 2);
        } else if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound) {
            // A peer that is down, or a copy that has just been moved, is not the job's fault.
            if self.own_faults == 0 {
                self.first_own_fault_at = cluster.now;
            }
            self.own_faults += 1;
            let is_full = error.kind == ErrorKind::NoCapacity && self.scratch != Scratch::OwnDisk;
            self.scratch = if is_full { Scratch::CountsOnly } else { Scratch::AnyDisk };
            let is_enough = self.own_faults > MAX_OWN_FAULTS
                || (self.own_faults.min(faults) >= FEWEST_FAULTS_FOR_FULL_DISKS
                    && self.have_faults_lasted(cluster));
            if is_enough && error.kind == ErrorKind::NoCapacity {
                (self.own_faults, self.lack_of_disk) = (0, Some(error.clone().at(&fault.node)));
            } else if self.own_faults > MAX_OWN_FAULTS
                && !self.is_admitted
                && !self.may_pass(cluster, error)
            {
                return Err(error.clone().at(&fault.node));
            }
        }
        self.last_fault = Some(format!("another try, after a fault on {}: {error}", fault.node));
        if cluster.members.is_up(&fault.node) {
            self.backoff_until = cluster.now + cluster.timeouts.heartbeat() / 2;
        }
        Ok(())
    }

    /// Whether the failures in a row have gone on for longer than a disk is given to recover.
    fn have_faults_lasted(&self, cluster: &Cluster) -> bool {
        let timeout = REPAIR_DELAYS_FOR_A_DISK * cluster.timeouts.repair_delay();
        cluster.now >= self.first_own_fault_at + timeout
    }

    /// Whether this error may be temporary. A failing disk may recover, or a node that is down may
    /// return with one that is sound and has room.
    fn may_pass(&self, cluster: &Cluster, error: &Error) -> bool {
        (error.kind == ErrorKind::Io && !self.have_faults_lasted(cluster))
            || (matches!(error.kind, ErrorKind::Io | ErrorKind::NoCapacity)
                && !cluster.members.are_all_up())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cluster_of, node, spec};

    /// Each step runs for `step` and then meets a full disk. Returns how many have failed when the data
    /// is to be measured.
    fn faults_until_measured(step: Duration, is_one_step: bool) -> Option<u32> {
        let (cluster, mut steps) = (&mut cluster_of([spec(0)]), StepScheduler::new(false));
        let fault = Fault { node: node(0), failure: Error::no_capacity("it is full").into() };
        (1..100).find(|&count| {
            cluster.set_time(count * step);
            steps.record_fault(cluster, &fault, if is_one_step { count } else { 1 }).unwrap();
            steps.take_lack_of_disk().is_some()
        })
    }

    #[test]
    fn the_data_is_measured_after_fewer_faults_if_steps_are_slow_to_meet_full_disks() {
        let steps = [100, 9_000, 600_000].map(Duration::from_millis);
        assert_eq!(steps.map(|it| faults_until_measured(it, true)), [Some(41), Some(8), Some(5)]);
        assert_eq!(steps.map(|it| faults_until_measured(it, false)), [Some(41); 3]);
    }
}
