//! Chooses how much each *part* of a model counts. Each vector column is a part, and all other columns
//! together are one more, which comes first. The parts are trained apart, and the model's scores are
//!
//! ```text
//! s = Σ w[p] · scores[p] − (Σw − max w) / 2 · ln prior
//! ```
//!
//! A [`rotamax_kernel::BlendTile`] measures the loss in some *directions* of `w`, and each gets its best
//! calibration. Each part alone is one of them, and a model of one part has no other.
//! The model gets the mean of the directions, weighted by how likely
//! each is to be the best. The loss is convex in `w`, so that mean is no worse than its members are on
//! average. Rows that lack a part are fitted apart from those that have it, which gives the [`GapRule`]s.
//! `journal/vector-blend.md` has the measurements.

use rotamax_kernel::{Blend, Calibration, CandidateLosses, exp, ln};
use serde::{Deserialize, Serialize};

use crate::{GapRule, gaps::GapFactors};

/// The directions' shares are multiples of one over this, or coarser if that would make more directions
/// than the second.
const FINEST_STEPS: usize = 8;
const MOST_IN_THE_LATTICE: usize = 36;

/// With more parts than this the lattice is coarse, so there are also directions near the first blend.
const FEW_PARTS: usize = 4;

/// Parts that have only begun to learn cannot show a temperature beyond these.
const EARLY_TEMPERATURES: std::ops::RangeInclusive<f64> = 0.42..=3.2;

/// No weight is under this share of the largest, because training goes on from the model's weights.
const LEAST_SHARE: f64 = 0.002;

/// A part whose weight is under this share of the largest counts as left out.
const NEGLIGIBLE_SHARE: f32 = 0.03;

/// A further part counts only as far as it lowers the loss by over this share. It is measured before it
/// has finished fitting its noise, so a smaller gain tends to be a loss in the end.
const LEAST_GAIN: f64 = 0.01;

/// The rows count as at most so many that their loss is this. The mean then spans the directions that
/// are nearest to the best one, and so lies between them.
const MOST_EVIDENCE: f64 = 300.0;

/// A parent has evidently learnt the rows if a part fits them best at this many times its own scale. A
/// weak part does not show it, so one that starts with under the second of these is not believed either,
/// if its loss alone is over the third times the best part's.
const SCALE_OF_LEARNT_ROWS: f64 = 1.2;
const MINOR_SHARE: f64 = 0.25;
const MINOR_LOSS: f64 = 1.2;

/// Wrong labels can hide that too. So beside an inherited part, a new one keeps this much of its first share.
const KEPT_BY_A_NEW_PART: f64 = 0.7;

/// Chance alone lets a calibration of their own lower some rows' loss by about 1, and seldom by this.
const GAIN_BY_CHANCE: f64 = 2.0;

/// A row that lacks a text gets the priors in place of a part of the intercepts, and those are not divided by the temperature,
/// which is still unknown. So a model of one part measures each gap as if it had each of these, and interpolates.
pub(crate) const TEMPERATURES_OF_GAPS: [f32; 2] = [0.75, 1.5];

/// At how many of those a model of this many `parts` measures each gap. In a blend the priors count for little.
pub(crate) fn temperatures_of_a_gap(parts: usize) -> usize {
    if parts == 1 { TEMPERATURES_OF_GAPS.len() } else { 1 }
}

/// The blend that has these `weights`, of which the first is the sparse part's if the job `has_sparse`.
pub(crate) fn with_weights(weights: &[f32], has_sparse: bool) -> Blend {
    let (sum, of_columns) = (weights.iter().sum::<f32>(), &weights[usize::from(has_sparse)..]);
    // Every part holds the classes' log priors, though margins leave each only about half of them.
    let repeated = 0.5 * (sum - weights.iter().fold(0.0, |most, it| it.max(most)));
    let kept =
        if has_sparse { 1.0 - repeated / of_columns.iter().sum::<f32>().max(1e-30) } else { 0.0 };
    Blend {
        sparse: if has_sparse { weights[0] } else { sum - repeated },
        columns: of_columns.iter().map(|&weight| [weight, kept * weight]).collect(),
    }
}

/// Whether a part with this weight hardly counts beside one with the `largest`.
pub(crate) fn is_left_out(weight: f32, largest: f32) -> bool {
    weight < NEGLIGIBLE_SHARE * largest
}

