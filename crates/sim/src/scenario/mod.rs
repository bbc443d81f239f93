//! A whole run drawn from a seed: a cluster, its users and its faults, and then a demand that
//! everything come right.
//!
//! Each seed uses only some kinds of fault. With all of them at once, the harshest would hide the
//! rest.

mod shapes;
mod trouble;
mod workload;

use std::time::Duration;

use self::workload::Workload;
use crate::{
    Cluster, Run,
    random::{below, chance, pick, within},
    simulate,
    trace::{self, count_of, require},
    world,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ScenarioKind {
    /// Nothing goes wrong, so nothing may be refused or go unanswered.
    Calm,
    /// The cluster is too small for the job, which it must refuse.
    TooSmall,
    /// One fault that is not mended until the jobs have finished in spite of it.
    Lasting,
    /// Many faults, which then all heal.
    Storm,
}

pub fn run_seed(seed: u64) -> Run {
    simulate(seed, async {
        let nodes = match below(200) {
            0 => within(17..=60),
            1..=20 => within(7..=16),
            _ => within(2..=6),
        };
        play(nodes as usize, Jobs::Usual).await
    })
}

pub fn run_seed_on(nodes: usize, seed: u64) -> Run {
    simulate(seed, play(nodes, Jobs::Usual))
}

/// Disks that only just fit, of more kinds than the few ordinary seeds with such disks have.
pub fn run_tight_seed(seed: u64) -> Run {
    simulate(seed, async { play(pick(&[2, 2, 3, 3, 4, 5, 6, 10]), Jobs::Bulky).await })
}

/// Jobs of raw text, which take steps of ingest that numbered features do not.
pub fn run_text_seed(seed: u64) -> Run {
    simulate(seed, async { play(pick(&[2, 3, 3, 4, 5, 6, 12]), Jobs::Text).await })
}

/// The kind of jobs that a seed draws.
#[derive(Clone, Copy, PartialEq)]
enum Jobs {
    Usual,
    /// They always get the least disk that admits them.
    Bulky,
    Text,
}

async fn play(nodes: usize, kind: Jobs) {
    let always_tight = kind == Jobs::Bulky;
    let hosts = if chance(0.25) { within(2..=nodes as u32) as usize } else { nodes };
    let scenario_kind = match below(100) {
        0..=2 => ScenarioKind::Calm,
        3..=13 if always_tight => ScenarioKind::Calm,
        3 => ScenarioKind::TooSmall,
        4..=13 if hosts > 3 => ScenarioKind::Lasting,
        _ => ScenarioKind::Storm,
    };
    let has_tight_disks = always_tight
        || (matches!(scenario_kind, ScenarioKind::Calm | ScenarioKind::Storm) && chance(0.05));
    let mut jobs = match kind {
        Jobs::Usual => shapes::draw_jobs(nodes, hosts, has_tight_disks),
        Jobs::Bulky => shapes::draw_bulky_jobs(nodes, hosts),
        Jobs::Text => shapes::draw_text_jobs(nodes, hosts),
    };
    let mut plans = shapes::draw_nodes(nodes, hosts);
    if scenario_kind == ScenarioKind::TooSmall {
        jobs.truncate(1);
        shapes::starve(&mut plans, &jobs[0]);
    } else if chance(0.7) {
        shapes::squeeze_memory(
            &mut plans,
            &jobs,
            if scenario_kind == ScenarioKind::Lasting { 2 } else { 0 },
        );
    }
    let has_shared_folder = !has_tight_disks || chance(0.5);
    if has_tight_disks {
        let sizes: &[u64] = if always_tight && chance(0.3) { &[1, 2, 5] } else { &[1] };
        shapes::squeeze_disks(&mut plans, &jobs, sizes, has_shared_folder);
    }
    world::set_latency(Duration::from_millis(pick(&[1, 5, 40])));
    jobs.iter().for_each(|job| trace::note(format_args!("{:?}", job.plan)));
    plans.iter().for_each(|plan| trace::note(format_args!("{scenario_kind:?}: {plan:?}")));
    let cluster = Cluster::start(plans).await;
    let workload =
        Workload::new(&cluster, jobs, scenario_kind == ScenarioKind::Calm, has_shared_folder);
    match scenario_kind {
        ScenarioKind::Calm | ScenarioKind::TooSmall => workload.run().await,
        ScenarioKind::Lasting => trouble::outlast(&cluster, workload.run()).await,
        ScenarioKind::Storm => futures::join!(workload.run(), trouble::storm(&cluster)).0,
    }
    if chance(0.005) {
        cluster.come_to_a_long_rest().await
    } else {
        cluster.come_to_rest().await
    }
    match scenario_kind {
        ScenarioKind::Calm => {
            require!(count_of("jobs: refused") == 0, "a job that fits was refused")
        }
        ScenarioKind::TooSmall => {
            require!(count_of("jobs: admitted") == 0, "promise 5: the job cannot fit")
        }
        _ => {}
    }
}
