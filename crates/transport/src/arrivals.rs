//! The connections that have been accepted, and whose callers have not been authenticated yet.
//!
//! A TLS handshake takes memory, so only a few run at once. But connections are always accepted,
//! because an honest caller would otherwise wait in the kernel's queue behind every idle socket. A
//! connection passes through three lists:
//!
//! 1. It is *silent* until its TLS greeting has arrived in full. That takes almost no memory.
//! 2. It is *ready* until there is room for its handshake. The newest goes first, because a caller
//!    that has waited long has either given up or never meant to finish.
//! 3. Its handshake runs.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    io::Interest,
    net::TcpStream,
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, Interval, MissedTickBehavior, interval, timeout},
};

/// The most connections that are silent or ready. A whole cluster calls a new leader at once.
const MAX_WAITING: usize = 4096;
const MAX_HANDSHAKES: usize = 256;
/// A handshake reads no more than this from a stranger.
const MAX_GREETING_BYTES: usize = 8 << 10;
/// The longest that a connection stays in each of the three lists.
pub(crate) const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// If [`MAX_HANDSHAKES`] are under way and none has succeeded for this many pauses, the oldest are
/// aborted to make room.
const STALL_PAUSES: u32 = 100;
const PAUSE: Duration = Duration::from_millis(2);

/// A silent connection's number, and the connection itself unless it has ended.
type Spoken = (u64, Option<TcpStream>);

/// Call [`add`](Self::add) for each new connection, and [`advance`](Self::advance) again and again.
pub(crate) struct Arrivals {
    most_waiting: usize,
    next_number: u64,
    silent: BTreeMap<u64, JoinHandle<()>>,
    spoken: (mpsc::UnboundedSender<Spoken>, mpsc::UnboundedReceiver<Spoken>),
    ready: VecDeque<(Instant, TcpStream)>,
    handshakes: VecDeque<(Instant, JoinHandle<()>)>,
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
            ready: VecDeque::new(),
            handshakes: VecDeque::new(),
            pauses,
            pauses_since_success: Arc::default(),
        }
    }

    /// Takes a new connection. If too many are waiting, the one that has been silent for longest is
    /// closed.
    pub fn add(&mut self, stream: TcpStream) {
        if self.silent.len() + self.ready.len() >= self.most_waiting
            && self.silent.len() >= self.most_waiting / 8
            && let Some((_, oldest)) = self.silent.pop_first()
        {
            oldest.abort();
        }
        let (number, spoken) = (self.next_number, self.spoken.0.clone());
        self.next_number += 1;
        let listen = async move {
            let heard = timeout(HANDSHAKE_TIME, await_greeting(&stream)).await;
            let _ = spoken.send((number, matches!(heard, Ok(Ok(()))).then_some(stream)));
        };
        self.silent.insert(number, tokio::spawn(listen));
    }

    /// Waits until a connection has spoken or a pause has passed, and starts the handshakes for
    /// which there is room. `handshake` returns whether it succeeded. This may be cancelled.
    pub async fn advance<F>(&mut self, handshake: impl Fn(TcpStream) -> F)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        tokio::select! {
            Some((number, stream)) = self.spoken.1.recv() => {
                self.silent.remove(&number);
                self.ready.extend(stream.map(|stream| (Instant::now(), stream)));
            }
            _ = self.pauses.tick(), if !self.ready.is_empty() => {
                self.pauses_since_success.fetch_add(1, Relaxed);
            }
        }
        while self.ready.pop_front_if(|(since, _)| since.elapsed() > HANDSHAKE_TIME).is_some() {}
        while !self.ready.is_empty() && self.make_room() {
            let (_, stream) = self.ready.pop_back().expect("it is not empty");
            let (handshake, pauses) = (handshake(stream), self.pauses_since_success.clone());
            let task = tokio::spawn(async move {
                if handshake.await {
                    pauses.store(0, Relaxed);
                }
            });
            self.handshakes.push_back((Instant::now(), task));
        }
    }

    /// Returns whether another handshake may begin. It aborts the oldest if all have stalled, or if
    /// no more connections can wait.
    ///
    /// A handshake is not aborted only for being old. When a thousand nodes call at once, honest
    /// handshakes are slow because this thread is busy, and aborting them only makes more work. So
    /// a stall is counted in pauses, each of which lasts until every handshake that can go on has
    /// had its turn.
    fn make_room(&mut self) -> bool {
        self.handshakes.retain(|(_, task)| !task.is_finished());
        if self.handshakes.len() < MAX_HANDSHAKES {
            return true;
        }
        let (started, oldest) = &self.handshakes[0];
        let is_stalled = self.pauses_since_success.load(Relaxed) >= STALL_PAUSES
            && started.elapsed() >= STALL_PAUSES * PAUSE;
        let must_go = is_stalled || self.ready.len() > self.most_waiting;
        if must_go {
            oldest.abort();
            self.handshakes.pop_front();
        }
        must_go
    }
}

