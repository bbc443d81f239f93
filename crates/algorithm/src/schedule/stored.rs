//! The form in which a schedule is stored.

use rotamax_base::{Error, Result};

use super::Schedule;
use crate::{Recurrence, Whitening, config::check_stored_recipe, recipe::WarmSteps};

/// [`Schedule::stand_in_bytes`] start with this, which is no recipe's number.
const STAND_IN: u32 = 0;

impl Schedule {
    /// The bytes to store, which start with the version of the recipe.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut front = postcard::to_stdvec(&self.recipe_number);
        if self.recipe_number >= 8 {
            let since_recipe_8 = (&self.warm_steps, self.repeats, &self.balancing);
            front = front.and_then(|bytes| postcard::to_extend(&since_recipe_8, bytes));
        }
        if self.recipe_number >= 9 {
            let since_recipe_9 = (self.mean_copies, self.mean_weight, &self.vector_facts);
            front = front.and_then(|bytes| postcard::to_extend(&since_recipe_9, bytes));
        }
        if self.recipe_number >= 10 {
            front = front.and_then(|bytes| {
                postcard::to_extend(
                    &(self.recurrence, &self.first_gaps, self.first_log_lift),
                    bytes,
                )
            });
        }
        if self.recipe_number >= 11 {
            front = front.and_then(|bytes| {
                postcard::to_extend(
                    &(
                        self.weight_power,
                        &self.solution,
                        &self.whitening,
                        &self.text_presence,
                        self.sparse_share,
                    ),
                    bytes,
                )
            });
            front = front.and_then(|bytes| {
                postcard::to_extend(&(self.has_artefacts, &self.label_shifts), bytes)
            });
        }
        if self.recipe_number >= 13 {
            let since_recipe_13 =
                (&self.doubts, &self.rules_of_doubts, self.calibration_group, &self.text_gaps);
            front = front.and_then(|bytes| postcard::to_extend(&since_recipe_13, bytes));
        }
        if self.recipe_number >= 14 {
            front = front.and_then(|bytes| postcard::to_extend(&self.number_features, bytes));
        }
        let start = (self, &self.limits);
        let has_vectors = !self.vector_lengths.is_empty() || !self.vectors.is_empty();
        let bytes = match &self.recipe.units.adjustments[..] {
            adjustments if has_vectors || self.blend_fit.is_some() => {
                let vectors = (&self.vector_lengths, &self.vectors);
                let start = (start, adjustments, self.averages_penalty, vectors);
                match &self.blend_fit {
                    Some(fit) => postcard::to_stdvec(&(start, fit)),
                    None => postcard::to_stdvec(&start),
                }
            }
            adjustments if self.averages_penalty => {
                postcard::to_stdvec(&(start, adjustments, true))
            }
            [] => postcard::to_stdvec(&start),
            adjustments => postcard::to_stdvec(&(start, adjustments)),
        };
        [front, bytes].map(|it| it.expect("it can be serialized")).concat()
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let damaged = |_| Error::damaged("a job's schedule is damaged");
        let (recipe_number, rest) = postcard::take_from_bytes(bytes).map_err(damaged)?;
        check_stored_recipe(recipe_number)?;
        let ((warm_steps, repeats, balancing), rest) = match recipe_number {
            ..8 => ((WarmSteps::default(), 0, Vec::new()), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let ((mean_copies, mean_weight, vector_facts), rest) = match recipe_number {
            ..9 => ((None, 1.0, Vec::new()), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let ((recurrence, first_gaps, first_log_lift), rest) = match recipe_number {
            ..10 => ((Recurrence::default(), Vec::new(), 0.0), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let ((weight_power, solution, whitening, text_presence, sparse_share), rest) =
            match recipe_number {
                ..11 => ((1.0, None, Whitening::default(), None, 1.0), rest),
                _ => postcard::take_from_bytes(rest).map_err(damaged)?,
            };
        let ((has_artefacts, label_shifts), rest) = match recipe_number {
            ..11 => ((false, Vec::new()), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let ((doubts, rules_of_doubts, calibration_group, text_gaps), rest) = match recipe_number {
            ..13 => ((Vec::new(), Vec::new(), None, None), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let (number_features, rest) = match recipe_number {
            ..14 => (Vec::new(), rest),
            _ => postcard::take_from_bytes(rest).map_err(damaged)?,
        };
        let ((schedule, limits), rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        let mut schedule = Self {
            limits,
            recipe_number,
            warm_steps,
            repeats,
            balancing,
            mean_copies,
            recurrence,
            has_artefacts,
            number_features,
            label_shifts,
            calibration_group,
            doubts,
            rules_of_doubts,
            text_gaps,
            first_gaps,
            first_log_lift,
            weight_power,
            solution,
            whitening,
            text_presence,
            sparse_share,
            mean_weight,
            vector_facts,
            ..schedule
        };
        if !rest.is_empty() {
            let (adjustments, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            schedule.recipe.units.adjustments = adjustments;
            schedule.averages_penalty =
                !rest.is_empty() && postcard::from_bytes(rest).map_err(damaged)?;
            if rest.len() > 1 {
                let (vectors, rest) = postcard::take_from_bytes(&rest[1..]).map_err(damaged)?;
                (schedule.vector_lengths, schedule.vectors) = vectors;
                if !rest.is_empty() {
                    schedule.blend_fit = Some(postcard::from_bytes(rest).map_err(damaged)?);
                }
            }
        }
        Ok(schedule)
    }

    /// Turns what release 0.6.0 wrote for a schedule of an earlier recipe back into that recipe's own form. It
    /// had added the fields of recipe 8.
    pub fn turned_back(bytes: &[u8]) -> Result<Vec<u8>> {
        let ((recipe_number, ..), rest): ((u32, WarmSteps, u8, Vec<f32>), _) =
            postcard::take_from_bytes(bytes).map_err(Error::damaged)?;
        Ok([&postcard::to_stdvec(&recipe_number).expect("it can be serialized"), rest].concat())
    }

    /// The bytes that stand in for the schedule of a parent model whose own is of an earlier recipe.
    /// They hold only the classes of each class block, which is all that a warm start reads.
    pub fn stand_in_bytes(classes_by_block: &[Vec<u32>]) -> Vec<u8> {
        postcard::to_stdvec(&(STAND_IN, classes_by_block)).expect("it can be serialized")
    }

    /// Reads the classes of each class block, from what [`Self::to_bytes`] or
    /// [`Self::stand_in_bytes`] wrote.
    pub fn classes_by_block(bytes: &[u8]) -> Result<Vec<Vec<u32>>> {
        match postcard::take_from_bytes(bytes) {
            Ok((STAND_IN, rest)) => postcard::from_bytes(rest).map_err(Error::damaged),
            _ => Ok(Self::from_bytes(bytes)?
                .block_members
                .into_iter()
                .map(|it| it.classes)
                .collect()),
        }
    }
}
