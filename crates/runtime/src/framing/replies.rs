//! Sends the reply to a request, and keeps the caller waiting until it is ready.
//!
//! A reply to a client's request may be sent in parts, each of which the caller confirms, so that the
//! sender decides who uses its link. See [`Connection::reply_in_turns`].

use std::time::Duration;

use futures::future::{Either, select};
use rotamax_base::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Connection, MAX_FRAME_BYTES, Receiver, Sender, Timeout, append_frame, check_length, decode,
    encoded_bytes,
};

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

impl Sender {
    /// Has a short reply sent with the next write.
    pub(crate) fn queue_reply<T: Serialize>(&mut self, reply: T) -> Result<()> {
        self.unsent = append_frame(std::mem::take(&mut self.unsent), &Reply::Done(Ok(reply)))?;
        Ok(())
    }
}

impl Receiver {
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
}

impl Connection {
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
