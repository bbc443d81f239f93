//! Refusing a job before its data has been read, by its declared bounds or by a sample of its files.
//!
//! Both give a shape that the job is known to reach. If a job of that shape cannot fit, neither
//! can the real one. If it can, nothing is decided, and admission judges the job once it is parsed.

use rotamax_base::{Error, JobScope, Result};
use rotamax_data::LeastSize;

use super::{Leader, job::Job};
use crate::{
    JobId, Submission,
    plan::{Needs, Verdict},
    record::Progress,
};

impl Leader {
    /// Fails if a job that has not been submitted yet is certain to be refused. `upload_bytes` is
    /// the least that its client would send, for one copy.
    pub(super) fn check_size(
        &self,
        submission: &Submission,
        sampled: LeastSize,
        upload_bytes: u64,
    ) -> Result<()> {
        // A submission that is repeated must not be refused for the room that its own job takes.
        let is_repeated = self.jobs.values().any(|job| job.submission.key == submission.key);
        if is_repeated {
            return Ok(());
        }
        let job = Job::new(self.record.next_job, submission.clone(), Progress::default());
        // The numbers are the client's, and there is no job yet to charge a crash to. Nothing is
        // changed here, so it is safe to carry on after a panic.
        let refusal = JobScope::catch(None, || self.early_refusal(&job, sampled, upload_bytes));
        refusal.map_err(|panic| Error::internal(panic.message()))?.map_or(Ok(()), Err)
    }

    /// Fails each job whose files are being parsed, if the samples of them show that it cannot fit.
    pub(super) fn refuse_sampled_jobs(&mut self) {
        let refusal = |job: &Job| {
            let sampled = job.ingest.as_ref().filter(|_| job.shape().is_none())?.least_size()?;
            Some((job.id, self.early_refusal(job, sampled, 0)?))
        };
        let refusals: Vec<(JobId, Error)> = self.jobs.values().filter_map(refusal).collect();
        for (id, error) in refusals {
            self.jobs.get_mut(&id).expect("it exists").fail(&mut self.cluster, error);
        }
    }

    fn early_refusal(&self, job: &Job, sampled: LeastSize, upload_bytes: u64) -> Option<Error> {
        let shape = sampled.shape(&job.submission.bounds);
        let needs = Needs { upload_bytes, measured: Default::default(), ..job.needs(shape) };
        let Verdict::Never(error) = self.verdict_for(job.id, needs)? else { return None };
        let source = match (job.submission.bounds.is_empty(), sampled == LeastSize::default()) {
            (false, true) => "the declared bounds",
            (false, false) => "the declared bounds and a sample of the files",
            (true, true) => "the sizes of the files",
            (true, false) => "a sample of the files",
        };
        Some(Error::no_room(format!(
            "{error}. These figures are the least that it could need, going by {source}: {} rows, \
             {} non-zeros, {} features and {} classes",
            shape.rows, shape.nonzeros, shape.features, shape.classes
        )))
    }
}
