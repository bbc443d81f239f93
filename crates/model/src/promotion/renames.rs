//! Records a store's label maps, and holds a model to them. A map is checked once, when it is recorded.

use std::collections::BTreeSet;

use rotamax_base::Result;
use rotamax_sources::LabelMap;

use super::{copies::Described, outcome::StoreOutcome};
use crate::history::{Entry, History, KeptModel, ModelStore, StoreEvent, joined};

/// A map's labels are looked for in this many of the newest models, which need not have been live.
const MOST_MODELS_SEARCHED: usize = 8;

pub(super) fn later_week_is_live(week: &str, history: &History) -> Option<String> {
    let later = history.live_week_after(week)?;
    Some(format!("the live model is of `{later}`, which comes after `{week}`"))
}

/// Says why a model may not become live for this `week`, if its labels are not those of the store's maps. The gate
/// would judge it by the names that its classes should have, and it would then answer others.
pub(super) fn why_outdated(
    model: &Described,
    week: Option<&str>,
    history: &History,
) -> Result<Option<String>> {
    let (all, own) =
        (history.joined_map(None)?.unwrap_or_default(), &model.header.options().label_map);
    // A later week's map may have been recorded while the model was trained.
    let due = history.joined_map(week)?.unwrap_or_default();
    let mut retired = model.header.labels().iter().filter(|it| due.new_name(it).is_some());
    let retired = retired.find_map(|old| {
        Some(format!(
            "the model answers `{old}`, which the store's label maps rename to `{}`",
            all.new_name(old)?
        ))
    });
    let corrected = history.corrected_labels().into_iter().find_map(|old| {
        let new = own.new_name(old).filter(|new| all.apply(new) != all.apply(old))?;
        Some(format!(
            "the model's label map renames `{old}` to `{new}`, which the store's no longer does"
        ))
    });
    Ok(retired.or(corrected).map(|it| format!("{it}; train it with --earlier-label-map STORE")))
}

impl ModelStore {
    /// Returns the map with which the gate judges a model against the live one. Of a split that the live model has been
    /// promoted after, the parts that it has are classes like any others.
    pub(super) fn map_for_gate(&self, history: &History) -> Result<Option<LabelMap>> {
        let Some(map) = history.label_map()? else { return Ok(None) };
        let promoted = history.way_back().last().map_or(0, |it| it.number);
        let maps = history.label_maps(None)?;
        let newer =
            maps.iter().filter(|it| it.0.number > promoted).flat_map(|it| it.1.splits().keys());
        let newer = BTreeSet::from_iter(newer.map(|it| map.apply(it)));
        if map.splits().keys().all(|it| newer.contains(&**it)) {
            return Ok(Some(map));
        }
        let live = Described::at(&self.folder_of(history.live()))?;
        let classes = BTreeSet::from_iter(live.header.labels().iter().map(|it| map.apply(it)));
        Ok(Some(map.clone().with_parts(|whole, part| {
            newer.contains(whole) || part == whole || !classes.contains(part)
        })))
    }

    /// Fails unless a map names a label that the store's other maps, its newest models or the `offered` one have.
    fn check_map(
        &self,
        map: &LabelMap,
        history: &History,
        offered: Option<&Described>,
    ) -> Result<()> {
        let lines = history.entries().iter().flat_map(|it| it.label_map.iter().flatten());
        let mut names =
            BTreeSet::from_iter(lines.flat_map(|(old, new)| [old.clone(), new.clone()]));
        let mut check_with = |model: &Described| {
            let renames = model.header.options().label_map.renames();
            names.extend(model.labels().chain(renames.flat_map(<[_; 2]>::from)).map(str::to_owned));
            map.check_suits(names.iter().map(String::as_str))
        };
        let mut checked = check_with(&Described::at(&self.folder_of(history.live()))?);
        checked = offered.map_or(checked, &mut check_with);
        let newest = history.entries().iter().rev().filter_map(|it| it.model.as_ref());
        for model in newest.take(MOST_MODELS_SEARCHED) {
            if checked.is_err() {
                checked =
                    Described::at(&self.folder_of(model)).map_or(checked, |it| check_with(&it));
            }
        }
        checked.map_err(|it| it.at(self.location()))?;
        let unknown = Vec::from_iter(map.renames().filter(|it| !names.contains(it.0)));
        if let Some((first, _)) = unknown.first() {
            let (count, all) = (unknown.len(), map.renames().len());
            tracing::warn!(
                "the store knows nothing of {count} of the {all} old labels of the map, such as `{first}`"
            );
        }
        Ok(())
    }

