//! The connections that have been accepted, and whose callers have not been authenticated yet.
//!
//! A TLS handshake takes memory, so only a few run at once. But connections are always accepted,
//! because an honest caller would otherwise wait in the kernel's queue behind every idle socket. A
//! connection passes through three lists:
//!
//! 1. It is *silent* until its TLS greeting has arrived in full. That takes almost no memory.
//! 2. It is *ready* until there is room for its handshake. A copy of a greeting that is already
//!    ready or being answered is dropped instead.
//! 3. Its handshake runs.
//!
//! When there is no room, callers with a valid [pass](crate::greeting) come before those without. Then
//! a [`Party`] with few handshakes comes before one with many, and so does an address within a party.
//! Among equals the newest goes first, because a caller that has waited long has either given up or
//! never meant to finish.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    net::{IpAddr, Ipv6Addr},
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use rotamax_base::Digest;
use tokio::{
    io::Interest,
    net::TcpStream,
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, Interval, MissedTickBehavior, interval, timeout},
};

use crate::greeting::{Greeting, MAX_GREETING_BYTES, Pass, PassKey};

/// The most connections that are silent or ready. A whole cluster calls a new leader at once.
const MAX_WAITING: usize = 4096;
const MAX_HANDSHAKES: usize = 256;
/// A choice looks at no more of a party's addresses than this, so that thousands do not slow it down.
const ADDRESSES_COMPARED: usize = MAX_HANDSHAKES;
/// The longest that a connection stays in each of the three lists.
pub(crate) const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// If [`MAX_HANDSHAKES`] are under way and none has succeeded for this many pauses, they have stalled.
const STALL_PAUSES: u32 = 100;
const PAUSE: Duration = Duration::from_millis(2);

/// A silent connection's number, and the connection itself unless it has ended.
type Spoken = (u64, Option<(Origin, Entry<TcpStream>)>);

/// The callers that have one share of the handshakes between them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    /// All who have no valid pass, such as browsers and revoked users.
    Strangers,
    /// The user whose name has this hash.
    User(Digest),
    Nodes,
}

#[derive(Clone, Copy)]
struct Origin {
    party: Party,
    address: IpAddr,
}

/// A connection that is ready, or the task of its handshake.
struct Entry<T> {
    since: Instant,
    greeting: Digest,
    item: T,
}

/// The entries of one party, by their address and oldest first.
struct Share<T> {
    by_address: BTreeMap<IpAddr, VecDeque<Entry<T>>>,
    count: usize,
}

/// Some entries, by their origin.
struct List<T> {
    shares: BTreeMap<Party, Share<T>>,
    greetings: BTreeSet<Digest>,
}

impl<T> List<T> {
    fn new() -> Self {
        Self { shares: BTreeMap::new(), greetings: BTreeSet::new() }
    }

    fn len(&self) -> usize {
        self.greetings.len()
    }

    fn count_of(&self, party: Party) -> usize {
        self.shares.get(&party).map_or(0, |share| share.count)
    }

    fn count_from(&self, Origin { party, address }: Origin) -> usize {
        let entries = self.shares.get(&party).and_then(|share| share.by_address.get(&address));
        entries.map_or(0, VecDeque::len)
    }

    fn push(&mut self, Origin { party, address }: Origin, entry: Entry<T>) {
        self.greetings.insert(entry.greeting);
        let empty = Share { by_address: BTreeMap::new(), count: 0 };
        let share = self.shares.entry(party).or_insert(empty);
        share.by_address.entry(address).or_default().push_back(entry);
        share.count += 1;
    }

    /// Removes the entry that `pop` takes from those of an origin, which must have one.
    fn take(
        &mut self,
        Origin { party, address }: Origin,
        pop: fn(&mut VecDeque<Entry<T>>) -> Option<Entry<T>>,
    ) -> Entry<T> {
        let share = self.shares.get_mut(&party).expect("the party has an entry");
        let entry = share.by_address.get_mut(&address).and_then(pop).expect("the address has one");
        share.count -= 1;
        if share.count == 0 {
            self.shares.remove(&party);
        } else if share.by_address[&address].is_empty() {
            share.by_address.remove(&address);
        }
        self.greetings.remove(&entry.greeting);
        entry
    }

