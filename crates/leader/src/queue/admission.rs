//! Decides whether a job fits beside the others, which keeps promise 5.
//!
//! A job gets its verdict when its data has been parsed and its size is known. A job that is
//! plainly too large is refused earlier, by a size that it is known to reach.

use std::cell::OnceCell;

use rotamax_base::{ByteSize, Error};
use rotamax_ingest::LeastSize;
use rotamax_planner::{Concessions, Needs, Taken, Verdict, admit};
use rotamax_wire::{Measured, NodeSpec};

use super::{
    Jobs,
    capacity::{self, Ledger},
    limits,
};
use crate::{
    cluster::Cluster,
    job::{Counted, Job},
};

/// What is to be done with a job.
pub(super) enum Judgement {
    /// The verdict holds if the job makes these concessions.
    Verdict(Verdict, Concessions),
    /// Only the real sizes of its example blocks and pages can tell whether it fits, and there is
    /// disk to make them now. The error is its refusal if they were at their worst, unless it would
    /// then only wait.
    Trial(Option<Error>),
}

impl Judgement {
    fn plain(verdict: Verdict) -> Self {
        Self::Verdict(verdict, Concessions::default())
    }
}

/// Judges jobs. It remembers what the other jobs take, so make a new one whenever that has changed.
#[derive(Default)]
pub(super) struct Judge {
    /// The ledgers for the nodes that are up, and for all the members.
    ledgers: [OnceCell<Ledger>; 2],
    counts_caches: bool,
}

impl Judge {
    /// Returns a judge for whom the caches' disk is not free.
    pub fn beside_caches() -> Self {
        Self { counts_caches: true, ..Self::default() }
    }

    /// Judges a job whose size is known. Returns `None` for any other.
    pub fn verdict(
        &self,
        jobs: &Jobs,
        cluster: &Cluster,
        job: &Job,
        quota_bytes: Option<u64>,
    ) -> Option<Judgement> {
        let shape = job.shape()?;
        if !job.is_admitted()
            && let Err(error) = limits::check_shape(cluster, job, shape)
        {
            return Some(Judgement::plain(Verdict::Never(error)));
        }
        let needs = job.needs(shape);
        let judge = |needs| self.verdict_with_concessions(jobs, cluster, job, needs);
        let worst = job.worst_needs(&needs);
        let judgement = match judge(worst.as_ref().unwrap_or(&needs)) {
            // The advice of the worst case is given, because only that is sure to be enough.
            (Verdict::Never(refusal), _) if worst.is_some() => match judge(&needs).0 {
                Verdict::Never(_) => Judgement::plain(Verdict::Never(refusal)),
                Verdict::Fits => Judgement::Trial(Some(refusal)),
                Verdict::Later(why) | Verdict::Undecided(why) => {
                    Judgement::plain(Verdict::Undecided(why))
                }
            },
            // It may not need the members that are down, although its worst case does.
            (Verdict::Undecided(_), _)
                if worst.is_some()
                    && !cluster.members.are_all_up()
                    && judge(&needs).0 == Verdict::Fits =>
            {
                Judgement::Trial(None)
            }
            (verdict, most_nodes) => Judgement::Verdict(verdict, most_nodes),
        };
        // Adding up a user's disk is slow, so it is not repeated for a job that goes on waiting.
        let goes_on_waiting =
            job.is_deferred() && matches!(judgement, Judgement::Verdict(Verdict::Undecided(_), _));
        let quota_bytes = quota_bytes.filter(|_| {
            !job.is_admitted() && !job.progress().was_admitted_earlier && !goes_on_waiting
        });
        let is_refused = matches!(judgement, Judgement::Verdict(Verdict::Never(_), _));
        match quota_bytes.and_then(|it| excess_of_quota(jobs, cluster, job, &needs, it)) {
            Some(Verdict::Undecided(_)) if is_refused => Some(judgement),
            Some(verdict) => Some(Judgement::plain(verdict)),
            None => Some(judgement),
        }
    }

