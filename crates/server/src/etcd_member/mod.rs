//! The launcher behind `rotamax etcd`, which runs one etcd member and starts it only when that is
//! safe.
//!
//! Raft is safe only if no member forgets what it has acknowledged, and a member cannot be sure that
//! its disk is the one that it last wrote. If the others have a quorum without it:
//!
//! - If its disk seems to be its own, it has the others commit a write, and then resumes. That
//!   write puts the whole log on a majority that does not include this member, so nothing depends
//!   on what this member remembers.
//! - If its disk is empty, is a copy, is of another history than theirs, or is one that etcd says it cannot use, it is removed from
//!   the cluster, added again as a learner, and promoted once it has caught up. That leaves only
//!   two voters for a while, neither of which may lose its disk. So a member never gives up its
//!   vote while its own disk is good.
//!
//! If the others have no quorum, `bootstrap_probe` decides which members start first, and the rest
//! then find a quorum.
//!
//! The launchers go on comparing their logs while etcd runs, since Raft never looks back at what has
//! been committed. A member that the majority contradicts is stopped, and rejoins as a learner.

mod bootstrap_probe;
mod exit;
mod monitor;
mod server;
mod store;
mod wal;
mod witness;

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use etcd_client::{Client, Member, MemberAddOptions};
use futures::{
    FutureExt,
    future::{join_all, select_ok},
};
use rotamax_base::{Error, FormatVersion, Result};
use rotamax_runtime::{Connection, Dialer};
use rotamax_transport::{Credentials, Link, Listener, Role, ServerTls, TcpNetwork, TokioRuntime};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    process::Child,
    time::{Instant, sleep, timeout},
};

use self::{
    bootstrap_probe::{Decision, Disk, MemberStatus, is_outvoted},
    monitor::Monitor,
    store::Store,
    wal::LogSummary,
};
use crate::{Address, EtcdTls, FolderLock, connect_to_member};
pub(crate) use server::check_version;

/// A member uses three ports in a row: for nodes, for its peers, and for the bootstrap probe.
pub(crate) const PORTS: u16 = 3;
const PEER_PORT_OFFSET: u16 = 1;
const BOOTSTRAP_PROBE_PORT_OFFSET: u16 = 2;

/// The launchers' own protocol: a caller sends a [`Question`].
const BOOTSTRAP_PROBE: FormatVersion = FormatVersion::new("the etcd launchers' protocol", 4);

/// The key that a returning member has the others write. See [`Launcher::pass_barrier`].
const BARRIER_KEY: &str = "rotamax/restarted";

/// Why a member does not start that may be a clone of one which is down.
const NOT_REACHED: &str = "no other member reaches this one; check --advertise and --listen, and that all \
    three of its ports are open";

const CALL_TIME: Duration = Duration::from_secs(1);
const CHANGE_TIME: Duration = Duration::from_secs(5);
/// How long a member whose disk is its own waits for another member that does not answer.
const BOOTSTRAP_PROBE_TIME: Duration = Duration::from_secs(5);
/// How often a running member's log is witnessed. A roll-back by less than this can go unnoticed.
const WITNESS_INTERVAL: Duration = Duration::from_millis(20);
/// How often a running member compares its log with the others'.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
/// The launcher gives up when etcd has ended soon after its start this many times in a row.
const MAX_FALSE_STARTS: u32 = 5;

/// The options of `rotamax etcd`.
pub struct Settings {
    /// The folder for this member's data.
    pub folder: PathBuf,
    /// The addresses at which nodes reach the members, including this one.
    pub members: Vec<Address>,
    /// The one of `members` that this launcher runs.
    pub advertise: Address,
    /// The local address to listen on.
    pub listen: IpAddr,
    /// The cluster's credentials, or `None` to run without TLS.
    pub credentials: Option<Credentials>,
    /// How long a member waits for a silent etcd leader before it calls an election.
    pub election_timeout: Duration,
}

