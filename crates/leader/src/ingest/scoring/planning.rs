//! Lists a scoring job's files and cuts them into parts, as an earlier leader has if there was one.

use rotamax_base::{Error, Result};
use rotamax_planner::ScoringNeeds;
use rotamax_sources::compare_names;
use rotamax_wire::{FixedInput, ScoringPlan, ScoringProgress, Source};

use super::{
    Scoring, ScoringJob,
    clearing::Clearing,
    parts::Parts,
    plan::{self, File, Likeness, Part},
    trial::Trial,
};
use crate::{
    cluster::Cluster,
    ingest::{Context, listing::Listing},
};

/// A plan that takes the place of the admitted one, once the answers under that have been removed.
pub(super) struct FreshStart {
    plan: ScoringPlan,
    parts: Vec<Part>,
    clearing: Clearing,
}

impl Scoring {
    /// Returns the parts, once `progress` has their plan.
    pub(super) fn plan(
        &mut self,
        cluster: &mut Cluster,
        job: ScoringJob,
        progress: &mut ScoringProgress,
    ) -> Result<Option<Parts>> {
        let needs = ScoringNeeds::new(job.record);
        if progress.plan.is_none() {
            plan::check_memory(cluster, &needs, &None)?;
        }
        if let Some(mut trial) = self.trial.take() {
            if trial.advance(cluster, &mut self.steps, job)? {
                progress.plan = Some(trial.plan);
                return Ok(Some(Parts::new(trial.parts, needs)));
            }
            self.trial = Some(trial);
            return Ok(None);
        }
        if let Some(mut start) = self.fresh_start.take() {
            let clear = |place| {
                start.clearing.advance(cluster, &mut self.steps, &place, progress.has_folder)
            };
            if job.place().is_none_or(clear) {
                progress.plan = Some(start.plan);
                progress.fresh_starts += 1;
                return Ok(Some(Parts::new(start.parts, needs)));
            }
            self.fresh_start = Some(start);
            return Ok(None);
        }
        let Some(files) = self.list(cluster, job, progress.plan.as_ref())? else { return Ok(None) };
        let (names, input) = (self.listing.only.take(), self.listing.input.take());
        let Some(admitted) = &progress.plan else {
            let part_bytes = plan::part_bytes(cluster, &needs, &files);
            let (plan, parts) = plan::cut(files, part_bytes, &[]);
            let plan = ScoringPlan { names, input, ..plan };
            let mut local = parts.iter().filter(|it| it.site.is_some());
            local.try_for_each(|it| plan::check_memory(cluster, &needs, &it.site))?;
            self.trial = Some(Trial::new(plan, parts, needs.least_bytes()));
            return self.plan(cluster, job, progress);
        };
        let is_in_turn = self.listing.in_turn && matches!(job.submission.source, Source::Shared(_));
        let (plan, parts, likeness) = cut_again(files, input, admitted, is_in_turn);
        match likeness {
            Likeness::Same => return Ok(Some(Parts::new(parts, needs))),
            Likeness::Changed => {
                let problem = "the files have changed since the job began; run it again";
                return Err(Error::bad_input(problem));
            }
            // With a hash of the files in its plan, a job need never begin a third time.
            Likeness::Unproven if !self.listing.reads_contents => {
                self.listing = Listing::default();
                self.listing.reads_contents = true;
            }
            Likeness::Unproven => {
                let plan = ScoringPlan { names, ..plan };
                self.fresh_start = Some(FreshStart { plan, parts, clearing: Clearing::default() });
            }
        }
        self.plan(cluster, job, progress)
    }

    fn list(
        &mut self,
        cluster: &mut Cluster,
        job: ScoringJob,
        admitted: Option<&ScoringPlan>,
    ) -> Result<Option<Vec<File>>> {
        let (submission, steps) = (job.submission, &mut self.steps);
        let mut cx = Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        self.listing.in_turn = !admitted.is_some_and(was_sorted) || job.place().is_some();
        // Once a machine is lost, only these hashes can show that a copy of its files is a true one.
        self.listing.reads_contents |= matches!(submission.source, Source::Local { .. });
        if let Some(plan) = admitted {
            self.listing.look_for(plan.input.as_ref(), plan.names.as_ref());
        }
        let files = self.listing.list_files(&mut cx, admitted.is_some())?;
        self.waiting_for = cx.waiting_for;
        Ok(files)
    }
}

/// Cuts the files as the `admitted` plan did, and says whether that plan's answers still hold.
fn cut_again(
    files: Vec<File>,
    input: Option<FixedInput>,
    admitted: &ScoringPlan,
    is_in_turn: bool,
) -> (ScoringPlan, Vec<Part>, Likeness) {
    let cut = |files| plan::cut(files, admitted.part_bytes, &admitted.breaks);
    let by_name = |a: &File, b: &File| compare_names(&a.0.full_name(), &b.0.full_name());
    let were_these_sorted = was_sorted(admitted) && is_in_turn && {
        let mut sorted = files.clone();
        sorted.sort_by(by_name);
        plan::compare(&cut(sorted).0, admitted) == Likeness::Same
    };
    let (plan, parts) = cut(files);
    let plan = ScoringPlan { input, ..plan };
    match plan::compare(&plan, admitted) {
        Likeness::Changed if were_these_sorted => (plan, parts, Likeness::Unproven),
        likeness => (plan, parts, likeness),
    }
}

/// Releases before 0.7.0 sorted all the files together. That order is wrong only for written answers.
fn was_sorted(plan: &ScoringPlan) -> bool {
    plan.input.is_none()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rotamax_sources::list_parts_in_turn;

    use super::*;
    use crate::ingest::input::Origin;

    #[test]
    fn answers_that_an_earlier_release_put_in_the_order_of_the_names_are_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name, rows| fs::write(folder.path().join(name), rows).unwrap();
        let list = |names: [&str; 2]| {
            let parts = list_parts_in_turn(&names.map(|it| folder.path().join(it)), None).unwrap();
            Vec::from_iter(parts.into_iter().map(|it| (it, Origin::Anywhere)))
        };
        let [sorted, given] = [["feb.svm", "jan.svm"], ["jan.svm", "feb.svm"]];
        sorted.into_iter().for_each(|name| write(name, "1 1:1\n"));
        let admitted = ScoringPlan { last_writes: None, ..plan::cut(list(sorted), 100, &[]).0 };
        let cut = |names| cut_again(list(names), None, &admitted, true);

        assert_eq!(cut(sorted).2, Likeness::Same);
        let (_, parts, likeness) = cut(given);
        assert_eq!(likeness, Likeness::Unproven);
        assert!(parts[0].pieces[0].name.ends_with("jan.svm"));
        write("feb.svm", "2 2:2\n");
        assert_eq!(cut(given).2, Likeness::Changed);
    }
}
