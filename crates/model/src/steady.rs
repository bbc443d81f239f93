//! Keeps the label that a row got last week, unless the model is clearly surer of another. A new model
//! otherwise changes many answers that are near ties, although it is no better on them.

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_sources::standard_value;
use serde::{Deserialize, Serialize};

use crate::{Batch, Prediction, Predictions, Query};

/// The default of `--switch-odds`. See journal/steady-answers.md.
pub const DEFAULT_SWITCH_ODDS: f64 = 3.0;

/// The column that has each row's previous answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreviousColumn {
    /// Its name in the data.
    pub name: String,
    /// See [`Steadiness::new`].
    pub switch_odds: f64,
}

/// When a row's previous label gives way.
#[derive(Clone, Copy, Debug)]
pub struct Steadiness {
    switch_odds: f64,
    min_probability: f64,
}

impl Steadiness {
    /// A previous label stays unless the best is `switch_odds` times as likely, or it is under `min_probability`.
    pub fn new(switch_odds: f64, min_probability: Option<f64>) -> Result<Self> {
        if !(1.0..f64::INFINITY).contains(&switch_odds) {
            return Err(Error::bad_input(format!(
                "the switch odds are {switch_odds}; give a number from 1 up, such as 3"
            )));
        }
        Ok(Self { switch_odds, min_probability: min_probability.unwrap_or(0.0) })
    }

    /// Has a query also score the row's `previous` label, in place of its own. Returns that label as the model
    /// would spell it, after its label map.
    pub fn ask(query: &mut Query, previous: &str, model: &Catalogue) -> String {
        let map = &model.options().label_map;
        let standard =
            standard_value(previous, |it| model.class_of(it).is_some() || map.mentions(it));
        let label = map.apply(&standard);
        query.class = model.class_of(label);
        query.class.map_or(label, |it| &model.labels()[it as usize]).to_owned()
    }

    /// Does that for each row of a batch, whose ids end with the previous label at this `place`. It becomes the row's label.
    pub fn ask_batch(batch: &mut Batch, place: usize, model: &Catalogue) {
        for ((query, label), ids) in batch.queries.iter_mut().zip(&mut batch.labels).zip(&batch.ids)
        {
            let previous = ids.get(place).map(|it| it.as_cell()).unwrap_or_default();
            *label = Self::ask(query, &previous, model);
        }
    }

    /// Puts each previous label that stays first among the answers to these [asked](Self::ask) queries.
    pub fn apply<'a>(self, answers: &mut Predictions<'a>, queries: &[Query], labels: &'a [String]) {
        for (row, query) in queries.iter().enumerate() {
            let Some((class, probability)) = query.class.zip(answers.given_probability(row)) else {
                continue;
            };
            let best = &mut answers.best[row];
            let stays = |it: &Prediction| {
                it.class.is_some_and(|best| best != class)
                    && probability >= self.min_probability
                    && it.probability < self.switch_odds * probability
            };
            if best.first().is_some_and(stays) {
                best.remove(
                    best.iter().position(|it| it.class == Some(class)).unwrap_or(best.len() - 1),
                );
                let label = Some(&*labels[class as usize]);
                best.insert(0, Prediction { label, class: Some(class), probability });
            }
        }
    }

    /// Whether a row's answer differs from its `previous` label, which is empty if it had none.
    pub fn has_changed(answer: &Prediction, previous: &str) -> bool {
        answer.label.unwrap_or_default() != previous
    }
}
