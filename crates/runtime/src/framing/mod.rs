//! Sends and receives messages and bulk bytes on a byte stream.
//!
//! A message is sent as a frame: its length, its CRC-32, and its encoding by `postcard`. Bulk bytes
//! follow the message that announces them, in pieces that each end with a CRC-32. They are read
//! straight into memory that the receiver has set aside. Each piece must move within the
//! connection's timeout, so no wait here is unbounded.
//!
//! `handshake` opens a connection, and `replies` answers a request on it.

mod handshake;
mod replies;

use std::{io::IoSlice, sync::Arc, time::Duration};

use rotamax_base::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

pub use self::{
    handshake::Handshake,
    replies::{LONGEST_WAIT, SHORT_REPLY_BYTES},
};
use crate::Runtime;

/// The limit on the encoded size of one message.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// The size of a piece of bulk bytes. Both ends must cut the bytes at the same places.
pub const PIECE_BYTES: usize = 128 << 10;
const CHECKSUM_BYTES: usize = 4;
/// The most bytes that are given to a stream in one write.
pub const WRITE_BYTES: usize = QUEUED_BYTES + PIECE_BYTES + CHECKSUM_BYTES;
/// The room in a write for the short messages that go before its bulk bytes.
const QUEUED_BYTES: usize = 1024;

/// The least that a client and a node must move between them within a timeout. A client's link may be
/// slow, and this is the most that TLS holds back before it hands any bytes over.
pub const STEP_BYTES: usize = 16 << 10;
/// The progress of a slow transfer is reported at most this often.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Anything that can be both read and written asynchronously, such as a socket.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
/// A two-way byte stream to a peer, which may be TCP, TLS or simulated.
pub type Stream = Box<dyn Duplex>;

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
    /// Holds the handshake, or some short replies, until they are sent with the next write.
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

    /// Sends a message, and then the byte strings that it announces, if there are any.
    pub(crate) async fn send_with_bytes<T: Serialize>(
        &mut self,
        message: &T,
        strings: &[&[u8]],
    ) -> Result<()> {
        if strings.iter().all(|it| it.is_empty()) {
            return self.send(message).await;
        }
        self.unsent = append_frame(std::mem::take(&mut self.unsent), message)?;
        self.send_byte_strings(strings).await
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
                bytes <= WRITE_BYTES - QUEUED_BYTES
            });
            let (some, later) = unsent.split_at(fitting.count());
            let queued = std::mem::take(&mut self.unsent);
            self.timeout.allow(write_pieces(&mut self.stream, &queued, some)).await?;
            unsent = later;
        }
        self.timeout.allow(self.stream.flush()).await
    }
}

/// Writes some frames, and then each piece and its checksum.
async fn write_pieces(
    stream: &mut WriteHalf<Stream>,
    frames: &[u8],
    pieces: &[&[u8]],
) -> std::io::Result<()> {
    let checksums = Vec::from_iter(pieces.iter().map(|piece| crc32fast::hash(piece).to_le_bytes()));
    let parts = pieces.iter().zip(&checksums).flat_map(|(piece, checksum)| [piece, &checksum[..]]);
    let mut unwritten =
        &mut Vec::from_iter([frames].into_iter().chain(parts).map(IoSlice::new))[..];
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
    check_length(encoded_bytes(message)?)
}

/// The length that a message has when it is sent.
pub fn encoded_bytes(message: &impl Serialize) -> Result<usize> {
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    size.map_err(Error::bad_input)
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body).map_err(|_| undecodable())
}

/// Returns the error for a message that has passed its checksum, and yet cannot be decoded.
pub fn undecodable() -> Error {
    Error::damaged(
        "a message arrived intact but cannot be decoded, so its sender is probably of another build. \
         Install the same build on every node and client",
    )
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
}

impl Receiver {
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
        decode(&self.receive_body(frame).await?)
    }

    /// Receives the rest of a message, and returns all of it undecoded.
    pub async fn receive_body(&mut self, frame: Frame) -> Result<Vec<u8>> {
        self.watch_body(frame, || ()).await
    }

    /// Like [`Self::receive_body`], and calls `moved` after a step, at most every [`PROGRESS_INTERVAL`].
    async fn watch_body(&mut self, frame: Frame, moved: impl Fn()) -> Result<Vec<u8>> {
        // The buffer grows as bytes arrive, so that a false length takes no memory.
        let mut body = Vec::from_iter(frame.first_byte);
        let mut reported_at = self.timeout.runtime.now();
        while body.len() < frame.bytes {
            let filled = body.len();
            body.resize(frame.bytes.min(filled + self.step_bytes), 0);
            self.timeout.allow(self.stream.read_exact(&mut body[filled..])).await?;
            let now = self.timeout.runtime.now();
            if body.len() < frame.bytes && now >= reported_at + PROGRESS_INTERVAL {
                reported_at = now;
                moved();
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
            receiver: Receiver { stream: read, timeout, step_bytes: PIECE_BYTES },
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
}
