//! Has the nodes copy all that a former archive holds to the present one.
//!
//! The policy records each archive that the cluster has left, until every model that a node lists there has been
//! opened in the present one by two machines. So the move takes the models whose jobs are gone. A new leader
//! lists again, and its nodes only check what has been copied. The former archive is never changed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rotamax_base::{Error, Result};
use rotamax_wire::{
    NodeName, Policy,
    archive::{ArchivedModel, ChosenArchive, FormerArchive, MoveArchive, MoveStep, PLACES_AT_ONCE},
    limits::printable,
};

use crate::{
    archiver::{FIRST_TIME_LIMIT, LONGEST_PAUSE_OF_A_SEARCH, PAUSES, candidates},
    cluster::Cluster,
    queue::JobQueue,
    tasks::TaskHandle,
};

/// The policy lists at most this many former archives.
const MOST_FORMER_ARCHIVES: usize = 8;
/// No more places are listed while this many are waiting.
const MOST_WAITING_PLACES: usize = 8 * PLACES_AT_ONCE;

/// Returns the policy with another archive, or none. The one that it leaves becomes a former archive.
pub(crate) fn with_archive(policy: &Policy, new: Option<ChosenArchive>) -> Result<Policy> {
    let mut former_archives = policy.former_archives.clone();
    let left = policy.chosen_archive();
    former_archives.extend(left.map(|it| FormerArchive {
        address: it.address,
        mark: it.mark,
        error: None,
    }));
    former_archives.retain(|it| new.as_ref().is_none_or(|new| !it.is_at(&new.address)));
    if former_archives.len() > MOST_FORMER_ARCHIVES {
        return Err(Error::bad_input(format!(
            "the models of {MOST_FORMER_ARCHIVES} former archives are still to be copied; wait for that, or \
             give one up with `rotamax policy --forget-archive`"
        )));
    }
    let (archive, mark) = new.map(|it| (it.address, it.mark)).unzip();
    Ok(Policy { archive, archive_mark: mark.flatten(), former_archives, ..policy.clone() })
}

/// One leader's moves to the present archive, by the former archives' addresses.
#[derive(Default)]
pub(crate) struct ArchiveMove {
    archive: Option<ChosenArchive>,
    moves: BTreeMap<String, Move>,
}

/// The move from one former archive. It runs one task at a time.
#[derive(Default)]
struct Move {
    /// The last place that has been listed, and whether none comes after it.
    last_listed: String,
    is_listed: bool,
    /// The places that have been listed, and are still to be copied.
    waiting: VecDeque<String>,
    /// A place that a node has copied, and that still needs a witness.
    copied: Option<(String, NodeName)>,
    running: Option<Running>,
    /// When each node last failed, so that those which can reach both archives get the tasks.
    failed_at: BTreeMap<NodeName, Duration>,
    /// How many tasks were ended for taking too long.
    timeouts: u32,
    pause: Duration,
    not_before: Duration,
}

struct Running {
    task: TaskHandle<MoveArchive>,
    step: MoveStep,
    node: NodeName,
    began: Duration,
}

impl ArchiveMove {
    /// Takes in the tasks that have ended, and starts those that are due. Returns the policy's new list of
    /// former archives, if that has changed.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        jobs: &JobQueue,
        policy: &Policy,
        cluster_id: u64,
    ) -> Option<Vec<FormerArchive>> {
        let (archive, former) = (policy.chosen_archive(), &policy.former_archives);
        if self.archive != archive {
            *self = Self { archive, moves: BTreeMap::new() };
        }
        self.moves.retain(|address, _| former.iter().any(|it| it.address == *address));
        let (archive, mut left) = (self.archive.as_ref()?, former.clone());
        left.retain_mut(|former| {
            let own = self.moves.entry(former.address.clone()).or_default();
            own.collect(cluster, &mut former.error);
            if own.running.is_none() && cluster.now >= own.not_before {
                let task = |step| MoveArchive {
                    former: former.chosen(),
                    archive: archive.clone(),
                    cluster: cluster_id,
                    step,
                };
                own.start(cluster, jobs, task);
            }
            !own.is_done()
        });
        (left != *former).then_some(left)
    }
}

