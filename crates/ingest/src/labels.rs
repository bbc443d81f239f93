//! A table of the labels that some rows have, with the number of rows and the total weight of each.
//!
//! Every piece of a data set has such a table, with up to all of the classes in it, and the tables
//! are merged while the whole cluster waits. So a table is two flat lists and not a tree.

use std::cmp::{Ordering, Reverse};

use rotamax_algorithm::RowSketch;
use serde::{Deserialize, Serialize};

use rotamax_sources::{Names, excerpt, label_hash};

/// Sample weights are added in units of 2^-48.
const WEIGHT_ONE: f64 = (1_u64 << 48) as f64;

/// The number of rows that have one label, their total weight in fixed point, and their sketch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LabelTotal {
    pub rows: u64,
    weight: u128,
    pub sketch: RowSketch,
}

impl LabelTotal {
    /// The total of one row, without its sketch.
    pub fn of_row(weight: f32) -> Self {
        Self { rows: 1, weight: (f64::from(weight) * WEIGHT_ONE) as u128, ..Self::default() }
    }

    /// The total of rows that have weight 1, without their sketch.
    pub fn of_plain_rows(rows: u8) -> Self {
        Self { rows: rows.into(), weight: u128::from(rows) * WEIGHT_ONE as u128, ..Self::default() }
    }

    pub fn weight(&self) -> f64 {
        self.weight as f64 / WEIGHT_ONE
    }

    pub fn add(&mut self, other: Self) {
        self.rows = self.rows.saturating_add(other.rows);
        self.weight = self.weight.saturating_add(other.weight);
        self.sketch.add(other.sketch);
    }
}

/// A warning names at most this many pairs of labels, because a cluster keeps every job's warnings.
const MOST_PAIRS_NAMED: usize = 3;

/// Distinct labels in byte order, with a total for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Labels {
    names: Names,
    totals: Vec<LabelTotal>,
}

impl Labels {
    /// A table of these labels, without any rows.
    pub fn without_rows(labels: std::collections::BTreeSet<&str>) -> Self {
        let mut table =
            Self { totals: vec![LabelTotal::default(); labels.len()], ..Self::default() };
        labels.into_iter().for_each(|label| table.names.push(label));
        table
    }

    pub fn len(&self) -> usize {
        self.totals.len()
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|index| self.names.get(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &LabelTotal)> {
        self.keys().zip(&self.totals)
    }

    pub fn get(&self, label: &str) -> Option<&LabelTotal> {
        let mut range = 0..self.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.names.get(middle).cmp(label) {
                Ordering::Less => range.start = middle + 1,
                Ordering::Equal => return Some(&self.totals[middle]),
                Ordering::Greater => range.end = middle,
            }
        }
        None
    }

    /// The probability that two rows which are drawn at random have different labels.
    pub fn chance_of_disagreeing(&self) -> f64 {
        let rows = || self.totals.iter().map(|it| it.rows as f64);
        let all: f64 = rows().sum();
        1.0 - rows().map(|it| it * it).sum::<f64>() / (all * all)
    }

    /// Adds the other table's rows to this one's.
    pub fn merge(&mut self, other: &Self) {
        let mut merged = Self { totals: Vec::with_capacity(self.len()), ..Self::default() };
        let (mut ours, mut theirs) = (self.iter().peekable(), other.iter().peekable());
        while let Some(order) = match (ours.peek(), theirs.peek()) {
            (Some(a), Some(b)) => Some(a.0.cmp(b.0)),
            (a, b) => a.map(|_| Ordering::Less).or(b.map(|_| Ordering::Greater)),
        } {
            let (a, b) = (ours.next_if(|_| order.is_le()), theirs.next_if(|_| order.is_ge()));
            let (name, &(mut total)) = a.or(b).expect("one side has a label");
            a.and(b).inspect(|(_, more)| total.add(**more));
            merged.names.push(name);
            merged.totals.push(total);
        }
        drop((ours, theirs));
        *self = merged;
    }

