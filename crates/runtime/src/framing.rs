//! Sends and receives messages and bulk bytes on a byte stream.
//!
//! A message is sent as a frame: its length, its CRC-32, and its encoding by `postcard`. Bulk bytes
//! follow the message that announces them, in pieces that each end with a CRC-32. They are read
//! straight into memory that the receiver has set aside. Each piece must move within the
//! connection's timeout, so no wait here is unbounded.
//!
//! A caller's first message is a handshake that gives its protocol version. It travels with the
//! first request, so it costs no round trip. The frame, the handshake and the encoding of a reply
//! that is a `BadInput` error must never change: they are how two versions refuse each other.

use std::{io::IoSlice, sync::Arc, time::Duration};

use rotamax_base::{Error, ErrorKind, FormatVersion, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::Runtime;

/// The limit on the encoded size of one message.
pub const MAX_FRAME_BYTES: usize = 8 << 20;
/// The size of a piece of bulk bytes. Both ends must cut the bytes at the same places.
pub const PIECE_BYTES: usize = 128 << 10;
const CHECKSUM_BYTES: usize = 4;
/// The most bytes that are given to a stream in one write.
pub const WRITE_BYTES: usize = PIECE_BYTES + CHECKSUM_BYTES;

/// The least that a client and a node must move between them within a timeout. A client's link may be
/// slow, and this is the most that TLS holds back before it hands any bytes over.
pub const STEP_BYTES: usize = 16 << 10;

/// The handshake is these bytes and then the version. Every version ignores bytes after that which it
/// does not know.
const HANDSHAKE_MAGIC: [u8; 7] = *b"rotamax";
/// This byte follows the version if the caller's link may be slow.
const SLOW_LINK: u8 = 1;
const MAX_HANDSHAKE_BYTES: usize = 64;
/// The protocol version that is assumed for a caller that sends no handshake.
const UNNUMBERED_VERSION: u32 = 1;
/// The longest that a caller waits for a reply while the peer keeps saying that it is still
/// working. There must be a limit, because a peer that is alive may still be stuck.
pub const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// Anything that can be both read and written asynchronously, such as a socket.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
/// A two-way byte stream to a peer, which may be TCP, TLS or simulated.
pub type Stream = Box<dyn Duplex>;

#[derive(Serialize, Deserialize)]
enum Reply<T> {
    /// The peer is still working. This lets the caller tell a busy peer from a dead one.
    Wait,
    Done(Result<T>),
}

#[derive(Clone)]
struct Timeout {
    runtime: Arc<dyn Runtime>,
    limit: Duration,
}

impl Timeout {
    /// Runs one I/O operation, and fails if it takes longer than the limit.
    async fn allow<T>(&self, io: impl Future<Output = std::io::Result<T>>) -> Result<T> {
        let explain = |error: std::io::Error| match error.kind() {
            std::io::ErrorKind::UnexpectedEof => Error::unavailable("the connection was closed"),
            _ => Error::unavailable(error),
        };
        self.runtime.within(self.limit, async { io.await.map_err(explain) }).await
    }
}

/// The writing half of a [`Connection`]. After an I/O error the connection must be dropped.
pub struct Sender {
    stream: WriteHalf<Stream>,
    /// Holds the handshake until it is sent with the first message.
    unsent: Vec<u8>,
    timeout: Timeout,
}

impl Sender {
    /// Changes how long one piece may take to send.
    pub(crate) fn set_timeout(&mut self, limit: Duration) {
        self.timeout.limit = limit;
    }

    /// Sends one message.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<()> {
        self.send_all(std::slice::from_ref(message)).await
    }

    /// Sends several messages in as few writes as their size allows, because a write costs far more
    /// than encoding a short message does.
    pub async fn send_all<T: Serialize>(&mut self, messages: &[T]) -> Result<()> {
        let mut frames = std::mem::take(&mut self.unsent);
        for (index, message) in messages.iter().enumerate() {
            frames = append_frame(frames, message)?;
            if frames.len() >= PIECE_BYTES || index + 1 == messages.len() {
                for piece in frames.chunks(PIECE_BYTES) {
                    self.timeout.allow(self.stream.write_all(piece)).await?;
                }
                frames.clear();
            }
        }
        self.timeout.allow(self.stream.flush()).await
    }

    /// Sends bulk bytes. An earlier message must have told the peer how many to expect.
    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.send_byte_strings(&[bytes]).await
    }

    /// Sends what [`Self::send_bytes`] would for each of `strings`. Short pieces and all checksums
    /// share their writes, because each write is a system call and may wake the receiver.
    pub async fn send_byte_strings(&mut self, strings: &[&[u8]]) -> Result<()> {
        let pieces = Vec::from_iter(strings.iter().flat_map(|bytes| bytes.chunks(PIECE_BYTES)));
        let mut unsent = &pieces[..];
        while !unsent.is_empty() {
            let mut bytes = 0;
            let fitting = unsent.iter().take_while(|piece| {
                bytes += piece.len() + CHECKSUM_BYTES;
                bytes <= WRITE_BYTES
            });
            let (some, later) = unsent.split_at(fitting.count());
            self.timeout.allow(write_pieces(&mut self.stream, some)).await?;
            unsent = later;
        }
        self.timeout.allow(self.stream.flush()).await
    }
}

