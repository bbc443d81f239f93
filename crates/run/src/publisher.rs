//! How the leader's process gets a run's model to `--out`.
//!
//! It deals the files out to other machines, and then the reading back of the largest. It commits the model when
//! every share has been answered, and has another machine find it in its place. So no model counts that only the leader
//! can see. If a share fails, the whole draft is dropped, and another is begun without that node.
//!
//! A large model for a bucket is begun while the job trains (`ahead`).
//! `journal/shared-publishing.md` and `journal/writing-the-model.md` have the reasons.

mod ahead;

use std::{cell::RefCell, thread::sleep, time::Duration};

use rotamax_base::{Digest, Error, ErrorKind, Result, address::is_address};
use rotamax_client::{Blocking, FileOrder, ModelName, ModelOutline, StoredModel};
use rotamax_model::{Delivery, DraftOwner, Folder, ModelWriter, OpenDraft, SharedFile};
use rotamax_wire::{JobId, NodeView};

use self::ahead::Ahead;
use crate::{
    bulletin::Errand,
    context::Context,
    crew::{Crew, Setback},
    decisions::{Candidate, Fault, Helper, Helpers, Silence, best_first, longest_silence},
    draft::Draft,
};

const PAUSE: Duration = Duration::from_millis(500);
/// Another command that is writing to `--out` is unseated once its files have stayed as they are for this long.
const RIVALS_SILENCE: Duration = Duration::from_secs(120);
/// The model is written again if so many machines in turn do not find it.
const MOST_WITNESSES: usize = 3;

pub(crate) struct Publisher<'a> {
    context: &'a Context,
    cluster: &'a Blocking,
    helpers: Helpers,
    model_bytes: u64,
    /// How many helpers were given files in the last deal.
    writers: usize,
    ahead: Ahead<'a>,
}

impl<'a> Publisher<'a> {
    pub fn new(context: &'a Context, cluster: &'a Blocking) -> Self {
        let (helpers, model_bytes, writers, ahead) = Default::default();
        Self { context, cluster, helpers, model_bytes, writers, ahead }
    }

    /// Writes the model of a job that is done, and returns its fingerprint.
    pub fn publish(mut self, job: JobId) -> Result<Digest, Fault> {
        let cluster = self.cluster;
        tracing::info!("writing the model to {}", self.context.run.order().out);
        let model = cluster.run(cluster.stored_model(ModelName { job, epoch: None }))?;
        let mut early = self.ahead.take_draft().filter(|it| it.outline == model.outline());
        loop {
            let error = match self.write_draft(&model, early.take()) {
                Ok(fingerprint) => return Ok(fingerprint),
                Err(Setback::Leader(fault)) => return Err(fault),
                Err(Setback::Left(error)) => error,
                Err(Setback::Failed(helper, error)) => {
                    self.helpers.blame(helper, self.writers, error.clone());
                    error
                }
            };
            tracing::warn!("the model must be written again: {error}");
            // One that has been overtaken must not end the true leader's draft.
            self.context.check_leads()?;
            if !cluster.run(cluster.job(job)).is_ok_and(|it| it.error.is_none() && !it.awaits_model)
            {
                return Err(error.into());
            }
        }
    }

    /// Returns whether this machine and another find this model at `--out`, and the other can read all of it.
    pub fn find_in_place(mut self, fingerprint: Digest) -> Result<bool, Fault> {
        let found = self.at_out(|| Folder::fingerprint_at(self.context.run.order().out()));
        if found.ok() != Some(fingerprint) {
            return Ok(false);
        }
        // Its size is not known, so the longest wait applies.
        self.model_bytes = u64::MAX;
        let (helpers, errand) = (self.await_helpers()?, Errand::Inspect(fingerprint));
        Ok(self.find_witness(self.ask(&helpers[0], &errand), &errand, &helpers).is_ok())
    }