    /// A warning about the labels that differ only in capitals or in white space, if there are any.
    /// They stay separate classes, because `Polish` and `polish` are, and only the user can tell those
    /// from a slip.
    pub fn look_alike_warning(&self) -> Option<String> {
        let mut folded = String::new();
        let key_of = |(index, label)| (folded_hash(label, &mut folded), index);
        let mut keys = Vec::from_iter(self.keys().enumerate().map(key_of));
        let rows = |index: usize| self.totals[index].rows;
        keys.sort_unstable_by_key(|&(hash, index)| (hash, Reverse(rows(index)), index));
        let groups = keys.chunk_by(|a, b| a.0 == b.0);
        let mut pairs =
            Vec::from_iter(groups.flat_map(|same| same[1..].iter().map(|it| (it.1, same[0].1))));
        // Two labels that only a parent model has are no news.
        pairs.retain(|&(_, usual)| rows(usual) > 0);
        // A rare spelling beside a common one is the likeliest to be a slip.
        pairs.sort_unstable_by_key(|&(rare, usual)| {
            (Reverse(rows(usual) / rows(rare).max(1)), rare)
        });
        let show = |index| {
            let plural = if rows(index) == 1 { "" } else { "s" };
            format!("{} ({} row{plural})", excerpt(self.names.get(index).as_bytes()), rows(index))
        };
        let shown = pairs.iter().take(MOST_PAIRS_NAMED);
        let shown = shown.map(|&(rare, usual)| format!("{} and {}", show(rare), show(usual)));
        let others = match pairs.len().saturating_sub(MOST_PAIRS_NAMED) {
            0 => String::new(),
            more => format!(", and {more} more"),
        };
        (!pairs.is_empty()).then(|| {
            format!(
                "labels that differ only in capitals or spaces are separate classes: {}{others}; if \
                 they mean the same, write them in one way",
                Vec::from_iter(shown).join(", ")
            )
        })
    }

    /// Whether a table that was read from bytes is well formed.
    pub fn is_sound(&self) -> bool {
        self.names.len() == self.len() && self.keys().is_sorted_by(|a, b| a < b)
    }

    pub fn memory_bytes(&self) -> usize {
        self.names.memory_bytes() + size_of_val(&*self.totals)
    }
}

/// A hash of the label in lower case, with one space after each word. `scratch` is overwritten.
fn folded_hash(label: &str, scratch: &mut String) -> u64 {
    scratch.clear();
    for word in label.split_whitespace() {
        if word.is_ascii() {
            scratch.extend(word.chars().map(|letter| letter.to_ascii_lowercase()));
        } else {
            // By way of capitals, `ß` becomes `ss`, and both forms of sigma become one.
            scratch.extend(word.chars().flat_map(char::to_uppercase).flat_map(char::to_lowercase));
        }
        scratch.push(' ');
    }
    label_hash(scratch.as_bytes())[0]
}

/// The labels must be distinct, and may come in any order.
impl<'a> FromIterator<(&'a str, LabelTotal)> for Labels {
    fn from_iter<I: IntoIterator<Item = (&'a str, LabelTotal)>>(labels: I) -> Self {
        // Comparing the first eight bytes as a number settles most pairs without reading the text.
        let prefix = |name: &str| {
            let bytes = name.bytes().chain(std::iter::repeat(0)).take(8);
            bytes.fold(0_u64, |prefix, byte| prefix << 8 | u64::from(byte))
        };
        let mut labels = Vec::from_iter(labels.into_iter().map(|it| (prefix(it.0), it.0, it.1)));
        labels.sort_unstable_by(|a, b| (a.0, a.1).cmp(&(b.0, b.1)));
        Self {
            names: labels.iter().map(|&(_, name, _)| name).collect(),
            totals: labels.iter().map(|&(.., total)| total).collect(),
        }
    }
}
