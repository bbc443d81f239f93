//! The leader's state, as clients are shown it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{Error, Result};
use rotamax_wire::{
    ClusterView, JobView, Located, ModelView, NodeView, NormalizerShard, READ_PIN_TIME,
};

use crate::{Leader, cluster::Cluster, job::Job, training::Training};

/// The most epochs in the list of all jobs, which has to fit in one message.
const MAX_LISTED_EPOCHS: usize = 16_000;
/// For the same reason, older jobs than this many are listed without their longer texts.
const MAX_JOBS_LISTED_IN_FULL: usize = 250;

impl Job {
    pub fn view(&self) -> JobView {
        let training = self.training.as_ref();
        JobView {
            job: self.id,
            name: self.submission.name.clone(),
            user: self.submission.user.clone(),
            state: self.state(),
            priority: self.submission.priority,
            kept: self.progress.kept,
            admitted: self.progress.shape.is_some(),
            waiting_for: self.reason_for_waiting(),
            submitted_at: self.progress.submitted_at,
            ended_at: self.progress.ended_at,
            options: self.submission.chosen_options(),
            sources: self.submission.source_names(),
            validation: match self.awaits_validation() {
                true => Some(rotamax_wire::Validation::Pending),
                false => self.progress.validation.clone(),
            },
            error: self.progress.failure.clone(),
            warnings: self.progress.warnings.clone(),
            chosen_features: self.progress.chosen_features.clone(),
            bad_rows: self.progress.bad_rows.count,
            first_bad_rows: self.progress.bad_rows.first.clone(),
            shape: self.shape(),
            planned_epochs: self.planned_epochs(),
            committed_epoch: self.progress.committed_epoch,
            fingerprint: self.committed_epochs.epochs.last().map(|last| last.view.fingerprint),
            epochs: self
                .committed_epochs
                .epochs
                .iter()
                .map(|committed| committed.view.clone())
                .collect(),
            laps_done: training.map_or(0, Training::laps_done) as u32,
            laps_in_flight: training.map_or(0, Training::laps_in_flight) as u32,
            class_blocks: self.class_blocks(),
            loading_seconds: self.progress.loading_seconds,
            ingest_steps: self.progress.ingest_steps.clone(),
            slices: training.map(Training::slices).unwrap_or_default(),
        }
    }

    /// Promise 4: only committed epochs are ever shown, and only a commit adds to it.
    pub fn read_model(&mut self, cluster: &mut Cluster, epoch: Option<u32>) -> Result<ModelView> {
        let (id, committed_epochs) = (self.id, &mut self.committed_epochs);
        let epoch = epoch.unwrap_or(committed_epochs.last_epoch());
        let (Some(committed), Some(data), Some(schedule)) =
            (committed_epochs.epoch(epoch), &self.data, &self.schedule)
        else {
            return Err(self.uncommitted(epoch));
        };
        let whole = || committed.blocks.iter().all(|block| cluster.replicas.has(&block.object));
        // An old epoch that nobody is reading may be removed at any moment, so no read of it begins.
        let is_being_read = committed_epochs.read_pins.contains_key(&epoch);
        if !(committed_epochs.keeps(epoch) || (is_being_read && whole())) {
            return Err(Error::not_found(format!(
                "the weights of job {id} at epoch {epoch} have been collected; submit with \
                 --keep-epochs to keep them"
            )));
        }
        let past = &committed_epochs.epochs[..epoch as usize];
        let view = ModelView {
            job: id,
            epoch,
            fingerprint: committed.view.fingerprint,
            config: self.submission.config.clone(),
            shape: data.shape,
            data_hash: data.hash,
            catalogue: cluster.locate_all(&data.catalogue),
            schedule: cluster.locate(*schedule),
            blocks: committed.blocks.iter().map(|block| cluster.locate(block.object)).collect(),
            epochs: past.iter().map(|past| past.view.clone()).collect(),
        };
        committed_epochs.read_pins.insert(epoch, cluster.now + READ_PIN_TIME);
        Ok(view)
    }

    pub fn locate_normalizers(
        &self,
        cluster: &mut Cluster,
        epoch: u32,
    ) -> Result<Vec<NormalizerShard<Located>>> {
        let committed =
            self.committed_epochs.epoch(epoch).ok_or_else(|| self.uncommitted(epoch))?;
        Ok(cluster.locate_shards(&committed.normalizers))
    }

    fn uncommitted(&self, epoch: u32) -> Error {
        let id = self.id;
        Error::not_found(match self.committed_epochs.last_epoch() {
            0 => format!("job {id} has not committed an epoch yet"),
            last => format!("job {id} has committed epochs 1 to {last}, not epoch {epoch}"),
        })
    }
}

impl Leader {
    /// Every job. If together they have too many epochs, only the latest of each job's are listed.
    pub(crate) fn job_list(&self) -> Vec<JobView> {
        let mut jobs: Vec<JobView> = self.jobs.values().map(Job::view).collect();
        if jobs.iter().map(|job| job.epochs.len()).sum::<usize>() > MAX_LISTED_EPOCHS {
            let share = (MAX_LISTED_EPOCHS / jobs.len()).max(1);
            for job in &mut jobs {
                job.epochs.drain(..job.epochs.len().saturating_sub(share));
            }
        }
        jobs.iter_mut().for_each(|job| job.first_bad_rows = Vec::new());
        let older = jobs.len().saturating_sub(MAX_JOBS_LISTED_IN_FULL);
        for job in &mut jobs[..older] {
            (job.options, job.sources, job.warnings) = Default::default();
        }
        jobs
    }

    pub(crate) fn cluster_view(&self) -> ClusterView {
        let cluster = &self.cluster;
        let (mut storage_nodes, mut stragglers) = (BTreeMap::new(), BTreeSet::new());
        for training in self.trainings() {
            storage_nodes.extend(training.nodes().map(|node| (node, training.job())));
            stragglers.extend(training.stragglers(cluster));
        }
        let nodes = cluster.members.iter().map(|member| NodeView {
            spec: member.spec.clone(),
            up: member.up,
            job: storage_nodes.get(member.name()).copied().filter(|_| member.up),
            straggler: stragglers.contains(member.name()),
            stored_bytes: member.stored_bytes,
            metrics: member.metrics.map(|(metrics, _)| metrics).unwrap_or_default(),
        });
        ClusterView {
            leader: cluster.members.leader().clone(),
            term: self.term,
            nodes: nodes.collect(),
            copies_to_repair: cluster.replicas.shortages().len() as u64,
            objects_unavailable: cluster.replicas.unavailable().count() as u64,
            record_replicas: 0,
            rejections: self.rejections,
            transactions: cluster.log.transactions,
            reports: self.reports,
        }
    }
}