/// How many directions a job with this many parts measures.
pub(crate) fn direction_count(parts: usize) -> usize {
    let near_the_first = if parts > FEW_PARTS { 2 * parts } else { 0 };
    lattice_size(parts, lattice_steps(parts)) + usize::from(parts > 1) + near_the_first
}

/// How many sets of losses a job with this many parts adds up. In their order, they are those of:
///
/// 1. Each part alone, on the rows that have no other.
/// 2. Each direction, on the rows that have several parts, and all that it uses.
/// 3. Each direction, on the other rows that have several. That takes three parts.
pub(crate) fn loss_count(parts: usize) -> usize {
    parts + direction_count(parts) * (parts - 1).min(2)
}

fn lattice_steps(parts: usize) -> usize {
    let fits = |&steps: &usize| lattice_size(parts, steps) <= MOST_IN_THE_LATTICE;
    (2..=FINEST_STEPS).take_while(fits).last().unwrap_or(1)
}

fn lattice_size(parts: usize, steps: usize) -> usize {
    (1..=steps).fold(1, |count, step| count * (parts - 1 + step) / step)
}

/// Every way of dealing this many steps to this many parts.
fn lattice(parts: usize, steps: usize) -> Vec<Vec<f64>> {
    if parts == 1 {
        return vec![vec![steps as f64]];
    }
    let ending_with = |last: usize| {
        let starts = lattice(parts - 1, steps - last).into_iter();
        starts.map(move |start| [&start[..], &[last as f64]].concat())
    };
    (0..=steps).flat_map(ending_with).collect()
}

fn length(weights: &[f64]) -> f64 {
    weights.iter().map(|it| it * it).sum::<f64>().sqrt()
}

/// How and when a job fits its calibration and its blend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlendFit {
    /// The epoch that measures the candidates. The model has the result from the end of the next.
    pub epoch: u32,
    /// Whether it measures held-out rows. Otherwise it is the first epoch that learns, and measures
    /// ordinary rows just before they are learnt.
    pub on_held_out_rows: bool,
    pub parts: Vec<Part>,
}

/// What is known of one part before the blend is measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// Its weight until then.
    pub first_weight: f32,
    /// The calibration that it is taken to have alone, unless held-out rows say otherwise.
    pub usual: Calibration,
    /// A factor on the prior probability of every direction that uses it. It is under 1 for a vector
    /// whose classes' means are hardly further apart than chance would put them.
    pub trust: f32,
    /// Whether it comes from a parent model, which may have learnt the rows.
    pub may_know_the_rows: bool,
}

/// The result of a fit.
pub(crate) struct Fitted {
    /// Each part's weight.
    pub weights: Vec<f32>,
    pub odds_compression: f32,
    /// Each part's rule, without its `end`. It is empty if the model is to keep those that it has.
    pub gaps: Vec<GapRule>,
    /// The factors for each gap in the texts that was measured.
    pub of_texts: Vec<GapFactors>,
}

impl BlendFit {
    /// Returns the function that tells [`Blend::add_losses`] which of the [sets](loss_count) a loss is in.
    /// Each gap in the texts has one more set for each direction and [temperature](TEMPERATURES_OF_GAPS), after those.
    pub fn placer(&self, has_sparse: bool) -> impl Fn(usize, u64, u32) -> Option<usize> {
        let bits = |it: &Vec<f64>| it.iter().rfold(0, |bits, &it| bits << 1 | u64::from(it > 0.0));
        let (used, parts) = (Vec::from_iter(self.directions().iter().map(bits)), self.parts.len());
        let (of_sparse, first_of_gaps) = (used.iter().rposition(|&it| it == 1), loss_count(parts));
        move |direction, present, gap| {
            if let Some(gap) = (gap as usize).checked_sub(1) {
                let counts = present.count_ones() as usize == parts || of_sparse == Some(direction);
                return counts.then(|| first_of_gaps + gap * used.len() + direction);
            }
            let present = if has_sparse { present.max(1) } else { present >> 1 };
            if present.count_ones() > 1 {
                let lacks_one = used[direction] & !present != 0;
                return Some(parts + direction + usize::from(lacks_one) * used.len());
            }
            let is_its_own = used.iter().position(|&it| it == present) == Some(direction);
            is_its_own.then(|| present.ilog2() as usize)
        }
    }

