//! Restricts a row's answers to a branch of the taxonomy, and keeps excluded classes out of them. The classes that
//! are left share all the probability.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Mutex, Once},
};

use rotamax_base::{Error, Result};
use rotamax_features::Catalogue;
use rotamax_sources::{composed, excerpt, possible_cells, standard_label, standard_value};
use serde::{Deserialize, Serialize};

use crate::{Batch, ClassSet, Query, Taxonomy};

/// A smaller branch is found again for each row, so that few sets are kept however many classes there are.
const FEWEST_KEPT_CLASSES: usize = 16;

/// The classes of one model that are never answered, as the lengths of runs: allowed, excluded, allowed and so on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exclusions(Vec<u32>);

impl Exclusions {
    /// Finds the classes that have these labels or, with a `separator`, are under them. The model may have lost a
    /// label since the list was made, so one that it lacks gives only a warning. But it must have one of them.
    pub fn of(
        labels: &[String],
        separator: Option<&str>,
        model: &Catalogue,
    ) -> Result<(Self, Option<String>)> {
        let (excluded, warning) = Self::of_known_list(labels, separator, model)?;
        match labels.first().filter(|_| excluded.0.len() < 2) {
            Some(first) => Err(Error::bad_input(format!(
                "the list of excluded labels matches no label: it has lines such as {}, and the labels are such \
                 as {}; give one label on each line, or leave the list out",
                excerpt(first.as_bytes()),
                excerpt(model.labels()[0].as_bytes())
            ))),
            None => Ok((excluded, warning)),
        }
    }

    /// Like [`Self::of`], for a list that has suited an earlier model, and may have outlived all its classes.
    pub fn of_known_list(
        labels: &[String],
        separator: Option<&str>,
        model: &Catalogue,
    ) -> Result<(Self, Option<String>)> {
        if labels.is_empty() {
            return Ok(Default::default());
        }
        let branches = separator.map(|it| Branches::new(it, model)).transpose()?;
        let (mut is_excluded, mut unknown) = (vec![false; model.labels().len()], Vec::new());
        for label in labels {
            let classes = match &branches {
                Some(branches) => branches.classes_under(label, model),
                None => Vec::from_iter(model.class_of(standard_label(label))),
            };
            unknown.extend(classes.is_empty().then_some(label));
            classes.into_iter().for_each(|class| is_excluded[class as usize] = true);
        }
        if !is_excluded.contains(&false) {
            return Err(Error::bad_input("every class of the model is excluded"));
        }
        for label in &unknown {
            check_is_gone(label, separator, model, |class| !is_excluded[class as usize])?;
        }
        let warning = unknown.first().map(|first| {
            let (count, first) = (unknown.len(), excerpt(first.as_bytes()));
            format!(
                "the model lacks {count} of the {} excluded labels, such as {first}",
                labels.len()
            )
        });
        let runs = is_excluded.chunk_by(|a, b| a == b).map(|run| run.len() as u32);
        Ok((Self(is_excluded[0].then_some(0).into_iter().chain(runs).collect()), warning))
    }

    /// Returns how many numbers it has.
    pub fn runs(&self) -> usize {
        self.0.len()
    }

    /// Returns the other classes among so many, if any is excluded.
    fn rest(&self, classes: u32) -> Option<ClassSet> {
        let runs = self.0.iter().scan(0, |end: &mut u32, &length| {
            let start = std::mem::replace(end, end.saturating_add(length).min(classes));
            Some(start..*end)
        });
        (self.0.len() > 1).then(|| ClassSet::of(runs.step_by(2).flatten()))
    }
}

/// Whether `label`, which starts with a `branch` of this many bytes, is at or below it.
fn is_below(label: &str, branch: usize, separator: &str) -> bool {
    let rest = &label[branch..];
    [rest, rest.trim_start()].iter().any(|it| it.is_empty() || it.starts_with(separator))
}

/// Whether `label` is `name` or, with a `separator`, is below it.
pub(crate) fn is_at(label: &str, name: &str, separator: Option<&str>) -> bool {
    label == name
        || separator.is_some_and(|it| label.starts_with(name) && is_below(label, name.len(), it))
}

/// Returns the classes into which the model's label map has turned the labels at or below a former `name`.
fn classes_once_at(name: &str, separator: Option<&str>, model: &Catalogue) -> Vec<u32> {
    let name = standard_label(name);
    let renames = model
        .options()
        .label_map
        .renames_starting(&name)
        .filter(|it| is_at(it.0, &name, separator));
    BTreeSet::from_iter(renames.filter_map(|it| model.class_of(it.1))).into_iter().collect()
}

/// Fails if an excluded label that is no class of the model may yet mean one that `is_allowed`.
fn check_is_gone(
    label: &str,
    separator: Option<&str>,
    model: &Catalogue,
    is_allowed: impl Fn(u32) -> bool,
) -> Result<()> {
    let name = |class: u32| excerpt(model.labels()[class as usize].as_bytes());
    let line = excerpt(label.as_bytes());
    // The map does not say whether it has only renamed a class, or has merged it into another.
    if let Some(new) =
        classes_once_at(label, separator, model).into_iter().find(|&it| is_allowed(it)).map(name)
    {
        return Err(Error::bad_input(format!(
            "{line} is excluded, and the model's label map has turned it into {new}; add that label to the list \
             or, if it may be answered, take {line} out"
        )));
    }
    let mut cells = possible_cells(label).filter_map(|it| model.class_of(standard_label(&it)));
    cells.find(|&it| is_allowed(it)).map(name).map_or(Ok(()), |class| {
        Err(Error::bad_input(format!(
            "the excluded label {line} is no class, but {class} is; give one label on each line, with no other column"
        )))
    })
}

