//! Refuses an address where a command needs a local path, before the command does any work.

use std::{any::TypeId, ffi::OsString, path::PathBuf};

use clap::{ArgMatches, Command};
use rotamax_base::{Result, address};

/// The arguments that name data, a model or a result, and so may be in S3.
const MAY_BE_IN_A_BUCKET: [&str; 20] = [
    "state",
    "data",
    "old_data",
    "unlabelled",
    "validation",
    "data_root",
    "output_root",
    "model",
    "old",
    "new",
    "warm_start",
    "out",
    "keep_epochs",
    "html",
    "store",
    "label_map",
    "exclude",
    "earlier_label_map",
    "features_from",
    "label_names",
];
/// The commands whose `--out` is a result. That of the others, such as a credential, must be local.
const WITH_RESULTS: [&str; 7] = ["synth", "train", "run", "tune", "export", "compact", "predict"];

/// Takes any `file://` off an Iceberg table's `metadata_location`, which may be the value in `--option=VALUE`.
pub fn with_plain_location(word: OsString) -> OsString {
    let Some(text) = word.to_str() else { return word };
    let start = text.find('=').filter(|_| text.starts_with("--")).map_or(0, |at| at + 1);
    [&text[..start], rotamax_sources::plain_metadata_location(&text[start..])].concat().into()
}

/// Checks the arguments of `command` and of its subcommand. A path must be local unless it is
/// listed above, so a new option is checked too.
pub fn check(command: &Command, matches: &ArgMatches) -> Result<()> {
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        let is_path = argument.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        let mut values = matches.get_raw(id).into_iter().flatten();
        let is_local_output = id == "out" && !WITH_RESULTS.contains(&command.get_name());
        if MAY_BE_IN_A_BUCKET.contains(&id) && !is_local_output {
            values.try_for_each(address::check_supported)?;
        } else if is_path || id == "like" {
            values.try_for_each(address::check_local)?;
        }
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    check(command.find_subcommand(name).expect("it was parsed"), matches)
}
