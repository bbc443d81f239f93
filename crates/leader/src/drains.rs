//! Follows the nodes that are leaving, and says when each can be switched off.
//!
//! A node starts to leave when it reports that it has been given notice, or when an admin's request
//! has been found to fit. From then on `membership` offers it for no work and no new copy, and
//! `replicas` does not count its copies as saved. So the jobs replace its slices and `repair` its
//! copies, as if it were down, except that they can still read from it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rotamax_base::{Error, Result};
use rotamax_wire::{
    AuditAction, Command, DrainNodes, DrainState, Leaving, NodeName, Notice, READ_PIN_TIME,
    record::{ClusterRecord, Key},
};

use crate::{
    Action,
    accounts::Accounts,
    backups::Backups,
    cluster::Cluster,
    job::Job,
    queue::JobQueue,
    repair::{Backlog, DesiredObjects, Repair},
};

/// The leader gives up the drains that have made no progress for this many failure timeouts.
const TIMEOUTS_WITHOUT_PROGRESS: u32 = 5;
/// The leader remembers this many refused requests, so that their repeats do not start again.
const REFUSALS_REMEMBERED: usize = 64;

/// The drain of one node in one session.
struct Drain {
    /// The nonce of the request that is waiting for it, if one is.
    request: Option<u64>,
    /// When the node began to leave, or last had a copy on its way or nothing to hand on.
    moved_at: Duration,
    /// Whether the node leads, and was elected before it began to leave. One that was elected
    /// afterwards goes on leading, because no other node has been able to.
    must_resign: bool,
    outcome: Option<Outcome>,
    /// Whether the node has said that its folder is marked.
    is_marked: bool,
}

/// What a node has been told of its drain.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Drained,
    Stuck,
}

/// An admin's request that the next review will accept or refuse.
struct Proposal {
    user: String,
    /// The nodes, each with the incarnation of the process that the admin meant.
    nodes: BTreeMap<NodeName, u64>,
}

/// The drains that are under way. Call [`Self::judge_requests`] before each reconciliation of the
/// copies, and [`Self::review`] after it.
#[derive(Default)]
pub(crate) struct Drains {
    drains: BTreeMap<NodeName, Drain>,
    proposals: BTreeMap<u64, Proposal>,
    /// For each request that lacks the room of caches which are being read, until when it waits for that.
    awaiting_readers: BTreeMap<u64, Duration>,
    refusals: VecDeque<(u64, Error)>,
    /// When a drain last began or got further, and how many copies were then left to make.
    progress: (Duration, usize),
    /// Whether one of those has failed since any was last made.
    is_failing: bool,
    /// When the last review was at which local parts were being read, or no job needed any.
    parts_read_at: Duration,
    /// When the last review was at which no drain waited for backups, or those were moving.
    awaits_backups_since: Duration,
    is_time_to_resign: bool,
    lacks_notes: bool,
}

fn patience(cluster: &Cluster) -> Duration {
    TIMEOUTS_WITHOUT_PROGRESS * cluster.timeouts.failure_timeout
}

fn command(cluster: &Cluster, node: &NodeName, command: Command) -> Action {
    Action::Command(cluster.members[node].session.expect("a leaving node has a session"), command)
}

fn set_leaving(cluster: &mut Cluster, node: &NodeName, leaving: Option<Leaving>) {
    cluster.members.set_leaving(node, leaving);
    cluster.replicas.set_leaving(node, leaving.is_some());
    cluster.actions.push(command(cluster, node, Command::SetLeaving(leaving)));
}

/// Takes the notice of a node that has just joined, or gives it the one that it is owed. A node with an empty
/// disk has only the name of the one that was drained.
pub(crate) fn greet(
    cluster: &mut Cluster,
    record: &mut ClusterRecord,
    node: &NodeName,
    mut notice: Notice,
    has_empty_disk: bool,
) {
    if has_empty_disk {
        settle_owed_notice(cluster, record, node);
    } else if record.owed_notice.contains(node) {
        notice = cluster.members.notice_after(notice);
        cluster.actions.push(command(cluster, node, Command::TakeNotice(notice.number)));
    }
    cluster.members.set_notice(node, notice, &mut cluster.actions);
}

