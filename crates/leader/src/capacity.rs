//! Promise 5, after admission: a job that was let in gets its disk.
//!
//! Admission reserves disk for what every job keeps, and for one of them to work. More than one may
//! be working, files arrive before anyone knows their size, and faults leave things behind. So
//! when the disks fill, one job pre-empts the others, and whatever can be made again is dropped.

use std::{collections::BTreeSet, time::Duration};

use rotamax_base::{ByteSize, Digest, Error};
use rotamax_planner::{Reservation, Taken, capacity_bytes};
use rotamax_wire::{JobId, NodeSpec, Object, Pin, StoredCopy};

use crate::{Leader, cluster::Cluster, job::Job};

/// A job that has pre-empted the others starts its step afresh after this many repair delays
/// without free capacity.
const REPAIR_DELAYS_BEFORE_STARTING_OVER: u32 = 3;

/// The disks have been found full, and the job at the front has not got on since.
pub(crate) struct Shortage {
    job: JobId,
    durable_progress: (u32, bool, bool),
    looked_at: Duration,
    /// In all since the last remedy. Each failed step frees a little, so it comes and goes.
    full_for: Duration,
    has_right_of_way: bool,
    has_started_over: bool,
}

impl Job {
    fn is_working(&self) -> bool {
        (self.has_laps_to_run() && !self.is_giving_way()) || self.ingest.is_some()
    }

    /// Progress that is kept even if the job's temporary files are freed.
    fn durable_progress(&self) -> (u32, bool, bool) {
        (self.progress.committed_epoch, self.data.is_some(), self.progress.shape.is_some())
    }

    fn is_unadmitted(&self) -> bool {
        self.is_active() && self.progress.shape.is_none()
    }

    /// The most that any one epoch's class blocks have taken so far.
    fn written_bytes(&self) -> u64 {
        let next = self.training.iter().flat_map(|training| training.next_blocks());
        self.committed_epochs.largest_epoch_bytes().max(next.map(|block| block.object.bytes).sum())
    }

    /// Why it must go if the disks are `lacking` for another job, or for itself. A job that has
    /// been admitted, and has kept within its reservation, never does.
    fn over_reservation(&self, lacking: ByteSize) -> Option<Error> {
        let problem = match self.progress.shape {
            _ if !self.is_active() => return None,
            None if self.uploads().next().is_none() && self.parent.is_none() => return None,
            None => "what it has brought takes disk that other jobs were promised".to_owned(),
            Some(shape) => {
                let (reserved, written) =
                    (self.needs(shape).stored_weights_bytes(), self.written_bytes());
                let sizes = (written > reserved).then_some([reserved, written].map(ByteSize));
                let [reserved, written] = sizes?;
                format!(
                    "{reserved} of disk was reserved for its weights, and they have reached {written}"
                )
            }
        };
        Some(Error::no_capacity(format!(
            "the job cannot fit: {problem}. It would fit with at least {lacking} more: add disk or \
             nodes, or delete jobs"
        )))
    }

    /// Jobs may share objects, which are `counted` once. A parent model is not included.
    pub(crate) fn reservation(
        &self,
        nodes: &[&NodeSpec],
        counted: &mut BTreeSet<Digest>,
    ) -> Reservation {
        let needs = self.progress.shape.map(|shape| self.needs(shape));
        if let Some(needs) = needs.as_ref().filter(|_| self.is_active()) {
            return needs
                .reservation_for(needs.stored_weights_bytes().max(self.written_bytes()), nodes);
        }
        let committed_epochs = &self.committed_epochs;
        let kept = committed_epochs
            .epochs
            .iter()
            .filter(|committed| committed_epochs.keeps(committed.view.epoch));
        let objects = (kept.flat_map(|committed| &committed.blocks).map(|block| &block.object))
            .chain(
                committed_epochs
                    .epochs
                    .iter()
                    .flat_map(|c| &c.normalizers)
                    .map(|shard| &shard.object),
            )
            .chain(self.data.iter().flat_map(|data| data.objects()))
            .chain(&self.schedule);
        let may_rebuild = self.progress.failure.is_none() && committed_epochs.last_epoch() > 0;
        let rebuild = needs
            .filter(|_| may_rebuild)
            .map(|needs| needs.reservation_for(self.written_bytes(), nodes).working_bytes);
        Reservation {
            retained_bytes: self.uncounted_bytes(objects, counted),
            working_bytes: rebuild.unwrap_or(0),
        }
    }

