//! The types that every other crate shares: errors, hashes, sizes, addresses, version checks, memory
//! allocation, failpoints and the guard on commands' outputs. This crate knows nothing about training.

#![warn(missing_docs)]

pub mod address;
mod allocator;
mod arena;
mod buffer;
mod callee;
mod caller;
mod digest;
mod error;
mod failpoint;
mod freed_pages;
pub mod guard;
mod heap_holes;
pub mod interruption;
pub mod job_memory;
mod job_scope;
pub mod json_number;
mod log;
mod mapping;
mod request;
mod size;
mod table;
mod version;

pub use allocator::{MappingAllocator, limit_allocator_slack};
pub use arena::{Arena, ArenaArray};
pub use buffer::Buffer;
pub use callee::Callee;
pub use caller::{Caller, UserCertificate};
pub use digest::{Digest, Hasher};
pub use error::{Error, ErrorKind, Result};
pub use failpoint::Failpoint;
pub use heap_holes::trim_heap;
pub use job_scope::{JobScope, Panic};
pub use log::Log;
pub use mapping::{
    keep_freed_mappings, lend_to_allocator, lend_unreserved_memory, release_unused_pages,
};
pub use request::{Replies, RequestEnum, Variant};
pub use size::ByteSize;
pub use table::text_table;
pub use version::{FormatVersion, RELEASE};
