//! Draws the jobs and the nodes of a scenario.

use std::{rc::Rc, time::Duration};

use rotamax_algorithm::{CopyKind, NewRows};
use rotamax_planner::{Needs, Reservation, Taken, Verdict, admit};
use rotamax_wire::NodeSpec;

use super::{Data, Recipe, Scenario};
use crate::{
    JobPlan, NodePlan, TinyJob, Values,
    random::{self, below, chance, pick, within},
};

/// Draws one to four jobs, and trains the reference for each.
pub fn draw_jobs(
    scenario: Scenario,
    nodes: u32,
    hosts: usize,
    has_tight_disks: bool,
) -> Vec<Rc<TinyJob>> {
    // All the jobs read text in the same way, so that one can be another's parent.
    let values = scenario.data.map(|data| match data {
        Data::Sparse => Values::Counts,
        Data::Signed => Values::Signed,
        Data::Dense => Values::Dense,
        Data::OutOfScale => Values::OutOfScale,
        Data::Table => pick(&[Values::Table, Values::Table, Values::Named]),
        Data::Text => pick(&[Values::Text, Values::Pairs, Values::Scripts]),
        Data::Vectors => Values::Vectors,
        Data::Weighted => Values::Weighted,
    });
    let draw = || JobPlan {
        values: Values::Counts,
        data_seed: random::bits(),
        rows: within(8..=(24 * nodes).min(768)).max(nodes),
        classes: within(2..=(3 * nodes).max(12)).max(nodes / 2),
        parts: pick(&[1, 1, 2, 3, 1 + nodes / 2]),
        own_features: 0,
        seed: random::bits(),
        epochs: if nodes > 100 { 2 } else { within(1..=4) },
        block_width: pick(&[1, 2, 4]),
        exact: false,
        part_rows: chance(0.3).then(|| within(1..=8).into()),
        replicas_per_slice: chance(0.5).then(|| within(1..=nodes.min(3))),
        replicas: if hosts > 2 && chance(0.15) { 3 } else { 2 },
        keep_epochs: chance(0.25),
        max_model_bytes: None,
        priority: Default::default(),
        user: pick(&["ada", "bo"]),
        new_rows: None,
        copies: None,
        has_groups: false,
        leaves_rows_out: false,
    };
    let draw = || {
        let mut plan = draw();
        plan.values = values.unwrap_or(Values::of_seed(plan.data_seed));
        plan.exact = scenario.recipe.map_or(plan.seed % 5 == 0, |recipe| recipe == Recipe::Exact);
        if scenario.tight_disks {
            plan = make_bulky(plan);
        } else if has_tight_disks && scenario.data != Some(Data::Text) {
            // With many classes the weights outweigh the data, as they do in real jobs.
            plan = JobPlan { classes: plan.rows.min(60), parts: nodes, ..plan };
        }
        if plan.values == Values::Scripts {
            // Fewer rows have no contests.
            plan.rows += 150;
        }
        if plan.values == Values::Weighted {
            // Fewer rows have no trials.
            plan.rows += 100;
            // The solver is tried only with the usual options.
            if chance(0.6) {
                (plan.epochs, plan.part_rows) = (10, None);
            }
        }
        if scenario.split_laps {
            (plan.rows, plan.exact) = (plan.rows.max(2 * plan.classes), false);
            plan.part_rows = Some(within(1..=plan.rows / plan.classes / 2).into());
        }
        plan
    };
    let mut plans = vec![draw()];
    for _ in 0..pick(&[0, 0, 0, 1, 1, 2]) {
        // An identical job stores objects with the same hashes, so that one job's garbage
        // collection races with the other's saves.
        let JobPlan { values, data_seed, rows, classes, parts, .. } = plans[0];
        plans.push(match below(3) {
            0 => plans[0].clone(),
            1 => JobPlan { values, data_seed, rows, classes, parts, ..draw() },
            _ => draw(),
        });
    }
    // Jobs that may share their data, or start from each other, say the same of their rows.
    let bits = plans[0].data_seed >> 32;
    let kinds = [Some(CopyKind::Artefacts), Some(CopyKind::Recurring), None, None, None, None];
    let (copies, has_groups) = (kinds[(bits % 6) as usize], (bits / 6).is_multiple_of(3));
    let leaves_rows_out = (bits / 18).is_multiple_of(2);
    let told = |plan| JobPlan { copies, has_groups, leaves_rows_out, ..plan };
    let mut jobs: Vec<_> = plans.into_iter().map(told).map(JobPlan::prepare).collect();
    if chance(0.15) {
        let (plan, parent) = (told(draw()), &jobs[0].plan);
        let is_solved_table = jobs[0].is_solved && !parent.exact;
        let plan = match plan.seed / 5 % 3 {
            // Rows can only be added to rows of their own kind.
            0 if !plan.exact && !is_solved_table => {
                // New classes need many more rows of the old ones.
                let (values, known) = (parent.values, parent.classes.min(parent.rows));
                let further = if values == Values::Constant { 0 } else { known / 8 };
                let classes = plan.classes.min(known + further);
                JobPlan { new_rows: Some(NewRows::Add), values, classes, ..plan }
            }
            1 if 2 * plan.rows >= parent.rows => plan,
            _ => JobPlan { new_rows: Some(NewRows::Replace), ..plan },
        };
        // The encoder is the parent's. But a tiny parent can learn so much of a column of noise that it seems not to be.
        // Names, and rows that are left out, change the counts of rows and of new classes.
        let reason = match plan.values {
            Values::Vectors => Some("encoder"),
            Values::Table | Values::Named => Some("--new-rows replace"),
            _ => None,
        };
        let is_refused = reason.is_some_and(|reason| {
            let trial = plan.clone().train("trial".into(), Some(&jobs[0]));
            trial.is_err_and(|it| it.message.contains(reason))
        });
        let new_rows = if is_refused { Some(NewRows::Replace) } else { plan.new_rows };
        jobs.push(JobPlan { new_rows, ..plan }.prepare_from(&jobs[0]));
    }
    jobs
}

