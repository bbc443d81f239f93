//! Runs the simulator on a range of seeds.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use rotamax_sim::{Data, Scenario, sweep};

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
    #[command(flatten)]
    scenario: Scenario,
    /// Short for --data text
    // It puts every seed's faults on jobs of raw text. It is off because a run then tries no other
    // kind of row. Turn it on after a change to ingest, and before a release. Its gain was not
    // measured. See journal/fault-checks.md.
    #[arg(long, conflicts_with = "data")]
    text: bool,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 20)]
    most_violations: usize,
}

fn main() -> ExitCode {
    let Args { seed, count, mut scenario, text, threads, most_violations } = Args::parse();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let began = Instant::now();
    scenario.data = scenario.data.or(text.then_some(Data::Text));
    let run = |seed| scenario.run(seed);
    let total = sweep(seed..seed + count, threads.unwrap_or(cores), most_violations, run);
    println!("{total}, in {:.1?}", began.elapsed());
    if total.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
