//! How the leader's process gets a run's model to `--out`.
//!
//! It deals the large files out to other machines, and then the reading back of the largest. It commits the model when
//! every share has been answered, and has another machine find it in its place. So no model counts that only the leader
//! can see. If a share fails, the whole draft is dropped, and another is begun without that node.
//! `journal/shared-publishing.md` has the reasons.

use std::{thread::sleep, time::Duration};

use rotamax_base::{Digest, Error, ErrorKind, Result, address::is_address};
use rotamax_client::{Blocking, ModelName, StoredModel};
use rotamax_model::{Delivery, DraftOwner, Folder, LargeFile, ModelWriter, SharedWriter};
use rotamax_wire::JobId;

use crate::{
    bulletin::{Answer, Errand, Post, random},
    context::Context,
    decisions::{Fault, Helper, Helpers, Share, Silence, deal, deal_stretches, longest_silence},
};

const POLL: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(500);
/// A round takes about this long by itself. So a file that one link carries in this time is read back by its writer.
const ROUND_SECONDS: f64 = 0.25;
const USUAL_BYTES_PER_SECOND: f64 = 125e6;
/// Another command that is writing to `--out` is unseated once its files have stayed as they are for this long.
const RIVALS_SILENCE: Duration = Duration::from_secs(120);
/// The model is written again if so many machines in turn do not find it.
const MOST_WITNESSES: usize = 3;

pub(crate) struct Publisher<'a> {
    context: &'a Context,
    cluster: &'a Blocking,
    helpers: Helpers,
    model_bytes: u64,
}

/// Why a draft has been dropped.
enum Setback {
    /// A helper has gone.
    Left(Error),
    /// This one's errand has failed or hangs. The cause may yet be the leader's.
    Failed(u64, Error),
    Leader(Fault),
}

impl From<Fault> for Setback {
    fn from(fault: Fault) -> Self {
        Self::Leader(fault)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Leader(error.into())
    }
}

impl<'a> Publisher<'a> {
    pub fn new(context: &'a Context, cluster: &'a Blocking) -> Self {
        Self { context, cluster, helpers: Helpers::default(), model_bytes: 0 }
    }

