//! Chooses the rows of an example block that are held out, and those on which the calibration is fitted.

use foldhash::HashMap;
use rotamax_kernel::{BlendRow, hash_words, mix};

use super::Schedule;
use crate::{
    ExampleBlock, GapRule, Row, RowScale,
    hold_out::WANTED_HELD_OUT_ROWS,
    recipe::FEWEST_ROWS_TO_SPARE_ONE,
    row_groups,
    starved_classes::{DrawnRow, StarvedClasses},
};

/// No row counts as more than this many in the fit, so that a few heavy ones cannot decide it.
const MOST_WEIGHT: f32 = 12.0;

/// Every class block scores every measured row. A job of very many classes measures fewer rows, to stay
/// near this many scorings. See `journal/millions-of-classes.md`.
const MOST_MEASUREMENTS: u64 = 1 << 27;

/// How many rows of the example block with this `index` may be measured. If one of each block would be twice too
/// many, most blocks have none.
fn affordable_rows(class_blocks: u32, example_blocks: u32, index: u32) -> u64 {
    let in_all = (MOST_MEASUREMENTS / u64::from(class_blocks)).max(WANTED_HELD_OUT_ROWS);
    let spacing = (u64::from(example_blocks) / in_all).max(1);
    if u64::from(index).is_multiple_of(spacing) {
        in_all.div_ceil(example_blocks.into())
    } else {
        0
    }
}

/// Goes through the rows of one example block.
pub(super) struct HeldOutRows<'a> {
    schedule: &'a Schedule,
    /// The seed of the draws for single rows.
    seed_of_rows: u64,
    /// The keys of the [`row_groups`], unless each row is drawn alone.
    keys: Option<Vec<u64>>,
    /// The share of those groups whose rows are drawn alone all the same. They stand for the new rows that
    /// will be like old ones.
    recurring_share: f64,
    /// How many rows a group has on average.
    copies: f32,
    /// The rows that may be measured, each with its class.
    measured: Vec<(BlendRow, u32)>,
    /// Every row so far, if the fit is on held-out rows.
    drawn: Vec<DrawnRow>,
    /// For each draw of a measured row, its place among them and how many rows have had that draw.
    measured_draws: HashMap<u64, (usize, f32)>,
    most_measured: usize,
    /// How many rows could have been measured.
    eligible_rows: usize,
}

impl<'a> HeldOutRows<'a> {
    /// Starts on the `block` that has this `index`.
    pub fn new(schedule: &'a Schedule, index: u32, block: &ExampleBlock) -> Self {
        let Schedule { recipe, layout, seed, recurrence, has_artefacts, .. } = schedule;
        let rows = layout.shape.rows;
        let share_of = |class: u32| {
            let rule = schedule.class_rules.get(class as usize);
            rule.map_or(0.0, |rule| f64::from(rule.rows()) / rows as f64)
        };
        let copies = schedule.mean_copies.filter(|_| recipe.hold_out.share > 0.0);
        let (job, numbers) = ((recipe, rows, *has_artefacts), &schedule.number_features);
        let groups = copies.and_then(|_| row_groups::find(block, job, numbers, share_of));
        let are_variants = groups.as_ref().is_some_and(|it| it.are_variants);
        let recurring_share =
            if are_variants { recurrence.of_subjects } else { recurrence.of_rows };
        let keys = groups.map(|it| it.keys);
        let copies = copies.filter(|_| keys.is_some()).unwrap_or(1.0);
        let affordable = affordable_rows(layout.class_blocks(), layout.shape.example_blocks, index);
        let most_measured = layout.blend_rows(block.rows() as u64).min(affordable) as usize;
        Self {
            schedule,
            seed_of_rows: hash_words(&[*seed, index.into()]),
            recurring_share: recurring_share.into(),
            keys,
            copies,
            measured: Vec::new(),
            drawn: Vec::new(),
            measured_draws: HashMap::default(),
            most_measured,
            eligible_rows: 0,
        }
    }

