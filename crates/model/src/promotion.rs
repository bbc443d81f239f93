//! Changes a [`ModelStore`]: promotes a model, rolls one back, or records a label map.
//!
//! Each change is one entry, which is decided from the whole history and decided again if another gets its number.
//! - A model becomes live only in place of the model that it was judged against.
//! - A change that the history has already is not made again.
//! - Only a roll-back that names it brings back a model that has been taken out of use.

use std::{
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
    time::SystemTime,
};

use rotamax_base::{Digest, Error, Result};
use rotamax_sources::{LabelMap, Location};
use serde::Serialize;

use crate::{
    CompactModel, Folder, Parts, Provenance, Report, SavedBlocks,
    compare::Comparison,
    history::{Entry, History, KeptModel, ModelStore, StoreEvent},
};

/// How often a change is decided again because other entries have come first.
const MOST_ATTEMPTS: usize = 50;
/// A fingerprint may be shortened to this many characters.
const SHORTEST_PREFIX: usize = 6;

/// What the user says about a promotion, other than how to judge the model.
#[derive(Clone, Debug, Default)]
pub struct PromoteOptions {
    /// Whether it makes the store, so that there is no model to compare with.
    pub first: bool,
    /// The week that the model is for. It never replaces a later week's model.
    pub week: Option<String>,
    /// The labels that have been renamed since the store's last map.
    pub label_map: Option<LabelMap>,
}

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

/// Judges the model in the first folder, against the live one in the second if there is one, with a label map.
pub type Judge<'a> = &'a dyn Fn(&Path, Option<&Path>, Option<LabelMap>) -> Result<Judgement>;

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

fn random_name() -> String {
    format!("{:016x}", RandomState::new().hash_one(std::process::id()))
}

/// Returns the entry that would come after `history`, with nothing but its event and the live model.
fn next_entry(history: Option<&History>, event: StoreEvent, live: &KeptModel) -> Entry {
    Entry {
        number: history.map_or(0, |it| it.entries().len() as u64) + 1,
        time: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()),
        writer: random_name(),
        event,
        model: None,
        against: None,
        reason: None,
        figures: None,
        week: None,
        label_map: None,
        live: live.clone(),
    }
}

fn later_week_is_live(week: &str, history: &History) -> Option<String> {
    let later = history.live_week_after(week)?;
    Some(format!("the live model is of `{later}`, which comes after `{week}`"))
}

/// Adds label maps to each other, oldest first.
fn joined(maps: Vec<LabelMap>) -> Result<Option<LabelMap>> {
    let map = maps.into_iter().reduce(|earlier, later| later.after(&earlier));
    map.as_ref().map_or(Ok(()), LabelMap::check_one_meaning).map(|()| map)
}

/// A model that has been judged and is not yet in the log.
struct Judged {
    model: KeptModel,
    event: StoreEvent,
    against: Option<Digest>,
    reason: Option<String>,
    figures: Option<Digest>,
    /// All the label maps with which it was judged, as one.
    label_map: Option<LabelMap>,
    report: Judgement,
}

impl Judged {
    fn new(
        source: &Provenance,
        week: Option<String>,
        label_map: Option<LabelMap>,
        report: Judgement,
    ) -> Result<Self> {
        let (mut event, mut against, mut reason, mut figures) =
            (StoreEvent::Promoted, None, None, None);
        let (fingerprint, top1, coverage) = match &report {
            Judgement::Alone(it) => (it.fingerprint, it.metrics.top1, it.coverage),
            Judgement::Compared(it) => {
                let test = it
                    .test
                    .as_ref()
                    .ok_or_else(|| Error::bad_input("a promotion needs test rows"))?;
                if !test.passes {
                    let worse = test.why_worse().or_else(|| it.why_too_changed());
                    event =
                        if worse.is_some() { StoreEvent::Rejected } else { StoreEvent::Undecided };
                    reason = worse.or_else(|| test.cannot_tell.clone());
                }
                against = Some(it.identity.old.provenance.fingerprint);
                figures = Some(Digest::of(
                    &serde_json::to_vec(&(test, &it.unlabelled)).expect("its keys are strings"),
                ));
                (it.identity.new.provenance.fingerprint, test.top1.new.value, test.coverage.new)
            }
        };
        if fingerprint != source.fingerprint {
            return Err(Error::unavailable(
                "the model was replaced while it was being judged; try again",
            ));
        }
        let id = format!("{}-{}", fingerprint.short(), random_name());
        let model =
            KeptModel { fingerprint, id, week, data_hash: source.data_hash, top1, coverage };
        Ok(Self { model, event, against, reason, figures, label_map, report })
    }

    /// Returns the entry that has this same verdict, if the model has been stopped by it before.
    fn repeats<'a>(&self, history: &'a History) -> Option<&'a Entry> {
        let is_same = |(entry, model): &(&Entry, &KeptModel)| {
            (model.fingerprint, &model.week, entry.against, entry.figures)
                == (self.model.fingerprint, &self.model.week, self.against, self.figures)
        };
        history.models(self.event).find(is_same).map(|it| it.0)
    }
}

