//! Decides whether a model comes from a repeat of a job whose model has been promoted.
//!
//! A repeat seldom has the same fingerprint: the store may have got another label map, the job may have started from
//! the very model that it repeats, and the release may be another. So it is known by its rows, its options and its
//! week's own map. See journal/repeats-and-label-maps.md.

use std::collections::BTreeMap;

use rotamax_algorithm::RowSketch;
use rotamax_base::{Digest, Error, ErrorKind, Result};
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

/// The number of rows of each class, and their sketch, if the model has one.
fn rows_by_label<'a>(
    header: &'a CatalogueHeader,
    map: &'a LabelMap,
) -> BTreeMap<&'a str, (u64, RowSketch)> {
    let mut totals = BTreeMap::<_, (u64, RowSketch)>::new();
    for (class, (label, stats)) in header.labels().iter().zip(&header.stats().classes).enumerate() {
        let (rows, sketch) = totals.entry(map.apply(label)).or_default();
        *rows += stats.rows;
        header.sketches.get(class).into_iter().for_each(|&it| sketch.add(it));
    }
    totals.retain(|_, total| total.0 > 0);
    totals
}

/// Compares the rows of two models by what earlier releases have recorded. Sketches are of the rows' terms, so they
/// may differ for the same rows.
fn compare_rows(ours: &CatalogueHeader, theirs: &CatalogueHeader, map: &LabelMap) -> SameRows {
    let [own, other] = [ours, theirs].map(|it| rows_by_label(it, map));
    if own == other && !ours.sketches.is_empty() {
        return SameRows::Yes;
    }
    let [own, other] = [own, other]
        .map(|it| Vec::from_iter(it.into_iter().map(|(label, total)| (label, total.0))));
    if own == other { SameRows::Perhaps } else { SameRows::No }
}

/// Returns the models whose rows a job's are added to: its parent, and so on for as long as each has added its own.
fn added_to(request: &JobRequest, history: &History) -> Vec<Digest> {
    let (mut models, mut child) = (Vec::new(), Some(request));
    // A parent was promoted before its child.
    for (entry, kept) in history.models(StoreEvent::Promoted) {
        if child.is_some_and(|it| it.adds_rows && it.parent == Some(kept.fingerprint)) {
            models.push(kept.fingerprint);
            child = entry.request.as_ref();
        }
    }
    models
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
                match copy {
                    _ if entry.live.data_hash == offer.model.provenance.data_hash => SameRows::Yes,
                    Some(it) => compare_rows(&offer.model.header, &it.header, offer.label_map),
                    None => SameRows::Perhaps,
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
        let (way_back, added_to) = (history.way_back(), added_to(request, history));
        let mut may_replace_live = false;
        for (entry, kept) in promotions() {
            let (is_parent, is_of_week) =
                (request.parent == Some(kept.fingerprint), kept.week.as_deref() == week);
            let adds_to_it = added_to.contains(&kept.fingerprint);
            // Without a week, a job on the same rows may be meant to improve on a model that nobody has rolled back.
            let may_repeat = is_of_week
                && (week.is_some() || (adds_to_it && is_parent) || !way_back.contains(&entry));
            if !may_repeat && !adds_to_it {
                continue;
            }
            let (earlier, then) = (self.earlier_job(entry, offer)?, history.until(entry));
            // Only the name of its week can make up for a hash of the rows.
            let has_its_rows = earlier.rows == SameRows::Yes
                || (earlier.rows == SameRows::Perhaps && is_of_week && week.is_some());
            let has_own_map = match week {
                Some(week) => then.map_of(week) == future.map_of(week),
                None => offer.entry.label_map.is_none() || offer.entry.label_map == entry.label_map,
            };
            let has_options_of = |it: &JobRequest| match is_parent {
                // A warm start from the week's own model repeats it, however it is trained.
                true => {
                    kept.data_hash == provenance.data_hash
                        || (it.reads_as(request, offer.label_map) && it.terms == request.terms)
                }
                false => it.may_have_options_of(request, offer.label_map),
            };
            let is_asked_again = may_repeat
                && has_its_rows
                && has_own_map
                && earlier.request.as_ref().is_none_or(|it| {
                    has_options_of(it) && it.has_renames_of(request, offer.label_map)
                });
            may_replace_live |= is_asked_again && kept.id == live.id;
            // The models of the week that the live one has replaced do not stop what may replace that.
            let is_asked_again = is_asked_again
                && (kept.id == live.id || !may_replace_live || !way_back.contains(&entry));
            if is_asked_again && kept.id != live.id {
                return Ok(Novelty::Spent(format!(
                    "it has the rows and the options of an earlier job, whose {}, or give this one a --week of its own",
                    taken_out_of_use(entry, kept)
                )));
            }
            // In doubt the live model may be replaced, and so it may once an earlier week's map has been corrected.
            if is_asked_again
                && (earlier.rows == SameRows::Yes || adds_to_it)
                && !earlier.request.is_some_and(|it| it.seems_told_otherwise(request))
                && (week.is_none() || then.joined_map(week)? == future.joined_map(week)?)
            {
                return Ok(Novelty::Live(entry));
            }
            if adds_to_it && has_its_rows {
                return Ok(Novelty::Spent(format!(
                    "its rows were added to those of model {}, which had learnt them already; to learn them anew, go back to a \
                     model before that one",
                    kept.fingerprint.short()
                )));
            }
        }
        Ok(Novelty::New)
    }
}
