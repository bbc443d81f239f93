//! Receives requests, and bounds the memory that clients' requests and their replies take.
//!
//! A request's length and kind are read first. The rest is read only once its sender's share of the
//! memory for messages has room for it. Those shares are part of what a node keeps for its process,
//! so that a busy node can still be reached. The rare request that needs more takes a memory permit
//! for the excess.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use postcard::de_flavors::{Flavor, Slice};
use rotamax_base::{ByteSize, Caller, Error, Result};
use rotamax_planner::side_bytes;
use rotamax_runtime::{
    Connection, Frame, LONGEST_WAIT as LONGEST_CALL, Runtime, SHORT_REPLY_BYTES, undecodable,
};
use rotamax_wire::{Ask, ClientRequest, ClientResponse, EpochView, LONGEST_WAIT, Request};
use serde::Deserialize;

use crate::{
    call::{CallError, Served},
    host::Shared,
    memory::{Memory, MemoryPermit},
    shares::{Share, Shares, unless_wanted},
};

/// The first byte of a [`Request::Ask`].
const ASK: u8 = 1;
/// A request of at most this length takes no share, so that an admin can always revoke the users
/// who hold them all.
const SHORT_BYTES: usize = 512;
/// The longest request that is read from a caller who is not a known user.
pub(crate) const STRANGER_BYTES: usize = 2 << 10;
/// No valid request for the leader is longer, because a submission's JSON has at most 1 MiB.
const MAX_ASK_BYTES: usize = 2 << 20;
/// The memory for one user's requests.
const SHARE_BYTES: u64 = 4 << 20;
/// A request is held as it arrived, as it is decoded, and as it is passed on.
const COPIES: u64 = 3;
/// A text or a fraction may take one byte on the wire, and this much while it is decoded and
/// checked.
const ITEM_BYTES: u64 = 128;
/// Every request may have this many of them. One with more takes a permit.
const FEW_ITEMS: u64 = 1 << 14;
/// Each takes at least 4 bytes of a submission's JSON.
const MAX_ITEMS: u64 = 1 << 18;
/// How many of one user's requests for a short reply may be with the leader at once.
const SHORT_REPLIES: u64 = 32;
/// A long reply is large if it takes more than one part in this many of the node's memory.
const LARGE_REPLY_SHARE: u64 = 512;
/// The histories of jobs that one user is being sent take at most one part in this many of the node's
/// memory, or are a single one.
const HISTORY_SHARE: u64 = 32;
/// This is less than the time after which a client asks a second node.
const QUEUE_NOTICE: Duration = Duration::from_millis(50);
/// A user is *polling* if they look at the cluster more often than once in this time.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A user may get this many looks ahead of that rate before they count as polling.
const SPARE_LOOKS: u32 = 32;

/// The places of one reply, which must be kept until it has been sent.
#[derive(Default)]
pub(crate) struct Turn {
    pub place: Option<Share>,
    /// A long reply has this place too, until it is known not to be large.
    pub large_place: Option<Share>,
    /// The name of the request, if its reply may be long.
    long_kind: Option<&'static str>,
    /// If the reply is expected to be small, the user, and whether the request was passed on.
    unproven: Option<(String, bool)>,
}

/// The memory of one request, which must be kept until the request has been answered.
#[derive(Default)]
pub(crate) struct Room {
    /// A node's share is in `_nodes_share`, because it never has to give way.
    pub users_share: Option<Share>,
    _nodes_share: Option<Share>,
    permit: Option<MemoryPermit>,
}

