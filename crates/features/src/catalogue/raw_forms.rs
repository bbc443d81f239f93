//! Finds a model's [`RawForms`] in its labels and features.

use std::ops::Range;

use super::Catalogue;
use rotamax_sources::{Contained, RawForms};

/// In texts that still have a CSV library's quoting, at least one in seven of the character n-grams
/// with a quote has two in a row. One in this many is taken to show that.
const QUOTES_PER_DOUBLED_QUOTE: u64 = 10;

impl Catalogue {
    /// The forms that the model has learnt undecoded, and that its queries must therefore keep.
    pub fn raw_forms(&self) -> &RawForms {
        self.raw_forms.get_or_init(|| {
            let mut forms = RawForms::default();
            let is_quoted = |label: &String| matches!(label.as_bytes(), [b'"', .., b'"']);
            forms.needless_quotes =
                self.options().has_raw_fields() && self.labels().iter().any(is_quoted);
            let labels = highest(self.labels().iter().map(|label| label.parse().ok()));
            forms.columns.extend(labels.map(|it| (self.options().label_name().to_owned(), it)));
            // A later model's doubled quotes are known to be its texts' own.
            forms.quotes = self.options().raw_cells && self.has_doubled_quotes();
            // A column that is read in several ways is judged by the first, which is not its bins.
            for input in self.featuriser.inputs().iter().rev() {
                match self.contained_in(&input.groups) {
                    Some(contained) => forms.columns.insert(input.name.clone(), contained),
                    None => forms.columns.remove(&input.name),
                };
            }
            forms
        })
    }

    /// The features of the groups that `is_wanted` picks.
    fn features_of(&self, is_wanted: impl Fn(u16) -> bool) -> impl Iterator<Item = u32> {
        let runs = self.header.contents.runs.iter().scan(0, |end, run| {
            *end += run.features;
            Some((run.group, *end - run.features..*end))
        });
        runs.filter(move |(group, _)| is_wanted(*group)).flat_map(|(_, features)| features)
    }

    fn has_doubled_quotes(&self) -> bool {
        let Some(groups) = self.groups() else { return false };
        let (mut all, mut doubled) = (0, 0);
        for feature in self.features_of(|group| groups.is_characters(group)) {
            let (term, rows) = (self.term(feature), self.rows_with(feature).unwrap_or(1));
            all += rows * u64::from(term.contains(&b'"'));
            doubled += rows * u64::from(term.windows(2).any(|pair| pair == b"\"\""));
        }
        doubled * QUOTES_PER_DOUBLED_QUOTE > all
    }

    /// What the model has of the column with these groups, unless that cannot come from ordinals.
    fn contained_in(&self, column: &Range<usize>) -> Option<Contained> {
        let groups = self.groups().filter(|it| !column.is_empty() && column.end <= it.len())?;
        let group = column.start as u16;
        // A later model has decoded its periods, so only what they cannot look like is ordinals.
        let is_decoded = !self.options().raw_cells;
        if let Some((lowest, highest)) = groups.outermost_centres(group) {
            return Some(match is_decoded {
                true => Contained::DecodedBins(lowest as i64),
                false => Contained::Bins(highest as i64),
            });
        }
        if is_decoded && groups.is_text(group) {
            return None;
        }
        // The words of `2021-11` are integers too, but an ordinal is one word and has no leading zero.
        let is_whole = !groups.is_characters(group);
        let occurrences = self.header.contents.term_counts.occurrences.get(&group);
        if is_whole && occurrences.is_some_and(|&(all, _)| all > self.shape().rows) {
            return None;
        }
        let terms = self.features_of(|it| it == group).map(|it| self.term(it).trim_ascii());
        highest(terms.filter(|term| !term.is_empty()).map(|term| {
            let is_padded = is_whole && matches!(term, [b'0', _, ..]);
            str::from_utf8(term).ok().filter(|_| !is_padded)?.parse().ok()
        }))
    }
}

/// The highest of some values, if they are all integers.
fn highest(mut values: impl Iterator<Item = Option<i64>>) -> Option<Contained> {
    let first = values.next()??;
    values.try_fold(first, |most, value| Some(most.max(value?))).map(Contained::Integers)
}
