//! Drives a scoring job, in which the nodes read rows, score them, and write or count the answers.
//!
//! ```text
//! list the files -> PLAN -> prepare the FOLDER -> score the parts -> check, publish, seal -> RESULT -> finish
//!                                                                 -> or merge their tallies -> RESULT
//! ```
//!
//! The capitals are the changes to the job's [`ScoringProgress`], and nothing follows one until
//! etcd has it. A new leader starts at the last of them. It gives every part out again, and a node that
//! finds a part's answers staged replies at once. `rotamax_model::AnswerFolder` says why a step that
//! runs twice, or late, does no harm.

mod adoption;
mod checks;
mod clearing;
mod folder;
mod id_types;
mod other_inputs;
mod parts;
mod plan;
mod planning;
mod tallies;
mod trial;
mod writers;

use rotamax_base::Result;
use rotamax_model::ScoredRows;
use rotamax_sources::BadRows;
use rotamax_wire::{AnswerPlace, FolderAction, ScoringProgress, Submission, record::ScoringRecord};

pub(crate) use self::parts::HeldBytes;
pub(super) use self::tallies::Tallies;
use self::{
    adoption::Adoption,
    checks::Checks,
    clearing::Clearing,
    folder::Errands,
    other_inputs::OtherInputs,
    parts::Parts,
    plan::Site,
    planning::FreshStart,
    trial::Trial,
    writers::{Demand, Readiness, Writers},
};
use super::{
    Context,
    listing::Listing,
    replacements::Replacements,
    steps::{BlockedStep, StepScheduler},
};
use crate::{cluster::Cluster, repair::DesiredObjects};

/// One step makes this many parts visible.
const PARTS_PUBLISHED_AT_ONCE: usize = 64;
/// The first look at touched files hashes them, and the second compares. More would keep a job from ending
/// while something touches its files all the time.
const MOST_CHECKS: u32 = 2;

/// What a scoring job was submitted with.
#[derive(Clone, Copy)]
pub(crate) struct ScoringJob<'a> {
    pub submission: &'a Submission,
    pub record: &'a ScoringRecord,
    /// See [`AnswerPlace::tag`].
    pub tag: u64,
    /// Whether each machine that has files keeps their answers in a folder of its own.
    pub has_local_answers: bool,
}

impl ScoringJob<'_> {
    fn place(&self) -> Option<AnswerPlace> {
        self.record.request.out.clone().map(|name| AnswerPlace { name, tag: self.tag })
    }

    /// The site of the folder that gets the answers for the files at `site`.
    fn folder_of(&self, site: &Site) -> Site {
        site.clone().filter(|_| self.has_local_answers)
    }
}

/// The work that one leader does for one scoring job. Dropping it stops all that work.
pub(crate) struct Scoring {
    steps: StepScheduler,
    listing: Listing,
    replacements: Replacements,
    trial: Option<Trial>,
    fresh_start: Option<FreshStart>,
    /// How often this leader has looked at the files again because they had been touched.
    checks: u32,
    parts: Option<Parts>,
    tallies: Tallies,
    adoption: Adoption,
    other_inputs: OtherInputs,
    writers: Writers,
    /// Whether the folder of answers is ready, or the job has none.
    may_score: bool,
    /// The most parts that have ever been done.
    most_done: u32,
    /// The last steps on the folder of answers, once they are due.
    checks_of_parts: Checks,
    publishing: Option<Errands>,
    sealing: Option<Errands>,
    settling: Option<Errands>,
    clearing: Clearing,
    waiting_for: Option<String>,
}

impl Default for Scoring {
    fn default() -> Self {
        let (listing, parts, tallies, writers, publishing, settling, clearing, waiting_for) =
            Default::default();
        Self {
            steps: StepScheduler::new(false),
            listing,
            replacements: Replacements::default(),
            trial: None,
            fresh_start: None,
            checks: 0,
            parts,
            tallies,
            writers,
            other_inputs: OtherInputs::default(),
            adoption: Adoption::default(),
            may_score: false,
            most_done: 0,
            checks_of_parts: Checks::default(),
            publishing,
            sealing: None,
            settling,
            clearing,
            waiting_for,
        }
    }
}