    fn choose_helpers(&self) -> Result<Vec<Helper>, Fault> {
        let candidate = |NodeView { spec, job, metrics, .. }| Candidate {
            helper: Helper {
                name: spec.peer.name.to_string(),
                process: spec.incarnation,
                memory_bytes: spec.memory_bytes,
            },
            machine: spec.host.to_string(),
            has_slices: job.is_some(),
            speed: Some(metrics.arithmetic)
                .filter(|it| it.seconds > 0.0)
                .map(|it| it.amount / it.seconds),
        };
        let others = self.context.other_nodes(self.cluster)?.into_iter().map(candidate);
        self.helpers.choose(best_first(others.collect())).map_err(Fault::Proven)
    }

    fn await_helpers(&self) -> Result<Vec<Helper>, Fault> {
        let mut has_said = false;
        loop {
            let helpers = self.choose_helpers()?;
            if !helpers.is_empty() {
                return Ok(helpers);
            }
            if !std::mem::replace(&mut has_said, true) {
                tracing::info!("waiting for a second machine, which must see the model");
            }
            sleep(PAUSE);
        }
    }

    fn longest_silence(&self) -> Duration {
        longest_silence(self.model_bytes, *self.context.next_round.lock().unwrap())
    }

    /// Does the leader's own part at `--out`. A request to a bucket has its own limit.
    fn at_out<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T, Fault> {
        let is_bucket = is_address(self.context.run.order().out());
        let limit = if is_bucket { Duration::MAX } else { self.longest_silence() };
        self.context.watchdog.watch(limit, work).map_err(Fault::Own)
    }

    /// Takes the next round, which ends all earlier drafts.
    fn begin_round(&self) -> Result<u32> {
        let (context, first) = (self.context, *self.context.next_round.lock().unwrap());
        let round = context.run.begin_round(first, context.post.0.spec().incarnation)?;
        *context.next_round.lock().unwrap() = round + 1;
        Ok(round)
    }