    /// The directions, each of length 1. The first is that of the first weights.
    fn directions(&self) -> Vec<Vec<f64>> {
        let first = Vec::from_iter(self.parts.iter().map(|it| f64::from(it.first_weight)));
        let (parts, mut all) = (first.len(), vec![first.clone()]);
        all.extend(lattice(parts, lattice_steps(parts)).into_iter().filter(|_| parts > 1));
        for part in (0..parts).filter(|_| parts > FEW_PARTS) {
            for weight in [0.0, first[part] + length(&first)] {
                all.push([&first[..part], &[weight], &first[part + 1..]].concat());
            }
        }
        all.iter().map(|it| it.iter().map(|weight| weight / length(it)).collect()).collect()
    }

    /// The blends to measure, one for each direction.
    pub fn blends(&self, has_sparse: bool) -> Vec<Blend> {
        let blend = |direction: Vec<f64>| {
            with_weights(&Vec::from_iter(direction.iter().map(|&it| it as f32)), has_sparse)
        };
        self.directions().into_iter().map(blend).collect()
    }

    /// What [`Self::fit`] returns if the first direction is `best` with this calibration, on rows that a parent
    /// may have learnt. Those can show that the model is too sure, but not that it is too unsure.
    fn no_surer_than_at_first(&self, best: Calibration) -> Fitted {
        let first = Vec::from_iter(self.parts.iter().map(|it| f64::from(it.first_weight)));
        let factor = (1.0 / (f64::from(best.temperature) * length(&first))).min(1.0);
        let weights = first.iter().map(|weight| (weight * factor) as f32).collect();
        let odds_compression =
            if factor < 1.0 { best } else { self.parts[0].usual }.odds_compression;
        Fitted { weights, odds_compression, gaps: Vec::new(), of_texts: Vec::new() }
    }

    /// The calibration for rows that have only this `part`. Those have the losses `own`, and other rows would
    /// have had the losses `others` with it alone. The others count unless the two clearly differ.
    fn fit_alone(
        &self,
        part: &Part,
        own: &CandidateLosses,
        others: &CandidateLosses,
    ) -> Calibration {
        if !self.on_held_out_rows {
            return part.usual;
        }
        let [(apart, of_own), (_, of_others), (together, of_all), (_, of_none)] =
            [*own, *others, own.plus(others), CandidateLosses::default()]
                .map(|it| it.fit(part.usual));
        let gain = of_all + of_none - of_own - of_others;
        let share = (1.0 - GAIN_BY_CHANCE / gain.max(GAIN_BY_CHANCE)) as f32;
        let mix = |apart: f32, together: f32| share * apart + (1.0 - share) * together;
        Calibration {
            temperature: 1.0 / mix(1.0 / apart.temperature, 1.0 / together.temperature),
            odds_compression: mix(apart.odds_compression, together.odds_compression),
        }
    }

