//! Sends and receives messages and bulk bytes on a byte stream.
//!
//! A message is sent as a frame: its length, its CRC-32, and its encoding by `postcard`. Bulk bytes
//! follow the message that announces them, in pieces that each end with a CRC-32. They are read
//! straight into memory that the receiver has set aside. Each piece must move within the
//! connection's timeout, so no wait here is unbounded.
//!
//! A reply to a client's request may be sent in parts, each of which the caller confirms, so that the
//! sender decides who uses its link. See [`Connection::reply_in_turns`].
//!
//! A caller's first message is a handshake that gives its protocol version. It travels with the
//! first request, so it costs no round trip. The frame, the handshake and the encoding of a reply
//! that is a `BadInput` error must never change: they are how two versions refuse each other.

use std::{io::IoSlice, sync::Arc, time::Duration};

use futures::future::{Either, select};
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
pub const WRITE_BYTES: usize = QUEUED_BYTES + PIECE_BYTES + CHECKSUM_BYTES;
/// The room in a write for the short messages that go before its bulk bytes.
const QUEUED_BYTES: usize = 1024;

/// The least that a client and a node must move between them within a timeout. A client's link may be
/// slow, and this is the most that TLS holds back before it hands any bytes over.
pub const STEP_BYTES: usize = 16 << 10;
/// The progress of a slow transfer is reported at most this often.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The handshake is these bytes, the protocol's version, and an optional byte for the link. Every
/// release ignores the bytes after the version that it does not know.
const HANDSHAKE_MAGIC: [u8; 7] = *b"rotamax";
/// This byte follows the version if the caller's link may be slow.
const SLOW_LINK: u8 = 1;
const MAX_HANDSHAKE_BYTES: usize = 64;
/// The protocol version that is assumed for a caller that sends no handshake.
const UNNUMBERED_VERSION: u32 = 1;
/// The number that release 0.3.0 sends for its version, which is 3.
const VERSION_3_AS_SENT: u32 = 2003;
/// The longest that a caller waits for a reply while the peer keeps saying that it is still
/// working. There must be a limit, because a peer that is alive may still be stuck.
pub const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// A reply of at most this length is soon sent even on a slow link. A longer one has parts of at least this.
pub const SHORT_REPLY_BYTES: usize = 4 << 10;
const LONGEST_PART_BYTES: usize = 64 << 10;
/// Parts grow until each keeps the link busy for about this long, or for a round trip if that is longer.
const PART_TIME: Duration = Duration::from_millis(50);
/// A round trip of at most this time shows that the link is not crowded.
const QUICK_ROUND_TRIP: Duration = Duration::from_millis(2);
/// The longest that one reply keeps its turn on the link, once it has begun to use it.
const TURN_TIME: Duration = Duration::from_millis(200);

/// Anything that can be both read and written asynchronously, such as a socket.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
/// A two-way byte stream to a peer, which may be TCP, TLS or simulated.
pub type Stream = Box<dyn Duplex>;

/// What a caller's handshake says, besides its version.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    /// Whether the caller says that its link may be slow.
    pub may_be_slow: bool,
}

#[derive(Serialize, Deserialize)]
enum Reply<T> {
    /// The peer is still working. This lets the caller tell a busy peer from a dead one.
    Wait,
    Done(Result<T>),
    /// The reply has been made, and is long or waits for its turn. Asking again, here or elsewhere, would not bring it sooner.
    Coming,
    /// Some of the encoding of a [`Reply::Done`]. The caller confirms it with an empty message.
    Part {
        bytes: Vec<u8>,
        is_last: bool,
    },
}

impl<T> Reply<T> {
    fn into_result(self) -> Result<Result<T>> {
        match self {
            Self::Done(result) => Ok(result),
            _ => Err(Error::damaged("a piece of a reply came in place of a whole one")),
        }
    }
}

/// What is still to be sent of a long reply, and how much of it should go at once.
struct Parts<'a> {
    unsent: &'a [u8],
    next_bytes: usize,
    /// The least time that a part has taken. It is mostly the round trip, which no size would shorten.
    quickest: Duration,
}

