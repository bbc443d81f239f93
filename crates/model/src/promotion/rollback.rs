//! Makes an earlier model of a store live again.

use rotamax_base::{Error, Result};

use super::outcome::StoreOutcome;
use crate::{
    Folder, Parts, SavedBlocks,
    history::{Entry, History, KeptModel, ModelStore, StoreEvent},
};

/// A fingerprint may be shortened to this many characters.
const SHORTEST_PREFIX: usize = 6;

impl ModelStore {
    /// Takes the live model out of use, and makes the last one before it live that has not been rolled back, or else the one whose
    /// fingerprint starts with `to`. If `from` is given, no other model than that is taken out of use.
    ///
    /// Without either, a roll-back that follows another is a repeat of it.
    pub fn roll_back(&self, from: Option<&str>, to: Option<&str>) -> Result<StoreOutcome> {
        let mut first_seen = None;
        self.settle(|| {
            let history = self.history()?;
            let find = |prefix| self.promoted_model(&history, prefix);
            let (from, to, live) =
                (from.map(find).transpose()?, to.map(find).transpose()?, history.live());
            let mut roll_backs = history.models(StoreEvent::RolledBack);
            let way_back = history.way_back();
            let unpromoted =
                || Error::damaged("no entry promotes the live model").at(self.location());
            let (&promotion, earlier) = way_back.split_last().ok_or_else(unpromoted)?;
            let last_promotion = history.models(StoreEvent::Promoted).next().map(|it| it.0.number);
            let repeated = match (from, to) {
                (_, Some(to)) if to.id == live.id => {
                    Some(roll_backs.find(|it| it.0.live.id == to.id).map_or(promotion, |it| it.0))
                }
                (Some(from), _) if from.id != live.id => {
                    roll_backs.find(|it| it.1.id == from.id).map(|it| it.0)
                }
                (None, None) => {
                    roll_backs.next().map(|it| it.0).filter(|it| Some(it.number) > last_promotion)
                }
                _ => None,
            };
            if repeated.is_some() {
                return Ok(Some(self.unchanged(&history, repeated, None)));
            }
            if *first_seen.get_or_insert_with(|| from.unwrap_or(live).id.clone()) != live.id {
                return Err(self.overtaken(&history, "another model has become live"));
            }
            let Some(target) = to.or(earlier.last().map(|it| &it.live)) else {
                let problem =
                    "no model before the live one is left to go back to; name one with --to";
                return Err(Error::bad_input(problem).at(self.location()));
            };
            self.check_copy_of(target, |_| Ok(()))?;
            Folder::check_whole(&self.folder_of(target), Parts::WithoutNormalizers)?;
            let entry = Entry {
                event: StoreEvent::RolledBack,
                model: Some(live.clone()),
                live: target.clone(),
                ..history.next_entry(None, None)
            };
            // The copy may have been deleted while it was not live.
            let check =
                |outcome| self.check_copy_of(target, SavedBlocks::check_present).map(|()| outcome);
            self.record(entry)?.map(check).transpose()
        })
    }

    fn promoted_model<'a>(&self, history: &'a History, prefix: &str) -> Result<&'a KeptModel> {
        let models = history.models(StoreEvent::Promoted).map(|it| it.1);
        match Vec::from_iter(models.filter(|it| it.fingerprint.to_string().starts_with(prefix)))[..]
        {
            [model] if prefix.len() >= SHORTEST_PREFIX => Ok(model),
            _ => Err(Error::bad_input(format!(
                "`{prefix}` does not name one model that has been live; give at least \
                 {SHORTEST_PREFIX} characters of a fingerprint from the history"
            ))
            .at(self.location())),
        }
    }
}
