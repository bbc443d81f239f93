//! The cluster's leader, as a state machine that does no I/O and reads no clock.
//!
//! Give a [`Leader`] its [`Event`]s, then call [`Leader::advance`], and carry out the [`Action`]s that
//! it returns. No data or weights pass through it. Whatever it knows, its successor can read back
//! from etcd, learn from the nodes, or have computed again.
//!
//! `Leader` only routes events to these components, each of which keeps its state private:
//!
//! | Module | Component | What it owns |
//! |---|---|---|
//! | `membership` | `Membership` | The nodes, their sessions and their health |
//! | `replicas` | `Replicas` | Where each copy is, the copies being made, and the uploads' pins |
//! | `tasks` | `Tasks` | The fencing tokens, and the memory that each node's tasks hold |
//! | `write_log` | `WriteLog` | The writes that etcd has not confirmed, and the actions that wait for them |
//! | `ingest_notes` | `IngestNotes` | What the nodes remember of earlier leaders' ingest |
//! | `file_lists` | `FileLists` | Which jobs may hold the lists of their files now |
//! | `slow_peers` | `SlowPeers` | The nodes whose links hold up ingest |
//! | `repair` | `Repair` | The copies that are waiting to be made, and those that are being verified |
//! | `drains` | `Drains` | How far each node that is leaving has got |
//! | `reachability` | `Reachability` | The calls to nodes whose links fail, and which nodes are shut out |
//! | `copy_limit` | `CopyLimit` | How many copies that no job needs may be listed |
//! | `accounts` | `Accounts` | The users, the policy and the audit events |
//! | `queue` | `JobQueue` | The jobs, each of which drives its own `ingest` and `training` |
//! | `archiver` | `Archiver` | The attempts to write finished models to the archive |
//! | `backups` | `Backups` | The copying of committed epochs to a store that outlasts the nodes, and back |
//! | `name_notes` | `NameNotes` | The attempt to tell the archive of deleted jobs |
//! | `own_memory` | `OwnMemory` | Whether this node has the memory to lead |
//!
//! The first four are bundled as a `Cluster`, which is what a job runs on. `requests` answers the
//! clients, and `restore` reads an earlier leader's records.
//!
//! To see how a paused node is kept from doing harm, read `tasks` for a worker and `write_log` for
//! a leader.

#![warn(missing_docs)]

mod accounts;
mod archive_move;
mod archiver;
mod backups;
mod cluster;
mod committed_epochs;
mod contacts;
mod copy_limit;
mod destinations;
mod drains;
mod events;
mod fault_streak;
mod file_lists;
mod ingest;
mod ingest_notes;
mod job;
mod membership;
mod name_notes;
mod own_memory;
mod queue;
mod reachability;
mod repair;
mod replicas;
mod requests;
mod restore;
mod retries;
mod slow_peers;
mod tasks;
#[cfg(test)]
mod testing;
mod throughput;
mod training;
mod wall_clock;
mod write_log;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_base::{Caller, Error, Result};
use rotamax_planner::{IngestScale, Metadata};
use rotamax_wire::{
    ClientRequest, Command, Defect, Hello, Leaving, NodeName, Remembered, Report, Term, Timeouts,
    Welcome,
    record::{ClusterRecord, Key, StoredRecord},
};

use self::{
    accounts::Accounts,
    archive_move::ArchiveMove,
    archiver::Archiver,
    backups::Backups,
    cluster::Cluster,
    contacts::Contacts,
    copy_limit::CopyLimit,
    drains::Drains,
    job::Job,
    name_notes::NameNotes,
    own_memory::OwnMemory,
    queue::{JobQueue, MetadataTotals},
    reachability::Reachability,
    repair::{DesiredReplicas, Repair, Sweep},
    requests::{RequestHandler, Waiters},
    restore::{Restored, restore},
};
pub use self::{
    events::{Action, Event, RequestId, SessionId, Write},
    own_memory::Resignation,
};

/// Reviews are spaced at least this far apart for each desired object, which bounds their share of
/// the leader's time.
const REVIEW_INTERVAL_PER_OBJECT: Duration = Duration::from_micros(20);

/// The audit log grows by less than this between two reviews.
const UNREVIEWED_LOG_BYTES: u64 = 1 << 20;