/// Often makes a job's rows or its weights outweigh the disk that admission sets aside on each node.
fn make_bulky(plan: JobPlan) -> JobPlan {
    match below(3) {
        0 => JobPlan { rows: within(300..=1500), classes: within(2..=4), ..plan },
        1 => JobPlan { rows: plan.rows.max(60), classes: 60, block_width: 1, ..plan },
        _ => plan,
    }
}

/// Draws nodes that differ in their threads, their speed and the rates of their clocks.
pub fn draw_nodes(count: usize, hosts: usize) -> Vec<NodePlan> {
    let (zones, threads) = (pick(&[0, 0, 2, 3]), pick(&[1, 1, 2, 4]));
    let (is_uneven, skew) = (chance(0.3), pick(&[0.0, 0.01, 0.3]));
    let longest_work = Duration::from_millis(pick(&[2, 30, 30, 150]));
    let (mut plans, acts_large) = (NodePlan::large(count), chance(0.3));
    for (index, plan) in plans.iter_mut().enumerate() {
        plan.host = index % hosts;
        plan.keeps_scratch_in_memory = chance(0.5);
        plan.scale = if acts_large { rotamax_planner::IngestScale::MINIATURE } else { plan.scale };
        plan.zone = plan.host.checked_rem(zones);
        plan.threads = if is_uneven { within(1..=4) } else { threads };
        plan.clock_rate = 1.0 + skew * (2.0 * random::fraction() - 1.0);
        plan.longest_work = longest_work * if is_uneven { pick(&[1, 1, 1, 5]) } else { 1 };
    }
    plans
}

