//! How a model scores a row that has *gaps*, which is to say that it lacks some of the model's
//! [parts](crate::blend).
//!
//! Parts that say the same thing share their weight. So if one is missing, the others must count for more.
//! `journal/bugs/rows-without-vector-are-too-unsure.md` has the measurements.
//!
//! Rules of other kinds hold the *doubt* that a row gets for lacking a column of a table, or one of its texts. Each of those is
//! for a *run* of features, and has its kind in place of `alone`.

use bytemuck::{Pod, Zeroable};
use rotamax_kernel::exp;
use serde::{Deserialize, Serialize};

use crate::{DataStats, TableColumn};

/// The factor on the scores of a row that lacks some text: if it has a vector, and if it has none.
pub type GapFactors = [f32; 2];

/// The kinds of rules for a run of a table's features. The rule has their column's doubt as `without`, and the column's number
/// as its odds compression. Column 0 has the features between the runs, and no doubt. A row's scores are divided by one more
/// than the doubts of all the columns that it lacks. A solved table has biases in its weights too.
const OF_A_SOLVED_TABLE: f32 = 0.0;
const OF_A_TABLE: f32 = -1.0;

/// The kind of rule whose `without` multiplies the scores of a row that has a feature of its run. The first run has the
/// ordinary sparse features, and a row without those gets no factor. Each other is one feature `text is present`. A row that
/// lacks every text gets only the first rule's factor. The odds compression is the factor for a row without any vector.
const OF_A_TEXT: f32 = -2.0;

/// What one part means for rows with gaps. A model has either none of these, or one for its sparse features
/// (even if there are no such features) and then one for each vector column. Any rules of doubts come before them.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct GapRule {
    /// The part's features end before this one. A row has the part if it has any of them.
    pub end: u32,
    /// The factor for a row that lacks this part, and has several others.
    pub without: f32,
    /// The factor for a row that has no other part.
    pub alone: f32,
    /// The odds compression of a row that has no other part.
    pub odds_compression: f32,
}

/// How one row's scores differ from the plain sum of its terms and the intercept.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowScale {
    /// The factor on its values. It is 1 if the row has sparse features.
    pub of_values: f32,
    /// The factor on its whole scores. The intercepts belong to the sparse part, so they grow only with that.
    pub of_scores: f32,
    /// The row's odds compression. See [`crate::Calibration`].
    pub odds_compression: f32,
}

impl GapRule {
    /// The rule of a part that changes nothing, in a model with this `odds_compression`. It has no features yet.
    pub fn plain(odds_compression: f32) -> Self {
        Self { end: 0, without: 1.0, alone: 1.0, odds_compression }
    }

    /// The rules that stand for the `doubts` of a job that takes steps on data with these `stats`.
    pub(crate) fn of_doubts(stats: &DataStats, doubts: &[f32]) -> Vec<Self> {
        let texts = stats.blank_rows.feature.map(|first| first..stats.shape.sparse_features());
        match texts {
            Some(texts) if [texts.len(), stats.text_columns.claims.len()] == [doubts.len(); 2] => {
                let doubts = std::iter::once(doubts.iter().sum()).chain(doubts.iter().copied());
                Self::of_texts(texts.start, doubts.map(|it| [exp((-it).into()) as f32; 2]))
            }
            None if stats.table.len() == doubts.len() => {
                Self::of_table(&stats.table, doubts, OF_A_TABLE)
            }
            _ => Vec::new(),
        }
    }

    /// The rules that give these `factors` to a row that lacks all its texts, and then to one that lacks each. The features
    /// `text is present` start at the `first`.
    pub(crate) fn of_texts(first: u32, factors: impl Iterator<Item = GapFactors>) -> Vec<Self> {
        let rule = |(end, [without, odds_compression]): (u32, GapFactors)| Self {
            end,
            without,
            alone: OF_A_TEXT,
            odds_compression,
        };
        (first..).zip(factors).map(rule).collect()
    }

    /// The factors from which [`Self::of_texts`] has made some of these `rules`.
    pub fn factors_of_texts(rules: &[Self]) -> Vec<GapFactors> {
        let of_texts = rules.iter().filter(|it| it.alone == OF_A_TEXT);
        of_texts.map(|it| [it.without, it.odds_compression]).collect()
    }

