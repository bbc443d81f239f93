//! The client of a real etcd cluster, which uses whichever member answers.
//!
//! A member that is paused or cut off returns no error, and an etcd lease is too short to wait for
//! a timeout. So a call that is safe to repeat is *hedged*: after a moment it is also sent to the
//! next member, while the first attempt is still open. A transaction is sent only once, and is
//! abandoned as soon as it is probably lost. A node keeps one connection, at first to a member that
//! is picked at random.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use etcd_client::{
    Certificate, Client, CompareOp, ConnectOptions, GetOptions, GetResponse, PutOptions,
    TlsOptions, Txn, TxnOp, TxnOpResponse,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rotamax_base::{Error, Result};
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, Operation, Transaction, Verdict, async_trait,
};
use rotamax_transport::{Credentials, Identity, Role};
use rotamax_wire::pages::MAX_VALUE_BYTES;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Address,
    etcd_space::{SpaceReclaimer, is_full},
};

/// How long a member may be silent about a lease renewal before the next member is asked too. It
/// can be short because only the leader renews. If every node hedged so soon, a slow etcd would get
/// three times as many calls.
const RENEWAL_HEDGE: Duration = Duration::from_millis(300);
/// The same delay for every other call.
const HEDGE: Duration = Duration::from_secs(1);
/// A member whose disk hangs still answers at once from its own copy, which never changes again. So
/// a read takes that copy only after the next member has had its chance to give a current one.
const OWN_COPY_AFTER: Duration = Duration::from_millis(1500);
/// The pause after a member has refused a call, as all of them do during an election.
const RETRY: Duration = Duration::from_millis(50);
/// The time limit of a call, including all its attempts.
const CALL_TIME: Duration = Duration::from_millis(2500);
/// The time limit of a transaction. It is longer, because a member that is alive and has the same
/// leader is only waiting for its disk.
const TRANSACTION_TIME: Duration = Duration::from_secs(6);
/// The most that etcd can send. A reply that cannot be made shorter must not be refused.
const MAX_REPLY_BYTES: usize = i32::MAX as usize;
/// A reply is in memory three times over while it is decoded. So a transaction's reads, which may be
/// of every record, come in pages of at most this size.
const PAGE_BYTES: usize = 1 << 20;
/// This many keys fit in a page, because longer values are split before they are stored.
const LEAST_PAGE_KEYS: usize = PAGE_BYTES / MAX_VALUE_BYTES - 1;
/// The second page is asked to have this many. That of each later one follows from the sizes so far.
const USUAL_PAGE_KEYS: usize = 256;

/// What a client needs to reach etcd over mutual TLS.
#[derive(Clone)]
pub struct EtcdTls {
    /// The client's certificate and key, and the authority that signed for the members.
    pub identity: Identity,
    /// The name to expect in the members' certificates, if it is not their host's name.
    pub server_name: Option<String>,
}

impl EtcdTls {
    /// Reads what `role` needs to reach members that use the same `credentials`.
    pub fn of(credentials: &Credentials, role: Role) -> Result<Self> {
        let server_name = Some(Role::Etcd.server_name());
        Ok(Self { identity: credentials.identity(role)?, server_name })
    }
}

/// Returns a client of one member, which connects at its first call. The member will refuse every
/// call while it has no leader.
pub async fn connect_to_member(
    address: &Address,
    tls: Option<&EtcdTls>,
) -> Result<Client, etcd_client::Error> {
    let options = ConnectOptions::new().with_require_leader(true).with_connect_timeout(CALL_TIME);
    let Some(EtcdTls { identity, server_name }) = tls else {
        return Client::connect([format!("http://{address}")], Some(options)).await;
    };
    let tls = TlsOptions::new()
        .domain_name(server_name.as_ref().unwrap_or(&address.host))
        .ca_certificate(Certificate::from_pem(&identity.authority))
        .identity(etcd_client::Identity::from_pem(&identity.certificate, &identity.key));
    Client::connect([format!("https://{address}")], Some(options.with_tls(tls))).await
}

