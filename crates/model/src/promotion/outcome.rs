//! Adds an entry to a store in view of all those before it, and says how a call has ended.

use std::path::PathBuf;

use rotamax_base::{Error, Result};
use serde::Serialize;

use crate::{
    Report,
    compare::Comparison,
    history::{Entry, History, KeptModel, ModelStore, StoreEvent},
};

/// How often a change is decided again because other entries have come first.
const MOST_ATTEMPTS: usize = 50;

/// What the test rows show about a model.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum Judgement {
    /// The first model is only measured.
    Alone(Box<Report>),
    /// Any other is compared with the live one.
    Compared(Box<Comparison>),
}

impl Judgement {
    /// Returns the warnings of the report.
    pub fn warnings(&self) -> Vec<String> {
        match self {
            Self::Alone(it) => it.warnings().cloned().collect(),
            Self::Compared(it) => it.warnings().collect(),
        }
    }
}

/// How a call on a store has ended.
#[derive(Clone, Debug, Serialize)]
pub struct StoreOutcome {
    /// What the store has recorded, now or in an earlier call. `None` if the call was refused without judging.
    pub event: Option<StoreEvent>,
    /// The entry that records it.
    pub entry: Option<u64>,
    /// Whether this call has added that entry. A repeat adds none.
    pub changed: bool,
    /// Why the model is not live, or the week may not go on.
    pub reason: Option<String>,
    /// The model that is live now.
    pub live: LiveModel,
    /// What the test rows showed, if this call has scored them.
    pub report: Option<Judgement>,
}

/// A store's live model, and where its copy is.
#[derive(Clone, Debug, Serialize)]
pub struct LiveModel {
    /// What the log says about it.
    #[serde(flatten)]
    pub model: KeptModel,
    /// This stays the same model, whatever is promoted later.
    pub folder: PathBuf,
}

impl ModelStore {
    /// Returns a model with the place of its copy.
    pub fn located(&self, model: &KeptModel) -> LiveModel {
        LiveModel { model: model.clone(), folder: self.folder_of(model) }
    }

    /// Describes a call that has added no entry. `entry` is the one that it repeats, if any.
    pub(super) fn unchanged(
        &self,
        history: &History,
        entry: Option<&Entry>,
        reason: Option<String>,
    ) -> StoreOutcome {
        StoreOutcome {
            event: entry.map(|it| it.event),
            entry: entry.map(|it| it.number),
            changed: false,
            reason,
            live: self.located(history.live()),
            report: None,
        }
    }

    /// Adds an entry, unless another has got its number.
    pub(super) fn record(&self, entry: Entry) -> Result<Option<StoreOutcome>> {
        Ok(self.append(&entry)?.then(|| StoreOutcome {
            event: Some(entry.event),
            entry: Some(entry.number),
            changed: true,
            reason: entry.reason,
            live: self.located(&entry.live),
            report: None,
        }))
    }

    /// Calls `attempt` until it has an outcome.
    pub(super) fn settle(
        &self,
        mut attempt: impl FnMut() -> Result<Option<StoreOutcome>>,
    ) -> Result<StoreOutcome> {
        let contended = || {
            Error::unavailable("other writers keep changing the store; try again")
                .at(self.location())
        };
        (0..MOST_ATTEMPTS).find_map(|_| attempt().transpose()).unwrap_or_else(|| Err(contended()))
    }

    pub(super) fn overtaken(&self, history: &History, by: &str) -> Error {
        Error::unavailable(format!(
            "{by} meanwhile, so nothing was changed. Model {} is live; see the history, and repeat \
             the command if it still applies",
            history.live().fingerprint.short()
        ))
        .at(self.location())
    }
}
