//! Lists, reads and writes files in S3, or in any store that speaks its protocol.

mod answers;
pub mod bucket;
mod client;
mod failure;
mod fetch;
mod flaw;
mod link;
mod listing;
mod object;
mod pages;
mod region;
mod settings;
pub(crate) mod strict;
#[cfg(test)]
mod tests;

use rotamax_base::address::S3;

pub use self::{
    failure::has_expired_credentials,
    fetch::Fetch,
    listing::{Listing, has_log, keys_starting, list, possible_tables},
    object::{FULL_REQUEST_BYTES, Object},
    pages::{Listed, Room},
};

/// Whether `name` is in S3, and not a local path.
pub fn is_address(name: &str) -> bool {
    name.starts_with(S3)
}
