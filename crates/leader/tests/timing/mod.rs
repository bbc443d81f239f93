//! How long jobs of realistic size take under the real leader, in virtual time.
//!
//! The nodes only model what tasks cost, so this says nothing about results; the simulator does that.
//! `cargo test -p rotamax-wire --test leader report -- --ignored --nocapture` prints every figure,
//! or with `ONLY="calm|bad day"` those whose names contain one of these. `TRACE=1` adds each run's
//! faults, placements and commits, and `SEEDS` says how many choices of victims to try.

mod cluster;
mod job;
mod node;

use rotamax_planner::{Candidate, Footprint, Problem, Throughput};

use self::{
    cluster::{Fault, TimedFault, Timing, time},
    job::{Job, fraction},
    node::Machine,
};

const FOR_EVER: f64 = f64::INFINITY;

fn machines(count: usize, threads: u32, mebibytes: u64) -> Vec<Machine> {
    let link_bytes_per_second = 78e6 * f64::from(threads);
    vec![
        Machine { threads, memory_bytes: mebibytes << 20, speed: 1.0, link_bytes_per_second };
        count
    ]
}

/// A job, its machines and what goes wrong.
#[derive(Clone)]
struct Trial {
    job: Job,
    machines: Vec<Machine>,
    timed_faults: Vec<TimedFault>,
    /// The nodes that no fault has been aimed at, in a random order. The leader is not among them.
    victims: Vec<usize>,
}

impl Trial {
    fn new(job: Job, machines: Vec<Machine>, seed: u64) -> Self {
        let mut victims = Vec::from_iter(1..machines.len());
        victims.sort_by_key(|&node| (1e3 * fraction(seed << 16 | node as u64)) as u64);
        Self { job, machines, timed_faults: Vec::new(), victims }
    }

    fn victim(&mut self) -> usize {
        self.victims.rotate_left(1);
        self.victims[0]
    }

    fn slow_node(mut self) -> Self {
        let node = self.victim();
        self.machines[node].speed /= 3.0;
        self
    }

    fn slow_link(mut self) -> Self {
        let node = self.victim();
        self.machines[node].link_bytes_per_second /= 3.0;
        self
    }

    fn timed_fault(mut self, epochs: f64, nodes: usize, fault: Fault) -> Self {
        for _ in 0..nodes {
            let node = self.victim();
            self.timed_faults.push(TimedFault { epochs, node, fault });
        }
        self
    }

    fn every(self, epochs: f64, fault: Fault) -> Self {
        let count = (f64::from(self.job.config.last_epoch()) / epochs) as u32;
        (0..count).fold(self, |it, turn| it.timed_fault((f64::from(turn) + 0.5) * epochs, 1, fault))
    }

    /// The bad day of `benches/cluster`. A small cluster gets a third of it.
    fn bad_day(self) -> Self {
        let (epochs, is_small) =
            (f64::from(self.job.config.last_epoch()), self.machines.len() < 16);
        let (day, several) = if is_small { (self, 1) } else { (self.slow_node(), 3) };
        (day.slow_node().slow_link())
            .timed_fault(0.15 * epochs, 1, Fault::Killed(FOR_EVER))
            .timed_fault(0.33 * epochs, several, Fault::Silent(5.0))
            .timed_fault(0.64 * epochs, several, Fault::Silent(8.0))
    }

    fn run(&self) -> Timing {
        time(&self.job, &self.machines, &self.timed_faults)
    }
}

/// Real text on eight machines of eight cores.
fn text_on_eight() -> Trial {
    Trial::new(Job::text(6), machines(8, 8, 32 << 10), 0)
}

#[test]
fn eight_machines_train_over_six_times_as_fast_as_one_and_a_fault_costs_its_own_size() {
    let (trial, calm) = (text_on_eight(), text_on_eight().run());
    let alone_seconds = 6.0 * trial.job.epoch_seconds() / 8.0;
    assert!(calm.seconds < alone_seconds / 6.0, "{} s", calm.seconds);
    let slowed = trial.clone().slow_node().run().seconds;
    assert!(slowed < 1.15 * calm.seconds, "{slowed} s against {}", calm.seconds);
    let killed = trial.timed_fault(2.5, 1, Fault::Killed(FOR_EVER)).run().seconds;
    assert!(killed < calm.seconds + calm.epochs[5].seconds + 3.0, "{killed} s");
}

