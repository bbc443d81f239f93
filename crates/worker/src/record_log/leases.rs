//! Leases, for a store that has no clock of its own.
//!
//! The holder keeps rewriting a small object. A lease has expired for whoever has seen that object stay
//! the same for the lease's time, by its own monotonic clock, and for as long again as a renewal may take at the
//! store's present pace. So no two clocks are compared, and a node that is in session with the leader reads nothing.

use std::{sync::Mutex, time::Duration};

use rotamax_base::Result;
use rotamax_runtime::LeaseId;

use super::objects::{LEASES, Objects};

/// The low bits of a lease's id are its time to live in seconds, and the others are random.
const SECONDS_MASK: u64 = (1 << 20) - 1;
/// A change since a look that is more than this many leases ago does not show that the holder still lives.
const LEASES_OF_A_RECENT_LOOK: u32 = 3;
/// The object to which nodes write only to see whether they can.
const PROBE: &str = "probe";

pub(super) struct Leases {
    /// Their callers try again at a pace of their own.
    objects: Objects,
    /// The last lease that this process was granted.
    own: Mutex<Option<LeaseId>>,
    watched: Mutex<Option<Heartbeat>>,
}

/// A lease's object, and when this process first read it so.
struct Heartbeat {
    lease: LeaseId,
    beat: Option<u64>,
    since: Duration,
    /// Whether it had just been renewed at the last look.
    is_alive: bool,
}

fn name_of(lease: LeaseId) -> String {
    format!("{lease:016x}")
}

fn time_to_live(lease: LeaseId) -> Duration {
    Duration::from_secs(lease as u64 & SECONDS_MASK)
}

impl Leases {
    pub fn new(objects: &Objects) -> Self {
        Self { objects: objects.with_attempts(1), own: Mutex::default(), watched: Mutex::default() }
    }

    /// It needs no request, because a lease matters only once an entry names it.
    pub fn grant(&self, ttl_seconds: u64) -> LeaseId {
        let random = self.objects.runtime.random() >> 1 & !SECONDS_MASK;
        *self.own.lock().unwrap().insert((random | ttl_seconds.min(SECONDS_MASK)) as LeaseId)
    }

    pub fn own(&self) -> Option<LeaseId> {
        *self.own.lock().unwrap()
    }

    pub async fn renew(&self, lease: LeaseId) -> Result<()> {
        self.objects.write(LEASES, &name_of(lease), &self.objects.runtime.random()).await
    }

    /// Makes a request like a renewal, which renews nothing.
    pub async fn probe(&self) -> Result<()> {
        self.objects.write(LEASES, PROBE, &()).await
    }

    /// Looks at a lease's object once more, and returns whether it has been the same for too long.
    pub async fn has_expired(&self, lease: LeaseId) -> Result<bool> {
        let asked_at = self.objects.runtime.now();
        let beat = self.objects.with_attempts(2).read(LEASES, &name_of(lease)).await?;
        let (mut watched, since) = (self.watched.lock().unwrap(), self.objects.runtime.now());
        let recent = LEASES_OF_A_RECENT_LOOK * time_to_live(lease);
        let before = watched.take_if(|it| (it.lease, it.beat) != (lease, beat));
        let is_alive = before.is_some_and(|it| it.lease == lease && asked_at < it.since + recent);
        let watched = watched.get_or_insert(Heartbeat { lease, beat, since, is_alive });
        watched.is_alive = is_alive;
        Ok(asked_at >= self.end_of(watched))
    }

    fn end_of(&self, watched: &Heartbeat) -> Duration {
        watched.since + time_to_live(watched.lease) + self.objects.requests.plausible_time()
    }

    /// Returns when this lease will have expired if it is not renewed. It is `None` if that has just been.
    pub fn ends_at(&self, lease: LeaseId) -> Option<Duration> {
        match self.watched.lock().unwrap().as_ref().filter(|it| it.lease == lease) {
            Some(watched) => (!watched.is_alive).then(|| self.end_of(watched)),
            None => Some(self.objects.runtime.now() + time_to_live(lease)),
        }
    }

    /// Removes the object of a lease that has ended. If that fails, a few bytes are left.
    pub async fn forget(&self, lease: LeaseId) {
        let _ = self.objects.delete(LEASES, &[name_of(lease)]).await;
    }
}
