//! Chooses the ranges to which tiny columns are clamped, and warns of the values that lie far outside.

use rotamax_algorithm::Limit;

use super::{
    gaps::most_without_zero,
    noise::Verdict,
    profile::{LIMIT_SPREADS, Profile, SMALL_SHARE, SPIKE_RATIO, usual_reach},
    scale::Scale,
    scan::ColumnScan,
};

/// Chooses the limits of the columns that are scaled up, have spikes, or are tiny beside others.
///
/// They are beyond all of the training rows' values, unless the column is clearly useful and some of
/// those lie very far out, or its spikes would shift it. Even then they leave the room that the other
/// columns need, which is much if some rows are long as a whole.
pub(super) fn limits(scan: &ColumnScan, scale: &Scale) -> Vec<Limit> {
    let largest = scan.profiles.iter().map(Profile::variation).fold(0.0, f64::max);
    let tiny_size = SMALL_SHARE * largest.min(1.0);
    let (limited, others): (Vec<_>, Vec<_>) = scan.profiles.iter().partition(|profile| {
        // If most columns are tiny, the others are scaled down instead. A sparse one must then be far
        // smaller, or all the words of tf-idf would get limits.
        let is_tiny = match profile.centre != 0.0 {
            true => profile.is_varied() && profile.variation() < tiny_size,
            false => {
                profile.verdict == Verdict::Useful && SPIKE_RATIO * profile.variation() < tiny_size
            }
        };
        is_tiny || profile.spikes.is_some() || scale.column(profile).factor > 1.0
    });
    let usual_reach = usual_reach(others.into_iter().filter(|profile| profile.is_varied()));
    let mut without_zero = limited.iter().filter(|profile| profile.has_far_zeros()).count();
    let most = most_without_zero(&scan.profiles);
    let limit_of = |profile: &Profile| {
        let far = SPIKE_RATIO.max(4.0 * usual_reach) * profile.variation();
        let is_clamped = profile.spikes.is_some()
            || (profile.full_reach > far && profile.verdict == Verdict::Useful);
        let reach = if is_clamped { profile.reach } else { profile.full_reach };
        let spreads = LIMIT_SPREADS.max(2.0 * usual_reach);
        let radius = (spreads * profile.variation()).max(2.0 * reach);
        let [mut low, mut high] = [-radius, radius]
            .map(|it| ((f64::from(profile.centre) + it) as f32).clamp(f32::MIN, f32::MAX));
        if (low > 0.0 || high < 0.0) && !profile.has_far_zeros() {
            without_zero += 1;
            if without_zero > most {
                (low, high) = (low.min(0.0), high.max(0.0));
            }
        }
        Limit {
            feature: profile.feature,
            low,
            high,
            missing: profile.has_missing_values().then_some(0.0),
            absence: None,
        }
    };
    limited.into_iter().map(limit_of).collect()
}

/// Tells the user of the columns whose rare large values are clamped.
pub(super) fn spike_warning(scan: &ColumnScan) -> Option<String> {
    let far = scan.rare_reach() / SMALL_SHARE;
    let clamped =
        scan.profiles.iter().filter(|it| it.verdict == Verdict::Useful || it.spikes.is_some());
    let mut spiked = clamped.filter(|profile| profile.full_reach > far * profile.spread);
    let Profile { index, spread, full_reach, .. } = spiked.next()?;
    let others = match spiked.count() {
        0 => String::new(),
        count => format!(", and {count} more features are like it"),
    };
    Some(format!(
        "feature {index} usually varies by only {spread:.0e}, but some value is about \
         {full_reach:.0e} away{others}. Such values are clamped, except with --exact; \
         check whether they are mistakes"
    ))
}