    fn retain(&mut self, is_kept: impl Fn(&Entry<T>) -> bool) {
        self.shares.retain(|_, share| {
            share.by_address.retain(|_, entries| {
                entries.retain(|entry| is_kept(entry) || !self.greetings.remove(&entry.greeting));
                !entries.is_empty()
            });
            share.count = share.by_address.values().map(VecDeque::len).sum();
            share.count > 0
        });
    }

    /// Returns the origin that is the first to give way, and the time of its oldest entry.
    fn weakest(&self) -> Option<(Origin, Instant)> {
        let (&party, share) = (self.shares.iter())
            .max_by_key(|&(&party, it)| (party == Party::Strangers, it.count, Reverse(party)))?;
        let (&address, entries) = (share.by_address.iter().take(ADDRESSES_COMPARED))
            .max_by_key(|(_, entries)| (entries.len(), Reverse(entries[0].since)))?;
        Some((Origin { party, address }, entries[0].since))
    }
}

/// Call [`add`](Self::add) for each new connection, and [`advance`](Self::advance) again and again.
pub(crate) struct Arrivals {
    most_waiting: usize,
    next_number: u64,
    silent: BTreeMap<u64, JoinHandle<()>>,
    spoken: (mpsc::UnboundedSender<Spoken>, mpsc::UnboundedReceiver<Spoken>),
    ready: List<TcpStream>,
    handshakes: List<JoinHandle<()>>,
    pauses: Interval,
    pauses_since_success: Arc<AtomicU32>,
}