/// The real [`Etcd`], which fails over between the members.
pub struct EtcdCluster {
    members: Vec<Address>,
    tls: Option<EtcdTls>,
    preferred: Mutex<PreferredMember>,
    reclaimer: Arc<SpaceReclaimer>,
}

/// The member that answered last.
#[derive(Clone)]
struct PreferredMember {
    member: usize,
    client: Option<Client>,
}

/// A member that has just answered, and the Raft term of its leader.
struct Contact {
    member: usize,
    client: Client,
    raft_term: u64,
}

impl EtcdCluster {
    /// `spread` picks the first member to try. It should differ from node to node, to spread the
    /// load.
    pub fn new(members: Vec<Address>, tls: Option<EtcdTls>, spread: u64) -> Self {
        let preferred =
            PreferredMember { member: (spread % members.len() as u64) as usize, client: None };
        Self { members, tls, preferred: Mutex::new(preferred), reclaimer: Arc::default() }
    }

    /// Makes a call that is safe to repeat on one member after another, until one succeeds.
    async fn hedged<T, F>(
        &self,
        hedge: Duration,
        call: impl Fn(Client) -> F,
    ) -> Result<(usize, Client, T)>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let PreferredMember { member: first, client } = self.preferred.lock().unwrap().clone();
        let mut clients = vec![None; self.members.len()];
        clients[first] = client;
        let mut turns = (0..self.members.len()).cycle().skip(first);
        let mut open = FuturesUnordered::new();
        let (mut next_turn, deadline) = (Instant::now(), Instant::now() + CALL_TIME);
        let mut failure = Error::unavailable("no member answers");
        while Instant::now() < deadline {
            if Instant::now() >= next_turn {
                let member = turns.next().expect("there is a member");
                let client = match &clients[member] {
                    Some(client) => client.clone(),
                    None => clients[member].insert(self.connect(member).await?).clone(),
                };
                let answer = call(client.clone());
                open.push(async move { (member, client, answer.await) });
                next_turn = Instant::now() + hedge;
            }
            tokio::select! {
                biased;
                Some((member, client, answer)) = open.next() => match answer {
                    Ok(value) => {
                        self.prefer(member, Some(client.clone()));
                        return Ok((member, client, value));
                    }
                    Err(error) if is_full(&error) => return Err(self.reclaim_space(client).await),
                    Err(error) => {
                        failure = self.explain(member, error);
                        next_turn = next_turn.min(Instant::now() + RETRY);
                    }
                },
                () = sleep_until(next_turn.min(deadline)) => {}
            }
        }
        // After a partition, a new connection works long before TCP has revived the old one.
        self.prefer((first + 1) % self.members.len(), None);
        Err(failure.at("etcd"))
    }

    async fn connect(&self, member: usize) -> Result<Client> {
        let client = connect_to_member(&self.members[member], self.tls.as_ref()).await;
        client.map_err(|error| self.explain(member, error))
    }

    /// Returns the error for a write that `refuser` had no space for, and tries to free some.
    async fn reclaim_space(&self, refuser: Client) -> Error {
        let members = join_all((0..self.members.len()).map(|member| self.connect(member))).await;
        self.reclaimer.reclaim(refuser, members.into_iter().flatten().collect())
    }

    fn prefer(&self, member: usize, client: Option<Client>) {
        *self.preferred.lock().unwrap() = PreferredMember { member, client };
    }

    fn explain(&self, member: usize, error: etcd_client::Error) -> Error {
        let why = match error {
            etcd_client::Error::GRpcStatus(status) => status.message().to_owned(),
            other => other.to_string(),
        };
        Error::unavailable(why).at(&self.members[member])
    }

    /// Finds a member that answers and has a leader, by a cheap read.
    async fn contact(&self) -> Result<Contact> {
        let (member, client, reply) = self
            .hedged(HEDGE, |mut client| async move {
                client.get("/", Some(GetOptions::new().with_serializable())).await
            })
            .await?;
        Ok(Contact { member, client, raft_term: reply.header().map_or(0, |h| h.raft_term()) })
    }

    /// Gives `take` the keys in `page`, and then the other keys that had this prefix at this revision.
    async fn read_pages(
        &self,
        contact: &Contact,
        prefix: &str,
        revision: u64,
        mut page: GetResponse,
        take: &mut (dyn FnMut(KeyValue) + Send),
    ) -> Result<()> {
        let mut end = prefix.as_bytes().to_vec();
        *end.last_mut().expect("no transaction reads all of etcd") += 1;
        let range = GetOptions::new().with_range(end).with_revision(revision as i64);
        let mut keys = USUAL_PAGE_KEYS;
        while let Some(last) = page.kvs().last().filter(|_| page.more()) {
            let from = [last.key(), &[0]].concat();
            key_values(page).for_each(&mut *take);
            page = loop {
                let most_bytes = if keys > LEAST_PAGE_KEYS { PAGE_BYTES } else { MAX_REPLY_BYTES };
                let mut store = contact.client.kv_client().max_decoding_message_size(most_bytes);
                let options = range.clone().with_serializable().with_limit(keys as i64);
                tokio::select! {
                    biased;
                    reply = store.get(from.clone(), Some(options)) => match reply {
                        Ok(page) => break page,
                        // A reply that is too long is refused by its header, before it takes memory.
                        Err(_) if keys > LEAST_PAGE_KEYS => keys = LEAST_PAGE_KEYS.max(keys / 8),
                        Err(error) => return Err(self.explain(contact.member, error).at("etcd")),
                    },
                    error = self.until_unanswerable(contact) => return Err(error),
                }
            };
            let bytes: usize = page.kvs().iter().map(|it| it.key().len() + it.value().len()).sum();
            keys = (keys * (PAGE_BYTES / 2) / bytes.max(1)).clamp(LEAST_PAGE_KEYS, 2 * keys);
        }
        key_values(page).for_each(take);
        Ok(())
    }

    /// Waits until a transaction that was sent through `sent` is unlikely ever to be answered, and
    /// returns why. etcd drops a proposal silently when its leader changes.
    async fn until_unanswerable(&self, sent: &Contact) -> Error {
        let deadline = Instant::now() + TRANSACTION_TIME;
        let mut pause = RENEWAL_HEDGE;
        while Instant::now() < deadline {
            sleep(pause).await;
            pause = (2 * pause).min(HEDGE);
            match self.contact().await {
                Ok(now) if (now.member, now.raft_term) == (sent.member, sent.raft_term) => {}
                Ok(_) => return Error::unavailable("etcd: a member failed during a transaction"),
                Err(error) => return error,
            }
        }
        self.prefer((sent.member + 1) % self.members.len(), None);
        Error::unavailable(format!("etcd: a transaction took over {TRANSACTION_TIME:?}"))
    }
}