    /// Fits the model to the [sets of losses](loss_count) that were measured.
    /// `presence` is the share of the rows that have each part, and a part is judged by their loss alone.
    ///
    /// Without held-out rows, the losses are those of parts that had only begun to learn. So they give only
    /// the ratio of the blend's scale to that of its parts, each of which alone would have its usual calibration.
    pub fn fit(&self, sets: &[CandidateLosses], presence: &[f64]) -> Fitted {
        let (directions, usual) = (self.directions(), self.parts[0].usual);
        let (sets, of_gaps) = sets.split_at(loss_count(self.parts.len()).min(sets.len()));
        let (single, several) = sets.split_at(self.parts.len());
        let (whole, lacking) = several.split_at_checked(directions.len()).unwrap_or((single, &[]));
        let fit = |losses: &CandidateLosses| match self.on_held_out_rows {
            true => losses.fit(usual),
            false => losses.fit_temperature(EARLY_TEMPERATURES),
        };
        let (best, mut losses): (Vec<Calibration>, Vec<f64>) = whole.iter().map(fit).unzip();
        losses.iter_mut().zip(lacking).for_each(|(sum, lacking)| *sum += fit(lacking).1);
        let presence = among_rows_with_several(presence);
        if self.on_held_out_rows && self.parts.iter().all(|part| part.may_know_the_rows) {
            return self.no_surer_than_at_first(best[0]);
        }
        let vertex = |part: usize| {
            let vertex = directions.iter().rposition(|it| it[part] == 1.0);
            vertex.expect("the lattice has each part alone")
        };
        let correction = |(number, part): (usize, &Part)| match self.on_held_out_rows {
            true => 1.0,
            false => f64::from(best[vertex(number)].temperature / part.usual.temperature),
        };
        let corrections = Vec::from_iter(self.parts.iter().enumerate().map(correction));
        let least_alone =
            (0..self.parts.len()).map(|it| losses[vertex(it)]).fold(f64::MAX, f64::min);
        // Rows that a part has learnt flatter it, so they cannot earn it a larger share.
        let is_flattered = |part: usize| {
            let is_minor = directions[0][part] < MINOR_SHARE
                && losses[vertex(part)] > MINOR_LOSS * least_alone;
            self.parts[part].may_know_the_rows
                && (is_minor || corrections[part] * SCALE_OF_LEARNT_ROWS < 1.0)
        };
        let has_rival = self.parts.iter().any(|part| part.may_know_the_rows);
        let allowed = Vec::from_iter((0..directions.len()).filter(|&it| {
            self.parts.iter().enumerate().all(|(p, part)| match part.may_know_the_rows {
                true => !is_flattered(p) || directions[it][p] <= directions[0][p],
                false => !has_rival || directions[it][p] >= KEPT_BY_A_NEW_PART * directions[0][p],
            })
        }));

        let parts_in = |it: usize| directions[it].iter().filter(|&&weight| weight > 0.0).count();
        let charged = |it: usize| {
            let used = presence.iter().zip(&directions[it]).filter(|&(_, &weight)| weight > 0.0);
            losses[it] * (1.0 + LEAST_GAIN * used.map(|(share, _)| share).sum::<f64>())
        };
        let least = allowed.iter().fold(f64::MAX, |least, &it| least.min(charged(it)));
        let rarest = presence.iter().copied().fold(1.0, f64::min);
        let evidence = 1.0 / (1.0 / least + rarest / MOST_EVIDENCE);
        let (mut weights, mut compression, mut total) = (vec![0.0; self.parts.len()], 0.0, 0.0);
        let of_gaps = Vec::from_iter(of_gaps.chunks(directions.len()));
        let mut log_factors = vec![0.0; of_gaps.len()];
        for it in allowed {
            // Beforehand, each part alone is as likely as all blends together.
            let prior = if parts_in(it) == 1 { directions.len() as f64 } else { 1.0 };
            let used = self.parts.iter().zip(&directions[it]).filter(|&(_, &weight)| weight > 0.0);
            let prior = used.fold(prior, |prior, (part, _)| prior * f64::from(part.trust));
            let likelihood = prior * exp(evidence * ln(least / charged(it)));
            let sums = weights.iter_mut().zip(&directions[it]);
            let scale = 1.0 / f64::from(best[it].temperature);
            sums.for_each(|(sum, weight)| *sum += likelihood * scale * weight);
            compression += likelihood * f64::from(best[it].odds_compression);
            for (sum, losses) in log_factors.iter_mut().zip(&of_gaps) {
                *sum += likelihood * ln(losses[it].fit_factor(best[it]));
            }
            total += likelihood;
        }

        let correction_for = |shares: &[f64]| {
            exp(shares.iter().zip(&corrections).map(|(share, &it)| share * share * ln(it)).sum())
        };
        let shares = Vec::from_iter(weights.iter().map(|it| it / length(&weights)));
        let scale = length(&weights) / total * correction_for(&shares);
        let weights = Vec::from_iter(shares.iter().map(|share| scale * share.max(LEAST_SHARE)));

        // What is left of the blend without a part gets the scale of the nearest direction.
        let without = |part: usize| {
            let along = |it: usize| -> f64 {
                directions[it].iter().zip(&weights).map(|(a, b)| a * b).sum()
            };
            let candidates = (0..directions.len()).filter(|&it| directions[it][part] == 0.0);
            let nearest = candidates.max_by(|&a, &b| along(a).total_cmp(&along(b)))?;
            let scale = correction_for(&directions[nearest]) / f64::from(best[nearest].temperature);
            Some((scale / length(&[&weights[..part], &weights[part + 1..]].concat())) as f32)
        };
        let rule = |(number, part): (usize, &Part)| {
            let without = without(number)?;
            let Calibration { temperature, odds_compression } =
                self.fit_alone(part, &single[number], &whole[vertex(number)]);
            let alone = 1.0 / (temperature * weights[number] as f32);
            Some(GapRule { end: 0, without, alone, odds_compression })
        };
        let in_a_blend = |(log_factor, losses): (&f64, &[CandidateLosses])| {
            let alone = self.fit_alone(&self.parts[0], &single[0], &whole[vertex(0)]);
            [exp(log_factor / total), losses[vertex(0)].fit_factor(alone)].map(|it| it as f32)
        };
        let interpolated = |&[at_low, at_high]: &[f64; 2]| {
            let [low, high] = TEMPERATURES_OF_GAPS;
            let place = f64::from((best[0].temperature - low) / (high - low)).clamp(-0.25, 1.5);
            [exp((at_low + place * (at_high - at_low)) / total) as f32; 2]
        };
        let of_texts = match self.parts.len() {
            1 => log_factors.as_chunks().0.iter().map(interpolated).collect(),
            _ => log_factors.iter().zip(of_gaps).map(in_a_blend).collect(),
        };
        let fitted = (compression / total) as f32;
        Fitted {
            of_texts,
            gaps: self.parts.iter().enumerate().filter_map(rule).collect(),
            weights: weights.iter().map(|&it| it as f32).collect(),
            odds_compression: if self.on_held_out_rows { fitted } else { usual.odds_compression },
        }
    }
}

