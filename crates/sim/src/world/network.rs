//! A simulated network. As with TCP, a connection keeps its bytes in order, but it can stall, be
//! reset or fall silent.
//!
//! Each end of a link is a node's index, [`CLIENTS`] or [`ETCD`].

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::FutureExt;
use rotamax_base::{Caller, Error, Result, UserCertificate};
use rotamax_runtime::{Network, Stream, async_trait};
use rotamax_wire::{Pull, Request};
use rotamax_worker::Node;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    FaultRates,
    executor::{Process, Sleep, now, sleep},
    latency, observer,
};
use crate::{Trigger, random, trace};

/// The end of a link at which all the users are.
pub const CLIENTS: usize = usize::MAX;
/// The end of a link at which etcd is.
pub const ETCD: usize = usize::MAX - 1;
/// A machine that has a node's credentials, but runs no node.
pub(crate) const OPERATOR: usize = usize::MAX - 2;
const FRAME_HEADER_BYTES: usize = 8;
/// On a link whose rate is limited, the connections take turns, each with a packet of this size.
pub(crate) const PACKET_BYTES: usize = 1500;
const HANDSHAKE_PACKETS: usize = 2;

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// Bytes, and when they arrive.
    queue: VecDeque<(Duration, Vec<u8>)>,
    /// When the reader learns that no more will come.
    ends_at: Option<Duration>,
    reader: Option<Waker>,
}

struct Connection {
    /// The caller, then the server. Each writes to the pipe of its own index.
    ends: [usize; 2],
    pipes: [Pipe; 2],
    open_sockets: u8,
    /// Whether it began with a request to join, so that it carries commands and reports. This is
    /// `None` until the first bytes are sent.
    is_session: Option<bool>,
    /// For a session, what each side has sent of a frame that is not yet whole.
    unread: [Vec<u8>; 2],
    /// What the caller has sent, if it is to be replayed.
    recording: Option<Vec<u8>>,
}

/// A one-way cut: nothing gets from any of `from` to any of `to`. Both lists are sorted.
struct Cut {
    from: Vec<usize>,
    to: Vec<usize>,
}

#[derive(Default)]
struct Net {
    listeners: BTreeMap<usize, (Process, Arc<Node>)>,
    /// Machines with no power, which do not even refuse a connection.
    unpowered: BTreeSet<usize>,
    connections: Slab<Connection>,
    cuts: BTreeMap<u64, Cut>,
    cuts_made: u64,
    /// The readers that wait for a cut to heal.
    stalled: Vec<Waker>,
    /// For each node whose link is slow, its bytes per second, and until when it is busy.
    slow_links: BTreeMap<usize, (u64, Duration)>,
    /// The caller and the server of every connection that there has been.
    calls: BTreeSet<[usize; 2]>,
    /// All that has been sent.
    /// How much each machine has sent.
    sent_bytes: BTreeMap<usize, u64>,
}

thread_local! {
    static NET: RefCell<Net> = RefCell::default();
}

pub(super) fn reset() {
    NET.take();
}

/// Drops the nodes. That must happen before the network is reset, because their sockets use it when
/// they are dropped.
pub(crate) fn close() {
    drop(NET.with_borrow_mut(|net| std::mem::take(&mut net.listeners)));
}

impl Net {
    fn carries(&self, from: usize, to: usize) -> bool {
        let severs =
            |cut: &Cut| cut.from.binary_search(&from).is_ok() && cut.to.binary_search(&to).is_ok();
        from == to || !self.cuts.values().any(severs)
    }
}

impl Connection {
    /// Shows the observer what one side is sending.
    fn watch(&mut self, side: usize, bytes: &[u8]) {
        let is_greeting = || matches!(request_in(bytes), Some((Request::Join(_), _)));
        match self.is_session {
            None if is_greeting() => return self.is_session = Some(true),
            Some(true) => return self.watch_session(side, bytes),
            _ => self.is_session = Some(false),
        }
        if side == 0 && (Trigger::Transfer.is_awaited() || Trigger::Merge.is_awaited()) {
            match request_in(bytes) {
                Some((Request::HandOff(_), _)) => Trigger::Transfer.fire(self.ends[0]),
                Some((Request::Pull(Pull::Mass { .. }), _)) => Trigger::Merge.fire(self.ends[1]),
                _ => {}
            }
        }
    }

