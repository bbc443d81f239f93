//! The worker's side: find the leader, or become it, and keep a session with it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_runtime::{Connection, Receiver, Sender};
use rotamax_wire::{BlockRun, Hello, JobId, Join, Peer, Report, Term, Users};
use tokio::sync::mpsc;

use crate::{Node, election::Revision};

/// How many waiting commands, or reports, are sent together.
pub(crate) const MESSAGES_AT_ONCE: usize = 64;

/// What a node remembers from one session to the next.
#[derive(Default)]
pub(crate) struct FollowerState {
    /// It never goes back to an earlier one.
    pub term: Term,
    /// While it is in a session.
    pub leader_address: Option<Arc<str>>,
    pub slice: Option<(Digest, BlockRun)>,
    /// The epoch that it last worked on, and when it began to. A new leader times it from then.
    epoch: Option<(JobId, u32, Duration)>,
    /// The users that its latest leader told it of.
    pub users: Option<Arc<Users>>,
    /// It stands in no election before this.
    pub abstain_until: Duration,
    /// Why it cannot lead, if that needs an operator. Clients are told this while there is no leader.
    pub obstacle: Option<Error>,
}

/// One session's way to the leader. It holds at most a report or two for each task and copy, and
/// once the session has ended, what is sent goes nowhere.
#[derive(Clone)]
pub(crate) struct Reports(mpsc::UnboundedSender<Report>);

impl Reports {
    /// A new one, and the end at which its reports arrive.
    pub fn channel() -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (sender, unsent) = mpsc::unbounded_channel();
        (Self(sender), unsent)
    }

    pub fn send(&self, report: Report) {
        let _ = self.0.send(report);
    }
}

impl Node {
    pub(crate) fn note_epoch(&self, job: JobId, epoch: u32) {
        let noted = &mut self.follower.lock().unwrap().epoch;
        noted.take_if(|noted| (noted.0, noted.1) != (job, epoch));
        noted.get_or_insert((job, epoch, self.runtime.now()));
    }

    pub(crate) async fn follow_leaders(self: Arc<Self>) {
        let (mut known, mut waiting_since) = (None, self.runtime.now());
        let mut reported_leader = 0;
        loop {
            let look = self.look_for_leader().await;
            let reaches_etcd = look.is_ok();
            match look {
                Ok(found) => {
                    // A new leader has a whole cluster to let in, so its failures start afresh.
                    if found != known {
                        waiting_since = self.runtime.now();
                    }
                    known = found;
                }
                Err(error)
                    if matches!(error.kind, ErrorKind::NeedsRecovery | ErrorKind::BadInput) =>
                {
                    known = None;
                    let before = self.follower.lock().unwrap().obstacle.replace(error.clone());
                    if before.as_ref() != Some(&error) {
                        tracing::error!("this node cannot lead: {error}");
                    }
                    self.runtime.sleep(self.timeouts.heartbeat()).await;
                }
                // The last leader may still be there for a node that has only lost etcd.
                Err(error) => tracing::warn!("cannot reach etcd: {error}"),
            }
            if let Some((leader, term)) =
                known.as_ref().filter(|_| self.store.watchdog().check().is_ok())
            {
                match self.join(leader).await {
                    Ok(connection) => {
                        let Err(error) = self.keep_session(connection, leader).await;
                        tracing::warn!("the session with {} has ended: {error}", leader.name);
                        self.end_term_if_dead(leader, *term).await;
                        waiting_since = self.runtime.now();
                    }
                    Err(error) if error.kind == ErrorKind::BadInput => {
                        tracing::error!("{} refuses this node: {error}", leader.name);
                        self.runtime.sleep(self.timeouts.failure_timeout).await;
                    }
                    Err(error) => {
                        tracing::debug!("cannot join {}: {error}", leader.name);
                        // A report that cannot reach etcd would only put off the next try.
                        let is_new = reaches_etcd
                            && *term > reported_leader
                            && self.runtime.now()
                                > waiting_since + 2 * self.timeouts.failure_timeout;
                        if is_new && self.report_unreachable(*term).await.is_ok() {
                            reported_leader = *term;
                        }
                    }
                }
            }
            // At random, so that a thousand nodes do not all ask at once.
            self.sleep_at_random(0.1, 0.6).await;
        }
    }

    /// For at least `least_heartbeats`, and up to `spread_heartbeats` more.
    async fn sleep_at_random(&self, least_heartbeats: f64, spread_heartbeats: f64) {
        let share = (self.runtime.random() % 1000) as f64 / 1000.0;
        self.runtime
            .sleep(self.timeouts.heartbeat().mul_f64(least_heartbeats + spread_heartbeats * share))
            .await;
    }