/// Turns each part's share of all rows into roughly its share of those that have several parts.
fn among_rows_with_several(presence: &[f64]) -> Vec<f64> {
    let mut falling = presence.to_vec();
    falling.sort_by(|a, b| b.total_cmp(a));
    let of_several = falling.get(1).unwrap_or(&1.0);
    presence.iter().map(|share| (share / of_several).min(1.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(parts: usize) -> BlendFit {
        let part = Part {
            first_weight: 0.5,
            usual: Calibration::NONE,
            trust: 1.0,
            may_know_the_rows: false,
        };
        BlendFit { epoch: 1, on_held_out_rows: false, parts: vec![part; parts] }
    }

    /// Fits a loss that is lowest at `best`. Each part alone is calibrated as that loss says.
    fn fit(plan: &BlendFit, best: &[f64]) -> Vec<f32> {
        let mut plan = plan.clone();
        for (part, best) in plan.parts.iter_mut().zip(best) {
            part.usual.temperature = 1.0 / best.clamp(0.32, 1.0) as f32;
        }
        let losses = |direction: Vec<f64>| {
            CandidateLosses::new(std::array::from_fn(|candidate| {
                let scale = 1.75_f64.powi(candidate as i32 / 6 - 4);
                let errors = direction.iter().zip(best).map(|(weight, best)| scale * weight - best);
                2000.0 * (1.0 + errors.map(|it| it * it).sum::<f64>())
            }))
        };
        let mut sets = vec![CandidateLosses::default(); best.len()];
        sets.extend(plan.directions().into_iter().map(losses));
        plan.fit(&sets, &vec![1.0; best.len()]).weights
    }

    #[test]
    fn the_fit_finds_the_lowest_point_between_the_candidates() {
        for best in [&[0.9, 0.0][..], &[0.8, 0.5], &[0.3, 0.7], &[0.6, 0.0, 0.9], &[0.5; 4]] {
            let found = fit(&plan(best.len()), best);
            let is_near = |(&found, best): (&f32, &f64)| (f64::from(found) - best).abs() < 0.08;
            assert!(found.iter().zip(best).all(is_near), "{found:?} against {best:?}");
        }
    }

    #[test]
    fn any_number_of_useless_parts_are_left_out() {
        for parts in 2..=33 {
            assert_eq!(plan(parts).blends(false).len(), direction_count(parts));
            let found = fit(&plan(parts), &[vec![0.8], vec![0.0; parts - 1]].concat());
            assert!(found[1..].iter().all(|&it| it < 0.01 * found[0]), "{found:?}");
        }
    }

    #[test]
    fn a_part_that_has_learnt_the_rows_gets_no_larger_share() {
        let mut inherited = plan(2);
        inherited.parts[0].may_know_the_rows = true;
        let [learnt, new] = [2.0, 0.9].map(|scale| fit(&inherited, &[scale, 0.0]));
        assert!(learnt[0] <= learnt[1] && new[0] > 1.5 * new[1], "{learnt:?} {new:?}");
    }
}