    /// The verdict on a job with these needs. Rather than be refused, it makes concessions.
    fn verdict_with_concessions(
        &self,
        jobs: &Jobs,
        cluster: &Cluster,
        job: &Job,
        needs: &Needs,
    ) -> (Verdict, Concessions) {
        let judge = |needs: &Needs| self.verdict_for_needs(jobs, cluster, job, needs.clone());
        match job.is_admitted() {
            true => (judge(needs), needs.concessions()),
            false => needs.verdict_with_concessions(cluster.members.len(), judge),
        }
    }

    /// Whether a job that was refused for the size of its data would be refused again now.
    pub fn refuses_again(&self, jobs: &Jobs, cluster: &Cluster, job: &Job) -> bool {
        job.progress().refused_shape.is_some_and(|shape| {
            let verdict = || self.verdict_with_concessions(jobs, cluster, job, &job.needs(shape)).0;
            limits::check_shape(cluster, job, shape).is_err()
                || matches!(verdict(), Verdict::Never(_))
        })
    }

    /// Returns a refusal if even a job of `size` cannot fit. `source` says where that size came
    /// from: the declared bounds, the client's sample of the files, or the rows that have been parsed
    /// so far. If a job of that size can fit, nothing is decided yet.
    pub fn early_refusal(
        &self,
        (jobs, cluster): (&Jobs, &Cluster),
        job: &Job,
        size: LeastSize,
        upload_bytes: u64,
        source: &str,
    ) -> Option<Error> {
        let shape = size.shape(&job.submission().bounds);
        let error = limits::check_shape(cluster, job, shape).err().or_else(|| {
            let measured = Measured { has_short_values: true, ..Measured::default() };
            let needs = Needs { upload_bytes, measured, ..job.needs(shape) };
            match self.verdict_with_concessions(jobs, cluster, job, &needs).0 {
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

    /// The verdict on a job if these were its needs. A job is not refused while it would fit with
    /// the members that are down. It then waits until they return or are forgotten.
    fn verdict_for_needs(
        &self,
        jobs: &Jobs,
        cluster: &Cluster,
        job: &Job,
        mut needs: Needs,
    ) -> Verdict {
        // Data that is stored already is judged as it would be if it were sent again.
        needs.footprint = needs.footprint.evened().unwrap_or(needs.footprint);
        let judge = |with_all: bool, needs: &Needs| {
            let members =
                cluster.members.iter().filter(|it| with_all || (it.up && it.leaving.is_none()));
            let nodes = Vec::from_iter(members.map(|member| &member.spec));
            let ledger = self.ledgers[usize::from(with_all)].get_or_init(|| {
                let ledger = Ledger::new(jobs, cluster, &nodes);
                if self.counts_caches { ledger.with_caches(jobs, &nodes) } else { ledger }
            });
            verdict_on(jobs, &nodes, ledger, job, needs)
        };
        let on_those_up = judge(false, &needs);
        if cluster.members.are_all_up() || !matches!(on_those_up, Verdict::Never(_)) {
            return on_those_up;
        }
        if let refusal @ Verdict::Never(_) = judge(true, &needs) {
            return refusal;
        }
        // Like a job that has lost a node, it may train with fewer slice replicas meanwhile.
        match judge(false, &Needs { replicas_per_slice: None, ..needs }) {
            Verdict::Never(_) => Verdict::Undecided(waiting_for_nodes(jobs, cluster, job)),
            verdict => verdict,
        }
    }
}

/// What a job waits for that fits only with the members that are down. The uploads of another job
/// that waits cannot be dropped, so if there are any, that job is named too.
fn waiting_for_nodes(jobs: &Jobs, cluster: &Cluster, job: &Job) -> String {
    let others = jobs.values().filter(|other| other.id() != job.id() && other.is_queued());
    let mut uploads = others.map(|other| (other.id(), other.upload_bytes(&mut Counted::default())));
    let beside = uploads.find(|&(_, bytes)| bytes > 0).map(|(id, bytes)| {
        format!(", where the files of job {id} take {} while that waits too", ByteSize(bytes))
    });
    let (up, down) = (cluster.members.up_count(), cluster.members.note_on_those_down());
    format!(
        "more nodes: it does not fit on the {up} that are up{down}{}",
        beside.unwrap_or_default()
    )
}

/// The planner's verdict, unless the job's metadata would take memory that was promised to another.
fn verdict_on(
    jobs: &Jobs,
    nodes: &[&NodeSpec],
    ledger: &Ledger,
    job: &Job,
    needs: &Needs,
) -> Verdict {
    let (taken, all) = (ledger.taken_beside(job, nodes.len()), ledger.metadata());
    let needs = &ledger.own_needs(job, needs);
    let verdict = admit(needs, nodes, taken);
    if job.is_admitted()
        && !ledger.has_running_jobs()
        && matches!(verdict, Verdict::Later(_) | Verdict::Undecided(_))
    {
        // Nothing would end its wait. The nodes have less memory than it was admitted to, and
        // judging it as a new job says how much they lack.
        return admit(needs, nodes, Taken { reserved_metadata: taken.metadata_now, ..taken });
    }
    let (own, working) = (needs.final_metadata(nodes.len()), needs.working_metadata());
    let waiting_for = |other: &Job| {
        format!("job {} to finish, which needs the memory that its records would take", other.id())
    };
    let reserved = taken.reserved_metadata + own + working.max(all.working);
    if matches!(verdict, Verdict::Fits | Verdict::Later(_))
        && !job.is_admitted()
        && let Some(other) =
            limits::crowded_out(jobs, nodes, [all.reserved + all.working, reserved], |_| true)
    {
        return Verdict::Undecided(waiting_for(other));
    }
    // A job that is queued keeps its records' room, and one that starts adds its working metadata.
    let (admitted, has_started) = (taken.metadata_now + own, |it: &Job| it.progress().started);
    let crowded_out = |after| limits::crowded_out(jobs, nodes, [all.now, after], has_started);
    match verdict {
        Verdict::Fits | Verdict::Later(_) => match crowded_out(admitted) {
            Some(other) => Verdict::Undecided(waiting_for(other)),
            None => {
                crowded_out(admitted + working).map(waiting_for).map_or(verdict, Verdict::Later)
            }
        },
        verdict => verdict,
    }
}

/// Returns a verdict if the job would take its owner over their quota. It waits if only their
/// unfinished uploads are in the way, because those of a client that has died soon lapse.
fn excess_of_quota(
    jobs: &Jobs,
    cluster: &Cluster,
    job: &Job,
    needs: &Needs,
    quota: u64,
) -> Option<Verdict> {
    let owner = &job.submission().user;
    let (need, used) = need_and_use(jobs, cluster, job, needs, &mut Counted::default());
    let Some(left) = quota.checked_sub(need.saturating_add(used)) else {
        return Some(Verdict::Never(over_quota(owner, need, used, quota)));
    };
    (cluster.replicas.uploads().bytes_of(owner) > left).then(|| {
        Verdict::Undecided(format!(
            "the unfinished uploads of {owner} to end, which fill their quota"
        ))
    })
}

/// What the job would take of its owner's quota, and what their other jobs take.
pub(super) fn need_and_use(
    jobs: &Jobs,
    cluster: &Cluster,
    job: &Job,
    needs: &Needs,
    counted: &mut Counted,
) -> (u64, u64) {
    let used = capacity::bytes_of_user(jobs, cluster, &job.submission().user, Some(job), counted);
    let needs = Needs { taken_data_bytes: job.taken_data_bytes(counted), ..needs.clone() };
    let reservation = needs.reservation(&capacity::nodes_up(cluster));
    (reservation.retained_bytes + job.parent_bytes(counted), used)
}

/// The refusal of a job that does not fit in its owner's quota.
pub(super) fn over_quota(owner: &str, need: u64, used: u64, quota: u64) -> Error {
    let [need, used, quota] = [need, used, quota].map(ByteSize);
    Error::over_quota(format!(
        "the job is over the quota of {owner}: it needs {need} of disk, their other jobs take \
         {used}, and the quota is {quota}. Delete some jobs, or ask an admin to raise it"
    ))
}
