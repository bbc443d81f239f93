//! The leader's state, as clients are shown it.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::Layout;
use rotamax_base::{Error, Result};

use super::{
    Leader, cluster::Cluster, history::History, job::Job, members::Member, pace::Horizon,
    ring::Ring, training::Training,
};
use crate::{ClusterView, JobView, Located, ModelView, NodeView, READ_LEASE, RingView, Span};

/// The most epochs in the list of all jobs, which has to fit in one message.
const MAX_LISTED_EPOCHS: usize = 16_000;
/// For the same reason, older jobs than this many are listed without their longer texts.
const MAX_JOBS_LISTED_IN_FULL: usize = 250;
/// The list of jobs has the options and sources of only this many, the newest.
const MAX_DESCRIBED_JOBS: usize = 500;

impl Training {
    /// Why a job that has nodes is not getting on, if it is not.
    pub fn waiting_for(&self, cluster: &Cluster, history: &History) -> Option<String> {
        if let Some(goal) = self.rebuilding() {
            let (count, epoch) = (goal.class_blocks.len(), goal.epoch);
            return Some(format!(
                "{count} class blocks of epoch {epoch} to be rebuilt, because copies were lost"
            ));
        }
        if self.rings.iter().any(|ring| ring.laps_in_flight() > 0) {
            return None;
        }
        let hosts: BTreeSet<&str> = cluster.up().map(|member| member.spec.host.as_str()).collect();
        if hosts.len() < usize::from(history.replicas) {
            return Some(format!(
                "more nodes: a commit needs copies on {} machines",
                history.replicas
            ));
        }
        let retry =
            self.last_fault.as_ref().map(|fault| format!("another try, after a fault on {fault}"));
        retry.or_else(|| {
            // Copies are short for a while after any node's death, and that is no lack of room.
            let is_overdue = |&since| cluster.now > since + 3 * cluster.timeouts.grace();
            let uncommitted =
                self.pass()?.all_laps_accepted() && cluster.short_since.values().any(is_overdue);
            uncommitted.then(|| "room for every copy of the epoch, to commit it".to_owned())
        })
    }
}

impl Job {
    pub fn view(&self) -> JobView {
        let rings = self.training.as_ref().map_or(&[][..], |training| &training.rings);
        let ring_view = |ring: &Ring| RingView {
            generation: ring.generation.ticket,
            members: ring.members(),
            laps_in_flight: ring.laps_in_flight() as u32,
        };
        let accepted =
            self.training.as_ref().and_then(Training::pass).map_or(0, |pass| pass.laps().count());
        let finished: usize =
            rings.iter().flat_map(|ring| &ring.batches).map(|batch| batch.finished.len()).sum();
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
                true => Some(crate::Validation::Pending),
                false => self.progress.validation.clone(),
            },
            error: self.progress.failure.clone(),
            warnings: self.progress.warnings.clone(),
            shape: self.shape(),
            planned_epochs: self.planned_epochs(),
            committed_epoch: self.progress.committed_epoch,
            fingerprint: self.history.epochs.last().map(|last| last.view.fingerprint),
            epochs: self.history.epochs.iter().map(|committed| committed.view.clone()).collect(),
            laps_done: (accepted + finished) as u32,
            class_blocks: self
                .shape()
                .map_or(0, |shape| Layout::new(&self.submission.config, shape).class_blocks),
            loading_seconds: self.progress.loading_seconds,
            ingest_steps: self.progress.ingest_steps.clone(),
            rings: rings.iter().map(ring_view).collect(),
        }
    }

    /// Promise 4: only the history is ever shown, and only a commit adds to it.
    pub fn read_model(&mut self, cluster: &mut Cluster, epoch: Option<u32>) -> Result<ModelView> {
        let (id, history) = (self.id, &mut self.history);
        let epoch = epoch.unwrap_or(history.last_epoch());
        let (Some(committed), Some(data)) = (history.epoch(epoch), &self.data) else {
            return Err(self.uncommitted(epoch));
        };
        let whole = || committed.blocks.iter().all(|block| cluster.has(&block.object));
        if !history.keeps(epoch) && !whole() {
            return Err(Error::not_found(format!(
                "the weights of job {id} at epoch {epoch} have been collected; submit with \
                 --keep-epochs to keep them"
            )));
        }
        let past = &history.epochs[..epoch as usize];
        let view = ModelView {
            job: id,
            epoch,
            fingerprint: committed.view.fingerprint,
            config: self.submission.config.clone(),
            shape: data.shape,
            data_hash: data.hash,
            catalogue: cluster.locate(data.catalogue),
            blocks: committed
                .blocks
                .iter()
                .map(|block| (cluster.locate(block.object), block.digest))
                .collect(),

            epochs: past.iter().map(|past| past.view.clone()).collect(),
        };
        history.read_leases.insert(epoch, cluster.now + READ_LEASE);
        Ok(view)
    }

    pub fn locate_normalizers(
        &self,
        cluster: &mut Cluster,
        epoch: u32,
    ) -> Result<Vec<Span<Located>>> {
        let committed = self.history.epoch(epoch).ok_or_else(|| self.uncommitted(epoch))?;
        Ok(cluster.locate_spans(&committed.normalizers, &(0..u32::MAX)))
    }

    fn uncommitted(&self, epoch: u32) -> Error {
        let id = self.id;
        Error::not_found(match self.history.last_epoch() {
            0 => format!("job {id} has not committed an epoch yet"),
            last => format!("job {id} has committed epochs 1 to {last}, not epoch {epoch}"),
        })
    }
}

