//! What is different about a job that scores rows, and trains nothing.

use rotamax_base::{Error, Result};
use rotamax_model::ScoringWork;
use rotamax_wire::{
    JobState, Located, Object, ScoringProgress, ScoringView,
    limits::{printable, printable_rows},
    record::ScoringRecord,
    record::{JobKey, ParentRecord},
};

use super::Job;
use crate::{
    cluster::Cluster,
    ingest::{HeldBytes, Scoring, ScoringJob},
};

/// A scoring job's own record, and its driver.
pub(super) struct ScoringState {
    pub record: ScoringRecord,
    pub driver: Scoring,
    /// Whether the queue lets it start parts.
    has_turn: bool,
}

impl ScoringState {
    pub fn new(record: ScoringRecord) -> Box<Self> {
        Box::new(Self { record, driver: Scoring::default(), has_turn: true })
    }
}

impl Job {
    /// Whether it is a scoring job.
    pub fn is_scoring(&self) -> bool {
        self.scoring.is_some()
    }

    /// Its driver, if it is a scoring job.
    pub fn scoring(&self) -> Option<&Scoring> {
        self.scoring.as_ref().map(|it| &it.driver)
    }

    /// How many of its parts the nodes are scoring.
    pub fn running_parts(&self) -> usize {
        self.scoring.as_ref().map_or(0, |it| it.driver.running_parts())
    }

    /// Whether all its answers are visible, so that it is too late to cancel it.
    pub fn has_answered(&self) -> bool {
        self.progress.scoring.as_ref().is_some_and(|it| it.result.is_some())
    }

    /// Whether it has still to finish or clear the folder of its answers. A job that cannot finish
    /// until a node returns does not count, because that may never happen.
    pub fn has_folder_to_settle(&self) -> bool {
        self.scoring.as_ref().is_some_and(|it| it.record.request.out.is_some())
            && self.progress.scoring.as_ref().is_some_and(|it| it.plan.is_some() && !it.is_settled)
            && self.damage.is_none()
            && !(self.has_answered() && self.scoring_waits_for().is_some())
    }

    /// The folder in which it is still to put its answers, if it is.
    pub fn unfinished_answers(&self) -> Option<&str> {
        self.scoring.as_ref()?.record.request.out.as_deref().filter(|_| self.is_active())
    }

    fn scoring_parts(&mut self) -> (&mut Scoring, ScoringJob<'_>, &mut ScoringProgress) {
        let ScoringState { record, driver, .. } =
            &mut **self.scoring.as_mut().expect("it is a scoring job");
        // The nonce is the client's choice, so alone it could name another job's files.
        let tag = rotamax_base::Digest::of(
            &[self.submission.nonce, self.id].map(u64::to_le_bytes).concat(),
        )
        .0;
        let tag = u64::from_le_bytes(*tag.first_chunk().expect("a digest is longer"));
        let progress = self.progress.scoring.get_or_insert_default();
        let tag = tag.wrapping_add(progress.fresh_starts.into());
        let has_local_answers = record.request.local_answers || !progress.machines.is_empty();
        (
            driver,
            ScoringJob { submission: &self.submission, record, tag, has_local_answers },
            progress,
        )
    }

    /// Takes in what the nodes have finished, and records any progress.
    pub(super) fn advance_scoring(&mut self, cluster: &mut Cluster) {
        let (is_active, stored_names) =
            (self.is_active(), self.progress.names_stored_apart().cloned());
        let (driver, job, progress) = self.scoring_parts();
        if progress.is_settled {
            return self.release_models(cluster);
        }
        let before = progress.clone();
        let advanced = if is_active {
            driver.advance(cluster, job, progress)
        } else {
            progress.is_settled =
                progress.plan.is_none() || driver.abandon(cluster, job, progress.has_folder);
            Ok(None)
        };
        if let Some(plan) = progress.plan.as_mut().filter(|_| progress.is_settled) {
            (plan.names, plan.breaks) = Default::default();
        }
        let has_changed = *progress != before;
        self.save_file_names(cluster, stored_names);
        match advanced {
            Err(error) => self.fail(cluster, error),
            Ok(Some((bad_rows, warning))) => {
                self.progress.bad_rows = printable_rows(&bad_rows);
                self.progress.warnings = Vec::from_iter(warning.as_deref().map(printable));
            }
            Ok(None) => {}
        }
        if has_changed {
            self.save_progress(cluster);
            cluster.log.note_submitted(self.id);
        }
    }

