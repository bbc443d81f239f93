//! Decides what the failures of a job's steps mean for its later steps, and for the job.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind, Result};

use crate::{cluster::Cluster, fault_streak::FaultStreak, retries::RetryLimit, tasks::Fault};

/// A job that is not yet admitted fails after this many failures in a row with no peer to blame.
const MAX_OWN_FAULTS: u32 = 40;
/// A failing disk causes that many failures within seconds. So for a disk's errors, the failures must
/// also have lasted for this many repair delays.
const REPAIR_DELAYS_FOR_A_DISK: u32 = 20;
/// A step may run for long before it meets a full disk. So the data is also measured once the failures
/// have lasted for that long, and one step has had this many. Steps that fail side by side say less,
/// because they were all started before other disks were tried.
const FEWEST_FAULTS_FOR_FULL_DISKS: u32 = 5;

/// How the refusal for a step begins.
const CANNOT_FIT: &str = "the job cannot fit";

/// Where steps keep what they make. Each fault of a disk moves a job one further down the list.
#[derive(Clone, Copy, PartialEq)]
enum Scratch {
    /// Each step writes to the disk of the node that runs it.
    OwnDisk,
    /// A step may write to whichever disks have the most space.
    AnyDisk,
    /// Parsed rows are not kept until the job is admitted. The counts are enough to tell whether it
    /// fits, and the files are parsed again if it does.
    CountsOnly,
}

/// What one job's steps have failed at.
pub(crate) struct Faults {
    /// An admitted job has been promised that it fits, so it waits for memory and disk, and does
    /// not fail for lack of them.
    is_admitted: bool,
    /// Whether it is a scoring job that has begun. Like an admitted job, it waits for new credentials.
    pub is_scoring: bool,
    /// Whether none of its files are in a bucket. A lapse is then a volume's, and the listing decides whether to wait.
    pub reads_only_folders: bool,
    is_on_trial: bool,
    /// For a job on trial, its refusal in case a step has too little memory on every member.
    refusal_on_trial: Option<Error>,
    /// No step gets less memory than this. It rises when one runs out.
    least_memory_bytes: u64,
    scratch: Scratch,
    own_faults: u32,
    first_own_fault_at: Duration,
    /// The last error, once full disks have made many steps in a row fail.
    lack_of_disk: Option<Error>,
    /// Whether that has happened since a step last succeeded.
    is_refused_disk: bool,
    retries: RetryLimit,
    /// No step is started before this time.
    backoff_until: Duration,
    streak: FaultStreak,
}

impl Faults {
    pub fn new(is_admitted: bool) -> Self {
        Self {
            is_admitted,
            is_scoring: false,
            reads_only_folders: false,
            is_on_trial: false,
            refusal_on_trial: None,
            least_memory_bytes: 1 << 20,
            scratch: Scratch::OwnDisk,
            own_faults: 0,
            first_own_fault_at: Duration::ZERO,
            lack_of_disk: None,
            is_refused_disk: false,
            retries: RetryLimit::default(),
            backoff_until: Duration::ZERO,
            streak: FaultStreak::default(),
        }
    }

    /// Call it when the job has been admitted.
    pub fn admit(&mut self) {
        self.is_admitted = true;
    }

    /// See [`RetryLimit::set_admitted_memory`].
    pub fn set_admitted_memory(&mut self, bytes: u64) {
        self.retries.set_admitted_memory(bytes);
    }

    /// See [`crate::ingest::Ingest::put_on_trial`]. Admission has found the disk for the job, so it waits
    /// for that as an admitted one does.
    pub fn put_on_trial(&mut self, refusal: Option<Error>) {
        (self.is_admitted, self.is_on_trial, self.refusal_on_trial) = (true, true, refusal);
    }

    pub fn is_on_trial(&self) -> bool {
        self.is_on_trial
    }

    /// What the job is waiting for, if the last step to end has failed.
    pub fn last_fault(&self) -> Option<String> {
        self.streak.last().map(|fault| format!("another try, after a fault on {fault}"))
    }

    /// See [`FaultStreak::stalls`].
    pub fn keep_coming(&self, cluster: &Cluster) -> bool {
        self.streak.stalls(cluster)
    }

    /// Returns a node's error if full disks have made many steps fail since the last call. They fail
    /// no job, because the caller can find out whether it fits.
    pub fn take_lack_of_disk(&mut self) -> Option<Error> {
        self.lack_of_disk.take()
    }

    /// Whether the nodes keep refusing the steps' writes for lack of disk.
    pub fn is_refused_disk(&self) -> bool {
        self.is_refused_disk
    }

