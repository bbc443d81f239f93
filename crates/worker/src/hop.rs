//! Which holder of the next slice a class block goes to, when a ring is a braid and has several.

use std::{sync::Mutex, time::Duration};

use futures::future::try_join_all;
use rotamax_protocol::{Failure, Peer, Rate, Request};

use crate::{Node, seat::Seat, transfer::blame};

/// While every holder is full, they are asked this many times in the time that a visit takes.
const ASKS_PER_VISIT: f64 = 8.0;
const LEAST_SECONDS_BETWEEN_ASKS: f64 = 2e-3;

/// How fast a seat's last few visits went.
#[derive(Default)]
pub(crate) struct RecentTiles(Mutex<Rate>);

impl RecentTiles {
    pub fn add(&self, tiles: usize, time: Duration) {
        let mut recent = self.0.lock().unwrap();
        recent.amount = recent.amount / 2.0 + tiles as f64;
        recent.seconds = recent.seconds / 2.0 + time.as_secs_f64();
    }
}

impl Seat {
    /// Next to nothing until there has been one, so that a new member gets tried.
    fn visit_seconds(&self) -> f64 {
        let Rate { amount, seconds } = *self.recent_tiles.0.lock().unwrap();
        (self.slice.len() as f64 * seconds / amount.max(1.0)).max(f64::EPSILON)
    }

    /// In how many seconds it would be done with one more class block, if it has room for one.
    pub fn backlog(&self) -> Option<f64> {
        let here = self.blocks_here();
        (here < self.buffers).then(|| (here + 1) as f64 * self.visit_seconds())
    }
}

impl Node {
    /// Waits until some holder has room. Queueing at a full one could deadlock the braid.
    pub(crate) async fn least_busy<'a>(&self, seat: &'a Seat) -> Result<&'a Peer, Failure> {
        let _turn = seat.asking.lock().await;
        let ask = |holder: &'a Peer| async move {
            let request = Request::Backlog { generation: seat.generation };
            let backlog = self.dialer.call::<Option<f64>>(&holder.address, &request).await;
            backlog.map(|seconds| Some((seconds?, holder))).map_err(|error| blame(holder, error))
        };
        loop {
            let with_room = try_join_all(seat.next.iter().map(ask)).await?.into_iter().flatten();
            if let Some((_, holder)) = with_room.min_by(|a, b| a.0.total_cmp(&b.0)) {
                return Ok(holder);
            }
            let pause = (seat.visit_seconds() / ASKS_PER_VISIT).max(LEAST_SECONDS_BETWEEN_ASKS);
            self.runtime.sleep(Duration::from_secs_f64(pause)).await;
        }
    }
}
