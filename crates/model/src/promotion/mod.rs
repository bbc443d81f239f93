//! Changes a [`ModelStore`]: promotes a model, rolls one back, or records a label map.
//!
//! Each change is one entry, which is decided from the whole history and decided again if another gets its number.
//! - A model becomes live only in place of the model that it was judged against.
//! - A change that the history has already is not made again.
//! - The live model's labels are those of the store's maps, up to its week.
//! - Only a roll-back that names it brings back a model that has been taken out of use.

mod copies;
mod outcome;
mod renames;
mod repeats;
mod rollback;

use std::path::Path;

use rotamax_base::{Digest, Error, Result};
use rotamax_sources::LabelMap;

pub(crate) use self::copies::Described;
pub use self::outcome::{Judgement, LiveModel, StoreOutcome};
use self::{
    renames::{later_week_is_live, why_outdated},
    repeats::{Novelty, Offer},
};
use crate::{
    CompactModel, Parts, Provenance, SavedBlocks,
    history::{Entry, History, KeptModel, ModelStore, StoreEvent, random_name},
};

/// What the user says about a promotion, other than how to judge the model.
#[derive(Clone, Debug, Default)]
pub struct PromoteOptions {
    /// Whether it makes the store, so that there is no model to compare with.
    pub first: bool,
    /// The week that the model is for. It never replaces a later week's model.
    pub week: Option<String>,
    /// The labels that have been renamed since the store's last map.
    pub label_map: Option<LabelMap>,
    /// The model that the folder must have, if the caller has opened it already.
    pub fingerprint: Option<Digest>,
}

/// Judges the model in the first folder, against the live one in the second if there is one, with a label map.
pub type Judge<'a> = &'a dyn Fn(&Path, Option<&Path>, Option<LabelMap>) -> Result<Judgement>;

fn replaced() -> Error {
    Error::unavailable("the model was replaced while it was being judged; try again")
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
            return Err(replaced());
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
        let (described, found) = (Described::at(source.path())?, source.provenance().fingerprint);
        if let Some(meant) = options.fingerprint.filter(|&it| it != found) {
            let (meant, found) = (meant.short(), found.short());
            let problem = format!(
                "model {meant} has been replaced here by model {found}; save it elsewhere first"
            );
            return Err(Error::bad_input(problem).at(model.display()));
        } else if described.provenance.fingerprint != found {
            return Err(replaced());
        }
        if options.first {
            self.create()?;
        }
        let mut copied = None;
        let outcome =
            self.settle(|| self.try_to_promote((&source, &described), options, judge, &mut copied));
        // After an error of the log, an entry may yet come to name the copy.
        let is_in_vain = |it: &StoreOutcome| !it.changed;
        if let Some(judged) = copied.filter(|_| outcome.as_ref().is_ok_and(is_in_vain)) {
            self.discard(&judged.model);
        }
        let outcome = outcome?;
        if outcome.event == Some(StoreEvent::Promoted) {
            // A new copy has just been read back.
            let check =
                if outcome.changed { SavedBlocks::check_present } else { SavedBlocks::verify };
            self.keep_copy_of(&outcome.live.model, &source, check)?;
        }
        match options.label_map.as_ref().filter(|_| !outcome.changed) {
            Some(map) => {
                self.keep_map(options.week.as_deref(), map, Some(&described)).map(|_| outcome)
            }
            None => Ok(outcome),
        }
    }

    /// `copied` is the judgement of an earlier attempt, whose model and report are in the store.
    fn try_to_promote(
        &self,
        (source, model): (&SavedBlocks, &Described),
        options: &PromoteOptions,
        judge: Judge,
        copied: &mut Option<Judged>,
    ) -> Result<Option<StoreOutcome>> {
        let history = if options.first { self.history_if_begun()? } else { Some(self.history()?) };
        let (week, given) = (options.week.as_deref(), options.label_map.as_ref());
        let (mut label_map, mut outdated, mut draft) = (given.cloned(), None, None);
        let mut request = model.request(&label_map.clone().unwrap_or_default());
        if let Some(history) = &history {
            let entry = history.next_entry(week, given.map(LabelMap::lines));
            let future = &history.with(&entry);
            let all = &future.joined_map(None)?.unwrap_or_default();
            request = model.request(all);
            let offer = Offer { model, request: &request, entry: &entry, future, label_map: all };
            let refusal = match self.novelty_of(&offer, history)? {
                Novelty::Live(entry) => {
                    return Ok(Some(self.unchanged(history, Some(entry), None)));
                }
                Novelty::Spent(reason) => Some(reason),
                Novelty::New => week.and_then(|it| later_week_is_live(it, future)),
            };
            self.check_copy_of(history.live(), |_| Ok(()))?;
            if refusal.is_some() {
                return Ok(Some(self.unchanged(history, None, refusal)));
            }
            draft = Some(self.entry_with_map(history, (week, given), Some(model))?);
            (label_map, outdated) =
                (self.map_for_gate(future)?, why_outdated(model, week, future)?);
            let live = Some(history.live().fingerprint);
            let is_stale = |it: &mut Judged| {
                it.event == StoreEvent::Promoted
                    && (it.against != live || it.label_map != label_map || outdated.is_some())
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
                // The live model has a say in a comparison's rows and labels, and thresholds must hold without it.
                if live.is_some()
                    && let Judgement::Alone(own) =
                        judge(source.path(), None, judged.label_map.clone())?
                {
                    (judged.model.top1, judged.model.coverage) = (own.metrics.top1, own.coverage);
                }
                if outdated.is_some() && judged.event != StoreEvent::Rejected {
                    (judged.event, judged.reason) = (StoreEvent::Rejected, outdated);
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
        let mut entry = draft.unwrap_or_else(|| Entry {
            week: options.week.clone(),
            label_map: given.map(LabelMap::lines),
            ..Entry::first(*event, model)
        });
        (entry.event, entry.against, entry.figures) = (*event, *against, *figures);
        (entry.model, entry.reason) = (Some(model.clone()), reason.clone());
        if *event == StoreEvent::Promoted {
            self.keep_copy_of(model, source, SavedBlocks::check_present)?;
            (entry.live, entry.request) = (model.clone(), Some(request));
        }
        Ok(self.record(entry)?.map(|outcome| StoreOutcome { report, ..outcome }))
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
}