impl Parts<'_> {
    fn next(&mut self) -> Reply<()> {
        let (bytes, later) = self.unsent.split_at(self.next_bytes.min(self.unsent.len()));
        self.unsent = later;
        Reply::Part { bytes: bytes.to_vec(), is_last: later.is_empty() }
    }

    /// Learns from the time between the sending of a part and its confirmation.
    fn note_time(&mut self, time: Duration) {
        self.quickest = self.quickest.min(time);
        let wanted = self.quickest.clamp(PART_TIME, TURN_TIME);
        if time < self.quickest + wanted / 2 {
            self.next_bytes = (self.next_bytes * 2).min(LONGEST_PART_BYTES);
        } else if time > self.quickest + wanted {
            self.next_bytes = (self.next_bytes / 2).max(SHORT_REPLY_BYTES);
        }
    }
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
    /// Holds the handshake, or some short replies, until they are sent with the next write.
    unsent: Vec<u8>,
    timeout: Timeout,
}

impl Sender {
    /// Changes how long one piece may take to send.
    pub(crate) fn set_timeout(&mut self, limit: Duration) {
        self.timeout.limit = limit;
    }

    /// Has a short reply sent with the next write.
    pub(crate) fn queue_reply<T: Serialize>(&mut self, reply: T) -> Result<()> {
        self.unsent = append_frame(std::mem::take(&mut self.unsent), &Reply::Done(Ok(reply)))?;
        Ok(())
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

fn encoded_bytes(message: &impl Serialize) -> Result<usize> {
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

    /// Like [`Connection::await_reply`], for a reply that is never sent in parts. `moved` is called now
    /// and then if it arrives slowly.
    pub(crate) async fn await_reply<T: DeserializeOwned>(
        &mut self,
        moved: impl Fn(),
    ) -> Result<Result<T>> {
        self.skip_waits(moved).await?.into_result()
    }

    /// Returns the first message that says more than that the caller should wait.
    async fn skip_waits<T: DeserializeOwned>(&mut self, moved: impl Fn()) -> Result<Reply<T>> {
        let runtime = self.timeout.runtime.clone();
        let deadline = runtime.now() + LONGEST_WAIT;
        loop {
            let frame = self.receive_header(self.timeout.limit).await?;
            match decode(&self.watch_body(frame, &moved).await?)? {
                Reply::Wait => {}
                reply => return Ok(reply),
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

    /// Does the caller's side of the handshake. Call it before sending anything.
    pub fn offer_version(&mut self, protocol: FormatVersion) {
        self.offer(protocol, 0);
    }

    /// Like [`Self::offer_version`], and also says that the caller's link may be slow. Without TLS,
    /// nothing else tells a node that the caller is a client.
    pub(crate) fn offer_version_over_slow_link(&mut self, protocol: FormatVersion) {
        self.offer(protocol, SLOW_LINK);
    }

    fn offer(&mut self, protocol: FormatVersion, link: u8) {
        let handshake = (HANDSHAKE_MAGIC, protocol.number(), link);
        self.sender.unsent = append_frame(Vec::new(), &handshake).expect("a handshake is small");
    }

    /// Does the server's side of the handshake, and waits up to `failure_timeout` for the caller to
    /// begin. A caller with another version is told both versions, in the reply to its first
    /// request.
    pub async fn accept_version(
        &mut self,
        protocol: FormatVersion,
        failure_timeout: Duration,
    ) -> Result<Handshake> {
        let frame = self.receiver.receive_header(failure_timeout).await?;
        let body = match frame.bytes {
            ..=MAX_HANDSHAKE_BYTES => self.receiver.receive_body(frame).await?,
            _ => self.receiver.skip_rest(frame).await.map(|()| Vec::new())?,
        };
        let (version, rest) = match postcard::take_from_bytes(&body) {
            Ok(((HANDSHAKE_MAGIC, VERSION_3_AS_SENT), rest)) => (3, rest),
            Ok(((HANDSHAKE_MAGIC, version), rest)) => (version, rest),
            _ => (UNNUMBERED_VERSION, &[][..]),
        };
        let Err(refusal) = protocol.check(version).map_err(|it| it.at(FormatVersion::REFUSED))
        else {
            return Ok(Handshake { may_be_slow: rest.first() == Some(&SLOW_LINK) });
        };
        self.reply::<()>(Err(refusal.clone())).await?;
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

    /// Like [`Self::reply`], but the reply is sent only in the turns that `take_turn` gives, each of
    /// which lasts until its result is dropped.
    ///
    /// The caller confirms every part, so no byte is left in a buffer to use the link after the turn.
    /// Between turns the caller is told to wait. So however many replies are due, none times out. A turn
    /// ends after [`TURN_TIME`] even if the caller is silent, so a slow caller holds nobody up for longer.
    pub async fn reply_in_turns<T: Serialize, F: Future>(
        &mut self,
        result: Result<T>,
        take_turn: impl Fn() -> F,
    ) -> Result<()> {
        let Some(bytes) = encoded_bytes(&result).ok().filter(|&it| it < MAX_FRAME_BYTES) else {
            return self.reply(result).await;
        };
        let whole = postcard::to_extend(&Reply::Done(result), Vec::with_capacity(bytes + 1));
        let whole = whole.map_err(Error::bad_input)?;
        if bytes > SHORT_REPLY_BYTES {
            self.sender.send(&Reply::<()>::Coming).await?;
        }
        // A caller that has fallen silent since it asked must not use up a turn.
        let began = self.now();
        self.send_part(Reply::Part { bytes: Vec::new(), is_last: false }).await?;
        let round_trip = self.now().saturating_sub(began);
        let runtime = self.receiver.timeout.runtime.clone();
        let mut parts =
            Parts { unsent: &whole, next_bytes: SHORT_REPLY_BYTES, quickest: Duration::MAX };
        while !parts.unsent.is_empty() {
            let is_late = async { runtime.sleep(PART_TIME).await };
            let turn = self.keep_waiting_and_announce(take_turn(), is_late).await?;
            if bytes <= SHORT_REPLY_BYTES && round_trip > QUICK_ROUND_TRIP {
                // The connection's handshake may have taken more of the link than this reply does. So
                // the more crowded the link is, the longer the turn leaves it to others.
                runtime.sleep((2 * round_trip).min(TURN_TIME / 2)).await;
            }
            let end_turn = async {
                runtime.sleep(TURN_TIME).await;
                drop(turn);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                sent = self.send_parts(&mut parts, self.now() + TURN_TIME / 2) => sent?,
                () = end_turn => {}
            }
        }
        Ok(())
    }

    /// Sends one part after another, and begins none after `until` except the first.
    async fn send_parts(&mut self, parts: &mut Parts<'_>, until: Duration) -> Result<()> {
        loop {
            let began = self.now();
            self.send_part(parts.next()).await?;
            parts.note_time(self.now().saturating_sub(began));
            if parts.unsent.is_empty() || self.now() >= until {
                return Ok(());
            }
        }
    }

    /// Sends a part, and waits until the caller has confirmed it.
    async fn send_part(&mut self, part: Reply<()>) -> Result<()> {
        self.sender.send(&part).await?;
        match self.receiver.receive_header(self.sender.timeout.limit).await?.bytes {
            0 => Ok(()),
            _ => Err(Error::damaged("a message came in place of a part's confirmation")),
        }
    }

    /// Like [`Self::keep_waiting`]. If `is_coming` ends first, it also tells the peer that the reply is on
    /// its way, so that the peer stops asking others for it.
    pub async fn keep_waiting_and_announce<T>(
        &mut self,
        work: impl Future<Output = T>,
        is_coming: impl Future<Output = ()>,
    ) -> Result<T> {
        let (mut work, is_coming) = (std::pin::pin!(work), std::pin::pin!(is_coming));
        if let Either::Left((value, _)) = self.keep_waiting(select(&mut work, is_coming)).await? {
            return Ok(value);
        }
        self.sender.send(&Reply::<()>::Coming).await?;
        self.keep_waiting(work).await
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
        self.await_long_reply(&|| ()).await
    }

    /// Like [`Self::await_reply`], and calls `on_coming` when the peer announces its reply.
    pub(crate) async fn await_long_reply<T: DeserializeOwned>(
        &mut self,
        on_coming: &(dyn Fn() + Sync),
    ) -> Result<Result<T>> {
        let mut whole = Vec::new();
        loop {
            let (bytes, is_last) = match self.receiver.skip_waits(|| ()).await? {
                Reply::Part { bytes, is_last } => (bytes, is_last),
                Reply::Coming => {
                    on_coming();
                    continue;
                }
                reply => return reply.into_result(),
            };
            check_length(whole.len() + bytes.len()).map_err(Error::damaged)?;
            whole.extend(bytes);
            self.sender.send(&()).await?;
            if is_last {
                return decode::<Reply<T>>(&whole)?.into_result();
            }
        }
    }
}