/// Runs the member, and restarts it when it ends by itself. Returns an error when etcd has been
/// killed, or cannot be kept running.
pub async fn run(mut settings: Settings) -> Result<()> {
    check_version()?;
    settings.members.sort();
    settings.members.dedup();
    Store(settings.folder.clone()).check_data()?;
    let _lock = FolderLock::acquire(&settings.folder)?;
    let launcher = Launcher::new(settings)?;
    launcher.answer_bootstrap_probes()?;
    let mut false_starts = 0;
    let mut must_rejoin = false;
    loop {
        let mut etcd = launcher.start(must_rejoin).await?;
        let started = Instant::now();
        let log = tokio::spawn(exit::relay_log(etcd.stderr.take().expect("it is piped")));
        let status = tokio::select! {
            status = etcd.wait() => Some(status?),
            never = launcher.accompany() => match never {},
            () = launcher.until_outvoted() => etcd.kill().await.map(|()| None)?,
        };
        launcher.monitor.note_stop().await;
        must_rejoin = log.await.unwrap_or(false);
        let Some(status) = status else {
            launcher.note_outvoted().await;
            continue;
        };
        false_starts = if started.elapsed() < 2 * CHANGE_TIME { false_starts + 1 } else { 0 };
        if status.signal().is_some() || false_starts == MAX_FALSE_STARTS {
            return Err(Error::unavailable(format!(
                "etcd has ended ({status}), and its disk is left as it is. If its log shows that the \
                 disk is damaged, remove the folder `data` and start again"
            )));
        }
        if must_rejoin && false_starts > 1 {
            // If the others have no quorum, they must not wait for this member to make one.
            launcher.monitor.note_unusable().await;
        }
        launcher.settings.check_machine().map_err(|error| error.at("etcd cannot run"))?;
        tracing::warn!("etcd has ended ({status}); starting it again");
        sleep(Duration::from_millis(200)).await;
    }
}

/// Returns a client of any one of `members` that is part of a quorum.
pub(crate) async fn find_quorum(members: &[Address], tls: Option<&EtcdTls>) -> Option<Client> {
    let read = async |member| {
        let mut client = connect_to_member(member, tls).await?;
        client.get("/", None).await?;
        Ok::<_, etcd_client::Error>(client)
    };
    let reads: Vec<_> = members.iter().map(|member| Box::pin(read(member))).collect();
    if reads.is_empty() {
        return None;
    }
    Some(timeout(CALL_TIME, select_ok(reads)).await.ok()?.ok()?.0)
}

/// What one launcher asks another.
#[derive(Serialize, Deserialize)]
enum Question {
    /// The bootstrap probe. The reply is an [`Answer`].
    Status,
    /// The reply is a random number that identifies the launcher's process.
    Identity,
    /// The reply is the identity of the launcher that it reaches at this member's address, if any.
    IdentityAt(String),
}

/// Returns the member's answer or its refusal, and `None` if it gives neither.
async fn ask<T: DeserializeOwned>(
    dialer: &Dialer,
    member: &Address,
    question: &Question,
) -> Option<Result<T>> {
    let address = Address { port: member.port + BOOTSTRAP_PROBE_PORT_OFFSET, ..member.clone() };
    let mut connection = dialer.connect(&address.to_string()).await.ok()?;
    connection.sender.send(question).await.ok()?;
    let answer = connection.await_reply().await.ok()?;
    Some(answer.inspect_err(|refusal| tracing::error!("{member}: {refusal}")))
}

/// A member's answer to the bootstrap probe.
#[derive(Serialize, Deserialize)]
struct Answer {
    status: MemberStatus,
    log: Option<LogSummary>,
    /// The members that its `--etcd` names.
    members: Vec<String>,
}

/// What a probe has found out. The lists are in the order of `Settings::members`.
struct Survey {
    statuses: Vec<Option<MemberStatus>>,
    logs: Vec<Option<LogSummary>>,
    /// Whether every member has answered, and was given the same `--etcd` as this one.
    is_unanimous: bool,
    /// Whether a member that has answered was given another `--etcd`.
    is_contradicted: bool,
    /// Whether most members have refused the version of this launcher's protocol.
    is_among_other_releases: bool,
}

