//! Once a job's model is in the archive, its copies on the nodes are only a cache.
//!
//! Dropping the cache deletes the job's lists of objects from etcd and from the leader's memory, and its
//! copies then go as garbage. What is left is as small for a huge job as for a tiny one. Uploaded data
//! is no part of the cache, because the archive does not have it. Nor are rows whose files have changed.
//! `queue::caches` decides when room is needed.

use rotamax_base::{Error, Result};
use rotamax_planner::Metadata;
use rotamax_wire::{
    JobId, Object,
    record::{DataRecord, Dropped, JobKey, ParentRecord},
};

use super::{
    Job,
    inquiries::{Finding, Purpose},
    last_copies::{Removal, Verdict},
    recovery::is_given_up,
};
use crate::cluster::Cluster;

impl Job {
    /// Whether the archive has every model that the job keeps, and no work needs the nodes' copies.
    fn relies_on_archive(&self) -> bool {
        self.is_archived() && self.archive_would_suffice()
    }

    /// Whether nothing of its model is made again if it is lost.
    pub(super) fn needs_no_model_on_nodes(&self) -> bool {
        self.progress.dropped.is_some() || (self.relies_on_archive() && !self.is_archive_overdue())
    }

    /// Whether it has a cache that gives way to other jobs.
    pub fn has_cache(&self) -> bool {
        self.relies_on_archive()
    }

    /// Whether it has a cache, or will have again once the archive is back. No disk is reserved for that.
    pub fn gives_way(&self) -> bool {
        self.has_been_archived() && self.archive_would_suffice()
    }

    /// Whether a client is reading one of its models.
    pub fn is_being_read(&self) -> bool {
        !self.committed_epochs.read_pins.is_empty()
    }

    /// The jobs whose models it is using.
    pub fn lenders(&self) -> impl Iterator<Item = JobId> {
        let scored =
            self.scoring.iter().flat_map(|it| &it.record.request.models).filter_map(|it| it.job);
        self.submission.parent.into_iter().chain(scored).filter(|_| self.is_active())
    }

    /// Says whether it is among any job's [`lenders`](Self::lenders).
    pub fn set_lent(&mut self, is_lent: bool) {
        self.is_lent = is_lent;
    }

    /// Its data set, unless the nodes could read that again.
    pub(super) fn uploaded_data(&self) -> impl Iterator<Item = &Object> {
        self.data.iter().filter(|_| self.files_of_rows().is_none()).flat_map(|data| data.objects())
    }

    /// The objects that it no longer keeps once its cache is dropped.
    pub fn cached_objects(&self) -> impl Iterator<Item = &Object> {
        let data = self.data.iter().filter(|_| self.files_of_rows().is_some());
        (self.committed_epochs.kept_objects().chain(self.scheduled_objects()))
            .chain(self.parent.iter().flat_map(ParentRecord::objects))
            .chain(data.flat_map(|data| data.objects()))
    }

    /// The least metadata that dropping its cache would free.
    pub fn cache_metadata(&self) -> Metadata {
        let objects = if self.has_cache() { self.cached_objects().count() } else { 0 };
        Metadata::of_objects(objects as u64, self.submission.replicas)
    }

    /// Takes the place of `recover`, if the job [needs no model](Self::needs_no_model_on_nodes).
    pub(super) fn review_cache(&mut self, cluster: &mut Cluster) {
        self.stop(cluster);
        if self.progress.dropped.is_none() {
            self.inquire_once(Purpose::Outage, self.cache_lacks(cluster, is_given_up));
            if self.has_broken_cache(cluster) {
                self.begin_dropping();
            }
        } else if self.has_lost_rows_of_files(cluster) {
            (self.progress.dropped, self.data) = (Some(Dropped::ModelAndData), None);
            self.save_progress(cluster);
            cluster.log.delete(self.key(JobKey::Data));
            let id = self.id;
            cluster.log.announce(format!("job {id} gives up its rows: some of them were lost"));
        }
    }