    /// The rules of a solved `table`, whose columns have these `doubts`.
    pub(crate) fn of_solved_table(table: &[TableColumn], doubts: &[f32]) -> Vec<Self> {
        let mut rules = Self::of_table(table, doubts, OF_A_SOLVED_TABLE);
        // It may have biases all the same, of which a child must know.
        rules.extend((rules.is_empty() && !doubts.is_empty()).then(Self::zeroed));
        rules
    }

    fn of_table(table: &[TableColumn], doubts: &[f32], alone: f32) -> Vec<Self> {
        let (mut runs, mut rules) = (Vec::new(), Vec::<Self>::new());
        for (number, (column, &doubt)) in (1_u16..).zip(table.iter().zip(doubts)) {
            runs.extend(
                column.features.iter().filter(|_| doubt > 0.0).map(|it| (it, number, doubt)),
            );
        }
        runs.sort_by_key(|it| it.0.start);
        for (features, column, without) in runs {
            if rules.last().map_or(0, |it| it.end) < features.start {
                rules.push(Self { end: features.start, alone, ..Self::zeroed() });
            }
            rules.push(Self { end: features.end, without, alone, odds_compression: column.into() });
        }
        rules
    }

    /// Whether these are the rules of a solved table.
    pub fn are_of_solved_table(rules: &[Self]) -> bool {
        rules.first().is_some_and(|rule| rule.alone == OF_A_SOLVED_TABLE)
    }

    /// Whether these are the rules of any table.
    pub(crate) fn are_of_table(rules: &[Self]) -> bool {
        rules.first().is_some_and(|rule| [OF_A_SOLVED_TABLE, OF_A_TABLE].contains(&rule.alone))
    }

    /// Some `rules`, without those of the doubts of a job that has taken steps.
    pub fn without_doubts(rules: &[Self]) -> &[Self] {
        &rules[rules.partition_point(|it| it.alone < 0.0)..]
    }

    /// The factor that the `rules` of texts give a row with these `nonzeros`.
    fn factor_of_texts(nonzeros: &[(u32, f32)], rules: &[Self]) -> f32 {
        let has_vector = nonzeros.iter().any(|it| it.0 >= rules[rules.len() - 1].end);
        let of_rule = |rule: &Self| if has_vector { rule.without } else { rule.odds_compression };
        let (mut factor, mut lacking, mut has_more) = (1.0, 0, false);
        for &(feature, value) in nonzeros {
            if feature < rules[0].end {
                has_more |= value >= 0.0;
            } else if let Some(rule) = rules.iter().find(|it| feature < it.end) {
                (factor, lacking) = (factor * of_rule(rule), lacking + 1);
            }
        }
        match has_more {
            true if lacking == rules.len() - 1 => of_rule(&rules[0]),
            true => factor,
            false => 1.0,
        }
    }

    /// The sum of the doubts of a table's columns in which a row has none of its `nonzeros`.
    fn doubt_of(nonzeros: &[(u32, f32)], rules: &[Self]) -> f32 {
        let column = |rule: &Self| rule.odds_compression as usize;
        let mut doubts = vec![0.0; 1 + rules.iter().map(column).max().unwrap_or(0)];
        rules.iter().for_each(|rule| doubts[column(rule)] = rule.without);
        for &(feature, _) in nonzeros {
            if let Some(rule) = rules.get(rules.partition_point(|it| it.end <= feature)) {
                doubts[column(rule)] = 0.0;
            }
        }
        doubts.iter().sum()
    }

    /// Whether these could be a model's rules.
    pub fn are_sound(rules: &[Self]) -> bool {
        if Self::are_of_table(rules) {
            let is_sound = |rule: &Self| {
                rule.alone == rules[0].alone
                    && (0.0..1e6).contains(&rule.without)
                    && (0.0..=TableColumn::MOST_FEATURES as f32).contains(&rule.odds_compression)
            };
            return rules.is_sorted_by_key(|rule| rule.end) && rules.iter().all(is_sound);
        }
        let is_sound = |rule: &Self| {
            [rule.without, rule.alone].iter().all(|it| it.is_normal() && *it > 0.0)
                && (0.0..f32::INFINITY).contains(&rule.odds_compression)
        };
        let (of_texts, of_parts) =
            rules.split_at(rules.iter().take_while(|it| it.alone == OF_A_TEXT).count());
        of_parts.len() <= 1 + crate::RowVector::MOST_COLUMNS
            && rules.is_sorted_by_key(|rule| rule.end)
            && of_parts.iter().all(is_sound)
            && of_texts.iter().all(|&rule| is_sound(&Self { alone: rule.odds_compression, ..rule }))
    }

