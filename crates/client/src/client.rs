//! The handle on a cluster, and how it gets a request to the leader through any node that is up.
//!
//! Every limit after which a client gives up is written for a cluster with the default timeouts,
//! and goes through [`Timeouts::stretch`]. The client learns the real timeouts from every reply.

use std::{
    collections::BTreeMap,
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use rotamax_base::{Error, ErrorKind, Result, Variant};
use rotamax_runtime::{Dialer, Network, Runtime};
use rotamax_wire::{
    Ask, AskReply, Change, ClientRequest, ClientResponse, Guarded, GuardedReply, LEADER_IS_WAITING,
    ListJobs, Recover, RecoverOptions, Recovery, Timeouts, versions::PROTOCOL,
};
use tokio::sync::Notify;

use crate::{
    addresses::{Addresses, NODES_PER_ROUND},
    hedge::{Backoff, first_response, is_transient},
    link::Link,
    releases::Releases,
};

/// A call fails if its node is silent for this long. A node that is working says so twice a second.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A request is retried for this long, which is enough for several elections.
pub(crate) const ASK_LIMIT: Duration = Duration::from_secs(20);
/// All the requests of a quick command are retried for this long together.
const COMMAND_LIMIT: Duration = Duration::from_secs(25);
/// If a node has not replied after this long, the next node is asked as well.
const ASK_HEDGE: Duration = Duration::from_millis(400);
/// A query goes to every node that holds a class block, so enough connections are kept open to
/// avoid a handshake with each.
const IDLE_CONNECTIONS: usize = 2048;
/// After a node has failed or been slow, it is tried last for this long.
const SUSPECT_TIME: Duration = Duration::from_secs(10);

/// How a round of tries has ended well.
enum Answer<'a> {
    Whole(Box<ClientResponse>),
    /// The node of this turn has announced a long reply.
    Arriving {
        turn: usize,
        rest: BoxFuture<'a, Result<ClientResponse>>,
    },
}

/// A handle on a cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) runtime: Arc<dyn Runtime>,
    pub(crate) dialer: Arc<Dialer>,
    pub(crate) link: Arc<Link>,
    /// The addresses to which requests for the leader can be sent.
    addresses: Arc<Mutex<Addresses>>,
    /// The timeouts of the node that replied last, or the defaults until one has.
    timeouts: Arc<Mutex<Timeouts>>,
    /// How many readers have yet to tell the leader that they have finished.
    pub(crate) open_readers: Arc<AtomicUsize>,
    /// Whether the caller has yet to hear that a change is only in etcd.
    has_unsaved_change: Arc<AtomicBool>,
    /// Whether any node has ever answered, which shows that the cluster has this release.
    has_been_answered: Arc<AtomicBool>,
    /// The cluster that has answered first. An address may later lead to another, whose jobs are not ours.
    cluster: Arc<OnceLock<u64>>,
    /// When each storage node's address last failed or was slow.
    suspects: Arc<Mutex<BTreeMap<Arc<str>, Duration>>>,
    /// When the quick command began that this handle is for, if it is for one.
    command_began: Option<Duration>,
}

impl Client {
    /// Makes a client from the `host:port` of at least one node. Nothing is sent yet.
    pub fn new(nodes: &[String], network: Arc<dyn Network>, runtime: Arc<dyn Runtime>) -> Self {
        Self {
            dialer: Arc::new(
                Dialer::new(network, runtime.clone(), PROTOCOL, CALL_TIMEOUT)
                    .keeping_idle(IDLE_CONNECTIONS)
                    .allowing_slow_link(),
            ),
            link: Arc::new(Link::new(runtime.clone())),
            command_began: None,
            addresses: Arc::new(Mutex::new(Addresses::new(nodes, runtime.random()))),
            open_readers: Arc::default(),
            has_unsaved_change: Arc::default(),
            has_been_answered: Arc::default(),
            cluster: Arc::default(),
            suspects: Arc::default(),
            timeouts: Arc::default(),
            runtime,
        }
    }

    /// Returns a handle whose requests have one time limit between them, which starts now. It is for
    /// a quick command that makes several, such as one that must first find a job by its name.
    #[must_use]
    pub fn for_one_command(self) -> Self {
        Self { command_began: Some(self.runtime.now()), ..self }
    }

