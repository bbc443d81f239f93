//! Decides whether a model comes from a repeat of a job whose model has been promoted.
//!
//! A repeat seldom has the same fingerprint: the store may have got another label map, the job may have started from
//! the very model that it repeats, and the release may be another. So it is known by its rows, its options and its
//! week's own map. See journal/repeats-and-label-maps.md.

use std::collections::BTreeMap;

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_features::CatalogueHeader;
use rotamax_sources::LabelMap;

use super::copies::Described;
use crate::history::{Entry, History, JobRequest, KeptModel, ModelStore, StoreEvent};

/// How a model stands to the promotions of a store.
pub(super) enum Novelty<'a> {
    /// It must be judged.
    New,
    /// The live model, which this entry has promoted, stands for it.
    Live(&'a Entry),
    /// It may not become live, for this reason.
    Spent(String),
}

/// A model that is to be promoted.
pub(super) struct Offer<'a> {
    pub model: &'a Described,
    pub request: &'a JobRequest,
    /// The entry that would record its week and its map.
    pub entry: &'a Entry,
    /// The history with that entry.
    pub future: &'a History,
    /// All the maps of that history.
    pub label_map: &'a LabelMap,
}

/// What is known of the job of a promoted model.
struct EarlierJob {
    /// `None` if an earlier release has promoted it, and its copy has been deleted.
    request: Option<JobRequest>,
    /// Whether it was given the rows of the offer.
    rows: SameRows,
}

#[derive(Clone, Copy, PartialEq)]
enum SameRows {
    Yes,
    No,
    /// One of the two has no hash of its rows, and nothing else shows a difference.
    Perhaps,
}

fn rows_by_label<'a>(header: &'a CatalogueHeader, map: &'a LabelMap) -> BTreeMap<&'a str, u64> {
    let mut rows = BTreeMap::new();
    for (label, class) in header.labels().iter().zip(&header.stats().classes) {
        *rows.entry(map.apply(label)).or_default() += class.rows;
    }
    rows.retain(|_, rows| *rows > 0);
    rows
}

fn taken_out_of_use(entry: &Entry, kept: &KeptModel) -> String {
    format!(
        "model {0} was promoted in entry {1}, and has since been replaced or rolled back; to make it live again, use \
         `rollback --to {0}`",
        kept.fingerprint.short(),
        entry.number
    )
}

impl ModelStore {
    /// Compares an offer with the job of the model that `entry` has promoted. For what the entry does not record, it
    /// reads the model's copy.
    fn earlier_job(&self, entry: &Entry, offer: &Offer) -> Result<EarlierJob> {
        let mut request = entry.request.clone();
        let rows = match request.as_ref().and_then(|it| it.rows).zip(offer.request.rows) {
            Some((theirs, ours)) if theirs == ours => SameRows::Yes,
            Some(_) => SameRows::No,
            None => {
                let is_gone =
                    |it: &Error| matches!(it.kind, ErrorKind::BadInput | ErrorKind::Damaged);
                let copy = match Described::at(&self.folder_of(&entry.live)) {
                    Err(error) if is_gone(&error) => None,
                    copy => Some(copy?),
                };
                request = request.or(copy.as_ref().map(|it| it.request(offer.label_map)));
                let counts = |it| rows_by_label(it, offer.label_map);
                match copy {
                    _ if entry.live.data_hash == offer.model.provenance.data_hash => SameRows::Yes,
                    Some(ref it) if counts(&it.header) != counts(&offer.model.header) => {
                        SameRows::No
                    }
                    _ => SameRows::Perhaps,
                }
            }
        };
        Ok(EarlierJob { request, rows })
    }

    pub(super) fn novelty_of<'a>(
        &self,
        offer: &Offer,
        history: &'a History,
    ) -> Result<Novelty<'a>> {
        let Offer { model: Described { provenance, .. }, request, future, .. } = offer;
        let (week, live) = (offer.entry.week.as_deref(), history.live());
        let promotions = || history.models(StoreEvent::Promoted);
        match promotions().find(|it| it.1.fingerprint == provenance.fingerprint) {
            Some((entry, kept)) if kept.id == live.id => return Ok(Novelty::Live(entry)),
            Some((entry, kept)) => return Ok(Novelty::Spent(taken_out_of_use(entry, kept))),
            None => {}
        }
        let way_back = history.way_back();
        for (entry, kept) in promotions() {
            let (is_parent, is_of_week) =
                (request.parent == Some(kept.fingerprint), kept.week.as_deref() == week);
            let adds_to_it = is_parent && provenance.config.adds_rows();
            // Without a week, a job on the same rows may be meant to improve on a model that nobody has rolled back.
            let may_repeat =
                is_of_week && (week.is_some() || adds_to_it || !way_back.contains(&entry));
            if !may_repeat && !adds_to_it {
                continue;
            }
            let (earlier, then) = (self.earlier_job(entry, offer)?, history.until(entry));
            let has_own_map = match week {
                Some(week) => then.map_of(week) == future.map_of(week),
                None => offer.entry.label_map.is_none() || offer.entry.label_map == entry.label_map,
            };
            let is_asked_again = may_repeat
                && earlier.rows != SameRows::No
                && has_own_map
                && earlier.request.is_none_or(|it| {
                    (is_parent || it.has_options_of(request))
                        && it.has_renames_of(request, offer.label_map)
                });
            if is_asked_again && kept.id != live.id {
                return Ok(Novelty::Spent(format!(
                    "it has the rows and the options of an earlier job, whose {}, or give this one a --week of its own",
                    taken_out_of_use(entry, kept)
                )));
            }
            // In doubt the live model may be replaced, and so it may once an earlier week's map has been corrected.
            if is_asked_again
                && (earlier.rows == SameRows::Yes || adds_to_it)
                && (week.is_none() || then.joined_map(week)? == future.joined_map(week)?)
            {
                return Ok(Novelty::Live(entry));
            }
            if adds_to_it
                && (earlier.rows == SameRows::Yes
                    || is_of_week && earlier.rows == SameRows::Perhaps)
            {
                return Ok(Novelty::Spent(format!(
                    "its rows were added to model {}, which had learnt them already; roll that back, and train again",
                    kept.fingerprint.short()
                )));
            }
        }
        Ok(Novelty::New)
    }
}