/// Call [`receive`](Self::receive) for every request, and [`await_turn`](Self::await_turn) before
/// one is given to the leader.
pub(crate) struct Intake {
    runtime: Arc<dyn Runtime>,
    memory: Arc<Memory>,
    side_bytes: u64,
    /// How long a request that a node has passed on waits for its share. Two nodes that each take
    /// the other for the leader could otherwise wait for each other.
    share_timeout: Duration,
    messages: Shares,
    direct: ReplyPlaces,
    /// A request keeps its place while it is passed on. If it then needed one of the same kind, two
    /// nodes that had each passed requests to the other would wait for each other.
    passed_on: ReplyPlaces,
    /// For replies that are being sent. See [`Self::await_link`].
    sending: Shares,
    /// For those that say where a model is. Its read pin would run out while they waited behind the others.
    sending_models: Shares,
    history_bytes: u64,
    /// For each user, when their looks so far would have ended at one in each [`LOOK_INTERVAL`].
    looks_end: Mutex<BTreeMap<String, Duration>>,
    large_reply_bytes: u64,
    /// The size of the longest reply so far, for each kind that may be long.
    longest_replies: Mutex<BTreeMap<&'static str, u64>>,
}

struct ReplyPlaces {
    /// For replies that grow with the cluster, with its history or with a model.
    long: Shares,
    /// For those of them that are of a kind which has been large, or of which none has been seen yet.
    large: Shares,
    /// For the others, while they are being made, because any of them may be the first large one.
    unproven: Shares,
    short: Shares,
    /// For a job's status. These may wait long for the link, and must not hold up the user's changes.
    status: Shares,
    /// The bytes of the replies that have a job's whole history.
    histories: Shares,
    /// For replies that the leader holds back until a job has got further.
    held: Shares,
}

impl Intake {
    pub fn new(shared: &Shared) -> Self {
        let (runtime, memory_bytes) = (&shared.runtime, shared.spec.memory_bytes);
        let history_bytes = memory_bytes / HISTORY_SHARE;
        let places = |large_replies| ReplyPlaces {
            large: Shares::new(runtime, 1, large_replies),
            unproven: Shares::new(runtime, (memory_bytes / (256 << 20)).max(1), large_replies),
            long: Shares::new(runtime, (memory_bytes / (128 << 20)).clamp(2, SHORT_REPLIES), 3),
            short: Shares::new(runtime, SHORT_REPLIES, 3),
            status: Shares::new(runtime, SHORT_REPLIES, 3),
            histories: Shares::new(runtime, history_bytes, 2),
            held: Shares::new(runtime, SHORT_REPLIES, 2),
        };
        Self {
            runtime: shared.runtime.clone(),
            memory: shared.memory.clone(),
            side_bytes: side_bytes(memory_bytes),
            share_timeout: 3 * shared.timeouts.failure_timeout,
            messages: Shares::new(runtime, SHARE_BYTES, 2),
            direct: places(2),
            // A node reads its reply at once.
            passed_on: places(1),
            sending: Shares::new(runtime, 1, 2),
            sending_models: Shares::new(runtime, 1, 2),
            history_bytes,
            looks_end: Mutex::default(),
            large_reply_bytes: memory_bytes / LARGE_REPLY_SHARE,
            longest_replies: Mutex::default(),
        }
    }

    /// Receives the rest of a request. One that is refused is read to its end and dropped.
    pub async fn receive(
        &self,
        connection: &mut Connection,
        frame: Frame,
        caller: &Caller,
    ) -> Served<(Request, Room)> {
        let (bytes, is_ask) = (frame.bytes(), frame.first_byte() == Some(ASK));
        // What nodes ask of each other is bounded by their tasks. But they also pass on what clients
        // ask, and all nodes may do so at once.
        if bytes <= SHORT_BYTES || (*caller == Caller::Node && !is_ask) {
            return Ok((connection.receiver.receive_rest(frame).await?, Room::default()));
        }
        let mut room = match connection.keep_waiting(self.reserve(bytes, is_ask, caller)).await? {
            Ok(room) => room,
            Err(refusal) => {
                connection.receiver.skip_rest(frame).await?;
                return Err(CallError::Refused(refusal));
            }
        };
        let body = async { Ok(connection.receiver.receive_body(frame).await?) };
        let body = unless_wanted(room.users_share.as_ref(), body).await?;
        let mut items = FEW_ITEMS;
        while items <= MAX_ITEMS {
            let needed = COPIES * bytes as u64 + ITEM_BYTES * items.min(bytes as u64);
            if items > FEW_ITEMS {
                room.permit = None;
                room.permit = self.permit_for_excess(needed).map_err(CallError::Refused)?;
            }
            if let Some(request) = decode(&body, items)? {
                return Ok((request, room));
            }
            items *= 2;
        }
        Err(CallError::Refused(too_long()))
    }