/// Writes each piece and its checksum.
async fn write_pieces(stream: &mut WriteHalf<Stream>, pieces: &[&[u8]]) -> std::io::Result<()> {
    let checksums = Vec::from_iter(pieces.iter().map(|piece| crc32fast::hash(piece).to_le_bytes()));
    let parts = pieces.iter().zip(&checksums).flat_map(|(piece, checksum)| [piece, &checksum[..]]);
    let mut unwritten = &mut Vec::from_iter(parts.map(IoSlice::new))[..];
    while !unwritten.is_empty() {
        match stream.write_vectored(unwritten).await? {
            0 => return Err(std::io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut unwritten, written),
        }
    }
    Ok(())
}

/// Fails if the message is too long to send. Call it where that must not end the connection.
pub fn check_message_size(message: &impl Serialize) -> Result<()> {
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    check_length(size.map_err(Error::bad_input)?)
}

fn check_length(bytes: usize) -> Result<()> {
    match bytes {
        ..=MAX_FRAME_BYTES => Ok(()),
        _ => Err(Error::bad_input(format!(
            "a message of {bytes} bytes is too big; the limit is {MAX_FRAME_BYTES}"
        ))),
    }
}

fn append_frame(mut frames: Vec<u8>, message: &impl Serialize) -> Result<Vec<u8>> {
    let start = frames.len();
    frames.extend([0; 8]);
    let mut frames = postcard::to_extend(message, frames).map_err(Error::bad_input)?;
    let (header, body) = frames[start..].split_at_mut(8);
    check_length(body.len())?;
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    Ok(frames)
}

/// A message of which only the start has been read, so that the receiver can decide whether it has
/// memory for the rest. Give it back to the [`Receiver`] to receive or to skip that.
#[must_use = "the rest of the message is still in the stream"]
pub struct Frame {
    bytes: usize,
    checksum: u32,
    first_byte: Option<u8>,
}

impl Frame {
    /// Returns the length of the encoded message.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the first byte, which for an enum says which variant it is.
    pub fn first_byte(&self) -> Option<u8> {
        self.first_byte
    }
}

/// The reading half of a [`Connection`]. After an error the connection must be dropped.
pub struct Receiver {
    stream: ReadHalf<Stream>,
    timeout: Timeout,
    /// How much of a message must arrive within the timeout.
    step_bytes: usize,
    /// Is called each time that a step of a message has arrived, and more is to come.
    on_step: Option<OnStep>,
}

/// See [`Dialer::call_with_progress`](crate::Dialer::call_with_progress).
pub(crate) type OnStep = Arc<dyn Fn() + Send + Sync>;

impl Receiver {
    pub(crate) fn set_on_step(&mut self, on_step: Option<OnStep>) {
        self.on_step = on_step;
    }

