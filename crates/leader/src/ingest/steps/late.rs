//! Finds the steps that are late, so that they are run a second time on another node.
//!
//! A phase of ingest ends when its last step does, and which machines are slow changes from phase to
//! phase. The steps are pure, so the first of the two to end is used. Only nodes that would otherwise be
//! idle do this. `journal/late-steps.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::Variant;
use rotamax_wire::{FencingToken, NodeName, Parse};

use crate::{cluster::Cluster, membership::Member};

/// A piece is late once it has taken this many times as long as is usual for its size. It is bound by one
/// core, so an idle node is no faster than a busy one.
const LATENESS_OF_A_PIECE: f64 = 1.5;
/// The same for the other steps. They usually share their node's link with several others, so an idle node
/// takes only a fraction of the usual time.
const LATENESS_OF_AN_EXCHANGE: f64 = 0.5;
/// Half of the nodes must have been idle for this share of the usual time. The last steps of equal nodes
/// mostly end within it.
const IDLE_SHARE: f64 = 0.25;
/// One step may be late for each this many that have ended. If more are slow, they are probably waiting for
/// the same source, and a second run would only load that further.
const ENDED_FOR_A_LATE_ONE: usize = 3;

/// How long a step has been running, and how much it has to do, in any unit that all of its kind share.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub kind: &'static str,
    pub time: Duration,
    pub size: u64,
}

/// The times of the steps of one kind that have succeeded.
#[derive(Default)]
struct Times {
    steps: usize,
    seconds: f64,
    /// The sum of their seconds for each unit of size, each times its seconds. So steps with little to do,
    /// whose times say least, hardly count.
    weighted_paces: f64,
}

/// What one job's steps usually take, and those that are late.
#[derive(Default)]
pub(super) struct LateSteps {
    times: BTreeMap<&'static str, Times>,
    /// The node of each task that has been found late. The task may have been retired since.
    late: BTreeMap<FencingToken, NodeName>,
    /// When the idle nodes were last counted, and since when there have been enough.
    counted_at: Duration,
    idle_since: Option<Duration>,
}

impl LateSteps {
    /// Notes that a step has succeeded.
    pub fn note_success(&mut self, Effort { kind, time, size }: Effort) {
        let (times, seconds) = (self.times.entry(kind).or_default(), time.as_secs_f64());
        times.steps += 1;
        times.seconds += seconds;
        times.weighted_paces += seconds * seconds / size.max(1) as f64;
    }

    /// Returns whether to run a step again that is still running on this node. If so, the node
    /// [has a late step](Self::has_one) until the token is retired.
    pub fn judge(
        &mut self,
        cluster: &Cluster,
        (token, node): (FencingToken, &NodeName),
        Effort { kind, time, size }: Effort,
    ) -> bool {
        let Some(times) = self.times.get(kind).filter(|it| it.seconds > 0.0) else { return false };
        let usual_seconds = size as f64 * times.weighted_paces / times.seconds;
        let lateness =
            if kind == Parse::NAME { LATENESS_OF_A_PIECE } else { LATENESS_OF_AN_EXCHANGE };
        let (steps, heartbeat) = (times.steps, cluster.timeouts.heartbeat().as_secs_f64());
        if self.idle_seconds(cluster) < heartbeat.max(IDLE_SHARE * usual_seconds)
            || time.as_secs_f64() < heartbeat + lateness * usual_seconds
        {
            return false;
        }
        self.add(cluster, (token, node), kind, steps)
    }

    /// Like [`Self::judge`], for a piece that has been found to wait too long for a bucket. Its thread can be stopped,
    /// so it does not matter that it is stalled.
    pub fn judge_read(&mut self, cluster: &Cluster, task: (FencingToken, &NodeName)) -> bool {
        let steps = self.times.get(Parse::NAME).map_or(0, |it| it.steps);
        are_half_idle(cluster) && self.add(cluster, task, Parse::NAME, steps)
    }

    /// Notes that a step is late, unless too many are for the number of `steps` that have ended.
    fn add(
        &mut self,
        cluster: &Cluster,
        (token, node): (FencingToken, &NodeName),
        kind: &str,
        steps: usize,
    ) -> bool {
        self.late.retain(|&token, _| cluster.tasks.is_live(token));
        if (self.late.len() + 1) * ENDED_FOR_A_LATE_ONE > steps {
            return false;
        }
        tracing::debug!(target: "decisions", "repeating a late step: {kind} on {node}");
        self.late.insert(token, node.clone());
        true
    }

    /// For how long there has been room for second runs.
    fn idle_seconds(&mut self, cluster: &Cluster) -> f64 {
        let (pause, heartbeat) = (cluster.now - self.counted_at, cluster.timeouts.heartbeat());
        if pause >= heartbeat / 4 {
            // After a long pause, another phase may have begun.
            let since = self.idle_since.filter(|_| pause < 4 * heartbeat).unwrap_or(cluster.now);
            (self.counted_at, self.idle_since) = (cluster.now, has_room(cluster).then_some(since));
        }
        self.idle_since.map_or(0.0, |since| (cluster.now - since).as_secs_f64())
    }

    /// Whether this node is running a late step, and so should be given no other.
    pub fn has_one(&self, cluster: &Cluster, node: &NodeName) -> bool {
        self.late.iter().any(|(&token, it)| it == node && cluster.tasks.is_live(token))
    }
}

/// One node that waits for files may have a slow link or mount. If two do, the files are probably at fault, and
/// reading them again would only hold up more threads.
fn has_room(cluster: &Cluster) -> bool {
    are_half_idle(cluster) && cluster.tasks.nodes_with_stalled_steps() <= 1
}

/// Whether half of the nodes have nothing to do, and ample disk, because no job reserves any for a second output.
fn are_half_idle(cluster: &Cluster) -> bool {
    let is_idle = |it: &&Member| {
        cluster.tasks.ingest_steps(it) == 0
            && cluster.tasks.ingest_memory_bytes(it) == it.task_bytes()
            && cluster.members.spare_disk_bytes(it) > it.spec.disk_bytes / 8
    };
    2 * cluster.members.up().filter(is_idle).count() >= cluster.members.up_count()
}