    async fn reserve(&self, bytes: usize, is_ask: bool, caller: &Caller) -> Result<Room> {
        let copies_bytes = COPIES * bytes as u64;
        if is_ask && bytes > MAX_ASK_BYTES {
            return Err(too_long());
        }
        if copies_bytes > SHARE_BYTES + self.side_bytes {
            return Err(Error::no_capacity(format!(
                "a request of {} is too long for a node with this --memory",
                ByteSize(bytes as u64)
            )));
        }
        // Only a request for the leader has lists of texts.
        let items = if is_ask { FEW_ITEMS.min(bytes as u64) } else { 0 };
        let needed = copies_bytes + ITEM_BYTES * items;
        let share = async { Ok(self.messages.take(caller.name(), needed).await) };
        let limit = if *caller == Caller::Node { self.share_timeout } else { LONGEST_CALL };
        let share = self.runtime.within(limit, share).await.map_err(|_| busy())?;
        let (users_share, _nodes_share) =
            if *caller == Caller::Node { (None, Some(share)) } else { (Some(share), None) };
        Ok(Room { users_share, _nodes_share, permit: self.permit_for_excess(needed)? })
    }

    fn permit_for_excess(&self, needed: u64) -> Result<Option<MemoryPermit>> {
        match needed.saturating_sub(SHARE_BYTES) {
            0 => Ok(None),
            excess if self.memory.can_hold(excess) => {
                self.memory.try_permit(excess).map(Some).ok_or_else(busy)
            }
            excess => Err(self.memory.shortage(excess).error.at("the request is too long")),
        }
    }

    /// Waits until the node may ask the leader something short on this user's behalf.
    pub async fn await_short_turn(&self, user: &str) -> Share {
        self.direct.short.take(user, 1).await
    }

    /// Waits until the reply to this user's request may be made. Keep the place until the reply has
    /// been sent, because a caller who does not read it would otherwise pile up copies.
    pub async fn await_turn(&self, user: &str, ask: &mut Ask) -> Turn {
        let is_passed_on = ask.passed_on_for.is_some();
        let all = self.places(is_passed_on);
        let kind = ask.client_request.name();
        let places = match &mut ask.client_request {
            // These are limited by the memory that they take themselves.
            ClientRequest::SubmitJob(_)
            | ClientRequest::SubmitScoring(_)
            | ClientRequest::CheckSize(_) => return Turn::default(),
            ClientRequest::WaitForJob(wait) => {
                if let Some(place) = all.held.try_take_one(user) {
                    return Turn { place: Some(place), ..Turn::default() };
                }
                // The wait is spent here, where it takes no place.
                self.runtime.sleep(std::mem::take(&mut wait.within).min(LONGEST_WAIT)).await;
                &all.status
            }
            ClientRequest::GetJob(_) => &all.status,
            ClientRequest::GetHistory(it) => {
                let bytes = u64::from(it.most_epochs) * size_of::<EpochView>() as u64;
                let place = all.histories.take(user, bytes.max(self.history_bytes / SHORT_REPLIES));
                return Turn { place: Some(place.await), ..Turn::default() };
            }
            ClientRequest::ListJobs(_)
            | ClientRequest::ListEvents(_)
            | ClientRequest::GetCluster(_)
            | ClientRequest::GetModel(_)
            | ClientRequest::GetParent(_)
            | ClientRequest::GetNormalizers(_) => {
                let place = Some(all.long.take(user, 1).await);
                let long_kind = Some(kind);
                if self.has_been_small(kind) {
                    let large_place = Some(all.unproven.take(user, 1).await);
                    // A reply that was made meanwhile may have been large.
                    if self.has_been_small(kind) {
                        let unproven = Some((user.to_owned(), is_passed_on));
                        return Turn { place, large_place, long_kind, unproven };
                    }
                }
                let large_place = Some(all.large.take(user, 1).await);
                return Turn { place, large_place, long_kind, unproven: None };
            }
            _ => &all.short,
        };
        Turn { place: Some(places.take(user, 1).await), ..Turn::default() }
    }