    /// Returns whether the `row` that has this `number` and this `weight` is held out. If it is to be measured
    /// with a [gap](super::text_gaps), its `nonzeros` are put in the order for that.
    pub fn consider(
        &mut self,
        (number, row): (usize, Row),
        weight: f32,
        nonzeros: (&mut [u32], &mut [f32]),
    ) -> bool {
        let Some(fit) = &self.schedule.blend_fit else { return false };
        let (draw, copies) = self.draw(number);
        let rule = &self.schedule.class_rules[row.class as usize];
        let (shared_draw, factor) = match self.schedule.calibration_group {
            Some((group, share_of_group)) => (draw, (row.group == group).then_some(share_of_group)),
            None => (self.draw_of_group(row).unwrap_or(draw), Some(1.0)),
        };
        let is_held_out = factor.is_some_and(|it| as_share(shared_draw) * it < self.share_for(row))
            && rule.may_hold_out
            && (rule.rows() / copies).round() >= FEWEST_ROWS_TO_SPARE_ONE as f32;
        if fit.on_held_out_rows && weight > 0.0 && self.most_measured > 0 {
            self.drawn.push(DrawnRow::new(row.class, is_held_out, shared_draw));
        }
        if weight == 0.0 || factor.is_none() || (fit.on_held_out_rows && !is_held_out) {
            return is_held_out;
        }
        self.eligible_rows += 1;
        if let Some((_, rows)) = self.measured_draws.get_mut(&draw) {
            *rows += 1.0;
        } else if self.measured.len() < self.most_measured {
            self.measured_draws.insert(draw, (self.measured.len(), 1.0));
            let mut measured = BlendRow::whole(number as u16, row.count(), weight.min(MOST_WEIGHT));
            // The few rows that have a rare part are all needed whole.
            let is_common = self.share_for(row) == self.schedule.recipe.hold_out.share;
            if let Some(gaps) = self.schedule.text_gaps.as_ref().filter(|_| is_common) {
                gaps.take_out(mix(!draw), &mut measured, nonzeros);
            }
            if GapRule::are_of_table(&self.schedule.rules_of_doubts) {
                // A table's row is measured as it would be scored, so its gaps do not flatten the answers of whole rows.
                let (nonzeros, rules) =
                    (Vec::from_iter(row.nonzeros()), &self.schedule.rules_of_doubts);
                measured.factor = RowScale::of(&nonzeros, rules, 0.0).of_scores;
            }
            self.measured.push((measured, row.class));
        }
        is_held_out
    }

    /// The random number that a row shares with those that the user has put in its group, if it is in one.
    fn draw_of_group(&self, row: Row) -> Option<u64> {
        (row.group != 0).then(|| hash_words(&[self.schedule.seed, row.group.into(), 0]))
    }

    /// Returns the random number of the row with this `number`, and how many rows share one on average.
    fn draw(&self, number: usize) -> (u64, f32) {
        let seed = mix(self.schedule.seed);
        match self.keys.as_ref().map(|keys| mix(seed.wrapping_add(keys[number]))) {
            Some(draw) if as_share(mix(draw)) >= self.recurring_share => (draw, self.copies),
            _ => (mix(self.seed_of_rows.wrapping_add(number as u64)), 1.0),
        }
    }

    /// The share that is held out of the rows which have this one's parts.
    fn share_for(&self, row: Row) -> f64 {
        let Schedule { recipe, layout, vector_facts, sparse_share, .. } = self.schedule;
        let present = row.vector.map_or(0, |vector| vector.present);
        let columns = vector_facts.iter().enumerate();
        let shares = columns.filter(|(column, _)| present >> column & 1 == 1).map(|it| it.1.share);
        let rare = shares.chain((row.count() > 0).then_some(*sparse_share)).filter(|&it| it < 0.5);
        let of_column = |share: f64| recipe.hold_out.share_of_few(share * layout.shape.rows as f64);
        rare.map(of_column).fold(recipe.hold_out.share, f64::max)
    }

    /// The rows on which the calibration and the blend are fitted.
    ///
    /// A group that has several rows here is measured by most other example blocks too, so it counts
    /// for less. Together the rows count for no more than this block's share of the distinct ones.
    pub fn into_measured(mut self) -> Vec<BlendRow> {
        for &(place, rows) in self.measured_draws.values() {
            self.measured[place].0.weight /= rows * rows;
        }
        let starved = StarvedClasses::of_block(self.drawn);
        let counted = self.measured.iter().filter(|it| starved.lets_count(it.1));
        let mut measured = Vec::from_iter(counted.map(|it| it.0));
        let count = (measured.len() as f32).min(self.eligible_rows as f32 / self.copies);
        let total: f32 = measured.iter().map(|row| row.weight).sum();
        measured.iter_mut().for_each(|row| row.weight = row.weight / total * count);
        measured
    }
}

impl Schedule {
    /// A random number for each row of the `block` with this `index`. Rows that are held out together share theirs.
    /// Those of one of the user's groups do so only if rows are drawn `by_group`.
    pub(crate) fn draws(&self, index: u32, block: &ExampleBlock, by_group: bool) -> Vec<u64> {
        let rows = HeldOutRows::new(self, index, block);
        let draw = |(number, row)| {
            rows.draw_of_group(row).filter(|_| by_group).unwrap_or_else(|| rows.draw(number).0)
        };
        block.iter().enumerate().map(draw).collect()
    }
}

/// Turns a random number into one from 0 to 1.
fn as_share(draw: u64) -> f64 {
    draw as f64 / u64::MAX as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_measured_rows_of_millions_of_classes_do_not_grow_with_the_data() {
        for blocks in [1, 167, 2084, 5000, 16_667, 100_000] {
            let rows: u64 = (0..blocks).map(|index| affordable_rows(93_750, blocks, index)).sum();
            assert!(
                (WANTED_HELD_OUT_ROWS..2 * WANTED_HELD_OUT_ROWS).contains(&rows),
                "{blocks}: {rows}"
            );
        }
    }
}