impl Move {
    fn is_done(&self) -> bool {
        self.is_listed && self.waiting.is_empty() && self.copied.is_none() && self.running.is_none()
    }

    /// Takes in a task that has ended, and leaves its failure in `error`, or clears that.
    fn collect(&mut self, cluster: &mut Cluster, error: &mut Option<String>) {
        let Some(Running { task, began, .. }) = &self.running else { return };
        let outcome = match cluster.tasks.poll(task) {
            Ok(Some(places)) => Ok(places),
            Ok(None) if cluster.now < *began + FIRST_TIME_LIMIT * (1 << self.timeouts.min(8)) => {
                return;
            }
            Ok(None) => {
                self.timeouts += 1;
                Err(Error::unavailable("it took too long"))
            }
            Err(fault) => Err(fault.failure.error),
        };
        let Running { step, node, .. } = self.running.take().expect("it has just ended");
        let places = match outcome {
            Ok(places) => places,
            Err(failure) => {
                let failure = failure.at(&node);
                if self.pause.is_zero() {
                    tracing::warn!(
                        "a former archive could not be copied, and will be tried again: {failure}"
                    );
                }
                *error = Some(printable(&failure.message));
                return self.note_failure(cluster, step, node);
            }
        };
        match step {
            MoveStep::List(_) => {
                self.is_listed = places.len() < PLACES_AT_ONCE;
                self.last_listed = places.last().cloned().unwrap_or_default();
                self.waiting.extend(places);
            }
            // The model counts only once it has its witness.
            MoveStep::Copy(place) if !places.is_empty() && !cluster.members.is_one_machine() => {
                self.copied = Some((place, node));
                return;
            }
            MoveStep::Copy(_) | MoveStep::Open(_) => self.copied = None,
        }
        self.failed_at.remove(&node);
        (self.pause, *error) = (Duration::ZERO, None);
    }

    /// A model that has failed goes last, so that a damaged one does not hold up the others.
    fn note_failure(&mut self, cluster: &Cluster, step: MoveStep, node: NodeName) {
        if let MoveStep::Copy(place) | MoveStep::Open(place) = step {
            self.waiting.push_back(place);
        }
        self.failed_at.retain(|it, _| cluster.members.get(it).is_some());
        self.failed_at.insert(node, cluster.now);
        self.pause = (2 * self.pause).clamp(PAUSES[0], LONGEST_PAUSE_OF_A_SEARCH);
        (self.copied, self.not_before) = (None, cluster.now + self.pause);
    }

    fn start(
        &mut self,
        cluster: &mut Cluster,
        jobs: &JobQueue,
        task: impl Fn(MoveStep) -> MoveArchive,
    ) {
        // If there is nothing to do or nobody to do it, there is no hurry.
        self.not_before = cluster.now + PAUSES[0];
        if let Some((place, _)) = self.copied.take_if(|it| cluster.members.get(&it.1).is_none()) {
            self.waiting.push_back(place);
        }
        let nodes = candidates(cluster, self.copied.as_ref().map(|it| &it.1)).map(|it| it.name());
        let Some(node) = nodes.min_by_key(|&it| self.failed_at.get(it)).cloned() else { return };
        let Some(step) = self.next_step(jobs) else { return };
        let task = cluster.start(&node, task(step.clone()), 0);
        self.running = Some(Running { task, step, node, began: cluster.now });
        self.not_before = cluster.now;
    }

    fn next_step(&mut self, jobs: &JobQueue) -> Option<MoveStep> {
        if let Some((place, _)) = &self.copied {
            return Some(MoveStep::Open(place.clone()));
        } else if !self.is_listed && self.waiting.len() < MOST_WAITING_PLACES {
            return Some(MoveStep::List(self.last_listed.clone()));
        }
        // Two writers of one folder would only be in each other's way.
        let is_archivers = |place: &String| {
            let model = place.split_once('/').and_then(|(_, model)| ArchivedModel::parse(model));
            model.is_some_and(|it| jobs.get(it.job).is_some_and(|job| job.is_still_to_archive(&it)))
        };
        let first = self.waiting.iter().position(|place| !is_archivers(place))?;
        self.waiting.remove(first).map(MoveStep::Copy)
    }
}
