//! Estimates how much of a warm start's data its parent has not seen. A model keeps no rows, so the
//! estimate comes from the sizes of the two data sets and of their classes.

use rotamax_algorithm::DataStats;

/// No class counts for more than this in the mean turnover, so that a few merged classes do not
/// make all the data seem new.
const MOST_TURNOVER: f64 = 4.0;

/// Returns [`rotamax_algorithm::ParentBlock::novelty`]. `child_classes` has the child's class for each
/// of the parent's.
pub(super) fn novelty(child: &DataStats, parent: &DataStats, child_classes: &[Option<u32>]) -> f32 {
    let pairs = parent.classes.iter().zip(child_classes);
    let rows = pairs.filter_map(|(old, &new)| Some((old.rows, child.classes[new? as usize].rows)));
    let change = |old: u64, new: u64| old.abs_diff(new) as f64 / old.max(new).max(1) as f64;
    let (old, new) = (parent.shape, child.shape);
    turnover(rows).max(change(old.rows, new.rows)).max(change(old.nonzeros, new.nonzeros)) as f32
}

/// The share of rows that others have replaced, given each class's old and new number of `rows`.
///
/// Every row that comes or goes at random adds 1 to the variance of its class's change. So a sliding
/// window shows, although its size stays the same.
fn turnover(rows: impl Iterator<Item = (u64, u64)> + Clone) -> f64 {
    let (old_rows, new_rows) = rows.clone().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    let growth = new_rows as f64 / old_rows.max(1) as f64;
    let of_class = |(old, new): (u64, u64)| {
        let surprise = new as f64 - growth * old as f64;
        (surprise * surprise / (old + new).max(1) as f64).min(MOST_TURNOVER)
    };
    (rows.clone().map(of_class).sum::<f64>() / rows.count().max(1) as f64).min(1.0)
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::shuffle_key;

    use super::*;

    #[test]
    fn a_sliding_window_shows_how_far_it_has_moved() {
        let sizes = |first: u64| {
            let mut sizes = [0; 1000];
            (first..first + 100_000)
                .for_each(|row| sizes[shuffle_key(row, 0) as usize % 1000] += 1);
            sizes
        };
        for moved in [0, 2000, 50_000] {
            let found = 100_000.0 * turnover(sizes(0).into_iter().zip(sizes(moved)));
            assert!((found - moved as f64).abs() <= 0.2 * moved as f64, "{found} against {moved}");
        }
    }
}
