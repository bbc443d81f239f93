//! Starts processes: an etcd member that never votes with a disk that it should not trust, and a
//! whole cluster on one machine. It knows nothing about jobs.

pub mod local;
pub mod member;