/// Finds the classes of a branch.
struct Branches {
    separator: String,
    /// The classes, in the order of their labels.
    sorted: Vec<u32>,
}

impl Branches {
    fn new(separator: &str, model: &Catalogue) -> Result<Self> {
        let labels = model.labels();
        Taxonomy::check_separator(separator, labels)?;
        let mut sorted = Vec::from_iter(0..labels.len() as u32);
        sorted.sort_by_key(|&class| &labels[class as usize]);
        Ok(Self { separator: separator.to_owned(), sorted })
    }

    /// Returns the classes that are at or below `branch`.
    fn classes_under(&self, branch: &str, model: &Catalogue) -> Vec<u32> {
        self.spelt_under(&self.spelling(branch, model), model).collect()
    }

    /// The same for a branch that is spelt as the model's labels spell it.
    fn spelt_under(&self, branch: &str, model: &Catalogue) -> impl Iterator<Item = u32> {
        let label = |class: &u32| &*model.labels()[*class as usize];
        let from = &self.sorted[self.sorted.partition_point(|it| label(it) < branch)..];
        let starting = &from[..from.partition_point(|it| label(it).starts_with(branch))];
        let is_under = move |class: &u32| is_below(label(class), branch.len(), &self.separator);
        starting.iter().copied().filter(is_under)
    }

    /// Returns a branch as the model's labels would spell it.
    fn spelling(&self, branch: &str, model: &Catalogue) -> String {
        let written = composed(branch.trim()).into_owned();
        if self.spelt_under(&written, model).next().is_some() {
            return written;
        }
        // A number may be spelt `12.0`, but the code `12.10` is not `12.1`.
        let is_same = |it: &String| !it.is_empty() && (self.separator != "." || !it.contains('.'));
        Some(standard_value(branch, |_| false)).filter(is_same).unwrap_or(written)
    }
}

/// Says which classes each row may be given.
pub struct Restriction {
    unexcluded: Option<Arc<ClassSet>>,
    branches: Option<Branches>,
    kept: Mutex<HashMap<String, Arc<ClassSet>>>,
    warning: Once,
}

impl Restriction {
    /// If rows name their branches, `has_branches` is set, and the `separator` is needed.
    pub fn new(
        excluded: &Exclusions,
        has_branches: bool,
        separator: Option<&str>,
        model: &Catalogue,
    ) -> Result<Self> {
        if has_branches && separator.is_none() {
            return Err(Error::bad_input(
                "a branch is the start of a label, so give the label separator too, such as ' > '",
            ));
        }
        let branches = separator.filter(|_| has_branches).map(|it| Branches::new(it, model));
        let unexcluded = excluded.rest(model.shape().classes).map(Arc::new);
        Ok(Self {
            unexcluded,
            branches: branches.transpose()?,
            kept: Mutex::default(),
            warning: Once::new(),
        })
    }

    /// Restricts the query of a row that names this `branch`. A missing one is the whole taxonomy, and one that the
    /// model lacks has no class.
    pub fn apply(&self, query: &mut Query, branch: &str, model: &Catalogue) {
        let is_named = |branches: &&Branches| {
            let is_branch = |mark: &str| branches.spelt_under(mark, model).next().is_some();
            !standard_value(branch, is_branch).trim().is_empty()
        };
        let Some(branches) = self.branches.as_ref().filter(is_named) else {
            return query.allowed.clone_from(&self.unexcluded);
        };
        let spelling = branches.spelling(branch, model);
        let known = self.kept.lock().unwrap().get(&spelling).cloned();
        query.allowed = known.or_else(|| {
            let mut classes = Vec::from_iter(branches.spelt_under(&spelling, model));
            if classes.is_empty() {
                classes = classes_once_at(branch, Some(&branches.separator), model);
            }
            if classes.is_empty() {
                self.warning.call_once(|| {
                    let branch = excerpt(branch.as_bytes());
                    tracing::warn!(
                        "rows get no label if the model lacks their branch, such as {branch}"
                    );
                });
            }
            // Clients choose the spellings, so only that of the model is kept.
            let is_kept = classes.len() >= FEWEST_KEPT_CLASSES
                && model.labels()[classes[0] as usize].starts_with(&spelling);
            classes.retain(|&class| self.unexcluded.as_ref().is_none_or(|it| it.contains(class)));
            let set = Arc::new(ClassSet::of(classes.into_iter()));
            if is_kept {
                self.kept.lock().unwrap().insert(spelling, set.clone());
            }
            Some(set)
        });
    }

    /// Does that for each row of a batch. Any branch is at this `place` among a row's ids.
    pub fn apply_to_batch(&self, batch: &mut Batch, place: usize, model: &Catalogue) {
        for (query, ids) in batch.queries.iter_mut().zip(&batch.ids) {
            let branch = ids.get(place).map(|it| it.as_cell()).unwrap_or_default();
            self.apply(query, &branch, model);
        }
    }
}
