//! Has the catalogue and the committed epochs' normalizers written while the job still trains.
//!
//! It only saves time. So its errors are no machine's fault: the draft is dropped, and the model is written at the end.
//! A draft on a disk would keep other writers out for as long as the job trains, so only buckets get one.

use rotamax_base::address::is_address;
use rotamax_client::FileOrder;
use rotamax_model::SharedFile;
use rotamax_wire::{JobState, JobView};

use super::Publisher;
use crate::{crew::Setback, decisions::Helper, draft::Draft};

/// One link carries this much in about a quarter of a second, so less is left to the end, or to a later epoch.
const LEAST_BYTES: u64 = 32 << 20;
/// The least size of a row's normalizer, and about what the catalogue's files take for a feature.
const ROW_BYTES: u64 = 2;
const FEATURE_BYTES: u64 = 32;
/// No more drafts are begun while the job trains once this many have been dropped.
const MOST_SETBACKS: u32 = 2;

#[derive(Default)]
pub(super) struct Ahead<'a> {
    draft: Option<Draft<'a>>,
    /// The last epoch whose normalizers have been ordered for the draft.
    ordered_epoch: u32,
    /// The last epoch after which something was tried.
    tried_epoch: u32,
    /// The files that their helpers had no memory for. They are dealt again with the next epoch's.
    declined: Vec<FileOrder>,
    /// Those who could write when files were last dealt.
    helpers: Vec<Helper>,
    setbacks: u32,
}

impl<'a> Ahead<'a> {
    pub fn take_draft(&mut self) -> Option<Draft<'a>> {
        (self.ordered_epoch, self.declined) = Default::default();
        self.draft.take()
    }
}

impl Publisher<'_> {
    /// Takes in the status of a job that is not yet done. It waits for no helper.
    pub fn write_ahead(&mut self, job: &JobView) {
        if self.ahead.draft.as_ref().is_some_and(|it| it.outline.job != job.job) {
            self.ahead = Ahead::default();
        }
        if let Err(setback) = self.advance(job) {
            tracing::warn!(
                "the model's files that were written ahead are dropped: {}",
                setback.error()
            );
            self.ahead.setbacks += 1;
            self.ahead.take_draft();
        }
    }

    /// Tells the processes that have no errand whether the run is in trouble.
    pub fn post_news(&self) {
        self.ahead.draft.as_ref().map_or_else(|| self.context.recall(), |it| it.crew.post());
    }

    fn advance(&mut self, job: &JobView) -> Result<(), Setback> {
        if let Some(mut draft) = self.ahead.draft.take() {
            self.ahead.declined.extend(draft.collect_until(|_| true)?);
            if draft.has_unread() {
                draft.deal_stretches(&self.choose_helpers()?, self.longest_silence());
            }
            self.ahead.draft = Some(draft);
        }
        let (cluster, epoch) = (self.cluster, job.committed_epoch);
        if !self.is_due(job) {
            return Ok(());
        }
        self.ahead.tried_epoch = epoch;
        let helpers = self.choose_helpers()?;
        self.ahead.helpers.clone_from(&helpers);
        if helpers.is_empty()
            || self.ahead.draft.as_ref().is_some_and(|it| !it.crew.has_room(&helpers))
        {
            return Ok(());
        }
        let mut files = std::mem::take(&mut self.ahead.declined);
        let mut draft = match self.ahead.draft.take() {
            Some(draft) => draft,
            None => {
                let reserve = |bytes| self.context.post.0.reserve_side_memory(bytes);
                let opened = cluster.run(cluster.stored_model_within(job.job, reserve))?;
                let Some((outline, orders)) = opened.map(|it| (it.0.outline(), it.0.file_orders()))
                else {
                    return Ok(());
                };
                files.extend(
                    orders.into_iter().filter(|it| !matches!(it.file, SharedFile::Weights(_))),
                );
                self.begin_draft(outline)?
            }
        };
        let epochs = self.ahead.ordered_epoch + 1..=epoch;
        files.extend(cluster.run(cluster.normalizer_orders(draft.outline, epochs))?);
        self.model_bytes = self.model_bytes.max(files.iter().map(|it| it.bytes).sum());
        let writers = draft.deal((files, true), &helpers, self.longest_silence());
        tracing::info!("{writers} nodes write ahead the model's files up to epoch {epoch}");
        (self.ahead.draft, self.ahead.ordered_epoch) = (Some(draft), epoch);
        Ok(())
    }

    fn is_due(&self, job: &JobView) -> bool {
        let (Ahead { draft, ordered_epoch, tried_epoch, setbacks, .. }, epoch) =
            (&self.ahead, job.committed_epoch);
        let new_bytes = job.shape.map_or(0, |shape| {
            let catalogue = FEATURE_BYTES * u64::from(shape.features) * u64::from(draft.is_none());
            catalogue + ROW_BYTES * shape.rows * u64::from(epoch.saturating_sub(*ordered_epoch))
        });
        is_address(self.context.run.order().out())
            && *setbacks < MOST_SETBACKS
            && job.state == JobState::Training
            && (*tried_epoch + 1..job.planned_epochs).contains(&epoch)
            && new_bytes >= LEAST_BYTES
            && draft.as_ref().is_none_or(|it| it.crew.has_room(&self.ahead.helpers))
    }
}