struct Launcher {
    settings: Settings,
    me: usize,
    identity: u64,
    others: Vec<Address>,
    store: Store,
    monitor: Monitor,
    etcd_tls: Option<EtcdTls>,
    dialer: Arc<Dialer>,
}

impl Launcher {
    fn new(settings: Settings) -> Result<Self> {
        let Settings { members, advertise, credentials, .. } = &settings;
        let me = members.iter().position(|member| member == advertise).ok_or_else(|| {
            Error::bad_input(format!(
                "--advertise {advertise} must be one of the members in --etcd"
            ))
        })?;
        if members.iter().any(|member| member.port.checked_add(PORTS - 1).is_none()) {
            return Err(Error::bad_input(
                "a member also uses the next two ports, so its port must be 65533 or less",
            ));
        }
        let etcd_tls = credentials.as_ref().map(|c| EtcdTls::of(c, Role::Etcd)).transpose()?;
        let network = TcpNetwork::new(etcd_tls.as_ref().map(|tls| &tls.identity), Link::new(None))?;
        Ok(Self {
            me,
            identity: TokioRuntime::current().random(),
            others: members.iter().filter(|member| *member != advertise).cloned().collect(),
            store: Store(settings.folder.clone()),
            monitor: Monitor::new(Store(settings.folder.clone())),
            etcd_tls,
            dialer: Arc::new(Dialer::new(
                Arc::new(network),
                TokioRuntime::current(),
                BOOTSTRAP_PROBE,
                CALL_TIME,
            )),
            settings,
        })
    }

    fn answer_bootstrap_probes(&self) -> Result<()> {
        let Settings { listen, advertise, credentials, .. } = &self.settings;
        let address = SocketAddr::new(*listen, advertise.port + BOOTSTRAP_PROBE_PORT_OFFSET);
        let tls = credentials.as_ref().map(ServerTls::without_clients).transpose()?;
        let (monitor, members) = (self.monitor.clone(), self.founders());
        let (identity, dialer, others) = (self.identity, self.dialer.clone(), self.others.clone());
        let answer = move |stream, _| {
            let (monitor, members) = (monitor.clone(), members.clone());
            let (dialer, others) = (dialer.clone(), others.clone());
            let mut connection = Connection::new(stream, TokioRuntime::current(), CALL_TIME);
            let reply = async move {
                connection.accept_handshake(BOOTSTRAP_PROBE, "etcd", CALL_TIME).await.ok()?;
                match connection.receiver.receive().await.ok()? {
                    Question::Status => {
                        let (status, log) = timeout(CALL_TIME, monitor.inspect()).await.ok()?;
                        connection.reply(Ok(Answer { status, log, members })).await.ok()
                    }
                    Question::Identity => connection.reply(Ok(identity)).await.ok(),
                    Question::IdentityAt(address) => {
                        let member = others.iter().find(|it| it.to_string() == address)?;
                        let found = ask::<u64>(&dialer, member, &Question::Identity).await;
                        connection.reply(Ok(found.and_then(Result::ok))).await.ok()
                    }
                }
            };
            reply.map(drop)
        };
        tokio::spawn(Listener::bind(address, tls, Link::new(None))?.run(answer));
        Ok(())
    }

    async fn ask_others<T: DeserializeOwned>(&self, question: Question) -> Vec<Option<Result<T>>> {
        join_all(self.others.iter().map(|member| ask(&self.dialer, member, &question))).await
    }

    /// Returns whether another member reaches this very launcher at its `--advertise`, and fails if one
    /// reaches a different launcher. This machine cannot tell, since a clone's host name leads to the clone.
    async fn is_reached_by_others(&self) -> Result<bool> {
        let advertise = &self.settings.advertise;
        let found =
            self.ask_others::<Option<u64>>(Question::IdentityAt(advertise.to_string())).await;
        let found = Vec::from_iter(found.into_iter().filter_map(|it| it?.ok()?));
        match found.iter().all(|&it| it == self.identity) {
            true => Ok(!found.is_empty()),
            false => Err(self.address_is_taken()),
        }
    }

