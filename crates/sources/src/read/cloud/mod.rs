//! Lists, reads and writes files in buckets: in S3 or any store that speaks its protocol, in Google Cloud Storage and in Azure.

mod answers;
pub mod attempts;
pub mod bucket;
mod client;
mod credentials;
mod failure;
mod fetch;
mod flaw;
mod link;
mod listing;
mod object;
mod pages;
mod region;
mod requests;
mod settings;
pub(crate) mod strict;
#[cfg(test)]
mod tests;
mod upload;
mod window;

pub use self::{
    fetch::{Fetch, RangeRequest},
    listing::{Listing, has_log, keys_starting, list, possible_tables},
    object::{FULL_REQUEST_BYTES, Object},
    pages::{Listed, Room},
    requests::BucketRequests,
    upload::Upload,
};
