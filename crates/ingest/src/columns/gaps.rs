//! Finds the columns that lie far from zero, such as years, and that some rows lack.
//!
//! One weight cannot serve both the small differences between such a column's values and the huge one
//! from zero. So a zero counts as the column's middle, and a feature of its own, the column's *absence*,
//! says that it was missing. `journal/bugs/missing-years-say-nothing.md` has the measurements.

use rotamax_algorithm::Limit;

use super::{
    cells::SampleColumns,
    noise::SampledLabels,
    profile::{KeptIndex, Profile, SMALL_SHARE, quantile},
};

/// The feature that a row gets if it lacks some column.
pub(crate) struct Absence {
    /// The column's index in the data, and its feature.
    pub index: u64,
    pub column: u32,
    /// How many rows lack the column.
    pub rows: u64,
    /// The value that example blocks hold for it.
    pub factor: f32,
}

/// The [`Limit::most_without_zero`] of data whose columns have these `profiles`.
pub(super) fn most_without_zero(profiles: &[Profile]) -> usize {
    let density = |it: &Profile| it.spikes.as_ref().map_or(it.density, |it| it.whole.density);
    Limit::most_without_zero(profiles.iter().map(density).sum())
}

/// Takes the zeros of such columns for missing values, and returns how many columns that was done for. If
/// there are too many, the common ones come first, and then those whose values say most of the `labels`. The data has this many
/// `rows`, and each sampled one stands for `row_weight`.
pub(super) fn leave_out_far_zeros(
    profiles: &mut [Profile],
    (cells, sampled): (&SampleColumns, &[KeptIndex]),
    labels: Option<&SampledLabels>,
    (rows, row_weight): (u64, f64),
) -> usize {
    let mut sizes = Vec::from_iter(profiles.iter().map(|profile| profile.size));
    sizes.sort_unstable_by(f64::total_cmp);
    let core_of = |profile: &Profile| {
        // A word of the usual size may well have much the same value wherever it is.
        if profile.density < 0.5 && SMALL_SHARE * profile.size < quantile(&sizes, 0.5).min(4.0) {
            return None;
        }
        let kept = &sampled[sampled.partition_point(|it| it.feature < profile.feature)];
        let values = Vec::from_iter(cells.of(kept.index).iter().map(|it| f64::from(it.value)));
        // The sample has no rows of length 1, so it may show only the column's sentinels.
        let is_known = 2.0 * values.len() as f64 * row_weight >= kept.rows as f64;
        Profile::without_far_zeros(kept, rows, &values).filter(|_| is_known)
    };
    let with_share = |(place, profile)| {
        let core = core_of(profile)?;
        let share = labels.map_or(0.0, |it| it.clear_share(&core.centred(cells.of(core.index))));
        Some((share, place))
    };
    let mut found = Vec::from_iter(profiles.iter().enumerate().filter_map(with_share));
    found.sort_by(|a, b| b.0.total_cmp(&a.0));
    // Filling a column in makes the rows longer, so one that most of them lack must be seen to matter.
    found.retain(|&(share, place)| share > 0.0 || profiles[place].density >= 0.5);
    found.sort_by_key(|&(_, place)| profiles[place].density < 0.25);
    found.truncate(most_without_zero(profiles));
    for &(_, place) in &found {
        let core = core_of(&profiles[place]).expect("it was found before");
        profiles[place].leave_out_zeros(core);
    }
    found.len()
}
