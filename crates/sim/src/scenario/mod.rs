//! Random scenarios. A seed draws a cluster, its users and its faults. Once the faults are over,
//! every job must finish and everything that was lost must be repaired.
//!
//! Each seed uses only some kinds of fault. With all of them at once, the harshest would hide the
//! rest.

mod fault_schedule;
mod generate;
mod removals;
mod workload;

use std::time::Duration;

use rotamax_wire::Timeouts;

use self::workload::Workload;
use crate::{
    Cluster, Run,
    random::{below, chance, pick, within},
    simulate,
    trace::{self, count_of, require},
    world,
};

/// The choices of a scenario that are fixed. The seed makes all the others.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Scenario {
    /// The size of the cluster. By default it is from 2 to 60 nodes, and usually small
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    pub nodes: Option<u32>,
    /// Give every cluster the least disk that admission accepts, and jobs that fill it
    // It finds bugs of full disks: its first 25,000 seeds found two (journal/room.md). It is off
    // because every seed then has the same extreme of disk. Turn it on after a change to admission
    // or to the use of disk, and before a release.
    #[arg(long)]
    pub tight_disks: bool,
    /// The rows of every job. By default they are sparse, signed, dense or out of scale
    #[arg(long)]
    pub data: Option<Data>,
    /// The recipe of every job. By default one job in five has --exact
    #[arg(long)]
    pub recipe: Option<Recipe>,
    /// Give every job the default recipe, and classes so heavy that their laps are split
    // It tries split laps in every job. With --tight-disks it found
    // journal/bugs/split-laps-combine-too-slowly.md; its gain was not otherwise measured. It is off
    // because it leaves out the exact recipe. Turn it on after a change to laps, and before a
    // release.
    #[arg(long, conflicts_with = "recipe")]
    pub split_laps: bool,
    /// Keep the records in a store of objects, and not in etcd
    // It tries the log that `rotamax run` uses (journal/records-in-a-store.md). It is off because the
    // faults of etcd's members are then left out. Turn it on after a change to that log or to elections.
    #[arg(long)]
    pub records_in_store: bool,
    /// Back committed epochs up in that store, as `rotamax run` does
    // It tries what new machines go on from (journal/backups.md). It is off because standing clusters keep no
    // backups. Turn it on after a change to the recovery of lost objects.
    #[arg(long, requires = "records_in_store")]
    pub backups: bool,
}

/// The kind of rows that a scenario's jobs have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Data {
    /// Sparse rows of small positive counts
    Sparse,
    /// Sparse rows in which half of the numbers are negative
    Signed,
    /// Rows that have a number in every column
    Dense,
    /// Sparse rows with one column that is far larger than the others
    OutOfScale,
    /// A CSV table with a text, a category and a number in each row
    Table,
    /// Raw text, whose features are chosen from the data
    Text,
    /// A CSV table with a text and two vectors in each row
    Vectors,
    /// A CSV table of a category and two numbers, whose rows have uneven weights
    Weighted,
}

/// The arithmetic that a scenario's jobs use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Recipe {
    /// What a job has without --exact
    Default,
    /// What a job has with --exact
    Exact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ScenarioKind {
    /// Nothing goes wrong, so nothing may be refused or go unanswered.
    NoFaults,
    /// The cluster is too small for the job, which it must refuse.
    TooSmall,
    /// One fault is not healed until the jobs have finished in spite of it.
    OneLastingFault,
    /// Many faults are injected, and then all are healed.
    ManyFaults,
}

impl Scenario {
    /// Runs the scenario that this seed draws.
    pub fn run(self, seed: u64) -> Run {
        simulate(seed, play(self))
    }

    fn draw_node_count(self) -> usize {
        match self.nodes {
            Some(nodes) => nodes as usize,
            None if self.tight_disks => pick(&[2, 2, 3, 3, 4, 5, 6, 10]),
            None if self.data == Some(Data::Text) => pick(&[2, 3, 3, 4, 5, 6, 12]),
            None => match below(200) {
                0 => within(17..=60) as usize,
                1..=20 => within(7..=16) as usize,
                _ => within(2..=6) as usize,
            },
        }
    }
}

async fn play(scenario: Scenario) {
    let (nodes, always_tight) = (scenario.draw_node_count(), scenario.tight_disks);
    let hosts = if chance(0.25) { within(2..=nodes as u32) as usize } else { nodes };
    let kind = match below(100) {
        0..=2 => ScenarioKind::NoFaults,
        3..=13 if always_tight => ScenarioKind::NoFaults,
        3 => ScenarioKind::TooSmall,
        4..=13 if hosts > 3 => ScenarioKind::OneLastingFault,
        _ => ScenarioKind::ManyFaults,
    };
    let has_tight_disks = always_tight
        || (matches!(kind, ScenarioKind::NoFaults | ScenarioKind::ManyFaults) && chance(0.05));
    let mut jobs = generate::draw_jobs(scenario, nodes as u32, hosts, has_tight_disks);
    let mut plans = generate::draw_nodes(nodes, hosts);
    if kind == ScenarioKind::TooSmall {
        jobs.truncate(1);
        generate::make_too_small(&mut plans, &jobs[0]);
    } else if chance(0.7) {
        generate::squeeze_memory(
            &mut plans,
            &jobs,
            if kind == ScenarioKind::OneLastingFault { 2 } else { 0 },
        );
    }
    let has_shared_folder = !has_tight_disks || chance(0.5);
    if has_tight_disks {
        let sizes: &[u64] = if always_tight && chance(0.3) { &[1, 2, 5] } else { &[1] };
        generate::squeeze_disks(&mut plans, &jobs, sizes, has_shared_folder);
    }
    world::set_latency(Duration::from_millis(pick(&[1, 5, 40])));
    jobs.iter().for_each(|job| trace::note(format_args!("{:?}", job.plan)));
    plans.iter().for_each(|plan| trace::note(format_args!("{kind:?}: {plan:?}")));
    let mut timeouts = Timeouts::default();
    if kind == ScenarioKind::ManyFaults && chance(0.2) {
        // Many faults then last so long that their nodes are forgotten.
        timeouts.forget = Duration::from_secs(pick(&[5, 10]));
    }
    if scenario.records_in_store {
        world::record_store::choose(nodes as u32, Duration::from_millis(pick(&[0, 10, 50])));
    }
    if scenario.backups {
        world::record_store::keep_backups();
    }
    let cluster = Cluster::start_with(plans, timeouts).await;
    if chance(0.25) {
        require!(cluster.set_archive().await.is_ok(), "the archive could not be set");
    }
    let workload = Workload::new(&cluster, jobs, kind == ScenarioKind::NoFaults, has_shared_folder);
    match kind {
        ScenarioKind::NoFaults | ScenarioKind::TooSmall => workload.run().await,
        ScenarioKind::OneLastingFault => {
            fault_schedule::one_lasting_fault(&cluster, workload.run()).await
        }
        ScenarioKind::ManyFaults => {
            futures::join!(workload.run(), fault_schedule::many_faults(&cluster)).0
        }
    }
    if chance(0.005) {
        cluster.settle_fully().await
    } else {
        cluster.settle().await
    }
    match kind {
        ScenarioKind::NoFaults => {
            require!(count_of("jobs: refused") == 0, "a job that fits was refused")
        }
        ScenarioKind::TooSmall => {
            require!(
                count_of("jobs: admitted") == 0,
                "promise 5: a job that cannot fit was admitted"
            )
        }
        _ => {}
    }
    if world::archive::is_chosen() && kind != ScenarioKind::OneLastingFault {
        removals::remove_jobs_while_the_archive_fails(&cluster).await;
    }
}
