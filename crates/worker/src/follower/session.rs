//! One session with a leader: joining it, carrying out its commands, and sending it reports.

use std::{convert::Infallible, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_runtime::{Connection, Receiver, Sender};
use rotamax_wire::{Command, Hello, Join, NodeMetrics, NodeSpec, Peer, Report};

use super::{Follower, OwnAddress};
use crate::reports::{MESSAGES_AT_ONCE, Reports, Unsent};

/// How often the leader is told what this machine's clock shows.
const CLOCK_REPORT_INTERVAL: Duration = Duration::from_secs(10);

impl Follower {
    /// Opens a session with the leader, and marks this node's disk as belonging to its cluster.
    pub(super) async fn join(&self, leader: &Peer) -> Result<Connection> {
        let mut connection = self.peers.dialer().connect(leader).await?;
        let has_its_address = self.state().own_address == OwnAddress::ThisProcess;
        let hello = Hello {
            spec: NodeSpec {
                disk_bytes: self.store.capacity_bytes(),
                ..NodeSpec::clone(&self.spec)
            },
            has_its_address,
            cluster: self.store.cluster(),
            records: self.records.positions(),
            vouches_for_records: self.driver.has_followed_lately(),
            term: self.state().term,
            held: self.slices.open_accumulators(),
            slice: self.slices.last_slice(),
            epoch: self.slices.last_epoch(),
            crashed_by: self.machine.crashed_by(),
            leaving: self.departure.leaving(),
            notice: self.departure.notice(),
        };
        let welcome = connection.ask(Join { hello: Box::new(hello) }).await??;
        self.records.join_cluster(welcome.cluster).await?;
        if std::mem::replace(&mut self.state().term, welcome.term) < welcome.term {
            self.slices.keep_for_adoption();
        }
        tracing::info!("following {} in term {}", leader.name, welcome.term);
        Ok(connection)
    }

    /// Takes commands and sends reports until the session fails.
    pub(super) async fn keep_session(
        &self,
        connection: Connection,
        leader: &Peer,
    ) -> Result<Infallible> {
        // The last session's fencing tokens have been retired, even if the leader is the same.
        self.tasks.release_all();
        self.peers.begin_session();
        self.driver.set_away(Default::default());
        let (reports, unsent) = Reports::channel();
        reports.send(Report::Clock(self.runtime.unix_time()));
        self.departure.begin_session(&reports);
        self.tasks.ingest_notes().begin_session(&reports);
        self.store.report_to(reports.clone());
        self.driver.bulletins.set_session(Some(&reports));
        self.state().leader = Some(leader.clone());
        let ended = tokio::select! {
            biased;
            ended = self.take_commands(connection.receiver, &reports) => ended,
            ended = send_reports(connection.sender, unsent) => ended,
            ended = self.send_heartbeats(&reports) => ended,
            ended = self.watch_own_address() => ended,
        };
        self.driver.bulletins.set_session(None);
        self.departure.end_session();
        self.state().leader = None;
        ended
    }

    async fn take_commands(&self, mut receiver: Receiver, reports: &Reports) -> Result<Infallible> {
        let (mut heard_at, mut is_settled, mut was_held_up) = (self.runtime.now(), false, false);
        let (mut has_users, mut is_current_from, mut next_probe) = (false, heard_at, heard_at);
        loop {
            let (command, now) = (receiver.receive().await?, self.runtime.now());
            // Only a settled leader tells a position. What is read after a pause may be of any age.
            is_settled |= matches!(command, Command::LogPosition(_));
            if now > heard_at + self.timeouts.failure_timeout {
                (was_held_up, is_current_from) = (true, now + self.timeouts.failure_timeout);
            }
            if matches!(command, Command::StateIsSilent { .. }) {
                is_current_from = now + self.timeouts.failure_timeout;
            }
            heard_at = now;
            has_users |= matches!(command, Command::Users(_) | Command::UsersWithDefaultQuota(_));
            if has_users && now >= is_current_from {
                self.state().users_confirmed_at = Some(now);
            }
            if is_settled && !was_held_up {
                self.driver.note_followed();
            }
            match command {
                Command::Heartbeat => self.records.save_position(),
                Command::LogPosition(position) => self.records.note_position(position),
                Command::Users(users) => self.set_users(users, false, reports),
                Command::UsersWithDefaultQuota(users) => self.set_users(users, true, reports),
                Command::Start(token, job, task) => {
                    self.tasks.start(token, job, task, reports.clone())
                }
                Command::Ingest(job, note) => self.tasks.ingest_notes().note(job, note),
                Command::Orders(token, orders) => self.tasks.give_orders(token, *orders),
                Command::Bulletin(bulletin) => self.driver.bulletins.note_news(bulletin),
                Command::Release(token) => self.tasks.release(token),
                Command::PeersAreSuspected(peers) => {
                    peers.iter().for_each(|peer| self.peers.note_suspected(peer.clone()))
                }
                Command::PeersAreBack(peers) => {
                    peers.iter().for_each(|it| self.peers.note_back(it))
                }
                Command::Contacts(addresses) => self.state().contacts = addresses,
                Command::MembersAreAway(nodes) => self.driver.set_away(nodes),
                Command::Remove(numbers) => self.store.remove(&numbers),
                Command::Defer(numbers) => self.store.defer(numbers),
                Command::ReportDeferred(count) => self.store.report_deferred(count),
                Command::SetLeaving(leaving) => {
                    self.tasks.ingest_notes().set_leaving(leaving.is_some(), reports);
                    self.departure.set_leaving(leaving)
                }
                Command::LatestNotice(number) => self.departure.note_latest_notice(number),
                Command::TakeNotice(number) => self.departure.take_notice(number),
                Command::ProbeProcessor(time) => {
                    let (runtime, counters) = (self.runtime.clone(), self.counters.clone());
                    let probe = move || counters.time_work(&*runtime, || runtime.spin(time));
                    self.runtime.spawn_blocking(Box::new(probe));
                }
                Command::Admit(certificates) => self.machine.admit_keys(&certificates),
                Command::Crowd(nodes) => self.state().crowd = Some(nodes),
                Command::StateIsSilent { probe } if probe && now >= next_probe => {
                    next_probe = now + self.timeouts.etcd_lease / 2;
                    let (driver, reports) = (self.driver.clone(), reports.clone());
                    self.runtime.spawn_boxed(Box::pin(async move {
                        reports.send(Report::StateIsQuick(driver.probe_state().await));
                    }));
                }
                Command::StateIsSilent { .. } => {}
                Command::Drained => self.departure.note_outcome(Ok(())),
                Command::CannotDrain(why) => {
                    self.departure.note_outcome(Err(Error::no_capacity(why)))
                }
            }
        }
    }

    /// Fails if the disk hangs or cannot be read, so that the leader takes this node to be down.
    async fn send_heartbeats(&self, reports: &Reports) -> Result<Infallible> {
        let (mut clock_sent_at, mut abandoned_bytes) = (self.runtime.now(), 0);
        let mut disk_bytes = self.spec.disk_bytes;
        loop {
            self.store.watchdog().check()?;
            self.memory
                .set_lists(self.store.copy_count(), self.tasks.ingest_notes().listing_bytes());
            self.slices.expire_unadopted();
            if self.runtime.now() >= clock_sent_at + CLOCK_REPORT_INTERVAL {
                clock_sent_at = self.runtime.now();
                reports.send(Report::Clock(self.runtime.unix_time()));
            }
            let bytes = self.memory.abandoned_bytes();
            if std::mem::replace(&mut abandoned_bytes, bytes) != bytes {
                reports.send(Report::Abandoned(bytes));
            }
            let bytes = self.store.capacity_bytes();
            if std::mem::replace(&mut disk_bytes, bytes) != bytes {
                reports.send(Report::DiskBudget(bytes));
            }
            let (memory_bytes, peak_memory_bytes) = self.machine.memory_bytes();
            reports.send(Report::Heartbeat(NodeMetrics {
                sent_bytes: self.machine.sent_bytes(),
                memory_bytes,
                peak_memory_bytes,
                damaged_copies: self.store.damaged_copies(),
                bucket_requests: self.machine.bucket_requests(),
                ..self.counters.totals()
            }));
            self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
    }
}

async fn send_reports(mut sender: Sender, mut unsent: Unsent) -> Result<Infallible> {
    while let Some(first) = unsent.next().await {
        let others = std::iter::from_fn(|| unsent.try_next()).take(MESSAGES_AT_ONCE - 1);
        let reports = Vec::from_iter([first].into_iter().chain(others));
        sender.send_all(&reports).await?;
    }
    Err(Error::cancelled("the node is stopping"))
}