    /// The factor on the scores of a row that has no vector.
    pub(crate) fn without_vectors(rules: &[Self]) -> f32 {
        rules.first().filter(|_| !Self::are_of_table(rules)).map_or(1.0, |rule| rule.alone)
    }
}

impl RowScale {
    /// The scale of a row with these `nonzeros`, in a model that has these `rules` and this `odds_compression`.
    #[inline]
    pub fn of(nonzeros: &[(u32, f32)], rules: &[GapRule], odds_compression: f32) -> Self {
        if rules.is_empty() {
            return Self { of_values: 1.0, of_scores: 1.0, odds_compression };
        }
        if GapRule::are_of_table(rules) {
            let of_scores = 1.0 / (1.0 + GapRule::doubt_of(nonzeros, rules));
            return Self { of_values: 1.0, of_scores, odds_compression };
        }
        if rules[0].alone == OF_A_TEXT {
            let of_parts = GapRule::without_doubts(rules);
            let factor = GapRule::factor_of_texts(nonzeros, &rules[..rules.len() - of_parts.len()]);
            let scale = Self::of(nonzeros, of_parts, odds_compression);
            return Self { of_scores: factor * scale.of_scores, ..scale };
        }
        let (mut present, mut start) = (0_u64, 0);
        for (part, rule) in rules.iter().enumerate() {
            let features = std::mem::replace(&mut start, rule.end)..rule.end;
            // Only the feature that says that a text is missing is ever negative and alone among the sparse ones.
            let is_of_part =
                |it: &(u32, f32)| features.contains(&it.0) && (part > 0 || it.1 >= 0.0);
            present |= u64::from(nonzeros.iter().any(is_of_part)) << part;
        }
        let present = present.max(1);
        let (factor, odds_compression) = if present.is_power_of_two() {
            let rule = rules[present.ilog2() as usize];
            (rule.alone, rule.odds_compression)
        } else {
            let lacking = rules.iter().enumerate().filter(|(part, _)| present >> part & 1 == 0);
            (lacking.map(|(_, rule)| rule.without).product(), odds_compression)
        };
        let (of_values, of_scores) = if present & 1 == 1 { (1.0, factor) } else { (factor, 1.0) };
        Self { of_values, of_scores, odds_compression }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tables_row_adds_up_the_doubts_of_the_columns_that_it_lacks() {
        let column = |features| TableColumn { features, ..Default::default() };
        let table = [column(vec![2..4, 4..5]), column(vec![5..6, 8..9])];
        let rules = GapRule::of_solved_table(&table, &[1.0, 2.0]);
        assert!(GapRule::are_sound(&rules));
        for (features, divisor) in [
            (&[8, 2][..], 1.0),
            (&[4, 5, 9], 1.0),
            (&[1, 8], 2.0),
            (&[3, 4, 6], 3.0),
            (&[0, 7, 9], 4.0),
        ] {
            let nonzeros = Vec::from_iter(features.iter().map(|&it| (it, 0.0)));
            assert_eq!(RowScale::of(&nonzeros, &rules, 0.1).of_scores, 1.0 / divisor);
        }
    }

    #[test]
    fn a_rows_scale_follows_the_parts_that_it_has() {
        let rules = [(10, 2.0), (14, 3.0), (18, 5.0), (22, 7.0)].map(|(end, without)| GapRule {
            end,
            without,
            alone: 10.0 * without,
            odds_compression: 0.5,
        });
        for (features, [of_values, of_scores, odds_compression]) in [
            (&[21, 0, 10, 17][..], [1.0, 1.0, 0.1]),
            (&[9, 13], [1.0, 35.0, 0.1]),
            (&[13, 14, 18], [2.0, 1.0, 0.1]),
            (&[14, 17], [50.0, 1.0, 0.5]),
            (&[3], [1.0, 20.0, 0.5]),
            (&[], [1.0, 20.0, 0.5]),
        ] {
            let nonzeros = Vec::from_iter(features.iter().map(|&it| (it, 0.0)));
            let expected = RowScale { of_values, of_scores, odds_compression };
            assert_eq!(RowScale::of(&nonzeros, &rules, 0.1), expected);
        }
    }
}