impl Scoring {
    /// Takes in what the nodes have finished, and starts every step but the parts. It makes at most one
    /// change to `progress`. With the result, it returns the bad rows and any warning about the files.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        job: ScoringJob,
        progress: &mut ScoringProgress,
    ) -> Result<Option<(BadRows, Option<String>)>> {
        self.waiting_for = None;
        if progress.result.is_some() {
            let sites = || match &progress.machines[..] {
                [] => vec![None],
                machines => machines.iter().map(|nodes| Some(nodes[..].into())).collect(),
            };
            let finishing = self
                .settling
                .get_or_insert_with(|| Errands::everywhere(sites(), &FolderAction::Finish));
            self.writers.take_faults(cluster, &mut self.steps);
            self.writers.check_patience(cluster)?;
            progress.is_settled = finishing.advance(
                cluster,
                &mut self.steps,
                (job, &self.writers),
                &mut self.waiting_for,
            )?;
            return Ok(None);
        }
        cluster.ingest_notes.note_ingesting();
        self.steps.faults.is_scoring = progress.plan.is_some();
        if self.parts.is_none() {
            let admitted = progress.plan.clone();
            self.parts = self.plan(cluster, job, progress)?;
            if admitted.is_none() || progress.plan != admitted {
                self.writers.is_new = admitted.is_none() && job.place().is_some();
                return Ok(None);
            }
        }
        if self.follow_files(cluster, job)? {
            *self = Self::default();
            return self.advance(cluster, job, progress);
        }
        let Some(parts) = &mut self.parts else { return Ok(None) };
        if let Some(plan) = progress.plan.as_ref().filter(|_| job.place().is_none()) {
            (parts.inputs, self.tallies.inputs) = (Some(plan.files), Some(plan.files));
            self.adoption.advance(cluster, plan.files, parts, &mut self.tallies);
        }
        parts.collect(cluster, &mut self.steps, &mut self.tallies)?;
        if parts.done() > self.most_done {
            self.most_done = parts.done();
            self.writers.note_progress();
        } else if parts.running() == 0
            && (self.steps.has_output_faults() || self.writers.lack_any())
        {
            self.writers.check_patience(cluster)?;
        }
        let readiness = job.place().map_or(Ok(Readiness::Ready), |place| {
            if self.writers.is_new
                && !self.other_inputs.advance(cluster, &mut self.steps, &place.name)?
            {
                return Ok(Readiness::NotYet);
            }
            let demand = Demand {
                folders: parts.folders(job),
                machines: parts.needed_machines(job).collect(),
                is_idle: parts.running() == 0 && !self.checks_of_parts.are_running(),
            };
            self.writers.advance(cluster, &mut self.steps, (job, &place), progress, demand)
        })?;
        if readiness == Readiness::Ready && !self.may_score && job.place().is_some() {
            progress.machines =
                parts.folders(job).into_iter().flatten().map(|it| it.to_vec()).collect();
            progress.has_folder = true;
        }
        self.may_score = readiness == Readiness::Ready;
        if readiness == Readiness::Emptied {
            let Self { writers, most_done, .. } = std::mem::take(self);
            (self.writers, self.most_done) = (writers, most_done);
            return Ok(None);
        } else if !self.may_score {
            return Ok(None);
        }
        self.tallies
            .collect(cluster, &mut self.steps)?
            .into_iter()
            .for_each(|part| parts.repeat(part));
        if let Some(error) = self.steps.faults.take_lack_of_disk() {
            return Err(error);
        }
        let tally =
            self.tallies.merge(cluster, &self.steps, parts.are_done(), job.submission.replicas);
        if !parts.are_done() {
            return Ok(None);
        }
        // A `chmod` looks like an overwrite that has put the file's time back. A new leader tells them apart.
        if parts.summary().findings.iter().any(|it| it.was_touched) && self.checks < MOST_CHECKS {
            *self = Self { checks: self.checks + 1, ..Self::default() };
            return self.advance(cluster, job, progress);
        }
        let judged = parts.summary().findings.iter().map(|it| it.judge(&job.submission.options));
        let findings = judged.collect::<Result<Vec<_>>>()?.pop().unwrap_or_default();
        let counts = parts.summary().counts.clone();
        if let Some(place) = job.place() {
            if !self.deliver(cluster, job, &place)? {
                return Ok(None);
            }
            self.writers = Writers::default();
        } else if tally.is_none() {
            return Ok(None);
        }
        progress.result = Some(counts);
        (progress.tally, progress.is_settled) = (tally, tally.is_some());
        Ok(Some(findings))
    }

    /// Has the staged parts checked and made visible. Returns whether one node has then seen them all.
    fn deliver(
        &mut self,
        cluster: &mut Cluster,
        job: ScoringJob,
        place: &AnswerPlace,
    ) -> Result<bool> {
        let Self { steps, writers, checks_of_parts, publishing, sealing, waiting_for, .. } = self;
        let parts = self.parts.as_mut().expect("they are done");
        if !checks_of_parts.advance(cluster, steps, (job, place), (parts, writers))? {
            *waiting_for = checks_of_parts.waiting_for(cluster, writers);
            return Ok(false);
        }
        let publishing = publishing.get_or_insert_with(|| {
            let written = parts.written(job);
            let runs = written.iter().flat_map(|(folder, parts)| {
                parts.chunks(PARTS_PUBLISHED_AT_ONCE).map(move |run| (folder, run))
            });
            runs.map(|(folder, run)| (folder.clone(), FolderAction::Publish(run.to_vec())))
                .collect()
        });
        if !publishing.advance(cluster, steps, (job, writers), waiting_for)? {
            return Ok(false);
        }
        let sealing = sealing.get_or_insert_with(|| {
            let success = success_text(job, place, parts);
            let seal = |(folder, parts)| (folder, FolderAction::Seal(parts, success.clone()));
            parts.written(job).into_iter().map(seal).collect()
        });
        sealing.advance(cluster, steps, (job, writers), waiting_for)
    }

    /// Keeps track of which nodes have the files. Returns whether to start again as a new leader would,
    /// because a machine's files have turned up elsewhere or that machine is gone for good.
    fn follow_files(&mut self, cluster: &mut Cluster, job: ScoringJob) -> Result<bool> {
        let Some(parts) = &self.parts else { return Ok(false) };
        let lacking = parts.lacking_nodes(cluster, job);
        let are_gone = !lacking.iter().any(|node| cluster.members.may_return(node));
        let (submission, steps) = (job.submission, &mut self.steps);
        let mut cx = Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        self.listing.readers.iter_mut().try_for_each(|readers| readers.advance(&mut cx))?;
        let found = self.replacements.advance(&mut cx, !lacking.is_empty())?;
        Ok(!lacking.is_empty() && (are_gone || found.is_some_and(|it| parts.are_among(&it))))
    }

    /// Gives a new job the paths that the other jobs read, once.
    pub fn keep_out_of(&mut self, paths: Vec<String>) {
        self.other_inputs.paths = Some(paths);
    }

    /// Whether it is waiting for [`Self::keep_out_of`].
    pub fn lacks_other_inputs(&self) -> bool {
        self.writers.is_new && self.other_inputs.paths.is_none()
    }

    /// Starts as many parts as the nodes have room for.
    pub fn dispatch(
        &mut self,
        cluster: &mut Cluster,
        job: ScoringJob,
        of_others: &HeldBytes,
    ) -> Result<()> {
        if let Some(parts) = self.parts.as_mut().filter(|_| self.may_score) {
            self.waiting_for = parts
                .dispatch(cluster, &self.steps, (job, &self.writers), of_others)?
                .or(self.waiting_for.take());
        }
        Ok(())
    }

    /// Removes what a job that has failed, or was cancelled, has written. Returns whether that is done. It
    /// does not wait for a machine that is down.
    pub fn abandon(&mut self, cluster: &mut Cluster, job: ScoringJob, has_folder: bool) -> bool {
        job.place()
            .is_none_or(|place| self.clearing.advance(cluster, &mut self.steps, &place, has_folder))
    }

    /// Whether it runs nothing after a fault, or for lack of its files, so that its turn is of no use to it.
    pub fn is_held_up(&self) -> bool {
        self.running_parts() == 0 && (self.steps.lacks_readers() || self.waiting_for().is_some())
    }

    /// Whether it is waiting for the memory that other jobs' models have.
    pub fn awaits_room(&self) -> bool {
        self.parts.as_ref().is_some_and(Parts::awaits_room)
    }

    /// Adds the memory that its own models have.
    pub fn add_held_bytes(&self, held: &mut HeldBytes) {
        self.parts.iter().for_each(|parts| parts.add_held_bytes(held));
    }

    /// How many parts the nodes are working on.
    pub fn running_parts(&self) -> usize {
        self.parts.as_ref().map_or(0, Parts::running)
    }

    /// How many parts are done, and what they have found.
    pub fn done(&self) -> (u32, ScoredRows) {
        self.parts
            .as_ref()
            .map_or_else(Default::default, |it| (it.done(), it.summary().counts.clone()))
    }

    /// What holds it up, in words that follow "waiting for".
    pub fn waiting_for(&self) -> Option<String> {
        let folder = || self.writers.waiting_for().filter(|_| self.running_parts() == 0);
        self.waiting_for.clone().or_else(|| self.steps.faults.last_fault()).or_else(folder)
    }

    /// See [`StepScheduler::take_blocked`]. A job that has parts running can do without more nodes.
    pub fn take_blocked(&self) -> Option<BlockedStep> {
        self.steps.take_blocked().filter(|_| self.running_parts() == 0)
    }

    /// Adds the tallies that are still needed.
    pub fn add_desired(&self, desired: &mut DesiredObjects, replicas: u8) {
        self.tallies.add_desired(desired, replicas);
    }
}

/// What `_SUCCESS` says.
fn success_text(job: ScoringJob, place: &AnswerPlace, parts: &Parts) -> String {
    let model = job.record.request.models[0];
    let text = serde_json::json!({
        "fingerprint": model.fingerprint,
        "epoch": model.epoch,
        "rows": parts.summary().counts.rows,
        "parts": parts.written(job).values().map(Vec::len).sum::<usize>(),
        "names": format!("part-*{}", rotamax_model::AnswerFolder::part_suffix(place.tag)),
    });
    format!("{text:#}\n")
}
