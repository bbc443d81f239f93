//! How fast one core takes text through all four steps of ingest.
//!
//!     cargo bench -p rotamax-ingest --bench ingest [-- ABSOLUTE_PATH...]
//!
//! Without paths it reads 400,000 rows of the `small` workload. It prints three runs.

use std::{path::PathBuf, sync::Mutex, time::Instant};

use rotamax_base::Result;
use rotamax_ingest::{IngestOptions, ingest};
use rotamax_sources::list_parts;
use rotamax_synth::{Spec, Synth};

fn main() -> Result<()> {
    let arguments = std::env::args().skip(1).filter(|word| !word.starts_with("--"));
    let mut paths: Vec<PathBuf> = arguments.map(PathBuf::from).collect();
    let scratch = tempfile::tempdir()?;
    if paths.is_empty() {
        let spec = Spec { rows: 400_000, features: 50_000, classes: 8_000, nonzeros: 40, seed: 0 };
        paths.push(scratch.path().join("small.svm"));
        Synth::new(spec)?.write_file(0..spec.rows, &paths[0])?;
    }
    let threads = std::env::var("THREADS").map_or(1, |count| count.parse().expect("a number"));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().expect("threads");
    (0..3).try_for_each(|_| pool.install(|| time_ingest(&paths)))
}

fn time_ingest(paths: &[PathBuf]) -> Result<()> {
    let megabytes = list_parts(paths)?.iter().map(|part| part.bytes).sum::<u64>() as f64 / 1e6;
    let (start, ends) = (Instant::now(), Mutex::new([0.0; 3]));
    let note = |step, _| {
        ends.lock().expect("not poisoned")[step as usize] = start.elapsed().as_secs_f64();
        Ok(())
    };
    let data = ingest(paths, &IngestOptions { progress: Some(&note), ..Default::default() })?;
    let seconds = start.elapsed().as_secs_f64();
    let [parse, scatter, assemble] = *ends.lock().expect("not poisoned");
    println!(
        "{:.0} MB/s: {megabytes:.0} MB in {seconds:.3} s (parse {parse:.3}, catalogue and scatter \
         {:.3}, assemble and hash {:.3}), data {}",
        megabytes / seconds,
        scatter - parse,
        assemble - scatter,
        data.hash().short(),
    );
    Ok(())
}