fn settle_owed_notice(cluster: &mut Cluster, record: &mut ClusterRecord, node: &NodeName) {
    if record.owed_notice.contains(node) {
        record.owed_notice.retain(|other| other != node);
        cluster.log.put(Key::Cluster, record);
    }
}

impl Drains {
    /// Makes a node that has a session leave. It will be told the outcome, even if it has been before.
    pub fn begin(&mut self, cluster: &mut Cluster, node: &NodeName, leaving: Leaving) {
        tracing::info!("{node} is leaving");
        let member = &cluster.members[node];
        let is_new = member.up && member.leaving.is_none();
        // The replicas of the records must take this change before the node hears that it is drained.
        // Only those on the nodes that stay count by then, so they have all the earlier changes too.
        cluster.log.put(Key::Node(node.clone()), &member.spec);
        set_leaving(cluster, node, Some(leaving));
        let must_resign = is_new && node == cluster.members.leader();
        let drain = Drain {
            request: None,
            moved_at: cluster.now,
            must_resign,
            outcome: None,
            is_marked: false,
        };
        self.drains.entry(node.clone()).or_insert(drain).outcome = None;
        self.progress.0 = cluster.now;
    }

    /// Forgets a node whose session has ended. If it joins again, it says whether it is leaving.
    pub fn end_session(&mut self, node: &NodeName) {
        self.drains.remove(node);
    }

    /// Notes that a node's folder now tells its next processes of its drain, so that no record need do so.
    pub fn note_mark(
        &mut self,
        cluster: &mut Cluster,
        record: &mut ClusterRecord,
        node: &NodeName,
    ) {
        self.drains.entry(node.clone()).and_modify(|drain| drain.is_marked = true);
        settle_owed_notice(cluster, record, node);
    }

    /// Has the nodes that are still leaving at the next review hand on their notes on ingest once more.
    pub fn ask_for_notes_again(&mut self) {
        self.lacks_notes = true;
    }

    /// How far a node has got, if it is leaving.
    pub fn state_of(&self, node: &NodeName) -> Option<DrainState> {
        self.drains.get(node).map(|drain| match drain.outcome {
            Some(Outcome::Drained) => DrainState::Drained,
            _ => DrainState::Draining,
        })
    }

    /// Whether this leader's node has handed on all that it must, so that another node should lead.
    pub fn is_time_to_resign(&self) -> bool {
        self.is_time_to_resign
    }

    /// Answers an admin's request, or a repeat of it: whether all its nodes can be switched off.
    pub fn answer(
        &mut self,
        cluster: &mut Cluster,
        record: &mut ClusterRecord,
        (jobs, repair): (&JobQueue, &Repair),
        user: &str,
        DrainNodes { nonce, nodes }: DrainNodes,
    ) -> Result<bool> {
        if let Some((_, refusal)) = self.refusals.iter().find(|(refused, _)| *refused == nonce) {
            return Err(refusal.clone());
        }
        let (mut proposed, mut down, mut are_done) = (BTreeMap::new(), Vec::new(), true);
        let is_unmarked = |node: &NodeName| self.drains.get(node).is_none_or(|it| !it.is_marked);
        let unmarked = Vec::from_iter(nodes.iter().map(|it| it.0.clone()).filter(is_unmarked));
        for (node, incarnation) in nodes {
            let member = cluster.members.get(&node);
            if member.is_some_and(|it| it.spec.incarnation != incarnation) {
                return Err(Error::bad_input(format!(
                    "{node} has been started again, which ends its drain; drain it again"
                )));
            }
            let Some(drain) = self.drains.get_mut(&node) else {
                let has_session = member.is_some_and(|it| it.session.is_some());
                are_done &= !has_session
                    && self.are_parts_read(cluster, jobs, &node)?
                    && can_do_without(cluster, repair, &node)?;
                down.extend((!has_session).then_some(incarnation));
                proposed.extend(has_session.then_some((node, incarnation)));
                continue;
            };
            drain.request = Some(nonce);
            are_done &= drain.outcome == Some(Outcome::Drained);
        }
        if !proposed.is_empty() {
            self.proposals.insert(nonce, Proposal { user: user.to_owned(), nodes: proposed });
        }
        let mut is_news = false;
        if are_done {
            down.into_iter().for_each(|it| is_news |= record.note_drained_while_down(it));
            unmarked.into_iter().for_each(|it| is_news |= record.note_owed_notice(it));
        }
        if is_news {
            cluster.log.put(Key::Cluster, record);
        }
        Ok(are_done)
    }