    fn watch_session(&mut self, side: usize, bytes: &[u8]) {
        let (unread, mut start) = (&mut self.unread[side], 0);
        unread.extend(bytes);
        while let Some((body, length)) = frame_in(&unread[start..]) {
            start += length;
            match side {
                0 => postcard::from_bytes(body)
                    .into_iter()
                    .for_each(|it| (observer().report)(self.ends[1], it)),
                _ => postcard::from_bytes(body).into_iter().for_each(observer().command),
            }
        }
        unread.drain(..start);
    }
}

impl Pipe {
    fn end(&mut self, at: Duration) {
        self.ends_at.get_or_insert(at);
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn reset(&mut self, at: Duration) {
        self.queue.truncate(random::below(self.queue.len() + 1));
        self.end(at);
    }
}

pub(super) fn carries(from: usize, to: usize) -> bool {
    NET.with_borrow(|net| net.carries(from, to))
}

/// Some cut links. They heal when this is dropped.
#[must_use = "dropping it heals the cut"]
pub struct Partition(Vec<u64>);

/// Holds up everything that any of `from` sends to any of `to`.
pub fn cut_one_way(from: &[usize], to: &[usize]) -> Partition {
    let mut cut = Cut { from: from.to_vec(), to: to.to_vec() };
    cut.from.sort_unstable();
    cut.to.sort_unstable();
    NET.with_borrow_mut(|net| {
        net.cuts_made += 1;
        net.cuts.insert(net.cuts_made, cut);
        Partition(vec![net.cuts_made])
    })
}

/// Cuts every link between `a` and `b`, in both directions.
pub fn cut(a: &[usize], b: &[usize]) -> Partition {
    let mut both = cut_one_way(a, b);
    both.0.append(&mut cut_one_way(b, a).0);
    both
}

impl Drop for Partition {
    fn drop(&mut self) {
        NET.with_borrow_mut(|net| {
            net.cuts.retain(|cut, _| !self.0.contains(cut));
            net.stalled.drain(..).for_each(Waker::wake);
        });
    }
}

/// Breaks all of a node's connections. Each peer finds out within `notice`.
pub fn reset_connections(node: usize, notice: Duration) {
    NET.with_borrow_mut(|net| {
        for (_, connection) in net.connections.iter_mut().filter(|(_, it)| it.ends.contains(&node))
        {
            connection.pipes.iter_mut().for_each(|pipe| pipe.reset(now() + random::up_to(notice)));
        }
    });
}

/// Limits how much a node sends on all its connections together, as `--link-rate` does.
pub fn limit_rate(node: usize, bytes_per_second: u64) {
    NET.with_borrow_mut(|net| net.slow_links.insert(node, (bytes_per_second, now())));
}

/// How many different nodes this one has connected to.
pub fn nodes_called_by(node: usize) -> usize {
    NET.with_borrow(|net| net.calls.range([node, 0]..[node + 1, 0]).count())
}

/// Returns how much has been sent so far, over all the connections.
pub fn sent_bytes() -> u64 {
    NET.with_borrow(|net| net.sent_bytes.values().sum())
}

/// Returns how much one machine has sent so far.
pub fn sent_by(machine: usize) -> u64 {
    NET.with_borrow(|net| net.sent_bytes.get(&machine).copied().unwrap_or(0))
}

pub(crate) fn address(node: usize) -> String {
    format!("node{node}:1")
}

pub(crate) fn listen(index: usize, process: Process, node: Arc<Node>) {
    NET.with_borrow_mut(|net| {
        net.unpowered.remove(&index);
        net.listeners.insert(index, (process, node))
    });
}

/// Takes a machine off the network as a power loss does: its peers find out only much later.
pub(crate) fn power_off(index: usize) {
    reset_connections(index, Duration::from_secs(20));
    NET.with_borrow_mut(|net| net.unpowered.insert(index));
}

pub(crate) fn stop_listening(index: usize) {
    NET.with_borrow_mut(|net| net.listeners.remove(&index));
}

/// The network as one end sees it.
pub(crate) struct Interface(pub usize);

#[async_trait]
impl Network for Interface {
    async fn is_refused(&self, address: &str) -> bool {
        self.connect(address).await.is_err()
    }

