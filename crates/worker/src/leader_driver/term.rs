//! Runs one term of the leader's state machine: gives it events, writes its transactions to etcd,
//! and sends the records to their replicas.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{Fuse, FusedFuture},
    stream::FuturesUnordered,
};
use rotamax_base::{ByteSize, Error, ErrorKind, Failpoint, Result, job_memory::as_metadata};
use rotamax_leader::{Action, Event, Leader, MembershipSummary, Resignation};
use rotamax_runtime::{MAX_FRAME_BYTES, Operation, Transaction};
use rotamax_wire::{RecordLineage, limits::MAX_MESSAGE_BYTES};
use tokio::sync::mpsc;

use super::{
    ETCD_RECONNECT_TIME, LeaderDriver, OTHER_CLUSTERS_DISK,
    dispatcher::{Dispatcher, Message},
    election::ElectionResult,
    hearing::Hearing,
    session::{LeaderHandle, MAX_LONG_REPORTS},
};
use crate::{
    etcd::{Fence, transact_in_sequence},
    records::{Alarm, Replicator},
};

/// When this many events are waiting, their senders wait too.
const MAX_EVENTS: usize = 4096;
/// From this many members on, the state machine runs on a thread of its own.
const MANY_MEMBERS: usize = 100;

const _: () = assert!(
    MAX_MESSAGE_BYTES <= MAX_FRAME_BYTES,
    "admission assumes that every message fits in a frame"
);

impl LeaderDriver {
    /// Checks the records against what this node's disk knows, builds the state machine from them,
    /// and spawns the task that leads until the term ends. A new cluster has no `lineage`.
    ///
    /// Returns false if it has only migrated the records, for the winner of the next election.
    pub(super) async fn start_term(
        self: &Arc<Self>,
        won: ElectionResult,
        lineage: Option<RecordLineage>,
    ) -> Result<bool> {
        let ElectionResult { fence, lease, records } = won;
        let (now, name) = (self.runtime.now(), self.this_node.name.clone());
        // A node that founds a cluster has waited for the others already.
        let may_be_behind = lineage.is_some() && !self.has_followed_lately();
        let wait = if may_be_behind { self.time_for_others_to_arrive() } else { Duration::ZERO };
        let lineage = lineage.unwrap_or_else(|| RecordLineage::new(self.runtime.random()));
        let (cluster, term) =
            (lineage.position().cluster(), lineage.position().term_at(fence.revision()));
        let own = self.records.positions().latest;
        if let Err(alarm) = Alarm::check(&name, own, &records, &lineage) {
            return Err(self.records.raise_alarm(fence, alarm).await);
        }
        if own.is_some_and(|own| own.cluster() != cluster && !lineage.has_replaced(own)) {
            self.abstain();
            // If this fails, it is tried again when a leader refuses the node.
            let _ = self.records.announce_if_stranger().await;
            return Err(Error::bad_input(OTHER_CLUSTERS_DISK));
        }
        if lineage.needs_migration() {
            let migration = self.records.migrate(fence, records, lineage);
            return self.rewrite_records(lease, migration).await.map(|()| false);
        }
        let mut leader = records
            .state()
            .and_then(|state| {
                Leader::new(name, term, state, self.timeouts, now, (cluster, self.runtime.random()))
            })
            .map_err(|error| Error::bad_input(error).at("cannot read etcd's records"))
            .inspect_err(|_| self.abstain())?;
        leader.set_unix_time(now, self.runtime.unix_time());
        leader.set_incarnation(self.incarnation);
        leader.set_ingest_scale(self.ingest_scale);
        leader.set_keeps_backups(self.keeps_backups);
        leader.set_machine_cores(self.machine_cores);
        leader.set_memory(self.memory_bytes);
        leader.wait_for_newer_nodes(wait);
        leader.expect_away(std::mem::take(&mut self.away.lock().unwrap()));
        self.bulletins.begin_term();
        tracing::info!("leading in term {term}");
        let (messages, inbox) = mpsc::channel(MAX_EVENTS);
        let replicator = Replicator::new(records, lineage, term, fence.owner(), self.timeouts);
        let dispatcher = Dispatcher::new(replicator);
        *self.handle.lock().unwrap() =
            Some(LeaderHandle::new(messages, dispatcher.safe_position(), cluster));
        let this = self.clone();
        self.runtime.spawn_boxed(Box::pin(async move {
            let membership_summary = Mutex::new(leader.membership_summary());
            let Err(why) = tokio::select! {
                biased;
                ended = this.keep_lease(lease) => ended,
                ended = this.watch_term(fence.revision()) => ended,
                ended = this.stay_reachable(fence.revision(), &membership_summary) => ended,
                ended = this.lead(fence, leader, dispatcher, inbox, &membership_summary) => ended,
            };
            tracing::warn!("this node no longer leads term {term}: {why}");
            this.memory.set_leader_bytes(0);
            *this.handle.lock().unwrap() = None;
            let _ = this.etcd.revoke(lease).await;
        }));
        Ok(true)
    }