#[async_trait]
impl Etcd for EtcdCluster {
    async fn transact(&self, transaction: Transaction) -> Result<Verdict> {
        let mut read = Vec::new();
        let verdict = self.transact_reading(transaction, &mut |found| read.push(found)).await?;
        Ok(Verdict { read, ..verdict })
    }

    async fn transact_reading(
        &self,
        transaction: Transaction,
        take: &mut (dyn FnMut(KeyValue) + Send),
    ) -> Result<Verdict> {
        // The transaction has only one attempt, so first find a member that is working.
        let contact = self.contact().await?;
        let when: Vec<_> = transaction.when.into_iter().map(comparison).collect();
        let prefixes = Vec::from_iter(transaction.then.iter().filter_map(|it| match it {
            Operation::Read { prefix } => Some(prefix.clone()),
            _ => None,
        }));
        let mut then: Vec<_> = transaction.then.into_iter().map(operation).collect();
        if then.is_empty() {
            // Without any operation, a member compares with its own copy, which may be behind.
            then.push(TxnOp::get("/", Some(GetOptions::new().with_count_only())));
        }
        let mut store = contact.client.kv_client().max_decoding_message_size(MAX_REPLY_BYTES);
        let reply = tokio::select! {
            biased;
            reply = store.txn(Txn::new().when(when).and_then(then)) => match reply {
                Err(error) if is_full(&error) => return Err(self.reclaim_space(contact.client.clone()).await),
                reply => reply.map_err(|error| self.explain(contact.member, error).at("etcd"))?,
            },
            error = self.until_unanswerable(&contact) => return Err(error),
        };
        let revision = reply.header().map_or(0, |header| header.revision() as u64);
        let applied = reply.succeeded();
        let first_pages = reply.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(page) => Some(page),
            _ => None,
        });
        drop(reply);
        for (prefix, page) in prefixes.iter().zip(first_pages) {
            self.read_pages(&contact, prefix, revision, page, take).await?;
        }
        Ok(Verdict { applied, revision, read: Vec::new() })
    }

    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        let read = |client: Client, options: GetOptions| async move {
            let mut store = client.kv_client().max_decoding_message_size(MAX_REPLY_BYTES);
            store.get(prefix, Some(options.with_prefix())).await
        };
        let call = |client: Client| async move {
            let current = read(client.clone(), GetOptions::new());
            let own_copy = async {
                sleep(OWN_COPY_AFTER).await;
                read(client, GetOptions::new().with_serializable()).await
            };
            tokio::select! {
                biased;
                reply = current => reply,
                reply = own_copy => reply,
            }
        };
        Ok(key_values(self.hedged(HEDGE, call).await?.2).collect())
    }

    /// A repeated call leaves a spare lease, which has no keys and soon expires.
    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId> {
        let call =
            |mut client: Client| async move { client.lease_grant(ttl_seconds as i64, None).await };
        Ok(self.hedged(HEDGE, call).await?.2.id())
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        let call = |mut client: Client| async move { found(client.lease_keep_alive(lease).await) };
        Ok(self.hedged(RENEWAL_HEDGE, call).await?.2)
    }

    async fn revoke(&self, lease: LeaseId) -> Result<()> {
        let call = |mut client: Client| async move { found(client.lease_revoke(lease).await) };
        self.hedged(HEDGE, call).await.map(drop)
    }

    fn use_next_member(&self) {
        let member = self.preferred.lock().unwrap().member;
        self.prefer((member + 1) % self.members.len(), None);
    }
}