/// What the caller needs in order to decide whether a leader that has lost touch with some of the
/// nodes should resign.
#[derive(Clone, Copy)]
pub struct MembershipSummary {
    /// The number of nodes that are up.
    pub up: usize,
    /// The number of members, up or down.
    pub known: usize,
    /// Whether at least half of the members are down, and a job wants an object that none of the
    /// others has.
    pub needs_the_rest: bool,
    /// Whether no job is training, and one could if it had data that no node which is up has.
    pub is_stalled: bool,
}

/// The state of one leader for one term. Drop it when the term ends.
pub struct Leader {
    cluster: Cluster,
    jobs: JobQueue,
    accounts: Accounts,
    archiver: Archiver,
    archive_move: ArchiveMove,
    name_notes: NameNotes,
    repair: Repair,
    backups: Backups,
    /// It takes the place of `repair` while this leader is overfull.
    sweep: Sweep,
    copy_limit: CopyLimit,
    drains: Drains,
    reachability: Reachability,
    contacts: Contacts,
    /// The cluster's identity and the next job's number, as they are stored in etcd.
    record: ClusterRecord,
    memory: OwnMemory,
    waiters: Waiters,
    /// Whether something that concerns the jobs has happened since they were last advanced.
    dirty: bool,
    next_review: Duration,
    /// The next review comes as early as this, if the nodes have more objects than this by then.
    early_review: (Duration, usize),
    /// How many reports the nodes have sent to this leader.
    reports: u64,
}

impl Leader {
    /// Creates the leader that the node `name` has become for `term`.
    ///
    /// `records` must have been read by the transaction that won the election. If they are empty,
    /// the cluster is new, and gets the identity `new_id`. If they have just been recovered, the era that
    /// begins is known by `random`.
    pub fn new(
        name: NodeName,
        term: Term,
        records: BTreeMap<Key, impl StoredRecord + 'static>,
        timeouts: Timeouts,
        now: Duration,
        (new_id, random): (u64, u64),
    ) -> Result<Self> {
        let mut cluster = Cluster::new(name, term, timeouts, now);
        let records = records.into_iter().map(|(key, json)| (key, Box::new(json) as _)).collect();
        let Restored { record, mut jobs, mut accounts, memory } =
            restore(&mut cluster, records, (new_id, random))?;
        accounts.expect_earlier_lists(&cluster, &record);
        let mut archiver = Archiver::default();
        archiver.follow_policy(accounts.policy().chosen_archive(), &mut jobs);
        let waiters = Waiters::default();
        Ok(Self {
            cluster,
            jobs,
            accounts,
            archiver,
            archive_move: ArchiveMove::default(),
            name_notes: NameNotes::default(),
            repair: Repair::default(),
            backups: Backups::default(),
            sweep: Sweep::default(),
            copy_limit: CopyLimit::default(),
            drains: Drains::default(),
            contacts: Contacts::default(),
            reachability: Reachability::default(),
            record,
            memory,
            waiters,
            dirty: true,
            next_review: now,
            early_review: (now, 0),
            reports: 0,
        })
    }

    /// Tells the leader the time since 1970 by its machine's clock, so that it can date its records.
    /// That clock may be stepped, so call this before each batch of events.
    pub fn set_unix_time(&mut self, now: Duration, unix_time: Duration) {
        self.cluster.set_time(now);
        self.cluster.set_unix_time(unix_time);
    }

    /// Says that reports which were sent after this time may still be waiting to be handled, so that no node is
    /// suspected for that. With `None`, the leader is up to date.
    pub fn set_heard_until(&mut self, time: Option<Duration>) {
        self.cluster.members.set_heard_until(time);
    }

    /// Tells a new leader how many cores its machine has. With few, it gives its own node less work.
    pub fn set_machine_cores(&mut self, cores: u32) {
        self.cluster.members.set_leader_cores(cores);
    }

    /// Says which clusters and jobs ingest takes to be large.
    pub fn set_ingest_scale(&mut self, scale: IngestScale) {
        self.cluster.scale = scale;
    }

    /// Says whether the nodes have a store for backups.
    pub fn set_keeps_backups(&mut self, keeps_backups: bool) {
        self.cluster.replicas.backed_up_mut().is_on = keeps_backups;
    }

    /// Says which process this leader runs in, so that no other can join under its node's name.
    pub fn set_incarnation(&mut self, incarnation: u64) {
        self.cluster.members.set_leader_incarnation(incarnation);
    }

