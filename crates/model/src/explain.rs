//! Which of a row's features counted most for a class.
//!
//! A score is the intercept plus one term for each feature. So a feature's term is the score of a row
//! that has only that feature, less the score of an empty row. Any [`Scorer`] can answer that,
//! wherever its weights are.

use std::collections::HashMap;

use rotamax_base::{Error, Result};
use serde::Serialize;

use crate::{Query, Scorer, row_bytes};

/// One feature's part in a class's score.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Contribution {
    /// The feature's words, column or index.
    pub feature: String,
    /// What it added to the score, which is in natural logarithms of odds. A feature whose values
    /// lie far from zero is measured against its usual value.
    pub contribution: f32,
}

/// For each row and class, the `most` features that moved the score most, whether up or down.
pub fn explain(
    model: &dyn Scorer,
    rows: &[(&Query, u32)],
    most: usize,
) -> Result<Vec<Vec<Contribution>>> {
    let catalogue = model.catalogue();
    let columns = catalogue.stats().columns.iter();
    let centres: HashMap<u32, f32> = columns.map(|it| (it.feature, it.centre)).collect();
    let centred = |&(feature, value): &(u32, f32)| {
        vec![(feature, value - centres.get(&feature).unwrap_or(&0.0))]
    };
    let mut probes = rows.iter().flat_map(|&(query, class)| {
        let each = std::iter::once(Vec::new()).chain(query.nonzeros.iter().map(centred));
        each.map(move |nonzeros| Query { class: Some(class), nonzeros })
    });
    let (mut scores, batch_rows) = (Vec::new(), model.batch_bytes().div_ceil(row_bytes(1, 1)));
    while let batch @ [_, ..] = &Vec::from_iter(probes.by_ref().take(batch_rows))[..] {
        for partial in model.score(batch, 1)? {
            let lacking = || Error::damaged("an answer lacks the class that was asked about");
            scores.push(partial.true_score().ok_or_else(lacking)?);
        }
    }

    let mut scores = scores.into_iter();
    let explained = rows.iter().map(|(query, _)| {
        let intercept = scores.next().expect("each probe has a score");
        let terms = query.nonzeros.iter().zip(scores.by_ref());
        let mut terms: Vec<_> =
            terms.map(|(&(feature, _), it)| (feature, it - intercept)).collect();
        terms.retain(|&(_, term)| term != 0.0);
        terms.sort_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        let named = terms.into_iter().take(most).map(|(feature, contribution)| Contribution {
            feature: catalogue.feature_name(feature),
            contribution,
        });
        named.collect()
    });
    Ok(explained.collect())
}
