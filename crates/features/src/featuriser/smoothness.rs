//! Tests on a sample whether a number column's finer bins say more of the label than its coarser ones.
//!
//! Only exactly rounded arithmetic is used, in a fixed order.

use rotamax_kernel::inverse;

use super::{bins, class_sample::ClassSample};

/// With more classes than this, the sample has too few rows of each to show that it has no fine detail.
const MOST_CLASSES: usize = 32;

/// Finer bins are kept if they gain this many standard errors more than chance would give them.
const SUSPICIOUS: f64 = 2.5;

/// Whether the bins with the `coarse` centres say as much as those with the `fine` ones, in this `group`.
pub(super) fn suffice(sample: &ClassSample, group: usize, coarse: &[f32], fine: &[f32]) -> bool {
    let classes = sample.classes().count();
    if classes > MOST_CLASSES || !(2..fine.len()).contains(&coarse.len()) {
        return false;
    }
    let by_chance = ((fine.len() - coarse.len()) * (classes - 1)) as f64;
    let gain = chi_squared(sample, group, fine) - chi_squared(sample, group, coarse);
    gain < by_chance + SUSPICIOUS * (2.0 * by_chance).sqrt()
}

/// Pearson's χ² of the classes and the bins with these `centres`, for rows that are shared between two bins.
pub(super) fn chi_squared(sample: &ClassSample, group: usize, centres: &[f32]) -> f64 {
    let (mut products, mut by_class) = (vec![vec![0.0; centres.len()]; centres.len()], Vec::new());
    for class in sample.classes() {
        let mut sums = vec![0.0; centres.len()];
        for row in class {
            let Some(term) = row.terms_of(group).next() else {
                continue;
            };
            let (below, share) = bins::locate(centres, f32::from_bits(term.value_bits));
            let shares = [(below, 1.0 - f64::from(share)), (below + 1, share.into())];
            for (bin, share) in shares {
                let rows = row.copies as f64 * share;
                sums[bin] += rows;
                shares.iter().for_each(|&(other, share)| products[bin][other] += rows * share);
            }
        }
        by_class.push(sums);
    }
    // The sample may have no row in some bin.
    (0..centres.len()).for_each(|bin| products[bin][bin] += 1e-6);
    let inverse = inverse(products);
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let of_class = |sums: &Vec<f64>| {
        let solved = Vec::from_iter(inverse.iter().map(|line| dot(line, sums)));
        dot(&solved, sums) / sums.iter().sum::<f64>().max(1.0)
    };
    by_class.iter().flatten().sum::<f64>() * (by_class.iter().map(of_class).sum::<f64>() - 1.0)
}