    pub(crate) fn uncounted_bytes<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object>,
        counted: &mut BTreeSet<Digest>,
    ) -> u64 {
        let uncounted = objects.filter(|object| counted.insert(object.digest));
        uncounted.map(Object::file_bytes).sum::<u64>() * u64::from(self.submission.replicas)
    }
}

impl Cluster {
    /// The next object has nowhere to go.
    fn is_full(&self, replicas: u8) -> bool {
        let hosts = |with_capacity: bool| {
            let members = self
                .members
                .up()
                .filter(|member| !(with_capacity && self.members.is_crowded(member)));
            members.map(|member| &member.spec.host).collect::<BTreeSet<_>>().len()
        };
        hosts(true) < hosts(false).min(replicas.into())
    }
}

impl Leader {
    /// What the jobs take but for `except`, and every job's parent model.
    pub(crate) fn taken(&self, except: Option<JobId>, nodes: &[&NodeSpec]) -> Taken {
        let (mut taken, mut counted) = (Taken::default(), BTreeSet::new());
        for job in self.jobs.values().filter(|job| Some(job.id) != except) {
            let reservation = job.reservation(nodes, &mut counted);
            taken.reserved = taken.reserved.and(reservation);
            taken.now_bytes += match (job.is_active(), job.progress.started) {
                (true, true) => reservation.bytes(),
                (true, false) if job.data.is_none() => {
                    job.uncounted_bytes(job.uploads(), &mut counted).min(reservation.retained_bytes)
                }
                _ => reservation.retained_bytes,
            };
        }
        for child_job in self.jobs.values() {
            let objects = child_job.parent.iter().flat_map(|parent| parent.objects());
            let bytes = child_job.uncounted_bytes(objects, &mut counted);
            taken.reserved.retained_bytes += bytes;
            taken.now_bytes += bytes;
        }
        taken
    }

    /// Why no disks can take one more piece of an upload. The client is told to try again if the
    /// piece fits beside all that the jobs have reserved, and the disks are full of things that will
    /// go, such as the weights of old epochs that are still being read.
    pub(crate) fn lack_of_capacity_for_upload(&self, bytes: u64, replicas: u8) -> Error {
        let nodes = Vec::from_iter(self.cluster.members.up().map(|member| &member.spec));
        let reserved = self.taken(None, &nodes).reserved;
        let is_upload = |copy: &&StoredCopy| match copy.pin {
            Pin::Upload(key) => self.cluster.replicas.uploads().is_pinned(key, self.cluster.now),
            _ => false,
        };
        let copies = self.cluster.replicas.copies();
        let uploaded: u64 = copies.filter(is_upload).map(|copy| copy.object.file_bytes()).sum();
        let stored: u64 = self.cluster.members.up().map(|member| member.stored_bytes).sum();
        let needed = bytes.saturating_mul(replicas.into()).saturating_add(uploaded);
        let would_fit =
            reserved.bytes().saturating_add(needed) <= capacity_bytes(&nodes, replicas, |_| 0);
        let problem =
            format!("fewer than {replicas} machines have {} of disk free", ByteSize(bytes));
        match would_fit && stored > reserved.retained_bytes + uploaded {
            true => Error::unavailable(format!(
                "{problem} just now, while other jobs work or are read; try again later"
            )),
            false => Error::no_capacity(problem),
        }
    }

    /// Call it before the jobs say what they want, so that what is dropped goes in the same review.
    pub(crate) fn make_room(&mut self) {
        let largest_memory = self.cluster.members.up().map(|member| member.spec.memory_bytes).max();
        let working = self.jobs.values().filter(|job| job.is_working());
        let sizes = working.filter_map(|job| {
            Some(job.needs(job.progress.shape?).largest_object_bytes(largest_memory?))
        });
        self.cluster.members.set_largest_object_bytes(sizes.max().unwrap_or(0));

        let jobs = &self.jobs;
        self.shortage.take_if(|shortage| {
            let job = jobs.get(&shortage.job);
            job.is_none_or(|job| {
                !job.is_working() || job.durable_progress() != shortage.durable_progress
            })
        });
        self.shortage = self.shortage.take().or_else(|| self.new_shortage());
        let is_full = self.handle_shortage();

        let first = self.shortage.as_ref().filter(|it| it.has_right_of_way).map(|it| it.job);
        let reason = first.filter(|_| is_full).map(|job| self.why_full(job));
        for job in self.jobs.values_mut() {
            job.give_way_to(&mut self.cluster, first.filter(|&first| first != job.id));
            if first != Some(job.id) || reason.is_some() {
                job.short_of_capacity = reason.clone().filter(|_| first == Some(job.id));
            }
        }
    }

