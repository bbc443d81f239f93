//! Counts the bytes that a process's sockets carry, and can limit their total rate.
//!
//! Under a limit, a socket moves at most one *quantum* of bytes at a time. The link then adds the
//! time that those bytes take at its rate to the time for which it is busy, and the socket waits
//! until that has passed. So busy sockets take turns, and a heartbeat on a quiet one never waits.

use std::{
    fmt,
    str::FromStr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rotamax_base::Error;
use tokio::time::Instant;

/// How much idle time a link can make up for. Timers fire a millisecond or two late, and without
/// this the link would fall short of its rate.
const BURST: Duration = Duration::from_millis(5);
/// A socket may move as many bytes in one turn as the link carries in this time.
const QUANTUM: Duration = Duration::from_millis(2);

/// A rate in bits per second, written like `625Mbit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitRate(u64);

impl BitRate {
    /// Converts the rate to bytes per second.
    pub fn bytes_per_second(self) -> f64 {
        self.0 as f64 / 8.0
    }
}

impl FromStr for BitRate {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let lower = text.to_ascii_lowercase();
        let bare = lower.strip_suffix("/s").unwrap_or(&lower);
        [("gbit", 1e9), ("mbit", 1e6), ("kbit", 1e3), ("bit", 1.0)]
            .into_iter()
            .find_map(|(unit, scale)| Some(bare.strip_suffix(unit)?.parse::<f64>().ok()? * scale))
            .filter(|bits| bits.is_finite() && *bits >= 1e3)
            .map(|bits| Self(bits as u64))
            .ok_or_else(|| {
                Error::bad_input(format!("`{text}` is not a rate; write it like 625Mbit"))
            })
    }
}

impl fmt::Display for BitRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}Mbit", self.0 as f64 / 1e6)
    }
}

/// The byte counts and the rate limit that all the sockets of one process share.
pub struct Link {
    pub(crate) outgoing: Direction,
    pub(crate) incoming: Direction,
    /// Whether the link may be slow, so that its sockets must not send long bursts.
    pub(crate) may_be_slow: bool,
}

impl Link {
    /// Makes a link that carries at most `rate` in each direction, or is unlimited without one.
    pub fn new(rate: Option<BitRate>) -> Arc<Self> {
        let [outgoing, incoming] = [rate; 2].map(Direction::new);
        Arc::new(Self { outgoing, incoming, may_be_slow: false })
    }

    /// Makes the link of a client, which has no limit here but may be slow.
    pub(crate) fn of_client() -> Arc<Self> {
        let [outgoing, incoming] = [None; 2].map(Direction::new);
        Arc::new(Self { outgoing, incoming, may_be_slow: true })
    }

    /// Returns how many bytes all the sockets have sent, including the overhead of TLS.
    pub fn sent_bytes(&self) -> u64 {
        self.outgoing.carried_bytes.load(Relaxed)
    }
}

/// One direction of a link.
pub(crate) struct Direction {
    carried_bytes: AtomicU64,
    bytes_per_second: Option<f64>,
    busy_until: Mutex<Instant>,
}

impl Direction {
    fn new(rate: Option<BitRate>) -> Self {
        Self {
            carried_bytes: AtomicU64::new(0),
            bytes_per_second: rate.map(BitRate::bytes_per_second),
            busy_until: Mutex::new(Instant::now()),
        }
    }

    /// Returns the most bytes that a socket may move in one turn.
    pub fn quantum_bytes(&self) -> usize {
        let quantum = |rate: f64| ((rate * QUANTUM.as_secs_f64()) as usize).max(1500);
        self.bytes_per_second.map_or(usize::MAX, quantum)
    }

    /// Counts bytes that a socket has just moved. Returns the time of the socket's next turn, or
    /// `None` if it need not wait.
    pub fn pay(&self, bytes: usize) -> Option<Instant> {
        self.carried_bytes.fetch_add(bytes as u64, Relaxed);
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second?);
        let now = Instant::now();
        let mut busy_until = self.busy_until.lock().unwrap();
        *busy_until = (*busy_until).max(now - BURST) + cost;
        (*busy_until > now).then_some(*busy_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_and_writes_rates() {
        assert_eq!("625Mbit".parse(), Ok(BitRate(625_000_000)));
        assert_eq!("2.5Gbit/s".parse(), Ok(BitRate(2_500_000_000)));
        assert_eq!(BitRate(208_333_000).to_string().parse(), Ok(BitRate(208_333_000)));
        for bad in ["625", "625MB", "0Mbit", "-1Gbit", "infbit"] {
            assert!(bad.parse::<BitRate>().is_err(), "{bad}");
        }
    }
}
