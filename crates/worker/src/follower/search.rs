//! Finds out who leads and joins that node, or stands for election.
//!
//! With etcd, a node asks before each attempt to join. With a state it keeps trying the leader that it knows of,
//! or that has called it, and looks at the state only when its turn has come.

use std::{sync::Arc, time::Duration};

use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_runtime::Connection;
use rotamax_wire::{Ask, ListUsers, Peer};

use super::{Follower, looks::Waiting};
use crate::etcd::Revision;

/// A leader in a state is given this much longer to let a node in, for each node that may be calling it.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(20);

/// A leader, and the revision at which it won.
type Found = Option<(Peer, Revision)>;

/// What a node remembers from one attempt to find a leader to the next.
#[derive(Default)]
struct Search {
    known: Found,
    /// Since when it has been trying that leader, and since when any.
    trying_since: Duration,
    waiting_since: Duration,
    /// When it may next look at a state.
    next_look: Duration,
    /// The last terms in which it has had a session, and that it has reported to be out of its reach.
    served_term: Revision,
    reported_term: Revision,
    logged_denial: Option<Error>,
}

impl Search {
    /// A new leader has a whole cluster to let in, so it is given the full time.
    fn learn(&mut self, found: Found, now: Duration) {
        if found != self.known {
            (self.known, self.trying_since) = (found, now);
        }
    }
}

impl Follower {
    /// Follows one leader after another, and never returns.
    pub async fn run(self: Arc<Self>) {
        self.call_own_address().await;
        let (now, is_in_state) = (self.runtime.now(), self.driver.log_facts().is_some());
        let search = &mut Search { trying_since: now, waiting_since: now, ..Search::default() };
        loop {
            self.await_own_address().await;
            let pause = search.next_look.checked_sub(self.runtime.now()).filter(|_| is_in_state);
            let look = async {
                if let Some(pause) = pause {
                    tokio::select! {
                        biased;
                        () = self.should_look.notified() => {}
                        () = self.runtime.sleep(pause) => {}
                    }
                }
                self.look().await
            };
            tokio::select! {
                biased;
                looked = look => self.act_on(looked, search).await,
                connection = self.keep_trying(search), if is_in_state => {
                    self.serve(connection, search).await;
                }
            }
            if !is_in_state {
                // The pause is random, so that a thousand nodes do not all ask etcd at once.
                self.sleep_at_random(0.1, 0.6).await;
            }
        }
    }

    /// Takes a [`rotamax_wire::Summon`].
    pub fn note_summons(&self, leader: Peer, revision: Revision) {
        let mut state = self.state();
        (state.summons, state.summoned_at) = (Some((leader, revision)), Some(self.runtime.now()));
        self.summoned.notify_one();
    }

    /// An operator forces a recovery, perhaps because no other machine is left. If this node has the cluster's disk,
    /// and no leader shows that the records live on elsewhere, it may then begin an empty state alone.
    pub fn note_forced_recovery(&self) {
        if self.records.positions().latest.is_some() && !self.is_being_summoned() {
            self.driver.vouch_for_store();
        }
    }

    fn is_being_summoned(&self) -> bool {
        let limit = 2 * self.timeouts.failure_timeout;
        self.state().summoned_at.is_some_and(|at| self.runtime.now() < at + limit)
    }

    /// Has this node look at once, because it has just ended a recovery and nobody leads.
    pub fn note_recovery(&self) {
        self.should_look.notify_one();
    }

    /// Returns the next leader that calls, other than the one that is `known`. In a standing cluster a call only
    /// brings the next look forward, because it may come from a restored copy, whose records name the same nodes.
    async fn await_summons(&self, known: &Found) -> Found {
        loop {
            let summons = self.state().summons.take();
            if summons.is_some() && summons != *known {
                if self.driver.log_facts().is_some_and(|it| it.is_of_run) {
                    return summons;
                }
                self.should_look.notify_one();
            }
            self.summoned.notified().await;
        }
    }

    /// Tries the known leader ever less often, and at once any that calls, until one lets this node in.
    async fn keep_trying(&self, search: &mut Search) -> Connection {
        let mut pause = self.timeouts.heartbeat() / 2;
        loop {
            let attempt = async {
                self.runtime.sleep(pause.mul_f64(0.5 + self.runtime.random_share())).await;
                let may_join =
                    self.state().has_checked_format && self.store.watchdog().check().is_ok();
                let (leader, _) = search.known.as_ref().filter(|_| may_join)?;
                self.join(leader).await.ok()
            };
            tokio::select! {
                biased;
                joined = attempt => match joined {
                    Some(connection) => return connection,
                    None => pause = (2 * pause).clamp(self.timeouts.heartbeat() / 2, self.timeouts.failure_timeout / 2),
                },
                summons = self.await_summons(&search.known) => {
                    search.learn(summons, self.runtime.now());
                    pause = Duration::ZERO;
                }
            }
        }
    }