    /// Returns [`Entry::known_labels`] for the map of `entry`, which is the last of the `future`.
    fn known_labels(&self, entry: &Entry, map: &LabelMap, future: &History) -> Result<Vec<String>> {
        let is_earlier = |it: &&KeptModel| {
            it.week
                .as_ref()
                .zip(entry.week.as_ref())
                .is_none_or(|(its, own)| future.is_before(its, own))
        };
        let maps =
            future.label_maps(None)?.into_iter().take_while(|it| it.0.number != entry.number);
        let before = joined(maps.map(|it| it.1)).unwrap_or_default();
        // A copy may have been deleted, and nothing is then known of it.
        let labels_of = |model: &KeptModel| {
            let copy = Described::at(&self.folder_of(model)).ok();
            BTreeSet::from_iter(
                copy.iter().flat_map(Described::labels).map(|it| before.apply(it).to_owned()),
            )
        };
        let served = future.way_back().into_iter().rfind(|it| is_earlier(&&it.live));
        let mut known = served.map(|it| labels_of(&it.live)).unwrap_or_default();
        let later = future.entries().iter().skip(served.map_or(0, |it| it.number as usize));
        let later = later
            .filter(|it| it.event != StoreEvent::RolledBack)
            .filter_map(|it| it.model.as_ref());
        // A week that was stopped or rolled back may have brought classes. But its model may also have the new names
        // already, so a new name counts only beside a label that gets it.
        for labels in later.filter(is_earlier).rev().take(MOST_MODELS_SEARCHED).map(labels_of) {
            for (old, new) in map.renames().filter(|it| labels.contains(it.0)) {
                known.extend(
                    [old, new].into_iter().filter(|it| labels.contains(*it)).map(str::to_owned),
                );
            }
        }
        let is_named =
            |it: &String| map.mentions(it) || map.keeps(it) || map.splits().contains_key(it);
        Ok(known.into_iter().filter(is_named).collect())
    }

    /// Returns the entry that would record a week and its map. It fails if the map is new, and cannot be right.
    pub(super) fn entry_with_map(
        &self,
        history: &History,
        (week, map): (Option<&str>, Option<&LabelMap>),
        offered: Option<&Described>,
    ) -> Result<Entry> {
        let mut entry = history.next_entry(week, map.map(LabelMap::lines));
        let is_new = |_: &_| week.is_none_or(|it| history.map_of(it) != entry.label_map.as_ref());
        if let Some(map) = map.filter(is_new) {
            let future = history.with(&entry);
            future.joined_map(None)?.unwrap_or_default().check_one_meaning()?;
            map.check_spelling()?;
            self.check_map(map, history, offered)?;
            entry.known_labels = self.known_labels(&entry, map, &future)?;
        }
        Ok(entry)
    }

    /// Records a week's label map, in place of any that it had. It holds whatever becomes of the week's model.
    /// The outcome has a reason if a later week's model is live, so that this week need not train.
    pub fn rename(&self, week: &str, map: &LabelMap) -> Result<StoreOutcome> {
        self.keep_map(Some(week), map, None)
    }

    /// Does that for a map which may have no week, and may have come with an `offered` model.
    pub(super) fn keep_map(
        &self,
        week: Option<&str>,
        map: &LabelMap,
        offered: Option<&Described>,
    ) -> Result<StoreOutcome> {
        let pairs = Some(map.lines());
        self.settle(|| {
            let history = self.history()?;
            let is_kept = match week {
                Some(week) => history.map_of(week) == pairs.as_ref(),
                // A late repeat must not bring back a map that a later one has undone.
                None => {
                    let fingerprint = offered.map(|it| it.provenance.fingerprint);
                    let is_of_model =
                        |it: &Entry| it.model.as_ref().map(|it| it.fingerprint) == fingerprint;
                    let first = history.entries().iter().position(is_of_model).unwrap_or(0);
                    history.entries()[first..].iter().any(|it| it.label_map == pairs)
                }
            };
            let entry =
                self.entry_with_map(&history, (week, Some(map).filter(|_| !is_kept)), offered)?;
            let reason = week.and_then(|it| later_week_is_live(it, &history.with(&entry)));
            let reason = reason.map(|it| format!("{it}, so only the label map is kept"));
            let outcome = match is_kept {
                true => Some(StoreOutcome {
                    event: Some(StoreEvent::Renamed),
                    ..self.unchanged(&history, None, None)
                }),
                false => self.record(entry)?,
            };
            Ok(outcome.map(|it| StoreOutcome { reason, ..it }))
        })
    }
}
