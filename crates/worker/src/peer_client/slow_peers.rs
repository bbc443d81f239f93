//! Reads from peers whose links are too slow to bring a whole piece within the failure timeout.
//!
//! The first such read fails, which tells the leader to use another copy if there is one. But if there is none,
//! the steps that share the link would fail and start again together for ever. So later reads from that peer take
//! turns, and go on for as long as bytes keep arriving.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::Result;
use rotamax_runtime::{Dialer, PIECE_BYTES, Runtime};
use rotamax_wire::{NodeName, Peer, ReadRanges};

/// A peer counts as slow for this many failure timeouts after a read from it has timed out.
const REMEMBERED_TIMEOUTS: u32 = 20;

/// It no longer does once it sends this many pieces in a failure timeout, which is enough for all its readers.
const AMPLE_PIECES: u32 = 32;

/// Held by the read whose turn it is.
type ReadingTurn = Arc<tokio::sync::Mutex<()>>;

/// See the [module](self).
pub(super) struct SlowPeers {
    dialer: Dialer,
    runtime: Arc<dyn Runtime>,
    failure_timeout: Duration,
    /// Each has the time at which it is to be forgotten.
    peers: Mutex<BTreeMap<NodeName, (Duration, ReadingTurn)>>,
}

impl SlowPeers {
    pub fn new(dialer: Dialer, runtime: Arc<dyn Runtime>, failure_timeout: Duration) -> Self {
        let dialer = dialer.allowing_slow_link();
        Self { dialer, runtime, failure_timeout, peers: Mutex::default() }
    }

    /// Records that a read which `began` at this time has broken off, unless it is too young to have timed out.
    pub fn note_broken_read(&self, peer: &Peer, began: Duration) {
        let (now, mut peers) = (self.runtime.now(), self.peers.lock().unwrap());
        if now >= began + self.failure_timeout {
            peers.retain(|_, it| now < it.0);
            let until = now + REMEMBERED_TIMEOUTS * self.failure_timeout;
            peers.entry(peer.name.clone()).or_default().0 = until;
        }
    }

    /// If the peer is slow, returns what [`Self::read`] needs.
    pub fn turn_of(&self, peer: &Peer) -> Option<ReadingTurn> {
        let (now, peers) = (self.runtime.now(), self.peers.lock().unwrap());
        peers.get(&peer.name).filter(|it| now < it.0).map(|it| it.1.clone())
    }

    /// Waits for the earlier reads from this peer, and then fills `bytes`.
    pub async fn read(
        &self,
        (peer, turn): (&Peer, ReadingTurn),
        request: ReadRanges,
        bytes: &mut [u8],
    ) -> Result<()> {
        let _turn = turn.lock().await;
        let began = self.runtime.now();
        let (mut call, ()) = self.dialer.open(peer, request).await?;
        for piece in bytes.chunks_mut(PIECE_BYTES) {
            call.next_reply().await?;
            call.receiver.receive_in_steps(piece, || ()).await?;
        }
        call.end();
        let pieces = (bytes.len() / PIECE_BYTES) as u32;
        if (self.runtime.now() - began) * AMPLE_PIECES < self.failure_timeout * pieces {
            self.peers.lock().unwrap().remove(&peer.name);
        }
        Ok(())
    }
}