    /// Whether no job needs local parts, which a node that is down may have. It fails if their reading has
    /// stopped.
    fn are_parts_read(&self, cluster: &Cluster, jobs: &JobQueue, node: &NodeName) -> Result<bool> {
        let Some(job) = jobs.iter().find(|job| job.needs_local_parts()) else { return Ok(true) };
        if cluster.now < self.parts_read_at.max(cluster.members.elected_at()) + patience(cluster) {
            return Ok(false);
        }
        Err(Error::no_capacity(format!(
            "{node} is down, and job {} has yet to read its local parts, which may be on that machine. \
             Keep its disks, start it, and drain it again, or cancel the job",
            job.id()
        )))
    }

    /// Begins the drains that admins have asked for, if the other nodes can hold their copies.
    pub fn judge_requests(
        &mut self,
        cluster: &mut Cluster,
        accounts: &mut Accounts,
        jobs: &JobQueue,
        desired: &mut DesiredObjects,
    ) {
        let pin_time = cluster.timeouts.stretch(READ_PIN_TIME);
        self.awaiting_readers.retain(|_, until| cluster.now < *until + pin_time);
        for (nonce, Proposal { user, nodes }) in std::mem::take(&mut self.proposals) {
            // The client asks again, so a request can wait for a node that is joining. It then
            // hears if a node has been started again since it asked.
            let is_ready = |(node, &incarnation)| {
                cluster.members.is_up(node) && cluster.members[node].spec.incarnation == incarnation
            };
            if !nodes.iter().all(is_ready) {
                continue;
            }
            let mut nodes = BTreeSet::from_iter(nodes.into_keys());
            nodes.retain(|node| !self.drains.contains_key(node));
            if let Some(why) = desired.lack_of_room_without(cluster, &nodes) {
                // A read pin outlasts its reader, and every model has been read by the archive's writer.
                let until = *self.awaiting_readers.entry(nonce).or_insert(cluster.now + pin_time);
                let is_pinned_cache = |job: &Job| job.has_cache() && job.is_being_read();
                if cluster.now >= until || !jobs.iter().any(is_pinned_cache) {
                    self.refuse(cluster, nonce, &why);
                }
                continue;
            }
            for node in nodes {
                self.begin(cluster, &node, Leaving::IfPossible);
                self.drains.get_mut(&node).expect("it has just begun").request = Some(nonce);
                let (key, action) = (Key::Node(node.clone()), AuditAction::DrainNode);
                accounts.record(cluster, key, Some(&user), action, node.to_string());
            }
        }
    }

