//! The layer under TLS: a TCP stream that counts its bytes, obeys the rate limit and reads ahead.

use std::{
    io::{self, IoSlice},
    os::fd::AsRawFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep_until},
};

use crate::Link;

/// How much is read at once. rustls asks for 4 KiB at a time, which would take 1,500 system calls
/// for one large class block.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// The most that a peer may send before it is authenticated, which bounds what an attacker can make
/// rustls buffer. An honest handshake takes under 3 KiB.
const HANDSHAKE_BYTES: usize = 8 << 10;

/// The longest burst on a link that may be slow. Linux joins writes into bursts of 64 KiB, and a queue
/// that is shorter than that drops each of them whole. A queue of 0.1 s at 1 Mbit/s has 12 KiB.
const BURST_BYTES: usize = 8 << 10;

/// The wait for a socket's next turn in one direction of the [`Link`].
#[derive(Default)]
struct ThrottleWait(Option<Pin<Box<Sleep>>>);

impl ThrottleWait {
    fn until(turn: Option<Instant>) -> Self {
        Self(turn.map(|turn| Box::pin(sleep_until(turn))))
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(sleep) = &mut self.0 {
            ready!(sleep.as_mut().poll(cx));
            self.0 = None;
        }
        Poll::Ready(())
    }
}

pub(crate) struct Socket {
    stream: TcpStream,
    link: Arc<Link>,
    reading: ThrottleWait,
    writing: ThrottleWait,
    /// Bytes that were read ahead. The buffer is allocated only while bytes are arriving, so that a
    /// leader's thousand quiet sockets take little memory.
    ahead: Vec<u8>,
    consumed: usize,
    read_ahead_bytes: usize,
    /// Whether the way to the peer may be slow, so that no burst may be long.
    may_be_slow: bool,
    /// How many more bytes the peer may send before it is authenticated, or `None` once it is.
    allowance: Option<usize>,
}

impl Socket {
    pub fn new(stream: TcpStream, link: Arc<Link>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        retransmit_sooner(&stream);
        Ok(Self {
            stream,
            may_be_slow: link.may_be_slow,
            link,
            reading: ThrottleWait::default(),
            writing: ThrottleWait::default(),
            ahead: Vec::new(),
            consumed: 0,
            read_ahead_bytes: READ_AHEAD_BYTES,
            allowance: Some(HANDSHAKE_BYTES),
        })
    }

    /// Lifts the limit on what the peer may send, because it has been authenticated.
    pub fn trust(&mut self) {
        self.allowance = None;
    }

    /// Lowers how much is read at once.
    pub fn limit_read_ahead(&mut self, bytes: usize) {
        self.read_ahead_bytes = bytes;
    }

    /// Sends only short bursts from now on, because the peer's own link may be slow.
    pub fn limit_bursts(&mut self) {
        self.may_be_slow = true;
    }

    pub fn trusted(mut self) -> Self {
        self.trust();
        self
    }

    /// Reads more bytes into `ahead`, which stays empty only at the end of the stream.
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // This is not an error, because TLS may be reading past a finished handshake into the first
        // request. If the handshake is not finished, its time limit ends it.
        if self.allowance == Some(0) {
            return Poll::Pending;
        }
        ready!(self.reading.poll(cx));
        ready!(self.stream.poll_read_ready(cx))?;
        let most = self.allowance.map_or(self.read_ahead_bytes, |left| left.min(2048));
        let mut ahead = Vec::with_capacity(most.min(self.link.incoming.quantum_bytes()));
        let read = tokio::io::AsyncReadExt::read_buf(&mut self.stream, &mut ahead);
        let bytes = ready!(std::pin::pin!(read).poll(cx))?;
        // The reader may leave a short message's tail here for a long time.
        if bytes < READ_AHEAD_BYTES / 4 {
            ahead.shrink_to_fit();
        }
        (self.ahead, self.consumed) = (ahead, 0);
        self.allowance = self.allowance.map(|left| left.saturating_sub(bytes));
        self.reading = ThrottleWait::until(self.link.incoming.pay(bytes));
        Poll::Ready(Ok(()))
    }
}

/// When many nodes send to one at once, packets are lost, and Linux waits at least 200 ms before it
/// sends the last of a message again. A whole epoch would wait with it. Kernels before 6.15 lack
/// this option, and keep their default.
fn retransmit_sooner(stream: &TcpStream) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    const LEAST_TIMEOUT_MICROSECONDS: libc::c_int = 20_000;
    let value = std::ptr::from_ref(&LEAST_TIMEOUT_MICROSECONDS).cast();
    let bytes = size_of::<libc::c_int>() as libc::socklen_t;
    // SAFETY: the descriptor is open, and `value` points to so many bytes.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, bytes)
    };
}

/// Writes bytes that the kernel will not join with later ones.
fn poll_send_burst(
    stream: &TcpStream,
    cx: &mut Context<'_>,
    slices: &[IoSlice<'_>],
) -> Poll<io::Result<usize>> {
    let send = || {
        // SAFETY: zeros are a valid `msghdr`, and an `IoSlice` has the layout of an `iovec`. The
        // descriptor is open, and the call only reads the slices.
        let sent = unsafe {
            let mut message = std::mem::zeroed::<libc::msghdr>();
            message.msg_iov = slices.as_ptr().cast_mut().cast();
            message.msg_iovlen = slices.len() as _;
            libc::sendmsg(stream.as_raw_fd(), &message, libc::MSG_EOR | libc::MSG_NOSIGNAL)
        };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    };
    loop {
        ready!(stream.poll_write_ready(cx))?;
        match stream.try_io(Interest::WRITABLE, send) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            ready!(self.poll_fill(cx))?;
        }
        let unread = &self.ahead[self.consumed..];
        let bytes = unread.len().min(into.remaining());
        into.put_slice(&unread[..bytes]);
        self.consumed += bytes;
        if self.consumed == self.ahead.len() {
            self.ahead = Vec::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.writing.poll(cx));
        let quantum = self.link.outgoing.quantum_bytes();
        let mut room = if self.may_be_slow { quantum.min(BURST_BYTES) } else { quantum };
        let mut turn = [IoSlice::new(&[]); 16];
        for (taken, slice) in turn.iter_mut().zip(slices) {
            *taken = IoSlice::new(&slice[..slice.len().min(room)]);
            room -= taken.len();
        }
        let bytes = ready!(match self.may_be_slow {
            true => poll_send_burst(&self.stream, cx, &turn),
            false => Pin::new(&mut self.stream).poll_write_vectored(cx, &turn),
        })?;
        self.writing = ThrottleWait::until(self.link.outgoing.pay(bytes));
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
