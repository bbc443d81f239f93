//! Which rows are kept out of training for a while, so that the calibration can be fitted on them.

use serde::{Deserialize, Serialize};

/// The fewest, the wanted and the most rows to hold out. See [`HoldOut::new`].
const FEWEST_HELD_OUT_ROWS: u64 = 32;
pub(crate) const WANTED_HELD_OUT_ROWS: u64 = 2048;
const MOST_HELD_OUT_ROWS: u64 = 8192;

/// See [`HoldOut::share_of_few`].
const WANTED_ROWS_OF_A_PART: f64 = 128.0;

/// Which rows are held out of training to fit the calibration, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HoldOut {
    /// The share of the rows that are held out.
    pub share: f64,
    /// The rows are held out of this many epochs, from the first. The last of those gives the
    /// calibration.
    pub epochs: u32,
    /// A factor on the held-out rows' weights, which makes up for the epochs that they miss.
    pub weight: f32,
}

impl HoldOut {
    pub const NONE: Self = Self { share: 0.0, epochs: 0, weight: 1.0 };

    /// Holds out up to one row in 64 until the last epoch. In small data, up to one row in
    /// 8 is held out of the first half of the job and counts double in the second, which costs no
    /// accuracy. Data is as small as its `distinct` rows make it, but its copies may be equal by chance,
    /// and are then worth holding out.
    pub fn new((rows, distinct): (u64, u64), epochs: u32) -> Self {
        let rows = distinct.max(rows.min(8 * WANTED_HELD_OUT_ROWS));
        let (count, held_epochs, weight) = if rows / 192 < WANTED_HELD_OUT_ROWS && epochs >= 6 {
            ((rows / 8).min(WANTED_HELD_OUT_ROWS), epochs / 2, 2.0)
        } else {
            ((rows / 64).min(wanted_rows(rows)), epochs - 1, 1.0)
        };
        if count < FEWEST_HELD_OUT_ROWS || held_epochs < 2 {
            return Self::NONE;
        }
        Self { share: count as f64 / rows as f64, epochs: held_epochs, weight }
    }

    /// The share to hold out of the few `rows` that have some part, so that it can be judged on them.
    pub fn share_of_few(self, rows: f64) -> f64 {
        let share = (WANTED_ROWS_OF_A_PART / rows).min(1.0 / 8.0);
        if self.epochs == 0 { 0.0 } else { share.max(self.share) }
    }

    /// How many of this many rows a job needs room to measure. It has an eighth to spare, because the
    /// example blocks' shares vary.
    pub fn most_rows(rows: u64) -> u64 {
        let count = (rows / 8).min(wanted_rows(rows));
        if count < FEWEST_HELD_OUT_ROWS { 0 } else { count + count / 8 }
    }
}

fn wanted_rows(rows: u64) -> u64 {
    (rows / 128).clamp(WANTED_HELD_OUT_ROWS, MOST_HELD_OUT_ROWS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_share_of_the_rows_is_held_out_of_only_half_the_job() {
        for rows in [10, 300, 5000, 131_000, 132_000, 1 << 20, 1 << 30] {
            for epochs in 1..=20 {
                let HoldOut { share, epochs: held, .. } = HoldOut::new((rows, rows), epochs);
                assert!(held < epochs && share <= 1.0 / 8.0, "{rows} rows, {epochs} epochs");
                assert!(share <= 1.0 / 64.0 || held <= epochs / 2, "{rows} rows, {epochs} epochs");
            }
            let count = HoldOut::new((rows, rows), 10).share * rows as f64;
            assert!(rows < 300 || count.round() as u64 >= (rows / 8).min(2048), "{rows} rows");
        }
    }
}