    /// Whether parsed rows are saved. They are not while the disks are full and the job may yet be
    /// refused.
    pub fn keeps_rows(&self) -> bool {
        self.is_admitted || self.scratch != Scratch::CountsOnly
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    pub fn least_memory_bytes(&self) -> u64 {
        self.least_memory_bytes
    }

    pub fn backoff_until(&self) -> Duration {
        self.backoff_until
    }

    /// Whether no step has failed for lack of disk, and the last to end has not failed at all.
    pub fn is_trouble_free(&self) -> bool {
        self.scratch == Scratch::OwnDisk && self.streak.last().is_none()
    }

    pub fn may_use_any_disk(&self) -> bool {
        self.scratch != Scratch::OwnDisk
    }

    /// Ends a series of failures.
    pub fn note_success(&mut self) {
        (self.own_faults, self.is_refused_disk) = (0, false);
        self.streak.end();
        self.retries.reset();
    }

    /// Prepares to retry a step that has failed `faults` times, or returns the error with which the job
    /// must fail.
    pub fn record(&mut self, cluster: &mut Cluster, fault: &Fault, faults: u32) -> Result<()> {
        let error = &fault.failure.error;
        if (self.is_admitted || self.is_scoring)
            && error.kind == ErrorKind::Lapsed
            && !self.reads_only_folders
        {
            let fault =
                Fault { node: fault.node.clone(), failure: Error::unavailable(error).into() };
            return self.record(cluster, &fault, faults);
        }
        tracing::warn!("an ingest step failed on {}: {error}", fault.node);
        cluster.members.blame(&fault.node, &fault.failure);
        if let Some(peer) = fault.failure.peer.clone().filter(|peer| *peer != fault.node) {
            cluster.note_slow_peer(&fault.node, peer);
        }
        if error.kind.blames_input() {
            return Err(error.clone());
        }
        self.retries.record_failure(cluster, fault)?;
        if let Some(wanted_bytes) = fault.failure.memory_bytes {
            if self.retries.fits_no_node(cluster, wanted_bytes) {
                if let Some(refusal) = &self.refusal_on_trial {
                    return Err(refusal.clone());
                } else if !self.is_admitted || self.is_on_trial {
                    return Err(error.clone().at(CANNOT_FIT));
                }
            }
            self.least_memory_bytes = self.least_memory_bytes.max(wanted_bytes + wanted_bytes / 2);
        } else if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound) {
            // A peer that is down, or a copy that has just been moved, is not the job's fault.
            if self.own_faults == 0 {
                self.first_own_fault_at = cluster.now;
            }
            self.own_faults += 1;
            let is_full = error.kind == ErrorKind::NoCapacity && self.scratch != Scratch::OwnDisk;
            self.scratch = if is_full { Scratch::CountsOnly } else { Scratch::AnyDisk };
            let is_enough = self.own_faults > MAX_OWN_FAULTS
                || (self.own_faults.min(faults) >= FEWEST_FAULTS_FOR_FULL_DISKS
                    && self.have_faults_lasted(cluster));
            if is_enough && error.kind == ErrorKind::NoCapacity {
                (self.own_faults, self.lack_of_disk) = (0, Some(error.clone().at(&fault.node)));
                self.is_refused_disk = true;
            } else if self.own_faults > MAX_OWN_FAULTS
                && !self.is_admitted
                && !self.may_pass(cluster, error)
            {
                return Err(error.clone().at(&fault.node));
            }
        }
        self.streak.add(cluster, format!("{}: {error}", fault.node));
        if cluster.members.is_up(&fault.node) {
            self.backoff_until = cluster.now + cluster.timeouts.heartbeat() / 2;
        }
        Ok(())
    }

    /// Whether the failures in a row have gone on for longer than a disk is given to recover.
    fn have_faults_lasted(&self, cluster: &Cluster) -> bool {
        let timeout = REPAIR_DELAYS_FOR_A_DISK * cluster.timeouts.repair_delay();
        cluster.now >= self.first_own_fault_at + timeout
    }

    /// Whether this error may be temporary. A failing disk may recover, or a node that is down may
    /// return with one that is sound and has room.
    fn may_pass(&self, cluster: &Cluster, error: &Error) -> bool {
        (error.kind == ErrorKind::Io && !self.have_faults_lasted(cluster))
            || (matches!(error.kind, ErrorKind::Io | ErrorKind::NoCapacity)
                && !cluster.members.are_all_up())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cluster_of, node, spec};

    /// Each step runs for `step` and then meets a full disk. Returns how many have failed when the data
    /// is to be measured.
    fn faults_until_measured(step: Duration, is_one_step: bool) -> Option<u32> {
        let (cluster, mut faults) = (&mut cluster_of([spec(0)]), Faults::new(false));
        let fault = Fault { node: node(0), failure: Error::no_capacity("it is full").into() };
        (1..100).find(|&count| {
            cluster.set_time(count * step);
            faults.record(cluster, &fault, if is_one_step { count } else { 1 }).unwrap();
            faults.take_lack_of_disk().is_some()
        })
    }

    #[test]
    fn the_data_is_measured_after_fewer_faults_if_steps_are_slow_to_meet_full_disks() {
        let steps = [100, 9_000, 600_000].map(Duration::from_millis);
        assert_eq!(steps.map(|it| faults_until_measured(it, true)), [Some(41), Some(8), Some(5)]);
        assert_eq!(steps.map(|it| faults_until_measured(it, false)), [Some(41); 3]);
    }
}
