//! Turns a model's scores into the labels that a user gets. The command line, Python and the
//! server all come through here, so they abstain on the same rows.

use rotamax_base::{Error, Result};

use crate::{
    Query, Scorer, row_bytes, score_all_classes,
    taxonomy::{Search, Taxonomy},
    threads::map_in_pool,
};

/// An ancestor is first sought among this many of a row's best classes, and then among this many
/// times more until the rest cannot change the answer.
const FIRST_SEARCH_CLASSES: u32 = 512;
const SEARCH_GROWTH: u32 = 8;
/// Fewer rows than this are not worth handing to another thread.
const ROWS_PER_TASK: usize = 256;

/// One label that a row is given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Prediction<'a> {
    /// A class's label, or an ancestor in the taxonomy. `None` if the model abstains.
    pub label: Option<&'a str>,
    /// The class, if the label is that of one class.
    pub class: Option<u32>,
    /// The label's probability. If the model abstains, it is that of the row's best class.
    pub probability: f64,
}

/// When to withhold a row's best class, and what to give instead. The default never does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Abstention<'a> {
    min_probability: f64,
    taxonomy: Option<&'a Taxonomy>,
}

impl<'a> Abstention<'a> {
    /// Checks a user's options. The `taxonomy` must be that of the model which is to answer.
    pub fn new(min_probability: Option<f64>, taxonomy: Option<&'a Taxonomy>) -> Result<Self> {
        match min_probability {
            Some(min_probability @ 0.0..=1.0) => Ok(Self { min_probability, taxonomy }),
            Some(other) => Err(Error::bad_input(format!(
                "the minimum probability is {other}, but it must be from 0 to 1"
            ))),
            None if taxonomy.is_some() => Err(Error::bad_input(
                "a label separator changes only the answers that are under a minimum probability, \
                 so give that too",
            )),
            None => Ok(Self::default()),
        }
    }
}

/// Returns the `top` likeliest labels of each row, best first. A row whose best class is under the
/// minimum probability gets just one prediction, which has an ancestor's label or none.
pub fn predict<'a>(
    model: &'a dyn Scorer,
    queries: &[Query],
    top: u32,
    abstention: Abstention,
) -> Result<Vec<Vec<Prediction<'a>>>> {
    let partials = score_all_classes(model, queries, top)?;
    let (labels, least) = (model.catalogue().labels(), abstention.min_probability);
    let mut rows = map_in_pool(&partials, ROWS_PER_TASK, |partial| {
        let mut row = Vec::from_iter(partial.best().iter().map(|&best| Prediction {
            label: Some(&labels[best.class as usize]),
            class: Some(best.class),
            probability: partial.probability(best),
        }));
        if row[0].probability < least {
            row = vec![Prediction { label: None, class: None, ..row[0] }];
        }
        row
    });
    if let Some(taxonomy) = abstention.taxonomy {
        give_ancestors(model, queries, taxonomy, least, &mut rows)?;
    }
    Ok(rows)
}

/// Gives each row that has no label the deepest ancestor with at least the probability `least`.
/// It asks the model only for rows' best classes, so it works wherever the weights are.
fn give_ancestors<'a>(
    model: &'a dyn Scorer,
    queries: &[Query],
    taxonomy: &Taxonomy,
    least: f64,
    rows: &mut [Vec<Prediction<'a>>],
) -> Result<()> {
    let labels = model.catalogue().labels();
    let mut undecided = Vec::from_iter((0..rows.len()).filter(|&row| rows[row][0].label.is_none()));
    let mut top = FIRST_SEARCH_CLASSES;
    while !undecided.is_empty() {
        top = top.min(labels.len() as u32);
        let rows_at_once = model.batch_bytes().div_ceil(2 * row_bytes(0, top));
        for batch in std::mem::take(&mut undecided).chunks(rows_at_once) {
            let queries = Vec::from_iter(batch.iter().map(|&row| queries[row].clone()));
            let found = map_in_pool(&score_all_classes(model, &queries, top)?, 1, |partial| {
                taxonomy.deepest_ancestor(labels, partial.probabilities(), least)
            });
            for (&row, search) in batch.iter().zip(found) {
                match search {
                    Search::Found(label, probability) => {
                        rows[row][0] = Prediction { label: Some(label), class: None, probability };
                    }
                    Search::NoneIsLikelyEnough => {}
                    Search::NeedsMoreClasses => undecided.push(row),
                }
            }
        }
        top = top.saturating_mul(SEARCH_GROWTH);
    }
    Ok(())
}