#[test]
fn nodes_that_were_cut_off_are_used_again_and_nothing_is_rebuilt() {
    for seed in 0..3 {
        let trial = Trial::new(Job::small(20), machines(24, 1, 256), seed);
        let timing = trial.timed_fault(3.2, 3, Fault::Silent(8.0)).run();
        assert_eq!(timing.placements.last().unwrap().1, 24, "seed {seed}");
        assert!(!timing.has_rebuilt, "seed {seed}");
    }
}

/// Otherwise a partition that cut off a block's disks just then would stop the job.
#[test]
fn a_new_cut_leaves_every_example_block_in_some_node_s_memory() {
    let trial = Trial::new(Job::small(40), machines(24, 1, 256), 0);
    let timing = trial.timed_fault(1.5, 1, Fault::Killed(FOR_EVER)).run();
    assert!(timing.cuts > 1 && !timing.has_dropped_data, "{}", timing.trace);
}

#[test]
fn nodes_that_restart_get_their_places_back() {
    let trial = Trial::new(Job::small(16), machines(24, 1, 1024), 0);
    let calm: usize = trial.run().placements.last().unwrap().1;
    let trial = (1..8)
        .fold(trial, |it, epoch| it.timed_fault(f64::from(epoch) + 0.7, 1, Fault::Killed(1.0)));
    let at_last: usize = trial.run().placements.last().unwrap().1;
    assert!(at_last >= calm, "{at_last} nodes, against {calm}");
}

/// `MEMORY=448 EPOCHS=3 FAULT_EVERY=0.5` choose the nodes' mebibytes, the job's length, and the
/// epochs between two faults, which are kills and pauses in turn. With `SPREAD=2` the slowest node
/// takes twice as long as the fastest.
#[test]
#[ignore = "it only prints, and takes minutes"]
fn listings_on_a_thousand_nodes() {
    let setting =
        |name, default: f64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let job = Job::listings(setting("EPOCHS", 3.0) as u32);
    let mut trial = Trial::new(job, machines(1000, 1, setting("MEMORY", 448.0) as u64), 0);
    for (number, machine) in (0..).zip(&mut trial.machines) {
        machine.speed /= 1.0 + (setting("SPREAD", 1.0) - 1.0) * fraction(number);
    }
    let gap = 2.0 * setting("FAULT_EVERY", f64::INFINITY);
    let timing = trial.every(gap, Fault::Killed(2.0)).every(1.1 * gap, Fault::Silent(8.0)).run();
    let Timing { seconds, cuts, messages, leader_time, longest_decision, .. } = timing;
    let epochs = Vec::from_iter(timing.epochs.iter().map(|epoch| epoch.seconds.round()));
    let last = timing.placements.last().unwrap();
    println!(
        "{seconds:.0} s, epochs {epochs:?}, {cuts} cuts, at last {} slices on {} nodes. The leader had \
         {messages} messages, and took {leader_time:.1?} in all and {longest_decision:.1?} at most",
        last.0, last.1,
    );
}

/// Prints how long a job takes on `count` machines. Returns its time as a share of one machine's, and
/// the epoch that the planner predicts as a share of the last one.
fn against_one_machine_and_the_plan(job: &Job, count: usize, threads: u32) -> (f64, f64) {
    let machines = machines(count, threads, u64::from(threads) << 12);
    let timing = time(job, &machines, &[]);
    let (footprint, last) =
        (Footprint::estimated(job.layout.clone()), timing.epochs.last().unwrap());
    let (memory_bytes, throughput) = (machines[0].memory_bytes, Throughput::assumed(threads));
    let nodes =
        vec![Candidate { memory_bytes, threads, throughput, straggler: false, held: None }; count];
    let problem =
        Problem::new(&footprint, 2, job.config.last_epoch(), None).with_workload(last.work);
    let planned = problem.place(&nodes).unwrap().epoch_seconds;
    let alone = f64::from(job.config.last_epoch()) * job.epoch_seconds() / f64::from(threads);
    println!(
        "{count} x {threads}: {:.1} s against {alone:.1} alone, on {:?} slices and nodes; epochs of \
         {:.2} s, and {planned:.2} planned",
        timing.seconds,
        timing.placements.last().unwrap(),
        last.seconds
    );
    (timing.seconds / alone, planned / last.seconds)
}

