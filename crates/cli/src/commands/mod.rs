//! The subcommands. Each has a module with its options (`Args`) and a function `run`.

mod archive;
mod audit;
mod cancel;
mod cluster;
mod compact;
mod compare;
mod completions;
mod credentials;
mod delete;
mod etcd;
mod evaluate;
mod events;
mod export;
mod history;
mod jobs;
mod keep;
mod node;
mod plan;
mod policy;
mod predict;
mod promote;
mod rename;
mod rollback;
mod run;
mod serve;
mod status;
mod submit;
mod synth;
mod train;
mod tune;
mod user;
mod wait;

use rotamax_base::Result;

use crate::Global;

/// The subcommands, in the order of `--help`. A command's help text is the comment on its `Args`.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "only one is ever made")]
pub enum Command {
    Synth(synth::Args),
    Train(train::Args),
    Run(run::Args),
    Tune(tune::Args),
    Predict(predict::Args),
    Evaluate(evaluate::Args),
    Compare(compare::Args),
    Promote(promote::Args),
    Rollback(rollback::Args),
    History(history::Args),
    Rename(rename::Args),
    Compact(compact::Args),
    Serve(serve::Args),
    Audit(audit::Args),
    Plan(plan::Args),
    Submit(submit::Args),
    Jobs(jobs::Args),
    Status(status::Args),
    Wait(wait::Args),
    Cancel(cancel::Args),
    Delete(delete::Args),
    Keep(keep::Args),
    Export(export::Args),
    Events(events::Args),
    User(user::Args),
    Policy(policy::Args),
    Cluster(cluster::Args),
    Node(node::Args),
    Etcd(etcd::Args),
    Credentials(credentials::Args),
    Completions(completions::Args),
    #[command(name = rotamax_server::ARCHIVE_COMMAND, hide = true)]
    WriteToArchive,
    #[command(name = rotamax_server::NOTES_COMMAND, hide = true)]
    NoteInArchive,
    #[command(name = rotamax_server::MOVE_COMMAND, hide = true)]
    MoveToArchive,
}

impl Command {
    /// Returns the reason why `--cluster` does not apply to the command, if it does not.
    pub fn why_no_cluster(&self) -> Option<&'static str> {
        match self {
            Self::Train(_) => Some("`train` runs on this machine; use `submit` for a cluster"),
            Self::Run(_) => Some("`run` makes a cluster of its own, through --state"),
            Self::Tune(args) if args.is_local() => Some("--local trains on this machine"),
            Self::Plan(_) => Some("`plan` takes the cluster's size from --nodes and --memory"),
            Self::Cluster(args) if args.has_dir() => Some("--dir names the cluster already"),
            Self::Synth(_)
            | Self::Node(_)
            | Self::Etcd(_)
            | Self::Credentials(_)
            | Self::Completions(_) => Some("this command is not a client of a cluster"),
            _ => None,
        }
    }

    /// Runs the command. Returns its exit status, unless it failed.
    pub fn run(self, global: &Global) -> Result<u8> {
        let done = match self {
            Self::Synth(args) => synth::run(args, global),
            Self::Train(args) => train::run(args, global),
            Self::Run(args) => run::run(args, global),
            Self::Tune(args) => tune::run(args, global),
            Self::Predict(args) => predict::run(args, global),
            Self::Evaluate(args) => evaluate::run(args, global),
            Self::Compare(args) => return compare::run(args, global),
            Self::Promote(args) => return promote::run(args, global),
            Self::Rollback(args) => return rollback::run(args, global),
            Self::History(args) => history::run(args, global),
            Self::Rename(args) => return rename::run(args, global),
            Self::Compact(args) => compact::run(args, global),
            Self::Serve(args) => serve::run(args, global),
            Self::Audit(args) => audit::run(args, global),
            Self::Plan(args) => plan::run(args, global),
            Self::Submit(args) => submit::run(args, global),
            Self::Jobs(args) => jobs::run(args, global),
            Self::Status(args) => status::run(args, global),
            Self::Wait(args) => wait::run(args, global),
            Self::Cancel(args) => cancel::run(args, global),
            Self::Delete(args) => delete::run(args, global),
            Self::Keep(args) => keep::run(args, global),
            Self::Events(args) => events::run(args, global),
            Self::User(args) => user::run(args, global),
            Self::Policy(args) => policy::run(args, global),
            Self::Export(args) => export::run(args, global),
            Self::Cluster(args) => cluster::run(args, global),
            Self::Node(args) => node::run(args, global),
            Self::Etcd(args) => etcd::run(args, global),
            Self::Credentials(args) => credentials::run(args, global),
            Self::Completions(args) => completions::run(args, global),
            Self::WriteToArchive => archive::write_for_node(),
            Self::NoteInArchive => archive::note_for_node(),
            Self::MoveToArchive => archive::moving::move_for_node(),
        };
        done.map(|()| 0)
    }
}
