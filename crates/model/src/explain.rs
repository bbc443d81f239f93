//! Finds which of a row's features counted most for a class.
//!
//! A score is the intercept plus one term for each feature, but a term alone explains nothing, for
//! two reasons:
//!
//! - Adding the same amount to every class's score changes no probability. So a term is centred: its
//!   mean over the other classes is taken away.
//! - What every row has works as a second intercept. So a category, a number or a vector is compared
//!   with its column's average cell, and a word with its absence.
//!
//! What is left is the centred score of a small made-up row, a *probe*, less that of an empty row. Any
//! [`Scorer`] can answer that, wherever its weights are.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use serde::Serialize;

use crate::{Query, Scorer, row_bytes};

/// Values that are rarer than this are only sampled for a column's average cell, to keep probes short.
const RAREST_AVERAGED_SHARE: f32 = 0.005;

/// A smaller contribution would be printed as 0.00.
const SMALLEST_CONTRIBUTION: f32 = 0.005;

/// One feature's part in a class's score.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Contribution {
    /// The feature's words, column or index.
    pub feature: String,
    /// How much more it added to this class's score than to the average other class's, in natural
    /// logarithms of odds. A category, a number, and a feature whose values lie far from zero are
    /// measured against their usual values.
    pub contribution: f32,
}

/// Returns, for each row and class, the `most` features that moved the score most, whether up or
/// down.
pub fn explain(
    model: &dyn Scorer,
    rows: &[(&Query, u32)],
    most: usize,
) -> Result<Vec<Vec<Contribution>>> {
    let catalogue = model.catalogue();
    let usual = UsualValues::of(catalogue);
    let mut probes = rows.iter().flat_map(|&(query, class)| {
        let each = usual.reasons(query).into_iter().map(|reason| usual.probe(&reason));
        let all = std::iter::once(Vec::new()).chain(each);
        let markers = markers_of_parts(catalogue, query);
        all.map(move |mut nonzeros| {
            for &marker in &markers {
                if nonzeros.iter().all(|&(feature, _)| feature != marker) {
                    nonzeros.push((marker, 0.0));
                }
            }
            Query { class: Some(class), nonzeros, allowed: None }
        })
    });
    let batch_rows = model.batch_bytes().div_ceil(row_bytes(usual.longest_probe(), 0));
    let mut scores = Vec::new();
    while let batch @ [_, ..] = &Vec::from_iter(probes.by_ref().take(batch_rows))[..] {
        for partial in model.score(batch, 0)? {
            let lacking = || Error::damaged("an answer lacks the class that was asked about");
            scores.push(partial.centred_true_score().ok_or_else(lacking)?);
        }
    }

    let mut scores = scores.into_iter();
    let explained = rows.iter().map(|(query, _)| {
        let intercept = scores.next().expect("each probe has a score");
        let terms = usual.reasons(query).into_iter().zip(scores.by_ref());
        let mut terms = Vec::from_iter(terms.map(|(reason, it)| (reason[0].0, it - intercept)));
        terms.retain(|&(_, term)| term.abs() >= SMALLEST_CONTRIBUTION);
        terms.sort_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        let named = terms.into_iter().take(most).map(|(feature, contribution)| Contribution {
            feature: vector_column(catalogue, feature)
                .map_or_else(|| catalogue.feature_name(feature), str::to_owned),
            contribution,
        });
        named.collect()
    });
    Ok(explained.collect())
}

/// One feature of each of the model's parts that a row has. With a zero in those, a probe gets the row's own
/// [`rotamax_algorithm::RowScale`].
fn markers_of_parts(catalogue: &Catalogue, query: &Query) -> Vec<u32> {
    let mut parts = Vec::from_iter(catalogue.vector_columns().map(|(_, features)| features));
    parts.extend(parts.first().map(|vector| 0..vector.start));
    // The feature that says that a text is missing is negative, and marks no part.
    let features = || query.nonzeros.iter().filter(|it| it.1 >= 0.0).map(|it| it.0);
    // In a table of only numbers and categories, each column may be a part.
    let is_table = catalogue
        .header()
        .contents
        .groups
        .as_ref()
        .is_some_and(|it| it.are_numbers_and_categories());
    if is_table {
        return features().collect();
    }
    let marker = |part: &Range<u32>| features().find(|it| part.contains(it));
    let (mut markers, texts) =
        (Vec::from_iter(parts.iter().filter_map(marker)), catalogue.header().text_presence());
    // A row that has sparse features gets a factor for each text that it lacks.
    if let Some(sparse) = marker(&(0..texts.start)) {
        markers.extend(parts.is_empty().then_some(sparse));
        markers.extend(query.nonzeros.iter().map(|it| it.0).filter(|it| texts.contains(it)));
    }
    markers
}