#[test]
fn a_job_of_ten_seconds_is_faster_on_a_cluster_and_takes_about_as_long_as_planned() {
    for count in [2, 5, 8] {
        let (alone, planned) = against_one_machine_and_the_plan(&Job::few_listings(), count, 8);
        assert!(alone < 1.0 && (0.75..1.25).contains(&planned));
    }
}

#[test]
#[ignore = "it only prints"]
fn cluster_sizes() {
    let sizes =
        [(2, 8), (3, 8), (5, 8), (8, 8), (16, 8), (64, 8), (200, 8), (24, 1), (200, 1), (1000, 1)];
    for job in [Job::few_listings(), Job::text(4)] {
        sizes.iter().for_each(|&(count, threads)| {
            _ = against_one_machine_and_the_plan(&job, count, threads)
        });
    }
}

type Trouble = fn(Trial) -> Trial;

const TROUBLES: [(&str, Trouble); 8] = [
    ("calm", |it| it),
    ("slow node", Trial::slow_node),
    ("slow link", Trial::slow_link),
    ("one killed", |it| it.timed_fault(2.5, 1, Fault::Killed(FOR_EVER))),
    ("slow and destroyed", |it| it.slow_node().timed_fault(0.5, 1, Fault::Killed(FOR_EVER))),
    ("pauses", |it| it.every(1.3, Fault::Silent(2.0))),
    ("two kills an epoch", |it| it.every(0.5, Fault::Killed(0.3))),
    ("bad day", Trial::bad_day),
];

#[test]
#[ignore = "it only prints"]
fn report() {
    let setups = [
        ("small on 24", Job::small(40), machines(24, 1, 256)),
        ("many on 24", Job::many(10), machines(24, 1, 256)),
        ("many on 52", Job::many(20), machines(52, 1, 1024)),
        ("text on 5 x 8", Job::text(10), machines(5, 8, 32 << 10)),
        ("text on 8 x 8", Job::text(10), machines(8, 8, 32 << 10)),
        ("text on 52", Job::text(10), machines(52, 1, 4 << 10)),
        ("listings on 64 x 8", Job::listings(10), machines(64, 8, 32 << 10)),
        ("full on 64 x 8", Job::full(10), machines(64, 8, 32 << 10)),
    ];
    let only = std::env::var("ONLY").unwrap_or_default();
    let describe = |(name, job, machines): &(&str, Job, Vec<Machine>)| {
        let (mut text, mut calm_seconds) = (String::new(), 0.0);
        for (trouble, timed_fault) in TROUBLES {
            if !only.split('|').any(|it| format!("{name} {trouble}").contains(it)) {
                continue;
            }
            let seeds = if trouble == "calm" || machines.len() == 64 {
                0..1
            } else {
                0..std::env::var("SEEDS").map_or(3, |it| it.parse().unwrap())
            };
            let run = |seed| timed_fault(Trial::new(job.clone(), machines.clone(), seed)).run();
            let runs = Vec::from_iter(seeds.map(run));
            let seconds = runs.iter().map(|it| it.seconds).sum::<f64>() / runs.len() as f64;
            calm_seconds = if trouble == "calm" { seconds } else { calm_seconds };
            let cuts = Vec::from_iter(runs.iter().map(|it| it.cuts));
            let rebuilds = runs.iter().filter(|it| it.has_rebuilt).count();
            let last = runs[0].placements.last().unwrap();
            let time = runs[0].epochs.last().unwrap().time;
            println!(
                "{name:15}{trouble:19}{seconds:6.1} s {:.2}x  cuts {cuts:?} rebuilds {rebuilds}; at last \
                 {} on {}: {:.2} + wait {:.2} + tail {:.2} + commit {:.2}",
                seconds / calm_seconds,
                last.0,
                last.1,
                time.arithmetic_seconds,
                time.waiting_seconds,
                time.tail_seconds,
                time.commit_seconds,
            );
            // `TRACE` shows where each run's time went. It is off because that buries the table.
            // Turn it on when a figure is odd. Its gain was not measured, and no journal entry
            // covers it.
            if std::env::var_os("TRACE").is_some() {
                text.extend(runs.iter().map(|run| format!("{}\n", run.trace)));
            }
        }
        text
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(setups.iter().map(|it| scope.spawn(|| describe(it))));
        threads.into_iter().for_each(|thread| print!("{}", thread.join().unwrap()));
    });
}
