//! Has the nodes write every finished model to the archive, and prove that it is there.
//!
//! An attempt has two tasks. A *writer* opens the model, after writing it if need be. A *witness* on another
//! machine then opens it without writing, which shows that the archive is not one machine's own disk.
//!
//! The tasks belong to no job, so their failures can neither fail a job nor hold up training.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use rotamax_base::{Error, ErrorKind};
use rotamax_wire::{
    Archive, JobId, NodeName, Opened, archive::ChosenArchive, record::ClusterRecord,
};

use crate::{
    cluster::Cluster,
    job::{Job, OVERDUE_AFTER},
    membership::Member,
    queue::JobQueue,
    tasks::TaskHandle,
};

/// At most this many attempts are made at once. A node runs only one task at a time.
const MOST_AT_ONCE: usize = 4;
/// The pause after a failure doubles from the first of these to the second.
pub(crate) const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];
/// It doubles up to this for a model that is found nowhere, because its former archive may have gone for good.
pub(crate) const LONGEST_PAUSE_OF_A_SEARCH: Duration = Duration::from_secs(10 * 60);
/// A first task that takes this long is taken to hang. Each one after it gets twice as long.
pub(crate) const FIRST_TIME_LIMIT: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(crate) struct Archiver {
    /// The policy's archive, as it was last seen.
    archive: Option<ChosenArchive>,
    attempts: BTreeMap<JobId, Attempts>,
    /// The tasks whose results nobody needs any more. A writer that was killed would leave part of a model.
    finishing: Vec<Running>,
    nodes: NodeChoice,
}

#[derive(Default)]
struct Attempts {
    /// The node that has opened the model in this attempt, and when it said so.
    writer: Option<(NodeName, Duration)>,
    /// The witness's task if there is a `writer`, and otherwise the writer's.
    running: Option<Running>,
    pause: Duration,
    not_before: Duration,
    /// How many tasks were ended for taking too long.
    timeouts: u32,
    failures: u32,
}

struct Running {
    task: TaskHandle<Archive>,
    node: NodeName,
    address: String,
    began: Duration,
}

/// Chooses the nodes, of which only some may be able to reach the archive.
#[derive(Default)]
struct NodeChoice {
    /// When each node last failed, unless it has taken part in a success since.
    failed_at: BTreeMap<NodeName, Duration>,
    /// The nodes that are running a task.
    busy: Vec<NodeName>,
}

impl Archiver {
    /// Takes up the policy's archive if it has changed. Call it before any job is shown to a client,
    /// or a wait could end before the model is archived.
    pub fn follow_policy(&mut self, archive: Option<ChosenArchive>, jobs: &mut JobQueue) {
        if self.archive != archive {
            jobs.iter_mut().for_each(|job| job.want_archive(archive.as_ref()));
            let running =
                std::mem::take(&mut self.attempts).into_values().filter_map(|it| it.running);
            self.finishing.extend(running);
            (self.archive, self.nodes) = (archive, NodeChoice::default());
        }
    }

    /// Tells the new jobs of the archive. Call it before they can commit an epoch.
    pub fn greet_jobs(&self, jobs: &mut JobQueue) {
        if self.archive.is_some() {
            jobs.for_each(|job| job.want_archive(self.archive.as_ref()));
        }
    }

    /// Takes in the tasks that have ended, and starts those that are due. Returns whether an attempt has
    /// succeeded.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        jobs: &mut JobQueue,
        record: &ClusterRecord,
    ) -> bool {
        self.finishing.retain(|it| {
            matches!(cluster.tasks.poll(&it.task), Ok(None))
                && cluster.now < it.began + FIRST_TIME_LIMIT
        });
        // The oldest are the likeliest to hang.
        self.finishing.drain(..self.finishing.len().saturating_sub(MOST_AT_ONCE));
        let (Self { archive: Some(_), attempts, finishing, nodes }, mut has_succeeded) =
            (self, false)
        else {
            return false;
        };
        attempts.retain(|&id, attempts| {
            let Some(job) = jobs.get_mut(id).filter(|job| job.needs_archiver()) else {
                finishing.extend(attempts.running.take());
                return false;
            };
            let is_over = attempts.collect(cluster, job, nodes);
            has_succeeded |= is_over;
            !is_over
        });
        let running = attempts.values().filter_map(|it| it.running.as_ref());
        nodes.busy = running.map(|it| it.node.clone()).collect();
        let begun = attempts.values().filter(|it| it.has_begun()).count();
        // Witnesses go first. Then come the jobs that have not been tried, and the newest of them, which
        // someone waits for.
        let mut due = Vec::from_iter(jobs.awake().filter(|job| job.needs_archiver()));
        due.sort_by_key(|job| {
            let own = attempts.get(&job.id());
            (!own.is_some_and(Attempts::has_begun), own.map(|it| it.not_before), Reverse(job.id()))
        });
        let mut new = Vec::new();
        for job in due {
            let has_begun = attempts.get(&job.id()).is_some_and(Attempts::has_begun);
            if !has_begun
                && (begun + new.len() >= MOST_AT_ONCE || nodes.choose(cluster, None).is_none())
            {
                break;
            }
            let own = attempts.entry(job.id()).or_default();
            if own.running.is_none() && cluster.now >= own.not_before {
                own.running = own.start(cluster, job, nodes, record);
                new.extend((own.has_begun() && !has_begun).then(|| job.id()));
            }
        }
        for id in new {
            jobs.get_mut(id).expect("it was due").note_archive_attempt();
        }
        has_succeeded
    }
}

