//! Has the catalogue and the committed epochs' normalizers written while the job still trains.
//!
//! It only saves time. So its errors are no machine's fault: the draft is dropped, and the model is written at the end.
//! A draft on a disk would keep other writers out for as long as the job trains, so only buckets get one.

use std::time::Duration;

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
/// An epoch's backups go first, as only they shorten a recovery. Its normalizers wait a second for each so many of their
/// bytes, in which a store of 1 GB/s has taken those and the weights.
const BYTES_PER_SECOND_OF_WAITING: f64 = 250e6;
/// No more drafts are begun while the job trains once this many have been dropped.
const MOST_SETBACKS: u32 = 2;

#[derive(Default)]
pub(super) struct Ahead<'a> {
    draft: Option<Draft<'a>>,
    /// The last epoch whose normalizers have been ordered for the draft.
    ordered_epoch: u32,
    /// The last epoch after which something was tried.
    tried_epoch: u32,
    /// When the normalizers up to that one are to be ordered, unless they have been.
    due_at: Option<Duration>,
    /// The files that their helpers had no memory for. They are dealt again with the next epoch's.
    declined: Vec<FileOrder>,
    setbacks: u32,
}

impl<'a> Ahead<'a> {
    pub fn take_draft(&mut self) -> Option<Draft<'a>> {
        (self.ordered_epoch, self.due_at, self.declined) = Default::default();
        self.draft.take()
    }
}

impl<'a> Publisher<'a> {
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
        if self.is_due(job) {
            let bytes = job.shape.map_or(0, |it| ROW_BYTES * it.rows);
            let wait = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_OF_WAITING);
            self.ahead.tried_epoch = job.committed_epoch;
            if self.ahead.draft.is_none() {
                self.ahead.draft = self.begin_ahead(job)?;
            }
            self.ahead.due_at = self.ahead.draft.as_ref().map(|_| self.context.now() + wait);
        }
        let Some(mut draft) = self.ahead.draft.take() else { return Ok(()) };
        self.ahead.declined.extend(draft.collect_until(|_| true)?);
        let is_time = self.ahead.due_at.is_some_and(|it| it <= self.context.now());
        if is_time || draft.has_unread() {
            let helpers = self.choose_helpers()?;
            if is_time && !helpers.is_empty() && draft.crew.has_room(&helpers) {
                let (cluster, epoch) = (self.cluster, self.ahead.tried_epoch);
                let epochs = self.ahead.ordered_epoch + 1..=epoch;
                let mut files = cluster.run(cluster.normalizer_orders(draft.outline, epochs))?;
                files.append(&mut self.ahead.declined);
                let writers = self.deal_ahead(&mut draft, files, &helpers);
                tracing::info!("{writers} nodes write ahead the model's files up to epoch {epoch}");
                (self.ahead.ordered_epoch, self.ahead.due_at) = (epoch, None);
            }
            if draft.has_unread() {
                draft.deal_stretches(&helpers, self.longest_silence());
            }
        }
        self.ahead.draft = Some(draft);
        Ok(())
    }

    /// Begins a draft, and deals the files that no epoch changes, unless this node has no memory or no helper for that.
    fn begin_ahead(&mut self, job: &JobView) -> Result<Option<Draft<'a>>, Setback> {
        let (cluster, helpers) = (self.cluster, self.choose_helpers()?);
        let reserve = |bytes| self.context.post.0.reserve_side_memory(bytes);
        let opened = cluster.run(cluster.stored_model_within(job.job, reserve))?;
        let opened =
            opened.filter(|_| !helpers.is_empty()).map(|it| (it.0.outline(), it.0.file_orders()));
        let Some((outline, mut files)) = opened else { return Ok(None) };
        files.retain(|it| !matches!(it.file, SharedFile::Weights(_)));
        let mut draft = self.begin_draft(outline)?;
        let writers = self.deal_ahead(&mut draft, files, &helpers);
        tracing::info!("{writers} nodes write ahead the model's catalogue");
        Ok(Some(draft))
    }

    fn deal_ahead(
        &mut self,
        draft: &mut Draft,
        files: Vec<FileOrder>,
        helpers: &[Helper],
    ) -> usize {
        self.model_bytes = self.model_bytes.max(files.iter().map(|it| it.bytes).sum());
        draft.deal((files, true), helpers, self.longest_silence())
    }

    fn is_due(&self, job: &JobView) -> bool {
        let (Ahead { draft, ordered_epoch, tried_epoch, due_at, setbacks, .. }, epoch) =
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
            && due_at.is_none()
    }
}
