//! The launcher behind `rotamax etcd`, which runs one etcd member and starts it only when that is
//! safe.
//!
//! Raft is safe only if no member forgets what it has acknowledged, and a member cannot be sure that
//! its disk is the one that it last wrote. If the others have a quorum without it:
//!
//! - If its disk seems to be its own, it has the others commit a write, and then resumes. That
//!   write puts the whole log on a majority that does not include this member, so nothing depends
//!   on what this member remembers.
//! - If its disk is empty, is a copy, or is one that etcd says it cannot use, it is removed from
//!   the cluster, added again as a learner, and promoted once it has caught up. That leaves only
//!   two voters for a while, neither of which may lose its disk. So a member never gives up its
//!   vote while its own disk is good.
//!
//! If the others have no quorum, `bootstrap_probe` decides which members start first, and the rest
//! then find a quorum.

mod bootstrap_probe;
mod exit;
mod server;
mod store;
mod wal;

use std::{
    net::{IpAddr, SocketAddr},
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use etcd_client::{Client, Member, MemberAddOptions};
use futures::future::{join_all, select_ok};
use rotamax_base::{Error, FormatVersion, Result};
use rotamax_runtime::{Connection, Dialer};
use rotamax_transport::{Credentials, Link, Listener, Role, ServerTls, TcpNetwork, TokioRuntime};
use tokio::{
    process::Child,
    time::{Instant, sleep, timeout},
};

use self::{
    bootstrap_probe::{Decision, MemberStatus},
    store::Store,
};
use crate::{Address, EtcdTls, FolderLock, connect_to_member};
pub(crate) use server::check_version;

/// A member uses three ports in a row: for nodes, for its peers, and for the bootstrap probe.
pub(crate) const PORTS: u16 = 3;
const PEER_PORT_OFFSET: u16 = 1;
const BOOTSTRAP_PROBE_PORT_OFFSET: u16 = 2;

/// The launchers' own protocol: a caller sends `()`, and the reply is a [`MemberStatus`].
const BOOTSTRAP_PROBE: FormatVersion = FormatVersion::new("the etcd launchers' protocol", 2);

/// The key that a returning member has the others write. See [`Launcher::pass_barrier`].
const BARRIER_KEY: &str = "rotamax/restarted";

const CALL_TIME: Duration = Duration::from_secs(1);
const CHANGE_TIME: Duration = Duration::from_secs(5);
/// How long a member whose disk is its own waits for another member that does not answer.
const BOOTSTRAP_PROBE_TIME: Duration = Duration::from_secs(5);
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
        launcher.running.store(true, Relaxed);
        let started = Instant::now();
        let log = tokio::spawn(exit::relay_log(etcd.stderr.take().expect("it is piped")));
        let status = tokio::select! {
            status = etcd.wait() => status?,
            () = launcher.get_promoted() => etcd.wait().await?,
        };
        launcher.running.store(false, Relaxed);
        must_rejoin = log.await.unwrap_or(false);
        false_starts = if started.elapsed() < 2 * CHANGE_TIME { false_starts + 1 } else { 0 };
        if status.signal().is_some() || false_starts == MAX_FALSE_STARTS {
            return Err(Error::unavailable(format!(
                "etcd has ended ({status}), and its disk is left as it is. If its log shows that the \
                 disk is damaged, remove the folder `data` and start again"
            )));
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

struct Launcher {
    settings: Settings,
    me: usize,
    others: Vec<Address>,
    store: Store,
    running: Arc<AtomicBool>,
    etcd_tls: Option<EtcdTls>,
    dialer: Dialer,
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
            others: members.iter().filter(|member| *member != advertise).cloned().collect(),
            store: Store(settings.folder.clone()),
            running: Arc::default(),
            etcd_tls,
            dialer: Dialer::new(
                Arc::new(network),
                TokioRuntime::current(),
                BOOTSTRAP_PROBE,
                CALL_TIME,
            ),
            settings,
        })
    }

    fn answer_bootstrap_probes(&self) -> Result<()> {
        let Settings { listen, advertise, credentials, .. } = &self.settings;
        let address = SocketAddr::new(*listen, advertise.port + BOOTSTRAP_PROBE_PORT_OFFSET);
        let tls = credentials.as_ref().map(ServerTls::without_clients).transpose()?;
        let (store, running) = (self.store.clone(), self.running.clone());
        let answer = move |stream, _| {
            let (store, running) = (store.clone(), running.clone());
            let inspect =
                move || MemberStatus { running: running.load(Relaxed), disk: store.inspect() };
            let mut connection = Connection::new(stream, TokioRuntime::current(), CALL_TIME);
            async move {
                if connection.accept_version(BOOTSTRAP_PROBE, CALL_TIME).await.is_ok()
                    && connection.receiver.receive::<()>().await.is_ok()
                    && let Ok(status) = tokio::task::spawn_blocking(inspect).await
                {
                    let _ = connection.reply(Ok(status)).await;
                }
            }
        };
        tokio::spawn(Listener::bind(address, tls, Link::new(None))?.run(answer));
        Ok(())
    }

    /// Returns every member's status, in the order of `Settings::members`.
    async fn probe_members(&self) -> Vec<Option<MemberStatus>> {
        let ask = async |member: &Address| {
            let address =
                Address { port: member.port + BOOTSTRAP_PROBE_PORT_OFFSET, ..member.clone() };
            let mut connection = self.dialer.connect(&address.to_string()).await.ok()?;
            connection.sender.send(&()).await.ok()?;
            let status = connection.await_reply().await.ok()?;
            status.inspect_err(|refusal| tracing::error!("{member}: {refusal}")).ok()
        };
        let mut statuses = join_all(self.others.iter().map(ask)).await;
        statuses.insert(self.me, Some(MemberStatus { running: false, disk: self.store.inspect() }));
        statuses
    }

    /// Waits until it is safe to start etcd, and starts it. `must_rejoin` says that the last etcd
    /// process could not use its disk.
    async fn start(&self, must_rejoin: bool) -> Result<Child> {
        let began = Instant::now();
        let mut last_reason = "";
        loop {
            let statuses = self.probe_members().await;
            if let Some(client) = self.quorum_of_others(&statuses).await {
                match timeout(CHANGE_TIME, self.rejoin(client, must_rejoin)).await {
                    Ok(Ok(cluster)) => return self.settings.spawn("existing", &cluster),
                    Ok(Err(error)) => tracing::warn!("cannot rejoin yet: {error}"),
                    Err(_) => tracing::warn!("cannot rejoin yet: the others do not answer"),
                }
            } else {
                match bootstrap_probe::decide(
                    self.me,
                    &statuses,
                    began.elapsed() > BOOTSTRAP_PROBE_TIME,
                ) {
                    Decision::Found => {
                        tracing::info!("no member has any history: founding the cluster");
                        return self.settings.spawn("new", &self.founders());
                    }
                    Decision::Resume => {
                        tracing::info!("the others need this member: resuming from its disk");
                        return self.settings.spawn("existing", &self.founders());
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
    async fn rejoin(&self, mut client: Client, must_rejoin: bool) -> Result<Vec<String>> {
        let is_sealed = self.store.inspect().is_some_and(|disk| disk.sealed);
        if must_rejoin || !is_sealed || self.find_myself(&mut client).await?.is_none() {
            return self.become_learner(client).await;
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
    async fn become_learner(&self, mut client: Client) -> Result<Vec<String>> {
        self.store.check_data()?;
        if let Some(former) = self.find_myself(&mut client).await? {
            client.member_remove(former.id()).await.map_err(Error::unavailable)?;
        }
        self.store.set_aside()?;
        let url = self.settings.peer_url(&self.settings.advertise);
        let learner = Some(MemberAddOptions::new().with_is_learner());
        let added = client.member_add([url], learner).await.map_err(Error::unavailable)?;
        tracing::info!("the others have a quorum: rejoining as a learner, with an empty disk");
        Ok(added.member_list().iter().flat_map(|member| member.peer_urls().to_vec()).collect())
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
