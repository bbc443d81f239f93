//! One file for each command, with its `Args` and its `run`.

mod completions;
mod synth;

use rotamax_base::Result;

use crate::Global;

/// In the order of `--help`. A command's summary is the comment on its `Args`.
#[derive(clap::Subcommand)]
pub enum Command {
    Synth(synth::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Synth(args) => synth::run(args, global),
            Self::Completions(args) => completions::run(args, global),
        }
    }
}
