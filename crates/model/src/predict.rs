//! Turns a model's scores into the labels that a user gets. The command line, Python and the
//! server all come through here, so they abstain on the same rows.

use rotamax_base::{Error, Result};

use crate::{
    Partial, Query, Scored, Scorer,
    answering::Round,
    row_bytes, score_all_classes,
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
    /// The label's probability. If the model abstains, it is that of the row's best class, or 0 if none is allowed.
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
    Predictions::of(model, queries, top, abstention).map(|it| it.best)
}

/// The answers to some rows.
pub struct Predictions<'a> {
    /// What [`predict`] gives for each row.
    pub best: Vec<Vec<Prediction<'a>>>,
    partials: Vec<Partial>,
    /// The rows, in order, that may not be given their own label.
    barred: Vec<usize>,
}

impl<'a> Predictions<'a> {
    /// Does the work of [`predict`].
    pub fn of(
        model: &'a dyn Scorer,
        queries: &[Query],
        top: u32,
        abstention: Abstention,
    ) -> Result<Self> {
        let (mut predicting, labels) =
            (Predicting::new(top, abstention, model.batch_bytes()), model.catalogue().labels());
        while let Some(round) = predicting.next_round(queries) {
            let partials = score_all_classes(model, round.queries(queries), round.top)?;
            predicting.end_round(partials, labels, abstention.taxonomy);
        }
        Ok(predicting.finish(labels, queries))
    }

    /// Leaves these rows, which could not be read, without any prediction.
    #[must_use]
    pub fn without(mut self, bad_rows: &[usize]) -> Self {
        bad_rows.iter().for_each(|&row| self.best[row].clear());
        self
    }

    /// Returns the probability of a row's own label, if it has one that the model knows.
    pub fn given_probability(&self, row: usize) -> Option<f64> {
        let score = self.partials[row].true_score()?;
        let is_barred = self.barred.binary_search(&row).is_ok();
        Some(if is_barred {
            0.0
        } else {
            self.partials[row].probability(Scored { class: 0, score })
        })
    }
}

/// The rounds that predict one batch. After the first, each row that is under the minimum probability
/// is asked for more and more of its best classes, until they show its deepest likely ancestor.
pub(crate) struct Predicting {
    least: f64,
    batch_bytes: usize,
    /// The answers of the first round.
    partials: Option<Vec<Partial>>,
    /// How many classes the next round asks for, the rows that are still to be asked for that many, and
    /// those of the round that is under way.
    top: u32,
    unasked: Vec<usize>,
    asked: Vec<usize>,
    /// The rows that need more classes than that.
    undecided: Vec<usize>,
    /// Each row that has an ancestor, a class under that, the length of its label, and its probability.
    ancestors: Vec<(usize, (usize, usize), f64)>,
}

impl Predicting {
    pub fn new(top: u32, abstention: Abstention, batch_bytes: usize) -> Self {
        let (partials, unasked, asked, undecided, ancestors) = Default::default();
        Self {
            least: abstention.min_probability,
            batch_bytes,
            partials,
            top,
            unasked,
            asked,
            undecided,
            ancestors,
        }
    }

    pub fn next_round(&mut self, queries: &[Query]) -> Option<Round> {
        if self.partials.is_none() {
            return Some(Round { others: None, top: self.top });
        }
        self.unasked.retain(|&row| !queries[row].allowed.as_ref().is_some_and(|it| it.is_empty()));
        let rows_at_once = self.batch_bytes.div_ceil(2 * row_bytes(0, self.top)).max(1);
        self.asked = self.unasked.split_off(self.unasked.len().saturating_sub(rows_at_once));
        let others = Vec::from_iter(self.asked.iter().map(|&row| queries[row].clone()));
        (!others.is_empty()).then_some(Round { others: Some(others), top: self.top })
    }

    pub fn end_round(
        &mut self,
        partials: Vec<Partial>,
        labels: &[String],
        taxonomy: Option<&Taxonomy>,
    ) {
        let Some(taxonomy) = taxonomy else { return self.partials = Some(partials) };
        if self.partials.is_none() {
            let is_unsure =
                |&row: &usize| partials[row].probability(partials[row].best()[0]) < self.least;
            self.unasked = (0..partials.len()).filter(is_unsure).collect();
            (self.partials, self.top) =
                (Some(partials), FIRST_SEARCH_CLASSES.min(labels.len() as u32));
            return;
        }
        let found = map_in_pool(&partials, 1, |it| {
            taxonomy.deepest_ancestor(it.probabilities(), self.least)
        });
        for (&row, search) in self.asked.iter().zip(found) {
            match search {
                Search::Found(label, probability) => self.ancestors.push((row, label, probability)),
                Search::NoneIsLikelyEnough => {}
                Search::NeedsMoreClasses => self.undecided.push(row),
            }
        }
        if self.unasked.is_empty() {
            self.unasked = std::mem::take(&mut self.undecided);
            self.top = self.top.saturating_mul(SEARCH_GROWTH).min(labels.len() as u32);
        }
    }

    pub fn finish<'a>(self, labels: &'a [String], queries: &[Query]) -> Predictions<'a> {
        let partials = self.partials.expect("the first round has ended");
        let mut best = map_in_pool(&partials, ROWS_PER_TASK, |partial| {
            let mut row = Vec::from_iter(partial.best().iter().map(|&best| Prediction {
                label: Some(&labels[best.class as usize]),
                class: Some(best.class),
                probability: partial.probability(best),
            }));
            if row[0].probability < self.least {
                row = vec![Prediction { label: None, class: None, ..row[0] }];
            }
            row
        });
        for (row, query) in best.iter_mut().zip(queries).filter(|it| it.1.allowed.is_some()) {
            row.retain(|it| it.class.is_none_or(|class| query.allows(class)));
            if row.is_empty() || query.allowed.as_ref().is_some_and(|it| it.is_empty()) {
                *row = vec![Prediction { label: None, class: None, probability: 0.0 }];
            }
        }
        for (row, (class, bytes), probability) in self.ancestors {
            best[row][0] =
                Prediction { label: Some(&labels[class][..bytes]), class: None, probability };
        }
        let is_barred =
            |&row: &usize| queries[row].class.is_some_and(|it| !queries[row].allows(it));
        Predictions { best, partials, barred: (0..queries.len()).filter(is_barred).collect() }
    }
}
