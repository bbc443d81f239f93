//! Finds out whether a model's answers have anything to do with the labels of the test rows. If
//! neither of two models' do, those rows cannot tell a good model from a useless one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Answer;

/// A model beats chance if it does so by this many standard deviations.
const DEVIATIONS: f64 = 4.0;

/// Compares the probability that a model gives to the rows' own labels with what it would give if
/// the labels were shuffled among the rows. Only each row's best few classes count.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ChanceTest {
    rows: f64,
    of_own_labels: Shares,
    by_class: BTreeMap<u32, ClassSums>,
}

#[derive(Default, Serialize, Deserialize)]
struct ClassSums {
    /// The rows that have this class.
    rows: f64,
    /// The sum over all rows of the probability of this class, and of its square.
    probability: Shares,
    squares: Shares,
}

/// A sum of numbers from 0 to 1, in fixed point so that their order changes no bit.
#[derive(Default, Serialize, Deserialize)]
struct Shares(u128);

impl Shares {
    const ONE: f64 = (1_u64 << 48) as f64;

    fn add(&mut self, share: f64) {
        self.0 += u128::from((share * Self::ONE) as u64);
    }

    fn value(&self) -> f64 {
        self.0 as f64 / Self::ONE
    }
}

impl ChanceTest {
    pub fn add(&mut self, answer: &Answer) {
        let Some(class) = answer.class else { return };
        self.rows += 1.0;
        self.by_class.entry(class).or_default().rows += 1.0;
        for &best in answer.partial.best() {
            let probability = answer.partial.probability(best);
            let sums = self.by_class.entry(best.class).or_default();
            sums.probability.add(probability);
            sums.squares.add(probability * probability);
            self.of_own_labels.add(if best.class == class { probability } else { 0.0 });
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.rows += other.rows;
        self.of_own_labels.0 += other.of_own_labels.0;
        for (&class, more) in &other.by_class {
            let sums = self.by_class.entry(class).or_default();
            sums.rows += more.rows;
            sums.probability.0 += more.probability.0;
            sums.squares.0 += more.squares.0;
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        2 * (self.by_class.len() * size_of::<ClassSums>()) as u64
    }

    pub fn beats_chance(&self) -> bool {
        let (mut expected, mut variance) = (0.0, 0.0);
        for ClassSums { rows, probability, squares } in self.by_class.values() {
            let (share, probability, squares) =
                (rows / self.rows, probability.value(), squares.value());
            expected += share * probability;
            variance += share * (1.0 - share) * (squares - probability * probability / self.rows);
        }
        // The second term is for rounding errors, where every row gets the same answer.
        self.of_own_labels.value() - expected
            > DEVIATIONS * variance.max(0.0).sqrt() + 1e-9 * self.rows
    }

    /// Whether the model is no better than chance, although it is sure of most answers. The squares are what
    /// the rows' own labels would get if its probabilities were true.
    pub fn is_sure_in_vain(&self) -> bool {
        let expected: f64 = self.by_class.values().map(|it| it.squares.value()).sum();
        !self.beats_chance()
            && 2.0 * expected > self.rows
            && 2.0 * self.of_own_labels.value() < expected
    }

    /// How many rows have one of the model's labels other than the commonest. With few of those,
    /// not even a good model need beat chance.
    pub fn telling_rows(&self) -> u64 {
        (self.rows - self.by_class.values().map(|it| it.rows).fold(0.0, f64::max)) as u64
    }
}
