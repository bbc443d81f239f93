//! Refuses an address where a command needs a local path, before the command does any work.

use std::{any::TypeId, path::PathBuf};

use clap::{ArgMatches, Command};
use rotamax_base::{Result, address};

/// The arguments that name data, which may be in S3.
const DATA: [&str; 4] = ["data", "old_data", "validation", "data_root"];
/// The arguments that name a model. They are text and not paths, because they may also name a job.
const MODELS: [&str; 5] = ["model", "old", "new", "warm_start", "like"];

/// Checks the arguments of `command` and of its subcommand. Every path that is not [`DATA`] must be
/// local, so a new option is checked without being listed here.
pub fn check(command: &Command, matches: &ArgMatches) -> Result<()> {
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        let is_path = argument.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        let mut values = matches.get_raw(id).into_iter().flatten();
        if DATA.contains(&id) {
            values.try_for_each(address::check_data)?;
        } else if is_path || MODELS.contains(&id) {
            values.try_for_each(address::check_local)?;
        }
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    check(command.find_subcommand(name).expect("it was parsed"), matches)
}