    /// A former leader may be paused while it writes. It must neither hold this one up, nor wake to replace a later
    /// run's model. Any other writer is waited for.
    fn begin_draft(&self, outline: ModelOutline) -> Result<Draft<'a>, Fault> {
        let Context { run, scratch, .. } = self.context;
        let (out, owner) = (run.order().out(), DraftOwner { id: run.public_id(), scratch });
        let mut silence = Silence::new(self.context.now(), RIVALS_SILENCE);
        loop {
            match self.at_out(|| ModelWriter::other_writer(out, owner.id))? {
                Some(rival)
                    if !rival.has_same_owner
                        && !silence.is_too_long(self.context.now(), rival.bytes) =>
                {
                    sleep(PAUSE);
                    self.context.check_leads()?;
                    continue;
                }
                rival => {
                    run.check_is_going_on()?;
                    self.context.check_leads()?;
                    if rival.is_some() {
                        self.at_out(|| ModelWriter::unseat_other_writer(out))?;
                    }
                }
            }
            // Whoever finishes a share of an earlier draft after this takes it back. The commit removes those before.
            let round = self.begin_round()?;
            match self.at_out(|| OpenDraft::begin(out, owner)) {
                // Another writer has come between.
                Err(Fault::Own(error))
                    if error.kind == ErrorKind::Unavailable && !is_address(out) =>
                {
                    sleep(PAUSE)
                }
                open => return Ok(Draft::new(self.context, (open?, round), outline)),
            }
        }
    }

    /// Orders the files of this model that an `early` draft may yet need.
    fn file_orders(&self, model: &StoredModel, early: Option<&Draft>) -> Result<Vec<FileOrder>> {
        let (outline, last) = (model.outline(), model.provenance().epoch);
        let is_written = |epoch| {
            let written = early.iter().flat_map(|it| &it.deliveries).map(Delivery::file);
            let own =
                written.filter(|it| matches!(it, SharedFile::Normalizers(of, _) if *of == epoch));
            own.count() as u32 == outline.division.normalizer_files()
        };
        let first = (1..last).find(|&epoch| !is_written(epoch)).unwrap_or(last).max(1);
        let mut files = self.cluster.run(self.cluster.normalizer_orders(outline, first..=last))?;
        files.extend(model.file_orders());
        Ok(files)
    }

    fn write_draft(
        &mut self,
        model: &StoredModel,
        early: Option<Draft<'a>>,
    ) -> Result<Digest, Setback> {
        let (files, helpers) = (self.file_orders(model, early.as_ref())?, self.await_helpers()?);
        self.model_bytes = self.model_bytes.max(files.iter().map(|it| it.bytes).sum());
        let is_early = early.is_some();
        let mut draft = early.map_or_else(|| self.begin_draft(model.outline()), Ok)?;
        self.writers = helpers.len().min(files.len());
        // The files that anybody has declined are among these.
        draft.collect_until(|crew| crew.has_room(&helpers))?;
        let (delivered, silence) =
            (Vec::from_iter(draft.deliveries.iter().map(Delivery::file)), self.longest_silence());
        let writers = draft.deal((files, false), &helpers, silence);
        tracing::info!("{writers} nodes share the model's files");
        if !is_early {
            self.at_out(|| draft.open.check_writable())?;
        } else if !self.at_out(|| draft.open.renew(&delivered, draft.outline.division))? {
            let changed = "another program has changed it while the job trained";
            return Err(Setback::Left(
                Error::unavailable(changed).at(&self.context.run.order().out),
            ));
        }
        let declined = draft.collect_until(|crew| crew.is_idle())?;
        if !declined.is_empty() {
            draft.deal((declined, false), &helpers, silence);
            draft.collect_until(|crew| crew.is_idle())?;
        }
        if draft.has_unread() {
            draft.deal_stretches(&self.await_helpers()?, silence);
            draft.collect_until(|crew| crew.is_idle())?;
        }
        tracing::info!("the model's files have been written and read back");
        self.commit(model, draft, &helpers)
    }

    /// Puts a draft whose files have all come in place, and has one of the `helpers` find it there.
    fn commit(
        &self,
        model: &StoredModel,
        draft: Draft,
        helpers: &[Helper],
    ) -> Result<Digest, Setback> {
        let (Draft { open, deliveries, read, .. }, fingerprint) =
            (draft, model.provenance().fingerprint);
        let errand = Errand::Witness(fingerprint, open.name().clone());
        let mut writer = model.writer_of(open);
        for delivery in &deliveries {
            self.at_out(|| writer.accept(delivery))?;
        }
        writer.confirm(&read);
        let asked = RefCell::new(None);
        let last_check = || self.context.run.check_is_going_on();
        let ask_first = || *asked.borrow_mut() = Some(self.ask(&helpers[0], &errand));
        self.at_out(|| writer.commit(&model.losses(), &last_check, &ask_first))?;
        let first = asked.into_inner().unwrap_or_else(|| self.ask(&helpers[0], &errand));
        self.find_witness(first, &errand, helpers).map(|()| fingerprint)
    }

    fn ask(&self, helper: &Helper, errand: &Errand) -> Crew<'a> {
        let mut crew = Crew::new(self.context);
        crew.hand_out([(helper, errand.clone())], self.longest_silence());
        crew
    }

    /// Has one of these find the model at `--out`. The `first` has been asked already.
    fn find_witness(
        &self,
        first: Crew,
        errand: &Errand,
        helpers: &[Helper],
    ) -> Result<(), Setback> {
        let answer = |mut crew: Crew| crew.collect_until(|it| it.is_idle()).map(drop);
        let others = helpers.iter().take(MOST_WITNESSES).skip(1);
        let mut answers = others.map(|helper| answer(self.ask(helper, errand)));
        answer(first).or_else(|setback| answers.find(Result::is_ok).unwrap_or(Err(setback)))
    }
}
