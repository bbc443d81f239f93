//! Lists, reads and writes files in S3, or in any store that speaks its protocol.

mod answers;
pub mod bucket;
mod client;
mod failure;
mod flaw;
mod link;
mod listing;
mod object;
mod settings;
pub(crate) mod strict;
#[cfg(test)]
mod tests;

use rotamax_base::address::S3;

pub use self::{
    failure::has_expired_credentials,
    listing::{Listed, Listing, has_log, keys_starting, list},
    object::Object,
};

/// Whether `name` is in S3, and not a local path.
pub fn is_address(name: &str) -> bool {
    name.starts_with(S3)
}
