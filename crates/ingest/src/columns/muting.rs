//! Holds down the tiny columns that would harm a model. See [`MutedColumns`].

use rotamax_algorithm::{Column, MutedColumns, nearest_power_of_two};

use super::{
    noise::Verdict,
    profile::SMALL_SHARE,
    scale::{LEAST_FACTOR, Scale},
    scan::ColumnScan,
};
use crate::summary::RowNorms;

/// Chooses the tiny columns that are to be muted, and adds those of them that `columns` lacks.
///
/// Rescaling makes a tiny column as large as the usual ones. One that is only noise gets back the
/// size that it had beside them in the user's units. A doubtful one that has rare large values is
/// lowered until those are harmless, even if most columns are as tiny as it is.
pub(super) fn mute(
    scan: &ColumnScan,
    scale: &Scale,
    columns: &mut Vec<Column>,
) -> Option<MutedColumns> {
    let least_factor = (scale.usual_value / scan.ordinary_size?).max(LEAST_FACTOR);
    let rare_reach = scan.rare_reach();
    let mut ratios = Vec::new();
    for profile in &scan.profiles {
        let wanted = match profile.verdict {
            Verdict::NotTiny | Verdict::Useful => continue,
            Verdict::Doubtful => rare_reach * scale.usual_value / profile.full_reach,
            Verdict::Noise => least_factor,
        };
        let column = scale.column(profile);
        let ratio = nearest_power_of_two(wanted.max(least_factor)) / column.factor;
        if f64::from(ratio) <= SMALL_SHARE {
            ratios.push((column.feature, ratio.max(f32::MIN_POSITIVE)));
        }
    }
    if ratios.is_empty() {
        return None;
    }
    add_unchanged(columns, ratios.iter().map(|&(feature, _)| feature));
    let mut lowered = columns.clone();
    for &(feature, ratio) in &ratios {
        lowered[columns.partition_point(|column| column.feature < feature)].factor *= ratio;
    }
    let RowNorms { typical, long, .. } = scan.row_norms(&lowered);
    Some(MutedColumns { ratios, typical_norm: typical, long_norm: long })
}

/// Adds those of these features that `columns` lacks, as columns that are neither centred nor scaled.
pub(super) fn add_unchanged(columns: &mut Vec<Column>, features: impl Iterator<Item = u32>) {
    columns.extend(features.map(|feature| Column { feature, centre: 0.0, factor: 1.0 }));
    // The sort is stable, so a column that was listed comes first, and stays.
    columns.sort_by_key(|column| column.feature);
    columns.dedup_by_key(|column| column.feature);
}
