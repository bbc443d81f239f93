//! One file for each command, with its `Args` and its `run`.

mod audit;
mod compare;
mod completions;
mod credentials;
mod etcd;
mod evaluate;
mod predict;
mod synth;
mod train;

use rotamax_base::Result;

use crate::Global;

/// In the order of `--help`. A command's summary is the comment on its `Args`.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "only one is ever made")]
pub enum Command {
    Synth(synth::Args),
    Train(train::Args),
    Predict(predict::Args),
    Evaluate(evaluate::Args),
    Compare(compare::Args),
    Audit(audit::Args),
    Etcd(etcd::Args),
    Credentials(credentials::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Synth(args) => synth::run(args, global),
            Self::Train(args) => train::run(args, global),
            Self::Predict(args) => predict::run(args, global),
            Self::Evaluate(args) => evaluate::run(args, global),
            Self::Compare(args) => compare::run(args, global),
            Self::Audit(args) => audit::run(args, global),
            Self::Etcd(args) => etcd::run(args, global),
            Self::Credentials(args) => credentials::run(args, global),
            Self::Completions(args) => completions::run(args, global),
        }
    }
}
