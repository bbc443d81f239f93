//! Jobs that were submitted to a release with another recipe.
//!
//! A build trains with one recipe, so it can neither continue such a job nor compute its lost class
//! blocks again. The job's committed epochs and its data stay, and can be used as any others.

use rotamax_algorithm::{RECIPE, program_with_recipe};
use rotamax_base::Error;
use rotamax_sources::DataSource;
use rotamax_wire::{
    PINNED_RECIPE, Source,
    record::{JobKey, Progress},
};

use super::Job;
use crate::{cluster::Cluster, write_log::put};

/// The terms in an earlier job's record are the migration's, and not its user's.
const FIRST_RECIPE_WITH_A_CHOICE_OF_TERMS: u32 = 11;

impl Job {
    /// Whether its model is of another recipe than this build's.
    pub(super) fn has_other_recipe(&self) -> bool {
        self.submission.config.recipe != RECIPE
    }

    /// Whether an earlier release stored its data.
    pub(super) fn has_earlier_data(&self) -> bool {
        self.data.as_ref().is_some_and(|data| data.is_of_earlier_release())
    }

    /// Takes what identifies its files from the job whose data it has.
    pub fn take_input_of(&mut self, cluster: &mut Cluster, first: Progress) {
        let own = &mut self.progress;
        (own.files_digest, own.input, own.file_names) =
            (first.files_digest, first.input, first.file_names);
        self.save_progress(cluster);
    }

    /// Whether the nodes have found other files than those with which an earlier release admitted it. That
    /// release may have read them differently, so the rows cannot be compared.
    pub(super) fn has_other_files_than_earlier(&self) -> bool {
        let Progress { was_admitted_earlier: true, input, sources, .. } = &self.progress else {
            return false;
        };
        let Some(listed) = self.work.ingest().and_then(|it| it.listed_files()) else {
            return false;
        };
        let bytes = |all: &[DataSource]| all.iter().map(|it| it.bytes).sum::<u64>();
        match input.as_ref().zip(listed.input.as_ref()) {
            _ if self.is_admitted() => false,
            Some((was, is)) => was.survey.has_same_bytes_as(&is.survey) == Some(false),
            None => {
                listed.input.is_some()
                    && !sources.is_empty()
                    && bytes(sources) != bytes(&listed.sources)
            }
        }
    }

    /// What the owner of a new job on such data must know.
    pub(super) fn warning_of_earlier_data(&self) -> Option<String> {
        (self.has_earlier_data() && !self.has_other_recipe()).then(|| {
            "an earlier release stored this data, so the same files may now give another model, and \
             then no audit can check this one; submit the files again if it needs an audit"
                .to_owned()
        })
    }

    /// Says why lost parts of its model cannot be computed again, as the end of a sentence.
    pub(super) fn recipe_obstacle(&self) -> Option<String> {
        let recipe = self.submission.config.recipe;
        self.has_other_recipe().then(|| {
            format!(
                ": the job was trained with recipe {recipe}, and this release has recipe {RECIPE}"
            )
        })
    }

    /// Sees to an unfinished job of another recipe, which a new leader has just restored. It starts
    /// afresh with this build's recipe if it has no committed epoch and has not named its recipe, and is
    /// stopped otherwise. A scoring job goes on, and the nodes score its staged parts again.
    pub fn leave_other_recipe(&mut self, cluster: &mut Cluster) {
        if !self.has_other_recipe() || !self.is_active() || self.is_damaged() || self.is_scoring() {
            return;
        }
        let (id, recipe) = (self.id, self.submission.config.recipe);
        let (epoch, planned) = (self.progress.committed_epoch, self.planned_epochs());
        if epoch == 0 {
            let is_pinned = self.submission.given_options.iter().any(|it| it == PINNED_RECIPE);
            return match self.submission.config.validate() {
                Err(refusal) if is_pinned => self.fail(cluster, refusal),
                _ => self.start_afresh(cluster),
            };
        }
        let error = Error::bad_input(format!(
            "the job was stopped after epoch {epoch} of {planned}, because {} trained it with recipe \
             {recipe}, and this release has recipe {RECIPE}. That epoch's model and the data are \
             kept. To go on, run `rotamax submit --data-of {id} --warm-start {id} --epochs {}`, with \
             the job's other training options",
            program_with_recipe(recipe),
            planned - epoch
        ));
        self.fail(cluster, error);
    }

    /// Drops all that the other release has worked out, except for a data set that it has stored.
    fn start_afresh(&mut self, cluster: &mut Cluster) {
        let recipe = std::mem::replace(&mut self.submission.config.recipe, RECIPE);
        // Its user could not choose terms, so it gets the default ones, unless its parent or another job's
        // data decides them.
        if recipe < FIRST_RECIPE_WITH_A_CHOICE_OF_TERMS
            && self.submission.config.parent.is_none()
            && !matches!(self.submission.source, Source::SameAs(_))
        {
            self.submission.options.terms = None;
        }
        (self.schedule, self.progress.model_header) = (None, None);
        if self.data.is_none() {
            // This release may read the files into other rows, so the job is admitted again.
            let was = std::mem::take(&mut self.progress);
            self.progress = Progress {
                was_admitted_earlier: was.was_admitted_earlier || was.shape.is_some(),
                turn: was.turn,
                kept: was.kept,
                held: was.held,
                revision: was.revision,
                submitted_at: was.submitted_at,
                submitted_by: was.submitted_by,
                expired_namesake: was.expired_namesake,
                input: was.input,
                file_names: was.file_names,
                files_digest: was.files_digest,
                sources: was.sources,
                input_names: was.input_names,
                ..Default::default()
            };
        }
        cluster.log.atomically(vec![
            put(self.key(JobKey::Submission), &self.submission),
            put(self.key(JobKey::Progress), &self.progress),
            (self.key(JobKey::Schedule), None),
        ]);
        cluster.log.announce(format!("job {} starts afresh with recipe {RECIPE}", self.id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        job::JobRecords,
        testing::{cluster_of, spec, submission},
    };

    #[test]
    fn a_waiting_job_takes_the_new_recipe_unless_it_has_named_its_own() {
        for (given, recipe) in [(None, RECIPE), (Some(PINNED_RECIPE), RECIPE - 1)] {
            let (cluster, mut submission) = (&mut cluster_of([spec(0)]), submission());
            submission.config.recipe = RECIPE - 1;
            submission.given_options.extend(given.map(str::to_owned));
            let mut job =
                Job::restored(1, JobRecords::new(submission, Progress::default()), cluster);
            job.leave_other_recipe(cluster);
            assert_eq!((job.submission.config.recipe, job.is_active()), (recipe, given.is_none()));
        }
    }

    #[test]
    fn a_waiting_job_keeps_the_terms_that_its_user_has_chosen() {
        for (recipe, is_kept) in [(10, false), (11, true), (RECIPE - 1, true)] {
            let (cluster, mut submission) = (&mut cluster_of([spec(0)]), submission());
            submission.config.recipe = recipe;
            submission.source = Source::Shared(Vec::new());
            submission.options.terms = serde_json::from_str(r#""plain""#).unwrap();
            let mut job =
                Job::restored(1, JobRecords::new(submission, Progress::default()), cluster);
            job.leave_other_recipe(cluster);
            assert_eq!(job.submission.options.terms.is_some(), is_kept, "recipe {recipe}");
        }
    }
}