/// Turns the error for a missing lease into `false`. `etcd-client` distinguishes that error only by
/// its text.
fn found<T>(reply: Result<T, etcd_client::Error>) -> Result<bool, etcd_client::Error> {
    match reply {
        Ok(_) => Ok(true),
        Err(error) if error.to_string().contains("lease not found") => Ok(false),
        Err(error) => Err(error),
    }
}

fn comparison(compare: Compare) -> etcd_client::Compare {
    match compare {
        Compare::CreatedAt { key, revision } => {
            etcd_client::Compare::create_revision(key, CompareOp::Equal, revision as i64)
        }
        Compare::ValueAbove { key, value } => {
            etcd_client::Compare::value(key, CompareOp::Greater, value)
        }
        Compare::ValueBelow { key, value } => {
            etcd_client::Compare::value(key, CompareOp::Less, value)
        }
    }
}

fn operation(operation: Operation) -> TxnOp {
    match operation {
        Operation::Put { key, value, lease } => {
            TxnOp::put(key, value, lease.map(|lease| PutOptions::new().with_lease(lease)))
        }
        Operation::Delete { key } => TxnOp::delete(key, None),
        Operation::Read { prefix } => {
            let first_page = GetOptions::new().with_prefix().with_limit(LEAST_PAGE_KEYS as i64);
            TxnOp::get(prefix, Some(first_page))
        }
    }
}

fn key_values(mut reply: GetResponse) -> impl Iterator<Item = KeyValue> {
    reply.take_kvs().into_iter().map(|found| {
        let created_at = found.create_revision() as u64;
        let (key, value) = found.into_key_value();
        KeyValue { key: String::from_utf8_lossy(&key).into_owned(), value, created_at }
    })
}
