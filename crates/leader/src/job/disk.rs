//! How much disk a job has reserved, and what it does when the disks are full.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::{ByteSize, Digest};
use rotamax_planner::{Needs, Reservation};
use rotamax_wire::{JobId, NodeSpec, Object, Source, record::ParentRecord};

use super::{Job, phase::Phase};
use crate::{
    cluster::Cluster,
    ingest::{Ingest, LargestSize},
};

/// How a shortage of disk is holding a job up.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum DiskWait {
    /// It has dropped its temporary files, and does nothing until this other job has made progress.
    PreemptedBy(JobId),
    /// It has pre-empted the other jobs and is still short of disk, for the reason given.
    Short(String),
}

/// Progress that is kept even if the job's temporary files are freed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct DurableProgress {
    admitted: bool,
    data_stored: bool,
    committed_epoch: u32,
}

/// How many copies of each object have been counted, in a sum over jobs that may share objects.
/// An object has as many copies as the job that asks for the most.
#[derive(Default)]
pub(crate) struct Counted(BTreeMap<Digest, u8>);

impl Counted {
    /// The disk that the object's copies take, up to this many, without those that are counted.
    fn rest(&self, object: &Object, replicas: u8) -> u64 {
        let counted = self.0.get(&object.digest).copied().unwrap_or(0);
        object.file_bytes() * u64::from(replicas.saturating_sub(counted))
    }

    /// Counts the [rest](Self::rest) of the object's copies, and returns the disk that they take.
    fn add(&mut self, object: &Object, replicas: u8) -> u64 {
        let bytes = self.rest(object, replicas);
        let counted = self.0.entry(object.digest).or_default();
        *counted = replicas.max(*counted);
        bytes
    }
}

impl Job {
    /// Whether it is writing to the disks, or is trying to. A job that only reads its files again
    /// does not count, so that it takes no disk from the jobs that have laps to run.
    pub fn is_writing(&self) -> bool {
        (self.has_laps_to_run() && !self.is_preempted())
            || (self.is_active() && self.work.ingest().is_some())
    }

    /// Whether it has been admitted, and the nodes keep refusing what it makes of its files for lack of disk.
    /// Nothing bounds the size of such a file, so that can happen on disks which do not count as crowded.
    pub fn is_refused_disk(&self) -> bool {
        self.is_admitted() && self.work.ingest().is_some_and(Ingest::is_refused_disk)
    }

    /// Starts a second reading of its files again if that is refused disk, which frees its temporary files.
    /// The job's laps go on. Returns whether it did.
    pub fn restart_refused_reading(&mut self) -> bool {
        let reading = self.work.rebuilding.data.as_mut().filter(|it| it.ingest.is_refused_disk());
        reading.map(|it| it.ingest = Ingest::again(self.data.as_ref())).is_some()
    }

    /// Whether it has no work under way that it could save, however much disk it had.
    pub fn is_held_up(&self, cluster: &Cluster) -> bool {
        let hosts = BTreeSet::from_iter(cluster.members.up().map(|member| &member.spec.host));
        hosts.len() < self.submission.replicas.into()
            || ((self.waiting_for.is_some() || self.training().is_none())
                && !cluster.tasks.jobs_with_running_tasks().contains(&self.id))
    }

    pub fn durable_progress(&self) -> DurableProgress {
        DurableProgress {
            admitted: self.is_admitted(),
            data_stored: self.data.is_some(),
            committed_epoch: self.progress.committed_epoch,
        }
    }

    pub(super) fn is_preempted(&self) -> bool {
        matches!(self.disk_wait, Some(DiskWait::PreemptedBy(_)))
    }

    /// Tells the job how a shortage of disk affects it, or with `None` that none does.
    pub fn set_disk_wait(&mut self, cluster: &mut Cluster, wait: Option<DiskWait>) {
        self.disk_wait = wait;
        if self.is_preempted() {
            self.stop(cluster);
        }
    }

    /// The ingest of a job that has not been admitted, and so may yet be refused for lack of disk.
    pub fn unadmitted_ingest(&mut self) -> Option<&mut Ingest> {
        match &mut self.work.phase {
            Phase::Ingesting(ingest) if self.progress.shape.is_none() => Some(ingest),
            _ => None,
        }
    }

    /// See [`Ingest::largest_size`].
    pub fn largest_size(&self) -> Option<LargestSize> {
        self.work.ingest().filter(|_| !self.is_admitted())?.largest_size()
    }

    /// The most that any one epoch's class blocks have taken so far, for one copy.
    fn written_bytes(&self) -> u64 {
        let next = self.training().into_iter().flat_map(|training| training.next_blocks());
        self.progress.largest_epoch_bytes.max(next.map(|block| block.object.bytes).sum())
    }