    fn address_is_taken(&self) -> Error {
        let advertise = &self.settings.advertise;
        Error::unavailable(format!(
            "another member is running at {advertise}; give this one its own --advertise"
        ))
    }

    async fn probe_members(&self) -> Survey {
        let replies = self.ask_others::<Answer>(Question::Status).await;
        let refusals = replies.iter().flatten().filter_map(|it| it.as_ref().err());
        let of_other_releases =
            refusals.filter(|it| it.message.contains(FormatVersion::REFUSED)).count();
        let mut answers = Vec::from_iter(replies.into_iter().map(|it| it?.ok()));
        let (status, log) = self.monitor.inspect().await;
        answers.insert(self.me, Some(Answer { status, log, members: self.founders() }));
        let agrees =
            |it: &Option<Answer>| it.as_ref().is_some_and(|it| it.members == self.founders());
        Survey {
            is_unanimous: answers.iter().all(agrees),
            is_contradicted: answers.iter().any(|it| it.is_some() && !agrees(it)),
            is_among_other_releases: 2 * of_other_releases > answers.len(),
            statuses: answers.iter().map(|it| Some(it.as_ref()?.status)).collect(),
            logs: answers.into_iter().map(|it| it?.log).collect(),
        }
    }

    fn own_disk(&self, survey: &Survey) -> Option<Disk> {
        survey.statuses[self.me]?.disk
    }

    fn is_outvoted(&self, survey: &Survey) -> bool {
        let own = self.own_disk(survey).and(survey.logs[self.me].as_ref());
        own.is_some_and(|own| is_outvoted(own, &survey.logs))
    }

    async fn note_outvoted(&self) {
        tracing::error!(
            "this member's log is of another history than that of the others, so it will not be \
             used. It is from before etcd was emptied, or has writes that the others have lost"
        );
        self.monitor.note_unusable().await;
    }

    /// Waits until it is safe to start etcd, and starts it. `must_rejoin` says that the last etcd
    /// process could not use its disk.
    async fn start(&self, must_rejoin: bool) -> Result<Child> {
        let began = Instant::now();
        let mut last_reason = "";
        loop {
            let survey = self.probe_members().await;
            let disk = self.own_disk(&survey);
            if self.is_outvoted(&survey) {
                self.note_outvoted().await;
            } else if let Some(client) = self.quorum_of_others(&survey.statuses).await {
                match timeout(CHANGE_TIME, self.rejoin(client, &survey, must_rejoin)).await {
                    Ok(Ok(cluster)) => return self.spawn("existing", &cluster, true).await,
                    Ok(Err(error)) => tracing::warn!("cannot rejoin yet: {error}"),
                    Err(_) => tracing::warn!("cannot rejoin yet: the others do not answer"),
                }
            } else {
                let waited_long = began.elapsed() > BOOTSTRAP_PROBE_TIME;
                let decision = bootstrap_probe::decide(self.me, &survey.statuses, waited_long);
                // The others decide by the status of the launcher that they reach at this address.
                let is_reached = self.is_reached_by_others().await;
                let decision = match (decision, &is_reached) {
                    (_, Err(_)) => Decision::Wait(
                        "another member is running at its address; give this one its own --advertise",
                    ),
                    (Decision::Found(_) | Decision::Resume, Ok(false))
                        if !self.others.is_empty() =>
                    {
                        Decision::Wait(NOT_REACHED)
                    }
                    _ => decision,
                };
                match decision {
                    Decision::Found(token) => {
                        tracing::info!("no member has any history: founding the cluster");
                        self.store.save_token(
                            token.unwrap_or_else(|| TokioRuntime::current().random()),
                        )?;
                        return self.spawn("new", &self.founders(), true).await;
                    }
                    Decision::Resume => {
                        tracing::info!("the others need this member: resuming from its disk");
                        let is_current = disk.is_some_and(|disk| disk.is_current);
                        return self.spawn("existing", &self.founders(), is_current).await;
                    }
                    Decision::Wait(_)
                        if waited_long
                            && is_reached.is_ok()
                            && disk.is_some()
                            && self.store.is_told_to_resume() =>
                    {
                        tracing::warn!(
                            "resuming from this member's disk, as the operator has asked"
                        );
                        return self.spawn("existing", &self.founders(), true).await;
                    }
                    Decision::Wait(reason) if reason != last_reason => {
                        tracing::info!("this member waits: {reason}");
                        last_reason = reason;
                    }
                    Decision::Wait(_) => {}
                }
            }
            sleep((began.elapsed() / 10).clamp(Duration::from_millis(20), CALL_TIME)).await;
        }
    }

