//! The `rotamax` command. It parses arguments and prints results, and other crates do the work.

#![warn(missing_docs)]

mod addresses;
mod arrivals;
mod bounds_args;
mod commands;
mod gate_args;
mod job_args;
mod job_view;
mod log;
mod machine_args;
mod models;
mod node_args;
mod on_nodes;
mod output;
mod read_args;
mod security_args;
mod store_view;
mod training_view;

use std::{ffi::OsString, io::Write, path::PathBuf};

use clap::{CommandFactory, FromArgMatches, Parser, error::ErrorKind, parser::ValueSource};

/// Softmax regression over very many classes, with the same model on one machine or a thousand
#[derive(Parser)]
#[command(name = "rotamax", bin_name = "rotamax", version, max_term_width = 100)]
#[command(after_help = "Exit status: 0 done, 2 bad usage or bad input, 3 refused for lack of \
                        capacity, 4 an audit failed, 5 the new model is worse, 1 anything else.")]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    global: Global,
}

/// The options that every command takes.
#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
struct Global {
    /// Print the result as one JSON object
    // It gives output that a program can parse. It is off because the default is for people to
    // read. Turn it on in scripts. Its gain was not measured, and no journal entry covers it.
    #[arg(long, global = true)]
    json: bool,
    /// The cluster to use: the folder of `cluster up`, or a connection file
    #[arg(long, global = true, env = "ROTAMAX_CLUSTER", value_name = "PATH")]
    cluster: Option<PathBuf>,
}

impl Cli {
    /// Parses a command line, and refuses an address in place of a path, or `--cluster` for a command
    /// that would not use it. `ROTAMAX_CLUSTER` is set once for many commands, so any may have it.
    fn parse_and_check(arguments: impl IntoIterator<Item = OsString>) -> Result<Self, clap::Error> {
        let arguments = arguments.into_iter().map(addresses::with_plain_location);
        let matches = Self::command().try_get_matches_from(arguments)?;
        addresses::check(&Self::command(), &matches)
            .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error}\n")))?;
        let cli = Self::from_arg_matches(&matches)?;
        let flag_given = matches.value_source("cluster") == Some(ValueSource::CommandLine);
        match cli.command.why_no_cluster() {
            Some(reason) if flag_given => {
                let problem = format!("--cluster cannot apply, because {reason}\n");
                Err(clap::Error::raw(ErrorKind::ArgumentConflict, problem))
            }
            _ => Ok(cli),
        }
    }
}

/// Runs one command line, whose first word is the program's name, and returns its exit status.
pub fn run(arguments: impl IntoIterator<Item = OsString>) -> u8 {
    let cli = match Cli::parse_and_check(arguments) {
        Ok(cli) => cli,
        Err(usage) => {
            let _ = usage.print();
            return if usage.use_stderr() { 2 } else { 0 };
        }
    };
    log::start();
    match cli.command.run(&cli.global) {
        Ok(status) => status,
        Err(error) if error == output::reader_left() => 0,
        Err(error) => {
            let _ = rotamax_base::Log.write_all(format!("error: {error}\n").as_bytes());
            error.exit_status()
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_options_clash() {
        super::Cli::command().debug_assert();
    }
}
