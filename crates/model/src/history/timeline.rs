//! What a store's entries say when they are read in order: the way back, the weeks and the label maps.

use std::collections::BTreeSet;

use rotamax_base::Result;
use rotamax_sources::LabelMap;

use super::{
    entry::{Entry, KeptModel, LabelPairs, StoreEvent},
    weeks::WeekPlace,
};

/// All the entries of a store, oldest first. There is at least one.
#[derive(Clone, Debug)]
pub struct History {
    entries: Vec<Entry>,
}

/// A week, or a label map that has none.
struct Step<'a> {
    week: Option<&'a str>,
    /// The entry that has first recorded its present map.
    map: Option<&'a Entry>,
}

/// Adds label maps to each other, oldest first.
pub(crate) fn joined(maps: impl IntoIterator<Item = LabelMap>) -> Option<LabelMap> {
    maps.into_iter().reduce(|earlier, later| later.after(&earlier))
}

impl History {
    pub(super) fn new(entries: Vec<Entry>) -> Option<Self> {
        (!entries.is_empty()).then_some(Self { entries })
    }

    /// The entries, oldest first.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The model that is live.
    pub fn live(&self) -> &KeptModel {
        &self.entries[self.entries.len() - 1].live
    }

    /// The history as it was once this entry had been added.
    pub(crate) fn until(&self, entry: &Entry) -> Self {
        Self { entries: self.entries[..entry.number as usize].to_vec() }
    }

    /// The entry that would come next, if it only named a week and recorded a map.
    pub(crate) fn next_entry(&self, week: Option<&str>, label_map: Option<LabelPairs>) -> Entry {
        let weeks = Vec::from_iter(self.steps().iter().filter_map(|it| it.week));
        Entry {
            number: self.entries.len() as u64 + 1,
            week: week.map(str::to_owned),
            week_place: week.filter(|it| !weeks.contains(it)).map(|it| WeekPlace::of(it, &weeks)),
            label_map,
            ..Entry::first(StoreEvent::Renamed, self.live())
        }
    }

    /// The history as it would be with its [`Self::next_entry`].
    pub(crate) fn with(&self, entry: &Entry) -> Self {
        Self { entries: self.entries.iter().chain([entry]).cloned().collect() }
    }

    /// The models that entries of this kind are about, newest first.
    pub(crate) fn models(&self, event: StoreEvent) -> impl Iterator<Item = (&Entry, &KeptModel)> {
        let entries = self.entries.iter().rev().filter(move |it| it.event == event);
        entries.filter_map(|it| Some((it, it.model.as_ref()?)))
    }

    /// The promotions of the models that roll-backs would go through, oldest first and up to the live one. A roll-back
    /// takes every model off it that was promoted after the one that it makes live.
    pub(crate) fn way_back(&self) -> Vec<&Entry> {
        let mut way = Vec::<&Entry>::new();
        for entry in &self.entries {
            let mut promotions = self.entries.iter().filter(|it| it.event == StoreEvent::Promoted);
            if let Some(promotion) = promotions.find(|it| it.live.id == entry.live.id) {
                way.retain(|it| it.number < promotion.number);
                way.push(promotion);
            }
        }
        way
    }

    /// Returns the weeks in their order, and among them the maps that have no week.
    fn steps(&self) -> Vec<Step<'_>> {
        let mut steps = Vec::<Step>::new();
        for entry in &self.entries {
            let (week, map) = (entry.week.as_deref(), entry.label_map.as_ref().map(|_| entry));
            let Some(name) = week else {
                steps.extend(map.map(|_| Step { week, map }));
                continue;
            };
            if let Some(known) = steps.iter_mut().find(|it| it.week == week) {
                let is_other =
                    |_: &&Entry| known.map.is_none_or(|it| it.label_map != entry.label_map);
                known.map = map.filter(is_other).or(known.map);
                continue;
            }
            let place = entry.week_place.clone().unwrap_or_else(|| {
                WeekPlace::unrecorded(name, &Vec::from_iter(steps.iter().filter_map(|it| it.week)))
            });
            let later = match &place {
                WeekPlace::Before(later) => steps.iter().position(|it| it.week == Some(later)),
                WeekPlace::Last => None,
            };
            steps.insert(later.unwrap_or(steps.len()), Step { week, map });
        }
        steps
    }

    /// Whether the first of two weeks of this history comes before the second.
    pub(crate) fn is_before(&self, first: &str, second: &str) -> bool {
        let steps = self.steps();
        let place = |name| steps.iter().position(|it| it.week == Some(name));
        place(first) < place(second)
    }

    /// Returns the live model's week, if that comes after this one of the history. A model that was promoted without
    /// a week has that of the model which it replaced.
    pub(crate) fn live_week_after(&self, week: &str) -> Option<&str> {
        let live = self.way_back().into_iter().rev().find_map(|it| it.live.week.as_deref());
        live.filter(|live| self.is_before(week, live))
    }

    /// Returns the map that is recorded for a week.
    pub(crate) fn map_of(&self, week: &str) -> Option<&LabelPairs> {
        self.steps().into_iter().find(|it| it.week == Some(week))?.map?.label_map.as_ref()
    }

    /// Returns the label maps that hold, each with the entry that has recorded it, oldest first and up to any `week`.
    /// Those of models that were rejected or rolled back hold too, since the categories have changed whatever became
    /// of the model.
    pub(crate) fn label_maps(&self, week: Option<&str>) -> Result<Vec<(&Entry, LabelMap)>> {
        let mut steps = self.steps();
        if let Some(last) = steps.iter().position(|it| week.is_some() && it.week == week) {
            steps.truncate(last + 1);
        }
        let entries = steps.into_iter().filter_map(|it| it.map);
        entries.map(|it| Ok((it, LabelMap::new(it.label_map.iter().flatten().cloned())?))).collect()
    }

    /// Returns those maps as one, if there are any.
    pub(crate) fn joined_map(&self, week: Option<&str>) -> Result<Option<LabelMap>> {
        Ok(joined(self.label_maps(week)?.into_iter().map(|it| it.1)))
    }

    /// Returns the old labels of the lines that have since been taken out of a week's map, or corrected.
    pub(crate) fn corrected_labels(&self) -> BTreeSet<&str> {
        let mut labels = BTreeSet::new();
        for Step { week, map } in self.steps().into_iter().filter(|it| it.week.is_some()) {
            let present =
                BTreeSet::from_iter(map.iter().flat_map(|it| it.label_map.iter().flatten()));
            let entries = self.entries.iter().filter(|it| it.week.as_deref() == week);
            let lines = entries.flat_map(|it| it.label_map.iter().flatten());
            labels
                .extend(lines.filter(|it| it.0 != it.1 && !present.contains(it)).map(|it| &*it.0));
        }
        labels
    }

    /// Returns the one map that the store stands for, if it has any. It says that a [corrected](Self::corrected_labels)
    /// label stays, so a warm start does not inherit the wrong line from its parent.
    pub(crate) fn label_map(&self) -> Result<Option<LabelMap>> {
        let Some(map) = self.joined_map(None)? else { return Ok(None) };
        let restored = self.corrected_labels().into_iter().filter(|it| map.new_name(it).is_none());
        let restored = LabelMap::new(restored.map(|it| (it.to_owned(), it.to_owned())))?;
        Ok(Some(restored.after(&map).checked()))
    }
}