    /// Starts etcd. `is_current` says that no commit depends on anything that it may have forgotten.
    async fn spawn(&self, state: &str, cluster: &[String], is_current: bool) -> Result<Child> {
        self.monitor.note_start(is_current).await;
        self.settings.spawn(state, cluster)
    }

    /// Does what a running member needs of its launcher.
    async fn accompany(&self) -> Infallible {
        let catch_up = async {
            self.get_promoted().await;
            self.store.mark_as_voter();
            let me = std::slice::from_ref(&self.settings.advertise);
            while find_quorum(me, self.etcd_tls.as_ref()).await.is_none() {
                sleep(Duration::from_millis(100)).await;
            }
            self.monitor.note_caught_up().await;
            tracing::info!("this member is in a quorum");
        };
        let follow = async {
            loop {
                self.monitor.follow().await;
                sleep(WITNESS_INTERVAL).await;
            }
        };
        tokio::join!(catch_up, follow).1
    }

    /// Returns once the other members turn out to have another history than this one.
    async fn until_outvoted(&self) {
        loop {
            sleep(COMPARISON_INTERVAL).await;
            if self.is_outvoted(&self.probe_members().await) {
                return;
            }
        }
    }

    fn founders(&self) -> Vec<String> {
        self.settings.members.iter().map(|member| self.settings.peer_url(member)).collect()
    }

    /// Returns a client of the other members if they have a quorum. Finding that out can take a
    /// second, so it is not tried if most members are known to be stopped.
    async fn quorum_of_others(&self, statuses: &[Option<MemberStatus>]) -> Option<Client> {
        let stopped = statuses.iter().flatten().filter(|member| !member.running).count();
        if 2 * stopped > statuses.len() {
            return None;
        }
        find_quorum(&self.others, self.etcd_tls.as_ref()).await
    }

    /// Prepares to join the other members, which have a quorum. Returns the peer URLs of the
    /// cluster.
    async fn rejoin(
        &self,
        mut client: Client,
        survey: &Survey,
        must_rejoin: bool,
    ) -> Result<Vec<String>> {
        let is_sealed = self.own_disk(survey).is_some_and(|disk| disk.sealed);
        let listed_id = self.find_myself(&mut client).await?.map(|member| member.id());
        let is_listed =
            survey.logs[self.me].as_ref().is_some_and(|log| Some(log.member) == listed_id);
        if must_rejoin || !is_sealed || !is_listed {
            return self.become_learner(client, survey).await;
        }
        // The launchers of an earlier release refuse every question, so they cannot vouch for this one. Silence
        // is no sign of such a launcher.
        if !self.is_reached_by_others().await? && !survey.is_among_other_releases {
            return Err(Error::unavailable(NOT_REACHED));
        }
        self.pass_barrier(client).await?;
        Ok(self.founders())
    }

    /// Has the other members commit a write without this one. Afterwards both of them have all that
    /// was ever committed, and each refuses its vote to a candidate that lacks any of it. So this
    /// member's vote cannot elect such a candidate, however old its log is.
    async fn pass_barrier(&self, mut client: Client) -> Result<()> {
        let name = self.settings.advertise.to_string();
        client.put(BARRIER_KEY, name, None).await.map_err(Error::unavailable)?;
        tracing::info!("the others hold the whole log without this member: resuming from its disk");
        Ok(())
    }

