//! How fast each node has been going, from the totals in its heartbeats.

use crate::{Meters, Rate, plan::Pace};

/// Below this share of the median, a node is a straggler.
const STRAGGLER_BELOW: f64 = 0.6;
/// Smaller differences from the median are taken for noise, which is not worth moving data for.
const NOISE_RATIO: f64 = 1.15;
const LEAST_EVIDENCE_SECONDS: f64 = 0.2;

#[derive(Clone, Copy, Debug)]
pub(super) enum Horizon {
    /// For handing out laps.
    Recent,
    /// For cutting slices, which a passing slowness should not change.
    Lasting,
}

impl Horizon {
    fn half_life_seconds(self) -> f64 {
        match self {
            Self::Recent => 0.5,
            Self::Lasting => 10.0,
        }
    }
}

/// Sums that fade with time. A node left out for being slow fades to unknown, and is tried again.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Gauge([[Rate; 3]; 2]);

impl Gauge {
    pub fn observe(&mut self, before: &Meters, after: &Meters, elapsed_seconds: f64) {
        let rates = |meters: &Meters| [meters.arithmetic, meters.sending, meters.receiving];
        for horizon in [Horizon::Recent, Horizon::Lasting] {
            let kept = 1.0 / (1.0 + elapsed_seconds / horizon.half_life_seconds());
            let changes = rates(before).into_iter().zip(rates(after));
            for (sum, (before, after)) in self.0[horizon as usize].iter_mut().zip(changes) {
                sum.amount = sum.amount * kept + (after.amount - before.amount);
                sum.seconds = sum.seconds * kept + (after.seconds - before.seconds);
            }
        }
    }

    fn lasting_arithmetic(&self) -> Rate {
        self.0[Horizon::Lasting as usize][0]
    }

    /// The arithmetic's and the link's. A slow neighbour slows one direction; a slow link, both.
    /// The arithmetic's speed is also known once `enough_work` has been done, however quickly.
    fn speeds(&self, horizon: Horizon, enough_work: f64) -> [Option<f64>; 2] {
        let speed = |horizon: Horizon, kind: usize| {
            let rate = self.0[horizon as usize][kind];
            (rate.seconds > LEAST_EVIDENCE_SECONDS && rate.amount > 0.0)
                .then(|| rate.amount / rate.seconds)
        };
        // Recent evidence fades in the pause between two epochs.
        let [arithmetic, sending, receiving] =
            [0, 1, 2].map(|kind| speed(horizon, kind).or(speed(Horizon::Lasting, kind)));
        let Rate { amount, seconds } = self.lasting_arithmetic();
        let arithmetic =
            arithmetic.or((amount >= enough_work && seconds > 0.0).then(|| amount / seconds));
        [arithmetic, sending.zip(receiving).map(|(a, b)| a.max(b))]
    }
}

/// The pace of each of a group of nodes, given with its threads, and whether it is a straggler.
pub(super) fn paces(nodes: &[(&Gauge, u32)], horizon: Horizon) -> Vec<(Pace, bool)> {
    // Otherwise, in a short job, a slow node would be the only one to have worked for long enough
    // to be measured, and would be compared with itself.
    let rates = nodes.iter().map(|(gauge, _)| gauge.lasting_arithmetic());
    let measured = rates.filter(|rate| rate.seconds > LEAST_EVIDENCE_SECONDS && rate.amount > 0.0);
    let enough_work = measured.map(|rate| rate.amount).fold(f64::INFINITY, f64::min);
    let speeds: Vec<_> =
        nodes.iter().map(|(gauge, _)| gauge.speeds(horizon, enough_work)).collect();
    let medians = [0, 1].map(|kind| {
        let mut known: Vec<f64> = speeds.iter().filter_map(|speeds| speeds[kind]).collect();
        known.sort_by(f64::total_cmp);
        known.get(known.len() / 2).copied()
    });
    let pace = |(speeds, &(_, threads)): (&[Option<f64>; 2], &(&Gauge, u32))| {
        let assumed = Pace::assumed(threads);
        let judge = |kind: usize, assumed: f64| {
            let Some(median) = medians[kind] else { return (assumed, false) };
            let ratio = speeds[kind].unwrap_or(median) / median;
            let noise = (1.0 / NOISE_RATIO..NOISE_RATIO).contains(&ratio);
            (if noise { median } else { median * ratio }, ratio < STRAGGLER_BELOW)
        };
        let (weights_per_second, slow_core) = judge(0, assumed.weights_per_second);
        let (link_bytes_per_second, slow_link) = judge(1, assumed.link_bytes_per_second);
        (Pace { weights_per_second, link_bytes_per_second }, slow_core || slow_link)
    };
    speeds.iter().zip(nodes).map(pace).collect()
}