    /// Receives the next message, which must begin within the connection's timeout.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.receive_within(self.timeout.limit).await
    }

    /// Like [`Self::receive`], but waits up to `failure_timeout` for the message to begin.
    pub async fn receive_within<T: DeserializeOwned>(
        &mut self,
        failure_timeout: Duration,
    ) -> Result<T> {
        let frame = self.receive_header(failure_timeout).await?;
        self.receive_rest(frame).await
    }

    /// Waits up to `failure_timeout` for a message to begin, and reads only its start.
    pub async fn receive_start(&mut self, failure_timeout: Duration) -> Result<Frame> {
        let mut frame = self.receive_header(failure_timeout).await?;
        if frame.bytes > 0 {
            frame.first_byte = Some(self.timeout.allow(self.stream.read_u8()).await?);
        }
        Ok(frame)
    }

    async fn receive_header(&mut self, failure_timeout: Duration) -> Result<Frame> {
        let first = Timeout { limit: failure_timeout, ..self.timeout.clone() };
        let mut header = [[0; 4]; 2];
        first.allow(self.stream.read_exact(header.as_flattened_mut())).await?;
        let [length, checksum] = header.map(u32::from_le_bytes);
        let length = length as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Error::damaged(format!(
                "a frame claims to have {length} bytes, but the limit is {MAX_FRAME_BYTES}"
            )));
        }
        Ok(Frame { bytes: length, checksum, first_byte: None })
    }

    /// Receives and decodes the rest of a message.
    pub async fn receive_rest<T: DeserializeOwned>(&mut self, frame: Frame) -> Result<T> {
        let body = self.receive_body(frame).await?;
        postcard::from_bytes(&body).map_err(|error| Error::damaged(error).at("a frame"))
    }

    /// Receives the rest of a message, and returns all of it undecoded.
    pub async fn receive_body(&mut self, frame: Frame) -> Result<Vec<u8>> {
        // The buffer grows as bytes arrive, so that a false length takes no memory.
        let mut body = Vec::from_iter(frame.first_byte);
        while body.len() < frame.bytes {
            let filled = body.len();
            body.resize(frame.bytes.min(filled + self.step_bytes), 0);
            self.timeout.allow(self.stream.read_exact(&mut body[filled..])).await?;
            if let Some(on_step) = self.on_step.as_ref().filter(|_| body.len() < frame.bytes) {
                on_step();
            }
        }
        verify(&body, frame.checksum)?;
        Ok(body)
    }

    /// Reads the rest of a message without keeping it.
    pub async fn skip_rest(&mut self, frame: Frame) -> Result<()> {
        let mut left = frame.bytes - usize::from(frame.first_byte.is_some());
        let mut scrap = vec![0; left.min(4096)];
        while left > 0 {
            let count = left.min(scrap.len());
            left -= self.timeout.allow(self.stream.read_exact(&mut scrap[..count])).await?;
        }
        Ok(())
    }

    /// See [`Connection::await_reply`].
    pub(crate) async fn await_reply<T: DeserializeOwned>(&mut self) -> Result<Result<T>> {
        let runtime = self.timeout.runtime.clone();
        let deadline = runtime.now() + LONGEST_WAIT;
        loop {
            if let Reply::Done(result) = self.receive().await? {
                return Ok(result);
            }
            if runtime.now() > deadline {
                return Err(Error::unavailable(format!(
                    "the peer is alive, but has not replied in {LONGEST_WAIT:?}"
                )));
            }
        }
    }

    /// Fills `into` with bulk bytes that the peer sent by [`Sender::send_bytes`].
    pub async fn receive_bytes(&mut self, into: &mut [u8]) -> Result<()> {
        for piece in into.chunks_mut(PIECE_BYTES) {
            let read = async {
                self.stream.read_exact(piece).await?;
                self.stream.read_u32_le().await
            };
            let checksum = self.timeout.allow(read).await?;
            verify(piece, checksum)?;
        }
        Ok(())
    }

    /// Like [`Self::receive_bytes`], for a link that may be slow. Only [`STEP_BYTES`] must arrive
    /// within the timeout, and `moved` is called each time that they have.
    pub async fn receive_in_steps(&mut self, into: &mut [u8], moved: impl Fn()) -> Result<()> {
        for piece in into.chunks_mut(PIECE_BYTES) {
            for step in piece.chunks_mut(STEP_BYTES) {
                self.receive_step(step).await?;
                moved();
            }
            self.end_piece(piece).await?;
        }
        Ok(())
    }

    pub(crate) async fn receive_step(&mut self, step: &mut [u8]) -> Result<()> {
        self.timeout.allow(self.stream.read_exact(step)).await.map(drop)
    }

    /// Receives the checksum of a piece whose steps have all arrived.
    pub(crate) async fn end_piece(&mut self, piece: &[u8]) -> Result<()> {
        verify(piece, self.timeout.allow(self.stream.read_u32_le()).await?)
    }
}

fn verify(bytes: &[u8], checksum: u32) -> Result<()> {
    if crc32fast::hash(bytes) == checksum {
        Ok(())
    } else {
        Err(Error::damaged("bytes were changed on the wire"))
    }
}

/// A stream that carries checked messages, with a timeout on every read and write. Its two halves
/// can be moved to different tasks.
pub struct Connection {
    /// Sends messages to the peer.
    pub sender: Sender,
    /// Receives messages from the peer.
    pub receiver: Receiver,
}