    /// Tells a new leader that its own node cannot vouch for the records, which may be from an old
    /// snapshot of etcd. The nodes that know better get this long to join before it settles. Those
    /// records need not name them, so it waits even if every member has joined. Only a node that
    /// [vouches for the records](Hello::vouches_for_records) ends the wait early.
    pub fn wait_for_newer_nodes(&mut self, wait: Duration) {
        self.cluster.members.wait_for_newer_nodes(wait);
    }

    /// Whether [that wait](Self::wait_for_newer_nodes) is still going on.
    pub fn awaits_newer_nodes(&self) -> bool {
        self.cluster.members.awaits_newer_nodes()
    }

    /// Gives a new leader the latest [`Command::MembersAreAway`] that its own node has had.
    pub fn expect_away(&mut self, nodes: Arc<[NodeName]>) {
        self.cluster.members.expect_away(nodes);
    }

    /// Tells a new leader the `--memory` of its node.
    pub fn set_memory(&mut self, bytes: u64) {
        // The last leader may have ended between a flood of events and its next review.
        self.cluster.other_metadata = self
            .accounts
            .metadata()
            .without(Metadata::of_records(UNREVIEWED_LOG_BYTES, UNREVIEWED_LOG_BYTES));
        let totals = self.set_overhead();
        self.memory.set_bytes(bytes, &self.cluster, totals);
    }

    /// The memory that the leader takes from its own node's tasks. It changes as the leader advances.
    pub fn overhead_bytes(&self) -> u64 {
        self.cluster.members.overhead().leader_bytes
    }

    /// Why this term should end now, if it should.
    pub fn resignation(&self) -> Option<Resignation> {
        let to_leave = self.drains.is_time_to_resign().then_some(Resignation::ToLeave);
        to_leave.or(self.memory.resignation(self.cluster.now))
    }

    /// Whether the nodes have had time to find this leader since its election. Until then, a node
    /// that seems to be down may be up.
    pub fn is_settled(&self) -> bool {
        self.cluster.members.is_settled()
    }

    /// Says how many nodes this leader can reach, and whether the jobs can do without the others.
    pub fn membership_summary(&self) -> MembershipSummary {
        let Cluster { members, replicas, .. } = &self.cluster;
        let (up, known) = (members.up_count(), members.len());
        let needs_the_rest = 2 * up <= known && replicas.unavailable().next().is_some();
        let has_lost_data = |job: &Job| {
            job.data().is_some_and(|data| data.objects().any(|it| replicas.is_lost(it)))
        };
        let is_stalled = up < known
            && self.jobs.trainings().all(|training| !training.is_placed())
            && self.jobs.iter().any(|job| job.has_laps_to_run() && has_lost_data(job));
        MembershipSummary { up, known, needs_the_rest, is_stalled }
    }

    /// How many members there are, up or down.
    pub fn member_count(&self) -> usize {
        self.cluster.members.len()
    }

    /// The members that have no session with this leader.
    pub fn members_without_session(&self) -> Vec<rotamax_wire::Peer> {
        let members = self.cluster.members.iter().filter(|it| it.session.is_none());
        members.map(|it| it.spec.peer.clone()).collect()
    }

    /// Takes in one event. The actions that it causes are returned by [`advance`](Self::advance).
    pub fn handle(&mut self, now: Duration, event: Event) {
        use ClientRequest::{CancelJob, CompareFiles, DeleteJob, SubmitJob, SubmitScoring};
        self.cluster.set_time(now);
        self.dirty |= match &event {
            Event::Reported(_, Report::Heartbeat(_) | Report::Clock(_) | Report::UsersTaken) => {
                false
            }
            Event::Confirmed => self.cluster.log.holds_up_work(),
            Event::Requested(.., request) => {
                matches!(
                    request,
                    SubmitJob(_) | SubmitScoring(_) | CancelJob(_) | DeleteJob(_) | CompareFiles(_)
                )
            }
            _ => true,
        };
        match event {
            Event::Joined(session, hello) => {
                let welcome = self.join(session, *hello);
                self.cluster.log.once_confirmed(Action::Welcome(session, welcome));
            }
            Event::Reported(session, report) => self.take_report(session, report),
            Event::Left(session) => self.leave(session),
            Event::Requested(id, caller, request) => self.take_request(id, &caller, request),
            Event::Confirmed => self.cluster.log.confirm(&mut self.cluster.actions),
        }
    }