/// The name of the vector column that the feature belongs to, if it belongs to one.
fn vector_column(catalogue: &Catalogue, feature: u32) -> Option<&str> {
    catalogue.vector_columns().find(|(_, features)| features.contains(&feature)).map(|it| it.0)
}

/// Features and their values.
type Nonzeros = Vec<(u32, f32)>;

/// What the training rows usually had, against which a row's features are measured.
struct UsualValues<'a> {
    catalogue: &'a Catalogue,
    /// The usual value of each numbered feature that lies far from zero.
    centres: HashMap<u32, f32>,
    /// For each category or number column, its common features and their shares of its cells.
    average_cells: HashMap<usize, Nonzeros>,
}

impl<'a> UsualValues<'a> {
    fn of(catalogue: &'a Catalogue) -> Self {
        let mut average_cells = HashMap::<usize, Nonzeros>::new();
        let counted = |feature| Some((feature, catalogue.rows_with(feature)?));
        for (feature, rows) in (0..catalogue.shape().features).filter_map(counted) {
            if let Some(column) = catalogue.single_valued_column(feature)
                && !catalogue.is_trend(feature)
            {
                average_cells.entry(column).or_default().push((feature, rows as f32));
            }
        }
        for cell in average_cells.values_mut() {
            let total: f64 = cell.iter().map(|&(_, rows)| rows as f64).sum();
            cell.iter_mut().for_each(|(_, rows)| *rows /= total as f32);
            let all = std::mem::take(cell);
            cell.extend(all.iter().filter(|&&(_, share)| share >= RAREST_AVERAGED_SHARE));
            // A column's weights may all have one large offset, which cancels only if the shares add up to 1. So
            // an even sample of the rare values stands for them all.
            let (mut passed, mut left_out) =
                (0.0, all.iter().filter(|it| it.1 < RAREST_AVERAGED_SHARE).peekable());
            while let Some(&(feature, share)) = left_out.next() {
                passed += share;
                if passed >= RAREST_AVERAGED_SHARE || left_out.peek().is_none() {
                    cell.push((feature, std::mem::take(&mut passed)));
                }
            }
        }
        let centres = catalogue.stats().columns.iter().map(|it| (it.feature, it.centre)).collect();
        Self { catalogue, centres, average_cells }
    }

    /// Cuts a row into the parts that are explained. Each is one feature, except that the features
    /// of a number go together, with its nearer bin first, and so do all the features of a vector.
    fn reasons(&self, query: &Query) -> Vec<Nonzeros> {
        let (mut reasons, mut cells) = (Vec::new(), BTreeMap::<usize, Nonzeros>::new());
        let mut vectors = BTreeMap::<&str, Nonzeros>::new();
        for &(feature, value) in &query.nonzeros {
            if let Some(column) = vector_column(self.catalogue, feature) {
                vectors.entry(column).or_default().push((feature, value));
                continue;
            }
            match self.catalogue.single_valued_column(feature) {
                Some(column) => cells.entry(column).or_default().push((feature, value)),
                None => reasons.push(vec![(feature, value)]),
            }
        }
        for cell in cells.values_mut() {
            cell.sort_by(|a, b| b.1.total_cmp(&a.1));
            cell.sort_by_key(|&(feature, _)| self.catalogue.is_trend(feature));
        }
        reasons.extend(cells.into_values().chain(vectors.into_values()));
        reasons
    }

    /// Returns the probe for one of the [`reasons`](Self::reasons): its features minus their usual
    /// values.
    fn probe(&self, reason: &[(u32, f32)]) -> Nonzeros {
        let (feature, value) = reason[0];
        if vector_column(self.catalogue, feature).is_some() {
            // Its numbers are centred already. Its last feature only says that it is there.
            return reason[..reason.len() - 1].to_vec();
        }
        let column = self.catalogue.single_valued_column(feature);
        let Some(average) = column.and_then(|column| self.average_cells.get(&column)) else {
            return vec![(feature, value - self.centres.get(&feature).unwrap_or(&0.0))];
        };
        // A column's values share one scale, and each has a further factor of its own.
        let factor = |feature: u32| self.catalogue.idf(feature);
        let bins = reason.iter().filter(|it| !self.catalogue.is_trend(it.0));
        let size: f32 = bins.map(|&(feature, value)| value / factor(feature)).sum();
        let mut probe = BTreeMap::from_iter(reason.iter().copied());
        for &(feature, share) in average {
            *probe.entry(feature).or_default() -= size * share * factor(feature);
        }
        probe.into_iter().collect()
    }

    fn longest_probe(&self) -> usize {
        let vectors = self.catalogue.vector_columns().map(|(_, features)| features.len());
        3 + 3 * self.catalogue.input_columns().count()
            + self.average_cells.values().map(Vec::len).chain(vectors).max().unwrap_or(0)
    }
}
