//! Refusing a job before all of its data has been read.
//!
//! Its declared bounds, its client's sample of the files and the rows that have been parsed so far
//! each give a shape that the job is known to reach. If a job of that shape cannot fit, neither can
//! the real one. If it can, nothing is decided, and admission judges the job once it is parsed.

use std::time::Duration;

use rotamax_base::{Error, JobScope, Result};
use rotamax_data::LeastSize;
use rotamax_planner::{Needs, Verdict};
use rotamax_wire::{JobId, Submission, record::Progress};

use crate::{Leader, job::Job};

/// Data that is parsed sooner than this is judged by its exact size, which makes a better refusal.
const JUDGE_PARSED_ROWS_AFTER: Duration = Duration::from_millis(1500);

impl Leader {
    /// Fails if a job that has not been submitted yet is certain to be refused. `upload_bytes` is
    /// the least that its client would send, for one copy.
    pub(crate) fn check_size(
        &self,
        submission: &Submission,
        sampled: LeastSize,
        upload_bytes: u64,
    ) -> Result<()> {
        // A submission that is repeated must not be refused for the capacity that its own job takes.
        let is_repeated = self.jobs.values().any(|job| job.submission.key == submission.key);
        if is_repeated {
            return Ok(());
        }
        let job = Job::new(self.record.next_job, submission.clone(), Progress::default());
        // The numbers are the client's, and there is no job yet to charge a crash to. Nothing is
        // changed here, so it is safe to carry on after a panic.
        let source = match (submission.bounds.is_empty(), sampled == LeastSize::default()) {
            (false, true) => "the declared bounds",
            (false, false) => "the declared bounds and a sample of the files",
            (true, true) => "the sizes of the files",
            (true, false) => "a sample of the files",
        };
        let refusal =
            JobScope::catch(None, || self.early_refusal(&job, sampled, upload_bytes, source));
        refusal.map_err(|panic| Error::internal(panic.message()))?.map_or(Ok(()), Err)
    }

    /// Fails each job whose files are being parsed, if the rows that it has already cannot fit.
    pub(crate) fn refuse_partly_parsed_jobs(&mut self) {
        let is_slow = |job: &Job| {
            job.submitted_at.is_none_or(|at| self.cluster.now >= at + JUDGE_PARSED_ROWS_AFTER)
        };
        let refusal = |job: &Job| {
            let ingest = job.ingest.as_ref().filter(|_| job.shape().is_none() && is_slow(job))?;
            let size = LeastSize::of_rows(Some(ingest.parsed_rows()).filter(|&rows| rows > 0)?);
            Some((job.id, self.early_refusal(job, size, 0, "the part that has been read")?))
        };
        let refusals: Vec<(JobId, Error)> = self.jobs.values().filter_map(refusal).collect();
        for (id, error) in refusals {
            self.jobs.get_mut(&id).expect("it exists").fail(&mut self.cluster, error);
        }
    }

    /// `source` says where `size` has come from.
    fn early_refusal(
        &self,
        job: &Job,
        size: LeastSize,
        upload_bytes: u64,
        source: &str,
    ) -> Option<Error> {
        let shape = size.shape(&job.submission.bounds);
        let needs = Needs { upload_bytes, measured: Default::default(), ..job.needs(shape) };
        let Verdict::Never(error) = self.verdict_for(job.id, needs)? else { return None };
        Some(Error::no_capacity(format!(
            "{error}. These figures are the least that it could need, going by {source}: {} rows, \
             {} non-zeros, {} features and {} classes",
            shape.rows, shape.nonzeros, shape.features, shape.classes
        )))
    }
}