    fn addresses(&self) -> MutexGuard<'_, Addresses> {
        self.addresses.lock().unwrap()
    }

    /// Undoes [`Self::for_one_command`].
    pub(crate) fn for_long_use(&self) -> Self {
        Self { command_began: None, ..self.clone() }
    }

    /// Sends a request to the leader, through whichever node answers. It retries while the cluster
    /// is unavailable, so the request may arrive several times. One that a later request could
    /// undo is [`Guarded`], so that it takes effect only once, and never after such a request.
    pub async fn ask<R: Variant<Of = ClientRequest>>(&self, request: R) -> Result<R::Reply> {
        self.ask_within(ASK_LIMIT, request).await
    }

    /// Like [`Self::ask`], but gives up after `limit`, or later if the nodes have long timeouts
    /// or a long reply is still arriving.
    pub async fn ask_within<R: Variant<Of = ClientRequest>>(
        &self,
        limit: Duration,
        request: R,
    ) -> Result<R::Reply> {
        R::unwrap(self.ask_any(limit, request.into()).await?)
    }

    /// Returns a warning for the user if, since the last call, the cluster has made a change that
    /// it could not save on any node.
    pub fn take_warning(&self) -> Option<&'static str> {
        self.has_unsaved_change.swap(false, Ordering::Relaxed).then_some(
            "the change has been made, but no node could save it to its disk, so a recovery of etcd \
             would undo it. Free some space on the nodes, until `rotamax cluster status` shows \
             replicas of the records again",
        )
    }

    /// Returns the response inside one that says that a change is only in etcd, and notes that.
    fn unwrap_unsaved(&self, response: ClientResponse) -> ClientResponse {
        let ClientResponse::Guarded(reply) = response else { return response };
        match *reply {
            GuardedReply::OnlyInEtcd(response) => {
                self.has_unsaved_change.store(true, Ordering::Relaxed);
                response
            }
            reply => ClientResponse::Guarded(reply.into()),
        }
    }

    async fn ask_any(
        &self,
        limit: Duration,
        client_request: ClientRequest,
    ) -> Result<ClientResponse> {
        // A second node is asked only once the reply is later than it should be.
        let hedge = match &client_request {
            ClientRequest::WaitForJob(wait) => ASK_HEDGE + wait.within,
            _ => ASK_HEDGE,
        };
        let client_request = match Change::of(&client_request) {
            Some(change) => Guarded { nonce: self.runtime.random(), revision: None, change }.into(),
            None => client_request,
        };
        let mut request = Ask::new(client_request);
        let (mut last_failure, last_tried) = (None, AtomicUsize::new(0));
        // Is held while a long reply arrives. The call's own timeout then bounds each step of it.
        let arrival = tokio::sync::Mutex::new(());
        let releases = Releases::new(self.has_been_answered.load(Ordering::Relaxed));
        let rounds = async {
            let mut backoff = Backoff::new();
            let mut first = self.addresses().preferred();
            loop {
                let round = self.ask_some_nodes(first, (&last_tried, &releases), &request, hedge);
                first += NODES_PER_ROUND;
                let response = match round.await {
                    Ok(Answer::Whole(response)) => Ok(*response),
                    Ok(Answer::Arriving { turn, rest }) => {
                        // If the rest fails to come, the next round begins with the next node.
                        first = turn + 1;
                        let _arriving = arrival.lock().await;
                        rest.await
                    }
                    Err(error) => Err(error),
                };
                match response {
                    Err(error) if is_transient(&error) => {
                        let count = self.addresses().count();
                        match releases.refusal_after(count) {
                            Some(refusal) => return Err(refusal),
                            None => last_failure = Some(error),
                        }
                    }
                    Ok(ClientResponse::Guarded(reply)) => {
                        match (*reply, &mut request.client_request) {
                            (GuardedReply::RevisionIs(number), ClientRequest::Guarded(guarded)) => {
                                guarded.revision = Some(number);
                                first = self.addresses().preferred();
                                continue;
                            }
                            (GuardedReply::Done(response), _) => return Ok(response),
                            (reply, _) => return Ok(ClientResponse::Guarded(reply.into())),
                        }
                    }
                    response => return response,
                }
                backoff.pause(&*self.runtime).await;
            }
        };
        let began = self.runtime.now();
        let response = tokio::select! {
            biased;
            response = rounds => Some(response),
            _ = self.sleep_until_past(began, limit).then(|()| arrival.lock()) => None,
        };
        if self.runtime.now() >= began + hedge {
            // The delay may have been an outage, after which idle connections can be dead. They are
            // closed now, so that a query does not have to wait for them to time out.
            self.dialer.close_idle();
        }
        response.unwrap_or_else(|| {
            // A caller that asks again must not meet only the same silent nodes.
            self.addresses().prefer(last_tried.into_inner() + 1);
            let waited = self.deadline(began, limit).saturating_sub(began);
            let silence = || Error::unavailable(format!("no answer within {waited:.1?}"));
            let why = last_failure.unwrap_or_else(silence);
            let unanswered = Error::unavailable(format!("the cluster does not answer: {why}"));
            Err(releases.refusal_after(1).unwrap_or(unanswered))
        })
    }

    /// Sleeps until `limit` has passed since `began`. A reply may stretch the limit meanwhile. Time
    /// for which this process was paused does not count, since it could not ask then.
    async fn sleep_until_past(&self, began: Duration, limit: Duration) {
        let (mut paused, mut last_awake) = (Duration::ZERO, began);
        loop {
            let now = self.runtime.now();
            let gap = now.saturating_sub(std::mem::replace(&mut last_awake, now));
            if gap > 2 * CALL_TIMEOUT {
                paused += gap;
            }
            let left = (self.deadline(began, limit) + paused).saturating_sub(now);
            if left.is_zero() {
                return;
            }
            self.runtime.sleep(left.min(CALL_TIMEOUT)).await;
        }
    }

    /// Counts the time of one try against [`ASK_LIMIT`], and returns whether that is used up. No try
    /// counts for more than half, because it may have been this process that was paused.
    fn spend_try(&self, spent: &mut Duration, last_ended: &mut Duration) -> bool {
        let (now, limit) = (self.runtime.now(), self.stretch(ASK_LIMIT));
        *spent += now.saturating_sub(std::mem::replace(last_ended, now)).min(limit / 2);
        *spent > limit
    }

    /// When a request that began at `began` gives up.
    pub(crate) fn deadline(&self, began: Duration, limit: Duration) -> Duration {
        let own = began + self.stretch(limit);
        // A pause may have used up the command's time, so each request gets at least one call's.
        let command = |at| Duration::max(at + self.stretch(COMMAND_LIMIT), began + CALL_TIMEOUT);
        self.command_began.map_or(own, |at| own.min(command(at)))
    }

    /// Whether more than `limit`, stretched, has passed since `began`.
    pub(crate) fn has_passed(&self, began: Duration, limit: Duration) -> bool {
        self.runtime.now() > began + self.stretch(limit)
    }

    /// Adapts a time limit to the timeouts that the cluster's nodes were started with.
    fn stretch(&self, limit: Duration) -> Duration {
        self.timeouts.lock().unwrap().stretch(limit)
    }

    /// Makes one round of tries, beginning with the node whose turn is `first`. It notes each turn
    /// in `last_tried`. The round ends when a node announces a long reply, because further copies
    /// of it would only share the link.
    async fn ask_some_nodes<'a>(
        &'a self,
        first: usize,
        (last_tried, releases): (&AtomicUsize, &'a Releases),
        request: &Ask,
        hedge: Duration,
    ) -> Result<Answer<'a>> {
        let count = self.addresses().count();
        let attempts = (first..first + count.min(NODES_PER_ROUND)).map(|turn| async move {
            last_tried.store(turn % count, Ordering::Relaxed);
            let has_begun = Arc::new(Notify::new());
            let mut rest =
                self.ask_node(turn % count, request.clone(), releases, has_begun.clone()).boxed();
            tokio::select! {
                biased;
                response = &mut rest => response.map(|it| Answer::Whole(it.into())),
                () = has_begun.notified() => Ok(Answer::Arriving { turn, rest }),
            }
        });
        first_response(|| self.runtime.sleep(hedge), attempts.collect()).await
    }

    /// Asks the node whose turn it is, and tells `has_begun` if it announces a long reply.
    async fn ask_node(
        &self,
        turn: usize,
        request: Ask,
        releases: &Releases,
        has_begun: Arc<Notify>,
    ) -> Result<ClientResponse> {
        let address = self.addresses().in_turn(turn).clone();
        let address = &*address;
        let request = Ask { cluster: self.cluster.get().copied(), ..request };
        let call = self.dialer.call_with_progress(address, request, move || has_begun.notify_one());
        let AskReply { response, cluster, timeouts, contacts } =
            releases.call((turn, address), call).await?;
        self.has_been_answered.store(true, Ordering::Relaxed);
        *self.timeouts.lock().unwrap() = timeouts;
        self.dialer.set_timeout(timeouts.stretch(CALL_TIMEOUT));
        let response = self.unwrap_unsaved(response?);
        if cluster.is_some_and(|it| *self.cluster.get_or_init(|| it) != it) {
            return Err(
                Error::unavailable("it is in another cluster than the other nodes").at(address)
            );
        }
        self.addresses().note_answer(address, &contacts);
        Ok(response)
    }

    /// Has a node write the latest replica of the records back to etcd, if etcd has lost changes,
    /// and then waits for a leader. It needs a node's credentials. It retries for a while, because
    /// nodes may still be starting.
    pub async fn recover(&self, options: RecoverOptions) -> Result<Recovery> {
        let request = Recover { options };
        let (mut spent, mut last_ended) = (Duration::ZERO, self.runtime.now());
        let mut refusal = None;
        let given = self.addresses().given().to_vec();
        let mut addresses = VecDeque::from_iter(&given);
        while let Some(address) = addresses.pop_front() {
            let error = match self.ask_to_recover(address, request.clone()).await {
                Ok(Ok(recovery)) => return self.await_leader().await.map(|()| recovery),
                // A node that cannot hold the records is not asked again.
                Ok(Err(error)) if error.kind == ErrorKind::NoCapacity && !addresses.is_empty() => {
                    refusal.get_or_insert(Error::unavailable(error));
                    continue;
                }
                Ok(Err(error)) => refusal.insert(error).clone(),
                Err(error) => refusal.clone().unwrap_or(error.at(address)),
            };
            if !is_transient(&error) || self.spend_try(&mut spent, &mut last_ended) {
                return Err(error);
            }
            if error.message.contains(LEADER_IS_WAITING) {
                // Only an ordinary request learns how long that wait can be.
                let _ = self.ask(ListJobs).await;
            }
            addresses.push_back(address);
            self.runtime.sleep(ASK_HEDGE).await;
        }
        unreachable!("a client has a node to ask")
    }

    /// The outer error is the connection's, and the inner one is the node's response.
    async fn ask_to_recover(&self, address: &str, request: Recover) -> Result<Result<Recovery>> {
        self.dialer.connect(address).await?.ask(request).await
    }

    /// Waits until a leader answers. Nodes take a moment to see that a recovery has ended.
    async fn await_leader(&self) -> Result<()> {
        let (mut spent, mut last_ended) = (Duration::ZERO, self.runtime.now());
        loop {
            match self.ask(ListJobs).await {
                Err(error)
                    if error.kind == ErrorKind::NeedsRecovery
                        && !self.spend_try(&mut spent, &mut last_ended) => {}
                response => return response.map(drop),
            }
            self.runtime.sleep(ASK_HEDGE).await;
        }
    }

    /// Notes that a storage node has failed or been slow, so that others are tried first.
    pub(crate) fn suspect(&self, address: &Arc<str>) {
        let now = self.runtime.now();
        let mut suspects = self.suspects.lock().unwrap();
        suspects.retain(|_, since| now.saturating_sub(*since) < SUSPECT_TIME);
        suspects.insert(address.clone(), now);
    }

    pub(crate) fn is_suspect(&self, address: &str) -> bool {
        let since = self.suspects.lock().unwrap().get(address).copied();
        since.is_some_and(|since| self.runtime.now() < since + SUSPECT_TIME)
    }
}
