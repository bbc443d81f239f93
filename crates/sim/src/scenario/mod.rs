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
    diary::{self, count_of, require},
    random::{below, chance, pick, within},
    simulate, world,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plot {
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
    let plot = match below(100) {
        0..=2 => Plot::Calm,
        3..=13 if always_tight => Plot::Calm,
        3 => Plot::TooSmall,
        4..=13 if hosts > 3 => Plot::Lasting,
        _ => Plot::Storm,
    };
    let has_tight_disks =
        always_tight || (matches!(plot, Plot::Calm | Plot::Storm) && chance(0.05));
    let mut jobs = match kind {
        Jobs::Usual => shapes::draw_jobs(nodes, hosts, has_tight_disks),
        Jobs::Bulky => shapes::draw_bulky_jobs(nodes, hosts),
        Jobs::Text => shapes::draw_text_jobs(nodes, hosts),
    };
    let mut plans = shapes::draw_nodes(nodes, hosts);
    if plot == Plot::TooSmall {
        jobs.truncate(1);
        shapes::starve(&mut plans, &jobs[0]);
    } else if chance(0.7) {
        shapes::squeeze_memory(&mut plans, &jobs, if plot == Plot::Lasting { 2 } else { 0 });
    }
    let has_shared_folder = !has_tight_disks || chance(0.5);
    if has_tight_disks {
        let sizes: &[u64] = if always_tight && chance(0.3) { &[1, 2, 5] } else { &[1] };
        shapes::squeeze_disks(&mut plans, &jobs, sizes, has_shared_folder);
    }
    world::set_latency(Duration::from_millis(pick(&[1, 5, 40])));
    jobs.iter().for_each(|job| diary::note(format_args!("{:?}", job.plan)));
    plans.iter().for_each(|plan| diary::note(format_args!("{plot:?}: {plan:?}")));
    let cluster = Cluster::start(plans).await;
    let workload = Workload::new(&cluster, jobs, plot == Plot::Calm, has_shared_folder);
    match plot {
        Plot::Calm | Plot::TooSmall => workload.run().await,
        Plot::Lasting => trouble::outlast(&cluster, workload.run()).await,
        Plot::Storm => futures::join!(workload.run(), trouble::storm(&cluster)).0,
    }
    if chance(0.005) {
        cluster.come_to_a_long_rest().await
    } else {
        cluster.come_to_rest().await
    }
    match plot {
        Plot::Calm => require!(count_of("jobs: refused") == 0, "a job that fits was refused"),
        Plot::TooSmall => {
            require!(count_of("jobs: admitted") == 0, "promise 5: the job cannot fit")
        }
        _ => {}
    }
}
