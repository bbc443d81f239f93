//! Says which held-out rows stand for a query, so that a number may be fitted on them.
//!
//! A query meets a model that has learnt all of its class's rows. But rows are held out in groups, and one seller may have most
//! of a class. Such a class is *starved*: the model hardly knows it, and its held-out rows are so wrong that they would flatten
//! every answer. They stay held out, and count in no fit. `journal/rows-that-stand-for-a-query.md` has the measurements.

/// A class is starved if, beside any one of its held-out rows, less than this share of its rows are learnt.
const LEAST_LEARNT_SHARE: f64 = 0.4;

/// Classes are taken to have few groups if two rows of a class share one in over this share of the cases.
const SHARE_OF_FEW_GROUPS: f64 = 1.0 / 16.0;

/// What is known of one row. It sorts by the class, then by whether the row is held out, and then by 31 bits of its draw.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DrawnRow(u64);

impl DrawnRow {
    /// A row of this `class`. Those that are held out together share their `draw`.
    pub fn new(class: u32, is_held_out: bool, draw: u64) -> Self {
        Self(u64::from(class) << 32 | u64::from(is_held_out) << 31 | draw & ((1 << 31) - 1))
    }

    fn class(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn is_held_out(self) -> bool {
        self.0 >> 31 & 1 == 1
    }
}

/// The classes whose held-out rows do not count, in order.
pub(crate) struct StarvedClasses(Vec<u32>);

impl StarvedClasses {
    /// Finds them among `rows` that are all that a model is learnt from and judged on.
    pub fn of_all(mut rows: Vec<DrawnRow>) -> Self {
        rows.sort_unstable();
        Self(by_class(&rows).filter(|it| !keeps_enough(it)).map(|it| it[0].class()).collect())
    }

    /// Finds them from the `rows` of one example block, which are a random part of the data.
    ///
    /// Most classes may have no learnt row here, and thousands elsewhere. So a class needs learnt rows here only if it
    /// has lost several rows in one group, or if the smallest classes here show that classes have few groups.
    pub fn of_block(mut rows: Vec<DrawnRow>) -> Self {
        rows.sort_unstable();
        let pairs = by_class(&rows).filter(|it| it.len() == 2);
        let in_one_group = pairs.clone().filter(|it| it[0] == it[1]).count();
        let have_few_groups = in_one_group as f64 > SHARE_OF_FEW_GROUPS * pairs.count() as f64;
        let has_lost_a_group =
            |rows: &[DrawnRow]| rows.windows(2).any(|it| it[0] == it[1] && it[0].is_held_out());
        let doubted = by_class(&rows).filter(|it| have_few_groups || has_lost_a_group(it));
        Self(doubted.filter(|it| !keeps_enough(it)).map(|it| it[0].class()).collect())
    }

    /// Whether a held-out row of this `class` stands for a query.
    pub fn lets_count(&self, class: u32) -> bool {
        self.0.binary_search(&class).is_err()
    }
}

fn by_class(sorted: &[DrawnRow]) -> impl Iterator<Item = &[DrawnRow]> + Clone {
    sorted.chunk_by(|a, b| a.class() == b.class())
}

/// Whether enough of one class's sorted `rows` are learnt.
fn keeps_enough(rows: &[DrawnRow]) -> bool {
    let learnt = rows.partition_point(|it| !it.is_held_out());
    learnt > 0 && learnt as f64 >= LEAST_LEARNT_SHARE * (rows.len() - 1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each class's draws. The rows with odd ones are held out.
    fn rows(classes: &[&[u64]]) -> Vec<DrawnRow> {
        let of_class = |(class, draws): (u32, &&[u64])| {
            Vec::from_iter(draws.iter().map(|&draw| DrawnRow::new(class, draw % 2 == 1, draw)))
        };
        (0..).zip(classes).flat_map(of_class).collect()
    }

    #[test]
    fn a_class_that_has_lost_most_of_its_rows_does_not_count() {
        let all = rows(&[&[1, 1, 2, 2], &[1, 1, 1, 1, 2], &[3], &[3, 4], &[3, 5]]);
        assert_eq!(StarvedClasses::of_all(all).0, [1, 2, 4]);
    }

    #[test]
    fn a_class_without_learnt_rows_in_a_block_counts_unless_classes_have_few_groups() {
        let apart = rows(&[&[1], &[3, 5], &[2, 4], &[7, 7, 7]]);
        assert_eq!(StarvedClasses::of_block(apart).0, [3]);
        let in_groups = rows(&[&[1], &[3, 4], &[2, 2], &[7, 7, 7]]);
        assert_eq!(StarvedClasses::of_block(in_groups).0, [0, 3]);
    }
}