impl Connection {
    /// Wraps `stream`. A read or a write fails if one piece of it takes longer than `timeout`.
    pub fn new(stream: Stream, runtime: Arc<dyn Runtime>, timeout: Duration) -> Self {
        let timeout = Timeout { runtime, limit: timeout };
        let (read, write) = tokio::io::split(stream);
        Self {
            sender: Sender { stream: write, unsent: Vec::new(), timeout: timeout.clone() },
            receiver: Receiver { stream: read, timeout, step_bytes: PIECE_BYTES, on_step: None },
        }
    }

    /// Adapts a connection between a client and a node to a link that may be slow. Only
    /// [`STEP_BYTES`] of a message must then arrive within the timeout, and a whole piece may take as
    /// long to send as its steps would.
    pub fn allow_slow_link(&mut self) {
        self.receiver.step_bytes = STEP_BYTES;
        self.sender.timeout.limit = self.receiver.timeout.limit * (PIECE_BYTES / STEP_BYTES) as u32;
    }

    pub(crate) fn now(&self) -> Duration {
        self.receiver.timeout.runtime.now()
    }

    /// Changes the timeout that [`Self::new`] was given.
    pub(crate) fn set_timeout(&mut self, timeout: Duration) {
        (self.sender.timeout.limit, self.receiver.timeout.limit) = (timeout, timeout);
    }

    /// Does the caller's side of the handshake. Call it before sending anything.
    pub fn offer_version(&mut self, protocol: FormatVersion) {
        let frame = append_frame(Vec::new(), &(HANDSHAKE_MAGIC, protocol.number()));
        self.sender.unsent = frame.expect("a handshake is small");
    }

    /// Like [`Self::offer_version`], and also says that the caller's link may be slow. Without TLS,
    /// nothing else tells a node that the caller is a client.
    pub(crate) fn offer_version_over_slow_link(&mut self, protocol: FormatVersion) {
        let frame = append_frame(Vec::new(), &(HANDSHAKE_MAGIC, protocol.number(), SLOW_LINK));
        self.sender.unsent = frame.expect("a handshake is small");
    }

    /// Does the server's side of the handshake, and waits up to `failure_timeout` for the caller to
    /// begin. A caller with another version is told both versions, in the reply to its first
    /// request. Returns whether the caller says that its link may be slow.
    pub async fn accept_version(
        &mut self,
        protocol: FormatVersion,
        failure_timeout: Duration,
    ) -> Result<bool> {
        let frame = self.receiver.receive_header(failure_timeout).await?;
        let body = match frame.bytes {
            ..=MAX_HANDSHAKE_BYTES => self.receiver.receive_body(frame).await?,
            _ => self.receiver.skip_rest(frame).await.map(|()| Vec::new())?,
        };
        let (version, may_be_slow) = match postcard::take_from_bytes(&body) {
            Ok(((HANDSHAKE_MAGIC, version), rest)) => (version, rest.first() == Some(&SLOW_LINK)),
            _ => (UNNUMBERED_VERSION, false),
        };
        let Err(refusal) = protocol.check(version) else { return Ok(may_be_slow) };
        self.reply::<()>(Err(refusal.clone().at("the node refuses this program"))).await?;
        // Closing a socket that has unread bytes resets it, and the caller could lose the refusal.
        if let Ok(request) = self.receiver.receive_header(self.receiver.timeout.limit).await {
            let _ = self.receiver.skip_rest(request).await;
        }
        Err(refusal)
    }

    /// Sends the reply to a request. If the reply is too big, the peer gets an error that says so,
    /// because closing the connection would only make it ask again.
    pub async fn reply<T: Serialize>(&mut self, result: Result<T>) -> Result<()> {
        match self.sender.send(&Reply::Done(result)).await {
            Err(unsent) if unsent.kind == ErrorKind::BadInput => {
                self.sender.send(&Reply::<()>::Done(Err(unsent.at("the answer")))).await
            }
            sent => sent,
        }
    }

    /// Runs `work` while telling the peer to go on waiting for its reply.
    pub async fn keep_waiting<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let Timeout { runtime, limit } = self.receiver.timeout.clone();
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                value = &mut work => return Ok(value),
                () = async { runtime.sleep((limit / 5).min(Duration::from_millis(500))).await } => {
                    self.sender.send(&Reply::<()>::Wait).await?;
                }
            }
        }
    }

    /// Waits for what the peer sends by [`Self::reply`]. The outer error means that the connection
    /// failed, and the inner one is an error that the peer replied with.
    pub async fn await_reply<T: DeserializeOwned>(&mut self) -> Result<Result<T>> {
        self.receiver.await_reply().await
    }
}