    /// How it uses disk that was not reserved for it, if it does. Such a job may be failed to make
    /// space for others. An admitted job that has kept within its reservation never is.
    pub fn unreserved_use(&self) -> Option<String> {
        if !self.is_active() || self.is_scoring() {
            return None;
        }
        let Some(shape) = self.progress.shape else {
            let counted = &mut Counted::default();
            let bytes = self.upload_bytes(counted) + self.parent_bytes(counted);
            return (bytes > 0).then(|| {
                format!(
                    "its uploaded files and any parent model take {} of disk that is reserved for \
                     earlier jobs",
                    ByteSize(bytes)
                )
            });
        };
        let (reserved, written) = (self.needs(shape).stored_weights_bytes(), self.written_bytes());
        (written > reserved).then(|| {
            let [reserved, written] = [reserved, written].map(ByteSize);
            format!(
                "{reserved} of disk was reserved for its weights, and they have reached {written}"
            )
        })
    }

    /// The disk that is set aside for it on these nodes, without its parent model. An admitted job
    /// has the most that it can come to need, until it ends. Any other job has what it has stored.
    ///
    /// Jobs may share objects. Those in `counted` are left out, and the job's own are added to it.
    pub fn reservation(&self, nodes: &[&NodeSpec], counted: &mut Counted) -> Reservation {
        let Some(shape) = self.progress.shape.filter(|_| self.is_active()) else {
            return self.stored(nodes, counted);
        };
        let needs = Needs { taken_data_bytes: self.taken_data_bytes(counted), ..self.needs(shape) };
        self.uncounted_bytes(self.data.iter().flat_map(|data| data.objects()), counted);
        needs.reservation_for(needs.stored_weights_bytes().max(self.written_bytes()), nodes)
    }

    /// See [`Needs::taken_data_bytes`]. The copies in `counted` are left out.
    pub fn taken_data_bytes(&self, counted: &Counted) -> Option<u64> {
        let is_taken = matches!(self.submission.source, Source::SameAs(_));
        let objects = self.data.as_ref().filter(|_| is_taken)?.objects();
        Some(objects.map(|object| counted.rest(object, self.submission.replicas)).sum())
    }

    /// The objects that it would keep if it ended now, and the working space to rebuild them. A
    /// deferred job also has its uploaded files, so that their disk is promised to no other job.
    pub fn stored(&self, nodes: &[&NodeSpec], counted: &mut Counted) -> Reservation {
        if self.gives_way() || self.progress.dropped.is_some() {
            let retained_bytes = self.uncounted_bytes(self.uploaded_data(), counted);
            return Reservation { retained_bytes, working_bytes: 0 };
        }
        let objects = (self.committed_epochs.kept_objects())
            .chain(self.data.iter().flat_map(|data| data.objects()))
            .chain(self.scheduled_objects())
            .chain(self.damage.iter().flat_map(|damage| damage.objects()))
            .chain(self.uploads().filter(|_| self.is_deferred()));
        let may_rebuild = !self.is_halted() && self.progress.committed_epoch > 0;
        let rebuild = (self.progress.shape.filter(|_| may_rebuild))
            .map(|shape| self.needs(shape).reservation_for(self.written_bytes(), nodes));
        Reservation {
            retained_bytes: self.uncounted_bytes(objects, counted),
            working_bytes: rebuild.map_or(0, |it| it.working_bytes),
        }
    }

    /// The working space that it would need to read its files again, if it was admitted without that.
    pub fn unreserved_reading_bytes(&self, nodes: &[&NodeSpec]) -> u64 {
        let may_read = self.progress.reads_once
            && !self.is_halted()
            && !self.has_other_recipe()
            && !self.gives_way()
            && self.progress.dropped.is_none();
        let data = self.data.as_ref().filter(|_| may_read);
        data.map_or(0, |data| self.needs(data.shape).second_reading_bytes(nodes))
    }

    /// The disk that it takes and would [give up](Self::gives_way), leaving out the objects in `counted`.
    pub fn cache_bytes(&self, counted: &mut Counted) -> u64 {
        if self.gives_way() { self.uncounted_bytes(self.cached_objects(), counted) } else { 0 }
    }

    /// The disk that all copies of its stored rows take, leaving out those in `counted`.
    pub fn row_bytes(&self, counted: &mut Counted) -> u64 {
        self.uncounted_bytes(self.data.iter().flat_map(|data| data.objects()), counted)
    }

    /// The disk that all copies of its uploaded files take, leaving out those in `counted`.
    pub fn upload_bytes(&self, counted: &mut Counted) -> u64 {
        self.uncounted_bytes(self.uploads(), counted)
    }

    /// The disk that all copies of its parent model take, leaving out the objects in `counted`.
    pub fn parent_bytes(&self, counted: &mut Counted) -> u64 {
        self.uncounted_bytes(
            self.parent.iter().flat_map(ParentRecord::objects).chain(self.scoring_objects()),
            counted,
        )
    }

    fn uncounted_bytes<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object>,
        counted: &mut Counted,
    ) -> u64 {
        objects.map(|object| counted.add(object, self.submission.replicas)).sum()
    }
}