    async fn connect(&self, address: &str) -> Result<Stream> {
        let number = address.strip_prefix("node").and_then(|rest| rest.strip_suffix(":1"));
        let server = number.and_then(|number| number.parse().ok()).expect("it is a node's address");
        sleep(latency()).await;
        let answers = |net: &Net| {
            net.carries(self.0, server)
                && net.carries(server, self.0)
                && !net.unpowered.contains(&server)
        };
        while !NET.with_borrow(answers) {
            sleep(Duration::from_secs(1)).await;
        }
        let recording = random::chance(FaultRates::now().replay).then(Vec::new);
        let socket = open(self.0, server, recording);
        Ok(Box::new(socket.ok_or_else(|| Error::unavailable("connection refused"))?))
    }
}

fn open(caller: usize, server: usize, recording: Option<Vec<u8>>) -> Option<Socket> {
    let (process, node) = NET.with_borrow(|net| net.listeners.get(&server).cloned())?;
    let connection = Connection {
        ends: [caller, server],
        pipes: Default::default(),
        open_sockets: 2,
        is_session: None,
        unread: Default::default(),
        recording,
    };
    let connection = NET.with_borrow_mut(|net| net.connections.insert(connection));
    NET.with_borrow_mut(|net| net.calls.insert([caller, server]));
    let [near, mut far] =
        [0, 1].map(|side| Socket { connection, side, alarm: None, next_turn: None });
    // On a slow link, the server's part of a TLS handshake counts.
    for _ in 0..HANDSHAKE_PACKETS {
        far.next_turn = far.take_turn(&mut &[0; PACKET_BYTES][..]).map(Sleep::until);
    }
    let role = if caller == CLIENTS { Caller::User(first_admin()) } else { Caller::Node };
    process.spawn(async move { node.serve(Box::new(far), role).await });
    Some(near)
}

/// Returns the body of the frame that these bytes begin with, and the offset of its end.
fn frame_in(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let end = FRAME_HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    Some((bytes.get(FRAME_HEADER_BYTES..end)?, end))
}

fn first_admin() -> UserCertificate {
    let serial = UserCertificate::FIRST_ADMIN_SERIAL;
    let (name, expires_at) = ("admin".to_owned(), u64::MAX);
    let digest = rotamax_base::Digest::of(name.as_bytes());
    UserCertificate { name, serial, expires_at, digest, is_first_admin: true, ..Default::default() }
}

/// Returns the request that these bytes begin with, after any handshake, and the offset of its end.
fn request_in(frame: &[u8]) -> Option<(Request, usize)> {
    let (body, end) = frame_in(frame)?;
    if body.starts_with(b"rotamax") {
        return request_in(&frame[end..]).map(|(request, length)| (request, end + length));
    }
    Some((postcard::from_bytes(body).ok()?, end))
}

/// Sends a finished connection's requests again, as a retry that was long delayed would.
async fn replay([caller, server]: [usize; 2], mut sent: Vec<u8>) {
    // A node sends reports only after the leader has welcomed it, so only its request to join can
    // come late.
    if let Some((Request::Join(_), length)) = request_in(&sent) {
        sent.truncate(length);
    }
    sleep(random::up_to_seconds(4)).await;
    if let Some(socket) = open(caller, server, None) {
        trace::count("small fault: replayed connections");
        socket.send(sent);
        sleep(random::up_to_seconds(2)).await;
    }
}

struct Socket {
    connection: usize,
    side: usize,
    alarm: Option<Sleep>,
    /// When it may write again, if its node's link is slow.
    next_turn: Option<Sleep>,
}

impl Socket {
    fn with<T>(&self, work: impl FnOnce(&mut Connection) -> T) -> T {
        NET.with_borrow_mut(|net| work(&mut net.connections[self.connection]))
    }

