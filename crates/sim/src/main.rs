//! Runs the simulator on a range of seeds.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use rotamax_sim::{run_seed, run_seed_on, run_text_seed, run_tight_seed, sweep};

/// Simulate clusters under faults, and check the five promises. To see what happens in one seed,
/// run it alone with ROTAMAX_SIM_LOG=1.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Fix the size of the cluster, which the seed otherwise chooses
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    nodes: Option<u32>,
    /// Give every seed the least disk that admission accepts
    #[arg(long, conflicts_with = "nodes")]
    tight_disks: bool,
    /// Give every seed jobs of raw text
    #[arg(long, conflicts_with_all = ["nodes", "tight_disks"])]
    text: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 20)]
    most_violations: usize,
}

fn main() -> ExitCode {
    let Args { seed, count, nodes, tight_disks, text, threads, most_violations } = Args::parse();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let began = Instant::now();
    let run = |seed| match nodes {
        Some(nodes) => run_seed_on(nodes as usize, seed),
        None if tight_disks => run_tight_seed(seed),
        None if text => run_text_seed(seed),
        None => run_seed(seed),
    };
    let total = sweep(seed..seed + count, threads.unwrap_or(cores), most_violations, run);
    println!("{total}, in {:.1?}", began.elapsed());
    if total.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