impl Attempts {
    fn has_begun(&self) -> bool {
        self.writer.is_some() || self.running.is_some()
    }

    fn start(
        &self,
        cluster: &mut Cluster,
        job: &Job,
        nodes: &mut NodeChoice,
        record: &ClusterRecord,
    ) -> Option<Running> {
        let node = nodes.choose(cluster, self.writer.as_ref().map(|it| &it.0))?;
        let task = job.archive_task(cluster, self.writer.is_none(), record)?;
        let task = Archive { failures: self.failures, ..task };
        let (address, task) = (task.address.clone(), cluster.start(&node, task, 0));
        nodes.busy.push(node.clone());
        Some(Running { task, node, address, began: cluster.now })
    }

    /// Returns whether the attempt has succeeded.
    fn collect(&mut self, cluster: &mut Cluster, job: &mut Job, nodes: &mut NodeChoice) -> bool {
        if job.take_new_inquiry() {
            (self.pause, self.not_before) = Default::default();
        }
        let (error, culprit) = match self.poll(cluster, job, nodes) {
            Ok(has_succeeded) => return has_succeeded,
            Err(failure) => failure,
        };
        job.note_archive_error(&error);
        self.failures = self.failures.saturating_add(1);
        nodes.failed_at.retain(|node, _| cluster.members.get(node).is_some());
        nodes.failed_at.insert(culprit, cluster.now);
        let longest = if job.is_sought_rarely() { LONGEST_PAUSE_OF_A_SEARCH } else { PAUSES[1] };
        self.pause = (2 * self.pause).clamp(PAUSES[0], longest);
        (self.writer, self.running, self.not_before) = (None, None, cluster.now + self.pause);
        false
    }

    /// Returns whether the attempt has succeeded, or why it has failed and which node to avoid next time.
    fn poll(
        &mut self,
        cluster: &mut Cluster,
        job: &mut Job,
        nodes: &mut NodeChoice,
    ) -> Result<bool, (Error, NodeName)> {
        let Some(Running { task, node, address, began }) = &self.running else {
            return self.await_witness(cluster).map(|()| false);
        };
        let failure = |error: Error| (error.at(node), node.clone());
        let writer = self.writer.as_ref().map_or(node, |it| &it.0);
        match cluster.tasks.poll(task).map_err(|fault| failure(fault.failure.error))? {
            Some(Opened::Here) if self.writer.is_none() && !cluster.members.is_one_machine() => {
                (self.writer, self.running) = (Some((node.clone(), cluster.now)), None);
            }
            Some(Opened::Here) => {
                nodes.failed_at.retain(|it, _| it != node && it != writer);
                job.note_archived(cluster, address.clone());
                return Ok(true);
            }
            Some(Opened::Nowhere) if self.writer.is_none() => {
                job.note_miss_in_archive();
                let problem = format!(
                    "the nodes have dropped the model, and {address} is missing or damaged; put it back, \
                     or train it again"
                );
                return Err((Error::new(ErrorKind::Io, problem), node.clone()));
            }
            Some(Opened::Nowhere) => {
                let problem = format!(
                    "{node} cannot open {address}, although {writer} has written it; all the nodes \
                     must share the archive"
                );
                return Err((Error::not_found(problem), writer.clone()));
            }
            None if cluster.now >= *began + FIRST_TIME_LIMIT * (1 << self.timeouts.min(8)) => {
                self.timeouts += 1;
                return Err(failure(Error::unavailable(format!(
                    "writing {address} took too long"
                ))));
            }
            None if cluster.now >= *began + OVERDUE_AFTER => job.note_archive_overdue(),
            None => {}
        }
        Ok(false)
    }

    /// Fails if there can be no witness, or if all that could be have been busy until the writer's word is old.
    fn await_witness(&self, cluster: &Cluster) -> Result<(), (Error, NodeName)> {
        let Some((writer, at)) = &self.writer else { return Ok(()) };
        if candidates(cluster, Some(writer)).next().is_some()
            && cluster.now < *at + FIRST_TIME_LIMIT
        {
            return Ok(());
        }
        let problem =
            format!("only {writer} has opened the model there, and no second machine can now");
        Err((Error::unavailable(problem), writer.clone()))
    }
}

impl NodeChoice {
    /// Returns a writer, or a witness for this `writer`. The nodes that have failed take turns after the
    /// others, of which the one with the most free memory is first.
    fn choose(&self, cluster: &Cluster, writer: Option<&NodeName>) -> Option<NodeName> {
        let free = candidates(cluster, writer).filter(|it| !self.busy.contains(it.name()));
        let best = free.max_by_key(|it| {
            let drawbacks = (self.failed_at.get(it.name()), it.leaving.is_some());
            (Reverse(drawbacks), cluster.tasks.free_memory_bytes(it))
        });
        best.map(|it| it.name().clone())
    }
}

/// The nodes that may write, or that may be a witness for this `writer`. A node that is leaving may be a
/// witness, because only one machine may be staying.
pub(crate) fn candidates<'a>(
    cluster: &'a Cluster,
    writer: Option<&'a NodeName>,
) -> impl Iterator<Item = &'a Member> {
    cluster.members.up().filter(|it| !it.is_suspected()).filter(move |it| match writer {
        None => it.leaving.is_none(),
        Some(name) => {
            cluster.members.get(name).is_some_and(|writer| writer.spec.host != it.spec.host)
        }
    })
}