impl Leader {
    /// Every job. If together they have too many epochs, only the latest of each job's are listed.
    pub(super) fn job_list(&self) -> Vec<JobView> {
        let mut jobs: Vec<JobView> = self.jobs.values().map(Job::view).collect();
        if jobs.iter().map(|job| job.epochs.len()).sum::<usize>() > MAX_LISTED_EPOCHS {
            let share = (MAX_LISTED_EPOCHS / jobs.len()).max(1);
            for job in &mut jobs {
                job.epochs.drain(..job.epochs.len().saturating_sub(share));
            }
        }
        for job in jobs.iter_mut().rev().skip(MAX_DESCRIBED_JOBS) {
            (job.options, job.sources) = Default::default();
        }
        let older = jobs.len().saturating_sub(MAX_JOBS_LISTED_IN_FULL);
        for job in &mut jobs[..older] {
            (job.options, job.sources, job.warnings) = Default::default();
        }
        jobs
    }

    pub(super) fn cluster_view(&self) -> ClusterView {
        let cluster = &self.cluster;
        let (mut seated, mut stragglers) = (BTreeMap::new(), BTreeSet::new());
        for training in self.trainings() {
            seated.extend(training.nodes().map(|node| (node, training.job)));
        }
        for training in self.trainings() {
            // A node that was too slow to keep its seat still holds some of the job's data.
            let has_worked = |member: &&Member| match seated.get(member.name()) {
                Some(&job) => job == training.job,
                None => member.slice.as_ref().is_some_and(|it| it.0 == training.data.stats.digest),
            };
            let nodes = Vec::from_iter(cluster.up().filter(has_worked).map(Member::name).cloned());
            let candidates = training.candidates(cluster, &nodes, Horizon::Lasting);
            let judged = nodes.into_iter().zip(candidates);
            stragglers.extend(judged.filter(|(_, it)| it.straggler).map(|(node, _)| node));
        }
        let nodes = cluster.members.values().map(|member| NodeView {
            spec: member.spec.clone(),
            up: member.up,
            job: seated.get(member.name()).copied().filter(|_| member.up),
            straggler: stragglers.contains(member.name()),
            stored_bytes: member.stored_bytes,
            meters: member.meters.map(|(meters, _)| meters).unwrap_or_default(),
        });
        let unavailable =
            cluster.short_since.keys().filter(|digest| !cluster.copies.contains_key(digest));
        ClusterView {
            leader: self.name.clone(),
            term: self.term,
            nodes: nodes.collect(),
            copies_to_repair: cluster.short_since.len() as u64,
            objects_unavailable: unavailable.count() as u64,
            record_replicas: 0,
            rejections: self.rejections,
            transactions: cluster.log.transactions,
            reports: self.reports,
        }
    }
}