    fn new_shortage(&self) -> Option<Shortage> {
        let working = self.jobs.values().filter(|job| job.is_working());
        let job = working.min_by_key(|job| (job.is_unadmitted(), job.place_in_queue()))?;
        self.cluster.is_full(job.submission.replicas).then(|| Shortage {
            job: job.id,
            durable_progress: job.durable_progress(),
            looked_at: self.cluster.now,
            full_for: Duration::ZERO,
            has_right_of_way: false,
            has_started_over: false,
        })
    }

    /// Takes the next remedy if the disks have been full for long enough. True if they are now.
    fn handle_shortage(&mut self) -> bool {
        let Some(shortage) = &mut self.shortage else { return false };
        let (id, now, repair_delay) =
            (shortage.job, self.cluster.now, self.cluster.timeouts.repair_delay());
        let since = std::mem::replace(&mut shortage.looked_at, now);
        if !self.cluster.is_full(self.jobs[&id].submission.replicas) {
            return false;
        }
        shortage.full_for += now - since;
        let repair_delays =
            if shortage.has_right_of_way { REPAIR_DELAYS_BEFORE_STARTING_OVER } else { 1 };
        if shortage.full_for < repair_delays * repair_delay {
            return true;
        }
        shortage.full_for = Duration::ZERO;
        let had_right_of_way = std::mem::replace(&mut shortage.has_right_of_way, true);
        if !had_right_of_way {
            self.cluster
                .log
                .announce(format!("job {id}: pre-empts the other jobs, as the disks are full"));
        }
        if self.refuse_over_reservations(id) == 0 && had_right_of_way && self.jobs[&id].is_working()
        {
            let job = self.jobs.get_mut(&id).expect("it is working");
            let all_up = self.cluster.members.are_all_up();
            let shortage = self.shortage.as_mut().expect("it is being answered");
            let is_again = std::mem::replace(&mut shortage.has_started_over, true);
            if job.is_unadmitted() && is_again && all_up {
                // It has started again once already, and nothing else that could be dropped is left.
                let error = Error::no_capacity(
                    "the job cannot fit: the disks have no capacity even for the summaries of its \
                     files. It would fit with more disk or nodes, or with other jobs deleted",
                );
                job.fail(&mut self.cluster, error);
                return true;
            }
            self.cluster.log.announce(format!("job {id}: starts its step again, with less disk"));
            job.stop(&mut self.cluster);
        }
        true
    }

    /// Fails the newest jobs that take the disk that `id` was promised. Returns how much is
    /// lacking still, which is for want of nodes.
    fn refuse_over_reservations(&mut self, id: JobId) -> u64 {
        // What is lacking may be on a node that will come back.
        let all_up = self.cluster.members.are_all_up();
        loop {
            let lacking = self.lacking_bytes(id);
            let mut newest_first = self.jobs.values_mut().rev().filter(|_| lacking > 0 && all_up);
            let over_reserved =
                newest_first.find_map(|job| Some((job.over_reservation(ByteSize(lacking))?, job)));
            let Some((error, job)) = over_reserved else { return lacking };
            job.fail(&mut self.cluster, error);
        }
    }

    /// How far the nodes that are up fall short of what `id` was promised, if it was admitted.
    fn lacking_bytes(&self, id: JobId) -> u64 {
        let job = &self.jobs[&id];
        if job.progress.shape.is_none() {
            return 0;
        }
        let nodes: Vec<&NodeSpec> = self.cluster.members.up().map(|member| &member.spec).collect();
        let mut counted = BTreeSet::new();
        let unadmitted = self.jobs.values().filter(|job| job.is_unadmitted());
        let files: u64 = unadmitted.map(|it| it.uncounted_bytes(it.uploads(), &mut counted)).sum();
        let retained = self.taken(None, &nodes).reserved.retained_bytes + files;
        let working = job.reservation(&nodes, &mut counted).working_bytes;
        (retained + working).saturating_sub(capacity_bytes(&nodes, job.submission.replicas, |_| 0))
    }

    fn why_full(&self, id: JobId) -> String {
        match self.lacking_bytes(id) {
            0 => "capacity on the disks, which are full for now".to_owned(),
            lacking => format!(
                "capacity on the disks: the {} nodes that are up have {} less than it needs. \
                 Add disk or nodes, or delete jobs",
                self.cluster.members.up_count(),
                ByteSize(lacking)
            ),
        }
    }
}