    /// Drives the state machine, and returns only when this node must stop leading. It keeps
    /// `membership_summary` up to date.
    async fn lead(
        &self,
        fence: Fence,
        mut leader: Leader,
        mut dispatcher: Dispatcher,
        mut inbox: mpsc::Receiver<Message>,
        membership_summary: &Mutex<MembershipSummary>,
    ) -> Result<Infallible> {
        let mut transaction = Box::pin(Fuse::terminated());
        let (mut summons, mut sent) = (Box::pin(Fuse::terminated()), 0);
        let is_in_state = self.log_facts().is_some();
        let mut updates = FuturesUnordered::new();
        let mut messages = Vec::new();
        let (mut awake_at, mut events) = (self.runtime.now(), Vec::new());
        let mut hearing = Hearing::new(awake_at);
        loop {
            let actions;
            (leader, actions) = self.step(leader, std::mem::take(&mut events)).await?;
            self.memory.set_leader_bytes(leader.overhead_bytes());
            dispatcher.set_awaits_newer_nodes(leader.awaits_newer_nodes());
            if let Some(resignation) = leader.resignation() {
                return Err(self.resign(resignation));
            }
            if let Some(why) = self.reason_to_give_way.lock().unwrap().take() {
                return Err(why.at("the leader gives way to another machine"));
            }
            for action in actions {
                match action {
                    Action::Transact { writes, .. } => {
                        let changes = dispatcher.replicator().begin(writes);
                        // A look at a log shows as much as an empty entry would, for a quarter of the requests.
                        let next = match is_in_state && changes.is_empty() {
                            true => fence.check_after(sent),
                            false => {
                                sent += 1;
                                fence.transaction(sent, changes)
                            }
                        };
                        transaction.set(self.write_fenced(fence, next).fuse())
                    }
                    action => dispatcher.deliver_or_hold(action),
                }
            }
            // Replicas are not overwritten until the nodes have had time to join, because one of
            // them may yet show that etcd has lost changes.
            if leader.is_settled() && !dispatcher.is_in_doubt(self.runtime.now()) {
                let send =
                    |update| async move { (self.records.send_update(&update).await, update) };
                let next = dispatcher.replicator().next_updates(self.runtime.now());
                updates.extend(next.into_iter().map(send));
                let check = |session, numbers| leader.check_removal(session, numbers);
                dispatcher.release_held(self.runtime.now(), check);
            }
            if is_in_state && summons.is_terminated() {
                summons.set(self.summon(leader.members_without_session(), fence.revision()).fuse());
            }
            *membership_summary.lock().unwrap() = leader.membership_summary();
            tokio::select! {
                biased;
                written = &mut transaction => {
                    written?;
                    dispatcher.replicator().confirm();
                    messages.push(Message::Plain(Event::Confirmed));
                }
                Some((result, update)) = updates.next() => {
                    dispatcher.replicator().finish(self.runtime.now(), &update, result);
                }
                () = &mut summons => {}
                _ = inbox.recv_many(&mut messages, MAX_EVENTS) => {}
                () = self.runtime.sleep(self.timeouts.heartbeat() / 4) => {}
            }
            // If a term outlasts a pause of more than its lease, then either etcd was stopped too, or
            // it has been restored from a snapshot of before the pause.
            let now = self.runtime.now();
            if now > awake_at + self.timeouts.etcd_lease + self.timeouts.heartbeat() {
                // The term may go on although etcd returns only a moment from now.
                dispatcher
                    .doubt_until(now + ETCD_RECONNECT_TIME + self.time_for_others_to_arrive());
            }
            awake_at = now;
            // A session that waits for a place for a long report reads no heartbeat either.
            let long_reports = messages.iter().filter(|it| matches!(it, Message::Long(..))).count();
            let has_backlog = !inbox.is_empty()
                || messages.len() >= MAX_EVENTS
                || long_reports >= MAX_LONG_REPORTS;
            let heard_until = hearing.note_turn(now, has_backlog, self.timeouts.heartbeat());
            leader.set_heard_until((leader.member_count() >= MANY_MEMBERS).then_some(heard_until));
            leader.set_unix_time(now, self.runtime.unix_time());
            messages.extend(dispatcher.take_unsent_tasks());
            for message in messages.drain(..) {
                match dispatcher.accept(now, message) {
                    Ok(event) => events.extend(event),
                    Err(alarm) => return Err(self.records.raise_alarm(fence, alarm).await),
                }
            }
        }
    }