impl ModelStore {
    /// Returns a model with the place of its copy.
    pub fn located(&self, model: &KeptModel) -> LiveModel {
        LiveModel { model: model.clone(), folder: self.folder_of(model) }
    }

    fn check_copy_of(&self, model: &KeptModel) -> Result<()> {
        model.check_copy(Folder::fingerprint_at(&self.folder_of(model))?)
    }

    /// Describes a call that has added no entry. `entry` is the one that it repeats, if any.
    fn unchanged(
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
    fn record(&self, entry: Entry) -> Result<Option<StoreOutcome>> {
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
    fn settle(
        &self,
        mut attempt: impl FnMut() -> Result<Option<StoreOutcome>>,
    ) -> Result<StoreOutcome> {
        let contended = || {
            Error::unavailable("other writers keep changing the store; try again")
                .at(self.location())
        };
        (0..MOST_ATTEMPTS).find_map(|_| attempt().transpose()).unwrap_or_else(|| Err(contended()))
    }

    fn overtaken(&self, history: &History, by: &str) -> Error {
        Error::unavailable(format!(
            "{by} meanwhile, so nothing was changed. Model {} is live; see the history, and repeat \
             the command if it still applies",
            history.live().fingerprint.short()
        ))
        .at(self.location())
    }

    /// Copies the model in the folder `model` into the store, and makes it live if `judge` finds it no worse than
    /// the live one. It fails if another model becomes live meanwhile.
    pub fn promote(
        &self,
        model: &Path,
        options: &PromoteOptions,
        judge: Judge,
    ) -> Result<StoreOutcome> {
        if CompactModel::is_at(model)? {
            let problem = "a store keeps whole models; give the folder or the job that this file was made from";
            return Err(Error::bad_input(problem).at(model.display()));
        }
        let source = SavedBlocks::open(model)?;
        if options.first {
            self.create()?;
        }
        let mut copied = None;
        let outcome = self.settle(|| self.try_to_promote(&source, options, judge, &mut copied));
        // After an error of the log, an entry may yet come to name the copy.
        let is_in_vain = |it: &StoreOutcome| !it.changed;
        if let Some(judged) = copied.filter(|_| outcome.as_ref().is_ok_and(is_in_vain)) {
            self.discard(&judged.model);
        }
        let outcome = outcome?;
        match options.week.as_ref().zip(options.label_map.as_ref()) {
            Some((week, map)) if !outcome.changed => self.rename(week, map).map(|_| outcome),
            _ => Ok(outcome),
        }
    }

    /// `copied` is the judgement of an earlier attempt, whose model and report are in the store.
    fn try_to_promote(
        &self,
        source: &SavedBlocks,
        options: &PromoteOptions,
        judge: Judge,
        copied: &mut Option<Judged>,
    ) -> Result<Option<StoreOutcome>> {
        let history = if options.first { self.history_if_begun()? } else { Some(self.history()?) };
        let (week, pairs) =
            (options.week.as_deref(), options.label_map.as_ref().map(LabelMap::lines));
        let mut label_map = options.label_map.clone();
        if let Some(history) = &history {
            self.check_copy_of(history.live())?;
            if let Some(outcome) = self.outcome_without_judging(history, source.provenance(), week)
            {
                return Ok(Some(outcome));
            }
            label_map = joined(history.label_maps_with((week, pairs.as_ref()))?)?;
            let live = Some(history.live().fingerprint);
            let is_stale = |it: &mut Judged| {
                it.event == StoreEvent::Promoted
                    && (it.against != live || it.label_map != label_map)
            };
            if let Some(stale) = copied.take_if(is_stale) {
                self.discard(&stale.model);
                return Err(self.overtaken(history, "the live model or a label map has changed"));
            } else if options.first {
                let problem = "the store has a model already; leave out --first, so that this one is compared with it";
                return Err(Error::bad_input(problem).at(self.location()));
            }
        }
        let is_copied = copied.is_some();
        let judged = match copied.take() {
            Some(judged) => judged,
            None => {
                let live = history.as_ref().map(|it| self.folder_of(it.live()));
                let report = judge(source.path(), live.as_deref(), label_map.clone())?;
                let mut judged =
                    Judged::new(source.provenance(), options.week.clone(), label_map, report)?;
                // A split is judged at the old class, but the thresholds must hold for the new ones.
                if matches!(&judged.report, Judgement::Compared(it) if !it.splits.is_empty())
                    && let Judgement::Alone(own) =
                        judge(source.path(), None, judged.label_map.clone())?
                {
                    (judged.model.top1, judged.model.coverage) = (own.metrics.top1, own.coverage);
                }
                judged
            }
        };
        let report = Some(judged.report.clone());
        if let Some((history, entry)) =
            history.as_ref().and_then(|it| Some((it, judged.repeats(it)?)))
        {
            *copied = is_copied.then_some(judged);
            return Ok(Some(StoreOutcome {
                report,
                ..self.unchanged(history, Some(entry), entry.reason.clone())
            }));
        }
        if !is_copied {
            self.copy_in(source, &judged).inspect_err(|_| self.discard(&judged.model))?;
        }
        let Judged { model, event, against, reason, figures, .. } = copied.insert(judged);
        let kept = history.as_ref().filter(|_| *event != StoreEvent::Promoted);
        let entry = Entry {
            model: Some(model.clone()),
            against: *against,
            reason: reason.clone(),
            figures: *figures,
            week: options.week.clone(),
            label_map: pairs,
            ..next_entry(history.as_ref(), *event, kept.map_or(model, History::live))
        };
        Ok(self.record(entry)?.map(|outcome| StoreOutcome { report, ..outcome }))
    }

    /// Answers for a model that has been promoted before, or whose week is over.
    fn outcome_without_judging(
        &self,
        history: &History,
        model: &Provenance,
        week: Option<&str>,
    ) -> Option<StoreOutcome> {
        // A week that starts warm from the live model has another parent once it has been promoted.
        let is_weeks_repeat = |kept: &KeptModel| {
            model.config.parent == Some(kept.fingerprint)
                && kept.data_hash == model.data_hash
                && week.is_some()
                && kept.week.as_deref() == week
        };
        let mut promotions = history.models(StoreEvent::Promoted);
        let earlier =
            promotions.find(|it| it.1.fingerprint == model.fingerprint || is_weeks_repeat(it.1));
        let reason = match earlier {
            Some((entry, kept)) if kept.fingerprint == history.live().fingerprint => {
                return Some(self.unchanged(history, Some(entry), None));
            }
            Some((entry, kept)) => format!(
                "model {0} was promoted in entry {1}, and has since been replaced or rolled back; to \
                 make it live again, use `rollback --to {0}`",
                kept.fingerprint.short(),
                entry.number
            ),
            None => later_week_is_live(week?, history)?,
        };
        Some(self.unchanged(history, None, Some(reason)))
    }

    fn copy_in(&self, source: &SavedBlocks, Judged { model, report, .. }: &Judged) -> Result<()> {
        source.copy_to(&self.folder_of(model), Parts::All)?;
        let json = serde_json::to_vec_pretty(report).expect("its keys are strings");
        self.report_on(model, "json").write(&json)?;
        match report {
            Judgement::Compared(it) => self.report_on(model, "html").write(it.to_html().as_bytes()),
            Judgement::Alone(_) => Ok(()),
        }
    }

    /// Removes a copy that no entry names or ever will. What cannot be removed only takes room.
    fn discard(&self, model: &KeptModel) {
        let mut files = ["json", "html"].map(|it| self.report_on(model, it)).to_vec();
        if let Ok(folder) = Location::new(self.folder_of(model)) {
            match folder.local_path() {
                Some(path) => _ = std::fs::remove_dir_all(path),
                None => {
                    files.extend(folder.list().unwrap_or_default().iter().map(|it| folder.join(it)))
                }
            }
        }
        _ = Location::delete_all(&files);
    }

    /// Takes the live model out of use, and makes the one that it replaced live again, or else the one whose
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
            let (promotion, _) =
                history.models(StoreEvent::Promoted).find(|it| it.1.id == live.id).ok_or_else(
                    || Error::damaged("no entry promotes the live model").at(self.location()),
                )?;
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
            let Some(target) = to.or_else(|| {
                Some(&history.entries()[promotion.number.checked_sub(2)? as usize].live)
            }) else {
                let problem = "the live model is the store's first, so there is none to go back to";
                return Err(Error::bad_input(problem).at(self.location()));
            };
            self.check_copy_of(target)?;
            Folder::check_whole(&self.folder_of(target), Parts::WithoutNormalizers)?;
            self.record(Entry {
                model: Some(live.clone()),
                ..next_entry(Some(&history), StoreEvent::RolledBack, target)
            })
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

    /// Records a week's label map, in place of any that it had. It holds whatever becomes of the week's model.
    /// The outcome has a reason if a later week's model is live, so that this week need not train.
    pub fn rename(&self, week: &str, map: &LabelMap) -> Result<StoreOutcome> {
        let pairs = map.lines();
        self.settle(|| {
            let history = self.history()?;
            joined(history.label_maps_with((Some(week), Some(&pairs)))?)?;
            let reason = later_week_is_live(week, &history)
                .map(|it| format!("{it}, so only the label map is kept"));
            let outcome = match history.map_of(week) == Some(&pairs) {
                true => Some(StoreOutcome {
                    event: Some(StoreEvent::Renamed),
                    ..self.unchanged(&history, None, None)
                }),
                false => self.record(Entry {
                    week: Some(week.to_owned()),
                    label_map: Some(pairs.clone()),
                    ..next_entry(Some(&history), StoreEvent::Renamed, history.live())
                })?,
            };
            Ok(outcome.map(|it| StoreOutcome { reason, ..it }))
        })
    }
}
