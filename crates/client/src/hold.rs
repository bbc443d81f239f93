//! Keeps a job's data and model on the nodes while a command needs them.

use rotamax_base::{ErrorKind, Result};
use rotamax_runtime::Spawned;
use rotamax_wire::{HoldJob, JobId};

use crate::{Client, Data, NewJob};

/// A job that keeps expiring before it is held is submitted this often.
const MOST_SUBMISSIONS: u32 = 3;

/// Renews a [`HoldJob`] in the background. If it is only dropped, the hold lapses by itself.
pub struct Hold {
    job: JobId,
    holder: u64,
    renewal: Spawned,
}

impl Client {
    /// Keeps one of the user's jobs from expiring, and from dropping its copies once it is archived.
    pub async fn hold(&self, job: JobId) -> Result<Hold> {
        let holder = self.runtime.random();
        self.ask(HoldJob { job, holder, held: true }).await?;
        let client = self.for_long_use();
        let renewal = self.runtime.spawn(async move {
            loop {
                client.runtime.sleep(HoldJob::TIME / 30).await;
                // A hold that is lost matters only to the job's next use, which will say so.
                let _ = client.ask(HoldJob { job, holder, held: true }).await;
            }
        });
        Ok(Hold { job, holder, renewal })
    }

    /// Does what [`submit`](Self::submit) does, and holds the job. If this process is paused or cut off
    /// meanwhile, the job may expire before its number is known or before it is held. It is then
    /// submitted again.
    pub async fn submit_and_hold(
        &self,
        job: &NewJob,
        data: &Data,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<(JobId, Hold)> {
        let attempt = async || -> Result<(JobId, Hold)> {
            let id = self.submit(job, data, sent).await?.job;
            Ok((id, self.hold(id).await?))
        };
        for _ in 1..MOST_SUBMISSIONS {
            match attempt().await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                outcome => return outcome,
            }
        }
        attempt().await
    }

    /// Ends a hold at once, and leaves any others on its job.
    pub async fn release(&self, Hold { job, holder, renewal }: Hold) -> Result<()> {
        drop(renewal);
        self.ask(HoldJob { job, holder, held: false }).await
    }
}