    /// Fails a request, and sends its nodes back to work unless they are leaving for certain.
    fn refuse(&mut self, cluster: &mut Cluster, nonce: u64, why: &str) {
        let error = Error::no_capacity(format!(
            "the drain cannot finish: {why}. Nothing but caches has been removed. Add nodes or disk, \
             delete jobs, or drain fewer nodes"
        ));
        if self.refusals.len() == REFUSALS_REMEMBERED {
            self.refusals.pop_front();
        }
        self.refusals.push_back((nonce, error));
        let requested = self.drains.iter().filter(|(_, drain)| drain.request == Some(nonce));
        for node in Vec::from_iter(requested.map(|(node, _)| node.clone())) {
            self.drains.get_mut(&node).expect("it has just been listed").request = None;
            self.call_off(cluster, &node);
        }
    }

    fn call_off(&mut self, cluster: &mut Cluster, node: &NodeName) {
        if cluster.members[node].leaving == Some(Leaving::IfPossible) {
            tracing::warn!("{node} is no longer leaving");
            self.drains.remove(node);
            set_leaving(cluster, node, None);
        }
    }

    /// Ends a drain that can get no further.
    fn give_up(&mut self, cluster: &mut Cluster, node: &NodeName, why: &str) {
        let Some(drain) = self.drains.get_mut(node) else { return };
        let (request, before) = (drain.request, drain.outcome.replace(Outcome::Stuck));
        if before != Some(Outcome::Stuck) {
            tracing::warn!("{node} cannot be drained: {why}");
            cluster.actions.push(command(cluster, node, Command::CannotDrain(why.to_owned())));
        }
        match request {
            Some(nonce) => self.refuse(cluster, nonce, why),
            None => self.call_off(cluster, node),
        }
    }

    /// Ends every drain and refuses every request, for a leader that cannot move copies.
    pub fn give_up_all(&mut self, cluster: &mut Cluster, why: &str) {
        for nonce in std::mem::take(&mut self.proposals).into_keys() {
            self.refuse(cluster, nonce, why);
        }
        for node in Vec::from_iter(self.drains.keys().cloned()) {
            self.give_up(cluster, &node, why);
        }
    }

    /// Tells each node whose drain has finished, or can get no further.
    pub fn review(
        &mut self,
        cluster: &mut Cluster,
        jobs: &JobQueue,
        repair: &Repair,
        backups: &Backups,
    ) {
        self.is_time_to_resign = false;
        if std::mem::take(&mut self.lacks_notes) {
            self.drains.keys().for_each(|it| set_leaving(cluster, it, cluster.members[it].leaving));
        }
        // Only a machine's own nodes can read its parts, so they are needed until the data is stored.
        let readers = Vec::from_iter(jobs.iter().filter(|job| job.needs_local_parts()));
        let is_reading = !readers.is_empty() && {
            let running = cluster.tasks.jobs_with_running_tasks();
            readers.iter().any(|job| running.contains(&job.id()) && !job.is_seeking_files())
        };
        if is_reading || readers.is_empty() {
            self.parts_read_at = cluster.now;
        }
        // If too few machines stay to carry on, the store of backups is all that will be left.
        let awaits_backups = backups.is_behind() && cluster.members.staying_machines() < 2;
        if self.drains.is_empty() || !awaits_backups || backups.is_moving() {
            self.awaits_backups_since = cluster.now;
        }
        if self.drains.is_empty()
            || (awaits_backups && cluster.now < self.awaits_backups_since + patience(cluster))
        {
            return;
        }
        if cluster.members.staying().next().is_none() {
            return self.give_up_all(cluster, "no other node is up and staying");
        }
        let backlogs = || repair.backlogs().values();
        let left: usize = backlogs().map(|it| it.missing_copies).sum();
        let is_idle = self.drains.values().all(|it| it.outcome == Some(Outcome::Drained));
        // The archiver limits how long this can last.
        let is_making_room = repair.lack_of_room().bytes > 0 && jobs.iter().any(Job::is_dropping);
        let is_any_moving = backlogs().any(|it| it.moving > 0);
        self.is_failing =
            left >= self.progress.1 && (self.is_failing || backlogs().any(|it| it.has_failed));
        // One object may be large, or others may go first. A transfer that falls silent fails by itself.
        let is_copying = is_any_moving
            && !self.is_failing
            && !cluster.replicas.transfers_by_receiver().is_empty();
        if left < self.progress.1 || is_copying || is_reading || is_making_room || is_idle {
            self.progress.0 = cluster.now;
        }
        self.progress.1 = left;
        let has_stalled = cluster.now >= self.progress.0 + patience(cluster);
        for node in Vec::from_iter(self.drains.keys().cloned()) {
            let is_up = cluster.members.is_up(&node);
            let Some(drain) = self.drains.get_mut(&node).filter(|_| is_up) else { continue };
            let backlog = repair.backlogs().get(&node).copied().unwrap_or_default();
            let awaits_turn = backlog.with_a_machine_left > 0
                && (is_making_room || (backlog.cached > 0 && is_any_moving));
            if (backlog.moving > 0 || awaits_turn) && !has_stalled {
                (drain.moved_at, drain.outcome) = (cluster.now, None);
                continue;
            }
            let holder = || jobs.trainings().find(|it| it.holds(&node)).map(|it| it.job());
            let why = if backlog.needed > 0 {
                lack_of_receivers(cluster, backlog, drain.moved_at)
            } else if let Some(job) = readers.first() {
                has_stalled.then(|| format!("job {} has yet to read its local parts", job.id()))
            } else if let Some(job) = holder() {
                has_stalled
                    .then(|| format!("{node} has the last copy of data of job {job} in memory"))
            } else {
                // An election interrupts the copying, so the last copies on other nodes go first.
                let may_resign = backlogs().all(|it| it.last_copies == 0 || it.moving == 0);
                match drain.must_resign {
                    true => self.is_time_to_resign = may_resign || has_stalled,
                    false => finish(cluster, &node, drain),
                }
                continue;
            };
            match why {
                Some(why) => self.give_up(cluster, &node, &why),
                None => drain.outcome = None,
            }
        }
    }
}

