//! The processor time that each step of ingest takes for a row, with the system's.
//!
//!     [THREADS=N] [RUNS=N] [READ='{"ngrams": 2}'] cargo bench -p rotamax-ingest --bench ingest [-- ABSOLUTE_PATH...]
//!
//! `READ` has the reading options, with the keys of a job file. Without paths it reads 400,000 rows
//! of the `small` workload.

use std::{env, path::PathBuf, sync::Mutex, time::Instant};

use rotamax_base::Result;
use rotamax_ingest::{IngestOptions, ingest};
use rotamax_synth::{Spec, Synth};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: rotamax_base::MappingAllocator = rotamax_base::MappingAllocator;

fn main() -> Result<()> {
    // `train` keeps this much on a machine that has 64 GiB free.
    rotamax_base::keep_freed_mappings(384 << 20);
    let arguments = env::args().skip(1).filter(|word| !word.starts_with("--"));
    let mut paths: Vec<PathBuf> = arguments.map(PathBuf::from).collect();
    let scratch = tempfile::tempdir()?;
    if paths.is_empty() {
        let spec = Spec { rows: 400_000, features: 50_000, classes: 8_000, nonzeros: 40, seed: 0 };
        paths.push(scratch.path().join("small.svm"));
        Synth::new(spec)?.write_file(0..spec.rows, &paths[0])?;
    }
    let count = |name, usual| env::var(name).map_or(usual, |it| it.parse().expect("a number"));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(count("THREADS", 1)).build();
    let pool = pool.expect("threads can be started");
    (0..count("RUNS", 3)).try_for_each(|_| pool.install(|| time_ingest(&paths)))
}

fn processor_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn time_ingest(paths: &[PathBuf]) -> Result<()> {
    let read = env::var("READ").map(|json| serde_json::from_str(&json).expect("reading options"));
    let (started, start, ends) = (Instant::now(), processor_seconds(), Mutex::new([0.0; 3]));
    let note = |step, _| {
        ends.lock().expect("not poisoned")[step as usize] = processor_seconds();
        Ok(())
    };
    let read = read.unwrap_or_default();
    let data = ingest(paths, &IngestOptions { read, progress: Some(&note), ..Default::default() })?;
    let (end, [parsed, scattered, _]) = (processor_seconds(), *ends.lock().expect("not poisoned"));
    let shape = data.catalogue().shape();
    let [all, parse, scatter, assemble] =
        [end - start, parsed - start, scattered - parsed, end - scattered]
            .map(|seconds| seconds * 1e9 / shape.rows as f64);
    println!(
        "{all:.0} ns a row (parse {parse:.0}, count and scatter {scatter:.0}, assemble and order \
         {assemble:.0}), in {:.2} s; {} rows of {:.1} non-zeros and {:.1} bytes, data {}",
        started.elapsed().as_secs_f64(),
        shape.rows,
        shape.nonzeros as f64 / shape.rows as f64,
        data.resident_bytes() as f64 / shape.rows as f64,
        data.hash().short(),
    );
    Ok(())
}