/// Waits until the kernel holds the caller's first TLS record, and fails unless that has a whole
/// greeting. With anything less, a handshake would keep its place while it waited for the rest.
/// Nothing is read.
async fn await_greeting(stream: &TcpStream) -> io::Result<()> {
    let peek = || {
        let mut bytes = [0_u8; MAX_GREETING_BYTES];
        let (into, room) = (bytes.as_mut_ptr().cast(), bytes.len());
        // SAFETY: the descriptor is open, and `into` points to `room` bytes.
        let count = unsafe { libc::recv(stream.as_raw_fd(), into, room, libc::MSG_PEEK) };
        let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
        check_greeting(&bytes[..count])
    };
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        match stream.try_io(Interest::READABLE, peek) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            peeked => return peeked,
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// Fails with `WouldBlock` if the first record is not all there yet, and with `InvalidData` if it
/// cannot hold a whole greeting.
fn check_greeting(bytes: &[u8]) -> io::Result<()> {
    const HANDSHAKE_RECORD: u8 = 22;
    const CLIENT_HELLO: u8 = 1;
    const HEADER_BYTES: usize = 5;
    let length = |high, low| usize::from(u16::from_be_bytes([high, low]));
    let record = match *bytes {
        [HANDSHAKE_RECORD, _, _, high, low, ref rest @ ..] => {
            if HEADER_BYTES + length(high, low) > MAX_GREETING_BYTES {
                return Err(io::ErrorKind::InvalidData.into());
            }
            rest.get(..length(high, low))
        }
        [HANDSHAKE_RECORD, ..] => None,
        _ => return Err(io::ErrorKind::InvalidData.into()),
    };
    match *record.ok_or(io::ErrorKind::WouldBlock)? {
        [CLIENT_HELLO, 0, high, low, ref body @ ..] if body.len() == length(high, low) => Ok(()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Returns how many files and sockets this process may have open.
fn descriptor_limit() -> usize {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
    // SAFETY: the pointer is to a `rlimit`.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) };
    usize::try_from(limit.rlim_cur).unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;

    async fn may_begin_a_handshake(bytes: &[u8]) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        caller.write_all(bytes).await.unwrap();
        await_greeting(&listener.accept().await.unwrap().0).await.is_ok()
    }

    #[tokio::test]
    async fn only_a_whole_greeting_begins_a_handshake() {
        let too_long = [&[22, 3, 1, 64, 0][..], &[1; 3000]].concat();
        let parts: [&[u8]; 5] = [
            &[22, 3, 1, 0, 1, 1],
            &[22, 3, 1, 0, 5, 1, 0, 0, 200, 3],
            &[22, 3, 1, 0, 0],
            &[23],
            &too_long,
        ];
        for part in parts {
            assert!(!may_begin_a_handshake(part).await, "{part:?}");
        }
        let whole = [&[22, 3, 1, 12, 4, 1, 0, 12, 0][..], &[3; 12 << 8]].concat();
        assert!(may_begin_a_handshake(&whole).await);
        for count in 1..whole.len() {
            let error = check_greeting(&whole[..count]).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        }
    }
}
