//! The shell round a node's logic: a real disk, a real etcd, the process and its listening sockets.
//! It makes no decision about a job.

mod address;
mod crash;
mod disk;
mod etcd;
mod lock;
mod machine;
pub mod process;
mod run;
mod web;

pub use address::{Address, refuse_open_address};
pub use disk::{Folder, usable_bytes};
pub use etcd::{EtcdCluster, EtcdTls, connect_to_member};
pub use lock::FolderLock;
pub use run::{Settings, run};