    /// Lets the objects of a settled job's models go.
    fn release_models(&mut self, cluster: &mut Cluster) {
        let key = self.key(JobKey::Scoring);
        if let Some(scoring) = self.scoring.as_mut().filter(|it| !it.record.models.is_empty()) {
            (scoring.record.models, scoring.driver) = Default::default();
            cluster.log.put(key, &scoring.record);
        }
    }

    /// See [`Scoring::keep_out_of`].
    pub fn keep_answers_out_of(&mut self, paths: Vec<String>) {
        self.scoring_parts().0.keep_out_of(paths);
    }

    /// Starts as many parts as the nodes have room for, if it `has_turn`.
    pub fn dispatch_parts(&mut self, cluster: &mut Cluster, has_turn: bool, of_others: &HeldBytes) {
        self.scoring.iter_mut().for_each(|it| it.has_turn = has_turn);
        let (driver, job, _) = self.scoring_parts();
        if has_turn && let Err(error) = driver.dispatch(cluster, job, of_others) {
            self.fail(cluster, error);
        }
    }

    /// Whether it is a scoring job that waits for others to end.
    pub(super) fn awaits_turn_to_score(&self) -> bool {
        self.scoring.as_ref().is_some_and(|it| !it.has_turn)
    }

    /// The state of a scoring job that is active.
    pub(super) fn scoring_state(&self) -> JobState {
        match (self.is_admitted(), self.awaits_turn_to_score()) {
            (false, _) => JobState::Loading,
            (true, true) => JobState::Queued,
            (true, false) => JobState::Scoring,
        }
    }

    /// What holds up a scoring job that is active.
    pub(super) fn scoring_waits_for(&self) -> Option<String> {
        let scoring = self.scoring.as_ref().filter(|_| self.is_active())?;
        let reason =
            if scoring.has_turn { scoring.driver.waiting_for()? } else { "its turn".to_owned() };
        Some(printable(&reason))
    }

    pub(super) fn scoring_view(&self) -> Option<Box<ScoringView>> {
        let (scoring, progress) = (self.scoring.as_ref()?, self.progress.scoring.as_ref()?);
        let (request, parts) =
            (&scoring.record.request, progress.plan.as_ref().map_or(0, |it| it.parts));
        let (parts_done, scored) =
            progress.result.clone().map_or_else(|| scoring.driver.done(), |it| (parts, it));
        let command = match request.work {
            ScoringWork::Predict { .. } => "predict",
            ScoringWork::Evaluate { .. } => "evaluate",
            ScoringWork::Compare | ScoringWork::Churn => "compare",
        };
        let (models, out) = (request.models.clone(), request.out.clone());
        Some(Box::new(ScoringView {
            command: command.to_owned(),
            models,
            out,
            parts,
            parts_done,
            scored,
        }))
    }

    /// The objects of the models that it scores with, and then its tally.
    pub(super) fn scoring_objects(&self) -> impl Iterator<Item = &Object> {
        let models =
            self.scoring.iter().flat_map(|it| &it.record.models).flat_map(ParentRecord::objects);
        models.chain(self.progress.scoring.iter().flat_map(|it| &it.tally))
    }

    /// Locates the tally of an evaluation or a comparison that is done.
    pub fn locate_tally(&self, cluster: &mut Cluster) -> Result<Located> {
        let tally = self.progress.scoring.as_ref().and_then(|it| it.tally);
        tally
            .map(|it| cluster.locate(it))
            .ok_or_else(|| Error::not_found(format!("job {} has measured no model", self.id)))
    }
}
