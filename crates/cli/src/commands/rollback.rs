//! `rotamax rollback`.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_model::ModelStore;

use crate::{Global, store_view};

/// Take a store's live model out of use, and make the one before it live again
///
/// A second roll-back in a row is taken for a repeat, and changes nothing. To go further back, give
/// --to. A model that was rolled back cannot be promoted again.
#[derive(clap::Args)]
pub struct Args {
    /// The store's folder or s3:// address
    store: PathBuf,
    /// Take only this model out of use, so that a late repeat leaves a newer one alone
    #[arg(long, value_name = "FINGERPRINT")]
    from: Option<String>,
    /// Make this model live, which may be any that has been live before
    #[arg(long, value_name = "FINGERPRINT")]
    to: Option<String>,
}

/// Returns the exit status.
pub fn run(Args { store, from, to }: Args, global: &Global) -> Result<u8> {
    store_view::finish(&ModelStore::at(&store)?.roll_back(from.as_deref(), to.as_deref())?, global)
}
