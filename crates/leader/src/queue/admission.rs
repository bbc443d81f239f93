//! Decides whether a job fits beside the others, which keeps promise 5.
//!
//! A job gets its verdict when its data has been parsed and its size is known. A job that is
//! plainly too large is refused earlier, by a size that it is known to reach.

use rotamax_base::{ByteSize, Error};
use rotamax_data::LeastSize;
use rotamax_planner::{Needs, Verdict, admit};
use rotamax_wire::{JobId, NodeSpec};

use super::{Jobs, capacity, limits};
use crate::{cluster::Cluster, job::Job, membership::Member};

/// A node that has been down for fewer repair delays than this may only be restarting.
const REPAIR_DELAYS_FOR_A_RESTART: u32 = 3;

/// Judges a job whose size is known. Returns `None` if the answer depends on whether a node that
/// has just gone down comes back.
pub(super) fn verdict(
    jobs: &Jobs,
    cluster: &Cluster,
    job: &Job,
    quota_bytes: Option<u64>,
) -> Option<Verdict> {
    let shape = job.shape()?;
    if !job.is_admitted()
        && let Err(error) = limits::check_shape(cluster, job, shape)
    {
        return Some(Verdict::Never(error));
    }
    let needs = job.needs(shape);
    if !job.is_admitted() {
        let over_quota = || excess_of_quota(jobs, cluster, job, &needs, quota_bytes?);
        if let Some(error) = limits::excess_of_records(jobs, cluster, job).or_else(over_quota) {
            return Some(Verdict::Never(error));
        }
    }
    verdict_for_needs(jobs, cluster, job.id(), needs)
}

/// Returns a refusal if even a job of `size` cannot fit. `source` says where that size came from:
/// the declared bounds, the client's sample of the files, or the rows that have been parsed so far.
/// If a job of that size can fit, nothing is decided yet.
pub(super) fn early_refusal(
    jobs: &Jobs,
    cluster: &Cluster,
    job: &Job,
    size: LeastSize,
    upload_bytes: u64,
    source: &str,
) -> Option<Error> {
    let shape = size.shape(&job.submission().bounds);
    let error = limits::check_shape(cluster, job, shape).err().or_else(|| {
        let needs = Needs { upload_bytes, measured: Default::default(), ..job.needs(shape) };
        match verdict_for_needs(jobs, cluster, job.id(), needs)? {
            Verdict::Never(error) => Some(error),
            _ => None,
        }
    })?;
    Some(Error::no_capacity(format!(
        "{error}. These figures are the least that it could need, going by {source}: {} rows, \
         {} non-zeros, {} features and {} classes",
        shape.rows, shape.nonzeros, shape.features, shape.classes
    )))
}

/// The verdict on job `id` if these were its needs. A job is not refused while it would fit with
/// the nodes that may be restarting. There is then no verdict.
fn verdict_for_needs(
    jobs: &Jobs,
    cluster: &Cluster,
    id: JobId,
    mut needs: Needs,
) -> Option<Verdict> {
    // Data that is stored already is judged as it would be if it were sent again.
    needs.footprint = needs.footprint.evened().unwrap_or(needs.footprint);
    let judge_on = |include: &dyn Fn(&Member) -> bool| {
        let members = cluster.members.iter().filter(|member| include(member));
        let nodes: Vec<&NodeSpec> = members.map(|member| &member.spec).collect();
        admit(&needs, &nodes, capacity::taken(jobs, Some(id), &nodes))
    };
    let restart_time = REPAIR_DELAYS_FOR_A_RESTART * cluster.timeouts.repair_delay();
    let is_restarting =
        |member: &Member| !member.up && cluster.now < member.down_since + restart_time;
    match judge_on(&|member| member.up) {
        Verdict::Never(_) if cluster.members.iter().any(is_restarting) => {
            let with_them = judge_on(&|member| member.up || is_restarting(member));
            matches!(with_them, Verdict::Never(_)).then_some(with_them)
        }
        verdict => Some(verdict),
    }
}

/// Returns a refusal if the job would take its owner over their quota.
fn excess_of_quota(
    jobs: &Jobs,
    cluster: &Cluster,
    job: &Job,
    needs: &Needs,
    quota: u64,
) -> Option<Error> {
    let owner = &job.submission().user;
    let need = needs.reservation(&capacity::nodes_up(cluster)).retained_bytes;
    let used = capacity::bytes_of_user(jobs, cluster, owner, Some(job.id()))
        .saturating_add(cluster.replicas.uploads().bytes_of(owner));
    (need.saturating_add(used) > quota).then(|| {
        let [need, used, quota] = [need, used, quota].map(ByteSize);
        Error::over_quota(format!(
            "the job is over the quota of {owner}: it needs {need} of disk, their other jobs and \
             uploads take {used}, and the quota is {quota}. Delete some jobs, or ask an admin to \
             raise it"
        ))
    })
}
