//! Keeps a job's data and model on the nodes while a command needs them.

use rotamax_base::Result;
use rotamax_runtime::Spawned;
use rotamax_wire::{HoldJob, JobId};

use crate::{Client, Data, NewJob};

/// Renews a [`HoldJob`] in the background. If it is only dropped, the hold lapses by itself.
pub struct Hold {
    job: JobId,
    holder: u64,
    renewal: Spawned,
}

impl Client {
    /// Keeps one of the user's jobs from expiring, and from dropping its copies once it is archived.
    pub async fn hold(&self, job: JobId) -> Result<Hold> {
        self.hold_as(job, self.runtime.random()).await
    }

    /// Does what [`submit`](Self::submit) does, and holds the job from the moment that it is recorded.
    pub async fn submit_and_hold(
        &self,
        job: &NewJob,
        data: &Data,
        sent: &(dyn Fn(u64) + Sync),
    ) -> Result<(JobId, Hold)> {
        let holder = self.runtime.random();
        let id =
            self.submit(&NewJob { holder: Some(holder), ..job.clone() }, data, sent).await?.job;
        Ok((id, self.hold_as(id, holder).await?))
    }

    async fn hold_as(&self, job: JobId, holder: u64) -> Result<Hold> {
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

    /// Ends a hold at once, and leaves any others on its job.
    pub async fn release(&self, Hold { job, holder, renewal }: Hold) -> Result<()> {
        drop(renewal);
        self.ask(HoldJob { job, holder, held: false }).await
    }
}
