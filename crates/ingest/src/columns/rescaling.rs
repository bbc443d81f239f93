//! Decides whether any columns are rescaled, and gathers all that follows from that.

use rotamax_algorithm::{Column, Limit, MutedColumns};

use super::{
    gaps::Absence,
    limits::{limits, spike_warning},
    muting::{add_unchanged, mute},
    noise::Verdict,
    profile::{Profile, SMALL_SHARE, SPIKE_SHARE, Spikes, Zeros},
    scale::{LARGEST_RAISED_VALUE, Scale},
    scan::ColumnScan,
};
use crate::{rescaler::Rescaler, summary::RowNorms};

/// Nothing is rescaled unless that halves `‖x‖²` in this share of the rows.
const WORTHWHILE_SHARE: f64 = 0.005;

/// A job without limits takes zeros as they are. It multiplies absences by this, so it learns nothing of them.
const UNUSED_RATIO: f32 = 1.0 / (1_u64 << 40) as f32;

/// The columns that have been chosen for rescaling.
pub(crate) struct Rescaling {
    pub columns: Vec<Column>,
    /// The rows' `‖x‖²` once the columns are rescaled.
    pub norms: RowNorms,
    /// The number of non-zeros that centring adds to the data set.
    pub filled_nonzeros: u64,
    pub muted: Option<MutedColumns>,
    pub limits: Vec<Limit>,
    pub unclamped_ratios: Vec<(u32, f32)>,
    pub warning: Option<String>,
    pub absences: Vec<Absence>,
}

impl Rescaling {
    /// Rescales nothing in rows that have these `norms`.
    pub fn none(norms: RowNorms) -> Self {
        let (columns, limits, unclamped_ratios, absences) = Default::default();
        let (muted, warning) = (None, None);
        Self {
            columns,
            norms,
            filled_nonzeros: 0,
            muted,
            limits,
            unclamped_ratios,
            warning,
            absences,
        }
    }

    /// Gives the absences their features, from the number `first` on, and adds them to the other lists.
    pub fn number_absences(mut self, first: u32) -> Self {
        for (feature, absence) in (first..).zip(&self.absences) {
            let place = self.limits.partition_point(|limit| limit.feature < absence.column);
            self.limits[place].absence = Some(feature);
            self.columns.push(Column { feature, centre: 0.0, factor: absence.factor });
            self.unclamped_ratios.push((feature, UNUSED_RATIO));
            self.filled_nonzeros = self.filled_nonzeros.saturating_add(absence.rows);
        }
        self
    }
}

/// Chooses the columns to rescale, from the plain rows. Returns `None` if that is not worthwhile. It
/// is if some columns are large or, with `for_small`, if some are small.
pub(super) fn choose(scan: ColumnScan, for_small: bool) -> Option<Rescaling> {
    let summary = scan.summary;
    let mut scale = Scale::of(&scan.profiles, summary.rows())?;
    scale.count_centred(&scan.profiles, summary.rows());
    scale.leave_room_for_small(&scan.profiles);
    let large = scale.columns(scan.profiles.iter().filter(|p| p.exceeds(scale.usual_size)));
    let norms = scan.norms(&[]).zip(scan.norms(&large));
    let halved = norms.filter(|(before, after)| *before > 2.0 * after).count();
    // Those norms have no limits yet, so they show nothing of what filling in a large column gains.
    let has_gaps =
        scan.profiles.iter().any(|it| it.has_missing_values() && it.exceeds(scale.usual_size));
    if !has_gaps
        && halved as f64 * scan.row_weight() < WORTHWHILE_SHARE * summary.rows() as f64
        && !(for_small && scan.profiles.iter().any(|p| p.is_small(scale.usual_value)))
    {
        return None;
    }
    // Once any column is rescaled, it costs nothing to centre every one that can be.
    Some(rescale(scan, &scale))
}

/// Chooses the tiny columns to scale up, from the rows of unit length. Returns `None` if there are none.
///
/// Those rows were sampled for having a tiny value, so an ordinary column may look tiny in them. A
/// column is believed to be tiny only if the sample stands for most of the rows that have it. The
/// other rows must have no large value in it, or be so few that theirs can be taken for spikes.
pub(super) fn choose_tiny(mut scan: ColumnScan) -> Option<Rescaling> {
    let (rows, row_weight) = (scan.summary.rows() as f64, scan.row_weight());
    // No value of such a row is over 1, so none counts as large.
    let scale = Scale::around(1.0, 0.0, &scan.profiles, scan.summary.rows());
    let others_are_few = scan.sample.offered as f64 >= (1.0 - SPIKE_SHARE) * rows;
    // A value may be up to twice `full_reach`. Had it been small, its row would have been offered.
    let has_large_value = |profile: &Profile| {
        let reach = profile.full_reach / scale.usual_value;
        let raised = reach * f64::from(scale.column(profile).factor);
        2.0 * reach >= SMALL_SHARE && raised > LARGEST_RAISED_VALUE
    };
    scan.profiles.retain(|profile| {
        scale.column(profile).factor > 1.0
            && 2.0 * f64::from(profile.sampled) * row_weight >= profile.density * rows
            && (!has_large_value(profile) || (others_are_few && profile.verdict == Verdict::Useful))
    });
    for profile in scan.profiles.iter_mut().filter(|profile| has_large_value(profile)) {
        let whole = Profile { reach: profile.full_reach, spikes: None, ..*profile };
        profile.spikes =
            Some(Box::new(Spikes { beyond: profile.reach, zeros: Zeros::Ordinary, whole }));
    }
    (!scan.profiles.is_empty()).then(|| rescale(scan, &scale))
}

/// Rescales every column that the scan has a profile of.
fn rescale(mut scan: ColumnScan, scale: &Scale) -> Rescaling {
    let mut columns = scale.columns(scan.profiles.iter());
    let rescaler = Rescaler::new(&columns, &[]);
    scan.limits = limits(&scan, scale);
    add_unchanged(&mut columns, scan.limits.iter().map(|limit| limit.feature));
    let muted = mute(&scan, scale, &mut columns);
    let missing = |it: &Column| scan.summary.rows().saturating_sub(scan.rows_with(it.feature));
    let unclamped_ratio = |profile: &Profile| {
        let whole = &profile.spikes.as_ref()?.whole;
        let whole = Profile { verdict: profile.verdict, spikes: None, ..*whole };
        let [with, without] = [&whole, profile].map(|it| scale.column(it));
        let ratio = (with.factor / without.factor).max(f32::MIN_POSITIVE);
        (ratio < 1.0).then_some((profile.feature, ratio))
    };
    let absence = |profile: &Profile| {
        let rows = scan.summary.rows().saturating_sub(scan.rows_with(profile.feature));
        let factor = scale.flag(rows as f64 / scan.summary.rows() as f64);
        Absence { index: profile.index, column: profile.feature, rows, factor }
    };
    Rescaling {
        absences: scan.profiles.iter().filter(|it| it.has_missing_values()).map(absence).collect(),
        norms: scan.row_norms(&columns),
        filled_nonzeros: rescaler.filled().iter().map(missing).fold(0, u64::saturating_add),
        columns,
        muted,
        unclamped_ratios: scan.profiles.iter().filter_map(unclamped_ratio).collect(),
        warning: spike_warning(&scan),
        limits: scan.limits,
    }
}
