//! Tests of the queue's order and of its reservations. The jobs use data that is stored already, so
//! their size is known at once, and no task has to run.

use rotamax_algorithm::Shape;
use rotamax_wire::{
    JobState::{self, Cancelled, Failed, Loading, Queued},
    NodeSpec, Priority,
};

use super::*;
use crate::testing::{cluster_of, data, spec, submission};

fn records(user: &str, priority: Priority, turn: u64) -> JobRecords {
    let submission = Submission { user: user.into(), priority, ..submission() };
    let data = data(Shape::new(100_000, 2_000_000, 10_000, 1000));
    let progress = Progress { turn, ..Progress::default() };
    JobRecords { data: Some(data), ..JobRecords::new(submission, progress) }
}

struct Bench {
    queue: JobQueue,
    cluster: Cluster,
    quota_bytes: Option<u64>,
}

impl Bench {
    /// Two nodes whose disks hold what this many jobs retain, and this many working spaces.
    fn with_disk_for(retained: u64, working: u64) -> Self {
        let job = Job::submitted(0, records("", Priority::default(), 0), &cluster_of([]));
        let one = job.needs(job.shape().unwrap()).reservation(&[&spec(0), &spec(1)]);
        let disk_bytes = (retained * one.retained_bytes + working * one.working_bytes) / 2 + 1000;
        let cluster = cluster_of([0, 1].map(|node| NodeSpec { disk_bytes, ..spec(node) }));
        Self { queue: JobQueue::default(), cluster, quota_bytes: None }
    }

    fn submit(&mut self, user: &str, priority: Priority) {
        let id = self.queue.iter().count() as JobId + 1;
        let records = records(user, priority, self.queue.next_turn(user));
        self.queue.insert(Job::submitted(id, records, &self.cluster));
        self.queue.admit(&mut self.cluster, false, |_| self.quota_bytes);
    }

    fn cancel(&mut self, id: JobId) {
        self.queue.job_mut(id).cancel(&mut self.cluster);
        self.queue.admit(&mut self.cluster, true, |_| self.quota_bytes);
    }

    fn states(&self) -> Vec<JobState> {
        self.queue.iter().map(Job::state).collect()
    }

    fn admitted(&self) -> Vec<bool> {
        self.queue.iter().map(Job::is_admitted).collect()
    }
}

#[test]
fn jobs_start_by_priority_and_then_with_the_users_interleaved() {
    let mut bench = Bench::with_disk_for(5, 1);
    ["ada", "ada", "ada", "bo"].iter().for_each(|user| bench.submit(user, Priority::default()));
    bench.submit("ada", Priority::High);
    assert_eq!(bench.queue.in_order(|_| true), [5, 1, 4, 2, 3]);
}

#[test]
fn a_job_is_admitted_with_a_shared_working_space_but_starts_only_with_its_own() {
    let mut bench = Bench::with_disk_for(2, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    assert_eq!((bench.states(), bench.admitted()), (vec![Loading, Queued], vec![true, true]));
    bench.cancel(1);
    assert_eq!(bench.states(), [Cancelled, Loading]);
}

#[test]
fn a_job_is_not_admitted_to_disk_that_is_reserved_but_waits_for_it() {
    let mut bench = Bench::with_disk_for(1, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    assert_eq!((bench.states(), bench.admitted()), (vec![Loading, Queued], vec![true, false]));
    bench.cancel(1);
    assert_eq!((bench.states(), bench.admitted()), (vec![Cancelled, Loading], vec![true, true]));
}

#[test]
fn a_deferred_job_does_not_hold_up_the_jobs_behind_it() {
    let mut bench = Bench::with_disk_for(2, 1);
    (0..2).for_each(|_| bench.submit("ada", Priority::default()));
    // This job keeps every epoch, so it does not fit beside the second job's reservation.
    let mut large = records("ada", Priority::High, 0);
    (large.submission.keep_epochs, large.submission.config.epochs) = (true, 3);
    bench.queue.insert(Job::submitted(3, large, &bench.cluster));
    bench.cancel(1);
    assert_eq!(bench.states(), [Cancelled, Loading, Queued]);
    assert_eq!(bench.admitted(), [true, true, false]);
}

#[test]
fn a_job_that_would_not_fit_alone_is_refused() {
    let mut bench = Bench::with_disk_for(1, 0);
    bench.submit("ada", Priority::default());
    assert_eq!((bench.states(), bench.admitted()), (vec![Failed], vec![false]));
}

#[test]
fn a_quota_counts_the_reservations_of_its_own_user_only() {
    let mut bench = Bench::with_disk_for(3, 3);
    bench.submit("ada", Priority::default());
    bench.quota_bytes = Some(bench.queue.bytes_of(&bench.cluster, "ada") * 3 / 2);
    ["ada", "bo"].iter().for_each(|user| bench.submit(user, Priority::default()));
    assert_eq!(bench.states(), [Loading, Failed, Loading]);
    let error = bench.queue.get(2).unwrap().view().error.unwrap();
    assert_eq!(error.kind, ErrorKind::OverQuota);
}
