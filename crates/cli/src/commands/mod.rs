//! One file for each command, with its `Args` and its `run`.

mod compare;
mod completions;
mod evaluate;
mod predict;
mod synth;

use rotamax_base::Result;

use crate::Global;

/// In the order of `--help`. A command's summary is the comment on its `Args`.
#[derive(clap::Subcommand)]
pub enum Command {
    Synth(synth::Args),
    Predict(predict::Args),
    Evaluate(evaluate::Args),
    Compare(compare::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Synth(args) => synth::run(args, global),
            Self::Predict(args) => predict::run(args, global),
            Self::Evaluate(args) => evaluate::run(args, global),
            Self::Compare(args) => compare::run(args, global),
            Self::Completions(args) => completions::run(args, global),
        }
    }
}
