//! `rotamax rename`.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_model::ModelStore;
use rotamax_sources::read_label_map;

use crate::{Global, store_view};

/// Record a week's label map in a store, before that week's model is trained
///
/// The map then holds even if the week fails. It replaces any map that the week had. Train with
/// `--earlier-label-map STORE` to apply all of a store's maps. It ends with status 5 if a later
/// week's model is live.
#[derive(clap::Args)]
pub struct Args {
    /// The store's folder or s3:// address
    store: PathBuf,
    /// A CSV file of old,new: labels that were renamed or merged
    label_map: PathBuf,
    /// The week in which they were
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    week: String,
}

/// Returns the exit status.
pub fn run(Args { store, label_map, week }: Args, global: &Global) -> Result<u8> {
    store_view::finish(
        &ModelStore::at(&store)?.rename(&week, &read_label_map(&label_map)?)?,
        global,
    )
}