    /// Whether it has rows that the nodes read from files, and no node can have some part of them. The rest is
    /// then of no use, since a job that needs them reads all the files.
    fn has_lost_rows_of_files(&self, cluster: &Cluster) -> bool {
        let is_gone = |data: &DataRecord| data.objects().any(|it| cluster.is_gone_for_good(it));
        cluster.replicas.shortages().len() > 0
            && self.source_of_rows().is_some()
            && self.data().is_some_and(is_gone)
    }

    /// Whether part of its cache is lost. What a node that is away may have is not.
    fn has_broken_cache(&self, cluster: &Cluster) -> bool {
        self.cache_lacks(cluster, Cluster::is_missing)
            && !cluster.members.may_gain_a_disk()
            && !self.is_answering(cluster)
    }

    fn cache_lacks(&self, cluster: &Cluster, is_lacking: fn(&Cluster, &Object) -> bool) -> bool {
        let catalogue = self.data.iter().flat_map(|data| &data.catalogue);
        cluster.replicas.shortages().len() > 0
            && self.cached_objects().chain(catalogue).any(|it| is_lacking(cluster, it))
    }

    /// Whether a client is reading its model and the nodes have all of that, whatever else they have lost.
    fn is_answering(&self, cluster: &Cluster) -> bool {
        let catalogue = self.data.iter().flat_map(|data| &data.catalogue);
        let blocks = self.committed_epochs.epochs.last().into_iter().flat_map(|it| &it.blocks);
        let mut model =
            blocks.map(|it| &it.object).chain(catalogue).chain(self.scheduled_objects());
        self.is_being_read() && model.all(|it| cluster.replicas.has(it))
    }

    /// Begins to drop its cache for the sake of its rows' disk, if that can be done now. Returns whether the rows
    /// can go, or `None` while the nodes are checking its files.
    pub fn give_up_rows(&mut self, cluster: &Cluster) -> Option<bool> {
        if self.files_of_rows().is_some() && self.has_cache() && !self.is_being_read() {
            self.begin_dropping();
        }
        let finding = self.check_files(cluster);
        (finding != Finding::Pending).then_some(finding == Finding::Proven)
    }

    /// Gives up the [cached objects](Self::cached_objects) for good, unless they are wanted after all.
    pub(super) fn drop_cache(&mut self, cluster: &mut Cluster) {
        let why = match self.may_lose_copies(cluster, Removal::Cache) {
            Verdict::MayGo if self.has_broken_cache(cluster) => "some of them were lost",
            Verdict::MayGo if !self.is_being_read() => "their room is needed",
            _ => return,
        };
        self.stop(cluster);
        let drops_data =
            self.check_files(cluster) == Finding::Proven || self.has_lost_rows_of_files(cluster);
        // This goes first, and a new leader then takes the other records to be stale.
        self.progress.dropped =
            Some(if drops_data { Dropped::ModelAndData } else { Dropped::Model });
        self.progress.stand_ins = None;
        self.save_progress(cluster);
        let mut keys = vec![JobKey::Schedule];
        keys.extend(self.parent.take().map(|_| JobKey::Parent));
        keys.extend(self.data.take_if(|_| drops_data).map(|_| JobKey::Data));
        for committed in &mut self.committed_epochs.epochs {
            keys.extend(committed.list_keys().chain([JobKey::Normalizers(committed.view.epoch)]));
            (committed.blocks, committed.normalizers, committed.rebuilt) = Default::default();
        }
        keys.into_iter().for_each(|key| cluster.log.delete(self.key(key)));
        (self.schedule, self.layout, self.parent_blocks, self.sizes) = Default::default();
        (self.readers, self.committed_epochs.read_pins) = Default::default();
        let (id, rows) =
            (self.id, if drops_data { "" } else { ". Its rows are nowhere else, and stay" });
        cluster.log.announce(format!("job {id} is archived, and drops its copies: {why}{rows}"));
    }

    /// Fails if its model cannot be read from the nodes any more.
    pub(super) fn check_model_is_on_nodes(&self) -> Result<()> {
        self.check_undamaged()?;
        match self.progress.dropped.and(self.progress.archive_address.as_ref()) {
            None => Ok(()),
            Some(address) => Err(Error::not_found(format!(
                "the nodes no longer have the model of job {}. It is in the archive, at {address}",
                self.id
            ))),
        }
    }
}