    /// A leader whose machine says that its process is gone is not worth waiting a lease for.
    async fn end_term_if_dead(&self, leader: &Peer, term: Revision) {
        // Its sessions close a moment before its port does, and the first node to act is enough.
        self.sleep_at_random(0.05, 0.5).await;
        let still_leads =
            |found: Option<(Peer, Revision)>| found.is_some_and(|(_, now)| now == term);
        if self.dialer.is_refused(&leader.address).await
            && self.find_leader().await.is_ok_and(still_leads)
        {
            // If this fails, the lease runs out as it would have.
            let _ = self.end_term(term).await;
        }
    }

    async fn look_for_leader(self: &Arc<Self>) -> Result<Option<(Peer, Revision)>> {
        let is_leading = self.leader_handle.lock().unwrap().is_some();
        match self.find_leader().await? {
            // It is this node before its restart, so there is no need to wait for the lease.
            Some((leader, term)) if leader.name == self.spec.peer.name && !is_leading => {
                self.end_term(term).await?
            }
            None if !is_leading => {}
            found => {
                self.follower.lock().unwrap().obstacle = None;
                return Ok(found);
            }
        }
        self.check_alarm().await?;
        if self.runtime.now() < self.follower.lock().unwrap().abstain_until {
            return Ok(None);
        }
        self.follower.lock().unwrap().obstacle = None;
        let Some(election_result) = self.campaign().await? else { return self.find_leader().await };
        let term = election_result.fence.revision();
        self.become_leader(election_result).await?;
        Ok(Some((self.spec.peer.clone(), term)))
    }

    async fn join(&self, leader: &Peer) -> Result<Connection> {
        let hello = {
            let follower = self.follower.lock().unwrap();
            let (term, slice) = (follower.term, follower.slice);
            Hello {
                spec: self.spec.clone(),
                cluster: self.store.cluster(),
                records: self.disk_positions(),
                term,
                held: self.tasks.open_accumulators(),
                slice,
                crashed_by: self.machine.crashed_by(),
                epoch: follower.epoch.map(|(job, epoch, began)| {
                    (job, epoch, self.runtime.now().saturating_sub(began))
                }),
            }
        };
        let mut connection = self.dialer.connect(&leader.address).await?;
        let welcome = connection.ask(Join { hello: Box::new(hello) }).await??;
        if self.store.cluster() != Some(welcome.cluster) {
            let (store, files, cluster) =
                (self.store.clone(), self.record_files.clone(), welcome.cluster);
            let join = move || files.keep_only(cluster).and_then(|()| store.join_cluster(cluster));
            self.runtime.blocking(join).await?;
        }
        self.follower.lock().unwrap().term = welcome.term;
        tracing::info!("following {} in term {}", leader.name, welcome.term);
        Ok(connection)
    }

    async fn keep_session(
        self: &Arc<Self>,
        connection: Connection,
        leader: &Peer,
    ) -> Result<Infallible> {
        // The leader has retired the last session's fencing tokens, if it is even the same leader.
        self.tasks.release_all();
        self.suspected_peers.forget_all();
        // If the last session ended in a partition, TCP may take seconds to revive these.
        self.dialer.close_idle();
        let (reports, unsent) = Reports::channel();
        self.store.report_to(reports.clone());
        self.follower.lock().unwrap().leader_address = Some(leader.address.clone());
        let ended = tokio::select! {
            biased;
            ended = self.take_commands(connection.receiver, &reports) => ended,
            ended = send_reports(connection.sender, unsent) => ended,
            ended = self.heartbeat(&reports) => ended,
        };
        self.follower.lock().unwrap().leader_address = None;
        ended
    }

    async fn take_commands(
        self: &Arc<Self>,
        mut receiver: Receiver,
        reports: &Reports,
    ) -> Result<Infallible> {
        loop {
            self.execute(receiver.receive().await?, reports);
        }
    }

    async fn heartbeat(&self, reports: &Reports) -> Result<Infallible> {
        loop {
            self.store.watchdog().check()?;
            reports.send(Report::Heartbeat(self.metrics()));
            self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
    }
}

async fn send_reports(
    mut sender: Sender,
    mut unsent: mpsc::UnboundedReceiver<Report>,
) -> Result<Infallible> {
    let mut reports = Vec::new();
    while unsent.recv_many(&mut reports, MESSAGES_AT_ONCE).await > 0 {
        sender.send_all(&reports).await?;
        reports.clear();
    }
    Err(Error::cancelled("the node is stopping"))
}