/// Gives the nodes the least memory with which a random number of them can hold any one of the
/// jobs. At least `spare` nodes are left over.
pub fn squeeze_memory(plans: &mut [NodePlan], jobs: &[Rc<TinyJob>], spare: usize) {
    let usable = plans.len() - spare;
    let slice_count = 1 + below(usable).max(below(usable));
    let mut least = NodePlan { slice_budget: 0, ..plans[0].clone() };
    for job in jobs {
        let members =
            slice_count.min(plans.len() / job.plan.replicas_per_slice.unwrap_or(1) as usize);
        least.slice_budget = least.slice_budget.max(job.needs.footprint.least_slice_budget_bytes());
        let memories = |plan: &NodePlan| std::iter::repeat_n(plan.memory_bytes(), members);
        while job.needs.footprint.slice_count(memories(&least)).is_none() {
            least.slice_budget += 16;
        }
    }
    let halves: &[u64] = if chance(0.3) { &[2, 2, 3, 6] } else { &[2] };
    // A stage's workspace is far larger than a tiny job's data, so only the memory for data is
    // scaled.
    let overhead =
        jobs.iter().map(|job| job.needs.footprint.least_overhead_bytes()).max().unwrap_or(0);
    for plan in plans {
        plan.slice_budget = overhead + (least.slice_budget - overhead) * pick(halves) / 2;
    }
}

/// Gives the nodes the least disk on which each job is admitted beside the others, in proportions
/// drawn from `sizes`. With `may_share`, each job fits both when it is streamed in and when it is
/// read from a shared folder.
pub fn squeeze_disks(plans: &mut [NodePlan], jobs: &[Rc<TinyJob>], sizes: &[u64], may_share: bool) {
    let sizes: Vec<u64> = plans.iter().map(|_| pick(sizes)).collect();
    let mut specs: Vec<NodeSpec> = plans.iter().enumerate().map(|(i, plan)| plan.spec(i)).collect();
    let ways = |job: &TinyJob| {
        let shared = may_share.then(|| Needs { upload_bytes: 0, ..job.needs.clone() });
        [job.needs.clone()].into_iter().chain(shared)
    };
    // A warm start that asks for more copies than its parent has them made of the parent's model too.
    let retained_bytes = jobs.iter().map(|job| job.parent_copies_bytes).sum();
    let parents_copies = Reservation { retained_bytes, working_bytes: 0 };
    let mut all_fit = |disk_bytes| {
        specs.iter_mut().zip(&sizes).for_each(|(spec, size)| spec.disk_bytes = size * disk_bytes);
        let nodes = Vec::from_iter(&specs);
        let most = |job: &Rc<TinyJob>| Reservation {
            working_bytes: ways(job)
                .map(|it| it.reservation(&nodes).working_bytes)
                .max()
                .unwrap_or(0),
            ..job.needs.reservation(&nodes)
        };
        jobs.iter().all(|job| {
            let others = jobs.iter().filter(|other| !Rc::ptr_eq(other, job));
            let reserved = others.map(most).fold(parents_copies, Reservation::and);
            ways(job).all(|it| {
                admit(&it, &nodes, Taken { reserved, ..Taken::default() }) == Verdict::Fits
            })
        })
    };
    let mut disk_bytes = 256;
    while !all_fit(disk_bytes) {
        disk_bytes += disk_bytes / 32;
    }
    plans.iter_mut().zip(specs).for_each(|(plan, spec)| plan.disk_bytes = spec.disk_bytes);
}

/// Leaves too little memory for the data, or too little disk for two copies of it and the weights.
pub fn make_too_small(plans: &mut [NodePlan], job: &TinyJob) {
    let layout = job.needs.footprint.layout();
    let (shape, count) = (layout.shape, plans.len() as u64);
    let weights_bytes = job.model_bytes;
    let of_memory = chance(0.5);
    for plan in plans {
        if of_memory {
            plan.slice_budget = layout.runner_bytes() + shape.data_bytes() / count;
        } else {
            plan.disk_bytes = 2 * (shape.data_bytes() + weights_bytes - 1) / count;
        }
    }
}