    /// Keeps a session with the known leader for as long as it lasts.
    async fn serve(&self, connection: Connection, search: &mut Search) {
        let (leader, term) = search.known.clone().expect("the session is with it");
        if self.driver.log_facts().is_some() {
            let mut state = self.state();
            (state.obstacle, state.trouble_with_state) = (None, None);
        }
        let Err(error) = self.keep_session(connection, &leader).await;
        tracing::warn!("the session with {} has ended: {error}", leader.name);
        self.state().summons.take_if(|(_, revision)| *revision <= term);
        if self.driver.log_facts().is_none() {
            // A dying leader's sessions close a moment before its port does. The pause is random
            // because only the first node needs to act.
            self.sleep_at_random(0.05, 0.5).await;
            self.end_term_if_dead(&leader, term).await;
        }
        let now = self.runtime.now();
        (search.served_term, search.trying_since, search.waiting_since) = (term, now, now);
        self.plan_look(search, None);
    }

    /// Stands for election or joins the leader, whichever a look calls for.
    async fn act_on(&self, looked: Result<(Found, bool)>, search: &mut Search) {
        let found = match looked {
            Ok((found, was_leading)) => self.find_or_become_leader(found, was_leading).await,
            Err(error) => Err(error),
        };
        match &found {
            Ok(found) => {
                self.state().trouble_with_state = None;
                search.learn(found.clone(), self.runtime.now());
            }
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::NeedsRecovery | ErrorKind::BadInput | ErrorKind::NoCapacity
                ) =>
            {
                search.known = None;
                let before = self.state().obstacle.replace(error.clone());
                if before.as_ref() != Some(error) {
                    tracing::error!("this node cannot lead: {error}");
                }
                self.runtime.sleep(self.timeouts.heartbeat()).await;
            }
            Err(error) if self.driver.log_facts().is_some() => {
                if self.state().trouble_with_state.replace(error.clone()).as_ref() != Some(error) {
                    tracing::warn!("cannot find a leader: {error}");
                }
                return self.plan_look(search, None);
            }
            // The last known leader is tried all the same, since only etcd may be out of reach.
            Err(error) => tracing::warn!("cannot reach etcd: {error}"),
        }
        let known = search.known.clone();
        if let Some((leader, term)) =
            known.as_ref().filter(|_| self.store.watchdog().check().is_ok())
        {
            tokio::select! {
                biased;
                joined = self.join(leader) => match joined {
                    Ok(connection) => return self.serve(connection, search).await,
                    Err(error) => self.note_failure_to_join(leader, *term, error, found.is_ok(), search).await,
                },
                summons = self.await_summons(&known) => search.learn(summons, self.runtime.now()),
            }
        }
        self.plan_look(search, found.ok());
    }

    async fn note_failure_to_join(
        &self,
        leader: &Peer,
        term: Revision,
        error: Error,
        reaches_etcd: bool,
        search: &mut Search,
    ) {
        // Another process has this node's name, which is no fault of the leader's.
        if error.kind == ErrorKind::Denied {
            if search.logged_denial.replace(error.clone()).as_ref() != Some(&error) {
                tracing::error!("{} refuses this node: {error}", leader.name);
            }
            self.driver.abstain();
            return self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
        let log = self.driver.log_facts();
        if log.is_some() && term == search.served_term && self.end_term_if_dead(leader, term).await
        {
            return search.learn(None, self.runtime.now());
        }
        // A refusal is reported at once. The leader may be the only node with its
        // version of the protocol, and must then resign.
        let is_refused = error.kind == ErrorKind::BadInput;
        let patience =
            2 * self.timeouts.failure_timeout + PATIENCE_PER_NODE * log.map_or(0, |it| it.nodes);
        // A leader whose lease may have ended reads no report, and a crowd's reports would hold up the election.
        let has_waited = self.runtime.now() > search.trying_since + patience
            && log.is_none_or(|it| it.lease_ends_at.is_none());
        // If etcd is out of reach, a report would only delay the next attempt.
        if reaches_etcd
            && term > search.reported_term
            && (is_refused || has_waited)
            && self.driver.report_unreachable(term).await.is_ok()
        {
            search.reported_term = term;
        }
        if is_refused {
            // If this fails, the next refusal brings another try.
            let _ = self.records.announce_if_stranger().await;
            tracing::error!("{} refuses this node: {error}", leader.name);
            self.runtime.sleep(self.timeouts.failure_timeout).await;
        } else {
            tracing::debug!("cannot join {}: {error}", leader.name);
        }
    }

    /// Sets the time of the next look at a state. `found` is what a look has just found, if one has succeeded.
    fn plan_look(&self, search: &mut Search, found: Option<Found>) {
        let Some(log) = self.driver.log_facts() else { return };
        let now = self.runtime.now();
        let lease_ends_at = match (&found, &search.known) {
            // This node has just ended the term, so the election is left to it.
            (Some(Some(_)), None) => Some(now),
            (Some(found), known) if found == known && found.is_some() => log.lease_ends_at,
            _ => None,
        };
        let waiting = Waiting {
            crowd: self.state().crowd,
            waited: now.saturating_sub(search.waiting_since),
            lease_ends_in: lease_ends_at.map(|at| at.saturating_sub(now)),
            defers: found == Some(None),
        };
        search.next_look = now + waiting.pause(log, self.timeouts, self.runtime.random_share());
    }

    /// Sleeps for at least `least_heartbeats`, and for up to `spread_heartbeats` more.
    async fn sleep_at_random(&self, least_heartbeats: f64, spread_heartbeats: f64) {
        let heartbeats = least_heartbeats + spread_heartbeats * self.runtime.random_share();
        self.runtime.sleep(self.timeouts.heartbeat().mul_f64(heartbeats)).await;
    }

    /// Ends the term of a leader that this node has served, if its machine now refuses connections. That shows that
    /// its process is gone, so the cluster need not wait for the etcd lease to expire. Returns whether it has done so.
    async fn end_term_if_dead(&self, leader: &Peer, term: Revision) -> bool {
        let still_leads = |found: Found| found.is_some_and(|(_, now)| now == term);
        // If this fails, the term still ends when its etcd lease expires.
        self.peers.dialer().is_refused(&leader.address).await
            && self.driver.find_leader().await.is_ok_and(still_leads)
            && self.driver.end_term(term).await.is_ok()
    }

    /// Returns the leader that etcd names, and whether this node was leading before it asked. It may be dropped at any
    /// point.
    async fn look(&self) -> Result<(Found, bool)> {
        if !self.state().has_checked_format {
            self.records.check_format().await?;
            self.records.check_owner().await?;
            self.state().has_checked_format = true;
        }
        let is_leading = self.driver.is_leading();
        Ok((self.driver.find_leader().await?, is_leading))
    }

    /// Returns the leader that a look has found. If there is none, this node stands for election.
    async fn find_or_become_leader(&self, found: Found, is_leading: bool) -> Result<Found> {
        match found {
            // etcd names this node's previous process, so there is no need to wait for its lease.
            Some((leader, term)) if !is_leading && self.is_former_self(&leader).await => {
                self.driver.end_term(term).await?
            }
            None if !is_leading => {}
            found => {
                self.state().obstacle = None;
                return Ok(found);
            }
        }
        // etcd may have been emptied since the first check.
        self.records.check_owner().await?;
        self.records.check_alarm().await?;
        if self.driver.is_abstaining()
            || !self.driver.may_found_cluster().await?
            || self.sees_another_state().await?
        {
            return Ok(None);
        }
        // A full etcd refuses every campaign, and clients must be told so during each.
        self.state().obstacle.take_if(|it| it.kind != ErrorKind::NoCapacity);
        self.memory.set_lists(self.store.copy_count(), self.tasks.ingest_notes().listing_bytes());
        let won = self.driver.try_to_lead(|| self.tasks.release_all()).await?;
        self.state().obstacle = None;
        match won {
            Some(term) => Ok(Some((self.spec.peer.clone(), term))),
            None => self.driver.find_leader().await,
        }
    }

    /// Whether a leader keeps calling this new node, although the state that it sees has never had one.
    async fn sees_another_state(&self) -> Result<bool> {
        Ok(self.is_being_summoned()
            && self.records.positions().latest.is_none()
            && self.records.peek_lineage().await?.is_none())
    }

    /// Returns whether this leader is a process of this node that no longer leads, and not another
    /// that runs under the same name.
    async fn is_former_self(&self, leader: &Peer) -> bool {
        if leader.name != self.spec.peer.name {
            return false;
        }
        if leader.address != self.spec.peer.address {
            return self.peers.dialer().is_refused(&leader.address).await;
        }
        // This reaches the node itself, unless a cloned machine advertises the same address.
        let request = Ask::new(ListUsers).passed_on_for(Caller::Node);
        let answer = async { self.peers.dialer().call(leader, request).await?.response };
        self.runtime.within(self.timeouts.heartbeat(), answer).await.is_err()
    }
}
