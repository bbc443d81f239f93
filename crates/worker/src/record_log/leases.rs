//! Leases, for a store that has no clock of its own.
//!
//! The holder keeps rewriting a small object. A lease has expired for whoever has seen that object stay
//! the same for the lease's time, by its own monotonic clock. So no two clocks are compared, and a node
//! that is in session with the leader reads nothing.

use std::{sync::Mutex, time::Duration};

use rotamax_base::Result;
use rotamax_runtime::LeaseId;

use super::objects::{LEASES, Objects};

/// The low bits of a lease's id are its time to live in seconds, and the others are random.
const SECONDS_MASK: u64 = (1 << 20) - 1;

pub(super) struct Leases {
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
}

fn name_of(lease: LeaseId) -> String {
    format!("{lease:016x}")
}

impl Leases {
    pub fn new(objects: Objects) -> Self {
        Self { objects, own: Mutex::default(), watched: Mutex::default() }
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

    /// Looks at a lease's object once more, and returns whether it has been the same for too long.
    pub async fn has_expired(&self, lease: LeaseId) -> Result<bool> {
        let asked_at = self.objects.runtime.now();
        let beat = self.objects.read(LEASES, &name_of(lease)).await?;
        let mut watched = self.watched.lock().unwrap();
        watched.take_if(|it| (it.lease, it.beat) != (lease, beat));
        let since = self.objects.runtime.now();
        let since = watched.get_or_insert(Heartbeat { lease, beat, since }).since;
        Ok(asked_at >= since + Duration::from_secs(lease as u64 & SECONDS_MASK))
    }

    /// Removes the object of a lease that has ended. If that fails, a few bytes are left.
    pub async fn forget(&self, lease: LeaseId) {
        let _ = self.objects.delete(LEASES, &[name_of(lease)]).await;
    }
}
