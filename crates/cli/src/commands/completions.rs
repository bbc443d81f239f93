//! `rotamax completions`.

use clap::CommandFactory;
use clap_complete::Shell;
use rotamax_base::Result;

use crate::{Cli, Global, output};

/// Print a completion script for a shell
#[derive(clap::Args)]
#[command(after_help = "For bash, add to ~/.bashrc:  source <(rotamax completions bash)")]
pub struct Args {
    /// The shell that will run the script
    shell: Shell,
}

pub fn run(args: Args, _: &Global) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "rotamax", &mut script);
    output::print_bytes(&script)
}