    /// Gives the state machine these events, and advances it.
    ///
    /// With many members that can take seconds, as when a third of them have just gone. It then runs on another
    /// thread, or every session would time out meanwhile, and their ends would make the next step longer still.
    async fn step(&self, mut leader: Leader, events: Vec<Event>) -> Result<(Leader, Vec<Action>)> {
        let (runtime, is_brief) = (self.runtime.clone(), leader.member_count() < MANY_MEMBERS);
        let step = move || {
            events.into_iter().for_each(|event| leader.handle(runtime.now(), event));
            let actions = as_metadata(|| leader.advance(runtime.now()));
            (leader, actions)
        };
        if is_brief {
            return Ok(step());
        }
        let (sender, stepped) = tokio::sync::oneshot::channel();
        self.runtime.run_aside(Box::new(move || drop(sender.send(step()))));
        stepped.await.map_err(|_| Error::internal("the leader has panicked"))
    }

    fn resign(&self, resignation: Resignation) -> Error {
        Error::unavailable(match resignation {
            Resignation::ToALargerNode => {
                self.abstain();
                "the leader resigns in favour of a node with more memory for the jobs' records"
            }
            Resignation::ToLeave => "the leader resigns, because its node is leaving",
            Resignation::ToStartAgain => {
                "the leader starts a new term, because the jobs' records and lists of copies have \
                 outgrown its memory, or fit in it again"
            }
        })
    }

    /// Makes one of the leader's transactions. After an error the node must stop leading.
    async fn write_fenced(&self, fence: Fence, mut transaction: Transaction) -> Result<()> {
        let size =
            |it: &Operation| if let Operation::Put { value, .. } = it { value.len() } else { 0 };
        let bytes = transaction.then.iter().map(size).sum::<usize>() as u64;
        if Failpoint::FencingOff.is_on() {
            transaction.when.clear();
        }
        let written = loop {
            let began = self.runtime.now();
            match transact_in_sequence(&*self.etcd, &*self.runtime, self.timeouts, &transaction)
                .await
            {
                // The lease decides whether this node or the state is at fault.
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && self.state_was_troubled_since(began) => {}
                written => break written,
            }
        };
        match written {
            Ok(true) => Ok(()),
            Ok(false) => {
                let what = format!("a transaction of the leader of term {}", fence.revision());
                Err(self.counters.reject(what))
            }
            // No other node would fare better.
            Err(error)
                if matches!(error.kind, ErrorKind::NoCapacity | ErrorKind::NeedsRecovery) =>
            {
                Err(error)
            }
            // This node may still be able to renew its etcd lease, but another should try to lead.
            Err(error) => {
                self.abstain();
                Err(error.at(format!(
                    "the leader resigns, because etcd keeps failing a write of {}",
                    ByteSize(bytes)
                )))
            }
        }
    }
}
