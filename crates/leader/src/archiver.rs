//! Has the nodes write every finished model to the archive, and tries until each is there.
//!
//! The tasks belong to no job, so their failures can neither fail a job nor hold up training.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::Error;
use rotamax_wire::{Archive, JobId, NodeName};

use crate::{cluster::Cluster, job::Job, queue::JobQueue, tasks::TaskHandle};

/// At most this many models are written at once, each by another node.
const MOST_AT_ONCE: usize = 4;
/// The pause after a failure doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];
/// A first attempt that takes this long is taken to hang. Each one after it gets twice as long.
const FIRST_TIME_LIMIT: Duration = Duration::from_secs(10 * 60);
/// Long before that, its job stops relying on the archive.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Archiver {
    /// The policy's archive, as it was last seen.
    archive: Option<String>,
    attempts: BTreeMap<JobId, Attempts>,
}

#[derive(Default)]
struct Attempts {
    running: Option<Running>,
    /// The node of the last one. The next goes to the node after it.
    last_node: Option<NodeName>,
    pause: Duration,
    not_before: Duration,
    /// How many were ended for taking too long.
    timeouts: u32,
}

struct Running {
    task: TaskHandle<Archive>,
    address: String,
    began: Duration,
    deadline: Duration,
}

impl Archiver {
    /// Takes up the policy's archive if it has changed. Call it before any job is shown to a client,
    /// or a wait could end before the model is archived.
    pub fn follow_policy(&mut self, archive: Option<&str>, jobs: &mut JobQueue) {
        if self.archive.as_deref() != archive {
            *self = Self { archive: archive.map(str::to_owned), attempts: BTreeMap::new() };
            jobs.iter_mut().for_each(|job| job.want_archive(archive));
        }
    }

    /// Tells the new jobs of the archive. Call it before they can commit an epoch.
    pub fn greet_jobs(&self, jobs: &mut JobQueue) {
        if self.archive.is_some() {
            jobs.for_each(|job| job.want_archive(self.archive.as_deref()));
        }
    }

    /// Takes in the attempts that have ended, and starts those that are due.
    pub fn advance(&mut self, cluster: &mut Cluster, jobs: &mut JobQueue) {
        let Some(archive) = &self.archive else { return };
        self.attempts.retain(|&id, attempts| {
            let job = jobs.get_mut(id).filter(|job| job.needs_archiver());
            job.is_some_and(|job| !attempts.collect(cluster, job))
        });
        let running = self.attempts.values().filter(|it| it.running.is_some());
        let mut busy = Vec::from_iter(running.filter_map(|it| it.last_node.clone()));
        let not_before = |job: &Job| self.attempts.get(&job.id()).map(|it| it.not_before);
        // Jobs that have not been tried go first, and the newest of them, which someone waits for.
        let mut due = Vec::from_iter(jobs.awake().filter(|job| job.needs_archiver()));
        due.sort_by_key(|job| (not_before(job), std::cmp::Reverse(job.id())));
        for job in due {
            if busy.len() >= MOST_AT_ONCE {
                break;
            }
            let attempts = self.attempts.entry(job.id()).or_default();
            if attempts.running.is_some() || cluster.now < attempts.not_before {
                continue;
            }
            let Some(node) = attempts.next_node(cluster, &busy) else { break };
            let Some(task) = job.archive_task(archive) else { continue };
            let deadline = cluster.now + FIRST_TIME_LIMIT * (1 << attempts.timeouts.min(8));
            let (address, task) = (task.address.clone(), cluster.start(&node, task, 0));
            attempts.running = Some(Running { task, address, began: cluster.now, deadline });
            attempts.last_node = Some(node.clone());
            busy.push(node);
        }
    }
}

impl Attempts {
    /// Returns whether the model has been archived.
    fn collect(&mut self, cluster: &mut Cluster, job: &mut Job) -> bool {
        let (Some(running), Some(node)) = (&self.running, &self.last_node) else { return false };
        let error = match cluster.tasks.poll(&running.task) {
            Ok(Some(())) => {
                job.note_archived(cluster, running.address.clone());
                return true;
            }
            Ok(None) if cluster.now < running.deadline => {
                if cluster.now >= running.began + OVERDUE_AFTER {
                    job.note_archive_overdue();
                }
                return false;
            }
            Ok(None) => {
                self.timeouts += 1;
                Error::unavailable(format!("writing {} took too long", running.address))
            }
            Err(fault) => fault.failure.error,
        };
        job.note_archive_error(&error.at(node));
        self.pause = (2 * self.pause).clamp(PAUSES[0], PAUSES[1]);
        (self.running, self.not_before) = (None, cluster.now + self.pause);
        false
    }

    /// The first attempt goes to the node with the most free memory. After that the nodes take
    /// turns, because only some may be able to reach the archive.
    fn next_node(&self, cluster: &Cluster, busy: &[NodeName]) -> Option<NodeName> {
        let free =
            cluster.members.staying().filter(|it| !it.is_suspected() && !busy.contains(it.name()));
        let member = match &self.last_node {
            None => free.max_by_key(|it| cluster.tasks.free_memory_bytes(it)),
            Some(last) => free.min_by_key(|it| (it.name() <= last, it.name())),
        };
        member.map(|it| it.name().clone())
    }
}
