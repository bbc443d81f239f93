//! Starts processes: an etcd member that cannot lose a write by returning with an old disk, and a
//! whole cluster on one machine. It knows nothing about jobs.

pub mod local;
pub mod member;