    /// Ends when a request that is still waiting for its places should be told that its reply is coming,
    /// because it waits for replies that are crossing a link. A history may be crossing the leader's.
    pub async fn notice_queue(&self, is_history: bool) {
        loop {
            self.runtime.sleep(QUEUE_NOTICE).await;
            if is_history || self.sending.is_in_use() || self.sending_models.is_in_use() {
                return;
            }
        }
    }

    fn places(&self, is_passed_on: bool) -> &ReplyPlaces {
        if is_passed_on { &self.passed_on } else { &self.direct }
    }

    /// Whether there have been replies of this kind, and none of them was large.
    fn has_been_small(&self, kind: &str) -> bool {
        let longest = self.longest_replies.lock().unwrap().get(kind).copied();
        longest.is_some_and(|bytes| bytes <= self.large_reply_bytes)
    }

    /// Counts a request that only looks at the cluster, and returns whether its user is polling. A wait
    /// does not count, because the leader sets its pace.
    pub fn is_polling(&self, user: &str, request: &ClientRequest) -> bool {
        use ClientRequest::{GetCluster, GetJob, ListEvents, ListJobs, ListUsers};
        let (GetJob(_) | ListJobs(_) | GetCluster(_) | ListEvents(_) | ListUsers(_)) = request
        else {
            return false;
        };
        let (now, mut all) = (self.runtime.now(), self.looks_end.lock().unwrap());
        all.retain(|_, end| *end > now);
        let (end, latest) =
            (all.entry(user.to_owned()).or_insert(now), now + SPARE_LOOKS * LOOK_INTERVAL);
        *end = latest.min(*end + LOOK_INTERVAL);
        *end == latest
    }

    /// Waits for this user's turn to be sent some of a reply that [`needs_link`]. Each user has one turn at a time,
    /// and two users have one at once. More would take the link from the jobs, and from each other.
    /// The replies that locate a model have as many turns of their own.
    pub async fn await_link(&self, user: &str, locates_model: bool) -> Share {
        if locates_model { &self.sending_models } else { &self.sending }.take(user, 1).await
    }

    /// Learns from the response that has been made in this turn how large the next may be.
    pub fn note_response(&self, turn: &mut Turn, response: &Result<ClientResponse>) {
        let mut bytes = 0;
        if let (Some(kind), Ok(response)) = (turn.long_kind, response) {
            bytes = encoded_bytes(response);
            let mut all = self.longest_replies.lock().unwrap();
            let longest = all.entry(kind).or_default();
            *longest = bytes.max(*longest);
        }
        if bytes <= self.large_reply_bytes {
            turn.large_place = None;
        } else if let Some((user, is_passed_on)) = &turn.unproven
            && let Some(place) = self.places(*is_passed_on).large.try_take_one(user)
        {
            turn.large_place = Some(place);
        }
    }
}

/// Whether a response must wait for turns on the link. A short one need not, unless its user is polling.
pub(crate) fn needs_link(response: &Result<ClientResponse>, is_polling: bool) -> bool {
    response.as_ref().is_ok_and(|it| is_polling || encoded_bytes(it) > SHORT_REPLY_BYTES as u64)
}

fn encoded_bytes(response: &ClientResponse) -> u64 {
    let size = postcard::serialize_with_flavor(response, postcard::ser_flavors::Size::default());
    size.map_or(u64::MAX, |bytes: usize| bytes as u64)
}

fn too_long() -> Error {
    Error::bad_input("the request names too many files or labels; join the files, or name a folder")
}