    /// Does the work that the events and the passing of time call for, and returns what the caller
    /// must do. Call it after each batch of events, and at least twice in each heartbeat interval.
    pub fn advance(&mut self, now: Duration) -> Vec<Action> {
        let cluster = &mut self.cluster;
        cluster.set_time(now);
        cluster.members.settle_if_due();
        self.archiver.follow_policy(self.accounts.policy().chosen_archive(), &mut self.jobs);
        if cluster.members.find_suspected_nodes(&mut cluster.actions) {
            // Ingest may make their objects again.
            cluster.replicas.note_loss();
            self.dirty = true;
        }
        if self.memory.is_overfull() {
            self.review_overfull();
        } else if cluster.members.is_settled() {
            // No event marks the end of a job's backoff, so the jobs are advanced until it is past.
            let heartbeat = cluster.timeouts.heartbeat();
            let is_backing_off =
                self.jobs.trainings().any(|it| it.backoff_until() + heartbeat > now);
            let (earliest, objects) = self.early_review;
            let review_is_due = now >= self.next_review
                || (now >= earliest && cluster.replicas.object_count() > objects);
            if std::mem::take(&mut self.dirty) || review_is_due || is_backing_off {
                self.advance_jobs(review_is_due);
            }
        } else if cluster.members.have_most_joined() {
            self.jobs.resume_training(cluster);
        }
        for (id, wait) in self.waiters.take_due(&self.jobs, now) {
            self.request_handler().respond(id, &Caller::Node, wait.into());
        }
        let cluster = &mut self.cluster;
        cluster.release_retired();
        cluster.actions.extend(cluster.log.next_transaction());
        std::mem::take(&mut cluster.actions)
    }

    /// Returns the commands to send in place of a [`Command::Remove`] that the caller has held back.
    /// Call it at the last moment, because a copy that was garbage may have become worth keeping.
    pub fn check_removal(&mut self, session: SessionId, numbers: Vec<u64>) -> Vec<Command> {
        self.repair.check_removal(&mut self.cluster, session, &numbers)
    }

    fn advance_jobs(&mut self, review_is_due: bool) {
        if review_is_due {
            self.review_reachability();
        }
        self.repair.advance(&mut self.cluster);
        self.backups.advance(&mut self.cluster);
        let totals = review_is_due.then(|| self.set_overhead());
        if let Some(totals) = totals {
            self.memory.review(&mut self.cluster, totals);
            self.jobs.wake_all();
        }
        self.archiver.greet_jobs(&mut self.jobs);
        self.jobs.collect(&mut self.cluster);
        if self.archiver.advance(&mut self.cluster, &mut self.jobs, &self.record) {
            // The next review may come too late for the proof.
            self.request_handler().expire_jobs();
        }
        let archive = self.accounts.policy().chosen_archive();
        self.name_notes.advance(&mut self.cluster, &mut self.record, &self.jobs, archive);
        let (policy, id) = (self.accounts.policy(), self.record.id);
        if let Some(left) = self.archive_move.advance(&mut self.cluster, &self.jobs, policy, id) {
            self.accounts.set_former_archives(&mut self.cluster, left);
        }
        let quota_bytes = |user: &str| self.accounts.quota_bytes(user);
        self.dirty = self.jobs.admit(&mut self.cluster, review_is_due, quota_bytes);
        if self.jobs.take_need_of_spare_metadata() {
            self.dirty |=
                self.jobs.drop_a_cache() || self.accounts.drop_spare_events(&mut self.cluster);
        }
        if let Some(totals) = totals {
            self.review(totals);
        }
        // Ingest's temporary objects are in the memory that the job's slices are about to need.
        if self.cluster.ingest_notes.take_end_of_ingest() && !review_is_due {
            self.next_review = self.cluster.now;
        }
        self.jobs.dispatch(&mut self.cluster);
        if review_is_due {
            self.jobs.find_stalled(&mut self.cluster);
        }
        self.jobs.let_idle_jobs_sleep();
    }

