//! The jobs and the nodes that a seed draws.

use std::{rc::Rc, time::Duration};

use rotamax_protocol::{
    NodeSpec,
    plan::{Verdict, admit},
};

use crate::{
    JobPlan, NodePlan, TinyJob,
    random::{self, below, chance, pick, within},
};

/// `many_classes` makes the weights outweigh the data, as they do in real jobs.
pub fn draw_jobs(nodes: usize, hosts: usize, many_classes: bool) -> Vec<Rc<TinyJob>> {
    let nodes = nodes as u32;
    let draw = || JobPlan {
        data_seed: random::bits(),
        rows: within(8..=(24 * nodes).min(768)).max(nodes),
        classes: within(2..=(3 * nodes).max(12)).max(nodes / 2),
        parts: pick(&[1, 1, 2, 3, 1 + nodes / 2]),
        seed: random::bits(),
        epochs: if nodes > 100 { 2 } else { within(1..=4) },
        block_width: pick(&[1, 2, 4]),
        rings: chance(0.3).then(|| within(1..=nodes.min(3))),
        replicas: if hosts > 2 && chance(0.15) { 3 } else { 2 },
        keep_epochs: chance(0.25),
        user: pick(&["ada", "bo"]),
    };
    let draw = || match draw() {
        plan if many_classes => JobPlan { classes: plan.rows.min(60), parts: nodes, ..plan },
        plan => plan,
    };
    let mut plans = vec![draw()];
    for _ in 0..pick(&[0, 0, 0, 1, 1, 2]) {
        // The same job again stores the same hashes, so one's clean-up races with the other's saves.
        let JobPlan { data_seed, rows, classes, parts, .. } = plans[0];
        plans.push(match below(3) {
            0 => plans[0].clone(),
            1 => JobPlan { data_seed, rows, classes, parts, ..draw() },
            _ => draw(),
        });
    }
    let mut jobs: Vec<_> = plans.into_iter().map(JobPlan::prepare).collect();
    if chance(0.15) {
        jobs.push(draw().prepare_from(&jobs[0]));
    }
    jobs
}

pub fn draw_nodes(count: usize, hosts: usize) -> Vec<NodePlan> {
    let (zones, threads) = (pick(&[0, 0, 2, 3]), pick(&[1, 1, 2, 4]));
    let (is_uneven, skew) = (chance(0.3), pick(&[0.0, 0.01, 0.3]));
    let longest_work = Duration::from_millis(pick(&[2, 30, 30, 150]));
    let mut plans = NodePlan::roomy(count);
    for (index, plan) in plans.iter_mut().enumerate() {
        plan.host = index % hosts;
        plan.zone = plan.host.checked_rem(zones);
        plan.threads = if is_uneven { within(1..=4) } else { threads };
        plan.clock_rate = 1.0 + skew * (2.0 * random::fraction() - 1.0);
        plan.longest_work = longest_work * if is_uneven { pick(&[1, 1, 1, 5]) } else { 1 };
    }
    plans
}

/// Gives the nodes the least memory with which some of them, all but `spare` at most, are
/// admitted for any of the jobs.
pub fn squeeze_memory(plans: &mut [NodePlan], jobs: &[Rc<TinyJob>], spare: usize) {
    let usable = plans.len() - spare;
    let ring_length = 1 + below(usable).max(below(usable));
    let mut least = NodePlan { seat_bytes: 256, ..plans[0].clone() };
    for job in jobs {
        let members = ring_length.min(plans.len() / job.plan.rings.unwrap_or(1) as usize);
        let ring = |plan: &NodePlan| std::iter::repeat_n(plan.memory_bytes(), members);
        while job.needs.footprint.ring_length(ring(&least)).is_none() {
            least.seat_bytes += 16;
        }
    }
    let halves: &[u64] = if chance(0.3) { &[2, 2, 3, 6] } else { &[2] };
    for plan in plans {
        plan.seat_bytes = least.seat_bytes * pick(halves) / 2;
    }
}

/// Gives the nodes the least disk on which each job is admitted beside what the others leave.
pub fn squeeze_disks(plans: &mut [NodePlan], jobs: &[Rc<TinyJob>]) {
    let all_left: u64 = jobs.iter().map(|job| job.needs.final_disk_bytes()).sum();
    let mut specs: Vec<NodeSpec> = plans.iter().enumerate().map(|(i, plan)| plan.spec(i)).collect();
    // A piece is parsed and scattered on one disk. Real pieces are a sliver of it, and these are not.
    let piece_rows = jobs.iter().map(|job| job.plan.rows.div_ceil(job.plan.parts));
    let catalogue_bytes = 200 * jobs.iter().map(|job| job.plan.classes).max().unwrap_or(0);
    let mut disk_bytes = u64::from(2048 + catalogue_bytes + 300 * piece_rows.sum::<u32>());
    let mut all_fit = |disk_bytes| {
        specs.iter_mut().for_each(|spec| spec.disk_bytes = disk_bytes);
        jobs.iter().all(|job| {
            let taken = all_left - job.needs.final_disk_bytes();
            admit(&job.needs, &Vec::from_iter(&specs), taken, taken) == Verdict::Fits
        })
    };
    while !all_fit(disk_bytes) {
        disk_bytes += disk_bytes / 32;
    }
    plans.iter_mut().for_each(|plan| plan.disk_bytes = disk_bytes);
}

/// Leaves too little memory for the data, or too little disk for two copies of it and the weights.
pub fn starve(plans: &mut [NodePlan], job: &TinyJob) {
    let layout = job.needs.footprint.layout;
    let (shape, count) = (layout.shape, plans.len() as u64);
    let weights_bytes = 4 * u64::from(shape.features) * u64::from(shape.classes);
    let of_memory = chance(0.5);
    for plan in plans {
        if of_memory {
            plan.seat_bytes = shape.data_bytes() / count;
        } else {
            plan.disk_bytes = 2 * (shape.data_bytes() + weights_bytes - 1) / count;
        }
    }
}