    /// Replaces this member by a learner with an empty disk. Returns the peer URLs of the cluster.
    async fn become_learner(&self, mut client: Client, survey: &Survey) -> Result<Vec<String>> {
        self.store.check_data()?;
        let former = match self.find_myself(&mut client).await? {
            None => self.find_predecessor(&mut client, survey).await?,
            found => found,
        };
        self.check_may_change_members(survey, former.is_none()).await?;
        self.store.mark_as_learner()?;
        if let Some(former) = former {
            client.member_remove(former.id()).await.map_err(Error::unavailable)?;
        }
        self.store.set_aside()?;
        let url = self.settings.peer_url(&self.settings.advertise);
        let learner = Some(MemberAddOptions::new().with_is_learner());
        let added = client.member_add([url], learner).await.map_err(Error::unavailable)?;
        tracing::info!("the others have a quorum: rejoining as a learner, with an empty disk");
        Ok(added.member_list().iter().flat_map(|member| member.peer_urls().to_vec()).collect())
    }

    /// Fails if this launcher's options contradict what is running. A mistyped command must neither
    /// remove a member nor add one.
    async fn check_may_change_members(&self, survey: &Survey, adds_one: bool) -> Result<()> {
        let advertise = &self.settings.advertise;
        if !self.is_reached_by_others().await? && !adds_one {
            return Err(Error::unavailable(format!(
                "no other member reaches this one at {advertise}, so it leaves the member of that address \
                 alone; check --advertise and --listen, and that all three of its ports are open"
            )));
        }
        if find_quorum(std::slice::from_ref(advertise), self.etcd_tls.as_ref()).await.is_some() {
            return Err(self.address_is_taken());
        }
        if adds_one && survey.is_contradicted {
            return Err(Error::unavailable(
                "another member has another --etcd; restart the members with the same --etcd",
            ));
        }
        Ok(())
    }

    /// Returns the member whose place this one takes, if etcd would otherwise have more members than
    /// `--etcd` names. A mistyped list must not remove a member, so it fails unless all lists agree.
    async fn find_predecessor(
        &self,
        client: &mut Client,
        survey: &Survey,
    ) -> Result<Option<Member>> {
        let (list, wanted) =
            (client.member_list().await.map_err(Error::unavailable)?, self.founders());
        let is_unwanted = |it: &&Member| !it.peer_urls().iter().any(|url| wanted.contains(url));
        let unwanted = list.members().iter().find(is_unwanted);
        let Some(member) = unwanted.filter(|_| list.members().len() >= wanted.len()) else {
            return Ok(None);
        };
        let url = member.peer_urls().join(",");
        if !survey.is_unanimous {
            return Err(Error::unavailable(format!(
                "etcd has the member {url}, which --etcd does not name. To replace it by this one, \
                 restart the other members with the same --etcd"
            )));
        }
        tracing::warn!("this member takes the place of {url}, which no member's --etcd names");
        Ok(Some(member.clone()))
    }

    async fn find_myself(&self, client: &mut Client) -> Result<Option<Member>> {
        let url = self.settings.peer_url(&self.settings.advertise);
        let list = client.member_list().await.map_err(Error::unavailable)?;
        Ok(list.members().iter().find(|member| member.peer_urls().contains(&url)).cloned())
    }

    /// Promotes this member if it is a learner, and returns once it votes. It takes several
    /// attempts, because etcd refuses to promote a learner that is behind.
    async fn get_promoted(&self) {
        let attempt = async || {
            let mut client = find_quorum(&self.others, self.etcd_tls.as_ref()).await?;
            let me = self.find_myself(&mut client).await.ok()??;
            // A member has client URLs once it has applied the log as far as its own announcement.
            if me.is_learner() && !me.client_urls().is_empty() {
                client.member_promote(me.id()).await.ok()?;
                tracing::info!("caught up, and promoted to a voting member");
                return Some(());
            }
            (!me.is_learner()).then_some(())
        };
        while !self.others.is_empty() && timeout(CHANGE_TIME, attempt()).await != Ok(Some(())) {
            sleep(Duration::from_millis(100)).await;
        }
    }
}