    /// Does the periodic work that looks at every node, job or object. It runs twice in each
    /// heartbeat interval, and less often if there are many objects.
    fn review(&mut self, totals: MetadataTotals) {
        self.cluster.slow_peers.expire(self.cluster.now, self.cluster.timeouts);
        self.cluster.members.find_slow_links(|node| self.cluster.slow_peers.contains(node));
        self.cluster.members.review_processor_shares(&mut self.cluster.actions);
        self.cluster.members.age_incoming_bytes();
        self.cluster.members.announce_departures(&mut self.cluster.actions);
        self.request_handler().expire_jobs();
        let mut desired = self.jobs.review(&mut self.cluster);
        self.cluster.ingest_notes.review(&self.cluster.members, &mut self.cluster.actions);
        for receipt in self.cluster.ingest_notes.all_receipts() {
            desired.add(&receipt.objects(), DesiredReplicas::KEPT);
        }
        self.drains.judge_requests(&mut self.cluster, &mut self.accounts, &self.jobs, &mut desired);
        self.request_handler().end_unfinished_uploads();
        let to_back_up = std::mem::take(&mut desired.backups);
        let objects = self.repair.reconcile(&mut self.cluster, desired);
        self.backups.review(&mut self.cluster, &to_back_up);
        self.jobs.make_room_for_drains(&self.cluster, self.repair.lack_of_room());
        self.drains.review(&mut self.cluster, &self.jobs, &self.repair, &self.backups);
        let is_full = self.memory.is_full(&self.cluster, totals);
        self.copy_limit.review(&mut self.cluster, objects, self.repair.copies_to_remove(), is_full);
        let least_interval = self.cluster.timeouts.heartbeat() / 2;
        // Deferred copies take disk until they are removed, and each review removes only a few.
        let haste = if self.cluster.replicas.deferred().is_empty() { 1 } else { 4 };
        let interval = REVIEW_INTERVAL_PER_OBJECT * objects as u32 / haste;
        self.next_review = self.cluster.now + least_interval.max(interval);
        // Garbage takes memory too, so it may not grow to much more than an eighth of the objects.
        let stored = self.cluster.replicas.object_count();
        self.early_review = (self.cluster.now + least_interval, stored + stored / 8);
        self.request_handler().forget_long_gone_nodes();
    }

    fn review_reachability(&mut self) {
        self.contacts.review(&mut self.cluster);
        for session in self.reachability.review(&mut self.cluster) {
            self.leave(session);
            self.cluster.actions.push(Action::Close(session));
        }
    }

    /// All that a leader does by itself while it has no memory for the lists of copies.
    fn review_overfull(&mut self) {
        let review_is_due = self.cluster.now >= self.next_review;
        if std::mem::take(&mut self.dirty) || review_is_due {
            self.sweep.advance(&mut self.cluster);
            let totals = self.set_overhead();
            self.memory.review(&mut self.cluster, totals);
            let awaited = self.memory.awaited(&self.cluster);
            self.jobs.hold_up_all(&awaited.expect("it leads overfull"));
        }
        if review_is_due {
            self.review_reachability();
            if self.cluster.members.is_settled() {
                let kept = || self.jobs.iter().flat_map(Job::kept_objects);
                self.sweep.review(&mut self.cluster, kept);
                self.jobs.find_stalled(&mut self.cluster);
                self.drains.give_up_all(
                    &mut self.cluster,
                    "the leader has too little memory to list the copies",
                );
            }
            self.next_review = self.cluster.now + self.cluster.timeouts.heartbeat() / 2;
        }
    }

    fn set_overhead(&mut self) -> MetadataTotals {
        let Self { cluster, jobs, accounts, .. } = self;
        let before = cluster.other_metadata;
        // Nobody can delete events, so the log stops growing before it takes an admitted job's memory.
        let has_grown = |it: &Accounts| it.metadata().without(before) != Metadata::default();
        if has_grown(accounts) {
            let totals = jobs.metadata(cluster);
            // It stops well short of that, and at the cost of those who add to it.
            let margin = Metadata::of_records(UNREVIEWED_LOG_BYTES, 0);
            if jobs.crowded_out(cluster, totals, [before, accounts.metadata() + margin]).is_some() {
                while has_grown(accounts) && accounts.drop_a_repeat(&mut cluster.log) {}
            }
            while jobs.crowded_out(cluster, totals, [before, accounts.metadata()]).is_some()
                && accounts.drop_some_events(&mut cluster.log)
            {}
        }
        accounts.note_review();
        cluster.other_metadata = accounts.metadata();
        cluster.spare_metadata = accounts.spare_metadata();
        jobs.set_overhead(cluster)
    }