    fn send(&self, mut bytes: Vec<u8>) {
        let sender = self.with(|connection| connection.ends[self.side]);
        NET.with_borrow_mut(|net| *net.sent_bytes.entry(sender).or_default() += bytes.len() as u64);
        let (fault_rates, arrival) = (FaultRates::now(), now() + latency());
        trace::trace(arrival.as_nanos() as u64 ^ (bytes.len() as u64) << 44);
        self.with(|connection| {
            if let (Some(recording), 0) = (&mut connection.recording, self.side) {
                recording.extend(&bytes);
            }
            if random::chance(fault_rates.flipped_bit) {
                trace::count("small fault: bits flipped on the wire");
                let at = random::below(bytes.len());
                bytes[at] ^= 1 << random::below(8);
            }
            let pipe = &mut connection.pipes[self.side];
            if pipe.ends_at.is_none() && !bytes.is_empty() {
                pipe.queue.push_back((arrival, bytes));
                pipe.reader.take().into_iter().for_each(Waker::wake);
            }
            if random::chance(fault_rates.reset) {
                trace::count("small fault: connections reset");
                connection.pipes.iter_mut().for_each(|pipe| pipe.reset(now() + latency()));
            }
        });
    }

    /// If its node's link is slow, cuts `bytes` to one packet, and returns when that will have left.
    fn take_turn(&self, bytes: &mut &[u8]) -> Option<Duration> {
        NET.with_borrow_mut(|net| {
            let node = net.connections[self.connection].ends[self.side];
            let (rate, busy_until) = net.slow_links.get_mut(&node)?;
            *bytes = &bytes[..bytes.len().min(PACKET_BYTES)];
            let time = Duration::from_secs_f64(bytes.len() as f64 / *rate as f64);
            *busy_until = now().max(*busy_until) + time;
            Some(*busy_until)
        })
    }

    /// Reads what has arrived. If nothing has, the error gives the time at which to look again, or
    /// `None` if `waker` will be woken.
    fn receive(&self, into: &mut ReadBuf, waker: &Waker) -> Result<(), Option<Duration>> {
        NET.with_borrow_mut(|net| {
            let (far, ends) = (1 - self.side, net.connections[self.connection].ends);
            if !net.carries(ends[far], ends[self.side]) {
                net.stalled.push(waker.clone());
                return Err(None);
            }
            let pipe = &mut net.connections[self.connection].pipes[far];
            match pipe.queue.front().map(|(arrival, _)| *arrival).or(pipe.ends_at) {
                Some(at) if at <= now() => {}
                later => {
                    pipe.reader = later.is_none().then(|| waker.clone());
                    return Err(later);
                }
            }
            if let Some((_, bytes)) = pipe.queue.front_mut() {
                into.put_slice(bytes.drain(..bytes.len().min(into.remaining())).as_slice());
                pipe.queue.pop_front_if(|(_, bytes)| bytes.is_empty());
            }
            Ok(())
        })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Err(next) = self.receive(into, context.waker()) else { return Poll::Ready(Ok(())) };
        self.alarm = next.map(Sleep::until);
        let _ = self.alarm.as_mut().map(|alarm| alarm.poll_unpin(context));
        Poll::Pending
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        mut bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(turn) = &mut self.next_turn {
            std::task::ready!(turn.poll_unpin(context));
        }
        self.next_turn = self.take_turn(&mut bytes).map(Sleep::until);
        self.with(|connection| connection.watch(self.side, bytes));
        self.send(bytes.to_vec());
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.with(|connection| connection.pipes[self.side].end(now() + latency()));
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let (ends, recording, open_sockets) = self.with(|connection| {
            connection.pipes[self.side].end(now() + latency());
            connection.open_sockets -= 1;
            (connection.ends, connection.recording.take(), connection.open_sockets)
        });
        if open_sockets == 0 {
            NET.with_borrow_mut(|net| net.connections.remove(self.connection));
        }
        if let Some(sent) = recording.filter(|sent| !sent.is_empty()) {
            Process::WORLD.spawn(replay(ends, sent));
        }
    }
}