    fn post(&self) -> &'a Post {
        &self.context.post
    }

    /// Writes the model of a job that is done, and returns its fingerprint.
    pub fn publish(mut self, job: JobId) -> Result<Digest, Fault> {
        let cluster = self.cluster;
        tracing::info!("writing the model to {}", self.context.run.order().out);
        let model = cluster.run(cluster.stored_model(ModelName { job, epoch: None }))?;
        let files = cluster.run(model.large_files())?;
        self.model_bytes = files.iter().map(|it| it.1).sum();
        loop {
            let helpers = self.await_helpers()?;
            let error = match self.write_draft((job, &model), files.clone(), &helpers) {
                Ok(fingerprint) => return Ok(fingerprint),
                Err(Setback::Leader(fault)) => return Err(fault),
                Err(Setback::Left(error)) => error,
                Err(Setback::Failed(helper, error)) => {
                    self.helpers.blame(helper, helpers.len().min(files.len()), error.clone());
                    error
                }
            };
            tracing::warn!("the model must be written again: {error}");
            // One that has been overtaken must not end the true leader's draft.
            self.check_leads()?;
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
        let helpers = self.await_helpers()?;
        Ok(self.find_witness(&Errand::Inspect(fingerprint), &Vec::from_iter(&helpers)).is_ok())
    }

    fn check_leads(&self) -> Result<()> {
        let overtaken = || Error::unavailable("another node will write the model");
        self.post().0.is_leading().then_some(()).ok_or_else(overtaken)
    }

    fn await_helpers(&self) -> Result<Vec<Helper>, Fault> {
        let mut has_said = false;
        loop {
            let others = self.context.other_machines(self.cluster)?.into_iter().map(|it| Helper {
                name: it.peer.name.to_string(),
                process: it.incarnation,
                memory_bytes: it.memory_bytes,
            });
            let helpers = self.helpers.choose(others.collect()).map_err(Fault::Proven)?;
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

    /// Takes the next round, which ends all earlier ones.
    fn begin_round(&self) -> Result<u32> {
        let (context, first) = (self.context, *self.context.next_round.lock().unwrap());
        let round = context.run.begin_round(first, self.post().0.spec().incarnation)?;
        *context.next_round.lock().unwrap() = round + 1;
        Ok(round)
    }

    /// A former leader may be paused while it writes. It must neither hold this one up, nor wake to replace a later
    /// run's model. Any other writer is waited for.
    fn begin_draft<'m>(&self, model: &'m StoredModel) -> Result<SharedWriter<'m>, Fault> {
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
                    self.check_leads()?;
                    continue;
                }
                rival => {
                    run.check_is_going_on()?;
                    self.check_leads()?;
                    if rival.is_some() {
                        self.at_out(|| ModelWriter::unseat_other_writer(out))?;
                    }
                }
            }
            match self.at_out(|| model.begin_shared_export(out, owner)) {
                // Another writer has come between.
                Err(Fault::Own(error))
                    if error.kind == ErrorKind::Unavailable && !is_address(out) =>
                {
                    sleep(PAUSE)
                }
                begun => return begun,
            }
        }
    }

    fn write_draft(
        &self,
        (job, model): (JobId, &StoredModel),
        files: Vec<(LargeFile, u64)>,
        helpers: &[Helper],
    ) -> Result<Digest, Setback> {
        let mut writer = self.begin_draft(model)?;
        let draft = writer.draft().clone();
        let link =
            self.post().0.link_rate().map_or(USUAL_BYTES_PER_SECOND, |it| it.bytes_per_second());
        let hand_out = |shares: &[(&Helper, Share)]| -> Result<_> {
            // The writer of a file of half the largest share has read it back by the time that share has been sent.
            let largest = shares.iter().map(|it| it.1.bytes()).max().unwrap_or(0);
            let most_read_back_bytes = ((ROUND_SECONDS * link) as u64).max(largest / 2);
            let (id, round) = (random(), self.begin_round()?);
            let errand = |(to, share): &(&Helper, Share)| {
                let (draft, share) = (draft.clone(), share.clone());
                (to.process, Errand::Share { round, job, draft, share, most_read_back_bytes })
            };
            self.context.hand_out(id, shares.iter().map(errand));
            Ok(id)
        };
        let shares = Vec::from_iter(helpers.iter().zip(deal(files, helpers.len())));
        let id = hand_out(&shares)?;
        tracing::info!("{} nodes share the model's files", shares.len());
        self.at_out(|| self.cluster.write_small_files(model, &writer))?;
        let writers = Vec::from_iter(shares.iter().map(|it| it.0));
        for delivery in self.await_answers(id, &writers)? {
            self.at_out(|| writer.accept(&delivery))?;
        }
        if !writer.unread().is_empty() {
            let readers = self.await_helpers()?;
            let shares =
                Vec::from_iter(readers.iter().zip(deal_stretches(writer.unread(), readers.len())));
            self.await_answers(hand_out(&shares)?, &Vec::from_iter(shares.iter().map(|it| it.0)))?;
            shares.iter().for_each(|it| writer.confirm(&it.1.stretches));
        }
        let run = self.context.run.clone();
        let last_check = Box::new(move || run.check_is_going_on());
        let fingerprint =
            self.at_out(|| writer.commit(&model.losses(), last_check))?.provenance.fingerprint;
        self.find_witness(&Errand::Witness(fingerprint), &writers).map(|()| fingerprint)
    }

    /// Has one of these find the model at `--out`.
    fn find_witness(&self, errand: &Errand, helpers: &[&Helper]) -> Result<(), Setback> {
        let ask = |helper: &&Helper| {
            let id = random();
            self.context.hand_out(id, [(helper.process, errand.clone())]);
            self.await_answers(id, &[helper]).map(drop)
        };
        let mut answers = helpers.iter().take(MOST_WITNESSES).map(ask);
        let first = answers.next().expect("somebody has written the model");
        first.or_else(|setback| answers.find(Result::is_ok).unwrap_or(Err(setback)))
    }

    /// Returns all that the helpers have delivered, and fails as soon as one of them does.
    fn await_answers(&self, id: u64, helpers: &[&Helper]) -> Result<Vec<Delivery>, Setback> {
        let silence = Silence::new(self.context.now(), self.longest_silence());
        let mut awaited = Vec::from_iter(helpers.iter().map(|it| (it, silence)));
        let mut deliveries = Vec::new();
        while !awaited.is_empty() {
            sleep(POLL);
            self.check_leads()?;
            for (helper, mut silence) in std::mem::take(&mut awaited) {
                let failed = |error: Error| Setback::Failed(helper.process, error.at(&helper.name));
                let progress = match self.post().answer_of(helper.process, id) {
                    None => {
                        return Err(Setback::Left(
                            Error::unavailable("it is down").at(&helper.name),
                        ));
                    }
                    Some(Some(Answer::Ended(ended))) => {
                        deliveries.extend(ended.map_err(failed)?.deliveries);
                        continue;
                    }
                    Some(Some(Answer::Working(progress))) => progress,
                    Some(None) => 0,
                };
                if silence.is_too_long(self.context.now(), progress) {
                    return Err(failed(Error::unavailable("its share does not move")));
                }
                awaited.push((helper, silence));
            }
        }
        Ok(deliveries)
    }
}