    fn request_handler(&mut self) -> RequestHandler<'_> {
        let Self { cluster, jobs, accounts, repair, drains, record, memory, reports, .. } = self;
        RequestHandler {
            notes_fail: self.name_notes.is_failing(),
            cluster,
            jobs,
            accounts,
            repair,
            drains,
            record,
            memory,
            reports: *reports,
        }
    }

    fn take_request(&mut self, id: RequestId, caller: &Caller, request: ClientRequest) {
        self.archiver.follow_policy(self.accounts.policy().chosen_archive(), &mut self.jobs);
        match (self.request_handler().authorize(caller, &request), request) {
            (Err(error), _) => {
                self.cluster.log.once_confirmed(Action::ClientResponse(id, Err(error)))
            }
            (Ok(()), ClientRequest::WaitForJob(wait)) => {
                self.jobs
                    .get_mut(wait.job)
                    .into_iter()
                    .for_each(|it| it.note_waiter(&self.cluster, &wait));
                self.waiters.add(id, wait, self.cluster.now)
            }
            (Ok(()), request) => self.request_handler().respond(id, caller, request),
        }
    }

    /// Refuses a node that this leader must not or cannot use.
    fn check_hello(&mut self, hello: &Hello) -> Result<()> {
        let (name, term) = (&hello.spec.peer.name, self.cluster.term);
        if hello.cluster.is_some_and(|cluster| cluster != self.record.id) {
            return Err(Error::bad_input(format!(
                "the disk of {name} belongs to another cluster; point the node at that cluster's \
                 etcd. If that etcd was emptied, keep the disk and run `rotamax cluster recover`. \
                 Empty the disk only if you no longer need that cluster's jobs"
            )));
        }
        if hello.term > term {
            return Err(Error::fenced(format!(
                "the leader of term {term} has been replaced: {name} has already followed the \
                 leader of term {}",
                hello.term
            )));
        }
        if hello.spec.threads == 0 {
            return Err(Error::bad_input(format!("{name} has no threads; give it at least one")));
        }
        self.reachability.admit(&hello.spec)?;
        self.cluster.members.check_name_is_free(&hello.spec)
    }

    fn join(&mut self, session: SessionId, hello: Hello) -> Result<Welcome> {
        self.check_hello(&hello)?;
        let Hello { spec, has_its_address, term, held, slice, epoch, crashed_by, leaving, .. } =
            hello;
        let name = spec.peer.name.clone();
        let known = self.cluster.members.get(&name);
        let replaced = known.and_then(|member| Some((member.session?, member.spec.incarnation)));
        if let Some((old, _)) = replaced {
            self.leave(old);
            self.cluster.actions.push(Action::Close(old));
        }
        let cluster = &mut self.cluster;
        if let Some(job) = crashed_by.and_then(|id| self.jobs.get_mut(id)) {
            job.count_crash(cluster, &spec);
        }
        // No task outlives its session, so whatever the node was still working on is fenced off. But what it
        // has done for an earlier leader may yet be adopted, under new tokens.
        let newcomer = (term < cluster.term).then_some(&name);
        let may_be_adopted = epoch.is_some_and(|(job, epoch, age)| {
            let job = self.jobs.get_mut(job);
            job.is_some_and(|job| job.note_earlier_work(cluster.now, (epoch, age), newcomer))
        });
        if !may_be_adopted {
            held.into_iter().for_each(|token| cluster.tasks.reject(&name, token));
        }
        // This comes first, because the node's record is all that is known of a node which it displaces.
        if cluster.note_arrival(&spec, has_its_address) {
            self.jobs.list_local_parts_again(cluster);
        }
        if cluster.members.get(&name).is_none_or(|known| known.spec != spec) {
            cluster.log.put(Key::Node(name.clone()), &spec);
        }
        let is_drained = self.record.drained_while_down.contains(&spec.incarnation);
        let leaving = if is_drained { Some(Leaving::ForCertain) } else { leaving };
        self.accounts.audience().begin_session(session, spec.peer.clone());
        cluster.members.join(session, spec, slice);
        // If that node had won the election, it would not have waited either.
        if hello.vouches_for_records && hello.cluster == Some(self.record.id) {
            cluster.members.wait_for_newer_nodes(Duration::ZERO);
        }
        drains::greet(cluster, &mut self.record, &name, hello.notice, hello.cluster.is_none());
        if let Some((_, incarnation)) = replaced {
            cluster.members.note_replaced(&name, incarnation);
        }
        if let Some(leaving) = leaving {
            self.drains.begin(cluster, &name, leaving);
        }
        self.accounts.send_users(&mut cluster.log, session);
        Ok(Welcome { cluster: self.record.id, term: cluster.term })
    }

    fn leave(&mut self, session: SessionId) {
        let cluster = &mut self.cluster;
        if let Some(node) = cluster.members.leave(session) {
            tracing::warn!("{node} is down");
            cluster.tasks.end_session(session);
            self.accounts.audience().end_session(session, cluster.now, cluster.timeouts);
            cluster.slow_peers.forget(&node);
            self.drains.end_session(&node);
            if cluster.ingest_notes.end_session(session) {
                self.drains.ask_for_notes_again();
            }
            cluster.replicas.forget(&node);
            if self.memory.is_overfull() {
                // Only a few of its copies were listed.
                cluster.replicas.forget_departure(&node);
            }
            self.repair.note_loss();
            self.copy_limit.note_loss();
        }
    }

    fn take_report(&mut self, session: SessionId, report: Report) {
        let cluster = &mut self.cluster;
        // A report from a session that has ended is ignored, whatever it says.
        let Some(node) = cluster.members.node_of(session).cloned() else { return };
        self.reports += 1;
        match report {
            Report::Heartbeat(metrics) => {
                self.dirty |= cluster.members.heartbeat(&node, metrics);
                cluster.tasks.release_postponed(session, &node, &mut cluster.actions);
            }
            Report::Clock(unix_time) => cluster.members.note_clock(&node, unix_time),
            Report::Stored(copies) if self.memory.is_overfull() => {
                self.sweep.add_copies(cluster, &node, copies)
            }
            Report::Stored(copies) if !cluster.members.is_up(&node) => {
                self.copy_limit.add_inventory(cluster, &self.jobs, &node, copies)
            }
            Report::Deferred(count, copies) => cluster.add_deferred_copies(&node, count, copies),
            Report::Stored(copies) => {
                self.repair.note_saved(&copies);
                cluster.add_copies(&node, copies);
            }
            Report::InventoryDone => {
                cluster.replicas.mark_up(&node, &cluster.members[&node].spec.host);
                cluster.members.mark_up(&node);
                cluster.ingest_notes.mark_up(session, node == *cluster.members.leader());
            }
            Report::SlowPeer(peer) => cluster.note_slow_peer(&node, peer),
            Report::Remembered(job, remembered) => {
                if let Remembered::Receipt(receipt) = &remembered {
                    self.copy_limit.allow_for(&self.jobs, job, receipt);
                }
                cluster.ingest_notes.add(session, job, remembered);
            }
            Report::HandedOn(job, remembered) => cluster.ingest_notes.hand_on(job, remembered),
            Report::Lost(copy) => cluster.drop_copies(&node, &[copy]),
            Report::SetAside(copy, defect) => {
                cluster.replicas.put_aside(&node, copy, defect);
                self.repair.note_loss();
                if defect == Defect::Unreadable {
                    cluster.members.quarantine(&node);
                }
            }
            Report::RemovalFailed => cluster.members.note_failed_removal(&node),
            Report::Readable(copy) => cluster.replicas.put_back(&node, copy),
            Report::Stalled(token, bytes) => cluster.tasks.note_stall(session, token, Some(bytes)),
            Report::Resumed(token) => cluster.tasks.note_stall(session, token, None),
            Report::Abandoned(bytes) => cluster.tasks.note_abandoned(session, bytes),
            Report::DiskBudget(bytes) => {
                if cluster.members.raise_disk_budget(&node, bytes) {
                    cluster.log.put(Key::Node(node.clone()), &cluster.members[&node].spec);
                }
            }
            // The node's driver keeps these.
            Report::Answer(_) => {}
            Report::Leaving => self.drains.begin(cluster, &node, Leaving::ForCertain),
            Report::NoticeMarked => self.drains.note_mark(cluster, &mut self.record, &node),
            Report::Withdrawn(noted) => self.accounts.revoke_again(cluster, self.record.id, &noted),
            // The driver, which keeps the lease, takes it out of the session.
            Report::StateIsQuick(_) => {}
            Report::UsersTaken => self.accounts.audience().note_confirmed(session),
            Report::News(token, news) => cluster.tasks.note_news(session, &node, token, *news),
            Report::Finished(token, result) => {
                if let Err(failure) = &result {
                    self.jobs.fail_job_if_panicked(cluster, token, &node, failure);
                }
                cluster.tasks.finish(session, &node, token, result);
            }
        }
    }
}
