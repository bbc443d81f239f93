//! The shell round a node's logic: a real disk, a real etcd, the process and its listening sockets.
//! It makes no decision about a job.

mod address;
mod disk;
mod etcd;
mod lock;
pub mod process;

pub use address::{Address, refuse_open_address};
pub use disk::Folder;
pub use etcd::{EtcdCluster, EtcdTls, connect_to_member};
pub use lock::FolderLock;