fn busy() -> Error {
    Error::unavailable("the node has no memory for a long request at the moment")
}

/// Decodes a request, or returns `None` as soon as it has more than `items` texts and fractions.
fn decode(body: &[u8], items: u64) -> Result<Option<Request>> {
    let source = Counted { bytes: Slice::new(body), items_left: items };
    match Request::deserialize(&mut postcard::Deserializer::from_flavor(source)) {
        Ok(request) => Ok(Some(request)),
        Err(postcard::Error::SerializeBufferFull) => Ok(None),
        Err(_) => Err(undecodable()),
    }
}

/// A source of bytes that counts the runs that are taken from it. Postcard takes one for each text
/// and each fraction.
struct Counted<'a> {
    bytes: Slice<'a>,
    items_left: u64,
}

impl<'a> Flavor<'a> for Counted<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        // Decoding has no other use for this error.
        let full = postcard::Error::SerializeBufferFull;
        self.items_left = self.items_left.checked_sub(1).ok_or(full)?;
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rotamax_base::Variant;
    use rotamax_wire::{AuditAction, AuditEvent, GetHistory, ListEvents};

    use super::*;
    use crate::testing::World;

    async fn turn_of(intake: &Intake, user: &str) -> Turn {
        let mut ask = Ask::new(ListEvents { after: 0 });
        intake.await_turn(user, &mut ask).await
    }

    fn respond(intake: &Intake, mut turn: Turn, bytes: u64) -> Turn {
        let (action, detail) = (AuditAction::Keep, "x".repeat(bytes as usize));
        let event = AuditEvent { number: 1, time: 0, user: None, action, job: None, detail };
        intake.note_response(&mut turn, &Ok(ListEvents::wrap(vec![event])));
        turn
    }

    /// Six requests come at once, and nobody reads the replies. Returns how many were made.
    fn unread_replies(intake: &Intake, bytes: u64) -> usize {
        let users = ["a", "a", "b", "b", "c", "c"];
        let (mut waiting, mut unread) =
            (Vec::from(users.map(|user| Box::pin(turn_of(intake, user)))), Vec::new());
        loop {
            let mut begun = Vec::new();
            waiting.retain_mut(|turn| turn.now_or_never().map(|turn| begun.push(turn)).is_none());
            if begun.is_empty() {
                return unread.len();
            }
            unread.extend(begun.into_iter().map(|turn| respond(intake, turn, bytes)));
        }
    }

    #[test]
    fn the_histories_that_are_held_at_once_are_bounded_in_bytes() {
        World::run(async |world| {
            let intake = Intake::new(&world.node("a").shared);
            let held = |most_epochs| {
                let turns = ["a", "b", "c", "d"].repeat(50).into_iter().filter_map(|user| {
                    let mut ask = Ask::new(GetHistory { job: 1, most_epochs });
                    intake.await_turn(user, &mut ask).now_or_never()
                });
                Vec::from_iter(turns).len()
            };
            let whole_share = (intake.history_bytes / size_of::<EpochView>() as u64) as u32;
            assert_eq!([0, whole_share / 4, whole_share, u32::MAX].map(held), [64, 8, 2, 2]);
        });
    }

    #[test]
    fn only_two_large_replies_are_held_at_once_even_after_small_ones_of_their_kind() {
        World::run(async |world| {
            let new = || Intake::new(&world.node("a").shared);
            let large_bytes = new().large_reply_bytes;
            assert_eq!(unread_replies(&new(), large_bytes), 2);
            let intake = new();
            for _ in 0..2 {
                assert_eq!(unread_replies(&intake, 10), 6);
                assert_eq!(unread_replies(&intake, large_bytes), 2);
            }
            // A small reply does not make it forget a large one that is still held.
            let _held = respond(&intake, turn_of(&intake, "d").await, large_bytes);
            respond(&intake, turn_of(&intake, "e").await, 10);
            assert_eq!(unread_replies(&intake, large_bytes), 1);
        });
    }
}
