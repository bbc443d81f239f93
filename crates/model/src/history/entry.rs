//! What a store's log holds. `docs/model-format.md` describes the files.

use std::{
    hash::{BuildHasher, RandomState},
    time::SystemTime,
};

use rotamax_base::{Digest, Error, Result};
use serde::{Deserialize, Serialize};

use super::{request::JobRequest, weeks::WeekPlace};
use crate::Coverage;

/// What an [`Entry`] records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreEvent {
    /// The model has passed the gate, or is the store's first. It is now live.
    Promoted,
    /// The gate has found the model worse.
    Rejected,
    /// The test rows could not show whether the model is worse, so it has not passed.
    Undecided,
    /// The model has been taken out of use, and an earlier one is live again.
    RolledBack,
    /// Only a label map has been recorded.
    Renamed,
}

/// A model of which the store has a copy, and how it did on the test rows of its promotion.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptModel {
    /// Identifies the model.
    pub fingerprint: Digest,
    /// The name of its folder under `models/`, and of its reports under `reports/`.
    pub id: String,
    /// The week that it was trained for, if one was named.
    pub week: Option<String>,
    /// The hash of its training rows.
    pub data_hash: Digest,
    /// The share of the test rows that it got right.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub top1: f64,
    /// Its thresholds for precisions of 90, 95 and 99%.
    pub coverage: [Coverage; 3],
}

impl KeptModel {
    /// Fails unless the model that was found in its folder is this one.
    pub fn check_copy(&self, found: Digest) -> Result<()> {
        (found == self.fingerprint).then_some(()).ok_or_else(|| {
            Error::damaged(format!(
                "the store's folder models/{} has model {} in place of {}; restore that folder, or roll back",
                self.id,
                found.short(),
                self.fingerprint.short()
            ))
        })
    }
}

/// The lines of a label map, each with an old label and a new one.
pub type LabelPairs = Vec<(String, String)>;

/// One step of a store's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place in the log, from 1.
    pub number: u64,
    /// When it was written, in seconds since 1970 by its writer's clock.
    pub time: u64,
    /// A random name, by which a writer whose reply was lost knows its own entry.
    pub writer: String,
    /// What has happened.
    pub event: StoreEvent,
    /// The model that was judged, or was taken out of use.
    pub model: Option<KeptModel>,
    /// The model that it was compared with.
    pub against: Option<Digest>,
    /// Why it has not passed.
    pub reason: Option<String>,
    /// The hash of the gate's figures, which is the same in a repeat.
    pub figures: Option<Digest>,
    /// The week that it belongs to, if one was named.
    pub week: Option<String>,
    /// Where that week comes, if no earlier entry has named it. Releases up to 0.12.0 did not record it.
    pub week_place: Option<WeekPlace>,
    /// The label map that was given. It replaces an earlier one of the same week.
    pub label_map: Option<LabelPairs>,
    /// If the map is new, those of its labels that the models from before its week have, in order. They show which of
    /// its lines rename a class, and which merge one into another.
    #[serde(default)]
    pub known_labels: Vec<String>,
    /// What was asked of the job of a promoted model. Releases up to 0.12.0 did not record it.
    pub request: Option<JobRequest>,
    /// The model that is live after it, so that a reader needs only the last entry.
    pub live: KeptModel,
}

pub(crate) fn random_name() -> String {
    format!("{:016x}", RandomState::new().hash_one(std::process::id()))
}

impl Entry {
    /// Returns a store's first entry, with nothing but its event and the live model.
    pub(crate) fn first(event: StoreEvent, live: &KeptModel) -> Self {
        Self {
            number: 1,
            time: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()),
            writer: random_name(),
            event,
            model: None,
            against: None,
            reason: None,
            figures: None,
            week: None,
            week_place: None,
            label_map: None,
            known_labels: Vec::new(),
            request: None,
            live: live.clone(),
        }
    }
}
