//! Chooses the size that counts as usual, and the centre and the factor that bring a column to it.

use rotamax_algorithm::{Column, nearest_power_of_two};

use super::{
    noise::Verdict,
    profile::{Profile, quantile, rare_reach},
};

/// Each rescaled column may add this share to the mean `‖x‖²` of the other columns.
const SHARE_OF_EACH: f64 = 0.05;
/// All rescaled columns together may add this share.
const SHARE_OF_ALL: f64 = 0.5;
/// A factor is an `f32`, and must be a normal one.
pub(super) const LEAST_FACTOR: f64 = f32::MIN_POSITIVE as f64;
/// A flag's value is within this and its inverse, so that a job can lower it further.
const LEAST_FLAG: f64 = 1e-20;
/// Scaling a column up may take its sampled values to at most this many times the usual one. Rare
/// large values would otherwise multiply the noise in the column's weights.
pub(super) const LARGEST_RAISED_VALUE: f64 = 8.0;

/// The size to which large columns are scaled down, and small ones up.
pub(super) struct Scale {
    pub usual_size: f64,
    /// The size of a usual value outside the large columns, where common columns count for more.
    pub usual_value: f64,
    /// The most that a rescaled column may add to the mean `‖x‖²`. A column that most rows have is
    /// learnt from far more often than a word, so it is made smaller than a word.
    most_energy: f64,
    /// The [`rare_reach`] of the columns that are scaled up.
    pub rare_reach: f64,
}

impl Scale {
    pub fn of(profiles: &[Profile], rows: u64) -> Option<Self> {
        let varied = profiles.iter().filter(|profile| profile.is_varied());
        let mut spreads = Vec::from_iter(varied.map(|profile| profile.spread));
        spreads.sort_unstable_by(f64::total_cmp);
        // If no factor could bring the largest column down so far, the others must come up.
        let least_size = spreads.last()? * LEAST_FACTOR * 8.0;
        Some(Self::around(usual_size(&spreads).max(least_size), least_size, profiles, rows))
    }

    /// The scale that has this usual size, and in which no column is made smaller than `least_size`.
    pub fn around(usual_size: f64, least_size: f64, profiles: &[Profile], rows: u64) -> Self {
        let (large, rest): (Vec<_>, Vec<_>) = profiles.iter().partition(|p| p.exceeds(usual_size));
        let large_in_a_row: f64 = large.iter().map(|profile| profile.density).sum();
        let share = match large.is_empty() {
            true => 0.0,
            false => SHARE_OF_EACH.min(SHARE_OF_ALL / large_in_a_row),
        };
        let rest_energy: f64 = rest.iter().map(|profile| profile.energy()).sum();
        let rest_in_a_row: f64 = rest.iter().map(|profile| profile.density).sum();
        let share_of_the_rest = (share * rest_energy).max(least_size * least_size);
        // Where all columns are dense, the large ones need only be made like the small ones.
        let small = profiles.iter().filter(|profile| profile.spread <= usual_size);
        let usual_value = (rest_energy / rest_in_a_row).sqrt().max(least_size).min(usual_size);
        Self {
            usual_size,
            usual_value,
            rare_reach: Self::rare_reach_beside(usual_value, profiles, rows),
            most_energy: small.map(Profile::energy).fold(share_of_the_rest, f64::max),
        }
    }

    fn rare_reach_beside(usual_value: f64, profiles: &[Profile], rows: u64) -> f64 {
        rare_reach(profiles.iter().filter(|p| p.is_varied() && !p.is_small(usual_value)), rows)
    }

    /// Raises the usual value if it is far larger once the columns count that are large only until they
    /// are centred. They keep their spread, so the tiny columns would otherwise be lost beside them.
    pub fn count_centred(&mut self, profiles: &[Profile], rows: u64) {
        let is_kept = |it: &&Profile| !it.exceeds(self.usual_size) || it.spread <= self.usual_size;
        let energy: f64 = profiles.iter().filter(is_kept).map(Profile::energy).sum();
        let in_a_row: f64 = profiles.iter().filter(is_kept).map(|profile| profile.density).sum();
        let usual_value = (energy / in_a_row).sqrt();
        if usual_value > 2.0 * self.usual_value {
            self.usual_value = usual_value.min(self.usual_size);
            self.rare_reach = Self::rare_reach_beside(self.usual_value, profiles, rows);
        }
    }

    /// Gives each small column its share of `‖x‖²` if no column is large. The others may all be a little
    /// over the usual size, and the small ones would then be made only like each other.
    pub fn leave_room_for_small(&mut self, profiles: &[Profile]) {
        if !profiles.iter().any(|profile| profile.exceeds(self.usual_size)) {
            let energy: f64 = profiles.iter().map(Profile::energy).sum();
            self.most_energy = self.most_energy.max(SHARE_OF_EACH * energy);
        }
    }

    /// Those of these columns that are to be centred or scaled.
    pub fn columns<'a>(&self, profiles: impl Iterator<Item = &'a Profile>) -> Vec<Column> {
        let all = profiles.map(|profile| self.column(profile));
        all.filter(|column| column.factor != 1.0 || column.centre != 0.0).collect()
    }

    /// The value for a flag that this `share` of the rows have.
    pub fn flag(&self, share: f64) -> f32 {
        let size = self.usual_value.min((self.most_energy / share).sqrt());
        nearest_power_of_two(size.clamp(LEAST_FLAG, 1.0 / LEAST_FLAG))
    }

    /// Chooses the centre and the factor of one column.
    pub fn column(&self, profile: &Profile) -> Column {
        let to_reach =
            |size: f64| (size / profile.spread).min((self.most_energy / profile.energy()).sqrt());
        // A column that is far from zero may still be small once it is centred.
        let wanted = if profile.is_small(self.usual_value) {
            let mut most = LARGEST_RAISED_VALUE / profile.reach;
            // To give up a useful column would cost every row more than its few outliers do.
            if profile.verdict != Verdict::Useful {
                most = most.min(self.rare_reach / profile.full_reach);
            }
            to_reach(self.usual_value).min(most * self.usual_value).clamp(1.0, 1.0 / LEAST_FACTOR)
        } else if profile.exceeds(self.usual_size) {
            to_reach(self.usual_size).clamp(LEAST_FACTOR, 1.0)
        } else {
            1.0
        };
        let factor = nearest_power_of_two(wanted);
        Column { feature: profile.feature, centre: profile.centre, factor }
    }
}

/// Chooses the size that counts as usual. It is the median of the columns' spreads, unless most
/// columns are large and would drown out a few small ones, such as flags. Then it is the size of
/// those, but at least 1, because at any usual `C` the penalty leaves smaller columns little
/// influence.
fn usual_size(spreads: &[f64]) -> f64 {
    let (small, median) = (quantile(spreads, 0.1), quantile(spreads, 0.5));
    if median > 8.0 * small { small.max(1.0).min(median) } else { median }
}
