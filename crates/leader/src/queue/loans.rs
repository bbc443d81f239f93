//! Takes a node away from a job's slices, for a step that finds its memory nowhere else.
//!
//! Slices leave enough memory for the usual steps of ingest. A larger step borrows a node from a job
//! that is behind it in the queue, or from slices that cannot run, which may be its own job's. The
//! loan outlasts the step for a little while, because the next step probably needs as much.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::{JobId, NodeName};

use super::{Jobs, place_in_queue, shares::Share};
use crate::{cluster::Cluster, ingest::BlockedStep, job::Job};

/// The nodes that are lent, each with the job that has borrowed it and when that last used it.
#[derive(Default)]
pub(super) struct Loans(BTreeMap<NodeName, (JobId, Duration)>);

impl Loans {
    pub fn has(&self, node: &NodeName) -> bool {
        self.0.contains_key(node)
    }

    /// Whether this job may not put a slice on the node. Only jobs ahead of the borrower may.
    pub fn excludes(&self, jobs: &Jobs, job: JobId, node: &NodeName) -> bool {
        let borrower = self.0.get(node).and_then(|(borrower, _)| jobs.get(borrower));
        borrower.is_some_and(|it| place_in_queue(it) <= place_in_queue(&jobs[&job]))
    }

    /// Ends the loans that are no longer used.
    pub fn expire(&mut self, jobs: &Jobs, cluster: &Cluster) {
        self.0.retain(|node, (job, used_at)| {
            if cluster.tasks.has_step_on(*job, node) {
                *used_at = cluster.now;
            }
            jobs.get(job).is_some_and(Job::has_steps)
                && cluster.now < *used_at + cluster.timeouts.repair_delay()
        });
    }

    /// Frees a node for a step of the job `borrower`, unless the step must wait for the jobs ahead.
    pub fn lend(
        &mut self,
        jobs: &mut Jobs,
        cluster: &mut Cluster,
        shares: &[Share],
        borrower: JobId,
        step: &BlockedStep,
    ) {
        // Since the step was found to be blocked, a slice may have gone by itself.
        let has_room =
            |node| cluster.tasks.ingest_memory_bytes(&cluster.members[node]) >= step.memory_bytes;
        if let Some(node) = step.nodes.iter().find(|node| has_room(node)) {
            if !self.excludes(jobs, borrower, node) {
                self.0.insert(node.clone(), (borrower, cluster.now));
            }
            return;
        }
        // The shares are in the order of the queue, so the job at its end gives a node up first.
        let mut slices = Vec::new();
        for share in shares.iter().rev() {
            let job = &jobs[&share.job];
            let training = job.training().expect("it has a share");
            let can_run = share.nodes > 0 || training.is_placed();
            if !can_run || place_in_queue(job) > place_in_queue(&jobs[&borrower]) {
                let is_spare =
                    |node: &&NodeName| training.holds(node) && training.can_give_up(cluster, node);
                slices.extend(
                    step.nodes.iter().find(is_spare).map(|node| (can_run, share.job, node)),
                );
            }
        }
        let Some((_, lender, node)) = slices.into_iter().min_by_key(|(can_run, ..)| *can_run)
        else {
            return;
        };
        let (training, _) =
            jobs.get_mut(&lender).and_then(Job::training_mut).expect("it has a slice");
        training.give_up(cluster, node, &format!("a step of job {borrower} needs its memory"));
        cluster.release_retired();
        self.0.insert(node.clone(), (borrower, cluster.now));
    }
}