/// Tells a node that it is drained, once etcd has confirmed that this leader still leads.
fn finish(cluster: &mut Cluster, node: &NodeName, drain: &mut Drain) {
    drain.moved_at = cluster.now;
    if drain.outcome.replace(Outcome::Drained) != Some(Outcome::Drained) {
        set_leaving(cluster, node, Some(Leaving::ForCertain));
        cluster.log.announce(format!("{node} is drained"));
        cluster.log.once_confirmed(command(cluster, node, Command::Drained));
    }
}

/// Says why a backlog that is not moving will stay so. A full disk is given a moment to lose its garbage.
fn lack_of_receivers(cluster: &Cluster, backlog: Backlog, moved_at: Duration) -> Option<String> {
    let Backlog { needed, last_copies, with_a_machine_left, .. } = backlog;
    let cause = match with_a_machine_left {
        0 => "too few machines stay",
        _ if cluster.now < moved_at + cluster.timeouts.repair_delay() => return None,
        _ => "the other nodes' disks are full, or the copying fails",
    };
    Some(format!(
        "{cause}, so {needed} objects lack a copy, and {last_copies} of them are on no node that stays"
    ))
}

/// Whether a node that is down can be switched off. It can once no object lacks a copy, and it fails
/// if repair has stopped short of that.
fn can_do_without(cluster: &Cluster, repair: &Repair, node: &NodeName) -> Result<bool> {
    let Some(short) = repair.objects_to_repair() else { return Ok(false) };
    let down_since = cluster.members.get(node).map_or(Duration::ZERO, |it| it.down_since);
    let is_overdue = cluster.now >= down_since + 3 * cluster.timeouts.repair_delay();
    if is_overdue && repair.stuck_for() >= 2 * cluster.timeouts.repair_delay() {
        return Err(Error::no_capacity(format!(
            "{node} is down, and {short} objects lack a copy that the other nodes cannot make. Keep \
             its disk, start it, and drain it again"
        )));
    }
    Ok(short == 0)
}