impl Arrivals {
    pub fn new() -> Self {
        let mut pauses = interval(PAUSE);
        pauses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            // Strangers must not use up the descriptors that the node needs for its files.
            most_waiting: MAX_WAITING.min(descriptor_limit() / 3),
            next_number: 0,
            silent: BTreeMap::new(),
            spoken: mpsc::unbounded_channel(),
            ready: List::new(),
            handshakes: List::new(),
            pauses,
            pauses_since_success: Arc::default(),
        }
    }

    /// Takes a new connection. If too many are waiting, an old one is closed. `judge` is given the
    /// pass in its greeting, if that has one.
    pub fn add(
        &mut self,
        stream: TcpStream,
        address: IpAddr,
        key: PassKey,
        judge: impl FnOnce(&Pass) -> Party + Send + 'static,
    ) {
        if self.silent.len() + self.ready.len() >= self.most_waiting {
            self.close_one();
        }
        let (number, spoken) = (self.next_number, self.spoken.0.clone());
        self.next_number += 1;
        let listen = async move {
            let heard = timeout(HANDSHAKE_TIME, await_greeting(&stream, &key)).await;
            let ready = heard.ok().and_then(Result::ok).map(|Greeting { pass, id }| {
                let party = pass.as_ref().map_or(Party::Strangers, judge);
                let entry = Entry { since: Instant::now(), greeting: id, item: stream };
                (Origin { party, address: network_of(address) }, entry)
            });
            let _ = spoken.send((number, ready));
        };
        self.silent.insert(number, tokio::spawn(listen));
    }

    /// Closes a waiting connection. A silent one may yet show a pass, so those keep most of the room
    /// unless the one that would give way is a node's.
    fn close_one(&mut self) {
        let least_silent = |origin: Origin| {
            self.most_waiting / 8 * if origin.party == Party::Nodes { 1 } else { 7 }
        };
        match self.ready.weakest().filter(|&(origin, _)| self.silent.len() < least_silent(origin)) {
            Some((origin, _)) => drop(self.ready.take(origin, VecDeque::pop_front)),
            None => self.silent.pop_first().into_iter().for_each(|(_, oldest)| oldest.abort()),
        }
    }

    /// Waits until a connection has spoken or a pause has passed, and starts the handshakes for
    /// which there is room. `handshake` returns whether it succeeded. This may be cancelled.
    pub async fn advance<F>(&mut self, handshake: impl Fn(TcpStream, Party) -> F)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        tokio::select! {
            Some((number, ready)) = self.spoken.1.recv() => {
                self.silent.remove(&number);
                if let Some((origin, entry)) = ready
                    && !self.ready.greetings.contains(&entry.greeting)
                    && !self.handshakes.greetings.contains(&entry.greeting)
                {
                    self.ready.push(origin, entry);
                }
            }
            _ = self.pauses.tick(), if self.ready.len() > 0 => {
                self.pauses_since_success.fetch_add(1, Relaxed);
                let now = Instant::now();
                self.ready.retain(|entry| now <= entry.since + HANDSHAKE_TIME);
            }
        }
        self.handshakes.retain(|entry| !entry.item.is_finished());
        while let Some(origin) = self.next_origin().filter(|&origin| self.make_room_for(origin)) {
            let Entry { greeting, item: stream, .. } = self.ready.take(origin, VecDeque::pop_back);
            let (handshake, pauses) =
                (handshake(stream, origin.party), self.pauses_since_success.clone());
            let task = tokio::spawn(async move {
                if handshake.await {
                    pauses.store(0, Relaxed);
                }
            });
            self.handshakes.push(origin, Entry { since: Instant::now(), greeting, item: task });
        }
    }

    /// Returns the origin whose turn it is, if any connection is ready.
    fn next_origin(&self) -> Option<Origin> {
        let (&party, share) = self.ready.shares.iter().max_by_key(|&(&party, share)| {
            (
                party != Party::Strangers,
                Reverse(self.handshakes.count_of(party)),
                Reverse(share.count),
            )
        })?;
        let addresses = share.by_address.iter().rev().take(ADDRESSES_COMPARED);
        let origins = addresses.map(|(&address, entries)| (Origin { party, address }, entries));
        let turn = origins.max_by_key(|&(origin, entries)| {
            (Reverse(self.handshakes.count_from(origin)), entries.back().map(|entry| entry.since))
        });
        turn.map(|(origin, _)| origin)
    }

    /// Returns whether a handshake may begin for this origin, and may abort another for it.
    ///
    /// A handshake with a pass is not aborted only for being old. When a thousand nodes call at
    /// once, honest handshakes are slow because this thread is busy, and aborting them only makes
    /// more work. So a stall is counted in pauses, each of which lasts until every handshake that
    /// can go on has had its turn. A user can prevent a stall by finishing a few handshakes, so one who
    /// has more than their share gives way without it.
    fn make_room_for(&mut self, origin: Origin) -> bool {
        let is_full = self.handshakes.len() >= MAX_HANDSHAKES;
        let Some((weakest, started)) = self.handshakes.weakest().filter(|_| is_full) else {
            return true;
        };
        let is_old = started.elapsed() >= STALL_PAUSES * PAUSE;
        let is_stalled = is_old && self.pauses_since_success.load(Relaxed) >= STALL_PAUSES;
        let [theirs, own] = [weakest, origin].map(|it| match weakest.party == origin.party {
            true => self.handshakes.count_from(it),
            false => self.handshakes.count_of(it.party),
        });
        let has_more = theirs > own + 1;
        let must_go = match (weakest.party, origin.party) {
            (Party::Strangers, Party::Strangers) => has_more || is_stalled,
            (Party::Strangers, _) => true,
            (_, Party::Strangers) => has_more && is_stalled,
            (Party::User(_), _) => (has_more && is_old) || is_stalled,
            (Party::Nodes, _) => is_stalled,
        };
        if must_go {
            self.handshakes.take(weakest, VecDeque::pop_front).item.abort();
        }
        must_go
    }
}

/// One machine may use any of the IPv6 addresses that share its first 64 bits.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Waits until the kernel holds the caller's first TLS record, and fails unless that has a whole
/// greeting. With anything less, a handshake would keep its place while it waited for the rest.
/// Nothing is read.
async fn await_greeting(stream: &TcpStream, key: &PassKey) -> io::Result<Greeting> {
    let peek = || {
        let mut bytes = [0_u8; MAX_GREETING_BYTES];
        let (into, room) = (bytes.as_mut_ptr().cast(), bytes.len());
        // SAFETY: the descriptor is open, and `into` points to `room` bytes.
        let count = unsafe { libc::recv(stream.as_raw_fd(), into, room, libc::MSG_PEEK) };
        let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
        Greeting::read(&bytes[..count], key)
    };
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        match stream.try_io(Interest::READABLE, peek) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            peeked => return peeked,
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// Returns how many files and sockets this process may have open.
fn descriptor_limit() -> usize {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
    // SAFETY: the pointer is to a `rlimit`.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) };
    usize::try_from(limit.rlim_cur).unwrap_or(usize::MAX)
}
