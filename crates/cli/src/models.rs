//! Finds the model that a MODEL argument names.

use std::path::Path;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_data::Format;
use rotamax_model::{LocalModel, Scorer};

use crate::Global;

/// The options of every command that scores rows.
#[derive(clap::Args)]
#[command(next_help_heading = "Scoring")]
pub struct ScoreArgs {
    /// auto, libsvm, tsv (label TAB text), fasttext or parquet
    #[arg(long, default_value = "auto")]
    pub format: Format,
    /// [default: one for each core]
    #[arg(long, value_name = "T")]
    threads: Option<usize>,
    /// The most memory to use. Weights that do not fit are streamed from disk [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

impl ScoreArgs {
    /// Runs `work` on the named models, which share the threads and the memory.
    pub fn with_models<const N: usize, T: Send>(
        &self,
        names: [&str; N],
        global: &Global,
        work: impl FnOnce([&dyn Scorer; N]) -> Result<T> + Send,
    ) -> Result<T> {
        let memory = self.memory.map(|memory| ByteSize(memory.0 / N as u64));
        let threads = rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0));
        threads.build().map_err(Error::no_room)?.install(|| {
            let models = names.iter().map(|name| open(name, memory, global));
            let models = models.collect::<Result<Vec<_>>>()?;
            work(std::array::from_fn(|i| &*models[i]))
        })
    }
}

fn open(name: &str, memory: Option<ByteSize>, _: &Global) -> Result<Box<dyn Scorer>> {
    Ok(Box::new(LocalModel::open(Path::new(name), memory)?))
}
