//! Runs a node on a real machine, by supplying its disk, etcd, the process, the listening sockets
//! and the web page. This crate also starts etcd members safely, and whole clusters on one machine.
//! It makes no decision about a job.

#![warn(missing_docs)]

mod address;
mod archive_writer;
mod crash;
mod disk;
mod disk_budget;
mod etcd;
pub mod etcd_member;
mod etcd_space;
mod health;
pub mod local_cluster;
mod lock;
mod machine;
mod notice;
pub mod process;
pub mod resident_code;
mod run;
mod starting;
mod state;
mod web;
mod withdrawals;

pub use address::{Address, refuse_open_address};
pub use archive_writer::{
    ARCHIVE_COMMAND, ArchiveOrder, MEMORY_VARIABLE, MOVE_COMMAND, NOTES_COMMAND,
};
pub use disk::usable_bytes;
pub use etcd::{EtcdCluster, EtcdTls, connect_to_member};
pub use lock::FolderLock;
pub use run::{RecordsHome, RunningNode, Security, Settings, run, run_beside};
pub use starting::Starting;
pub use state::State;
pub use withdrawals::WithdrawalNotes;
